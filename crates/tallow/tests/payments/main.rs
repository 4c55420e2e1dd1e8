//! Payments between real wallet processes at a real bank, while messages are lost, repeated and delayed on all three
//! links, and wallets and bank nodes are killed.

#![cfg(test)]

mod accounts;
mod backups;
mod commands;
mod files;
mod library;
mod link;
mod orders;
mod redemptions;
mod repeats;
mod requests;
mod routes;
mod statuses;
mod town;
mod upgrade;
mod user;

use rustix::process::Signal;
use sha2::{Digest as _, Sha256};
use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::Duration;
use tallow::LocalBank;
use tallow_cashu::lock::Witness;
use tallow_cashu::token::Token;
use tallow_cashu::{Point, SpendId, Spent, StatusRequest, side_digest};
use tallow_curve::schnorr;
use tallow_wallet::{Client, Invoice, seeded, serial};
use user::{PROGRAM, User};

const FUNDS: u64 = 1_000_000;

#[test]
fn every_payment_ends_with_all_three_agreeing() {
    trade(60, 8);
}

#[test]
#[ignore = "takes minutes"]
fn ten_thousand_payments_end_with_all_three_agreeing() {
    trade(10_000, 96);
}

struct Market {
    /// Reaches the bank by a sound link, to learn the truth.
    bank: Client,
    users: Vec<User>,
    /// What the bank's records say that each user should have.
    expected: Mutex<Vec<u64>>,
    endings: Mutex<BTreeMap<&'static str, usize>>,
}

fn trade(payments: usize, at_once: usize) {
    let (folder, wallets) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let flags = ["--epoch=1m", "--spendable=1h", "--retry-window=1h"];
    let bank = LocalBank::start(Path::new(PROGRAM), folder.path(), &flags).unwrap();
    let gateways = bank.cluster().unwrap().gateways;
    let urls = gateways.iter().map(|gateway| link::proxy(gateway)).collect::<Vec<_>>().join(",");
    let operate = |arguments: &[&str]| {
        let output = Command::new(PROGRAM).args(arguments).arg("--dir").arg(folder.path()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let market = Market {
        bank: Client::new(&gateways, None).unwrap(),
        users: (0..2 * at_once).map(|index| User::new(wallets.path().join(index.to_string()))).collect(),
        expected: Mutex::new(vec![FUNDS; 2 * at_once]),
        endings: Mutex::default(),
    };
    in_parallel(market.users.len(), at_once, |index| {
        market.users[index].init(&urls);
        let token = operate(&["issue", &FUNDS.to_string()]);
        assert_eq!(market.users[index].run(&["receive", &token]), format!("cleared: {FUNDS} sat"));
    });

    let node_kills = thread::scope(|scope| {
        let trading = scope.spawn(|| in_parallel(payments, at_once, |_| market.pay()));
        std::iter::from_fn(|| (!trading.is_finished()).then(|| kill_a_node(&bank))).count()
    });

    let expected = market.expected.lock().unwrap();
    assert_eq!(expected.iter().sum::<u64>(), FUNDS * market.users.len() as u64);
    in_parallel(market.users.len(), at_once, |index| market.check_balance(&market.users[index], expected[index]));
    operate(&["audit"]);
    let wallet_kills: u64 = market.users.iter().map(|user| user.kills.load(Relaxed)).sum();
    println!("{:#?}\n{wallet_kills} wallets and {node_kills} bank nodes killed", market.endings.lock().unwrap());
}

impl Market {
    fn pay(&self) {
        let (mut random, users) = (seeded(), self.users.len());
        let from = random.usize(..users);
        let to = (from + random.usize(1..users)) % users;
        let (payer, payee) = (&self.users[from], &self.users[to]);
        let (amount, locked) = (random.u64(1..=1000), random.u8(..4) == 0);
        let lock: &[&str] = if locked { &["--lock=1s"] } else { &[] };
        let invoice = payee.run(&[&["invoice", &amount.to_string()], lock].concat());

        // The payee sends its invoice until a copy arrives, and the payer pays every copy.
        let arrivals = std::iter::repeat_with(link::copies).find(|copies| !copies.is_empty()).unwrap();
        let tokens = after_each(&arrivals, || payer.run(&["pay", &invoice]));
        assert!(tokens.iter().all(|token| *token == tokens[0]), "one invoice was paid with two tokens");

        // The payer settles in its own time, whatever became of the token, so the two sometimes race.
        let sales = AtomicUsize::new(0);
        let receive = || {
            let reply = payee.insist(&["receive", &tokens[0], "--invoice", &invoice]);
            sales.fetch_add(usize::from(reply.status == 0), Relaxed);
            reply.out
        };
        let (payers_view, payees_views) = thread::scope(|scope| {
            let receiving = scope.spawn(|| after_each(&link::copies(), receive));
            sleep(Duration::from_millis(random.u64(..600)));
            (payer.run(&["settle", &invoice]), receiving.join().unwrap())
        });

        let paid = self.went_to_the_invoice(&invoice.parse().unwrap(), tokens[0].parse().unwrap());
        assert!(sales.into_inner() <= usize::from(paid), "a shop would have shipped twice, or unpaid");
        let (payer_says, payee_says) = match paid {
            true => (format!("taken: {amount} went to the payee, by the invoice's"), format!("cleared: {amount} ")),
            false => (format!("back: {amount} "), "refused for good".into()),
        };
        assert!(payers_view.starts_with(&payer_says), "paid: {paid}, but the payer says: {payers_view}");
        assert!(!paid || !payees_views.is_empty(), "a payee that never saw the token has the coins");
        for view in &payees_views {
            assert!(view.starts_with(&payee_says), "paid: {paid}, but the payee says: {view}");
            assert!(
                !locked || !view.contains("11001") || view.ends_with("the payer, whose key signed for it"),
                "{view}"
            );
        }
        if paid {
            let mut expected = self.expected.lock().unwrap();
            expected[from] -= amount;
            expected[to] += amount;
        }
        let ending = match (paid, payees_views.is_empty()) {
            (true, _) => "paid",
            (false, true) => "token lost, coins taken back",
            (false, false) => "token refused, coins taken back",
        };
        *self.endings.lock().unwrap().entry(ending).or_default() += 1;
    }

    fn status(&self, ys: Vec<Point>) -> Vec<Option<Spent>> {
        self.bank.status(&StatusRequest { ys, keyset: None, receipts: true }).into_result().unwrap()
    }

    /// The bank's word on a settled payment, whose coins must all be spent by now.
    fn went_to_the_invoice(&self, invoice: &Invoice, mut token: Token) -> bool {
        let keysets = self.bank.keysets().into_result().unwrap();
        token.resolve(&keysets.iter().map(|info| info.id).collect::<Vec<_>>()).unwrap();
        let inputs: Vec<_> = token.coins.iter().map(|coin| (coin.id, coin.amount, serial(&coin.secret))).collect();
        let states: Vec<_> = self.status(inputs.iter().map(|input| input.2).collect()).into_iter().flatten().collect();
        assert_eq!(states.len(), inputs.len());
        let witnesses =
            states.iter().filter_map(|spent| Witness::parse(spent.receipt.as_ref()?.witness.as_deref()).ok());
        let marks =
            witnesses.filter_map(|it| Some((SpendId::new(&side_digest(inputs.clone()), &it.preimage?), it.signatures)));
        marks.into_iter().any(|(spend, signatures)| {
            let signed: [u8; 32] = Sha256::new_with_prefix("Tallow_Mark_v1").chain_update(spend.0.0).finalize().into();
            signatures.iter().any(|it| schnorr::verify(&invoice.mark_key().unwrap().0, &signed, &it.0))
                && inputs.iter().zip(&states).all(|((_, _, y), spent)| spent.spent_by == Some(spend.spent_by(y)))
        })
    }

    fn check_balance(&self, user: &User, expected: u64) {
        assert_eq!(user.run(&["balance"]), format!("{expected} sat"));
        let states = self.status(user.coins().iter().map(|coin| serial(&coin.secret)).collect());
        assert!(states.iter().all(Option::is_none), "a wallet counts a coin that is spent");
    }
}

/// Kills a node, and waits until it has been started again and a little longer.
fn kill_a_node(bank: &LocalBank) {
    let node = seeded().choice(bank.cluster().unwrap().nodes).unwrap();
    bank.signal(&node.name, Signal::KILL).unwrap();
    while bank.cluster().unwrap().nodes.iter().any(|running| running.pid == node.pid) {
        sleep(Duration::from_millis(20));
    }
    sleep(Duration::from_secs(1));
}

fn after_each(delays: &[Duration], act: impl Fn() -> String) -> Vec<String> {
    delays.iter().inspect(|delay| sleep(**delay)).map(|_| act()).collect()
}

fn in_parallel(count: usize, threads: usize, work: impl Fn(usize) + Sync) {
    let next = AtomicUsize::new(0);
    let worker = || std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|n| *n < count).for_each(&work);
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(worker)));
}
