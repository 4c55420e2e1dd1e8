//! What the leader has in flight to each follower: a window of appends, and rounds of heartbeats.
//!
//! Appends go over one ordered connection, and only acknowledgements make room for more. So a follower that is behind
//! gets the log at the speed of its link and disk, however many heartbeats it answers. Something is sent again only
//! after a refusal, a broken connection, or [`RESEND`] without progress.

use super::{Group, membership};
use crate::log;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallow_protocol::message::peer::Step;
use tallow_protocol::{NodeId, Position};

/// How much may be unacknowledged. It covers two syncs of 100 ms at twice the peak of 50,000 five-coin payments a second.
const WINDOW_BYTES: usize = 8 << 20;
/// How long a follower that answers heartbeats may acknowledge nothing before it is sent one append past the window.
/// If anything was lost it refuses that append, which makes the leader go back.
const RESEND: Duration = Duration::from_millis(100);
/// The same for a snapshot, which is sent whole.
const RESEND_SNAPSHOT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Replication {
    /// The term that `followers` belongs to.
    term: u64,
    followers: BTreeMap<NodeId, Follower>,
    /// The latest round of heartbeats. Every heartbeat carries it, and its reply repeats it.
    round: u64,
}

#[derive(Debug, Default)]
struct Follower {
    /// The last position and the size of each unacknowledged append, and the sum of those sizes.
    window: VecDeque<(Position, usize)>,
    window_bytes: usize,
    /// The committed position in the last append.
    told_committed: Position,
    matched: Position,
    /// When it last acknowledged something new, had nothing to acknowledge, or was sent an append past the window.
    progressed_at: Duration,
    /// The latest round that it has answered.
    round: u64,
}

impl Replication {
    fn follower(&mut self, node: NodeId, term: u64) -> &mut Follower {
        if std::mem::replace(&mut self.term, term) != term {
            self.followers.clear();
        }
        self.followers.entry(node).or_default()
    }

    /// Counts an append against its follower's window, and puts the latest round in a heartbeat.
    pub fn note_sent(&mut self, to: NodeId, term: u64, step: &mut Step) {
        match step {
            Step::Append { after, committed, entries } => {
                let follower = self.follower(to, term);
                follower.told_committed = *committed;
                // The leader has gone back, so it takes those after this point to be lost.
                while let Some((_, bytes)) = follower.window.pop_back_if(|(last, _)| *last > after.position) {
                    follower.window_bytes -= bytes;
                }
                if !entries.is_empty() {
                    let bytes = entries.iter().map(log::weight).sum();
                    follower.window.push_back((after.position + entries.len() as u64, bytes));
                    follower.window_bytes += bytes;
                }
            }
            Step::Heartbeat { round, .. } => *round = self.round,
            _ => {}
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.followers.remove(&node);
    }
}

impl Follower {
    fn note_matched(&mut self, matched: Position, last: Position, now: Duration) {
        if std::mem::replace(&mut self.matched, matched) != matched || matched == last {
            self.progressed_at = now;
        }
        while let Some((_, bytes)) = self.window.pop_front_if(|(last, _)| *last <= matched) {
            self.window_bytes -= bytes;
        }
    }
}

impl Group {
    /// Asks a quorum to confirm that we still lead. Returns the round's number, which is higher than any before.
    pub fn start_round(&mut self) -> u64 {
        assert!(self.leads());
        self.replication.round += 1;
        self.node.send_heartbeats();
        self.replication.round
    }

    /// The latest [round](Group::start_round) that a quorum has answered in this term. No other leader was elected
    /// before that round began.
    pub fn round_confirmed(&self) -> u64 {
        let Replication { term, followers, round } = &self.replication;
        let answered = |voter| followers.get(&voter).filter(|_| *term == self.term()).map_or(0, |it| it.round);
        membership::quorum_value(&self.state.membership, |it| if it == self.id { *round } else { answered(it) })
    }

    /// Takes in a reply of the term that we lead.
    pub(super) fn handle_heartbeat_reply(&mut self, from: NodeId, round: u64, now: Duration) {
        // A round that we have not begun was begun by another copy of this process.
        let Some(matched) = self.node.matched(from).filter(|_| round <= self.replication.round) else { return };
        let follower = self.replication.follower(from, self.node.term());
        follower.round = follower.round.max(round);
        follower.note_matched(matched, self.node.last().position, now);
        if now >= follower.progressed_at + if self.node.awaits_snapshot(from) { RESEND_SNAPSHOT } else { RESEND } {
            follower.progressed_at = now;
            self.node.send_append(from);
        }
    }

    /// Sends each follower the entries and the commit that it lacks, as far as its window has room.
    pub(super) fn fill_windows(&mut self, now: Duration) {
        let (term, last, committed) = (self.term(), self.last().position, self.node.committed());
        for node in self.node.followers() {
            let matched = self.node.matched(node).unwrap_or(0);
            self.replication.follower(node, term).note_matched(matched, last, now);
            while let Some(sent) = self.node.streamed_through(node) {
                let follower = self.replication.follower(node, term);
                let has_news = sent < last || follower.told_committed < committed;
                if !has_news || follower.window_bytes >= WINDOW_BYTES || !self.node.send_append(node) {
                    break;
                }
                self.take_batch();
            }
        }
    }
}
