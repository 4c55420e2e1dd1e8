//! Checks the time from which a leader would have locks dated.

use crate::report::require;
use crate::world::true_wall_clock;
use crate::{Setup, Violation};
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_protocol::{Message, NodeId};

/// A leader works the date out once a second by its own timer, which may be slow, from readings that may be delayed.
const EARLY_SECONDS_MAX: u64 = 16;
/// As long as a message between sequencers can be held up.
const LATE_SECONDS_MAX: u64 = 8;
/// Clocks that are wrong together by less than this look like a correction.
const TOLERANCE_SECONDS: u64 = 60;

#[derive(Default)]
pub(crate) struct Dates {
    /// Whether the last leader to speak gave one.
    pub is_given: bool,
    has_time_server: bool,
    /// The sequencers whose timers have run fast.
    fast: BTreeSet<NodeId>,
    /// Those whose machines are newer than the run, or have rebooted.
    booted: BTreeSet<NodeId>,
}

impl Dates {
    pub fn new(setup: &Setup) -> Self {
        Self { has_time_server: setup.has_time_server, ..Self::default() }
    }

    pub fn note_clock(&mut self, sequencer: NodeId, is_fast: bool, has_booted: bool) {
        self.fast.extend(is_fast.then_some(sequencer));
        self.booted.extend(has_booted.then_some(sequencer));
    }

    /// How many seconds early and late a date may be because no evidence could tell. One faulty machine excuses nothing.
    ///
    /// Two fast timers look like a slow time server, and nothing exposes a slow one across a reboot of every voter.
    pub fn excused_seconds(&self) -> (u64, u64) {
        let excuse = |holds: bool| if holds { TOLERANCE_SECONDS } else { 0 };
        (excuse(self.has_time_server && self.booted.len() > 1), excuse(self.has_time_server || self.fast.len() > 1))
    }

    /// Whether one fast timer may be all that measures the time, so that the bank needs an operator to give a date.
    pub fn may_rest_on_fast_timer(&self) -> bool {
        !self.fast.is_empty() && !self.booted.is_empty()
    }

    pub(super) fn sent(&mut self, from: NodeId, message: &Message, now: Duration) -> Result<(), Violation> {
        let (Message::ViewReply(reply), truth) = (message, true_wall_clock(now).as_secs()) else { return Ok(()) };
        if reply.leads {
            self.is_given = reply.present.is_some();
            let (date, (early, late)) = (reply.present.unwrap_or(truth), self.excused_seconds());
            let dates = truth - EARLY_SECONDS_MAX - early..=truth + LATE_SECONDS_MAX + late;
            require!(dates.contains(&date), WrongAnswer, "node {from} dates locks from {date}, not {dates:?}");
        }
        Ok(())
    }
}
