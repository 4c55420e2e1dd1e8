//! Sends look-ups to stores in batches, and never more than fit in a store's window.
//!
//! What does not fit waits here, where it is dropped for nothing if its client goes away, and where it takes up the
//! signer's room. A read that is late is sent once more, usually to another replica. The first copy keeps its
//! place in the window and the second needs one too, so a slow store never gets more work for being slow.
//!
//! A payment's read at a [frozen](super::stores) store is copied before it is late. Such early copies have an allowance.

use super::Follower;
use super::backlog::{Backlog, Part, Turn};
use super::commits::Commits;
use super::rounds::{Query, Rounds};
use super::stores::{Store, Stores};
use crate::task::{Progress, Reading};
use crate::tracer::Tracer;
use crate::{Context, TaskId};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::read::{LOOKUPS_MAX, Lookup, POSITION_WAIT, Read, ReadReply, SpendLookups};
use tallow_protocol::{Class, Hop, Metrics, NodeId, Position, View};

/// A store drops a read that it has had for this long.
const PATIENCE: Duration = Duration::from_millis(800);
/// By then the read or its answer has been lost, so sending it again adds no work.
const LOST_AFTER: Duration = Duration::from_secs(1);
/// The answer to a read that was given up on still counts for this long, or a slow link would never get one through.
const FORGET_AFTER: Duration = Duration::from_secs(5);
/// How soon it looks again while look-ups are waiting for a store.
const RECHECK: Duration = Duration::from_millis(10);
/// It takes so many look-ups to earn the early copy of one, so a wrong guess at a freeze adds little to the stores' load.
const EARLY_COPY_PRICE: u32 = 8;
/// The most early copies of look-ups that can be saved up.
const EARLY_COPIES_MAX: u32 = 2048;

pub(crate) struct Reads {
    stores: Stores,
    rounds: Rounds,
    backlog: Backlog,
    commits: Commits,
    next_id: u64,
    /// Reads that count against a store's window, in the order in which they were sent.
    sent: BTreeMap<u64, Sent>,
    /// Probes, and reads that were taken for lost.
    late: BTreeMap<u64, Sent>,
    /// For each class, when the oldest look-up that is waiting for room at a working store began to.
    blocked_since: [Option<Duration>; Class::ALL.len()],
    /// The payments' look-ups that have been asked for, and have not yet paid for an early copy.
    allowance: u32,
    counts: Counts,
}

struct Sent {
    store: NodeId,
    class: Class,
    at: Duration,
    position_min: Position,
    parts: Vec<Part>,
    count: u32,
    /// When to send it again, unless that has been done.
    hedge_at: Option<Duration>,
}

#[derive(Default)]
struct Counts {
    lookups: u64,
    hedges: u64,
}

/// A read that is being filled.
#[derive(Default)]
struct Draft {
    class: Class,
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
            next_id: super::first_id(random),
            sent: BTreeMap::new(),
            late: BTreeMap::new(),
            blocked_since: Default::default(),
            allowance: 0,
            counts: Counts::default(),
        }
    }

    pub fn follow(&mut self, view: &View, me: NodeId, now: Duration) {
        self.stores.follow(view, me);
        for part in self.backlog.follow(&view.placement) {
            self.queue(part, Turn::Next);
        }
        // A store that comes back, as after a recovery, starts with empty windows, which these must not be taken from.
        self.give_up(now, |sent| view.member(sent.store).is_none());
    }

    /// How long the oldest look-up of a class has waited because the stores are busy.
    pub fn delay(&self, class: Class, now: Duration) -> Duration {
        self.blocked_since[class as usize].map_or(Duration::ZERO, |since| now - since)
    }

    /// The longest that all the replicas of some range have been silent, beyond their usual waits.
    pub fn stall(&self, now: Duration) -> Duration {
        self.backlog.lines.iter().map(|line| self.stores.stall(&line.replicas, now)).max().unwrap_or_default()
    }

    pub fn push(&mut self, query: Query, now: Duration, ready: &mut Vec<(TaskId, Progress)>) {
        if query.lookups.is_empty() {
            let reading = Reading { answers: Default::default(), absent_at: Position::MAX, found_by: 0 };
            return ready.push((query.task, Progress::Read(reading)));
        }
        if query.class == Class::Payment {
            self.allowance = (self.allowance + query.lookups.len() as u32).min(EARLY_COPY_PRICE * EARLY_COPIES_MAX);
        }
        let (round, indexes) = self.rounds.begin(query);
        self.queue(Part { round, indexes, since: now }, Turn::Next);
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

    pub fn handle(
        &mut self,
        reply: ReadReply,
        now: Duration,
        ready: &mut Vec<(TaskId, Progress)>,
        tracer: &mut Tracer,
    ) {
        let Some(sent) = self.settle(reply.id, !reply.answers.is_empty(), now).or_else(|| self.late.remove(&reply.id))
        else {
            return;
        };
        let (positions, mut answers) = ((reply.mark.position, reply.position_after), reply.answers.into_iter());
        let (mut is_lacking, held) = (false, Duration::from(reply.held));
        for part in &sent.parts {
            if let Some((task, progress)) =
                self.rounds.fill(part.round, part.indexes.iter().copied().zip(&mut answers), positions)
            {
                tracer.book(task, Hop::Store, held, now);
                tracer.book(task, Hop::ToStore, (now - sent.at).saturating_sub(held), now);
                ready.push((task, progress));
            }
            let round = self.rounds.get(part.round);
            is_lacking |= round.is_some_and(|round| part.indexes.iter().any(|index| round.is_open(*index)));
        }
        if is_lacking && sent.hedge_at.is_some() {
            self.queue_again(&sent.parts, now);
        }
        let Some(store) = self.stores.get(sent.store) else { return };
        // A position that is asked for may have been lost with a leader, which is no fault of the store's.
        let waited = if sent.position_min > 0 { POSITION_WAIT } else { Duration::ZERO };
        let as_of = if reply.mark.position >= sent.position_min { sent.at } else { now };
        let round_trip = (now - sent.at).saturating_sub(waited);
        store.note_reply(sent.class, round_trip, self.commits.staleness(reply.mark.position, as_of), now);
        store.window(sent.class).note_reply(now - sent.at, Duration::from_micros(reply.queue_delay_micros.into()), now);
        if is_lacking {
            store.note_failure(now);
        }
    }

    /// Stops counting a read against its store's window.
    fn settle(&mut self, id: u64, is_answered: bool, now: Duration) -> Option<Sent> {
        let sent = self.sent.remove(&id)?;
        if let Some(store) = self.stores.get(sent.store) {
            store.window(sent.class).release(sent.count, is_answered.then(|| now - sent.at), now);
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
            let mut sent = self.settle(id, false, now).expect("it was just seen");
            if sent.hedge_at.take().is_some() {
                self.queue_again(&sent.parts, now);
            }
            self.late.insert(id, sent);
        }
    }

    /// Sends late reads again.
    fn hedge(&mut self, now: Duration) {
        let mut sent = std::mem::take(&mut self.sent);
        for overdue in sent.values_mut().rev().filter(|sent| sent.hedge_at.is_some_and(|at| now >= at)) {
            // A sudden load makes all replicas late together, and copies would then double their work.
            let mut lines = self.backlog.lines.iter().filter(|line| line.replicas.contains(&overdue.store));
            let are_all_late = lines.any(|line| !self.stores.stall(&line.replicas, now).is_zero());
            let is_usual = |store: &mut Store| store.is_usual(overdue.class, now - overdue.at, now);
            if are_all_late || self.stores.get(overdue.store).is_some_and(is_usual) {
                overdue.hedge_at = Some(now + RECHECK);
                continue;
            }
            overdue.hedge_at = None;
            self.counts.hedges += 1;
            self.queue_again(&overdue.parts, now);
        }
        self.sent = sent;
    }

    /// Sends payments' reads at frozen stores again, as far as the allowance goes.
    fn hedge_early(&mut self, now: Duration) {
        let mut frozen = self.stores.look_for_freezes(now);
        frozen.retain(|store| {
            let mut lines = self.backlog.lines.iter().filter(|line| line.replicas.contains(store));
            lines.all(|line| self.stores.has_stand_in(*store, &line.replicas, now))
        });
        if frozen.is_empty() {
            return;
        }
        let mut sent = std::mem::take(&mut self.sent);
        for caught in sent.values_mut().filter(|sent| sent.hedge_at.is_some() && frozen.contains(&sent.store)) {
            let price = EARLY_COPY_PRICE * caught.count;
            if caught.class == Class::Payment && price <= self.allowance {
                (caught.hedge_at, self.allowance) = (None, self.allowance - price);
                self.counts.hedges += 1;
                self.queue_again(&caught.parts, now);
            }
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
        self.hedge_early(now);
        let is_waiting = self.send_backlog(follower, is_alive, cx);
        let (probes, probe_at) = self.stores.probes(now);
        probes.into_iter().for_each(|store| self.send(store, Draft::default(), &follower.view, cx));
        let due = |sent: &Sent| sent.hedge_at.unwrap_or(sent.at + LOST_AFTER);
        self.sent.values().map(due).fold(probe_at.min(self.stores.next_freeze(now)), Duration::min).min(if is_waiting {
            now + RECHECK
        } else {
            Duration::MAX
        })
    }

    /// Sends as much as there is room for, and returns whether any is left.
    fn send_backlog(&mut self, follower: &mut Follower, is_alive: impl Fn(TaskId) -> bool, cx: &mut Context) -> bool {
        // Look-ups that must wait for a position travel apart from those that need not.
        let (mut drafts, mut full) = (BTreeMap::<(Class, NodeId, bool), Draft>::new(), Vec::new());
        let mut lines: Vec<_> = self.backlog.lines.iter_mut().filter(|line| line.waiting_since().is_some()).collect();
        lines.sort_by_key(|line| line.waiting_since());
        self.blocked_since = Default::default();
        for line in &mut lines {
            let choices = self.stores.choices(&line.replicas, cx.now);
            let mut is_answering = false;
            for &id in &choices {
                let store = self.stores.get(id).expect("only known stores are chosen");
                is_answering |= store.is_answering(cx.now);
                let mut spare = store.window(line.class).spare(cx.now);
                while let Some(mut part) = (spare > 0).then(|| line.pop()).flatten() {
                    let Some(round) = self.rounds.get(part.round).filter(|it| is_alive(it.query.task)) else {
                        continue;
                    };
                    line.take_turn(&mut part, &round.query, cx.now);
                    let draft = drafts.entry((line.class, id, round.query.position_min > 0)).or_default();
                    if draft.lookups.len() + part.indexes.len() > LOOKUPS_MAX {
                        full.push((id, std::mem::take(draft)));
                    }
                    store.window(line.class).take(part.indexes.len() as u32, cx.now);
                    spare -= part.indexes.len() as i64;
                    draft.add(part, &round.query);
                }
            }
            match line.waiting_since() {
                Some(since) if is_answering => _ = self.blocked_since[line.class as usize].get_or_insert(since),
                // No replica will answer. The range may have moved.
                Some(_) => follower.prompt(),
                None => {}
            }
        }
        if self.blocked_since[Class::Payment as usize].is_some() {
            self.stores.note_full(cx.now);
        }
        let is_waiting = lines.iter().any(|line| line.waiting_since().is_some());
        for (store, draft) in full.into_iter().chain(drafts.into_iter().map(|((_, store, _), draft)| (store, draft))) {
            self.send(store, draft, &follower.view, cx);
        }
        is_waiting
    }

    /// A draft with no look-ups is a probe.
    fn send(&mut self, to: NodeId, draft: Draft, view: &View, cx: &mut Context) {
        let (Draft { class, position_min, parts, lookups, spends }, id) = (draft, self.next_id);
        let store = self.stores.get(to).expect("only known stores are chosen");
        store.note_sent(cx.now);
        let hedge_at = store.late_at(class, cx.now) + if position_min > 0 { POSITION_WAIT } else { Duration::ZERO };
        let count = lookups.len() as u32;
        let sent = Sent { store: to, class, at: cx.now, position_min, parts, count, hedge_at: Some(hedge_at) };
        if lookups.is_empty() { &mut self.late } else { &mut self.sent }.insert(id, sent);
        self.next_id += 1;
        self.counts.lookups += lookups.len() as u64;
        let (bank, patience_millis) = (view.charter.bank, PATIENCE.as_millis() as u32);
        cx.send(to, Read { id, bank, class, position_min, patience_millis, lookups, spends });
    }

    pub fn report(&self, now: Duration, metrics: &mut Metrics) {
        let Counts { lookups, hedges } = self.counts;
        metrics.counter("signer_lookups", "Look-ups sent to stores.", lookups);
        metrics.counter("signer_hedged_reads", "Reads sent again to another replica.", hedges);
        let (delay, doubted) = (self.delay(Class::Payment, now).as_secs_f64(), self.stores.doubted_count(now) as f64);
        metrics.gauge("signer_read_delay_seconds", "How long a payment has waited for room at a store.", delay);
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
        (self.class, self.position_min) = (query.class, self.position_min.max(query.position_min));
        self.parts.push(part);
    }
}
