//! Point formulas over slices of vectors.
//!
//! Each formula is cut into passes, and a pass runs over several independent vectors before the next begins. So the
//! processor always has other work while a product's carries ripple.
//!
//! The formulas are incomplete. An exceptional case leaves a zero to invert, and the whole call gives `None`.

use crate::buffer::Buffer;
use crate::coordinates::{Affine, Jacobian};
use crate::field::{Cpu, Field, Portable};
use crate::lanes::{all_lanes, below_prime, gather, padded, scatter, xy, zeros};
use crate::simd::{LANES_MAX, Simd};
use crate::words::{BETA, PRIME, same, sub_words, words};
use crate::{Encoding, Xy};

/// Vectors in one pass.
const BLOCK: usize = 8;
/// Below this many additions of vectors, an inversion costs more than affine additions save.
pub const AFFINE_MIN: usize = 32;
/// Independent chains of products in a shared inversion.
const CHAINS: usize = 4;

impl<F: Field> Affine<F> {
    /// An assignment through registers. A plain one would be a call of `memcpy`.
    #[inline(always)]
    pub fn set(&mut self, p: &Self) {
        for i in 0..F::LIMBS {
            (self.x.limbs_mut()[i], self.y.limbs_mut()[i]) = (p.x.limbs()[i].opaque(), p.y.limbs()[i].opaque());
        }
    }

    /// Times 1, -1, λ, -λ, λ² or -λ². Flipping the lowest bit of `unit` negates it.
    #[inline(always)]
    pub fn times_unit(&self, beta_x: &F, unit: usize) -> Self {
        let cpu = beta_x.cpu();
        let x = if unit < 4 { *[&self.x, beta_x][unit / 2] } else { F::zero(cpu).sub(self.x).sub(*beta_x).carry() };
        Self { x, y: self.y.neg_carried_if(F::V::splat(cpu, 0u64.wrapping_sub(unit as u64 % 2))) }
    }

    /// Becomes (x, y) in the lanes where `mask` is all ones.
    #[inline(always)]
    pub fn take_if(&mut self, mask: F::V, x: &F, y: &F) {
        (self.x, self.y) = (self.x.or_if(mask, x), self.y.or_if(mask, y));
    }
}

fn product<F: Field>(a: &F, b: &F) -> F {
    kernel!(a.cpu(), a.mul(b))
}

/// The x of λ times the point with this x.
pub fn times_beta<F: Field>(x: &F) -> F {
    kernel!(x.cpu(), x.mul(&F::constant(x.cpu(), BETA)))
}

/// x³ + 7.
pub fn y_squared<F: Field>(x: &F) -> F {
    kernel!(x.cpu(), x.square().mul_loose(x).add(F::constant(x.cpu(), [7, 0, 0, 0])).carry_unsigned())
}

/// One bit for each lane that is on the curve.
pub fn on_curve<F: Field>(p: &Affine<F>) -> u8 {
    let right = y_squared(&p.x);
    zeros(&kernel!(right.cpu(), p.y.square_loose().sub(right).carry()))
}

/// Inverts every lane of `a` with one inversion of a single number.
fn invert_lanes<F: Field>(a: &F) -> Option<F> {
    let lanes = scatter(&kernel!(a.cpu(), a.carry())).map(Portable);
    let mut before = lanes;
    for l in 1..F::LANES {
        before[l] = before[l - 1].mul(&lanes[l]);
    }
    let total = scatter(&before[F::LANES - 1])[0];
    if same(total, [0; 4]) {
        return None;
    }
    let mut inverses = [Portable(Portable::canonical(crate::inverse::inverse(total))); LANES_MAX];
    for l in (1..F::LANES).rev() {
        (inverses[l], inverses[0]) = (inverses[0].mul(&before[l - 1]), inverses[0].mul(&lanes[l]));
    }
    Some(kernel!(a.cpu(), F::from_words(gather(a.cpu(), |l| inverses[l].0))))
}

/// Inverts a few vectors with one inversion.
fn invert_few<F: Field>(values: &mut [F]) -> Option<()> {
    let mut heads = [values[0]; CHAINS];
    for i in 1..values.len() {
        heads[i] = product(&heads[i - 1], &values[i]);
    }
    let mut inverse = invert_lanes(&heads[values.len() - 1])?;
    for i in (1..values.len()).rev() {
        (values[i], inverse) = (product(&inverse, &heads[i - 1]), product(&inverse, &values[i]));
    }
    values[0] = inverse;
    Some(())
}

/// Inverts all of `values`, lazily. `before` is as long, and is overwritten.
fn invert_all<F: Field>(values: &mut [F], before: &mut [F]) -> Option<()> {
    let (count, chains) = (values.len(), CHAINS.min(values.len()));
    let cpu = values[0].cpu();
    let mut totals = [F::zero(cpu); CHAINS];
    totals[..chains].copy_from_slice(&values[..chains]);
    kernel!(
        cpu,
        for i in CHAINS..count {
            before[i] = totals[i % CHAINS];
            totals[i % CHAINS] = totals[i % CHAINS].mul(&values[i]);
        }
    );
    invert_few(&mut totals[..chains])?;
    kernel!(
        cpu,
        for i in (CHAINS..count).rev() {
            let total = totals[i % CHAINS];
            totals[i % CHAINS] = total.mul(&values[i]);
            values[i] = total.mul_lazy(&before[i]);
        }
    );
    values[..chains].copy_from_slice(&totals[..chains]);
    Some(())
}

/// `sums[i] += others[i]` for six products each, and one inversion in all.
///
/// This is [`invert_all`] woven into the additions, so that a long list passes through the cache only twice.
pub fn add_affine<F: Field>(sums: &mut [Affine<F>], others: &[Affine<F>], scratch: &mut Buffer<F>) -> Option<()> {
    let (cpu, count, chains) = (scratch.cpu(), sums.len(), CHAINS.min(sums.len()));
    // Each slope's place first holds the product of its chain's runs so far.
    let (slopes, spare) = scratch.take(count + BLOCK).split_at_mut(count);
    let others = &others[..count];
    kernel!(
        cpu,
        for i in 0..count {
            let run = others[i].x.sub_lazy(sums[i].x);
            slopes[i] = if i < CHAINS { run.carry() } else { in_chain(run.mul_loose(&slopes[i - CHAINS]), i / CHAINS) };
        }
    );
    let mut totals = [slopes[0]; CHAINS];
    (count - chains..count).for_each(|i| totals[i % CHAINS] = slopes[i]);
    invert_few(&mut totals[..chains])?;
    kernel!(
        cpu,
        for start in (0..count).step_by(BLOCK).rev() {
            let block = start..count.min(start + BLOCK);
            for i in block.clone().rev() {
                let total = &mut totals[i % CHAINS];
                if i < CHAINS {
                    slopes[i] = *total;
                } else {
                    slopes[i] = total.mul_lazy(&slopes[i - CHAINS]);
                    *total = in_chain(others[i].x.sub_lazy(sums[i].x).mul_loose(total), i / CHAINS - 1);
                }
            }
            let (ps, qs, slopes) = (&mut sums[block.clone()], &others[block.clone()], &mut slopes[block]);
            for ((p, q), slope) in ps.iter().zip(qs).zip(&mut *slopes) {
                *slope = q.y.sub_lazy(p.y).mul(slope);
            }
            for (((p, q), slope), run) in ps.iter_mut().zip(qs).zip(&*slopes).zip(&mut *spare) {
                let x = slope.square_loose().sub(p.x).sub(q.x);
                *run = p.x.sub_lazy(x);
                p.x = x.carry();
            }
            for ((p, slope), run) in ps.iter_mut().zip(&*slopes).zip(&*spare) {
                p.y = slope.mul_loose(run).sub(p.y).carry();
            }
        }
    );
    Some(())
}

/// A product at this step of a chain. A lazy field carries only at every second step.
#[inline(always)]
fn in_chain<F: Field>(product: F, step: usize) -> F {
    if F::IS_LAZY && step % 2 == 1 { product } else { product.carry_unsigned() }
}

/// In each table, for each `[a, b, minus, plus]`, sets slots `minus` and `plus` to a - b and a + b. One inversion.
pub fn minus_and_plus<F: Field>(
    tables: &mut [Affine<F>],
    slots: usize,
    steps: &[[usize; 4]],
    scratch: &mut Buffer<F>,
) -> Option<()> {
    let count = tables.len() / slots * steps.len();
    let cpu = scratch.cpu();
    let (inverses, spare) = scratch.take(2 * count).split_at_mut(count);
    kernel!(
        cpu,
        for (table, runs) in tables.chunks(slots).zip(inverses.chunks_mut(steps.len())) {
            for (&[a, b, ..], run) in steps.iter().zip(runs) {
                *run = table[a].x.sub_lazy(table[b].x);
            }
        }
    );
    invert_all(inverses, spare)?;
    kernel!(
        cpu,
        for (table, inverses) in tables.chunks_mut(slots).zip(inverses.chunks(steps.len())) {
            // Each slope waits in the y of its result.
            for (&[a, b, minus, plus], inverse) in steps.iter().zip(inverses) {
                table[minus].y = table[a].y.add(table[b].y).carry_unsigned().mul(inverse);
                table[plus].y = table[a].y.sub_lazy(table[b].y).mul(inverse);
            }
            for &[a, b, minus, plus] in steps {
                let both = table[a].x.add(table[b].x);
                table[minus].x = table[minus].y.square_loose().sub(both).carry();
                table[plus].x = table[plus].y.square_loose().sub(both).carry();
            }
            for &[a, _, minus, plus] in steps {
                for out in [minus, plus] {
                    table[out].y = table[out].y.mul_loose(&table[a].x.sub_lazy(table[out].x)).sub(table[a].y).carry();
                }
            }
        }
    );
    Some(())
}

pub fn lift<F: Field>(p: &Affine<F>) -> Jacobian<F> {
    kernel!(p.x.cpu(), Jacobian { x: p.x, y: p.y.carry(), z: F::constant(p.x.cpu(), [1, 0, 0, 0]) })
}

/// Doubles each point so many times.
pub fn double<F: Field>(points: &mut [Jacobian<F>], times: usize, scratch: &mut Buffer<F>) {
    let cpu = scratch.cpu();
    let (spare, _) = scratch.take(2 * BLOCK).as_chunks_mut::<2>();
    kernel!(
        cpu,
        for block in points.chunks_mut(BLOCK) {
            for _ in 0..times {
                for (p, [slope, _]) in block.iter_mut().zip(&mut *spare) {
                    *slope = p.x.square_loose().triple().carry_unsigned();
                    p.z = p.y.mul_loose(&p.z).shl(1).carry_unsigned();
                    p.y = p.y.square_lazy();
                }
                for (p, [slope, run]) in block.iter_mut().zip(&mut *spare) {
                    *run = p.x.mul_loose(&p.y).shl(2);
                    let x = slope.square_loose().sub_shl(*run, 1);
                    p.x = x.carry();
                    *run = run.sub_lazy(if F::IS_LAZY { p.x } else { x });
                }
                for (p, [slope, run]) in block.iter_mut().zip(&*spare) {
                    p.y = p.y.square_loose();
                    p.y = slope.mul_loose(run).sub_shl(p.y, 3).carry();
                }
            }
        }
    )
}

/// `sums[i] += others[i]` for eleven products each. The y of `others` must be carried.
pub fn add_mixed<F: Field>(sums: &mut [Jacobian<F>], others: &[Affine<F>], scratch: &mut Buffer<F>) {
    let cpu = scratch.cpu();
    let (spare, _) = scratch.take(3 * BLOCK).as_chunks_mut::<3>();
    kernel!(
        cpu,
        for (ps, qs) in sums.chunks_mut(BLOCK).zip(others.chunks(BLOCK)) {
            for ((p, q), [zz, yz, _]) in ps.iter().zip(qs).zip(&mut *spare) {
                (*zz, *yz) = (p.z.square_lazy(), q.y.mul_lazy(&p.z));
            }
            for ((p, q), [h, r, _]) in ps.iter().zip(qs).zip(&mut *spare) {
                (*h, *r) = (q.x.mul_loose(h).sub(p.x).carry(), r.mul_loose(h).sub(p.y).carry());
            }
            for (p, [h, _, hh]) in ps.iter_mut().zip(&mut *spare) {
                (*hh, p.z) = (h.square_lazy(), p.z.mul(h));
            }
            for (p, [h, r, hh]) in ps.iter_mut().zip(&mut *spare) {
                *h = hh.mul_lazy(h);
                let v = p.x.mul_loose(hh);
                let x = r.square_loose().sub(*h).sub_shl(v, 1);
                (*hh, p.x) = (v.sub_lazy(x), x.carry());
            }
            for (p, [hhh, r, run]) in ps.iter_mut().zip(&*spare) {
                p.y = r.mul_loose(run).sub(p.y.mul_loose(hhh)).carry();
            }
        }
    )
}

/// Hands each point to `out` in affine form, with its index. One inversion.
pub fn normalize<F: Field>(
    points: &[Jacobian<F>],
    scratch: &mut Buffer<F>,
    mut out: impl FnMut(usize, &Affine<F>),
) -> Option<()> {
    let cpu = scratch.cpu();
    let (inverses, squares) = scratch.take(2 * points.len()).split_at_mut(points.len());
    inverses.iter_mut().zip(points).for_each(|(z, p)| *z = p.z);
    invert_all(inverses, squares)?;
    kernel!(
        cpu,
        for (square, inverse) in squares.iter_mut().zip(&*inverses) {
            *square = inverse.square();
        }
    );
    for (i, p) in points.iter().enumerate() {
        out(i, &kernel!(cpu, Affine { x: p.x.mul(&squares[i]), y: p.y.mul_lazy(&inverses[i]).mul(&squares[i]) }));
    }
    Some(())
}

/// Replaces each `a` by a^((p + 1) / 4), which is a square root if there is one.
pub fn root_candidates<F: Field>(cpu: Cpu<F>, values: &mut [F]) {
    /// Squarings, then the earlier result to multiply by. Result 0 is `a` itself.
    const CHAIN: [(usize, usize); 13] =
        [(1, 0), (1, 0), (2, 1), (5, 3), (10, 4), (2, 1), (22, 6), (44, 7), (88, 8), (44, 7), (3, 2), (23, 6), (6, 1)];
    let mut earlier = vec![F::zero(cpu); CHAIN.len() * BLOCK];
    let square = |block: &mut [F], times| {
        kernel!(
            cpu,
            for left in (0..times).rev() {
                for x in block.iter_mut() {
                    *x = if left % 2 == 1 { x.square_lazy() } else { x.square() };
                }
            }
        )
    };
    // Blocks of even size, so that no short one is left over.
    let size = values.len().div_ceil(values.len().div_ceil(BLOCK).max(1)).max(1);
    for block in values.chunks_mut(size) {
        for (step, (squarings, factor)) in CHAIN.into_iter().enumerate() {
            earlier[step * BLOCK..][..block.len()].copy_from_slice(block);
            square(block, squarings);
            block.iter_mut().zip(&earlier[factor * BLOCK..]).for_each(|(x, y)| *x = product(x, y));
        }
        square(block, 2);
    }
}

/// The points in lanes, if all are on the curve and have coordinates below the prime.
pub fn load<'a, F: Field, T>(cpu: Cpu<F>, items: &'a [T], point: impl Fn(&'a T) -> &'a Xy) -> Option<Vec<Affine<F>>> {
    let mut vectors = Vec::with_capacity(items.len().div_ceil(F::LANES));
    for group in items.chunks(F::LANES) {
        let p = kernel!(
            cpu,
            Affine {
                x: F::from_words(gather(cpu, |l| words(&point(padded(group, l))[..32]))),
                y: F::from_words(gather(cpu, |l| words(&point(padded(group, l))[32..]))),
            }
        );
        if on_curve(&p) != all_lanes::<F>() || !group.iter().all(|item| point(item).chunks(32).all(below_prime)) {
            return None;
        }
        vectors.push(p);
    }
    Some(vectors)
}

/// The point of each encoding that has one. Encodings are public, and this takes variable time.
pub fn decompress<F: Field>(cpu: Cpu<F>, encodings: &[Encoding]) -> Vec<Option<Xy>> {
    let load = |group: &[Encoding]| kernel!(cpu, F::from_words(gather(cpu, |l| words(&padded(group, l)[1..]))));
    let squares: Vec<F> = encodings.chunks(F::LANES).map(|group| y_squared(&load(group))).collect();
    let mut roots = squares.clone();
    root_candidates(cpu, &mut roots);
    let mut points = Vec::with_capacity(encodings.len());
    for ((group, root), square) in encodings.chunks(F::LANES).zip(&roots).zip(&squares) {
        let (found, ys) = (zeros(&kernel!(cpu, root.square_loose().sub(*square).carry())), scatter(root));
        points.extend(group.iter().enumerate().map(|(l, [tag, x @ ..])| {
            let y = if ys[l][0] & 1 == u64::from(tag & 1) { ys[l] } else { sub_words(PRIME, ys[l]).0 };
            (found >> l & 1 == 1 && matches!(tag, 2 | 3) && below_prime(x)).then(|| xy([words(x), y]))
        }));
    }
    points
}
