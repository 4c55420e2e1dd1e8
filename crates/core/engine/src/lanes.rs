//! Moves items between bytes and the lanes of vectors.

use crate::buffer::Wiped;
use crate::coordinates::Affine;
use crate::field::{Cpu, Field, Portable};
use crate::simd::{LANES_MAX, Simd};
use crate::words::{PRIME, Words, bytes, same, sub_words, words};
use crate::{Encoding, Scalar, Xy};

/// One number for each lane.
#[inline(always)]
pub fn gather<V: Simd, const N: usize>(cpu: V::Cpu, lane: impl Fn(usize) -> [u64; N]) -> [V; N] {
    let mut columns = [[0; LANES_MAX]; N];
    for l in 0..V::LANES {
        let words = lane(l);
        for i in 0..N {
            columns[i][l] = words[i];
        }
    }
    let mut vectors = [V::splat(cpu, 0); N];
    for i in 0..N {
        vectors[i] = V::load(cpu, &columns[i]);
    }
    vectors
}

/// Each lane's value, below p.
pub fn scatter<F: Field>(a: &F) -> [Words; LANES_MAX] {
    kernel!(a.cpu(), {
        let w = a.to_words();
        let w = [w[0].store(), w[1].store(), w[2].store(), w[3].store(), w[4].store()];
        let mut lanes = [[0; 4]; LANES_MAX];
        for l in 0..F::LANES {
            lanes[l] = Portable::canonical([w[0][l], w[1][l], w[2][l], w[3][l], w[4][l]]);
        }
        lanes
    })
}

/// One bit for each lane that is zero.
pub fn zeros<F: Field>(a: &F) -> u8 {
    let lanes = scatter(a);
    (0..F::LANES).fold(0, |flags, l| flags | u8::from(same(lanes[l], [0; 4])) << l)
}

pub fn all_lanes<F: Field>() -> u8 {
    u8::MAX >> (8 - F::LANES)
}

/// The item for a lane. The last vector is filled up with its own last item.
#[inline(always)]
pub fn padded<T>(group: &[T], lane: usize) -> &T {
    &group[lane.min(group.len() - 1)]
}

/// The items' scalars, filling whole vectors.
pub fn scalars<'a, F: Field, T>(items: &'a [T], scalar: impl Fn(&'a T) -> &'a Scalar) -> Wiped<u64, 4> {
    Wiped::new((0..items.len().next_multiple_of(F::LANES)).map(|i| words(scalar(padded(items, i)))).collect())
}

#[inline]
pub(crate) fn below_prime(number: &[u8]) -> bool {
    sub_words(words(number), PRIME).1
}

/// The point in each lane.
pub fn store<F: Field>(p: &Affine<F>) -> [Xy; LANES_MAX] {
    let (x, y, mut points) = (scatter(&p.x), scatter(&p.y), [[0; 64]; LANES_MAX]);
    (0..F::LANES).for_each(|l| points[l] = xy([x[l], y[l]]));
    points
}

/// The same point in every lane.
pub fn broadcast<F: Field>(cpu: Cpu<F>, [x, y]: [Words; 2]) -> Affine<F> {
    kernel!(cpu, Affine { x: F::constant(cpu, x), y: F::constant(cpu, y) })
}

#[inline]
pub(crate) fn xy([x, y]: [Words; 2]) -> Xy {
    let mut point = [0; 64];
    point[..32].copy_from_slice(&bytes(x));
    point[32..].copy_from_slice(&bytes(y));
    point
}

#[inline]
pub fn compress(point: &Xy) -> Encoding {
    let mut encoding = [2 | point[63] & 1; 33];
    encoding[1..].copy_from_slice(&point[..32]);
    encoding
}
