//! Tests public equations s·G + e·Q = R, with one random linear combination in each lane of the vectors:
//!
//! (Σ z·s)·G + Σ (Σ z·e)·Q = Σ z·R
//!
//! Each equation of a lane has a weight z of its own, and neighbours with one Q share its product. See
//! journal/locks-in-batches.md.

use crate::Equation;
use crate::buffer::Space;
use crate::combination::Combiner;
use crate::deal::{deal_evenly, rows};
use crate::field::Field;
use crate::lanes::padded;
use crate::points::load;
use crate::scalar::{plus, times};
use crate::simd::LANES_MAX;
use crate::verify::WEIGHT_TERMS;
use crate::weight::Weights;
use crate::words::words;

/// The product with a Q costs about as much as weighting so many R.
const OVERHEAD: usize = 3;

/// For each equation, whether all in its lane hold. There must be at least one.
pub fn confirm<F: Field>(
    combiner: &mut Combiner<F>,
    space: &mut Space<F>,
    equations: &[Equation],
) -> Option<Vec<bool>> {
    let (cpu, order) = (space.cpu(), Vec::from_iter(0..equations.len()));
    let hands = deal_evenly::<F>(order.chunk_by(|&i, &j| equations[i].q == equations[j].q), OVERHEAD);
    let weights = Weights::draw(hands.iter().map(|hand| hand[0].len()).sum(), WEIGHT_TERMS);
    let factors = weights.factors();
    let (mut bases, mut weighted) = (Vec::with_capacity(hands.len()), Vec::with_capacity(factors.len()));
    let (mut t, mut u) = (vec![[0; 4]; hands.len() * F::LANES], [[0; 4]; LANES_MAX]);
    for (hand, t) in hands.iter().zip(t.chunks_mut(F::LANES)) {
        bases.extend(load::<F, _>(cpu, hand, |lane| &equations[lane[0]].q)?);
        for row in rows(hand) {
            let z = factors[weighted.len()];
            for l in 0..F::LANES {
                let Equation { s, e, .. } = &equations[*padded(&row, l)];
                (t[l], u[l]) = (plus(t[l], times(words(e), z)), plus(u[l], times(words(s), z)));
            }
            weighted.extend(load::<F, _>(cpu, &row, |&i| &equations[i].r)?);
        }
    }
    let holding = combiner.lanes_that_hold(space, (&bases, &t), u, (&weighted, &weights.terms))?;
    let mut confirmed = vec![false; equations.len()];
    for (l, lane) in hands.iter().flat_map(|hand| hand.iter().enumerate()) {
        lane.iter().for_each(|&i| confirmed[i] = holding >> l & 1 == 1);
    }
    Some(confirmed)
}
