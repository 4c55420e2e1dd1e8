//! What a shop knows of each of the bank's keysets.

use super::Error;
use super::counters::{Counters, HIGH_START};
use super::losses::{Recount, floors};
use crate::{KeysetInfo, Refused};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Index;
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, KeysetId, fee};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keysets(pub BTreeMap<KeysetId, Entry>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// As it was last listed. Its `expired` also holds what refusals have said. No clock decides that.
    pub info: KeysetInfo,
    /// Whether the bank's latest list had it.
    pub is_listed: bool,
    /// The bank has refused outputs of it, whatever a lagging gateway lists.
    pub is_retired: bool,
    /// The bank has said that it has no such keyset, as after a recovery. It counts as expired unless it is listed again.
    pub is_disowned: bool,
    pub has_keys: bool,
    pub counters: Counters,
    /// Counters below this one are not used, and coins on them are swapped for others.
    pub floor: u64,
    /// The walks along its counters that are yet to end.
    pub walks: Vec<Walk>,
    /// A walk has begun since it stopped issuing, so no later coin of a lost copy's can be in it.
    pub is_searched: bool,
    /// The counters below this one were signed before the bank last confirmed its generation.
    #[serde(default)]
    pub confirmed_end: u64,
    /// The search for outputs that a recovery has lost, while that is under way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recount: Option<Recount>,
    /// The floor of the latest recovery, if this was the active keyset when the shop heard of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor_for_copies: Option<u64>,
    /// The floor to which it goes before it next takes a counter, since a lost copy may have used the lower ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_floor: Option<u64>,
    /// The floor that it had before it went there, and the end of the counters that are known to be signed there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_at: Option<(u64, u64)>,
    /// The next counter when a recount last found that the bank had lost the latest outputs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hole_end: Option<u64>,
    /// The first counter of a swap that collided while a walk was under way.
    #[serde(skip)]
    pub collided: Option<u64>,
    /// The bank has refused to refresh its coins, so the shop does not ask again until this time.
    #[serde(skip)]
    pub rests_until: u64,
    /// It is withheld, and the shop has asked about it since it was opened.
    #[serde(skip)]
    pub was_asked_about: bool,
}

/// A search for signed counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Walk {
    /// The [floor](Entry::floor) of the counters that it walks.
    pub floor: u64,
    pub next: u64,
    /// Below this it asks only about the gaps in the counters.
    pub start: u64,
    /// It ends a gap after this, or after the shop's own next counter.
    pub signed_end: u64,
}

impl Entry {
    pub fn new(info: KeysetInfo) -> Self {
        Self {
            info,
            is_listed: true,
            is_retired: false,
            is_disowned: false,
            has_keys: false,
            counters: Counters::default(),
            floor: 0,
            walks: Vec::new(),
            is_searched: false,
            confirmed_end: 0,
            recount: None,
            floor_for_copies: None,
            next_floor: None,
            left_at: None,
            hole_end: None,
            collided: None,
            rests_until: 0,
            was_asked_about: false,
        }
    }

    pub fn expiry(&self) -> u64 {
        self.info.final_expiry.filter(|&expiry| expiry != 0).unwrap_or(u64::MAX)
    }

    /// Whether the bank has forgotten which spends had its coins.
    pub fn is_archived(&self, time: u64) -> bool {
        !self.is_listed && self.expiry() < time
    }

    /// Whether the bank will never again answer a restore of its outputs. That it is not listed is not enough: a
    /// gateway that is cut off may leave out a keyset that is alive.
    pub fn is_gone(&self) -> bool {
        !self.is_listed && self.info.expired
    }

    pub fn is_frozen(&self) -> bool {
        self.info.frozen && !self.info.expired
    }

    /// Whether a confirmed list lacks it before its expiry, as when the bank has given up its seed. The bank then holds
    /// every question about it, so it counts as frozen, and no scan waits for it.
    pub fn is_withheld(&self) -> bool {
        !self.is_listed && self.is_frozen()
    }

    pub fn disown(&mut self) {
        (self.is_listed, self.info.expired, self.is_disowned) = (false, true, true);
    }

    pub fn go_high(&mut self) {
        self.raise_floor(HIGH_START);
    }

    pub fn raise_floor(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
        self.counters.leave_below(self.floor);
    }

    /// Walks the counters that have this floor from `start`, or from wherever such a walk has got to if that is lower.
    /// It also walks the gaps below them.
    pub fn walk_from(&mut self, floor: u64, start: u64) {
        let next = self.counters.first_gap(floor).filter(|_| floor == self.floor).map_or(start, |gap| gap.min(start));
        match self.walks.iter_mut().find(|walk| walk.floor == floor) {
            Some(walk) => (walk.next, walk.start) = (walk.next.min(next), walk.start.min(start)),
            None => self.walks.push(Walk { floor, next, start, signed_end: start }),
        }
        self.walks.sort_by_key(|walk| std::cmp::Reverse(walk.floor));
    }

    /// Walks from each floor above `lowest` to which a copy of the wallet may have gone [after a loss](super::losses).
    pub fn walk_floors_above(&mut self, lowest: u64) {
        let floors = floors(self.info.generation).filter(|floor| *floor > lowest);
        floors.for_each(|floor| self.walk_from(floor, floor));
    }

    /// Walks all the counters that a copy of the wallet may have had signed without this one knowing.
    pub fn walk_unknown(&mut self) {
        self.walk_from(self.floor, self.counters.first_unsigned().max(self.floor));
        self.walk_floors_above(self.floor);
        self.left_at.into_iter().for_each(|(floor, start)| self.walk_from(floor, start));
    }

    /// Whether the bank may yet show that the next counters are signed, or out of a restore's reach.
    pub fn awaits_walk(&self) -> bool {
        self.recount.is_some() || self.walks.iter().any(|walk| walk.floor >= self.floor)
    }
}

impl Index<KeysetId> for Keysets {
    type Output = Entry;

    fn index(&self, id: KeysetId) -> &Entry {
        &self.0[&id]
    }
}

impl Keysets {
    pub fn entry(&mut self, id: KeysetId) -> &mut Entry {
        self.0.get_mut(&id).expect("a shop has coins and outputs only of keysets that it knows")
    }

    /// The keyset for new outputs.
    pub fn active(&self) -> Result<&Entry, Error> {
        let is_usable = |it: &&Entry| it.is_listed && it.info.active && !it.is_retired && !it.info.expired;
        self.0.values().filter(is_usable).max_by_key(|entry| entry.expiry()).ok_or(Error::NotReady)
    }

    /// Takes in what the bank's list says of the keysets that are known.
    pub fn update(&mut self, listing: &[KeysetInfo], is_confirmed: bool) {
        for (id, entry) in &mut self.0 {
            let listed = listing.iter().find(|info| info.id == *id);
            entry.is_searched &= !(entry.is_withheld() && listed.is_some());
            entry.info.frozen = listed.map_or(is_confirmed || entry.is_withheld(), |info| info.frozen);
            entry.is_listed = listed.is_some();
            if entry.is_listed && std::mem::take(&mut entry.is_disowned) {
                entry.info.expired = false;
            }
            entry.info.active = listed.is_some_and(|info| info.active);
            entry.info.issuing = listed.is_some_and(|info| info.issuing);
            entry.info.revoked |= listed.is_some_and(|info| info.revoked);
            entry.info.expired |= listed.is_some_and(|info| info.expired);
            if entry.is_gone() {
                entry.counters.forget_gaps();
            }
        }
    }

    pub fn fee(&self, inputs: &[Coin]) -> u128 {
        fee(inputs.iter().map(|coin| self[coin.id].info.input_fee_ppk))
    }

    /// What `inputs` buy.
    pub fn net(&self, inputs: &[Coin]) -> Result<u64, Error> {
        u64::try_from(value(inputs).saturating_sub(self.fee(inputs))).map_err(|_| Error::Amount)
    }

    /// What a coin adds to a swap once its fee is paid, in thousandths. It is zero for one that cannot be spent now.
    pub fn worth(&self, coin: &Coin) -> u128 {
        let info = &self[coin.id].info;
        let worth = (1000 * u128::from(coin.amount)).saturating_sub(info.input_fee_ppk.into());
        if self.is_dead(coin) || info.frozen { 0 } else { worth }
    }

    /// Whether a coin has expired, or is revoked and cannot be recouped.
    pub fn is_dead(&self, coin: &Coin) -> bool {
        let info = &self[coin.id].info;
        info.expired || info.revoked && coin.dleq.is_none()
    }

    /// Whether a coin has less than half the life of new ones.
    pub fn is_stale(&self, coin: &Coin, time: u64) -> bool {
        let life = |entry: &Entry| entry.expiry().saturating_sub(time);
        self.active().is_ok_and(|active| life(&self[coin.id]) < life(active) / 2)
    }

    /// Learns what a refusal says about keysets. Returns whether the fault lay with the outputs' keyset alone.
    pub fn learn(&mut self, refusal: &Refused, inputs: &[KeysetId], outputs: Option<KeysetId>) -> bool {
        if refusal.is(Code::KeysetExpired) {
            let oldest = inputs.iter().copied().chain(outputs).min_by_key(|id| self[*id].expiry());
            oldest.inspect(|id| self.entry(*id).info.expired = true).is_some_and(|id| !inputs.contains(&id))
        } else if let Some(id) = outputs {
            // A look at the inputs has shown whether the keyset that the bank does not know is theirs.
            let is_unknown = refusal.is(Code::KeysetUnknown) && !inputs.iter().any(|id| self[*id].is_disowned);
            self.entry(id).is_listed &= !is_unknown;
            self.entry(id).is_retired |= refusal.is(Code::KeysetInactive);
            refusal.is(Code::KeysetInactive) || is_unknown
        } else {
            false
        }
    }
}

pub fn value<'a>(coins: impl IntoIterator<Item = &'a Coin>) -> u128 {
    coins.into_iter().map(|coin| u128::from(coin.amount)).sum()
}
