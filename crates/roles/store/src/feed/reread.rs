//! Filling gaps from the start of the log, when no peer can.
//!
//! A second stream brings the records of those slots again, up to the entry at which the store stood when it began. The
//! usual one brings the rest. Adding a record twice changes nothing, so the store keeps all that it has meanwhile.

use super::tap::Tap;
use crate::Context;
use crate::directory::Directory;
use crate::replica::Replica;
use std::time::Duration;
use tallow_protocol::message::feed::{Item, Span, Trimmed, Unfollow};
use tallow_protocol::{Mark, NodeId, Position, SlotSet};
use tallow_runs::Import;

/// The number of its stream.
pub(crate) const STREAM: u8 = 1;
/// How long peers get to offer the slots, and a sequencer to send the next entry.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Reread {
    pass: Option<Pass>,
    /// When to ask the next sequencer, while some slots are wanted.
    due_at: Option<Duration>,
    passes: usize,
    furthest: Position,
}

struct Pass {
    tap: Tap,
    /// One for each stretch. They say which damage was known at the start, and so is made good.
    imports: Vec<Import>,
    advanced_at: Duration,
}

impl Reread {
    /// How far any pass has got since slots were last wanted.
    pub(crate) fn furthest(&self) -> Position {
        self.furthest
    }

    pub(crate) fn handle_span(&mut self, from: NodeId, span: Span, cx: &mut Context) {
        match self.pass.as_mut().filter(|pass| pass.tap.has_asked_for(from, &span)) {
            Some(pass) => pass.tap.handle(span, cx),
            None => cx.send(from, Unfollow { attempt: span.attempt }),
        }
    }

    /// Leaves a sequencer whose log does not reach back.
    pub(crate) fn handle_trimmed(&mut self, trimmed: &Trimmed, now: Duration) {
        if self.pass.take_if(|pass| pass.tap.attempt == trimmed.attempt).is_some() {
            self.due_at = Some(now + PATIENCE);
        }
    }

    /// Gives up if some of its slots are not among these, since the usual stream will not supply the rest of them.
    pub(crate) fn keep_within(&mut self, followed: &SlotSet) {
        self.pass.take_if(|pass| !pass.tap.slots.without(followed).is_empty());
    }

    /// `offered` is what peers hold.
    pub(crate) fn flush(&mut self, offered: &SlotSet, replica: &mut Replica, directory: &Directory, cx: &mut Context) {
        let wanted = replica.fillable().without(offered);
        if wanted.is_empty() {
            (self.pass, self.due_at, self.furthest) = (None, None, 0);
        } else if self.pass.is_none() && cx.now >= *self.due_at.get_or_insert(cx.now + PATIENCE) {
            let sequencers: Vec<NodeId> = directory.sequencers().collect();
            self.passes += 1;
            self.pass = Some(Pass::new(sequencers[self.passes % sequencers.len()], wanted, replica, cx));
        }
        let Some(mut pass) = self.pass.take() else { return };
        while !replica.engine.is_backlogged() && !replica.engine.wants_checkpoint() {
            let Some(item) = pass.tap.next() else { break };
            let taken = pass.tap.taken;
            pass.advanced_at = cx.now;
            // Of terms that the outline has forgotten, only the hash of the last entry can tell.
            if replica.history().remembers(taken.position) && !replica.history().covers(&taken) {
                return;
            }
            self.furthest = self.furthest.max(taken.position);
            if let Item::Claims(records, _) = item {
                replica.engine.insert_all(&records, taken.position, |_| {});
            }
        }
        if pass.tap.is_done() {
            tracing::info!(slots = %pass.tap.slots, "no peer holds these slots, so they were read from the log again");
            pass.imports.into_iter().for_each(|import| replica.adopt(import.slots(), import.without_chunks()));
        } else if cx.now < pass.advanced_at + PATIENCE || pass.tap.has_next() {
            pass.tap.follow(replica.view().charter.bank, cx);
            self.pass = Some(pass);
        }
    }
}

impl Pass {
    fn new(source: NodeId, slots: SlotSet, replica: &mut Replica, cx: &mut Context) -> Self {
        let imports = slots.stretches().iter().map(|slots| replica.engine.begin_import(*slots)).collect();
        let tap = Tap::new(source, STREAM, slots, (Mark::default(), replica.head()), cx);
        Self { tap, imports, advanced_at: cx.now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use tallow_disk::SimDisk;
    use tallow_protocol::message::feed::Follow;
    use tallow_protocol::message::view::Stamp;
    use tallow_protocol::{Generation, History, Message, Slots, Term, fixture};

    /// rescue-4
    #[test]
    fn it_reads_through_a_generation_whose_terms_the_outline_has_forgotten() {
        let (config, mut cx) = (Config::tiny(NodeId(10), fixture::view(1)), Context::new(1));
        let mut replica = Replica::open(&config, &SimDisk::new(1).mount()).unwrap();
        let term =
            |number| Term { generation: Generation { number: u32::from(number > 1), nonce: 0 }, number, nonce: 0 };
        let items: Vec<_> =
            (1..History::TERMS_MAX as u64 + 5).map(|number| ([1; 16], Item::Opening(term(number)))).collect();
        items.iter().for_each(|(hash, item)| replica.apply(*hash, item));
        replica.distrust(Slots::ALL);

        let (mut reread, directory) = (Reread::default(), Directory::new(&config, replica.view(), &mut cx));
        for now in [Duration::ZERO, PATIENCE] {
            cx.now = now;
            reread.flush(&SlotSet::default(), &mut replica, &directory, &mut cx);
        }
        let Some((source, Message::Follow(Follow { stream, attempt, .. }))) = cx.messages.pop() else {
            panic!("it asks nobody")
        };
        let (stamp, committed) = (Stamp { mark: replica.head(), ..Stamp::default() }, replica.position());
        let span = Span {
            stream,
            attempt,
            after: 0,
            after_hash: [0; 16],
            stamp,
            committed,
            has_leader: true,
            items,
            books: None,
        };
        reread.handle_span(source.node, span, &mut cx);
        reread.flush(&SlotSet::default(), &mut replica, &directory, &mut cx);
        assert!(replica.gaps().is_empty());
    }
}
