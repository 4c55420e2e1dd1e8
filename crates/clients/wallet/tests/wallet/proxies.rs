//! What a proxy says in the bank's place is no answer to a wallet.

use tallow_cashu::limits::{BODY_BYTES_MAX, SECRET_BYTES_MAX, WITNESS_BYTES_MAX};
use tallow_cashu::{Backing, Hex, Proof, RestoreRequest, StatusRequest, SwapRequest};
use tallow_wallet::{Call, Outcome, Output, random, serial};

fn swap() -> SwapRequest {
    let id = "00".repeat(33).replacen("00", "01", 1).parse().unwrap();
    let input = Proof { id, amount: 1, secret: "s".into(), backing: Backing::Coin(serial("C")), witness: None };
    let outputs = Output::split(id, 1, random);
    SwapRequest { inputs: vec![input], ..tallow_wallet::Swap::new(Vec::new(), outputs).request() }
}

/// proxy-1
#[test]
fn only_a_swap_with_a_flaw_is_refused_as_malformed() {
    let is_refused = |edit: fn(&mut SwapRequest)| {
        let mut request = swap();
        edit(&mut request);
        matches!(Call::Swap(request).read(400, br#"{"code":10000,"detail":"Bad Request"}"#), Outcome::Refused(_))
    };
    assert!(!is_refused(|_| {}));
    assert!(!is_refused(|it| it.inputs[0].secret = "s".repeat(SECRET_BYTES_MAX)));
    assert!(is_refused(|it| it.inputs[0].secret = "s".repeat(SECRET_BYTES_MAX + 1)));
    assert!(is_refused(|it| it.inputs[0].witness = Some("w".repeat(WITNESS_BYTES_MAX + 1))));
    assert!(is_refused(|it| it.inputs[0].backing = Backing::Coin(Hex([0; 33]))));
    assert!(is_refused(|it| it.outputs[0].b = Hex([0; 33])));
    // Each of these bytes takes six in JSON.
    assert!(is_refused(|it| it.inputs = vec![Proof { secret: "\u{1}".repeat(1000), ..it.inputs[0].clone() }; 1000]));
}

/// latch-3, shop-1
#[test]
fn neither_an_empty_object_nor_code_10000_answers_a_sound_call() {
    let status = StatusRequest { ys: vec![serial("s")], keyset: None, receipts: false };
    let restore = RestoreRequest { outputs: swap().outputs };
    for call in [Call::Keysets, Call::Time, Call::Swap(swap()), Call::Status(status), Call::Restore(restore)] {
        for (status, body) in [(200, "{}"), (404, ""), (400, r#"{"code":10000,"detail":"Bad Request"}"#)] {
            assert!(matches!(call.read(status, body.as_bytes()), Outcome::Unknown(_)), "{call:?} {body}");
        }
    }
}

/// hasp-3
#[test]
fn a_query_that_is_too_long_for_the_bank_is_refused_for_good() {
    let status = StatusRequest { ys: vec![serial("s"); BODY_BYTES_MAX / 66], keyset: None, receipts: false };
    let restore = RestoreRequest { outputs: vec![swap().outputs[0]; BODY_BYTES_MAX / 132] };
    let reply = br#"{"code":10000,"detail":"the body is longer than 4194304 bytes"}"#;
    let is_refused = |call: Call| matches!(call.read(400, reply), Outcome::Refused(_));
    assert_eq!([Call::Status(status), Call::Restore(restore)].map(is_refused), [true; 2]);
}
