//! Expired coins, which only the bank's treasury can turn into new ones.

use super::database::Table;
use super::purse::key_of;
use super::question::{Heard, Step};
use super::{Error, EventKind, Order, Shop, Task};
use tallow_cashu::lock::{self, is_condition};
use tallow_cashu::token::{Coin, Token};

/// How many events are read at a time.
const PAGE: usize = 1000;
/// The key of the row which says that expired coins have been handed out. Until then the bank is not asked about them.
const HANDED_OUT: &str = "expired coins are handed out";

impl Shop<'_> {
    /// The coins that the treasury can redeem. A locked one is of a payment that nobody collected, and has its refund's witness.
    pub fn expired_coins(&mut self) -> Result<Vec<Coin>, Error> {
        let mut coins = self.redeemable_coins();
        let mut after = None;
        while coins.iter().any(|coin| is_condition(&coin.secret) && coin.witness.is_none())
            && let events @ [.., last] = &self.events(after, PAGE)?[..]
        {
            after = Some(last.cursor);
            for key in events.iter().filter(|event| event.kind == EventKind::Sent).map(|event| event.key) {
                let Some(Order { task: Task::Pay(payment), .. }) = self.order(key)? else { continue };
                for coin in coins.iter_mut().filter(|coin| payment.token.contains(coin)) {
                    let (mut input, keys) = ([coin.to_input()], self.seed().refund_keys(key.id(), payment.amount));
                    lock::sign(&mut input, &[], None, &keys.each_ref(), None)?;
                    coin.witness = input[0].witness.take();
                }
            }
        }
        Ok(coins)
    }

    /// Whether [`Self::expired_coins`] lacks none: the bank has confirmed which keysets have expired, and neither a scan nor
    /// an order that is under way or overdue may yet add coins of those to the balance.
    pub fn knows_expired_coins(&mut self) -> Result<bool, Error> {
        let next = self.rows.list(Table::Deadlines, &[], 1)?.pop().map(|key| self.payment(key)).transpose()?;
        let has_overdue = next.flatten().is_some_and(|payment| self.is_overdue(&payment, self.memory.facts.time));
        let is_expired = |id| self.keysets().0.get(&id).is_some_and(|it| it.info.expired);
        let may_free_some = |order: &Order| match &order.task {
            // A withdrawal that has a refund's quote is melted.
            Task::Pay(payment) if payment.payout.as_ref().is_none_or(|payout| payout.refund.is_none()) => {
                payment.token.iter().any(|coin| is_expired(coin.id))
            }
            _ => false,
        };
        Ok(self.is_informed()
            && !self.may_be_behind()
            && !has_overdue
            && self.scan_gap().is_none()
            && !self.memory.purse.iter().any(|kept| kept.holder.is_some() && is_expired(kept.coin.id))
            && !self.working().any(|(_, order)| may_free_some(order)))
    }

    /// The expired coins as a token, if there are any.
    pub fn expired_token(&mut self) -> Result<Option<Token>, Error> {
        let (coins, settings) = (self.expired_coins()?, self.settings());
        Ok((!coins.is_empty()).then(|| Token {
            mint: settings.mint.clone(),
            unit: settings.unit.clone(),
            memo: None,
            coins,
        }))
    }

    /// The same, for a caller that hands it to the treasury. The coins stay in the balance until a [check](Self::check_all)
    /// finds them spent, so a token that goes astray can be made again.
    pub fn hand_out_expired(&mut self) -> Result<Option<Token>, Error> {
        let token = self.expired_token()?;
        token.iter().try_for_each(|_| self.set_remark(HANDED_OUT, &true))?;
        Ok(token)
    }

    /// Asks whether the coins that were handed out have been redeemed, and drops those that have.
    pub(super) fn check_handed_out(&mut self, heard: &Heard) -> Step<()> {
        if self.remark::<bool>(HANDED_OUT)?.is_none() {
            return Ok(());
        }
        let look = heard.look(&self.redeemable_coins(), false)?;
        self.drop_redeemed(&Vec::from_iter(look.spent.into_iter().map(|(coin, _)| coin)));
        if look.unspent.is_empty() {
            self.remove_remark(HANDED_OUT)?;
        }
        Ok(())
    }

    fn redeemable_coins(&self) -> Vec<Coin> {
        let is_redeemable = |coin: &Coin| self.keysets()[coin.id].info.expired && !self.keysets()[coin.id].info.revoked;
        self.coins().into_iter().filter(is_redeemable).collect()
    }

    /// Drops expired coins that the bank calls spent.
    pub fn drop_redeemed(&mut self, coins: &[Coin]) {
        coins.iter().for_each(|coin| self.memory.purse.remove(&key_of(coin)));
    }
}
