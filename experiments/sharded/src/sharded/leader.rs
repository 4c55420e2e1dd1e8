//! A shard's leader: takes locks, votes, and finishes the batches of coordinators that have gone quiet.

use super::shard::{Context, Job};
use super::state::{State, Step};
use super::wire::{self, BatchId, Decision, Note, Part, Refusal, Results, Shards, Vote, Work};
use crate::bench::plan::replica;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{Key, Map, NodeId, Peer, Record};
use tallow_runs::{ColdAnswer, Probe};

/// A coordinator that is silent for this long, or whose connection breaks, has its batches finished for it.
const SILENCE_MAX: Duration = Duration::from_millis(300);
/// A coordinator that is alive finds a new leader sooner than this.
const FIRST_WORD_MAX: Duration = Duration::from_millis(50);
const INQUIRY_PERIOD: Duration = Duration::from_millis(20);

/// A part that holds its locks while some of its look-ups wait for the disk.
pub struct Voting {
    part: Part,
    refusals: BTreeMap<u16, Refusal>,
}

#[derive(Default)]
pub struct Leader {
    pub term: u64,
    /// As of the end of the log, with the rank of each holder.
    locks: Map<Key, u32>,
    /// For the next entry.
    pub steps: Vec<Step>,
    /// Who is waiting for each vote, and each decision, that has not committed yet.
    voting: Map<BatchId, Vec<Peer>>,
    deciding: Map<BatchId, Vec<Peer>>,
    results: BTreeMap<Peer, Results>,
    /// When each coordinator will have been silent for too long.
    trusted_until: Map<u32, Duration>,
    /// The shards that have yet to answer, and the votes so far.
    recovering: Map<BatchId, (Shards, Decision)>,
    inquire_at: Duration,
    pub recovered: u64,
}

fn rank(record: &Record) -> u32 {
    record.spend.map_or(0, |spend| u32::from_le_bytes(*spend.0.0.first_chunk().unwrap()))
}

impl Leader {
    /// `state` holds all that earlier leaders committed.
    pub fn new(term: u64, state: &State) -> Self {
        let mut locks = Map::default();
        for prepared in state.prepared.values() {
            prepared.for_each_locked(&Decision::default(), |record, _| _ = locks.insert(record.key, rank(&record)));
        }
        Self { term, locks, ..Self::default() }
    }

    pub fn handle_work(&mut self, from: Peer, work: Work, state: &mut State, cx: &mut Context) {
        self.trusted_until.insert(from.node.0, cx.now + SILENCE_MAX);
        self.steps.push(Step::Forget(BatchId { coordinator: from.node.0, number: work.floor }));
        for (batch, decision) in work.decisions {
            self.decide(batch, decision, Some(from), state);
        }
        for part in work.parts {
            if self.is_first_to_ask(from, part.batch, state) {
                self.prepare(part, state, cx);
            }
        }
    }

    pub fn handle_inquiry(&mut self, from: Peer, batches: Vec<BatchId>, state: &State) {
        for batch in batches {
            if self.is_first_to_ask(from, batch, state) {
                self.steps.push(Step::Fence(batch));
            }
        }
    }

    /// Sees to it that `from` gets the vote, and returns whether it has still to be made.
    fn is_first_to_ask(&mut self, from: Peer, batch: BatchId, state: &State) -> bool {
        if let Some(vote) = state.vote(batch) {
            self.results.entry(from).or_default().votes.push((batch, vote.clone()));
            return false;
        }
        if state.is_forgotten(batch) {
            return false;
        }
        let askers = self.voting.entry(batch).or_default();
        askers.push(from);
        askers.len() == 1
    }

    fn prepare(&mut self, part: Part, state: &mut State, cx: &mut Context) {
        let (mut refusals, mut reads) = (BTreeMap::new(), Vec::new());
        part.for_each(|share, records| {
            let (mut refusal, reads_before) = (None, reads.len());
            for record in records.as_slice() {
                if let Some(&holder) = self.locks.get(&record.key) {
                    let locked = if holder > rank(record) { Refusal::Outranked } else { Refusal::Locked };
                    refusal = refusal.max(Some(locked));
                    continue;
                }
                match state.engine.lookup(&Lookup { key: record.key, scope: Scope::EpochTable(record.epoch_table()) }) {
                    Probe::Ready(answer) => refusal = refusal.max(is_found(&answer).then_some(Refusal::Spent)),
                    Probe::Cold(read) => reads.push((share.payment, read)),
                }
            }
            if let Some(refusal) = refusal {
                refusals.insert(share.payment, refusal);
                reads.truncate(reads_before);
            } else {
                self.locks.extend(records.map(|record| (record.key, rank(&record))));
            }
        });
        if reads.is_empty() {
            self.steps.push(Step::Prepare(part, refusals.into_iter().collect()));
        } else {
            cx.spawn(Job::LookUp { term: self.term, voting: Voting { part, refusals }, reads });
        }
    }

    pub fn handle_looked_up(&mut self, voting: Voting, answers: Vec<(u16, ColdAnswer)>, state: &mut State) {
        let Voting { part, mut refusals } = voting;
        let mut spent = Vec::new();
        for (payment, answer) in answers {
            if is_found(&state.engine.finish_read(answer)) {
                spent.push(payment);
                refusals.insert(payment, Refusal::Spent);
            }
        }
        if !spent.is_empty() {
            part.for_each(|share, records| {
                if spent.contains(&share.payment) {
                    records.for_each(|record| _ = self.locks.remove(&record.key));
                }
            });
        }
        self.steps.push(Step::Prepare(part, refusals.into_iter().collect()));
    }

    fn decide(&mut self, batch: BatchId, decision: Decision, asker: Option<Peer>, state: &State) {
        self.recovering.remove(&batch);
        if let Some(askers) = self.deciding.get_mut(&batch) {
            return askers.extend(asker);
        }
        self.deciding.insert(batch, asker.into_iter().collect());
        // An abort follows from votes that are durable, so its locks can go at once, and a retry finds them free.
        if let Some(prepared) = state.prepared.get(&batch).filter(|_| !decision.aborts_nothing()) {
            prepared.for_each_locked(&decision, |record, aborts| {
                if aborts {
                    self.locks.remove(&record.key);
                }
            });
        }
        self.steps.push(Step::Decide(batch, decision));
    }

    /// Applies a committed step, which this leader proposed.
    pub fn apply(&mut self, step: Step, state: &mut State) {
        let (voted, decided) = match &step {
            Step::Prepare(Part { batch, .. }, _) | Step::Fence(batch) => (Some(*batch), None),
            Step::Decide(batch, _) => (None, Some(*batch)),
            Step::Forget(_) => (None, None),
        };
        state.apply(step, |key| _ = self.locks.remove(key));
        if let Some(batch) = voted {
            for asker in self.voting.remove(&batch).unwrap() {
                self.results.entry(asker).or_default().votes.push((batch, state.vote(batch).unwrap().clone()));
            }
        }
        if let Some(batch) = decided {
            for asker in self.deciding.remove(&batch).unwrap() {
                self.results.entry(asker).or_default().decided.push(batch);
            }
        }
    }

    pub fn suspect(&mut self, node: NodeId) {
        self.trusted_until.insert(node.0, Duration::ZERO);
    }

    /// Takes in another shard's answer to an inquiry.
    pub fn handle_votes(&mut self, shard: usize, votes: Vec<(BatchId, Vote)>, state: &State) {
        for (batch, vote) in votes {
            let Some((awaited, decision)) = self.recovering.get_mut(&batch) else { continue };
            *awaited &= !(1 << shard);
            decision.count(shard, &vote);
            if *awaited == 0 {
                let decision = std::mem::take(decision);
                self.decide(batch, decision, None, state);
                self.recovered += 1;
            }
        }
    }

    fn inquire(&mut self, own: usize, state: &State, cx: &mut Context) {
        let mut inquiries = BTreeMap::<usize, Vec<BatchId>>::new();
        for (&batch, prepared) in &state.prepared {
            let trusted_until = *self.trusted_until.entry(batch.coordinator).or_insert(cx.now + FIRST_WORD_MAX);
            if cx.now >= trusted_until && !self.deciding.contains_key(&batch) {
                let others = prepared.part.shares.iter().fold(0, |all, share| all | share.shards) & !(1 << own);
                let (awaited, _) = self.recovering.entry(batch).or_insert((others, Decision::default()));
                wire::each(*awaited).for_each(|shard| inquiries.entry(shard).or_default().push(batch));
            }
        }
        for (shard, batches) in inquiries {
            (0..3).for_each(|zone| cx.send(replica(shard, zone), Note::Inquire(batches.clone())));
        }
    }

    pub fn flush(&mut self, own: usize, state: &State, cx: &mut Context) {
        for (to, results) in std::mem::take(&mut self.results) {
            cx.reply(to, Note::Results(results));
        }
        if cx.now >= self.inquire_at {
            self.inquire_at = cx.now + INQUIRY_PERIOD;
            self.inquire(own, state, cx);
        }
    }
}

fn is_found(answer: &Answer) -> bool {
    assert!(matches!(answer, Answer::Absent | Answer::Found(_)), "the engine answered {answer:?}");
    *answer != Answer::Absent
}
