//! How long a commit takes however little it holds. Signers allow for that time, and take any more for a queue.
//!
//! The leader times rounds. A round lasts until all that was uncommitted at its start has committed. If a disk, a link or
//! a thread is the limit, a round's length follows its size, and the log grows at a steady rate. If syncs or distance
//! are, it does not. So a round that falls far short of the usual rate was nearly all floor.

use std::time::Duration;
use tallow_protocol::Position;
use tallow_protocol::flow::FLOOR_MAX;

/// A round falls far short if the usual rate is this many times its own.
const SHORTFALL: f64 = 3.0;
/// In bytes a second. No working disk or link is slower, so the usual rate counts as this at least.
const RATE_LEAST: f64 = 48e3;
/// In the usual rate, each round counts for this much of the next.
const MEMORY: f64 = 0.8;
/// A round takes two syncs, or a little over. One that takes this many floors, and this much more, has met a queue.
const QUEUED_AFTER: (f64, Duration) = (2.5, Duration::from_millis(100));
/// Signers allow no queue of three floors and this long. Such a round ends at any commit, so that they hear of it sooner.
const OVERLONG_AFTER: Duration = Duration::from_millis(400);
/// For this long after the leader was crowded, rounds are too uneven to raise the floor.
const UNEVEN_FOR: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Floor {
    pub time: Duration,
    round: Option<Round>,
    /// The end of the log, and when it was appended.
    last: (Position, Duration),
    /// The bytes and the seconds of recent rounds.
    usual: (f64, f64),
    uneven_until: Duration,
    /// The quickest commit of the term.
    least: Option<Duration>,
}

#[derive(Debug)]
struct Round {
    began_at: Duration,
    /// As [`Floor::last`] was then.
    ends_with: (Position, Duration),
    bytes: usize,
}

impl Floor {
    /// Begins a round, unless one is under way. `last` is the end of the log, and is uncommitted.
    pub fn note_uncommitted(&mut self, last: Position, now: Duration) {
        if last != self.last.0 {
            self.last = (last, now);
        }
        self.round.get_or_insert(Round { began_at: now, ends_with: self.last, bytes: 0 });
    }

    /// Takes in a turn, and how many bytes were committed in it.
    pub fn note_turn(&mut self, committed: Position, bytes: usize, is_crowded: bool, now: Duration) {
        if is_crowded {
            self.uneven_until = now + UNEVEN_FOR;
        }
        self.round.iter_mut().for_each(|round| round.bytes += bytes);
        let is_overlong = |round: &Round| bytes > 0 && now - round.began_at > 3 * self.time + OVERLONG_AFTER;
        let Some(round) = self.round.take_if(|round| round.ends_with.0 <= committed || is_overlong(round)) else {
            return;
        };
        let length = now - round.began_at;
        let (bytes, seconds) = (round.bytes as f64, length.as_secs_f64());
        let usual_rate = RATE_LEAST.max(self.usual.0 / self.usual.1);
        if SHORTFALL * bytes < usual_rate * seconds && now >= self.uneven_until {
            // If it was the rate that fell, the next rounds will be no faster, and must not raise the floor again.
            (self.time, self.usual) = (length.clamp(self.time, FLOOR_MAX), (0.0, 0.0));
        } else if length > self.time.mul_f64(QUEUED_AFTER.0) + QUEUED_AFTER.1 {
            // While the queue lasts, no round is short enough to correct a floor that is too high.
            self.time /= 2;
        }
        let took = now - round.ends_with.1;
        if round.ends_with.0 <= committed {
            self.least = Some(self.least.map_or(took, |least| least.min(took)));
        }
        self.time = self.time.max(self.least.unwrap_or_default()).min(took).min(FLOOR_MAX);
        self.usual = (MEMORY * self.usual.0 + bytes, MEMORY * self.usual.1 + seconds);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Log {
        floor: Floor,
        position: Position,
        now: Duration,
    }

    impl Log {
        /// The floor in milliseconds after ten rounds that each have so many kilobytes and take so many milliseconds.
        fn after(&mut self, kilobytes: usize, millis: u64, is_crowded: bool) -> u128 {
            for _ in 0..10 {
                self.position += 1;
                self.floor.note_uncommitted(self.position, self.now);
                self.now += Duration::from_millis(millis);
                self.floor.note_turn(self.position, 1000 * kilobytes, is_crowded, self.now);
            }
            self.floor.time.as_millis()
        }
    }

    /// sync-1
    #[test]
    fn it_follows_slow_syncs_up_and_down_and_holds_as_the_rounds_fill() {
        let mut log = Log::default();
        let rounds = [(15, 5), (15, 1000), (3000, 1000), (6000, 2000), (600, 200), (15, 5)];
        assert_eq!(
            rounds.map(|(kilobytes, millis)| log.after(kilobytes, millis, false)),
            [5, 1000, 1000, 1000, 200, 5]
        );
    }

    #[test]
    fn a_queue_is_no_floor() {
        let mut log = Log::default();
        // The disk falls to a tenth of its rate, and its queue grows.
        let rounds = [(15, 5), (15, 50), (75, 250)];
        assert_eq!(rounds.map(|(kilobytes, millis)| log.after(kilobytes, millis, false)), [5, 50, 5]);
        assert_eq!(log.after(1, 1000, true), 5, "a leader that is short of processor time has no say");
    }

    #[test]
    fn a_round_that_begins_late_in_its_entrys_sync_does_not_lower_it() {
        let (mut log, millis) = (Log::default(), Duration::from_millis);
        log.after(1, 1000, false);
        for (position, appended_at) in [(11, 0), (12, 100)] {
            log.floor.note_uncommitted(position, log.now + millis(appended_at));
        }
        log.floor.note_turn(11, 1000, false, log.now + millis(1000));
        log.floor.note_uncommitted(12, log.now + millis(1000));
        log.floor.note_turn(12, 1000, false, log.now + millis(1100));
        assert_eq!(log.floor.time, millis(1000));
    }
}
