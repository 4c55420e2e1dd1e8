//! Reads that wait: for a position of the log, and then for their turn.

use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::read::Read;
use tallow_protocol::{Peer, Position};

/// How long a read waits for its position. The position may have been lost with a leader, and never come.
const POSITION_WAIT: Duration = Duration::from_millis(40);
/// No read waits longer than this, however patient its signer. By then the signer has asked another store.
const PATIENCE_MAX: Duration = Duration::from_secs(1);
/// How many look-ups may wait. Signers that keep to their credit stay far below it.
const LOOKUPS_MAX: usize = 1 << 18;
/// A read takes about as much memory as this many look-ups, apart from its own.
const READ_WEIGHT: usize = 8;
/// The whole queue is searched for expired reads no more often than this.
const SWEEP_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Queued {
    pub(crate) from: Peer,
    pub(crate) read: Read,
    pub(crate) expires_at: Duration,
    /// When it began to wait for what it is now waiting for.
    pub(crate) since: Duration,
}

impl Queued {
    fn weight(&self) -> usize {
        READ_WEIGHT + self.read.lookups.len()
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    /// Reads that wait for a position, oldest first.
    early: VecDeque<Queued>,
    /// Reads that wait to be served, oldest first.
    ready: VecDeque<Queued>,
    weight: usize,
    /// No read expires before this.
    expiry: Duration,
    swept_at: Duration,
}

impl Queue {
    /// Queues a read. If that overfills the queue, it returns the oldest reads.
    pub(crate) fn push(&mut self, from: Peer, read: Read, now: Duration) -> Vec<Queued> {
        let queued = Queued { from, expires_at: now + read.patience().min(PATIENCE_MAX), read, since: now };
        self.weight += queued.weight();
        self.expiry = self.expiry.min(queued.expires_at);
        self.early.push_back(queued);
        let mut dropped = Vec::new();
        while self.weight > LOOKUPS_MAX
            && let Some(oldest) = self.ready.pop_front().or_else(|| self.early.pop_front())
        {
            self.weight -= oldest.weight();
            dropped.push(oldest);
        }
        dropped
    }

    /// Lets on the reads that have their position, or have waited long enough for it.
    ///
    /// Returns those without look-ups, which need no turn, and how many waited in vain.
    pub(crate) fn release(&mut self, position: Position, now: Duration) -> (Vec<Queued>, u64) {
        let (mut empty, mut late) = (Vec::new(), 0);
        for _ in 0..self.early.len() {
            let Some(queued) = self.early.pop_front() else { break };
            let is_early = position < queued.read.position_min;
            if is_early && now < queued.since + POSITION_WAIT {
                self.early.push_back(queued);
                continue;
            }
            late += u64::from(is_early);
            if queued.read.lookups.is_empty() {
                self.weight -= queued.weight();
                empty.push(queued);
            } else {
                self.ready.push_back(Queued { since: now, ..queued });
            }
        }
        (empty, late)
    }

    /// Takes out the reads that nobody is waiting for any more, so that their credit goes back.
    pub(crate) fn sweep(&mut self, now: Duration) -> Vec<Queued> {
        let mut expired = Vec::new();
        if now >= self.sweep_at() {
            for queue in [&mut self.early, &mut self.ready] {
                let (gone, kept): (VecDeque<_>, _) = queue.drain(..).partition(|queued| now >= queued.expires_at);
                *queue = kept;
                expired.extend(gone);
            }
            self.weight -= expired.iter().map(Queued::weight).sum::<usize>();
            let expiries = self.early.iter().chain(&self.ready).map(|queued| queued.expires_at);
            (self.expiry, self.swept_at) = (expiries.min().unwrap_or(Duration::MAX), now);
        }
        expired
    }

    /// Takes out the next read to serve.
    ///
    /// That is the oldest, unless overload has already cost it half its patience. Going on in order would then give
    /// every answer just as its signer gives up, so the newest goes first.
    pub(crate) fn pop(&mut self, is_overloaded: bool, now: Duration) -> Option<Queued> {
        let oldest = self.ready.front()?;
        let is_hopeless = is_overloaded && now - oldest.since > oldest.expires_at.saturating_sub(now);
        let queued = if is_hopeless { self.ready.pop_back() } else { self.ready.pop_front() }?;
        self.weight -= queued.weight();
        Some(queued)
    }

    /// Since when the oldest read has been waiting for its turn.
    pub(crate) fn oldest(&self) -> Option<Duration> {
        self.ready.front().map(|queued| queued.since)
    }

    /// When a read may next expire, or give up on its position.
    pub(crate) fn due_at(&self) -> Duration {
        self.early.front().map_or(Duration::MAX, |queued| queued.since + POSITION_WAIT).min(self.sweep_at())
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    fn sweep_at(&self) -> Duration {
        if self.weight == 0 { Duration::MAX } else { self.expiry.max(self.swept_at + SWEEP_INTERVAL) }
    }
}
