//! A leader's own timers, on the scale of the [clock](super::clock).

use super::silence::HEARTBEAT;
use std::time::Duration;

#[derive(Debug, Default)]
pub(in crate::group) struct Tenure {
    /// The term in which we last began to lead, and when.
    elected: (u64, Duration),
    heartbeat_at: Duration,
    pub hand_over_until: Duration,
}

impl Tenure {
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
