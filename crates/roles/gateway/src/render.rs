//! From outcomes to responses. The bytes depend on nothing else, so every gateway gives a retry the same ones.

use crate::Response;
use crate::batches::Encoding;
use serde::Serialize;
use tallow_cashu::treasury::{Answer, Attested};
use tallow_cashu::{BlindSignature, Code, Digest, KeysetId, Point, Receipt, Spent, binary};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome};

/// Room for one signature with its proof, or for the state of a spent coin without its witness.
const ITEM_BYTES: usize = 352;
/// The state of an unspent coin is far shorter. A body that fills under half of its room is copied when that is given back.
const UNSPENT_BYTES: usize = 112;

/// Renders the outcome of `operation`. `spelling` is each Y as the client wrote it, if that was not in lower case.
pub(crate) fn outcome(operation: &Operation, outcome: Outcome, spelling: Option<&[String]>) -> Response {
    match (outcome, operation) {
        (Outcome::Refused(refusal), _) => refusal.into(),
        (Outcome::Unauthorized(detail), _) => Response::unauthorized(detail),
        (Outcome::Unknown(doubt), _) => doubt.into(),
        (Outcome::Treasury(answer), Operation::Treasury(_)) => match *answer {
            Answer::AlreadyPaid(Attested { signature }) => {
                let (code, detail) = (Code::QuotePaid.number(), "another payment has paid this request");
                Response::new(
                    400,
                    serde_json::json!({ "code": code, "detail": detail, "signature": signature }).to_string(),
                )
            }
            Answer::Refused(refusal) => Response { status: 400, ..json(&refusal, 1) },
            Answer::Recorded { signature } => {
                Response { signature: Some(signature.into()), ..Response::new(200, "{}") }
            }
            answer => json(&answer, 1),
        },
        (Outcome::Swapped(response), Operation::Swap(_) | Operation::Treasury(_)) => signatures(&response.signatures),
        (Outcome::Restored(response), Operation::Restore(_)) => json(&response, 2 * response.signatures.len()),
        (Outcome::Sales(response), Operation::Sales(_)) => json(&response, 1),
        (Outcome::Status(found), Operation::Status(request)) if found.len() == request.ys.len() => {
            states(&request.ys, &found, spelling)
        }
        _ => Doubt::Unavailable.into(),
    }
}

/// What a binary batch says of a swap that has cleared. Any other outcome is rendered as for JSON.
pub(crate) fn binary_success(outcome: &Outcome) -> Option<Response> {
    let Outcome::Swapped(response) = outcome else { return None };
    Some(Response { is_binary: true, ..Response::new(200, binary::signatures(&response.signatures)) })
}

/// The response to a batch, from those to its swaps.
pub(crate) fn batch(encoding: Encoding, responses: &[Response]) -> Response {
    let mut body = Vec::with_capacity(16 + responses.iter().map(|it| it.body.len() + 24).sum::<usize>());
    if encoding == Encoding::Binary {
        binary::write_count(responses.len(), &mut body);
        responses.iter().for_each(|response| binary::write_result(response.status, &response.body, &mut body));
        return Response { is_binary: true, ..Response::new(200, body) };
    }
    body.extend_from_slice(br#"{"results":["#);
    for (index, response) in responses.iter().enumerate() {
        body.extend((index > 0).then_some(b','));
        body.extend_from_slice(br#"{"status":"#);
        write_json(&mut body, &response.status);
        body.extend_from_slice(br#","body":"#);
        body.extend_from_slice(&response.body);
        body.push(b'}');
    }
    body.extend_from_slice(b"]}");
    Response::new(200, body)
}

/// The state of one coin (NUT-07).
#[derive(Serialize)]
pub(crate) struct State<'a, Y> {
    #[serde(rename = "Y")]
    y: Y,
    state: &'static str,
    witness: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    keyset: Option<&'a KeysetId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    spent_by: Option<&'a Digest>,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<&'a Receipt>,
}

impl<'a, Y> State<'a, Y> {
    pub(crate) fn new(y: Y, spent: Option<&'a Spent>) -> Self {
        Self {
            y,
            state: if spent.is_some() { "SPENT" } else { "UNSPENT" },
            witness: spent.and_then(|spent| spent.witness.as_deref()),
            keyset: spent.and_then(|spent| spent.keyset.as_ref()),
            spent_by: spent.and_then(|spent| spent.spent_by.as_ref()),
            receipt: spent.and_then(|spent| spent.receipt.as_deref()),
        }
    }
}

/// A 200 whose body has one field, which lists what `write` appends for each item, in about `room` bytes.
fn list<T>(name: &str, room: usize, items: impl Iterator<Item = T>, write: impl Fn(&mut Vec<u8>, T)) -> Response {
    let mut body = Vec::with_capacity(32 + room);
    ["{\"", name, "\":["].into_iter().for_each(|part| body.extend_from_slice(part.as_bytes()));
    for (index, item) in items.enumerate() {
        body.extend((index > 0).then_some(b','));
        write(&mut body, item);
    }
    body.extend_from_slice(b"]}");
    // With room to spare, it would need a second block to say how much.
    Response::new(200, body.into_boxed_slice())
}

// The two most frequent items are written by hand, since the JSON library looks for escapes in each hex digit. A test
// holds them to the library's bytes.
fn signatures(signatures: &[BlindSignature]) -> Response {
    let room = signatures.len() * ITEM_BYTES;
    list("signatures", room, signatures.iter(), |body, BlindSignature { id, amount, c, dleq }| {
        write_keyset(body, r#"{"id":""#, id);
        body.extend_from_slice(br#"","amount":"#);
        write_json(body, amount);
        write_hex(body, r#","C_":""#, &c.0);
        write_hex(body, r#"","dleq":{"e":""#, &dleq.e.0);
        write_hex(body, r#"","s":""#, &dleq.s.0);
        body.extend_from_slice(br#""}}"#);
    })
}

fn states(ys: &[Point], found: &[Option<Spent>], spelling: Option<&[String]>) -> Response {
    let spent_room = |spent: &Spent| ITEM_BYTES + spent.witness.as_ref().map_or(0, String::len);
    let room = found.iter().map(|spent| spent.as_ref().map_or(UNSPENT_BYTES, spent_room)).sum();
    list("states", room, ys.iter().zip(found).enumerate(), |body, (index, (y, spent))| match (spelling, spent) {
        (Some(spelled), _) => write_json(body, &State::new(&spelled[index], spent.as_ref())),
        (None, None) => {
            write_hex(body, r#"{"Y":""#, &y.0);
            body.extend_from_slice(br#"","state":"UNSPENT","witness":null}"#);
        }
        (None, Some(Spent { keyset: Some(keyset), spent_by: Some(spent_by), witness, receipt: None })) => {
            write_hex(body, r#"{"Y":""#, &y.0);
            body.extend_from_slice(br#"","state":"SPENT","witness":"#);
            write_witness(body, witness.as_deref());
            write_keyset(body, r#","keyset":""#, keyset);
            write_hex(body, r#"","spent_by":""#, &spent_by.0);
            body.extend_from_slice(br#""}"#);
        }
        (None, spent) => write_json(body, &State::new(y, spent.as_ref())),
    })
}

/// A witness is JSON, so it has quotes, and seldom anything else to escape. The library would look each byte up in a table.
fn write_witness(body: &mut Vec<u8>, witness: Option<&str>) {
    // Without an early exit, the compiler tests many bytes at once.
    let is_plain = |text: &&str| text.bytes().fold(true, |all, byte| all & (byte >= b' ') & (byte != b'\\'));
    let Some(text) = witness.filter(is_plain) else { return write_json(body, &witness) };
    body.push(b'"');
    let mut written = 0;
    for quote in memchr::memchr_iter(b'"', text.as_bytes()) {
        body.extend_from_slice(&text.as_bytes()[written..quote]);
        body.push(b'\\');
        written = quote;
    }
    body.extend_from_slice(&text.as_bytes()[written..]);
    body.push(b'"');
}

#[inline(always)]
fn write_keyset(body: &mut Vec<u8>, before: &str, id: &KeysetId) {
    match id {
        KeysetId::V2(id) => write_hex(body, before, &id.0),
        KeysetId::V1(id) => write_hex(body, before, &id.0),
    }
}

/// Once it is inlined both lengths are constants, and neither copy needs a call.
#[inline(always)]
fn write_hex<const N: usize>(body: &mut Vec<u8>, before: &str, bytes: &[u8; N]) {
    body.extend_from_slice(before.as_bytes());
    body.extend_from_slice(const_hex::Buffer::<N>::new().format(bytes).as_bytes());
}

fn write_json(body: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(body, value).expect("our types have only string keys, and a vector takes any write");
}

/// A 200 whose body is `value`, which holds about `items` signatures or states.
pub(crate) fn json(value: &impl Serialize, items: usize) -> Response {
    let mut body = Vec::with_capacity(32 + items * ITEM_BYTES);
    write_json(&mut body, value);
    Response::new(200, body)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;
    use tallow_cashu::{Dleq, Hex, SwapResponse};

    proptest::proptest! {
        #[test]
        fn what_is_written_by_hand_has_the_librarys_bytes(
            items: Vec<(u64, [bool; 2], u8)>,
            bytes: [[u8; 32]; 3],
            plain in r#"["a-f{}:é€𝄞\x7f]*"#,
            other in r#"["a\\\x00-\x20]*"#,
        ) {
            let [e, s, hash] = bytes.map(Hex);
            let point = |first| Hex(std::array::from_fn(|i| if i == 0 { first } else { hash.0[i - 1] }));
            let id = |is_old| if is_old { KeysetId::V1(Hex([7; 8])) } else { KeysetId::V2(point(1)) };
            let witnesses = [None, Some(plain), Some(other)];
            let (mut signed, mut ys, mut found) = (Vec::new(), Vec::new(), Vec::new());
            for (amount, [is_old, is_spent], n) in items {
                let (id, witness) = (id(is_old), witnesses[usize::from(n % 3)].clone());
                signed.push(BlindSignature { id, amount, c: point(n), dleq: Dleq { e, s } });
                ys.push(point(n));
                found.push(is_spent.then_some(Spent { keyset: Some(id), spent_by: Some(Hex([n; 32])), witness, receipt: None }));
            }
            assert_eq!(signatures(&signed), json(&SwapResponse { signatures: signed }, 1));
            let listed = Vec::from_iter(ys.iter().zip(&found).map(|(y, spent)| State::new(y, spent.as_ref())));
            assert_eq!(states(&ys, &found, None), json(&BTreeMap::from([("states", listed)]), 1));
        }
    }
}
