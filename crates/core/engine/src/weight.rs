//! The random weights of a linear combination, chosen so that multiplying by one takes few additions.
//!
//! A weight is a sum of h terms ±λ^j·2^i, with each i below 126 and no two adjacent. The six units differ modulo 4 in
//! Z\[λ\], and differences of weights have a norm below the order n. So the C(127 - h, h)·6^h weights are distinct modulo
//! n, and none is zero. All are equally likely. The group has prime order, so an equation with one wrong point always
//! fails, and one with several holds for at most one value of a wrong point's weight.
//!
//! Weights are drawn after the points are fixed and are used once, so it does no harm that timing shows them.

use crate::field::Field;
use crate::points::Affine;
use crate::scalar::{self, LAMBDA};
use crate::words::Words;
use sha2::{Digest, Sha256};
use std::sync::LazyLock;

/// Every term's power of two is below this.
pub const POSITIONS: usize = 126;

/// The six units times each power of two, ready for `scalar::times`.
static UNITS: LazyLock<Vec<[Words; 6]>> = LazyLock::new(|| {
    let mut units = [scalar::factor([1, 0, 0, 0]); 6];
    for j in 0..3 {
        if j > 0 {
            units[2 * j] = scalar::times(units[2 * j - 2], scalar::factor(LAMBDA));
        }
        units[2 * j + 1] = scalar::negative(units[2 * j]);
    }
    std::iter::successors(Some(units), |units| Some(units.map(|u| scalar::plus(u, u)))).take(POSITIONS).collect()
});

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
        let (mut factors, units) = (vec![[0; 4]; self.count], &*UNITS);
        for &Term { position, unit, owner } in &self.terms {
            factors[owner] = scalar::plus(factors[owner], units[position][unit]);
        }
        factors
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

/// [`Affine::times_unit`] from outside a kernel.
pub fn times_unit<F: Field>(p: &Affine<F>, beta_x: &F, unit: usize) -> Affine<F> {
    kernel!(beta_x.cpu(), p.times_unit(beta_x, unit))
}
