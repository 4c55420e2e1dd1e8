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

## What it costs

A forgery now fails a quarter of its batch with AVX2, or an eighth with AVX-512, where it failed one key's lane. A batch that is all retested costs less than it did.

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
