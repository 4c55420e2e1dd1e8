//! The Legendre symbol against big integers, on random numbers and on those that strain Euclid's algorithm.

use super::*;
use crate::symbol::are_squares;
use num_bigint::BigInt;

/// The textbook's algorithm, by quadratic reciprocity.
fn is_square(g: &BigUint) -> bool {
    let (mut a, mut n, mut is_square) = (g.clone(), big(&PRIME), true);
    while let Some(zeros) = a.trailing_zeros() {
        a >>= zeros;
        is_square ^= zeros % 2 == 1 && n.bit(1) != n.bit(2);
        is_square ^= a.bit(1) && n.bit(1);
        (a, n) = (n % &a, a);
    }
    is_square
}

/// A number whose ratio with p has a continued fraction that begins with these quotients.
fn with_quotients(quotient: impl Fn(usize) -> i64, count: usize) -> BigUint {
    let (mut above, mut below) = (BigInt::from(1), BigInt::ZERO);
    for i in (0..count).rev() {
        (above, below) = (quotient(i) * &above + below, above);
    }
    big(&PRIME) * below.magnitude() / above.magnitude().max(&BigUint::from(1u32))
}

/// Returns how many of the numbers got no verdict.
fn count_undecided<F: Field>(cpu: Cpu<F>, numbers: &[BigUint]) -> usize {
    let words = |g: &BigUint| std::array::from_fn(|i| g.iter_u64_digits().nth(i).unwrap_or(0));
    let verdicts = are_squares::<F>(cpu, &Vec::from_iter(numbers.iter().map(words)));
    for (g, verdict) in numbers.iter().zip(&verdicts) {
        assert!(verdict.is_none_or(|verdict| verdict == is_square(g)), "{g:x}");
    }
    verdicts.iter().filter(|verdict| verdict.is_none()).count()
}

pub fn tells_squares<F: Field>(cpu: Cpu<F>) {
    let p = big(&PRIME);
    let random = Vec::from_iter((0..20_001).map(|n| BigUint::from_bytes_be(&bytes("square", n)) % &p));
    assert!(count_undecided::<F>(cpu, &random) < 10);

    let mut strained = Vec::new();
    for n in 0..10_000 {
        // Ratios near 3/2 and near a half, the slowest descent, and quotients around the largest that a round can take.
        let quotient = |i: usize| {
            let size = match draw("kind", 256 * n + i * (n % 3), 8) {
                0 => 1 << draw("bits", 256 * n + i, 2 + n % 23),
                1 => 1,
                2 => 3,
                _ => 2,
            };
            if size > 2 && draw("sign", 256 * n + i, 2) == 1 { -size } else { size }
        };
        strained.push(with_quotients(quotient, 60 + n % 150) % &p);
    }
    assert!(count_undecided::<F>(cpu, &strained) < strained.len() * 3 / 4);

    let near = |centre: BigUint| (0..40u32).map(move |step| (&centre + big(&PRIME) + step - 20u32) % big(&PRIME));
    let centres = (0..256).map(|bit| BigUint::from(1u32) << bit).chain((1..40u32).map(|part| &p / part));
    count_undecided::<F>(cpu, &Vec::from_iter(centres.flat_map(near)));
    assert_eq!(are_squares::<F>(cpu, &[[0; 4]]), [None]);
}
