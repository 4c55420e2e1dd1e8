//! Numbers of 256 bits as four words, and the constants of the field. Everything here takes constant time.

use crate::simd::Simd;

/// Little-endian.
pub type Words = [u64; 4];

/// The prime p.
pub const PRIME: Words = [0xfffffffefffffc2f, 0xffffffffffffffff, 0xffffffffffffffff, 0xffffffffffffffff];
/// A cube root of one modulo p. (β·x, y) is λ times (x, y).
pub const BETA: Words = [0xc1396c28719501ee, 0x9cf0497512f58995, 0x6e64479eac3434e9, 0x7ae96a2b657c0710];
pub const BETA_SQUARED: Words = [0x3ec693d68e6afa40, 0x630fb68aed0a766a, 0x919bb86153cbcb16, 0x851695d49a83f8ef];
pub const GENERATOR: [Words; 2] = [
    [0x59f2815b16f81798, 0x029bfcdb2dce28d9, 0x55a06295ce870b07, 0x79be667ef9dcbbac],
    [0x9c47d08ffb10d4b8, 0xfd17b448a6855419, 0x5da4fbfc0e1108a8, 0x483ada7726a3c465],
];

#[inline(always)]
pub fn words(bytes: &[u8]) -> Words {
    let (chunks, _) = bytes.as_chunks();
    let word = u64::from_be_bytes;
    [word(chunks[3]), word(chunks[2]), word(chunks[1]), word(chunks[0])]
}

#[inline(always)]
pub fn bytes(words: Words) -> [u8; 32] {
    let mut bytes = [0; 32];
    for i in 0..4 {
        bytes[8 * i..8 * i + 8].copy_from_slice(&words[3 - i].to_be_bytes());
    }
    bytes
}

#[inline(always)]
pub fn add_carry(a: u64, b: u64, carry: bool) -> (u64, bool) {
    #[cfg(target_arch = "x86_64")]
    {
        let mut sum = 0;
        let carry = std::arch::x86_64::_addcarry_u64(carry.into(), a, b, &mut sum);
        (sum, carry != 0)
    }
    #[cfg(not(target_arch = "x86_64"))]
    a.carrying_add(b, carry)
}

#[inline(always)]
fn sub_borrow(a: u64, b: u64, borrow: bool) -> (u64, bool) {
    #[cfg(target_arch = "x86_64")]
    {
        let mut rest = 0;
        let borrow = std::arch::x86_64::_subborrow_u64(borrow.into(), a, b, &mut rest);
        (rest, borrow != 0)
    }
    #[cfg(not(target_arch = "x86_64"))]
    a.borrowing_sub(b, borrow)
}

#[inline(always)]
pub fn add_words(mut a: Words, b: Words) -> (Words, bool) {
    let mut carry = false;
    for i in 0..4 {
        (a[i], carry) = add_carry(a[i], b[i], carry);
    }
    (a, carry)
}

#[inline(always)]
pub fn sub_words(mut a: Words, b: Words) -> (Words, bool) {
    let mut borrow = false;
    for i in 0..4 {
        (a[i], borrow) = sub_borrow(a[i], b[i], borrow);
    }
    (a, borrow)
}

/// `sum + a·b`, as four words and a fifth.
#[inline(always)]
pub fn add_row(sum: Words, a: u64, b: Words) -> (Words, u64) {
    let (mut low, mut high) = ([0; 4], [0; 4]);
    for j in 0..4 {
        (low[j], high[j]) = a.carrying_mul(b[j], 0);
    }
    let (row, first) = add_words(low, [0, high[0], high[1], high[2]]);
    let top = add_carry(high[3], 0, first).0;
    let (sum, second) = add_words(sum, row);
    (sum, add_carry(top, 0, second).0)
}

#[inline(always)]
pub fn wide_product(a: Words, b: Words) -> [u64; 8] {
    let (w, top) = add_row([0; 4], a[0], b);
    let (x, top) = add_row([w[1], w[2], w[3], top], a[1], b);
    let (y, top) = add_row([x[1], x[2], x[3], top], a[2], b);
    let (z, top) = add_row([y[1], y[2], y[3], top], a[3], b);
    [w[0], x[0], y[0], z[0], z[1], z[2], z[3], top]
}

/// Whether the numbers are equal, in constant time.
#[inline(always)]
pub fn same(a: Words, b: Words) -> bool {
    (0..4).fold(0, |difference, i| difference | (a[i] ^ b[i])).opaque() == 0
}
