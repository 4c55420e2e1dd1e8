# What a coin costs behind the gateway

## The problem

With [the new engine](faster-signing.md), a wallet-shaped payment still cost over two thirds of what it did in 0.1.0. On five cores of a
Zen 4, in overload, its CPU went to cryptography (52%), gateways (17%), stores (11%), signers' own threads (10%) and sequencers (10%).
Outside the engine's kernels and SHA-256, only `memmove` reached 1% of the bank.

## Weights with fewer terms

Each term of a weight costs an addition for each point that the weight covers. A weight had one term in each of h separate ranges of
positions, which needed 25 terms for 114 bits and 10 for 60. Now its terms fall anywhere among the 126 positions, so long as no two are adjacent.

| Question | Argument |
|---|---|
| Are the weights still distinct and not zero? | The [reviewed argument](batch-signer-review.md#the-arguments) never used the ranges. Take the lowest position at which two weights differ. If only one has a term there, they differ modulo 2, since a unit is odd. If both do, they differ modulo 4, since the next terms are at least two places higher. Each is smaller than 2^125·4/3, so a difference has a norm below 2^253, and no multiple of the prime above n has. |
| How many are there? | C(127 − h, h)·6^h: 2^60.2 for the audit with 8 terms, and 2^118.3 for coins with 19. With 18 it would be 2^113.7. |
| Is each as likely as any other? | Yes, exactly, if SHA-256 of a secret seed is random. The h places are drawn one at a time from 127 − h, again if taken. Moving the i-th lowest up by i maps such sets one to one onto sets of positions with no two adjacent. Every draw throws away the bytes that would favour some values. |
| Does timing show more? | Drawing now takes a time that depends on the weights. They were already public once drawn, and are used once. No secret meets new code. |

A model that had not written the change checked each of these arguments, and the tests that changed with them, and found nothing wrong. The `leakage`
example then gave |t| of at most 1.1 on IFMA, AVX-512F and AVX2, against 3,505 for its control. It was stopped before the portable field.

On one core of the Zen 4, the best of 30 passes at batches of 256 and five keys went from 16.8 µs a coin to 15.8. Verifying went from 2.7 to 2.3, and with
twenty uneven keys from 3.3 to 2.9. On a Zen 5, three runs gave 11.9, 13.4 and 11.6 before and 11.6, 15.1 and 11.0 after, and with AVX2 47, 49 and 48
against 45, 46 and 44. In a running bank on that machine a coin cost 19.5 µs against the engine's 17.4, so small batches were not the trouble.

## Convoys

A signer used to hold payments for 2 ms once 16,000 coins a second arrived. That rate is idle on one machine and overload on another. Now a convoy sets off
when it is a third of the inputs and outputs under way, beyond the first 32, or after 5 ms. The hold is then a fixed share of a payment's time, and the
estimate of a rate is gone. These are single runs of 25,000 wallet-shaped payments a second, on five cores of a Zen 5 that were nearly full:

| Share, longest hold, outputs in a batch | CPU, µs a payment | Of which cryptography | p50 and p99, ms |
|---|--:|--:|--:|
| The old rule | 191 | 78 | 17, 53 |
| **A third, 5 ms, 256** | 186 | 73 | 15, 49 |
| Half, 8 ms, 256 | 185 | 74 | 18, 49 |
| A third, 8 ms, 512 | 185 | 72 | 25, 77 |
| Half, 8 ms, 512 | 183 | 72 | 19, 49 |
| Half, 10 ms, 1,024 | 185 | 75 | 40, 161 |

The host slowed during a second round, which told nothing. Larger batches save 2% at most, so we kept the shortest hold.

The hold must not cost a quiet bank its median. These are medians in ms, on seven cores of the same machine, whose speed changed between rounds:

| One-coin payments a second | Release 0.1.0 | With these changes |
|---|--:|--:|
| 100, in turn | 2.8, 2.7, 3.1 | 3.2, 3.1, 3.0 |
| 100, both banks at once, on a later build | 2.7, 3.6, 3.6 | 2.7, 3.7, 3.7 |
| 20,000, in turn | 3.3, 3.3, 4.2 | 3.6, 6.0, 4.2 |
| 20,000, in turn, on that later build | 6.7, 7.9, 6.9 | 7.3, 7.6, 6.8 |

So it is level or slightly worse, and this host could not tell which. Nobody is held at 100 a second. At 20,000, p99 of the first second was 38 to 79 ms
against 5 to 38, and we did not find out why.

## The signer's own thread

Its profile was flat, and looked like cache misses: a task takes each step milliseconds after the last, with cryptography in between.

- **Neighbouring tasks are together in memory.** Their maps place consecutive ids side by side, and lists of up to two items need no allocation.
- **A coin is verified in the job that hashes its secret.** That saves one of three waits for a thread. The verdict still counts only after the read, so
  no answer changes. A retry or a double spend now costs a verification, which a forgery always did.
- An answer from a store is 16 bytes in place of 80, and a link reads 64 KiB at a time, where rustls asks for 4.

At 48,000 one-coin payments a second on that Zen 5, in three alternating runs, the thread took 15.3, 16.8 and 15.6 µs a payment before, and 13.3, 12.9
and 13.0 after. Release 0.1.0 took 15.0, 13.9 and 14.2. We did not build one task for a whole batch. It would rewrite every operation, for perhaps 3% of the bank.

## The store

A look-up asked each run's filter in turn, through a closure that was not inlined, so its cache misses did not overlap as we had thought. Now the lines
of 32 keys are listed, loaded and then tested. Filling one engine with 24 million records, both builds at once, twice:

| ns a record | Before | After |
|---|--:|--:|
| Filters, in look-ups | 223, 212 | 101, 90 |
| In all, with flushes and merges | 831, 740 | 726, 636 |

With 500 million records in each store, five cores cleared 20,200, 23,200 and 22,300 wallet-shaped payments a second of 24,000 offered. Empty, in turn with
those runs, they cleared 23,400, 23,000 and 23,000. The runs lasted 12 s, and all files fitted in the page cache. The difference is mostly merges.

## Locked coins

Timing every operation showed one gap: each BIP-340 check cost over 30 µs in the library, four times the rest of a coin. The engine already had
s·G − e·P, for checking proofs. So all pairs of key and signature in a batch go through that, and a lock's logic looks its verdicts up. Whatever the
engine has no verdict on goes to the library when it is needed: small batches, numbers out of range, and exceptional cases. A client can force one of those, which
costs the batch what it cost before and one pass of the engine. No secret is involved. A model that had not written it read it, and found no fault.

In two alternating runs, a swap of 1,000 locked coins went from 62 and 47 ms to 33 and 32. One of plain coins took 18. Most of what is left is probably
parsing each key again in the library, and reading the secrets' JSON.

## Without IFMA

Five cores of the Zen 5 in overload, in three alternating runs of 4 s. Release 0.1.0 cannot be told to leave IFMA alone, so the library's row is this
release before these changes, with `--arithmetic library`.

| Cleared a second | One-coin | Wallet-shaped |
|---|--:|--:|
| The library | 13,900, 12,400, 11,900 | 2,900, 2,700, 3,100 |
| AVX2 | 54,700, 47,200, 52,500 | 11,600, 12,600, 13,200 |
| Ratio of medians | 4.2 | 4.3 |

## What failed, or was only counted

| Idea | Result |
|---|---|
| Load a filter's lines ahead when filling it | 42 and 45 ns a record, with it or without. We suspect the walks of nested page tables. |
| Never give memory back to the system | No fewer fresh pages in a store. Most are the page cache's. |
| Merges at niceness 19 and flushes at 5 | p99 of 249 and 187 ms, against 99 and 545, in runs of 50 s at 94% load. The host's own spells were larger than any effect. |
| Cryptography at niceness 0 | The same near the ceiling. Medians of 4.0 and 7.2 ms, against 5.3 and 7.4, at 20,000 a second on five cores. |
| Fewer copies around the hashes and drafts | 15.22 µs a coin against 15.37. Not worth touching the hashes for. |
| Counted: weighted sums in affine form | 3% of cryptography. In the audit, two equal outputs would be an exceptional case that a client can cause. |
| Counted: two combs, or four or six teeth | All within 4% of the products of today's comb. |
| Counted: sixteen lanes of SHA-256 for drafts, with the library's in the audit | 2 to 3% of cryptography, for a second SHA-256. |
| Not tried: direct IO for runs and spare segments | Recent retries and the log's appends would have to read from the disk. |

## Wrong guesses

- We set out to halve the cost behind the gateway, and removed about a tenth at most. Against 0.1.0, a wallet-shaped payment near the ceiling cost
  265, 240 and 240 µs against 302, 298 and 238, in alternating runs. The engine's kernels are bound by the multiplier, and the rest is spread over
  dozens of things that each cost 1% or less.
- Fresh pages looked like 3 to 6% of the bank in runs of 5 s. After 30 s they were under 1%: a young log is still filling its first segments.
- The largest item left is wake-ups. At 94% load a wallet-shaped payment caused 1.5 switches of thread, against 0.6 in overload. Many are for gateways' small
  messages, which a signer only holds.
