//! The field for any vector with a 32-bit multiplier, which AVX2 and AVX-512F both have.

use super::Field;
use crate::simd::Simd;

/// Nine limbs of 29 bits. A carried limb is below 2^29 + 2^21, and the top one below 2^24 + 2^21. A loose product's limbs
/// are below 2^33, and its top one below 2^39.
#[derive(Clone, Copy)]
pub struct Narrow<V>([V; 9]);

impl<V: Simd> Narrow<V> {
    /// Uses 2^261 = 256·2^29 + 31264.
    #[inline(always)]
    fn fold(mut c: [V; 17]) -> Self {
        let (mask, weight) = (c[0].all((1 << 29) - 1), c[0].all(31264).opaque());
        let top = c[16].shr(29);
        c[16] = c[16].and(mask);
        c[8] = c[8].add(top.mul32(weight));
        c[9] = c[9].add(top.shl(8));
        each!(i in [8 9 10 11 12 13 14 15] {
            c[i + 1] = c[i + 1].add(c[i].shr(29));
            c[i] = c[i].and(mask);
        });
        each!(i in [0 1 2 3 4 5 6 7] {
            c[i] = c[i].add(c[i + 9].mul32(weight));
            c[i + 1] = c[i + 1].add(c[i + 9].shl(8));
        });
        Self([c[0], c[1], c[2], c[3], c[4], c[5], c[6], c[7], c[8]]).pass()
    }

    /// Moves each carry up by one limb, all at once.
    #[inline(always)]
    fn pass(self) -> Self {
        let (l, mask, mut out) = (self.0, self.0[0].all((1 << 29) - 1), self.0);
        out[0] = l[0].and(mask);
        each!(i in [1 2 3 4 5 6 7] { out[i] = l[i].and(mask).add(l[i - 1].shr(29)) });
        out[8] = l[8].add(l[7].shr(29));
        Self(out)
    }
}

impl<V: Simd> Field for Narrow<V> {
    layout!(V, 9 x 29);

    #[inline(always)]
    fn mul_loose(self, b: Self) -> Self {
        let mut c = [self.0[0].all(0); 17];
        each!(k in [8 9 10 11 12 13 14 15 16 0 1 2 3 4 5 6 7] {
            each!(i in [0 1 2 3 4 5 6 7 8] {
                if let Some(b) = b.0.get(k.wrapping_sub(i)) {
                    c[k] = c[k].add(self.0[i].mul32(*b));
                }
            });
        });
        Self::fold(c)
    }

    #[inline(always)]
    fn square_loose(self) -> Self {
        let (a, twice, mut c) = (self.0, self.add(self).0, [self.0[0].all(0); 17]);
        each!(k in [8 9 10 11 12 13 14 15 16 0 1 2 3 4 5 6 7] {
            each!(i in [0 1 2 3 4 5 6 7 8] {
                let j = k.wrapping_sub(i);
                if i <= j && j < 9 {
                    c[k] = c[k].add(a[i].mul32(if i == j { a[i] } else { twice[j % 9] }));
                }
            });
        });
        Self::fold(c)
    }

    #[inline(always)]
    fn carry(self) -> Self {
        // Adding 2^20·p makes every limb positive.
        const M: u64 = (1 << 29) - 1;
        const P: [u64; 9] = [M - 976, M - 8, M, M, M, M, M, M, (1 << 24) - 1];
        limbwise!(self.cpu(), i => self.0[i].add(self.0[0].all(P[i] << 20))).carry_unsigned()
    }

    #[inline(always)]
    fn carry_unsigned(self) -> Self {
        let (mut l, top) = (self.0, self.0[8].shr(24));
        l[8] = l[8].and(self.0[0].all((1 << 24) - 1));
        l[0] = l[0].add(top.mul32(self.0[0].all(977).opaque()));
        l[1] = l[1].add(top.shl(3));
        Self(l).pass()
    }
}
