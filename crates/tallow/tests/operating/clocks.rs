//! Real processes with wrong wall clocks: no lock opens and no keyset expires early.

use crate::bank::{Bank, Paid, TALLOW, copy_folder, fail, page, read_token, tallow, until};
use rustix::process::Signal;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};
use tallow::{ClusterNode, Process};
use tallow_cashu::lock::Condition;
use tallow_cashu::{Hex, token::Coin};
use tallow_chaos::WrongClocks;
use tallow_wallet::{Outcome, Output, Swap, random, unix_now};
use tempfile::TempDir;

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
const SEQUENCERS: [&str; 3] = ["a-sequencer", "b-sequencer", "c-sequencer"];

/// The clocks of a bank that is started with [`Clocks::program`].
pub struct Clocks(TempDir, WrongClocks);

impl Clocks {
    pub fn new() -> Self {
        let scratch = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let wrong = WrongClocks::build(scratch.path()).unwrap();
        let ([settings, library], clocks) = (wrong.environment(), Self(scratch, wrong));
        let (folder, script) =
            (clocks.0.path(), format!("#!/bin/sh\nexec env {settings:?} {library:?} {TALLOW:?} \"$@\"\n"));
        // Another test's fork could still hold a file that this process had written, which forbids running it.
        fs::write(folder.join("script"), script).unwrap();
        assert!(Command::new("cp").arg(folder.join("script")).arg(clocks.program()).status().unwrap().success());
        fs::set_permissions(clocks.program(), fs::Permissions::from_mode(0o700)).unwrap();
        clocks
    }

    fn program(&self) -> PathBuf {
        self.0.path().join("tallow")
    }

    pub fn set(&self, nodes: &[impl AsRef<str>], seconds: i64) {
        self.1.set(nodes, seconds).unwrap();
    }

    fn reboot(&self) {
        self.1.reboot().unwrap();
    }

    pub fn start(&self, flags: &[&str]) -> Bank {
        Bank::start_with(self.program(), TempDir::new().unwrap(), flags)
    }
}

/// A new coin that anyone can spend after this many seconds, and nobody before.
fn lock(bank: &Bank, seconds: u64) -> Coin {
    let (client, payee) = (bank.client(), Hex(tallow_curve::wallet::hash_to_curve(b"nobody")));
    let keyset = client.active_keyset().into_result().unwrap();
    let condition = Condition { locktime: Some(unix_now() + seconds), ..Condition::to_key(payee) };
    let outputs = vec![Output::new(keyset.info.id, 1, condition.to_secret(&random()).unwrap(), random())];
    let swap = Swap::new(bank.issue(1).iter().map(Coin::to_input).collect(), outputs);
    client.swap(&swap, &keyset).into_result().unwrap().remove(0)
}

fn opens(bank: &Bank, coin: &Coin) -> bool {
    let keyset = bank.client().active_keyset().into_result().unwrap();
    // "Not yet" is no answer, and a copy of that request may still commit. So every call sends the same swap.
    let swap = Swap::exchange(std::slice::from_ref(coin), keyset.info.id, 1, || coin.c.0[1..].try_into().unwrap());
    let (client, mut opened) = (bank.client().with_patience(Duration::ZERO), None);
    until("a verdict on the lock", || {
        opened = match client.swap(&swap, &keyset) {
            Outcome::Cleared(_) => Some(true),
            Outcome::Unknown(why) => why.contains("locktime").then_some(false),
            refusal => panic!("{refusal:?}"),
        };
        opened.is_some()
    });
    opened.unwrap()
}

fn log_time(bank: &Bank) -> i64 {
    let mut time = None;
    until("a status", || {
        time = bank.status()["time"].as_i64();
        time.is_some()
    });
    time.unwrap()
}

fn await_alarm(bank: &Bank, text: &str) {
    until(text, || bank.status()["alarms"].to_string().contains(text));
}

/// Checks that log time keeps up with the true time without passing it, and that what depends on it works.
#[track_caller]
fn keeps_time(bank: &Bank, shut: &Coin) {
    let soon = unix_now() as i64 + 2;
    until("log time to advance", || log_time(bank) >= soon);
    let (time, now) = (log_time(bank), unix_now() as i64);
    assert!(time <= now + 1, "log time is {} s ahead", time - now);
    assert!(!opens(bank, shut));
    bank.run(&["treasury", "payouts", "--after=0"]);
}

#[test]
fn a_bank_that_is_created_on_a_computer_whose_clock_is_wrong_keeps_time() {
    for error in [8 * HOUR, -HOUR] {
        let clocks = Clocks::new();
        clocks.set(&["dev"], error);
        let bank = clocks.start(&[]);
        keeps_time(&bank, &lock(&bank, 3600));
        let brief = lock(&bank, 1);
        until("a brief lock to open", || opens(&bank, &brief));
        bank.await_health();
    }
}

#[test]
fn clocks_that_jump_ahead_open_no_lock_and_expire_no_keyset_through_restarts() {
    let clocks = Clocks::new();
    let flags = ["--epoch=1h", "--spendable=1h"];
    let mut bank = clocks.start(&flags);
    let (shut, coins) = (lock(&bank, 3000), bank.issue(3));
    clocks.set(&SEQUENCERS[..2], DAY);
    await_alarm(&bank, "24 hours ahead of the measured time");
    keeps_time(&bank, &shut);
    bank.end(bank.status()["leader"].as_str().unwrap_or(SEQUENCERS[0]), Signal::KILL);
    keeps_time(&bank, &shut);

    clocks.set(&SEQUENCERS, 0);
    bank.await_health();
    let nodes: Vec<_> = bank.nodes().into_iter().map(|node| node.name).collect();
    bank.stop();
    clocks.set(&nodes, DAY);
    bank.restart(&flags);
    await_alarm(&bank, "ahead of the measured time");
    keeps_time(&bank, &shut);
    Paid::new(&bank.client(), coins);
    clocks.set(&nodes, 0);
    bank.await_health();
}

#[test]
fn a_bank_whose_clocks_all_fall_back_to_1970_still_clears_payments() {
    let clocks = Clocks::new();
    let mut bank = clocks.start(&[]);
    let (shut, coins) = (lock(&bank, 3600), bank.issue(3));
    let nodes: Vec<_> = bank.nodes().into_iter().map(|node| node.name).collect();
    clocks.set(&nodes, DAY - unix_now() as i64);
    bank.restart(&[]);
    await_alarm(&bank, "behind the measured time");
    Paid::new(&bank.client(), coins);
    clocks.set(&nodes, 0);
    keeps_time(&bank, &shut);
    bank.await_health();
}

#[test]
fn after_a_reboot_a_long_outage_is_believed_only_on_an_operators_word() {
    let clocks = Clocks::new();
    let mut bank = clocks.start(&[]);
    let shut = lock(&bank, 3600);
    for (outage, alarm) in
        [(12 * HOUR, "no independent clock has confirmed that"), (30 * DAY, "too long to take on trust")]
    {
        bank.stop();
        clocks.reboot();
        clocks.set(&SEQUENCERS, outage);
        bank.restart(&[]);
        await_alarm(&bank, alarm);
        assert!(!opens(&bank, &shut));
        let time = || bank.client().call::<serde_json::Value>("/v1/time", None).into_result().unwrap();
        until("wallets to be told of the doubt", || time()["current"] == false && time()["lag"].is_null());
    }
    let in_days = |days: u32| tallow_time::format_millis(SystemTime::now() + days * Duration::from_hours(24));
    fail(bank.dir(), &["confirm-time", &in_days(0)], "30 days ahead of that time");
    bank.run(&["confirm-time", &in_days(30)]);
    until("the lock to open", || opens(&bank, &shut));
    bank.await_health();
}

#[test]
fn a_dev_bank_that_was_off_overnight_knows_the_time_at_once() {
    let clocks = Clocks::new();
    let mut bank = clocks.start(&[]);
    let (brief, long) = (lock(&bank, 3600), lock(&bank, DAY as u64));
    let names: Vec<_> = bank.nodes().into_iter().map(|node| node.name).chain(["dev".into()]).collect();
    bank.stop();
    clocks.reboot();
    clocks.set(&names, 12 * HOUR);
    bank.restart(&[]);
    until("the lock to open", || opens(&bank, &brief));
    assert!(!opens(&bank, &long));
    bank.await_health();
}

fn bank_of_the_first_release() -> TempDir {
    let scratch = TempDir::new().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/banks-0.1.0.tar.gz");
    let mut unpack = Command::new("tar");
    unpack.args(["-xzpf", archive, "--no-same-owner", "--strip-components=1", "-C"]).arg(scratch.path()).arg("live");
    assert!(unpack.status().unwrap().success());
    scratch
}

/// The machine that runs this must have been up for longer than the stop.
#[test]
fn a_bank_of_the_first_release_whose_log_time_is_ahead_is_set_back() {
    let (clocks, scratch) = (Clocks::new(), bank_of_the_first_release());
    // The archive was written years after this.
    let then = 1_600_000_000;
    clocks.set(&SEQUENCERS, then - unix_now() as i64);
    let bank = Bank::start_with(clocks.program(), scratch, &[]);
    bank.await_health();
    assert!((then..then + HOUR).contains(&log_time(&bank)));
}

/// Kills every node of a bank that restarts none, and starts them again on machines that have rebooted `later` seconds on.
fn black_out(bank: &Bank, clocks: &Clocks, later: i64, meanwhile: impl FnOnce()) -> Vec<Process> {
    let nodes = bank.nodes();
    nodes.iter().for_each(|node| bank.end(&node.name, Signal::KILL));
    nodes.iter().flat_map(|node| &node.memory_dir).for_each(|memory| fs::remove_dir_all(memory).unwrap());
    meanwhile();
    clocks.reboot();
    clocks.set(&SEQUENCERS, later);
    let start = |node: &ClusterNode| {
        Process::spawn(Command::new(clocks.program()).args(&node.command[1..]).stderr(Stdio::null())).unwrap()
    };
    let processes = nodes.iter().map(start).collect();
    until("the bank to be held", || bank.status()["stoppages"].to_string().contains("the disks may be backups"));
    processes
}

/// Checks that no gateway clears a spend of these coins, or says that they are unspent.
fn gives_no_answer(bank: &Bank, coins: &[Coin]) {
    let client = bank.client();
    let keyset = client.active_keyset().into_result().unwrap();
    let swap = serde_json::to_vec(&Swap::exchange(coins, keyset.info.id, 1, random).request()).unwrap();
    let y = Hex(tallow_curve::wallet::hash_to_curve(coins[0].secret.as_bytes()));
    let status = serde_json::json!({ "Ys": [y] }).to_string().into_bytes();
    for (path, body) in [("/v1/swap", swap), ("/v1/checkstate", status)] {
        let answer = client.attempt(path, Some(&body), Duration::from_secs(2));
        assert!(answer.as_ref().map_or(true, |(status, _)| *status == 503), "{path}: {answer:?}");
    }
    assert!(bank.nodes().iter().filter(|node| node.role == "gateway").all(|node| page(node, "/ready").is_none()));
}

#[test]
fn a_bank_that_is_restored_whole_clears_nothing_until_the_loss_is_accepted() {
    let (clocks, backup) = (Clocks::new(), TempDir::new().unwrap());
    let mut bank = clocks.start(&[]);
    let (coins, data) = (bank.issue(1), bank.dir().join("data"));
    bank.stop();
    copy_folder(&data, backup.path());
    let backed_up_at = unix_now();
    bank.restart(&["--no-restart"]);
    Paid::new(&bank.client(), coins.clone());
    let _nodes = black_out(&bank, &clocks, 9 * HOUR, || {
        fs::remove_dir_all(&data).unwrap();
        copy_folder(backup.path(), &data);
    });
    gives_no_answer(&bank, &coins);
    fail(bank.dir(), &["audit"], "tallow recover");

    // The newest entry can be later than the last that the disks record as committed.
    let format = |time| tallow_time::format(time).unwrap();
    let mut newest = (log_time(&bank) as u64..=backed_up_at).map(format);
    let declined = tallow(bank.dir(), &["recover"]);
    let text = String::from_utf8(declined.stdout).unwrap();
    assert_eq!(declined.status.code(), Some(1));
    assert!(newest.any(|time| text.contains(&format!("is of {time}"))), "{text}");
    assert!(
        ["--disks-are-current", "do not run that", "Disks were restored"].iter().all(|it| text.contains(it)),
        "{text}"
    );
    let report: serde_json::Value = serde_json::from_str(&bank.run(&["recover", "--accept-loss=1", "--json"])).unwrap();
    assert!(report["last_payout"].as_u64() >= Some(1_000_000_000), "{report}");
    Paid::new(&bank.client(), bank.issue(1));
}

#[test]
fn after_a_long_outage_payments_clear_on_an_operators_word_and_locks_wait_for_the_time() {
    let (clocks, wallets) = (Clocks::new(), TempDir::new().unwrap());
    let bank = clocks.start(&["--no-restart"]);
    let (paid, token) = (Paid::new(&bank.client(), bank.issue(1)), bank.run(&["issue", "8"]));
    let wallet = |name, arguments: &[&str]| tallow(wallets.path(), &[&["wallet", "-w", name], arguments].concat());
    for name in ["payer", "payee"] {
        assert!(wallet(name, &["init", "--url", &bank.gateways()[0]]).status.success());
    }
    assert!(wallet("payer", &["receive", token.trim()]).status.success());
    let invoice = String::from_utf8(wallet("payee", &["invoice", "4", "--lock=7days"]).stdout).unwrap();

    let _nodes = black_out(&bank, &clocks, 16 * DAY, || {});
    bank.run(&["recover", "--disks-are-current", "--dry-run"]);
    gives_no_answer(&bank, &paid.coins);
    assert!(bank.run(&["recover", "--disks-are-current"]).contains("Payments clear again"));
    paid.still_stands(&bank.gateways());
    Paid::new(&bank.client(), paid.coins);

    let time = || bank.client().call::<serde_json::Value>("/v1/time", None).into_result().unwrap();
    assert_eq!(time()["current"], false);
    let waiting = wallet("payer", &["--patience=2s", "pay", invoice.trim()]);
    assert_eq!((waiting.status.code(), &waiting.stdout[..]), (Some(4), &b""[..]), "{waiting:?}");
    let now = SystemTime::now() + Duration::from_hours(16 * 24);
    bank.run(&["confirm-time", &tallow_time::format_millis(now)]);
    until("the time to be known", || time()["current"] == true);
    let token = String::from_utf8(wallet("payer", &["pay", invoice.trim()]).stdout).unwrap();
    let lock = Condition::parse(&read_token(&bank.client(), &token).coins[0].secret).unwrap().unwrap();
    assert!(lock.locktime.unwrap().abs_diff(unix_now() + 23 * DAY as u64) < 300);
}
