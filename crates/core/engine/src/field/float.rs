//! The field for any vector with a fused multiply-add of doubles, which AVX2 and AVX-512F processors have.
//!
//! Every double here holds a whole number times a fixed power of two, so none is subnormal and every instruction takes constant
//! time. Only the steps that split a number are rounded, and the next step recovers exactly what they lost. See
//! journal/floating-point-field.md.

use super::{FOLD, Field};
use crate::simd::{Doubles, Repeated};

/// Six signed limbs in radix R = 2^43. A carried limb is at most R/2 + 2^11 in size, and any limb at most 1000·R.
///
/// Each double holds its limb divided by R. So the limb's carry is the nearest whole number, which takes one instruction.
///
/// If the limbs of two factors are at most a·R and b·R, then a·b must be at most 42. Those of their loose product are at most
/// (3.51 + 5.02·a·b)·R, and those of a loose square 1.5·R less.
#[derive(Clone, Copy)]
pub struct Float<V>([V; 6]);

const RADIX: f64 = (1u64 << 43) as f64;
/// Adding it to a double of at most 2^8 rounds that to a multiple of 1/R, which the low bits of the sum then count.
const ROUNDER: f64 = (3u64 << 51) as f64 / RADIX;
/// R^6 modulo p, as a limb.
const WRAP: f64 = (4 * FOLD) as f64 / RADIX;

/// A sum of products of limbs, as a multiple of 1/R and a rest.
#[derive(Clone, Copy)]
struct Column<V> {
    /// The multiple, plus `ROUNDER`.
    high: V,
    /// The rest. In all columns but the lowest it lacks `ROUNDER`/R, which the `high` of the column below brings.
    low: V,
}

/// A constant that is read from memory where it is used.
macro_rules! number {
    ($like:expr, $value:expr) => {
        $like.read(&const { Repeated::new($value) })
    };
}

/// A product's limbs, from the pairs of limbs `i j` that meet in each column. `$b!(i, j)` gives the second factor of a pair.
///
/// Up to the sixth, a column starts with `WRAP` times the limb that lies six places higher, and takes over its place. Going from
/// the highest column down, that limb is ready long before it is needed.
///
/// The steps keep the order in which they are listed, which fits sixteen registers. Each waits for the one before it in its
/// column, so two columns take turns. See journal/cheaper-arithmetic.md.
macro_rules! product {
    ($a:ident, $b:ident, $([$odd:literal $even:literal: $($i:literal $j:literal),*])*) => {{
        let (mut limbs, mut above) = ($a, start!($a[5], $b!(5, 5), ROUNDER - ROUNDER / RADIX));
        limbs[5] = above.high.minus(number!($a[0], ROUNDER));
        $(
            // By the parity of their places.
            let mut columns = [above; 2];
            if $odd < 6 {
                columns[1] = start!(limbs[$odd % 6], number!($a[0], WRAP), ROUNDER - ROUNDER / RADIX);
                columns[0] =
                    start!(limbs[$even % 6], number!($a[0], WRAP), ROUNDER - if $even > 0 { ROUNDER / RADIX } else { 0.0 });
            }
            $(
                columns[($i + $j) % 2] = if const { $odd > 6 && $j == 5 } {
                    start!($a[$i], $b!($i, $j), ROUNDER - ROUNDER / RADIX)
                } else {
                    let Column { high, low } = columns[($i + $j) % 2];
                    let next = $a[$i].mul_add($b!($i, $j), high).in_order();
                    Column { high: next, low: low.plus($a[$i].mul_sub($b!($i, $j), next.minus(high))).in_order() }
                };
            )*
            limbs[($odd + 1) % 6] = above.low.mul_add(number!($a[0], RADIX), columns[1].high).in_order();
            limbs[$odd % 6] = columns[1].low.mul_add(number!($a[0], RADIX), columns[0].high).in_order();
            above = columns[0];
        )*
        limbs[0] = above.low.times(number!($a[0], RADIX));
        Float(limbs)
    }};
}

/// A column that holds one product. Its `high` less `$offset` is what its `low` lacks.
macro_rules! start {
    ($a:expr, $b:expr, $offset:expr) => {{
        let high = $a.mul_add($b, number!($a, ROUNDER)).in_order();
        let taken = high.minus(number!($a, $offset));
        Column { high, low: $a.mul_sub($b, taken).in_order() }
    }};
}

impl<V: Doubles> Field for Float<V> {
    layout!(V, 6 x 43);
    const IS_LAZY: bool = true;

    #[inline(always)]
    fn mul_loose(self, b: &Self) -> Self {
        // Half of `b` stays in memory. All of it would crowd the registers, and none of it the processor's loads.
        let (a, held) = (self.0, [b.0[3].reread(), b.0[4].reread(), b.0[5].reread()]);
        macro_rules! factor {
            ($i:literal, $j:literal) => {
                if const { $j < 3 } { b.0[$j].reread() } else { held[$j % 3] }
            };
        }
        product!(a, factor,
            [9 8: 4 5, 3 5, 5 4, 4 4, 5 3]
            [7 6: 2 5, 1 5, 3 4, 2 4, 4 3, 3 3, 5 2, 4 2, 5 1]
            [5 4: 0 5, 0 4, 1 4, 1 3, 2 3, 2 2, 3 2, 3 1, 4 1, 4 0, 5 0]
            [3 2: 0 3, 0 2, 1 2, 1 1, 2 1, 2 0, 3 0]
            [1 0: 0 1, 0 0, 1 0]
        )
    }

    #[inline(always)]
    fn square_loose(&self) -> Self {
        let a = self.0;
        macro_rules! factor {
            ($i:literal, $j:literal) => {
                if const { $i == $j } { a[$j] } else { a[$j].plus(a[$j]) }
            };
        }
        product!(a, factor,
            [9 8: 4 5, 3 5, 4 4]
            [7 6: 2 5, 1 5, 3 4, 2 4, 3 3]
            [5 4: 0 5, 0 4, 1 4, 1 3, 2 3, 2 2]
            [3 2: 0 3, 0 2, 1 2, 1 1]
            [1 0: 0 1, 0 0]
        )
    }

    #[inline(always)]
    fn carry(self) -> Self {
        let mut limbs = self.0;
        each!(i in [5 4 3 2 1 0] {
            let carry = limbs[i].nearest();
            limbs[i] = limbs[i].minus(carry);
            let scale = carry.number(if i == 5 { WRAP } else { 1.0 / RADIX });
            limbs[(i + 1) % 6] = carry.mul_add(scale, limbs[(i + 1) % 6]);
        });
        Self(limbs)
    }

    #[inline(always)]
    fn carry_unsigned(self) -> Self {
        self.carry()
    }

    #[inline(always)]
    fn add(self, b: Self) -> Self {
        limbwise!(self.cpu(), i => self.0[i].plus(b.0[i]))
    }

    #[inline(always)]
    fn sub(self, b: Self) -> Self {
        limbwise!(self.cpu(), i => self.0[i].minus(b.0[i]))
    }

    #[inline(always)]
    fn shl(self, bits: usize) -> Self {
        limbwise!(self.cpu(), i => self.0[i].times(self.0[i].number(f64::from(1 << bits))))
    }

    #[inline(always)]
    fn triple(self) -> Self {
        limbwise!(self.cpu(), i => self.0[i].times(self.0[i].number(3.0)))
    }

    #[inline(always)]
    fn sub_shl(self, b: Self, bits: usize) -> Self {
        limbwise!(self.cpu(), i => b.0[i].mul_add(b.0[i].number(-f64::from(1 << bits)), self.0[i]))
    }

    #[inline(always)]
    fn neg_if(self, mask: V) -> Self {
        limbwise!(self.cpu(), i => self.0[i].xor(mask.shl(63)))
    }

    #[inline(always)]
    fn neg_carried_if(self, mask: V) -> Self {
        self.neg_if(mask)
    }

    #[inline(always)]
    fn from_words(words: [V; 4]) -> Self {
        let (whole, rounder) = (super::cut::<Self>(words).0, words[0].number(ROUNDER));
        limbwise!(rounder.cpu(), i => whole[i].add(rounder).minus(rounder)).carry()
    }

    #[inline(always)]
    fn to_words(self) -> [V; 5] {
        // Adding 4p makes every limb positive.
        let rounder = self.0[0].number(ROUNDER);
        super::join(limbwise!(self.cpu(), i => {
            self.0[i].plus(rounder.number(ROUNDER + 1.0 - if i == 0 { WRAP } else { 1.0 / RADIX })).sub(rounder)
        }))
    }
}
