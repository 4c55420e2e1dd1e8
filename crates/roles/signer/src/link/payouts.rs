//! Reads the numbers of the feeds, and statements, from the leader.

use super::Follower;
use super::follower::Leader;
use crate::task::Progress;
use crate::{Context, TaskId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::message::payouts::{PayoutsQuery, PayoutsReply};
use tallow_protocol::{Day, Position};

const RESEND_AFTER: Duration = Duration::from_millis(200);
/// The same after an answer that is too early. The leader hears of a local follower's commit within half a round trip.
const RESEND_EARLY: Duration = Duration::from_millis(10);

pub(crate) struct Payouts {
    next_id: u64,
    waiting: BTreeMap<u64, Waiting>,
    /// The leader at the last turn. Another is asked at once, since it has had no query.
    asked: Option<Leader>,
}

struct Waiting {
    task: TaskId,
    position_min: Position,
    days: Option<Range<Day>>,
    send_at: Duration,
}

impl Payouts {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self { next_id: super::first_id(random), waiting: BTreeMap::new(), asked: None }
    }

    pub fn push(&mut self, task: TaskId, position_min: Position, days: Option<Range<Day>>) {
        self.waiting.insert(self.next_id, Waiting { task, position_min, days, send_at: Duration::ZERO });
        self.next_id += 1;
    }

    pub fn handle(&mut self, reply: PayoutsReply, ready: &mut Vec<(TaskId, Progress)>) {
        if self.waiting.get(&reply.id).is_some_and(|waiting| reply.stamp.mark.position >= waiting.position_min) {
            let feeds = Progress::Feeds { payouts: reply.payouts, deposits: reply.deposits };
            let progress = reply.statements.map_or(feeds, Progress::Statements);
            ready.extend(self.waiting.remove(&reply.id).map(|waiting| (waiting.task, progress)));
        } else if let Some(waiting) = self.waiting.get_mut(&reply.id) {
            waiting.send_at = waiting.send_at.saturating_sub(RESEND_AFTER - RESEND_EARLY);
        }
    }

    /// The follower's polls bring the turns that resending needs.
    pub fn flush(&mut self, follower: &Follower, is_alive: impl Fn(TaskId) -> bool, cx: &mut Context) {
        self.waiting.retain(|_, waiting| is_alive(waiting.task));
        let Some(leader) = follower.leader() else { return };
        let is_new = self.asked.replace(leader) != Some(leader);
        for (&id, waiting) in &mut self.waiting {
            if is_new || cx.now >= waiting.send_at {
                waiting.send_at = cx.now + RESEND_AFTER;
                follower.send(leader, PayoutsQuery { id, days: waiting.days.clone() }, cx);
            }
        }
    }
}
