//! What the leader has in flight to each follower: a window of appends, and rounds of heartbeats.
//!
//! Appends go over one ordered connection, and only acknowledgements make room for more. So a follower that is behind
//! gets the log at the speed of its link and disk, however many heartbeats it answers. Something is sent again only
//! after a refusal, a broken connection, or [`RESEND`] without progress.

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
/// Only one large claim makes an append this long. It can have 2 MB, and hold heartbeats up for longer than the time-out.
const APPEND_BYTES_LONG: usize = 384 << 10;
/// A connection that delivers no heartbeat for this long is taken for dead, whatever it carries.
const HELD_UP_MAX: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(in crate::group) struct Replication {
    /// The term that `followers` belongs to.
    term: u64,
    followers: BTreeMap<NodeId, Follower>,
    /// The latest round of heartbeats. Every heartbeat carries it, and its reply repeats it.
    round: u64,
}

#[derive(Debug, Default)]
pub(in crate::group) struct Follower {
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
    pub fn follower(&mut self, node: NodeId, term: u64) -> &mut Follower {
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

    /// Returns its number.
    pub fn start_round(&mut self) -> u64 {
        self.round += 1;
        self.round
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    /// The latest round that a follower has answered in this term.
    pub fn round_of(&self, node: NodeId, term: u64) -> u64 {
        self.followers.get(&node).filter(|_| self.term == term).map_or(0, |follower| follower.round)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.followers.remove(&node);
    }
}

impl Follower {
    pub fn note_round(&mut self, round: u64) {
        self.round = self.round.max(round);
    }

    /// Whether it is time to send one append past the window, or the snapshot again, which the caller then does.
    pub fn take_resend(&mut self, awaits_snapshot: bool, now: Duration) -> bool {
        let is_due = now >= self.progressed_at + if awaits_snapshot { RESEND_SNAPSHOT } else { RESEND };
        if is_due {
            self.progressed_at = now;
        }
        is_due
    }

    /// Whether its heartbeats may be waiting behind a long append, on a connection that has lately delivered something.
    pub fn is_held_up(&self, now: Duration) -> bool {
        now < self.progressed_at + HELD_UP_MAX && self.window.iter().any(|(_, bytes)| *bytes > APPEND_BYTES_LONG)
    }

    /// Whether its window has room, and it lacks entries or has not been told of this commit.
    pub fn is_owed(&self, lacks_entries: bool, committed: Position) -> bool {
        (lacks_entries || self.told_committed < committed) && self.window_bytes < WINDOW_BYTES
    }

    pub fn note_matched(&mut self, matched: Position, last: Position, now: Duration) {
        if std::mem::replace(&mut self.matched, matched) != matched || matched == last {
            self.progressed_at = now;
        }
        while let Some((_, bytes)) = self.window.pop_front_if(|(last, _)| *last <= matched) {
            self.window_bytes -= bytes;
        }
    }
}
