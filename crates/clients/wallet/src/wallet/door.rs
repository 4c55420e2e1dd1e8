//! What a stranger's token must pass before the wallet keeps it.
//!
//! A swap is kept until its outcome is final. So the door lets in only coins whose swap the bank can answer.

use super::Wallet;
use crate::deal::{Deal, Receive, Task};
use crate::{Error, Id, LOCK_SECONDS_MAX, Swap};
use tallow_cashu::limits::{ARRAY_ITEMS_MAX, BODY_BYTES_MAX, SECRET_BYTES_MAX, WITNESS_BYTES_MAX};
use tallow_cashu::lock::{LOCKTIME_MARGIN, is_condition};
use tallow_cashu::token::{Coin, CoinDleq};
use tallow_client::to_json;

/// More than the outputs for any amount take in a request.
const OUTPUTS_BYTES_MAX: usize = 16 << 10;

/// Takes the secret and the witness of each coin.
pub fn check_sizes<'a>(
    mut coins: impl ExactSizeIterator<Item = (&'a String, &'a Option<String>)>,
) -> Result<(), Error> {
    let is_long = |(secret, witness): (&String, &Option<String>)| {
        secret.len() > SECRET_BYTES_MAX || witness.as_ref().is_some_and(|it| it.len() > WITNESS_BYTES_MAX)
    };
    if coins.len() > ARRAY_ITEMS_MAX {
        return Err(Error::Coins("it has more coins than the bank takes in one swap"));
    }
    if coins.any(is_long) {
        return Err(Error::Coins("a coin's secret or witness is longer than the bank allows"));
    }
    Ok(())
}

impl Wallet {
    pub(super) fn check_coins(&mut self, coins: &[Coin]) -> Result<(), Error> {
        for coin in coins {
            let key =
                *self.keyset(coin.id)?.keys.get(&coin.amount).ok_or(Error::Coins("no coin has such an amount"))?;
            let holds = |CoinDleq { e, s, r }| {
                tallow_curve::wallet::verify_coin(&key.0, coin.secret.as_bytes(), &coin.c.0, &e.0, &s.0, &r.0)
            };
            if !coin.dleq.is_none_or(holds) {
                return Err(Error::Coins("a coin is forged or damaged"));
            }
        }
        Ok(())
    }

    /// Locked coins that name a payment of this wallet's must buy its amount. The refund key of a payment that a release
    /// up to 0.3.0 made would sign for any.
    pub(super) fn check_refund(&self, coins: &[Coin], named: Option<Id>, net: u64) -> Result<(), Error> {
        let Some(id) = named.filter(|_| coins.iter().any(|coin| is_condition(&coin.secret))) else { return Ok(()) };
        let at_rest = self.at_rest(id)?;
        match self.state.deals.get(&id).or(at_rest.as_ref()) {
            Some(Deal { task: Task::Pay(payment), .. }) if payment.amount != net => {
                Err(Error::Coins("it is not for the amount of the payment that it names"))
            }
            _ => Ok(()),
        }
    }

    /// When the bank will take a token's swap, which is `saved` if it has one. Fails unless that is by `time`, or the
    /// token is this wallet's own and its lock is no longer than an invoice can ask for.
    pub(super) fn opens_at(&self, receive: &Receive, saved: Option<&Swap>, time: u64) -> Result<u64, Error> {
        let (seed, purse) = (&self.settings.seed, &self.state.purse);
        let (swap, room) = match saved {
            Some(swap) => (swap, BODY_BYTES_MAX),
            None => (&receive.swap(seed, purse, Vec::new())?, BODY_BYTES_MAX - OUTPUTS_BYTES_MAX),
        };
        check_sizes(swap.inputs.iter().map(|input| (&input.secret, &input.witness)))?;
        if to_json(&swap.request()).len() > room {
            return Err(Error::Coins("it is larger than the bank takes in one swap"));
        }
        let opens_at = swap.opens_at()?;
        match opens_at.saturating_sub(time) {
            0 => Ok(opens_at),
            _ if !receive.is_own_refund(seed, purse) => {
                Err(Error::Coins("it is locked to somebody else, and its locktime has not passed"))
            }
            wait if wait <= u64::from(LOCK_SECONDS_MAX) + LOCKTIME_MARGIN => Ok(opens_at),
            _ => Err(Error::LockedUntil(opens_at)),
        }
    }

    /// Whether a deal has a token that did not come through this door.
    pub(super) fn is_unchecked(&self, id: Id) -> bool {
        let task = self.state.deals.get(&id).map(|deal| &deal.task);
        matches!(task, Some(Task::Receive(receive)) if receive.opens_at.is_none() && receive.is_undecided())
    }

    /// Drops the tokens that an earlier release kept and this one would not. `time` is the bank's, this instant. A
    /// copy of a swap can arrive at any time, so one that was sent is kept if its locks open before its coins expire.
    pub(super) fn turn_out_old_tokens(&mut self, time: u64) {
        let unchecked: Vec<_> = self.state.deals.keys().copied().filter(|id| self.is_unchecked(*id)).collect();
        for id in unchecked {
            let mut deal = self.state.deals.remove(&id).expect("listed above");
            let swap = deal.swaps_in_doubt().next().cloned();
            let Task::Receive(receive) = &mut deal.task else { unreachable!("only a token is unchecked") };
            let expiry = receive.coins.iter().map(|coin| self.state.purse.keysets[&coin.id].expiry()).min();
            let latest = expiry.filter(|_| swap.is_some()).unwrap_or(0).max(time.saturating_add(LOCKTIME_MARGIN));
            receive.opens_at = self.opens_at(receive, swap.as_ref(), latest).ok();
            if receive.opens_at.is_some() {
                self.state.deals.insert(id, deal);
            } else if let Some(swap) = swap.filter(|_| receive.invoice_of_outputs().is_none()) {
                self.state.purse.give_back(&swap.outputs);
            }
            self.unsaved = true;
        }
    }
}
