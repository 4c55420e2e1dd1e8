//! The random weights of a linear combination, chosen so that multiplying by one takes few additions.
//!
//! A weight is a sum of h terms ±λ^j·2^i, one from each of h ranges of i below 126, no two adjacent. The six units differ
//! modulo 4 in Z\[λ\], and differences of weights have a norm below the order n. So the (6·(⌊126/h⌋ - 1))^h weights are
//! distinct modulo n, and none is zero. The group has prime order, so an equation with one wrong point always fails, and
//! one with several holds for at most one value of a wrong point's weight.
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
    /// Their terms, lowest position first.
    pub terms: Vec<Term>,
    /// Their values, ready for `scalar::times`.
    pub factors: Vec<Words>,
}

impl Weights {
    /// Draws `count` weights of so many terms each. The seed is new each time, so a cloned process shares none.
    pub fn draw(count: usize, terms_each: usize) -> Self {
        let seed = random_bytes();
        let block = |counter: u64| {
            <[u8; 32]>::from(Sha256::new_with_prefix(seed).chain_update(counter.to_le_bytes()).finalize())
        };
        let words = |block: [u8; 32]| std::array::from_fn::<_, 8, _>(|i| u32::from_le_bytes(block.as_chunks().0[i]));
        let (range, units) = (POSITIONS / terms_each, &*UNITS);
        let mut weights = Self { terms: Vec::with_capacity(count * terms_each), factors: vec![[0; 4]; count] };
        for (i, random) in (0..count * terms_each).zip((0..).map(block).flat_map(words)) {
            let (owner, choice) = (i / terms_each, (random as usize * 6 * (range - 1)) >> 32);
            let (position, unit) = (i % terms_each * range + choice / 6, choice % 6);
            weights.terms.push(Term { position, unit, owner });
            weights.factors[owner] = scalar::plus(weights.factors[owner], units[position][unit]);
        }
        weights.terms.sort_unstable_by_key(|term| term.position);
        weights
    }
}

pub fn random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the system supplies randomness");
    bytes
}

/// The point times 1, -1, λ, -λ, λ² or -λ². Flipping the lowest bit of `unit` negates it.
#[inline(always)]
pub fn times_unit<F: Field>(p: &Affine<F>, beta_x: &F, unit: usize) -> Affine<F> {
    let cpu = beta_x.cpu();
    kernel!(
        cpu,
        Affine {
            x: match unit / 2 {
                0 => p.x,
                1 => *beta_x,
                _ => F::zero(cpu).sub(p.x).sub(*beta_x).carry(),
            },
            y: if unit % 2 == 1 { F::zero(cpu).sub(p.y).carry() } else { p.y },
        }
    )
}
