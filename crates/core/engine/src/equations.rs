//! Tests public equations s·G + e·Q = R, with one random linear combination in each lane of the vectors:
//!
//! (Σ z·s)·G + Σ (Σ z·e)·Q = Σ z·R
//!
//! Each equation of a lane has a weight z of its own, and neighbours with one Q share its product. See
//! journal/locks-in-batches.md.

use crate::Equation;
use crate::audit::Auditor;
use crate::buffer::Space;
use crate::deal::Costs;
use crate::field::Field;
use crate::lanes::{load, padded};
use crate::scalar::{plus, times};
use crate::simd::LANES_MAX;
use crate::verify::WEIGHT_TERMS;
use crate::weight::Weights;
use crate::words::words;

/// A Q has its table and an addition for each digit, and an R an addition for each term of its weight.
const COSTS: Costs = Costs { lane: 700, item: 11 * WEIGHT_TERMS };

/// For each equation, whether all in its lane hold. There must be at least one.
pub fn confirm<F: Field>(auditor: &mut Auditor<F>, space: &mut Space<F>, equations: &[Equation]) -> Option<Vec<bool>> {
    let (cpu, order) = (space.cpu(), Vec::from_iter(0..equations.len()));
    let groups = COSTS.deal::<F>(order.chunk_by(|&i, &j| equations[i].q == equations[j].q));
    let bases = load::<F, _>(cpu, &groups, |group| &equations[group[0]].q)?;
    let weights = Weights::draw(groups.iter().step_by(F::LANES).map(|longest| longest.len()).sum(), WEIGHT_TERMS);
    let (factors, mut weighted) = (weights.factors(), Vec::new());
    let (mut t, mut u) = (vec![[0; 4]; bases.len() * F::LANES], [[0; 4]; LANES_MAX]);
    for (groups, t) in groups.chunks(F::LANES).zip(t.chunks_mut(F::LANES)) {
        for row in 0..groups[0].len() {
            // A group that is shorter than others in its vector repeats its last equation, under further weights.
            let members: Vec<_> = groups.iter().map(|group| &equations[*padded(group, row)]).collect();
            let z = factors[weighted.len()];
            for l in 0..F::LANES {
                let Equation { s, e, .. } = *padded(&members, l);
                (t[l], u[l]) = (plus(t[l], times(words(e), z)), plus(u[l], times(words(s), z)));
            }
            weighted.extend(load::<F, _>(cpu, &members, |equation| &equation.r)?);
        }
    }
    let holding = auditor.lanes_that_hold(space, (&bases, &t), u, &weighted, weights.terms)?;
    let mut confirmed = vec![false; equations.len()];
    for (place, group) in groups.iter().enumerate() {
        group.iter().for_each(|&i| confirmed[i] = holding >> (place % F::LANES) & 1 == 1);
    }
    Some(confirmed)
}
