//! Look-ups that wait for the disk.
//!
//! The queue is bounded by delay, and served newest first. Signers ask another store when one is slow, and then ask
//! again. A deep first-in, first-out queue would spend the whole disk on answers that nobody is waiting for any more,
//! and the repeats would keep it deep for ever.

use crate::Context;
use crate::job::Work;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::Metrics;
use tallow_runs::{ColdAnswer, ColdRead, Origin};

/// A look-up that has not reached the disk by then is unavailable. It is less than a signer waits.
const QUEUED_MAX: Duration = Duration::from_millis(200);
/// Look-ups made in one job: enough to spread its cost, and few enough to keep many threads busy.
const BATCH: usize = 8;

/// Some of one read's look-ups.
pub(crate) struct Batch {
    pub(crate) ticket: u64,
    queued_at: Duration,
    expires_at: Duration,
    reads: VecDeque<(Origin, ColdRead)>,
    pub(crate) answers: Vec<(usize, ColdAnswer)>,
    /// How many look-ups were not needed, because an input of their spend was found.
    pub(crate) spared: usize,
}

impl Batch {
    /// About how long [`Batch::run`] takes on a solid-state disk.
    pub(crate) fn cost(&self) -> Duration {
        Duration::from_micros(100) * self.reads.len().min(BATCH) as u32
    }

    /// Makes at most [`BATCH`] look-ups. This blocks.
    pub(crate) fn run(&mut self) {
        while let Some((origin, read)) = self.reads.pop_front_if(|_| self.answers.len() < BATCH) {
            let answer = read.run();
            if origin.is_input && answer.is_found() {
                while self.reads.pop_front_if(|(later, _)| later.spend == origin.spend).is_some() {
                    self.spared += 1;
                }
            }
            self.answers.push((origin.index.into(), answer));
        }
    }
}

#[derive(Default)]
pub(crate) struct Cold {
    /// Oldest first.
    queue: VecDeque<Batch>,
    jobs: usize,
    lookups: u64,
    shed: u64,
}

impl Cold {
    /// Queues some look-ups of one read, and returns how many batches they make.
    ///
    /// A spend stays in one batch however large it is, since its first input may settle it.
    pub(crate) fn push(
        &mut self,
        ticket: u64,
        reads: Vec<(Origin, ColdRead)>,
        expires_at: Duration,
        now: Duration,
    ) -> usize {
        self.lookups += reads.len() as u64;
        let mut sizes = Vec::<usize>::new();
        for spend in reads.chunk_by(|a, b| a.0.spend == b.0.spend) {
            match sizes.last_mut().filter(|size| **size + spend.len() <= BATCH) {
                Some(size) => *size += spend.len(),
                None => sizes.push(spend.len()),
            }
        }
        self.enqueue(ticket, reads.into_iter(), &sizes, expires_at, now)
    }

    /// Takes back a batch that has run, and returns how many batches its remaining look-ups make.
    ///
    /// Those are the rest of a large spend that is no retry, so they are spread over the threads.
    pub(crate) fn finish(&mut self, batch: &mut Batch, now: Duration) -> usize {
        self.jobs -= 1;
        let sizes = vec![BATCH; batch.reads.len().div_ceil(BATCH)];
        self.enqueue(batch.ticket, batch.reads.drain(..), &sizes, batch.expires_at, now)
    }

    fn enqueue(
        &mut self,
        ticket: u64,
        mut reads: impl Iterator<Item = (Origin, ColdRead)>,
        sizes: &[usize],
        expires_at: Duration,
        now: Duration,
    ) -> usize {
        self.queue.extend(sizes.iter().map(|size| {
            let reads = reads.by_ref().take(*size).collect();
            Batch { ticket, queued_at: now, expires_at, reads, answers: Vec::new(), spared: 0 }
        }));
        sizes.len()
    }

    /// Gives up a batch that is overdue or unwanted, or the oldest if memory `is_short`. Returns its ticket.
    pub(crate) fn shed(&mut self, is_short: bool, now: Duration) -> Option<u64> {
        let oldest = self.queue.pop_front_if(|batch| is_short || now >= batch.deadline());
        let batch = oldest.or_else(|| self.queue.pop_back_if(|batch| now >= batch.deadline()))?;
        self.shed += batch.reads.len() as u64;
        Some(batch.ticket)
    }

    /// Starts the newest batch if a thread is free, and says whether it did.
    pub(crate) fn spawn(&mut self, jobs_max: usize, cx: &mut Context) -> bool {
        let Some(batch) = self.queue.pop_back_if(|_| self.jobs < jobs_max) else { return false };
        self.jobs += 1;
        cx.spawn(Work::Cold(batch).into());
        true
    }

    /// Since when the oldest batch has been waiting.
    pub(crate) fn oldest(&self) -> Option<Duration> {
        self.queue.front().map(|batch| batch.queued_at)
    }

    /// When the oldest batch will be overdue.
    pub(crate) fn due_at(&self) -> Duration {
        self.queue.front().map_or(Duration::MAX, Batch::deadline)
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        metrics.counter("store_lookups_cold", "Look-ups that needed the disk.", self.lookups);
        metrics.counter("store_lookups_shed", "Look-ups given up because the disk was too busy.", self.shed);
    }
}

impl Batch {
    fn deadline(&self) -> Duration {
        self.expires_at.min(self.queued_at + QUEUED_MAX)
    }
}
