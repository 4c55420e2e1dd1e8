//! Swapping coins to oneself, in a race with anybody else who holds them. It settles a payment and refreshes old coins.

use super::{Closing, Means, Question, Reply};
use crate::counters::Purpose;
use crate::purse::{Purse, value};
use crate::{Error, Refused, SpentCoin, Swap};
use serde::{Deserialize, Serialize};
use tallow_cashu::Code;
use tallow_cashu::lock::is_condition;
use tallow_cashu::token::Coin;
use tallow_curve::schnorr::SecretKey;

/// How long after a refusal the same coins are not refreshed. Asking again at once would go round for ever.
const REST_SECONDS: u64 = 60;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Reclaim {
    /// The coins whose fate is open.
    pub coins: Vec<Coin>,
    /// The value that has come back.
    pub back: u128,
    /// Whether another spend has any of the coins.
    pub taken: bool,
    pub receipts: Vec<SpentCoin>,
    /// Why `coins` cannot be swapped, though no other spend has them.
    pub refusal: Option<Refused>,
    /// Whether to ask about the coins before the next swap.
    look_first: bool,
    /// Whether a swap has been refused, after which only a look can say what is left.
    #[serde(default)]
    was_refused: bool,
    /// Whether a twin has killed one of the locked coins, so that each must be swapped alone.
    #[serde(default)]
    goes_singly: bool,
}

impl Reclaim {
    pub fn new(coins: Vec<Coin>, look_first: bool) -> Self {
        Self { coins, look_first, ..Self::default() }
    }

    /// Gives up the look before its first swap, which only saves work. Says whether it did.
    pub fn skip_look(&mut self) -> bool {
        !self.was_refused && std::mem::take(&mut self.look_first)
    }

    /// `None` once there is nothing more to try. `keys` open the coins' locks.
    pub fn plan(&self, means: &mut Means, purpose: Purpose, keys: &[&SecretKey]) -> Result<Option<Question>, Error> {
        if self.look_first {
            return Ok(Some(Question::status(self.coins.clone(), true)));
        }
        if self.coins.is_empty() || self.refusal.is_some() {
            return Ok(None);
        }
        let coins = &self.coins[..self.batch()];
        let outputs = means.split(means.purse.net(coins)?, purpose)?;
        Ok(Some(Question::Swap(Swap::unlocking(coins, outputs, keys)?)))
    }

    /// How many of the coins go into the next swap.
    fn batch(&self) -> usize {
        if self.goes_singly { 1 } else { self.coins.len() }
    }

    pub fn hear(&mut self, reply: Reply, purse: &mut Purse) {
        match reply {
            Reply::Swapped(coins) => {
                self.back += value(&coins);
                self.coins.drain(..self.batch());
                purse.add(coins);
            }
            Reply::Refused { try_other_outputs: true, .. } | Reply::Restored { .. } => {}
            Reply::Refused { refusal, .. } if refusal.is(Code::ProofInvalid) && is_condition(&self.coins[0].secret) => {
                if self.batch() == 1 {
                    self.coins.remove(0);
                    self.taken = true;
                }
                self.goes_singly = true;
            }
            // Whatever the reason, only status can say whether another spend got there first.
            Reply::Refused { refusal, .. } => {
                self.refusal = Some(refusal).filter(|refusal| !refusal.is(Code::AlreadySpent));
                (self.look_first, self.was_refused) = (true, true);
            }
            Reply::Status { unspent, receipts } => {
                self.taken |= unspent.len() < self.coins.len();
                self.receipts.extend(receipts);
                self.coins = unspent;
                self.look_first = false;
            }
        }
    }

    /// Coins that could not be refreshed are kept all the same: the bank's books still hold their value.
    pub fn close_refresh(&mut self, Means { purse, time, .. }: &mut Means) -> Closing {
        for coin in &self.coins {
            purse.keysets.entry(coin.id).and_modify(|entry| entry.rests_until = time.saturating_add(REST_SECONDS));
        }
        purse.add(std::mem::take(&mut self.coins));
        Closing::Cleared { amount: self.back }
    }
}
