# What a signer can gain outside the curve

## The problem

Against 0.4.0, binary batches cleared 1.5 times the single swaps and status queries 1.2 times, for targets of 2.5 and 2. We suspected the signer: it takes a batch apart into tasks,
its jobs might be small, and it read an unspent coin twice.

Unless it says otherwise, a figure is from `bench/capacity.py` on 8 cores of a quiet Zen 3, with runs of 4 s and the `fast` profile, before the engine's [new arithmetic](floating-point-field.md).
One build's runs differ there by about a tenth.

## Kept

**A status query waits for the leader first, while queries are finding unspent coins.** "Unspent" needs a read after a confirmed position, so reading first meant reading twice.

| Option | Outcome |
|---|---|
| Always wait first | "Spent" would need a leader, which a zone that is cut off lacks. |
| Send the barrier beside the first read | On a busy bank that read is still too old. |
| **Wait first for 100 ms after an unspent answer, and for 20 ms at most** | Queries about spent coins alone never reach the leader. One that is far or gone costs one wait, after which queries read first again. |

| µs a query, at 70,000 a second about five coins each | Three alternated runs | Signers' threads | Stores | Sequencers |
|---|---|--:|--:|--:|
| Before | 92.5, 90.5, 93.8 | 21.8 | 10.6 | 15.8 |
| Busy barriers 4 ms apart | 90.5, 91.4, 95.9 | 21.7 | 10.7 | 14.7 |
| And the barrier first | 76.3, 83.2, 81.6 | 16.8 | 7.0 | 15.0 |

Those include the 700 payments a second that the queries ask about. p99 went from 28, 26 and 42 ms to 30, 32 and 34. Spacing the barriers shows only at the sequencers. It stays because now every query wants one.

**The coins of one payment share one reading of their lock.** They differ only in their nonces. Reading five locks and witnesses took 6.7 µs and takes 3.6, as the best of many tries on a Zen 5, three times in turn. That is about 1% of an invoice.

**A gateway's requests are kept in the order of their ids.** The look-up for a reply was a cache miss, and 2 to 3% of the main thread. It was not timed afterwards.

## Batches under overload

`tallow chaos` now sends batches, and found nothing. The simulator's `--load overload-in-batches` did: with starved stores and batches of 64, the bank cleared 86 to 92% of its best, where single swaps gave 95 to 101% (seeds 1, 15 and 17, near afc262db).

We first blamed the measure, since a response waits for its slowest swap. Counting by the time of the commit left 89 to 94%. Clients with ten times the patience gave 93 to 99%, which showed the cause.
The fair queue served all waiting batches by turns, so each finished last, and the work done for a client that left meanwhile was lost.

Now up to 64 swaps of a batch share the turn of the last of them. Sharing that of the first would let a batch overtake other clients. By the first measure, those seeds clear 92, 98 and 92%.
Of seeds `0..30` only 21 misses a bound: with starved stores and a zone down, p99 was 327 ms after the overload against 119 before. We have not traced it.

## No gain

| Tried | Figures |
|---|---|
| Fuller jobs | At the ceiling a job already signs 140 to 205 outputs. A limit of 512 in place of 256 gave 63,200 single swaps a second against 62,500, and 90,400 in batches against 97,800. |
| Convoys that wait 10 ms, computing threads with niceness 0 or 19, two threads in place of three, `SCHED_BATCH` | Ceilings of 64,900 to 70,000 against 62,500, and p99 of 31 to 48 ms against 48 at 49,000 a second. These are single runs, in which all roles' times moved together, so we put that down to the host. |
| [Loading tasks' state ahead](../experiments/prefetch/README.md) | One signer of three had it, by turns, on a busy Zen 5. Samples of the main thread for each of the computing threads were 0.41 to 0.43, 0.44 to 0.47 and 0.52 to 0.62 in the three runs, so no signer stood out. |
| No overflow checks in the engine | On a busy machine, in runs where the library took the same time, checking a proof with AVX2 took 23.0 µs without them, and 23.5 and 24.4 with. Signing differed by less than its runs did. |

## Not built

**Whole batches at the signer.** A batch already travels as one message from the gateway, one read for each store and one message of claims. What is left for each swap is its task. With IFMA the main thread is 17% of the bank's time for
one-coin batches. A fifth of that is the kernel, and no function is over 1.2% of the bank but for copies, at 1.8%. Halving it would gain 9% on that shape, and 4% without IFMA. It takes a second path beside the rules of a spend, which we judged not worth that.
The thread does limit one signer, to roughly 200,000 one-coin swaps a second by its 5.3 µs. Past that, run [two on a machine](tail.md).

**Profile-guided builds.** An earlier trial gained 13 to 17% without link-time optimisation. By our reading, `cargo build --release` could use a profile only through a wrapper around the compiler, and a stored one
stops matching with each new compiler or version of the crates. It was not measured with link-time optimisation.
