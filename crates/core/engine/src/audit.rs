//! Checks the products of many proofs with one random linear combination in each lane:
//!
//! Σ (a·k + c·r)·B + Σ (b·r + d·k)·G = Σ a·C + b·R1 + c·R2 + d·A
//!
//! The terms in d come once for each key. The lanes of a vector share their weights a, b, c and d, but each lane is tested
//! on its own. It assumes nothing of how the products went wrong, only that it is not struck in a matching way itself.

use crate::buffer::{Space, Wiped};
use crate::combination::Combiner;
use crate::field::Field;
use crate::lanes::{all_lanes, scalars};
use crate::points::load;
use crate::scalar::{plus, times};
use crate::simd::LANES_MAX;
use crate::weight::Weights;
use crate::{Key, Transcript};

/// There are over 2^60 such weights. Each try takes a hardware fault and, if it is caught, ends the process. Two
/// a second for a century would pass with probability 2^-27.
pub const WEIGHT_TERMS: usize = 8;

/// Whether all of these transcripts hold, of which there must be at least one.
pub fn audit<F: Field>(
    combiner: &mut Combiner<F>,
    space: &mut Space<F>,
    transcripts: &[Transcript],
    weight_terms: usize,
) -> Option<bool> {
    let cpu = space.cpu();
    let bases = load::<F, _>(cpu, transcripts, |transcript| transcript.base)?;
    let mut distinct: Vec<Key> = transcripts.iter().map(|transcript| transcript.key).collect();
    distinct.sort_unstable_by_key(Key::address);
    distinct.dedup_by_key(|key| key.address());

    // The right side: every C, then every R1, every R2 and every A, with a weight for each vector.
    let mut weighted = Vec::with_capacity(4 * bases.len());
    for list in 0..3 {
        weighted.extend(load::<F, _>(cpu, transcripts, |transcript| transcript.points[list])?);
    }
    weighted.extend(load::<F, _>(cpu, &distinct, |key| key.public)?);
    let weights = Weights::draw(weighted.len(), weight_terms);
    let factors = weights.factors();
    let weight = |list: usize, i: usize| factors[list * bases.len() + i / F::LANES];

    // The left side: t for each B, and u for the G of each lane.
    let keys = scalars::<F, _>(transcripts, |transcript| transcript.key.secret);
    let nonces = scalars::<F, _>(transcripts, |transcript| transcript.nonce);
    let (mut t, mut u) = (Wiped::new(Vec::with_capacity(keys.len())), [[0; 4]; LANES_MAX]);
    for (i, (&k, &r)) in keys.iter().zip(nonces.iter()).enumerate() {
        t.push(plus(times(k, weight(0, i)), times(r, weight(2, i))));
        u[i % F::LANES] = plus(u[i % F::LANES], times(r, weight(1, i)));
    }
    for (i, &k) in scalars::<F, _>(&distinct, |key| key.secret).iter().enumerate() {
        u[i % F::LANES] = plus(u[i % F::LANES], times(k, weight(3, i)));
    }
    Some(combiner.lanes_that_hold(space, (&bases, &t), u, (&weighted, &weights.terms))? == all_lanes::<F>())
}
