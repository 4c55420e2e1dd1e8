//! Answering signers.
//!
//! Each turn applies the log first, and then takes on a bounded number of look-ups, in pieces. The store's own thread
//! tries a piece in the memtables. Filters and cached blocks follow on any thread, with the files as they were, and
//! other blocks go to the disk's threads.
//!
//! A reply's mark is taken before its first piece. Later pieces see later positions, which is as good: records are
//! never unwritten within a generation, so a key that is absent later was absent at the mark.

use crate::cold::{Batch, Cold};
use crate::credit::Credit;
use crate::job::Work;
use crate::pace::Pace;
use crate::queue::{Queue, Queued};
use crate::replica::Replica;
use crate::replies::{Held, Replies};
use crate::{Config, Context};
use std::time::Duration;
use tallow_protocol::message::read::{Answer, Read, ReadReply, Scope};
use tallow_protocol::{Metrics, Peer};
use tallow_runs::{Findings, Search};

/// How many pieces' worth of look-ups one turn takes on, before the log has its turn again.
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
    /// Whether it has look-ups in single shelves, as payments make.
    may_write: bool,
    pub(crate) search: Search,
}

/// What one turn has taken on so far.
#[derive(Default)]
struct Turn {
    lookups: usize,
    blocks: u64,
    /// The next job. Small reads share one.
    pieces: Vec<Piece>,
    piece_lookups: usize,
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
    jobs: usize,
    cold: Cold,
    credit: Credit,
    pace: Pace,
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
            return self.serving.send(from, blank_reply(&read, read.lookups.len(), replica), 0, replica, cx);
        }
        for queued in self.queue.push(from, read, cx.now) {
            self.serving.drop_read(&queued, replica, cx);
        }
    }

    /// Takes on a turn's worth of reads, and returns when it next has something to do.
    ///
    /// `applied` is how many records the store has ever taken from the log.
    pub(crate) fn flush(&mut self, config: &Config, applied: u64, replica: &mut Replica, cx: &mut Context) -> Duration {
        let Self { queue, serving, timed_out } = self;
        let now = cx.now;
        queue.sweep(now).iter().for_each(|queued| serving.drop_read(queued, replica, cx));
        let (empty, late) = queue.release(replica.position(), now);
        for Queued { from, read, .. } in empty {
            serving.send(from, blank_reply(&read, 0, replica), 0, replica, cx);
        }
        *timed_out |= late > 0;
        serving.counts.late += late;

        serving.pace.update(replica.engine.room(), applied, now);
        let mut turn = Turn::default();
        let serve_at = loop {
            if queue.oldest().is_none() || serving.jobs >= JOBS_PER_THREAD * config.threads {
                break Duration::MAX;
            }
            let opens_at = serving.pace.opens_at();
            if opens_at > now || turn.lookups >= TURN_PIECES * config.piece_lookups {
                break opens_at.max(now);
            }
            let is_overloaded = serving.credit.is_overloaded();
            queue.serve_next(is_overloaded, now, |queued| serving.serve(queued, &mut turn, config, replica, cx));
        };
        serving.spawn(&mut turn, cx);
        serving.tend_cold(config.cold_jobs, replica, cx);
        serving.credit.observe(queue.oldest().into_iter().chain(serving.cold.oldest()).min(), now);
        serve_at.min(queue.due_at()).min(serving.cold.due_at())
    }

    /// Whether a read has waited in vain since the last call.
    pub(crate) fn take_timed_out(&mut self) -> bool {
        std::mem::take(&mut self.timed_out)
    }

    pub(crate) fn finish_pieces(&mut self, pieces: Vec<Piece>, replica: &mut Replica, cx: &mut Context) {
        self.serving.jobs -= 1;
        pieces.into_iter().for_each(|piece| self.serving.finish_piece(piece, replica, cx));
    }

    pub(crate) fn finish_batch(&mut self, mut batch: Batch, replica: &mut Replica, cx: &mut Context) {
        let Serving { replies, cold, .. } = &mut self.serving;
        let held = replies.get(batch.ticket);
        held.parts += cold.finish(&mut batch, cx.now);
        held.spared += batch.spared;
        let answers = batch.answers.into_iter().map(|(index, answer)| (index, replica.engine.finish_read(answer)));
        replies.fill(batch.ticket, answers);
        self.serving.release(batch.ticket, replica, cx);
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        let Serving { replies, cold, credit, counts, .. } = &self.serving;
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
        metrics.gauge("store_credit", "Look-ups that each signer may have outstanding.", credit.lookups().into());
        let standing = credit.standing().as_secs_f64();
        metrics.gauge("store_queue_delay_seconds", "The least that the oldest look-up has lately waited.", standing);
        cold.report(metrics);
    }
}

impl Serving {
    /// Starts the next piece of a read, and says whether the read can leave the queue.
    fn serve(
        &mut self,
        queued: &mut Queued,
        turn: &mut Turn,
        config: &Config,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> bool {
        let generation = queued.ticket.map(|ticket| self.replies.get(ticket).reply.mark.generation());
        if cx.now >= queued.expires_at || generation.is_some_and(|began_in| began_in != replica.generation()) {
            self.drop_read(queued, replica, cx);
            return true;
        }
        let range = queued.take(config.piece_lookups);
        let Queued { from, read, expires_at, ticket, .. } = queued;
        let hold = || self.replies.hold(*from, blank_reply(read, read.lookups.len(), replica), *expires_at);
        let ticket = *ticket.get_or_insert_with(hold);
        let may_write = read.lookups[range.clone()].iter().any(|lookup| lookup.scope != Scope::AllSerials);
        let mut piece = Piece { ticket, may_write, search: replica.search(read, range.clone()) };
        self.replies.get(ticket).parts += usize::from(!queued.is_taken());
        self.pace.note_served(cx.now);

        if turn.lookups < INLINE_PIECES * config.piece_lookups {
            let blocks_max = config.piece_lookups.div_ceil(BLOCK_WEIGHT) as u64;
            turn.blocks += piece.search.run(blocks_max.saturating_sub(turn.blocks));
        }
        turn.lookups += range.len();
        if piece.search.is_done() {
            self.finish_piece(piece, replica, cx);
        } else {
            turn.pieces.push(piece);
            turn.piece_lookups += range.len();
            if turn.piece_lookups >= config.piece_lookups {
                self.spawn(turn, cx);
            }
        }
        queued.is_taken()
    }

    fn spawn(&mut self, turn: &mut Turn, cx: &mut Context) {
        if std::mem::take(&mut turn.piece_lookups) > 0 {
            self.jobs += 1;
            self.counts.jobs += 1;
            cx.spawn(Work::Search(std::mem::take(&mut turn.pieces)).into());
        }
    }

    fn finish_piece(&mut self, Piece { ticket, may_write, search }: Piece, replica: &mut Replica, cx: &mut Context) {
        let Findings { start, answers, cold, spared } = replica.engine.finish_search(search);
        if may_write {
            self.pace.admit(answers.iter().filter(|answer| matches!(answer, Answer::Absent)).count());
        }
        let held = self.replies.get(ticket);
        held.parts += self.cold.push(ticket, cold, held.expires_at, cx.now);
        held.spared += spared;
        self.replies.fill(ticket, (start..).zip(answers));
        self.release(ticket, replica, cx);
    }

    fn tend_cold(&mut self, jobs_max: usize, replica: &Replica, cx: &mut Context) {
        loop {
            if let Some(ticket) = self.cold.shed(self.replies.is_overfull(), cx.now) {
                self.release(ticket, replica, cx);
            } else if !self.cold.spawn(jobs_max, cx) {
                break;
            }
        }
    }

    /// Gives up what is left of a read. Its reply still goes out, with any answers so far, to return its credit.
    fn drop_read(&mut self, queued: &Queued, replica: &Replica, cx: &mut Context) {
        self.counts.dropped += 1;
        match queued.ticket {
            Some(ticket) => self.release(ticket, replica, cx),
            None => self.send(queued.from, blank_reply(&queued.read, 0, replica), 0, replica, cx),
        }
    }

    fn release(&mut self, ticket: u64, replica: &Replica, cx: &mut Context) {
        if let Some(Held { to, reply, spared, .. }) = self.replies.release(ticket) {
            self.send(to, reply, spared, replica, cx);
        }
    }

    fn send(&mut self, to: Peer, mut reply: ReadReply, spared: usize, replica: &Replica, cx: &mut Context) {
        reply.position_after = replica.position();
        reply.credit = self.credit.lookups();
        let unavailable = reply.answers.iter().filter(|answer| matches!(answer, Answer::Unavailable)).count();
        self.counts.reads += 1;
        self.counts.lookups += reply.answers.len() as u64;
        self.counts.unavailable += (unavailable - spared) as u64;
        self.counts.spared += spared as u64;
        cx.reply(to, reply);
    }
}

/// A reply as of now, with so many answers that are all unavailable.
fn blank_reply(read: &Read, answers: usize, replica: &Replica) -> ReadReply {
    let mark = replica.head();
    ReadReply {
        id: read.id,
        mark,
        position_after: mark.position,
        credit: 0,
        answers: vec![Answer::Unavailable; answers],
    }
}
