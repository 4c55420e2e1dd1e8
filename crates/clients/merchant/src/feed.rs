//! A shop's events, a page at a time. The feed's reply and a webhook's body are the same page.

use crate::problem::{Code, Reply};
use crate::shop::{Seen, ShopHandle};
use serde::{Serialize, Serializer};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;
use tallow_wallet::{Cursor, Ending, Error, Event, EventKind, Order, Shop, Task};

/// The wallet has one set of names for all kinds of order. This keeps the ids of withdrawals apart from those of sales.
pub const WITHDRAWAL_PREFIX: &str = "withdrawal:";

/// A place in a feed. `None` is before the first event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place(pub Option<Cursor>);

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(Cursor { number, run }) => write!(f, "{number}-{run:08x}"),
            None => f.write_str("0"),
        }
    }
}

impl FromStr for Place {
    type Err = crate::problem::Problem;

    fn from_str(text: &str) -> Reply<Self> {
        let cursor = |(number, run): (&str, &str)| {
            Some(Self(Some(Cursor { number: number.parse().ok()?, run: u32::from_str_radix(run, 16).ok()? })))
        };
        let place = if matches!(text, "" | "0") { Some(Self(None)) } else { text.split_once('-').and_then(cursor) };
        place.ok_or_else(|| Code::InvalidRequest.because("`after` is not a cursor that the feed has given"))
    }
}

impl Serialize for Place {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[derive(Serialize)]
pub struct Page {
    shop: String,
    pub events: Vec<Item>,
    pub cursor: Place,
}

#[derive(Serialize)]
pub struct Item {
    id: Place,
    kind: Kind,
    time: u64,
    order: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refund: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    withdrawal: Option<String>,
    amount: u128,
    /// `None` if only a lost server knew.
    fee: Option<u128>,
    /// Present for a sale: how much of `amount` is above its price. If that is not known, `amount` is only the price.
    #[serde(skip_serializing_if = "Option::is_none")]
    excess: Option<Option<u128>>,
    /// A server that was lost may have reported it too.
    recovered: bool,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Kind {
    Renamed(&'static str),
    AsInTheWallet(EventKind),
}

impl From<Event> for Item {
    fn from(event: Event) -> Self {
        let name = event.name.map(|name| name.to_string());
        let withdrawal = name.as_ref().and_then(|name| name.strip_prefix(WITHDRAWAL_PREFIX)).map(String::from);
        // The only tokens that a shop hands out are refunds.
        let kind = match event.kind {
            EventKind::Sent => Kind::Renamed("refunded"),
            EventKind::Collected => Kind::Renamed("refund_collected"),
            EventKind::TakenBack | EventKind::Lapsed if withdrawal.is_none() => Kind::Renamed("refund_returned"),
            EventKind::TakenBack | EventKind::Lapsed | EventKind::Returned => Kind::Renamed("withdrawal_returned"),
            EventKind::Expired if event.refund.is_some() => Kind::Renamed("refund_failed"),
            // It had no `withdrawn`, so its money is no income.
            EventKind::Refreshed if withdrawal.is_some() => Kind::Renamed("withdrawal_cancelled"),
            EventKind::Failed => Kind::Renamed("withdrawal_failed"),
            kind => Kind::AsInTheWallet(kind),
        };
        Self {
            id: Place(Some(event.cursor)),
            kind,
            time: event.time,
            order: name.filter(|_| withdrawal.is_none()),
            refund: event.refund.map(|name| name.to_string()),
            withdrawal,
            amount: event.amount,
            fee: event.fee,
            excess: None,
            recovered: event.by_copy,
        }
    }
}

/// Only the token shows by how much a sale was overpaid, or its fee. A restored shop may have seen neither.
fn excess(shop: &mut Shop, paid: &Event) -> Result<Option<u128>, Error> {
    let Some(Order { task: Task::Sale(sale), .. }) = shop.order(paid.key)? else { return Ok(None) };
    let has_seen_token = paid.fee.is_some() && (!paid.by_copy || sale.paid_by.is_some());
    Ok(sale.invoice.filter(|_| has_seen_token).map(|invoice| paid.amount.saturating_sub(invoice.amount.into())))
}

/// Up to `limit` events. While there are none, it waits.
pub async fn page(handle: &ShopHandle, after: Place, limit: usize, wait: Duration) -> Reply<Page> {
    let name = handle.name.clone();
    let look = move |shop: &mut Shop| {
        let mut page = Page { shop: name.to_string(), events: Vec::new(), cursor: after };
        while page.events.is_empty() {
            let events = shop.events(page.cursor.0, limit)?;
            let Some(last) = events.last() else { return Ok(Seen::SoFar(page)) };
            page.cursor = Place(Some(last.cursor));
            for mut event in events {
                // The event of a withdrawal that is called off has the value of the coin whose swap did that.
                if event.kind == EventKind::Refreshed
                    && let Some(Order { task: Task::Pay(payment), ending: Some(Ending::CalledOff), .. }) =
                        shop.order(event.key)?
                    && payment.payout.is_some()
                {
                    event.amount = payment.amount.into();
                }
                let excess = (event.kind == EventKind::Paid).then(|| excess(shop, &event)).transpose()?;
                let item = Item { excess, recovered: crate::restores::may_be_repeat(shop, &event)?, ..event.into() };
                let is_news = item.fee != Some(0) || !matches!(item.kind, Kind::AsInTheWallet(EventKind::Refreshed));
                page.events.extend(is_news.then_some(item));
            }
        }
        Ok(Seen::Settled(page))
    };
    handle.watch(None, wait, look).await
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_cursor_is_read_as_it_was_written(cursor: Option<(u64, u32)>) {
            let place = Place(cursor.map(|(number, run)| Cursor { number, run }));
            assert_eq!(place.to_string().parse::<Place>().unwrap(), place);
        }
    }
}
