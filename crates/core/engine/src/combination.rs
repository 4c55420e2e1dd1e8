//! Tests Σ t·B + u·G = Σ z·P in each lane, for secret scalars t and u, public points, and random weights z.
//!
//! Coins, locks and the audit all come down to this. A client picks its B, so each is first shifted by a secret multiple of G.
//! Otherwise related points could meet an exceptional case, and whether they did would depend on secret digits. See
//! journal/shared-doublings.md.

use crate::buckets::Buckets;
use crate::buffer::Space;
use crate::comb::signed_entry;
use crate::coordinates::{Affine, Jacobian};
use crate::field::Field;
use crate::generator::coordinates;
use crate::lanes::{broadcast, gather, zeros};
use crate::points::add_affine;
use crate::scalar::{self, plus, times};
use crate::simd::{LANES_MAX, Simd};
use crate::weight::{Term, random_bytes, times_unit};
use crate::window::{BITS, DIGITS, ENTRIES, Reader, fill_tables};
use crate::words::{GENERATOR, Words, sub_words, words};
use std::sync::LazyLock;

/// The items in one combination. Their tables are all in memory at once.
pub const ITEMS_MAX: usize = 512;

/// The comb ((4 ± 2 ± 1)·2^129 ± 4 ± 2 ± 1)·G. Nothing else uses this table.
static COMB: LazyLock<Vec<[Words; 2]>> = LazyLock::new(|| {
    let entry = |i: u64| sub_words([2 * (i % 8), 0, 2 * (2 * (i / 8) + 1), 0], [7, 0, 0, 0]).0;
    (0..32).map(entry).map(coordinates).collect()
});

/// A secret multiple of G.
struct Shift {
    point: [Words; 2],
    /// Minus its scalar, ready for `scalar::times`.
    minus_factor: Words,
}

pub struct Combiner<F> {
    /// One for each vector of the longest batch so far. They last as long as the thread, and reveal nothing of any key.
    shifts: Vec<Shift>,
    /// `COMB` in every lane, once it has been needed.
    generator: Vec<Affine<F>>,
}

impl<F: Field> Combiner<F> {
    pub fn new() -> Self {
        Self { shifts: Vec::new(), generator: Vec::new() }
    }

    /// A bit for each lane in which the equation holds. There must be a B and a P, and each P has as many terms.
    pub fn lanes_that_hold(
        &mut self,
        space: &mut Space<F>,
        (bases, t): (&[Affine<F>], &[Words]),
        mut u: [Words; LANES_MAX],
        weighted: (&[Affine<F>], &[Term]),
    ) -> Option<u8> {
        // The left side is moved to the right: each B and u change their sign.
        u = u.map(scalar::negative);
        let (cpu, count) = (space.cpu(), bases.len());
        self.generator.extend(COMB[self.generator.len()..].iter().map(|point| broadcast(cpu, *point)));
        while self.shifts.len() < count {
            // A random number is out of range with probability 2^-128.
            let k = words(&random_bytes());
            self.shifts.push(Shift { point: coordinates(k), minus_factor: scalar::factor(scalar::negative(k)) });
        }
        // The shift by itself stands in for the digit zero.
        let tables = space.tables.take(ENTRIES * count);
        let (multiples, shifts) = tables.split_at_mut((ENTRIES - 1) * count);
        shifts.iter_mut().zip(&self.shifts).for_each(|(entry, shift)| *entry = broadcast(cpu, shift.point));
        multiples.iter_mut().zip(bases).for_each(|(entry, base)| *entry = times_unit(base, &base.x, 1));
        add_affine(&mut multiples[..count], shifts, &mut space.scratch)?;
        fill_tables(tables, &mut space.terms, &mut space.scratch)?;

        let mut buckets = Buckets::new((&mut space.terms, &mut space.scratch), weighted, DIGITS * (count + 1));
        for (place, (t, shift)) in t.chunks(F::LANES).zip(&self.shifts).enumerate() {
            let stand_ins = add_product(&mut buckets, (tables, place), t)?;
            (0..F::LANES).for_each(|l| u[l] = plus(u[l], times(plus(t[l], stand_ins[l]), shift.minus_factor)));
        }
        // One more G, so that the sum ends at G and not at infinity, where Z = 0 would be ambiguous. The multiples of G come
        // last, so that each meets a sum that has a shift in it.
        kernel!(cpu, {
            let words: [F::V; 5] = gather(cpu, |l| scalar::whole(plus(u[l], [1, 0, 0, 0]), 2 * BITS * DIGITS));
            for low in (0..BITS * DIGITS).step_by(BITS) {
                let high = low + BITS * DIGITS;
                let teeth = [low, low + 1, low + 2, high, high + 1, high + 2];
                let (entry, minus) = signed_entry(&words, teeth, &self.generator);
                buckets.add(low, Affine { x: entry.x, y: entry.y.neg_carried_if(minus) })?;
            }
            Some(())
        })?;

        let (Jacobian { x, y, z }, g) = (buckets.sum()?, broadcast::<F>(cpu, GENERATOR));
        let [dx, dy] = kernel!(cpu, {
            let zz = z.square();
            [g.x.mul_loose(&zz).sub(x).carry(), g.y.mul(&z).mul_loose(&zz).sub(y).carry()]
        });
        (zeros(&z) == 0).then(|| zeros(&dx) & zeros(&dy))
    }
}

/// Adds t times the point at this place of the tables. Returns how many times it has added the stand-in for zero too.
fn add_product<F: Field>(
    buckets: &mut Buckets<F>,
    (tables, place): (&[Affine<F>], usize),
    t: &[Words],
) -> Option<[Words; LANES_MAX]> {
    let cpu = tables[0].x.cpu();
    kernel!(cpu, {
        let (mut reader, mut stand_ins) = (Reader::new(cpu, t), [F::V::splat(cpu, 0); 2]);
        for position in (0..BITS * DIGITS).step_by(BITS) {
            let (term, is_zero) = reader.next(tables, place);
            stand_ins[position / 64] = stand_ins[position / 64].or(is_zero.and(is_zero.all(1 << (position % 64))));
            buckets.add(position, term)?;
        }
        let (low, high) = (stand_ins[0].store(), stand_ins[1].store());
        Some(std::array::from_fn(|l| [low[l], high[l], 0, 0]))
    })
}
