//! Moves the lead away from a sequencer that cannot archive, if another can.
//!
//! A fault between one machine and the bucket would otherwise stop the archive for as long as that machine leads. So a leader
//! that is stuck says so, its followers try the bucket, and it hands over only to one whose trial has passed. While the bucket
//! is down for all, the lead stays where it is.
//!
//! A trial writes no log, so it can pass where a real write fails, as under a quota. A sequencer that has handed over therefore
//! rests: it makes no offer until somebody has extended the archive, or a time has passed that doubles with each failure.
//!
//! A leader whose writes are only slow asks too, but hands over only to a follower whose trial was quick. Large objects may be
//! as slow for that follower, so the former leader then rests for the whole time, however the archive grows (dusk-3).

use super::job::Call;
use super::{LOOK_AGAIN, Shipper, place};
use crate::Context;
use crate::group::{Group, Relief};
use std::time::Duration;
use tallow_archive::Tip;

/// How long a leader whose calls fail has written nothing before it asks its followers to try.
const ASK_AFTER: Duration = Duration::from_secs(1);
/// The same for a leader whose call neither ends nor fails.
const ASK_AFTER_SILENCE: Duration = Duration::from_secs(10);
/// How long an offer stands before the leader takes it. When an outage ends for all, the leader's own next try comes sooner.
const OFFER_AGE_MIN: Duration = Duration::from_millis(1500);
/// Payments wait while a hand-over is tried, so one that has failed is not repeated at once.
const HAND_OVER_AGAIN: Duration = Duration::from_secs(5);
/// How long a passed trial counts. The next one may hang.
const TRIAL_LIFE: Duration = Duration::from_secs(5);
/// A trial is *quick* if it takes less than this, which is a third of the least that a slow write takes.
const QUICK_TRIAL: Duration = Duration::from_millis(500);
const REST_MIN: Duration = Duration::from_secs(30);
const REST_MAX: Duration = Duration::from_mins(16);

#[derive(Debug, Default)]
pub(super) struct Trials {
    pub is_running: bool,
    began_at: Duration,
    was_quick: bool,
    /// When this follower's last trial ended, and the end of the archive if it passed.
    last: Option<(Duration, Option<Tip>)>,
    /// When this leader may hand over, while some follower offers to lead.
    hand_over_at: Option<Duration>,
    rest: Option<Rest>,
}

/// What a sequencer remembers of its last hand-over for the archive's sake.
#[derive(Clone, Copy, Debug)]
struct Rest {
    /// The term that it gave up, and when.
    term: u64,
    since: Duration,
    length: Duration,
    /// The rest ends early once the archive has grown past this object.
    object: u64,
}

impl Trials {
    pub fn finish(&mut self, tip: Option<Tip>, now: Duration) {
        (self.is_running, self.last) = (false, Some((now, tip)));
        self.was_quick = now < self.began_at + QUICK_TRIAL;
    }

    fn begin_rest(&mut self, term: u64, object: u64, now: Duration) {
        let length = match self.rest.filter(|rest| rest.object >= object) {
            Some(rest) if rest.term == term => rest.length,
            Some(rest) => REST_MAX.min(2 * rest.length),
            None => REST_MIN,
        };
        self.rest = Some(Rest { term, since: now, length, object });
    }

    /// The end of the archive, if this follower may offer to lead.
    fn passed(&self, now: Duration) -> Option<&Tip> {
        let (ended_at, tip) = self.last.as_ref()?;
        let is_rested = |tip: &&Tip| self.rest.is_none_or(|it| tip.number > it.object || now >= it.since + it.length);
        tip.as_ref().filter(|_| now < *ended_at + TRIAL_LIFE).filter(is_rested)
    }
}

impl Shipper {
    /// Hellos arrive four times a second, so it needs no turn of its own.
    pub(super) fn arrange_relief(&mut self, group: &mut Group, cx: &mut Context) {
        let is_needed = group.may_ship() && (self.is_required(group.replicated()) || group.awaits_archive());
        let is_stuck = self.is_stuck(group, cx.now);
        let relief = if is_needed && (is_stuck || self.health.is_slow()) {
            self.take_offer(group, is_stuck, cx.now);
            Relief::Wanted
        } else if group.may_relieve(cx.now) {
            self.try_archive(group, cx);
            let is_able = self.trials.passed(cx.now).is_some_and(|tip| self.could_ship(tip, group));
            if is_able { Relief::Offered { is_quick: self.trials.was_quick } } else { Relief::None }
        } else {
            self.trials.last = None;
            Relief::None
        };
        self.trials.hand_over_at.take_if(|_| relief != Relief::Wanted);
        group.set_relief(relief);
    }

    pub(super) fn is_stuck(&self, group: &Group, now: Duration) -> bool {
        let has_cause = self.health.is_failing() || self.is_misplaced(&group.replicated().ledger);
        let patience = if has_cause { ASK_AFTER } else { ASK_AFTER_SILENCE };
        self.health.standstill(now) > patience
    }

    fn take_offer(&mut self, group: &mut Group, is_stuck: bool, now: Duration) {
        let able = group.able_voters(!is_stuck, now);
        self.trials.hand_over_at.take_if(|_| able.is_empty());
        let is_due = !able.is_empty() && now >= *self.trials.hand_over_at.get_or_insert(now + OFFER_AGE_MIN);
        if is_due && self.health.is_late() && group.hand_over_among(|voter| able.contains(&voter)) {
            tracing::warn!(is_stuck, "this leader cannot archive in time, and a follower can");
            self.trials.hand_over_at = Some(now + HAND_OVER_AGAIN);
            let last = self.catalogue.as_ref().map_or(0, |it| it.tip.number);
            self.trials.begin_rest(group.term(), if is_stuck { last } else { u64::MAX }, now);
        }
    }

    fn try_archive(&mut self, group: &Group, cx: &mut Context) {
        let is_due =
            !self.trials.is_running && self.trials.last.as_ref().is_none_or(|(at, _)| cx.now >= *at + LOOK_AGAIN);
        if is_due && self.archive.is_some() && self.successor.is_none() {
            self.spawn(Call::Try { may_be_empty: place::may_be_empty(group) }, cx);
            (self.trials.is_running, self.trials.began_at) = (true, cx.now);
        }
    }
}
