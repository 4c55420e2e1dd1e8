//! Runs the small status queries of one message as [batches](crate::task::Batch), and answers each query by itself.
//!
//! A gateway knows nothing of this. It admits, cancels and repeats single queries, so a batch changes nobody's share.

use super::Signer;
use super::tasks::{Kind, Running};
use crate::steps::Step;
use crate::task::{BATCH_COINS_MAX, Need, Progress, Request, Task, batched_coins};
use crate::{Context, TaskId};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::Peer;
use tallow_protocol::flow::{Charge, Lane};
use tallow_protocol::message::encoded::Posted;
use tallow_protocol::message::operation::{Doubt, Moment, Outcome, RequestId};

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
    pub(super) fn start_all(
        &mut self,
        gateway: Peer,
        requests: Vec<(RequestId, Charge, Posted)>,
        sent_after: Moment,
        cx: &mut Context,
    ) {
        // While a range has no store, gateways withdraw what is late before a batch would be split, and send it together again.
        let may_batch = requests.len() > 1 && cx.now >= self.batches.paused_until && self.coverage.is_complete();
        let (mut batch, mut coins) = (Vec::new(), 0);
        for (id, charge, posted) in requests {
            let (count, operation) = match posted {
                Posted::Decoded(operation)
                    if may_batch
                        && charge.lane == Lane::Status
                        && let Some(count) = batched_coins(&operation) =>
                {
                    (count, operation)
                }
                posted => {
                    self.start(gateway, (id, charge, posted), sent_after, cx);
                    continue;
                }
            };
            if self.gateways.hear(gateway, cx.now).tasks.contains_key(&id) {
                continue;
            }
            if coins + count > BATCH_COINS_MAX {
                let full = std::mem::replace(&mut batch, Vec::with_capacity(BATCH_COINS_MAX / count));
                self.start_batch(gateway, full, std::mem::take(&mut coins), sent_after, cx);
            }
            coins += count;
            batch.push((id, charge, operation));
        }
        self.start_batch(gateway, batch, coins, sent_after, cx);
    }

    fn start_batch(&mut self, gateway: Peer, batch: Vec<Request>, coins: usize, sent_after: Moment, cx: &mut Context) {
        if batch.len() < 2 || self.objection(coins, false, sent_after, cx.now).is_some() {
            return batch
                .into_iter()
                .for_each(|(id, charge, query)| self.start(gateway, (id, charge, query.into()), sent_after, cx));
        }
        let requests: Box<[_]> = batch.iter().map(|(request, ..)| *request).collect();
        let work = batch.iter().fold(0_u32, |work, (_, charge, _)| work.saturating_add(charge.work));
        self.batches.queries += batch.len() as u64;
        let id = self.admit(Kind::Batch(requests), gateway, Charge { lane: Lane::Status, work }, coins, sent_after);
        let task = Box::new(Task::of_batch(batch));
        if self.read_indexes.is_worth_awaiting(cx.now) {
            self.meet(id, task, Need::TryRefresh, cx);
        } else {
            self.queue_step(id, Step::Advance(task, Progress::Unrefreshed));
        }
    }

    /// Starts a query that has left its batch, unless it has been withdrawn.
    pub(super) fn start_alone(
        &mut self,
        (request, charge, operation): Request,
        batch: TaskId,
        gateway: Peer,
        sent_after: Moment,
        cx: &mut Context,
    ) {
        if self.gateways.release(gateway, request, batch) {
            self.start(gateway, (request, charge, operation.into()), sent_after, cx);
        }
    }

    /// Gives up a batch, wherever it is.
    pub(super) fn abandon_batch(&mut self, id: TaskId, doubt: Doubt, cx: &mut Context) {
        let Some(running) = self.remove(id, false) else { return };
        for &request in running.requests() {
            if self.gateways.release(running.gateway, request, id) {
                self.reply(running.gateway, request, 0, &Outcome::Unknown(doubt), cx);
            }
        }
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
                let mut running = self.remove(id, false).expect("it was just seen");
                let requests = running.task().batch().expect("only a batch's reads are noted").take_requests();
                requests.into_iter().for_each(|it| self.start_alone(it, id, running.gateway, running.sent_after, cx));
            }
            self.batches.reads.pop_front();
        }
        Duration::MAX
    }
}
