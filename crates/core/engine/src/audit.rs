//! Checks the products of many proofs with one random linear combination in each lane:
//!
//! Σ (a·k + c·r)·B + Σ (b·r + d·k)·G = Σ a·C + b·R1 + c·R2 + d·A
//!
//! The terms in d come once for each key. The lanes of a vector share their weights a, b, c and d, but each lane is tested
//! on its own. It assumes nothing of how the products went wrong, only that it is not struck in a matching way itself.
//!
//! The scalars on the left are secret, so every look-up reads its whole table. A client picks its B, so each is first
//! shifted by a secret multiple of G. Otherwise related points could meet an exceptional case, and whether they did would
//! depend on secret digits.

use crate::buffer::{Buffer, Space, Wiped};
use crate::comb::{self, digit, halves, look_up};
use crate::field::{Cpu, Field};
use crate::generator::{library_multiple, library_xy};
use crate::lanes::{all_lanes, broadcast, load, scalars, zeros};
use crate::points::{Affine, Jacobian, add_affine, add_mixed, double, lift, minus_and_plus, normalize, times_beta};
use crate::scalar::{self, plus, times};
use crate::simd::LANES_MAX;
use crate::weight::{Term, Weights, random_bytes, times_unit};
use crate::words::{GENERATOR, Words, words};
use crate::{Key, Transcript};

/// The transcripts in one combination.
pub const ITEMS_MAX: usize = 1024;
/// There are over 2^60 such weights. Each try takes a hardware fault and, if it is caught, ends the process. Two
/// a second for a century would pass with probability 2^-27.
pub const WEIGHT_TERMS: usize = 8;
/// Digits of four bits in each half of a scalar.
const DIGITS: usize = 33;
/// One table entry for each digit of each half.
const ROW: usize = 2 * DIGITS;
/// Rows added at once.
const ROWS: usize = 4;
/// Eight odd multiples, 4P, 8P and one result that is not wanted.
const SLOTS: usize = 11;

/// A secret multiple of G.
struct Shift {
    point: [Words; 2],
    /// Minus its scalar, ready for `scalar::times`.
    minus_factor: Words,
}

pub struct Auditor<F> {
    /// One for each vector of the longest batch so far. They last as long as the thread, and reveal nothing of any key.
    shifts: Vec<Shift>,
    /// G, 3G, .. 15G. Nothing else uses this table.
    generator: Vec<Affine<F>>,
}

fn coordinates(k: Words) -> [Words; 2] {
    let point = library_xy(library_multiple(k));
    [words(&point[..32]), words(&point[32..])]
}

impl<F: Field> Auditor<F> {
    pub fn new(cpu: Cpu<F>) -> Self {
        let generator = (0..8).map(|i| broadcast(cpu, coordinates([2 * i + 1, 0, 0, 0]))).collect();
        Self { shifts: Vec::new(), generator }
    }

    /// Whether all of these transcripts hold, of which there must be at least one.
    pub fn audit(&mut self, space: &mut Space<F>, transcripts: &[Transcript], weight_terms: usize) -> Option<bool> {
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
        Some(self.lanes_that_hold(space, (&bases, &t), u, &weighted, weights.terms)? == all_lanes::<F>())
    }

    /// A bit for each lane in which Σ t·B + u·G = Σ z·P, where `terms` make up the weights z. All share one chain of doublings.
    pub fn lanes_that_hold(
        &mut self,
        space: &mut Space<F>,
        (bases, t): (&[Affine<F>], &[Words]),
        mut u: [Words; LANES_MAX],
        weighted: &[Affine<F>],
        mut terms: Vec<Term>,
    ) -> Option<u8> {
        while self.shifts.len() < bases.len() {
            // A random number is out of range with probability 2^-128.
            let k = words(&random_bytes());
            self.shifts.push(Shift { point: coordinates(k), minus_factor: scalar::factor(scalar::negative(k)) });
        }
        // One more G on the left, so that the sum ends at G and not at infinity, where Z = 0 would be ambiguous.
        u = u.map(|u| scalar::plus(u, [1, 0, 0, 0]));
        for (t, shift) in t.chunks(F::LANES).zip(&self.shifts) {
            (0..F::LANES).for_each(|l| u[l] = scalar::plus(u[l], scalar::times(t[l], shift.minus_factor)));
        }

        // Sums each column over the vectors. The first rows start the sums, and later ones join them a few at a time.
        let rows = if F::LANES == 1 { 4 * ROWS } else { ROWS };
        let size = (2 * rows).min(rows.max(bases.len() + 1));
        let (sums, fresh) = space.terms.take(size * ROW).split_at_mut(rows * ROW);
        select_row(&self.generator, &u, &mut sums[..ROW]);
        let (mut started, mut waiting, block) = (1, 0, comb::ITEMS_MAX / F::LANES);
        for ((bases, t), shifts) in bases.chunks(block).zip(t.chunks(comb::ITEMS_MAX)).zip(self.shifts.chunks(block)) {
            let (tables, points) = (space.tables.take(bases.len() * SLOTS), space.sums.take(3 * bases.len()));
            fill_tables(tables, points, bases, shifts, &mut space.scratch)?;
            for (table, t) in tables.chunks(SLOTS).zip(t.chunks(F::LANES)) {
                if started < rows {
                    select_row(table, t, &mut sums[started * ROW..][..ROW]);
                    started += 1;
                } else {
                    select_row(table, t, &mut fresh[waiting * ROW..][..ROW]);
                    waiting += 1;
                }
                if waiting == rows {
                    add_affine(sums, fresh, &mut space.scratch)?;
                    waiting = 0;
                }
            }
        }
        if waiting > 0 {
            add_affine(&mut sums[..waiting * ROW], fresh, &mut space.scratch)?;
        }
        while started > 1 {
            let (low, high) = sums[..started * ROW].split_at_mut(started.div_ceil(2) * ROW);
            add_affine(&mut low[..high.len()], high, &mut space.scratch)?;
            started = started.div_ceil(2);
        }

        // Horner's rule over the columns, taking off each weighted point where its weight has a term.
        sums[DIGITS..ROW].iter_mut().for_each(|p| p.x = times_beta(&p.x));
        let beta_x: Vec<F> = weighted.iter().map(|p| times_beta(&p.x)).collect();
        let mut total = [lift(&sums[DIGITS - 1])];
        add_mixed(&mut total, &sums[ROW - 1..], &mut space.scratch);
        for position in (0..4 * (DIGITS - 1)).rev() {
            double(&mut total, 1, &mut space.scratch);
            while let Some(Term { unit, owner, .. }) = terms.pop_if(|term| term.position == position) {
                add_mixed(&mut total, &[times_unit(&weighted[owner], &beta_x[owner], unit ^ 1)], &mut space.scratch);
            }
            if position % 4 == 0 {
                add_mixed(&mut total, &sums[position / 4..], &mut space.scratch);
                add_mixed(&mut total, &sums[DIGITS + position / 4..], &mut space.scratch);
            }
        }
        let [Jacobian { x, y, z }] = &total;
        let g = broadcast::<F>(z.cpu(), GENERATOR);
        let [dx, dy] = kernel!(z.cpu(), {
            let zz = z.square();
            [g.x.mul_loose(zz).sub(*x).carry(), g.y.mul(*z).mul_loose(zz).sub(*y).carry()]
        });
        (zeros(z) == 0).then(|| zeros(&dx) & zeros(&dy))
    }
}

/// P, 3P, .. 15P for each shifted base P.
fn fill_tables<F: Field>(
    tables: &mut [Affine<F>],
    points: &mut [Jacobian<F>],
    bases: &[Affine<F>],
    shifts: &[Shift],
    scratch: &mut Buffer<F>,
) -> Option<()> {
    let count = bases.len();
    points.iter_mut().zip(shifts).take(count).for_each(|(p, shift)| *p = lift(&broadcast(scratch.cpu(), shift.point)));
    add_mixed(&mut points[..count], bases, scratch);
    for (i, doublings) in [(1, 2), (2, 1)] {
        points.copy_within((i - 1) * count..i * count, i * count);
        double(&mut points[i * count..][..count], doublings, scratch);
    }
    // Slots 0, 8 and 9 get P, 4P and 8P. Then come 4P ∓ P, 8P ∓ P, and 8P plus 3P, 5P and 7P.
    normalize(points, scratch, |i, p| tables[i % count * SLOTS + [0, 8, 9][i / count]] = *p)?;
    minus_and_plus(tables, SLOTS, &[[8, 0, 1, 2], [9, 0, 3, 4]], scratch)?;
    minus_and_plus(tables, SLOTS, &[[9, 1, 10, 5], [9, 2, 10, 6], [9, 3, 10, 7]], scratch)
}

/// The entry of the table for each digit of each half of the scalars.
fn select_row<F: Field>(table: &[Affine<F>], scalars: &[Words], row: &mut [Affine<F>]) {
    let (cpu, table) = (table[0].x.cpu(), &table[..8]);
    kernel!(cpu, {
        let halves = halves::<F::V>(cpu, scalars, 4 * DIGITS);
        for (half, row) in halves.chunks(3).zip(row.chunks_mut(DIGITS)) {
            let mut digits = [[half[0]; 4]; DIGITS];
            for d in 0..DIGITS {
                digits[d] = digit(half, 4 * d, 1);
            }
            for limb in 0..F::LIMBS {
                look_up::<_, 8, 4>(|i| table[i].x.limbs()[limb], &digits, |d, x| row[d].x.limbs_mut()[limb] = x);
                look_up::<_, 8, 4>(|i| table[i].y.limbs()[limb], &digits, |d, y| row[d].y.limbs_mut()[limb] = y);
            }
            for d in 0..DIGITS {
                row[d].y = row[d].y.neg_if(digits[d][3]);
            }
        }
    })
}
