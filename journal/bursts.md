# What a burst waits for

## The problem

Uneven traffic held a p99 of 50 ms at 9,900 payments a second on 8 cores, which we took for half of its ceiling. The target was 1.5 times that. **No way of queueing can reach it,** and two small causes were all that we could remove.

Unless it says otherwise, a figure is from a quiet 32-core AMD EPYC virtual machine without IFMA, with the bank on 8 cores, a `fast` build of 6a187375, and [a patch](../experiments/bursts/README.md) that records every payment.
The ceiling there was 12,900 a second, in one run, and p99 was 38 to 54 ms at 8,800. So the rate within 50 ms is about 70% of the ceiling, and not half. The host's speed moved by a tenth between runs.

## Where the slowest 1% wait

Payments come at three times their mean rate for 20 ms of every 100. These are from one run of 7 s at 8,800 a second, with a median of 24 ms and a p99 of 48.

| Hop, mean ms | Typical | Slowest 1% |
|---|--:|--:|
| The gateway's queue | 0.1 | 0.5 |
| To the signer and back | 2.2 | 4.0 |
| **Verifying,** with the wait for a thread | 5.7 | **15.1** |
| The read | 1.8 | 4.2 |
| The claim and the commit | 4.8 | 5.5 |
| **Signing,** likewise | 6.9 | **16.1** |

| Arrival, ms into the period | 0 | 8 | 16 | 30 | 50 | 80 |
|---|--:|--:|--:|--:|--:|--:|
| Median wait, ms | 19 | 30 | 33 | 26 | 16 | 8 |

| Suspect | Its share of all payments | Of the slowest 1%, in six runs | So |
|---|--:|--:|---|
| Locked to a busy payee or any other | 32% | 25 to 34% | No cause |
| Over 16 outputs | 5% | 12 to 18% | A cause, worth about 10% to those payments |
| The run's first burst | 2% | 0 to 49% | A cause, in short runs on a quiet host |
| Lanes' shares, and windows after the first burst | | 0.5 ms of their wait | No cause. All are in the payments' lane. |
| Stores' flushes | | 1.6 ms of their wait is in a store | Small, though their processor time was not told apart |

**The slowest payments are the last of an ordinary burst, and they wait for the arithmetic of the ones before them.** The median burst's p95 was 39 ms and the worst's 55. Runs of bursts were slow or quick together, as the host was.

| Percent of the 8 cores | Cryptography | Gateways | Signers' main threads | Sequencers and stores | Idle |
|---|--:|--:|--:|--:|--:|
| In the burst | 39 | 14 | 11 | 20 | 12 |
| In the 35 ms after it | 53 | 10 | 9 | 15 | 10 |
| In the last 20 ms | 32 | 10 | 10 | 22 | 23 |

## The floor

A bank that clears c a second, offered r, has (3r/c − 1) × 20 ms of work waiting when a burst ends. A payment also takes about 8 ms with no queue.
At 8,800 of 12,900 that is 29 ms, against 32 to 46 measured for the median burst. A perfect queue on a steady host would reach 50 ms at the ceiling itself, so **it could gain 1.45 times at most.**
Real bursts differ by a third, which leaves about 1.2. The gap is in many pieces of 1 to 3 ms: a tenth of the cores idle in a backlog, jobs that take 4 to 6 ms, and smaller batches as a burst begins.
The rest must come from cheaper payments.

## Two causes

**Large swaps went to the back of the line.** A signer gave each task 16 outputs at a turn, so that a huge one could not hold up the others. A stock wallet's 37 outputs thus queued three times.
Signed whole, they are 7 and 8% of the slowest 1% in place of 17 and 18%, and have the same p99 as the rest. The burst's p95 fell by 0.8 ± 0.9%, which is nothing. Signers now sign any payment whole.

**A new signer had too little room.** It took about 25 payments for each thread, and doubled that with each commit. It now starts as if each thread had been finishing 5,000 units of work a second, and forgets that after one horizon.
A permanently larger room would also let four times as much pile up before a starved sequencer, each time that an overload begins.

| Room of a new signer, on 4 cores of a busy machine | The first burst's mean wait in the gateway's queue, ms |
|---|---|
| As it was | 2.5, 1.7, 9.5 |
| Eight times as much at its threads | 3.2, 4.3, 5.8 |
| Four times as much in all | 0.9, 1.1, 0.8 |
| Both | 0.0, 1.4, 0.5 |

On the quiet machine, at 10,000 a second and by turns, the first second's p99 was 42, 53, 52 and 45 ms before, and 43, 43, 43 and 49 after. Its longest wait was 50, 63, 67 and 54 ms, and then 51, 49, 56 and 55.
The ranges overlap. Later seconds had 39 to 49 ms either way.

Later bursts waited 0.1 ms at most in that queue. Starting the computing threads, with their first page faults, took about a millisecond for each.

## Settings

Each setting was drawn anew in every half second, in 360 such samples at 62% of the ceiling, with two banks running at once. The figures are changes in percent, and their standard error is about 1.

| Setting | A burst's p95 | Its median |
|---|--:|--:|
| The leader gathers claims by the signer's present queue, and not by its last payment's time | −1.0 | −3.9 |
| Gateways always nap for 2 ms | −2.9 | −1.8 |
| No job queues behind a running one | −0.8 | +2.9 |
| No detours for a quicker signer | +0.9 | 0.0 |
| Far more room at the threads | +0.1 | −0.2 |
| Two computing threads for each signer, not three | 0.0 | +6.1 |
| A head start of 4 or 24 ms, not 12 | +0.9, +3.6 | −1.7, +3.7 |
| Jobs half as long: verifying, signing | +1.8, +2.7 | +2.3, −0.3 |
| Convoys of a half or a sixth, not a third | +0.1, +2.9 | −1.2, +0.5 |
| Convoys wait 2 ms, not 5 | +3.4 | +2.3 |
| The leader may pause for 10 ms, not 4 | +0.6 | +0.5 |

**None was kept.** The first would stop gathering where signers' threads are idle and their links are the queue, as on many machines. The second costs a quiet bank 2 ms.

## A host that is mostly stolen

At the full peak, a gateway whose host lost 64% of its time held its slowest payments for 480 ms in its queue. We suspected that late pongs passed for a full link, and that windows shrank.
On the rig, with one of four signing machines frozen for 80% of the time and processor time to spare, that did not happen.

| One run each | p99, ms | Of which the gateway's queue |
|---|--:|--:|
| As it is | 158 | 9 |
| No limit for a full link | 150 | 4 |
| And eight times the room | 132 | 2 |

So freezes alone do not explain it. The real host had under three cores left for work that takes five, and we take its queue for a true overload, which only sending it fewer clients can cure. We could not imitate that on one machine.

## Wrong guesses

- **That small batches make the arithmetic half as dear again.** Two runs on a busy machine showed that, but the host had changed between them. On the quiet machine, signing costs 6% more in the usual job than at the ceiling.
- **That windows open too slowly for each burst.** They do only for the first.
