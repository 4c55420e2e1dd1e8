//! Batches look-ups for the stores of our zone, and turns to another zone's by a signer's rules.

use crate::bench::load::Context;
use crate::bench::plan::{replica, shard_of};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::read::{LOOKUPS_MAX, Lookup, Read, ReadReply, Scope};
use tallow_protocol::{Claim, Fingerprint, Map, NodeId, Placement, Position, View};

const SILENCE_MAX: Duration = Duration::from_millis(60);
const AGE_MAX: Duration = Duration::from_millis(250);
const PROBE_PERIOD: Duration = Duration::from_millis(250);
const CHECK_PERIOD: Duration = Duration::from_millis(5);
const PROBE: u64 = 0;

#[derive(Default)]
struct Unsent {
    position_min: Position,
    lookups: Vec<Lookup>,
    payments: Vec<u64>,
}

struct Sent {
    store: NodeId,
    at: Duration,
    read: Read,
    payments: Vec<u64>,
}

pub struct Reads {
    bank: Fingerprint,
    placement: Placement,
    zone: usize,
    /// For each range: look-ups that need not wait for a position, and those that must.
    unsent: Vec<[Unsent; 2]>,
    sent: BTreeMap<u64, Sent>,
    last_id: u64,
    heard_at: Map<NodeId, Duration>,
    /// When each store last let us down, until it passes a probe.
    shunned: Map<NodeId, Duration>,
    probed: (Duration, Position),
    check_at: Duration,
}

impl Reads {
    pub fn new(view: &View, zone: usize) -> Self {
        let unsent = view.placement.ranges.iter().map(|_| Default::default()).collect();
        let (bank, placement) = (view.charter.bank, view.placement.clone());
        let (sent, heard_at, shunned, probed, check_at) = Default::default();
        Self { bank, placement, zone, unsent, sent, last_id: PROBE, heard_at, shunned, probed, check_at }
    }

    pub fn push(&mut self, payment: u64, claim: &Claim, position_min: Position) {
        for write in &claim.writes {
            let unsent = &mut self.unsent[self.placement.index_of(&write.key)][usize::from(position_min > 0)];
            unsent.position_min = unsent.position_min.max(position_min);
            unsent.lookups.push(Lookup { key: write.key, scope: Scope::EpochTable(write.epoch_table()) });
            unsent.payments.push(payment);
        }
    }

    pub fn choose(&self, range: usize) -> NodeId {
        let stores = (0..3).map(|step| replica(range, (self.zone + step) % 3));
        stores.min_by_key(|store| self.shunned.get(store)).unwrap()
    }

    /// Returns the payment to which each answer belongs, unless another store answered first.
    pub fn handle(&mut self, from: NodeId, reply: &ReadReply, now: Duration) -> Vec<u64> {
        self.heard_at.insert(from, now);
        if reply.id == PROBE && reply.mark.position >= self.probed.1 {
            self.shunned.remove(&from);
        }
        let Some(sent) = self.sent.remove(&reply.id) else { return Vec::new() };
        if reply.mark.position < sent.read.position_min {
            self.shunned.insert(from, now);
        }
        sent.payments
    }

    pub fn lose(&mut self, store: NodeId, cx: &mut Context) {
        self.hedge(|sent| sent.store == store, cx);
    }

    fn hedge(&mut self, is_lost: impl Fn(&Sent) -> bool, cx: &mut Context) {
        let lost: Vec<_> = self.sent.extract_if(.., |_, sent| is_lost(sent)).collect();
        for (_, sent) in lost {
            self.shunned.insert(sent.store, cx.now);
            self.send(shard_of(sent.store), sent.read, sent.payments, cx);
        }
    }

    fn send(&mut self, range: usize, read: Read, payments: Vec<u64>, cx: &mut Context) {
        let store = self.choose(range);
        cx.send(store, read.clone());
        self.sent.insert(read.id, Sent { store, at: cx.now, read, payments });
    }

    /// `position` is the latest that the leader has reported.
    pub fn flush(&mut self, position: Position, cx: &mut Context) {
        let (now, bank) = (cx.now, self.bank);
        if now >= self.check_at {
            self.check_at = now + CHECK_PERIOD;
            let heard_at = self.heard_at.clone();
            let silent_since = |sent: &Sent| heard_at.get(&sent.store).map_or(sent.at, |heard| sent.at.max(*heard));
            self.hedge(|sent| now >= (silent_since(sent) + SILENCE_MAX).min(sent.at + AGE_MAX), cx);
        }
        if now >= self.probed.0 + PROBE_PERIOD {
            self.probed = (now, position);
            for &store in self.shunned.keys() {
                cx.send(store, Read::new(PROBE, bank, position, Vec::new()));
            }
        }
        for range in 0..self.unsent.len() {
            for Unsent { position_min, lookups, payments } in std::mem::take(&mut self.unsent[range]) {
                for (lookups, payments) in lookups.chunks(LOOKUPS_MAX).zip(payments.chunks(LOOKUPS_MAX)) {
                    self.last_id += 1;
                    let read = Read::new(self.last_id, bank, position_min, lookups.to_vec());
                    self.send(range, read, payments.to_vec(), cx);
                }
            }
        }
    }
}
