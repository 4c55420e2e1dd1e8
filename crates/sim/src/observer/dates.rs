//! Checks the time from which a leader would have locks dated.

use crate::report::require;
use crate::world::true_wall_clock;
use crate::{Setup, Violation};
use std::time::Duration;
use tallow_protocol::{Message, NodeId};

/// A leader works the date out once a second by its own timer, which may be slow, from readings that may be delayed.
const EARLY_SECONDS_MAX: u64 = 16;
/// As long as a message between sequencers can be held up.
const LATE_SECONDS_MAX: u64 = 8;
/// Clocks that are wrong together by less than this look like a correction.
const TOLERANCE_SECONDS: u64 = 60;

pub(crate) struct Dates {
    /// Whether the last leader to speak gave one.
    pub is_given: bool,
    late_seconds_max: u64,
}

impl Dates {
    pub fn new(setup: &Setup) -> Self {
        let late_seconds_max = LATE_SECONDS_MAX + if setup.has_time_server { TOLERANCE_SECONDS } else { 0 };
        Self { is_given: false, late_seconds_max }
    }

    pub(super) fn sent(&mut self, from: NodeId, message: &Message, now: Duration) -> Result<(), Violation> {
        let (Message::ViewReply(reply), truth) = (message, true_wall_clock(now).as_secs()) else { return Ok(()) };
        if reply.leads {
            self.is_given = reply.present.is_some();
            let (date, dates) =
                (reply.present.unwrap_or(truth), truth - EARLY_SECONDS_MAX..=truth + self.late_seconds_max);
            require!(dates.contains(&date), WrongAnswer, "node {from} dates locks from {date}, not {dates:?}");
        }
        Ok(())
    }
}
