//! Sales under every fault at once, on real processes: lost, late and repeated messages, replayed and rival tokens, payers who
//! settle at the same moment, `kill -9` of the server, restored backups, bank nodes that die or freeze, and partitions.

mod bank;
mod judge;
mod payers;
mod refunds;

use crate::link;
use crate::rig::{Market, in_parallel};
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
    let (market, began, done) = (Market::start(&["--no-restart"]), Instant::now(), AtomicUsize::new(0));
    let mut nodes = bank::Nodes::take_over(&market);
    let lossy: Vec<_> = market.client.gateways().iter().map(|gateway| link::proxy(gateway)).collect();
    let tills = in_parallel(4, size.shops, |_, n| market.add_shop(&format!("shop-{n}"), &lossy.join(","), &[]));
    market.serve();
    let (deals, [harmed, partitions]) = scope(|scope| {
        scope.spawn(|| harm_the_server(&market, size, &done));
        let bank_faults = scope.spawn(|| nodes.harm_until(|| done.load(Relaxed) == OVER));
        let deal = |agent: &_, number| (payers::deal(&market, &tills, agent, number), done.fetch_add(1, Relaxed)).0;
        let deals = scope.spawn(move || in_parallel(size.payers, size.sales, deal)).join();
        done.store(OVER, Relaxed);
        (deals.unwrap(), bank_faults.join().unwrap())
    });
    println!(
        "{} sales in {:.0?}, with {} kills, {harmed} faults of the bank's nodes and {partitions} partitions",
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
