# Cheaper records, status queries and pauses at the stores

## The problem

Packed blocks and summaries had raised the stores' CPU for a one-coin payment from 4.6 to 5.5 µs. A status query asked its filters one cache miss at a time.
And the main thread copied and sorted up to 5,000 files' entries at each change, and walked all 14,000 for each metric, step of the scrub and snapshot.

## CPU

The example `full_store`, built with `--release`, in three alternated runs on 32 cores of an AMD EPYC without IFMA. During the last run of the new code the host withheld processor time.

| µs of CPU for a key | Before | After |
|---|--:|--:|
| Looking it up, storing and merging it, in 12 million payments | 1.00, 0.77, 0.86 | 0.72, 0.71, 1.00 |
| An unspent status among 13 keysets, 25 at a time | 0.41, 0.40, 0.42 | 0.21, 0.22, 0.31 |
| The same without filters, so with 8 cached blocks | 19.9, 19.7, 20.5 | 11.9, 12.2, 17.4 |
| A spent status | 6.7, 6.9, 6.4 | 4.9, 5.9, 5.8 |

| Change | What it gains by itself |
|---|---|
| Status queries load their filters' lines together, as payments did | The second row |
| A search in a block skips whole words of the unary code | The third row, with the next change |
| Blocks are coded by a function for each width of row | Nothing that showed on a busy machine |
| A new filter's lines are loaded before they are written, and likewise in the scrub | Filling filters fell from 16% of the first row's profile to 5%, in builds with different optimisation |
| The sum that guards records in memory is eight multiplications, and not two calls of XXH64 | About 9% of the first row, in two runs on a busy machine |
| Witnesses share a buffer | Not measured: these payments have none |

**Wrong guesses.** We blamed the packing, but encoding and decoding were 2% of a real store's profile, against 28% for the kernel and 10% for the scrub.
Borsh seemed to read keys a byte at a time, and does not. The profile `fast` inlines so little that it cannot judge such changes.

**Dropped.** When the locator's filter passes a key, asking every keyset's filter would save a spent coin one of its two reads. But the cost then grows with the keysets, which is what the locator is for.

## Pauses

Each place's files are now in *bands*: one for each 256 slots, and one for the runs that are wider. A change copies one band. A persistent tree would do too, but look-ups want a flat table for each slot.
Usage is a running total. A snapshot shares a list for each band, which the planner prepares. It could not share the layout itself, which would keep dead filters in memory for the hours of a recount.

These are ms of the main thread's CPU in `aged_store`, with 14,000 files, in one run each at a load average over 100. "After" also takes a snapshot and the usage in every pause, and "before" does neither.

| | p99 before | After | Longest before | After |
|---|--:|--:|--:|--:|
| After a copy | 0.60 | 0.42 | 1.52 | 1.69 |
| Checkpoints | 0.60 | 0.25 | 1.22 | 0.52 |
| A new week | 0.66 | 0.27 | 1.58 | 1.35 |
| After a start | 0.45 | 0.04 | 2.68 | 0.79 |

So the aim of 1 ms is missed in two phases. We did not trace those pauses. Adopting a copy and deleting an archived epoch's outputs each still touch every file concerned in one turn.
