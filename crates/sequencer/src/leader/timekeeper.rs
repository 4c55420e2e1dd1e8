//! Decides how late log time may be, from the voters' clocks and what the log remembers of them.
//!
//! Wall clocks can all be set wrong together, so they never prove that time has passed. Uptime does. The log ties each
//! machine's uptime to the time with an anchor, and the *measured time* is an anchor's time plus the uptime since. Log
//! time passes neither the measured time nor the wall clocks of a quorum.
//!
//! Only when every machine has rebooted is there nothing to measure with. The measured time then resumes where it
//! stopped, and the outage is made up for slowly, and only if all wall clocks agree on a plausible length.
//!
//! Times here are milliseconds since 1970, and signed so that differences are too.

use crate::group::membership;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tallow_protocol::message::peer::Membership;
use tallow_protocol::{Anchor, NodeId, Outage, OutageEstimate, Timekeeping, Uptime};

pub(super) const SECOND: i64 = 1000;
/// Clocks that are this close agree.
pub(super) const TOLERANCE: i64 = 60 * SECOND;
/// Readings come from different instants, so a difference this small means nothing.
const NOISE: i64 = 2 * SECOND;
/// Within the tolerance, the measured time follows the wall clocks by one part in this many, which is NTP's 500 ppm.
const DRIFT_DIVISOR: i64 = 2000;
/// Anchors are renewed this often while the clocks agree with them.
const ANCHOR_LIFE: i64 = 600 * SECOND;
/// The longest outage that is made up for without an operator.
pub(super) const OUTAGE_MAX: i64 = 7 * 86_400 * SECOND;
/// A machine may boot with a wrong clock, so time servers get this long to mend it before an outage is believed.
/// A shorter outage can do less harm, and waits only for its own length.
const PROBATION: i64 = 300 * SECOND;
/// How many seconds of an outage are made up for in each second. It leaves time to answer the alarm.
const CATCH_UP_RATE: i64 = 9;

/// One voter's clocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    pub wall: i64,
    pub uptime: Uptime,
}

/// The clocks of a quorum or more of the voters, as of one instant.
pub(super) struct Readings<'a> {
    membership: &'a Membership,
    by_voter: BTreeMap<NodeId, Reading>,
    /// The latest time that a quorum's wall clocks have reached.
    pub wall: i64,
}

/// What the evidence allows.
#[derive(Debug)]
pub(super) struct Judgement {
    /// What the log should remember from now on.
    pub timekeeping: Timekeeping,
    /// The latest that log time may be.
    pub limit: i64,
    /// Why the limit is not the time on the wall clocks, if it is not.
    pub doubt: Option<Doubt>,
}

/// A difference between the wall clocks and the measured time. Each holds its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Doubt {
    /// An outage that log time will have made up for after `remaining`.
    CatchingUp {
        gap: i64,
        remaining: i64,
    },
    /// An outage that is too long, or on whose length the clocks do not all agree.
    Outage(i64),
    JumpedAhead(i64),
    JumpedBack(i64),
}

/// The measured time, and the age of the anchor that it comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Measured {
    time: i64,
    age: i64,
}

/// Converts milliseconds, and leaves room to add and multiply them whatever a clock shows.
pub(super) fn signed(millis: u64) -> i64 {
    millis.min(1 << 56) as i64
}

fn unsigned(millis: i64) -> u64 {
    millis.try_into().unwrap_or(0)
}

impl<'a> Readings<'a> {
    /// Returns `None` unless a quorum has been heard.
    pub fn new(membership: &'a Membership, read: impl Fn(NodeId) -> Option<Reading>) -> Option<Self> {
        let voters = membership::voters(membership).into_iter();
        let by_voter: BTreeMap<_, _> = voters.filter_map(|voter| Some((voter, read(voter)?))).collect();
        let wall = membership::quorum_value(membership, |voter| by_voter.get(&voter).map(|reading| reading.wall))?;
        Some(Self { membership, by_voter, wall })
    }

    /// The earliest time that no wall clock of some quorum has passed.
    pub fn wall_max(&self) -> i64 {
        let wall = |voter| self.by_voter.get(&voter).map(|reading| Reverse(reading.wall));
        membership::quorum_value(self.membership, wall).map_or(self.wall, |Reverse(wall)| wall)
    }

    /// The earliest wall clock, if every voter has been heard and they all agree.
    fn wall_unanimous(&self) -> Option<i64> {
        let walls = || self.by_voter.values().map(|reading| reading.wall);
        let (first, last) = (walls().min()?, walls().max()?);
        (self.by_voter.len() == membership::voters(self.membership).len() && last - first <= TOLERANCE).then_some(first)
    }

    /// The middle of what the machines measure. Of two it is the later, since a paused machine's uptime loses time.
    fn measure(&self, anchors: &[Anchor]) -> Option<Measured> {
        let measure = |anchor: &Anchor| {
            let uptime = self.by_voter.get(&anchor.node)?.uptime;
            let age = signed(uptime.millis) - signed(anchor.uptime.millis);
            (uptime.boot == anchor.uptime.boot).then(|| Measured { time: signed(anchor.time_millis) + age, age })
        };
        let mut measured: Vec<_> = anchors.iter().filter_map(measure).collect();
        measured.sort_unstable();
        measured.get(measured.len() / 2).copied()
    }

    /// Anchors every machine that has been heard at `time`.
    pub fn anchors(&self, time: i64) -> Vec<Anchor> {
        let anchor =
            |(&node, reading): (_, &Reading)| Anchor { node, uptime: reading.uptime, time_millis: unsigned(time) };
        self.by_voter.iter().map(anchor).collect()
    }
}

/// Weighs the evidence. `is_unused` says that the bank has never issued a coin.
pub(super) fn judge(timekeeping: &Timekeeping, readings: &Readings, log_time: i64, is_unused: bool) -> Judgement {
    let mut keeper = Keeper { timekeeping: timekeeping.clone(), readings };
    let measured = keeper.measure(log_time, is_unused);
    let (limit, doubt) = keeper.make_up_outage(measured.time).unwrap_or_else(|| keeper.follow_clocks());
    Judgement { timekeeping: keeper.timekeeping, limit, doubt }
}

struct Keeper<'a> {
    timekeeping: Timekeeping,
    readings: &'a Readings<'a>,
}

impl Keeper<'_> {
    /// Finds the measured time, and makes sure that every machine that has been heard has an anchor.
    fn measure(&mut self, log_time: i64, is_unused: bool) -> Measured {
        let (readings, Timekeeping { anchors, outage, is_disputed }) = (self.readings, &mut self.timekeeping);
        if let Some(measured) = outage.as_ref().and_then(|outage| readings.measure(&outage.anchors)) {
            *outage = None;
            return self.anchor_at(measured.time);
        }
        if let Some(measured) = readings.measure(anchors) {
            let is_same_boot = |old: &Anchor, new: &Anchor| (old.node, old.uptime.boot) == (new.node, new.uptime.boot);
            for new in readings.anchors(measured.time) {
                if !anchors.iter().any(|old| is_same_boot(old, &new)) {
                    anchors.retain(|old| old.node != new.node);
                    anchors.push(new);
                }
            }
            return measured;
        }
        let resumed = match anchors.iter().map(|anchor| signed(anchor.time_millis)).max() {
            Some(anchored) => anchored.max(log_time),
            // This log time was never measured. It is whatever `init` or release 0.1.0 took from a wall clock.
            None => readings.wall_unanimous().filter(|_| is_unused).unwrap_or(log_time.min(readings.wall_max())),
        };
        let before = outage.take().map_or(std::mem::take(anchors), |outage| outage.anchors);
        *outage = (!*is_disputed).then_some(Outage { anchors: before, estimate: None });
        self.anchor_at(resumed)
    }

    fn anchor_at(&mut self, time: i64) -> Measured {
        self.timekeeping.anchors = self.readings.anchors(time);
        Measured { time, age: 0 }
    }

    /// Notes whether clocks that are this far ahead have jumped. The margin keeps noise from filling the log.
    fn dispute(&mut self, excess: i64) -> bool {
        self.timekeeping.is_disputed = excess > TOLERANCE - if self.timekeeping.is_disputed { NOISE } else { 0 };
        self.timekeeping.is_disputed
    }

    /// The limit and the doubt while there is an outage to make up for.
    fn make_up_outage(&mut self, measured: i64) -> Option<(i64, Option<Doubt>)> {
        let (outage, gap) = (self.timekeeping.outage.as_mut()?, self.readings.wall - measured);
        let estimate = match outage.estimate {
            Some(estimate) => estimate,
            // The clocks are certainly wrong, so they say nothing about the outage yet.
            None if gap < -TOLERANCE => return Some((measured, Some(Doubt::JumpedBack(-gap)))),
            None if gap > OUTAGE_MAX || (gap > TOLERANCE && self.readings.wall_unanimous().is_none()) => {
                return Some((measured, Some(Doubt::Outage(gap))));
            }
            None => {
                let wait = gap.clamp(0, PROBATION);
                let (length_millis, trusted_from_millis) = (unsigned(gap), unsigned(measured + wait));
                *outage.estimate.insert(OutageEstimate { length_millis, trusted_from_millis })
            }
        };
        let (length, trusted_for) = (signed(estimate.length_millis), measured - signed(estimate.trusted_from_millis));
        let (owed, made_up) = (gap.clamp(0, length), trusted_for * CATCH_UP_RATE);
        if made_up >= owed {
            self.timekeeping.outage = None;
            self.anchor_at(measured + owed);
            return None;
        }
        let doubt = match self.dispute(gap - length) {
            true => Some(Doubt::JumpedAhead(gap - length)),
            false if gap < -TOLERANCE => Some(Doubt::JumpedBack(-gap)),
            false => {
                Some(Doubt::CatchingUp { gap: owed - made_up.max(0), remaining: (owed - made_up) / CATCH_UP_RATE })
            }
        };
        Some((measured + made_up.max(0), doubt))
    }

    /// The limit and the doubt when all time is accounted for.
    fn follow_clocks(&mut self) -> (i64, Option<Doubt>) {
        let measured = self.readings.measure(&self.timekeeping.anchors).expect("every machine has an anchor");
        let (gap, drift) = (self.readings.wall - measured.time, measured.age.max(0) / DRIFT_DIVISOR);
        if self.dispute(gap) {
            return (measured.time, Some(Doubt::JumpedAhead(gap)));
        }
        if gap < -TOLERANCE {
            return (measured.time, Some(Doubt::JumpedBack(-gap)));
        }
        if measured.age >= ANCHOR_LIFE && gap.abs() <= drift {
            self.anchor_at(self.readings.wall);
        }
        (measured.time + drift.min(TOLERANCE), None)
    }
}
