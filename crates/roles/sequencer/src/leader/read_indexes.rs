//! Read indexes. Each needs a quorum to confirm the lead after it has arrived.
//!
//! The commit of an entry that was appended after its arrival shows that, since each follower acknowledged the entry in
//! this term. If the turn has appended none, all that arrived in it share one round of heartbeats.

use crate::Context;
use crate::group::Group;
use std::collections::VecDeque;
use tallow_protocol::message::claim::{ReadIndex, ReadIndexReply};
use tallow_protocol::{Peer, Position};

/// Beyond this many, a read index is dropped, and its signer asks again.
const WAITING_MAX: usize = 1 << 14;

#[derive(Debug, Default)]
pub(super) struct ReadIndexes {
    waiting: VecDeque<Waiting>,
}

#[derive(Debug)]
struct Waiting {
    from: Peer,
    id: u64,
    /// A round that began after it arrived, or zero if the entry at `last` did.
    round: u64,
    /// The end of the log when it was taken in.
    last: Position,
}

impl ReadIndexes {
    /// They had all arrived while the log ended at `end`.
    pub fn start(
        &mut self,
        arrived: impl ExactSizeIterator<Item = (Peer, ReadIndex)>,
        end: Position,
        group: &mut Group,
    ) {
        let room = WAITING_MAX - self.waiting.len();
        if arrived.len() > 0 && room > 0 {
            let last = group.last().position;
            let round = if last > end { 0 } else { group.start_round() };
            self.waiting.extend(arrived.take(room).map(|(from, ReadIndex { id, .. })| Waiting {
                from,
                id,
                round,
                last,
            }));
        }
    }

    /// Returns how many it answered.
    pub fn answer(&mut self, group: &Group, cx: &mut Context) -> u64 {
        let position = group.state().position();
        let is_met = |waiting: &mut Waiting| waiting.round <= group.round_confirmed() && waiting.last <= position;
        let mut count = 0;
        while let Some(Waiting { from, id, .. }) = self.waiting.pop_front_if(is_met) {
            cx.reply(from, read_index_reply(id, group));
            count += 1;
        }
        count
    }
}

/// The answer to a read index that has been met.
pub(crate) fn read_index_reply(id: u64, group: &Group) -> ReadIndexReply {
    let view = group.state().view();
    ReadIndexReply { id, stamp: group.stamp(), time: view.time, version: view.version }
}
