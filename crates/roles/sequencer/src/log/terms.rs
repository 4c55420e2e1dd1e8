//! The term of every entry, kept as the first entry of each term.

use tallow_protocol::Position;
use tallow_protocol::message::peer::LogId;

/// In order of position, and never empty.
#[derive(Clone, Debug)]
pub(super) struct Terms(pub Vec<LogId>);

impl Terms {
    fn count_through(&self, position: Position) -> usize {
        self.0.partition_point(|first| first.position <= position)
    }

    pub fn at(&self, position: Position) -> Option<u64> {
        Some(self.0[self.count_through(position).checked_sub(1)?].term)
    }

    /// Makes this the last entry.
    pub fn push(&mut self, id: LogId) {
        self.0.truncate(self.count_through(id.position - 1));
        if self.0.last().is_none_or(|first| first.term != id.term) {
            self.0.push(id);
        }
    }

    pub fn forget_before(&mut self, position: Position) {
        self.0.drain(..self.count_through(position).saturating_sub(1));
    }
}
