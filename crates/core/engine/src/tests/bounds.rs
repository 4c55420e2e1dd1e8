//! Holds every formula to the bounds of `Float`, which random numbers would never come near.

use super::*;

/// In units of the radix, as in the documentation of `Float`.
const CARRIED: f64 = 0.5 + 1.0 / (1u64 << 32) as f64;
const FACTORS_MAX: f64 = 42.0;
const LIMB_MAX: f64 = 1000.0;

fn product_bound(factors: f64) -> f64 {
    assert!(factors <= FACTORS_MAX, "{factors}");
    3.51 + 5.02 * factors
}

/// A number, and last the most that a limb of `Float` could be in its place.
#[derive(Clone, Copy)]
struct Bounded([u64; 5]);

impl Bounded {
    fn new(Portable([a, b, c, d]): Portable, bound: f64) -> Self {
        assert!(bound <= LIMB_MAX, "{bound}");
        Self([a, b, c, d, bound.to_bits()])
    }

    fn value(&self) -> Portable {
        Portable(*self.0.first_chunk().unwrap())
    }

    fn bound(&self) -> f64 {
        f64::from_bits(self.0[4])
    }
}

impl Field for Bounded {
    type V = u64;
    const LIMBS: usize = 5;
    const LIMB_BITS: usize = 64;
    const IS_LAZY: bool = true;

    fn zero((): ()) -> Self {
        Self([0; 5])
    }

    fn limbs(&self) -> &[u64] {
        &self.0
    }

    fn limbs_mut(&mut self) -> &mut [u64] {
        &mut self.0
    }

    fn mul_loose(self, b: &Self) -> Self {
        Self::new(self.value().mul(&b.value()), product_bound(self.bound() * b.bound()))
    }

    fn square_loose(&self) -> Self {
        Self::new(self.value().square(), product_bound(self.bound() * self.bound()) - 1.5)
    }

    fn carry(self) -> Self {
        Self::new(self.value(), CARRIED)
    }

    fn carry_unsigned(self) -> Self {
        self.carry()
    }

    fn add(self, b: Self) -> Self {
        Self::new(self.value().add(b.value()), self.bound() + b.bound())
    }

    fn sub(self, b: Self) -> Self {
        Self::new(self.value().sub(b.value()), self.bound() + b.bound())
    }

    fn shl(self, bits: usize) -> Self {
        Self::new(self.value().shl(bits), self.bound() * f64::from(1 << bits))
    }

    fn neg_if(self, mask: u64) -> Self {
        Self::new(self.value().neg_if(mask), self.bound())
    }

    fn from_words(words: Words) -> Self {
        Self::new(Portable(words), CARRIED)
    }

    fn to_words(self) -> [u64; 5] {
        assert!(self.bound() <= CARRIED);
        self.value().to_words()
    }
}

#[test]
fn every_formula_stays_within_the_bounds() {
    agrees_at_every_size::<Bounded>(());
    takes_related_points::<Bounded>(());
}

#[cfg(target_arch = "x86_64")]
#[test]
fn doubles_are_exact_up_to_the_bounds() {
    use crate::simd::{Avx2, Avx512};
    Avx2::detect().into_iter().for_each(holds_at_its_bounds::<crate::field::Float<Avx2>>);
    Avx512::detect().into_iter().for_each(holds_at_its_bounds::<crate::field::Float<Avx512>>);
}

#[cfg(target_arch = "x86_64")]
fn holds_at_its_bounds<F: Field>(cpu: Cpu<F>) {
    use num_bigint::BigInt;
    const RADIX: f64 = (1u64 << 43) as f64;
    let p = BigInt::from(big(&PRIME));
    let element = |n: usize, bound: f64| {
        let (most, mut x) = ((bound * RADIX) as usize, F::zero(cpu));
        for (i, limb) in x.limbs_mut().iter_mut().enumerate() {
            let size = most - draw("less", 8 * n + i, [1, 1 << 8, 1 << 36, most][draw("kind", n, 4)]);
            let is_negative = draw("sign", 8 * n + i * draw("mixed", n, 2), 2) == 1;
            *limb = F::V::splat(cpu, (if is_negative { -(size as f64) } else { size as f64 } / RADIX).to_bits());
        }
        x
    };
    let value = |x: &F, bound: f64| {
        x.limbs().iter().rev().map(|limb| f64::from_bits(limb.store()[0]) * RADIX).fold(BigInt::ZERO, |sum, limb| {
            assert!(limb.fract() == 0.0 && limb.abs() <= bound * RADIX, "{limb} {bound}");
            (sum << 43) + limb as i64
        })
    };
    for n in 0..50_000 {
        let [a, b] = [[CARRIED; 2], [CARRIED, 83.9], [83.9, CARRIED], [6.48; 2], [1.0, 42.0]][n % 5];
        let (x, y, large) = (element(3 * n, a), element(3 * n + 1, b), element(3 * n + 2, LIMB_MAX));
        let [product, square, carried] = kernel!(cpu, [x.mul_loose(&y), x.square_loose(), large.carry()]);
        let is_zero = |difference: BigInt| difference % &p == BigInt::ZERO;
        assert!(is_zero(value(&product, product_bound(a * b)) - value(&x, a) * value(&y, b)));
        assert!(a > b || is_zero(value(&square, product_bound(a * a) - 1.5) - value(&x, a).pow(2)));
        assert!(is_zero(value(&carried, CARRIED) - value(&large, LIMB_MAX)));
        assert!(is_zero(value(&carried, CARRIED) - BigInt::from(big(&crate::lanes::scatter(&carried)[0]))));

        // The linear operations, with results as large as a limb may be.
        let (bits, half) = (1 + n % 4, LIMB_MAX / 2.0);
        let (u, v, small) =
            (element(3 * n, half), element(3 * n + 1, half), element(3 * n, LIMB_MAX / f64::from(1 << bits)));
        let quarter = element(3 * n + 2, half / 2.0);
        let results = kernel!(cpu, {
            let (all, none) = (F::V::splat(cpu, !0), F::V::splat(cpu, 0));
            [
                u.add(v),
                u.sub(v),
                small.shl(bits),
                small.shl(bits).neg_if(all),
                large.neg_if(none),
                carried.neg_carried_if(all),
                u.sub_shl(quarter, 1),
                quarter.triple(),
            ]
        });
        let [u, v, small, large, carried, quarter] =
            [u, v, small, large, carried, quarter].map(|it| value(&it, LIMB_MAX));
        let expected =
            [&u + &v, &u - &v, &small << bits, -small << bits, large, -carried, &u - 2 * &quarter, 3 * quarter];
        for (result, expected) in results.iter().zip(expected) {
            assert_eq!(value(result, LIMB_MAX), expected);
            let carried = kernel!(cpu, result.carry());
            assert!(is_zero(value(&carried, CARRIED) - &expected));
            assert!(is_zero(BigInt::from(big(&crate::lanes::scatter(&carried)[0])) - expected));
        }
    }
}
