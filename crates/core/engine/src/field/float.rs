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

#[repr(align(64))]
pub struct Constants(pub [[f64; 8]; 5]);

/// For `product.s`.
pub static CONSTANTS: Constants =
    Constants([[ROUNDER * RADIX; 8], [ROUNDER * RADIX - ROUNDER; 8], [1.0 / RADIX; 8], [WRAP; 8], [-ROUNDER; 8]]);

impl<V: Doubles> Field for Float<V> {
    layout!(V, 6 x 43);
    const IS_LAZY: bool = true;

    #[inline(always)]
    fn mul_loose(self, b: &Self) -> Self {
        Self(V::product::<0>(self.0, &b.0))
    }

    #[inline(always)]
    fn square_loose(&self) -> Self {
        Self(V::product::<1>(self.0, &self.add(*self).0))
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
