//! A leader's own timers, on the scale of the [clock](super::clock).

use super::silence::HEARTBEAT;
use std::time::Duration;
use tallow_protocol::Waits;

/// The longest that a leader waits for followers that have been slow before.
const PATIENCE_MAX: Duration = Duration::from_secs(10);
const HALF_LIFE: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(in crate::group) struct Tenure {
    /// The term in which we last began to lead, and when.
    elected: (u64, Duration),
    heartbeat_at: Duration,
    pub hand_over_until: Duration,
    /// The long silences of a quorum that have ended with this node in the lead.
    silences: Waits,
    /// When the long silence that is under way began. It goes on through an election.
    silent_since: Option<Duration>,
}

impl Tenure {
    pub fn new() -> Self {
        let (elected, heartbeat_at, hand_over_until) = Default::default();
        Self { elected, heartbeat_at, hand_over_until, silences: Waits::new(HALF_LIFE), silent_since: None }
    }

    /// Takes in for how long this leader has not heard a quorum, if that is longer than healthy followers take.
    pub fn note_silence(&mut self, silence: Option<Duration>, now: Duration) {
        match silence {
            Some(silence) => _ = self.silent_since.get_or_insert(now - silence),
            None => self.silent_since.take().into_iter().for_each(|since| self.silences.note(now - since, now)),
        }
    }

    /// Another node leads, so the followers were not slow but out of our reach.
    pub fn forget_silences(&mut self) {
        (self.silences, self.silent_since) = (Waits::new(HALF_LIFE), None);
    }

    /// How long a silence is worth sitting out. Followers that were silent and then chose this leader again are slow, not
    /// gone, and each election would cost several more of their silences.
    pub fn patience(&self, now: Duration) -> Duration {
        (2 * self.silences.longest(now)).min(PATIENCE_MAX)
    }

    /// When we began to lead in this term, which is now unless we have [noted](Self::note_term) it before.
    pub fn began_at(&self, term: u64, now: Duration) -> Duration {
        if self.elected.0 == term { self.elected.1 } else { now }
    }

    pub fn note_term(&mut self, term: u64, now: Duration) {
        self.elected = (term, self.began_at(term, now));
    }

    pub fn heartbeat_at(&self) -> Duration {
        self.heartbeat_at
    }

    /// Whether it is time for heartbeats, which the caller then sends.
    pub fn take_heartbeat(&mut self, now: Duration) -> bool {
        let is_due = now >= self.heartbeat_at;
        if is_due {
            self.heartbeat_at = now + HEARTBEAT;
        }
        is_due
    }
}
