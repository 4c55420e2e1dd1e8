//! A shop's history. An event commits together with the change that it tells of.

use super::database::Table;
use super::{Error, Key, Order, OrderId, Shop, Task};
use crate::invoice::id_of;
use serde::{Deserialize, Serialize};

/// An event's place in its shop's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Counts up from 1.
    pub number: u64,
    /// Drawn each time the shop is opened. A wallet that is rolled back uses numbers again, but not with the same run.
    pub run: u32,
}

/// Something that has happened to a shop's money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Its place.
    pub cursor: Cursor,
    /// The bank's time, when the shop had last asked. Zero if that is not known.
    pub time: u64,
    /// Its order.
    pub key: Key,
    /// What the caller named that.
    pub name: Option<OrderId>,
    /// What the caller named the refund, if it tells of one. `name` is then that of the sale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refund: Option<OrderId>,
    /// What happened.
    pub kind: EventKind,
    /// What came in, after the fee, or what the other party gets.
    pub amount: u128,
    /// What the bank charged, or will charge the payee. For a token that is received, its payer has borne that.
    /// It is `None` if only a lost copy of the wallet knew.
    pub fee: Option<u128>,
    /// That of the order's invoice.
    pub memo: Option<String>,
    /// Another copy of the wallet did it, or may have, and this one has only learnt of it.
    pub by_copy: bool,
    /// It is `by_copy`, and its fee is no guess. Releases up to 0.6.0 wrote 0 for a fee that they did not know.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    knows_copys_fee: bool,
}

/// The kinds of event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// A sale is paid. Each has this once at most.
    Paid,
    /// An offer has expired, and no copy of the wallet was paid for it. Or the coins of a refund have, uncollected.
    Expired,
    /// A token has cleared that pays no open sale.
    Received,
    /// A payment's token is made.
    Sent,
    /// Somebody else has spent it.
    Collected,
    /// Its coins have come back, since it was settled.
    TakenBack,
    /// The same, since nobody had collected it by its deadline.
    Lapsed,
    /// A deposit is minted.
    Deposited,
    /// A withdrawal is melted.
    Withdrawn,
    /// A rejected payout has come back.
    Returned,
    /// A withdrawal is not paid out, and its money cannot come back. Or the bank refuses to mint a deposit that is paid.
    Failed,
    /// Coins have been swapped for new ones.
    Refreshed,
    /// A server may run from an old copy, so the events before this one may lack some that it had reported.
    Restored,
}

/// An event's sums.
#[derive(Clone, Copy)]
pub struct Sums {
    pub amount: u128,
    pub fee: Option<u128>,
    pub by_copy: bool,
}

impl Sums {
    pub const NONE: Self = Self { amount: 0, fee: Some(0), by_copy: false };

    pub fn new(amount: impl Into<u128>, fee: u128) -> Self {
        Self { amount: amount.into(), fee: Some(fee), by_copy: false }
    }

    pub fn by_copy(amount: impl Into<u128>, fee: Option<u128>) -> Self {
        Self { amount: amount.into(), fee, by_copy: true }
    }
}

impl Shop<'_> {
    /// The first `limit` events after a cursor, or from the beginning.
    pub fn events(&mut self, after: Option<Cursor>, limit: usize) -> Result<Vec<Event>, Error> {
        let start = after.map_or(0, |cursor| cursor.number).to_be_bytes();
        if self.rows.get::<Event>(Table::Events, &start)?.map(|event| event.cursor) != after {
            return Err(Error::Cursor);
        }
        self.events_after(after.map_or(0, |cursor| cursor.number), limit)
    }

    /// The first `limit` events whose numbers are above this one.
    pub fn events_after(&mut self, number: u64, limit: usize) -> Result<Vec<Event>, Error> {
        let mut events: Vec<Event> = self.rows.list(Table::Events, &number.to_be_bytes(), limit)?;
        for event in events.iter_mut().filter(|event| event.by_copy && !event.knows_copys_fee) {
            event.fee.take_if(|fee| *fee == 0);
        }
        // A payment that a scan has rebuilt gets its names only when it is asked for again.
        for event in events.iter_mut().filter(|event| event.name.is_none() && matches!(event.key, Key::Out(_))) {
            if let Some(Order { name, task: Task::Pay(payment), .. }) = self.order(event.key)? {
                (event.name, event.refund) = (name.or(payment.order), payment.refund);
            }
        }
        Ok(events)
    }

    /// That of its latest event.
    pub fn last_cursor(&mut self) -> Result<Option<Cursor>, Error> {
        Ok(self.rows.last::<Event>(Table::Events)?.map(|event| event.cursor))
    }

    /// Adds a [`Restored`](EventKind::Restored) event at this time, unless it has added one since it was opened.
    pub fn tell_of_restore(&mut self, time: u64) -> Result<(), Error> {
        if std::mem::replace(&mut self.memory.has_told_of_restore, true) {
            return Ok(());
        }
        let (key, order) = (Key::In(id_of(&[b"restored"])), Order::new(None, time, Task::Refresh));
        self.record(key, &order, EventKind::Restored, Sums::NONE)
    }

    pub(super) fn record(&mut self, key: Key, order: &Order, kind: EventKind, sums: Sums) -> Result<(), Error> {
        let number = 1 + match self.memory.last_event {
            Some(last) => last,
            None => self.last_cursor()?.map_or(0, |cursor| cursor.number),
        };
        self.memory.last_event = Some(number);
        let (cursor, Sums { amount, fee, by_copy }) = (Cursor { number, run: self.memory.run }, sums);
        let (name, memo) = (order.callers_name().cloned(), order.invoice().and_then(|invoice| invoice.memo.clone()));
        let time = self.memory.facts.now().max(order.began_at);
        let refund = if let Task::Pay(payment) = &order.task { payment.refund.clone() } else { None };
        self.memory.changes.insert(key);
        let knows_copys_fee = by_copy && fee.is_some();
        let event = Event { cursor, time, key, name, refund, kind, amount, fee, memo, by_copy, knows_copys_fee };
        self.rows.put(Table::Events, &number.to_be_bytes(), &event)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Seed, Settings, Wallet};
    use serde_json::json;
    use tallow_cashu::Hex;

    /// purse-2
    #[test]
    fn a_fee_that_release_0_6_0_guessed_is_unknown() {
        let folder = tempfile::tempdir().unwrap();
        let fill = |turn: &mut crate::Turn| {
            let (seed, receipt_key) = (Seed(Hex([1; 64])), Hex([2; 33]));
            let shop =
                &mut turn.add_shop("cafe", Settings { mint: "".into(), unit: "sat".into(), receipt_key, seed })?;
            let key = Key::In(Hex([3; 12]));
            for (number, (fee, by_copy)) in (1u64..).zip([(0, true), (2, true), (0, false)]) {
                let row = json!({
                    "cursor": { "number": number, "run": 1 }, "time": 1, "key": key, "name": null, "kind": "paid",
                    "amount": 21, "fee": fee, "memo": null, "by_copy": by_copy,
                });
                shop.rows.put(Table::Events, &number.to_be_bytes(), &row)?;
            }
            shop.record(key, &Order::new(None, 1, Task::Refresh), EventKind::Paid, Sums::by_copy(21u64, Some(0)))?;
            let fees = Vec::from_iter(shop.events(None, 10)?.iter().map(|event| event.fee));
            assert_eq!(fees, [None, Some(2), Some(0), Some(0)]);
            Ok(())
        };
        Wallet::create(&tallow_disk::OsDisk::new(folder.path()).unwrap(), [4; 32], fill).unwrap();
    }
}
