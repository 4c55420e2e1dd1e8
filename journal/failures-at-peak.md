# Failures at 50,000 payments a second

## The problem

No single failure should delay a payment by more than 150 ms. The simulator met that, and so did virtual machines at 5,000 payments a
second, but for a paused zone. Three things were open: stalls when a cut healed, slow disks, and the full rate. The first two had one
cause each. **At the full rate the target is missed**, and this page shows what stops it. Current figures are in
[the manual](../docs/sequencers.md#failures). Times here are in ms.

## The stall when a cut heals

`tallow chaos run cut-zones` stalled payments for up to 2.3 s, at every heal. We suspected TCP's back-off, but the cuts are made by proxies,
which lose no packet. The record showed the two healthy zones stalling from the instant of the heal until the last link was up again.

A link begins a connection every 200 ms, in case the last SYN was lost, and gives each 3 s. A proxy accepts them all, and so does the kernel of
a paused node. At the heal every link shook hands 15 times, at both ends, on the threads that carry payments.

| Change | Longest stall at each of three heals |
|---|---|
| None | 445, 536, 565 |
| Proxies and listeners drop the attempts that were given up | 471, 388, 461 |
| **Listeners drop those, and a link begins none while one is shaking hands** | None of 100 |

We first blamed the dead attempts, of which there are more. The live ones were enough. Once the product was mended the proxies needed no change.
On quiet cores, with cuts of 20 s each way and both ways, all 9 heals had stalled for 227 to 519, and now none stalls for 100. The price is
that a path which is cut in the middle of a handshake is tried afresh after 3 s, not 200 ms.

## Slow syncs

With syncs of 100 ms on two sequencers, a commit should wait for two at most. There were two faults.

**Beginning a log file took three syncs:** the old file's last frame, the new file's first, and the folder. The simulators charged a write
one delay, whatever it did, so they could not see it. They now charge each sync.

| Option | Why not, or why |
|---|---|
| Each sequencer rolls at a different time | By chance they still overlap for about 2% of payments, and with a zone down it gains nothing. Not built. |
| Name the spare in advance | A bad first frame would no longer be told from an unused file, and making the spare would race with a roll. Not built. |
| **Checkpoint one write behind, and sync the name later** | A start must also look for the newest segment under the spare's name. |

Filling a spare on such a disk takes 3.3 s, and a file lasts 1.7, so a file now grows until a spare is ready. `ledger-bench` at 50,000 five-coin
claims a second, in turn with the old build, had p99 of 204, 205 and 213 against 350, 409 and 388.

**Gateways' windows must grow eightfold**, since payments take 190 in place of 25. They grow by the root of their headroom, which is small
near their limit of 250, so a backlog builds for a second and takes three or four to clear.

| Windows, at 50,000 a second, one try of each pair of disks | Longest wait | p99 in the third second | In the simulator's overloads |
|---|--:|--:|---|
| **As they are** | 1,180 and 1,008 | 1,024 and 578 | Starved stores clear 100 to 106% of their best |
| Idle ones grow to hold 250 ms of their present rate | 492 and 377 | 281 and 255 | Starved sequencers fell from 83 to 56% in one seed |
| The same, unless they shrank in the last second | Not run | Not run | Starved stores clear 94 to 97% |

A window that is ready for slow disks also lets a storm through. Storms are the likelier, so the windows stay.

## The full rate

The first run took 317 for a paused leader, and up to 2,507 for a zone. Much of that was the measurement.

| What was wrong | How it showed | What was done |
|---|---|---|
| The generator sent a copy of every request that took 100 ms, from a budget of thousands | After an election, up to 37,000 more requests a second kept waits over 100 for seconds. A paused zone cost 549, and at worst 1,040. | It hedges only away from a gateway that is silent while another works, and after three times the usual wait, as our client does. |
| Its free links stayed in runs | One gateway held 4,400 requests, and another 2,200. | It picks links at random. |
| One thread sent 20,000 requests a second | It was 89% busy. | More instances. |
| Clocks were up to 107 apart | A zone failed in steps. | They are set before each run. |
| A paused zone came 4 s after a killed one | The generator had not gone back to the killed gateway, so one gateway had nearly all the load: 555, and at worst 958. | Those faults were run again alone. |

One fault was the bank's. A follower cannot tell the leader's silence from its own machine's, and an election waits for both followers. One
noisy machine held its time-out at 130 to 165 for a minute, while the other two stayed at 90, and elections took 155 to 217. Followers now go by
the median of the three sequencers' figures. The lower of the two followers' would not do: a leader that was deposed needlessly has not seen its
own silence, and would have the mistake repeated.

## What stops it

With no fault at all, the median payment takes about 32 on these machines, and the slowest in two seconds takes 85. Their traffic goes through
tunnels on their own cores, and a payment makes ten hops. Half the rate gave nearly the same median, and 0.2.0 has it too. A lost leader's
slowest payment takes the election and a little more than that slowest wait:

| The leader is | Another leads after, median | Slowest payment, median | Difference |
|---|--:|--:|--:|
| Killed | 45 | 141 | 96 |
| Paused | 109 | 220 | 111 |

So even an election that took no time would leave about 100, and 150 needs a time-out near 30. We tried:

| Design | Result |
|---|---|
| A floor of 45 for the time-out, not 90 | 118 to 152 in the first three tries. Then healthy leaders fell silent for 40 to 60, the time-out followed them to 135, and the next five took 170 to 212. One election was needless. |
| Windows with room for a stall, as above | No better: 264 against 211, on a noisier minute. |
| No hedges at all | 211, so the copies no longer matter to a lost leader. |
| Six signers, not three | A lost zone left no standing queue, but more links raised the median from 25 to 32. |

A time-out below the silences would meet the bound only by deposing healthy leaders, which another target forbids. A lost zone adds the client's
100 before it asks another gateway, and half as much load again on each gateway that is left.

Two designs are untried. A new leader could tell signers, who now poll for it, which would save about 7. Followers could keep the table of recent
writes, so that a new leader need not have every claim read again, for perhaps 20. Neither closes the gap on these machines.
