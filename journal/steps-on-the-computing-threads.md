# Taking a task's steps on the computing threads

## The problem

At the peak a signer's main thread was 75% busy, at 105 µs for a payment with its five status queries, while its five computing threads used 1.3 cores.
A payment passes that thread six times. One signer also gained only 62% as much from 24 cores against 8 as the bare engine did.

On those machines only 15% of the thread's time was the kernel's. Its largest functions were copies, and the first ones to touch a task's memory.

**Small swaps and status queries now take their steps on the computing threads, and swaps and outcomes stay encoded on the main thread.**
That thread does 30 to 45% less. The signer as a whole is no cheaper: the work has moved.

## The designs

| Design | What it is | Outcome |
|---|---|---|
| [Lanes](lanes.md) | A second path for ordinary swaps, which plans each before its read | Not brought back. It does nothing for queries, and its columns were no faster than its tasks. |
| **Steps** | The ordinary task goes into the job that does its cryptography, with a snapshot of the view | Kept. There is still one path through the rules. |
| **Bytes** | A swap has its length and shape in front, and the job decodes it. The job also encodes the outcome. | Kept, on top of steps |
| Several signers | Three whole signers on the same cores | Timed as three processes, and not built within one. As fast at the ceiling, with twice the main threads' time. |

A job starts its swaps, verifies them and drafts their claims. A second job signs, and encodes the answers. So a payment changes threads no more often than before.
The main thread still decides a swap after its read, since a third job would add a wait. A query has two jobs of its own, unless so few are waiting that the main thread runs the same code itself.

A job's snapshot may be out of date when the job ends. That is the same as a step that was taken at once and whose need was delayed, which any need may be.
A change of generation gives up the tasks that are away too, and their results are dropped. The treasury's calls and large requests keep their steps on the main thread.

## One signer on 8 and 24 cores

These are ceilings of wallet-shaped payments in binary batches of 32, on a quiet machine without IFMA, in three rounds of 4 s by turns. The builds are `fast` with thin link-time optimisation.
The rest of the bank had 8 other cores, and the generator shared the 24. A star marks a run in which the host withheld over 2% of the time.

| Thousands a second | 8 cores | 24 cores | Gain of the medians | Main threads on 24 cores, µs a payment |
|---|---|---|--:|---|
| 7c5b8034 | 33.7, 32.5, 33.8 | 55.0, 59.1, 58.3 | 1.73 | 16.4, 15.3, 15.5 |
| The same, three signers | | 49.5\*, 83.6, 80.2\* | | 25.3, 19.0, 20.7 |
| Steps | | 72.8\*, 50.1\*, 78.3 | | 10.4, 11.4, 9.6 |
| Steps and bytes | 38.4, 36.7, 32.0\* | 72.8\*, 84.6, 76.1\* | 2.07 | 9.3, 8.5, 9.3 |
| The bare engine, in coins | 292, 254, 329 | 641, 611, 842 | 2.19 | |

Round by round the engine gained 2.19, 2.41 and 2.56. Against the middle one of those, one signer's share of the gain rose **from 72% to 86%, for a target of 90%**. Against the engine's medians it rose from 79% to 95%.
So the host's noise is as large as the miss. In the one undisturbed run on 24 cores, one signer cleared as many as three had.

## The peak

On many machines, 8155d38a ran by turns with 0.7.0, twice each. It has other changes too, so only the main thread's share is this one's alone.

| | Main thread busy | Median, ms | The bare pipeline's median | Signing machines, µs a payment |
|---|--:|---|---|---|
| Before | 75% | 44, 57 | 18, 21 | 455 to 495 |
| After | 40 to 46% | 44, 41 | 22, 19 | 463 to 475 |

To see this change alone, we ran two signing machines of 8 cores each on the quiet machine, at 8,000 payments of the peak a second each, with 2 ms each way on every link.
The process that delayed the packets was overloaded at times, so whole waits ranged from 53 to 105 ms whatever the build. Only the signer's own figures can be compared.

| Three runs, by turns | Main thread, µs a payment | The whole signer | Waiting for a batch and verifying, ms | Signing, ms |
|---|---|---|---|---|
| 7ae9c4b0 | 67, 75, 64 | 307, 332, 305 | 6.1, 6.9, 6.2 | 3.9, 4.7, 3.8 |
| Steps and bytes | 47, 53, 45 | 328, 358, 326 | 7.2, 8.3, 7.5 | 3.6, 4.5, 3.7 |
| And a batch waits 2 ms at most, not 5 | 58, 52, 43 | 380, 360, 316 | 5.9, 5.3, 4.7 | 4.7, 4.3, 3.5 |
| And jobs are split among idle threads, down to 48 outputs' worth | 54, 55, 47 | 379, 372, 342 | 7.4, 7.2, 6.6 | 3.6, 3.5, 2.9 |
| And the thread that slept last wakes first | 49, 54, 43 | 337, 366, 314 | 8.1, 8.7, 7.6 | 4.0, 4.7, 3.8 |
| And even a single query goes to a thread | 42, 48, 48 | 305, 335, 338 | 7.7, 7.7, 8.3 | 3.6, 3.9, 4.1 |

**So the change costs that signer 7% more processor time, and its first hop 1.2 ms.** Its threads wake 2,900 times a second in place of 2,100, and a query's records now cross between cores.
The hop has the moved work in it, and queries no longer make a batch of payments set off early.

A quiet bank's median was 2.6, 3.0 and 2.1 ms before, and 2.5, 2.9 and 2.6 after. In the last pair the other roles, whose code was the same, also took a fifth more time.

Two settings were also run at the same moment as the kept ones, on six busy cores with IFMA and slowed clocks, three times each.

| Against the kept settings | The signer's time | Its main thread, µs | The stores' time | Median, ms |
|---|---|---|---|---|
| Queries stay on the main thread | −3, −4, −6% | +21, +25, +24 | −1, 0, −9% | 0, 0, +27 |
| A batch waits 2.5 ms at most | +4, +4, +5% | +3, +3, +4 | +10, +7, +8% | +1, −2, −2 |

Queries go to the threads, since the third pair shows what a fuller main thread does on a crowded machine. The shorter wait is not kept: it buys 1 or 2 ms with about 5% of the signers' and stores' time.
None of the other settings gained more than it cost. They are in [experiments/steps](../experiments/steps/README.md).

## Wrong guesses

- **That queries could share the payments' line.** In the first version their serials counted towards a batch, so payments set off in smaller ones. The computing threads took 54 µs more where the main thread saved 29, and the sequencers a tenth more.
- **That bytes would matter most,** as [lanes](lanes.md) had supposed. Steps saved about 5 µs of 16, and bytes 1.
- **That copies were a fifth of the computing threads' time.** They were in one profile of a `fast` build, and are 3% of a release build's.

## What stands in the way

**Of a third less processor time: everything.** With its rules moved, the signer has no hot spot. In a `fast` build at the peak the engine is 47% of it and SHA-256 6%, and no function of the rules is over 1%.

**Of a shorter wait: the first hop,** which is 7.8 ms of 42 on many machines. About 3 ms of it is the wait for a batch, and we put most of the rest down to verifying that batch on one thread.
The read needs only the coins' hashes, so the verifying could run while the read is under way, with no more packets. A task would then have two needs at once, and we did not build that.
Signing during the commit would hide the other 3.7 ms, but we keep the rule that nothing is signed before it is committed.

**Of more than 24 cores: the main thread again.** It was 72% busy at 84,600 payments a second. At a lower rate, about 40% of what it still did was the kernel, TLS and Tokio.
