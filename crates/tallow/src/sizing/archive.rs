//! The size and traffic of an archive, and what a restore reads. `bench/archive.py --model` measures the same on a scale model.

use super::{DAY, Traffic, WITNESS_BYTES, YEAR, retention, size};
use std::fmt;
use tallow_archive::LAYERS_MAX;
use tallow_protocol::Schedule as Epochs;

/// Rows in a piece, which are not packed as those in a store's files are.
const SERIAL_BYTES: f64 = 53.0;
const OUTPUT_BYTES: f64 = 25.0;
const TOMBSTONE_BYTES: f64 = 12.0;
/// What a piece of serials repeats of each row, for the writers of later bases.
const PREFIX_BYTES: f64 = 8.0;
/// The number and length of a witness, where not all rows have one.
const WITNESS_PLACE_BYTES: f64 = 8.0;
const COPIES: f64 = 2.0;
/// The link for which it gives the time of a restore.
const LINK_BYTES_A_SECOND: f64 = 1e9 / 8.0;

/// An archive once its first epoch has been archived, and what each later year adds. Traffic is in bytes a second.
pub(super) struct Needs {
    stored: [f64; 2],
    up: f64,
    /// What bases read, to find the records that are new.
    compared: [f64; 2],
    scrubbed: [f64; 2],
    restored: [f64; 2],
}

impl Needs {
    /// `serials` and `log_bytes` are for each second. Each of the `ranges` reads the whole log in a restore.
    pub fn new(
        (epochs, schedule): (&Epochs, tallow_archive::Schedule),
        traffic: &Traffic,
        (serials, log_bytes): (f64, f64),
        ranges: usize,
    ) -> Self {
        let [active, spendable, base] = [epochs.active, epochs.spendable, schedule.base_seconds].map(|it| it as f64);
        let serial_bytes = SERIAL_BYTES + PREFIX_BYTES + traffic.locked * (WITNESS_BYTES + WITNESS_PLACE_BYTES);
        let (records, tombstones) = (serials * (serial_bytes + OUTPUT_BYTES), serials * TOMBSTONE_BYTES);
        let expiring = f64::from(traffic.expiring_sales) * OUTPUT_BYTES;
        let lasting =
            f64::from(traffic.sales) * OUTPUT_BYTES + f64::from(traffic.daily_transfers) / DAY * super::TRANSFER_BYTES;
        // The newest base holds from the whole retention down to one epoch less. The one before adds what has been archived since.
        let newest = records * (retention(epochs) as f64 - active / 2.0) + expiring * super::SALE_SECONDS;
        let (both, yearly) = (newest + records * base, (tombstones + lasting) * YEAR);

        // Every epoch that can be spent may gain serials, and only the active one gains outputs.
        let spendable_serials = serials * (active / 2.0 + spendable);
        let prefixes = PREFIX_BYTES * (spendable_serials / base + serials);
        let outputs = serials * OUTPUT_BYTES * active / 2.0 + expiring * super::SALE_SECONDS;
        // A table that has gained too many layers is read whole, once for each half of that many.
        let layers = LAYERS_MAX as f64;
        let is_layered = (active + spendable) / base > layers;
        let thinned = if is_layered { spendable_serials * serial_bytes / (base * layers / 2.0) } else { 0.0 };
        let thinned_yearly = tombstones * YEAR / (base.max(active) * layers / 2.0) + lasting * YEAR / base;

        let (cycle, kept_log) = (schedule.cycle() as f64, 1.5 * base * log_bytes);
        let log_scrubbed = log_bytes + kept_log / schedule.cycle_of_single_copies() as f64;
        Self {
            stored: [COPIES * both + kept_log, COPIES * yearly],
            up: log_bytes + COPIES * (records + tombstones + expiring + lasting),
            compared: [prefixes + outputs / base + thinned, thinned_yearly],
            scrubbed: [COPIES * both / cycle + log_scrubbed, COPIES * yearly / cycle],
            restored: [newest + ranges as f64 * log_bytes * base / 2.0, yearly],
        }
    }
}

impl fmt::Display for Needs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stored, up, compared, scrubbed, restored } = self;
        let rate = |bytes: f64| format!("{:.1} Mbit/s", bytes * 8.0 / 1e6);
        let time = |bytes: f64| match bytes / LINK_BYTES_A_SECOND {
            seconds if seconds < 7200.0 => format!("{seconds:.1} s"),
            seconds => format!("{:.1} hours", seconds / 3600.0),
        };
        let [down, more] = [0, 1].map(|at| rate(compared[at] + scrubbed[at]));
        writeln!(f, "The archive, when its first epoch is archived, and for each year after that:")?;
        writeln!(f, "  size      {}, and {} more", size(stored[0]), size(stored[1]))?;
        writeln!(f, "  upload    {}, and no more", rate(*up))?;
        writeln!(
            f,
            "  download  {down}, and {more} more; scrubs take {} and {} of that",
            rate(scrubbed[0]),
            rate(scrubbed[1])
        )?;
        let ([bytes, more_bytes], [seconds, more_seconds]) = (restored.map(size), restored.map(time));
        write!(f, "  restore   {bytes}, and {more_bytes} more; at 1 Gbit/s those take {seconds} and {more_seconds}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_example_banks_traffic_fits_a_gigabit_after_three_years() {
        let days = |count: u64| count * 86_400;
        let epochs = Epochs { active: days(7), spendable: days(84), ..Epochs::default() };
        let serials = 4e9 / DAY;
        let total = |schedule| {
            let it = Needs::new((&epochs, schedule), &Traffic::default(), (serials, 78.0 * serials), 24);
            let years = 3.0 - retention(&epochs) as f64 / YEAR;
            (it.up + it.compared[0] + it.scrubbed[0] + years * (it.compared[1] + it.scrubbed[1])) * 8.0
        };
        let schedule = tallow_archive::Schedule::default();
        assert!((0.7e9..0.9e9).contains(&total(schedule)), "{}", total(schedule));
        assert!(total(tallow_archive::Schedule { scrub_seconds: days(1), ..schedule }) > 26e9);
    }
}
