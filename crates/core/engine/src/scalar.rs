//! Scalars modulo the order n of the curve, and their recoding as digits. Everything here takes constant time.

use crate::simd::Simd;
use crate::words::{Words, add_row, add_words, sub_words, wide_product};

const ORDER: Words = [0xbfd25e8cd0364141, 0xbaaedce6af48a03b, 0xfffffffffffffffe, 0xffffffffffffffff];
/// 2^512 mod n.
const R_SQUARED: Words = [0x896cf21467d7d140, 0x741496c20e7cf878, 0xe697f5e45bcd07c6, 0x9d671cd581c69bc5];
/// -1/n mod 2^64.
const ORDER_FACTOR: u64 = 0x4b0dff665588b13f;
/// A cube root of one modulo n.
pub const LAMBDA: Words = [0xdf02967c1b23bd72, 0x122e22ea20816678, 0xa5261c028812645a, 0x5363ad4cc05c30e0];

/// The short vectors (a1, b1) and (a2, b2) with a + λ·b = 0 mod n, as `[[-a1, -b1], [-a2, -b2]]` modulo 2^192.
/// Of the four only a2 is even. |a1| + |a2| < 1.27·2^128 and |b1| + |b2| < 1.09·2^128.
const NEGATED_BASIS: [[[u64; 3]; 2]; 2] = [
    [[0x17936f1b6d7b14eb, 0xcf792dde582b9432, !0], [0x6f547fa90abfe4c3, 0xe4437ed6010e8828, 0]],
    [[0xa83eef7262bb3028, 0xeb35af08571d0c09, !1], [0x17936f1b6d7b14eb, 0xcf792dde582b9432, !0]],
];

/// 2^384·b2 / n and -2^384·b1 / n: the coordinates of (1, 0) in that basis, in fixed point.
const COORDINATES: [[u64; 4]; 2] = [
    [0xe893209a45dbb031, 0x3daa8a1471e8ca7f, 0xe86c90e49284eb15, 0x3086d221a7d46bcd],
    [0x1571b4ae8ac47f71, 0x221208ac9df506c6, 0x6f547fa90abfe4c4, 0xe4437ed6010e8828],
];

/// `a + over·2^256` modulo n, if that is below 2n.
#[inline(always)]
fn reduce_once(a: Words, over: bool) -> Words {
    let (less, under) = sub_words(a, ORDER);
    let keep = 0u64.wrapping_sub((under & !over).into()).opaque();
    std::array::from_fn(|i| keep.pick(a[i], less[i]))
}

#[inline(always)]
pub fn plus(a: Words, b: Words) -> Words {
    let (sum, over) = add_words(a, b);
    reduce_once(sum, over)
}

pub fn negative(a: Words) -> Words {
    reduce_once(sub_words(ORDER, a).0, false)
}

/// `a·b / 2^256` modulo n: the plain product, if one factor came from [`factor`].
#[inline]
pub fn times(a: Words, b: Words) -> Words {
    let wide = wide_product(a, b);
    let mut low = [wide[0], wide[1], wide[2], wide[3]];
    for _ in 0..4 {
        let (sum, top) = add_row(low, low[0].wrapping_mul(ORDER_FACTOR), ORDER);
        low = [sum[1], sum[2], sum[3], top];
    }
    plus(low, [wide[4], wide[5], wide[6], wide[7]])
}

/// `a·2^256` modulo n.
pub fn factor(a: Words) -> Words {
    times(a, R_SQUARED)
}

/// Odd k1 and k2 with k1 + λ·k2 = k, each in `bits` bits that stand for ±1.
#[inline]
pub fn split(k: Words, bits: usize) -> [[u64; 3]; 2] {
    let offset = 1 << (bits - 128);
    let mut halves = [[k[0], k[1], k[2].wrapping_add(offset)], [0, 0, offset]];
    for (i, parity) in [!k[0] & 1, k[0] & 1].into_iter().enumerate() {
        let product = wide_product(k, COORDINATES[i]);
        let c = [product[6] & !1 | parity, product[7]];
        for half in 0..2 {
            multiply_add(&mut halves[half], &c, &NEGATED_BASIS[i][half]);
        }
    }
    halves.map(halve)
}

/// k1 and k2 with k1 + λ·k2 = k, in two's complement. (k1, k2) is at most half of each short vector from zero.
#[inline]
pub fn shortest(k: Words) -> [[u64; 3]; 2] {
    let mut halves = [[k[0], k[1], k[2]], [0; 3]];
    for i in 0..2 {
        let product = wide_product(k, COORDINATES[i]);
        let rounded = add_words([product[5], product[6], product[7], 0], [1 << 63, 0, 0, 0]).0;
        for half in 0..2 {
            multiply_add(&mut halves[half], &rounded[1..3], &NEGATED_BASIS[i][half]);
        }
    }
    halves
}

/// Whichever of k and k + n is odd, in `bits` bits that stand for ±1.
pub fn whole(k: Words, bits: usize) -> [u64; 5] {
    let mut odd = [k[0], k[1], k[2], k[3], 1 << (bits - 256)];
    multiply_add(&mut odd, &[(!k[0] & 1).opaque()], &ORDER);
    halve(odd)
}

/// `sum += a * b`, wrapping at the width of `sum`.
#[inline(always)]
fn multiply_add<const N: usize>(sum: &mut [u64; N], a: &[u64], b: &[u64]) {
    for i in 0..a.len() {
        let mut carry = 0;
        for j in 0..N - i {
            (sum[i + j], carry) = a[i].carrying_mul_add(b.get(j).copied().unwrap_or(0), sum[i + j], carry);
        }
    }
}

fn halve<const N: usize>(words: [u64; N]) -> [u64; N] {
    std::array::from_fn(|i| words[i] >> 1 | words.get(i + 1).map_or(0, |next| next << 63))
}
