//! The field modulo p = 2^256 - 2^32 - 977, with one element in each lane. This is all that a back end must supply.
//!
//! One type serves for carried and loose values. `add`, `sub`, `shl`, `neg_if` and the `_loose` products give loose
//! ones, which must pass `carry` before a product. At most 16 products may be summed.
//!
//! A `_lazy` result is carried only in a field that needs it. In the others it is loose, and a formula may use it as a factor
//! only within that field's bounds. `tests/bounds.rs` holds every formula to them.

macro_rules! limbwise {
    ($cpu:expr, $i:ident => $limb:expr) => {{
        let mut out = Self::zero($cpu);
        for $i in 0..Self::LIMBS {
            out.limbs_mut()[$i] = $limb;
        }
        out
    }};
}

/// The items that follow from a field's being an array of so many limbs of so many bits.
macro_rules! layout {
    ($vector:ty, $limbs:literal x $bits:literal) => {
        type V = $vector;
        const LIMBS: usize = $limbs;
        const LIMB_BITS: usize = $bits;

        #[inline(always)]
        fn zero(cpu: super::Cpu<Self>) -> Self {
            Self([<$vector>::splat(cpu, 0); $limbs])
        }

        #[inline(always)]
        fn limbs(&self) -> &[Self::V] {
            &self.0
        }

        #[inline(always)]
        fn limbs_mut(&mut self) -> &mut [Self::V] {
            &mut self.0
        }
    };
}

#[cfg(target_arch = "x86_64")]
mod float;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod portable;

use crate::simd::Simd;
use crate::words::Words;
pub use portable::Portable;
#[cfg(target_arch = "x86_64")]
pub use {float::Float, ifma::Ifma};

/// 2^256 modulo p.
const FOLD: u64 = 0x1_0000_03d1;

/// The proof that the processor can run a field.
pub type Cpu<F> = <<F as Field>::V as Simd>::Cpu;

pub trait Field: Copy + Send + Sync + 'static {
    type V: Simd;
    const LIMBS: usize;
    const LIMB_BITS: usize;
    const LANES: usize = Self::V::LANES;
    /// Whether its limbs have room for factors that are not carried.
    const IS_LAZY: bool = false;

    fn zero(cpu: Cpu<Self>) -> Self;
    fn limbs(&self) -> &[Self::V];
    fn limbs_mut(&mut self) -> &mut [Self::V];
    fn mul_loose(self, b: &Self) -> Self;
    fn square_loose(&self) -> Self;
    fn carry(self) -> Self;
    /// `carry` for a value with no negative limb.
    fn carry_unsigned(self) -> Self;

    #[inline(always)]
    fn cpu(&self) -> Cpu<Self> {
        self.limbs()[0].cpu()
    }

    #[inline(always)]
    fn mul(self, b: &Self) -> Self {
        self.mul_loose(b).carry_unsigned()
    }

    #[inline(always)]
    fn square(&self) -> Self {
        self.square_loose().carry_unsigned()
    }

    #[inline(always)]
    fn mul_lazy(self, b: &Self) -> Self {
        if Self::IS_LAZY { self.mul_loose(b) } else { self.mul(b) }
    }

    #[inline(always)]
    fn square_lazy(&self) -> Self {
        if Self::IS_LAZY { self.square_loose() } else { self.square() }
    }

    #[inline(always)]
    fn sub_lazy(self, b: Self) -> Self {
        if Self::IS_LAZY { self.sub(b) } else { self.sub(b).carry() }
    }

    #[inline(always)]
    fn add(self, b: Self) -> Self {
        limbwise!(self.cpu(), i => self.limbs()[i].add(b.limbs()[i]))
    }

    #[inline(always)]
    fn sub(self, b: Self) -> Self {
        limbwise!(self.cpu(), i => self.limbs()[i].sub(b.limbs()[i]))
    }

    /// Times 2^bits, for from one to four bits.
    #[inline(always)]
    fn shl(self, bits: usize) -> Self {
        limbwise!(self.cpu(), i => self.limbs()[i].shl(bits))
    }

    #[inline(always)]
    fn triple(self) -> Self {
        self.add(self).add(self)
    }

    /// Less `b` times 2^bits, which some fields do in one step.
    #[inline(always)]
    fn sub_shl(self, b: Self, bits: usize) -> Self {
        self.sub(b.shl(bits))
    }

    /// `other` in the lanes where `mask` is all ones.
    #[inline(always)]
    fn or_if(self, mask: Self::V, other: &Self) -> Self {
        limbwise!(self.cpu(), i => mask.pick(other.limbs()[i], self.limbs()[i]))
    }

    /// Negates the lanes where `mask` is all ones.
    #[inline(always)]
    fn neg_if(self, mask: Self::V) -> Self {
        limbwise!(self.cpu(), i => self.limbs()[i].xor(mask).sub(mask))
    }

    /// The same for a carried value, which stays so.
    #[inline(always)]
    fn neg_carried_if(self, mask: Self::V) -> Self {
        self.neg_if(mask).carry()
    }

    #[inline(always)]
    fn from_words(words: [Self::V; 4]) -> Self {
        cut(words)
    }

    /// The same number in every lane.
    #[inline(always)]
    fn constant(cpu: Cpu<Self>, [a, b, c, d]: Words) -> Self {
        let a = Self::V::splat(cpu, a);
        Self::from_words([a, a.all(b), a.all(c), a.all(d)])
    }

    /// A carried value as five words, not reduced.
    #[inline(always)]
    fn to_words(self) -> [Self::V; 5] {
        join(self)
    }
}

/// Cuts a number into limbs that are integers.
#[inline(always)]
fn cut<F: Field>(words: [F::V; 4]) -> F {
    let mut out = F::zero(words[0].cpu());
    for i in 0..F::LIMBS {
        let (word, shift) = (i * F::LIMB_BITS / 64, i * F::LIMB_BITS % 64);
        let high = if word < 3 { words[word + 1].shl(64 - shift) } else { words[0].all(0) };
        out.limbs_mut()[i] = words[word].shr(shift).or(high).and(high.all(!0 >> (64 - F::LIMB_BITS)));
    }
    out
}

/// Joins limbs that are unsigned integers.
#[inline(always)]
fn join<F: Field>(a: F) -> [F::V; 5] {
    let zero = F::V::splat(a.cpu(), 0);
    let (mut words, mut carry) = ([zero; 5], zero);
    for i in 0..F::LIMBS {
        let mut limb = a.limbs()[i].add(carry);
        if i + 1 < F::LIMBS {
            carry = limb.shr(F::LIMB_BITS);
            limb = limb.and(zero.all(!0 >> (64 - F::LIMB_BITS)));
        }
        let (word, shift) = (i * F::LIMB_BITS / 64, i * F::LIMB_BITS % 64);
        words[word] = words[word].or(limb.shl(shift));
        words[word + 1] = words[word + 1].or(limb.shr(64 - shift));
    }
    words
}
