//! The books and the deposits after `tallow recover --accept-loss`.

use crate::bank::{Bank, PATIENCE, copy_folder, exchange, tallow, until};
use crate::treasury::{money, quote, report, text, try_mint};
use crate::treasury_commands::kept_mark;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};
use tallow::{ClusterNode, Process};
use tallow_cashu::token::Coin;
use tallow_wallet::{Swap, random};
use tempfile::TempDir;

/// Some nodes of a bank that does not restart them, and a backup of their disks.
struct Victims {
    nodes: Vec<ClusterNode>,
    backups: TempDir,
    processes: Vec<Process>,
}

impl Victims {
    fn back_up(bank: &Bank, is_victim: impl Fn(&ClusterNode) -> bool) -> Self {
        let nodes = bank.nodes().into_iter().filter(is_victim).collect();
        let mut victims = Self { nodes, backups: TempDir::new().unwrap(), processes: Vec::new() };
        victims.nodes.iter().for_each(|node| bank.end(&node.name, Signal::TERM));
        victims.nodes.iter().for_each(|node| copy_folder(&node.data_dir, &victims.backups.path().join(&node.name)));
        victims.start();
        bank.await_health();
        victims
    }

    fn start(&mut self) {
        let spawn = |node: &ClusterNode| {
            Process::spawn(Command::new(&node.command[0]).args(&node.command[1..]).stderr(Stdio::null())).unwrap()
        };
        self.processes = self.nodes.iter().map(spawn).collect();
    }

    /// Takes a second backup, which a restore uses once it is put in the place of the first.
    fn back_up_again(&mut self) -> TempDir {
        self.processes.clear();
        let backups = TempDir::new().unwrap();
        self.nodes.iter().for_each(|node| copy_folder(&node.data_dir, &backups.path().join(&node.name)));
        self.start();
        backups
    }

    /// Reboots them on their backups.
    fn restore(&mut self) {
        self.processes.clear();
        for node in &self.nodes {
            fs::remove_dir_all(&node.data_dir).unwrap();
            node.memory_dir.iter().for_each(|folder| _ = fs::remove_dir_all(folder));
            copy_folder(&self.backups.path().join(&node.name), &node.data_dir);
        }
        self.start();
    }
}

/// What a command printed, whatever its exit status.
fn said(bank: &Bank, arguments: &[&str]) -> String {
    String::from_utf8(tallow(bank.dir(), arguments).stdout).unwrap()
}

fn feed(bank: &Bank) -> Vec<Value> {
    said(bank, &["treasury", "deposits", "--after=0"]).lines().map(|line| line.parse().unwrap()).collect()
}

/// Makes 60 deposits, of which the logs and all replicas of half the ranges then lose every record. Returns how many items
/// the feed kept.
fn deposits_are_mended(lost_stores: &str) -> usize {
    let bank = Bank::start(&["--stores=2", "--no-restart"]);
    let mut victims = Victims::back_up(&bank, |node| node.role == "sequencer" || node.name.ends_with(lost_stores));
    assert_eq!(victims.nodes.len(), 6);
    let quotes: Vec<_> = (1..=60).map(|amount| quote(&bank, amount)).collect();
    let report_all = || {
        for quote in &quotes {
            assert_eq!(report(bank.dir(), text(&quote["request"]), &format!("payment {}", quote["amount"])), 0);
        }
    };
    report_all();
    bank.run(&["audit"]);
    victims.restore();
    until("the loss to be stated", || said(&bank, &["recover"]).contains("in the books and on no store"));
    bank.run(&["recover", "--accept-loss=100000"]);

    let kept = feed(&bank);
    (0..2).for_each(|_| report_all());
    bank.run(&["resume-mints"]);
    let listed = feed(&bank);
    assert!(listed.starts_with(&kept));
    let mut requests: Vec<_> = listed.iter().map(|item| (item["amount"].as_u64(), &item["request"])).collect();
    requests.sort_by_key(|(amount, _)| *amount);
    assert!(requests.iter().map(|(_, request)| *request).eq(quotes.iter().map(|quote| &quote["request"])));
    for quote in &quotes {
        assert_eq!([(); 2].map(|()| try_mint(&bank, quote)), [Ok(()), Err(20002)]);
        assert_eq!(report(bank.dir(), text(&quote["request"]), "another"), 3);
    }
    bank.await_health();
    assert_eq!(money(&bank)["outstanding"], (1..=60).sum::<u64>());
    kept.len()
}

#[test]
fn each_deposit_is_minted_once_and_listed_once_whichever_ranges_are_lost() {
    let mut kept = ["store", "store-2"].map(deposits_are_mended);
    kept.sort_unstable();
    assert_eq!(kept, [0, 60]);
}

fn melt(bank: &Bank, coins: &[Coin]) {
    let post = |path, body: Value| bank.client().post::<Value>(path, &body).into_result().unwrap();
    let amount: u64 = coins.iter().map(|coin| coin.amount).sum();
    let quote = post("/v1/melt/quote/treasury", json!({ "amount": amount, "unit": "sat", "request": "customer" }));
    let inputs: Vec<_> = coins.iter().map(Coin::to_input).collect();
    post("/v1/melt/treasury", json!({ "quote": quote["quote"], "inputs": inputs }));
}

/// Every disk goes back, and only the operator's folder and the signers know that there was more.
fn roll_back(bank: &Bank, victims: &mut Victims) {
    bank.await_health();
    victims.restore();
    until("the loss to be stated", || said(bank, &["recover"]).contains("The loss is unknown"));
}

fn has_disk(node: &ClusterNode) -> bool {
    ["sequencer", "store"].contains(&node.role.as_str())
}

/// Whether the books keep these coins from being spent.
pub fn is_overdraft(bank: &Bank, coins: &[Coin]) -> bool {
    let (client, amount) = (bank.client(), coins.iter().map(|coin| coin.amount).sum());
    let swap = Swap::exchange(coins, client.active_keyset().into_result().unwrap().info.id, amount, random);
    let (request, mut answer) = (serde_json::to_vec(&swap.request()).unwrap(), None);
    until("an answer", || {
        let (status, body) = client.attempt("/v1/swap", Some(&request), PATIENCE).unwrap();
        let is_books = String::from_utf8(body).unwrap().contains("\"books\"");
        answer = (status == 200 || is_books).then_some(is_books);
        answer.is_some()
    });
    answer.unwrap()
}

/// basket-1
#[test]
fn the_words_find_what_was_earned_after_the_bank_lost_many_outputs() {
    let bank = Bank::start(&["--no-restart"]);
    let mut victims = Victims::back_up(&bank, has_disk);
    let wallet = |arguments: &[&str]| -> Value {
        bank.run(&[&["wallet", "--json", "-w", "shop"], arguments].concat()).parse().unwrap()
    };
    let earn = |amount: u64| wallet(&["receive", bank.run(&["issue", &amount.to_string()]).trim()]);
    let url = &bank.gateways()[0];
    fs::write(bank.dir().join("words"), text(&wallet(&["init", "--url", url])["words"])).unwrap();
    (0..8).for_each(|_| _ = earn((1 << 40) - 1));
    roll_back(&bank, &mut victims);
    bank.run(&["recover", "--accept-loss=0"]);
    earn(500);
    let restored = bank.run(&["wallet", "-w", "heir", "restore", "words", "--url", url, "--gap=300"]);
    assert!(restored.trim() == "cleared: 500 sat", "the words missed a later coin: {restored}");
}

#[test]
fn a_loss_that_was_accepted_too_small_is_raised_on_the_running_bank() {
    let bank = Bank::start(&["--no-restart"]);
    assert!(bank.run(&["recover", "--accept-loss=500"]).contains("no loss"));
    assert_eq!(money(&bank)["loss_accepted"], 0);
    let mut victims = Victims::back_up(&bank, has_disk);
    let coins = bank.issue(100);
    roll_back(&bank, &mut victims);
    bank.run(&["recover", "--accept-loss=10"]);
    assert!(is_overdraft(&bank, &coins));

    assert!(bank.run(&["recover", "--accept-loss=100", "--dry-run"]).contains("would be raised from 10 to 100"));
    assert!(bank.run(&["recover", "--accept-loss=99"]).contains("is raised from 10 to 99"));
    assert!(is_overdraft(&bank, &coins));
    for amount in ["100", "100", "10"] {
        bank.run(&["recover", "--accept-loss", amount]);
    }
    exchange(&bank.client(), &coins).into_result().unwrap();
    bank.await_health();
    assert_eq!(money(&bank)["loss_accepted"], 100);
}

#[test]
fn a_loss_that_no_recovery_noticed_is_accepted_once_it_shows_as_an_overdraft() {
    let mut bank = Bank::start(&[]);
    let backup = TempDir::new().unwrap();
    bank.stop();
    copy_folder(bank.dir(), backup.path());
    bank.restart(&[]);
    let coins = bank.issue(100);
    drop(bank);

    let mut bank = Bank::start_in(backup, &[]);
    assert!(is_overdraft(&bank, &coins));
    // alarm-1
    bank.restart(&[]);
    until("the alarm to be back", || bank.status()["alarms"].to_string().contains("than was issued"));
    assert!(bank.run(&["recover", "--accept-loss=100"]).contains("is raised from 0 to 100"));
    assert!(!is_overdraft(&bank, &coins));
    bank.await_health();
    assert_eq!(money(&bank)["loss_accepted"], 100);
}

#[test]
fn every_report_names_the_lost_payouts_and_says_that_the_amount_does_not_cover_them() {
    // The last acknowledgement may have been meant for another history, so its payout is doubtful and its number may be lost.
    for (acknowledged, flags) in [(0, &["--last-payout=3"][..]), (2, &["--last-payout=3"]), (2, &[])] {
        let (bank, coins) = loop {
            let bank = Bank::start(&["--no-restart"]);
            let coins = [(); 3].map(|()| bank.issue(100));
            let acknowledge = |number: usize| {
                melt(&bank, &coins[number - 1]);
                bank.run(&["treasury", "acknowledge", &number.to_string()]);
                kept_mark(&bank).mark.term
            };
            // A new leader does not know that the first was settled.
            if BTreeSet::from_iter((1..=acknowledged).map(acknowledge)).len() <= 1 {
                break (bank, coins);
            }
        };
        let kept = acknowledged.min(1);
        let mut victims = Victims::back_up(&bank, has_disk);
        coins[acknowledged..].iter().for_each(|coins| melt(&bank, coins));
        roll_back(&bank, &mut victims);

        let micros = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() * 1_000_000;
        let began = micros();
        let recover = [&["recover", "--accept-loss=0"], flags].concat();
        let dry_run = [&recover[..], &["--dry-run"]].concat();
        let named = [&dry_run[..], &recover, &["status", "--wait=2min"], &["audit"]].map(|command| {
            let printed = bank.run(command);
            let start = ["Lost payouts: numbers 1 to ", "Lost payouts: any with a number from 2 to "][kept];
            let last = printed.split_once(start).and_then(|(_, rest)| rest.split_once(". Add them up"));
            assert!(printed.contains("does not cover lost payouts") && last.is_some(), "{printed}");
            assert_eq!(printed.contains("Doubtful payouts: 1."), kept == 1, "{printed}");
            last.unwrap().0.parse::<u64>().unwrap()
        });
        // A dry run reads the clock for itself.
        let (last, allowed) = (named[1], if flags.is_empty() { began..=micros() } else { 3..=3 });
        assert!(named.iter().all(|it| allowed.contains(it)) && named[1..] == [last; 3], "{named:?}");
        let lost = json!([{ "first": kept + 1, "last": last, "is_exact": acknowledged == 0 }]);
        assert_eq!([&money(&bank)["lost_payouts"], &bank.led_status()["lost_payouts"]], [&lost; 2]);
        // Of the numbers that are named, the list has exactly those that are not lost.
        let doubtful = bank.run(&["treasury", "doubtful", "--after=3"]);
        let numbers = doubtful.lines().map(|line| line.parse::<Value>().unwrap()["number"].take());
        assert_eq!(Vec::from_iter(numbers), vec![2; kept]);
        assert_eq!(money(&bank)["doubtful_payouts"], kept);
    }
}

#[test]
fn a_payout_that_lost_history_led_the_reader_past_is_kept_for_it() {
    let bank = Bank::start(&["--no-restart"]);
    let lines =
        |arguments: &[&str]| -> Vec<Value> { bank.run(arguments).lines().map(|it| it.parse().unwrap()).collect() };
    let read = |after: u64| {
        let payouts = lines(&["treasury", "payouts", &format!("--after={after}")]);
        let last = payouts.last().unwrap()["number"].as_u64().unwrap();
        bank.run(&["treasury", "acknowledge", &last.to_string()]);
        (payouts.iter().map(|it| it["amount"].as_u64().unwrap()).collect::<Vec<_>>(), last)
    };
    let recover = |victims: &mut Victims| {
        roll_back(&bank, victims);
        let printed = bank.run(&["recover", "--accept-loss=0"]);
        bank.await_health();
        printed
    };
    let coins = [10, 20, 30].map(|amount| bank.issue(amount));
    let mut victims = Victims::back_up(&bank, has_disk);
    melt(&bank, &coins[0]);
    let later = victims.back_up_again();
    bank.await_health();
    bank.issue(1);

    // The first restore loses the melt before the core system has read it, and the second brings it back.
    assert!(!recover(&mut victims).contains("Doubtful"));
    melt(&bank, &coins[1]);
    let (amounts, last) = read(0);
    assert_eq!(amounts, [20]);
    victims.backups = later;
    assert!(recover(&mut victims).contains("Doubtful payouts: 1."));
    // A reader that has yet to reach the payout gets it from the feed alone.
    assert_eq!(["payouts", "doubtful"].map(|list| lines(&["treasury", list, "--after=0"]).len()), [1, 0]);
    melt(&bank, &coins[2]);
    assert_eq!(read(last).0, [30]);

    let doubtful = lines(&["treasury", "doubtful", &format!("--after={last}")]);
    assert_eq!(Vec::from_iter(doubtful.iter().map(|it| (&it["number"], &it["amount"]))), [(&json!(1), &json!(10))]);
    assert_eq!([&money(&bank)["doubtful_payouts"], &bank.led_status()["doubtful_payouts"]], [1; 2]);
}

mod page {
    use super::*;

    /// The status page gave a green verdict while no deposit could be minted (screen-19).
    #[test]
    #[ignore = "needs Chromium"]
    fn the_status_page_shows_an_accepted_loss_and_the_mints_that_it_holds() {
        let bank = Bank::start(&["--no-restart"]);
        let mut victims = Victims::back_up(&bank, |node| node.role == "sequencer" || node.role == "store");
        bank.issue(64);
        bank.run(&["audit"]);
        victims.restore();
        until("the recovery", || tallow(bank.dir(), &["recover", "--accept-loss=1000"]).status.success());
        let (_server, url) = crate::page::serve(&bank);
        let mut browser = crate::browser::Browser::open(&url);
        ["Some money cannot move", "No deposit can be minted", "1000 accepted as lost"]
            .iter()
            .for_each(|text| browser.shows(text));
        browser.save_picture("status-loss");
        bank.run(&["resume-mints"]);
        browser.shows("would survive losing any one zone");
        browser.shows("1000 accepted as lost");
    }
}
