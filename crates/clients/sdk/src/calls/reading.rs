//! The calls that need no network.

use super::paying::read_bill;
use super::{AsyncWallet, WORDS};
use crate::reports::narrow;
use crate::{Backend, Balance, Entry, Inspection, OpenOrder, Result, State, TextKind, WalletError};
use std::collections::BTreeMap;
use tallow_cashu::amount::decimals;
use tallow_wallet::{Bill, Error, Event, Key, Order, Shop, Task, find_token};

impl<B: Backend> AsyncWallet<B> {
    /// The words that restore the wallet. Whoever has them has the money. A folder that `tallow wallet` made does not hold them.
    pub async fn words(&mut self) -> Result<Option<String>> {
        self.call(async |driver| Ok(driver.shop(|shop| shop.remark(WORDS))?)).await
    }

    /// Where the money is, by the wallet's own records.
    pub async fn balance(&mut self) -> Result<Balance> {
        self.call(async |driver| Ok(driver.shop(balance)?)).await
    }

    /// The latest entries, newest first. For the next page, give the number of the last one as `before`.
    pub async fn history(&mut self, limit: u32, before: Option<u64>) -> Result<Vec<Entry>> {
        let page = |shop: &mut Shop| {
            let latest = shop.last_cursor()?.map_or(0, |cursor| cursor.number);
            let newest = before.map_or(latest, |before| before.saturating_sub(1).min(latest));
            let count = u32::try_from(newest).map_or(limit, |all| all.min(limit));
            shop.events_after(newest - u64::from(count), count as usize)
        };
        self.call(async |driver| Ok(driver.shop(page)?.into_iter().rev().map(entry).collect())).await
    }
}

/// What a token, an invoice or a payment request says, for the user to see before the app acts on it.
pub fn inspect(text: &str) -> Result<Inspection> {
    let (amount, memo) = match (read_bill(text), find_token(text)) {
        (Ok(Bill::Invoice(invoice)), _) => (invoice.amount, invoice.memo),
        (Ok(Bill::Request(request)), _) => {
            let amount =
                request.amount.ok_or_else(|| WalletError::InvalidInvoice("the request names no amount".into()))?;
            // A payee may charge for the way in which the payer's bank pays out.
            let charge = request.methods.iter().filter_map(|method| method.fee).max().unwrap_or(0);
            (amount.saturating_add(charge), request.description)
        }
        (_, Ok(token)) => {
            return Ok(Inspection { kind: TextKind::Token, amount: narrow(token.amount()), memo: token.memo });
        }
        (_, Err(error)) if text.contains("cashu") => return Err(WalletError::InvalidToken(error.to_string())),
        (Err(error), _) => return Err(error),
    };
    Ok(Inspection { kind: TextKind::Invoice, amount, memo })
}

fn balance(shop: &mut Shop) -> std::result::Result<Balance, Error> {
    let mut orders = BTreeMap::from_iter(shop.unsettled()?);
    orders.extend(shop.working().map(|(key, order)| (key, order.clone())));
    let open = orders.into_iter().filter_map(|(key, order)| open_order(shop, key, &order).transpose());
    let open = open.collect::<std::result::Result<_, _>>()?;
    let (coins, unit) = (shop.balance(), shop.settings().unit.clone());
    Ok(Balance {
        available: narrow(coins.available),
        tied_up: narrow(coins.tied_up),
        frozen: narrow(coins.frozen),
        expired: narrow(coins.expired),
        decimals: decimals(&unit),
        unit,
        restoring: shop.is_scanning(),
        open,
    })
}

fn open_order(shop: &mut Shop, key: Key, order: &Order) -> std::result::Result<Option<OpenOrder>, Error> {
    let (state, amount) = match &order.task {
        _ if order.ending.is_some() || !shop.is_saved(key)? => return Ok(None),
        Task::Pay(it) if it.payout.as_ref().is_some_and(|payout| payout.refund.is_some()) => return Ok(None),
        Task::Pay(it) if it.token.is_empty() || it.settling.is_some() || it.is_withdrawal() => {
            (State::Pending, it.amount)
        }
        Task::Pay(it) if shop.was_accepted(key)? => (State::Delivered, it.amount),
        Task::Pay(it) => (if shop.has_address(key)? { State::Pending } else { State::Sent }, it.amount),
        Task::Deposit(quote) => (if order.swap.is_some() { State::Pending } else { State::Requested }, quote.amount),
        Task::Receive(it) => (State::Pending, it.amount),
        Task::Sale(_) | Task::Refresh | Task::Naming(_) => return Ok(None),
    };
    let id = order.callers_name().map_or_else(|| key.id().to_string(), ToString::to_string);
    Ok(Some(OpenOrder { id, state, amount, outgoing: matches!(key, Key::Out(_)) }))
}

fn entry(event: Event) -> Entry {
    Entry {
        number: event.cursor.number,
        time: (event.time > 0).then_some(event.time),
        kind: event.kind,
        amount: narrow(event.amount),
        fee: event.fee.map(narrow),
        id: event.name.map(|name| name.to_string()),
        memo: event.memo,
        by_copy: event.by_copy,
    }
}
