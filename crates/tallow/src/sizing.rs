//! The disk and memory that a plan's epochs need at a given rate. The costs are those measured in `docs/sizing.md`.

use crate::operate::print;
use anyhow::Result;
use bytesize::ByteSize;
use std::collections::BTreeMap;
use tallow_protocol::{Role, Schedule};
use tallow_setup::Plan;

const DAY: f64 = 86_400.0;
const YEAR: f64 = 365.25 * DAY;
/// On disk, for a serial and an output.
const RECORD_BYTES: f64 = 78.5;
/// In memory: their index, that of a tombstone or a row of the locator, and one key's share of a filter.
const RECORD_INDEX_BYTES: f64 = 0.22;
const ROW_INDEX_BYTES: f64 = 0.03;
const FILTER_BYTES: f64 = 2.0;
/// What a store needs whatever it holds: disk for merges, and memory for recent records, queues and the program.
const STORE_DISK_BYTES: f64 = 2e9;
const STORE_MEMORY_BYTES: f64 = 860e6;
/// In the log: a claim's own, and those of a serial and an output.
const CLAIM_BYTES: f64 = 34.0;
const CLAIM_COIN_BYTES: f64 = 44.0;

#[derive(Debug, clap::Args)]
pub struct Traffic {
    /// Also print the disk and memory that the epochs need at this many payments a second, averaged over an epoch
    #[arg(long, value_name = "PAYMENTS", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// The coins that a payment spends, and gets back; stock wallets use about five
    #[arg(long, default_value_t = 1, requires = "rate", value_parser = clap::value_parser!(u16).range(1..=1000))]
    coins: u16,
}

/// Bytes for one zone, at their peak just before an epoch is archived.
struct Needs {
    records: f64,
    locator: f64,
    indexes: f64,
    /// Without these, every payment reads the disk.
    issuing_filters: f64,
    /// Without these, a spend of an older coin does.
    retired_filters: f64,
    yearly_tombstones: f64,
    yearly_tombstone_indexes: f64,
}

impl Needs {
    fn new(schedule: &Schedule, serials_a_second: f64) -> Self {
        let serials = |seconds: u64| serials_a_second * seconds as f64;
        let kept = serials(retention(schedule));
        let issuing = serials(schedule.active + schedule.overlap());
        let (located, yearly) = (kept - issuing, serials_a_second * YEAR);
        Self {
            records: kept * RECORD_BYTES,
            locator: located * (row_bytes(located) + FILTER_BYTES),
            indexes: kept * RECORD_INDEX_BYTES + located * ROW_INDEX_BYTES,
            issuing_filters: 2.0 * issuing * FILTER_BYTES,
            retired_filters: serials(schedule.spendable - schedule.overlap()) * FILTER_BYTES,
            yearly_tombstones: yearly * row_bytes(yearly),
            yearly_tombstone_indexes: yearly * ROW_INDEX_BYTES,
        }
    }
}

/// For how many seconds the first record of an epoch is kept.
fn retention(schedule: &Schedule) -> u64 {
    schedule.active + schedule.spendable + schedule.retry_window
}

/// The size of a tombstone or a row of the locator, among so many. Neighbours share their leading bits.
fn row_bytes(count: f64) -> f64 {
    (98.0 - count.max(1.0).log2()) / 8.0 + 0.2
}

fn size(bytes: f64) -> impl std::fmt::Display {
    ByteSize(bytes as u64).display().si()
}

impl Traffic {
    /// Prints nothing unless a rate was given.
    pub fn print_needs(&self, plan: &Plan) -> Result<()> {
        let Some(rate) = self.rate else { return Ok(()) };
        let serials = f64::from(rate) * f64::from(self.coins);
        let needs = Needs::new(&plan.schedule, serials);
        let (disk, memory) = (needs.records + needs.locator, needs.indexes + needs.issuing_filters);
        print(format_args!(
            "\nAt {:.0} serials a day, each zone keeps up to {:.1} days of records, and needs\n\
             \x20 disk      {}: {} of records, and {} to find them by serial alone\n\
             \x20 memory    {} for indexes and the newest filters, and {} more for no spend to read the disk\n\
             \x20 for ever  {} more disk and {} more memory each year, once epochs are being archived",
            serials * DAY,
            retention(&plan.schedule) as f64 / DAY,
            size(disk),
            size(needs.records),
            size(needs.locator),
            size(memory),
            size(needs.retired_filters),
            size(needs.yearly_tombstones),
            size(needs.yearly_tombstone_indexes),
        ))?;
        let mut budgets = BTreeMap::<&str, Vec<u64>>::new();
        for store in plan.nodes.iter().filter(|node| node.role == Role::Store) {
            budgets.entry(&store.zone).or_default().push(store.memory_bytes);
        }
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
        print(log_advice(plan, f64::from(rate) * CLAIM_BYTES + serials * CLAIM_COIN_BYTES))
    }
}

/// How long the smallest of the sequencers' budgets lasts.
fn log_advice(plan: &Plan, bytes_a_second: f64) -> String {
    let sequencers = plan.nodes.iter().filter(|node| node.role == Role::Sequencer);
    let budgets = sequencers.map(|node| node.log_budget_bytes.unwrap_or(tallow_sequencer::Config::BUDGET_BYTES));
    let budget = budgets.fold(u64::MAX, u64::min) as f64;
    format!(
        "A sequencer's `log_budget` of {} lasts {:.0} minutes while a store or the archive is away; a day takes {}.\n\
         After that a store copies what it missed from its peers, and the archive needs all records written again.",
        size(budget),
        budget / bytes_a_second / 60.0,
        size(bytes_a_second * DAY),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_billion_serials_a_day_need_what_the_manual_says() {
        let days = |count: u64| count * 86_400;
        let short = Needs::new(&Schedule { active: days(2), spendable: days(18), ..Schedule::default() }, 4e9 / DAY);
        let default = Needs::new(&Schedule::default(), 4e9 / DAY);
        let terabytes = [default.records, short.records, short.locator, short.yearly_tombstones];
        assert_eq!(terabytes.map(|bytes| (bytes / 1e12).round()), [267.0, 16.0, 2.0, 11.0]);
        assert_eq!(((short.issuing_filters + short.retired_filters) / 1e9).round(), 178.0);
    }

    #[test]
    fn a_hundred_million_tombstones_take_what_was_measured() {
        assert!((row_bytes(1e8) - 9.13).abs() < 0.02);
    }
}
