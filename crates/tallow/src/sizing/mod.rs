//! The disk, memory and archive that a plan's epochs need at a given rate. The costs are those measured in `docs/sizing.md`.

mod archive;

use crate::terminal::print;
use anyhow::Result;
use bytesize::ByteSize;
use std::collections::BTreeMap;
use tallow_protocol::{Role, Schedule};
use tallow_runs::{SALES_FILTERED_DIVISOR, TOMBSTONES_FILTERED_DIVISOR};
use tallow_setup::{Plan, PlannedArchive, RANGES_PER_STORE};

const DAY: f64 = 86_400.0;
const YEAR: f64 = 365.25 * DAY;
/// What a row takes on disk beside its [prefix](row_bytes).
const SERIAL_BYTES: f64 = 44.5;
const OUTPUT_BYTES: f64 = 12.5 + TAG_BYTES;
const SALE_BYTES: f64 = 12.0 + TAG_BYTES;
/// An output's tag, and the three bits that give its length.
const TAG_BYTES: f64 = 4.375;
const TOMBSTONE_BYTES: f64 = 4.0;
/// With its filter, and the rows that are out of date.
const LOCATOR_BYTES: f64 = 3.4;
/// A witness of one signature.
const WITNESS_BYTES: f64 = 69.0;
/// All the records of a deposit and its mint, or of a payout, for an amount of five coins.
const TRANSFER_BYTES: f64 = 700.0;
/// The longest for which the name of a sale is kept, if it has an expiry.
const SALE_SECONDS: f64 = 810.0 * DAY;
/// In memory: the index of a byte on disk, and a key's share of a filter while payments search it, and afterwards.
const INDEX_SHARE: f64 = 1.0 / 500.0;
const FILTER_BYTES: f64 = 2.0;
const COARSE_FILTER_BYTES: f64 = 1.25;
/// What a store needs whatever it holds: disk for merges, and memory for recent records, queues and the program.
const STORE_DISK_BYTES: f64 = 2e9;
const STORE_MEMORY_BYTES: f64 = 860e6;
/// In the log: a claim's own, those of a serial and an output, and those of a sale.
const CLAIM_BYTES: f64 = 34.0;
const CLAIM_COIN_BYTES: f64 = 44.0;
const CLAIM_SALE_BYTES: f64 = 26.0;

#[derive(Debug, Default, clap::Args)]
pub struct Traffic {
    /// Also print the disk, memory and archive traffic that the epochs need at this many payments a second, averaged over an epoch
    #[arg(long, value_name = "PAYMENTS", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// The coins that a payment spends, and gets back; stock wallets use about five
    #[arg(long, default_value_t = 1, requires = "rate", value_parser = clap::value_parser!(u16).range(1..=1000))]
    coins: u16,
    /// The share of payments whose coins are locked, from 0 to 1
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, requires = "rate", value_parser = share)]
    locked: f64,
    /// The names of sales a second that have no expiry
    #[arg(long, value_name = "NAMES", default_value_t = 0, requires = "rate")]
    sales: u32,
    /// The names of sales a second that have one
    #[arg(long, value_name = "NAMES", default_value_t = 0, requires = "rate")]
    expiring_sales: u32,
    /// The deposits and payouts a day
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "rate")]
    daily_transfers: u32,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("it must be a number from 0 to 1")
}

/// Bytes for one zone, at their peak just before an epoch is archived.
struct Needs {
    records: f64,
    locator: f64,
    /// Without these, every payment reads the disk.
    issuing_filters: f64,
    /// Without these, a spend of an older coin does, and a sale reads it often.
    retired_filters: f64,
    /// Without these, status by serial alone reads it three or four times.
    expired_filters: f64,
    /// Without these, a wallet's search of a retired keyset reads it for each output.
    restore_filters: f64,
    yearly_disk: f64,
    yearly_memory: f64,
}

impl Needs {
    fn new(schedule: &Schedule, serials_a_second: f64, traffic: &Traffic) -> Self {
        let serials = |seconds: u64| serials_a_second * seconds as f64;
        let (kept, in_epoch) = (serials(retention(schedule)), serials(schedule.active));
        let issuing = serials(schedule.active + schedule.overlap());
        let coin_bytes =
            row_bytes(in_epoch, SERIAL_BYTES) + row_bytes(in_epoch, OUTPUT_BYTES) + traffic.locked * WITNESS_BYTES;
        let issuing_filters = 2.0 * issuing * FILTER_BYTES;
        let retired_filters = serials(schedule.spendable - schedule.overlap()) * FILTER_BYTES;
        let expired_filters = serials(schedule.retry_window) * COARSE_FILTER_BYTES;
        let restore_filters = retired_filters / FILTER_BYTES * COARSE_FILTER_BYTES;
        // An expired keyset's outputs are not written again, so their filter stays on the disk.
        let filters = issuing_filters + retired_filters + restore_filters + 2.0 * expired_filters;

        let (expiring, lasting) = (f64::from(traffic.expiring_sales) * SALE_SECONDS, f64::from(traffic.sales) * YEAR);
        let sales_disk = |count: f64| count * (row_bytes(count, SALE_BYTES) + FILTER_BYTES);
        let sales_filters = |count: f64| count * FILTER_BYTES / SALES_FILTERED_DIVISOR;
        let (tombstones, transfers) = (serials_a_second * YEAR, f64::from(traffic.daily_transfers) * YEAR / DAY);
        let transfers_disk = transfers * TRANSFER_BYTES;
        let yearly_disk = tombstones * row_bytes(tombstones, TOMBSTONE_BYTES) + sales_disk(lasting) + transfers_disk;
        let yearly_filters = tombstones * COARSE_FILTER_BYTES / TOMBSTONES_FILTERED_DIVISOR
            + sales_filters(lasting)
            + transfers_disk / SERIAL_BYTES * FILTER_BYTES;
        Self {
            records: kept * coin_bytes + filters + sales_disk(expiring),
            locator: (kept - issuing) * row_bytes(kept - issuing, LOCATOR_BYTES),
            issuing_filters,
            retired_filters: retired_filters + sales_filters(expiring),
            expired_filters,
            restore_filters,
            yearly_disk,
            yearly_memory: yearly_disk * INDEX_SHARE + yearly_filters,
        }
    }
}

/// For how many seconds the first record of an epoch is kept.
fn retention(schedule: &Schedule) -> u64 {
    schedule.active + schedule.spendable + schedule.retry_window
}

/// The size of a row among so many, with its share of a block's head and padding. Neighbours share their leading bits.
fn row_bytes(count: f64, beside_prefix: f64) -> f64 {
    ((66.0 - count.max(1.0).log2()) / 8.0 + beside_prefix) * 1.013
}

fn size(bytes: f64) -> impl std::fmt::Display {
    ByteSize(bytes as u64).display().si()
}

impl Traffic {
    /// Prints nothing unless a rate was given.
    pub fn print_needs(&self, plan: &Plan) -> Result<()> {
        let Some(rate) = self.rate else { return Ok(()) };
        let serials = f64::from(rate) * f64::from(self.coins);
        let needs = Needs::new(&plan.terms.schedule, serials, self);
        let disk = needs.records + needs.locator;
        let memory = disk * INDEX_SHARE + needs.issuing_filters;
        print(format_args!(
            "\nAt {:.0} serials a day, each zone keeps up to {:.1} days of records, and needs\n\
             \x20 disk      {}: {} of records, and {} to find them by serial alone\n\
             \x20 memory    {} for indexes and the newest filters, and {} more for no spend to read the disk\n\
             \x20 status    {} more memory for a query by serial alone to read it only once\n\
             \x20 restores  {} more memory for wallets to search retired keysets without reading it\n\
             \x20 for ever  {} more disk and {} more memory each year, once epochs are being archived",
            serials * DAY,
            retention(&plan.terms.schedule) as f64 / DAY,
            size(disk),
            size(needs.records),
            size(needs.locator),
            size(memory),
            size(needs.retired_filters),
            size(needs.expired_filters),
            size(needs.restore_filters),
            size(needs.yearly_disk),
            size(needs.yearly_memory),
        ))?;
        let mut budgets = BTreeMap::<&str, Vec<u64>>::new();
        for store in plan.nodes.iter().filter(|node| node.role == Role::Store && !node.is_spare) {
            budgets.entry(&store.zone).or_default().push(store.memory_bytes);
        }
        let ranges = budgets.values().map(Vec::len).max().unwrap_or(1) * RANGES_PER_STORE;
        for (zone, budgets) in budgets {
            let (count, least) = (budgets.len(), budgets.iter().copied().fold(u64::MAX, u64::min));
            let [disk, memory] = [disk, memory].map(|bytes| bytes / count as f64);
            // A small store keeps back half of its budget, and a large one a fixed amount.
            let (disk, memory) = (size(disk + STORE_DISK_BYTES), memory + memory.min(STORE_MEMORY_BYTES));
            let stores =
                if count == 1 { "its store needs".into() } else { format!("each of its {count} stores needs") };
            let shortfall = format!(", but one has `memory` of {}", size(least as f64));
            let shortfall = if (least as f64) < memory { &shortfall } else { "" };
            print(format_args!("In zone {zone}, {stores} {disk} of disk and {} of memory{shortfall}.", size(memory)))?;
        }
        let coins = serials * (CLAIM_COIN_BYTES + self.locked * WITNESS_BYTES);
        let sales = (f64::from(self.sales) + f64::from(self.expiring_sales)) * CLAIM_SALE_BYTES;
        let log_bytes = f64::from(rate) * CLAIM_BYTES + coins + sales;
        print(log_advice(plan, log_bytes))?;
        let schedule = plan.archive.as_ref().map(PlannedArchive::schedule).unwrap_or_default();
        print(archive::Needs::new((&plan.terms.schedule, schedule), self, (serials, log_bytes), ranges))
    }
}

/// How long the smallest of the sequencers' budgets lasts.
fn log_advice(plan: &Plan, bytes_a_second: f64) -> String {
    let sequencers = plan.nodes.iter().filter(|node| node.role == Role::Sequencer);
    let budgets = sequencers.map(|node| node.log_budget_bytes.unwrap_or(tallow_sequencer::Config::BUDGET_BYTES));
    let budget = budgets.fold(u64::MAX, u64::min) as f64;
    format!(
        "A sequencer's `log_budget` of {} lasts {:.0} minutes while a store or the archive is away; a day takes {}.\n\
         After that a store copies what it missed from its peers, and the archive needs new bases.",
        size(budget),
        budget / bytes_a_second / 60.0,
        size(bytes_a_second * DAY),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The figures are those of the example `aged_store` in `tallow-runs`, with one slot of such a bank, before outputs had tags.
    #[test]
    fn four_billion_serials_a_day_need_what_the_scale_model_measures() {
        let days = |count: u64| count * 86_400;
        let schedule = Schedule { active: days(7), spendable: days(84), ..Schedule::default() };
        let [plain, locked] =
            [0.0, 1.0].map(|locked| Needs::new(&schedule, 4e9 / DAY, &Traffic { locked, ..Traffic::default() }));
        let measured = [
            (plain.records, 121.0, 68.9 + TAG_BYTES),
            (locked.records, 121.0, 137.0 + TAG_BYTES),
            (plain.locator, 113.0, 6.9),
            (plain.yearly_disk, 365.0, 7.4),
        ];
        for (bytes, days, each) in measured {
            assert!((bytes / (days * 4e9 * each) - 1.0).abs() < 0.03, "{bytes} against {each} for each");
        }
        let memory = [plain.issuing_filters, plain.retired_filters, plain.expired_filters, plain.yearly_memory];
        assert_eq!(memory.map(|bytes| (bytes / 1e9).round()), [123.0, 666.0, 150.0, 78.0]);
        let short =
            Needs::new(&Schedule { active: days(2), spendable: days(18), ..schedule }, 4e9 / DAY, &Traffic::default());
        assert_eq!(((short.issuing_filters + short.retired_filters) / 1e9).round(), 178.0);
    }
}
