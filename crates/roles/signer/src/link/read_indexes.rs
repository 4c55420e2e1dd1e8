//! Gets a confirmed position from the leader or its local follower. One round serves every task that was waiting when it began.
//!
//! "Unspent" needs a read that follows a read index, and "spent" needs no read index at all. So while queries find unspent coins,
//! and read indexes are quick, a query waits for one before it reads. That spares it a second read.

use super::Follower;
use super::follower::Leader;
use crate::task::Progress;
use crate::{Context, TaskId};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::NodeId;
use tallow_protocol::flow::has_queued;
use tallow_protocol::message::claim::{ReadIndex, ReadIndexReply};

const RESEND_AFTER: Duration = Duration::from_millis(100);
/// A task that has just missed a read index gets the next after this long, or after an eighth of a commit's time. Between regions
/// it would otherwise wait for two round trips.
const GAP_MIN: Duration = Duration::from_millis(4);
/// Queries wait for a read index before they read, for this long after one has found an unspent coin.
const UNSPENT_SPAN: Duration = Duration::from_millis(100);
/// They wait no longer than this, since their coins may be spent, and the leader gone.
const EARLY_WAIT_MAX: Duration = Duration::from_millis(20);
/// Or longer, by as much as claims have lately queued, up to this. Second reads would add to a busy bank's work just when it has most.
const EARLY_QUEUE_MAX: Duration = Duration::from_millis(60);
/// After a read index that has served this many requests, the next goes no sooner than [`GAP_MIN`]. Each wakes every sequencer.
const SERVED_MANY: usize = 8;

pub(crate) struct ReadIndexes {
    next_id: u64,
    waiting: VecDeque<Waiting>,
    /// The queries that have not read yet, and can do without.
    early: VecDeque<Waiting>,
    /// Until when queries are likely to find unspent coins.
    unspent_until: Duration,
    /// The longest that a task waited for the last read index.
    last_wait: Duration,
    /// How long a query may wait for one before it reads.
    patience: Duration,
    last_sent_at: Duration,
    /// No read index goes out before this.
    rests_until: Duration,
    /// When the last read index went out and to which leader, unless it has been answered.
    sent: Option<(Duration, Leader)>,
    /// An answer that is waiting for the view to catch up with it.
    reply: Option<ReadIndexReply>,
    /// The latest read index that the leader has answered.
    answered: Option<u64>,
}

struct Waiting {
    task: TaskId,
    /// How many requests the task stands for.
    requests: usize,
    since: Duration,
    /// The first read index that was sent after the task asked. An earlier one proves nothing to it.
    id_min: u64,
}

impl ReadIndexes {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self {
            next_id: super::first_id(random),
            waiting: VecDeque::new(),
            early: VecDeque::new(),
            unspent_until: Duration::ZERO,
            last_wait: Duration::ZERO,
            patience: EARLY_WAIT_MAX,
            last_sent_at: Duration::ZERO,
            rests_until: Duration::ZERO,
            sent: None,
            reply: None,
            answered: None,
        }
    }

    pub fn push(&mut self, task: TaskId, requests: usize, now: Duration) {
        self.waiting.push_back(self.wait(task, requests, now));
    }

    /// Like [`Self::push`], but the task goes on without a read index if none comes soon.
    pub fn push_early(&mut self, task: TaskId, requests: usize, now: Duration) {
        self.early.push_back(self.wait(task, requests, now));
    }

    fn wait(&self, task: TaskId, requests: usize, now: Duration) -> Waiting {
        Waiting { task, requests, since: now, id_min: self.next_id }
    }

    pub fn note_unspent(&mut self, now: Duration) {
        self.unspent_until = now + UNSPENT_SPAN;
    }

    /// Whether a status query does well to wait for a read index before it reads.
    pub fn is_worth_awaiting(&self, now: Duration) -> bool {
        now < self.unspent_until && self.last_wait < self.patience
    }

    fn oldest(&self) -> Option<&Waiting> {
        self.waiting.front().into_iter().chain(self.early.front()).min_by_key(|waiting| (waiting.id_min, waiting.since))
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        self.oldest().map(|waiting| waiting.since)
    }

    pub fn next_id(&self) -> u64 {
        self.next_id
    }

    /// Whether this read index or a later one has been answered.
    pub fn is_answered(&self, id: u64) -> bool {
        self.answered >= Some(id)
    }

    pub fn retain(&mut self, is_alive: impl Fn(TaskId) -> bool) {
        self.waiting.retain(|waiting| is_alive(waiting.task));
    }

    pub fn handle(&mut self, from: NodeId, reply: ReadIndexReply, follower: &Follower) {
        let id_min = self.oldest().map_or(self.next_id, |waiting| waiting.id_min);
        if (id_min..self.next_id).contains(&reply.id) && self.reply.is_none_or(|held| held.id <= reply.id) {
            self.reply = Some(reply);
        }
        // A local follower's answer can overtake the leader's verdicts.
        if follower.leader().is_none_or(|leader| leader.node != from) {
            return;
        }
        self.answered = self.answered.max(Some(reply.id).filter(|&id| id < self.next_id));
        self.sent.take_if(|_| reply.id == self.next_id.wrapping_sub(1));
    }

    /// Lets go the tasks whose read index has been answered, and the queries that have waited long enough for one.
    pub fn release(&mut self, follower: &mut Follower, now: Duration, ready: &mut Vec<(TaskId, Progress)>) {
        self.patience = EARLY_WAIT_MAX + follower.commit_wait(now).saturating_sub(follower.floor).min(EARLY_QUEUE_MAX);
        if self.early.front().is_some_and(|waiting| now >= waiting.since + self.patience) {
            self.last_wait = Duration::MAX;
            ready.extend(self.early.drain(..).map(|waiting| (waiting.task, Progress::Unrefreshed)));
        }
        self.reply.take_if(|reply| reply.stamp.mark.generation() != follower.marks.generation());
        let Some(reply) = self.reply.take_if(|reply| follower.reach(reply)) else { return };
        follower.marks.confirm(&reply);
        self.last_wait = self.waiting_since().map_or(self.last_wait, |since| now - since);
        let mut served = 0;
        for line in [&mut self.waiting, &mut self.early] {
            while let Some(waiting) = line.pop_front_if(|waiting| waiting.id_min <= reply.id) {
                served += waiting.requests;
                ready.push((waiting.task, Progress::Refreshed(reply.stamp.mark.position)));
            }
        }
        if served >= SERVED_MANY {
            self.rests_until = self.last_sent_at + GAP_MIN;
        }
    }

    /// Sends a read index if tasks wait for one, or a verdict is late. Returns when it next needs a turn.
    ///
    /// The follower's polls bring the turns for resending.
    pub fn flush(
        &mut self,
        follower: &Follower,
        local_follower: Option<NodeId>,
        is_verdict_late: bool,
        cx: &mut Context,
    ) -> Duration {
        let due = self.send(follower, local_follower, is_verdict_late, cx);
        self.early.front().map_or(due, |waiting| due.min(waiting.since + self.patience))
    }

    fn send(
        &mut self,
        follower: &Follower,
        local_follower: Option<NodeId>,
        is_verdict_late: bool,
        cx: &mut Context,
    ) -> Duration {
        let is_awaited = self.oldest().is_some() && self.reply.is_none();
        let Some(leader) = follower.leader().filter(|_| is_verdict_late || is_awaited) else { return Duration::MAX };
        if cx.now < self.rests_until {
            return self.rests_until;
        }
        let mut newest = self.waiting.back().into_iter().chain(self.early.back());
        let is_missed = is_awaited && newest.any(|waiting| waiting.id_min == self.next_id);
        if let Some((at, _)) = self.sent.filter(|(_, to)| *to == leader) {
            let wait = follower.usual_wait(at);
            let gap = if is_missed { (wait / 8).clamp(GAP_MIN, RESEND_AFTER) } else { RESEND_AFTER };
            // More read indexes would only join the leader's queue, and lengthen it.
            let gap = if has_queued(wait, follower.floor) { gap.max(wait / 2) } else { gap };
            if cx.now < at + gap {
                return if is_missed { at + gap } else { Duration::MAX };
            }
        }
        let read_index = ReadIndex { id: self.next_id, marks: follower.marks.list(), shown: follower.marks.shown() };
        // The leader itself must see the treasury's marks, since they settle payouts.
        if let Some(local_follower) = local_follower.filter(|_| is_awaited && read_index.shown.is_empty()) {
            cx.send(local_follower, read_index.clone());
        }
        follower.send(leader, read_index, cx);
        self.next_id += 1;
        (self.sent, self.last_sent_at) = (Some((cx.now, leader)), cx.now);
        Duration::MAX
    }
}
