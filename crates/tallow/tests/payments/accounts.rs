//! Money in and out, and what the wallet tells of it.

use crate::town::Town;
use crate::user::{PROGRAM, User};
use serde_json::{Value, json};
use std::fs;
use std::process::Command;
use tallow::LocalBank;

#[test]
fn a_deposit_is_minted_once_even_by_a_restored_wallet() {
    let town = Town::start(&[]);
    let ann = town.user("ann");
    let [first, second] = ["500", "500"].map(|amount| ann.ok(&["deposit", amount]));
    assert!(first.starts_with("deposit1-500-") && first != second);
    assert_eq!(ann.ok(&["balance"]).lines().next(), Some("100 sat"));
    town.operate(&["treasury", "deposit", &first, "transfer-1"]);
    assert_eq!([(); 2].map(|()| ann.json(&["balance"])["available"].take()), [600, 600]);

    let named = ann.ok(&["deposit", "7", "--order=top-up"]);
    town.operate(&["treasury", "deposit", &named, "transfer-2"]);
    let restored = town.restored("ann");
    assert_eq!([(); 2].map(|()| restored.ok(&["deposit", "7", "--order=top-up"])), [named.clone(), named]);
    assert_eq!(restored.once(&["deposit", "8", "--order=top-up"]).status, 3);
    assert_eq!(restored.json(&["balance"])["available"], 607);
    town.operate(&["audit"]);
}

#[test]
fn a_withdrawal_is_paid_out_once_and_comes_back_if_it_is_rejected() {
    let town = Town::start(&[]);
    let ann = town.user("ann");
    let snapshot = town.snapshot(&ann, "snapshot");
    let withdraw = ["withdraw", "21", "DE89 3704 0044 0532 0130 00", "--order=rent"];
    assert!([&ann, &ann, &snapshot].iter().all(|user| user.ok(&withdraw).starts_with("withdrawn: 21 sat")));
    assert_eq!(ann.once(&["withdraw", "21", "elsewhere", "--order=rent"]).status, 3);
    assert_eq!(ann.once(&["withdraw", "80", "elsewhere", "--order=new"]).status, 1);
    ann.ok(&["withdraw", "9", "not an iban", "--order=new"]);
    assert_eq!(ann.ok(&["balance"]), "70 sat");
    let feed = town.operate(&["treasury", "payouts", "--after=0"]);
    let payouts: Vec<Value> = feed.lines().map(|line| line.parse().unwrap()).collect();
    assert!(payouts.iter().map(|it| it["amount"].clone()).eq([21, 9]), "{feed}");

    town.operate(&["treasury", "reject", &payouts[1]["number"].to_string()]);
    let balance = ann.once(&["balance"]);
    assert!(balance.out == "79 sat" && balance.remarks.contains("rejected"), "{balance:?}");
    assert_eq!(town.restore("ann", &[]).out, "cleared: 79 sat");
    town.operate(&["audit"]);
}

/// unsettled-1
#[test]
fn a_payment_that_was_collected_is_not_listed_as_unsettled() {
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let invoice = shop.ok(&["invoice", "21"]);
    let token = payer.ok(&["pay", &invoice]);
    assert!(payer.ok(&["balance"]).starts_with("79 sat\n21 sat in unsettled payment "));
    shop.ok(&["receive", &token]);
    assert_eq!(payer.ok(&["balance"]), "79 sat");
    assert_eq!(payer.ok(&["pay", &invoice]), token);
    assert_eq!(payer.ok(&["settle", &invoice]), "taken: 21 went to the payee, by the invoice's own spend");
}

#[test]
fn history_keeps_a_strangers_memo_as_text() {
    const MEMO: &str = "=cmd|' /C calc'!A0,\"x\"\n\u{1b}[2J";
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let token = payer.ok(&["pay", &shop.ok(&["invoice", "21", "--memo", MEMO, "--order=@1"])]);
    shop.ok(&["receive", &token, "--order=@1"]);

    let history = shop.json(&["history"]);
    let kinds: Vec<_> =
        history.as_array().unwrap().iter().map(|it| (it["kind"].clone(), it["amount"].clone())).collect();
    assert_eq!(kinds, [(json!("received"), json!(100)), (json!("paid"), json!(21))]);
    assert_eq!((&history[1]["memo"], &history[1]["order"]), (&json!(MEMO), &json!("@1")));
    let csv = shop.ok(&["history", "--csv"]);
    let cell = MEMO.replace('"', "\"\"").replace('\u{1b}', r"\u{1b}");
    assert!(csv.contains(r#","'@1","#) && csv.ends_with(&format!(",\"'{cell}\"")), "{csv}");
    let shown = payer.ok(&["history"]);
    assert!(shown.lines().count() == 2 && shown.contains("=cmd") && !shown.contains('\u{1b}'), "{shown}");
}

#[test]
fn a_backup_is_a_wallet_and_replaces_only_an_unused_backup_of_the_same() {
    let town = Town::start(&[]);
    let (shop, other, backup) = (town.user("shop"), town.user("other"), User::new(town.path("backup")));
    let [place, others] = [&backup, &other].map(|user| user.folder.to_str().unwrap());
    shop.ok(&["backup", place]);
    let invoice = shop.ok(&["invoice", "21"]);
    shop.ok(&["backup", place]);
    shop.ok(&["receive", &town.issue(5)]);
    for (user, folder) in [(&other, place), (&shop, others), (&shop, shop.folder.to_str().unwrap())] {
        assert_eq!(user.once(&["backup", folder]).status, 1, "{folder}");
    }
    assert_eq!(backup.ok(&["receive", &other.ok(&["pay", &invoice]), "--invoice", &invoice]), "cleared: 21 sat");
    assert_eq!(backup.ok(&["balance"]), "126 sat");
    assert_eq!(shop.once(&["backup", place]).status, 1);
}

/// copy-12
#[test]
fn the_first_command_on_a_backup_settles_a_payment_that_was_made_since() {
    let town = Town::start(&[]);
    let (payer, shop, backup) = (town.user("payer"), town.user("shop"), User::new(town.path("backup")));
    payer.ok(&["backup", backup.folder.to_str().unwrap()]);
    let invoice = shop.ok(&["invoice", "20", "--lock", "1h"]);
    shop.ok(&["receive", &payer.ok(&["pay", &invoice])]);
    assert!(backup.ok(&["settle", &invoice]).starts_with("taken"));
}

/// scan-8
#[test]
fn any_command_on_a_backup_finds_the_coins_of_a_retired_keyset() {
    let town = Town::start(&[]);
    let (lost, backup) = (town.user("lost"), User::new(town.path("backup")));
    lost.ok(&["backup", backup.folder.to_str().unwrap()]);
    lost.ok(&["receive", &town.issue(49)]);
    town.rotate_seed();
    backup.ok(&["receive", &town.issue(1)]);
    let disk = tallow_disk::OsDisk::new(&backup.folder).unwrap();
    let mut wallet = tallow_wallet::orders::Wallet::open(&disk, [0; 32]).unwrap();
    assert_eq!(wallet.with_shop(tallow_wallet::orders::MAIN, |shop| Ok(shop.scan_gap())).unwrap(), None);
}

/// cents-1
#[test]
fn amounts_in_dollars_are_shown_at_their_value() {
    let (model, folder) = (Town::start(&[]), tempfile::tempdir().unwrap());
    let plan = fs::read_to_string(model.path("bank/bank.toml")).unwrap();
    drop(model);
    fs::write(folder.path().join("bank.toml"), plan.replace("[bank]\n", "[bank]\nunit = \"usd\"\n")).unwrap();
    let run = |arguments: &[&str]| {
        let output = Command::new(PROGRAM).args(arguments).current_dir(folder.path()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    run(&["init"]);
    ["machines/a", "machines/b", "machines/c"].iter().for_each(|machine| _ = run(&["format", machine]));
    let bank = LocalBank::start(PROGRAM.as_ref(), folder.path(), &[]).unwrap();
    let [ann, bob] = ["ann", "bob"].map(|name| User::new(folder.path().join(name)));
    [&ann, &bob].iter().for_each(|user| _ = user.init(&bank.cluster().unwrap().gateways[0]));

    assert_eq!(ann.ok(&["receive", &run(&["issue", "150"])]), "cleared: 1.50 usd");
    assert_eq!(ann.ok(&["receive", &run(&["issue", "12.5"])]), "cleared: 12.50 usd");
    assert_eq!((ann.ok(&["balance"]), ann.json(&["balance"])["available"].take()), ("14.00 usd".into(), json!(1400)));
    for report in [run(&["status"]), run(&["audit"])] {
        assert!(report.contains("14.00 usd outstanding") && !report.contains(" 1400 "), "{report}");
    }
    let invoice = bob.ok(&["invoice", "12.50"]);
    assert_eq!(ann.once(&["pay", &invoice, "--at-most=12.49"]).status, 1);
    let paid = ann.once(&["pay", &invoice, "--at-most=1250"]);
    assert!(paid.remarks.contains("for 12.50"), "{paid:?}");
    bob.ok(&["receive", &paid.out]);
    assert_eq!(ann.ok(&["settle", &invoice]), "taken: 12.50 went to the payee, by the invoice's own spend");
    assert!(
        ann.once(&["send", "2.00", "--order=new"])
            .remarks
            .contains("2.00 usd, fees included, and the wallet has 1.50 usd")
    );
    assert!(
        ann.ok(&["history", "--csv"]).contains(",12.50,") && ann.once(&["send", "1.005", "--order=new"]).status == 1
    );
}

#[test]
fn the_manuals_first_example_runs_as_it_is_written() {
    let (town, manual) = (Town::start(&[]), include_str!("../../../../docs/wallets.md"));
    let script = manual.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
    let script = format!("tallow() {{ \"$0\" \"$@\"; }}{}", script.replace("http://127.0.0.1:3338", &town.url));
    let output = Command::new("sh").args(["-ec", &script, PROGRAM]).current_dir(town.path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let printed = String::from_utf8(output.stdout).unwrap();
    for said in ["100 sat", "cleared: 21 sat", "taken: 21 went to the payee, by the invoice's own spend"] {
        assert!(script.contains(&format!("# {said}")) && printed.lines().any(|line| line == said), "{printed}");
    }
    assert!(printed.contains("\"DE89 3704") && printed.contains("withdrawn "), "{printed}");
}
