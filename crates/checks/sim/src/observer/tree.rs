//! Every history that a leader has committed, rebuilt from what leaders send.
//!
//! Every committed entry crosses the wire, and names the entry before it. So when a leader says that an entry is
//! committed, the whole log up to there is known, without looking inside any sequencer. A bank that is within its
//! limits has one history. After a disaster there may be more, and the rest of the observer judges whether there may.

use super::log::{Kept, Log, Logged};
use crate::report::require;
use crate::{Breach, Coverage, Violation};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::message::peer::{LogEntry, LogId, Payload};
use tallow_protocol::{Claim, Ledger, Term, Timestamp};
use tallow_protocol::{Command, Entry, Epoch, EpochState, Generation, Map, Mark, NodeId, Position, View};

/// How many generations were planned before this one.
pub(crate) type Era = usize;

pub(crate) struct Tree {
    /// Every entry that was ever sent, by its position.
    sent: Map<Position, Vec<Sent>>,
    /// What each machine last sent for a term and a position.
    offered: BTreeMap<(NodeId, LogId), Mark>,
    /// Branches are only ever added, so an index stays good.
    pub branches: Vec<Log>,
    /// Every generation in the order in which they were planned, and when each first committed.
    generations: Vec<(Generation, Option<Duration>)>,
    /// What the sources of each had on their disks.
    pub(super) kept: BTreeMap<Generation, Arc<Kept>>,
    /// The latest term in which the recovery that planned each knew of a commit.
    pub(super) known_at_plan: BTreeMap<Generation, Term>,
    /// The entries to which each store has been fed, each with whether it was told to skip there.
    pub fed: BTreeMap<NodeId, BTreeSet<(Mark, bool)>>,
    /// The branch that the bank is on: the last to grow, unless that was late news of a generation that has ended.
    pub current: usize,
    /// When that branch last grew.
    pub grew_at: Duration,
    /// An entry that was sent in the place of another of the same term.
    rewritten: Option<Mark>,
}

struct Sent {
    mark: Mark,
    parent: Mark,
    payload: Payload,
    sent_at: Duration,
}

impl Sent {
    fn entry(&self) -> Option<Entry> {
        if let Payload::Entry(bytes) = &self.payload { borsh::from_slice(bytes).ok() } else { None }
    }

    fn claims(&self) -> impl Iterator<Item = (Mark, Claim)> {
        let claims = if let Some(Entry::Claims(claims)) = self.entry() { claims } else { Vec::new() };
        claims.into_iter().map(|claim| (self.mark, claim))
    }
}

/// What a commit has added to the tree.
pub(super) struct Growth {
    pub branch: usize,
    /// The position of the first new entry.
    pub first: Position,
    /// The first entry of another branch that the new entries contradict, unless they hold a recovery.
    pub rival: Option<Mark>,
    /// The first entry that is left behind, if the bank has gone back to a generation that a recovery had ended.
    pub undone: Option<Mark>,
}

impl Tree {
    pub fn new(genesis: View, time_error_max: Duration) -> Self {
        let ((sent, offered, kept, fed), branches) = (Default::default(), vec![Log::new(genesis, time_error_max)]);
        let generations = vec![(Generation::default(), Some(Duration::ZERO))];
        Self {
            sent,
            offered,
            branches,
            generations,
            kept,
            known_at_plan: BTreeMap::new(),
            fed,
            current: 0,
            grew_at: Duration::ZERO,
            rewritten: None,
        }
    }

    /// An operator's command sends the first entry of a generation.
    pub(super) fn plan(&mut self, generation: Generation) {
        if self.era(generation) == self.generations.len() {
            self.generations.push((generation, None));
        }
    }

    /// Where a generation stands in time. Its number does not say, since a recovery may not have met every earlier one.
    pub fn era(&self, generation: Generation) -> Era {
        self.generations.iter().position(|(planned, _)| *planned == generation).unwrap_or(self.generations.len())
    }

    /// What holds without a disaster, whatever disks were harmed one after another and whatever loss was accepted.
    pub fn check_single_history(&self) -> Result<(), Violation> {
        require!(self.rewritten.is_none(), LogsDisagree, "two entries are both {:?}", self.rewritten);
        require!(self.branches.len() == 1, LogsDisagree, "a committed entry was left behind without a disaster");
        require!(!self.log().has_unrecorded_spends(), Forgotten, "a recovery lost records without a disaster");
        Ok(())
    }

    /// Whether a change of the treasury's keys was committed, and the current branch lacks it.
    pub fn has_lost_key_change(&self) -> bool {
        let mut all = self.branches.iter().flat_map(|branch| branch.entries(0, branch.position()));
        all.any(|it| matches!(it.entry, Some(Entry::Command(Command::TreasuryKeys(_)))) && !self.log().holds(it.mark))
    }

    /// Whether log time came back to this second or before, because the bank went on without a later step, or by a rewind in a
    /// bank that had no coin yet or had never measured its time. After any other rewind a late sale must stay unpaid.
    pub fn has_gone_back_to(&self, second: u64) -> bool {
        let (branches, log) = (&self.branches, self.log());
        let is_new = |ledger: Ledger| ledger.totals.is_empty() || ledger.timekeeping.anchors.is_empty();
        let mut entries = branches.iter().flat_map(|it| it.entries(0, it.position()).iter().map(move |one| (it, one)));
        entries.any(|(branch, logged)| match logged.entry {
            Some(Entry::Command(Command::Rewind(time))) => {
                time <= second && is_new(branch.ledger_at(logged.mark.position))
            }
            Some(Entry::Command(Command::Time(time))) if time > second => {
                !log.holds(logged.mark) || branches.iter().any(|it| !it.holds(logged.mark) && it.grew_at() >= logged.at)
            }
            _ => false,
        })
    }

    /// The payout numbers that other branches gave out since they parted from the current one.
    pub fn lost_payouts(&self) -> BTreeSet<u64> {
        let mut numbers = BTreeSet::new();
        for branch in &self.branches {
            let lost = branch.entries(0, branch.position()).iter().filter(|it| !self.log().holds(it.mark));
            for Logged { mark, .. } in lost.filter(|it| it.claims().iter().any(|claim| claim.payout.is_some())) {
                let [before, after] = [mark.position - 1, mark.position].map(|at| branch.ledger_at(at).payouts.last());
                numbers.extend(before + 1..=after);
            }
        }
        numbers
    }

    pub fn has_committed(&self, era: Era) -> bool {
        self.generations.get(era).is_some_and(|(_, began_at)| began_at.is_some())
    }

    /// The steps of epochs that were committed and then undone: each epoch as its step left it, and when that was.
    ///
    /// A step is undone if a history that lacks it has committed something since.
    pub fn undone_steps(&self) -> Vec<(Epoch, Duration)> {
        let mut steps = Vec::new();
        for branch in &self.branches {
            for Logged { mark, at, .. } in branch.entries(0, branch.position()) {
                let (before, after) = (branch.view_at(mark.position - 1), branch.view_at(mark.position));
                let lacks = |other: &Log| !other.holds(*mark) && other.grew_at() >= *at;
                if after.version == mark.position && (!self.log().holds(*mark) || self.branches.iter().any(lacks)) {
                    let has_moved = |epoch: &&Epoch| before.epoch(epoch.number).map(|it| it.state) != Some(epoch.state);
                    steps.extend(after.epochs.iter().filter(has_moved).map(|epoch| (*epoch, *at)));
                    // A leap in log time can open an epoch and retire it in one entry.
                    let opened = after.epochs.iter().filter(|epoch| before.epoch(epoch.number).is_none());
                    steps.extend(opened.map(|epoch| (Epoch { state: EpochState::Issuing, ..*epoch }, *at)));
                }
            }
        }
        steps
    }

    /// When a revocation first committed that some other history lacks.
    pub fn lost_revocation(&self) -> Option<Duration> {
        let entries = self.branches.iter().flat_map(|branch| branch.entries(0, branch.position()));
        let lost = entries.filter(|it| {
            matches!(it.entry, Some(tallow_protocol::Entry::Command(tallow_protocol::Command::Revoke { .. })))
                && self.branches.iter().any(|other| !other.holds(it.mark))
        });
        lost.map(|it| it.at).min()
    }

    /// Whether, at some time in `during`, the bank ran on another branch, which lacked this entry of its log.
    ///
    /// That lasts from any commit of the branch's own until the next recovery in the log.
    pub fn ran_without(&self, position: Position, during: RangeInclusive<Duration>) -> bool {
        let log = self.log().entries(0, self.log().position());
        let is_settled = |since: Duration| {
            let mut recoveries = log.windows(2).filter(|pair| pair[0].mark.generation() != pair[1].mark.generation());
            recoveries.any(|pair| (since..*during.start()).contains(&pair[1].at))
        };
        self.branches.iter().any(|branch| {
            let own = || branch.entries(0, branch.position()).iter().filter(|it| !self.log().holds(it.mark));
            let latest = own().rfind(|it| it.at <= *during.end());
            own().next().is_some_and(|it| it.mark.position <= position) && latest.is_some_and(|it| !is_settled(it.at))
        })
    }

    pub fn log(&self) -> &Log {
        &self.branches[self.current]
    }

    /// The branches that hold an entry.
    pub fn holding(&self, mark: Mark) -> impl Iterator<Item = &Log> {
        self.branches.iter().filter(move |branch| branch.holds(mark))
    }

    /// Whether both entries are committed, and neither leads to the other.
    pub fn are_rivals(&self, one: Mark, other: Mark) -> bool {
        let is_committed = |mark| self.holding(mark).next().is_some();
        is_committed(one) && is_committed(other) && !self.holding(one).any(|branch| branch.holds(other))
    }

    /// When an entry was first sent.
    pub fn sent_at(&self, mark: Mark) -> Duration {
        self.find(mark).map_or(Duration::ZERO, |sent| sent.sent_at)
    }

    /// The highest position that has been sent in the latest term.
    pub fn frontier(&self) -> Position {
        let mut position = self.log().position();
        let is_live = |sent: &Sent| sent.mark.term >= self.log().head().term;
        while self.sent.get(&(position + 1)).is_some_and(|sent| sent.iter().any(is_live)) {
            position += 1;
        }
        position
    }

    /// How many entries were sent and then replaced by others.
    pub fn entries_lost(&self) -> usize {
        let is_lost = |sent: &&Sent| sent.mark.position <= self.log().position() && !self.log().holds(sent.mark);
        self.sent.values().flatten().filter(is_lost).count()
    }

    /// The terms in which two entries were sent for one position.
    pub(super) fn rewritten_terms(&self) -> BTreeSet<Term> {
        let has_twin =
            |all: &[Sent], it: &Sent| all.iter().any(|other| other.mark.term == it.mark.term && other.mark != it.mark);
        self.sent.values().flat_map(|all| all.iter().filter(|it| has_twin(all, it))).map(|it| it.mark.term).collect()
    }

    /// Every claim that was ever sent, with its entry.
    pub(super) fn claims_sent(&self) -> impl Iterator<Item = (Mark, Claim)> {
        self.sent.values().flatten().flat_map(Sent::claims)
    }

    /// Whether any leader has sent a [`Command::FurthestTime`], or any recovery has kept another history's time.
    pub(super) fn has_noted_furthest_time(&self) -> bool {
        let is_note = |bytes: &[u8]| matches!(borsh::from_slice(bytes), Ok(Entry::Command(Command::FurthestTime(_))));
        self.sent.values().flatten().any(|sent| match &sent.payload {
            Payload::Entry(bytes) => is_note(bytes),
            Payload::Recovery(recovery) => recovery.furthest_time > 0,
            _ => false,
        })
    }

    /// Whether the generation of this entry had noted by then that log time is past any lost history's.
    pub(super) fn had_regained_time(&self, by: Mark) -> bool {
        let note = borsh::to_vec(&Entry::Command(Command::TimeRegained)).expect("a vector takes any write");
        std::iter::successors(self.find(by), |sent| self.find(sent.parent))
            .take_while(|sent| sent.mark.generation() == by.generation())
            .any(|sent| matches!(&sent.payload, Payload::Entry(bytes) if bytes[..] == note))
    }

    /// The furthest log time that any history has committed.
    pub(super) fn furthest_time(&self) -> Timestamp {
        let entries = self.branches.iter().flat_map(|branch| branch.entries(0, branch.position()));
        let times = entries.filter_map(|logged| match logged.entry {
            Some(Entry::Command(Command::Time(time) | Command::FurthestTime(time))) => Some(time),
            _ => None,
        });
        times.max().unwrap_or(0)
    }

    /// Whether some history has committed the spend in an entry that the current one lacks.
    pub fn has_left_behind(&self, spend: &tallow_cashu::SpendId) -> bool {
        let mut entries = self.branches.iter().filter_map(|it| it.mark_at(it.spends().get(spend)?.position));
        entries.any(|mark| !self.log().holds(mark))
    }

    /// Whether the current history lacks a claim, a record or a remedy of the one that ends at this entry.
    ///
    /// Retries may have written a lost claim's records again, but the bank cannot know that before it has read them.
    pub fn lacks_work_of(&self, end: Mark) -> bool {
        let log = self.log();
        let is_lacked = |sent: &Sent| {
            let is_remedy = matches!(sent.entry(), Some(Entry::Command(it)) if it.is_remedy());
            let mut records = sent.claims().flat_map(|(_, claim)| claim.into_records());
            match log.holds(sent.mark) {
                true => records.any(|record| !log.has_key_of(&record, log.position()) || log.may_have_lost(sent.mark)),
                false => is_remedy || sent.claims().next().is_some(),
            }
        };
        std::iter::successors(self.find(end), |sent| self.find(sent.parent)).any(is_lacked)
    }

    /// Whether a recovery put the spend on record, though no history had committed it.
    pub fn was_revived(&self, spend: &tallow_cashu::SpendId) -> bool {
        self.log().pooled.contains(spend) && self.branches.iter().all(|branch| !branch.spends().contains_key(spend))
    }

    /// Whether the bank still has every entry that had committed by this time, and all of their records.
    pub fn has_all_until(&self, at: Duration) -> bool {
        let mut all = self.branches.iter().flat_map(|branch| branch.entries(0, branch.position()));
        !self.log().has_unrecorded_spends() && all.all(|logged| logged.at > at || self.log().holds(logged.mark))
    }

    /// The claims of the log that ends at this entry, back to a position.
    pub fn claims_through(&self, end: Mark, after: Position) -> impl Iterator<Item = (Mark, Claim)> {
        let chain = std::iter::successors(self.find(end), |sent| self.find(sent.parent));
        chain.take_while(move |sent| sent.mark.position > after).flat_map(Sent::claims)
    }

    /// The last entry of the log that ends here, apart from those of generations that have committed nothing.
    pub(super) fn before_abandoned(&self, mut end: Mark) -> Mark {
        while let Some(sent) = self.find(end).filter(|_| !self.has_committed(self.era(end.generation()))) {
            end = sent.parent;
        }
        end
    }

    /// Whether a recovery wrote this entry, and no leader.
    pub(super) fn is_adopted(&self, entry: Mark) -> bool {
        let chain = std::iter::successors(self.find(entry), |sent| self.find(sent.parent));
        chain.take_while(|sent| sent.mark.term == entry.term).any(|sent| matches!(sent.payload, Payload::Recovery(_)))
    }

    /// Whether some history has removed the node.
    pub fn has_revoked(&self, node: NodeId) -> bool {
        self.branches.iter().any(|branch| branch.view().registry.access.revoked.contains(&node))
    }

    /// The entry at this position that leads to `mark`.
    pub(super) fn ancestor(&self, mark: Mark, position: Position) -> Option<Mark> {
        std::iter::successors(Some(mark), |mark| Some(self.find(*mark)?.parent)).find(|mark| mark.position == position)
    }

    fn find(&self, mark: Mark) -> Option<&Sent> {
        self.sent.get(&mark.position)?.iter().find(|sent| sent.mark == mark)
    }

    /// Notes entries that follow a position. One whose hash follows from no known entry is not noted.
    pub fn offer(&mut self, from: NodeId, after: Position, entries: &[LogEntry], now: Duration) {
        for (entry, position) in entries.iter().zip(after + 1..) {
            let at = |position| self.sent.get(&position).into_iter().flatten().map(|sent| sent.mark);
            let known = at(position).find(|mark| mark.hash == entry.hash);
            let follows = |parent: &Mark| known.is_none() && entry.hash_after(parent.hash) == entry.hash;
            let parent = at(position - 1).chain((position == 1).then(Mark::default)).find(follows);
            let mark = parent.map(|parent| self.note(parent, entry, now)).or(known);
            self.offered.extend(mark.map(|mark| ((from, LogId { term: entry.term, position }), mark)));
        }
    }

    /// Notes an entry whose parent is named.
    pub(super) fn note(&mut self, parent: Mark, entry: &LogEntry, now: Duration) -> Mark {
        let mark = parent.next(entry.opens(), entry.hash);
        if self.find(mark).is_none() {
            let sent = Sent { mark, parent, payload: entry.payload.clone(), sent_at: now };
            let others = self.sent.entry(mark.position).or_default();
            if others.iter().any(|other| other.mark.term == mark.term) {
                self.rewritten = Some(mark);
            }
            others.push(sent);
        }
        mark
    }

    /// The entry of its own term that a leader has sent for a position.
    pub(super) fn offered(&self, leader: NodeId, id: LogId) -> Option<Mark> {
        self.offered.get(&(leader, id)).copied()
    }

    /// Notes that a leader holds an entry to be committed. Returns `None` if that was known.
    pub(super) fn commit(
        &mut self,
        mut mark: Mark,
        now: Duration,
        coverage: &mut Coverage,
    ) -> Result<Option<Growth>, Violation> {
        let mut fresh = Vec::new();
        while self.holding(mark).next().is_none() {
            let Some(sent) = self.find(mark) else {
                return Err(Breach::LogsDisagree.because(format!("{mark:?} committed without being sent")));
            };
            fresh.push((mark, sent.payload.clone()));
            mark = sent.parent;
        }
        let Some(&(oldest, _)) = fresh.last() else { return Ok(None) };
        let generation = fresh[0].0.generation();
        let rivals: Vec<_> = self.holding(mark).filter_map(|branch| branch.mark_at(oldest.position)).collect();
        let rival =
            rivals.into_iter().find(|rival| generation == mark.generation() && rival.generation() == generation);
        let branch = self.branches.iter().position(|branch| branch.head() == mark).unwrap_or_else(|| {
            let trunk = self.holding(mark).next().expect("the walk ended at a committed entry");
            self.branches.push(trunk.up_to(mark.position));
            self.branches.len() - 1
        });
        let (era, present) = (self.era(generation), self.era(self.log().head().generation()));
        let goes_back = era < present && Some(self.sent_at(fresh[0].0)) > self.generations[present].1;
        let mut entries = self.log().entries(0, self.log().position()).iter().map(|logged| logged.mark);
        let undone = entries.find(|mark| goes_back && self.era(mark.generation()) > era);
        self.generations[era].1.get_or_insert(now);
        for (mark, payload) in fresh.into_iter().rev() {
            if let Payload::Recovery(recovery) = &payload {
                let generation = recovery.term.generation;
                self.branches[branch].kept.insert(generation, self.kept[&generation].clone());
            }
            self.branches[branch].append(mark, payload, now, coverage)?;
        }
        if era >= present || goes_back {
            (self.current, self.grew_at) = (branch, now);
        }
        Ok(Some(Growth { branch, first: oldest.position, rival, undone }))
    }
}
