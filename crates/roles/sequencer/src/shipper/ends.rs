//! [Marks](tallow_archive::Archive::mark_end) how far the archived log has got, beside its writes, so that no payment waits for that.

use super::job::Call;
use super::{SHIP_EVERY, Shipper};
use crate::Context;
use crate::packed::command;
use std::time::Duration;
use tallow_archive::MarkedEnd;
use tallow_protocol::Command;
use tallow_protocol::message::peer::LogEntry;

#[derive(Debug, Default)]
pub(super) struct Ends {
    pub is_marking: bool,
    /// Its own last mark, while it has led ever since.
    pub last: Option<MarkedEnd>,
    /// Whether an object that is written needs a mark.
    is_due: bool,
    /// Under `at_risk` there may be dozens of objects a second, and a bucket charges for each.
    not_before: Duration,
}

/// An idle bank's log has only the time, which no restore would miss.
pub(super) fn needs_mark(entries: &[LogEntry]) -> bool {
    entries.iter().any(|entry| !matches!(command(&entry.payload), Some(Command::Time(_))))
}

impl Ends {
    /// A write that has failed may have been saved too.
    pub fn finish_write(&mut self, needs_mark: bool) {
        self.is_due |= needs_mark;
    }

    /// There is no mark if the call has failed.
    pub fn finish_mark(&mut self, mark: Option<MarkedEnd>) {
        (self.is_marking, self.is_due, self.last) = (false, self.is_due || mark.is_none(), mark);
    }
}

impl Shipper {
    /// Returns when it needs the next turn.
    pub(super) fn mark_end(&mut self, cx: &mut Context) -> Duration {
        let is_ready = self.ends.is_due && !self.ends.is_marking;
        let Some(tip) = self.cursor.as_ref().filter(|tip| is_ready && tip.state.chain.is_some()) else {
            return Duration::MAX;
        };
        if cx.now < self.ends.not_before {
            return self.ends.not_before;
        }
        self.spawn(Call::Mark(tip.clone(), self.ends.last), cx);
        self.ends = Ends { is_marking: true, is_due: false, not_before: cx.now + SHIP_EVERY, ..self.ends };
        Duration::MAX
    }
}
