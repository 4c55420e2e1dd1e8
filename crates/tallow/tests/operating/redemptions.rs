//! Redemptions of expired coins, across a loss or a failed output.

use crate::bank::{Bank, TALLOW, copy_folder, exchange, fail, read_token, tallow, until};
use crate::pooling::{await_alarms, recover};
use crate::rig::Rig;
use crate::treasury::money;
use crate::treasury_losses::{accept, restore};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs::File;
use std::process::Command;
use tallow_cashu::StatusRequest;
use tallow_cashu::token::{Coin, Token};
use tallow_wallet::{Swap, random, serial};

/// Starts a bank, and issues a coin of each amount. Those expire after this time, and all later coins last.
fn with_short_coins<const N: usize>(life: &str, amounts: [u64; N]) -> (Rig, [Token; N]) {
    let rig = Rig::new(&["--epoch=5s", &format!("--spendable={life}"), "--retry-window=1h"]);
    let tokens = amounts.map(|amount| read_token(&rig.client(), &rig.run(&["issue", &amount.to_string()])));
    rig.edit_plan(|plan| plan.replace("\"5s\"", "\"1h\"").replace(&format!("\"{life}\""), "\"10h\""));
    rig.run(&["apply", "--overwrite"]);
    rig.run(&["rotate", "seed"]);
    (rig, tokens)
}

fn await_expiry(bank: &Bank, tokens: &[Token]) {
    until("the coins to expire", || {
        let listed = bank.client().keysets().into_result().unwrap();
        tokens.iter().all(|token| listed.iter().any(|it| it.id == token.coins[0].id && it.expired))
    });
}

fn are_spent(bank: &Bank, tokens: &[Token]) -> bool {
    let ys = tokens.iter().map(|token| serial(&token.coins[0].secret)).collect();
    let states = bank.client().status(&StatusRequest { ys, keyset: None, receipts: false }).into_result().unwrap();
    states.iter().all(Option::is_some)
}

/// A swap of these coins for new outputs, as a holder would send it.
fn swap_of(bank: &Bank, coins: &[Coin]) -> String {
    let keyset = bank.client().active_keyset().into_result().unwrap();
    json!(Swap::exchange(coins, keyset.info.id, coins.iter().map(|it| it.amount).sum(), random).request()).to_string()
}

/// Makes one record of all that the treasury has, as a copy of its folder does when it finds a token's steps at the bank.
fn join_records(bank: &Bank) {
    let folder = bank.dir().join("treasury/redeemed");
    let paths = Vec::from_iter(std::fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path()));
    let records = paths.iter().map(|path| std::fs::read_to_string(path).unwrap().parse::<Value>().unwrap());
    let joined = records.reduce(|mut joined, next| {
        for list in ["/inputs", "/outputs", "/minting/secrets", "/reply/signatures"] {
            let more = next.pointer(list).unwrap().as_array().unwrap();
            joined.pointer_mut(list).unwrap().as_array_mut().unwrap().extend_from_slice(more);
        }
        joined
    });
    paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    std::fs::write(folder.join("joined.json"), joined.unwrap().to_string()).unwrap();
}

/// The exit status of a command whose output and remarks both go to a full disk.
fn status_unheard(bank: &Bank, arguments: &[&str]) -> Option<i32> {
    let full = || File::create("/dev/full").unwrap();
    Command::new(TALLOW).current_dir(bank.dir()).args(arguments).stdout(full()).stderr(full()).status().unwrap().code()
}

/// A core system tells the holder that a token is bad on status 1, and that it is spent on 3 (bursar-7, bursar-13).
#[test]
fn the_status_of_a_redemption_or_an_issue_is_true_of_the_money() {
    let (rig, tokens) = with_short_coins("15s", [1, 2]);
    let lasting = swap_of(&rig, &rig.issue(4));
    assert_eq!(tallow(rig.dir(), &["treasury", "redeem", &lasting]).status.code(), Some(1));
    await_expiry(&rig, &tokens);
    let (token, swap) = (tokens[0].to_string(), swap_of(&rig, &tokens[1].coins));
    let redeem = |request| ["treasury", "redeem", "--order=1", request];
    for command in [&redeem(&token)[..], &redeem(&swap), &["issue", "8", "--order=1"]] {
        assert_eq!(status_unheard(&rig, command), Some(4), "{}", command[1]);
        assert!(!rig.run(command).is_empty());
    }
    let books = money(&rig);
    assert_eq!([&books["redeemed"], &books["outstanding"]], [3, 15]);
}

/// The treasury has the only copy of a token that went astray (bursar-11).
#[test]
fn an_issued_token_that_expired_uncollected_is_printed_for_its_redemption() {
    let order = ["issue", "1", "--order=astray"];
    let rig = Rig::new(&["--epoch=5s", "--spendable=15s", "--retry-window=1h"]);
    let token = rig.run(&order);
    await_expiry(&rig, &[read_token(&rig.client(), &token)]);
    let repeat = tallow(rig.dir(), &order);
    assert_eq!((repeat.status.code(), repeat.stdout), (Some(3), token.into_bytes()));
}

/// ember-2, tallyman-1
#[test]
fn a_redemption_that_a_loss_took_is_recorded_again_and_never_paid_twice() {
    let (mut rig, tokens) = with_short_coins("15s", [1, 2, 4, 8]);
    await_expiry(&rig, &tokens);
    // One record has two steps, of which the loss takes only the second.
    rig.run(&["treasury", "redeem", "--order=1", &tokens[2].to_string()]);
    let backup = rig.back_up("all");
    rig.run(&["treasury", "redeem", "--order=1", &tokens[3].to_string()]);
    join_records(&rig);
    let requests = [tokens[0].to_string(), swap_of(&rig, &tokens[1].coins)];
    let redeem_all = |bank: &Bank| requests.each_ref().map(|it| bank.run(&["treasury", "redeem", "--order=1", it]));
    let first = redeem_all(&rig);
    restore(&mut rig, &backup);
    accept(&rig, &["--accept-loss=0", "--last-payout=0"]);

    // The bank has forgotten both, but the treasury has not. So each is refused in its other form.
    for request in [swap_of(&rig, &tokens[0].coins), tokens[1].to_string()] {
        assert_eq!(tallow(rig.dir(), &["treasury", "redeem", "--order=1", &request]).status.code(), Some(3));
    }
    // Until they are on record again, no mishap may end the hold (ebb-2).
    let (noted, elsewhere) = (rig.dir().join("treasury/redeemed"), rig.dir().join("elsewhere"));
    std::fs::rename(&noted, &elsewhere).unwrap();
    fail(rig.dir(), &["resume-mints"], "--redemptions-repeated");
    std::fs::rename(&elsewhere, &noted).unwrap();
    std::fs::write(noted.join("0.json"), "").unwrap();
    fail(rig.dir(), &["resume-mints", "--redemptions-repeated"], "0.json");
    assert_eq!(rig.led_status()["mints_held"], true);
    std::fs::remove_file(noted.join("0.json")).unwrap();
    rig.run(&["rotate", "seed"]);
    rig.run(&["resume-mints", "--redemptions-repeated"]);
    assert!(are_spent(&rig, &tokens), "a coin that was paid for is unspent");
    assert_eq!(redeem_all(&rig), first);
    let books = money(&rig);
    assert_eq!([&books["redeemed"], &books["outstanding"]], [15, 15]);
}

/// A copy of `treasury/` that is as old as the restored disks agrees with the books in everything (notary-4).
#[test]
fn no_copy_of_the_treasurys_folder_passes_for_the_one_that_made_every_redemption() {
    let (mut rig, tokens) = with_short_coins("15s", [1, 2]);
    await_expiry(&rig, &tokens);
    rig.run(&["treasury", "redeem", "--order=1", &tokens[0].to_string()]);
    let (backup, [noted, live]) = (rig.back_up("all"), ["treasury/redeemed", "live"].map(|it| rig.dir().join(it)));
    copy_folder(&noted, &rig.dir().join("old"));
    rig.run(&["treasury", "redeem", "--order=2", &tokens[1].to_string()]);
    restore(&mut rig, &backup);
    std::fs::rename(&noted, &live).unwrap();
    std::fs::rename(rig.dir().join("old"), &noted).unwrap();
    accept(&rig, &["--accept-loss=0", "--last-payout=0"]);

    fail(rig.dir(), &["resume-mints"], "--redemptions-repeated");
    assert_eq!(rig.led_status()["mints_held"], true);
    copy_folder(&live, &noted);
    rig.run(&["resume-mints", "--redemptions-repeated"]);
    assert!(are_spent(&rig, &tokens));
}

/// ember-2
#[test]
fn a_lost_redemption_whose_new_coins_keyset_is_archived_still_spends_the_old_coins() {
    let mut rig = Rig::new(&["--epoch=5s", "--spendable=15s", "--retry-window=1s"]);
    let old = [read_token(&rig.client(), &rig.run(&["issue", "1"]))];
    let is_archived = |rig: &Rig, token: &Token| {
        rig.client().keysets().into_result().is_ok_and(|listed| listed.iter().all(|it| it.id != token.coins[0].id))
    };
    until("the old coin's keyset to be archived", || is_archived(&rig, &old[0]));
    let backup = rig.back_up("all");
    let new = read_token(&rig.client(), &rig.run(&["treasury", "redeem", "--order=1", &old[0].to_string()]));
    until("the new coin's keyset to be archived", || is_archived(&rig, &new));
    restore(&mut rig, &backup);
    accept(&rig, &["--accept-loss=1", "--last-payout=0"]);
    crate::bank::confirm_time(rig.dir());
    until("the restored bank to archive it too", || is_archived(&rig, &new));

    assert!(!are_spent(&rig, &old));
    rig.run(&["resume-mints", "--redemptions-repeated"]);
    assert!(are_spent(&rig, &old));
    assert_eq!(money(&rig)["redeemed"], 1);
    // Its holder has lost nothing by that.
    rig.run(&["treasury", "redeem", "--order=2", &new.to_string()]);
}

/// ember-5
#[test]
fn a_coin_that_one_history_spent_and_another_redeemed_is_a_deficit() {
    let (mut rig, tokens) = with_short_coins("45s", [1, 2]);
    let backup = rig.back_up("a b");
    rig.await_health();
    exchange(&rig.client(), &tokens[0].coins).into_result().unwrap();
    rig.run(&["audit"]);
    rig.end("c", Signal::TERM);
    rig.power_off("c");
    rig.put_back(&backup, "a b");
    rig.start("a b");
    recover(&rig, &[]);
    rig.run(&["resume-mints", "--redemptions-repeated"]);
    crate::bank::confirm_time(rig.dir());
    await_expiry(&rig, &tokens);
    rig.run(&["treasury", "redeem", "--order=1", &tokens[0].to_string()]);
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &[]);
    rig.await_health();
    assert_eq!(money(&rig)["deficit"], 1, "the books do not show that a coin was honoured twice");
    rig.run(&["resume-mints", "--redemptions-repeated"]);
    rig.run(&["treasury", "redeem", "--order=1", &tokens[1].to_string()]);
    let books = money(&rig);
    assert_eq!(["honoured_twice", "expired", "redeemed", "overdrawn"].map(|it| &books[it]), [1, 2, 2, 0]);
    rig.run(&["audit", "--recount"]);
}
