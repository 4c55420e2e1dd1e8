//! Gets a confirmed position from the leader. One round serves every task that was waiting when it began.

use super::Follower;
use super::follower::Leader;
use crate::task::Progress;
use crate::{Context, TaskId};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::claim::{Barrier, BarrierReply};

const RESEND_AFTER: Duration = Duration::from_millis(100);

pub(crate) struct Barriers {
    next_id: u64,
    waiting: VecDeque<Waiting>,
    /// When the last barrier went out and to which leader, unless it has been answered.
    sent: Option<(Duration, Leader)>,
    /// An answer that is waiting for the view to catch up with it.
    reply: Option<BarrierReply>,
    /// The latest barrier to have been answered.
    answered: Option<u64>,
}

struct Waiting {
    task: TaskId,
    since: Duration,
    /// The first barrier that was sent after the task asked. An earlier one proves nothing to it.
    id_min: u64,
}

impl Barriers {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self { next_id: super::first_id(random), waiting: VecDeque::new(), sent: None, reply: None, answered: None }
    }

    pub fn push(&mut self, task: TaskId, now: Duration) {
        self.waiting.push_back(Waiting { task, since: now, id_min: self.next_id });
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        self.waiting.front().map(|waiting| waiting.since)
    }

    pub fn next_id(&self) -> u64 {
        self.next_id
    }

    /// Whether this barrier or a later one has been answered.
    pub fn is_answered(&self, id: u64) -> bool {
        self.answered >= Some(id)
    }

    pub fn retain(&mut self, is_alive: impl Fn(TaskId) -> bool) {
        self.waiting.retain(|waiting| is_alive(waiting.task));
    }

    pub fn handle(&mut self, reply: BarrierReply) {
        let id_min = self.waiting.front().map_or(self.next_id, |waiting| waiting.id_min);
        if (id_min..self.next_id).contains(&reply.id) {
            self.reply = Some(reply);
        }
        self.answered = self.answered.max(Some(reply.id).filter(|&id| id < self.next_id));
        self.sent.take_if(|_| reply.id == self.next_id.wrapping_sub(1));
    }

    /// Lets go the tasks whose barrier has been answered.
    pub fn release(&mut self, follower: &mut Follower, ready: &mut Vec<(TaskId, Progress)>) {
        self.reply.take_if(|reply| reply.stamp.mark.generation() != follower.marks.generation());
        let Some(reply) = self.reply.take_if(|reply| follower.reach(reply)) else { return };
        follower.marks.confirm(&reply);
        while let Some(waiting) = self.waiting.pop_front_if(|waiting| waiting.id_min <= reply.id) {
            ready.push((waiting.task, Progress::Refreshed(reply.stamp.mark.position)));
        }
    }

    /// Sends a barrier if tasks wait for one, or a verdict is late. The follower's polls bring the turns for resending.
    pub fn flush(&mut self, follower: &Follower, is_verdict_late: bool, cx: &mut Context) {
        let is_wanted = is_verdict_late || !self.waiting.is_empty() && self.reply.is_none();
        let Some(leader) = follower.leader().filter(|_| is_wanted) else { return };
        if self.sent.is_none_or(|(at, to)| to != leader || cx.now - at >= RESEND_AFTER) {
            let (marks, shown) = (follower.marks.list(), follower.marks.shown());
            follower.send(leader, Barrier { id: self.next_id, marks, shown }, cx);
            self.next_id += 1;
            self.sent = Some((cx.now, leader));
        }
    }
}
