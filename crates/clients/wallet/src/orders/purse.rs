//! The coins that are a shop's own, and the choice among them.

use super::database::{Rows, Table};
use super::keysets::{Keysets, value};
use super::{Error, Key, Obstacle};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::Coin;
use tallow_cashu::{Denomination, KeysetId, fee};

/// Names a coin. One secret under two keysets is two coins.
pub type CoinKey = (KeysetId, String);

pub fn key_of(coin: &Coin) -> CoinKey {
    (coin.id, coin.secret.clone())
}

pub fn row_key((keyset, secret): &CoinKey) -> Vec<u8> {
    [keyset.as_bytes(), secret.as_bytes()].concat()
}

/// How sure the shop is that a coin is unspent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Belief {
    Sure,
    /// It counts, but a copy of the wallet may have spent it, so the bank is to be asked.
    Doubted,
    /// A walk has found it signed. It does not count until the bank has called it unspent.
    Found,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub coin: Coin,
    pub belief: Belief,
    /// It is to be swapped at once, since a restore would miss it or a past payee may know it.
    pub is_misplaced: bool,
    /// The order that is spending it. Only that order's saved swap makes this last.
    #[serde(skip)]
    pub holder: Option<Key>,
    /// It has been in the purse since the scan last asked about it. Otherwise the shop may have spent it after that answer.
    #[serde(skip)]
    is_asked_about: bool,
    /// The key of its row. Coins that came together are neighbours, and so share a page.
    row: u64,
}

/// It is held in memory whole, which refreshes keep small.
#[derive(Default)]
pub struct Purse {
    coins: BTreeMap<CoinKey, Box<Kept>>,
    /// By row, the coin to write there, or `None` if it has gone.
    changed: BTreeMap<u64, Option<CoinKey>>,
    next_row: u64,
    /// How many coins each order holds.
    holders: BTreeMap<Key, usize>,
    /// If not, every coin is sure and in its place. That spares most turns a look at each.
    may_have_odd_coins: bool,
}

fn let_go(holders: &mut BTreeMap<Key, usize>, holder: Option<Key>) {
    holder.and_then(|key| holders.get_mut(&key)).into_iter().for_each(|count| *count -= 1);
}

impl Purse {
    pub fn load(rows: &mut Rows) -> Result<Self, Error> {
        let coins = rows.list::<Box<Kept>>(Table::Coins, &[], usize::MAX)?;
        let next_row = coins.last().map_or(0, |kept| kept.row + 1);
        let coins = coins.into_iter().map(|kept| (key_of(&kept.coin), kept)).collect();
        Ok(Self { coins, next_row, may_have_odd_coins: true, ..Self::default() })
    }

    pub fn save(&mut self, rows: &mut Rows) -> Result<(), Error> {
        let has_odd_coins = self.odd().next().is_some();
        self.may_have_odd_coins = has_odd_coins;
        std::mem::take(&mut self.changed).iter().try_for_each(|(row, key)| match key {
            Some(key) => rows.put(Table::Coins, &row.to_be_bytes(), &self.coins[key]),
            None => rows.remove(Table::Coins, &row.to_be_bytes()),
        })
    }

    /// The coins that are in doubt or misplaced.
    pub fn odd(&self) -> impl Iterator<Item = &Kept> {
        let count = if self.may_have_odd_coins { usize::MAX } else { 0 };
        self.iter().take(count).filter(|kept| kept.belief != Belief::Sure || kept.is_misplaced)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Kept> + Clone {
        self.coins.values().map(Box::as_ref)
    }

    /// How many coins no order holds.
    pub fn unheld(&self) -> usize {
        self.coins.len() - self.holders.values().sum::<usize>()
    }

    pub fn get(&self, key: &CoinKey) -> Option<&Kept> {
        self.coins.get(key).map(Box::as_ref)
    }

    /// A coin that is there already counts once.
    pub fn add(&mut self, coin: Coin, belief: Belief, is_misplaced: bool) {
        let (key, dleq) = (key_of(&coin), coin.dleq);
        let new = Kept { coin, belief, is_misplaced, holder: None, is_asked_about: false, row: self.next_row };
        self.next_row += 1;
        let kept = self.coins.entry(key.clone()).or_insert(new.into());
        kept.is_misplaced |= is_misplaced;
        kept.coin.dleq = kept.coin.dleq.or(dleq);
        if kept.belief != belief {
            kept.belief = Belief::Doubted;
        }
        self.may_have_odd_coins |= kept.belief != Belief::Sure || is_misplaced;
        self.changed.insert(kept.row, Some(key));
    }

    /// Drops a coin's blinding factor, which leads to no output. A scan gives it back if a recovery finds that output.
    pub fn drop_factor(&mut self, key: &CoinKey) {
        if let Some(kept) = self.coins.get_mut(key) {
            kept.coin.dleq = None;
            self.changed.insert(kept.row, Some(key.clone()));
        }
    }

    /// Has a coin swapped at once, if it is in the purse.
    pub fn misplace(&mut self, key: &CoinKey) {
        if let Some(kept) = self.coins.get_mut(key) {
            (kept.is_misplaced, self.may_have_odd_coins) = (true, true);
            self.changed.insert(kept.row, Some(key.clone()));
        }
    }

    pub fn remove(&mut self, key: &CoinKey) {
        if let Some(kept) = self.coins.remove(key) {
            self.changed.insert(kept.row, None);
            let_go(&mut self.holders, kept.holder);
        }
    }

    pub fn ask_about(&mut self, coins: &[Coin]) {
        for coin in coins {
            self.coins.entry(key_of(coin)).and_modify(|kept| kept.is_asked_about = true);
        }
    }

    /// Takes in that the bank has called a coin unspent, in answer to the last question [about](Self::ask_about) it.
    pub fn trust(&mut self, key: &CoinKey) {
        if let Some(kept) = self.coins.get_mut(key).filter(|kept| kept.is_asked_about) {
            (kept.belief, kept.is_asked_about) = (Belief::Sure, false);
            self.changed.insert(kept.row, Some(key.clone()));
        }
    }

    pub fn doubt_all(&mut self) {
        self.may_have_odd_coins = true;
        for (key, kept) in self.coins.iter_mut().filter(|(_, kept)| kept.belief == Belief::Sure) {
            kept.belief = Belief::Doubted;
            self.changed.insert(kept.row, Some(key.clone()));
        }
    }

    pub fn hold(&mut self, coins: impl IntoIterator<Item = CoinKey>, holder: Key) {
        for key in coins {
            if let Some(kept) = self.coins.get_mut(&key) {
                let_go(&mut self.holders, kept.holder.replace(holder));
                *self.holders.entry(holder).or_default() += 1;
            }
        }
    }

    pub fn held_by(&self, holder: Key) -> Vec<Coin> {
        self.iter().filter(|kept| kept.holder == Some(holder)).map(|kept| kept.coin.clone()).collect()
    }

    pub fn release(&mut self, holder: Key) {
        if self.holders.remove(&holder).is_some_and(|count| count > 0) {
            self.coins.values_mut().for_each(|kept| _ = kept.holder.take_if(|it| *it == holder));
        }
    }

    /// The coins that count, and that no order holds.
    pub fn free(&self) -> impl Iterator<Item = &Coin> + Clone {
        self.iter().filter(|kept| kept.holder.is_none() && kept.belief != Belief::Found).map(|kept| &kept.coin)
    }

    /// Chooses coins that buy at least `amount`, smallest first so that small change does not pile up. It fails only if
    /// no choice of coins that fits in one request buys that much.
    pub fn choose(&self, amount: u64, keysets: &Keysets) -> Result<Vec<Coin>, Obstacle> {
        let mut coins: Vec<_> = self.free().filter(|coin| keysets.worth(coin) > 0).cloned().collect();
        coins.sort_by_key(|coin| keysets.worth(coin));
        let (usable, mut bought) = (&coins[coins.len().saturating_sub(ARRAY_ITEMS_MAX)..], 0);
        let is_enough = |coin: &Coin| {
            bought += keysets.worth(coin);
            bought / 1000 >= u128::from(amount)
        };
        usable.iter().position(is_enough).map(|last| usable[..=last].to_vec()).ok_or_else(|| Obstacle::Funds {
            needed: u128::from(amount) + keysets.fee(usable),
            available: value(usable),
            frozen: value(self.free().filter(|coin| keysets[coin.id].is_frozen())),
        })
    }
}

/// The amounts of the fewest coins that are worth `amount`, smallest first.
pub fn fewest_coins(amount: u64) -> Vec<u64> {
    Denomination::split(amount).map(Denomination::amount).collect()
}

/// The most coins that a token has.
pub const TOKEN_COINS_MAX: usize = 64;

/// The amounts of the fewest coins that leave exactly `amount` once their own fee is paid.
pub fn amounts_with_fee(amount: u64, fee_ppk: u64) -> Result<Vec<u64>, Error> {
    let total = |count: usize| u64::try_from(u128::from(amount) + fee(std::iter::repeat_n(fee_ppk, count))).ok();
    let fits =
        |count: usize| total(count).filter(|&total| (total.count_ones().into()..=total).contains(&(count as u64)));
    let (count, total) = (1..=TOKEN_COINS_MAX).find_map(|count| Some((count, fits(count)?))).ok_or(Error::Amount)?;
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
