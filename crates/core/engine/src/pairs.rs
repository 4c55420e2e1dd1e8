//! Exact sums s·P + e·Q of public points and scalars, whose two products share one chain of doublings.

use crate::buffer::Space;
use crate::coordinates::{Affine, Jacobian};
use crate::field::Field;
use crate::generator::coordinates;
use crate::lanes::broadcast;
use crate::points::{add_affine, add_mixed, double, lift};
use crate::scalar;
use crate::simd::Simd;
use crate::window::{BITS, DIGITS, ENTRIES, Reader, fill_tables};
use crate::words::{BETA, Words};
use std::sync::LazyLock;

/// A sum starts from the first point, since its highest digits may be zero. The second takes off what that has become.
static ENDS: LazyLock<[[Words; 2]; 2]> = LazyLock::new(|| {
    // Any large scalar will do.
    let doubled = (0..BITS * DIGITS).fold(BETA, |k, _| scalar::plus(k, k));
    [BETA, scalar::negative(doubled)].map(coordinates)
});

/// Appends the sum for each vector. Each side has its points, and a scalar for each of their lanes.
pub fn add_products<F: Field>(
    space: &mut Space<F>,
    sides: [(&[Affine<F>], &[Words]); 2],
    sums: &mut Vec<Jacobian<F>>,
) -> Option<()> {
    let (cpu, [(ps, s), (qs, e)]) = (space.cpu(), sides);
    let count = ps.len();
    // A point itself stands in for the digit zero, and the sum with it is not used.
    let tables = space.tables.take(ENTRIES * 2 * count);
    for row in [0, ENTRIES - 1] {
        tables[row * 2 * count..].iter_mut().zip(ps.iter().chain(qs)).for_each(|(entry, point)| *entry = *point);
    }
    fill_tables(tables, &mut space.terms, &mut space.scratch)?;

    let (columns, rest) = space.terms.take(3 * DIGITS * count).split_at_mut(DIGITS * count);
    let (others, alone) = rest.split_at_mut(DIGITS * count);
    // The lanes in which either digit is zero, and those in which both are.
    let mut zeros = vec![[F::V::splat(cpu, 0); 2]; DIGITS * count];
    kernel!(
        cpu,
        for g in 0..count {
            let (mut first, mut second) = (Reader::new(cpu, &s[g * F::LANES..]), Reader::new(cpu, &e[g * F::LANES..]));
            for i in (g..DIGITS * count).step_by(count) {
                let ((p, no_p), (q, no_q)) = (first.next(tables, g), second.next(tables, count + g));
                columns[i].set(&p);
                others[i].set(&q);
                alone[i].set(&Affine { x: p.x.or_if(no_p, &q.x), y: p.y.or_if(no_p, &q.y) });
                zeros[i] = [no_p.or(no_q), no_p.and(no_q)];
            }
        }
    );
    add_affine(columns, others, &mut space.scratch)?;

    let (start, [first, last]) = (sums.len(), ENDS.map(|point| broadcast::<F>(cpu, point)));
    sums.resize(start + count, lift(&first));
    let (sums, before) = (&mut sums[start..], space.sums.take(count));
    for ((column, alone), zeros) in columns.chunks_mut(count).zip(alone.chunks(count)).zip(zeros.chunks(count)).rev() {
        double(sums, BITS, &mut space.scratch);
        before.copy_from_slice(sums);
        kernel!(
            cpu,
            for g in 0..count {
                column[g].take_if(zeros[g][0], &alone[g].x, &alone[g].y)
            }
        );
        add_mixed(sums, column, &mut space.scratch);
        kernel!(
            cpu,
            for ((sum, old), &[_, both]) in sums.iter_mut().zip(&*before).zip(zeros) {
                (sum.x, sum.y, sum.z) =
                    (sum.x.or_if(both, &old.x), sum.y.or_if(both, &old.y), sum.z.or_if(both, &old.z));
            }
        );
    }
    add_mixed(sums, &vec![last; count], &mut space.scratch);
    Some(())
}
