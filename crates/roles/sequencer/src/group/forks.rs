//! Checks each Raft message against the hash chain before the library sees it.
//!
//! The library takes two entries with the same term and position for the same entry, and trusts a follower to keep
//! what it has acknowledged. Neither holds once a disk or a memory image has gone back in time.

use super::Group;
use crate::state::State;
use tallow_protocol::message::peer::{LogEntry, LogId, Step};
use tallow_protocol::{ChainHash, Position};

/// What a message shows about the two logs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Finding {
    /// Nothing is wrong.
    Sound,
    /// They hold different entries under one term and position.
    Fork,
    /// The leader knows that this incarnation acknowledged an entry that it now lacks.
    Amnesia,
    /// The follower has committed more than this leader holds. Its hello will say so.
    Ahead,
}

impl Group {
    /// Also takes out of the step any commit that cannot be checked. The log must hold all that Raft does.
    pub(super) fn check_chain(&self, step: &mut Step, hash: Option<ChainHash>) -> Finding {
        let (log, own_committed) = (self.log(), self.node.committed());
        let own = step.subject().and_then(|position| log.hash(position));
        let (agrees, differs) = own.zip(hash).map_or((false, false), |(own, hash)| (own == hash, own != hash));
        match step {
            // The library refuses the first, and answers the second with its own commit.
            Step::Append { after, .. } if log.term(after.position) != Some(after.term) => {}
            Step::Append { after, .. } if after.position < own_committed => {}
            Step::Append { after, entries, .. } if differs || !self.continues_chain(*after, entries) => {
                return Finding::Fork;
            }
            Step::Append { committed, entries, .. } if entries.is_empty() && !agrees => *committed = 0,
            Step::Appended(position) if *position > log.last().position => return Finding::Ahead,
            Step::Appended(_) if differs => return Finding::Fork,
            Step::Heartbeat { committed, .. } if *committed > own_committed && (differs || own.is_none()) => {
                return Finding::Amnesia;
            }
            Step::Heartbeat { committed, .. } if !agrees => *committed = 0,
            Step::RequestVote { committed, .. } | Step::Vote { committed, .. } if !agrees => {
                *committed = LogId::default()
            }
            Step::Snapshot(state) if borsh::from_slice(state).is_ok_and(|state| self.forks_from(&state)) => {
                return Finding::Fork;
            }
            _ => {}
        }
        Finding::Sound
    }

    /// Whether the entries hash on from ours at `after`, and agree with those that we have under the same terms.
    fn continues_chain(&self, after: LogId, entries: &[LogEntry]) -> bool {
        let follows = |before, (entry, position): (&LogEntry, Position)| {
            let id = LogId { term: entry.term, position };
            (entry.hash == entry.hash_after(before) && !self.has_other(id, entry.hash)).then_some(entry.hash)
        };
        let first = self.log().hash(after.position).expect("entries from the last commit on are in memory");
        entries.iter().zip(after.position + 1..).try_fold(first, follows).is_some()
    }

    /// Whether taking this snapshot would commit another entry, or erase a commit of ours that it lacks.
    fn forks_from(&self, snapshot: &State) -> bool {
        let is_newer = snapshot.position() >= self.state.position();
        is_newer && (self.has_other(snapshot.id, snapshot.mark().hash) || !snapshot.history.covers(&self.state.mark()))
    }

    fn has_other(&self, id: LogId, hash: ChainHash) -> bool {
        self.log().term(id.position) == Some(id.term) && self.log().hash(id.position).is_some_and(|own| own != hash)
    }
}
