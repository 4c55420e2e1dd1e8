//! Multiples of a point by the digits of a secret scalar, six bits to a digit. Every look-up reads its whole table.
//!
//! A scalar is a + b·λ with halves of 129 bits, and is written in base 8 with digits of the same form. Multiplying a point by
//! one of the six units ±1, ±λ and ±λ² is nearly free, so eleven multiples give a digit for each of the 63 residues
//! modulo 8 that are not zero. See journal/shared-doublings.md.

use crate::buffer::Buffer;
use crate::coordinates::Affine;
use crate::field::Field;
use crate::lanes::gather;
use crate::points::{add_affine, times_beta};
use crate::scalar;
use crate::simd::Simd;
use crate::weight::{times_unit, turned};
use crate::words::{BETA, BETA_SQUARED, Words};

pub const DIGITS: usize = 43;
/// The doublings from one digit to the next.
pub const BITS: usize = 3;
/// The last stands in for the digit zero, and is the caller's to fill.
pub const ENTRIES: usize = 12;

/// Entry 0 is the point. Each further one is an earlier entry plus a [unit](times_unit) times another: (entry, unit, other).
const RECIPE: [(usize, usize, usize); ENTRIES - 2] =
    [(0, 3, 0), (1, 0, 0), (2, 5, 0), (2, 4, 0), (2, 3, 0), (2, 2, 0), (2, 0, 0), (2, 0, 1), (2, 3, 1), (2, 5, 1)];

/// The digit of each residue a + b·λ, in bit a + 8b of these words. A shift reads them in constant time.
struct Digits {
    /// The bits of its entry's index.
    entry: [u64; 4],
    /// The bits of its unit's index.
    unit: [u64; 3],
    /// Whether each half is the residue's less 8.
    carry: [u64; 2],
}

const BY_RESIDUE: Digits = {
    let (mut multiples, mut chosen) = ([(1i64, 0i64); ENTRIES - 1], [(ENTRIES - 1, 0, (0, 0)); 64]);
    let mut n = 0;
    while n < 6 * multiples.len() {
        let (entry, unit) = (n / 6, n % 6);
        if entry > 0 {
            let (first, unit, other) = RECIPE[entry - 1];
            let (a, b) = turned(multiples[other], unit);
            multiples[entry] = (multiples[first].0 + a, multiples[first].1 + b);
        }
        let (a, b) = turned(multiples[entry], unit);
        chosen[((a & 7) + 8 * (b & 7)) as usize] = (entry, unit, (a, b));
        n += 1;
    }
    let (mut words, mut n) = ([0; 9], 0);
    while n < 64 * words.len() {
        let (entry, unit, (a, b)) = chosen[n % 64];
        let bits = entry | unit << 4 | ((a < 0) as usize) << 7 | ((b < 0) as usize) << 8;
        words[n / 64] |= (bits as u64 >> (n / 64) & 1) << (n % 64);
        n += 1;
    }
    let [e0, e1, e2, e3, u0, u1, u2, carry @ ..] = words;
    Digits { entry: [e0, e1, e2, e3], unit: [u0, u1, u2], carry }
};

/// `tables` has a row for each entry, with a place for each vector. Fills all rows but the last from the first.
pub fn fill_tables<F: Field>(
    tables: &mut [Affine<F>],
    spare: &mut Buffer<Affine<F>>,
    scratch: &mut Buffer<F>,
) -> Option<()> {
    let count = tables.len() / ENTRIES;
    let (others, twisted) = spare.take(10 * count).split_at_mut(8 * count);
    for entries in [1..2, 2..3, 3..ENTRIES - 1] {
        if let Some(twisted) = twisted.chunks_mut(count).nth(entries.start - 1) {
            twisted.iter_mut().zip(&tables[(entries.start - 1) * count..]).for_each(|(it, p)| it.x = times_beta(&p.x));
        }
        for (entry, others) in entries.clone().zip(others.chunks_mut(count)) {
            let (first, unit, other) = RECIPE[entry - 1];
            tables.copy_within(first * count..(first + 1) * count, entry * count);
            others
                .iter_mut()
                .zip(other * count..)
                .for_each(|(it, i)| *it = times_unit(&tables[i], &twisted[i].x, unit));
        }
        add_affine(&mut tables[entries.start * count..entries.end * count], others, scratch)?;
    }
    Some(())
}

/// Reads the digits of one vector's scalars, lowest first.
pub struct Reader<V> {
    /// What is left of each half, as three words.
    halves: [[V; 3]; 2],
    carries: [V; 2],
}

impl<V: Simd> Reader<V> {
    #[inline(always)]
    pub fn new(cpu: V::Cpu, scalars: &[Words]) -> Self {
        let [a, b, c, d, e, f]: [V; 6] = gather(cpu, |l| {
            let [[a, b, c], [d, e, f]] = scalar::shortest(scalars[l]);
            [a, b, c, d, e, f]
        });
        Self { halves: [[a, b, c], [d, e, f]], carries: [a.all(0); 2] }
    }

    /// The next digit's multiple of the point at this place of the tables, and all ones in the lanes where the digit is zero.
    #[inline(always)]
    pub fn next<F: Field<V = V>>(&mut self, tables: &[Affine<F>], place: usize) -> (Affine<F>, V) {
        let (cpu, one, count) = (self.carries[0].cpu(), self.carries[0].all(1), tables.len() / ENTRIES);
        let mut residue = one.all(0);
        each!(h in [0 1] {
            let [low, middle, high] = self.halves[h];
            let sum = low.and(one.all(7)).add(self.carries[h]);
            (residue, self.carries[h]) = (residue.or(sum.and(one.all(7)).shl(BITS * h)), sum.shr(BITS));
            self.halves[h] =
                [low.shr(BITS).or(middle.shl(64 - BITS)), middle.shr(BITS).or(high.shl(64 - BITS)), high.shr(BITS)];
        });
        each!(h in [0 1] {
            self.carries[h] = self.carries[h].add(one.all(BY_RESIDUE.carry[h]).shr_each(residue).and(one));
        });
        let mut index = one.all(0);
        each!(i in [0 1 2 3] { index = index.or(one.all(BY_RESIDUE.entry[i]).shr_each(residue).and(one).shl(i)) });
        let mut entry = tables[place];
        for i in 1..ENTRIES {
            let Affine { x, y } = &tables[i * count + place];
            entry.take_if(index.equals(one.all(i as u64)), x, y);
        }
        let mut masks = [one; 3];
        each!(i in [0 1 2] { masks[i] = one.all(BY_RESIDUE.unit[i]).shr_each(residue).mask_of(0) });
        let root = F::constant(cpu, [1, 0, 0, 0])
            .or_if(masks[1], &F::constant(cpu, BETA))
            .or_if(masks[2], &F::constant(cpu, BETA_SQUARED));
        (Affine { x: entry.x.mul(&root), y: entry.y.neg_carried_if(masks[0]) }, residue.equals(one.all(0)))
    }
}
