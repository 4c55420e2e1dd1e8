//! Tests claims that C = k·Y, with one random linear combination in each lane of the vectors:
//!
//! Σ (z·k)·Y = Σ z·C
//!
//! Where many claims have one key, their part of the left side is k·Σ z·Y, in which only public points meet the weights z.
//! Every product with a key takes constant time. The claims of a lane that fails are then tested one by one, so a forgery never
//! makes a true claim fail, and at worst doubles the cost of testing all one by one.

use crate::Claim;
use crate::buckets::Buckets;
use crate::buffer::{Space, Wiped};
use crate::comb::multiply;
use crate::combination::Combiner;
use crate::deal::{deal_evenly, rows};
use crate::field::Field;
use crate::lanes::{compress, padded, scalars};
use crate::points::{decompress, load, normalize};
use crate::scalar::times;
use crate::simd::LANES_MAX;
use crate::weight::Weights;
use crate::words::words;
use subtle::ConstantTimeEq;

/// There are 2^118 such weights. A forger can try without end, and each try succeeds with probability at most 2^-118.
pub const WEIGHT_TERMS: usize = 19;
/// With fewer vectors of claims, exact products take less time than a combination: for up to four lanes, and for eight.
const VECTORS_MIN: [usize; 2] = [5, 7];
/// From so many claims of one key in each lane, it takes less time to sum them first, in a chain of doublings of their own.
const DEPTH_MIN: usize = 8;

/// Whether each claim is true.
pub fn verify<F: Field>(combiner: &mut Combiner<F>, space: &mut Space<F>, claims: &[Claim]) -> Option<Vec<bool>> {
    let mut verdicts = vec![false; claims.len()];
    if claims.len() >= VECTORS_MIN[F::LANES / 8] * F::LANES {
        confirmed(combiner, space, claims).into_iter().flatten().for_each(|i| verdicts[i] = true);
    }
    let doubtful: Vec<_> = (0..claims.len()).filter(|&i| !verdicts[i]).collect();
    let ys = load(space.cpu(), &doubtful, |&i| claims[i].y)?;
    let expected = multiply(space, &ys, &scalars::<F, _>(&doubtful, |&i| claims[i].key.secret))?;
    for (&i, expected) in doubtful.iter().zip(expected.iter()) {
        verdicts[i] = compress(expected).ct_eq(claims[i].c).into();
    }
    Some(verdicts)
}

/// The claims of the lanes whose equation holds.
pub fn confirmed<F: Field>(combiner: &mut Combiner<F>, space: &mut Space<F>, claims: &[Claim]) -> Option<Vec<usize>> {
    let cpu = space.cpu();
    let cs = decompress::<F>(cpu, &claims.iter().map(|claim| *claim.c).collect::<Vec<_>>());
    // The others are false, and the exact test will say so.
    let mut order: Vec<usize> = (0..claims.len()).filter(|&i| cs[i].is_some()).collect();
    order.sort_unstable_by_key(|&i| claims[i].key.address());
    let hands = deal_evenly::<F>(order.chunk_by(|&i, &j| claims[i].key.address() == claims[j].key.address()), 0);
    let all_rows: Vec<Vec<usize>> = hands.iter().flat_map(|hand| rows(hand)).collect();
    let (mut ys, mut weighted) = (Vec::with_capacity(all_rows.len()), Vec::with_capacity(all_rows.len()));
    for row in all_rows.first().and(Some(&all_rows))? {
        ys.extend(load::<F, _>(cpu, row, |&i| claims[i].y)?);
        weighted.extend(load::<F, _>(cpu, row, |&i| cs[i].as_ref().expect("only claims that parse are dealt"))?);
    }

    let weights = Weights::draw(all_rows.len(), WEIGHT_TERMS);
    let (factors, mut first) = (weights.factors(), 0);
    let (mut bases, mut t) = (Vec::with_capacity(ys.len()), Wiped::new(Vec::with_capacity(ys.len() * F::LANES)));
    for hand in &hands {
        let own = first..first + hand[0].len();
        let keys = || (0..F::LANES).map(|l| words(claims[padded(hand, l)[0]].key.secret));
        first = own.end;
        if own.len() < DEPTH_MIN {
            bases.extend(&ys[own.clone()]);
            factors[own].iter().for_each(|&z| t.extend(keys().map(|k| times(k, z))));
        } else {
            let terms = &weights.terms[WEIGHT_TERMS * own.start..WEIGHT_TERMS * own.end];
            let sum = Buckets::new((&mut space.terms, &mut space.scratch), (&ys[own], terms), 0).sum()?;
            normalize(&[sum], &mut space.scratch, |_, p| bases.push(*p))?;
            t.extend(keys());
        }
    }
    let holding = combiner.lanes_that_hold(space, (&bases, &t), [[0; 4]; LANES_MAX], (&weighted, &weights.terms))?;
    let places = all_rows.iter().flat_map(|row| row.iter().enumerate());
    Some(places.filter(|(lane, _)| holding >> lane & 1 == 1).map(|(_, &i)| i).collect())
}
