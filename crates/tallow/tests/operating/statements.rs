//! Daily statements, through a change of day, a restore and a pooling.

use crate::archive::Place;
use crate::bank::{Paid, fail, succeed, until};
use crate::pooling::{await_alarms, recover, with_a_spend_in_a_lost_zone};
use crate::rig::Rig;
use crate::treasury::{quote, report, text};
use crate::treasury_commands::melt;
use tallow_cashu::treasury::Statement;
use tallow_protocol::{Day, day_of, format_day, format_time};
use tallow_wallet::unix_now;
use tempfile::TempDir;

/// Moves every clock, and log time, to the morning of a day.
fn go_to(rig: &mut Rig, day: Day) {
    let ahead = day * 86_400 + 3600 - unix_now();
    rig.set_clocks("all", ahead.cast_signed());
    let confirm =
        || crate::bank::tallow(rig.dir(), &["confirm-time", &format_time(unix_now() + ahead)]).status.success();
    until("the new day", || confirm() && rig.status()["time"].as_u64().map(day_of) == Some(day));
}

fn statements(rig: &Rig, options: &[&str]) -> Vec<Statement> {
    serde_json::from_str(&rig.run(&[&["statement", "--json"], options].concat())).unwrap()
}

#[test]
fn a_closed_day_is_verified_without_the_bank_and_outlives_its_region() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    let (melted, day) = (rig.issue(64), day_of(unix_now()) + 2);
    go_to(&mut rig, day);
    rig.issue(5);
    melt(&rig, &melted, "Alice");
    assert_eq!(report(rig.dir(), text(&quote(&rig, 32)["request"]), "p"), 0);
    let date = format_day(day);
    fail(rig.dir(), &["statement", &format_day(day + 1)], "has not begun");
    fail(rig.dir(), &["statement", "2020-01-01"], "statements begin with");
    let so_far = statements(&rig, &[&date]).remove(0);
    go_to(&mut rig, day + 150);
    let closed = statements(&rig, &[&date]).remove(0);
    for (it, is_closed) in [(&so_far, false), (&closed, true)] {
        let figures = [it.opening, it.issues, it.deposits, it.payouts, it.closing, it.deposits_owed, it.payouts_owed];
        assert_eq!((it.closed, figures), (is_closed, [64, 5, 32, 64, 37, 32, 64]));
    }
    let liabilities = |line: &str| line.starts_with("tallow_money{figure=\"liabilities\"") && line.ends_with(" 37");
    until("the metric", || {
        crate::bank::page(&rig.node("a-sequencer"), "/metrics").is_some_and(|it| it.lines().any(liabilities))
    });

    let (elsewhere, key) = (TempDir::new().unwrap(), rig.client().receipt_key().into_result().unwrap().to_string());
    for (format, true_figure, false_figure) in [("--csv", ",64,5,", ",63,6,"), ("--json", "owed\": 32", "owed\": 31")] {
        let (printed, verify) = (rig.run(&["statement", format]), ["verify-statement", "file", "--key", &key]);
        std::fs::write(elsewhere.path().join("file"), &printed).unwrap();
        assert!(succeed(elsewhere.path(), &verify).contains("went from 0 to 37 sat"));
        std::fs::write(elsewhere.path().join("file"), printed.replace(true_figure, false_figure)).unwrap();
        fail(elsewhere.path(), &verify, "is not what the bank signed");
    }

    rig.erase("all");
    rig.start("all");
    rig.run(&["recover", "--accept-loss=0"]);
    assert!(rig.run(&["changes"]).contains("recovered the bank, with a loss"));
    let restored = statements(&rig, &["--from", &date]);
    assert_eq!(Statement { generation: 0, signature: closed.signature, ..restored[0].clone() }, closed);
    assert_eq!((restored.len(), restored[150].closing, restored[150].unknown_losses), (151, 37, 1));
}

#[test]
fn a_coin_that_two_histories_honoured_is_a_loss_in_the_statement() {
    let (mut rig, first) = with_a_spend_in_a_lost_zone();
    Paid::new(&rig.client_of("a"), first.spent);
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &[]);
    rig.await_health();
    rig.run(&["audit"]);
    let days = statements(&rig, &[]);
    assert!(days.iter().all(Statement::adds_up));
    assert_eq!((days.iter().map(|it| it.losses).sum(), days.last().unwrap().closing), (1, 2));
}

#[test]
fn the_banks_first_key_verifies_a_statement_from_after_a_revocation() {
    let rig = Rig::new(&[]);
    let key = rig.client().receipt_key().into_result().unwrap();
    rig.run(&["rotate", "seed"]);
    rig.run(&["revoke"]);
    assert_ne!(statements(&rig, &[])[0].bank, key);
    let elsewhere = TempDir::new().unwrap();
    std::fs::write(elsewhere.path().join("file"), rig.run(&["statement", "--csv"])).unwrap();
    succeed(elsewhere.path(), &["verify-statement", "file", "--key", &key.to_string()]);
}
