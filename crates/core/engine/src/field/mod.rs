//! The field modulo p = 2^256 - 2^32 - 977, with one element in each lane. This is all that a back end must supply.
//!
//! One type serves for carried and loose values. `add`, `sub`, `shl`, `neg_if` and the `_loose` products give loose
//! ones, which must pass `carry` before a product. At most 16 products may be summed.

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
mod ifma;
#[cfg(target_arch = "x86_64")]
mod narrow;
mod portable;

use crate::simd::Simd;
use crate::words::Words;
pub use portable::Portable;
#[cfg(target_arch = "x86_64")]
pub use {ifma::Ifma, narrow::Narrow};

/// 2^256 modulo p.
const FOLD: u64 = 0x1_0000_03d1;

/// The proof that the processor can run a field.
pub type Cpu<F> = <<F as Field>::V as Simd>::Cpu;

pub trait Field: Copy + Send + Sync + 'static {
    type V: Simd;
    const LIMBS: usize;
    const LIMB_BITS: usize;
    const LANES: usize = Self::V::LANES;

    fn zero(cpu: Cpu<Self>) -> Self;
    fn limbs(&self) -> &[Self::V];
    fn limbs_mut(&mut self) -> &mut [Self::V];
    fn mul_loose(self, b: Self) -> Self;
    fn square_loose(self) -> Self;
    fn carry(self) -> Self;
    /// `carry` for a value with no negative limb.
    fn carry_unsigned(self) -> Self;

    #[inline(always)]
    fn cpu(&self) -> Cpu<Self> {
        self.limbs()[0].cpu()
    }

    #[inline(always)]
    fn mul(self, b: Self) -> Self {
        self.mul_loose(b).carry_unsigned()
    }

    #[inline(always)]
    fn square(self) -> Self {
        self.square_loose().carry_unsigned()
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

    /// Negates the lanes where `mask` is all ones.
    #[inline(always)]
    fn neg_if(self, mask: Self::V) -> Self {
        limbwise!(self.cpu(), i => self.limbs()[i].xor(mask).sub(mask))
    }

    #[inline(always)]
    fn from_words(words: [Self::V; 4]) -> Self {
        limbwise!(words[0].cpu(), i => {
            let (word, shift) = (i * Self::LIMB_BITS / 64, i * Self::LIMB_BITS % 64);
            let high = if word < 3 { words[word + 1].shl(64 - shift) } else { words[0].all(0) };
            words[word].shr(shift).or(high).and(high.all(!0 >> (64 - Self::LIMB_BITS)))
        })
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
        let zero = Self::V::splat(self.cpu(), 0);
        let (mut words, mut carry) = ([zero; 5], zero);
        for i in 0..Self::LIMBS {
            let mut limb = self.limbs()[i].add(carry);
            if i + 1 < Self::LIMBS {
                carry = limb.shr(Self::LIMB_BITS);
                limb = limb.and(zero.all(!0 >> (64 - Self::LIMB_BITS)));
            }
            let (word, shift) = (i * Self::LIMB_BITS / 64, i * Self::LIMB_BITS % 64);
            words[word] = words[word].or(limb.shl(shift));
            words[word + 1] = words[word + 1].or(limb.shr(64 - shift));
        }
        words
    }
}
