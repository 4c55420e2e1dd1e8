//! Reads the Huffman code of HPACK (RFC 7541, section 5.2).
//!
//! The code is canonical: shorter codes come first, and codes of one length are in the order of their symbols. So the
//! lengths are all that defines it.

const BITS_MIN: usize = 5;
const BITS_MAX: usize = 30;
/// The symbol after the 256 bytes, which no string may contain. A string is padded with the first bits of its code.
const END: u16 = 256;

/// The length of each symbol's code, from appendix B.
const LENGTHS: [u8; 257] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28, 28, 28, 28, 28, 28,
    28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12,
    10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6, 15, 5, 6,
    5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22,
    22, 23, 22, 23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22, 21, 20,
    22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23,
    26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28,
    27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28,
    27, 27, 27, 27, 27, 26, 30,
];

struct Code {
    /// The symbols, in the order of their codes.
    symbols: [u16; 257],
    /// For each length, the place among the symbols of its first code,
    places: [usize; BITS_MAX + 2],
    /// and that code, in the high bits of 32.
    firsts: [u64; BITS_MAX + 2],
}

static CODE: Code = {
    let mut code = Code { symbols: [0; 257], places: [0; BITS_MAX + 2], firsts: [0; BITS_MAX + 2] };
    let (mut bits, mut place, mut next) = (BITS_MIN, 0, 0);
    while bits <= BITS_MAX {
        let mut symbol = 0;
        while symbol <= END {
            if LENGTHS[symbol as usize] as usize == bits {
                code.symbols[place] = symbol;
                (place, next) = (place + 1, next + (1 << (32 - bits)));
            }
            symbol += 1;
        }
        bits += 1;
        (code.places[bits], code.firsts[bits]) = (place, next);
    }
    assert!(next == 1 << 32, "any 32 bits begin with exactly one code");
    code
};

/// Appends the text that these bytes encode, or gives `None` if they encode none.
pub(super) fn decode(coded: &[u8], text: &mut Vec<u8>) -> Option<()> {
    // The next `count` bits are the highest of `window`.
    let (mut bytes, mut window, mut count) = (coded.iter(), 0_u64, 0);
    loop {
        while count <= 56
            && let Some(&byte) = bytes.next()
        {
            (window, count) = (window | u64::from(byte) << (56 - count), count + 8);
        }
        let (next, mut bits) = (window >> 32, BITS_MIN);
        while next >= CODE.firsts[bits + 1] {
            bits += 1;
        }
        if bits > count {
            return (count < 8 && window.leading_ones() as usize == count).then_some(());
        }
        let symbol = CODE.symbols[CODE.places[bits] + ((next - CODE.firsts[bits]) >> (32 - bits)) as usize];
        text.push(symbol.try_into().ok()?);
        (window, count) = (window << bits, count - bits);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(coded: &[u8]) -> Option<Vec<u8>> {
        let mut text = Vec::new();
        decode(coded, &mut text).map(|()| text)
    }

    #[test]
    fn the_example_of_the_specification_is_read() {
        assert_eq!(text(b"\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff").unwrap(), b"www.example.com");
        assert_eq!(text(b"").unwrap(), b"");
    }

    #[test]
    fn padding_is_at_most_seven_ones_and_the_end_is_no_symbol() {
        // The code of `a` is 00011.
        assert_eq!(text(b"\x1f").unwrap(), b"a");
        assert_eq!([&b"\x1e"[..], b"\x18", b"\x1f\xff", b"\xff\xff\xff\xff"].map(text), [None, None, None, None]);
    }
}
