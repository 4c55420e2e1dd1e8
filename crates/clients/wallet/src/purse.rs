//! The coins that a wallet can spend, and what it knows of the keysets that they belong to.

use crate::counters::{Counters, HIGH_START};
use crate::strays::Strays;
use crate::{Error, KeysetInfo, Output, Refused, Swap};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, Denomination, KeysetId, fee, lock};
use tallow_client::Source;

/// A purse with more coins than this exchanges them for fewer, so that any payment fits in one request. No refresh has
/// more, so that it crosses a line of 32 kbit/s within the time that the bank allows a body.
const COINS_MAX: usize = 256;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Purse {
    pub coins: Vec<Coin>,
    pub keysets: BTreeMap<KeysetId, Entry>,
    /// The secrets of coins to swap at once, since a restore would miss them or a past payee may know them.
    #[serde(default)]
    pub misplaced: BTreeSet<String>,
    #[serde(default)]
    pub leaks: Leaks,
    /// The secrets of coins that are known to be spent while some deal still holds them, and may put them back.
    #[serde(default)]
    pub spent: BTreeSet<String>,
}

/// Whether payees know any of the seed's unsigned counters. Version 0.1.0 showed them in every locked token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leaks {
    /// That version never used the seed.
    None,
    /// They lie behind the wallet's counters, provided that its folder holds the seed's whole history.
    #[default]
    Possible,
    /// The wallet has moved to high counters, or has found that the seed never paid anybody.
    Avoided,
}

/// A keyset whose keys the wallet has fetched.
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    pub info: KeysetInfo,
    /// Whether the bank's latest list had it.
    pub listed: bool,
    /// The bank has refused outputs of it, whatever a lagging gateway lists.
    pub retired: bool,
    /// The bank has said that its coins have expired. No clock decides that.
    pub expired: bool,
    /// The bank has said that it has no such keyset. Its coins count as expired, unless it is listed again.
    #[serde(default)]
    pub disowned: bool,
    /// It is no longer active, and the wallet has looked in it for outputs that it does not know of.
    #[serde(default)]
    pub probed: bool,
    /// The bank has refused to refresh its coins, so the wallet does not ask again until this time, or its next opening.
    #[serde(skip)]
    pub rests_until: u64,
    #[serde(default, skip_serializing_if = "Strays::is_empty")]
    pub strays: Strays,
    #[serde(flatten)]
    pub counters: Counters,
}

impl Entry {
    pub fn new(info: KeysetInfo) -> Self {
        let (expired, counters) = (info.expired, Counters::default());
        let (rests_until, strays) = Default::default();
        Self {
            listed: true,
            retired: false,
            expired,
            disowned: false,
            probed: false,
            rests_until,
            strays,
            counters,
            info,
        }
    }

    pub fn expiry(&self) -> u64 {
        self.info.final_expiry.filter(|&expiry| expiry != 0).unwrap_or(u64::MAX)
    }

    /// Whether the bank has forgotten which spends had its coins.
    pub fn is_archived(&self, time: u64) -> bool {
        !self.listed && self.expiry() < time
    }

    /// Whether the bank will never again answer a restore of its outputs. That it is not listed is not enough: a
    /// gateway that is cut off may leave out a keyset that is alive.
    pub fn is_gone(&self) -> bool {
        !self.listed && self.expired
    }

    pub fn disown(&mut self) {
        (self.listed, self.expired, self.disowned) = (false, true, true);
    }
}

pub fn value<'a>(coins: impl IntoIterator<Item = &'a Coin>) -> u128 {
    coins.into_iter().map(|coin| u128::from(coin.amount)).sum()
}

impl Purse {
    /// The keyset for new outputs.
    pub fn active(&self) -> Result<&Entry, Error> {
        let usable = |entry: &&Entry| entry.listed && entry.info.active && !entry.retired && !entry.expired;
        self.keysets.values().filter(usable).max_by_key(|entry| entry.expiry()).ok_or(Error::NotReady)
    }

    pub fn counters(&mut self, id: KeysetId) -> &mut Counters {
        &mut self.keysets.get_mut(&id).expect("outputs are made only for known keysets").counters
    }

    pub fn any_archived(&self, mut ids: impl Iterator<Item = KeysetId>, time: u64) -> bool {
        ids.any(|id| self.keysets[&id].is_archived(time))
    }

    pub fn any_frozen(&self, coins: &[Coin]) -> bool {
        coins.iter().map(|coin| &self.keysets[&coin.id]).any(|entry| entry.info.frozen && !entry.expired)
    }

    pub fn fee(&self, inputs: &[Coin]) -> u128 {
        fee(inputs.iter().map(|coin| self.keysets[&coin.id].info.input_fee_ppk))
    }

    /// What `inputs` buy.
    pub fn net(&self, inputs: &[Coin]) -> Result<u64, Error> {
        u64::try_from(value(inputs).saturating_sub(self.fee(inputs))).map_err(|_| Error::Amount)
    }

    /// The value of the coins whose keysets pass a test.
    pub fn value_where(&self, test: impl Fn(&Entry) -> bool) -> u128 {
        value(self.coins.iter().filter(|coin| test(&self.keysets[&coin.id])))
    }

    /// Puts coins in. A scan and a repeated swap can both bring the same coin, which counts once.
    pub fn add(&mut self, mut coins: Vec<Coin>) {
        let held: BTreeSet<_> = self.coins.iter().map(|coin| &coin.secret).collect();
        coins.retain(|coin| !held.contains(&coin.secret) && !self.spent.contains(&coin.secret));
        self.coins.append(&mut coins);
    }

    /// What a coin adds to a swap once its fee is paid, in thousandths. It is zero for one that cannot be spent now.
    pub fn worth(&self, coin: &Coin) -> u128 {
        let Entry { info, expired, .. } = &self.keysets[&coin.id];
        let worth = (1000 * u128::from(coin.amount)).saturating_sub(info.input_fee_ppk.into());
        if *expired || info.frozen { 0 } else { worth }
    }

    /// Takes out coins that buy at least `amount`, smallest first so that small change does not pile up. It fails only
    /// if no choice of coins that fits in one request buys that much.
    pub fn take(&mut self, amount: u64) -> Result<Vec<Coin>, Error> {
        let mut coins = std::mem::take(&mut self.coins);
        coins.sort_by_key(|coin| self.worth(coin));
        self.coins = coins;
        let worthless = self.coins.partition_point(|coin| self.worth(coin) == 0);
        let first = worthless.max(self.coins.len().saturating_sub(ARRAY_ITEMS_MAX));
        let (usable, mut bought) = (&self.coins[first..], 0);
        let is_enough = |coin: &Coin| {
            bought += self.worth(coin);
            bought / 1000 >= u128::from(amount)
        };
        match usable.iter().position(is_enough) {
            Some(last) => Ok(self.coins.drain(first..=first + last).collect()),
            None => Err(Error::Funds { needed: u128::from(amount) + self.fee(usable), available: value(usable) }),
        }
    }

    /// Whether a coin has less than half the life of new ones.
    pub fn is_stale(&self, coin: &Coin, time: u64) -> bool {
        let life = |entry: &Entry| entry.expiry().saturating_sub(time);
        self.active().is_ok_and(|active| life(&self.keysets[&coin.id]) < life(active) / 2)
    }

    /// Takes out one keyset's coins, if they are stale.
    pub fn take_stale(&mut self, time: u64) -> Option<Vec<Coin>> {
        self.take_for_refresh(|purse, coin| purse.is_stale(coin, time) && !purse.is_resting(coin, time), 0)
    }

    pub fn is_resting(&self, coin: &Coin, time: u64) -> bool {
        time < self.keysets[&coin.id].rests_until
    }

    /// Takes out one keyset's coins, if the purse has too many. A payment may need them all.
    pub fn take_crowded(&mut self, time: u64) -> Option<Vec<Coin>> {
        let is_crowded = self.coins.iter().filter(|coin| self.worth(coin) > 0).count() > COINS_MAX;
        let is_wanted = |purse: &Self, coin: &Coin| is_crowded && !purse.is_resting(coin, time);
        let active = self.active().ok()?.info.id;
        // However few an old keyset's coins are, they can be merged with others once they are in the active one.
        self.take_for_refresh(is_wanted, u64::BITS as usize)
            .or_else(|| self.take_for_refresh(|purse, coin| is_wanted(purse, coin) && coin.id != active, 0))
    }

    /// Takes out one keyset's misplaced coins.
    pub fn take_misplaced(&mut self) -> Option<Vec<Coin>> {
        self.take_for_refresh(|purse, coin| purse.misplaced.contains(&coin.secret), 0)
    }

    /// Whether [`Purse::take_misplaced`] would give any.
    pub fn can_move_misplaced(&self) -> bool {
        self.choose_for_refresh(|purse, coin| purse.misplaced.contains(&coin.secret), 0).is_some()
    }

    /// The wanted coins of the first keyset that has more than `tolerated` of them, if they buy anything.
    fn choose_for_refresh(&self, is_wanted: impl Fn(&Self, &Coin) -> bool, tolerated: usize) -> Option<Vec<&Coin>> {
        self.keysets.values().find_map(|entry| {
            let fits = |coin: &&Coin| coin.id == entry.info.id && self.worth(coin) > 0 && is_wanted(self, coin);
            let coins: Vec<_> = self.coins.iter().filter(fits).collect();
            let buys = coins.iter().map(|coin| self.worth(coin)).sum::<u128>() / 1000;
            (buys > 0 && coins.len() > tolerated).then_some(coins)
        })
    }

    fn take_for_refresh(&mut self, is_wanted: impl Fn(&Self, &Coin) -> bool, tolerated: usize) -> Option<Vec<Coin>> {
        let chosen = self.choose_for_refresh(is_wanted, tolerated)?;
        // The amounts of one swap must add up within 64 bits.
        let mut room = u64::MAX;
        let fits = |coin: &&Coin| room.checked_sub(coin.amount).map(|left| room = left).is_some();
        let secrets: BTreeSet<_> =
            chosen.into_iter().filter(fits).take(COINS_MAX).map(|coin| coin.secret.clone()).collect();
        self.misplaced.retain(|secret| !secrets.contains(secret));
        Some(self.coins.extract_if(.., |coin| secrets.contains(&coin.secret)).collect())
    }

    /// Learns what a refusal says about keysets. Returns whether other outputs might succeed.
    pub fn learn(&mut self, refused: &Refused, inputs: &[KeysetId], outputs: Option<KeysetId>) -> bool {
        if refused.is(Code::KeysetExpired) {
            let Some(&oldest) = inputs.iter().chain(&outputs).min_by_key(|id| self.keysets[id].expiry()) else {
                return false;
            };
            self.keysets.entry(oldest).and_modify(|entry| entry.expired = true);
            return !inputs.contains(&oldest);
        }
        let Some(entry) = outputs.and_then(|id| self.keysets.get_mut(&id)) else { return false };
        entry.retired |= refused.is(Code::KeysetInactive);
        refused.is(Code::KeysetInactive) || refused.is(Code::AlreadySigned)
    }

    /// Notes that a swap has cleared: which coins it spent, which counters are signed, and which new coins are misplaced.
    pub fn note_signed(&mut self, Swap { inputs, outputs, .. }: &Swap) {
        // A restored wallet holds the coins of its uncollected tokens, and may be handed one of those tokens back.
        let spent: BTreeSet<_> = inputs.iter().map(|input| (input.id, &input.secret)).collect();
        self.coins.retain(|coin| !spent.contains(&(coin.id, &coin.secret)));
        self.spent.extend(inputs.iter().map(|input| input.secret.clone()));
        inputs.iter().for_each(|input| _ = self.misplaced.remove(&input.secret));
        for output in outputs {
            let Entry { counters, strays, .. } = self.keysets.get_mut(&output.message.id).expect("it made the swap");
            let is_misplaced = match output.source {
                Source::Counter(counter) => {
                    counters.keep_clear_of(counter + 1);
                    counters.note_signed(counter);
                    strays.explain(counter);
                    counters.is_high() && counter < HIGH_START
                }
                Source::Unrecorded => counters.is_high(),
                Source::Random => true,
            };
            if is_misplaced && !lock::is_condition(&output.secret) {
                self.misplaced.insert(output.secret.clone());
            }
        }
    }

    /// Notes which of the coins that a deal asked about are spent.
    pub fn note_status(&mut self, asked: &[Coin], unspent: &[Coin]) {
        let unspent: BTreeSet<_> = unspent.iter().map(|coin| &coin.secret).collect();
        self.spent.extend(asked.iter().map(|coin| &coin.secret).filter(|secret| !unspent.contains(secret)).cloned());
    }

    /// Notes that the bank has signed one of these outputs before.
    pub fn note_collision(&mut self, outputs: &[Output]) {
        if let Some(Output { source: Source::Counter(first), message, .. }) = outputs.first() {
            self.counters(message.id).note_collision(*first);
        }
    }

    /// Frees the counters of outputs that will never be signed, so that bad tokens leave no gap.
    pub fn give_back(&mut self, outputs: &[Output]) {
        for output in outputs {
            if let Source::Counter(counter) = output.source {
                self.counters(output.message.id).give_back(counter);
            }
        }
    }
}

/// The amounts of the fewest coins that are worth `amount`, smallest first.
pub fn fewest_coins(amount: u64) -> Vec<u64> {
    Denomination::split(amount).map(Denomination::amount).collect()
}

/// The amounts of the fewest coins that leave exactly `amount` once their own fee is paid.
pub fn amounts_with_fee(amount: u64, fee_ppk: u64) -> Result<Vec<u64>, Error> {
    let total = |count: usize| u64::try_from(u128::from(amount) + fee(std::iter::repeat_n(fee_ppk, count))).ok();
    let fits =
        |count: usize| total(count).filter(|&total| (total.count_ones().into()..=total).contains(&(count as u64)));
    let (count, total) = (1..=64).find_map(|count| Some((count, fits(count)?))).ok_or(Error::Amount)?;
    let mut amounts = fewest_coins(total);
    while let Some(largest) = amounts.last().copied().filter(|_| amounts.len() < count) {
        amounts.splice(amounts.len() - 1.., [largest / 2; 2]);
        amounts.sort_unstable();
    }
    Ok(amounts)
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn the_payee_is_left_with_exactly_the_amount(amount in 1..1u64 << 40, shift in 0..40u32, fee_ppk in 0..3000u64) {
            let amount = (amount >> shift).max(1);
            let amounts = amounts_with_fee(amount, fee_ppk).unwrap();
            assert!(amounts.iter().all(|amount| amount.is_power_of_two()));
            assert_eq!(u128::from(amounts.iter().sum::<u64>() - amount), fee(amounts.iter().map(|_| fee_ppk)));
        }
    }
}
