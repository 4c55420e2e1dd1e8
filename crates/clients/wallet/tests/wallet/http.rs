//! The test bank's side of HTTP. The library's tests use it too.

use super::bank::Bank;
use serde_json::{Value, from_slice, json};
use tallow_cashu::{Point, Spent, StatusRequest};
use tallow_wallet::{Answer, Call, Outcome};

/// The status and the body of the reply to one request.
pub fn serve(bank: &mut Bank, path: &str, body: Option<&[u8]>) -> (u16, Vec<u8>) {
    let (status, mut reply) = match path {
        "/v1/info" => (200, json!({ "pubkey": bank.key() })),
        // The wallet asks for these only to learn of limits and pauses.
        "/v1/mint/quote/treasury" | "/v1/melt/quote/treasury" => (200, json!({})),
        _ => {
            let call = call(bank, path, body.unwrap_or_default());
            match bank.answer(&call) {
                Outcome::Cleared(answer) => (200, reply(&call, answer)),
                Outcome::Refused(refusal) => (400, json!(refusal)),
                Outcome::Unknown(detail) => (503, json!({ "detail": detail, "reason": "archived" })),
            }
        }
    };
    reply["bank"] = json!(bank.key());
    (status, reply.to_string().into_bytes())
}

fn call(bank: &mut Bank, path: &str, body: &[u8]) -> Call {
    let last = path.rsplit('/').next().unwrap();
    match path {
        "/v1/keysets" => Call::Keysets,
        "/v1/time" => Call::Time,
        "/v1/swap" => Call::Swap(from_slice(body).unwrap()),
        "/v1/checkstate" => Call::Status(from_slice(body).unwrap()),
        "/v1/restore" => Call::Restore(from_slice(body).unwrap()),
        "/v1/sales" => Call::Sales(from_slice(body).unwrap()),
        "/v1/melt/refund/treasury" => Call::Refund(from_slice(body).unwrap()),
        "/v1/melt/treasury" => Call::Melt(from_slice(body).unwrap()),
        "/v1/mint/treasury" => Call::Mint(from_slice(body).unwrap()),
        _ if path.starts_with("/v1/mint/quote/") => Call::MintQuote(last.parse().unwrap()),
        _ if path.starts_with("/v1/melt/quote/") => Call::MeltQuote(last.parse().unwrap()),
        _ => {
            let Outcome::Cleared(Answer::Keysets(listed)) = bank.answer(&Call::Keysets) else { unreachable!() };
            Call::Keys(listed.into_iter().find(|it| it.id.to_string() == last).expect(path))
        }
    }
}

fn reply(call: &Call, answer: Answer) -> Value {
    let state = |(y, spent): (&Point, Option<Spent>)| {
        let mut entry = json!(spent.clone().unwrap_or_default());
        (entry["Y"], entry["state"]) = (json!(y), json!(if spent.is_some() { "SPENT" } else { "UNSPENT" }));
        entry
    };
    match (call, answer) {
        (_, Answer::Keysets(keysets)) => json!({ "generation": keysets[0].generation, "keysets": keysets }),
        (_, Answer::Keys(keyset)) => json!({ "keysets": [{ "id": keyset.info.id, "keys": keyset.keys }] }),
        (_, Answer::Time(time)) => json!({ "time": time, "current": true }),
        (_, Answer::Swap(reply)) => json!(reply),
        (_, Answer::Restore(reply)) => json!(reply),
        (_, Answer::MeltQuote(reply)) => json!(reply),
        (_, Answer::MintQuote(reply)) => json!(reply),
        (_, Answer::Sales(states)) => json!({ "states": states }),
        (Call::Status(StatusRequest { ys, .. }), Answer::Status(states)) => {
            json!({ "states": Vec::from_iter(ys.iter().zip(states).map(state)) })
        }
        (_, answer) => panic!("no test needs {answer:?}"),
    }
}
