# One combination for coins, locks and the audit

## The problem

Counted in field products, with a square as one, a coin in and out cost about 5,300 in a batch of 128 with twelve uneven keys and four lanes.

| | Before | Now |
|---|--:|--:|
| Hash to the curve: two square roots on average | 530 | 530 |
| Parse B_ and C: a square root each | 530 | 530 |
| Verify the coin | 950 | 520 |
| The comb of B_, with 104 doublings | 860 | 880 |
| k·B_ and r·B_ | 1,260 | 1,230 |
| r·G | 310 | 260 |
| The audit | 820 | 620 |

Verifying had two chains of doublings and an exact product for each key. Real batches have many keys with few coins each, so that was half of it.

## What changed

1. **Coins use the audit's combination,** Σ (z·k)·Y = Σ z·C, with one chain of doublings for all keys. Where a lane has eight or more coins of one key, it first
   sums z·Y, which is public, and that sum is one base with the factor k.
2. **A digit has six bits in place of four,** so a secret factor takes 43 additions in place of 66.
3. **Weighted points are added in affine form,** by position, at six products in place of eleven.
4. **Lanes are cut to equal lengths,** so no item is repeated within a lane.
5. **A wallet's s·B_ - e·C_ has one chain,** on the same digits, and a thread keeps the combs of the public keys that it has met.

## Why it is right

**Coins.** Let D = k·Y - C for each coin. A lane tests Σ z·D = 0 over its coins, whatever their keys. Each coin of a lane is in a vector of its own, and each vector has its own weight, drawn after
the batch is fixed. The weights are [as before](cost-of-a-coin.md#weights-with-fewer-terms), so a coin with D ≠ 0 passes with probability at most 2^-118. A spare lane repeats
the last of its vector, which can only make that lane fail. A coin takes its verdict from its own lane. One that is not confirmed is tested exactly, and only that can refuse it.

**The digits.** `shortest` writes a scalar as a + b·λ, within half of each short vector of zero. Read as a complex number with λ a cube root of one, that is at most 0.87·2^128 in size.
Each step takes off a digit that equals it modulo 8, and divides by 8. The digits are 0, and the units times eleven multiples whose norms are 1, 3, 4, 7, 7, 9, 12, 13, 13, 16 and 19.
After 42 steps what is left is at most 3.47 + √19/7 < 4.1 in size, and within 0.63 of a point whose halves are at most 2.55. So its norm is at most 13, it is the only digit of its residue, and the 43rd step leaves zero.

**The digit zero** has no point. Each base B is shifted to B + S by a secret multiple S of G, one for each vector, and S itself stands in for that digit. So the vector adds
t·B + (t + m)·S, where m has a one in each place of a zero digit. The factor of G takes that off. Digits are read from constant words by a shift, and tables are read whole.

**No client can aim at an exceptional addition that involves a secret.**
- A table adds distinct small multiples of one point.
- The public points go in first. If two of them cannot be added, that depends on public points and weights alone, and all of them go to the chain one by one.
- After that every addition has, on at least one side, a multiple of a shift that is not zero, and no shift is on both sides. The multiples of G come last, when no position of theirs holds only public points.
- The chain starts at position 126, above every weight, so it has a shift in it from the start.
- The chain for one key's Σ z·Y has no secret. If it fails, the batch is tested exactly.

An exceptional case is still never hidden, so a mistake in this list could cost time or show a digit, but not give a wrong verdict.

**The audit** tests the same equation under the same weights as before. Its table of G is still its own.

**s·B_ - e·C_** is exact. Where a digit is zero, the sum with its stand-in is thrown away. It starts from a fixed point, which it takes off at the end. A bank
that sends a C_ related to B_ can cause an exceptional case, and the library then checks that batch, as it could before.

## What it gains

Microseconds for an item on one core of a quiet Zen 3, with AVX2, in batches of 128 with twelve uneven keys. Release builds took turns, three times each. The new one also had
[the field of doubles](floating-point-field.md), with its product still in assembly.

| | f30bd4bc | Both changes |
|---|---|---|
| Hash to the curve | 3.7, 3.6, 3.7 | 3.0, 3.2, 3.0 |
| Verify a coin | 9.7, 9.6, 10.3 | 5.9, 6.4, 6.0 |
| Parse an output | 1.6, 1.6, 1.7 | 1.3, 1.4, 1.3 |
| Sign and audit | 34.2, 36.4, 35.1 | 24.7, 26.9, 25.2 |
| **A coin in and out** | **49, 51, 51** | **35, 38, 35** |
| A lock, five for each key | 6.9, 6.9, 7.1 | 4.5, 5.0, 4.6 |

On a busy Zen 5, with the builds at once on one core, the field by itself took a coin from 50.7 to 39.5 µs, and the rest, with the product's new order, to 34.0.
A wallet's check of a proof went from 43 to 21 µs in batches of 32, and unblinding from 13.5 to 4.8.

**The roofline.** 4,570 products at about 160 operations each, on four lanes and four pipes, are 46,000 cycles, or 13 µs at 3.5 GHz. A product by itself ran at
about 2.3 operations a cycle on the Zen 5, which would give 23 µs. With IFMA a product has about 55 multiplications, on eight lanes and two pipes: 4.5 µs, against 13.5.

**A wrong guess.** We expected fewer products to gain as much with IFMA. A coin gained 2% to 5% in large batches and nothing in small ones, and sixteen locks together take 12% to 15% longer. Products are only half of
its time there. SHA-256 is 11%, reading tables 9%, copying and wiping 5%, and inversions 4%.

No threshold wins those locks back. We alternated the settings within one process, on a busy Zen 5, in three runs. Sixteen locks of different keys took 8.0, 6.6 and 7.8 µs each in a combination,
and 11.8, 9.4 and 11.7 as exact products. Ending the buckets' affine rounds at 8 or 16 pairs in place of 32 gained nothing, and ending them at 64 or 128 cost 4% to 9%.

**Timing.** The `taint` example, on AVX2 and the portable field, showed no address that depends on a secret, and only the [known branches](batch-signer-review.md#the-experiments). It first showed
stack bytes in the padding of a freed list, which is now two lists. The `leakage` example gave |t| of at most 2.0 on all five back ends with 20,000 samples, and 693 for its control.

## What it costs

A forgery now fails a quarter of its batch with AVX2, or an eighth with AVX-512, where it failed one key's lane. By count, a batch that is all retested costs no more than it did.

## BIP-340 signatures

The `secp256k1` crate blinds its context afresh after each use of a key, which doubles the cost of making a key or a signature. Both now take their multiple of G from the engine, whose
tables are read whole and which holds the coins' keys without blinding too. The nonce and the response are BIP-340's, and a test compares every byte with the library's.
Each signature is still verified before its release, by the library if it is alone.

| µs, on a busy Zen 5 | Before | Now |
|---|--:|--:|
| A key | 35 | 12 |
| One signature, checked | 71 | 49 |
| Each of 128, with IFMA | 39 | 3.2 |
| Each of 128, with AVX2 | 49 | 6.7 |

## Only counted

| Idea | Products |
|---|---|
| A comb in base √-3, whose step takes 5 products for 1.58 bits against 7 for 2 | 3% fewer for the two products with B_ |
| A comb with digits 0, 1, λ and λ² | 2% fewer |
| Affine double-and-add in the comb's chain | Level at 128 outputs, since each step needs two inversions |
| A Jacobi symbol in vectors, to skip the roots that hash-to-curve throws away | 2% of a coin |
| Auditing the public s·B_ - e·C_ by buckets, in variable time | 70 additions an output, against 43 |
