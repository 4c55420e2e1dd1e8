//! The payee's orders. Giving the same token again names the same deal and starts nothing.

use super::{MEMO_PREFIX, Wallet, check_amount, check_lock, door};
use crate::counters::Purpose;
use crate::deal::{Deal, Receive, Reply, Task};
use crate::invoice::id_of;
use crate::purse::fewest_coins;
use crate::{Closing, Error, Id, Invoice, KeysetInfo, Output, Received, ShortLock, files, serial};
use serde::{Deserialize, Serialize};
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::{Code, Digest, Hex, side_digest};

pub(super) const WRONG_AMOUNT: Error = Error::Coins("it is not for the amount of its invoice");

/// An invoice as its payee keeps it. Version 1 has the first two fields, as an array.
#[derive(Serialize, Deserialize)]
pub struct Written {
    pub invoice: Invoice,
    pub outputs: Vec<Output>,
    #[serde(default)]
    pub serial: u64,
    /// The bank's time, no later than the writing.
    #[serde(default)]
    pub time: u64,
}

impl Wallet {
    /// Writes an invoice that differs from every other. With `lock_seconds`, the coins are locked to this wallet for
    /// that long.
    pub fn invoice(&mut self, amount: u64, memo: Option<String>, lock_seconds: Option<u32>) -> Result<Invoice, Error> {
        let time = self.check_ready()?;
        check_amount(amount)?;
        check_lock(lock_seconds)?;
        let KeysetInfo { id: keyset, marks, .. } = self.state.purse.active()?.info;
        let (mut means, amounts) = (self.means(), fewest_coins(amount));
        // Outputs that are out of reach are chosen when a token comes, if a mark can then tell the payer of them.
        let outputs = match means.on_counters(&amounts, Purpose::Invoice)? {
            Some(outputs) => outputs,
            None if marks => Vec::new(),
            None => means.random_outputs(&amounts, None)?,
        };
        let (mint, nonce) = (self.settings.mint.clone(), self.fresh_id());
        let digest =
            if outputs.is_empty() { self.settings.seed.digest_of_no_outputs(nonce) } else { Output::digest(&outputs) };
        let mut invoice = Invoice { mint, keyset, amount, memo, outputs: digest, lock: None, nonce: Some(nonce) };
        let (id, seed) = (invoice.id(), &self.settings.seed);
        if marks {
            invoice = invoice.marked_by(Hex(seed.mark_key(id, amount).public()));
        }
        if let Some(seconds) = lock_seconds {
            invoice = invoice.locked(Hex(seed.payee_keys(id, amount)[0].public()), seconds, &seed.identity());
        }
        let written = Written { invoice, outputs, serial: self.state.next_serial(), time };
        self.unsaved = true;
        self.save()?;
        files::write(&*self.disk, &format!("invoice-{id}"), &written)?;
        Ok(written.invoice)
    }

    /// The invoice of this wallet's that a token calls `name`. Version 2 also filed each under its legacy id.
    pub(super) fn written(&self, name: Id) -> Result<Option<Written>, Error> {
        let read = |id: Id| files::read(&*self.disk, &format!("invoice-{id}"));
        match read(name)? {
            None => files::read(&*self.disk, &format!("alias-{name}"))?.map_or(Ok(None), read),
            written => Ok(written),
        }
    }

    /// Starts to swap a token's coins for new ones. If it names an invoice of this wallet's, it pays that.
    pub fn receive(&mut self, token: &Token) -> Result<Id, Error> {
        let named = named_invoice(token);
        self.start_receiving(token, named, named.map(|name| self.written(name)).transpose()?.flatten())
    }

    /// Starts to receive a token as the payment of this invoice and no other. The token need not name it.
    pub fn receive_for(&mut self, token: &Token, invoice: Id) -> Result<Id, Error> {
        let written = self.written(invoice)?.ok_or(Error::NoSuchInvoice(invoice))?;
        let wanted = written.invoice.id();
        match named_invoice(token).filter(|named| *named != wanted && Some(*named) != written.invoice.legacy_id()) {
            Some(named) => Err(Error::OtherInvoice { named, wanted }),
            None => {
                let invoice = written.invoice.clone();
                let id = self.start_receiving(token, None, Some(written))?;
                self.adopt_for(&invoice, id).map(|()| id)
            }
        }
    }

    fn start_receiving(&mut self, token: &Token, named: Option<Id>, written: Option<Written>) -> Result<Id, Error> {
        let mut token = token.clone();
        if let Err(unknown) = token.resolve(&self.state.purse.keysets.keys().copied().collect::<Vec<_>>()) {
            return Err(self.unlisted(unknown.into()));
        }
        written.iter().try_for_each(|written| self.honour_claim(&written.invoice))?;
        let named = written.as_ref().map(|written| written.invoice.id()).or(named);
        let mut coins = token.coins;
        coins.sort_by(|a, b| (a.amount, &a.secret, a.id).cmp(&(b.amount, &b.secret, b.id)));
        let id = deal_id(&coins, named);
        if written.is_none()
            && let Some(first) = self.first_deal_for(deal_id(&coins, None))?.or_else(|| self.open_sale_of(&coins))
        {
            return Ok(first);
        }
        if self.is_unchecked(id) {
            self.check_informed()?;
        }
        if self.state.deals.contains_key(&id)
            || self.at_rest(id)?.is_some_and(|deal| !is_worth_another_try(&deal, &coins))
        {
            return Ok(id);
        }

        let time = self.check_informed()?;
        door::check_sizes(coins.iter().map(|coin| (&coin.secret, &coin.witness)))?;
        self.check_coins(&coins)?;
        match self.state.purse.net(&coins)? {
            0 => return Err(Error::Coins("it is worth no more than the bank's fee")),
            net if written.as_ref().is_some_and(|written| written.invoice.amount != net) => return Err(WRONG_AMOUNT),
            net => self.check_refund(&coins, named, net)?,
        }
        let came_frozen = self.state.purse.any_frozen(&coins);
        let is_archived = self.state.purse.any_archived(coins.iter().map(|coin| coin.id), time);
        let short_lock = written
            .as_ref()
            .and_then(|written| ShortLock::of(&coins, written.invoice.lock.as_ref()?, written.time, time));
        let invoice_serial = written.as_ref().map_or(0, |written| written.serial);
        let mut receive = Receive::new(coins, named, written.map(|written| (written.invoice, written.outputs)));
        receive.invoice_serial = invoice_serial;
        // The bank lets only one token have an invoice's outputs, but some invoices have none.
        let unguarded = receive.own_invoice().filter(|_| receive.is_redirected);
        if unguarded.is_some_and(|invoice| self.state.deals.values().any(|deal| names(deal, invoice))) {
            return Err(Error::NotReady);
        }
        receive.came_frozen = came_frozen;
        (receive.look_first, receive.short_lock) = (!is_archived, short_lock);
        receive.opens_at = Some(self.opens_at(&receive, None, time.saturating_add(self.lag))?);
        let mut deal = Deal::new(Task::Receive(Box::new(receive)));
        if is_archived {
            deal.hear(Reply::long_expired(), &mut self.state.purse);
        }
        self.admit(id, deal)
    }

    /// What there is to tell of a token that has cleared. `None` for any other deal.
    pub fn received(&self, id: Id) -> Result<Option<Received>, Error> {
        Ok(match self.at_rest(id)?.filter(|_| !self.state.deals.contains_key(&id)) {
            Some(Deal { task: Task::Receive(receive), closing: Some(Closing::Cleared { .. }), .. }) => {
                let received = receive.received();
                Some(Received { is_repeat: received.is_repeat || self.may_have_reported(&receive), ..received })
            }
            _ => None,
        })
    }

    /// Notes which deal has cleared a token's coins, if its name also has an invoice. They may come again without that.
    pub(super) fn index_token(&self, id: Id, receive: &Receive) -> Result<(), Error> {
        let bare = deal_id(&receive.coins, None);
        if bare == id || receive.was_spent { Ok(()) } else { files::write(&*self.disk, &format!("token-{bare}"), &id) }
    }

    /// The deal that has cleared the coins whose name without an invoice is `bare`, whatever invoice came with them.
    pub(super) fn first_deal_for(&self, bare: Id) -> Result<Option<Id>, Error> {
        match files::read(&*self.disk, &format!("token-{bare}"))?.unwrap_or(bare) {
            id if id != bare && self.is_open(id) || self.received(id)?.is_some() => Ok(Some(id)),
            _ => Ok(None),
        }
    }

    /// The open deal that is receiving these coins for an invoice, and may have spent them already.
    fn open_sale_of(&self, coins: &[Coin]) -> Option<Id> {
        let is_sale = |deal: &Deal| {
            let Task::Receive(receive) = &deal.task else { return false };
            let [theirs, ours] = [&receive.coins, coins].map(|coins| coins.iter().map(|it| (it.id, &it.secret)));
            receive.own_invoice().is_some() && theirs.eq(ours)
        };
        self.state.deals.iter().find(|(_, deal)| is_sale(deal)).map(|(id, _)| *id)
    }

    /// Whether the wallet can explain why the invoice's outputs are signed: by another token that it has cleared or is
    /// clearing, or by a lost copy whose coins it has scanned for since. Otherwise any payer could make it scan.
    pub(super) fn may_have_been_paid(&self, invoice: Id) -> Result<bool, Error> {
        Ok(self.payer_of(invoice)?.is_some()
            || self.deals_for(invoice).count() > 1
            || self.written(invoice)?.is_some_and(|written| written.serial <= self.state.shared_below))
    }

    /// The deal that has paid an invoice.
    pub(super) fn payer_of(&self, invoice: Id) -> Result<Option<Id>, Error> {
        files::read(&*self.disk, &format!("paid-{invoice}"))
    }

    /// The open deals that receive a token for an invoice.
    fn deals_for(&self, invoice: Id) -> impl Iterator<Item = &Receive> {
        self.state.deals.values().filter_map(move |deal| match &deal.task {
            Task::Receive(receive) if receive.own_invoice() == Some(invoice) => Some(&**receive),
            _ => None,
        })
    }

    /// Whether `deal` is the one that gets an invoice's coins. Every token for an invoice asks for the same outputs, and
    /// a restore, which stands in for a swap of archived coins, gives their signatures without saying which token paid.
    pub(super) fn credit_once(&self, invoice: Id, deal: Id) -> Result<bool, Error> {
        match self.payer_of(invoice)? {
            Some(first) => Ok(first == deal),
            None => files::write(&*self.disk, &format!("paid-{invoice}"), &deal).map(|()| true),
        }
    }
}

pub(super) fn names(deal: &Deal, invoice: Id) -> bool {
    matches!(&deal.task, Task::Receive(receive) if receive.named == Some(invoice))
}

fn deal_id(coins: &[Coin], invoice: Option<Id>) -> Id {
    name_of(&side_digest(coins.iter().map(|coin| (coin.id, coin.amount, serial(&coin.secret)))), invoice)
}

/// The name of the deal that receives the coins with this digest.
pub fn name_of(inputs: &Digest, invoice: Option<Id>) -> Id {
    id_of(&[b"receive", &inputs.0, invoice.as_ref().map_or(&[], |id| &id.0)])
}

fn named_invoice(token: &Token) -> Option<Id> {
    token.memo.as_ref()?.strip_prefix(MEMO_PREFIX)?.parse().ok()
}

/// A bad signature or witness refuses those bytes, not the coins. A damaged copy must not block the true token. And
/// earlier versions gave up on a token whose invoice's keyset no longer issued, or that another bank had refused.
fn is_worth_another_try(deal: &Deal, coins: &[Coin]) -> bool {
    let Some(Closing::Refused { refusal, .. }) = &deal.closing else {
        return deal.closing.as_ref().is_some_and(Closing::is_frozen_token);
    };
    let was_invalid = refusal.is(Code::ProofInvalid) || refusal.is(Code::Malformed);
    refusal.is(Code::KeysetInactive)
        || refusal.is(Code::KeysetUnknown)
        || was_invalid && matches!(&deal.task, Task::Receive(earlier) if earlier.coins != coins)
}
