//! Spending conditions, through the calls that the bank and wallets make.

use std::sync::LazyLock;

use proptest::prelude::*;
use secp256k1::schnorr::sign_with_aux_rand;
use serde_json::json;
use sha2::{Digest as _, Sha256};
use tallow_cashu::limits::{ARRAY_ITEMS_MAX, SECRET_BYTES_MAX};
use tallow_cashu::lock::{self, Condition, Error, Path, Signers, Spend, Verdict, Witness, secret_digest};
use tallow_cashu::{Backing, BlindedMessage, Digest, Hex, KeysetId, Point, Proof};
use tallow_curve::schnorr::SecretKey;

use Verdict::{NotYet, Refused, Unlocked};

const PREIMAGE: Hex<32> = Hex([0x5a; 32]);

static KEYS: LazyLock<Vec<SecretKey>> = LazyLock::new(|| (1..=8).filter_map(|n| SecretKey::new(&[n; 32])).collect());

fn public(key: usize) -> Point {
    Hex(KEYS[key].public())
}

fn hash() -> Digest {
    Hex(Sha256::digest(PREIMAGE.0).into())
}

fn keyset() -> KeysetId {
    serde_json::from_value(json!("01".repeat(33))).expect("a keyset id")
}

fn coin(secret: impl Into<String>) -> Proof {
    Proof { id: keyset(), amount: 1, secret: secret.into(), backing: Backing::Coin(public(7)), witness: None }
}

fn outputs() -> Vec<BlindedMessage> {
    [(8, 5), (16, 6)].map(|(amount, key)| BlindedMessage { id: keyset(), amount, b: public(key) }).to_vec()
}

fn secret(kind: &str, data: impl ToString, tags: serde_json::Value) -> String {
    json!([kind, { "nonce": "n", "data": data.to_string(), "tags": tags }]).to_string()
}

fn p2pk(tags: serde_json::Value) -> String {
    secret("P2PK", public(0), tags)
}

fn witness(digest: &Digest, signers: &[usize], preimage: Option<Hex<32>>) -> Witness {
    Witness::new(digest, &signers.iter().map(|&key| &KEYS[key]).collect::<Vec<_>>(), preimage)
}

fn signed(secret: &str, signers: &[usize], preimage: Option<Hex<32>>) -> Proof {
    Proof { witness: Some(witness(&secret_digest(secret), signers, preimage).to_json()), ..coin(secret) }
}

fn swap(inputs: &[Proof], now: u64) -> Verdict {
    lock::check(&Spend { inputs, outputs: &outputs(), quote: None }, now)
}

/// The verdict at second 100 on one coin that `signers` signed.
fn verdict(secret: &str, signers: &[usize]) -> Verdict {
    swap(&[signed(secret, signers, None)], 100)
}

#[test]
fn a_plain_coin_keeps_a_mark_and_nothing_like_one() {
    let mark = Witness { preimage: Some(PREIMAGE), signatures: vec![Hex([7; 64])] };
    let unlike =
        [Witness { preimage: None, ..mark.clone() }, Witness { signatures: vec![Hex([7; 64]); 2], ..mark.clone() }];
    let texts = [mark.to_json(), mark.to_json() + " "].into_iter().chain(unlike.map(|it| it.to_json()));
    let is_kept = |text| lock::witness_to_record(&[Proof { witness: Some(text), ..coin("plain") }], 0).is_some();
    assert_eq!(texts.map(is_kept).collect::<Vec<_>>(), [true, false, false, false]);
}

#[test]
fn a_plain_secret_needs_nothing_and_keeps_no_witness() {
    let (other_kind, brackets) = (secret("OTHER", public(0), json!([])), "[".repeat(1000));
    let arrays = ["[]", "[1, 2]", " [P2", r"[\u00", r"[\ué\ud800é", &other_kind, &brackets];
    for secret in ["", "407915bc212be61a", "P2PK", "{\"kind\":[\"P2PK\"]}"].into_iter().chain(arrays) {
        let inputs = [Proof { witness: Some("junk".into()), ..coin(secret) }];
        assert_eq!(swap(&inputs, 0), Unlocked);
        assert_eq!(lock::witness_to_record(&inputs, 0), None);
        assert_eq!(Condition::parse(secret), Ok(None));
    }
}

#[test]
fn a_key_lock_needs_that_key_on_that_secret() {
    let secret = p2pk(json!([["memo", "a"], ["memo", "b"], ["pubkeys"]]));
    assert_eq!(verdict(&secret, &[0]), Unlocked);
    assert_eq!(verdict(&secret, &[1]), Refused(Error::NotMet));
    assert_eq!(swap(&[coin(&secret)], u64::MAX), Refused(Error::NotMet));
    assert_eq!(swap(&[Proof { secret: p2pk(json!([])), ..signed(&secret, &[0], None) }], 0), Refused(Error::NotMet));
}

#[test]
fn the_spellings_of_stock_wallets_are_understood() {
    let key = public(0);
    for secret in [
        format!(r#"["P2PK", {{"data": "{key}", "nonce": "n"}}]"#),
        format!(r#"["P2PK",{{"nonce":"n","data":"{key}","tags":null}}]"#),
        format!(
            r#" ["P2PK",{{"nonce":"n","data":"{}","tags":[["sigflag","SIG_INPUTS"]]}}]"#,
            key.to_string().to_uppercase()
        ),
    ] {
        let signature = witness(&secret_digest(&secret), &[0], None).signatures[0];
        let witness = json!({ "preimage": null, "signatures": ["junk", Hex([1; 64]), signature] }).to_string();
        assert_eq!(swap(&[Proof { witness: Some(witness), ..coin(secret) }], 0), Unlocked);
    }
}

#[test]
fn keys_are_counted_and_not_signatures() {
    let secret = p2pk(json!([["pubkeys", public(1), public(2)], ["n_sigs", "2"]]));
    assert_eq!(verdict(&secret, &[2, 0]), Unlocked);
    assert_eq!(verdict(&secret, &[1, 1]), Refused(Error::NotMet));
    assert_eq!(verdict(&secret, &[1, 3]), Refused(Error::NotMet));

    // One key can make any number of different signatures.
    let (digest, pair) = (secret_digest(&secret), secp256k1::Keypair::from_secret_bytes([1; 32]).unwrap());
    let signatures = [1, 2].map(|aux| Hex(sign_with_aux_rand(&digest.0, &pair, &[aux; 32]).to_byte_array()));
    let mut twice = Witness { preimage: None, signatures: signatures.to_vec() };
    assert_eq!(swap(&[Proof { witness: Some(twice.to_json()), ..coin(&secret) }], 0), Refused(Error::NotMet));
    twice.signatures.push(Hex(KEYS[1].sign(&digest.0)));
    assert_eq!(swap(&[Proof { witness: Some(twice.to_json()), ..coin(&secret) }], 0), Unlocked);
}

#[test]
fn the_refund_opens_after_the_locktime_and_the_payee_keeps_its_path() {
    let secret = p2pk(json!([["locktime", "100"], ["refund", public(1)]]));
    assert_eq!(verdict(&secret, &[1]), NotYet { from: 101 });
    assert_eq!(swap(&[signed(&secret, &[1], None)], 101), Unlocked);
    assert_eq!(swap(&[signed(&secret, &[0], None)], 101), Unlocked);
    assert_eq!(verdict(&secret, &[2]), Refused(Error::NotMet));
}

#[test]
fn without_refund_keys_anyone_may_spend_after_the_locktime() {
    assert_eq!(swap(&[coin(p2pk(json!([["locktime", "100"]])))], 100), NotYet { from: 101 });
    assert_eq!(swap(&[coin(p2pk(json!([["locktime", "99"]])))], 100), Unlocked);
}

/// api-9.
#[test]
fn a_witness_that_cannot_be_read_is_only_a_wrong_one() {
    let open = p2pk(json!([["locktime", "1000"]]));
    let refundable = p2pk(json!([["locktime", "1000"], ["refund", public(2)]]));
    for text in ["x", "null", r#"{"signatures":"x"}"#] {
        let input = |secret: &str| [Proof { witness: Some(text.into()), ..coin(secret) }];
        assert_eq!(swap(&input(&open), 1001), Unlocked);
        assert_eq!(lock::witness_to_record(&input(&open), 0), None);
        assert_eq!(swap(&input(&refundable), 1001), Refused(Error::UnreadableWitness));

        let attempts = lock::attempts(&Spend { inputs: &input(&open), outputs: &[], quote: None }).unwrap();
        let verdicts = [0, 900].map(|now| attempts[0].judge(now, &|claim| claim.holds()));
        assert_eq!(verdicts, [NotYet { from: 1001 }; 2]);
    }
}

#[test]
fn an_invalid_locktime_or_an_empty_refund_leaves_only_the_payee() {
    let times = ["-1", "+1", " 1", "1.0", "1e1", "soon", "9007199254740992", "18446744073709551616"];
    let others = [json!([["locktime"]]), json!([["locktime", "1", "2"]]), json!([["locktime", "1"], ["refund"]])];
    for tags in times.map(|time| json!([["locktime", time]])).into_iter().chain(others) {
        let secret = p2pk(tags);
        assert_eq!(swap(&[coin(&secret)], u64::MAX), Refused(Error::NotMet), "{secret}");
        assert_eq!(verdict(&secret, &[0]), Unlocked, "{secret}");
    }
}

#[test]
fn a_malformed_condition_is_refused_whatever_the_witness() {
    let (key, other) = (public(0), public(1));
    let mut twin = key;
    twin.0[0] ^= 1;
    let mut untagged = key;
    untagged.0[0] = 4;
    let off_curve = format!("02{}", "00".repeat(32));
    let bad_tags = [
        json!([[]]),
        json!([["locktime", 1]]),
        json!([["locktime", ""]]),
        json!([["locktime", "1"], ["locktime", "1"]]),
        json!([["pubkeys", other], ["pubkeys", other]]),
        json!([["pubkeys", twin]]),
        json!([["pubkeys", key.to_string().to_uppercase()]]),
        json!([["pubkeys", off_curve]]),
        json!([["refund", key, twin]]),
        json!([["refund", "me"]]),
        json!([["n_sigs", "0"]]),
        json!([["n_sigs", "2"]]),
        json!([["n_sigs", "+1"]]),
        json!([["n_sigs"]]),
        json!([["n_sigs_refund", "1"]]),
        json!([["refund", other], ["n_sigs_refund", "2"]]),
        json!([["sigflag", "sig_all"]]),
        json!([["sigflag", "SIG_INPUTS", "SIG_ALL"]]),
    ];
    let good = p2pk(json!([]));
    let bad_shapes = [
        format!(r#"["P2PK",{{"data":"{key}"}}]"#),
        format!(r#"["P2PK",["n","{key}",[]]]"#),
        format!(r#"["P2PK",{{"nonce":"n","data":"{other}","data":"{key}"}}]"#),
        format!(r#"["P2PK",{{"nonce":"n","data":"{key}"}},1]"#),
        format!("{good}x"),
        format!("\u{feff}{good}"),
        good[..good.len() - 1].to_owned(),
        secret("p2pk", key, json!([])),
        secret("P2PK", untagged, json!([])),
        secret("P2PK", &key.to_string()[2..], json!([])),
        secret("HTLC", key, json!([["locktime", "1"]])),
        secret("HTLC", hash(), json!([["n_sigs", "1"]])),
        secret("hTlC", hash(), json!([])),
        secret("P2PK2", key, json!([])),
        secret("OTHER", key, json!([["kind", "P2PK"]])),
        good.replace("P2PK", r"\u0070\u0032p\u004B"),
        format!(" \n{}", &good[..good.len() - 1]).replace("P2PK", r"P2\u0050K"),
        "[".repeat(1000) + "HTLC",
    ];
    for secret in bad_tags.map(p2pk).into_iter().chain(bad_shapes) {
        let verdict = swap(&[signed(&secret, &[0, 1], Some(PREIMAGE))], u64::MAX);
        assert!(matches!(verdict, Refused(Error::Malformed(_))), "{secret}: {verdict:?}");
        assert!(Condition::parse(&secret).is_err(), "{secret}");
    }
}

#[test]
fn a_kind_with_escaped_letters_is_the_same_lock() {
    let secret = p2pk(json!([])).replace("P2PK", r"\u00502P\u004b");
    assert_eq!([verdict(&secret, &[0]), verdict(&secret, &[1])], [Unlocked, Refused(Error::NotMet)]);
}

/// steady-2
#[test]
fn a_wrong_witness_is_refused_only_if_no_time_would_let_it_in() {
    let judge = |coin: &Proof, log_time| {
        let spend = Spend { inputs: std::slice::from_ref(coin), outputs: &[], quote: None };
        lock::attempts(&spend).unwrap()[0].judge(log_time, &tallow_curve::schnorr::Claim::holds)
    };
    let (early, refused) = (NotYet { from: 1001 }, Refused(Error::NotMet));
    let open_to_all = p2pk(json!([["locktime", "1000"]]));
    let showing = |witness: &str| Proof { witness: Some(witness.into()), ..coin(&open_to_all) };
    let wrong_preimage = signed(&secret("HTLC", hash(), json!([["locktime", "1000"]])), &[], Some(hash()));
    for wrong in [signed(&open_to_all, &[1], None), showing(r#"{"signatures":["junk"]}"#), wrong_preimage] {
        assert_eq!([0, 399, 1000, 1001].map(|time| judge(&wrong, time)), [early, early, early, Unlocked]);
    }
    let refund = signed(&p2pk(json!([["locktime", "1000"], ["refund", public(1)]])), &[1], None);
    for waiting in [coin(&open_to_all), showing(""), showing(r#"{"signatures":[],"preimage":""}"#), refund] {
        assert_eq!(judge(&waiting, 0), early);
    }
    assert_eq!(judge(&signed(&open_to_all, &[0], None), 0), Unlocked);
    for shut in [p2pk(json!([])), p2pk(json!([["locktime", "1000"], ["refund", public(1)]]))] {
        assert_eq!([0, 1001].map(|time| judge(&signed(&shut, &[2], None), time)), [refused; 2]);
    }
}

#[test]
fn a_hash_lock_needs_the_preimage_and_any_listed_keys() {
    let spend =
        |tags, signers: &[usize], preimage| swap(&[signed(&secret("HTLC", hash(), tags), signers, preimage)], 9);
    assert_eq!(spend(json!([]), &[], Some(PREIMAGE)), Unlocked);
    assert_eq!(spend(json!([]), &[], Some(hash())), Refused(Error::NotMet));

    let tags = || json!([["pubkeys", public(0)], ["locktime", "8"], ["refund", public(1)]]);
    assert_eq!(spend(tags(), &[0], Some(PREIMAGE)), Unlocked);
    assert_eq!(spend(tags(), &[0], None), Refused(Error::NotMet));
    assert_eq!(spend(tags(), &[], Some(PREIMAGE)), Refused(Error::NotMet));
    assert_eq!(spend(tags(), &[1], Some(Hex([0; 32]))), Unlocked);
}

/// A payer could shut the preimage's path with this tag, and keep its refund (ledger-4).
#[test]
fn an_empty_pubkeys_tag_leaves_a_hash_lock_to_its_preimage() {
    let secret = secret("HTLC", hash(), json!([["pubkeys"], ["locktime", "9"], ["refund", public(1)]]));
    let verdicts = [Some(PREIMAGE), Some(hash()), None].map(|preimage| swap(&[signed(&secret, &[], preimage)], 0));
    assert_eq!(verdicts, [Unlocked, Refused(Error::NotMet), Refused(Error::NotMet)]);
}

/// A coin whose lock names another keyset than its own.
fn moved(condition: &Condition) -> Proof {
    let named = KeysetId::V2(Hex([9; 33]));
    coin(condition.to_secret(&lock::bind_nonce([3; 32], &named, 1)).expect("a valid condition"))
}

/// The verdicts, long after any locktime, when these keys sign as stock wallets do, and when they sign for a moved coin.
fn moved_verdicts(coin: &Proof, signers: &[usize], preimage: Option<Hex<32>>) -> [Verdict; 2] {
    let is_sig_all = coin.secret.contains("SIG_ALL");
    let all = Spend { inputs: std::slice::from_ref(coin), outputs: &outputs(), quote: None }.digest();
    let usual = if is_sig_all { all } else { secret_digest(&coin.secret) };
    let other = Sha256::new_with_prefix("Tallow_MovedLock_v1").chain_update(coin.id.as_bytes()).chain_update(usual.0);
    [usual, Hex(other.finalize().into())].map(|digest| {
        swap(&[Proof { witness: Some(witness(&digest, signers, preimage).to_json()), ..coin.clone() }], u64::MAX)
    })
}

/// A payer could name another keyset, so that its payee's wallet signs the wrong message, and take the refund (ledger-3).
#[test]
fn a_moved_coin_that_the_payees_usual_witness_does_not_open_has_no_refund() {
    for payee in [Condition::to_key(public(0)), Condition::to_hash(hash(), Signers::one(public(0)))] {
        for refund in [Signers::one(public(1)), Signers::anyone()] {
            let coin = moved(&Condition { locktime: Some(9), refund, ..payee.clone() });
            let opened = |signers| moved_verdicts(&coin, signers, Some(PREIMAGE)).map(|it| it == Unlocked);
            assert_eq!([opened(&[1]), opened(&[])], [[false; 2]; 2], "the payer took the coin back");
            assert_eq!(moved_verdicts(&coin, &[0], Some(PREIMAGE)), [Refused(Error::Moved), Unlocked]);
        }
    }
}

#[test]
fn a_moved_coin_that_the_payees_usual_witness_opens_keeps_its_refund() {
    let keyless = moved(&Condition::to_hash(hash(), Signers::anyone()).with_refund(9, public(1)));
    assert_eq!(moved_verdicts(&keyless, &[], Some(PREIMAGE)), [Unlocked; 2]);
    assert_eq!(moved_verdicts(&keyless, &[1], None).map(|it| it == Unlocked), [false, true]);

    let sig_all = moved(&Condition { sig_all: true, ..Condition::to_key(public(0)).with_refund(9, public(1)) });
    for signer in [0, 1] {
        assert_eq!(moved_verdicts(&sig_all, &[signer], None), [Unlocked, Refused(Error::NotMet)]);
    }
}

#[test]
fn a_preimage_must_be_where_the_payer_will_look_for_it() {
    for witness in [
        format!(r#"["{PREIMAGE}",[]]"#),
        format!(r#"{{"preimage":"{PREIMAGE}","preimage":"{PREIMAGE}"}}"#),
        format!(r#"{{"preimage":"{PREIMAGE}"}}{}"#, " ".repeat(2000)),
    ] {
        let input = Proof { witness: Some(witness), ..coin(secret("HTLC", hash(), json!([]))) };
        assert_eq!(swap(&[input], 0), Refused(Error::UnreadableWitness));
    }
}

#[test]
fn a_spend_waits_for_its_latest_lock_and_one_refusal_refuses_it() {
    let until = |time: &str| coin(p2pk(json!([["locktime", time]])));
    assert_eq!(swap(&[until("300"), coin("plain"), until("200")], 250), NotYet { from: 301 });
    assert_eq!(swap(&[until("300"), until("never")], 250), Refused(Error::NotMet));
}

fn sig_all_coins(condition: Condition) -> Vec<Proof> {
    let condition = Condition { sig_all: true, ..condition };
    [1, 2].map(|nonce| coin(condition.to_secret(&[nonce; 32]).expect("a valid condition"))).to_vec()
}

#[test]
fn the_sig_all_message_is_inputs_then_outputs_then_quote() {
    let inputs = [coin("first"), coin("second")];
    let (c, b5, b6) = (public(7), public(5), public(6));
    for quote in [None, Some("quote-id")] {
        let message = format!("first{c}second{c}8{b5}16{b6}{}", quote.unwrap_or(""));
        assert_eq!(Spend { inputs: &inputs, outputs: &outputs(), quote }.digest(), secret_digest(&message));
    }
}

#[test]
fn sig_all_binds_every_input_output_and_the_quote() {
    let (mut inputs, outputs, quote) = (sig_all_coins(Condition::to_key(public(0))), outputs(), Some("q"));
    lock::sign(&mut inputs, &outputs, quote, &[&KEYS[0]], None).expect("a sound lock");
    assert_eq!(inputs[1].witness, None);
    let spend = Spend { inputs: &inputs, outputs: &outputs, quote };
    assert_eq!(lock::check(&spend, 0), Unlocked);
    for changed in [
        Spend { quote: None, ..spend },
        Spend { quote: Some("r"), ..spend },
        Spend { inputs: &inputs[..1], ..spend },
        Spend { inputs: &[inputs[1].clone(), inputs[0].clone()], ..spend },
        Spend { outputs: &[outputs[1], outputs[0]], ..spend },
        Spend { outputs: &[outputs[0], BlindedMessage { amount: 32, ..outputs[1] }], ..spend },
        Spend { inputs: &[signed(&inputs[0].secret, &[0], None)], ..spend },
    ] {
        assert_eq!(lock::check(&changed, 0), Refused(Error::NotMet));
    }
}

#[test]
fn sig_all_inputs_must_be_alike() {
    let own = sig_all_coins(Condition::to_key(public(0))).remove(0);
    for other in [coin("plain"), coin(p2pk(json!([]))), sig_all_coins(Condition::to_key(public(1))).remove(0)] {
        for mut inputs in [[own.clone(), other.clone()], [other.clone(), own.clone()]] {
            let digest = Spend { inputs: &inputs, outputs: &outputs(), quote: None }.digest();
            inputs.iter_mut().for_each(|input| input.witness = Some(witness(&digest, &[0, 1], None).to_json()));
            assert_eq!(swap(&inputs, 0), Refused(Error::MixedSigAll));
        }
    }
}

#[test]
fn every_coin_of_a_sig_all_spend_shows_the_preimage() {
    let mut inputs = sig_all_coins(Condition::to_hash(hash(), Signers::one(public(0))));
    lock::sign(&mut inputs, &outputs(), None, &[&KEYS[0]], Some(PREIMAGE)).unwrap();
    inputs[1].witness = Some("{}".into());
    assert_eq!(swap(&inputs, 0), Unlocked);
    assert_eq!(Witness::parse(lock::witness_to_record(&inputs, 1)).unwrap().preimage, Some(PREIMAGE));
}

/// api-9
#[test]
fn a_full_request_of_coins_that_are_locked_two_of_three_passes() {
    let coin = signed(&p2pk(json!([["pubkeys", public(1), public(2)], ["n_sigs", "2"]])), &[0, 1], None);
    assert_eq!(swap(std::slice::from_ref(&coin), 0), Unlocked);
    assert_eq!(swap(&vec![coin; ARRAY_ITEMS_MAX], 0), Unlocked, "good witnesses were refused");
}

/// So many coins that are locked 3 of 5 have over 4,096 pairs of a key and a signature, which was once the limit.
const MANY: usize = 274;

fn three_of_five() -> String {
    p2pk(json!([["pubkeys", public(1), public(2), public(3), public(4)], ["n_sigs", "3"]]))
}

/// api-9
#[test]
fn one_wrong_witness_among_many_large_locks_is_refused() {
    let two_of_three = signed(&p2pk(json!([["pubkeys", public(1), public(2)], ["n_sigs", "2"]])), &[2, 0], None);
    let mut inputs = vec![coin(three_of_five()); MANY];
    lock::sign(&mut inputs, &outputs(), None, &[&KEYS[4], &KEYS[0], &KEYS[2]], None).unwrap();
    inputs.push(two_of_three);
    assert_eq!(swap(&inputs, 0), Unlocked);
    for signers in [[0, 0, 0], [0, 2, 2], [0, 2, 5]] {
        inputs[0] = signed(&three_of_five(), &signers, None);
        assert_eq!(swap(&inputs, 0), Refused(Error::NotMet), "{signers:?}");
    }
    let refunds = [json!(["locktime", "9"]), json!(["refund", public(5), public(6)]), json!(["n_sigs_refund", "2"])];
    let tags = [vec![json!(["pubkeys", public(1), public(2), public(3), public(4), public(7)])], refunds.to_vec()];
    inputs[0] = signed(&p2pk(json!(tags.concat())), &[5, 6], None);
    assert_eq!([9, 10].map(|now| swap(&inputs, now)), [NotYet { from: 10 }, Unlocked]);
}

/// latch-1
#[test]
fn a_large_refund_opens_though_its_keys_are_payees_in_another_order() {
    let payee = json!(["pubkeys", public(1), public(2), public(3), public(4)]);
    let refund = json!(["refund", public(3), public(1)]);
    let tags = json!([payee, ["n_sigs", "4"], ["locktime", "9"], refund, ["n_sigs_refund", "2"]]);
    let mut inputs = vec![coin(p2pk(tags)); MANY];
    lock::sign(&mut inputs, &outputs(), None, &[&KEYS[0], &KEYS[1], &KEYS[3]], None).unwrap();
    assert_eq!(swap(&inputs, 10), Unlocked);
}

/// latch-2
#[test]
fn a_payee_with_unsorted_signatures_is_never_told_to_wait_until_anyone_can_spend() {
    let lapsing =
        p2pk(json!([["pubkeys", public(1), public(2), public(3), public(4)], ["n_sigs", "3"], ["locktime", "9"]]));
    let verdicts = |signers: &[usize]| {
        let inputs = vec![signed(&lapsing, signers, None); ARRAY_ITEMS_MAX];
        [9, 10].map(|now| swap(&inputs, now))
    };
    assert_eq!(verdicts(&[4, 2, 0]), [Unlocked; 2]);
    assert_eq!(verdicts(&[0, 2, 4]), [Unlocked; 2]);
    assert_eq!(verdicts(&[]), [NotYet { from: 10 }, Unlocked]);
}

/// api-9
#[test]
fn a_large_request_of_large_locks_passes_with_its_signatures_in_any_order() {
    let coin = signed(&three_of_five(), &[4, 2, 0], None);
    assert_eq!(swap(std::slice::from_ref(&coin), 0), Unlocked);
    assert_eq!(swap(&vec![coin; MANY], 0), Unlocked, "good witnesses were refused");
}

#[test]
fn no_lock_calls_for_more_checks_than_it_declares_or_than_98() {
    let keys: Vec<Point> = (1..=16).map(|n| Hex(SecretKey::new(&[n; 32]).unwrap().public())).collect();
    let lock = |count: usize| {
        let tag: Vec<_> = ["pubkeys".into()].into_iter().chain(keys[1..count].iter().map(Point::to_string)).collect();
        p2pk(json!([tag]))
    };
    assert_eq!(verdict(&lock(15), &[0]), Refused(Error::SecretTooLong));
    let inputs = vec![signed(&lock(14), &[0; 7], None); 100];
    for attempt in lock::attempts(&Spend { inputs: &inputs, outputs: &[], quote: None }).unwrap() {
        let checks = std::cell::Cell::new(0);
        assert!(attempt.opens_at(&|_| checks.replace(checks.get() + 1) == usize::MAX).is_err());
        assert_eq!([checks.get(), attempt.claims().count(), attempt.work()], [98; 3]);
    }
}

#[test]
fn a_full_request_passes_with_or_without_spare_signatures() {
    let ordinary = signed(&p2pk(json!([["locktime", "1"], ["refund", public(1)]])), &[0], None);
    assert_eq!(swap(&vec![ordinary; ARRAY_ITEMS_MAX], 0), Unlocked);
    let costly = signed(&p2pk(json!([["pubkeys", public(1), public(2), public(3)]])), &[4, 2, 1, 0], None);
    assert_eq!(swap(&vec![costly; ARRAY_ITEMS_MAX], 0), Unlocked);
}

#[test]
fn evidence_names_the_path_and_does_not_guess() {
    let (condition, digest) = (Condition::to_key(public(0)).with_refund(5, public(1)), hash());
    let path = |condition: &Condition, signers| condition.evidence(&digest, &witness(&digest, signers, None)).path();
    assert_eq!(path(&condition, &[0]), Some(Path::Payee));
    assert_eq!(path(&condition, &[1]), Some(Path::Refund));
    assert_eq!(path(&condition, &[0, 1]), None);
    assert_eq!(path(&condition, &[2]), None);
    let lapsing = Condition { refund: Signers::anyone(), ..condition };
    assert_eq!(path(&lapsing, &[0]), Some(Path::Payee));
    assert_eq!(path(&lapsing, &[]), Some(Path::Refund));
}

#[test]
fn a_condition_that_would_burn_a_coin_gets_no_secret() {
    let good = Condition::to_key(public(0));
    for bad in [
        Condition::to_key(Hex([0; 33])),
        Condition { payee: Signers::anyone(), ..good.clone() },
        Condition { payee: Signers { keys: vec![public(0)], needed: 2 }, ..good.clone() },
        Condition { refund: Signers { keys: Vec::new(), needed: 1 }, ..good.clone() },
        good.clone().with_refund(u64::MAX, public(1)),
    ] {
        assert!(bad.to_secret(&[0; 32]).is_err(), "{bad:?}");
    }
    let all = Signers { keys: (0..8).map(public).collect(), needed: 1 };
    let long = Condition { payee: all.clone(), refund: all, ..good };
    assert_eq!(long.to_secret(&[0; 32]), Err(Error::SecretTooLong));
}

fn some_keys(least: usize) -> impl Strategy<Value = Vec<usize>> {
    prop::sample::subsequence((0..5).collect::<Vec<_>>(), least..=4).prop_shuffle()
}

fn signers(least: usize) -> impl Strategy<Value = Signers> {
    (some_keys(least), 1..4_usize).prop_map(|(keys, needed)| Signers {
        needed: needed.min(keys.len()),
        keys: keys.into_iter().map(public).collect(),
    })
}

fn conditions() -> impl Strategy<Value = Condition> {
    let payee = prop_oneof![(Just(None), signers(1)), (Just(Some(hash())), signers(0))];
    (payee, prop::option::of(0..10_u64), signers(0), any::<bool>())
        .prop_map(|((hash, payee), locktime, refund, sig_all)| Condition { hash, payee, locktime, refund, sig_all })
}

proptest! {
    /// The model here looks at who was asked to sign, and never at a signature.
    #[test]
    fn verdict_and_evidence_follow_from_who_signed(condition in conditions(), who in some_keys(0), knows: bool) {
        let secret = condition.to_secret(&[3; 32]).unwrap();
        prop_assert_eq!(Condition::parse(&secret), Ok(Some(condition.clone())));
        let (mut inputs, outputs) = ([coin(&secret)], outputs());
        let keys: Vec<_> = who.iter().map(|&key| &KEYS[key]).collect();
        lock::sign(&mut inputs, &outputs, None, &keys, knows.then_some(PREIMAGE)).unwrap();

        let met = |signers: &Signers| {
            let signed: Vec<_> = signers.keys.iter().copied().filter(|key| who.iter().any(|&i| public(i) == *key)).collect();
            (signed.len() >= signers.needed).then_some(signed)
        };
        let payee = met(&condition.payee).filter(|_| knows || condition.hash.is_none());
        let refund = condition.locktime.and(met(&condition.refund));
        for now in [0, 4, 5, 9, 10, u64::MAX] {
            let expected = match (&payee, condition.locktime.filter(|_| refund.is_some())) {
                (Some(_), _) => Unlocked,
                (None, Some(last)) if now > last => Unlocked,
                (None, Some(last)) => NotYet { from: last + 1 },
                (None, None) => Refused(Error::NotMet),
            };
            prop_assert_eq!(swap(&inputs, now), expected);
        }

        let spend = Spend { inputs: &inputs, outputs: &outputs, quote: None };
        let digest = if condition.sig_all { spend.digest() } else { secret_digest(&secret) };
        let evidence = condition.evidence(&digest, &Witness::parse(lock::witness_to_record(&inputs, 0)).unwrap());
        prop_assert_eq!((evidence.payee, evidence.refund), (payee, refund));
    }

    #[test]
    fn damage_makes_a_bearer_coin_only_if_the_secret_no_longer_names_a_lock(
        payee in signers(1),
        edits in prop::collection::vec((any::<prop::sample::Index>(), r#"[\[\]{}",:\\ 0a-fé]{0,2}"#), 1..4),
        witness in prop::option::of(r#"[\[\]{}",: a-z0-9]{0,40}"#),
    ) {
        let secret = Condition { payee, ..Condition::to_key(public(0)) }.to_secret(&[3; 32]).unwrap();
        let mut pieces: Vec<_> = secret.chars().map(String::from).collect();
        for (at, text) in edits {
            *at.get_mut(&mut pieces[1..]) = text;
        }
        let damaged = pieces.concat();
        let verdict = swap(&[Proof { witness, ..coin(&damaged) }], u64::MAX);
        if damaged.contains("P2PK") {
            prop_assert!(matches!(verdict, Refused(_)), "{verdict:?}");
        } else {
            // A payee's wallet must not take for locked what the bank takes for plain.
            prop_assert_eq!((verdict, Condition::parse(&damaged)), (Unlocked, Ok(None)));
        }
    }
}

/// hasp-2
#[test]
fn a_lock_gets_the_same_verdict_in_a_large_request_as_alone() {
    let payee = [json!(["pubkeys", public(1), public(2), public(3), public(4)]), json!(["n_sigs", "3"])];
    let lock = |more: &[serde_json::Value]| p2pk(json!([&payee, more].concat()));
    let lapsing = lock(&[json!(["locktime", "9"])]);
    let refundable = lock(&[json!(["locktime", "9"]), json!(["refund", public(4)])]);
    let coins = [signed(&lapsing, &[5, 6, 7], None), signed(&refundable, &[4, 2, 0], None)];
    for count in [1, MANY] {
        let verdicts = coins.clone().map(|coin| [9, 10].map(|now| swap(&vec![coin.clone(); count], now)));
        assert_eq!(verdicts, [[NotYet { from: 10 }, Unlocked], [Unlocked; 2]], "{count}");
    }
}

/// witness-8
#[test]
fn every_key_of_the_largest_lock_can_sign() {
    let keys: Vec<_> = (1..=20).map(|n| SecretKey::new(&[n; 32]).unwrap()).collect();
    for (kind, preimage) in [("P2PK", None), ("HTLC", Some(PREIMAGE))] {
        // No spelling is shorter than this one, so none has room for more keys.
        let lock = |count: usize, needed: usize| {
            let mut texts: Vec<_> = keys[..count].iter().map(|key| Hex(key.public()).to_string()).collect();
            let data = if preimage.is_some() { hash().to_string() } else { texts.remove(0) };
            let threshold = (needed > 1).then(|| vec!["n_sigs".into(), needed.to_string()]);
            let tags: Vec<_> = [[vec!["pubkeys".into()], texts].concat()].into_iter().chain(threshold).collect();
            json!([kind, { "nonce": "", "data": data, "tags": tags }]).to_string()
        };
        let locks = (2..=keys.len()).flat_map(|count| [(count, lock(count, 1)), (count, lock(count, count))]);
        let locks: Vec<_> = locks.filter(|(_, secret)| secret.len() <= SECRET_BYTES_MAX).collect();
        assert!(locks.last().is_some_and(|(count, _)| (13..keys.len()).contains(count)));
        for (count, secret) in locks {
            let witness = Witness::new(&secret_digest(&secret), &Vec::from_iter(&keys[..count]), preimage);
            for text in [witness.to_json(), serde_json::to_string_pretty(&witness).unwrap()] {
                let inputs = [Proof { witness: Some(text), ..coin(&secret) }];
                assert_eq!(swap(&inputs, 0), Unlocked, "{count} keys");
                assert_eq!(lock::witness_to_record(&inputs, 0), inputs[0].witness.as_deref());
            }
        }
    }
}

/// The verdict on a SIG_ALL spend that is signed for these amounts and points.
fn sig_all_verdict(outputs: &[(u64, String)], quote: Option<&str>) -> Verdict {
    let output =
        |(amount, b): &(u64, String)| BlindedMessage { id: keyset(), amount: *amount, b: b.parse().expect("hex") };
    let (mut inputs, outputs) =
        ([coin(p2pk(json!([["sigflag", "SIG_ALL"]])))], Vec::from_iter(outputs.iter().map(output)));
    lock::sign(&mut inputs, &outputs, quote, &[&KEYS[0]], None).expect("a sound lock");
    lock::check(&Spend { inputs: &inputs, outputs: &outputs, quote }, 100)
}

/// coffer-3
#[test]
fn outputs_that_share_their_sig_all_message_with_others_are_refused() {
    let (plain, middle) = (format!("02{}", "a".repeat(64)), format!("02{}", "b".repeat(61)));
    let (early, late) = (format!("024{middle}"), format!("{middle}819"));
    let agreed = [(1, early.clone()), (8192, plain.clone()), (1024, late.clone()), (2, plain.clone())];
    let other = [(1024, late), (2, plain.clone()), (1, early), (8192, plain)];
    for outputs in [agreed, other] {
        assert_eq!(sig_all_verdict(&outputs, None), Refused(Error::Ambiguous));
        // The other reading of half of them has another sum, which only a melt's blanks may have.
        assert_eq!(sig_all_verdict(&outputs[..2], None), Unlocked);
        assert_eq!(sig_all_verdict(&outputs[..2], Some("melt1-")), Refused(Error::Ambiguous));
    }
}

/// coffer-3
#[test]
fn the_most_outputs_with_ordinary_points_have_one_reading() {
    let point = |index: usize| format!("0{}{}", 2 + index % 2, Hex::<32>(Sha256::digest(index.to_string()).into()));
    let outputs = |amount: fn(usize) -> u64| Vec::from_iter((0..ARRAY_ITEMS_MAX).map(|it| (amount(it), point(it))));
    for amount in [|_| 1, |_| 1024, |index: usize| 1u64 << (index % 40)] {
        assert_eq!(sig_all_verdict(&outputs(amount), None), Unlocked);
    }
    for amount in [|_| 0, |_| 1] {
        assert_eq!(sig_all_verdict(&outputs(amount), Some("melt1-")), Unlocked);
    }
}

/// spec-23
#[test]
fn a_witness_that_cdk_cannot_read_is_not_kept() {
    let kept = |text: &str| {
        lock::witness_to_record(&[Proof { witness: Some(text.into()), ..coin(p2pk(json!([]))) }], 0).is_some()
    };
    assert_eq!(["{}", "", r#"{"signatures":null}"#, r#"{"signatures":[]}"#].map(kept), [false, false, false, true]);
}
