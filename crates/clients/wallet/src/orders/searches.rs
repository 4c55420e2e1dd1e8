//! The search of retired keysets for the coins of a lost copy, which every wallet makes without any sign of one.
//!
//! A search walks counters as a [scan](super::scan) does, and the bank cannot tell the two apart. But a user waits for a
//! scan, and searches are far more common. So a search walks one keyset at a time, and rests when the bank turns it away.

use super::keysets::Entry;
use super::question::{Question, Step};
use super::{Error, Shop, Subject};
use tallow_cashu::KeysetId;

/// So many restores in a row may go unanswered by bad luck, as when one gateway is down.
const FAILURES_BEFORE_REST: u32 = 1;
/// A user who asks for a balance waits for the search too, so a long rest holds that user up after the bank has room again.
const REST_SECONDS_MAX: u64 = 2;

/// How a shop's search holds back from a bank that does not answer it.
#[derive(Default)]
pub struct SearchRest {
    /// How many of its restores in a row have had no answer.
    failures: u32,
    /// The search asks for no restore before this second of the bank's time.
    until: u64,
}

impl Shop<'_> {
    /// Walks once along the unsigned counters of each keyset that has stopped issuing. No swap will collide there with
    /// those of a lost copy, whose coins would otherwise expire unnoticed.
    ///
    /// A scan ends only when no walk is left, and keysets may retire faster than they are walked. So a search that would
    /// add a walk waits for its end.
    pub(super) fn search_retired_keysets(&mut self) -> Result<(), Error> {
        let active = self.keysets().active()?;
        let (id, expiry, is_scanning) = (active.info.id, active.expiry(), self.scan_gap().is_some());
        let is_due = |it: &&mut Entry| {
            it.info.id != id && it.expiry() <= expiry && !it.info.issuing && !(is_scanning && it.walks.is_empty())
        };
        for entry in self.memory.stored.keysets.0.values_mut().filter(is_due) {
            if !std::mem::replace(&mut entry.is_searched, true) && !entry.info.expired {
                entry.walk_unknown();
            }
        }
        Ok(())
    }

    /// Whether the walk of this keyset is only a search, so that no scan or swap waits for it.
    fn is_search(&self, id: KeysetId) -> bool {
        self.scan_gap().is_none() && !self.keysets()[id].info.active
    }

    /// Doubles the rest with each failure. A rest takes at most a quarter of the time left to save the keyset's coins.
    pub(super) fn note_failed_walk(&mut self, id: KeysetId) {
        if !self.is_search(id) {
            return;
        }
        let time = self.memory.facts.time;
        let longest = self.keysets()[id].expiry().checked_sub(time).map_or(u64::MAX, |left| left / 4);
        let rest = &mut self.memory.search_rest;
        if let Some(doublings) = rest.failures.checked_sub(FAILURES_BEFORE_REST) {
            rest.until = time.saturating_add(2u64.saturating_pow(doublings).min(REST_SECONDS_MAX).min(longest));
        }
        rest.failures += 1;
    }

    /// Whether the search's restores keep failing. Its exchange cannot tell, since the answer that ends a rest clears its count.
    pub(super) fn has_search_rested(&self) -> bool {
        self.memory.search_rest.failures > FAILURES_BEFORE_REST
    }

    /// A resting search asks for the time, which no signer or store works for. So its callers see that it has not ended.
    pub(super) fn await_rest_of_search(&self, id: KeysetId) -> Step<()> {
        if self.is_search(id) { self.await_time(self.memory.search_rest.until) } else { Ok(()) }
    }

    /// Has a resting search go on at once, as part of the scan that begins.
    pub(super) fn end_rest_of_search(&mut self) {
        self.memory.search_rest = SearchRest::default();
        self.memory.exchanges.retain(|subject, exchange| {
            !matches!((subject, &exchange.asked), (Subject::Walk(_), Some((_, Question::Until(_)))))
        });
    }
}
