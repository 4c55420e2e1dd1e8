//! What a signer would do in this design: send each shard its part of a batch, and count the votes.
//!
//! It does not read first. The vote is the look-up.

use super::wire::{self, BatchId, Decision, Note, Opened, Part, Refusal, Results, Shards, Share, Vote, Work};
use crate::bench::load::{Client, Context, Outcome};
use crate::bench::plan::{replica, shard_of};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::read::Read;
use tallow_protocol::{Claim, Event, NoJob, NodeId, Placement, Records};

const BATCH_MAX: usize = 2048;
/// A shard that owes an answer and has been silent for this long is asked who leads it.
const POLL_WAITING: Duration = Duration::from_millis(20);
const POLL_LOST: Duration = Duration::from_millis(2);
/// A leader that owes an answer and has been silent for this long is sent everything again.
const RESEND_AFTER: Duration = Duration::from_millis(500);
/// How long an outranked payment stands back, in hundredths of the time that its votes took. Its rival needs one round
/// to prepare and another to commit.
const STAND_BACK: std::ops::Range<u32> = 150..250;
/// Votes that took longer than this met a failure, and say nothing about the next round.
const ROUND_MAX: Duration = Duration::from_millis(50);

struct Payment {
    number: u64,
    claim: Claim,
    shards: Shards,
    refusal: Option<Refusal>,
}

struct Batch {
    started_at: Duration,
    payments: Vec<Payment>,
    shards: Shards,
    votes_awaited: Shards,
    decision: Decision,
    /// The shards that have not replicated the decision.
    undecided: Shards,
}

#[derive(Default)]
struct Link {
    leader: Option<NodeId>,
    term: u64,
    work: Work,
    decisions_since: Duration,
    /// How many votes and confirmations it owes, and when it last gave one or began to owe.
    owed: usize,
    heard_at: Duration,
    polled_at: Duration,
}

pub struct Coordinator {
    id: NodeId,
    placement: Placement,
    /// A decision rides with the next batch, if one comes this soon.
    decision_delay: Duration,
    links: Vec<Link>,
    queue: Vec<Payment>,
    standing_back: BTreeMap<(Duration, u64), Payment>,
    batches: BTreeMap<u64, Batch>,
    next_number: u64,
    retries: u64,
}

impl Coordinator {
    pub fn new(id: NodeId, placement: Placement, decision_delay: Duration) -> Self {
        let links = placement.ranges.iter().map(|_| Link::default()).collect();
        let (queue, standing_back, batches) = Default::default();
        Self { id, placement, decision_delay, links, queue, standing_back, batches, next_number: 0, retries: 0 }
    }

    fn batch_id(&self, number: u64) -> BatchId {
        BatchId { coordinator: self.id.0, number }
    }

    /// One part for each shard, which may be empty.
    fn split(&self, number: u64, payments: &[Payment]) -> Vec<Part> {
        let records = payments.len() * payments[0].claim.writes.len() / self.links.len() + 8;
        let (batch, shares) = (self.batch_id(number), || Vec::with_capacity(records));
        let part = |_| Part { batch, shares: shares(), records: Records::with_capacity(48 * records) };
        let mut parts: Vec<_> = self.links.iter().map(part).collect();
        for (Payment { claim, shards, .. }, payment) in payments.iter().zip(0..) {
            for write in &claim.writes {
                let part = &mut parts[self.placement.index_of(&write.key)];
                part.records.push(write, claim);
                match part.shares.last_mut().filter(|share| share.payment == payment) {
                    Some(share) => share.records += 1,
                    None => part.shares.push(Share { payment, records: 1, shards: *shards }),
                }
            }
        }
        parts
    }

    fn start_batch(&mut self, payments: Vec<Payment>, now: Duration) {
        let (number, mut shards) = (self.next_number, 0);
        self.next_number += 1;
        for (shard, part) in self.split(number, &payments).into_iter().enumerate() {
            if !part.shares.is_empty() {
                shards |= 1 << shard;
                self.links[shard].expect(now).parts.push(part);
            }
        }
        let batch = Batch {
            started_at: now,
            payments,
            shards,
            votes_awaited: shards,
            decision: Decision::default(),
            undecided: shards,
        };
        self.batches.insert(number, batch);
    }

    fn handle_results(&mut self, shard: usize, results: Results, outcomes: &mut Vec<Outcome>, cx: &mut Context) {
        let bit = 1 << shard;
        self.links[shard].heard_at = cx.now;
        for id in results.decided {
            let Some(batch) = self.batches.get_mut(&id.number).filter(|it| it.undecided & bit != 0) else { continue };
            self.links[shard].owed -= 1;
            batch.undecided &= !bit;
            if batch.undecided == 0 {
                self.batches.remove(&id.number);
            }
        }
        for (id, vote) in results.votes {
            let batch = self.batches.get_mut(&id.number).filter(|batch| batch.votes_awaited & bit != 0);
            let Some(batch) = batch else { continue };
            self.links[shard].owed -= 1;
            batch.count(shard, &vote, outcomes);
            if batch.votes_awaited == 0 {
                self.decide(id, cx);
            }
        }
    }

    fn decide(&mut self, id: BatchId, cx: &mut Context) {
        let batch = self.batches.get_mut(&id.number).unwrap();
        for shard in wire::each(batch.shards) {
            let link = &mut self.links[shard];
            if link.work.decisions.is_empty() {
                link.decisions_since = cx.now;
            }
            link.expect(cx.now).decisions.push((id, batch.decision.clone()));
        }
        for mut payment in std::mem::take(&mut batch.payments) {
            let wait = match payment.refusal.take() {
                None | Some(Refusal::Spent) => continue,
                Some(Refusal::Locked) => Duration::ZERO,
                Some(Refusal::Outranked) => {
                    (cx.now - batch.started_at).min(ROUND_MAX) * cx.random.u32(STAND_BACK) / 100
                }
            };
            self.retries += 1;
            self.standing_back.insert((cx.now + wait, payment.number), payment);
        }
    }

    fn resend(&mut self, shard: usize, now: Duration) {
        let mut work = Work::default();
        for (&number, batch) in &self.batches {
            if batch.votes_awaited >> shard & 1 == 1 {
                work.parts.push(self.split(number, &batch.payments).swap_remove(shard));
            } else if batch.votes_awaited == 0 && batch.undecided >> shard & 1 == 1 {
                work.decisions.push((self.batch_id(number), batch.decision.clone()));
            }
        }
        (self.links[shard].work, self.links[shard].heard_at) = (work, now);
    }
}

impl Batch {
    /// Answers each payment as soon as its own shards have voted, so that a slow shard holds up no other.
    fn count(&mut self, shard: usize, vote: &Vote, outcomes: &mut Vec<Outcome>) {
        self.votes_awaited &= !(1 << shard);
        self.decision.count(shard, vote);
        if let Vote::Cast(refusals) = vote {
            for &(payment, refusal) in refusals {
                let worst = &mut self.payments[usize::from(payment)].refusal;
                *worst = Some(refusal).max(*worst);
            }
        }
        for payment in self.payments.iter_mut().filter(|payment| payment.shards >> shard & 1 == 1) {
            payment.refusal = payment.refusal.max((*vote == Vote::Fenced).then_some(Refusal::Locked));
            if payment.shards & self.votes_awaited == 0 && matches!(payment.refusal, None | Some(Refusal::Spent)) {
                outcomes.push(Outcome::Settled { number: payment.number, won: payment.refusal.is_none() });
            }
        }
    }
}

impl Link {
    fn expect(&mut self, now: Duration) -> &mut Work {
        if self.owed == 0 {
            self.heard_at = now;
        }
        self.owed += 1;
        &mut self.work
    }
}

impl Client for Coordinator {
    fn pay(&mut self, number: u64, claim: Claim) {
        let shards = claim.writes.iter().fold(0, |all, write| all | 1 << self.placement.index_of(&write.key));
        self.queue.push(Payment { number, claim, shards, refusal: None });
    }

    fn read(&mut self, shard: usize, read: Read, cx: &mut Context) {
        (0..3).for_each(|zone| cx.send(replica(shard, zone), Note::Read(read.clone())));
    }

    fn handle(&mut self, event: Event<NoJob>, outcomes: &mut Vec<Outcome>, cx: &mut Context) {
        match event {
            Event::Message(from, message) => {
                let shard = shard_of(from.node);
                let link = &mut self.links[shard];
                match wire::open(message) {
                    Opened::Note(Note::Results(results)) => self.handle_results(shard, results, outcomes, cx),
                    Opened::Note(Note::ReadReply(reply)) => outcomes.push(Outcome::Read(reply)),
                    Opened::Note(Note::Leads { term }) if term > link.term || link.leader.is_none() => {
                        (link.leader, link.term) = (Some(from.node), term);
                        self.resend(shard, cx.now);
                    }
                    _ => {}
                }
            }
            Event::Unreachable(peer) => _ = self.links[shard_of(peer.node)].leader.take_if(|it| *it == peer.node),
            Event::Done(_) | Event::Stop => {}
        }
    }

    fn flush(&mut self, cx: &mut Context) {
        while let Some(entry) = self.standing_back.first_entry().filter(|entry| entry.key().0 <= cx.now) {
            self.queue.push(entry.remove());
        }
        while !self.queue.is_empty() {
            let rest = self.queue.split_off(self.queue.len().min(BATCH_MAX));
            let payments = std::mem::replace(&mut self.queue, rest);
            self.start_batch(payments, cx.now);
        }
        let floor = self.batches.first_key_value().map_or(self.next_number, |(number, _)| *number);
        for shard in 0..self.links.len() {
            if self.links[shard].owed > 0 && cx.now >= self.links[shard].heard_at + RESEND_AFTER {
                self.resend(shard, cx.now);
            }
            let link = &mut self.links[shard];
            let is_slow = link.owed > 0 && cx.now >= link.heard_at.max(link.polled_at) + POLL_WAITING;
            if is_slow || (link.leader.is_none() && cx.now >= link.polled_at + POLL_LOST) {
                link.polled_at = cx.now;
                (0..3).for_each(|zone| cx.send(replica(shard, zone), Note::WhoLeads));
            }
            let has_decisions = !link.work.decisions.is_empty() && cx.now >= link.decisions_since + self.decision_delay;
            if let Some(leader) = link.leader.filter(|_| has_decisions || !link.work.parts.is_empty()) {
                cx.send(leader, Note::Work(Work { floor, ..std::mem::take(&mut link.work) }));
            }
        }
    }

    fn retries(&self) -> u64 {
        self.retries
    }
}
