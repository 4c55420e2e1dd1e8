//! Replies that are being put together from the pieces of their reads.

use crate::queue::Queued;
use std::time::Duration;
use tallow_protocol::message::BYTES_MAX;
use tallow_protocol::message::read::{Answer, ReadReply};
use tallow_protocol::{Class, Map, Peer};

/// How many answers may be held back. Past that, look-ups that wait for the disk make room.
const ANSWERS_MAX: usize = 1 << 16;
/// The same for the bytes of their witnesses.
const WITNESS_BYTES_MAX: usize = BYTES_MAX / 2;

pub(crate) struct Held {
    pub(crate) to: Peer,
    pub(crate) class: Class,
    pub(crate) reply: ReadReply,
    pub(crate) arrived_at: Duration,
    pub(crate) expires_at: Duration,
    /// How many answers are unavailable only because they were not needed.
    pub(crate) spared: usize,
    /// How many pieces and batches it waits for.
    pub(crate) parts: usize,
    witness_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Replies {
    held: Map<u64, Held>,
    last_ticket: u64,
    answers: usize,
    witness_bytes: usize,
}

impl Replies {
    /// Holds a reply back for so many parts, and returns its ticket.
    pub(crate) fn hold(&mut self, queued: &Queued, reply: ReadReply, parts: usize) -> u64 {
        let (&Queued { from: to, arrived_at, expires_at, .. }, class) = (queued, queued.read.class);
        self.last_ticket += 1;
        self.answers += reply.answers.len();
        self.held.insert(
            self.last_ticket,
            Held { to, class, reply, arrived_at, expires_at, spared: 0, parts, witness_bytes: 0 },
        );
        self.last_ticket
    }

    pub(crate) fn get(&mut self, ticket: u64) -> &mut Held {
        self.held.get_mut(&ticket).expect("a reply is held until its last part is done")
    }

    /// Puts answers in their places.
    pub(crate) fn fill(&mut self, ticket: u64, answers: impl Iterator<Item = (usize, Answer)>) {
        let held = self.get(ticket);
        let before = held.witness_bytes;
        for (index, answer) in answers {
            if let Answer::Found(record) = &answer
                && let Some(witness) = &record.witness
            {
                // Witnesses could make the reply too long to send. The signer asks again for what is left out.
                if held.witness_bytes + witness.len() > WITNESS_BYTES_MAX {
                    continue;
                }
                held.witness_bytes += witness.len();
            }
            held.reply.answers[index] = answer;
        }
        self.witness_bytes += held.witness_bytes - before;
    }

    /// Takes note that one part is done with, and returns the reply if that was its last.
    pub(crate) fn release(&mut self, ticket: u64) -> Option<Held> {
        let held = self.get(ticket);
        held.parts -= 1;
        if held.parts > 0 {
            return None;
        }
        let held = self.held.remove(&ticket)?;
        self.answers -= held.reply.answers.len();
        self.witness_bytes -= held.witness_bytes;
        Some(held)
    }

    pub(crate) fn answers(&self) -> usize {
        self.answers
    }

    pub(crate) fn is_overfull(&self) -> bool {
        self.answers > ANSWERS_MAX || self.witness_bytes > WITNESS_BYTES_MAX
    }
}
