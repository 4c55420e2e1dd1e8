//! Limits, pauses and changes of terms, while the bank runs.

use crate::bank::{Bank, Paid, tallow, until};
use serde_json::{Value, json};

fn words(command: &str) -> Vec<&str> {
    command.split(' ').collect()
}

#[track_caller]
pub fn run(bank: &Bank, command: &str) -> String {
    bank.run(&words(command)).trim().into()
}

/// The command must say why it was held up, and must not call that final.
#[track_caller]
fn is_held_up(bank: &Bank, command: &str, why: &str) {
    let output = tallow(bank.dir(), &words(command));
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.code() == Some(4) && said.contains(why), "{command}: {}\n{said}", output.status);
}

/// Waits until every zone shows this at a JSON pointer of `/v1/info`.
fn await_info(bank: &Bank, pointer: &str, value: Value) {
    for gateway in bank.gateways().chunks(1) {
        let client = tallow_wallet::Client::new(gateway, None).unwrap();
        until(pointer, || {
            client.call::<Value>("/v1/info", None).into_result().unwrap().pointer(pointer) == Some(&value)
        });
    }
}

pub fn open_wallet(bank: &Bank, name: &str, funds: u64) {
    run(bank, &format!("wallet -w {name} init --url {}", bank.gateways()[0]));
    run(bank, &format!("wallet -w {name} receive {}", run(bank, &format!("issue {funds}"))));
}

#[track_caller]
pub fn balance(bank: &Bank, name: &str) -> u64 {
    run(bank, &format!("wallet -w {name} balance --json")).parse::<Value>().unwrap()["available"].as_u64().unwrap()
}

#[test]
fn what_a_limit_holds_up_goes_through_once_it_is_raised() {
    let bank = Bank::start(&[]);
    open_wallet(&bank, "alice", 500);
    let request = run(&bank, "wallet -w alice deposit 101");
    run(&bank, "wallet -w alice withdraw 60 DE01 --order early");
    let limits = "\n[limits]\ndeposit = 100\npayout = 50\nissue = 400\noutstanding = 900\n";
    bank.edit_plan(|plan| plan + limits);
    assert!(run(&bank, "apply").contains("change limits.payout: from none to 50 sat"));
    await_info(&bank, "/limits", json!({ "deposit": 100, "payout": 50, "issue": 400, "outstanding": 900 }));
    await_info(&bank, "/nuts/5/methods/0/max_amount", json!(50));

    run(&bank, "issue 400");
    let held = [
        ("issue 401 --order large".to_owned(), "limit of 400 for an issue"),
        ("issue 61 --order more".into(), "limit of 900 outstanding"),
        (format!("treasury deposit {request} p1"), "limit of 100 for a deposit"),
        ("wallet -w alice deposit 102".into(), "pay nothing yet"),
        ("wallet -w alice withdraw 51 DE01 --order late".into(), "limit of 50 for a payout"),
    ];
    held.iter().for_each(|(command, why)| is_held_up(&bank, command, why));
    assert_eq!(balance(&bank, "alice"), 440, "a withdrawal that could not start has tied up coins");
    run(&bank, "issue 60");
    run(&bank, "wallet -w alice withdraw 60 DE01 --order early");
    run(&bank, "treasury reject 1");
    assert_eq!(balance(&bank, "alice"), 500, "a refund is owed whatever is outstanding");

    bank.edit_plan(|plan| plan.replace(limits, ""));
    run(&bank, "apply --overwrite");
    await_info(&bank, "/nuts/5/methods/0", json!({ "method": "treasury", "unit": "sat" }));
    held.iter().for_each(|(command, _)| _ = run(&bank, command));
    assert_eq!(balance(&bank, "alice"), 500 + 101 - 51);
    run(&bank, "audit");
}

#[test]
fn a_pause_outlasts_a_restart_and_stops_no_payment_and_no_retry() {
    let mut bank = Bank::start(&[]);
    open_wallet(&bank, "alice", 100);
    let [first, second] = [8, 16].map(|amount| run(&bank, &format!("wallet -w alice deposit {amount}")));
    run(&bank, &format!("treasury deposit {first} p1"));
    run(&bank, "pause deposits payouts");
    await_info(&bank, "/nuts/5/disabled", json!(true));
    is_held_up(&bank, "wallet -w alice withdraw 1 DE01 --order new", "paused payouts");
    run(&bank, "wallet -w alice send 3 --order new");
    run(&bank, "resume payouts");
    await_info(&bank, "/nuts/5/disabled", json!(false));
    run(&bank, "wallet -w alice withdraw 1 DE01 --order new");

    bank.restart(&[]);
    bank.await_health();
    assert_eq!(bank.led_status()["paused"], json!(["deposits"]));
    is_held_up(&bank, &format!("treasury deposit {second} p2"), "paused deposits");
    run(&bank, &format!("treasury deposit {first} p1"));
    run(&bank, "resume deposits");
    run(&bank, &format!("treasury deposit {second} p2"));
}

#[test]
fn a_new_fee_and_schedule_come_with_a_new_keyset_and_wallets_pay_across_both() {
    let mut bank = Bank::start(&["--epoch=5s", "--spendable=1h", "--retry-window=1s"]);
    open_wallet(&bank, "alice", 1000);
    open_wallet(&bank, "shop", 1);
    let (first, spare) = (bank.issue(7), bank.issue(7));
    let old = Paid::new(&bank.client(), first);
    let terms =
        "name = \"New\"\nnotice = \"<b>Fees</b> rise\"\ncontacts = { email = \"a@bank.example\" }\nfee_ppk = 1000";
    bank.edit_plan(|plan| {
        plan.replace("fee_ppk = 0", "").replace("name = \"Tallow dev bank\"", terms).replace("\"5s\"", "\"1day\"")
    });
    assert!(run(&bank, "apply --dry-run").contains("change fee_ppk: from 0 to 1000"));
    run(&bank, "apply");
    await_info(&bank, "/name", json!("New"));
    await_info(&bank, "/motd", json!("<b>Fees</b> rise"));
    await_info(&bank, "/contact", json!([{ "method": "email", "info": "a@bank.example" }]));
    until("the new fee", || bank.client().active_keyset().into_result().unwrap().info.input_fee_ppk == 1000);

    // Old coins are spent for nothing, and the coins that they buy are not.
    let fresh = Paid::new(&bank.client(), spare).coins;
    assert_eq!(crate::bank::verdict(&bank.client(), &fresh, crate::bank::PATIENCE), Some(400));
    for _ in 0..2 {
        let invoice = run(&bank, "wallet -w shop invoice 21");
        let token = run(&bank, &format!("wallet -w alice pay {invoice}"));
        assert!(run(&bank, &format!("wallet -w shop receive {token}")).starts_with("cleared: 21 sat"));
    }
    let held = balance(&bank, "alice") + balance(&bank, "shop");
    bank.restart(&[]);
    old.still_stands(&bank.gateways());
    let fees = run(&bank, "audit --json").parse::<Value>().unwrap()["money"]["fees"].as_u64().unwrap();
    assert!(fees > 0 && held + fees == 1001, "{held} is held, and {fees} was paid in fees");
}

/// coffer-15, coffer-16
#[test]
fn without_its_archive_a_bank_is_paused_in_full_and_says_what_a_statement_waits_for() {
    let share = tempfile::tempdir().unwrap();
    let archive = share.path().join("archive");
    let bank = Bank::start(&["--archive", &format!("file://{}", archive.display())]);
    let coins = bank.issue(1);
    run(&bank, "statement");
    until("the archive to be out of reach", || {
        _ = std::fs::rename(&archive, tempfile::tempdir_in(&share).unwrap().keep());
        std::fs::write(&archive, "").is_ok()
    });
    Paid::new(&bank.client(), coins);
    let command = |words| crate::bank::tallow(bank.dir(), words);
    let (pause, statement) = std::thread::scope(|scope| {
        let statement = scope.spawn(|| command(&["statement"]));
        (command(&["pause", "deposits", "payouts"]), statement.join().unwrap())
    });
    assert_eq!(bank.led_status()["paused"], serde_json::json!(["deposits", "payouts"]), "{pause:?}");
    assert!(String::from_utf8_lossy(&statement.stderr).contains("waiting for the archive"), "{statement:?}");
}

#[test]
#[ignore = "known bug: kb-45"]
#[should_panic(expected = "a quoted melt got no answer")]
fn a_melt_that_was_quoted_before_its_limit_was_lowered_gets_an_answer() {
    let bank = Bank::start(&[]);
    let (client, asked) = (bank.client(), json!({ "amount": 64, "unit": "sat", "request": "DE01" }));
    let quoted = client.post::<Value>("/v1/melt/quote/treasury", &asked).into_result().unwrap();
    let melt = json!({ "quote": quoted["quote"], "inputs": [bank.issue(64)[0].to_input()] }).to_string();
    bank.edit_plan(|plan| plan + "\n[limits]\npayout = 50\n");
    run(&bank, "apply");
    until("an answer", || {
        let (status, body) = client.attempt("/v1/melt/treasury", Some(melt.as_bytes()), crate::bank::PATIENCE).unwrap();
        assert!(!String::from_utf8(body).unwrap().contains(r#""reason":"limit""#), "a quoted melt got no answer");
        status != 503
    });
}
