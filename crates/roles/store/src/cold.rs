//! Look-ups that wait for the disk.

use crate::Context;
use crate::job::Work;
use crate::priority::PriorityQueue;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::{Class, Metrics};
use tallow_runs::{ColdAnswer, ColdRead, Origin};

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

    /// Takes back a batch that has run, and returns how many batches its remaining look-ups make.
    ///
    /// Those are the rest of a large spend that is no retry, so they are spread over the threads.
    pub(crate) fn finish(&mut self, batch: &mut Batch, class: Class, now: Duration) -> usize {
        self.jobs -= 1;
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

    /// Starts batches while threads are free, until it has to give one up. It then returns that batch's ticket.
    ///
    /// A batch is given up if it has expired, or if memory `is_short`, in which case payments are the last to go.
    pub(crate) fn spawn_or_shed(&mut self, jobs_max: usize, is_short: bool, cx: &mut Context) -> Option<u64> {
        let unwanted = loop {
            match self.queue.pop(|_| self.jobs < jobs_max) {
                Some(batch) if cx.now >= batch.expires_at => break batch,
                Some(batch) => {
                    self.jobs += 1;
                    cx.spawn(Work::Cold(batch).into());
                }
                None if is_short => break self.queue.pop_last()?,
                None => return None,
            }
        };
        self.shed += unwanted.reads.len() as u64;
        Some(unwanted.ticket)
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
