//! Spreads appends over several connections, and puts them back in order at the follower.
//!
//! Between machines one connection often carries far less than the link can. Everything else stays on the first
//! connection, as do appends while they are few. Both halves are only about speed: Raft copes with any order.

use crate::log;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::peer::{LogId, Raft, Step};
use tallow_protocol::{NodeId, Peer, Position};

/// What we take one connection to carry: 50 MB/s, which is on the safe side.
const BYTE_TIME: Duration = Duration::from_nanos(20);
/// An append takes the first connection that we reckon has less than this still to send.
const BACKLOG_MAX: Duration = Duration::from_millis(1);
/// If the log does not grow for this long, what is missing was lost, and the leader must be told.
const GAP_WAIT: Duration = Duration::from_millis(50);
/// The wait doubles with each report. A false one makes the leader send everything again, which slows the very
/// connection that we are waiting for.
const DOUBLINGS_MAX: u32 = 4;
const EARLY_MAX: usize = 4 * super::APPENDS_IN_FLIGHT_MAX;

/// The leader's half.
#[derive(Debug, Default)]
pub(super) struct Lanes {
    /// When we reckon that each connection to each peer will have sent all that it was given.
    idle_at: BTreeMap<NodeId, [Duration; Peer::LANES]>,
}

impl Lanes {
    pub fn choose(&mut self, node: NodeId, step: &Step, now: Duration) -> Peer {
        let Step::Append { entries, .. } = step else { return Peer::dialled(node) };
        let idle_at = self.idle_at.entry(node).or_default();
        let lanes = idle_at.iter_mut().enumerate();
        let (lane, at) = lanes.min_by_key(|(_, at)| (**at).max(now + BACKLOG_MAX)).expect("there are lanes");
        *at = now.max(*at) + BYTE_TIME * entries.iter().map(log::weight).sum::<usize>() as u32;
        Peer::lane(node, lane)
    }
}

/// The follower's half: appends that have overtaken others.
#[derive(Debug, Default)]
pub(super) struct Early {
    /// By the position that they follow, and whether they have entries. Each has its sender.
    appends: BTreeMap<(Position, bool), (NodeId, Raft)>,
    /// The end of the log, and since when we have been waiting there.
    stuck: (LogId, Duration),
    /// How many gaps we have reported since there last was none.
    reports: u32,
    /// The latest term whose leader has added to our log.
    fed_in: u64,
}

impl Early {
    /// Notes that the leader of `term` has added to our log. While we catch up, its entries are of earlier terms.
    pub fn note_fed(&mut self, term: u64) {
        self.fed_in = term;
    }

    /// Keeps an append that leaves a gap after what the same leader has sent us. Gives anything else back.
    pub fn hold(&mut self, from: NodeId, message: Raft, last: LogId, now: Duration) -> Option<Raft> {
        let term = message.term;
        match &message.step {
            Step::Append { after, entries, .. } if [last.term, self.fed_in].contains(&term) && *after > last => {
                if self.appends.is_empty() {
                    (self.stuck, self.reports) = ((last, now), 0);
                }
                self.appends.insert((after.position, !entries.is_empty()), (from, message));
                if self.appends.len() > EARLY_MAX {
                    self.appends.pop_first();
                }
                None
            }
            _ => Some(message),
        }
    }

    /// The next append whose gap is filled. After long enough it gives up the last, whose refusal tells the leader.
    pub fn pop(&mut self, last: LogId, now: Duration) -> Option<(NodeId, Raft)> {
        if last.term != self.stuck.0.term {
            self.appends.retain(|_, (_, message)| message.term >= last.term);
        }
        if last != self.stuck.0 {
            self.stuck = (last, now);
        }
        let first = self.appends.first_entry()?;
        if first.key().0 <= last.position {
            return Some(first.remove());
        }
        if now < self.stuck.1 + GAP_WAIT * (1 << self.reports.min(DOUBLINGS_MAX)) {
            return None;
        }
        (self.stuck.1, self.reports) = (now, self.reports.saturating_add(1));
        self.appends.pop_last().map(|(_, append)| append)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.appends.retain(|_, (from, ..)| *from != node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::message::peer::{LogEntry, Payload};

    const NODE: NodeId = NodeId(1);

    fn id(position: Position) -> LogId {
        LogId { term: 1, position }
    }

    fn append(term: u64, after: Position, bytes: usize) -> Raft {
        let entries = vec![LogEntry::after([0; 16], 1, Payload::Entry(vec![0; bytes].into()))];
        let step = Step::Append { after: id(after), committed: 0, entries };
        Raft { incarnations: Default::default(), generation: Default::default(), term, step, hash: None }
    }

    #[test]
    fn only_a_heavy_load_is_spread_and_then_evenly() {
        let counts = |bytes_a_millisecond| {
            let (mut lanes, mut counts) = (Lanes::default(), BTreeMap::<Peer, u32>::new());
            for now in (0..100).map(Duration::from_millis) {
                *counts.entry(lanes.choose(NODE, &append(1, 0, bytes_a_millisecond).step, now)).or_default() += 1;
            }
            counts.into_values().collect::<Vec<_>>()
        };
        assert_eq!((counts(40_000), counts(300_000)), (vec![100], vec![25; 4]));
    }

    #[test]
    fn a_follower_that_catches_up_through_earlier_terms_also_restores_the_order() {
        let (mut early, now) = (Early::default(), Duration::ZERO);
        assert!(early.hold(NODE, append(3, 9, 1), id(5), now).is_some(), "a probe is answered at once");
        early.note_fed(3);
        assert!(early.hold(NODE, append(3, 9, 1), id(5), now).is_none());
        assert_eq!(early.pop(LogId { term: 2, position: 7 }, now), None);
        assert_eq!(early.pop(LogId { term: 2, position: 9 }, now), Some((NODE, append(3, 9, 1))));
    }

    #[test]
    fn an_append_waits_for_its_gap_but_not_for_ever() {
        let (mut early, now) = (Early::default(), Duration::ZERO);
        assert!(early.hold(NODE, append(1, 5, 1), id(5), now).is_some());
        assert!([9, 6, 8].iter().all(|&after| early.hold(NODE, append(1, after, 1), id(5), now).is_none()));
        assert_eq!(early.pop(id(5), now), None);
        assert_eq!(early.pop(id(6), now), Some((NODE, append(1, 6, 1))));
        assert_eq!(early.pop(id(7), now), None);
        assert_eq!(early.pop(id(7), now + GAP_WAIT), Some((NODE, append(1, 9, 1))));
        assert_eq!(early.pop(id(7), now + 2 * GAP_WAIT), None);
        assert_eq!(early.pop(id(7), now + 3 * GAP_WAIT), Some((NODE, append(1, 8, 1))));
    }
}
