//! A further stream, which reads a stretch of the log without moving the store.

use crate::Context;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::feed::{ACKNOWLEDGE_BYTES, Follow, Item, KEEP_ALIVE, Span};
use tallow_protocol::{ChainHash, Fingerprint, Mark, NodeId, SlotSet};

pub(crate) struct Tap {
    source: NodeId,
    stream: u8,
    pub attempt: u64,
    pub slots: SlotSet,
    end: Mark,
    received: Mark,
    /// The last entry that has been taken from it.
    pub taken: Mark,
    items: VecDeque<(ChainHash, Item)>,
    unacknowledged: usize,
    follow_at: Duration,
}

impl Tap {
    pub fn new(source: NodeId, stream: u8, slots: SlotSet, (after, end): (Mark, Mark), cx: &mut Context) -> Self {
        let (attempt, items, follow_at) = (cx.random.u64(..), VecDeque::new(), cx.now);
        Self { source, stream, attempt, slots, end, received: after, taken: after, items, unacknowledged: 0, follow_at }
    }

    pub fn has_asked_for(&self, from: NodeId, span: &Span) -> bool {
        (self.source, self.attempt) == (from, span.attempt)
    }

    pub fn handle(&mut self, span: Span, cx: &mut Context) {
        if (span.after, span.after_hash) == (self.received.position, self.received.hash) {
            self.unacknowledged += span.weight();
            self.received = span.stamp.mark;
            self.items.extend(span.items);
        } else if span.after > self.received.position {
            // A span was lost on the way.
            (self.attempt, self.follow_at, self.received) = (cx.random.u64(..), cx.now, self.taken);
            self.items.clear();
        }
    }

    /// The next entry, if it has come and is not past the end.
    pub fn next(&mut self) -> Option<Item> {
        let (hash, item) = self.items.pop_front_if(|_| self.taken.position < self.end.position)?;
        self.taken = self.taken.next(item.opens(), hash);
        Some(item)
    }

    pub fn has_next(&self) -> bool {
        !self.items.is_empty() && self.taken.position < self.end.position
    }

    pub fn is_done(&self) -> bool {
        self.taken == self.end
    }

    /// Only what is taken is acknowledged, so the source's window bounds what waits here.
    pub fn follow(&mut self, bank: Fingerprint, cx: &mut Context) {
        if cx.now >= self.follow_at || self.items.is_empty() && self.unacknowledged >= ACKNOWLEDGE_BYTES {
            (self.follow_at, self.unacknowledged) = (cx.now + KEEP_ALIVE, 0);
            let (stream, attempt, slots) = (self.stream, self.attempt, self.slots.clone());
            let (after, seen, sealed) = (self.taken, self.end, Default::default());
            cx.send(
                self.source,
                Follow { bank, stream, attempt, slots, after, seen, sealed, has_pooled: false, wants_books: false },
            );
        }
    }
}
