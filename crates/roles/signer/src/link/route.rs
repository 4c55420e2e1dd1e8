//! The way to the leader: straight, or [through a follower](tallow_protocol::message::relay) while that link is broken.
//!
//! A signer whose polls the leader leaves unanswered also sends them through the followers. It changes its way only if
//! one of those is answered first, so a leader that is dead or merely slow is never sent a claim twice on this account.
//! Straight polls go on, and the first answer to one ends the detour. No signer has a say in who leads.

use crate::Context;
use std::time::Duration;
use tallow_protocol::message::relay::{Parcel, Relay};
use tallow_protocol::{Message, NodeId, Waits};

/// What a poll may take beyond the longest recent one before another way is tried.
const MARGIN: Duration = Duration::from_millis(30);
/// A leader that is only busy holds no poll for this long.
const FAULT_AGE: Duration = Duration::from_secs(1);
const HALF_LIFE: Duration = Duration::from_secs(2);

pub(super) struct Route {
    /// The follower that relays.
    via: Option<NodeId>,
    /// How long the leader has lately taken to answer a poll by this way.
    round_trips: Waits,
    /// Present while those include a poll that waited through an election or a fault: when that had ended.
    distorted_until: Option<Duration>,
    /// When we sent the first poll that the leader has not answered.
    unanswered_since: Option<Duration>,
}

impl Route {
    pub fn new() -> Self {
        Self { via: None, round_trips: Waits::new(HALF_LIFE), distorted_until: None, unanswered_since: None }
    }

    pub fn via(&self) -> Option<NodeId> {
        self.via
    }

    pub fn round_trip(&self, now: Duration) -> Duration {
        self.round_trips.longest(now)
    }

    pub fn unanswered_since(&self) -> Option<Duration> {
        self.unanswered_since
    }

    fn is_overdue(&self, now: Duration) -> bool {
        self.unanswered_since.is_some_and(|since| now - since >= self.round_trip(since) + MARGIN)
    }

    /// Takes in the leader's answer to a poll of this age, unless it came by a way that we have no reason to take.
    pub fn note_answer(&mut self, via: Option<NodeId>, age: Duration, is_new_leader: bool, now: Duration) {
        let is_new_way = via != self.via;
        if is_new_way && via.is_some() && !self.is_overdue(now) {
            return;
        }
        match via.filter(|_| is_new_way) {
            Some(via) => tracing::warn!(%via, "the leader does not answer; reaching it through a follower"),
            None if is_new_way => tracing::info!("reaching the leader directly again"),
            None => {}
        }
        let is_fresh_start = self.distorted_until.take_if(|until| now >= *until + age).is_some();
        if is_new_leader || age >= FAULT_AGE {
            self.distorted_until = Some(now);
        }
        let is_first = is_new_way || is_new_leader || is_fresh_start;
        if is_first {
            self.round_trips = Waits::new(HALF_LIFE);
        }
        // A leader that wakes answers old polls, which say nothing of the next one.
        if is_first || !self.is_overdue(now) || age < 2 * self.round_trip(now) + 4 * MARGIN {
            self.round_trips.note(age, now);
        }
        (self.via, self.unanswered_since) = (via, None);
    }

    /// Sends a poll to every sequencer, and through those that may have to relay.
    pub fn poll(&mut self, query: Message, sequencers: impl Iterator<Item = NodeId>, cx: &mut Context) {
        for sequencer in sequencers {
            cx.send(sequencer, query.clone());
            if self.via == Some(sequencer) || self.is_overdue(cx.now) {
                cx.send(sequencer, Relay { signer: None, parcel: Parcel::new(&query) });
            }
        }
        self.unanswered_since.get_or_insert(cx.now);
    }

    pub fn send(&self, leader: NodeId, message: Message, cx: &mut Context) {
        match self.via {
            Some(via) => cx.send(via, Relay { signer: None, parcel: Parcel::new(&message) }),
            None => cx.send(leader, message),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// reach-2
    #[test]
    fn answers_that_a_cut_held_back_do_not_delay_the_next_detour() {
        let (mut route, millis) = (Route::new(), Duration::from_millis);
        for (age, now) in [(3000, 5000), (900, 5000), (2, 5010)] {
            route.note_answer(None, millis(age), false, millis(now));
        }
        route.unanswered_since = Some(millis(7000));
        assert_eq!([7030, 7070].map(|now| route.is_overdue(millis(now))), [false, true]);
    }

    #[test]
    fn one_quick_answer_of_a_busy_leader_brings_no_detour() {
        let (mut route, millis) = (Route::new(), Duration::from_millis);
        for (age, now) in [(300, 5000), (2, 5010)] {
            route.note_answer(None, millis(age), false, millis(now));
        }
        route.unanswered_since = Some(millis(5020));
        assert!(!route.is_overdue(millis(5320)));
    }
}
