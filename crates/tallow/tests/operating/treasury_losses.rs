//! A core system that follows the manual through a restore and an accepted loss.

use crate::archive::Place;
use crate::bank::{Bank, PATIENCE, TALLOW, copy_folder, exchange, fail, tallow, until};
use crate::front::put_around;
use crate::losses::is_overdraft;
use crate::rig::{Backup, Rig};
use crate::treasury::{money, quote, report, send_mint, text, try_mint};
use crate::treasury_commands::{melt, try_melt};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::thread::sleep;
use std::time::Duration;
use tallow_cashu::treasury::SignedMark;
use tallow_chaos::WrongClocks;
use tallow_setup::BankFolder;
use tallow_wallet::{CoreSystem, Outcome, Output, Swap, random};
use tempfile::TempDir;

/// How long a melt that should clear is given.
const WAIT: Duration = Duration::from_secs(20);
const FIRST_STORES: &str = "a-store b-store c-store";

fn as_core<T>(bank: &Bank, patience: Duration, calls: impl FnOnce(&CoreSystem) -> T) -> T {
    let (folder, client) = (BankFolder::new(bank.dir()).unwrap(), bank.client().with_patience(patience));
    calls(&CoreSystem { client: &client, key: &folder.treasury_key().unwrap(), bank: folder.receipt_key().unwrap() })
}

/// Reports a deposit over HTTP, which leaves no mark in `treasury/`.
pub fn deposit(bank: &Bank, quote: &Value, payment: &str) {
    as_core(bank, PATIENCE, |core| core.deposit(text(&quote["request"]).parse().unwrap(), payment))
        .into_result()
        .unwrap();
}

fn cancel(bank: &Bank, quote: &Value) -> Outcome<()> {
    as_core(bank, PATIENCE, |core| core.cancel(text(&quote["request"]).parse().unwrap()))
}

/// What a command of the treasury lists, whatever its exit status.
pub fn listed(bank: &Bank, list: &str, after: u64) -> Vec<Value> {
    let printed = tallow(bank.dir(), &["treasury", list, &format!("--after={after}")]).stdout;
    String::from_utf8(printed).unwrap().lines().map(|line| line.parse().unwrap()).collect()
}

pub fn await_loss(bank: &Bank) {
    let said = || String::from_utf8(tallow(bank.dir(), &["recover"]).stdout).unwrap();
    until("the loss to be stated", || ["The loss is unknown", "at most"].iter().any(|it| said().contains(it)));
}

pub fn accept(bank: &Bank, flags: &[&str]) {
    await_loss(bank);
    bank.run(&[&["recover"], flags].concat());
}

/// Every node goes back, and only the operator's folder knows that there was more.
pub fn restore(rig: &mut Rig, backup: &Backup) {
    rig.await_health();
    rig.restore(backup);
}

/// Starts a bank whose disks have been put back, and gives it a recovery that finds nothing lost.
fn recover_unnoticed(rig: &mut Rig) {
    rig.start("all");
    until("the wrong answer to be taken", || tallow(rig.dir(), &["recover", "--disks-are-current"]).status.success());
    rig.await_health();
    recover_without_loss(rig, 1.0);
}

/// Takes a healthy bank to this generation or a later one, and returns what `recover` says.
fn recover_without_loss(rig: &mut Rig, generation: f64) -> String {
    // Logs that are current lose nothing, and only a bank without a leader is recovered.
    rig.cut("sequencer", "sequencer");
    until("the leader to step down", || rig.status()["leader"].is_null());
    let (dir, mut said) = (rig.dir(), Vec::new());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            until("a recovery", || {
                let output = tallow(dir, &["recover"]);
                said = output.stdout;
                output.status.success()
            });
        });
        until("a new generation", || rig.metric("a-sequencer", "tallow_sequencer_generation") >= Some(generation));
        rig.network.heal();
    });
    String::from_utf8(said).unwrap()
}

/// Every node goes back, and the operator takes it for a power cut.
fn restore_unnoticed(rig: &mut Rig, backup: &Backup) {
    rig.restore(backup);
    until("the bank to be held", || rig.status()["stoppages"].to_string().contains("the disks may be backups"));
    until("the sequencers to answer", || {
        let run = tallow(rig.dir(), &["recover", "--disks-are-current"]);
        let said = String::from_utf8_lossy(&run.stderr);
        assert!(run.status.success() || said.contains("there is no answer from"), "{said}");
        run.status.success()
    });
}

/// Shows the bank a mark of history that it has lost.
fn show_until_stopped(bank: &Bank, mark: &SignedMark) {
    until("the mark to stop the bank", || {
        let answer = as_core(bank, Duration::from_secs(2), |core| core.mark(Some(mark)));
        assert!(!matches!(answer, Outcome::Cleared(_)), "a mark of lost history was passed");
        bank.status()["stoppages"].to_string().contains("history lost")
    });
}

/// The logs are lost, and one store of each zone goes back.
fn lose_half(rig: &mut Rig, backup: &Backup) {
    rig.erase("sequencer");
    rig.put_back(backup, FIRST_STORES);
    rig.start("all");
    accept(rig, &["--accept-loss=10000"]);
}

/// treasury-13
#[test]
fn a_cancelled_deposit_stays_so_while_the_reports_are_sent_again() {
    let mut rig = Rig::new(&[]);
    let ([by_command, by_http], backup) = ([1024, 512].map(|amount| quote(&rig, amount)), rig.back_up("all"));
    assert_eq!(report(rig.dir(), text(&by_command["request"]), "a"), 0);
    rig.run(&["treasury", "cancel", text(&by_command["request"])]);
    deposit(&rig, &by_http, "b");
    cancel(&rig, &by_http).into_result().unwrap();
    restore(&mut rig, &backup);
    accept(&rig, &["--accept-loss=0", "--last-payout=0"]);
    // The command has a note of the cancellation, and repeats it first.
    assert_eq!(report(rig.dir(), text(&by_command["request"]), "a"), 0);
    as_core(&rig, PATIENCE, |core| core.cancel_again(text(&by_http["request"]).parse().unwrap()))
        .into_result()
        .unwrap();
    deposit(&rig, &by_http, "b");
    assert_eq!([&by_command, &by_http].map(|it| try_mint(&rig, it).err()), [Some(20002); 2]);
    let books = money(&rig);
    assert_eq!([&books["deposits_owed"], &books["deposits_cancelled"], &books["overdrawn"]], [0, 1536, 0]);
    assert_eq!(listed(&rig, "deposits", 0).len(), 2);
}

/// relic-23
#[test]
fn resume_mints_first_repeats_the_cancellations_that_are_noted_beside_it() {
    let mut rig = Rig::new(&[]);
    let quote = quote(&rig, 1024);
    deposit(&rig, &quote, "a");
    let backup = rig.back_up("all");
    rig.run(&["treasury", "cancel", text(&quote["request"])]);
    restore(&mut rig, &backup);
    accept(&rig, &["--accept-loss=0"]);
    rig.run(&["resume-mints"]);
    assert_eq!(try_mint(&rig, &quote), Err(20002), "a cancelled deposit is minted");
    let books = money(&rig);
    assert_eq!([&books["deposits_owed"], &books["deposits_cancelled"]], [0, 1024]);
}

#[test]
#[ignore = "known bug: relic-22, kb-23"]
#[should_panic(expected = "the reader misses a deposit")]
fn a_reader_meets_a_deposit_whose_number_a_lost_history_had_used() {
    let mut rig = Rig::new(&[]);
    let ([first, second], backup) = ([1, 2].map(|amount| quote(&rig, amount)), rig.back_up("all"));
    deposit(&rig, &first, "first");
    let mark = as_core(&rig, PATIENCE, |core| core.mark(None)).into_result().unwrap();
    restore_unnoticed(&mut rig, &backup);
    deposit(&rig, &second, "second");
    show_until_stopped(&rig, &mark);
    accept(&rig, &["--accept-loss=0"]);
    [(&first, "first"), (&second, "second")].into_iter().for_each(|(quote, payment)| deposit(&rig, quote, payment));
    rig.run(&["resume-mints"]);
    let payments = |after| Vec::from_iter(listed(&rig, "deposits", after).iter().map(|it| it["payment"].clone()));
    assert_eq!(payments(1), ["second", "first"], "the reader misses a deposit");
    assert_eq!((payments(0).len(), &money(&rig)["deposits_owed"]), (2, &3.into()));
}

/// ledger-1
#[test]
fn a_cancelled_deposit_stays_so_if_its_report_is_sent_again_first() {
    let mut rig = Rig::new(&[]);
    let [by_command, by_http, backed_up, good] = [1024, 512, 256, 128].map(|amount| quote(&rig, amount));
    // Its record outlasts the loss, so it needs no report to come back.
    deposit(&rig, &backed_up, "c");
    let (cancelled, backup) = ([&by_command, &by_http, &backed_up], rig.back_up("all"));
    let report_all = |bank: &Bank| {
        assert_eq!(report(bank.dir(), text(&by_command["request"]), "a"), 0);
        deposit(bank, &by_http, "b");
        deposit(bank, &good, "d");
    };
    // Like the command of 0.3.0, this leaves no note in `treasury/`.
    let cancel_all = |bank: &Bank| cancelled.iter().for_each(|quote| cancel(bank, quote).into_result().unwrap());
    report_all(&rig);
    cancel_all(&rig);
    restore(&mut rig, &backup);
    accept(&rig, &["--accept-loss=0", "--last-payout=0"]);
    report_all(&rig);
    // The hold must outlast the nodes that made it.
    rig.end("all", Signal::TERM);
    rig.start("all");
    rig.await_health();
    for quote in cancelled {
        until("the books to turn the mint away", || match send_mint(&rig, quote, Duration::ZERO) {
            Outcome::Unknown(why) => why.contains("books"),
            answer => panic!("a cancelled deposit was minted: {answer:?}"),
        });
    }
    assert_eq!(rig.led_status()["mints_held"], true);
    until("the alarm", || rig.status().to_string().contains("a mint was turned away"));
    cancel_all(&rig);
    (0..2).for_each(|_| _ = rig.run(&["resume-mints"]));
    assert_eq!(cancelled.map(|quote| try_mint(&rig, quote)), [Err(20002); 3]);
    assert_eq!(try_mint(&rig, &good), Ok(()));
    rig.await_health();
    let books = money(&rig);
    assert_eq!([&books["outstanding"], &books["deposits_owed"], &books["deposits_cancelled"]], [128, 0, 1792]);
}

/// gate-3
#[test]
fn every_run_of_recover_names_a_hold_on_mints() {
    let mut rig = Rig::new(&[]);
    let backup = rig.back_up("all");
    rig.issue(64);
    restore(&mut rig, &backup);
    accept(&rig, &["--accept-loss=0", "--last-payout=0"]);
    rig.await_health();
    let names_hold = |said: String| {
        assert!(said.contains("resume-mints") && !said.contains("Nothing is lost"), "the hold is not named: {said}");
    };
    names_hold(rig.run(&["recover"]));
    names_hold(rig.run(&["recover", "--dry-run"]));
    // Like the second of two runs at once, this one begins a generation that gives up nothing.
    let mut generation = None;
    until("the generation", || {
        generation = rig.metric("a-sequencer", "tallow_sequencer_generation");
        generation >= Some(1.0)
    });
    names_hold(recover_without_loss(&mut rig, generation.unwrap() + 1.0));
    rig.run(&["resume-mints"]);
    assert!(!rig.run(&["recover"]).contains("resume-mints"));
}

/// gate-2
#[test]
fn a_loss_that_is_accepted_on_the_running_bank_holds_mints() {
    let mut bank = Bank::start(&[]);
    let (cancelled, backup) = (quote(&bank, 1024), TempDir::new().unwrap());
    bank.stop();
    copy_folder(bank.dir(), backup.path());
    bank.restart(&[]);
    let coins = bank.issue(100);
    deposit(&bank, &cancelled, "a");
    cancel(&bank, &cancelled).into_result().unwrap();
    drop(bank);

    let bank = Bank::start_in(backup, &[]);
    assert!(is_overdraft(&bank, &coins));
    until("the alarm", || bank.status()["alarms"].to_string().contains("than was issued"));
    assert!(bank.run(&["recover", "--accept-loss=100"]).contains("is raised from 0 to 100"));
    deposit(&bank, &cancelled, "a");
    until("an answer to the mint", || match send_mint(&bank, &cancelled, Duration::ZERO) {
        Outcome::Unknown(why) => why.contains("books"),
        Outcome::Cleared(_) => panic!("a cancelled deposit was minted"),
        answer => panic!("the mint was refused: {answer:?}"),
    });
    cancel(&bank, &cancelled).into_result().unwrap();

    // close-1: a colleague accepts more from another copy of `admin/`. The generation stays, but the hold is another.
    let (noted, first) = (bank.dir().join("admin/mint-hold.json"), bank.led_status()["mint_hold"].take());
    let ours = std::fs::read(&noted).unwrap();
    bank.run(&["recover", "--accept-loss=200"]);
    std::fs::write(&noted, ours).unwrap();
    let second = bank.led_status()["mint_hold"].take();
    fail(bank.dir(), &["resume-mints"], text(&second));
    fail(bank.dir(), &["resume-mints", "--hold", text(&first)], text(&second));
    assert_eq!(bank.led_status()["mints_held"], true);
    bank.run(&["resume-mints", "--hold", text(&second)]);
    bank.run(&["resume-mints"]);
    assert_eq!((&bank.led_status()["mints_held"], try_mint(&bank, &cancelled)), (&json!(false), Err(20002)));
}

#[test]
fn a_recovery_that_loses_nothing_raises_an_accepted_loss_as_a_running_bank_does() {
    let mut rig = Rig::new(&[]);
    let backup = rig.back_up("all");
    rig.restore(&backup);
    accept(&rig, &["--accept-loss=100"]);
    rig.run(&["resume-mints"]);
    rig.reboot("all");
    let mut said = String::new();
    until("a recovery", || {
        let output = tallow(rig.dir(), &["recover", "--disks-are-current", "--accept-loss=200", "--dry-run"]);
        said = String::from_utf8_lossy(&output.stdout).into();
        said.contains("Nothing is lost")
    });
    said = rig.run(&["recover", "--disks-are-current", "--accept-loss=200"]);
    assert!(said.contains("Payments clear again") && said.contains("is raised from 100 to 200"), "{said}");
    assert_eq!(rig.led_status()["mints_held"], true);
}

/// ledger-3
#[test]
fn a_round_that_reads_a_second_page_after_a_restore_loses_no_payout() {
    let mut rig = Rig::new(&[]);
    let ([alices, bobs, carols], backup) = ([64, 32, 16].map(|amount| rig.issue(amount)), rig.back_up("all"));
    let read = |bank: &Bank, after| as_core(bank, PATIENCE, |core| core.payouts(after)).into_result().unwrap().last;
    let acknowledge =
        |bank: &Bank, through| as_core(bank, PATIENCE, |core| core.acknowledge(through)).into_result().unwrap();
    melt(&rig, &alices, "Alice");
    let mark = as_core(&rig, PATIENCE, |core| core.mark(None)).into_result().unwrap();
    assert_eq!(read(&rig, 0), 1);
    restore_unnoticed(&mut rig, &backup);
    melt(&rig, &bobs, "Bob");
    melt(&rig, &carols, "Carol");
    acknowledge(&rig, 1);
    assert_eq!(read(&rig, 1), 2);
    acknowledge(&rig, 2);
    show_until_stopped(&rig, &mark);
    accept(&rig, &["--accept-loss=0", "--last-payout=2"]);
    let owed = as_core(&rig, PATIENCE, |core| [core.payouts(2), core.doubtful_payouts(2)]);
    let mut owed = owed.into_iter().flat_map(|page| page.into_result().unwrap().payouts);
    assert!(owed.any(|payout| payout.destination == "Bob"), "a payout that nobody has read is in no list");
}

/// treasury-18
#[test]
fn an_acknowledgement_that_is_sent_again_after_a_restore_takes_no_other_payout() {
    let mut rig = Rig::new(&[]);
    let ([alices, bobs], backup) = ([64, 32].map(|amount| rig.issue(amount)), rig.back_up("all"));
    melt(&rig, &alices, "Alice");
    let mark = as_core(&rig, PATIENCE, |core| {
        assert_eq!(core.payouts(0).into_result().unwrap().last, 1);
        core.mark(None).into_result().unwrap()
    });
    restore_unnoticed(&mut rig, &backup);
    melt(&rig, &bobs, "Bob");
    as_core(&rig, Duration::from_secs(5), |core| _ = (core.acknowledge(1), core.mark(Some(&mark))));
    accept(&rig, &["--accept-loss=0", "--last-payout=1"]);
    let owed = [listed(&rig, "payouts", 1), listed(&rig, "doubtful", 1)].concat();
    assert!(owed.iter().any(|payout| payout["destination"] == "Bob"), "a payout that nobody has read is in no list");
}

/// signer-1
#[test]
fn an_answer_from_before_a_restore_is_not_covered_by_a_mark_from_after_it() {
    let [asked, melted, answered, restored] = [1, 2, 3, 4];
    let (mut rig, stage) = (Rig::new(&[]), Arc::new(AtomicU8::new(0)));
    let (coins, folder, shared) = (rig.issue(64), rig.dir().to_owned(), Arc::clone(&stage));
    let reach = |stage: &AtomicU8, wanted| until("the next stage", || stage.load(Ordering::SeqCst) >= wanted);
    put_around(&rig, move |path, pass_on| {
        if path == "/v1/treasury/payouts" && shared.fetch_max(asked, Ordering::SeqCst) < answered {
            reach(&shared, melted);
            let reply = pass_on();
            shared.fetch_max(if reply.0 == 200 { answered } else { melted }, Ordering::SeqCst);
            return reply;
        }
        if shared.load(Ordering::SeqCst) == answered {
            reach(&shared, restored);
        }
        pass_on()
    });
    let command = std::thread::spawn(move || tallow(&folder, &["treasury", "payouts", "--after=0"]));
    reach(&stage, asked);
    let backup = rig.back_up("all");
    melt(&rig, &coins, "Alice");
    stage.store(melted, Ordering::SeqCst);
    until("an answer", || stage.load(Ordering::SeqCst) == answered || command.is_finished());
    restore_unnoticed(&mut rig, &backup);
    stage.store(restored, Ordering::SeqCst);
    assert_eq!(String::from_utf8(command.join().unwrap().stdout).unwrap(), "");
}

/// signer-3
#[test]
fn a_rival_history_that_only_the_treasury_remembers_can_be_given_up() {
    let mut rig = Rig::new(&[]);
    let (backup, admin) = (rig.back_up("all"), rig.dir().join("admin/seen.json"));
    let remembered = std::fs::read(&admin).unwrap();
    let mark = rig.dir().join("treasury/seen.json");
    let marks = [(); 2].map(|()| {
        // `treasury/` is on another machine, so the second recovery knows nothing of the first.
        _ = std::fs::remove_file(&mark);
        std::fs::write(&admin, &remembered).unwrap();
        rig.put_back(&backup, "all");
        recover_unnoticed(&mut rig);
        rig.run(&["treasury", "payouts", "--after=0"]);
        std::fs::read(&mark).unwrap()
    });
    std::fs::write(&mark, &marks[0]).unwrap();
    fail(rig.dir(), &["treasury", "payouts", "--after=0"], "rival history");
    assert!(!tallow(rig.dir(), &["recover"]).status.success(), "no loss is stated");
    rig.run(&["recover", "--accept-loss=0"]);
    let is_served = tallow(rig.dir(), &["treasury", "payouts", "--after=0"]).status.success();
    assert!(is_served, "no recovery gives up the treasury's history");
}

/// mark-1
#[test]
fn a_mark_that_comes_after_a_recovery_which_knew_of_no_loss_is_not_passed() {
    let mut rig = Rig::new(&[]);
    let (coins, backup) = (rig.issue(64), rig.back_up("all"));
    melt(&rig, &coins, "Alice");
    let mark = as_core(&rig, PATIENCE, |core| core.mark(None)).into_result().unwrap();
    rig.put_back(&backup, "all");
    recover_unnoticed(&mut rig);
    show_until_stopped(&rig, &mark);
    accept(&rig, &["--accept-loss=0", "--last-payout=1"]);
    as_core(&rig, PATIENCE, |core| core.mark(Some(&mark))).into_result().unwrap();
    melt(&rig, &coins, "Bob");
    assert_eq!(listed(&rig, "payouts", 1)[0]["number"], 2);
}

/// treasury-known-edge-11: the core system hears of a melt only once the archive has it.
#[test]
fn a_melt_that_the_core_system_has_paid_is_not_paid_again_beyond_the_accepted_loss() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    let (coins, backup) = (rig.issue(128), rig.back_up("all"));
    melt(&rig, &coins, "first");
    assert_eq!(listed(&rig, "payouts", 0).len(), 1);
    restore(&mut rig, &backup);
    accept(&rig, &["--accept-loss=0", "--last-payout=1"]);
    let again = try_melt(&rig.client().with_patience(WAIT), &coins, "second");
    assert!(!matches!(again, Outcome::Cleared(_)), "more was paid out than was issued");
}

/// treasury-known-edge-12, treasury-19: the ranges come back whole, so nothing is written twice.
#[test]
fn with_an_archive_no_deposit_or_cancellation_is_lost_with_a_range() {
    let place = Place::new();
    let mut rig = Rig::new(&["--stores=2", &place.flag()]);
    let (quotes, backup) = (Vec::from_iter((0..120).map(|_| quote(&rig, 1))), rig.back_up(FIRST_STORES));
    let send_all = |bank: &Bank| {
        quotes.iter().enumerate().for_each(|(index, quote)| deposit(bank, quote, &index.to_string()));
        quotes[..60].iter().for_each(|quote| cancel(bank, quote).into_result().unwrap());
    };
    send_all(&rig);
    let feed = listed(&rig, "deposits", 0);
    lose_half(&mut rig, &backup);
    assert_eq!((feed.len(), listed(&rig, "deposits", 0)), (120, feed));
    send_all(&rig);
    let books = money(&rig);
    assert_eq!([&books["deposits_owed"], &books["deposits_cancelled"]], [60, 60], "the books are wrong");
}

/// treasury-known-edge-12, treasury-19
#[test]
fn reports_and_cancellations_that_are_sent_again_are_counted_once() {
    let mut rig = Rig::new(&["--stores=2"]);
    let (quotes, backup) = (Vec::from_iter((0..300).map(|_| quote(&rig, 1))), rig.back_up(FIRST_STORES));
    let send_all = |bank: &Bank| {
        quotes.iter().enumerate().for_each(|(index, quote)| deposit(bank, quote, &index.to_string()));
        quotes[..100].iter().for_each(|quote| cancel(bank, quote).into_result().unwrap());
    };
    send_all(&rig);
    money(&rig);
    lose_half(&mut rig, &backup);
    send_all(&rig);
    deposit(&rig, &quote(&rig, 1000), "new");
    for _ in 0..2 {
        rig.run(&["resume-mints"]);
        let books = money(&rig);
        assert_eq!([&books["deposits_owed"], &books["deposits_cancelled"]], [1200, 100], "the books are wrong");
    }
    quotes[100..].iter().for_each(|quote| try_mint(&rig, quote).unwrap());
    assert_eq!([&money(&rig)["deposits_owed"], &rig.led_status()["overdrawn"]], [1000, 0]);
}

/// treasury-known-edge-13
#[test]
fn deposits_that_survive_on_a_store_of_a_fork_are_listed() {
    let mut rig = Rig::new(&["--stores=2"]);
    let (quotes, before) = (Vec::from_iter((0..10).map(|_| quote(&rig, 1))), rig.back_up("all"));
    let send_all =
        |bank: &Bank| quotes.iter().enumerate().for_each(|(index, it)| deposit(bank, it, &format!("p{index}")));
    send_all(&rig);
    let fork = rig.back_up(FIRST_STORES);
    restore_unnoticed(&mut rig, &before);
    // The running history must get further than the fork.
    (0..30).for_each(|_| _ = rig.issue(100));
    money(&rig);
    lose_half(&mut rig, &fork);
    send_all(&rig);
    let payments = listed(&rig, "deposits", 0).into_iter().filter(|item| text(&item["payment"]).starts_with('p'));
    assert_eq!(payments.count(), 10, "the feed lacks deposits that got a 200");
}

/// treasury-known-edge-13, late-1
#[test]
fn melts_that_survive_on_a_store_of_a_fork_are_listed() {
    let mut rig = Rig::new(&["--stores=2"]);
    let (coins, before) = (Vec::from_iter((0..20).map(|_| rig.issue(1))), rig.back_up("all"));
    coins.iter().for_each(|coins| melt(&rig, coins, "Alice"));
    // An audit waits until every store has them all. Its mark would expose the restore.
    money(&rig);
    std::fs::remove_file(rig.dir().join("admin/seen.json")).unwrap();
    let fork = rig.back_up(FIRST_STORES);
    restore_unnoticed(&mut rig, &before);
    // The running history must get further than the fork.
    (0..30).for_each(|_| _ = rig.issue(100));
    melt(&rig, &rig.issue(1), "Bob");
    money(&rig);
    lose_half(&mut rig, &fork);
    let is_spent = |coins: &&Vec<_>| matches!(exchange(&rig.client(), coins), Outcome::Refused(_));
    let (spent, owed) = (coins.iter().filter(is_spent).count(), listed(&rig, "doubtful", 0).len());
    assert!(spent <= owed, "a melted coin stays spent, and its payout is in no list");
    // Bob's has the number of Alice's first, and is unread.
    assert_eq!((owed, listed(&rig, "payouts", 0).len()), (20, 1));
}

/// treasury-known-core-9
#[test]
fn two_restores_of_one_backup_under_a_slow_clock_use_no_payout_number_twice() {
    let (mut rig, tools) = (Rig::new(&[]), TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let (coins, backup, clock) = (rig.issue(1), rig.back_up("all"), WrongClocks::build(tools.path()).unwrap());
    clock.set(&["dev"], -3600).unwrap();
    let numbers = ["Alice", "Bob"].map(|customer| {
        rig.issue(1);
        restore(&mut rig, &backup);
        await_loss(&rig);
        // Nothing remembers the first recovery when the second is made.
        let mut command = Command::new("env");
        command
            .args(clock.environment())
            .args([TALLOW, "recover", "--accept-loss=0", "--changes-are-current"])
            .current_dir(rig.dir());
        assert!(command.output().unwrap().status.success());
        melt(&rig, &coins, customer);
        listed(&rig, "payouts", 0)[0]["number"].take()
    });
    assert_ne!(numbers[0], numbers[1], "a payout's number was used twice");
}

/// treasury-known-core-15
#[test]
fn ten_thousand_melts_of_one_do_not_stall_a_large_one() {
    let bank = Bank::start(&[]);
    let (client, key) = (bank.client(), BankFolder::new(bank.dir()).unwrap().treasury_key().unwrap());
    let keyset = client.active_keyset().into_result().unwrap();
    let melt_ones = || {
        let mut swap = Swap::issue(&key, keyset.info.id, 500, random);
        swap.outputs = (0..500).flat_map(|_| Output::split(keyset.info.id, 1, random)).collect();
        let (coins, client) = (client.swap(&swap, &keyset).into_result().unwrap(), bank.client());
        coins.chunks(1).for_each(|coin| _ = try_melt(&client, coin, "one").into_result().unwrap());
    };
    std::thread::scope(|scope| (0..20).for_each(|_| _ = scope.spawn(melt_ones)));
    let large = try_melt(&bank.client(), &bank.issue(1024), "another");
    assert!(matches!(large, Outcome::Cleared(_)), "one customer's small melts hold up another's");
}

/// treasury-known-core-9b
#[test]
fn the_deposits_of_an_uncommitted_tail_take_no_number_that_was_given_out() {
    let feed = |bank: &Bank| -> BTreeMap<_, _> {
        listed(bank, "deposits", 0).iter().map(|item| (item["number"].as_u64(), item["payment"].clone())).collect()
    };
    // The leader is not always left with a deposit that no follower has.
    for _ in 0..30 {
        let mut rig = Rig::new(&[]);
        let leader = text(&rig.led_status()["leader"]).to_owned();
        let followers = rig.pick("sequencer").into_iter().map(|node| node.name).filter(|name| *name != leader);
        let (followers, late) = (followers.collect::<Vec<_>>().join(" "), quote(&rig, 2));
        let (folder, client) = (BankFolder::new(rig.dir()).unwrap(), rig.client().with_patience(Duration::ZERO));
        let core =
            CoreSystem { client: &client, key: &folder.treasury_key().unwrap(), bank: folder.receipt_key().unwrap() };
        let report_one = || {
            let quote = client.post::<Value>("/v1/mint/quote/treasury", &crate::treasury::quote_request(1));
            quote.and_then(|quote| core.deposit(text(&quote["request"]).parse().unwrap(), text(&quote["quote"])))
        };
        let is_over = AtomicBool::new(false);
        std::thread::scope(|scope| {
            for _ in 0..48 {
                scope.spawn(|| {
                    while !is_over.load(Ordering::Relaxed) {
                        _ = report_one();
                    }
                });
            }
            sleep(Duration::from_millis(500));
            rig.signal(&followers, Signal::STOP);
            is_over.store(true, Ordering::Relaxed);
            sleep(Duration::from_millis(500));
            rig.end("all", Signal::KILL);
        });
        let backup = rig.back_up("all");
        rig.start(&format!("{followers} store signer gateway"));
        deposit(&rig, &late, "late");
        let before = feed(&rig);
        rig.start("all");
        rig.await_health();
        rig.put_back(&backup, "all");
        rig.erase(&followers);
        rig.start("all");
        accept(&rig, &["--accept-loss=1000"]);
        let has_changed = feed(&rig).iter().any(|(number, payment)| before.get(number).is_some_and(|it| it != payment));
        assert!(!has_changed, "a deposit's number has changed its meaning");
        // Nothing has been reported since the numbers jumped, so only a tail can be beyond the jump.
        if feed(&rig).keys().any(|number| *number > Some(1 << 29)) {
            return;
        }
    }
}
