# Checking locks in batches

An invoice of five coins cost 403 µs where a plain payment cost 142. The signer verified every pair of key and signature, which is 12 for an invoice.
It had the library parse each key of each coin, at 4.7 µs. And it read each secret as JSON three times, into fresh strings.

## What changed

1. **The first pair first.** One batch verifies each lock's first key against its first signature. The lock's own rule then runs with that one verdict. If it asks about any other pair, its
   result is thrown away, a second batch verifies all of its pairs, and it runs again. So the rule is written once, and knows nothing of rounds.
2. **Keys are parsed in the engine,** once for each payment.
3. **A random linear combination confirms the valid signatures,** with one product for each key. Exact products judge the rest, and signatures of one key share its comb.
4. **Each secret is read once,** into borrowed strings.
5. **A lock of up to four pairs weighs one unit** at the gateway. An invoice is now a payment up to 21 coins each way, where it was large from 6.

## Why the verdicts are right

### Exact products

Only these can say that a signature is invalid. BIP-340 accepts (r, s) for a key P and a challenge e if R = s·G - e·P is finite, has an even y, and has the x r. The engine works out that very point for each signature:

    S = (s + t)·G + e·(-P)        R = S - t·G

- **Ranges.** A key that does not decompress, or an s or e outside 1 to n - 1, is left to the library. An r of p or more equals no x, since the engine's are reduced.
- **-P** is the point with the key's x and an odd y. Setting the lowest bit of the tag makes 02 and 03 into 03, and no other tag into either.
- **Shared combs.** A lane holds only items whose 64 bytes of -P are equal, and its comb is built from those bytes. A place that only fills a vector repeats an item of the point that it holds, and writes that item's own result again.
- **Exceptional additions** are never hidden. They leave a zero to invert, the whole call has no result, and the library judges each signature.
- **Infinity.** R is infinite exactly if S = t·G. That is tested on bytes before the subtraction, and the signature is invalid.
- **t cancels,** whatever it is. It matters only for speed.

### The combination

Let Q be -P, and R the point with the x r and an even y. If there is none, or r is p or more, the signature goes to the exact products. Otherwise it is valid exactly if D = s·G + e·Q - R is zero.

Each lane of the vectors tests Σ z·D = 0 over its own signatures, as (Σ z·s)·G + Σ (Σ z·e)·Q = Σ z·R. Signatures are summed under one Q only if its 64 bytes are equal.

- **Each signature of a lane has a weight of its own.** A weight belongs to one vector of R, which has one place in each lane. Lanes share weights, but no two lanes are ever added.
- **The weights are those of coins:** one of 2^118 distinct numbers modulo n, none zero, all equally likely. They are drawn from the operating system after the batch is fixed, and used once.
- **So a forgery passes with probability at most 2^-118.** Its D is not zero, and the group has prime order. Whatever the other weights are, at most one value of its own makes the sum zero.
- **Padding** repeats a signature under further independent weights, or in a lane where it has no place. That can only make a lane fail. A signature takes its verdict from its own lane alone.
- **A failed lane, or an exceptional addition, proves nothing.** Those signatures go to the exact products, so a valid one is never refused.

The sum is worked out by the code that audits the bank's own proofs, which shifts each Q by a secret point. So chosen keys cannot aim at an exceptional addition. A batch that is mostly guesses at pairs skips the combination.

## Why a bad signature does not slow its neighbours

A forgery fails its lane, which is an eighth of the batch, or a quarter with AVX2. With one in every lane, the batch costs a combination and exact products both, and that is still less than it cost before.
Among exact products a false signature is just another point R. The only other way to hurt neighbours is an exceptional addition, which sends the batch to the library at 47 µs each.
Before, anybody could cause one: sign with s = e·k, so that R is infinite. `no_edge_case_passes_or_costs_another_claim_its_verdict` now checks that.

The additions in e·(-P) are exceptional for a negligible share of all e, whatever P is, and e is a hash. Those in (s + t)·G and after it are exceptional for a negligible share of all t, once the s and e are fixed.
And t is a hash of every s and e in the batch, each e being a hash of its key. So a forger who knew the whole batch would still have to search a hash for one of very few values.

A lock that its first pair does not open costs one signature more than before.

## What each design costs

The time to verify one signature in a batch of 256, as a share of the library's. Each is one run of the example `speed` on a very busy machine, so trust only the large differences.

| | IFMA, 1 for each key | IFMA, 5 | AVX2, 1 | AVX2, 5 |
|---|--:|--:|--:|--:|
| Exact products with shared combs | 0.13 | 0.10 | 0.50 | 0.33 |
| A combination in each lane | 0.08 | 0.02 to 0.05 | 0.35 | 0.16 |

**A wrong guess.** We first kept to exact products, which need no argument about weights, and reckoned that a combination would gain only 3% of an invoice. That holds with IFMA. But with AVX2 curve arithmetic is
two thirds of the bank, and locks were still a quarter of that. A prototype's combination had one verdict for the whole batch and a product for each signature. This one has a verdict for each lane and a product for each key.

**Small batches gain little.** At 5,000 invoices a second with IFMA, a batch is one or two payments. Three noisy runs could not tell the computing threads' time from 0.4.0's: 119 to 236 µs, against 210 to 244.
Having the engine work out t·G, in place of the library, made no clear difference to batches of 8, and was dropped.
