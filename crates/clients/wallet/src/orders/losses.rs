//! Keeping a seed's coins within reach of a restore after the bank has lost some of its outputs.
//!
//! Lost outputs leave a hole in a keyset's counters, and a restore stops at a long one. Their counters cannot be used again,
//! since their coins are still good. So when the bank's generation rises, a shop *recounts*: it asks which of its latest
//! counters are still signed. If it finds a long hole, it carries on from that generation's *floor*, a far higher counter, and
//! swaps the coins that lie behind the hole. A restore walks from the floor of every generation.

use super::Shop;
use super::purse::key_of;
use super::question::{Heard, Pause, Question, Step};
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

impl Shop<'_> {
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
                break;
            }
            if counter < end {
                recount.signed_end = counter + 1;
            }
        }
        entry.recount = Some(recount);
    }
}
