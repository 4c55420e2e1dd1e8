//! What sequencers have promised, what they have been told, and what they say of themselves.

use super::tree::{Era, Tree};
use crate::report::require;
use crate::{Coverage, Violation};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tallow_protocol::message::peer::Report;
use tallow_protocol::{Generation, Incarnation, Lineage, Mark, Message, NodeId, Position};

/// A leader commits on while it reads an entry whose hash is not in memory.
const READ_TIME_MAX: Duration = Duration::from_millis(500);

/// A mark, when a sequencer was told of it, and whether its own hash for that position was then only on its disk.
type Meeting = (Mark, Duration, bool);

/// Raft's term, within a generation.
pub(super) type Term = (Era, u64);

#[derive(Default)]
pub(crate) struct Voters {
    /// Who led each term, and how many of its processes had ended before.
    leaders: BTreeMap<Term, (NodeId, u32)>,
    ends: BTreeMap<NodeId, u32>,
    /// The latest term in which each has voted for a peer or followed one, in any life.
    promises: BTreeMap<NodeId, Term>,
    /// The latest report of each running process.
    reports: BTreeMap<NodeId, Report>,
    /// The lineage that each sequencer, store and signer last gave as its own.
    pub lineages: BTreeMap<NodeId, Lineage>,
    /// How far each running process has told a store that its log is trimmed.
    pub trimmed: BTreeMap<NodeId, Position>,
    /// The furthest marks that each running process has been handed by each store and signer, and when. They go back
    /// to one that there has been time to check.
    met: BTreeMap<(NodeId, NodeId), VecDeque<Meeting>>,
    /// Those that had proof and gave it up while they ran, as one does that hears of a later life of its own.
    disproved: BTreeSet<NodeId>,
    /// The incarnation under which each running process first greeted a peer.
    first_incarnations: BTreeMap<NodeId, Incarnation>,
    /// The incarnation under which each last spoke.
    pub(super) incarnations: BTreeMap<NodeId, Incarnation>,
    /// The terms that were led before so many disks went back that they could be led again.
    forgotten: BTreeSet<Term>,
}

impl Voters {
    /// The marks with which a store or a signer tells a sequencer in this generation what it has seen.
    ///
    /// Only a query has the lineage that tells a later generation from a rival, which must stop nothing.
    pub fn marks_in(message: &Message, generation: Generation) -> Vec<Mark> {
        let mut marks = match message {
            Message::ViewQuery(query) => return query.seen.marks.clone(),
            Message::Testimony(seen) => return seen.marks.clone(),
            Message::Follow(follow) => vec![follow.after, follow.seen],
            Message::Claims(claims) => claims.marks.clone(),
            Message::ReadIndex(read_index) => read_index.marks.clone(),
            _ => Vec::new(),
        };
        marks.retain(|mark| mark.generation() == generation);
        marks
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.leaders.last_key_value().map(|(_, (node, _))| *node)
    }

    pub fn report(&self, node: NodeId) -> Option<&Report> {
        self.reports.get(&node)
    }

    /// A sequencer has taken in a mark in a turn that is over.
    pub fn meet(&mut self, node: NodeId, from: NodeId, mark: Mark, first_hash: Position, now: Duration) {
        let met = self.met.entry((node, from)).or_default();
        if met.back().is_none_or(|(furthest, ..)| mark > *furthest) {
            met.push_back((mark, now, mark.position < first_hash));
        }
        while met.get(1).is_some_and(|(_, at, _)| *at + READ_TIME_MAX <= now) {
            met.pop_front();
        }
    }

    pub(super) fn note_report(&mut self, node: NodeId, report: &Report) {
        self.lineages.insert(node, report.lineage.clone());
        let had_proof = self.reports.insert(node, report.clone()).is_some_and(|earlier| earlier.is_proven);
        if report.is_proven {
            self.disproved.remove(&node);
        } else if had_proof {
            self.disproved.insert(node);
        }
    }

    /// A process that takes a second incarnation has given up its marker, even if it had not joined by it yet.
    pub(super) fn note_incarnation(&mut self, node: NodeId, incarnation: Incarnation) {
        if *self.first_incarnations.entry(node).or_insert(incarnation) != incarnation {
            self.disproved.insert(node);
        }
    }

    pub(super) fn disprove(&mut self, node: NodeId) {
        self.disproved.insert(node);
    }

    pub fn is_disproved(&self, node: NodeId) -> bool {
        self.disproved.contains(&node)
    }

    pub fn has_reused_a_term(&self) -> bool {
        self.leaders.keys().any(|term| self.forgotten.contains(term))
    }

    pub(super) fn end(&mut self, node: NodeId) {
        *self.ends.entry(node).or_default() += 1;
        self.reports.remove(&node);
        self.trimmed.remove(&node);
        self.first_incarnations.remove(&node);
        self.met.retain(|(holder, _), _| *holder != node);
    }

    /// So many disks have gone back that a term can be used again.
    pub(super) fn forget_terms(&mut self) {
        self.promises.clear();
        self.forgotten.extend(std::mem::take(&mut self.leaders).into_keys());
    }

    pub(super) fn promise(&mut self, node: NodeId, term: Term, tree: &Tree) -> Result<(), Violation> {
        let promised = self.promises.insert(node, term).unwrap_or_default();
        // A generation in which nothing has committed may be abandoned for one that was planned before it.
        let is_abandoned = term.0 < promised.0 && !tree.has_committed(promised.0);
        require!(
            term >= promised || is_abandoned,
            LogsDisagree,
            "node {node} went back from term {promised:?} to {term:?}"
        );
        Ok(())
    }

    /// Names the process that a machine runs now, or will run next.
    pub fn process(&self, node: NodeId) -> (NodeId, u32) {
        (node, self.ends.get(&node).copied().unwrap_or_default())
    }

    /// The process that led the latest term with this number.
    pub fn leader_of(&self, number: u64) -> Option<(NodeId, u32)> {
        self.leaders.iter().rfind(|((_, it), _)| *it == number).map(|(_, process)| *process)
    }

    pub(super) fn lead(&mut self, node: NodeId, term: Term, coverage: &mut Coverage) -> Result<(), Violation> {
        let process = self.process(node);
        let leader = *self.leaders.entry(term).or_insert_with(|| {
            tracing::info!("node {node} leads term {term:?}");
            coverage.hit("log: new leader");
            process
        });
        require!(leader == process, LogsDisagree, "nodes {} and {node} both led term {term:?}", leader.0);
        Ok(())
    }

    /// A leader commits nothing more once it has been told of a rival history, or of a later generation.
    pub(super) fn check_met(&self, leader: NodeId, commit: Mark, tree: &Tree, now: Duration) -> Result<(), Violation> {
        let own = self.met.iter().filter(|((holder, _), _)| *holder == leader);
        for (from, &(mark, met_at, was_on_disk)) in
            own.flat_map(|((_, from), marks)| marks.iter().map(move |met| (from, met)))
        {
            // Only the hash tells a fork within a term, and a later leader may have that on its disk alone.
            // Any leader may have trimmed it.
            let is_trimmed = self.trimmed.get(&leader).is_some_and(|trimmed| mark.position <= *trimmed);
            let is_being_read = was_on_disk && now < met_at + READ_TIME_MAX;
            let is_hidden = (mark.term < commit.term || is_trimmed || is_being_read)
                && tree.holding(commit).any(|log| log.mark_at(mark.position).is_some_and(|own| own.term == mark.term));
            let is_later = tree.era(mark.generation()) > tree.era(commit.generation());
            let objects = is_later && mark.generation() > commit.generation()
                || mark.generation() == commit.generation() && tree.are_rivals(mark, commit) && !is_hidden;
            require!(!objects, Forgotten, "node {leader} committed {commit:?} after node {from} told it of {mark:?}");
        }
        Ok(())
    }
}
