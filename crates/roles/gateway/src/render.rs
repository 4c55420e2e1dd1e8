//! From outcomes to responses. The bytes depend on nothing else, so every gateway gives a retry the same ones.

use crate::Response;
use crate::batches::Encoding;
use serde::Serialize;
use tallow_cashu::treasury::{Answer, Attested};
use tallow_cashu::{BlindSignature, Code, Digest, KeysetId, Point, Receipt, Spent, binary};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome};

/// Room for one signature with its proof, or for the state of a spent coin.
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
            let room = found.iter().map(|spent| if spent.is_some() { ITEM_BYTES } else { UNSPENT_BYTES }).sum();
            list("states", room, request.ys.iter().zip(&found).enumerate(), |body, (index, (y, spent))| match spelling
                .map(|ys| &ys[index])
            {
                Some(spelled) => write_json(body, &State::new(spelled, spent.as_ref())),
                None => write_state(body, y, spent.as_ref()),
            })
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
    list(
        "signatures",
        signatures.len() * ITEM_BYTES,
        signatures.iter(),
        |body, BlindSignature { id, amount, c, dleq }| {
            write_hex(body, r#"{"id":""#, id.as_bytes());
            body.extend_from_slice(br#"","amount":"#);
            write_json(body, amount);
            write_hex(body, r#","C_":""#, &c.0);
            write_hex(body, r#"","dleq":{"e":""#, &dleq.e.0);
            write_hex(body, r#"","s":""#, &dleq.s.0);
            body.extend_from_slice(br#""}}"#);
        },
    )
}

fn write_state(body: &mut Vec<u8>, y: &Point, spent: Option<&Spent>) {
    match spent {
        None => {
            write_hex(body, r#"{"Y":""#, &y.0);
            body.extend_from_slice(br#"","state":"UNSPENT","witness":null}"#);
        }
        Some(Spent { keyset: Some(keyset), spent_by: Some(spent_by), witness, receipt: None }) => {
            write_hex(body, r#"{"Y":""#, &y.0);
            body.extend_from_slice(br#"","state":"SPENT","witness":"#);
            write_json(body, witness);
            write_hex(body, r#","keyset":""#, keyset.as_bytes());
            write_hex(body, r#"","spent_by":""#, &spent_by.0);
            body.extend_from_slice(br#""}"#);
        }
        spent => write_json(body, &State::new(y, spent)),
    }
}

#[inline]
fn write_hex(body: &mut Vec<u8>, before: &str, bytes: &[u8]) {
    body.extend_from_slice(before.as_bytes());
    let start = body.len();
    body.resize(start + 2 * bytes.len(), 0);
    const_hex::encode_to_slice(bytes, &mut body[start..]).expect("two digits for each byte");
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
    use tallow_cashu::{Dleq, Hex, SwapResponse};

    proptest::proptest! {
        #[test]
        fn what_is_written_by_hand_has_the_librarys_bytes(amounts: Vec<u64>, bytes: [[u8; 32]; 3], witness: Option<String>) {
            let [e, s, hash] = bytes.map(Hex);
            let point = |first| Hex(std::array::from_fn(|i| if i == 0 { first } else { hash.0[i - 1] }));
            let (id, y) = (KeysetId::V2(point(1)), point(2));
            let signed = Vec::from_iter(amounts.into_iter().map(|amount| BlindSignature { id, amount, c: y, dleq: Dleq { e, s } }));
            assert_eq!(signatures(&signed), json(&SwapResponse { signatures: signed }, 1));
            for spent in [None, Some(Spent { keyset: Some(id), spent_by: Some(e), witness, receipt: None })] {
                let mut body = Vec::new();
                write_state(&mut body, &y, spent.as_ref());
                assert_eq!(body, json(&State::new(y, spent.as_ref()), 1).body);
            }
        }
    }
}
