# One window, and one rule for late

[Rooms](rooms.md) have since replaced the window. The rule for late stands.

## The problem

In 0.2.0 there were 21 mechanisms between a gateway's queue and a store, each added for one test. Three hops had three kinds of limit, and five
fixed time-outs said when a peer had failed. Together they misbehaved: slow syncs cost seconds, a starved leader never came back, and one seed of
the market lost a token in a bank whose stores were idle.

## The idle bank that kept reading

In that seed the leader's credit was 85 bytes, which is one claim for each signer. So claims queued at the signer, *after* their reads. By the time
one was sent, the leader's small table of recent writes had forgotten that far back, and it said "read again". The claim then joined the back of
the same queue. For ten seconds about 250 claims a second were sent back and 11 committed. The wait for credit was reported as load, which held the
windows at their floor. We had guessed at the budget for repeats and at the stores' pace, and both were innocent.

Real sizes are far larger, but the rule is general: nothing may queue between a read and its claim. The leader's credit is gone.

## What went, and what does its job

| Was | Is |
|---|---|
| The gateway's window, the stores' credit, the leader's credit | One `Window`, kept by the sender from the delay that the peer reports |
| 150 and 400 ms at the gateway, 500 ms for verdicts, four round trips for reads, replicas' scores | One rule for late |
| Hedges to another signer, and their budget | Work moves only when its *signer* is late. A late operation is repeated to the same signer, for nothing. |
| The signer's budget for hedges and repeats | A copy needs room in a window, and its original keeps its own. |
| The pause when the leader is busy, and reading again at a time-out | A late verdict asks for a barrier. Only a claim that the barrier overtakes reads again. |
| A lane's three limits | Its share, and a window of its own |
| The cap on started bytes | The lane's bound on memory counts them. |
| The retry probe | Nothing. A store still stops at the first input that it finds, so a retry costs one look-up in each range. |
| Newest first in two of the store's queues, a sweep, and 200 ms for the disk | Order of arrival, payments first, and expiry at the front |

A store no longer defends a payment from a flood of other payments' reads. Only the signers' windows do.

The cuts were made together, and [measured one by one](#each-cut) afterwards.

**The store's pace stayed.** We deleted it, and in the test with flushes of 2 s the half seconds cleared 4,400, 7,000, 0, 0, 4,200, 16,800, 1,800
and 0, against about 2,900 each. A store whose flushes are behind answers at once, so no window sees anything until it stops.

**A lane's share stayed** too. Without it a flood of queries took over a third of slow model signers, since every lane's window has a floor.

## Each cut

We gave the [old design](../experiments/credit/README.md) a switch for each mechanism, and ran the same 16 simulated trials with each turned off. These are the shares of its best, in %, that a starved
bank cleared in four seeds. A dash is a seed that had not finished after 90 s of real time.

| Design | Starved stores | Starved sequencers | Collapses |
|---|---|---|--:|
| Credit, whole | 57, 85, 73, 94 | 10, 18, 4, 3 | 6 |
| Without the stores' credit | 57, 85, 76, 94 | The same | 6 |
| Without the leader's credit, or the cap on bytes | The same | The same | 6 |
| Without the pause when busy, or newest first | –, 85, 73, 94 | The same | 5 |
| Without the budget for reads | –, **66, 55**, 94 | The same | 6 |
| Without the retry probe | The same | 10, 14, 4, 6 | 6 |
| Without the gateway's hedges | –, 75, 92, 56 | 14, 8, 4, 8 | 6 |
| Without a lane's limits | –, 82, 77, 95 | The same | 5 |
| **Windows and lateness**, with [the later mends](starved-parts.md) | 97, 95, 98, 95 | 107, 99, 100, 86 | 0 |

Starved signers cleared 96 to 98% in every old row, and 99 to 101 now. A paused or cut-off signer cost 179 to 187 ms in every old row, and a paused or deaf one 39 to 58 now.

Only the budget for reads clearly earned its place, and a copy's needing room in a window does that job. But these trials run at 1,000 payments a second, so fixed sizes such as credit hardly bind. They have
few retries and no floods, which the probe and a lane's limits were for. On real processes the loss of a lane's limits [did hurt](starved-parts.md#floods-on-slow-signers), and the storm of lost replies clears without the probe.

## Late

A wait is late at twice the longest recent wait at the best peer, plus 10 ms. A mean would forget a node that stalls once a second. But one hiccup
also raises a peak, so a signer counts as slow only if it was late in 6 of 16 rounds. The peers that are compared must be asked equally often, so a
gateway pings one spare signer beside those that it uses.

In the simulator, with the worst wait at 16 ms before the fault:

| Fault | Before | Now |
|---|--:|--:|
| A signer is paused, cut off or deaf: the worst wait | 166 to 177 ms, if paused | 31 to 56 ms |
| A store is | | 27 to 31 ms |
| A signer runs a tenth of the time: p99, against 15 ms with it dead | 104 to 145 ms | 15 ms |
| Syncs take 100 ms on two sequencers: p99 | 2.4 to 3.6 s, on machines, in 0.1.0 | 162 to 211 ms |

## What went wrong under overload

Before the change, simulated starved stores cleared 70 to 94% of their best, and starved sequencers and disks 12 to 45% and never came back. Our
first version was no better. [docs/storms.md](../docs/storms.md#starved-parts) has the last.

- **A late operation left its window,** so that stuck ones could not block the rest. Behind a slow leader all are late, so the window bounded nothing.
  One now leaves only when later ones have overtaken it, or in an outage.
- **Work bounced between signers** that were all waiting for the same busy leader, each at a different moment: 12,000 moves at one gateway in 12 s
  when it was the stores. A signer now reports only the silence beyond its usual wait, and keeps its work for as long as payments are taking.
- **Learning the usual latency was a ratchet.** A window at its floor took the present latency for normal, and then allowed twice that. The bound
  is now 250 ms, and is raised only after four futile round trips at the floor.
- **A gateway assumed a small bank's rate** until it had measured one, and so admitted many seconds of a starved bank's work.
- **Clients that all leave after a second** made every operation end just before its outcome. That passed for an outage, in which nothing is shed.
  In the model test a third of capacity cleared. Such a queue now halves.

## On real processes

These are single runs, side by side on a machine with a load average near 100, so they show only large differences. The load was 3,000
wallet-shaped payments a second with polls (`bench/failover.py`, which `bench/rig/` has since replaced). Times are in ms.

| | 0.2.0 | Now |
|---|--:|--:|
| No fault: p50, p99 | 11.6, 57 | 10.8, 58 |
| No fault: µs and wake-ups for a payment | 652, 5.8 | 573, 6.6 |
| Each signer paused in turn: slowest | 164, 165, 164 | 26, 13, 25 |
| Each store paused in turn: slowest | 47, 65, 47 | 42, 36, 28 |
| A signer runs a tenth of the time: p99 | 113 | 26 |
| A store does | 43 | **70** |
| Syncs take 100 ms on two sequencers: p99 | 5,014, and 42,450 errors | **1,212**, and none |

A second pair ran in turn, on cores of their own. With no fault, p50 and p99 were 4.2 and 10 for 0.2.0 and **5.4 and 37** now, at 843 and 786 µs. Paused
signers cost 160 to 165 against 12 to 22, a throttled signer 192 against 11, a throttled store 18 against 13, and slow syncs 4,260 against **545**.
One more run of the new build gave 4.8 and 12 ms at 891 µs, and 705 with slow syncs; one more of 0.2.0 gave 17 and 28 ms at 631 µs.
The noise is larger than any difference, so we have not shown that ordinary traffic is no slower.

In one run of `bench/starve.py` on that machine, starved stores cleared **79 and 86%** of their best, and took **3 s and over 4 s** to recover.

## What remains

With slow syncs a payment can wait for two in a row, which is close to the bound of 250 ms, so the windows may be shrinking when they should grow.
[Where a starved bank lost its work](starved-parts.md) takes up the starved parts, on quiet machines.

## A gateway that is cut off

Stock wallets give up on a 503, so holding is better whenever no other gateway could do more. A gateway lets a new payment go, after 3 s, only if no
signer can commit *and* none in another zone answers. A spend from before the cut may have committed, so it is held for the whole 55 s.
