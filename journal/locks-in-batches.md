# Checking locks in batches

An invoice of five coins cost 403 µs where a plain payment cost 142. The signer verified every pair of key and signature, which is 12 for an invoice.
It had the library parse each key of each coin, at 4.7 µs. And it read each secret as JSON three times, into fresh strings.

## What changed

1. **The first pair first.** One batch verifies each lock's first key against its first signature. The lock's own rule then runs with that one verdict. If it asks about any other pair, its
   result is thrown away, a second batch verifies all of its pairs, and it runs again. So the rule is written once, and knows nothing of rounds.
2. **Keys are parsed in the engine,** once for each payment.
3. **Signatures of one key share its comb.** Building the comb is over half of a product e·P, and a payment's coins have one key.
4. **Each secret is read once,** into borrowed strings.
5. **A lock of up to four pairs weighs one unit** at the gateway. An invoice is now a payment up to 21 coins each way, where it was large from 6.

## Why the verdicts are right

Nothing here is probabilistic. BIP-340 accepts (r, s) for a key P and a challenge e if R = s·G - e·P is finite, has an even y, and has the x r. The engine works out that very point for each signature:

    S = (s + t)·G + e·(-P)        R = S - t·G

- **Ranges.** A key that does not decompress, or an s or e outside 1 to n - 1, is left to the library. An r of p or more equals no x, since the engine's are reduced.
- **-P** is the point with the key's x and an odd y. Setting the lowest bit of the tag makes 02 and 03 into 03, and no other tag into either.
- **Shared combs.** A lane holds only items whose 64 bytes of -P are equal, and its comb is built from those bytes. A place that only fills a vector repeats an item of the point that it holds, and writes that item's own result again.
- **Exceptional additions** are never hidden. They leave a zero to invert, the whole call has no result, and the library judges each signature.
- **Infinity.** R is infinite exactly if S = t·G. That is tested on bytes before the subtraction, and the signature is invalid.
- **t cancels,** whatever it is. It matters only for speed.

## Why a bad signature does not slow its neighbours

A false signature is just another point R, and costs what a true one does. The only way to hurt others is an exceptional addition, which sends the batch to the library at 47 µs each.
Before, anybody could cause one: sign with s = e·k, so that R is infinite. `no_edge_case_passes_or_costs_another_claim_its_verdict` now checks that.

The additions in e·(-P) are exceptional for a negligible share of all e, whatever P is, and e is a hash. Those in (s + t)·G and after it are exceptional for a negligible share of all t, once the s and e are fixed.
And t is a hash of every s and e in the batch, each e being a hash of its key. So a forger who knew the whole batch would still have to search a hash for one of very few values.

A lock that its first pair does not open costs one signature more than before.

## The design that lost

A prototype tested one random linear combination of all signatures. It took 2.3 to 3.0 µs for each, where exact products took 4.2. But one forgery sent its whole batch the slower way, and it needed
random weights and an argument about them.
