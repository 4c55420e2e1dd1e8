//! Whether the leader has so much to do that its own zone's stores should follow another sequencer.
//!
//! That takes a third of the bytes off the leader's one thread, and costs those stores a trip between zones. The size of the
//! log shows it on a fast machine, and late turns on one of any speed.

use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(250);
/// About half a million one-coin claims a second. A leader stays crowded until its log grows half as fast.
const BYTES_A_SECOND: f64 = 40e6;
/// A leader asks for a turn at each heartbeat, so with a gap of two between its turns it is behind.
const GAP_MAX: Duration = Duration::from_millis(30);
/// It is crowded once it has been behind for this much of a period, and stays so until a period has no such gap.
const BEHIND_MAX: Duration = Duration::from_millis(80);

#[derive(Debug)]
pub(super) struct Crowding {
    since: Duration,
    bytes: usize,
    turn_at: Duration,
    behind: Duration,
    pub is_crowded: bool,
}

impl Crowding {
    pub fn new(now: Duration) -> Self {
        Self { since: now, bytes: 0, turn_at: now, behind: Duration::ZERO, is_crowded: false }
    }

    /// Takes in a turn, and how much was committed in it.
    pub fn note_turn(&mut self, bytes: usize, now: Duration) {
        let gap = now - std::mem::replace(&mut self.turn_at, now);
        self.bytes += bytes;
        self.behind += if gap > GAP_MAX { gap } else { Duration::ZERO };
        self.is_crowded |= self.behind > BEHIND_MAX;
        if now >= self.since + PERIOD {
            let rate = self.bytes as f64 / (now - self.since).as_secs_f64();
            let stays = self.is_crowded && (rate > BYTES_A_SECOND / 2.0 || !self.behind.is_zero());
            *self = Self { is_crowded: stays || rate > BYTES_A_SECOND, ..Self::new(now) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is crowded after each of these seconds, with its megabytes and the milliseconds between its turns.
    fn after<const N: usize>(seconds: [(usize, usize); N]) -> [bool; N] {
        let (mut crowding, mut now) = (Crowding::new(Duration::ZERO), Duration::ZERO);
        seconds.map(|(megabytes, gap)| {
            for _ in 0..1000 / gap {
                now += Duration::from_millis(gap as u64);
                crowding.note_turn(megabytes * 1000 * gap, now);
            }
            crowding.is_crowded
        })
    }

    #[test]
    fn it_does_not_flap_around_the_threshold() {
        assert_eq!(after([35, 45, 35, 15].map(|megabytes| (megabytes, 10))), [false, true, true, false]);
    }

    /// load-2
    #[test]
    fn a_leader_whose_turns_come_late_is_crowded_however_little_it_commits() {
        assert_eq!(after([25, 100, 40, 10].map(|gap| (0, gap))), [false, true, true, false]);
    }
}
