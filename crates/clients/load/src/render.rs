//! Writes a request's JSON. It only copies and hex-encodes, which is cheaper than keeping the text of every request.

use crate::batch::Batch;
use crate::coins::{Secrets, amount};
use crate::judge::Attempt;
use crate::keysets::Keysets;
use crate::tally::Kind;
use std::sync::LazyLock;
use tallow_cashu::Point;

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
