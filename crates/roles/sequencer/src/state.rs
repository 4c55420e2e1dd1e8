//! What the committed entries add up to. Every log file begins with one of these, and a Raft snapshot is one.

use crate::Error;
use crate::group::membership;
use crate::log::Log;
use crate::packed::{Unpacked, unpack};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;
use tallow_protocol::message::peer::{LogEntry, LogId, Membership, Payload};
use tallow_protocol::{Command, History, Ledger, Mark, NodeId, Position, Source, Summary, View};

/// How many audits' books are remembered.
const AUDITS_MAX: usize = 4;

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    /// Raft's name for the last entry applied.
    pub id: LogId,
    pub history: History,
    pub ledger: Ledger,
    pub membership: Membership,
    /// The position of the entry that set `membership`.
    pub membership_since: Position,
    /// The books as of the latest audit entries, oldest first.
    pub audits: VecDeque<(Position, Ledger)>,
    pub restart: Option<Box<Restart>>,
}

/// The latest recovery that had to begin the log afresh.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Restart {
    /// As of its entry.
    pub summary: Summary,
    /// The stores that go straight there.
    pub sources: Vec<Source>,
    /// As in [`tallow_protocol::Adoption`].
    pub origins: Vec<Mark>,
}

impl State {
    pub fn genesis(view: &View) -> Self {
        let voters = membership::founders(view);
        Self::new(LogId::default(), Summary { history: History::default(), ledger: Ledger::new(view.clone()) }, voters)
    }

    /// The state from which a log starts.
    pub fn new(id: LogId, Summary { history, ledger }: Summary, voters: Vec<NodeId>) -> Self {
        let membership = Membership::of(voters);
        Self { id, history, ledger, membership, membership_since: id.position, audits: VecDeque::new(), restart: None }
    }

    pub fn position(&self) -> Position {
        self.id.position
    }

    pub fn mark(&self) -> Mark {
        self.history.head()
    }

    pub fn view(&self) -> &View {
        &self.ledger.view
    }

    pub fn summary(&self) -> Summary {
        Summary { history: self.history.clone(), ledger: self.ledger.clone() }
    }

    /// The last entry of the log's tail that one of these commits names, if any.
    ///
    /// A commit reaches a log's disk only with the next write, so a store or a signer often knows of more than the log does.
    pub fn last_marked(&self, log: &Log, commits: &[Mark]) -> Option<Position> {
        let tail = log.entries_after(self.position()).scan(self.mark(), |mark, entry| {
            *mark = mark.next(entry.opens(), entry.hash);
            Some(*mark)
        });
        tail.filter(|mark| commits.contains(mark)).last().map(|mark| mark.position)
    }

    /// Applies the next entry.
    pub fn apply(&mut self, entry: &LogEntry) -> Result<(), Error> {
        let position = self.position() + 1;
        self.history.push(entry.opens(), entry.hash);
        match &entry.payload {
            Payload::Empty | Payload::Opening(_) => {}
            Payload::Entry(bytes) => match unpack(position, bytes, |_| {})? {
                Unpacked::Claims(turnover) => self.ledger.apply_turnover(&turnover),
                Unpacked::Command(command) => {
                    self.ledger.apply_command(position, &command);
                    if command == Command::Audit {
                        if self.audits.len() == AUDITS_MAX {
                            self.audits.pop_front();
                        }
                        self.audits.push_back((position, self.ledger.clone()));
                    }
                }
            },
            Payload::Membership(membership) => {
                self.membership.clone_from(membership);
                self.membership_since = position;
            }
            Payload::Recovery(recovery) => {
                self.ledger.apply_recovery(position, recovery);
                self.membership = Membership::of(recovery.voters.clone());
                self.membership_since = position;
                if let Some(sources) = recovery.sources.clone() {
                    let origins = recovery.adoption.origins.clone();
                    self.restart = Some(Box::new(Restart { summary: self.summary(), sources, origins }));
                }
            }
        }
        self.id = LogId { term: entry.term, position };
        Ok(())
    }
}
