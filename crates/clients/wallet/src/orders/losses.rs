//! Keeping a seed's coins within reach of a restore after the bank has lost some of its outputs.
//!
//! Lost outputs leave a hole in a keyset's counters, and a restore stops at a long one. Their counters cannot be used again,
//! since their coins are still good. So when the bank's generation rises, a shop *recounts*: it asks which of its latest
//! counters are still signed. If it finds a long hole, it carries on from that generation's *floor*, a far higher counter, and
//! swaps the coins that lie behind the hole. A restore walks from the floor of every generation.
//!
//! A copy of the shop cannot see a hole that no signed counter follows. The bank would sign those outputs again, and their
//! coins would be worthless if the first ones have been spent. No loss has touched the latest floor, so a shop that is known to be
//! a copy goes there. For copies that do not know what they are, no payment leaves a hole at the end of the counters.

use super::keysets::Entry;
use super::purse::key_of;
use super::question::{Heard, Pause, Question, Step};
use super::{REACH, Shop};
use serde::{Deserialize, Serialize};
use tallow_cashu::KeysetId;

/// No shop uses 2^40 counters of one keyset, so floors that far apart never meet.
const FLOOR_BITS: u32 = 40;
/// A bank that names a higher generation gets no more walks.
const FLOORS_MAX: u32 = 1000;
/// A recount asks about so many counters at a time.
const RECOUNTED_TOGETHER: u64 = 500;
/// Swaps wait for a recount, so it goes no further back than this. Only the first after an upgrade would.
const RECOUNTED_MAX: u64 = 30_000;

/// The floor of each generation up to this one, lowest first.
pub fn floors(generation: u32) -> impl DoubleEndedIterator<Item = u64> {
    (1..=generation.min(FLOORS_MAX)).map(|number| u64::from(number) << FLOOR_BITS)
}

/// The floor of the generation that this counter belongs to, if it belongs to any.
pub fn floor_under(counter: u64) -> Option<u64> {
    Some(counter >> FLOOR_BITS << FLOOR_BITS).filter(|floor| *floor > 0)
}

/// How far the recount of one keyset has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recount {
    next: u64,
    /// One more than the last counter that it has found signed.
    signed_end: u64,
    /// Once it has found a long hole: the first counter that the shop had not used by then.
    abandoned_at: Option<u64>,
}

impl Entry {
    /// Carries on from a higher floor. A lost copy's late swap may yet take the counters that were next, so they become a gap.
    pub fn move_to_floor(&mut self, floor: u64, reach: u64) {
        let (start, end) = (self.counters.signed_end().max(self.floor), self.counters.next() + reach + 1);
        self.left_at = Some((self.floor, start));
        self.raise_floor(floor);
        self.counters.add_gap(start..end);
    }

    /// Notes that a copy has gone on as far as `end` from this floor, if that is the one which the shop has left.
    pub fn follow_below_floor(&mut self, floor: u64, end: u64, reach: u64) {
        if self.left_at.is_some_and(|(left, start)| left == floor && start < end) {
            self.left_at = Some((floor, end));
            self.counters.add_gap(end..end + reach + 1);
        }
    }

    /// Whether the bank has lost its latest outputs, and has signed none since.
    pub fn ends_in_hole(&self) -> bool {
        self.hole_end.is_some_and(|end| self.counters.signed_end() <= end)
    }
}

impl Shop<'_> {
    /// After a recovery, keeps new outputs off the counters that a lost copy may have used without a trace.
    pub(super) fn avoid_lost_counters(&mut self) {
        let (is_confirmed, stored) = (self.knows_all_keysets(), &mut self.memory.stored);
        let listed = self.memory.facts.listing.first().map(|info| info.generation);
        let Some(generation) = listed.filter(|listed| *listed > stored.generation) else { return };
        let Ok(active) = stored.keysets.active().map(|active| active.info.id) else { return };
        let entry = stored.keysets.entry(active);
        entry.floor_for_copies = floors(generation).next_back();
        // Other wallets find no coin from a floor on, so a wallet needs cause to go there. They cannot restore a server anyway.
        if stored.scan.is_some() || stored.reach > REACH {
            entry.next_floor = entry.floor_for_copies;
        }
        // An unconfirmed list may lack the keyset that is active now.
        if is_confirmed {
            entry.walk_unknown();
            stored.generation = generation;
        }
    }

    /// Takes in the generation of a confirmed list of keysets.
    pub(super) fn follow_generation(&mut self) {
        let stored = &mut self.memory.stored;
        for listed in &self.memory.facts.listing {
            let Some(entry) = stored.keysets.0.get_mut(&listed.id) else { continue };
            if listed.generation > entry.info.generation {
                entry.info.generation = listed.generation;
                if listed.active || stored.scan.is_some() {
                    entry.walk_floors_above(entry.floor);
                }
                // A hole matters only if there are coins behind it, or will be.
                if listed.active || entry.counters.next() > entry.confirmed_end {
                    // A loss takes the last outputs of its generation, so a long hole reaches into this range.
                    let start = entry.confirmed_end.saturating_sub(2 * (stored.reach + 1));
                    let start = start.max(entry.floor).max(entry.counters.next().saturating_sub(RECOUNTED_MAX));
                    entry.recount.get_or_insert(Recount { next: start, signed_end: start, abandoned_at: None });
                }
            }
            entry.confirmed_end = entry.counters.first_unsigned();
        }
    }

    /// Works on every recount, first on that of the active keyset, for which swaps wait.
    pub(super) fn recount(&mut self, heard: &mut Heard) -> Step<()> {
        loop {
            let due = self.keysets().0.values().filter_map(|entry| Some((entry, entry.recount?)));
            let Some((entry, recount)) = due.max_by_key(|(entry, _)| entry.info.active) else { return Ok(()) };
            let id = entry.info.id;
            let is_alive = entry.is_listed && !entry.info.expired && entry.has_keys;
            let end = recount.abandoned_at.unwrap_or(entry.counters.signed_end());
            // A walk has met a copy's coins on a higher floor, and that copy has made its own recount.
            let has_moved_on = recount.abandoned_at.is_none() && recount.next < entry.floor;
            if !is_alive || has_moved_on || recount.next >= end {
                let entry = self.memory.stored.keysets.entry(id);
                if is_alive && !has_moved_on && recount.abandoned_at.is_none() {
                    if recount.signed_end < end {
                        entry.hole_end = Some(entry.counters.next());
                    }
                    entry.counters.lose_from(recount.signed_end);
                }
                (entry.recount, self.memory.recounted) = (None, None);
                heard.restored.clear();
                continue;
            }
            let asked = self.memory.recounted.filter(|(keyset, _)| *keyset == id).map(|(_, end)| end);
            let Some((end, found)) = asked.zip(heard.restored.remove(&id)) else {
                let end = end.min(recount.next + RECOUNTED_TOGETHER);
                self.memory.recounted = Some((id, end));
                return Err(Pause::ask(Question::Restore(
                    self.seed().outputs(id, (recount.next..end).map(|it| (it, 1))),
                )));
            };
            if recount.abandoned_at.is_some() {
                found.iter().for_each(|(_, coin)| self.memory.purse.misplace(&key_of(coin)));
            }
            self.advance_recount(id, recount, found.iter().map(|(place, _)| recount.next + *place as u64), end);
        }
    }

    /// Takes in that of the counters from the recount's next one up to `end`, just these are `signed`.
    fn advance_recount(&mut self, id: KeysetId, mut recount: Recount, signed: impl Iterator<Item = u64>, end: u64) {
        let (reach, entry) = (self.memory.stored.reach, self.memory.stored.keysets.entry(id));
        recount.next = end;
        for counter in signed.chain([end]) {
            if recount.abandoned_at.is_none() && counter - recount.signed_end > reach {
                // It asks again from the hole, since a swap may have cleared there since it asked. Later ones see the floor.
                (recount.next, recount.abandoned_at) = (recount.signed_end, Some(entry.counters.next()));
                entry.raise_floor(floors(entry.info.generation).next_back().unwrap_or(0));
                entry.hole_end = Some(entry.counters.next());
                break;
            }
            if counter < end {
                recount.signed_end = counter + 1;
            }
        }
        entry.recount = Some(recount);
    }
}
