//! The field in plain Rust, one item at a time.

use super::{FOLD, Field};
use crate::simd::Simd;
use crate::words::{Words, add_carry, add_words, sub_words, wide_product};

/// Four full words. Any value below 2^256 is carried.
#[derive(Clone, Copy)]
pub struct Portable(pub Words);

impl Portable {
    /// `low + top·2^256`.
    #[inline(always)]
    fn fold(low: Words, top: u64) -> Self {
        let (a, b) = top.carrying_mul(FOLD, 0);
        let (mut sum, over) = add_words(low, [a, b, 0, 0]);
        let carry;
        (sum[0], carry) = sum[0].overflowing_add(FOLD & 0u64.wrapping_sub(over.into()).opaque());
        sum[1] = sum[1].wrapping_add(carry.into());
        Self(sum)
    }

    #[inline(always)]
    fn reduce(wide: [u64; 8]) -> Self {
        let (mut low, mut high) = ([0; 4], [0; 4]);
        for i in 0..4 {
            (low[i], high[i]) = wide[i + 4].carrying_mul(FOLD, 0);
        }
        let (sum, a) = add_words([wide[0], wide[1], wide[2], wide[3]], low);
        let (sum, b) = add_words(sum, [0, high[0], high[1], high[2]]);
        Self::fold(sum, high[3].wrapping_add(a.into()).wrapping_add(b.into()))
    }

    /// The value of five words, below p.
    #[inline(always)]
    pub fn canonical(w: [u64; 5]) -> Words {
        let low = Self::fold([w[0], w[1], w[2], w[3]], w[4]).0;
        let (less, at_least_p) = add_words(low, [FOLD, 0, 0, 0]);
        let mask = 0u64.wrapping_sub(at_least_p.into()).opaque();
        std::array::from_fn(|i| mask.pick(less[i], low[i]))
    }
}

impl Field for Portable {
    layout!(u64, 4 x 64);

    #[inline(always)]
    fn mul_loose(self, b: &Self) -> Self {
        Self::reduce(wide_product(self.0, b.0))
    }

    #[inline(always)]
    fn square_loose(&self) -> Self {
        let (a, mut w) = (self.0, [0u64; 8]);
        each!(i in [0 1 2] {
            let mut carry = 0;
            for j in i + 1..4 {
                (w[i + j], carry) = a[i].carrying_mul_add(a[j], w[i + j], carry);
            }
            w[i + 4] = carry;
        });
        each!(i in [7 6 5 4 3 2 1] { w[i] = w[i] << 1 | w[i - 1] >> 63 });
        let mut squares = [0; 8];
        each!(i in [0 1 2 3] { (squares[2 * i], squares[2 * i + 1]) = a[i].carrying_mul(a[i], 0) });
        let mut carry = false;
        each!(i in [0 1 2 3 4 5 6 7] { (w[i], carry) = add_carry(w[i], squares[i], carry) });
        // A square has eight words, so nothing is carried out of them.
        _ = carry;
        Self::reduce(w)
    }

    #[inline(always)]
    fn carry(self) -> Self {
        self
    }

    #[inline(always)]
    fn carry_unsigned(self) -> Self {
        self
    }

    #[inline(always)]
    fn add(self, b: Self) -> Self {
        let (sum, over) = add_words(self.0, b.0);
        let (mut sum, over) = add_words(sum, [FOLD & 0u64.wrapping_sub(over.into()).opaque(), 0, 0, 0]);
        sum[0] = sum[0].wrapping_add(FOLD & 0u64.wrapping_sub(over.into()).opaque());
        Self(sum)
    }

    #[inline(always)]
    fn sub(self, b: Self) -> Self {
        let (rest, under) = sub_words(self.0, b.0);
        let (mut rest, under) = sub_words(rest, [FOLD & 0u64.wrapping_sub(under.into()).opaque(), 0, 0, 0]);
        rest[0] = rest[0].wrapping_sub(FOLD & 0u64.wrapping_sub(under.into()).opaque());
        Self(rest)
    }

    #[inline(always)]
    fn shl(self, bits: usize) -> Self {
        let (a, back) = (self.0, 64 - bits);
        let low = [a[0] << bits, a[1] << bits | a[0] >> back, a[2] << bits | a[1] >> back, a[3] << bits | a[2] >> back];
        Self::fold(low, a[3] >> back)
    }

    #[inline(always)]
    fn neg_if(self, mask: u64) -> Self {
        let negative = Self::zero(()).sub(self);
        limbwise!((), i => mask.pick(negative.0[i], self.0[i]))
    }

    #[inline(always)]
    fn to_words(self) -> [u64; 5] {
        [self.0[0], self.0[1], self.0[2], self.0[3], 0]
    }
}
