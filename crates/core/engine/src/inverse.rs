//! The inverse modulo p of one number, in constant time.

use crate::simd::Simd;
use crate::words::{PRIME, Words};

/// -1/p mod 2^64.
const PRIME_FACTOR: u64 = 0xd838091dd2253531;

/// 1/a modulo p as five words, by Bernstein and Yang's division steps. 590 are enough for 256 bits, and this takes 600.
///
/// Numbers are five signed limbs of 60 bits. Throughout, f = d·a and g = e·a modulo p. Each round adds at most p to the
/// size of d and e, so they stay below 11p without being reduced.
pub fn inverse(a: Words) -> [u64; 5] {
    const MASK: i64 = (1 << 60) - 1;
    let limbs = |w: Words| {
        [w[0], w[0] >> 60 | w[1] << 4, w[1] >> 56 | w[2] << 8, w[2] >> 52 | w[3] << 12, w[3] >> 48]
            .map(|l| l as i64 & MASK)
    };
    let p = limbs(PRIME);
    let wide = |a: i64, b: i64| i128::from(a).wrapping_mul(b.into());
    // (u·x + v·y + m·p) / 2^60, which must be exact.
    let combine = |u: i64, x: &[i64; 5], v: i64, y: &[i64; 5], m: i64| {
        let (mut out, mut sum) = ([0; 5], 0i128);
        for i in 0..5 {
            sum = sum.wrapping_add(wide(u, x[i])).wrapping_add(wide(v, y[i])).wrapping_add(wide(m, p[i]));
            if i > 0 {
                out[i - 1] = sum as i64 & MASK;
            }
            sum >>= 60;
        }
        out[4] = sum as i64;
        out
    };
    let (mut f, mut g, mut d, mut e, mut zeta) = (p, limbs(a), [0; 5], [1, 0, 0, 0, 0], -1i64);
    for _ in 0..10 {
        let (mut x, mut y) = (f[0], g[0]);
        // Thirty steps, with each row of the matrix packed into one word.
        let mut thirty = || {
            let (mut first, mut second) = (1i64, 1i64 << 32);
            for _ in 0..30 {
                let (positive, odd) = (((zeta >> 63) as u64).opaque() as i64, (y as u64).mask_of(0) as i64);
                let swap = positive & odd;
                let (old_y, old_second) = (y, second);
                y = y.wrapping_add((x ^ positive).wrapping_sub(positive) & odd) >> 1;
                second = second.wrapping_add((first ^ positive).wrapping_sub(positive) & odd);
                x ^= (x ^ old_y) & swap;
                first = (first ^ ((first ^ old_second) & swap)) << 1;
                zeta = (zeta ^ swap).wrapping_sub(1);
            }
            [first, second].map(|row| [i64::from(row as i32), row.wrapping_add(1 << 31) >> 32])
        };
        let (early, late) = (thirty(), thirty());
        let [[u, v], [q, r]] =
            late.map(|[a, b]| [0, 1].map(|j| a.wrapping_mul(early[0][j]).wrapping_add(b.wrapping_mul(early[1][j]))));
        let multiple = |u: i64, v: i64| {
            u.wrapping_mul(d[0]).wrapping_add(v.wrapping_mul(e[0])).wrapping_mul(PRIME_FACTOR as i64) & MASK
        };
        (f, g) = (combine(u, &f, v, &g, 0), combine(q, &f, r, &g, 0));
        (d, e) = (combine(u, &d, v, &e, multiple(u, v)), combine(q, &d, r, &e, multiple(q, r)));
    }
    // f is ±1. Take ±d + 16p.
    let (sign, mut l, mut sum) = (f[4] >> 63 | 1, [0u64; 5], 0i128);
    for i in 0..5 {
        sum = sum.wrapping_add(wide(sign, d[i])).wrapping_add(wide(16, p[i]));
        l[i] = (sum as i64 & MASK) as u64;
        sum >>= 60;
    }
    [l[0] | l[1] << 60, l[1] >> 4 | l[2] << 56, l[2] >> 8 | l[3] << 52, l[3] >> 12 | l[4] << 48, l[4] >> 16]
}
