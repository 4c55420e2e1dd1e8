//! Commits that a [local follower](tallow_protocol::message::local_follower) is the first to know of.

use super::Observer;
use super::voters::Term;
use crate::report::require;
use crate::{Coverage, Violation};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::feed::{BACKFILLING_STREAM, Span};
use tallow_protocol::message::local_follower::Deputing;
use tallow_protocol::message::peer::{LogId, Raft, Step};
use tallow_protocol::message::recover::{Holdings, Inspected};
use tallow_protocol::{Mark, Message, NodeId, Position};

/// For each local follower and term, the leader and how far it has said that its log is synced.
pub(super) type Offers = BTreeMap<(NodeId, Term), (NodeId, Position)>;

impl Observer {
    /// Reads a sequencer's message before any other check does.
    pub(super) fn follow_local_followers(
        &mut self,
        (from, to): (NodeId, NodeId),
        message: &Message,
        now: Duration,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        if let Message::Raft(Raft { generation, term, step: Step::Deputing(step), .. }) = message {
            let term = (self.tree.era(*generation), *term);
            self.liars.speak(from, term, 0);
            if let Deputing::Synced(position) = *step {
                let offer = self.offers.entry((to, term)).or_insert((from, position));
                *offer = (from, position.max(offer.1));
                self.saved.offer([from, to], term, position);
            }
        }
        // A merge job for a recovery is read on into the log's tail, from a mark that the store names.
        let is_merge_job =
            |span: &Span| self.follows.get(&(to, span.attempt)).is_some_and(|it| it.stream == BACKFILLING_STREAM);
        if matches!(message, Message::Span(span) if span.items.is_empty() || is_merge_job(span)) {
            return Ok(());
        }
        let Some(mark) = commit_in(message) else { return Ok(()) };
        let term = (self.tree.era(mark.generation()), mark.term.number);
        let Some(&(leader, offered)) = self.offers.get(&(from, term)) else { return Ok(()) };
        let id = LogId { term: mark.term.number, position: mark.position };
        let is_new = self.tree.holding(mark).next().is_none();
        if is_new && mark.position <= offered && self.tree.offered(leader, id).is_some() {
            coverage.hit("local follower: it commits before its leader");
            self.saved.commit_between([leader, from], term, mark.position);
            self.commit(from, mark, now, coverage)?;
        }
        let is_answer = match message {
            Message::Verdicts(verdicts) => verdicts.runs.iter().any(|run| run.verdict == Verdict::Committed),
            _ => matches!(message, Message::ReadIndexReply(_)),
        };
        if is_answer {
            coverage.hit("local follower: it answers a signer");
            let is_committed = self.tree.holding(mark).next().is_some();
            require!(
                is_committed,
                LogsDisagree,
                "local follower {from} answered as of {mark:?}, which is not committed"
            );
        }
        Ok(())
    }
}

/// The last entry that the sender takes to be committed, if the message says.
fn commit_in(message: &Message) -> Option<Mark> {
    match message {
        Message::Verdicts(verdicts) => verdicts.stamp.map(|stamp| stamp.mark),
        Message::ReadIndexReply(reply) => Some(reply.stamp.mark),
        Message::ViewReply(reply) => Some(reply.stamp.mark),
        Message::Span(span) => Some(span.stamp.mark),
        Message::Hello(hello) => hello.report.committed,
        Message::Inspected(Inspected { holdings: Holdings::Log(log), .. }) => Some(log.settled),
        _ => None,
    }
}
