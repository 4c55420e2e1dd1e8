//! Payouts stay on file, and one that cannot be paid goes back to whoever melted.

use crate::bank::{Bank, exchange, fail, tallow, until};
use crate::pooling::{await_alarms, recover};
use crate::rig::Rig;
use crate::treasury::{money, report, send_mint, text, try_mint};
use crate::treasury_losses::{accept, listed, restore};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use tallow_cashu::token::Coin;
use tallow_cashu::treasury::MeltQuote;
use tallow_wallet::{Outcome, unix_now};
use tempfile::TempDir;

fn post(bank: &Bank, path: &str, body: &Value) -> Value {
    bank.client().post(path, body).into_result().unwrap()
}

fn get(bank: &Bank, kind: &str, quote: &Value) -> Value {
    bank.client().call(&format!("/v1/{kind}/quote/treasury/{}", text(quote)), None).into_result().unwrap()
}

/// A melt's request and its answer.
fn melt(bank: &Bank, coins: &[Coin], destination: &str) -> [Value; 2] {
    let amount: u64 = coins.iter().map(|coin| coin.amount).sum();
    let quote =
        post(bank, "/v1/melt/quote/treasury", &json!({ "amount": amount, "unit": "sat", "request": destination }));
    let request = json!({ "quote": quote["quote"], "inputs": Vec::from_iter(coins.iter().map(Coin::to_input)) });
    let answer = post(bank, "/v1/melt/treasury", &request);
    [request, answer]
}

/// What a wallet needs to mint the refund.
fn refund(answer: &Value) -> Value {
    json!({ "quote": answer["payment_preimage"], "amount": answer["amount"] })
}

fn column(items: &[Value], field: &str) -> Value {
    items.iter().map(|item| item[field].clone()).collect()
}

fn figures<const N: usize>(bank: &Bank, names: [&str; N]) -> [Value; N] {
    let books = money(bank);
    names.map(|name| books[name].clone())
}

/// ack-1
#[test]
fn acknowledged_payouts_stay_in_the_feed_with_their_times() {
    let mut bank = Bank::start(&[]);
    [1, 2, 4].into_iter().for_each(|amount| _ = melt(&bank, &bank.issue(amount), "Alice"));
    let feed = listed(&bank, "payouts", 0);
    assert!(feed.iter().all(|item| item["time"].as_u64().unwrap().abs_diff(unix_now()) < 600), "{feed:?}");
    bank.run(&["treasury", "acknowledge", "2"]);
    bank.stop();
    bank.restart(&[]);
    assert_eq!((column(&feed, "amount"), listed(&bank, "payouts", 0)), (json!([1, 2, 4]), feed));
    assert_eq!(figures(&bank, ["payouts_owed", "paid_out"]), [4, 3]);
}

/// A quote holds its destination in hex, which here spells a seed word twelve times (bursar-15).
#[test]
fn a_payouts_quote_is_not_taken_for_seed_words() {
    let bank = Bank::start(&[]);
    let [request, _] = melt(&bank, &bank.issue(5), "ЭЭЭЭЭЭЭЭЭЭЭЭ");
    bank.run(&["treasury", "reject", "1", "--quote", text(&request["quote"])]);
    assert_eq!(figures(&bank, ["payouts_rejected"]), [5]);
}

/// payout-1
#[test]
fn a_rejected_payout_goes_back_once_to_whoever_melted() {
    let (bank, figure_names) =
        (Bank::start(&[]), ["outstanding", "deposits_owed", "payouts_owed", "paid_out", "payouts_rejected"]);
    let coins = bank.issue(100);
    let ([request, answer], [_, late]) = (melt(&bank, &coins, "not an iban"), melt(&bank, &bank.issue(7), "closed"));
    melt(&bank, &bank.issue(1), "Bob");
    let state = get(&bank, "mint", &answer["payment_preimage"]);
    assert_eq!((&state["state"], report(bank.dir(), text(&state["request"]), "a")), (&json!("UNPAID"), 1));
    until("an early mint", || match send_mint(&bank, &refund(&answer), Duration::ZERO) {
        Outcome::Unknown(why) => why.contains("not paid"),
        answer => panic!("a payout that stands was minted: {answer:?}"),
    });
    let unmelted = MeltQuote { amount: 101, ..text(&request["quote"]).parse().unwrap() }.to_string();
    let status = |arguments: &[&str]| tallow(bank.dir(), &[&["treasury", "reject"], arguments].concat()).status.code();
    let wrong = [&["4"][..], &["1", "--quote", &unmelted, "--again"], &["2", "--quote", text(&request["quote"])]];
    assert_eq!(wrong.map(status), [3, 4, 4].map(Some));

    let dir = bank.dir();
    let printed = std::thread::scope(|scope| {
        [(); 4]
            .map(|()| scope.spawn(|| crate::bank::succeed(dir, &["treasury", "reject", "1"])))
            .map(|it| it.join().unwrap())
    });
    assert!(printed.iter().all(|it| it.parse::<Value>().unwrap()["request"] == state["request"]), "{printed:?}");
    assert_eq!(figures(&bank, figure_names), [0, 100, 8, 0, 100]);
    assert_eq!(status(&["2", "--quote", text(&request["quote"])]), Some(4), "another number passed for a retry");
    // Another copy of the folder has no note of it.
    std::fs::remove_dir_all(dir.join("treasury/rejected")).unwrap();
    assert_eq!(column(&listed(&bank, "payouts", 0), "number"), json!([2, 3]));
    bank.run(&["treasury", "acknowledge", "3"]);
    ["1", "2"].into_iter().for_each(|number| _ = bank.run(&["treasury", "reject", number]));

    let (quote, deposits) = (get(&bank, "melt", &request["quote"]), listed(&bank, "deposits", 0));
    assert_eq!((&quote["state"], &quote["rejected"]), (&json!("PAID"), &json!(true)));
    assert_eq!(column(&deposits, "amount"), json!([100, 7]));
    let nonce = text(&answer["payment_preimage"]).rsplit('-').next().unwrap();
    assert!(!json!([quote, deposits, printed]).to_string().contains(nonce), "the refund's secret is shown");
    assert_eq!(post(&bank, "/v1/melt/treasury", &request), answer);
    assert!(matches!(exchange(&bank.client(), &coins), Outcome::Refused(_)));
    assert_eq!([&answer, &answer, &late].map(|it| try_mint(&bank, &refund(it))), [Ok(()), Err(20002), Ok(())]);
    assert_eq!(figures(&bank, figure_names), [107, 0, 0, 1, 107]);

    // A refund that nobody can claim is ended like any deposit.
    let unclaimed: Value = bank.run(&["treasury", "reject", "3"]).parse().unwrap();
    bank.run(&["treasury", "cancel", text(&unclaimed["request"])]);
    assert_eq!(figures(&bank, ["deposits_owed", "deposits_cancelled"]), [0, 1]);
}

/// payout-1
#[test]
fn a_rejection_that_a_loss_took_is_sent_again_and_its_payout_is_never_offered() {
    let mut rig = Rig::new(&[]);
    let coins = [64, 32, 16].map(|amount| rig.issue(amount));
    let [_, kept] = melt(&rig, &coins[0], "not an iban");
    let backup = rig.back_up("all");
    let [_, lost] = melt(&rig, &coins[1], "nor this");
    ["1", "2"].into_iter().for_each(|number| _ = rig.run(&["treasury", "reject", number]));
    restore(&mut rig, &backup);
    // The operator is wrong about the last payout, so its number is given out again.
    accept(&rig, &["--accept-loss=0", "--last-payout=1"]);
    let [_, other] = melt(&rig, &coins[2], "Bob");
    let offered = [listed(&rig, "doubtful", 1), listed(&rig, "payouts", 0)].concat();
    assert_eq!(column(&offered, "destination"), json!(["Bob"]), "a payout that was given back is offered");
    fail(rig.dir(), &["treasury", "reject", "2"], "several payouts");
    rig.run(&["treasury", "reject", "2", "--quote", text(&lost["quote"])]);
    until(
        "the hold",
        || matches!(send_mint(&rig, &refund(&kept), Duration::ZERO), Outcome::Unknown(why) if why.contains("books")),
    );
    let mixed = tallow(rig.dir(), &["treasury", "reject", "2", "--quote", text(&kept["quote"])]);
    assert_eq!(mixed.status.code(), Some(4), "another number passed for a retry");
    rig.run(&["resume-mints"]);
    assert_eq!([&kept, &lost, &kept].map(|it| try_mint(&rig, &refund(it))), [Ok(()), Ok(()), Err(20002)]);
    assert_eq!(get(&rig, "mint", &other["payment_preimage"])["state"], "UNPAID");
    assert_eq!(figures(&rig, ["payouts_owed", "payouts_rejected"]), [16, 96]);
}

/// pool-5
#[test]
fn a_refund_that_only_a_pooled_history_made_is_listed_and_counted() {
    let mut rig = Rig::new(&[]);
    let [[_, answer], _] = [64, 16].map(|amount| melt(&rig, &rig.issue(amount), "Alice"));
    rig.run(&["audit"]);
    let backup = rig.back_up("a b");
    rig.await_health();
    rig.run(&["treasury", "reject", "1"]);
    rig.run(&["audit"]);
    rig.end("c", Signal::TERM);
    rig.power_off("c");
    rig.put_back(&backup, "a b");
    rig.start("a b");
    recover(&rig, &[]);
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &[]);
    rig.await_health();

    assert_eq!(column(&listed(&rig, "doubtful", 2), "amount"), json!([16]));
    assert_eq!(column(&listed(&rig, "deposits", 0), "amount"), json!([64]), "the feed lacks the refund");
    for _ in 0..2 {
        assert_eq!(figures(&rig, ["deposits_owed", "payouts_owed", "payouts_rejected"]), [64, 16, 64]);
        rig.run(&["treasury", "reject", "1"]);
        rig.run(&["resume-mints"]);
    }
    assert_eq!([(); 2].map(|()| try_mint(&rig, &refund(&answer))), [Ok(()), Err(20002)]);
}

#[test]
fn the_payouts_that_release_0_4_listed_are_filed_and_can_be_rejected() {
    let scratch = TempDir::new().unwrap();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/operating/treasury-0.4.0.tar.gz");
    let mut tar = Command::new("tar");
    assert!(
        tar.arg("-xzpf").arg(archive).arg("--no-same-owner").current_dir(scratch.path()).status().unwrap().success()
    );
    let read = |name| std::fs::read_to_string(scratch.path().join(name)).unwrap();
    let lines = |name| Vec::from_iter(read(name).lines().map(|line| line.parse::<Value>().unwrap()));
    let [feed, doubtful, melts, quotes] = ["feed.jsonl", "doubtful.jsonl", "melts.jsonl", "quotes.jsonl"].map(lines);
    let audit: Value = read("audit.json").parse().unwrap();

    let mut bank = Bank::start_in(scratch, &[]);
    for _ in 0..2 {
        assert_eq!((&listed(&bank, "payouts", 1), &listed(&bank, "doubtful", 6)), (&feed, &doubtful));
        let books = money(&bank);
        audit["money"].as_object().unwrap().iter().for_each(|(name, old)| assert_eq!(books[name], *old, "{name}"));
        bank.stop();
        bank.restart(&[]);
    }
    let answer = post(&bank, "/v1/melt/treasury", &melts[5]["request"]);
    melts[5]["answer"].as_object().unwrap().iter().for_each(|(name, old)| assert_eq!(answer[name], *old, "{name}"));
    bank.run(&["treasury", "reject", "6"]);
    bank.run(&["resume-mints"]);
    assert_eq!([&quotes[0], &quotes[1], &refund(&answer)].map(|it| try_mint(&bank, it)), [Err(20002), Ok(()), Ok(())]);
    melt(&bank, &bank.issue(64), "Alice");
    assert_eq!(column(&listed(&bank, "payouts", 5), "number"), json!([7]));
    assert_eq!(figures(&bank, ["payouts_owed", "paid_out", "payouts_rejected"]), [64, 23, 32]);
}

/// pool-8
#[test]
fn a_payout_that_only_a_pooled_history_owed_is_not_counted_as_paid_out() {
    let mut rig = Rig::new(&[]);
    let [paid, owed, later] = [2, 16, 1].map(|amount| rig.issue(amount));
    rig.run(&["audit"]);
    let backup = rig.back_up("a b");
    rig.await_health();
    melt(&rig, &paid, "Alice");
    rig.run(&["treasury", "acknowledge", "1"]);
    melt(&rig, &owed, "Bob");
    rig.run(&["audit"]);
    rig.end("c", Signal::TERM);
    rig.power_off("c");
    rig.put_back(&backup, "a b");
    rig.start("a b");
    recover(&rig, &[]);
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &[]);
    rig.await_health();
    assert_eq!(figures(&rig, ["payouts_owed", "paid_out"]), [16, 2]);

    melt(&rig, &later, "Carol");
    let last = listed(&rig, "payouts", 2).last().unwrap()["number"].to_string();
    rig.run(&["treasury", "acknowledge", &last]);
    assert_eq!(figures(&rig, ["payouts_owed", "paid_out"]), [0, 19]);
}
