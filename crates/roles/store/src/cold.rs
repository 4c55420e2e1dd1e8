//! Look-ups that wait for the disk.
//!
//! Putting a thread to sleep and waking it costs twice as much as the read for which it waits. So one job takes the look-ups
//! of several reads, asks the disk for all of their blocks, and only then waits for the first.

use crate::Context;
use crate::job::Work;
use crate::priority::PriorityQueue;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::{Class, Metrics};
use tallow_runs::{ColdAnswer, ColdRead, ColdReader, Origin};

/// Look-ups that are queued, expire and are answered together.
const BATCH: usize = 8;
/// A job takes batches until it has this many look-ups.
const JOB_LOOKUPS: usize = 16;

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

/// The batches of one job.
pub(crate) struct Batches(pub(crate) Vec<Batch>);

impl Batches {
    fn lookups(&self) -> usize {
        self.0.iter().map(|batch| batch.reads.len().min(BATCH)).sum()
    }

    /// About how long [`Batches::run`] takes on a solid-state disk that overlaps none of the reads.
    pub(crate) fn cost(&self) -> Duration {
        Duration::from_micros(100) * self.lookups() as u32
    }

    /// This blocks.
    pub(crate) fn run(&mut self) {
        if self.lookups() > 1 {
            self.0.iter().for_each(Batch::start);
        }
        let mut reader = ColdReader::default();
        // The disk finishes the last batch last, so the others are then ready.
        self.0.iter_mut().rev().for_each(|batch| batch.run(&mut reader));
    }
}

impl Batch {
    /// Starts the first read of each spend. A retry needs no other.
    fn start(&self) {
        let mut spend = None;
        for (origin, read) in self.reads.iter().take(BATCH) {
            if spend.replace(origin.spend) != Some(origin.spend) {
                read.start();
            }
        }
    }

    /// Makes at most [`BATCH`] look-ups.
    fn run(&mut self, reader: &mut ColdReader) {
        let mut spend = None;
        while let Some((origin, read)) = self.reads.pop_front_if(|_| self.answers.len() < BATCH) {
            let answer = reader.run(read);
            if origin.is_input && answer.is_found() {
                while self.reads.pop_front_if(|(later, _)| later.spend == origin.spend).is_some() {
                    self.spared += 1;
                }
            } else if spend.replace(origin.spend) != Some(origin.spend) {
                let rest = self.reads.iter().take(BATCH - 1 - self.answers.len());
                rest.take_while(|(later, _)| later.spend == origin.spend).for_each(|(_, read)| read.start());
            }
            self.answers.push((origin.index.into(), answer));
        }
    }
}

#[derive(Default)]
pub(crate) struct Cold {
    queue: PriorityQueue<Batch>,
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
        class: Class,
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
        self.enqueue(ticket, class, reads.into_iter(), &sizes, expires_at, now)
    }

    pub(crate) fn finish_job(&mut self) {
        self.jobs -= 1;
    }

    /// Takes back a batch that has run, and returns how many batches its remaining look-ups make.
    ///
    /// Those are the rest of a large spend that is no retry, so they are spread over the threads.
    pub(crate) fn finish(&mut self, batch: &mut Batch, class: Class, now: Duration) -> usize {
        let sizes = vec![BATCH; batch.reads.len().div_ceil(BATCH)];
        self.enqueue(batch.ticket, class, batch.reads.drain(..), &sizes, batch.expires_at, now)
    }

    fn enqueue(
        &mut self,
        ticket: u64,
        class: Class,
        mut reads: impl Iterator<Item = (Origin, ColdRead)>,
        sizes: &[usize],
        expires_at: Duration,
        now: Duration,
    ) -> usize {
        for &size in sizes {
            let reads = reads.by_ref().take(size).collect();
            let batch = Batch { ticket, queued_at: now, expires_at, reads, answers: Vec::new(), spared: 0 };
            self.queue.push(class, size.min(BATCH), batch);
        }
        sizes.len()
    }

    /// Starts jobs while threads are free. Gives up the batches that have expired, and returns their tickets.
    pub(crate) fn spawn(&mut self, jobs_max: usize, cx: &mut Context) -> Vec<u64> {
        let mut expired = Vec::new();
        while self.jobs < jobs_max {
            let mut job = Batches(Vec::new());
            while let Some(batch) = self.queue.pop(|_| job.lookups() < JOB_LOOKUPS) {
                if cx.now >= batch.expires_at { expired.push(self.give_up(&batch)) } else { job.0.push(batch) }
            }
            if job.0.is_empty() {
                break;
            }
            self.jobs += 1;
            cx.spawn(Work::Cold(job).into());
        }
        expired
    }

    /// Gives up a batch to free memory, and returns its ticket. Payments are the last to go.
    pub(crate) fn shed(&mut self) -> Option<u64> {
        self.queue.pop_last().map(|batch| self.give_up(&batch))
    }

    fn give_up(&mut self, batch: &Batch) -> u64 {
        self.shed += batch.reads.len() as u64;
        batch.ticket
    }

    /// Since when the oldest batch of a class has been waiting.
    pub(crate) fn oldest(&self, class: Class) -> Option<Duration> {
        self.queue.front(class).map(|batch| batch.queued_at)
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        metrics.counter("store_lookups_cold", "Look-ups that needed the disk.", self.lookups);
        metrics.counter("store_lookups_shed", "Look-ups given up because the disk was too busy.", self.shed);
    }
}
