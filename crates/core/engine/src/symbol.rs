//! Whether public numbers are squares modulo p, for a fraction of the cost of their roots. It takes variable time.
//!
//! Euclid's algorithm runs on p and the number g, with quotients rounded to the nearest, so that each is at least 2 in size.
//! Let t be the alternating sum of q - 3·sign(q) over those quotients q, and h the inverse of g that the algorithm gives. The
//! Dedekind sum s(g, p) then satisfies both of these, in which χ is the Legendre symbol:
//!
//! 12·p·s = g + h + p·t, and 12·p·s = p + 1 - 2·χ modulo 8
//!
//! So χ needs no remainder's sign or low bits, and doubles can find the quotients, as in Lehmer's method. A round takes about
//! 20 bits off both numbers. The loops over lanes are plain Rust, which the compiler turns into vector instructions.
//! See journal/cheaper-arithmetic.md.

use crate::Encoding;
use crate::field::{Cpu, Field, Portable};
use crate::lanes::below_prime;
use crate::words::{PRIME, Words, sub_words, words};

/// Limbs are whole numbers. After a round they are at most half of the radix in size.
const LIMBS: usize = 10;
const LIMB_BITS: usize = 26;
const RADIX: f64 = (1 << LIMB_BITS) as f64;
/// A round divides only by numbers above this share of the larger that it began with. Its factors then stay below 2^24, so
/// their products with limbs are exact, and a quotient is within 1/16 of the true ratio before it is rounded.
const DIVISOR_MIN: f64 = 1.0 / (1 << 22) as f64;
/// How often a round divides each number by the other.
const TURNS: usize = 5;
/// Random numbers take about 14.
const ROUNDS_MAX: usize = 24;

/// How many numbers are judged at once. A division waits for the one before, so several vectors take turns.
pub const fn width(lanes: usize) -> usize {
    if lanes == 1 { 2 } else { 16 }
}

/// Whether each encoding has a point. `None` where Euclid's algorithm meets a quotient above 2^22, as about one random number
/// in 20,000 does.
pub fn are_points<F: Field>(cpu: Cpu<F>, encodings: &[Encoding]) -> Vec<Option<bool>> {
    let y_squared = |encoding: &Encoding| {
        let x = Portable(words(&encoding[1..]));
        Portable::canonical(x.square().mul(&x).add(Portable([7, 0, 0, 0])).to_words())
    };
    let mut verdicts = are_squares::<F>(cpu, &Vec::from_iter(encodings.iter().map(y_squared)));
    for (verdict, [tag, x @ ..]) in verdicts.iter_mut().zip(encodings) {
        if !(matches!(tag, 2 | 3) && below_prime(x)) {
            *verdict = Some(false);
        }
    }
    verdicts
}

/// The numbers must be below p. Zero gives `None`.
pub fn are_squares<F: Field>(cpu: Cpu<F>, numbers: &[Words]) -> Vec<Option<bool>> {
    let mut verdicts = vec![None; numbers.len()];
    for (numbers, verdicts) in numbers.chunks(width(F::LANES)).zip(verdicts.chunks_mut(width(F::LANES))) {
        kernel!(
            cpu,
            if F::LANES == 1 {
                judge::<{ width(1) }>(numbers, verdicts)
            } else {
                judge::<{ width(4) }>(numbers, verdicts)
            }
        );
    }
    verdicts
}

#[inline(always)]
fn judge<const N: usize>(numbers: &[Words], verdicts: &mut [Option<bool>]) {
    // The first quotient must be at least 2 as well. So a number in the upper half gives way to its negative, which is a square
    // only if that number is not.
    let is_high = |g: &Words| g[3] >> 63 == 1;
    let lowered = |g: &Words| if is_high(g) { sub_words(PRIME, *g).0 } else { *g };
    let mut pairs = Pairs::<N>::new();
    for l in 0..N {
        let g = numbers.get(l).map_or([0; 4], lowered);
        (0..LIMBS).for_each(|i| pairs.limbs[i][1][l] = limb(g, i));
    }
    pairs.estimate();
    for _ in 0..ROUNDS_MAX {
        if (0..N).fold(true, |all, l| all & (pairs.sizes[0][l] * pairs.sizes[1][l] == 0.0)) {
            break;
        }
        let matrix = pairs.divide();
        pairs.apply(&matrix);
        pairs.estimate();
    }
    for (l, (g, verdict)) in numbers.iter().zip(verdicts).enumerate() {
        let [a, b] = [pairs.sizes[0][l], pairs.sizes[1][l]];
        let inverse = a * pairs.cofactors[0][l] + b * pairs.cofactors[1][l];
        // p is -1 modulo 8, so this is -2·χ.
        let residue = ((inverse - pairs.sum[l]) as i64).wrapping_add(lowered(g)[0] as i64) & 7;
        *verdict = (a.abs() + b.abs() == 1.0 && matches!(residue, 2 | 6)).then_some((residue == 6) != is_high(g));
    }
}

#[inline(always)]
fn limb(number: Words, i: usize) -> f64 {
    let (word, shift) = (i * LIMB_BITS / 64, i * LIMB_BITS % 64);
    let both = u128::from(number[word]) | u128::from(number.get(word + 1).copied().unwrap_or(0)) << 64;
    f64::from((both >> shift) as u32 & ((1 << LIMB_BITS) - 1))
}

/// The nearest multiple of `unit`, a power of two, to a number below 2^51 of those.
#[inline(always)]
fn nearest(x: f64, unit: f64) -> f64 {
    let rounder = (3u64 << 51) as f64 * unit;
    (x + rounder) - rounder
}

/// One value for each of the two numbers, in each lane.
type Both<const N: usize> = [[f64; N]; 2];

/// The two numbers of Euclid's algorithm, in each of `N` lanes.
struct Pairs<const N: usize> {
    limbs: [Both<N>; LIMBS],
    /// The limbs from here on are zero in every lane.
    length: usize,
    /// The numbers themselves, rounded to doubles.
    sizes: Both<N>,
    /// Modulo p each number is g times a cofactor. These are the cofactors modulo 8.
    cofactors: Both<N>,
    /// The sum t.
    sum: [f64; N],
}

impl<const N: usize> Pairs<N> {
    /// The first number is p, and the second is yet to be filled in.
    #[inline(always)]
    fn new() -> Self {
        let mut limbs = [[[0.0; N]; 2]; LIMBS];
        (0..LIMBS).for_each(|i| limbs[i][0] = [limb(PRIME, i); N]);
        Self { limbs, length: LIMBS, sizes: [[0.0; N]; 2], cofactors: [[0.0; N], [1.0; N]], sum: [0.0; N] }
    }

    #[inline(always)]
    fn estimate(&mut self) {
        let mut sizes = [[0.0; N]; 2];
        for limbs in self.limbs[..self.length].iter().rev() {
            for (size, limb) in sizes.as_flattened_mut().iter_mut().zip(limbs.as_flattened()) {
                *size = *size * RADIX + limb;
            }
        }
        self.sizes = sizes;
    }

    /// Runs the algorithm on the sizes. Returns each new number's factors of the two old ones.
    #[inline(always)]
    fn divide(&mut self) -> [Both<N>; 2] {
        let (mut matrix, mut least) = ([[[1.0; N], [0.0; N]], [[0.0; N], [1.0; N]]], [0.0; N]);
        for l in 0..N {
            // The sum of the sizes is at most 1.6 times the larger.
            least[l] = (self.sizes[0][l].abs() + self.sizes[1][l].abs()) * DIVISOR_MIN;
        }
        for _ in 0..TURNS {
            each!(i in [0 1] {
                for l in 0..N {
                    let divisor = self.sizes[1 - i][l];
                    let ratio = self.sizes[i][l] / divisor;
                    // A number that was divided last has a ratio near 1/2 at most, so it is never divided twice in a row.
                    let is_due = (divisor.abs() > least[l]) & (ratio.abs() > 1.5);
                    let q = if is_due { nearest(ratio, 1.0) } else { 0.0 };
                    let term = if is_due { q - 3f64.copysign(ratio) } else { 0.0 };
                    self.sum[l] += if i == 0 { term } else { -term };
                    self.sizes[i][l] -= q * divisor;
                    matrix[i][0][l] -= q * matrix[1 - i][0][l];
                    matrix[i][1][l] -= q * matrix[1 - i][1][l];
                }
            });
        }
        matrix
    }

    /// Takes the same steps on the exact numbers.
    #[inline(always)]
    fn apply(&mut self, matrix: &[Both<N>; 2]) {
        let mut carries = [[0.0; N]; 2];
        for limbs in &mut self.limbs[..self.length] {
            for l in 0..N {
                let old = [limbs[0][l], limbs[1][l]];
                each!(i in [0 1] {
                    let whole = matrix[i][0][l] * old[0] + matrix[i][1][l] * old[1] + carries[i][l];
                    let high = nearest(whole, RADIX);
                    (limbs[i][l], carries[i][l]) = (whole - high, high / RADIX);
                });
            }
        }
        for l in 0..N {
            let old = [self.cofactors[0][l], self.cofactors[1][l]];
            each!(i in [0 1] {
                // Neither number grows, so the top limb has room for its own carry.
                self.limbs[self.length - 1][i][l] += carries[i][l] * RADIX;
                let cofactor = matrix[i][0][l] * old[0] + matrix[i][1][l] * old[1];
                self.cofactors[i][l] = cofactor - nearest(cofactor, 8.0);
            });
        }
        let is_blank = self.limbs[self.length - 1].as_flattened().iter().fold(true, |all, limb| all & (*limb == 0.0));
        self.length -= usize::from(is_blank && self.length > 1);
    }
}
