# A field of doubles for processors without IFMA

## The problem

With AVX2, cryptography was 58% to 74% of a payment, and four fifths of that was field products. Nine limbs of 29 bits took 265 vector operations
for a product, 112 of them to reduce and carry, and about 100 moves, since the factors do not fit in sixteen registers.

## The design

An element is six signed limbs in radix R = 2^43, each a whole number in a double. A fused multiply-add splits a product of limbs exactly:

    high' = fma(a, b, high)                   high starts at 1.5·2^52·R, so its last place is R
    low  += fma(a, b, high - high')           the rest, at most R/2 in size

Each of the eleven columns has its own high and low. The limb in a column's place is its low plus the high of the column below over R. The upper six limbs
join the lower columns as one more product each, with R^6 mod p, which is 4·(2^32 + 977). That is 168 operations, and a carry is 24.

A limb has ten bits to spare, so a difference needs no carry, and nor does about every second product.

## Why it is exact

Let the limbs of the factors be at most a·R and b·R, with a·b ≤ 42.

| Step | Argument |
|---|---|
| The high | A column has at most six products and one wrapped limb, so it is below 253·R² in size. The high stays between 2^52·R and 2^53·R while that is below 256·R². |
| `high - high'` | Both are multiples of R in one binade, so the difference is exact. |
| The rest | It is a whole number of at most R/2, so the fused operation has nothing to round. A first rest also holds -1.5·2^52, which the high of the column below cancels. |
| The low | Seven rests and that offset are a whole number below 2^53. |
| A loose limb | At most 3.5·R of rests, and a high of at most five products and a wrapped limb: (3.51 + 5.02·a·b)·R. Only the column that wraps has six. |
| A carry | Adding and taking off 1.5·2^52·R rounds a limb of up to 1000·R to a multiple of R. The top carry adds at most 2R to the lowest limb, which is carried last. |

`tests/bounds.rs` checks this at the bounds against big integers. Random points never come near them, so it also runs the whole engine on a field that carries each value's
bound in place of its limbs. That found a real fault: an uncarried difference reached `to_words` when a single vector was inverted, which about one in a million would have shown.

**Timing.** Every value is zero or a whole number, so none is subnormal, infinite or NaN. Those are the only operands on which these instructions take longer.
Rust assumes rounding to nearest, and nothing in the process changes that.

## The options

Microseconds to sign and audit an output in a batch of 128 with AVX2, as a share of the old field's. Each pair of builds ran at once on one core of a busy Zen 5, by CPU time, which repeats within 1%.

| | Share |
|---|--:|
| Doubles, left to the compiler, which spills a third of its instructions | about 0.85, in noisier runs |
| One factor left in memory, by an `asm!` for each multiply-add | 0.77 |
| The whole product in `asm!`, with each wrapped limb used as soon as it is made | 0.77 |
| [The same from the highest column down](../experiments/assembly-product/README.md), so that no chain waits for another | 0.86 of the row above, for a product by itself |
| **That order in Rust,** with volatile reads that keep one factor in memory and the steps in order | 1.02 of the row above |

- **A wrong guess.** We took the compiler's moves for the limit. Removing them gained nothing until the order changed.
- **Five limbs of 51 bits** would take 120 operations, but a column overflows its high, and every difference needs a carry. Counted, it gains a tenth at most.
- **Karatsuba** over halves would take 153 operations for 168, and halve the room for uncarried factors. Not built.
- **A list scheduler** for the product, with 16 or 32 registers, gained 2% over the plain order.

The old field is in [experiments/narrow-field](../experiments/narrow-field/README.md). No Intel processor was timed. Those without IFMA have two ports for doubles and three
for integers in AVX2, where the count says that the two fields are level; with AVX-512 they have two of each.
