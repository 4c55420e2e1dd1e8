//! Commands that are run again: money moves once, and is reported as new once.

use crate::statuses::Customer;
use crate::town::Town;
use crate::user::{Reply, User};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// Runs a command until it has sent a request to `lost`, which gets no answer.
pub fn interrupt(customer: &Customer, lost: &'static str, arguments: &[&str]) {
    let was_sent = Arc::new(AtomicBool::new(false));
    let note = Arc::clone(&was_sent);
    customer.set(move |path| (path == lost).then(|| note.store(true, SeqCst)).map(|()| (503, Vec::new())));
    while !was_sent.load(SeqCst) {
        assert_eq!(customer.status(arguments), 4);
    }
    customer.set(|_| None);
}

pub fn closed_pipe() -> std::io::PipeWriter {
    std::io::pipe().unwrap().1
}

/// pocket-10
#[test]
fn a_token_that_is_saved_for_an_order_is_new_money_only_for_that_order() {
    let town = Town::start(&[]);
    let (shop, token) = (Customer::new(&town, "shop"), town.issue(21));
    let sale = ["receive", &token, "--order=8"];
    interrupt(&shop, "/v1/swap", &sale);
    assert_eq!(shop.user.once(&["receive", &token]).status, 5);
    assert_eq!(shop.user.json(&sale)["repeat"], false);
}

/// trail-20, kc-6
#[test]
fn money_leaves_only_under_an_id() {
    let town = Town::start(&[]);
    let ann = town.user("ann");
    for command in [&["send", "10"][..], &["withdraw", "10", "account"]] {
        let refused = ann.once(command);
        assert!(refused.status == 2 && refused.remarks.contains("`--order new`"), "{refused:?}");
        let with_new_id = [command, &["--order=new"]].concat();
        assert_eq!(Reply::from(ann.command(&with_new_id).stderr(closed_pipe()).output().unwrap()).status, 1);
    }
    assert_eq!(ann.ok(&["balance"]), "100 sat");
    assert_ne!(ann.ok(&["send", "10", "--order=new"]), ann.ok(&["send", "10", "--order=new"]));
}

/// trail-20, kc-6
#[test]
fn a_payment_is_made_once_though_its_first_run_is_killed_as_it_exits() {
    let town = Town::start(&[]);
    let (ann, remarks) = (town.user("ann"), town.path("remarks"));
    for (command, left) in [(&["send", "30"][..], 70), (&["withdraw", "30", "account"], 40)] {
        let mut first = ann.command(&[command, &["--order=new"]].concat());
        let result = town.kill_at_exit(first.stderr(std::fs::File::create(&remarks).unwrap()));
        let said = std::fs::read_to_string(&remarks).unwrap();
        let id = said.lines().next().unwrap().rsplit(' ').next().unwrap();
        assert_eq!(ann.ok(&[command, &["--order", id]].concat()), result.trim_end());
        assert_eq!(ann.json(&["balance"])["available"], left);
    }
}

/// Release 0.6.0 resumed such a payment when its command was run again (pocket-16, fob-3).
#[test]
fn a_payment_that_an_earlier_release_left_unreported_is_not_made_again_under_a_new_id() {
    let town = Town::start(&[]);
    let (ann, backup) = (town.user("ann"), User::new(town.path("backup")));
    let (id, again) = (town.withdraw_unreported(&ann, 30), ["withdraw", "30", "account", "--order=new"]);
    let is_refused = |user: &User| {
        let reply = user.once(&again);
        reply.status == 1 && reply.remarks.contains(&format!("settle {id}"))
    };
    assert!(is_refused(&ann));
    assert_eq!(ann.ok(&["balance"]), "70 sat");
    ann.ok(&["backup", backup.folder.to_str().unwrap()]);
    assert!(is_refused(&ann) && is_refused(&backup));
    assert_eq!(ann.json(&["settle", &id])["state"], "withdrawn");
    ann.ok(&again);
    assert_eq!(ann.ok(&["balance"]), "40 sat");
}

/// pocket-18
#[test]
fn a_withdrawal_whose_result_cannot_be_printed_gives_4_and_is_made_once() {
    let town = Town::start(&[]);
    let (ann, withdraw) = (town.user("ann"), ["withdraw", "10", "account", "--json", "--order=rent"]);
    assert_eq!(Reply::from(ann.command(&withdraw).stdout(closed_pipe()).output().unwrap()).status, 4);
    let unlogged = Reply::from(ann.command(&withdraw).stderr(closed_pipe()).output().unwrap());
    assert!(unlogged.status == 0 && unlogged.out.contains("withdrawn"), "{unlogged:?}");
    assert_eq!(ann.ok(&["balance"]), "90 sat");
}

/// pocket-23
#[test]
fn the_command_that_finishes_a_withdrawal_shows_its_refund_quote() {
    let town = Town::start(&[]);
    let quote = &town.refund_quote("ann");
    assert_eq!(town.user("heir").ok(&["deposit", "--quote", quote]), "cleared: 80 sat");
}

/// pocket-38
#[test]
fn a_quote_is_new_money_once() {
    let town = Town::start(&[]);
    let (quote, shop) = (town.refund_quote("ann"), town.user("shop"));
    let claim = || shop.once(&["deposit", "--quote", &quote]).status;
    assert_eq!([claim(), claim()], [0, 5]);
}

/// satchel-1
#[test]
fn settling_a_melted_withdrawal_says_what_became_of_it() {
    let town = Town::start(&[]);
    let ann = Customer::new(&town, "ann");
    ann.user.ok(&["receive", &town.issue(100)]);
    let withdraw = ["withdraw", "80", "account", "--order=rent"];
    interrupt(&ann, "/v1/melt/treasury", &withdraw);
    let melted = town.restored("ann").json(&withdraw);
    assert!(melted["refund"].is_null(), "a copy could no longer tell who took the refund");
    let settle = || ann.user.json(&["settle", melted["id"].as_str().unwrap()]);
    assert_eq!([&settle(), &settle()], [&melted; 2]);
    town.operate(&["treasury", "reject", "1"]);
    assert_eq!(settle()["state"], "back");
}

/// trail-18
#[test]
fn a_token_can_be_given_an_order_until_it_is_reported() {
    let town = Town::start(&[]);
    let (shop, [first, second]) = (Customer::new(&town, "shop"), [(); 2].map(|()| town.issue(21)));
    let status = |arguments: &[&str]| shop.user.once(&[&["receive"], arguments].concat()).status;
    interrupt(&shop, "/v1/swap", &["receive", &first]);
    assert_eq!([status(&[&first, "--order=1"]), status(&[&first, "--order=2"]), status(&[&first])], [0, 3, 5]);
    interrupt(&shop, "/v1/swap", &["receive", &second]);
    assert_eq!(shop.user.ok(&["balance"]), "42 sat");
    assert_eq!([status(&[&second, "--order=1"]), status(&[&second]), status(&[&second, "--order=2"])], [3, 0, 3]);
}

/// trail-19
#[test]
fn a_backup_does_not_say_that_a_token_was_reported_if_it_cannot_know() {
    let town = Town::start(&[]);
    let (shop, token, backup) = (Customer::new(&town, "shop"), town.issue(21), User::new(town.path("backup")));
    interrupt(&shop, "/v1/swap", &["receive", &token]);
    shop.user.ok(&["backup", backup.folder.to_str().unwrap()]);
    shop.user.ok(&["balance"]);
    for reply in [(); 2].map(|()| backup.once(&["receive", &token])) {
        assert!(reply.status == 1 && reply.out.starts_with("untraced"), "{reply:?}");
    }
}

#[test]
#[ignore = "known bug: trail-19, kc-5"]
#[should_panic(expected = "a sale never gave 0")]
fn a_token_without_an_id_gives_0_though_its_first_run_is_killed_as_it_exits() {
    let town = Town::start(&[]);
    let (shop, token) = (town.user("shop"), town.issue(21));
    town.kill_at_exit(&mut shop.command(&["receive", &token]));
    assert_ne!(shop.once(&["receive", &token]).status, 5, "a sale never gave 0");
}

/// basket-5
#[test]
fn evidence_that_is_asked_for_after_a_revocation_has_the_new_key() {
    let town = Town::start(&[]);
    let (ann, shop, file) = (town.user("ann"), town.user("shop"), town.path("evidence").display().to_string());
    let invoice = shop.ok(&["invoice", "21", "--lock=10m"]);
    shop.ok(&["receive", &ann.ok(&["pay", &invoice])]);
    ann.ok(&["settle", &invoice]);
    let stolen = ann.json(&["keys"])["bank"].take();
    town.rotate_seed();
    town.operate(&["revoke"]);
    // A signer may hear of it later than the operator.
    let began = Instant::now();
    while ann.json(&["keys"])["bank"] == stolen {
        assert!(began.elapsed() < Duration::from_secs(60), "the wallet shows the stolen key");
        ann.ok(&["settle", &invoice, "--evidence", &file]);
    }
    let verdict = ann.ok(&["verify", &file, "--bank-key", ann.json(&["keys"])["bank"].as_str().unwrap()]);
    assert!(verdict.contains("21 went to the payee"), "{verdict}");

    // fob-8
    let keys = ann.ok(&["keys"]);
    ann.ok(&["gateways", "--url", &town.url]);
    assert_eq!(ann.ok(&["keys"]), keys);
}

/// clasp-1
#[test]
fn a_token_that_an_order_is_adopting_is_new_money_only_for_that_order() {
    let town = Town::start(&[]);
    let (shop, token) = (Customer::new(&town, "shop"), town.issue(21));
    let sale = ["receive", &token, "--order=1"];
    interrupt(&shop, "/v1/swap", &sale[..2]);
    interrupt(&shop, "/v1/swap", &sale);
    assert_eq!([&sale[..2], &sale, &sale[..2]].map(|it| shop.user.once(it).status), [5, 0, 5]);
}

/// clasp-2
#[test]
fn a_token_that_an_order_could_not_adopt_is_still_unreported() {
    let town = Town::start(&[]);
    let shop = Customer::new(&town, "shop");
    for (order, words, last) in [("--order=1", 3, 0), ("--order=2", 2, 3)] {
        let sale = ["receive", &town.issue(21), order, "--invoice", &shop.user.ok(&["invoice", "21"])];
        interrupt(&shop, "/v1/swap", &sale[..2]);
        assert_eq!([&sale, &sale[..words], &sale[..3]].map(|it| shop.user.once(it).status), [1, 0, last]);
    }
}

/// clasp-3
#[test]
fn a_backup_does_not_refuse_an_order_a_token_that_may_be_unreported() {
    let town = Town::start(&[]);
    let (shop, token, backup) = (Customer::new(&town, "shop"), town.issue(21), User::new(town.path("backup")));
    interrupt(&shop, "/v1/swap", &["receive", &token]);
    shop.user.ok(&["balance"]);
    shop.user.ok(&["backup", backup.folder.to_str().unwrap()]);
    for words in [3, 3, 2] {
        let reply = backup.once(&["receive", &token, "--order=1"][..words]);
        assert!(reply.status == 1 && reply.out.starts_with("untraced"), "{reply:?}");
    }
}

/// clasp-4
#[test]
fn a_restored_history_has_an_adopted_token_once() {
    let town = Town::start(&[]);
    let (shop, token) = (Customer::new(&town, "shop"), town.issue(21));
    let sale = ["receive", &token, "--order=1"];
    interrupt(&shop, "/v1/swap", &sale[..2]);
    shop.user.ok(&sale);
    let restored = town.restored("shop");
    assert_eq!([&sale[..2], &sale].map(|it| restored.once(it).status), [5, 0]);
    assert_eq!(restored.json(&["history"]).as_array().unwrap().len(), 1, "the history has the token twice");
}

/// fob-2
#[test]
fn an_invoice_gives_the_same_token_once_settle_has_seen_it_collected() {
    let town = Town::start(&[]);
    let (ann, shop) = (town.user("ann"), town.user("shop"));
    let invoice = shop.ok(&["invoice", "21"]);
    let token = ann.ok(&["pay", &invoice]);
    shop.ok(&["receive", &token]);
    ann.ok(&["settle", &invoice]);
    assert_eq!(ann.ok(&["pay", &invoice]), token);
}

/// fob-10
#[test]
fn a_repeat_on_a_full_disk_gives_4() {
    let town = Town::start(&[]);
    let (ann, withdraw) = (town.user("ann"), ["withdraw", "10", "account", "--order=rent"]);
    let (result, command) = (ann.ok(&withdraw), ann.command(&withdraw));
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", r#"trap "" XFSZ; ulimit -f 1; exec "$0" "$@""#]).arg(command.get_program());
    let reply = Reply::from(limited.args(command.get_args()).output().unwrap());
    assert!(reply.status == 4 && reply.remarks.contains("cannot be read or written"), "{reply:?}");
    assert_eq!(ann.ok(&withdraw), result);
}

/// fob-11
#[test]
fn a_repeat_hands_over_no_token_that_has_expired() {
    let town = Town::start(&["--epoch=10s", "--spendable=40s", "--retry-window=1h"]);
    let (ann, send, began) = (town.user("ann"), ["send", "30", "--order=1"], Instant::now());
    let keyset = ann.ok(&send).parse::<tallow_cashu::token::Token>().unwrap().coins[0].id;
    let client = tallow_wallet::Client::new(std::slice::from_ref(&town.url), None).unwrap();
    let has_expired = |it: &tallow_wallet::KeysetInfo| it.expired && it.id.as_bytes().starts_with(keyset.as_bytes());
    while !client.keysets().into_result().unwrap().iter().any(has_expired) {
        assert!(began.elapsed() < Duration::from_secs(300), "the coins do not expire");
        std::thread::sleep(Duration::from_millis(200));
    }
    assert_eq!(ann.insist(&send).status, 3);
}
