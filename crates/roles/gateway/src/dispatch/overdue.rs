//! The payments that an outage has made late, and that new ones go ahead of.
//!
//! Near peak a backlog takes longer to clear than it took to form. In order of arrival it would pass its wait on to each new
//! payment for all that time, and the next fault would add to that. So once it is seen to be clearing, it is set aside, and gets
//! what new payments leave. It is then gone just when it would have been. One that is not clearing stays in the
//! [queue](super::queue), which sheds an overload.

use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::operation::RequestId;

/// A backlog is set aside only if it would hold a new payment for this long,
const WAIT_MIN: Duration = Duration::from_millis(500);
/// and if it will be gone within this long, at the pace at which it has shrunk. What is left then has equal turns.
const CLEARS_WITHIN: Duration = Duration::from_secs(10);
/// That pace is measured over this long.
const PACE_SPAN: Duration = Duration::from_millis(300);
/// A backlog is taken to be an outage's for this long.
const OUTAGE_COUNTS_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Overdue {
    /// In the order in which they would have been served. Some may have ended since.
    pub(super) line: VecDeque<RequestId>,
    /// Work that it may start ahead of new payments.
    pub(super) allowance: f64,
    yields_until: Duration,
    watches_until: Duration,
    /// The work that waited at the latest ticks, since the last outage.
    readings: VecDeque<(Duration, f64)>,
}

impl Overdue {
    pub(super) fn note_outage(&mut self, now: Duration) {
        self.watches_until = now + OUTAGE_COUNTS_FOR;
        self.readings.clear();
    }

    /// Takes in how much work waits, and how much is done in a second. Says whether all that waits is to join the line now.
    pub(super) fn takes_backlog(&mut self, work: f64, rate: f64, now: Duration) -> bool {
        if now >= self.watches_until {
            return false;
        }
        self.readings.push_back((now, work));
        let earlier = std::iter::from_fn(|| self.readings.pop_front_if(|(at, _)| *at + PACE_SPAN <= now)).last();
        let is_clearing =
            earlier.is_some_and(|(at, before)| work <= (before - work) * CLEARS_WITHIN.div_duration_f64(now - at));
        let takes = is_clearing && work > rate * WAIT_MIN.as_secs_f64();
        if takes {
            self.watches_until = now;
            if self.line.is_empty() {
                (self.yields_until, self.allowance) = (now + CLEARS_WITHIN, 0.0);
            }
        }
        takes
    }

    /// Counts the work of a new payment that has been sent.
    pub(super) fn note_overtaken(&mut self, work: f64, now: Duration) {
        if !self.line.is_empty() && now >= self.yields_until {
            self.allowance += work;
        }
    }
}
