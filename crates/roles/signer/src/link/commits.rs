//! When this signer first knew of each recent commit, which shows how far behind a store is in time.

use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::Position;

/// Positions are noted at most this often.
const RESOLUTION: Duration = Duration::from_millis(2);
/// Beyond this age, all that matters is that a store is far behind.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Commits(VecDeque<(Position, Duration)>);

impl Commits {
    /// Takes note of the furthest commit known. A lower one than before means that a recovery has gone back.
    pub fn note(&mut self, position: Position, now: Duration) {
        match self.0.back() {
            Some(&(last, _)) if position < last => self.0 = [(position, now)].into(),
            Some(&(last, at)) if position == last || now < at + RESOLUTION => {}
            _ => self.0.push_back((position, now)),
        }
        while self.0.get(1).is_some_and(|(_, at)| now > *at + MEMORY) {
            self.0.pop_front();
        }
    }

    /// For how long we had known, at the time `at`, of a commit after this position.
    pub fn staleness(&self, position: Position, at: Duration) -> Duration {
        let next = self.0.get(self.0.partition_point(|(known, _)| *known <= position));
        next.map_or(Duration::ZERO, |(_, since)| at.saturating_sub(*since))
    }
}
