//! Whether a leader's commits have stopped, and why.
//!
//! Only the leader can tell: its signers still hear it, and its followers still follow it. `/ready`, `tallow status` and the
//! alerts all repeat this one answer, so that they cannot disagree.

use crate::group::Group;
use std::time::Duration;
use tallow_protocol::{Position, Stoppage};

#[derive(Debug, Default)]
pub(crate) struct Stall {
    /// While entries wait: the term, the commit position, and since when both have stood there.
    waiting: Option<((u64, Position), Duration)>,
    cause: Option<Stoppage>,
}

impl Stall {
    /// A leader appends the time every second, so an idle bank's stall shows too.
    pub fn watch(&mut self, group: &Group, is_archive_stuck: bool, now: Duration) {
        let committed = (group.term(), group.state().position());
        let since = self.waiting.filter(|(then, _)| *then == committed).map_or(now, |(_, since)| since);
        self.waiting = (group.is_elected() && group.last().position > committed.1).then_some((committed, since));
        let is_overdue = self.waiting.is_some() && now >= since + Stoppage::STALL;
        self.cause = if group.is_elected() && !group.may_grow() {
            Some(Stoppage::FullDisks)
        } else if group.awaits_archive() {
            (is_overdue || is_archive_stuck).then_some(Stoppage::Archive)
        } else {
            // A leader that sits out a long silence may be cut off, and its gateways must not wait to say so.
            (is_overdue || group.is_elected() && group.lacks_quorum()).then_some(Stoppage::NoCommits)
        };
    }

    /// Why nothing commits, if this sequencer is elected and nothing does.
    pub fn cause(&self) -> Option<Stoppage> {
        self.cause
    }
}
