//! Makes the list of keysets as fresh as any refusal before it.
//!
//! A wallet that is refused for its keyset fetches the list, from any gateway. A pong cannot show that our list is that new,
//! since a ready signer may be a poll behind the leader. So a signer is asked to catch up with the leader, as it would before
//! a refusal. One such round is under way at a time, and serves all the requests that arrived before it began.

use tallow_protocol::Edition;
use tallow_protocol::message::operation::{Outcome, RequestId};

#[derive(Default)]
pub(super) struct CatchUp {
    /// The number of the latest round. The first is 1.
    begun: u64,
    /// Its operation, until that has an outcome.
    under_way: Option<RequestId>,
    /// The latest round that succeeded, and the edition that it found.
    found: Option<(u64, Edition)>,
}

impl CatchUp {
    /// The first round that will have begun after now.
    pub fn next_round(&self) -> u64 {
        self.begun + 1
    }

    /// Whether a catalogue of edition `held` has every change from before `round` began.
    pub fn covers(&self, round: u64, held: Edition) -> bool {
        self.found.is_some_and(|(done, edition)| done >= round && !edition.is_news_to(held))
    }

    /// Begins a round if one is needed and none is under way. `wanted` is the latest that any request waits for. Returns an
    /// operation that nobody waits for any more.
    pub fn flush(&mut self, wanted: Option<u64>, submit: impl FnOnce() -> RequestId) -> Option<RequestId> {
        if wanted <= self.found.map(|(done, _)| done) {
            return self.under_way.take();
        }
        if self.under_way.is_none() {
            (self.begun, self.under_way) = (self.next_round(), Some(submit()));
        }
        None
    }

    /// Takes in an outcome, and says whether it was that of a round.
    pub fn finish(&mut self, id: RequestId, outcome: &Outcome) -> bool {
        let is_ours = self.under_way.take_if(|ours| *ours == id).is_some();
        if is_ours && let Outcome::CaughtUp(edition) = outcome {
            self.found = Some((self.begun, *edition));
        }
        is_ours
    }
}
