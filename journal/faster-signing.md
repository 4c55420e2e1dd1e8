# One signing engine for every processor

## The problem

Cryptography was a third of a one-coin payment's CPU and over half of a wallet's, even with AVX-512 IFMA. Without IFMA, which is most
rented machines, signers used the library one item at a time, and the bank was six times slower.

## What was chosen

A prototype had shown one set of formulas over a field trait, with four fields: IFMA, nine 29-bit limbs for AVX2 and for AVX-512F, and four
64-bit words. It adds in affine form with shared inversions, audits a batch with one random linear combination in place of verifying each
proof, and verifies many coins of one key with a single product. It gave these µs for one coin in and one out, on a Zen 5:

| Batch | 1 | 16 | 64 | 256 |
|---|--:|--:|--:|--:|
| [The earlier engine](batch-signer.md), IFMA | 193 | 16.0 | 14.0 | 14.0 |
| Prototype, IFMA | 118 | 12.0 | 9.1 | 7.6 |
| The library | 192 | 191 | 191 | 191 |
| Prototype, AVX-512F | 224 | 24.7 | 19.5 | 16.5 |
| Prototype, AVX2 | 224 | 42 | 37 | 32 |
| Prototype, portable | 106 | 59 | 55 | 48 |

Those rows used weights of 35 and 78 bits. We took 60 and 114, which cost 0.3 and 0.4 µs more. [The review](batch-signer-review.md) checks
the arguments and the timing.

## What changed from the prototype

| Question | Options | Choice |
|---|---|---|
| Its vector code was safe in name only. | Stamp the engine out four times with a macro; pass a proof of the features | The proof. A vector can only be made from it, so any vector is one too, and most functions needed no new argument. A macro would have hidden the code from rustfmt. All `unsafe` is in one file. |
| Where do the weights come from? | A seed from the caller, for each thread; the operating system, for each call | The latter, against the prototype's advice. A machine's own generator has 64 bits and is not secret, and a process that is cloned from an image would repeat a thread's seed. No result depends on the weights, so the simulator still replays. |
| SHA-256 on sixteen lanes | Keep it; drop it | Dropped, so that each hash is written once. Two signers that hash differently give the key away. It was worth 0.7 µs an output in the prototype, and would be worth more on Skylake, which has no SHA instructions and which we could not try. |
| An exceptional case looked like a fault. | | The call has no result, and its items go to the library. The audit says the same of its own exceptional cases. |
| When to verify by key | A fixed count of coins | A count of field products for both ways, so that it holds for every width and any mix of keys. |
| A lone item | The library; the portable field | The portable field, which signs it in half the library's time. |

On one busy core, the product signed and audited an output in 13.7 µs at 256, and the prototype in 14.1 with the same weights.

## Wrong guesses

- We took that 13.7 for a regression from the prototype's 5.8, and profiled for the cause. The host was simply 2.3 times slower that hour.
- We expected to find a key that makes one of the comb's additions exceptional, as the earlier engine had. A search of the last two
  columns found none, so the test of the fallback uses an engine that always gives up.
- We expected the engine alone to speed up one-coin payments. On a whole bank, cryptography only went from 29 or 30 µs a payment to 28 or 30,
  and five-coin payments from 151 or 159 to 117 or 135 (two alternating runs on a noisy host). The likely cause is that batches were small.

## Whole batches

So four changes went in with it: batches of up to 256 outputs, computing threads at niceness 5, a memtable index whose cache misses overlap, and
memtables of unequal size, so that replicas do not flush together. A fifth has a busy signer hold new payments for up to 2 ms, so that they stay
together through every step. The prototypes measured each alone; we measured them only in these groups. One-coin payments on 8 cores, offered
more than they could clear, in three alternating runs of 3 s on a host at load 20 to 36:

| | Cleared, thousands a second | CPU µs a payment | Of which cryptography |
|---|---|---|---|
| 0.2.0 | 62, 69, 66 | 112, 101, 103 | 37, 33, 37 |
| The engine and the four changes | 73, 82, 68 | 101, 86, 108 | 31, 26, 31 |
| And the hold | 81, 78, 76 | 91, 86, 84 | 28, 25, 24 |

The gateway was then [the largest part](http-cost.md#cold-memory), at 34 to 36 µs.

## One unit of code

Fat LTO with one codegen unit, on five cores of a rented machine, in overload. These are µs for a one-coin payment in alternating runs of 4 s:

| | Thin LTO | Fat |
|---|---|---|
| HTTP/1.1 | 54.0, 57.1 | 51.6, 56.9 |
| HTTP/2 | 40.6, 44.5 | 33.5, 39.2 |

Single runs there differ by 15%, but a prototype on a quieter host had found 8% too. A release build takes about three times as long. We did not take
`panic = "abort"`, since the simulator catches panics to report their seeds.
