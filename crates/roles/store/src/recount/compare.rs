//! Comparing a count with those of the other replicas. It finds what checksums cannot: a record that was lost or
//! changed before its checksum was taken.

use crate::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::NodeId;
use tallow_protocol::message::store_admin::{RangeCount, Recount, RecountState};

const POLL: Duration = Duration::from_millis(250);
/// A peer that has been silent for this long is left out.
const SILENCE: Duration = Duration::from_secs(5);

/// How a range compares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Same,
    /// Another replica seems to be the wrong one.
    Differs,
    /// This replica seems to be the wrong one, but may have records that no other has. It adds a copy to them.
    Suspect,
    /// Two others agree against this replica, and it has no more than they do. It takes a copy in place of its own.
    Outvoted,
}

pub(super) struct Comparison {
    /// The peers that have yet to finish, and when each is given up.
    awaited: BTreeMap<NodeId, Option<Duration>>,
    counts: Vec<RangeCount>,
    poll_at: Duration,
}

impl Comparison {
    pub(super) fn new<'a>(peers: impl Iterator<Item = &'a NodeId>) -> Self {
        Self { awaited: peers.map(|peer| (*peer, None)).collect(), counts: Vec::new(), poll_at: Duration::ZERO }
    }

    pub(super) fn handle(&mut self, from: NodeId, state: RecountState, now: Duration) {
        if self.awaited.remove(&from).is_none() {
            return;
        }
        match state {
            RecountState::Counted(counts) => self.counts.extend(counts),
            RecountState::Missed => {}
            RecountState::Behind(_) | RecountState::Counting { .. } => {
                self.awaited.insert(from, Some(now + SILENCE));
            }
        }
    }

    /// Asks the peers that have yet to finish, and says whether there are none.
    pub(super) fn gather(&mut self, question: Recount, cx: &mut Context) -> bool {
        if cx.now >= self.poll_at {
            self.poll_at = cx.now + POLL;
            self.awaited.retain(|_, deadline| cx.now < *deadline.get_or_insert(cx.now + SILENCE));
            self.awaited.keys().for_each(|peer| cx.send(*peer, question));
        }
        self.awaited.is_empty()
    }

    /// How this store's count compares, if any peer counted the same range.
    ///
    /// It is in the wrong if it stands alone against two that agree, or against one that has more. So among replicas
    /// that all differ, the fullest goes on answering and the others can copy from it.
    ///
    /// A fuller replica is never outvoted. One of the other two may have lost a record, and the other copied from it.
    pub(super) fn judge(&self, own: &RangeCount) -> Option<Finding> {
        let others: Vec<&RangeCount> = self.counts.iter().filter(|count| count.slots == own.slots).collect();
        let size = |count: &RangeCount| count.records + count.tombstones;
        let backers = |count: &RangeCount| others.iter().filter(|other| **other == count).count();
        match backers(own) {
            _ if others.is_empty() => None,
            all if all == others.len() => Some(Finding::Same),
            0 if others.iter().any(|other| backers(other) > 1 && size(other) >= size(own)) => Some(Finding::Outvoted),
            0 if others.iter().any(|other| backers(other) > 1 || size(other) > size(own)) => Some(Finding::Suspect),
            _ => Some(Finding::Differs),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::Slots;

    #[test]
    fn the_odd_one_out_or_else_the_emptier_is_suspect() {
        let count = |records: &u64| RangeCount {
            slots: Slots::ALL,
            totals: BTreeMap::new(),
            records: *records,
            tombstones: 0,
            tombstone_digest: Some(0),
            checked_at: None,
            digest: (*records).into(),
        };
        let judge = |own, others: &[u64]| {
            Comparison { counts: others.iter().map(count).collect(), ..Comparison::new([].iter()) }.judge(&count(&own))
        };
        assert_eq!(judge(5, &[]), None);
        assert_eq!(judge(5, &[5, 5]), Some(Finding::Same));
        assert_eq!([judge(5, &[5, 6]), judge(5, &[4]), judge(5, &[3, 4])], [Some(Finding::Differs); 3]);
        assert_eq!([judge(5, &[4, 4]), judge(5, &[6]), judge(5, &[4, 6])], [Some(Finding::Suspect); 3]);
        assert_eq!(judge(5, &[6, 6]), Some(Finding::Outvoted));
    }
}
