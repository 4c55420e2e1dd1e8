//! Reads payments back from the stores, and panics unless each was written whole or not at all, as its client was told.
//!
//! A winner's inputs all hold its spend id. A loser's all hold that of one rival, and none of its outputs exists. Since
//! every rival checks this, a contest has exactly one winner.

use super::load::{Client, Context};
use super::plan::Plan;
use super::report::Line;
use super::traffic::Traffic;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::read::{Answer, Lookup, Read, ReadReply, Scope};
use tallow_protocol::{Claim, Key, Map, Record, View};

/// Keeps the audit's reads apart from a client's own.
pub const FIRST_READ_ID: u64 = 1 << 62;
const ROUND_KEYS: usize = 4000;
const RESEND_AFTER: Duration = Duration::from_millis(500);

struct Expected {
    traffic: Traffic,
    number: u64,
    /// `None` if its client did not live to say.
    won: Option<bool>,
}

pub struct Audit {
    view: View,
    queue: VecDeque<Expected>,
    round: Vec<(Expected, Claim)>,
    /// Each read that is unanswered, with its shard and when to send it.
    reads: Map<u64, (usize, Vec<Lookup>, Duration)>,
    next_id: u64,
    found: Map<Key, Record>,
    checked: u64,
    orphans_won: u64,
}

impl Audit {
    pub fn new(plan: &Plan) -> Self {
        let (queue, round, reads, found) = Default::default();
        Self { view: plan.genesis(), queue, round, reads, next_id: FIRST_READ_ID, found, checked: 0, orphans_won: 0 }
    }

    pub fn expect(&mut self, traffic: Traffic, number: u64, won: Option<bool>) {
        self.queue.push_back(Expected { traffic, number, won });
    }

    fn ask(&mut self, shard: usize, lookups: Vec<Lookup>) {
        if !lookups.is_empty() {
            self.next_id += 1;
            self.reads.insert(self.next_id, (shard, lookups, Duration::ZERO));
        }
    }

    pub fn handle(&mut self, reply: ReadReply) {
        let Some((shard, lookups, _)) = self.reads.remove(&reply.id) else { return };
        let mut again = Vec::new();
        for (lookup, answer) in lookups.into_iter().zip(reply.answers) {
            match answer {
                Answer::Found(record) => _ = self.found.insert(lookup.key, *record),
                Answer::Absent => {}
                _ => again.push(lookup),
            }
        }
        self.ask(shard, again);
    }

    fn check(&mut self, Expected { traffic, number, won }: Expected, claim: Claim) {
        let holds = |claim: Claim| claim.into_records().all(|record| self.found.get(&record.key) == Some(&record));
        let (inputs, outputs) = claim.writes.split_at(claim.writes.len() / 2);
        let spender = |index: usize| self.found.get(&inputs[index].key).and_then(|record| record.spend);
        let is_rival = |spend| {
            spend != claim.spend
                && traffic.is_contest(number)
                && traffic.rivals().any(|rival| rival.claim(number).spend == spend)
        };
        let is_whole = holds(claim.clone());
        let is_absent = outputs.iter().all(|output| !self.found.contains_key(&output.key))
            && (1..inputs.len()).all(|index| spender(index) == spender(0))
            && spender(0).map_or(won.is_none(), is_rival);
        let is_right = won.map_or(is_whole || is_absent, |won| if won { is_whole } else { is_absent });
        assert!(is_right, "payment {number} of client {} was told {won:?}, and the stores disagree", traffic.client);
        self.checked += 1;
        self.orphans_won += u64::from(won.is_none() && is_whole);
    }

    /// Returns the result once there is nothing left to check.
    pub fn flush(&mut self, client: &mut impl Client, cx: &mut Context) -> Option<Line> {
        if self.reads.is_empty() {
            std::mem::take(&mut self.round).into_iter().for_each(|(expected, claim)| self.check(expected, claim));
            self.found.clear();
            if self.queue.is_empty() {
                return Some(Line::Audited { checked: self.checked, orphans_won: self.orphans_won });
            }
            let (mut lookups, mut keys) = (vec![Vec::new(); self.view.placement.ranges.len()], 0);
            while let Some(expected) = self.queue.pop_front_if(|_| keys < ROUND_KEYS) {
                let claim = expected.traffic.claim(expected.number);
                keys += claim.writes.len();
                for write in &claim.writes {
                    let lookup = Lookup { key: write.key, scope: Scope::EpochTable(write.epoch_table()) };
                    lookups[self.view.placement.index_of(&write.key)].push(lookup);
                }
                self.round.push((expected, claim));
            }
            lookups.into_iter().enumerate().for_each(|(shard, lookups)| self.ask(shard, lookups));
        }
        for (&id, (shard, lookups, send_at)) in &mut self.reads {
            if cx.now >= *send_at {
                *send_at = cx.now + RESEND_AFTER;
                let read = Read::new(id, self.view.charter.bank, 0, lookups.clone());
                client.read(*shard, read, cx);
            }
        }
        None
    }
}
