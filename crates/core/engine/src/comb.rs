//! Exact products of points with secret scalars. Every look-up reads its whole table.
//!
//! A scalar is split into two halves of 130 bits, each of which stands for ±1. A comb with five teeth then takes five bits
//! of each half at a time, so a product needs 26 doublings once the comb is built.

use crate::buffer::{Space, Wiped};
use crate::coordinates::{Affine, Jacobian};
use crate::field::Field;
use crate::lanes::{gather, padded, scalars, store};
use crate::points::{add_affine, add_mixed, double, lift, load, minus_and_plus, normalize, times_beta};
use crate::simd::Simd;
use crate::words::Words;
use crate::{Scalar, Xy, scalar};
use std::collections::{BTreeMap, BTreeSet};

/// Items that share their inversions. With more, the combs leave the cache: 128 sign up to 3% slower. See journal/lanes.md.
pub const ITEMS_MAX: usize = 96;
const COLUMNS: usize = 26;
/// Sixteen entries, and λ times each. Five teeth and eight partial sums first use the slots of those.
const SLOTS: usize = 32;
/// The slot of the first tooth.
const TEETH: usize = 16;

/// Each point times its scalar, for every lane of every vector.
pub fn multiply<F: Field>(space: &mut Space<F>, points: &[Affine<F>], scalars: &[Words]) -> Option<Wiped<u8, 64>> {
    finish(space, scalars.len(), |space, sums| {
        points.chunks(ITEMS_MAX / F::LANES).zip(scalars.chunks(ITEMS_MAX)).try_for_each(|(points, scalars)| {
            fill_combs(space, points)?;
            comb_times(space, scalars, sums)
        })
    })
}

/// The combs of public points that were multiplied lately, as one lane of each limb. A wallet has the same few keys in every batch.
#[derive(Default)]
pub struct KnownCombs(BTreeMap<Xy, Vec<u64>>);

impl KnownCombs {
    /// With more than so many, at 3 KB each, the next call starts afresh.
    const POINTS_MAX: usize = 256;

    /// Like [`multiply`], for public points.
    pub fn multiply<F: Field>(
        &mut self,
        space: &mut Space<F>,
        points: &[Xy],
        factors: &[Scalar],
    ) -> Option<Wiped<u8, 64>> {
        self.learn(space, points)?;
        let (cpu, factors) = (space.cpu(), scalars::<F, _>(factors, |factor| factor));
        finish(space, factors.len(), |space, sums| {
            points.chunks(ITEMS_MAX).zip(factors.chunks(ITEMS_MAX)).try_for_each(|(points, factors)| {
                let tables = space.tables.take(factors.len() / F::LANES * SLOTS);
                for (table, points) in tables.chunks_mut(SLOTS).zip(points.chunks(F::LANES)) {
                    let combs = Vec::from_iter(points.iter().map(|point| &self.0[point][..]));
                    kernel!(
                        cpu,
                        for (c, coordinate) in table.iter_mut().flat_map(|p| [&mut p.x, &mut p.y]).enumerate() {
                            for i in 0..F::LIMBS {
                                [coordinate.limbs_mut()[i]] = gather(cpu, |l| [padded(&combs, l)[c * F::LIMBS + i]]);
                            }
                        }
                    );
                }
                comb_times(space, factors, sums)
            })
        })
    }

    fn learn<F: Field>(&mut self, space: &mut Space<F>, points: &[Xy]) -> Option<()> {
        if self.0.len() > Self::POINTS_MAX {
            self.0.clear();
        }
        let new = BTreeSet::from_iter(points.iter().filter(|point| !self.0.contains_key(*point)));
        for new in Vec::from_iter(new).chunks(ITEMS_MAX) {
            fill_combs(space, &load(space.cpu(), new, |point| point)?)?;
            let tables = space.tables.take(new.len().div_ceil(F::LANES) * SLOTS);
            for (table, points) in tables.chunks(SLOTS).zip(new.chunks(F::LANES)) {
                let limbs = table.iter().flat_map(|p| [&p.x, &p.y]).flat_map(F::limbs).map(|limb| limb.store());
                let limbs = Vec::from_iter(limbs);
                self.0
                    .extend(points.iter().zip(0..).map(|(point, l)| (**point, limbs.iter().map(|it| it[l]).collect())));
            }
        }
        Some(())
    }
}

/// The `count` points that `work` appends, a vector at a time. Their projective forms would reveal scalars, and are wiped.
pub fn finish<F: Field>(
    space: &mut Space<F>,
    count: usize,
    work: impl FnOnce(&mut Space<F>, &mut Vec<Jacobian<F>>) -> Option<()>,
) -> Option<Wiped<u8, 64>> {
    // Neither list ever grows, so neither leaves a copy behind.
    let (mut sums, mut points) = (Vec::with_capacity(count / F::LANES), Wiped::new(Vec::with_capacity(count)));
    if count == 0 {
        return Some(points);
    }
    let keep = |_, p: &Affine<F>| points.extend(&store(p)[..F::LANES]);
    let done = work(space, &mut sums).and_then(|()| normalize(&sums, &mut space.scratch, keep));
    let zero = F::zero(space.cpu());
    sums.fill(Jacobian { x: zero, y: zero, z: zero });
    std::hint::black_box(&sums);
    done.map(|()| points)
}

/// The entry of a comb for these bits of `words`, lowest tooth first, and all ones in the lanes that need its negative.
#[inline(always)]
pub fn signed_entry<F: Field, const N: usize>(
    words: &[F::V],
    teeth: [usize; N],
    table: &[Affine<F>],
) -> (Affine<F>, F::V) {
    let (mut digit, entries) = (words[0].all(0), 1 << (N - 1));
    for i in 0..N {
        digit = digit.or(words[teeth[i] / 64].shr(teeth[i] % 64).and(digit.all(1)).shl(i));
    }
    let (minus, table) = (digit.mask_of(N - 1).xor(digit.all(!0)), &table[..entries]);
    let (index, mut entry) = (digit.xor(minus).and(digit.all(entries as u64 - 1)), table[0]);
    for i in 1..entries {
        entry.take_if(index.equals(digit.all(i as u64)), &table[i].x, &table[i].y);
    }
    (entry, minus)
}

/// Both halves of the scalar in each lane, as three words each.
#[inline(always)]
pub fn halves<V: Simd>(cpu: V::Cpu, scalars: &[Words], bits: usize) -> [V; 6] {
    gather(cpu, |l| {
        let [[a, b, c], [d, e, f]] = scalar::split(scalars[l], bits);
        [a, b, c, d, e, f]
    })
}

/// Leaves in `space.tables` the comb 2^104·P ± 2^78·P ± 2^52·P ± 2^26·P ± P of each vector, in affine form.
pub fn fill_combs<F: Field>(space: &mut Space<F>, points: &[Affine<F>]) -> Option<()> {
    let count = points.len();
    let (tables, teeth) = (space.tables.take(count * SLOTS), space.sums.take(4 * count));
    for (g, p) in points.iter().enumerate() {
        (tables[g * SLOTS + TEETH], teeth[g]) = (*p, lift(p));
    }
    for i in 0..4 {
        if i > 0 {
            teeth.copy_within((i - 1) * count..i * count, i * count);
        }
        double(&mut teeth[i * count..][..count], COLUMNS, &mut space.scratch);
    }
    normalize(teeth, &mut space.scratch, |i, p| tables[i % count * SLOTS + TEETH + 1 + i / count] = *p)?;
    // Slots 16 to 20 hold the teeth T0 to T4. Then come T1 ∓ T0, T4 ∓ T3, (T4 ∓ T3) ∓ T2, and last the entries.
    minus_and_plus(tables, SLOTS, &[[17, 16, 21, 22], [20, 19, 23, 24]], &mut space.scratch)?;
    minus_and_plus(tables, SLOTS, &[[23, 18, 25, 26], [24, 18, 27, 28]], &mut space.scratch)?;
    let last: [_; 8] = std::array::from_fn(|i| [25 + i / 2, 21 + i % 2, i / 2 * 4 + 1 - i % 2, i / 2 * 4 + 2 + i % 2]);
    minus_and_plus(tables, SLOTS, &last, &mut space.scratch)?;
    tables
        .chunks_mut(SLOTS)
        .for_each(|table| (0..16).for_each(|i| table[16 + i] = Affine { x: times_beta(&table[i].x), y: table[i].y }));
    Some(())
}

/// Each comb's point times its scalar. The two entries of each column are first added in affine form.
pub fn comb_times<F: Field>(space: &mut Space<F>, scalars: &[Words], sums: &mut Vec<Jacobian<F>>) -> Option<()> {
    #[cfg(test)]
    {
        space.products += scalars.len();
    }
    let (cpu, count) = (space.cpu(), scalars.len() / F::LANES);
    let (plain, twisted) = space.terms.take(2 * COLUMNS * count).split_at_mut(COLUMNS * count);
    for (g, (table, scalars)) in
        space.tables.take(count * SLOTS).chunks(SLOTS).zip(scalars.chunks(F::LANES)).enumerate()
    {
        kernel!(cpu, {
            let halves = halves::<F::V>(cpu, scalars, 5 * COLUMNS);
            for (half, terms) in [&mut plain[g..], &mut twisted[g..]].into_iter().enumerate() {
                let (words, entries) = (&halves[3 * half..][..3], &table[16 * half..][..16]);
                for column in 0..COLUMNS {
                    let teeth = [0, 1, 2, 3, 4].map(|i| column + COLUMNS * i);
                    let (entry, minus) = signed_entry(words, teeth, entries);
                    terms[column * count].set(&Affine { x: entry.x, y: entry.y.neg_if(minus) });
                }
            }
        });
    }
    add_affine(plain, twisted, &mut space.scratch)?;
    let start = sums.len();
    let mut columns = plain.chunks(count).rev();
    sums.extend(columns.next()?.iter().map(lift));
    for column in columns {
        double(&mut sums[start..], 1, &mut space.scratch);
        add_mixed(&mut sums[start..], column, &mut space.scratch);
    }
    Some(())
}
