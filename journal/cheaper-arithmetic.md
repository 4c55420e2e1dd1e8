# Cheaper arithmetic: the order of a product, and squares without roots

## The problem

Without IFMA, curve arithmetic is about 190 of a wallet-shaped payment's 290 µs, and 5 of a status query's 44. Earlier counts had found no
[formula](shared-doublings.md#only-counted) that saves more than 3%, so we looked at the instructions.

All figures are from a busy Zen 4 virtual machine, whose cores share physical ones with other work. It has no counters of instructions. So the old and the new engine were linked into
one program, with one unit of code generation each, and took turns on batches of 192 with twelve uneven keys. A ratio is the median of 150 such pairs, and an engine beside its own copy gave 0.999 and 1.000.
Every answer was compared with libsecp256k1's.

## A product's instructions

A doubling had 1,106 arithmetic instructions and 660 others, of which 217 loaded constants. We wrote the product with its carry in assembly, only to time it, in ns for four lanes:

| | Instructions | Least | Median |
|---|--:|--:|--:|
| The compiler's, before | 288 | 22.4, 25.1 | 25.7, 34.8 |
| Constants as operands in memory | 247 | 20.9 | 24.7 |
| And a carry by rounding | 241 | 19.6, 21.7 | 23.2, 30.8 |
| And half of one factor in registers | 248 | 19.0, 21.0 | 22.1, 28.8 |
| All of it in registers | 259 | 19.6 | 22.5 |
| Half, and two columns in turn | 250 | 20.3 in the second run | 27.8 |
| Three columns in turn | 250 | 20.3 in the second run | 27.7 |

**Kept: the last row but one, in Rust.** An empty `asm!` after each step keeps the steps in order, and the compiler still picks the registers. A double now holds its limb divided by the radix.
The limb's carry is then the nearest whole number, which is one instruction in place of two, and needs no constant. [The bounds](floating-point-field.md#why-it-is-exact) are as they were, since only exponents changed.
A difference with a shifted term is one fused step.

## Squares without roots

Half of the candidates of hash-to-curve are no points, and each took a square root to find that out. A status query took a root for each unspent coin, only to refuse a Y that is no point. Both need just the Legendre symbol.

| Way to find it | Share of a root's time with AVX2 | |
|---|--:|---|
| The binary algorithm, one number at a time | 0.45 | Counted |
| Division steps on the low bits, in vectors | 0.35 to 0.55 | Counted |
| **Euclid's algorithm in vectors of doubles** | 0.17, and 0.35 with IFMA | Measured |

Euclid's algorithm usually needs each remainder's sign and low bits to track the symbol, and doubles have neither. But the symbol follows from the Dedekind sum, and that from the alternating sum of the
quotients. So any quotients will do, as long as each is at least 2 in size and the exact remainders end at zero. [`symbol.rs`](../crates/core/engine/src/symbol.rs) has the formula.

A round divides only by numbers above 2^-22 of its first. A ratio is then wrong by under 1/16, so a remainder is at most 0.57 of its divisor, and the next quotient is at least 2.
A larger quotient stops a lane, which then takes a root as before. A client can choose such a Y, and so costs a signer about a quarter more than it did. Only public numbers go this way.
The tests compare 40,000 numbers on each field with quadratic reciprocity. A quarter of them are built from chosen quotients.

## What each change gains

| Time against the start | Hash to curve | Verify | Parse | Sign and audit | A lock | **A coin in and out** |
|---|--:|--:|--:|--:|--:|--:|
| AVX2: the product | 0.91 | 0.93 | 0.89 | 0.90 | 0.94 | 0.905 |
| And the symbol, and additions in two passes | 0.73 | 0.93 | 0.90 | 0.91 | 0.95 | 0.896 |
| The same in batches of 8, 32, 64, 128 and 512 | | | | | | 0.90, 0.89, 0.92, 0.90, 0.89 |
| IFMA: all three | 1.03 | 1.00 | 1.00 | 1.01 | 0.99 | 1.01 |

Three more runs of the final code gave a coin 0.915, 0.885 and 0.880 with AVX2, 0.920, 0.940 and 0.934 with AVX-512F, and 0.996, 1.003 and 1.001 with IFMA. No Zen 3 and no Intel processor was timed.

Two whole banks, from `fast` builds with AVX2, also ran at the same time on the same eight cores. The new one had other changes too, so only the computing threads are compared.

| Computing threads, µs | Before | After |
|---|---|---|
| A wallet-shaped payment | 363, 345, 352 | 338, 327, 320 |
| A status query, with a hundredth of a payment | 10.4, 11.3, 10.6 | 8.4, 9.4, 8.5 |
| The same with IFMA | 8.5, 7.5, 7.5 | 8.0, 7.0, 7.4 |

So a bank without IFMA should gain **about 5% for wallet-shaped payments, and 2 to 4% for status queries.** With IFMA it gains nothing that we can show.

**Timing.** Under Valgrind the `taint` example reports the same kinds of branch as before, no address that depends on a secret, and the same bytes in freed memory. The `leakage` example gave |t| of at most 1.4 on the three vector back ends with 20,000 samples, and 547 for its control.

Affine additions now pass over a long list twice, not five times, and keep half as much to wipe. That gained nothing that we could measure here, where a core has 1 MB of cache.

## Counted or tried, and dropped

| Idea | Why not |
|---|---|
| A fifth lane on the scalar multiplier | A model, with 83 scalar instructions woven into the product, took 5 to 12% longer for 25% more products. That is at most 1.1 to 1.2 times, before moving lanes in and out. It needs every formula in assembly, and odd numbers of lanes everywhere. |
| The endomorphism 1 - ω in place of doublings | With a square at 0.7 products, it costs 2.78 for a bit of the scalar, against 2.90. Its comb needs 41 columns in place of 26, so a signature would cost about a tenth more. |
| Buckets over all 43 multiples of a point, for both of its products | 7% fewer products, and over 100 inversions for a batch in place of 13. |
| An affine chain for the comb | With 96 outputs a step saves 132 products of vectors, and its two inversions cost 280. |
| A product's high part in doubles and its low part in 32-bit integers | Six limbs lack four bits of precision, and eight take 244 operations against 186. |
| Karatsuba, by halves or by pairs | 160 to 165 operations against 168, with less room for uncarried factors. |
| One combination for the coins and the audit | The coins' verdict is needed before the commit, and the audit's only after it. |
| SHA-256 in lanes | It is 4% of a coin with AVX2, and 7% with IFMA. Lanes could halve that, with a hash of our own. |

## What stands in the way

Doublings, additions and roots now run 5.1 to 7.7 arithmetic instructions a nanosecond, and the best product in assembly ran about 7 under the same load. They are about 70% of a coin with AVX2.
Reading whole tables is 8%, hashing 4%, and copies and inversions most of the rest. So a tenth more would take many small changes, and anything beyond that fewer products.
