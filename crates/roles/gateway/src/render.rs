//! From outcomes to responses. The bytes depend on nothing else, so every gateway gives a retry the same ones.

use crate::Response;
use crate::batches::Encoding;
use serde::Serialize;
use std::io::Write;
use tallow_cashu::treasury::{Answer, Attested};
use tallow_cashu::{Code, Digest, KeysetId, Point, Receipt, Spent, binary};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome};

/// Room for one signature with its proof, or for one state.
const ITEM_BYTES: usize = 352;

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
            Answer::Recorded { signature } => {
                Response { signature: Some(signature.into()), ..Response::new(200, "{}") }
            }
            answer => json(&answer, 1),
        },
        (Outcome::Swapped(response), Operation::Swap(_) | Operation::Treasury(_)) => {
            json(&response, response.signatures.len())
        }
        (Outcome::Restored(response), Operation::Restore(_)) => json(&response, 2 * response.signatures.len()),
        (Outcome::Sales(response), Operation::Sales(_)) => json(&response, 1),
        (Outcome::Status(found), Operation::Status(request)) if found.len() == request.ys.len() => match spelling {
            Some(ys) => states(ys, &found),
            None => states::<Point>(&request.ys, &found),
        },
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
        let comma = if index > 0 { "," } else { "" };
        write!(body, r#"{comma}{{"status":{},"body":"#, response.status).expect("a vector takes any write");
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

fn states<Y: Serialize>(ys: &[Y], found: &[Option<Spent>]) -> Response {
    #[derive(Serialize)]
    struct Body<'a, Y> {
        states: Vec<State<'a, &'a Y>>,
    }

    json(&Body { states: ys.iter().zip(found).map(|(y, spent)| State::new(y, spent.as_ref())).collect() }, ys.len())
}

/// A 200 whose body is `value`, which holds about `items` signatures or states.
pub(crate) fn json(value: &impl Serialize, items: usize) -> Response {
    let mut body = Vec::with_capacity(32 + items * ITEM_BYTES);
    serde_json::to_writer(&mut body, value).expect("our types have only string keys, and a vector takes any write");
    Response::new(200, body)
}
