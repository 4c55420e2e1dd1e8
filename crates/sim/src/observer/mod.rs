//! The checks from inside. They read every message as it is sent, and touch nothing.
//!
//! A wrong "absent" or a lost entry harms a client only if a second spend of that very coin comes along. These checks
//! catch the cause at once, which takes far fewer seeds.

mod log;
mod saved;
mod statement;

pub use log::{Committed, Log};

use crate::report::require;
use crate::{Coverage, Violation};
use saved::Saved;
use statement::Statement;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::peer::{Boot, Raft, Step};
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::{Map, Message, NodeId, Position, SlotSet, View};

pub(crate) struct Observer {
    pub log: Log,
    pub saved: Saved,
    /// Who led each term, and in which life.
    leaders: BTreeMap<u64, (NodeId, Boot)>,
    /// The latest term in which each sequencer has voted for a peer or followed one, in any life.
    promises: BTreeMap<NodeId, u64>,
    /// Statements that are ahead of the known log, by their horizon.
    unjudged: BTreeMap<Position, Vec<(NodeId, Statement)>>,
    /// What was asked, by the asker and its id for the question.
    follows: Map<(NodeId, u64), SlotSet>,
    reads: Map<(NodeId, u64), Vec<Lookup>>,
    /// How much was committed when each barrier was sent.
    barriers: Map<(NodeId, u64), Position>,
    /// Nodes that have lost power or data, and have not yet shown that they are whole again.
    shaken: BTreeMap<NodeId, Recovery>,
    /// How many batches of claims have been sent.
    pub claims_sent: u64,
}

/// A node is whole again once it has synced an entry that did not exist when it came back.
#[derive(Clone, Copy)]
enum Recovery {
    Down,
    Started,
    Syncing(Position),
}

impl Observer {
    pub fn new(genesis: View, time_error_max: Duration) -> Self {
        let (saved, leaders, promises, unjudged, follows, reads, barriers, shaken) = Default::default();
        Self {
            log: Log::new(genesis, time_error_max),
            saved,
            leaders,
            promises,
            unjudged,
            follows,
            reads,
            barriers,
            shaken,
            claims_sent: 0,
        }
    }

    /// The leader of the latest term.
    pub fn leader(&self) -> Option<NodeId> {
        self.leaders.last_key_value().map(|(_, (node, _))| *node)
    }

    pub fn lost_power(&mut self, node: NodeId) {
        self.shaken.insert(node, Recovery::Down);
    }

    pub fn started(&mut self, node: NodeId) {
        self.shaken.entry(node).and_modify(|recovery| *recovery = Recovery::Started);
    }

    /// Whether a sequencer or store has recovered from its last power loss, and from any damage that came with it.
    pub fn is_whole(&self, node: NodeId) -> bool {
        !self.shaken.contains_key(&node)
    }

    pub fn sent(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: &Message,
        now: Duration,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        count(message, coverage);
        match message {
            Message::Raft(raft) => self.raft(from, raft, now, coverage)?,
            Message::Claims(_) => self.claims_sent += 1,
            Message::Verdicts(verdicts) => {
                let alarm = verdicts.0.iter().find(|run| matches!(run.verdict, Verdict::Alarm(_)));
                require!(alarm.is_none(), BadEntry, "node {to} made a claim that raised {alarm:?}");
            }
            Message::Follow(follow) => {
                self.follows.entry((from, follow.attempt)).or_insert_with(|| follow.slots.clone());
            }
            Message::Span(span) if span.through > span.after => {
                self.hear(from, Statement::Span(self.follows[&(to, span.attempt)].clone(), span.clone()));
            }
            Message::Progress(progress) => {
                self.saved.report(from, progress.durable);
                let owned = self.log.view().placement.owned_by(from);
                self.recover(from, owned.without(&progress.complete).is_empty().then_some(progress.durable));
            }
            Message::Read(read) => _ = self.reads.insert((from, read.id), read.lookups.clone()),
            Message::ReadReply(reply) => {
                self.hear(from, Statement::Read(self.reads[&(to, reply.id)].clone(), reply.clone()));
            }
            Message::Barrier(barrier) => _ = self.barriers.insert((from, barrier.id), self.log.position()),
            Message::BarrierReply(reply) => {
                let (given, known) = (reply.position, self.barriers[&(to, reply.id)]);
                require!(given >= known, FalseReport, "node {from} confirmed {given} after {known} was committed");
                self.hear(from, Statement::Version { position: reply.position, version: reply.version });
            }
            Message::ViewReply(reply) => {
                if reply.leads {
                    self.log.commit(reply.term, reply.position, now, coverage)?;
                }
                self.hear(from, Statement::Version { position: reply.position, version: reply.version });
                reply.view.iter().for_each(|view| self.hear(from, Statement::View(view.clone())));
            }
            Message::Pong(pong) => {
                pong.catalogue
                    .iter()
                    .for_each(|catalogue| self.hear(from, Statement::View(catalogue.view.clone().into())));
            }
            _ => {}
        }
        while let Some(due) = self.unjudged.first_entry().filter(|due| *due.key() <= self.log.position()) {
            due.remove().iter().try_for_each(|(from, statement)| statement.check(*from, &self.log))?;
        }
        Ok(())
    }

    fn hear(&mut self, from: NodeId, statement: Statement) {
        self.unjudged.entry(statement.horizon()).or_default().push((from, statement));
    }

    fn raft(&mut self, from: NodeId, raft: &Raft, now: Duration, coverage: &mut Coverage) -> Result<(), Violation> {
        let term = raft.term;
        let committed = match &raft.step {
            Step::Append { after, committed, entries } => {
                self.log.offer(*after, entries)?;
                *committed
            }
            Step::Heartbeat { committed, .. } => *committed,
            step => {
                // `Appended(0)` promises nothing. It is how a candidate tells an old leader of its own later term.
                if matches!(step, Step::Appended(1..) | Step::Vote { trial: false, granted: true, .. }) {
                    let promised = self.promises.insert(from, term).unwrap_or(0);
                    require!(term >= promised, LogsDisagree, "node {from} went back from term {promised} to {term}");
                }
                if let Step::Appended(position @ 1..) = step {
                    self.saved.acknowledge(from, term, *position);
                }
                self.recover(from, if let Step::Appended(position) = step { Some(*position) } else { None });
                return Ok(());
            }
        };
        let leader = *self.leaders.entry(term).or_insert_with(|| {
            tracing::info!("node {from} leads term {term}");
            coverage.hit("log: new leader");
            (from, raft.from)
        });
        require!(leader == (from, raft.from), LogsDisagree, "nodes {} and {from} both led term {term}", leader.0);
        self.recover(from, Some(committed));
        self.saved.commit(term, committed);
        self.log.commit(term, committed, now, coverage)
    }

    /// Notes that a node is taking part, and how far it has synced the log if it says.
    fn recover(&mut self, node: NodeId, synced: Option<Position>) {
        match self.shaken.get(&node) {
            Some(Recovery::Started) => _ = self.shaken.insert(node, Recovery::Syncing(self.log.frontier + 1)),
            Some(Recovery::Syncing(needed)) if synced >= Some(*needed) => {
                tracing::info!("node {node} is whole again");
                self.shaken.remove(&node);
            }
            _ => {}
        }
    }
}

/// Counts the messages that only a rare path sends.
fn count(message: &Message, coverage: &mut Coverage) {
    match message {
        Message::Trimmed(_) => coverage.hit("wire: a store is behind the trimmed log"),
        Message::Hello(hello) if hello.report.lost.is_some() => coverage.hit("wire: a sequencer knows it lost entries"),
        Message::Raft(Raft { step: Step::Snapshot(_), .. }) => coverage.hit("wire: snapshot"),
        Message::Raft(Raft { step: Step::Mismatch { .. }, .. }) => coverage.hit("wire: log mismatch"),
        Message::Raft(Raft { step: Step::TakeOver, .. }) => coverage.hit("wire: hand-over"),
        Message::Verdicts(verdicts) => verdicts.0.iter().for_each(|run| {
            coverage.hit(match run.verdict {
                Verdict::Committed => "wire: verdict committed",
                Verdict::ReadAgain(_) => "wire: verdict read again",
                Verdict::NotLeader => "wire: verdict not leader",
                Verdict::Busy => "wire: verdict busy",
                Verdict::Alarm(_) => "wire: verdict alarm",
            });
        }),
        Message::ReadReply(reply) => reply.answers.iter().for_each(|answer| match answer {
            Answer::Tombstone => coverage.hit("wire: answer tombstone"),
            Answer::Archived => coverage.hit("wire: answer archived"),
            Answer::Unavailable => coverage.hit("wire: answer unavailable"),
            Answer::Absent | Answer::Found(_) => {}
        }),
        _ => {}
    }
}
