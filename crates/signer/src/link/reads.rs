//! Sends look-ups to stores in batches, and never more than a store has given credit for.
//!
//! What does not fit waits here, where it is dropped for nothing if its client goes away, and where its age tells the
//! gateways to admit less. A read that is overdue is sent again, usually to another replica. Such hedges, and the
//! reads that tasks repeat, come out of one budget that only answers refill. So a slow store never gets more work for
//! being slow.

use super::Follower;
use super::backlog::{Backlog, Part, Turn};
use super::commits::Commits;
use super::rounds::{Query, Rounds, Sequel};
use super::stores::Stores;
use crate::task::{Progress, Reading};
use crate::{Context, TaskId};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::read::{LOOKUPS_MAX, Lookup, Read, ReadReply, SpendLookups};
use tallow_protocol::{Bucket, Metrics, NodeId, Position, View};

/// A store drops a read that it has had for this long.
const PATIENCE: Duration = Duration::from_millis(800);
/// By then the read or its answer has been lost, so sending it again adds no work.
const LOST_AFTER: Duration = Duration::from_secs(1);
/// The answer to a read that was given up on still counts for this long, or a slow link would never get one through.
const FORGET_AFTER: Duration = Duration::from_secs(5);
/// How much longer a read may take if it asks the store to wait for a position.
const POSITION_WAIT: Duration = Duration::from_millis(40);
/// Hedges and repeats may add this share to the look-ups answered, and this many a second besides.
const BUDGET_SHARE: f64 = 0.1;
const BUDGET_PER_SECOND: usize = 500;
/// Enough to move all that is outstanding when a store or a leader fails at peak.
const BUDGET_MAX: usize = 16_384;
/// How soon it looks again while look-ups are waiting for a store or for the budget.
const RECHECK: Duration = Duration::from_millis(10);

pub(crate) struct Reads {
    stores: Stores,
    rounds: Rounds,
    backlog: Backlog,
    commits: Commits,
    budget: Bucket,
    next_id: u64,
    /// Reads that count against a store's credit, in the order in which they were sent.
    sent: BTreeMap<u64, Sent>,
    /// Probes, and reads that were taken for lost.
    late: BTreeMap<u64, Sent>,
    /// When the oldest look-up that is waiting for the credit of a working store began to.
    blocked_since: Option<Duration>,
    counts: Counts,
}

struct Sent {
    store: NodeId,
    at: Duration,
    position_min: Position,
    parts: Vec<Part>,
    count: usize,
    /// When to send it again, unless that has been done.
    hedge_at: Option<Duration>,
}

#[derive(Default)]
struct Counts {
    lookups: u64,
    hedges: u64,
    repeats: u64,
}

/// A read that is being filled.
#[derive(Default)]
struct Draft {
    position_min: Position,
    parts: Vec<Part>,
    lookups: Vec<Lookup>,
    spends: Vec<SpendLookups>,
}

impl Reads {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self {
            stores: Stores::default(),
            rounds: Rounds::default(),
            backlog: Backlog::default(),
            commits: Commits::default(),
            budget: Bucket::new(BUDGET_PER_SECOND, BUDGET_MAX),
            next_id: super::first_id(random),
            sent: BTreeMap::new(),
            late: BTreeMap::new(),
            blocked_since: None,
            counts: Counts::default(),
        }
    }

    pub fn follow(&mut self, view: &View, me: NodeId) {
        self.stores.follow(view, me);
        for part in self.backlog.follow(&view.placement) {
            self.queue(part, Turn::Next);
        }
    }

    /// How long the oldest look-up has waited because the stores are busy.
    pub fn delay(&self, now: Duration) -> Duration {
        self.blocked_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn push(&mut self, query: Query, now: Duration, ready: &mut Vec<(TaskId, Progress)>) {
        if query.lookups.is_empty() {
            let reading = Reading { answers: Vec::new(), absent_at: Position::MAX, found_by: 0 };
            return ready.push((query.task, Progress::Read(reading)));
        }
        self.counts.repeats += u64::from(query.is_repeat);
        let is_covered = !query.is_repeat || self.budget.take(query.lookups.len(), now);
        let (round, indexes) = self.rounds.begin(query);
        self.queue(Part { round, indexes, since: now }, if is_covered { Turn::Next } else { Turn::Spare });
    }

    fn queue(&mut self, part: Part, turn: Turn) {
        if let Some(round) = self.rounds.get(part.round) {
            self.backlog.push(part, round, turn);
        }
    }

    fn queue_again(&mut self, parts: &[Part], now: Duration) {
        for part in parts.iter().rev() {
            self.queue(Part { round: part.round, indexes: part.indexes.clone(), since: now }, Turn::First);
        }
    }

    pub fn retain(&mut self, is_alive: impl Fn(TaskId) -> bool) {
        self.rounds.retain(is_alive);
        self.backlog.retain(|round| self.rounds.get(round).is_some());
    }

    pub fn handle(&mut self, reply: ReadReply, now: Duration, ready: &mut Vec<(TaskId, Progress)>) {
        let Some(sent) = self.settle(reply.id).or_else(|| self.late.remove(&reply.id)) else { return };
        let (positions, mut answers) = ((reply.mark.position, reply.position_after), reply.answers.into_iter());
        let mut is_lacking = false;
        for part in &sent.parts {
            match self.rounds.fill(part.round, part.indexes.iter().copied().zip(&mut answers), positions) {
                Sequel::Ready(task, progress) => ready.push((task, progress)),
                Sequel::Ask(indexes) => self.queue(Part { round: part.round, indexes, since: now }, Turn::First),
                Sequel::Nothing => {
                    let round = self.rounds.get(part.round);
                    is_lacking |= round.is_some_and(|round| part.indexes.iter().any(|index| round.is_open(*index)));
                }
            }
        }
        if !is_lacking {
            self.budget.add(BUDGET_SHARE * sent.count as f64);
        } else if sent.hedge_at.is_some() {
            self.queue_again(&sent.parts, now);
        }
        let Some(store) = self.stores.get(sent.store) else { return };
        // A position that is asked for may have been lost with a leader, which is no fault of the store's.
        let (round_trip, as_of) = if sent.position_min > 0 { (None, now) } else { (Some(now - sent.at), sent.at) };
        let has_reached = sent.position_min > 0 && reply.mark.position >= sent.position_min;
        let staleness = self.commits.staleness(reply.mark.position, if has_reached { sent.at } else { as_of });
        store.note_reply(round_trip, staleness, reply.credit, now);
        if is_lacking {
            store.note_failure(now);
        }
    }

    /// Stops counting a read against its store's credit.
    fn settle(&mut self, id: u64) -> Option<Sent> {
        let sent = self.sent.remove(&id)?;
        if let Some(store) = self.stores.get(sent.store) {
            store.outstanding -= sent.count;
        }
        Some(sent)
    }

    /// Sends elsewhere all that was sent to a store whose connection has broken.
    pub fn lose(&mut self, node: NodeId, now: Duration) {
        let Some(store) = self.stores.get(node) else { return };
        store.note_broken(now);
        self.give_up(now, |sent| sent.store == node);
    }

    fn give_up(&mut self, now: Duration, is_lost: impl Fn(&Sent) -> bool) {
        let lost: Vec<u64> = self.sent.iter().rev().filter(|(_, sent)| is_lost(sent)).map(|(id, _)| *id).collect();
        for id in lost {
            let mut sent = self.settle(id).expect("it was just seen");
            if sent.hedge_at.take().is_some() {
                self.queue_again(&sent.parts, now);
            }
            self.late.insert(id, sent);
        }
    }

    /// Sends overdue reads again, oldest first, as far as the budget goes.
    fn hedge(&mut self, now: Duration) {
        let mut sent = std::mem::take(&mut self.sent);
        for overdue in sent.values_mut().filter(|sent| sent.hedge_at.is_some_and(|at| now >= at)) {
            if !self.budget.take(overdue.count, now) {
                break;
            }
            overdue.hedge_at = None;
            self.counts.hedges += 1;
            self.queue_again(&overdue.parts, now);
        }
        self.sent = sent;
    }

    /// Returns when it next needs a turn.
    pub fn flush(&mut self, follower: &mut Follower, is_alive: impl Fn(TaskId) -> bool, cx: &mut Context) -> Duration {
        let now = cx.now;
        self.commits.note(follower.marks.furthest(), now);
        if self.sent.first_key_value().is_some_and(|(_, oldest)| now >= oldest.at + LOST_AFTER) {
            self.give_up(now, |sent| now >= sent.at + LOST_AFTER);
        }
        self.late.retain(|_, sent| now < sent.at + FORGET_AFTER);
        self.hedge(now);
        let is_waiting = self.send_backlog(follower, is_alive, cx);
        let (probes, probe_at) = self.stores.probes(now);
        probes.into_iter().for_each(|store| self.send(store, Draft::default(), &follower.view, cx));
        let due =
            |sent: &Sent| sent.hedge_at.map_or(sent.at + LOST_AFTER, |at| if at > now { at } else { now + RECHECK });
        self.sent.values().map(due).fold(probe_at, Duration::min).min(if is_waiting {
            now + RECHECK
        } else {
            Duration::MAX
        })
    }

    /// Sends as much as there is credit for, and returns whether any is left.
    fn send_backlog(&mut self, follower: &mut Follower, is_alive: impl Fn(TaskId) -> bool, cx: &mut Context) -> bool {
        // Look-ups that must wait for a position travel apart from those that need not.
        let (mut drafts, mut full) = (BTreeMap::<(NodeId, bool), Draft>::new(), Vec::new());
        let mut lines: Vec<_> = self.backlog.lines.iter_mut().filter(|line| line.waiting_since().is_some()).collect();
        lines.sort_by_key(|line| line.waiting_since());
        self.blocked_since = None;
        for line in &mut lines {
            let choices = self.stores.choices(&line.replicas, cx.now);
            let mut is_answering = false;
            for &id in &choices {
                let store = self.stores.get(id).expect("only known stores are chosen");
                is_answering |= store.is_answering(cx.now);
                while let Some(part) = store.has_room().then(|| line.pop()).flatten() {
                    let Some(round) = self.rounds.get(part.round).filter(|it| is_alive(it.query.task)) else {
                        continue;
                    };
                    let draft = drafts.entry((id, round.query.position_min > 0)).or_default();
                    if draft.lookups.len() + part.indexes.len() > LOOKUPS_MAX {
                        full.push((id, std::mem::take(draft)));
                    }
                    store.outstanding += part.indexes.len();
                    draft.add(part, &round.query);
                }
            }
            match line.waiting_since() {
                Some(since) if is_answering => _ = self.blocked_since.get_or_insert(since),
                // No replica will answer. The range may have moved.
                Some(_) => follower.prompt(),
                None => {}
            }
        }
        let is_waiting = lines.iter().any(|line| line.waiting_since().is_some());
        for (store, draft) in full.into_iter().chain(drafts.into_iter().map(|((store, _), draft)| (store, draft))) {
            self.send(store, draft, &follower.view, cx);
        }
        is_waiting
    }

    /// A draft with no look-ups is a probe.
    fn send(&mut self, to: NodeId, draft: Draft, view: &View, cx: &mut Context) {
        let (Draft { position_min, parts, lookups, spends }, id) = (draft, self.next_id);
        let store = self.stores.get(to).expect("only known stores are chosen");
        store.note_sent(cx.now);
        let hedge_at = cx.now + store.overdue_after() + if position_min > 0 { POSITION_WAIT } else { Duration::ZERO };
        let sent = Sent { store: to, at: cx.now, position_min, parts, count: lookups.len(), hedge_at: Some(hedge_at) };
        if lookups.is_empty() { &mut self.late } else { &mut self.sent }.insert(id, sent);
        self.next_id += 1;
        self.counts.lookups += lookups.len() as u64;
        let (bank, patience_millis) = (view.charter.bank, PATIENCE.as_millis() as u32);
        cx.send(to, Read { id, bank, position_min, patience_millis, lookups, spends });
    }

    pub fn report(&self, now: Duration, metrics: &mut Metrics) {
        let Counts { lookups, hedges, repeats } = self.counts;
        metrics.counter("signer_lookups", "Look-ups sent to stores.", lookups);
        metrics.counter("signer_hedged_reads", "Reads sent again to another replica.", hedges);
        metrics.counter("signer_repeated_reads", "Times that an operation had to read again.", repeats);
        let (delay, doubted) = (self.delay(now).as_secs_f64(), self.stores.doubted_count(now) as f64);
        metrics.gauge("signer_read_delay_seconds", "How long the oldest look-up has waited for credit.", delay);
        metrics.gauge("signer_stores_shunned", "Stores that are slow, behind or down.", doubted);
    }
}

impl Draft {
    fn add(&mut self, part: Part, query: &Query) {
        let [start, count] = [self.lookups.len(), part.indexes.len()].map(|number| number as u16);
        let inputs = part.indexes.partition_point(|index| usize::from(*index) < query.input_count) as u16;
        if inputs > 0 && count > 1 {
            self.spends.push(SpendLookups { start, inputs, count });
        }
        self.lookups.extend(part.indexes.iter().map(|index| query.lookups[usize::from(*index)]));
        self.position_min = self.position_min.max(query.position_min);
        self.parts.push(part);
    }
}
