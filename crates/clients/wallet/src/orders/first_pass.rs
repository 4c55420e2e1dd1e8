//! The order in which a restored phone walks its counters, so that it can pay before it has uploaded megabytes.
//!
//! A [scan](super::scan) asks about thousands of unsigned counters in every keyset, and finds almost every coin among the first
//! few. So a shop that [puts payments first](Shop::put_payments_first) walks in three stages:
//!
//! 1. The active keyset, with the whole gap. Swaps take their counters from it, so none of those is used twice.
//! 2. The other keysets, newest first, until [`SHORT_GAP`] counters in a row are unsigned.
//! 3. The rest, in the usual order.
//!
//! Only the order and the size of the requests change. Each walk ends where it would have, so no coin is missed in the end.

use super::Shop;
use super::keysets::{Entry, Walk};
use tallow_cashu::KeysetId;

/// A wallet reuses the counters of refused swaps, so its signed ones seldom have a longer gap than this.
const SHORT_GAP: u64 = 32;
const REQUEST_MIN: usize = 64;
/// The first pass ends after about so many outputs, which with the queries about their coins come to under 1 MB.
const OUTPUTS_MAX: usize = 4700;

impl Walk {
    fn is_shallow(&self) -> bool {
        self.next < self.signed_end + SHORT_GAP
    }
}

impl Entry {
    fn holds_up_swaps(&self) -> bool {
        self.info.active && self.walks.iter().any(|walk| walk.floor >= self.floor)
    }
}

impl Shop<'_> {
    /// Chooses, until the shop is closed, whether a scan looks first for enough to pay with, or for the coins that expire first.
    pub fn put_payments_first(&mut self, is_wanted: bool) {
        self.memory.first_pass = is_wanted.then_some(self.memory.first_pass.unwrap_or(OUTPUTS_MAX));
    }

    /// Whether the first two stages have ended, or used up their share of the upload. A payment then waits for the scan only if
    /// it lacks coins.
    pub fn has_made_first_pass(&self) -> bool {
        let is_optional = |id| self.memory.first_pass == Some(0) && !self.keysets()[id].holds_up_swaps();
        self.scan_gap().is_none()
            || self.memory.facts.was_informed
                && !self.scan_awaits_listing()
                && self.unchecked().next().is_none()
                && self.keyset_of_first_pass().is_none_or(is_optional)
    }

    pub(super) fn keyset_of_first_pass(&self) -> Option<KeysetId> {
        self.memory.first_pass.and(self.scan_gap())?;
        let alive = self.keysets().0.values().filter(|it| it.has_keys && !it.info.expired);
        let due = alive.filter(|it| it.holds_up_swaps() || it.walks.iter().any(Walk::is_shallow));
        due.max_by_key(|it| (it.holds_up_swaps(), it.expiry())).map(|it| it.info.id)
    }

    /// Which of a keyset's walks goes next, and about how many counters it asks at most.
    pub(super) fn next_walk(&self, id: KeysetId) -> (usize, usize) {
        let entry = &self.keysets()[id];
        let is_second_stage = self.keyset_of_first_pass() == Some(id) && !entry.holds_up_swaps();
        match entry.walks.iter().position(Walk::is_shallow).filter(|_| is_second_stage) {
            None => (0, usize::MAX),
            Some(place) => {
                // Requests double while they find coins, so a long history takes few round trips.
                let Walk { start, signed_end, .. } = entry.walks[place];
                let found = usize::try_from(signed_end.saturating_sub(start)).unwrap_or(usize::MAX);
                let left = self.memory.first_pass.filter(|left| *left > 0).unwrap_or(usize::MAX);
                (place, found.min(left).max(REQUEST_MIN))
            }
        }
    }
}
