//! Taking in what another program has kept for a seed. It only adds what is missing, so it can be repeated.

use super::database::Table;
use super::events::Sums;
use super::purse::Belief;
use super::shop::bytes;
use super::upgrade::Upgrade;
use super::{Ending, Error, EventKind, HIGH_START, Key, Leaks, Order, Shop, Task};
use crate::{Keyset, KeysetInfo, Source};
use std::collections::BTreeSet;
use tallow_cashu::token::Coin;

/// The rows to add. Every keyset that a coin or a swap is of must be among them, or known to the shop.
#[derive(Debug, Default)]
pub struct Import {
    /// The keysets.
    pub keysets: Vec<ImportedKeyset>,
    /// The seed's own coins, with the inputs of its saved swaps.
    pub coins: Vec<Coin>,
    /// The secrets of those that are to be swapped at once.
    pub misplaced: BTreeSet<String>,
    /// In the order of their events. A saved swap is sent again unchanged.
    pub orders: Vec<(Key, Order)>,
    /// Other keys of sales, each with the key under which that is filed.
    pub aliases: Vec<(Key, Key)>,
    /// What past payees may know.
    pub leaks: Leaks,
}

/// A keyset, and how far the seed has got in it.
#[derive(Debug)]
pub struct ImportedKeyset {
    /// As it was last listed.
    pub info: KeysetInfo,
    /// Its keys, if they were kept.
    pub keys: Option<Keyset>,
    /// The first counter that is unused.
    pub next: u64,
    /// One more than the highest that is known to be signed.
    pub signed_end: u64,
    /// Whether the bank has said that its coins have expired.
    pub expired: bool,
}

impl Shop<'_> {
    /// Adds the rows that it lacks. The coins that they leave out are found by a [rescan](Self::rescan).
    pub fn import(&mut self, import: Import) -> Result<(), Error> {
        let Import { keysets, coins, misplaced, orders, aliases, leaks } = import;
        for ImportedKeyset { info, keys, next, signed_end, expired } in keysets {
            let keys = keys.filter(|keys| keys.info.id == info.id && keys.matches_id());
            keys.iter().try_for_each(|keys| self.rows.put(Table::Keys, info.id.as_bytes(), keys))?;
            let entry = self.add_keyset(info);
            (entry.has_keys, entry.info.expired) = (entry.has_keys || keys.is_some(), entry.info.expired || expired);
            entry.counters.raise(next, signed_end);
            if leaks != Leaks::None && next >= HIGH_START {
                entry.go_high();
            }
        }
        self.note_leaks(leaks);
        self.memory.stored.upgrade = Upgrade::Due;
        for (alias, key) in aliases.into_iter().filter(|(alias, key)| alias != key) {
            self.rows.put(Table::Aliases, &bytes(alias), &key)?;
        }
        let mut used: BTreeSet<_> = coins.iter().map(|coin| coin.id).collect();
        for (_, Order { task, swap, .. }) in orders.iter().filter(|(_, order)| order.ending.is_none()) {
            used.extend(swap.iter().flat_map(|swap| &swap.inputs).map(|input| input.id));
            used.extend(swap.iter().flat_map(|swap| &swap.outputs).map(|output| output.message.id));
            match task {
                Task::Receive(receive) => used.extend(receive.coins.iter().map(|coin| coin.id)),
                Task::Pay(payment) => used.extend(payment.token.iter().map(|coin| coin.id)),
                _ => {}
            }
        }
        if let Some(id) = used.iter().find(|id| !self.keysets().0.contains_key(id)) {
            return Err(Error::Damaged(format!("what is to be imported lacks the keyset {id}")));
        }
        for coin in coins {
            let is_misplaced = leaks == Leaks::Possible || misplaced.contains(&coin.secret);
            self.keep(coin, Belief::Doubted, is_misplaced)?;
        }
        // Sales come first, since a token's swap may have their outputs.
        let (sales, others): (Vec<_>, _) = orders.iter().partition(|(_, order)| matches!(order.task, Task::Sale(_)));
        let mut added = BTreeSet::new();
        for (key, order) in sales.into_iter().chain(others) {
            added.extend(self.import_order(*key, order)?.then_some(*key));
        }
        orders
            .iter()
            .filter(|(key, _)| added.contains(key))
            .try_for_each(|(key, order)| self.import_events(*key, order))
    }

    /// Returns whether the shop lacked it.
    fn import_order(&mut self, key: Key, order: &Order) -> Result<bool, Error> {
        if self.order(key)?.is_some_and(|known| known.ending.is_none_or(|ending| ending.is_final())) {
            return Ok(false);
        }
        let mut has_own_counters = order.ending.is_none();
        if let Task::Receive(receive) = &order.task {
            has_own_counters &= self.sale(receive.invoice)?.is_none_or(|(_, sale)| sale.outputs.is_empty());
            let (bare, is_cleared) = (receive.bare_key(), matches!(order.ending, Some(Ending::Cleared { .. })));
            if is_cleared || self.order_with_coins(bare)?.is_none() {
                self.rows.put(Table::Aliases, &bytes(bare), &key)?;
            }
        }
        for output in order.swap.iter().filter(|_| has_own_counters).flat_map(|swap| &swap.outputs) {
            if let Source::Counter(counter) = output.source {
                self.memory.stored.keysets.entry(output.message.id).counters.hold(counter);
            }
        }
        self.file(key, order.clone()).map(|()| true)
    }

    fn import_events(&mut self, key: Key, order: &Order) -> Result<(), Error> {
        let mut events = Vec::new();
        match (&order.task, &order.ending) {
            (Task::Sale(_), &Some(Ending::Cleared { amount, .. })) => events.push((EventKind::Paid, amount.into())),
            (Task::Receive(receive), &Some(Ending::Cleared { amount, .. }))
                if self.sale(receive.invoice)?.is_none() =>
            {
                events.push((EventKind::Received, amount.into()));
            }
            (Task::Pay(payment), ending) => {
                let amount = u128::from(payment.amount);
                let (back, is_taken) = match ending {
                    Some(Ending::Back { amount }) => (*amount, false),
                    Some(Ending::Taken { back, .. }) => (*back, true),
                    _ => (0, false),
                };
                let is_overdue = payment.settling.as_ref().is_some_and(|settling| settling.is_overdue);
                events.extend((!payment.token.is_empty() || back > 0 || is_taken).then_some((EventKind::Sent, amount)));
                events.extend(
                    (back > 0).then_some((if is_overdue { EventKind::Lapsed } else { EventKind::TakenBack }, back)),
                );
                events.extend(is_taken.then_some((EventKind::Collected, amount.saturating_sub(back))));
            }
            _ => {}
        }
        // Those releases recorded no fees.
        let sums = |amount| Sums { amount, fee: None, by_copy: false };
        events.into_iter().try_for_each(|(kind, amount)| self.record(key, order, kind, sums(amount)))
    }
}
