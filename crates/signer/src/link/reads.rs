//! Sends look-ups to stores in batches, and hedges to another replica when one is slow, behind or unable to answer.

use super::Follower;
use super::replicas::{RETRY_AFTER, Replicas};
use crate::task::{Progress, Reading};
use crate::{Context, TaskId};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::read::{Answer, LOOKUPS_MAX, Lookup, Read, ReadReply};
use tallow_protocol::{Map, NodeId, Position, View};

/// A read is hedged once its store has said nothing at all for this long,
const SILENCE_MAX: Duration = Duration::from_millis(60);
/// or once it is this old. A busy store that keeps answering is thus not given double the work.
const AGE_MAX: Duration = Duration::from_millis(250);
/// A hedged read may still be the first to be answered, for this long.
const FORGET_AFTER: Duration = Duration::from_secs(5);

/// One look-up of one round.
type Slot = (u64, usize);

pub(crate) struct Reads {
    replicas: Replicas,
    next_id: u64,
    rounds: Map<u64, Round>,
    unsent: Vec<Slot>,
    sent: BTreeMap<u64, Sent>,
    /// Reads that were given up on, and tests of shunned stores.
    late: BTreeMap<u64, Sent>,
    heard_at: Map<NodeId, Duration>,
    pub hedges: u64,
}

/// One task's look-ups. An answer is [`Answer::Unavailable`] until a store gives another.
struct Round {
    task: TaskId,
    lookups: Vec<Lookup>,
    position_min: Position,
    reading: Reading,
    open: usize,
}

struct Sent {
    store: NodeId,
    at: Duration,
    position_min: Position,
    slots: Vec<Slot>,
}

impl Reads {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self {
            replicas: Replicas::default(),
            next_id: super::first_id(random),
            rounds: Map::default(),
            unsent: Vec::new(),
            sent: BTreeMap::new(),
            late: BTreeMap::new(),
            heard_at: Map::default(),
            hedges: 0,
        }
    }

    pub fn follow(&mut self, view: &View, me: NodeId) {
        self.replicas.follow(view, me);
    }

    pub fn stores_shunned(&self) -> usize {
        self.replicas.shunned()
    }

    pub fn push(
        &mut self,
        task: TaskId,
        lookups: Vec<Lookup>,
        position_min: Position,
        ready: &mut Vec<(TaskId, Progress)>,
    ) {
        let open = lookups.len();
        let reading = Reading { answers: vec![Answer::Unavailable; open], absent_at: Position::MAX, found_by: 0 };
        if open == 0 {
            return ready.push((task, Progress::Read(reading)));
        }
        let id = self.take_id();
        self.unsent.extend((0..open).map(|index| (id, index)));
        self.rounds.insert(id, Round { task, lookups, position_min, reading, open });
    }

    pub fn retain(&mut self, is_alive: impl Fn(TaskId) -> bool) {
        self.rounds.retain(|_, round| is_alive(round.task));
    }

    pub fn handle(&mut self, from: NodeId, reply: ReadReply, now: Duration, ready: &mut Vec<(TaskId, Progress)>) {
        let late = !self.sent.contains_key(&reply.id);
        let Some(sent) = if late { &mut self.late } else { &mut self.sent }.remove(&reply.id) else { return };
        self.heard_at.insert(from, now);
        let mut sound = reply.mark.position >= sent.position_min;
        let mut answers = reply.answers.into_iter();
        for slot in sent.slots {
            match answers.next() {
                None | Some(Answer::Unavailable) => {
                    sound = false;
                    self.unsent.extend((!late).then_some(slot));
                }
                Some(answer) => ready.extend(self.fill(slot, answer, reply.mark.position, reply.position_after)),
            }
        }
        if !sound {
            self.replicas.shun(from, true, now);
        } else if sent.position_min > 0 && now - sent.at < AGE_MAX {
            self.replicas.trust(from);
        }
    }

    /// Notes one answer, and returns the round's result if that completes it.
    fn fill(
        &mut self,
        (id, index): Slot,
        answer: Answer,
        before: Position,
        after: Position,
    ) -> Option<(TaskId, Progress)> {
        let round = self.rounds.get_mut(&id).filter(|round| round.reading.answers[index] == Answer::Unavailable)?;
        let reading = &mut round.reading;
        match answer {
            Answer::Absent | Answer::Archived => reading.absent_at = reading.absent_at.min(before),
            _ => reading.found_by = reading.found_by.max(after),
        }
        reading.answers[index] = answer;
        round.open -= 1;
        if round.open > 0 {
            return None;
        }
        self.rounds.remove(&id).map(|round| (round.task, Progress::Read(round.reading)))
    }

    /// Hedges all that was sent to a store whose connection has broken.
    pub fn lose(&mut self, store: NodeId, now: Duration) {
        self.hedge(now, |sent| sent.store == store);
    }

    pub fn flush(&mut self, follower: &mut Follower, cx: &mut Context) -> Duration {
        let now = cx.now;
        let heard_at = std::mem::take(&mut self.heard_at);
        let due = |sent: &Sent| {
            let silent_since = heard_at.get(&sent.store).map_or(sent.at, |heard| sent.at.max(*heard));
            (silent_since + SILENCE_MAX).min(sent.at + AGE_MAX)
        };
        self.hedge(now, |sent| now >= due(sent));
        self.late.retain(|_, sent| now - sent.at < FORGET_AFTER);
        for store in self.replicas.take_probes(now) {
            // Only a store that is keeping up with the log passes.
            let probe = Sent { store, at: now, position_min: follower.position.max(1), slots: Vec::new() };
            let id = self.send(&probe, Vec::new(), &follower.view, cx);
            self.late.insert(id, probe);
        }
        self.send_unsent(&follower.view, cx);
        let mut wake_at = self.sent.values().map(due).min().unwrap_or(Duration::MAX);
        self.heard_at = heard_at;
        if !self.unsent.is_empty() {
            // No replica will answer. The range may have moved.
            follower.prompt();
            wake_at = wake_at.min(now + RETRY_AFTER);
        }
        wake_at
    }

    fn hedge(&mut self, now: Duration, is_lost: impl Fn(&Sent) -> bool) {
        for (id, sent) in self.sent.extract_if(.., |_, sent| is_lost(sent)) {
            self.hedges += 1;
            self.replicas.shun(sent.store, false, now);
            self.unsent.extend(&sent.slots);
            self.late.insert(id, sent);
        }
    }

    fn send_unsent(&mut self, view: &View, cx: &mut Context) {
        // Look-ups that must wait for a position travel apart from those that need not.
        let mut batches = BTreeMap::<(NodeId, bool), (Position, Vec<Slot>, Vec<Lookup>)>::new();
        let mut chosen = Map::<usize, Option<NodeId>>::default();
        self.unsent.retain(|&(id, index)| {
            let Some(round) = self.rounds.get(&id).filter(|round| round.reading.answers[index] == Answer::Unavailable)
            else {
                return false;
            };
            let range = view.placement.index_of(&round.lookups[index].key);
            let choose = || self.replicas.choose(&view.placement.ranges[range], cx.now);
            let Some(store) = *chosen.entry(range).or_insert_with(choose) else { return true };
            let (position_min, slots, lookups) = batches.entry((store, round.position_min > 0)).or_default();
            *position_min = round.position_min.max(*position_min);
            slots.push((id, index));
            lookups.push(round.lookups[index]);
            false
        });
        for ((store, _), (position_min, slots, lookups)) in batches {
            for (slots, lookups) in slots.chunks(LOOKUPS_MAX).zip(lookups.chunks(LOOKUPS_MAX)) {
                let sent = Sent { store, at: cx.now, position_min, slots: slots.to_vec() };
                let id = self.send(&sent, lookups.to_vec(), view, cx);
                self.sent.insert(id, sent);
            }
        }
    }

    fn send(&mut self, sent: &Sent, lookups: Vec<Lookup>, view: &View, cx: &mut Context) -> u64 {
        let id = self.take_id();
        cx.send(sent.store, Read::new(id, view.charter.bank, sent.position_min, lookups));
        id
    }

    fn take_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}
