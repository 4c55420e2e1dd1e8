//! The bodies of `POST /v1/swaps/binary`. `docs/openapi.yaml` gives their layout, which is Borsh's.
//!
//! Each swap and each result has its own length, so one that cannot be read spoils no other.

use crate::limits::WITNESS_BYTES_MAX;
use crate::{BlindSignature, SwapRequest};
use borsh::BorshDeserialize;
use std::io::{self, Read};

/// The bytes of one signature in a result: C_, e and s.
pub const SIGNATURE_BYTES: usize = 33 + 32 + 32;

/// Appends the number of swaps or results that follow.
pub fn write_count(count: usize, body: &mut Vec<u8>) {
    body.extend_from_slice(&u32::try_from(count).expect("no body is that long").to_le_bytes());
}

/// Appends a swap.
pub fn write_swap(swap: &SwapRequest, body: &mut Vec<u8>) {
    write_count(borsh::object_length(swap).expect("counting bytes does not fail"), body);
    borsh::to_writer(body, swap).expect("a vector takes any write");
}

/// Appends a result.
pub fn write_result(status: u16, content: &[u8], body: &mut Vec<u8>) {
    body.extend_from_slice(&status.to_le_bytes());
    write_count(content.len(), body);
    body.extend_from_slice(content);
}

/// The content of a result with status 200. Keysets and amounts are those of the swap's outputs.
pub fn signatures(signatures: &[BlindSignature]) -> Vec<u8> {
    let mut content = Vec::with_capacity(signatures.len() * SIGNATURE_BYTES);
    for BlindSignature { c, dleq, .. } in signatures {
        [&c.0[..], &dleq.e.0, &dleq.s.0].into_iter().for_each(|part| content.extend_from_slice(part));
    }
    content
}

/// Reads a string as Borsh does, but makes room only as its bytes come. Borsh first clears up to 1 MiB for the length that it is told.
pub(crate) fn read_text(reader: &mut impl Read) -> io::Result<String> {
    let (length, mut bytes) = (u32::deserialize_reader(reader)? as usize, Vec::new());
    for start in (0..length).step_by(WITNESS_BYTES_MAX) {
        bytes.resize(length.min(start + WITNESS_BYTES_MAX), 0);
        reader.read_exact(&mut bytes[start..])?;
    }
    String::from_utf8(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.utf8_error()))
}

/// The same for an `Option`, whose tag is a `bool`.
pub(crate) fn read_optional_text(reader: &mut impl Read) -> io::Result<Option<String>> {
    bool::deserialize_reader(reader)?.then(|| read_text(reader)).transpose()
}

/// How many swaps or results a body says that it has.
pub fn count(body: &[u8]) -> Option<usize> {
    u32::from_le_bytes(*body.first_chunk()?).try_into().ok()
}

/// The bytes of each swap of a request, unless its lengths do not add up.
pub fn split_swaps(body: &[u8]) -> Option<Vec<&[u8]>> {
    split(body, take_content)
}

/// The status and the content of each result of a response, unless its lengths do not add up.
pub fn split_results(body: &[u8]) -> Option<Vec<(u16, &[u8])>> {
    split(body, |rest| Some((u16::from_le_bytes(rest.split_off(..2)?.try_into().ok()?), take_content(rest)?)))
}

fn split<'a, T>(mut body: &'a [u8], take: impl Fn(&mut &'a [u8]) -> Option<T>) -> Option<Vec<T>> {
    let items = (0..count(body.split_off(..4)?)?).map(|_| take(&mut body)).collect::<Option<_>>()?;
    body.is_empty().then_some(items)
}

fn take_content<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = count(rest.split_off(..4)?)?;
    rest.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Backing, BlindedMessage, Hex, KeysetId, Proof, Sale, SaleNames};

    /// Notes the largest buffer that it is asked to fill.
    struct Watched<'a>(&'a [u8], usize);

    impl Read for Watched<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.1 = self.1.max(buffer.len());
            self.0.read(buffer)
        }
    }

    /// port-9
    #[test]
    fn a_length_with_nothing_behind_it_costs_no_memory() {
        let (id, backing) = (KeysetId::V2(Hex([1; 33])), Backing::Coin(Hex([2; 33])));
        let proof = Proof { id, amount: 8, secret: "s".into(), backing, witness: Some("w".into()) };
        let bytes = borsh::to_vec(&proof).unwrap();
        for text in *b"sw" {
            let length_at = bytes.iter().position(|&byte| byte == text).unwrap() - 4;
            let junk = [&bytes[..length_at], &(1u32 << 20).to_le_bytes()].concat();
            let mut reader = Watched(&junk, 0);
            assert!(borsh::from_reader::<_, Proof>(&mut reader).is_err());
            assert!(reader.1 <= 4096, "{} bytes were cleared for it", reader.1);
        }
    }

    /// Clients depend on these bytes, so a new field of a swap needs another path.
    #[test]
    fn a_swap_has_the_published_layout() {
        let (id, backing) = (KeysetId::V2(Hex([1; 33])), Backing::Coin(Hex([2; 33])));
        let inputs = vec![Proof { id, amount: 8, secret: "s".into(), backing, witness: Some("w".into()) }];
        let sale = Some(SaleNames { first: Sale { name: Hex([4; 32]), expiry: Some(9) }, more: vec![Hex([5; 32])] });
        let mut body = Vec::new();
        write_swap(
            &SwapRequest { inputs, outputs: vec![BlindedMessage { id, amount: 8, b: Hex([3; 33]) }], sale },
            &mut body,
        );
        let (one, eight) = (&1u32.to_le_bytes()[..], &8u64.to_le_bytes()[..]);
        let input = [one, &[0], &[1; 33], eight, one, b"s", &[0], &[2; 33], &[1], one, b"w"].concat();
        let output = [one, &[0], &[1; 33], eight, &[3; 33]].concat();
        let sale = [&[1][..], &[4; 32], &[1], &9u64.to_le_bytes(), one, &[5; 32]].concat();
        assert_eq!(split_swaps(&[one, &body].concat()).unwrap(), [[input, output, sale].concat()]);
    }

    proptest::proptest! {
        #[test]
        fn results_read_back_only_from_a_whole_body(results: Vec<(u16, Vec<u8>)>, place: usize) {
            let mut body = Vec::new();
            write_count(results.len(), &mut body);
            results.iter().for_each(|(status, content)| write_result(*status, content, &mut body));
            assert!(split_results(&body).unwrap().into_iter().eq(results.iter().map(|it| (it.0, &it.1[..]))));
            assert_eq!(split_results(&body[..place % body.len()]), None);
            assert_eq!(split_results(&[&body[..], &[0]].concat()), None);
        }
    }
}
