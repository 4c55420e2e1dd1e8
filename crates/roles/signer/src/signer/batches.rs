//! Runs the small status queries of one message as [batches](crate::task::Batch), and answers each query by itself.
//!
//! A gateway knows nothing of this. It admits, cancels and repeats single queries, so a batch changes nobody's share.

use super::{Running, Signer};
use crate::task::{BATCH_COINS_MAX, Leaver, Need, Request, Task, batched_coins};
use crate::{Context, TaskId};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::Peer;
use tallow_protocol::flow::{Charge, Lane};
use tallow_protocol::message::operation::{Doubt, Moment, Outcome};

/// A batch whose read takes this long is split. One key that no store can read must not hold up the other queries.
const READ_WAIT_MAX: Duration = Duration::from_millis(250);
/// After a split no batches form for this long, or stores that are merely slow would be asked everything twice.
const PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Batches {
    /// The reads that may still be under way, oldest first: when each is late, its batch, and its number in that batch.
    reads: VecDeque<(Duration, TaskId, u32)>,
    paused_until: Duration,
    pub(super) queries: u64,
}

impl Batches {
    pub(super) fn note_read(&mut self, batch: TaskId, number: u32, now: Duration) {
        self.reads.push_back((now + READ_WAIT_MAX, batch, number));
    }
}

impl Signer {
    /// Starts the requests of one message.
    pub(super) fn start_all(&mut self, gateway: Peer, requests: Vec<Request>, sent_after: Moment, cx: &mut Context) {
        // While a range has no store, gateways withdraw what is late before a batch would be split, and send it together again.
        let may_batch = requests.len() > 1 && cx.now >= self.batches.paused_until && self.coverage.is_complete();
        let (mut batch, mut coins) = (Vec::new(), 0);
        for request in requests {
            let (id, charge, operation) = &request;
            let Some(count) = batched_coins(operation).filter(|_| may_batch && charge.lane == Lane::Status) else {
                self.start(gateway, request, sent_after, cx);
                continue;
            };
            if self.gateways.hear(gateway, cx.now).tasks.contains_key(id) {
                continue;
            }
            if coins + count > BATCH_COINS_MAX {
                let full = std::mem::replace(&mut batch, Vec::with_capacity(BATCH_COINS_MAX / count));
                self.start_batch(gateway, full, std::mem::take(&mut coins), sent_after, cx);
            }
            coins += count;
            batch.push(request);
        }
        self.start_batch(gateway, batch, coins, sent_after, cx);
    }

    fn start_batch(&mut self, gateway: Peer, batch: Vec<Request>, coins: usize, sent_after: Moment, cx: &mut Context) {
        if batch.len() < 2 || self.objection(coins, false, sent_after, cx.now).is_some() {
            return batch.into_iter().for_each(|request| self.start(gateway, request, sent_after, cx));
        }
        let (id, first) = (self.next_task, batch[0].0);
        self.gateways.hear(gateway, cx.now).tasks.extend(batch.iter().map(|(request, ..)| (*request, id)));
        let work = batch.iter().fold(0_u32, |work, (_, charge, _)| work.saturating_add(charge.work));
        self.batches.queries += batch.len() as u64;
        let awaits_leader = self.read_indexes.is_worth_awaiting(cx.now);
        let started = Task::start_batch(batch, awaits_leader, &super::known(&self.follower, &self.tools, cx));
        self.run(started, gateway, (first, Charge { lane: Lane::Status, work }), coins, sent_after, cx);
    }

    /// Answers the queries that leave a batch, or starts them alone. The batch ends unless the others have a need.
    pub(super) fn leave_batch(&mut self, id: TaskId, leavers: Vec<Leaver>, need: Option<Need>, cx: &mut Context) {
        let running = &self.tasks[&id];
        let (gateway, sent_after) = (running.gateway, running.sent_after);
        for ((request, charge, operation), outcome) in leavers {
            // A query that was withdrawn has only been carried along.
            if !self.gateways.release(gateway, request, id) {
                continue;
            }
            match outcome {
                Some(outcome) => self.reply(gateway, request, crate::task::size(&operation), outcome, cx),
                None => self.start(gateway, (request, charge, operation), sent_after, cx),
            }
        }
        match need {
            Some(need) => self.meet(id, need, cx),
            None => _ = self.remove(id, true),
        }
    }

    /// Ends a batch early, and says whether the task was one. Its queries get the doubt, or without one start again alone.
    pub(super) fn break_batch(&mut self, id: TaskId, doubt: Option<Doubt>, cx: &mut Context) -> bool {
        let Some(batch) = self.tasks.get_mut(&id).and_then(|running| running.task.batch()) else { return false };
        let requests = batch.take_requests();
        let running = self.remove(id, false).expect("it was just seen");
        for request in requests {
            match doubt {
                _ if !self.gateways.release(running.gateway, request.0, id) => {}
                Some(doubt) => self.reply(running.gateway, request.0, 0, Outcome::Unknown(doubt), cx),
                None => self.start(running.gateway, request, running.sent_after, cx),
            }
        }
        true
    }

    /// Splits the batches whose reads are late, and returns when it next needs a turn.
    pub(super) fn split_late_batches(&mut self, cx: &mut Context) -> Duration {
        while let Some(&(late_at, id, number)) = self.batches.reads.front() {
            let is_reading = |it: &Running| it.reads == number && !it.awaits_leader && it.computing_since.is_none();
            if self.tasks.get(&id).is_some_and(is_reading) {
                if cx.now < late_at {
                    return late_at;
                }
                self.batches.paused_until = cx.now + PAUSE;
                self.break_batch(id, None, cx);
            }
            self.batches.reads.pop_front();
        }
        Duration::MAX
    }
}
