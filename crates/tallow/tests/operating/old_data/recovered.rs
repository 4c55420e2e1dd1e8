//! Banks of 0.5.0 and later with a fee, change and a recovery, as `recovered.sh` and `mended.sh` describe them.

use crate::bank::{Bank, PATIENCE, until};
use crate::rig::Rig;
use serde_json::{Value, json};
use std::fs;
use tallow_wallet::serial;
use tempfile::TempDir;

fn unpack(fixture: &str) -> TempDir {
    let scratch = TempDir::new().unwrap();
    super::tar("-xzpf", &super::fixtures().join(format!("{fixture}.tar.gz")), scratch.path(), &["--no-same-owner"]);
    let plan = scratch.path().join("bank.toml");
    fs::write(&plan, fs::read_to_string(&plan).unwrap().replace("/FOLDER", scratch.path().to_str().unwrap())).unwrap();
    scratch
}

fn open(fixture: &str) -> Bank {
    let bank = Bank::start_in(unpack(fixture), &["--no-restart"]);
    // Unpacking has moved the archive, and its old place is gone.
    bank.run(&["apply", "--without=archive"]);
    crate::bank::confirm_time(bank.dir());
    bank
}

fn values(text: &str) -> Vec<Value> {
    serde_json::Deserializer::from_str(text).into_iter().map(Result::unwrap).collect()
}

fn ask(bank: &Bank, path: &str, request: &Value) -> Value {
    let mut reply = None;
    until("an answer", || {
        reply = bank.client().attempt(path, Some(request.to_string().as_bytes()), PATIENCE).ok();
        reply.as_ref().is_some_and(|(status, _)| *status != 503)
    });
    serde_json::from_slice(&reply.unwrap().1).unwrap()
}

/// Checks the books, the payouts and every answer against the release's. Returns the money of both audits, the old first.
fn keeps_its_word(bank: &Bank) -> [Value; 2] {
    let saved = |name| values(&fs::read_to_string(bank.dir().join(name)).unwrap());
    // The audit goes first, since a retry would write a lost record again.
    let [before, now] = [saved("audit.json").remove(0), bank.run(&["audit", "--json"]).parse().unwrap()];
    assert_eq!(now["records"], before["records"]);
    for field in ["outstanding", "payouts_owed", "fees", "deficit", "paid_out", "loss_accepted", "mints_held"] {
        assert_eq!(now["money"][field], before["money"][field], "{field}");
    }
    for call in saved("calls.jsonl") {
        let coin = serial(call["request"]["inputs"][0]["secret"].as_str().unwrap());
        assert_eq!(ask(bank, "/v1/checkstate", &json!({ "Ys": [coin] }))["states"][0]["state"], "SPENT");
        assert_eq!(ask(bank, call["path"].as_str().unwrap(), &call["request"]), call["answer"]);
    }
    let listed = values(&bank.run(&["treasury", "payouts", "--after=0"]));
    let gist = |feed: &[Value]| Vec::from_iter(feed.iter().map(|it| json!([it["number"], it["quote"], it["time"]])));
    assert!(!listed.is_empty());
    assert_eq!(gist(&listed), gist(&saved("feed.jsonl")));
    [before, now].map(|mut audit| audit["money"].take())
}

#[test]
fn it_opens_with_its_loss_and_its_hold_on_mints() {
    for fixture in ["recovered-0.5.0", "recovered-0.6.0", "recovered-0.7.0"] {
        let [before, now] = keeps_its_word(&open(fixture));
        assert_eq!((&now["mint_hold"], &now["doubtful_payouts"]), (&before["mint_hold"], &before["doubtful_payouts"]));
    }
}

/// The raise set the fork's outputs off against lost ones, and took the fork's inputs for fees. Retries now write the lost outputs.
#[test]
fn a_bank_with_fillers_and_a_raise_keeps_its_books() {
    let bank = Bank::start_in(unpack("mended-0.6.0"), &["--no-restart"]);
    let [before, now] = keeps_its_word(&bank);
    assert_eq!([&before["deficit"], &now["honoured_twice"], &now["unmatched"]], [64, 64, 0]);
    let mended = bank.run(&["audit", "--json"]).parse::<Value>().unwrap()["money"].take();
    let sum = |field: &str| mended[field].as_i64().unwrap();
    // There were 15 issues of 127, a swap, and 14 melts of 64 for a payout of 31 and change of 32. Each paid a fee of 1.
    // One melt took the coin of the swap.
    assert_eq!(sum("outstanding"), 15 * 127 - 1 - 14 * 32 + 64);
    assert_eq!([sum("payouts_owed") + sum("paid_out"), sum("fees") - sum("deficit")], [14 * 31, 15 - 64]);
}

#[test]
fn an_archive_of_the_fifth_release_restores_it_whole() {
    is_restored_whole("recovered-0.5.0");
}

#[test]
fn an_archive_of_the_sixth_release_restores_it_whole() {
    is_restored_whole("recovered-0.6.0");
}

#[test]
fn an_archive_of_the_seventh_release_restores_it_whole() {
    is_restored_whole("recovered-0.7.0");
}

fn is_restored_whole(fixture: &str) {
    let (untouched, mut rig) = (unpack(fixture), Rig::take_over(open(fixture)));
    rig.erase("all");
    fs::remove_dir_all(rig.dir().join("archive")).unwrap();
    fs::rename(untouched.path().join("archive"), rig.dir().join("archive")).unwrap();
    rig.start("all");
    let report: Value = rig.run(&["recover", "--accept-loss=0", "--last-payout=2", "--json"]).parse().unwrap();
    assert_eq!(report["origin"], "the archive");
    rig.run(&["apply"]);
    keeps_its_word(&rig);
}
