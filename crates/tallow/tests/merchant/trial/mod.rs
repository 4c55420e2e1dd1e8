//! Sales under every fault at once, on real processes: lost, late and repeated messages, replayed and rival tokens, payers who
//! settle at the same moment, `kill -9` of the server, restored backups, and bank nodes that die or freeze.

mod judge;
mod payers;

use crate::link;
use crate::rig::{Market, in_parallel, until};
use rustix::process::Signal;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};
use tallow_wallet::seeded;

/// What `done` is set to when the payers have finished or failed.
const OVER: usize = usize::MAX;

struct Size {
    sales: usize,
    shops: usize,
    payers: usize,
    /// How often the server is killed. Every fourth time it starts from a backup.
    kills: usize,
}

#[test]
fn every_order_is_paid_once_or_not_at_all() {
    run(&Size { sales: 1000, shops: 6, payers: 64, kills: 8 });
}

#[test]
#[ignore = "takes minutes"]
fn every_one_of_100_000_orders_is_paid_once_or_not_at_all() {
    run(&Size { sales: 100_000, shops: 100, payers: 1000, kills: 24 });
}

fn run(size: &Size) {
    tallow_runtime::process::raise_file_limit();
    let (market, began, done) = (Market::start(&[]), Instant::now(), AtomicUsize::new(0));
    let lossy: Vec<_> = market.client.gateways().iter().map(|gateway| link::proxy(gateway)).collect();
    let tills = in_parallel(4, size.shops, |_, n| market.add_shop(&format!("shop-{n}"), &lossy.join(","), &[]));
    market.serve();
    let (deals, bank_faults) = scope(|scope| {
        scope.spawn(|| harm_the_server(&market, size, &done));
        let bank_faults = scope.spawn(|| harm_the_bank(&market, &done));
        let deal = |agent: &_, number| (payers::deal(&market, &tills, agent, number), done.fetch_add(1, Relaxed)).0;
        let deals = scope.spawn(move || in_parallel(size.payers, size.sales, deal)).join();
        done.store(OVER, Relaxed);
        (deals.unwrap(), bank_faults.join().unwrap())
    });
    println!(
        "{} sales in {:.0?}, with {} kills and {bank_faults} faults in the bank",
        size.sales,
        began.elapsed(),
        size.kills
    );
    market.merchant(&["gateways", "--url", &market.client.gateways().join(",")]);
    judge::check(&market, &tills, deals);
}

fn harm_the_server(market: &Market, size: &Size, done: &AtomicUsize) {
    let began = Instant::now();
    for kill in 1..=size.kills {
        while done.load(Relaxed) < kill * size.sales / (size.kills + 1) {
            sleep(Duration::from_millis(seeded().u64(..20)));
        }
        println!("kill {kill}, after {:.0?}", began.elapsed());
        match kill % 4 {
            _ if done.load(Relaxed) == OVER => return,
            0 => market.restore("backup"),
            3 => {
                market.merchant(&["backup", "backup"]);
                market.serve();
            }
            _ => market.serve(),
        }
    }
}

/// Returns how many faults there were.
fn harm_the_bank(market: &Market, done: &AtomicUsize) -> usize {
    let (nodes, mut random, mut faults) = (|| market.bank.cluster().unwrap().nodes, seeded(), 0);
    while done.load(Relaxed) != OVER {
        let node = random.choice(nodes()).unwrap();
        let signal = |signal| market.bank.signal(&node.name, signal).unwrap();
        if random.bool() {
            signal(Signal::KILL);
            until("the node's restart", || nodes().iter().any(|it| it.name == node.name && it.pid != node.pid));
        } else {
            signal(Signal::STOP);
            sleep(Duration::from_secs(2));
            signal(Signal::CONT);
        }
        faults += 1;
        sleep(Duration::from_millis(random.u64(1000..4000)));
    }
    faults
}
