//! The field for any vector with a fused multiply-add of doubles, which AVX2 and AVX-512F processors have.
//!
//! Every double here holds a whole number, so none is subnormal and every instruction takes constant time. Only the steps
//! that split a number are rounded, and the next step recovers exactly what they lost. See journal/floating-point-field.md.

use super::{FOLD, Field};
use crate::simd::Doubles;

/// Six signed limbs in radix R = 2^43. A carried limb is at most R/2 + 2^11 in size, and any limb at most 1000·R.
///
/// If the limbs of two factors are at most a·R and b·R, then a·b must be at most 42. Those of their loose product are at most
/// (3.51 + 5.02·a·b)·R, and those of a loose square 1.5·R less.
#[derive(Clone, Copy)]
pub struct Float<V>([V; 6]);

const RADIX: f64 = (1u64 << 43) as f64;
/// Adding it to a number of at most 2^51 rounds that to a whole one, which the low bits of the sum then hold.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// R^6 modulo p.
const WRAP: f64 = (4 * FOLD) as f64;

/// A sum of products of limbs, as a multiple of R and a rest.
#[derive(Clone, Copy)]
struct Column<V> {
    /// The multiple, plus `ROUNDER`·R. At that size a double's last place is R.
    high: V,
    /// The rest. In all columns but the lowest it lacks `ROUNDER`, which the `high` of the column below brings.
    low: V,
}

impl<V: Doubles> Column<V> {
    #[inline(always)]
    fn new(a: V, b: impl Fn() -> V, is_lowest: bool) -> Self {
        let high = a.mul_add(b(), a.number(ROUNDER * RADIX));
        let start = a.number(ROUNDER * RADIX - if is_lowest { 0.0 } else { ROUNDER });
        Self { high, low: a.mul_sub(b(), high.minus(start)) }
    }

    #[inline(always)]
    fn add(self, a: V, b: impl Fn() -> V) -> Self {
        let high = a.mul_add(b(), self.high);
        Self { high, low: self.low.plus(a.mul_sub(b(), high.minus(self.high))) }
    }
}

/// The loose product. For a square `b` is twice `a`, and each pair of limbs is taken once.
///
/// Up to the sixth, a column starts with `WRAP` times the limb that lies six places higher, and takes over its place. Going from
/// the highest column down, that limb is ready long before it is needed.
#[inline(always)]
fn product<V: Doubles, const IS_SQUARE: bool>(a: [V; 6], b: &[V; 6]) -> Float<V> {
    let (mut limbs, wrap) = ([a[0].number(-ROUNDER); 6], a[0].number(WRAP));
    each!(k in [10 9 8 7 6 5 4 3 2 1 0] {
        let factor = |i: usize| if IS_SQUARE && 2 * i == k { a[i] } else { b[k - i].reread() };
        let mut column = match k.checked_sub(6) {
            Some(below) => Column::new(a[below + 1], || factor(below + 1), false),
            None => Column::new(limbs[k % 6], || wrap, k == 0),
        };
        each!(i in [0 1 2 3 4 5] {
            if i <= k && (k < 6 || k < i + 5) && (!IS_SQUARE || 2 * i <= k) {
                column = column.add(a[i], || factor(i));
            }
        });
        limbs[k % 6] = column.low;
        limbs[(k + 1) % 6] = column.high.mul_add(a[0].number(1.0 / RADIX), limbs[(k + 1) % 6]);
    });
    Float(limbs)
}

impl<V: Doubles> Field for Float<V> {
    layout!(V, 6 x 43);
    const IS_LAZY: bool = true;

    #[inline(always)]
    fn mul_loose(self, b: &Self) -> Self {
        product::<V, false>(self.0, &b.0)
    }

    #[inline(always)]
    fn square_loose(&self) -> Self {
        product::<V, true>(self.0, &self.add(*self).0)
    }

    #[inline(always)]
    fn carry(self) -> Self {
        let (mut limbs, rounder) = (self.0, self.0[0].number(ROUNDER * RADIX));
        each!(i in [5 4 3 2 1 0] {
            let carry = limbs[i].plus(rounder).minus(rounder);
            limbs[i] = limbs[i].minus(carry);
            let scale = rounder.number(if i == 5 { WRAP } else { 1.0 } / RADIX);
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
            self.0[i].plus(rounder.number(ROUNDER + RADIX - if i == 0 { WRAP } else { 1.0 })).sub(rounder)
        }))
    }
}
