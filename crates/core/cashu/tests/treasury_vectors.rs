//! Holds `docs/treasury-vectors.json` to the code that signs and checks a core system's calls.
//!
//! The vectors were made from the tables in `docs/treasury-api.md`, with libsecp256k1. Core systems rely on them, so a
//! failure here means that the public API has changed.

#![cfg(test)]

use serde::de::DeserializeOwned;
use serde_json::Value;
use sha2::{Digest as _, Sha256};
use tallow_cashu::treasury::{
    Acknowledgement, Call, Cancellation, Deposit, DepositPage, DepositQuery, MarkQuery, PayoutList, PayoutPage,
    PayoutQuery, Redemption, Rejection, SignedMark, challenged,
};
use tallow_cashu::{Digest, Hex, Point, side_digest};
use tallow_curve::{schnorr::SecretKey, wallet::hash_to_curve};

const VECTORS: &str = include_str!("../../../../docs/treasury-vectors.json");

fn read<T: DeserializeOwned>(value: &Value) -> T {
    serde_json::from_value(value.clone()).unwrap()
}

/// What the treasury signs in a vector's request, and then what the bank signs in its answer.
fn digests(bank: &Point, vector: &Value) -> Vec<Digest> {
    let (request, answer) = (&vector["request"], &vector["answer"]);
    let code = answer["code"].as_u64();
    let refusal = |call: Call| call.refusal_digest(code?);
    match vector["call"].as_str().unwrap() {
        "deposit" => {
            let call: Deposit = read(request);
            let answer = match code {
                None => call.answer_digest(),
                Some(20006) => Deposit::refusal_digest(&call.request, &call.payment),
                Some(_) => refusal(Call::Deposit(call.clone())).unwrap(),
            };
            vec![Deposit::digest(bank, &call.request, &call.payment), answer]
        }
        "cancel" => {
            let call: Cancellation = read(request);
            let answer = refusal(Call::Cancel(call.clone())).unwrap_or(call.answer_digest());
            vec![Cancellation::digest(bank, &call.request, call.expiry, call.again), answer]
        }
        "deposits" => {
            let DepositQuery { after, expiry, challenge, .. } = read(request);
            let page = read::<DepositPage>(answer).digest(after, expiry);
            vec![DepositQuery::digest(bank, after, expiry), challenged(page, challenge)]
        }
        list @ ("payouts" | "doubtful") => {
            let query: PayoutQuery = read(request);
            let signed = PayoutQuery::digest(bank, query.after, query.expiry);
            if let Some(refusal) = refusal(Call::Payouts(query.clone())) {
                return vec![signed, refusal];
            }
            let page: PayoutPage = read(answer);
            let (short, list) = match list {
                "payouts" => (page.fresh_digest(&query), PayoutList::Feed),
                _ => (page.doubtful_digest(&query), PayoutList::Doubtful),
            };
            let [short, full] = [short, page.full_digest(list, &query)].map(|it| challenged(it, query.challenge));
            vec![signed, short, full]
        }
        "acknowledge" => {
            let call: Acknowledgement = read(request);
            vec![Acknowledgement::digest(bank, call.through), call.answer_digest()]
        }
        "reject" => {
            let call: Rejection = read(request);
            vec![call.digest(bank), call.answer_digest(&read(&answer["request"]))]
        }
        "mark" => {
            let query: MarkQuery = read(request);
            let signed = MarkQuery::digest(bank, query.seen.as_ref());
            match answer["mark"].as_str() {
                Some(mark) => vec![signed, SignedMark::digest(mark), query.answer_digest(mark).unwrap()],
                None => vec![signed, refusal(Call::Mark(query)).unwrap()],
            }
        }
        "redeem" => {
            let Redemption { inputs, outputs, again, .. } = read(request);
            let inputs =
                side_digest(inputs.iter().map(|it| (it.id, it.amount, Hex(hash_to_curve(it.secret.as_bytes())))));
            let outputs = side_digest(outputs.iter().map(|it| (it.id, it.amount, it.b)));
            vec![Redemption::digest(bank, &Redemption::spend_id(&inputs, &outputs), again)]
        }
        other => panic!("{other} is no call"),
    }
}

#[test]
fn each_vector_has_the_digests_and_signatures_that_the_code_gives() {
    let file: Value = VECTORS.parse().unwrap();
    let [treasury, bank] = ["treasury", "bank"].map(|owner| {
        let key = SecretKey::new(&read::<Hex<32>>(&file[owner]["secret_key"]).0).unwrap();
        assert_eq!(Hex(key.public()), read(&file[owner]["pubkey"]));
        key
    });
    let vectors = file["vectors"].as_array().unwrap();
    assert!(!vectors.is_empty());
    for vector in vectors {
        let (name, signatures) = (&vector["name"], vector["signatures"].as_array().unwrap());
        let listed = Vec::from_iter(signatures.iter().map(|it| read::<Digest>(&it["digest"])));
        assert_eq!(listed, digests(&Hex(bank.public()), vector), "{name}");
        for (signature, digest) in signatures.iter().zip(listed) {
            let bytes = |field: &str| signature[field].as_str().map(|hex| const_hex::decode(hex).unwrap());
            let (at, message) = (signature["at"].as_str().unwrap(), bytes("message").unwrap());
            assert_eq!(Sha256::digest(&message)[..], digest.0, "{name}, {at}");
            if let Some(page) = bytes("page_message") {
                let challenge = read(&vector["request"]["challenge"]);
                assert_eq!(challenged(Hex(Sha256::digest(page).into()), challenge), digest, "{name}, {at}");
            }
            let key = if at.starts_with("/request/") { &treasury } else { &bank };
            assert_eq!(Hex(key.sign(&digest.0)), read(vector.pointer(at).unwrap()), "{name}, {at}");
        }
    }
}
