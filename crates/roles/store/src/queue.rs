//! Reads that wait: for a position of the log, and then for their turn.

use crate::priority::PriorityQueue;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::read::{POSITION_WAIT, Read};
use tallow_protocol::{Class, Peer, Position};

/// No read waits longer than this, however patient its signer. By then the signer has asked another store.
const PATIENCE_MAX: Duration = Duration::from_secs(1);
/// How many look-ups may wait. This bounds memory; signers that keep to their windows stay far below it.
const LOOKUPS_MAX: usize = 1 << 18;
/// A read takes about as much memory as this many look-ups, apart from its own.
const READ_WEIGHT: usize = 8;

pub(crate) struct Queued {
    pub(crate) from: Peer,
    pub(crate) read: Read,
    pub(crate) arrived_at: Duration,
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
    /// Reads that wait to be served.
    ready: PriorityQueue<Queued>,
    weight: usize,
}

impl Queue {
    /// Queues a read, or gives it back if the queue is full.
    pub(crate) fn push(&mut self, from: Peer, read: Read, now: Duration) -> Result<(), Box<Queued>> {
        let queued =
            Queued { from, arrived_at: now, expires_at: now + read.patience().min(PATIENCE_MAX), read, since: now };
        if self.weight + queued.weight() > LOOKUPS_MAX {
            return Err(Box::new(queued));
        }
        self.weight += queued.weight();
        self.early.push_back(queued);
        Ok(())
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
                self.ready.push(queued.read.class, queued.read.lookups.len(), Queued { since: now, ..queued });
            }
        }
        (empty, late)
    }

    /// Takes out the next read to serve, among the classes that `may_go`.
    pub(crate) fn pop(&mut self, may_go: impl Fn(Class) -> bool) -> Option<Queued> {
        self.ready.pop(may_go).inspect(|queued| self.weight -= queued.weight())
    }

    /// Since when the oldest read of a class has been waiting for its turn.
    pub(crate) fn oldest(&self, class: Class) -> Option<Duration> {
        self.ready.front(class).map(|queued| queued.since)
    }

    /// When a read will next give up on its position.
    pub(crate) fn due_at(&self) -> Duration {
        self.early.front().map_or(Duration::MAX, |queued| queued.since + POSITION_WAIT)
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight
    }
}
