//! Answering signers.
//!
//! Each turn applies the log first, and then takes on a bounded number of look-ups. The store's own thread tries a
//! whole read in the memtables at once, which fixes its position. Filters and cached blocks follow in pieces on any
//! thread, with the files as they were, and other blocks go to the disk's threads. At each of those steps payments go
//! first, and what has expired is dropped. Each reply says how long the queue is, and signers hold back by that.

use crate::cold::{Batches, Cold};
use crate::job::Work;
use crate::pace::Pace;
use crate::priority::PriorityQueue;
use crate::queue::{Queue, Queued};
use crate::replica::Replica;
use crate::replies::{Held, Replies};
use crate::{Config, Context};
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::message::read::{Answer, Read, ReadReply};
use tallow_protocol::{Class, Metrics, Peer};
use tallow_runs::{Findings, Search};

/// How many pieces' worth of look-ups end a turn, so that the log has its turn again.
const TURN_PIECES: usize = 8;
/// How many of those it searches on its own thread. A hand-over would cost a quiet bank more than it saves.
const INLINE_PIECES: usize = 2;
/// A block costs about as much as the filters of this many look-ups.
const BLOCK_WEIGHT: usize = 16;
/// Jobs for each computing thread, so that it has more to do while the store takes in its last.
const JOBS_PER_THREAD: usize = 3;

/// Some of one read's look-ups.
pub(crate) struct Piece {
    ticket: u64,
    pub(crate) lookups: usize,
    /// When its read began to wait for a turn.
    since: Duration,
    expires_at: Duration,
    pub(crate) search: Search,
}

/// What one turn has taken on so far.
#[derive(Default)]
struct Turn {
    lookups: usize,
    blocks: u64,
}

#[derive(Default)]
pub(crate) struct Reads {
    queue: Queue,
    serving: Serving,
    timed_out: bool,
}

/// The reads that have had a turn.
#[derive(Default)]
struct Serving {
    replies: Replies,
    /// Pieces that wait for a thread.
    pieces: PriorityQueue<Piece>,
    jobs: usize,
    cold: Cold,
    pace: Pace,
    /// For each class, how long its oldest look-up had waited at the end of the last turn.
    delays: [Duration; Class::ALL.len()],
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    reads: u64,
    late: u64,
    dropped: u64,
    lookups: u64,
    unavailable: u64,
    spared: u64,
    jobs: u64,
}

impl Reads {
    /// Queues a read until the end of the turn, so that it sees the entries that arrived with it.
    pub(crate) fn handle(&mut self, from: Peer, read: Read, replica: &Replica, cx: &mut Context) {
        // Keys hashed under another secret would all be absent.
        if read.bank != replica.view().charter.bank || !read.is_well_formed() {
            let reply = blank_reply(&read, read.lookups.len(), replica);
            return self.serving.send(from, read.class, reply, 0, replica, cx);
        }
        if let Err(queued) = self.queue.push(from, read, cx.now) {
            self.serving.drop_read(&queued, replica, cx);
        }
    }

    /// Takes on a turn's worth of reads, and returns when it next has something to do.
    ///
    /// `applied` is how many records the store has ever taken from the log.
    pub(crate) fn flush(&mut self, config: &Config, applied: u64, replica: &mut Replica, cx: &mut Context) -> Duration {
        let Self { queue, serving, timed_out } = self;
        let now = cx.now;
        let (empty, late) = queue.release(replica.position(), now);
        for Queued { from, read, .. } in empty {
            serving.send(from, read.class, blank_reply(&read, 0, replica), 0, replica, cx);
        }
        *timed_out |= late > 0;
        serving.counts.late += late;

        serving.pace.update(replica.engine.room(), applied, now);
        let mut turn = Turn::default();
        let serve_at = loop {
            // Small reads share a job.
            serving.spawn(config.piece_lookups, config, replica, cx);
            let opens_at = serving.pace.opens_at();
            if opens_at > now || turn.lookups >= TURN_PIECES * config.piece_lookups {
                break opens_at.max(now);
            }
            // A read's position is fixed when it is served, so it waits here until the threads are nearly ready for it.
            let Some(queued) = queue.pop(|class| serving.pieces.work(class) < config.piece_lookups) else {
                break Duration::MAX;
            };
            serving.serve(&queued, &mut turn, config, replica, cx);
        };
        serving.spawn(1, config, replica, cx);
        serving.tend_cold(config.cold_jobs, replica, cx);
        serving.delays = Class::ALL.map(|class| {
            let piece = serving.pieces.front(class).map(|piece| piece.since);
            now - [queue.oldest(class), piece, serving.cold.oldest(class)]
                .into_iter()
                .flatten()
                .fold(now, Duration::min)
        });
        serve_at.min(queue.due_at())
    }

    /// Whether a read has waited in vain since the last call.
    pub(crate) fn take_timed_out(&mut self) -> bool {
        std::mem::take(&mut self.timed_out)
    }

    pub(crate) fn finish_pieces(&mut self, pieces: Vec<Piece>, replica: &mut Replica, cx: &mut Context) {
        self.serving.jobs -= 1;
        pieces.into_iter().for_each(|piece| self.serving.finish_piece(piece, replica, cx));
    }

    pub(crate) fn finish_batches(&mut self, Batches(batches): Batches, replica: &mut Replica, cx: &mut Context) {
        self.serving.cold.finish_job();
        for mut batch in batches {
            let Serving { replies, cold, .. } = &mut self.serving;
            let held = replies.get(batch.ticket);
            held.parts += cold.finish(&mut batch, held.class, cx.now);
            held.spared += batch.spared;
            let answers = batch.answers.into_iter().map(|(index, answer)| (index, replica.engine.finish_read(answer)));
            replies.fill(batch.ticket, answers);
            self.serving.release(batch.ticket, replica, cx);
        }
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        let Serving { replies, cold, pace, delays, counts, .. } = &self.serving;
        let Counts { reads, late, dropped, lookups, unavailable, spared, jobs } = *counts;
        metrics.counter("store_reads", "Batches of look-ups answered.", reads);
        metrics.counter("store_reads_late", "Reads that waited in vain for a log position.", late);
        metrics.counter("store_reads_dropped", "Reads that expired, or found the queue full.", dropped);
        metrics.counter("store_lookups", "Keys in the reads that were answered.", lookups);
        metrics.counter("store_lookups_unavailable", "Look-ups that the store could not answer.", unavailable);
        metrics.counter("store_lookups_spared", "Look-ups not needed, as an input settled their spend.", spared);
        metrics.counter("store_search_jobs", "Times that look-ups were handed to computing threads.", jobs);
        metrics.gauge("store_lookups_queued", "Look-ups waiting for their turn.", self.queue.weight() as f64);
        metrics.gauge(
            "store_lookups_held",
            "Look-ups whose reply is waiting for other threads.",
            replies.answers() as f64,
        );
        let delay = delays[Class::Payment as usize].as_secs_f64();
        metrics.gauge("store_queue_delay_seconds", "How long the oldest look-up of a payment has waited.", delay);
        metrics.gauge("store_paced", "Whether look-ups wait for flushes or merges.", f64::from(pace.is_binding()));
        cold.report(metrics);
    }
}

impl Serving {
    fn serve(&mut self, queued: &Queued, turn: &mut Turn, config: &Config, replica: &mut Replica, cx: &mut Context) {
        let &Queued { ref read, expires_at, since, .. } = queued;
        if cx.now >= expires_at {
            return self.drop_read(queued, replica, cx);
        }
        let ranges = split(read, config.piece_lookups);
        let reply = blank_reply(read, read.lookups.len(), replica);
        let ticket = self.replies.hold(queued, reply, ranges.clone().count());
        self.pace.note_served(cx.now);
        for range in ranges {
            let (lookups, search) = (range.len(), replica.search(read, range));
            let mut piece = Piece { ticket, lookups, since, expires_at, search };
            if turn.lookups < INLINE_PIECES * config.piece_lookups {
                let blocks_max = config.piece_lookups.div_ceil(BLOCK_WEIGHT) as u64;
                turn.blocks += piece.search.run(blocks_max.saturating_sub(turn.blocks));
            }
            turn.lookups += lookups;
            if piece.search.is_done() {
                self.finish_piece(piece, replica, cx);
            } else {
                self.pieces.push(read.class, lookups, piece);
            }
        }
    }

    /// Starts jobs while there are threads for them, and at least `lookups_min` look-ups waiting.
    fn spawn(&mut self, lookups_min: usize, config: &Config, replica: &mut Replica, cx: &mut Context) {
        while self.jobs < JOBS_PER_THREAD * config.threads && self.pieces.total_work() >= lookups_min {
            let (mut job, mut lookups) = (Vec::new(), 0);
            while let Some(piece) = self.pieces.pop(|_| lookups < config.piece_lookups) {
                if cx.now >= piece.expires_at {
                    self.finish_piece(piece, replica, cx);
                } else {
                    lookups += piece.lookups;
                    job.push(piece);
                }
            }
            if !job.is_empty() {
                self.jobs += 1;
                self.counts.jobs += 1;
                cx.spawn(Work::Search(job).into());
            }
        }
    }

    fn finish_piece(&mut self, Piece { ticket, search, .. }: Piece, replica: &mut Replica, cx: &mut Context) {
        let Findings { start, answers, cold, spared } = replica.engine.finish_search(search);
        let held = self.replies.get(ticket);
        if held.class == Class::Payment {
            self.pace.admit(answers.iter().filter(|answer| matches!(answer, Answer::Absent)).count());
        }
        held.parts += self.cold.push(ticket, held.class, cold, held.expires_at, cx.now);
        held.spared += spared;
        self.replies.fill(ticket, (start..).zip(answers));
        self.release(ticket, replica, cx);
    }

    fn tend_cold(&mut self, jobs_max: usize, replica: &Replica, cx: &mut Context) {
        self.cold.spawn(jobs_max, cx).into_iter().for_each(|ticket| self.release(ticket, replica, cx));
        while self.replies.is_overfull()
            && let Some(ticket) = self.cold.shed()
        {
            self.release(ticket, replica, cx);
        }
    }

    /// Gives a read up. A reply still goes out, to free its place in the signer's window.
    fn drop_read(&mut self, queued: &Queued, replica: &Replica, cx: &mut Context) {
        self.counts.dropped += 1;
        self.send(queued.from, queued.read.class, blank_reply(&queued.read, 0, replica), 0, replica, cx);
    }

    fn release(&mut self, ticket: u64, replica: &Replica, cx: &mut Context) {
        if let Some(Held { to, class, mut reply, spared, arrived_at, .. }) = self.replies.release(ticket) {
            reply.held = (cx.now - arrived_at).into();
            self.send(to, class, reply, spared, replica, cx);
        }
    }

    fn send(
        &mut self,
        to: Peer,
        class: Class,
        mut reply: ReadReply,
        spared: usize,
        replica: &Replica,
        cx: &mut Context,
    ) {
        // A recovery may have taken the store back since, and positions of two generations cannot be compared.
        if replica.generation() == reply.mark.generation() {
            reply.position_after = replica.position();
        }
        reply.queue_delay_micros = self.delays[class as usize].as_micros().try_into().unwrap_or(u32::MAX);
        let unavailable = reply.answers.iter().filter(|answer| matches!(answer, Answer::Unavailable)).count();
        self.counts.reads += 1;
        self.counts.lookups += reply.answers.len() as u64;
        self.counts.unavailable += (unavailable - spared) as u64;
        self.counts.spared += spared as u64;
        cx.reply(to, reply);
    }
}

/// Cuts a read into stretches of about `lookups` each, without cutting a spend in two.
fn split(read: &Read, lookups: usize) -> impl Iterator<Item = Range<usize>> + Clone {
    let after = move |before: &Range<usize>| {
        let end = read.lookups.len().min(before.end + lookups);
        let last_spend = read.spends[..read.spends.partition_point(|spend| spend.all().start < end)].last();
        (before.end < end).then(|| before.end..last_spend.map_or(end, |spend| spend.all().end.max(end)))
    };
    std::iter::successors(after(&(0..0)), after)
}

/// A reply as of now, with so many answers that are all unavailable.
fn blank_reply(read: &Read, answers: usize, replica: &Replica) -> ReadReply {
    let mark = replica.head();
    ReadReply {
        id: read.id,
        mark,
        position_after: mark.position,
        queue_delay_micros: 0,
        held: Default::default(),
        answers: vec![Answer::Unavailable; answers],
    }
}
