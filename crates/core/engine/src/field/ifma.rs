//! The field on AVX-512 IFMA, which multiplies 52-bit numbers.

use super::{FOLD, Field};
use crate::simd::{Ifma as V, Simd};

/// Five limbs of 52 bits. A carried limb is below 2^52, and the top one below 2^50.
#[derive(Clone, Copy)]
pub struct Ifma([V; 5]);

/// Reduces the ten columns of a product to five. Uses 2^260 = 16·`FOLD`.
#[inline(always)]
fn fold(mut c: [V; 10]) -> Ifma {
    let weight = c[0].all(FOLD << 4);
    c[4] = V::add_low(c[4], c[9], weight);
    c[5] = V::add_high(c[5], c[9], weight);
    each!(i in [5 6 7] { c[i + 1] = c[i + 1].add(c[i].shr(52)) });
    each!(i in [0 1 2 3] {
        c[i] = V::add_low(c[i], c[i + 5], weight);
        c[i + 1] = V::add_high(c[i + 1], c[i + 5], weight);
    });
    Ifma([c[0], c[1], c[2], c[3], V::add_low(c[4], c[8].shr(52), weight)])
}

/// Carries from the lowest limb to the highest. Limbs may be negative, as long as the whole is not.
#[inline(always)]
fn ripple(mut l: [V; 5]) -> Ifma {
    each!(i in [0 1 2 3] {
        l[i + 1] = l[i + 1].add(l[i].signed_shr_52());
        l[i] = l[i].and(l[0].all((1 << 52) - 1));
    });
    Ifma(l)
}

impl Field for Ifma {
    layout!(V, 5 x 52);

    #[inline(always)]
    fn mul_loose(self, b: &Self) -> Self {
        let mut c = [self.0[0].all(0); 10];
        each!(i in [4 3 2 1 0] {
            each!(j in [4 3 2 1 0] {
                c[i + j] = V::add_low(c[i + j], self.0[i], b.0[j]);
                c[i + j + 1] = V::add_high(c[i + j + 1], self.0[i], b.0[j]);
            });
        });
        fold(c)
    }

    #[inline(always)]
    fn square_loose(&self) -> Self {
        let (a, mut c) = (self.0, [self.0[0].all(0); 10]);
        each!(i in [3 2 1 0] {
            each!(j in [4 3 2 1] {
                if i < j {
                    c[i + j] = V::add_low(c[i + j], a[i], a[j]);
                    c[i + j + 1] = V::add_high(c[i + j + 1], a[i], a[j]);
                }
            });
        });
        each!(i in [1 2 3 4 5 6 7 8] { c[i] = c[i].add(c[i]) });
        each!(i in [4 3 2 1 0] {
            c[2 * i] = V::add_low(c[2 * i], a[i], a[i]);
            c[2 * i + 1] = V::add_high(c[2 * i + 1], a[i], a[i]);
        });
        fold(c)
    }

    #[inline(always)]
    fn carry(self) -> Self {
        // Adding a multiple of p makes the value positive.
        const BIAS: u64 = 1 << 14;
        let mut l = self.0;
        let top = l[4].add(l[0].all(BIAS << 48)).shr(48);
        l[0] = V::add_low(l[0].sub(l[0].all((BIAS + 1) * FOLD)), top, l[0].all(FOLD));
        l[4] = l[4].and(l[0].all((1 << 48) - 1)).add(l[0].all(1 << 48));
        ripple(l)
    }

    #[inline(always)]
    fn carry_unsigned(self) -> Self {
        let mut l = self.0;
        l[0] = V::add_low(l[0], l[4].shr(48), l[0].all(FOLD));
        l[4] = l[4].and(l[0].all((1 << 48) - 1));
        ripple(l)
    }
}
