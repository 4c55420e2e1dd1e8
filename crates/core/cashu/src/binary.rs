//! The bodies of `POST /v1/swaps/binary`. `docs/openapi.yaml` gives their layout, which is Borsh's.
//!
//! Each swap and each result has its own length, so one that cannot be read spoils no other.

use crate::{BlindSignature, SwapRequest};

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
