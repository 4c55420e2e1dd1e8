//! The random weights of a linear combination, chosen so that multiplying by one takes few additions.
//!
//! A weight is a sum of h terms ±λ^j·2^i, with each i below 126 and no two adjacent. The six units differ modulo 4 in
//! Z\[λ\], and differences of weights have a norm below the order n. So the C(127 - h, h)·6^h weights are distinct modulo
//! n, and none is zero. All are equally likely. The group has prime order, so an equation with one wrong point always
//! fails, and one with several holds for at most one value of a wrong point's weight.
//!
//! Weights are drawn after the points are fixed and are used once, so it does no harm that timing shows them.

use crate::coordinates::Affine;
use crate::field::Field;
use crate::scalar::{self, LAMBDA};
use crate::words::Words;
use sha2::{Digest, Sha256};

/// Every term's power of two is below this.
pub const POSITIONS: usize = 126;

/// One term of the weight with index `owner`: the unit with index `unit`, times 2^`position`.
#[derive(Clone, Copy)]
pub struct Term {
    pub position: usize,
    pub unit: usize,
    pub owner: usize,
}

/// A list of fresh weights.
pub struct Weights {
    count: usize,
    /// The terms of each in turn.
    pub terms: Vec<Term>,
}

impl Weights {
    /// Draws `count` weights of so many terms each. The seed is new each time, so a cloned process shares none.
    pub fn draw(count: usize, terms_each: usize) -> Self {
        let (mut dice, mut terms) = (Dice::new(), Vec::with_capacity(count * terms_each));
        for owner in 0..count {
            // Any h of 127 - h places, each moved up by its rank, are h positions of which no two are adjacent.
            let mut places = 0u128;
            for _ in 0..terms_each {
                let before = places;
                while places == before {
                    places |= 1 << dice.roll(POSITIONS + 1 - terms_each);
                }
            }
            for rank in 0..terms_each {
                terms.push(Term { position: places.trailing_zeros() as usize + rank, unit: dice.roll(6), owner });
                places &= places - 1;
            }
        }
        Self { count, terms }
    }

    /// Their values, ready for `scalar::times`.
    pub fn factors(&self) -> Vec<Words> {
        // A weight is a + b·λ, and λ² is -1 - λ. Both halves are below 2^126 in size.
        let mut halves = vec![(0i128, 0i128); self.count];
        for &Term { position, unit, owner } in &self.terms {
            let (a, b) = turned((1, 0), unit);
            halves[owner].0 += i128::from(a) << position;
            halves[owner].1 += i128::from(b) << position;
        }
        let reduced = |half: i128| {
            let size = [half.unsigned_abs() as u64, (half.unsigned_abs() >> 64) as u64, 0, 0];
            if half < 0 { scalar::negative(size) } else { size }
        };
        let lambda = scalar::factor(LAMBDA);
        halves
            .into_iter()
            .map(|(a, b)| scalar::factor(scalar::plus(reduced(a), scalar::times(reduced(b), lambda))))
            .collect()
    }
}

/// Small random numbers, from SHA-256 of a fresh seed and a counter.
struct Dice {
    seed: [u8; 32],
    block: [u8; 32],
    used: usize,
}

impl Dice {
    fn new() -> Self {
        Self { seed: random_bytes(), block: [0; 32], used: 0 }
    }

    /// A number below `sides`, which is at most 256. Bytes that would favour some numbers are thrown away.
    #[inline]
    fn roll(&mut self, sides: usize) -> usize {
        loop {
            if self.used.is_multiple_of(32) {
                self.block = Sha256::new_with_prefix(self.seed).chain_update(self.used.to_le_bytes()).finalize().into();
            }
            let byte = u32::from(self.block[self.used % 32]);
            self.used += 1;
            if byte < 256 - 256 % sides as u32 {
                return (byte % sides as u32) as usize;
            }
        }
    }
}

pub fn random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the system supplies randomness");
    bytes
}

/// a + b·λ times a unit, by λ² = -1 - λ.
pub const fn turned((a, b): (i64, i64), unit: usize) -> (i64, i64) {
    let (a, b) = [(a, b), (-b, a - b), (b - a, -a)][unit / 2];
    [(a, b), (-a, -b)][unit % 2]
}

/// [`Affine::times_unit`] from outside a kernel.
pub fn times_unit<F: Field>(p: &Affine<F>, beta_x: &F, unit: usize) -> Affine<F> {
    kernel!(beta_x.cpu(), p.times_unit(beta_x, unit))
}
