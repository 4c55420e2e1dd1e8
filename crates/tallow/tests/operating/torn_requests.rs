//! Requests of which a recovery keeps only some records.

use crate::bank::{Bank, PATIENCE, Paid, until, verdict};
use crate::pooling::{await_alarms, recover, with_work_in_a_lost_zone};
use crate::rig::Rig;
use crate::treasury::{money, quote, report, text, try_mint};
use crate::treasury_losses::{accept, deposit, listed};
use rustix::process::Signal;
use serde_json::{Value, json};
use tallow_cashu::Code;
use tallow_cashu::token::Coin;
use tallow_wallet::Outcome;

/// spool-3
#[test]
fn a_payment_whose_deposit_is_pooled_funds_no_other_request() {
    let (mut rig, first) = with_work_in_a_lost_zone(|rig, _| {
        let first = quote(rig, 1024);
        deposit(rig, &first, "payment");
        first
    });
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &[]);
    let second = quote(&rig, 1024);
    let statuses = [&second, &first, &first].map(|it| report(rig.dir(), text(&it["request"]), "payment"));
    assert_eq!(statuses, [5, 0, 0], "one payment funds two requests");
    rig.run(&["resume-mints"]);
    try_mint(&rig, &first).unwrap();
    rig.await_health();
    assert_eq!((listed(&rig, "deposits", 0).len(), &money(&rig)["deposits_owed"]), (1, &0.into()));
}

/// Spends 48 coins, `size` at a time, in a bank of three ranges. Then the logs are lost, and the `lost` ranges go back to before that.
fn after_losing<T>(lost: &[usize], size: usize, spend: impl Fn(&Bank, Vec<Coin>) -> T) -> (Rig, Vec<T>) {
    let mut rig = Rig::new(&["--stores=3"]);
    let coins = Vec::from_iter((0..6).flat_map(|_| Paid::new(&rig.client(), rig.issue(255)).coins));
    let stores = rig.pick("store");
    let of_zone = |zone| stores.iter().filter(move |it| it.name.starts_with(zone)).map(|it| it.name.as_str());
    let victims = ["a", "b", "c"].iter().flat_map(|zone| lost.iter().flat_map(|range| of_zone(*zone).nth(*range)));
    let victims = Vec::from_iter(victims).join(" ");
    money(&rig);
    let backup = rig.back_up(&victims);
    let spends = Vec::from_iter(coins.chunks(size).map(|coins| spend(&rig, coins.to_vec())));
    rig.await_health();
    money(&rig);
    rig.erase("sequencer");
    rig.put_back(&backup, &victims);
    rig.start("all");
    accept(&rig, &["--accept-loss=10000", "--last-payout=0"]);
    rig.await_health();
    (rig, spends)
}

/// Returns the request.
fn melt(bank: &Bank, coins: Vec<Coin>) -> Value {
    let terms = json!({ "amount": coins[0].amount, "unit": "sat", "request": "Alice" });
    let quote: Value = bank.client().post("/v1/melt/quote/treasury", &terms).into_result().unwrap();
    let request = json!({ "quote": quote["quote"], "inputs": [coins[0].to_input()] });
    send(bank, &request).into_result().unwrap();
    request
}

fn send(bank: &Bank, melt: &Value) -> Outcome<Value> {
    bank.client().post("/v1/melt/treasury", melt)
}

/// Repeats each melt twice, which must spend its coin, and counts the numbers that each quote then has in the two lists.
fn filings_after_retries(bank: &Bank, melts: &[Value]) -> Vec<usize> {
    for melt in melts.iter().chain(melts) {
        match send(bank, melt) {
            Outcome::Cleared(answer) => assert_eq!(answer["state"], "PAID"),
            other => panic!("a melt that was confirmed gets {other:?}"),
        }
    }
    for melt in melts {
        let y = tallow_wallet::serial(text(&melt["inputs"][0]["secret"]));
        let states: Value = bank.client().post("/v1/checkstate", &json!({ "Ys": [y] })).into_result().unwrap();
        assert_eq!(states["states"][0]["state"], "SPENT", "a coin that has paid can pay again");
    }
    let lists = [listed(bank, "payouts", 0), listed(bank, "doubtful", 1 << 62)].concat();
    bank.run(&[
        "treasury",
        "acknowledge",
        &lists.iter().flat_map(|it| it["number"].as_u64()).max().unwrap().to_string(),
    ]);
    let books = money(bank);
    assert_eq!([&books["fees"], &books["deposits_owed"], &books["payouts_owed"]], [0, 0, 0], "{books}");
    let numbers = |melt: &Value| {
        let own = lists.iter().filter(|it| it["quote"] == melt["quote"]);
        std::collections::BTreeSet::from_iter(own.map(|it| it["number"].as_u64())).len()
    };
    melts.iter().map(numbers).collect()
}

/// relic-24, stitch-1
#[test]
fn a_quote_whose_payout_is_on_file_takes_no_second_coin_and_is_filed_once() {
    let (rig, melts) = after_losing(&[0, 1], 1, melt);
    let (spares, owed) = (rig.issue(255), money(&rig)["payouts_owed"].take());
    for melt in &melts {
        let path = format!("/v1/melt/quote/treasury/{}", text(&melt["quote"]));
        assert_eq!(rig.client().call::<Value>(&path, None).into_result().unwrap()["state"], "PAID");
        let spare = spares.iter().find(|coin| melt["inputs"][0]["amount"] == coin.amount).unwrap();
        let second = send(&rig, &json!({ "quote": melt["quote"], "inputs": [spare.to_input()] }));
        assert!(matches!(&second, Outcome::Refused(it) if it.is(Code::QuotePaid)), "{second:?}");
    }
    assert_eq!(filings_after_retries(&rig, &melts), [1; 48]);
    assert_eq!(money(&rig)["paid_out"], owed, "the books count a payout twice");
}

/// relic-21, stitch-4
#[test]
fn a_melt_whose_payout_is_lost_is_filed_once_by_its_retry() {
    let (rig, melts) = after_losing(&[0, 2], 1, melt);
    assert_eq!(filings_after_retries(&rig, &melts), [1; 48]);
}

/// relic-19
#[test]
fn a_retry_that_is_answered_spends_the_coins_that_a_loss_had_freed() {
    // Each swap keeps the record of some input, but for a chance of 3^-24.
    let (rig, swaps) = after_losing(&[0], 24, |bank, coins| Paid::new(&bank.client(), coins));
    let mut before = money(&rig);
    for swap in swaps {
        assert_eq!(retry(&rig, &swap), 200);
        for coin in swap.spent.chunks(1) {
            assert_eq!(verdict(&rig.client(), coin, PATIENCE), Some(400), "a retry leaves its coins unspent");
        }
    }
    let mut after = money(&rig);
    let [was, is] = [&mut before, &mut after].map(|money| money["unrecorded"].take().as_u64().unwrap());
    assert!(is < was, "the records that retries wrote again still count as lost");
    assert_eq!(after, before);
}

fn retry(bank: &Bank, swap: &Paid) -> u16 {
    let mut status = 0;
    until("an answer to the retry", || {
        status = bank.client().attempt("/v1/swap", Some(&swap.request), PATIENCE).map_or(0, |(status, _)| status);
        matches!(status, 200 | 400)
    });
    status
}

/// A third of these swaps keep only their outputs, and were once refused for those (relic-19).
#[test]
fn a_retry_makes_a_torn_swap_whole() {
    let (rig, swaps) = after_losing(&[0], 1, |bank, coins| Paid::new(&bank.client(), coins));
    swaps.iter().for_each(|swap| assert!(retry(&rig, swap) == 200, "a retry is refused for its own output"));
    for swap in &swaps {
        let restored: Value = rig
            .client()
            .post("/v1/restore", &serde_json::from_slice::<Value>(&swap.request).unwrap())
            .into_result()
            .unwrap();
        assert_eq!(restored["signatures"].as_array().unwrap().len(), swap.coins.len(), "an output is not on record");
    }
    assert_eq!(money(&rig)["fees"], 0);
}

/// Melts two coins for the first one's amount. The second is the change. Returns the request and its answer.
fn melt_with_change(bank: &Bank, coins: Vec<Coin>) -> (Value, Value) {
    let terms = json!({ "amount": coins[0].amount, "unit": "sat", "request": "Alice" });
    let quote: Value = bank.client().post("/v1/melt/quote/treasury", &terms).into_result().unwrap();
    let inputs = json!([coins[0].to_input(), coins[1].to_input()]);
    let blank = json!({ "amount": 1, "id": inputs[1]["id"], "B_": inputs[1]["C"] });
    let request = json!({ "quote": quote["quote"], "inputs": inputs, "outputs": [blank] });
    let answer = send(bank, &request).into_result().unwrap();
    (request, answer)
}

/// A retry once took a freed coin and kept its change (ledger-2).
#[test]
fn the_retry_of_a_torn_melt_gets_its_change() {
    let (rig, melts) = after_losing(&[0, 2], 2, melt_with_change);
    for (request, answer) in &melts {
        assert_eq!(send(&rig, request).into_result().unwrap(), *answer);
        let restored: Value = rig.client().post("/v1/restore", request).into_result().unwrap();
        assert_eq!(restored["signatures"], answer["change"]);
    }
    let requests = Vec::from_iter(melts.into_iter().map(|(request, _)| request));
    assert_eq!(filings_after_retries(&rig, &requests), [1; 24]);
}

/// A retry once filed its lost payout, though a melt had taken one of its coins since the loss (ledger-1).
#[test]
fn a_freed_coin_buys_one_payout() {
    let (rig, melts) = after_losing(&[0, 2], 2, |bank, coins| (coins[1].clone(), melt_with_change(bank, coins).0));
    let mut rivals = 0;
    for (coin, first) in &melts {
        let terms = json!({ "amount": coin.amount, "unit": "sat", "request": "Bob" });
        let quote: Value = rig.client().post("/v1/melt/quote/treasury", &terms).into_result().unwrap();
        let rival = send(&rig, &json!({ "quote": quote["quote"], "inputs": [coin.to_input()] }));
        match (rival, send(&rig, first)) {
            (Outcome::Cleared(_), Outcome::Refused(it)) if it.is(Code::AlreadySpent) => rivals += 1,
            (Outcome::Refused(it), Outcome::Cleared(_)) if it.is(Code::AlreadySpent) => {}
            both => panic!("one coin gets {both:?}"),
        }
    }
    let lists = [listed(&rig, "payouts", 0), listed(&rig, "doubtful", 1 << 62)].concat();
    let quotes = std::collections::BTreeSet::from_iter(lists.iter().map(|it| text(&it["quote"])));
    assert!(rivals > 0 && quotes.len() == melts.len(), "{rivals} rivals, and {} payouts", quotes.len());
}

/// Other coins could once complete a torn melt while payouts were paused (ledger-5).
#[test]
fn no_new_melt_of_a_torn_quote_clears_during_a_pause() {
    let (rig, melts) = after_losing(&[0, 2], 1, melt);
    let spares = rig.issue(255);
    rig.run(&["pause", "payouts"]);
    for melt in &melts {
        let spare = spares.iter().find(|coin| melt["inputs"][0]["amount"] == coin.amount).unwrap();
        let other = json!({ "quote": melt["quote"], "inputs": [spare.to_input()] }).to_string();
        let (status, _) = rig.client().attempt("/v1/melt/treasury", Some(other.as_bytes()), PATIENCE).unwrap();
        assert_ne!(status, 200, "a new melt cleared during the pause");
    }
}

/// stitch-2
#[test]
fn a_coin_that_paid_one_quote_in_two_histories_is_no_deficit() {
    let (mut rig, mut request) = with_work_in_a_lost_zone(|rig, coins| melt(rig, coins));
    request["inputs"].as_array_mut().unwrap().push(json!(rig.issue(2)[0].to_input()));
    request["outputs"] = json!([{ "amount": 1, "id": request["inputs"][1]["id"], "B_": request["inputs"][1]["C"] }]);
    send(&rig, &request).into_result().unwrap();
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &[]);
    rig.await_health();
    let books = money(&rig);
    assert_eq!([&books["outstanding"], &books["payouts_owed"]], [2, 1]);
    assert_eq!([&books["fees"], &books["deficit"]], [0, 0], "pooling invents fees and a deficit");
}

/// stitch-3
#[test]
fn a_payout_that_is_filed_for_a_pooled_input_is_in_the_books() {
    let mut rig = Rig::new(&["--stores=3"]);
    let coins = Vec::from_iter((0..8).flat_map(|_| Paid::new(&rig.client(), rig.issue(255)).coins));
    let middle = rig.pick("store").iter().filter(|it| it.name.starts_with('c')).nth(1).unwrap().name.clone();
    let others = Vec::from_iter(rig.nodes().into_iter().map(|it| it.name).filter(|it| *it != middle)).join(" ");
    money(&rig);
    let backup = rig.back_up(&others);
    let melts = Vec::from_iter(coins.into_iter().map(|coin| melt(&rig, vec![coin])));
    rig.await_health();
    money(&rig);
    rig.end(&middle, Signal::TERM);
    rig.power_off(&middle);
    rig.put_back(&backup, &others);
    rig.start(&others);
    recover(&rig, &[]);
    rig.start(&middle);
    until("the store's alarm", || rig.status()["alarms"].to_string().contains(&middle));
    recover(&rig, &[]);
    rig.await_health();
    melts.iter().for_each(|melt| assert!(!matches!(send(&rig, melt), Outcome::Unknown(_))));
    assert_eq!(listed(&rig, "payouts", 0).len() + listed(&rig, "doubtful", 0).len(), melts.len());
    assert_eq!(money(&rig)["payouts_owed"], 8 * 255, "the books lack a payout");
}

/// shim-3
#[test]
fn retries_that_are_lost_and_pooled_leave_the_books_as_they_were() {
    let (mut rig, melts) = after_losing(&[1], 1, melt);
    let before = money(&rig);
    let backup = rig.back_up("a b");
    rig.await_health();
    melts.iter().for_each(|melt| _ = send(&rig, melt).into_result().unwrap());
    money(&rig);
    rig.end("c", Signal::TERM);
    rig.power_off("c");
    rig.put_back(&backup, "a b");
    rig.start("a b");
    recover(&rig, &[]);
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &[]);
    rig.await_health();
    let after = money(&rig);
    let sums = |books: &Value| ["outstanding", "deficit"].map(|name| books[name].clone());
    assert_eq!(sums(&after), sums(&before), "pooled fillers count as coins");
}
