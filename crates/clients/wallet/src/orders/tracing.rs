//! Whether a token that is spent went to this wallet or a copy of it, and for which order.

use super::database::Table;
use super::events::Sums;
use super::order::digest;
use super::purse::{key_of, row_key};
use super::question::{Heard, Look, Pause, Step};
use super::{Ending, Error, Key, Order, Reason, Receive, Shop};
use crate::invoice::id_of;
use crate::mark;
use std::cell::LazyCell;
use tallow_cashu::lock::{Condition, Witness, is_condition, secret_digest};
use tallow_cashu::{Hex, Point};
use tallow_curve::schnorr::SecretKey;

impl Shop<'_> {
    /// Ends the order of a spent token, by whether a copy of the wallet has taken it for the same sale.
    pub(super) fn trace(
        &mut self,
        key: Key,
        order: &Order,
        receive: &Receive,
        look: &Look,
        heard: &Heard,
    ) -> Step<Ending> {
        let name = receive.order.or(receive.invoice).map(|id| self.paid_with(id, &receive.digest()));
        let lock_keys = match receive.invoice {
            Some(id) => self.seed().payee_keys(id, receive.price()).into(),
            None => vec![self.seed().identity()],
        };
        // A mark tells the invoice, but not the order. Some locks leave no room for one, archived coins have lost theirs,
        // and the swap for an invoice of 0.3.0 has none.
        // A token that an order has adopted bears the mark of none.
        let of_none = receive.is_named.then(|| self.seed().mark_key(receive.bare_key().id(), 0));
        let mark_keys = Vec::from_iter([self.marker(receive).key()].into_iter().chain(of_none));
        let is_signed = look.was_signed_by(&mark_keys, &lock_keys);
        let may_lack_mark = look.receipts().iter().all(|it| it.receipt.witness.is_none())
            || receive.coins.iter().all(|coin| is_condition(&coin.secret));
        let is_own = look.unspent.is_empty()
            && (is_signed && !receive.is_named || (is_signed || may_lack_mark) && heard.is_used(name.as_slice())?);
        if !is_own && !receive.is_named && self.sale(receive.invoice)?.is_none() && self.has_taken_back(receive)? {
            return Ok(Ending::Cleared { amount: receive.amount, by_copy: true });
        }
        if !is_own || self.is_part_of_another(receive)? {
            return Ok(Ending::Refused(Reason::Spent(look.receipts())));
        }
        let first = self.order_with_coins(receive.bare_key())?;
        if first.is_none_or(|first| first == key || self.memory.jobs.contains_key(&first)) {
            self.suspect();
        }
        let fee = self.keysets().fee(&receive.coins);
        Ok(self.credit(key, order, receive, Sums::by_copy(receive.amount, Some(fee)))?)
    }

    /// Whether the token is one of the shop's own that settling has brought back. It waits for a swap that may do so.
    fn has_taken_back(&mut self, receive: &Receive) -> Step<bool> {
        let open: Option<Key> = self.rows.get(Table::Handed, &row_key(&key_of(&receive.coins[0])))?;
        if open.and_then(|key| self.memory.jobs.get(&key)).is_some_and(|job| job.order.swap.is_some()) {
            return Err(Pause::Wait);
        }
        Ok(self.alias(Key::Out(receive.bare_key().id()))?.is_some())
    }

    /// An alias for each coin that the lasting key can open. Its signature shows who spent a coin, but not with which others.
    pub(super) fn lasting_aliases(&self, receive: &Receive) -> Vec<Key> {
        let own = LazyCell::new(|| self.seed().identity().public());
        let is_own =
            |lock: Condition| lock.payee.keys.iter().chain(&lock.refund.keys).any(|key| key.0[1..] == own[1..]);
        let coins =
            receive.coins.iter().filter(|coin| Condition::parse(&coin.secret).ok().flatten().is_some_and(is_own));
        coins.map(|coin| Key::In(id_of(&[b"coin", coin.secret.as_bytes()]))).collect()
    }

    fn is_part_of_another(&mut self, receive: &Receive) -> Result<bool, Error> {
        let bare = receive.bare_key();
        self.lasting_aliases(receive)
            .into_iter()
            .try_fold(false, |is_part, coin| Ok(is_part || self.alias(coin)?.is_some_and(|token| token != bare)))
    }

    /// Whether the shop has the coins of a token that it has refused, since it took them for another order or for none.
    pub fn has_coins_of(&mut self, key: Key) -> Result<bool, Error> {
        let first = self.holder(key)?.filter(|first| *first != key);
        Ok(first.map(|first| self.order(first)).transpose()?.flatten().is_some_and(|order| order.ending.is_some()))
    }
}

impl Look {
    /// Whether one of `mark_keys` has marked a swap of just the spent coins, or one of `lock_keys` has opened each.
    pub fn was_signed_by(&self, mark_keys: &[SecretKey], lock_keys: &[SecretKey]) -> bool {
        let [mark_keys, lock_keys] =
            [mark_keys, lock_keys].map(|keys| keys.iter().map(|key| Hex(key.public())).collect::<Vec<Point>>());
        let (receipts, inputs) =
            (self.receipts(), digest(&self.spent.iter().map(|it| it.0.clone()).collect::<Vec<_>>()));
        let is_marked =
            |key| receipts.iter().any(|it| matches!(mark::read(&it.receipt, &inputs, key), Some((_, true))));
        let signers = |coin: &crate::SpentCoin| {
            let witness = Witness::parse(coin.receipt.witness.as_deref()).ok()?;
            let evidence = Condition::parse(&coin.secret).ok()??.evidence(&secret_digest(&coin.secret), &witness);
            evidence.path().and(evidence.payee.or(evidence.refund))
        };
        let is_opened = |coin| signers(coin).is_some_and(|keys| keys.iter().any(|key| lock_keys.contains(key)));
        receipts.len() == self.spent.len() && (mark_keys.iter().any(is_marked) || receipts.iter().all(is_opened))
    }
}
