//! Recounting the records as of fixed positions, for audits and for comparing replicas.

mod compare;
mod count;

pub(crate) use compare::Finding;

use crate::replica::Replica;
use crate::{Config, Context};
use count::Count;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::store_admin::{Recount, RecountReply, RecountState};
use tallow_protocol::{Mark, Metrics, NodeId, Peer, Position, SlotSet, Slots};
use tallow_runs::{Cursor, Damage, Tally};

/// How many audits may be unfinished. Each pins the files and the memory of its position.
const AUDITS_MAX: usize = 3;
/// How many finished counts are kept for those who ask later.
const FINISHED_MAX: usize = 8;
/// An unfinished audit that nobody has asked about for this long is dropped.
const FORSAKEN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Recounts {
    counts: BTreeMap<Position, Count>,
    /// Jobs that are out, also for counts that have been dropped.
    jobs: usize,
    /// The slots whose last comparison found a difference.
    differing: SlotSet,
    /// Those whose last recount differed from their summary.
    pub(crate) unexpected: SlotSet,
    compared: u64,
    mismatches: u64,
}

impl Recounts {
    /// Keeps the present state for an audit. Counting starts only when someone asks, as the entry may be an old one.
    pub(crate) fn mark_audit(&mut self, replica: &mut Replica, now: Duration) {
        self.counts.insert(replica.position(), Count::new(replica, Some(now + FORSAKEN)));
        self.keep_latest(AUDITS_MAX, |count| !count.is_finished() && count.expires_at.is_some());
    }

    /// Starts a periodic comparison, unless the last one is still counting.
    pub(crate) fn mark_comparison(&mut self, replica: &mut Replica) {
        if self.counts.values().all(|count| count.is_finished() || count.expires_at.is_some()) {
            self.counts.insert(replica.position(), Count::new(replica, None));
        }
    }

    /// Drops every count, because the store has left the history that they were of.
    pub(crate) fn forget(&mut self) {
        self.counts.clear();
    }

    fn keep_latest(&mut self, limit: usize, among: impl Fn(&Count) -> bool) {
        let oldest_unwanted = self.counts.iter().rev().filter(|(_, count)| among(count)).nth(limit);
        if let Some((&cut, _)) = oldest_unwanted {
            self.counts.retain(|position, count| *position > cut || !among(count));
        }
    }

    pub(crate) fn handle_query(
        &mut self,
        from: Peer,
        question: Recount,
        config: &Config,
        replica: &Replica,
        cx: &mut Context,
    ) {
        let Recount { generation, position, hash, takes_summaries } = question;
        let is_of = |mark: Mark| mark.generation() == generation && hash.is_none_or(|hash| hash == mark.hash);
        let state = match self.counts.get_mut(&position).filter(|count| is_of(count.mark)) {
            Some(count) if takes_summaries && let Some(summaries) = count.summaries(config.recount_rows_max) => {
                RecountState::Counted(summaries)
            }
            Some(count) => {
                count.wanted = true;
                count.expires_at = count.expires_at.map(|_| cx.now + FORSAKEN);
                count.state()
            }
            None if replica.position() < position => RecountState::Behind(replica.position()),
            None => RecountState::Missed,
        };
        cx.reply(from, RecountReply { position, state });
    }

    pub(crate) fn handle_reply(&mut self, from: NodeId, reply: RecountReply, now: Duration) {
        if let Some(comparison) = self.counts.get_mut(&reply.position).and_then(|count| count.comparison.as_mut()) {
            comparison.handle(from, reply.state, now);
        }
    }

    pub(crate) fn finish(
        &mut self,
        position: Position,
        slots: Slots,
        result: Result<(Tally, Option<Cursor>), Damage>,
        replica: &mut Replica,
    ) {
        self.jobs -= 1;
        let chunk = result.inspect_err(|damage| replica.engine.report_damage(*damage));
        let Some(count) = self.counts.get_mut(&position) else { return };
        count.add(slots, chunk);
        let Some((tally, was_expected)) = count.counted(slots) else { return };
        replica.summaries().finish(slots, position, tally);
        self.unexpected = self.unexpected.without(&slots.into());
        if !was_expected {
            tracing::error!(%slots, position, "the records of a range do not add up to its summary");
            self.mismatches += 1;
            self.unexpected = self.unexpected.union(&slots.into());
        }
    }

    /// Returns the ranges for which a comparison has just found this store in the wrong.
    pub(crate) fn flush(
        &mut self,
        chunk_bytes: usize,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> Vec<(Slots, Finding)> {
        self.counts.retain(|_, count| count.is_finished() || count.expires_at.is_none_or(|at| cx.now < at));
        self.keep_latest(FINISHED_MAX, Count::is_finished);
        replica.summaries().await_only(|position| self.counts.get(&position).is_some_and(|it| !it.is_finished()));
        let mut findings = Vec::new();
        for (&position, count) in self.counts.iter_mut().rev() {
            count.spawn(chunk_bytes, &mut self.jobs, cx);
            findings.extend(count.compare(position, cx).into_iter().map(|(slots, found)| (position, slots, found)));
        }
        let mut wrong = Vec::new();
        for (position, slots, finding) in findings {
            self.compared += 1;
            if finding == Finding::Same {
                self.differing = self.differing.without(&slots.into());
                continue;
            }
            tracing::error!(%slots, position, ?finding, "the replicas of a range differ");
            self.mismatches += 1;
            self.differing = self.differing.union(&slots.into());
            wrong.extend((finding != Finding::Differs).then_some((slots, finding)));
        }
        wrong
    }

    pub(crate) fn differing(&self) -> &SlotSet {
        &self.differing
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        metrics.counter("store_digests_compared", "Ranges whose digest was compared with a replica's.", self.compared);
        metrics.counter("store_digest_mismatches", "Comparisons that found a difference.", self.mismatches);
    }
}
