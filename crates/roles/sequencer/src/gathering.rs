//! Gathers the claims of busy signers into fewer entries.
//!
//! An entry costs the bank three syncs and about thirty wake-ups, however little it holds. Each signer says how long its claims
//! can [wait](Claims::patience), which is a small share of the time that its payments queue anyway. So a quiet bank never waits, and
//! a busy one makes an entry at most every few milliseconds.
//!
//! Messages wait here before anything is checked, so to the rest of the sequencer they have only come late. A signer takes a
//! claim for lost once a later read index is answered, so read indexes wait behind claims. They also wait out a pause
//! in which no claim has come yet, since the next entry confirms the lead for them at no cost. See `journal/back-end.md`.

use std::time::Duration;
use tallow_protocol::message::claim::Claims;
use tallow_protocol::{Message, Peer};

/// Longer pauses would save little more, whatever a signer allows.
const PAUSE_MAX: Duration = Duration::from_millis(4);
/// A timer cannot keep a shorter pause than this, so there is none.
const PAUSE_MIN: Duration = Duration::from_millis(1);
/// So many bytes of claims make an entry that is worth its cost.
const BYTES_MAX: usize = 64 << 10;

#[derive(Debug, Default)]
pub(crate) struct Gathering {
    /// In the order of their arrival.
    held: Vec<(Peer, Message)>,
    /// The size of the claims among them, if there are any.
    bytes: Option<usize>,
    /// The least patience among those claims, or else among the last that were let through.
    pause: Duration,
    /// When claims were last let through. The pause counts from then, so claims that come after a lull do not wait.
    released_at: Option<Duration>,
}

impl Gathering {
    /// Keeps a message that may have to wait, and gives any other back.
    pub fn offer(&mut self, from: Peer, message: Message) -> Option<Message> {
        match &message {
            Message::Claims(Claims { claims, patience, .. }) => {
                let pause = if self.bytes.is_none() { PAUSE_MAX } else { self.pause };
                self.pause = pause.min((*patience).into());
                *self.bytes.get_or_insert(0) += claims.bytes().len();
            }
            Message::ReadIndex(_) => {}
            _ => return Some(message),
        }
        self.held.push((from, message));
        None
    }

    /// When the messages that it holds are due.
    pub fn due_at(&self) -> Duration {
        match self.released_at {
            _ if self.held.is_empty() => Duration::MAX,
            Some(at) if self.pause >= PAUSE_MIN && self.bytes < Some(BYTES_MAX) => at + self.pause,
            _ => Duration::ZERO,
        }
    }

    /// Gives up all that it holds, if that is due. A sequencer that does not lead has no reason to wait.
    pub fn release(&mut self, leads: bool, now: Duration) -> Vec<(Peer, Message)> {
        if self.held.is_empty() || leads && now < self.due_at() {
            return Vec::new();
        }
        if self.bytes.take().is_some() {
            self.released_at = Some(now);
        }
        std::mem::take(&mut self.held)
    }
}
