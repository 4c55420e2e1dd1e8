//! Writes a request's JSON. It only copies and hex-encodes, which is cheaper than keeping the text of every request.

use crate::batch::Batch;
use crate::coins::{Coin, Secrets, amount};
use crate::judge::Attempt;
use crate::keysets::Keysets;
use crate::tally::Kind;
use std::sync::LazyLock;
use tallow_cashu::{Backing, BlindedMessage, Point, Proof, SwapRequest};

static AMOUNTS: LazyLock<Vec<String>> =
    LazyLock::new(|| (0..64).map(|exponent| amount(exponent).to_string()).collect());

/// Appends the attempt's body to `body`, and returns the path to post it to.
pub fn render(
    batch: &Batch,
    attempt: &Attempt,
    secrets: &Secrets,
    keysets: &Keysets,
    body: &mut Vec<u8>,
) -> &'static str {
    let (payment, outputs) = (batch.input_span(attempt.step.spend), batch.output_span(attempt.step.spend));
    if attempt.step.kind == Kind::Poll {
        body.extend_from_slice(br#"{"Ys":["#);
        for y in &batch.serials[batch.polled_span(attempt.step.spend)] {
            write_point(body, "\"", y, "\",");
        }
        close_list(body, "]}");
        return "/v1/checkstate";
    }
    body.extend_from_slice(br#"{"inputs":["#);
    let locked = batch.locked(attempt.step.spend);
    let mut locks = locked.iter().flat_map(|locked| &locked.coins);
    for coins in batch.inputs[payment].chunk_by(|a, b| a.keyset == b.keyset) {
        let keyset = keysets.get(coins[0].keyset);
        for coin in coins {
            let amount = &AMOUNTS[usize::from(coin.exponent)];
            write_all(body, [r#"{"amount":"#, amount, r#","id":""#, &keyset.id_text]);
            write_point(body, r#"","C":""#, &coin.c, "\"");
            if let Some(texts) = locks.next() {
                for (name, text) in [r#","secret":"#, r#","witness":"#].into_iter().zip(texts) {
                    write_all(body, [name]);
                    serde_json::to_writer(&mut *body, text).expect("a vector takes any write");
                }
            } else {
                write_all(body, [r#","secret":""#]);
                body.extend_from_slice(&secrets.text(coin.secret));
                body.push(b'"');
            }
            write_all(body, ["},"]);
        }
    }
    close_list(body, r#"],"outputs":["#);
    let keyset = keysets.get(attempt.keyset);
    for (b, exponent) in batch.outputs[outputs.clone()].iter().zip(&batch.exponents[outputs]) {
        let amount = &AMOUNTS[usize::from(*exponent)];
        write_all(body, [r#"{"amount":"#, amount, r#","id":""#, &keyset.id_text]);
        write_point(body, r#"","B_":""#, b, r#""},"#);
    }
    close_list(body, "]");
    if let Some(sale) = locked.and_then(|locked| locked.sale) {
        write_all(body, [r#","sale":""#, const_hex::Buffer::<32>::new().format(&sale.0), "\""]);
    }
    body.push(b'}');
    "/v1/swap"
}

/// The attempt's swap, for the binary encoding.
pub fn request(batch: &Batch, attempt: &Attempt, secrets: &Secrets, keysets: &Keysets) -> SwapRequest {
    let (spend, id) = (attempt.step.spend, |keyset| keysets.get(keyset).keyset.info.id);
    let (locked, active) = (batch.locked(spend), id(attempt.keyset));
    let input = |(place, coin): (usize, &Coin)| {
        let (secret, witness) = match locked.map(|locked| locked.coins[place].clone()) {
            Some([secret, witness]) => (secret, Some(witness)),
            None => (String::from_utf8_lossy(&secrets.text(coin.secret)).into(), None),
        };
        let id = if coin.keyset == attempt.keyset { active } else { id(coin.keyset) };
        Proof { id, amount: amount(coin.exponent), secret, backing: Backing::Coin(coin.c), witness }
    };
    let output =
        |place: usize| BlindedMessage { id: active, amount: amount(batch.exponents[place]), b: batch.outputs[place] };
    SwapRequest {
        inputs: batch.inputs[batch.input_span(spend)].iter().enumerate().map(input).collect(),
        outputs: batch.output_span(spend).map(output).collect(),
        sale: locked.and_then(|locked| locked.sale).map(Into::into),
    }
}

fn write_all<const N: usize>(body: &mut Vec<u8>, parts: [&str; N]) {
    parts.iter().for_each(|part| body.extend_from_slice(part.as_bytes()));
}

fn write_point(body: &mut Vec<u8>, before: &str, point: &Point, after: &str) {
    write_all(body, [before, const_hex::Buffer::<33>::new().format(&point.0), after]);
}

/// Writes `end` over the comma that follows a list's last item.
fn close_list(body: &mut Vec<u8>, end: &str) {
    body.pop();
    body.extend_from_slice(end.as_bytes());
}
