//! `tallow issue --order`.

use crate::bank::{Bank, TALLOW, copy_folder, exchange, read_token, tallow, until};
use crate::front::put_around;
use crate::treasury::money;
use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tallow_cashu::{Code, Sale};
use tallow_client::{Keyset, Outcome, Output, Swap, random};

fn issue(bank: &Bank, amount: &str, order: &str) -> (Option<i32>, String) {
    let output = tallow(bank.dir(), &["issue", amount, "--order", order]);
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

/// shop-11
#[test]
fn an_order_is_issued_once_though_its_run_is_killed_at_any_sync_or_as_it_exits() {
    let bank = Bank::start(&[]);
    let (source, library) = (bank.dir().join("fault.c"), bank.dir().join("fault.so"));
    let text = "#include <signal.h>\n#include <stdlib.h>\n#include <unistd.h>\nstatic int syncs;\n\
        int fsync(int file) { if (++syncs == atoi(getenv(\"FATAL_SYNC\"))) raise(SIGKILL); return fdatasync(file); }\n\
        __attribute__((destructor)) static void die(void) { raise(SIGKILL); }";
    fs::write(&source, text).unwrap();
    assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success());
    for step in 1u64.. {
        let (mut command, order) = (Command::new(TALLOW), step.to_string());
        command.current_dir(bank.dir()).args(["issue", "7", "--order", &order]);
        let killed = command.env("LD_PRELOAD", &library).env("FATAL_SYNC", &order).output().unwrap();
        let (status, token) = issue(&bank, "7", &order);
        assert_eq!((killed.status.code(), status), (None, Some(0)));
        exchange(&bank.client(), &read_token(&bank.client(), &token).coins).into_result().unwrap();
        assert_eq!(money(&bank)["outstanding"], 7 * step, "the money was made twice");
        if !killed.stdout.is_empty() {
            assert!(step > 6 && killed.stdout == token.as_bytes());
            break;
        }
    }
    assert_eq!(bank.run(&["issue", "--uncollected"]), "");
}

#[test]
fn an_order_keeps_its_token_and_its_amount_in_a_folder_that_has_gone_back() {
    const ORDER: &str = "-cs_test_a1B2c3D4e5F6g7H8i9J0k1L2m3N4o5P6q7R8s9T0u1V2w3X4y5Z6a7B8c9D0/../";
    let bank = Bank::start(&[]);
    let (treasury, backup) = (bank.dir().join("treasury"), bank.dir().join("backup"));
    copy_folder(&treasury, &backup);
    let first = issue(&bank, "7", ORDER);
    assert_eq!(first.0, Some(0));
    assert_eq!(bank.run(&["issue", "--uncollected"]).trim(), first.1.trim());
    let check = || assert_eq!(["8", "7"].map(|it| issue(&bank, it, ORDER)), [(Some(3), String::new()), first.clone()]);
    let go_back = || {
        fs::remove_dir_all(&treasury).unwrap();
        copy_folder(&backup, &treasury);
    };
    check();
    go_back();
    check();

    let active = || bank.client().active_keyset().into_result().unwrap().info.id;
    let old = active();
    bank.run(&["rotate", "seed"]);
    until("the new keyset", || active() != old);
    go_back();
    check();
    bank.run(&["rotate", "treasury"]);
    check();
    // issue-2
    fs::copy(treasury.join("key.json"), backup.join("key.json")).unwrap();
    go_back();
    assert_eq!(issue(&bank, "7", ORDER).0, Some(3), "the money was made twice");
    assert_eq!(money(&bank)["outstanding"], 7);
    assert_eq!(issue(&bank, "7", "").0, Some(2));
}

#[test]
fn only_the_treasury_can_use_the_name_of_an_order() {
    let bank = Bank::start(&[]);
    let (client, keyset) = (bank.client(), bank.client().active_keyset().into_result().unwrap());
    let swap = Swap::exchange(&bank.issue(1), keyset.info.id, 1, random);
    let request = Swap { sale: Some(Sale::of_treasury("1001").into()), ..swap }.request();
    assert!(matches!(client.post::<()>("/v1/swap", &request), Outcome::Refused(it) if it.is(Code::Malformed)));
    assert_eq!(issue(&bank, "7", "1001").0, Some(0));
}

/// The second run finds the token by restoring its outputs, which does not wait for the archive (notary-1).
#[test]
fn an_order_that_another_copy_has_issued_is_printed_only_once_it_is_archived() {
    let place = crate::archive::Place::new();
    let bank = Bank::start(&[&place.flag(), "--epoch=5s", "--spendable=1h", "--retry-window=1h"]);
    let (client, (_, token)) = (bank.client(), issue(&bank, "7", "1001"));
    let keyset = read_token(&client, &token).coins[0].id;
    let coins = bank.issue(1);
    fs::remove_dir_all(bank.dir().join("treasury/orders")).unwrap();
    until("the next keyset", || client.active_keyset().into_result().unwrap().info.id != keyset);
    place.set_mounted(false);
    exchange(&client, &coins).into_result().unwrap();
    assert_eq!(issue(&bank, "7", "1001"), (Some(4), String::new()));
    place.set_mounted(true);
    until("the same token", || issue(&bank, "7", "1001") == (Some(0), token.clone()));
}

/// issue-3
#[test]
fn an_order_whose_keyset_is_archived_is_not_issued_again_and_says_why() {
    let bank = Bank::start(&["--epoch=3s", "--spendable=10s", "--retry-window=4s"]);
    let (client, orders) = (bank.client(), bank.dir().join("treasury/orders"));
    let keyset = read_token(&client, &issue(&bank, "7", "1001").1).coins[0].id;
    fs::remove_dir_all(orders).unwrap();
    until("the keyset to be archived", || client.keysets().into_result().unwrap().iter().all(|it| it.id != keyset));
    // The command searches every keyset. If the next is archived meanwhile, it says to run it again.
    let mut output = None;
    until("a final answer", || {
        let output = output.insert(tallow(bank.dir(), &["issue", "7", "--order", "1001"]));
        assert!(output.stdout.is_empty(), "{output:?}");
        output.status.code() != Some(4)
    });
    let output = output.unwrap();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(3), 0));
    let reason = String::from_utf8(output.stderr).unwrap();
    assert!(reason.contains("archived"), "{reason}");
}

/// coffer-14, coffer-17
#[test]
fn the_notes_of_an_unfinished_order_serve_nobody_else_and_leave_its_amount_open() {
    let (bank, is_stopped) = (Bank::start(&[]), AtomicBool::new(true));
    put_around(&bank, move |path, pass_on| match path == "/v1/swap" && is_stopped.swap(false, Relaxed) {
        true => (503, br#"{"reason":"limit","detail":"above the limit"}"#.into()),
        false => pass_on(),
    });
    assert_eq!(issue(&bank, "5000", "1001").0, Some(4));
    let record = fs::read(bank.dir().join(format!("treasury/orders/{}.json", Sale::of_treasury("1001").name))).unwrap();
    let mut record: serde_json::Value = serde_json::from_slice(&record).unwrap();
    let (seen, keyset): (Swap, Keyset) = serde_json::from_value(record["progress"]["Begun"].take()).unwrap();
    let outputs = Output::split(keyset.info.id, 5000, random);
    for stolen in [Swap { outputs, ..seen.clone() }, Swap { sale: None, ..seen.clone() }] {
        assert!(matches!(bank.client().swap(&stolen, &keyset), Outcome::Refused(it) if it.is(Code::ProofInvalid)));
    }
    assert_eq!(issue(&bank, "500", "1001").0, Some(0));
    assert!(matches!(bank.client().swap(&seen, &keyset), Outcome::Refused(it) if it.is(Code::SaleCollected)));
    assert_eq!(money(&bank)["outstanding"], 500);
}

/// steward-2
#[test]
fn an_order_that_a_loss_took_is_recorded_again_and_no_other_folder_pays_it_twice() {
    use crate::treasury_losses::{accept, restore};
    let mut rig = crate::rig::Rig::new(&[]);
    rig.issue(1);
    let backup = rig.back_up("all");
    let (treasury, other) = (rig.dir().join("treasury"), rig.dir().join("other"));
    copy_folder(&treasury, &other);
    let [first, _] = [("640", "early"), ("64", "late")].map(|(amount, order)| issue(&rig, amount, order));
    restore(&mut rig, &backup);
    accept(&rig, &["--accept-loss=0"]);
    assert_eq!((issue(&rig, "640", "early"), &money(&rig)["outstanding"]), (first.clone(), &641.into()));

    rig.run(&["rotate", "treasury"]);
    rig.run(&["resume-mints"]);
    fs::copy(treasury.join("key.json"), other.join("key.json")).unwrap();
    fs::remove_dir_all(&treasury).unwrap();
    fs::rename(other, &treasury).unwrap();
    assert_eq!(issue(&rig, "64", "late").0, Some(3), "the order is paid twice");
    exchange(&rig.client(), &read_token(&rig.client(), &first.1).coins).into_result().unwrap();
}
