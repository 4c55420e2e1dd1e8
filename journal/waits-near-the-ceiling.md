# Waits near the ceiling

## The problem

A bank on 8 cores held a p99 of 50 ms only up to about 70% of its ceiling, and to half of it with bursty traffic. A payment is 0.2 ms of arithmetic, so an ideal queue would hold over 95%.
We expected to find the difference in how signers and the kernel schedule the cryptography. **It is not there, and the gap is still open.**
All changes together lowered p99 by about a tenth with uneven traffic, and by nothing that three runs can show with wallet-shaped payments or invoices. The target was 1.5 times the rate.

Unless it says otherwise, a figure is from a 32-core AMD EPYC virtual machine without IFMA, which ran nothing else. The bank had 8 cores, real syncs and a file archive. Builds had the `fast` profile with thin link-time optimisation.

## Where the slowest payments wait

These are wallet-shaped payments before any change, on a day when the host was contended and the ceiling was 19,100. Each row is from four or five samples of 0.8 s.

| Share of the ceiling | Median, p99 in ms | Cores in use | Cryptography | Signers' own threads | Gateways | Stores | Sequencers | Threads awaiting a core | Slowest tenth: verifying, signing, all other hops, in ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 55%, in bursts | 22, 56 | 6.5 | 3.1 | 0.8 | 0.9 | 0.7 | 1.0 | 5.3 | 14, 17, 13 |
| 70%, in bursts | 31, 73 | 6.7 | 3.6 | 0.7 | 1.0 | 0.5 | 0.8 | 5.5 | 20, 20, 15 |
| 78% | 33, 75 | 7.0 | 3.9 | 0.7 | 0.9 | 0.9 | 0.6 | 6.1 | 23, 20, 16 |
| 88% | 35, 113 | 7.2 | 4.2 | 0.7 | 1.0 | 0.7 | 0.6 | 6.4 | 24, 24, 22 |
| The ceiling | | 7.6 | 4.6 | 0.6 | 0.9 | 0.9 | 0.7 | | |

**The bank is never far from full.** Everything but cryptography takes about three cores at any rate, because each stage makes smaller batches when it has time. At 78% of its ceiling the bank uses 92% of the processor time that it uses at the ceiling.
So the ideal queue is the wrong model. What is spare comes only from making batches larger, which is itself a wait, and anything that takes one more core for a moment builds a queue at the signers.

## How the settings were compared

Earlier trials of settings [showed nothing](rate-within-50-ms.md#settings-for-the-tail), since one run's p99 differs from the next by more than any setting gains. Our first trial, with five samples for each setting, failed in the same way.
So [experiments/waits](../experiments/waits/README.md) draws twenty settings at random in every second of one long run, rests the load between samples, and fits all effects together. Every sample then bears on every setting.

These are changes of p99 in percent, with their standard errors. The last column is the change in the bank's processor time in the bursty run, whose errors are under 0.4.

| Setting | Wallet, 77% of the ceiling, 159 samples | Bursty, 62%, 129 | One coin, 109 | CPU | |
|---|--:|--:|--:|--:|---|
| *For each core that background threads used* | +85 ± 11 | +26 ± 6 | +100 ± 19 | | |
| Signing jobs of 128 outputs, not 256 | −7 ± 6 | −5 ± 2 | 0 ± 5 | −0.1 | Kept |
| Of 64 | −6 ± 6 | −6 ± 2 | −2 ± 5 | +0.7 | |
| Verifying jobs half as long | −7 ± 5 | −1 ± 2 | +9 ± 4 | 0.0 | Taken back: see below |
| New work has a head start of 8 ms over signing | −6 ± 6 | −5 ± 2 | −12 ± 5 | +0.5 | Kept, at 12 ms |
| Of 20 ms | −9 ± 6 | −5 ± 2 | −8 ± 6 | +0.1 | |
| Cryptography at niceness 0, not 5 | −4 ± 5 | −5 ± 2 | −2 ± 4 | −0.9 | Kept |
| Stores' searches at niceness 0 | −1 ± 5 | −3 ± 2 | −1 ± 4 | −0.2 | Kept |
| The leader gathers claims for half of the queueing, not a fifth | −1 ± 5 | −5 ± 2 | −2 ± 5 | −3.4 | See below |
| For 8 ms at most, not 4 | −1 ± 5 | −5 ± 2 | −8 ± 5 | −0.4 | See below |
| Slices of 0.3 ms for event loops | +5 ± 5 | +5 ± 2 | +7 ± 4 | +2.0 | |
| `SCHED_BATCH` for cryptography | −2 ± 5 | 0 ± 2 | −7 ± 4 | −0.4 | |
| Background threads at niceness 19 | −4 ± 5 | −2 ± 2 | −2 ± 4 | +0.1 | |
| Five computing threads for each signer, not three | −2 ± 5 | +5 ± 2 | +1 ± 4 | +0.8 | |
| Signing is split among idle threads | +6 ± 5 | +3 ± 2 | 0 ± 4 | +0.7 | |
| No job queues behind a running one | +3 ± 5 | +1 ± 2 | −1 ± 4 | −0.7 | |
| A convoy sets off whole | +3 ± 5 | −3 ± 2 | −2 ± 4 | +0.4 | |
| Convoys wait 2.5 ms, not 5 | +5 ± 5 | +2 ± 2 | +8 ± 4 | +0.4 | |
| Convoys half as large | +2 ± 5 | +3 ± 2 | −3 ± 4 | +2.6 | |
| Signers admit 40 ms of work, not 20 | +3 ± 5 | −1 ± 2 | −7 ± 4 | −0.2 | |
| And at least 512 units, not 32 | −1 ± 5 | −4 ± 2 | 0 ± 4 | −0.6 | |
| Gateways wake half as often | +1 ± 5 | −4 ± 2 | −4 ± 4 | −0.9 | It would cost a lightly loaded bank |

We chose among these by the same samples, so the kept effects are likely to be a little smaller than they look.

## Flushes and merges rest

The first row dwarfs the others. A flush took a whole core for 100 to 150 ms, on each of three stores every two or three seconds, and a merge for twice as long. A low priority does not help: the kernel balances cores by moving the other threads away.

A routine flush or merge now [sleeps 3 ms after each millisecond of work](../crates/storage/runs/src/rests.rs). It stops resting once the next memtable is half full, another checkpoint waits, or the stacks are too deep, so a store can take in as much as before.
Sampled every 100 ms on a busy machine, a flush now takes 25 to 35 ms of each sample, where it took up to 113. We did not use `SCHED_IDLE`, since an unprivileged thread cannot leave it when its store falls behind.

## Locks in the coins' job

A locked payment waited three times for a thread, and the main thread read its witnesses. A lock that its payee opens is open at any time, so it needs neither the view nor a record. The job that verifies a small swap's coins now tries its locks too,
if its first coin is genuine and no lock costs more than usual. Any other result is dropped, and those locks are judged after the read as before. So a refund or a wrong witness is checked twice, and a retry or a double spend now has its locks checked once.

## Whole runs

One build switched the changes by its environment. The variants took turns at a fixed rate, each run on a new bank, and the wallet-shaped ceiling was 27,900. *All* is resting, locks in the coins' job, jobs of 128, the head start and niceness 0.

| Traffic | Variant | p99, ms | Cryptography, µs a payment | Signers' own threads | Sequencers |
|---|---|---|---|---|---|
| Wallet, 22,300 a second, 6 s | None | 50, 39, 68 | 188, 177, 196 | 30, 32, 30 | 30, 33, 29 |
| | All but resting | 66, 57, 180 | 202, 197, 226 | 31, 30, 27 | 27, 29, 23 |
| | All | 53, 36, 62 | 197, 197, 199 | 30, 30, 31 | 28, 29, 28 |
| | And longer gathering | 44, 72, 92 | 189, 202, 214 | 31, 31, 30 | 22, 21, 21 |
| Uneven, 11,700, 5 s | None | 52, 54, 55 | 306, 331, 317 | 70, 66, 69 | 85, 79, 83 |
| | All | 49, 53, 47 | 317, 341, 314 | 65, 59, 64 | 77, 69, 78 |
| | And longer gathering | 48, 47, 43 | 326, 335, 307 | 60, 57, 63 | 52, 49, 55 |
| Invoices, 16,200, 4 s | None | 33, 28, 29 | 221, 216, 220 | 58, 57, 53 | 53, 55, 52 |
| | All but the locks | 35, 28, 28 | 220, 219, 222 | 56, 58, 57 | 53, 53, 53 |
| | All | 26, 31, 32 | 225, 232, 234 | 50, 52, 52 | 56, 55, 55 |

In one run each, the median wait was 2.2 ms with none and 2.3 with all at 100 one-coin payments a second, and 3.6 and 3.7 at 10,000. The first has ranged from 2.1 to 2.3 for one build.

- **Resting** lowered p99 in each of three pairs. But the host's speed moved with it, as the cryptography column shows, so its size is unsure.
- **Shorter jobs cost more than the fit had said.** Without resting they were worse than no change in all three rounds, and cryptography took 7 to 15% longer. The fit could not see that, since a full bank uses all of its cores whatever the setting.
  We blame verifying, which is known to [gain from larger batches](lanes.md#the-profile), and gave it its old limit back. **That last state was not timed.**
- **The locks** take 5 µs off the main thread, which is a tenth of it, and showed no shorter tail. They added 10 µs to the computing threads, about half of which is the work that moved. They stay for the main thread's sake.
- **Longer gathering** saves 2% of the bank's time with wallet-shaped payments and 6% with uneven ones. It is [a patch](../experiments/waits/README.md) and not in the bank, since the simulator's `--load` seed 19 failed with it:
  after an overload of starved signers p99 was 56 ms, just over twice the 28 before. With none of these changes that seed had 59 and 31, so the trial is close to its limit anyway. We did not trace why the later p99 is higher.

## Longer gathering, timed again

We later gave that patch release builds of `adb2ad5f`, in four rounds of 5 s on the same kind of machine. A third build also let gateways wake six times in a request's time, not ten, and nap for up to 3 ms, not 2.

| Traffic | Variant | Median, ms | p99, ms | CPU, µs a payment | Sequencers | Gateways |
|---|---|---|---|---|---|---|
| Wallet, 19,000 a second | None | 12, 22, 15, 12 | 23, 42, 31, 23 | 350, 364, 333, 358 | 47, 33, 40, 47 | 51, 47, 48, 52 |
| | Longer gathering | 20, 22, 17, 12 | 34, 38, 36, 23 | 348, 354, 338, 316 | 25, 25, 27, 29 | 46, 48, 48, 49 |
| | And longer naps | 15, 20, 19, 16 | 34, 34, 35, 30 | 321, 340, 324, 317 | 28, 25, 24, 27 | 41, 40, 39, 41 |
| Uneven, 13,000 | None | 22, 28, 23, 20 | 46, 59, 47, 40 | 525, 510, 517, 513 | 64, 52, 65, 72 | 67, 65, 67, 66 |
| | Longer gathering | 22, 33, 25, 23 | 43, 63, 48, 46 | 488, 523, 502, 494 | 46, 39, 40, 44 | 64, 69, 64, 65 |
| | And longer naps | 22, 32, 23, 24 | 45, 60, 46, 46 | 480, 506, 472, 488 | 42, 40, 44, 43 | 56, 61, 57, 58 |

Gathering saves about 3% of the bank's time, and the naps 3% more. **Neither lowers p99**, even with uneven traffic at its limit: the pause costs as much as the freed time gives back. So both stay out.
At 5,000 one-coin payments a second all three had a median of 2.5 to 2.8 ms. We did not search for their rates within 50 ms, and did not trace the simulator's seed.

## One signer on more cores

These are wallet-shaped payments in binary batches of 32, in one overload of 4 s each. The rest of the bank had 8 other cores, and the generator shared the larger signer's.

| The signer's cores | Thousands a second | Cryptography, µs a payment | Cores that it used | Main thread, µs | Its share of a core |
|--:|--:|--:|--:|--:|--:|
| 8 | 38.7 | 172 | 6.6 | 13.7 | 53% |
| 24 | 59.1 | 232 | 13.7 | 15.5 | 92% |

That is 1.5 times as many, where a [whole bank](rate-within-50-ms.md#more-cores) gains 2.2. The bare engine was not timed beside it. **The main thread is the limit, and we did not relieve it.** Its profile is flat: no function of ours is over 5%, and the largest
first touch memory that another core wrote. To feed 24 cores it would have to take under 10 µs. A [second path](lanes.md) halved it for one coin. A second signer on the machine does as much with no new code.

## What stands in the way

The bank now holds about 50 ms at 80% of its wallet-shaped ceiling on a quiet host, as it did there before. A rate 1.5 times that of 0.6.0 would be above the ceiling, so no scheduling can reach it.
At that 80% it uses 7.2 cores, against 7.8 at the ceiling, and the same arithmetic takes from 177 to 226 µs a payment from one run to the next. That swing is as large as all that is spare, and p99 follows it in the table above.

So the floor of this work is about 1.2 times today's rate with steady traffic. With bursts of three times the rate for 20 ms, an ideal queue would hold 50 ms near 90% of the ceiling, and the bank holds about 60%.
What is left to try is fewer wake-ups for each round of messages, since only the settings that saved some helped the bursts much.

## Wrong guesses

- **That event loops should interrupt cryptography.** They then wake more often for less, and that costs more than it saves. `SCHED_IDLE` for cryptography was worse still: p99 was 95 and 124 ms where it was otherwise 68 and 76.
- **That convoys hold work while threads idle.** They do, and shorter or smaller ones made p99 worse.
- **That admission holds bursts back.** The slowest tenth spent at most 2 ms in the gateways' queues.

Signing during the commit was not built. A head start hides the same round trip behind other payments' work, and keeps the rule that nothing is signed before it is committed.
