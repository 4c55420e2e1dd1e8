//! An HTTP/1.1 connection's bytes. The same requests must be found in them however they are cut.
#![no_main]

use tallow_http::Parser;

fn requests(stream: &[u8], piece_bytes: usize) -> Vec<(String, String, bool, Vec<u8>)> {
    let (mut parser, mut pieces) = (Parser::default(), stream.chunks(piece_bytes));
    let next = || {
        let request = loop {
            match parser.head().ok()? {
                Some(request) => break request,
                None => parser.extend(pieces.next()?),
            }
        };
        loop {
            assert!(parser.bytes() <= 4096.max(4 * stream.len()), "it holds {} bytes", parser.bytes());
            match parser.body(<[u8]>::to_vec).ok()? {
                Some(body) => {
                    return Some((request.head.method.to_string(), request.head.path, request.keeps_alive, body));
                }
                None => parser.extend(pieces.next()?),
            }
        }
    };
    std::iter::from_fn(next).collect()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    assert_eq!(requests(bytes, usize::MAX), requests(bytes, 1 + bytes.len() % 7));
});
