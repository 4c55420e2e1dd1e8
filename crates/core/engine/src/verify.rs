//! Tests claims that C = k·Y, many of one key at a time.
//!
//! A lane holds claims of one key and tests k·Σ z·Y = Σ z·C, so that it needs only one product with the key. Only public
//! points meet the weights z; that product and the comparison take constant time. The claims of a lane that fails are
//! then tested one by one, so a forgery never makes a true claim fail, and at worst doubles the cost of testing all one by one.

use crate::buffer::{Buffer, Space};
use crate::comb::multiply;
use crate::deal::Costs;
use crate::field::Field;
use crate::lanes::{broadcast, compress, decompress, load, padded, scalars, store};
use crate::points::{Affine, Jacobian, add_mixed, double, lift, normalize, times_beta};
use crate::weight::{POSITIONS, Term, Weights, times_unit};
use crate::words::GENERATOR;
use crate::{Claim, Xy};
use subtle::ConstantTimeEq;

/// There are 2^118 such weights. A forger can try without end, and each try succeeds with probability at most 2^-118.
pub const WEIGHT_TERMS: usize = 19;

// Costs in products of vectors, from which the cheaper way is chosen.
/// One exact product.
const COST_EXACT: usize = 1900;
/// A lane has the doublings of both sums, and an exact product. A claim has its C parsed, and that and its Y added for each
/// term of their weight.
const COSTS: Costs = Costs { lane: 3600, item: 250 + 22 * WEIGHT_TERMS };

/// Whether each claim is true.
pub fn verify<F: Field>(space: &mut Space<F>, claims: &[Claim]) -> Option<Vec<bool>> {
    let mut verdicts = vec![false; claims.len()];
    let mut order: Vec<usize> = (0..claims.len()).collect();
    order.sort_unstable_by_key(|&i| claims[i].key.address());
    if COSTS.of::<F>(&deal::<F>(claims, &order)) < COST_EXACT * claims.len().div_ceil(F::LANES) {
        let cs = decompress::<F>(space.cpu(), &claims.iter().map(|claim| *claim.c).collect::<Vec<_>>());
        // The others are false, and the exact test will say so.
        order.retain(|&i| cs[i].is_some());
        let lanes = deal::<F>(claims, &order);
        for (lane, holds) in lanes.iter().zip(test_lanes(space, claims, &cs, &lanes).unwrap_or_default()) {
            lane.iter().for_each(|&i| verdicts[i] = holds);
        }
    }
    let doubtful: Vec<_> = (0..claims.len()).filter(|&i| !verdicts[i]).collect();
    let ys = load(space.cpu(), &doubtful, |&i| claims[i].y)?;
    let expected = multiply(space, &ys, &scalars::<F, _>(&doubtful, |&i| claims[i].key.secret))?;
    for (&i, expected) in doubtful.iter().zip(expected.iter()) {
        verdicts[i] = compress(expected).ct_eq(claims[i].c).into();
    }
    Some(verdicts)
}

/// `order` is sorted by key.
fn deal<'a, F: Field>(claims: &[Claim], order: &'a [usize]) -> Vec<&'a [usize]> {
    COSTS.deal::<F>(order.chunk_by(|&i, &j| claims[i].key.address() == claims[j].key.address()))
}

/// Whether each lane's equation holds.
///
/// The sums start from G and k·G, which are a true pair, so that a claim that is sent twice is no exceptional case.
/// A lane that is shorter than others in its vector repeats its last claim, under further weights.
fn test_lanes<F: Field>(
    space: &mut Space<F>,
    claims: &[Claim],
    cs: &[Option<Xy>],
    lanes: &[&[usize]],
) -> Option<Vec<bool>> {
    let (cpu, depth) = (space.cpu(), lanes.first()?.len());
    let mut rows = Vec::with_capacity(depth);
    for row in 0..depth {
        let active = lanes.iter().filter(|lane| lane.len() > row).count().next_multiple_of(F::LANES);
        let items: Vec<usize> = lanes.iter().take(active).map(|lane| *padded(lane, row)).collect();
        let ys = load::<F, _>(cpu, &items, |&i| claims[i].y)?;
        let cs = load(cpu, &items, |&i| cs[i].as_ref().expect("only claims that parse have a lane"))?;
        rows.push(ys.into_iter().zip(cs).flat_map(|(y, c)| [y, c]).collect());
    }
    let generator = lift(&broadcast(cpu, GENERATOR));
    let publics = load::<F, _>(cpu, lanes, |lane| claims[lane[0]].key.public)?;
    let mut sums: Vec<_> = publics.iter().flat_map(|public| [generator, lift(public)]).collect();
    add_weighted(&mut sums, &rows, &mut space.scratch);
    let mut sides = [Vec::new(), Vec::new()];
    normalize(&sums, &mut space.scratch, |i, p| sides[i % 2].push(*p))?;
    let expected = multiply(space, &sides[0], &scalars::<F, _>(lanes, |lane| claims[lane[0]].key.secret))?;
    let claimed = sides[1].iter().flat_map(|p| store(p).into_iter().take(F::LANES));
    Some(claimed.zip(expected.iter()).map(|(claimed, expected)| claimed.ct_eq(expected).into()).collect())
}

/// Multiplies each sum by 2^125 and adds its own column of `rows`, each row times a fresh weight. Rows may be short.
fn add_weighted<F: Field>(sums: &mut [Jacobian<F>], rows: &[Vec<Affine<F>>], scratch: &mut Buffer<F>) {
    let beta_x: Vec<Vec<F>> = rows.iter().map(|row| row.iter().map(|p| times_beta(&p.x)).collect()).collect();
    let (mut terms, mut turned) = (Weights::draw(rows.len(), WEIGHT_TERMS).terms, rows[0].clone());
    for position in (0..POSITIONS).rev() {
        while let Some(Term { unit, owner, .. }) = terms.pop_if(|term| term.position == position) {
            for ((turned, p), beta_x) in turned.iter_mut().zip(&rows[owner]).zip(&beta_x[owner]) {
                *turned = times_unit(p, beta_x, unit);
            }
            add_mixed(&mut sums[..rows[owner].len()], &turned, scratch);
        }
        double(sums, usize::from(position > 0), scratch);
    }
}
