//! How long a write to the log takes however little it holds. With distance, that makes up the [floor](crate::group::Group::floor).
//!
//! A slow sync and a narrow disk look the same in any one write, so each is compared with the one before. Time that its
//! size cannot explain is the sync's.

use std::time::Duration;

/// In bytes a second. No working disk is slower.
const RATE_LEAST: f64 = 48e3;
/// A write that takes this many syncs, and this much more, spends most of its time on its bytes.
const QUEUED_AFTER: (f64, Duration) = (1.5, Duration::from_millis(50));

#[derive(Debug, Default)]
pub(in crate::group) struct Syncs {
    time: Duration,
    /// The size of the last write, and how long it took.
    last: (usize, Duration),
}

impl Syncs {
    /// How long a sync takes, given the size and the age of the write under way.
    pub fn time(&self, bytes: usize, age: Duration) -> Duration {
        self.time.max(self.raised(self.time, bytes, age))
    }

    pub fn note_write(&mut self, bytes: usize, took: Duration) {
        // While a queue lasts, no write is short enough to correct a time that is too long.
        let is_queued = took > self.time(bytes, took).mul_f64(QUEUED_AFTER.0) + QUEUED_AFTER.1;
        self.time = self.raised(if is_queued { self.time / 2 } else { self.time }, bytes, took);
        self.time = self.time.max(fixed_part([self.last, (bytes, took)]));
        self.last = (bytes, took);
    }

    fn raised(&self, time: Duration, bytes: usize, took: Duration) -> Duration {
        let explained = self.last.1.mul_f64((bytes as f64 / self.last.0.max(1) as f64).max(1.0));
        let least = took.saturating_sub(Duration::from_secs_f64(bytes as f64 / RATE_LEAST));
        (time + took.saturating_sub(explained)).clamp(least, took)
    }
}

/// What an empty write would take, by the line through these two. Those of about one size show nothing.
fn fixed_part(mut writes: [(usize, Duration); 2]) -> Duration {
    writes.sort_unstable();
    let [(small, quick), (large, slow)] = writes;
    if 2 * large <= 3 * small {
        return Duration::ZERO;
    }
    quick.min(slow).saturating_sub(slow.saturating_sub(quick).mul_f64(small as f64 / (large - small) as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sync's milliseconds after each of these writes, which have so many kilobytes and take so many milliseconds.
    fn after<const N: usize>(writes: [(usize, u64); N]) -> [u128; N] {
        let mut syncs = Syncs::default();
        writes.map(|(kilobytes, millis)| {
            syncs.note_write(1000 * kilobytes, Duration::from_millis(millis));
            syncs.time(0, Duration::ZERO).as_millis()
        })
    }

    /// sync-1
    #[test]
    fn it_follows_slow_syncs_up_and_down_and_holds_as_the_writes_grow() {
        let writes = [(15, 5), (15, 1000), (3000, 1000), (6000, 1010), (3000, 200), (600, 500), (1500, 5)];
        assert_eq!(after(writes), [5, 1000, 1000, 1000, 200, 500, 5]);
    }

    /// load-2: the disk falls to a twentieth of its rate, and its queue grows.
    #[test]
    fn a_queue_is_no_sync_however_unevenly_it_is_written() {
        let writes = [(15, 5), (15, 100), (45, 300), (45, 300), (3, 20), (45, 300), (45, 300)];
        assert_eq!(after(writes), [5, 100, 50, 25, 20, 10, 5]);
    }

    /// sync-2
    #[test]
    fn a_slow_sync_that_began_with_a_large_write_shows_once_the_sizes_differ() {
        assert_eq!(after([(1, 2), (900, 1000), (1000, 1000), (500, 1000)]), [2, 1, 0, 1000]);
    }

    #[test]
    fn a_slow_sync_counts_before_it_has_ended() {
        let (mut syncs, millis) = (Syncs::default(), Duration::from_millis);
        syncs.note_write(15_000, millis(5));
        assert_eq!([2, 700].map(|age| syncs.time(15_000, millis(age))), [5, 700].map(millis));
    }
}
