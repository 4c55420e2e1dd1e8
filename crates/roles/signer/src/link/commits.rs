//! When this signer first knew of each recent commit, which shows how far behind a store is in time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::Position;

/// Positions are noted at most this often.
const RESOLUTION: Duration = Duration::from_millis(2);
/// Beyond this age, all that matters is that a store is far behind.
const MEMORY: Duration = Duration::from_secs(2);

/// A time without commits that may be an election.
const PAUSE: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Commits(VecDeque<Commit>);

#[derive(Clone, Copy)]
struct Commit {
    position: Position,
    at: Duration,
    /// The same time, on a clock that stands still while the log pauses.
    busy_at: Duration,
}

impl Commits {
    /// Takes note of the furthest commit known. A lower one than before means that a recovery has gone back.
    pub fn note(&mut self, position: Position, now: Duration) {
        match self.0.back() {
            Some(last) if position > last.position && now >= last.at + RESOLUTION => {
                self.0.push_back(Commit { position, at: now, busy_at: last.busy_at + PAUSE.start.min(now - last.at) });
            }
            Some(last) if position >= last.position => {}
            _ => self.0 = [Commit { position, at: now, busy_at: now }].into(),
        }
        while self.0.get(1).is_some_and(|commit| now > commit.at + MEMORY) {
            self.0.pop_front();
        }
    }

    /// For how long we had known, at the time `at`, of a commit after this position.
    ///
    /// Short pauses of the log do not count. During an election only the old leader's stores have its last commits, and
    /// they are the last to get the next ones, so that is no reason to prefer them.
    pub fn staleness(&self, position: Position, at: Duration) -> Duration {
        let next = self.0.get(self.0.partition_point(|commit| commit.position <= position));
        let Some((next, last)) = next.zip(self.0.back()) else { return Duration::ZERO };
        let (whole, busy) = (at.saturating_sub(next.at), last.busy_at - next.busy_at + PAUSE.start);
        whole.min(busy).max(whole.saturating_sub(PAUSE.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_is_hardly_staler_for_a_pause_of_the_log_unless_that_lasts() {
        let (mut commits, millis) = (Commits::default(), Duration::from_millis);
        (1..=100).for_each(|position| commits.note(position, millis(5 * position)));
        assert_eq!(commits.staleness(50, millis(500)), millis(245));
        assert_eq!([510, 900, 1500].map(|at| commits.staleness(98, millis(at))), [15, 25, 505].map(millis));
    }
}
