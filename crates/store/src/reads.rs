//! Answering signers.
//!
//! A read is looked up in memory within one turn, so no entry is applied between taking its position and its
//! look-ups. Those that need the disk go to other threads with the files as they were, and hold up only their read.

use crate::Context;
use crate::cold::Cold;
use crate::replica::Replica;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::BYTES_MAX;
use tallow_protocol::message::read::{Answer, CREDIT_MAX, Read, ReadReply};
use tallow_protocol::{Metrics, Peer};
use tallow_runs::{ColdAnswer, Probe};

/// How long a read waits for its position. The position may have been lost with a leader, and never come.
const WAIT: Duration = Duration::from_millis(40);
/// How many look-ups may wait, counting each read as one more. Past that, reads are answered without waiting.
const WAITING_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Reads {
    /// In order of arrival, with their deadlines.
    waiting: VecDeque<(Peer, Read, Duration)>,
    waiting_size: usize,
    cold: Cold,
    timed_out: bool,
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    reads: u64,
    lookups: u64,
    unavailable: u64,
    late: u64,
}

impl Reads {
    /// Queues a read until the end of the turn, so that it sees the entries that arrived with it.
    pub(crate) fn handle(&mut self, from: Peer, read: Read, replica: &mut Replica, cx: &mut Context) {
        if self.waiting_size >= WAITING_MAX {
            return self.answer(from, &read, replica, cx);
        }
        self.waiting_size += 1 + read.lookups.len();
        self.waiting.push_back((from, read, cx.now + WAIT));
    }

    /// Answers the reads that are due, and returns when the next one will be.
    pub(crate) fn flush(&mut self, cold_jobs_max: usize, replica: &mut Replica, cx: &mut Context) -> Duration {
        for _ in 0..self.waiting.len() {
            let Some((from, read, deadline)) = self.waiting.pop_front() else { break };
            let early = replica.position() < read.position_min;
            if early && cx.now < deadline {
                self.waiting.push_back((from, read, deadline));
                continue;
            }
            self.timed_out |= early;
            self.counts.late += u64::from(early);
            self.waiting_size -= 1 + read.lookups.len();
            self.answer(from, &read, replica, cx);
        }
        while let Some((to, reply)) = self.cold.shed(cx.now) {
            self.send(to, reply, replica, cx);
        }
        let cold_at = self.cold.spawn(cold_jobs_max, cx);
        self.waiting.front().map_or(cold_at, |(_, _, deadline)| cold_at.min(*deadline))
    }

    /// Whether a read has waited in vain since the last call.
    pub(crate) fn take_timed_out(&mut self) -> bool {
        std::mem::take(&mut self.timed_out)
    }

    fn answer(&mut self, to: Peer, read: &Read, replica: &mut Replica, cx: &mut Context) {
        let mark = replica.head();
        let mut answers = vec![Answer::Unavailable; read.lookups.len()];
        let mut cold = Vec::new();
        // Keys hashed under another secret would all be absent.
        if read.bank == replica.view().charter.bank && read.is_well_formed() {
            for (index, lookup) in read.lookups.iter().enumerate() {
                match replica.lookup(lookup) {
                    Probe::Ready(answer) => answers[index] = answer,
                    Probe::Cold(work) => cold.push((index, work)),
                }
            }
        }
        let reply = ReadReply { id: read.id, mark, position_after: mark.position, credit: CREDIT_MAX, answers };
        if cold.is_empty() {
            self.send(to, reply, replica, cx);
        } else {
            self.cold.hold(to, reply, cold, cx.now);
        }
    }

    pub(crate) fn finish(
        &mut self,
        ticket: u64,
        found: Vec<(usize, ColdAnswer)>,
        replica: &mut Replica,
        cx: &mut Context,
    ) {
        if let Some((to, reply)) = self.cold.finish(ticket, found, replica) {
            self.send(to, reply, replica, cx);
        }
    }

    fn send(&mut self, to: Peer, mut reply: ReadReply, replica: &Replica, cx: &mut Context) {
        reply.position_after = replica.position();
        // Witnesses could make the reply too long to send. The signer asks again for what is left out.
        let mut witness_bytes = 0;
        for answer in &mut reply.answers {
            if let Answer::Found(record) = answer
                && let Some(witness) = &record.witness
            {
                witness_bytes += witness.len();
                if witness_bytes > BYTES_MAX / 2 {
                    *answer = Answer::Unavailable;
                }
            }
            self.counts.unavailable += u64::from(matches!(answer, Answer::Unavailable));
        }
        self.counts.reads += 1;
        self.counts.lookups += reply.answers.len() as u64;
        cx.reply(to, reply);
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        let Counts { reads, lookups, unavailable, late } = self.counts;
        metrics.counter("store_reads", "Batches of look-ups answered.", reads);
        metrics.counter("store_reads_late", "Reads that waited in vain for a log position.", late);
        metrics.counter("store_lookups", "Keys looked up.", lookups);
        metrics.counter("store_lookups_unavailable", "Look-ups that the store could not answer.", unavailable);
        self.cold.report(metrics);
    }
}
