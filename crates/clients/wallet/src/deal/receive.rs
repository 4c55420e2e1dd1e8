//! The payee's side: swap a token's coins for new ones, or learn who has them.

use super::{Closing, Means, Move, Question, Reply};
use crate::counters::Purpose;
use crate::purse::{Leaks, Purse, fewest_coins, value};
use crate::{Error, Evidence, Id, Invoice, Lock, Output, Refused, Seed, SpentCoin, Swap, mark};
use serde::{Deserialize, Serialize};
use tallow_cashu::lock::{Condition, Signers, is_condition};
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, Hex, Refusal, SaleId};
use tallow_client::Source;

/// By how much two gateways' readings of the bank's time may differ.
const TIME_SLACK_SECONDS: u64 = 5;

/// The serial of an invoice for which the state has kept no counters, and that may be older than anything that a scan has found.
pub const RECALLED: u64 = 0;

/// Stored refusals are recognised by these words.
const RECEIVED_BY_A_COPY: &str = "another copy of this wallet has received these coins";
pub const FROZEN: &str = "the bank has frozen the token's coins";
pub const MAY_BE_PAID: &str = "another copy of this wallet may have been paid for the invoice, so write a new one";

/// Whether another token has paid an invoice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum OtherPayment {
    /// No, or the bank will say so.
    #[default]
    None,
    /// A scan, or the answer to another swap, has yet to tell.
    Unknown,
    /// A lost copy took in that amount, and nothing can tell for what.
    Possible,
    Certain,
}

/// What the wallet knows of a sale's invoice just now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prospect {
    pub other: OtherPayment,
    /// A swap is in flight whose answer decides whether this sale can be made, or on which outputs.
    pub has_rival: bool,
    /// The token is of a payment that the wallet has made, so taking it is no sale.
    pub is_own_payment: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Receive {
    pub coins: Vec<Coin>,
    /// The invoice that the token's memo names. A wallet restored from its seed has only this, and derives its keys.
    pub named: Option<Id>,
    /// That invoice with its outputs, if this wallet wrote it. The coins go to those outputs while the bank signs them,
    /// so that the bank itself refuses a second token, and a payer who cannot read marks knows the payee's spend.
    pub invoice: Option<(Invoice, Vec<Output>)>,
    /// That invoice's place among the wallet's questions and invoices.
    #[serde(default)]
    pub invoice_serial: u64,
    /// The invoice has no outputs that the bank can still sign, so the coins go to new ones.
    #[serde(default)]
    pub is_redirected: bool,
    /// A recalled invoice's outputs have been looked for, which is slow.
    #[serde(skip)]
    pub is_searched: bool,
    /// The token cleared before the wallet could know that another may have paid the invoice.
    #[serde(default)]
    pub is_second: bool,
    /// The invoice's outputs were known to be signed before its swap was first sent.
    #[serde(default)]
    pub is_forestalled: bool,
    /// The coins were frozen when the token came.
    #[serde(default)]
    pub came_frozen: bool,
    /// Waits here while the bank is asked who has the coins.
    refusal: Option<Refused>,
    closing: Option<Closing>,
    /// Whether the coins are still to be asked about. A folder that was rolled back can repeat a swap exactly, and the
    /// bank would answer that as it does any retry.
    #[serde(default)]
    pub look_first: bool,
    /// The coins were spent before this deal's swap. If that clears all the same, it repeats the lost copy's.
    #[serde(default)]
    pub was_spent: bool,
    #[serde(default)]
    pub short_lock: Option<ShortLock>,
    /// The token has cleared, and the user has not been told yet.
    #[serde(default)]
    pub is_unreported: bool,
    /// The last round at which the coins were known to be unspent: that of the swap, or of a later look.
    #[serde(default)]
    pub round: u64,
    /// That swap put the money where the words may not find it.
    #[serde(default)]
    pub needs_second_swap: bool,
    /// When the coins' locks open to this wallet. `None` if a release up to 0.3.0 took the token in, which took any.
    #[serde(default)]
    pub opens_at: Option<u64>,
    /// What the look before the swap found.
    #[serde(default)]
    pub earlier_spends: Vec<SpentCoin>,
}

/// What a payee should know of a token that has cleared.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Received {
    /// The invoice of this wallet's that it paid.
    pub invoice: Option<Invoice>,
    /// The invoice that it names, if this wallet has no record of that.
    pub unknown_invoice: Option<Id>,
    /// Whether it was [acknowledged](crate::Wallet::acknowledge) before, so that it brings no new money. A copy of a
    /// folder says so of a token that was under way when it was made and is spent by now, since the original may have gone on.
    pub is_repeat: bool,
    /// Its coins are new, but another token may have paid its invoice first. The sale then counts as a repeat.
    pub may_be_second: bool,
    /// Present if its coins were not locked for as long as the invoice asked.
    pub short_lock: Option<ShortLock>,
}

/// A lock that falls short of its invoice's, in seconds of the bank's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortLock {
    /// What the invoice asked for.
    pub asked: u32,
    /// What was left when the token came. It is zero if a coin was not locked to the invoice's key alone.
    pub left: u64,
}

impl ShortLock {
    /// A payee cannot see when a token was made. It knows that this was after `written_at`, when it wrote the invoice,
    /// and it allows half of the lock for the token's journey.
    pub(crate) fn of(coins: &[Coin], lock: &Lock, written_at: u64, time: u64) -> Option<Self> {
        let locktime = |coin: &Coin| locktime(coin, lock).unwrap_or(0);
        let (locktime, asked) = (coins.iter().map(locktime).min()?, u64::from(lock.seconds));
        let due = written_at.saturating_add(asked).max(time.saturating_add(asked / 2));
        (locktime.saturating_add(TIME_SLACK_SECONDS) < due)
            .then_some(Self { asked: lock.seconds, left: locktime.saturating_sub(time) })
    }
}

/// Until when a coin is locked to an invoice's key alone, if it is.
fn locktime(coin: &Coin, lock: &Lock) -> Option<u64> {
    let found = Condition::parse(&coin.secret).ok()??;
    (found.payee == Signers::one(lock.key)).then(|| found.locktime.unwrap_or(u64::MAX))
}

impl Receive {
    pub fn new(coins: Vec<Coin>, named: Option<Id>, invoice: Option<(Invoice, Vec<Output>)>) -> Self {
        let is_redirected = invoice.as_ref().is_some_and(|(_, outputs)| outputs.is_empty());
        Self { coins, named, invoice, is_redirected, ..Self::default() }
    }

    /// Gives a closed deal the invoice that its memo named.
    pub fn adopt(&mut self, invoice: Invoice) {
        (self.invoice, self.is_redirected) = (Some((invoice, Vec::new())), true);
    }

    pub fn received(&self) -> Received {
        Received {
            invoice: self.invoice.as_ref().map(|(invoice, _)| invoice.clone()),
            unknown_invoice: self.named.filter(|_| self.invoice.is_none()),
            is_repeat: !self.is_unreported,
            may_be_second: self.is_second,
            short_lock: self.short_lock,
        }
    }

    /// The invoice of this wallet's that the token pays.
    pub fn own_invoice(&self) -> Option<Id> {
        self.invoice.as_ref().map(|(invoice, _)| invoice.id())
    }

    /// The same, if its swap has the invoice's own outputs.
    pub fn invoice_of_outputs(&self) -> Option<Id> {
        self.own_invoice().filter(|_| !self.is_redirected)
    }

    /// Whether the bank has yet to give a final answer to a swap of the coins.
    pub fn is_undecided(&self) -> bool {
        self.closing.is_none() && self.refusal.is_none()
    }

    /// Whether a deal was refused because its swap repeated that of another copy of the wallet.
    pub fn is_repeat_of_a_copy(refusal: &Refused) -> bool {
        refusal.is(Code::AlreadySpent) && refusal.detail == RECEIVED_BY_A_COPY
    }

    /// Whether `reply` shows that the spend which beat its swap bears the invoice's signature.
    pub fn has_lost_to_a_copy(&self, reply: &Reply) -> bool {
        let (Reply::Status { receipts, .. }, Some((invoice, _)), Some(_)) = (reply, &self.invoice, &self.refusal)
        else {
            return false;
        };
        receipts.len() == self.coins.len() && Evidence::new(Some(invoice), receipts.clone()).bears_invoices_signature()
    }

    pub fn plan(&mut self, means: &mut Means) -> Result<Move, Error> {
        let Prospect { other, has_rival, .. } = means.prospect;
        if self.is_unreported {
            match other {
                OtherPayment::None => {}
                OtherPayment::Unknown => return Err(Error::NotReady),
                OtherPayment::Possible | OtherPayment::Certain => (self.is_unreported, self.is_second) = (false, true),
            }
        }
        if let Some(closing) = self.closing.take() {
            return Ok(Move::Close(closing));
        }
        if self.look_first || self.refusal.is_some() {
            return Ok(Move::Ask(Question::status(self.coins.clone(), true)));
        }
        // Spent coins go on to learn who has them, since a lost copy may have taken them for the invoice first.
        if other == OtherPayment::Certain && !self.was_spent {
            self.hear(Reply::already_paid(), means.purse);
            return self.plan(means);
        }
        // The bank says nothing of a swap of unspent frozen coins, not even that they are forged, and may never thaw them.
        if self.came_frozen && !self.was_spent && means.purse.any_frozen(&self.coins) {
            return Ok(Move::Close(Closing::NotPaid { reason: FROZEN.into() }));
        }
        let is_stale = self.is_stale(means.purse, means.time);
        let may_be_leaked = means.is_scanning && means.purse.leaks == Leaks::Possible;
        let outputs = match self.invoice.as_ref().filter(|_| !self.is_redirected) {
            _ if has_rival => return Err(Error::NotReady),
            // A past payee may know these outputs, and only the end of the scan has their coins moved.
            Some(_) if means.is_checking_leaks || may_be_leaked && !is_stale => return Err(Error::NotReady),
            Some((_, outputs)) => outputs.clone(),
            // Until the wallet knows, the token is its payer's to take back. But it must not expire meanwhile.
            None if other == OtherPayment::Unknown && !is_stale => return Err(Error::NotReady),
            None if other == OtherPayment::Possible && !self.was_spent => {
                let refusal = Refusal::new(Code::AlreadySigned, MAY_BE_PAID).into();
                let evidence = Evidence::new(self.invoice.as_ref().map(|(invoice, _)| invoice), Vec::new());
                return Ok(Move::Close(Closing::Refused { refusal, evidence }));
            }
            None => self.new_outputs(means)?,
        };
        let is_signed = |output: &Output| matches!(output.source, Source::Counter(it) if !means.purse.keysets[&output.message.id].counters.is_unsigned(it));
        // Earlier releases did not list every unsigned counter.
        self.is_forestalled = self.is_left_to_bank() && !self.was_spent && outputs.iter().any(is_signed);
        let swap = Swap { sale: self.sale(means)?, ..self.swap(means.seed, means.purse, outputs)? };
        Ok(Move::Ask(Question::Swap(swap)))
    }

    /// The sale that the bank is to record, if it keeps such records. A wallet that has lost the invoice goes by the memo.
    fn sale(&self, Means { seed, purse, prospect, .. }: &Means) -> Result<Option<SaleId>, Error> {
        // A restored payer has no record of its payment, but holds the coins of a plain token that is uncollected.
        let is_held = || self.coins.iter().all(|coin| purse.coins.iter().any(|own| own.secret == coin.secret));
        let is_sale =
            self.invoice.is_some() || !prospect.is_own_payment && !self.is_own_refund(seed, purse) && !is_held();
        let is_kept = self.is_left_to_bank() || self.coins.iter().any(|coin| purse.keysets[&coin.id].info.marks);
        self.named.filter(|_| is_sale && is_kept).map(|id| Ok(seed.sale_id(id, purse.net(&self.coins)?))).transpose()
    }

    /// Whether its invoice was written by a wallet, and for a bank, that record every sale.
    pub fn is_left_to_bank(&self) -> bool {
        self.invoice.as_ref().is_some_and(|(invoice, _)| invoice.mark_key().is_some())
    }

    /// Whether its coins are unspent, and have less than half their life left.
    pub fn is_stale(&self, purse: &Purse, time: u64) -> bool {
        !self.was_spent && self.coins.iter().any(|coin| purse.is_stale(coin, time))
    }

    /// The words do not restore random outputs. So a token waits for counters, unless that could be a long wait: for a
    /// thaw or a locktime, or for a scan that its coins might not outlast.
    fn new_outputs(&self, means: &mut Means) -> Result<Vec<Output>, Error> {
        let amounts = fewest_coins(means.purse.net(&self.coins)?);
        let can_wait = match means.is_scanning {
            true => !self.is_stale(means.purse, means.time),
            false => means.is_swapping,
        };
        // Other copies will know that the invoice is paid only if they find its coins.
        let is_urgent_sale = means.is_scanning && !can_wait && self.invoice.is_some();
        let purpose = if is_urgent_sale { Purpose::SaleBesideScan } else { Purpose::Sale };
        match means.on_counters(&amounts, purpose)? {
            Some(outputs) => Ok(outputs),
            None if can_wait => Err(Error::NotReady),
            None => means.random_outputs(&amounts, None),
        }
    }

    pub fn look_again(&mut self) {
        self.look_first = self.refusal.is_none();
    }

    /// Whether the coins come back to this wallet by the refund key of a payment of their value.
    pub fn is_own_refund(&self, seed: &Seed, purse: &Purse) -> bool {
        let Some((id, net)) = self.named.zip(purse.net(&self.coins).ok()) else { return false };
        let own = seed.refund_keys(id, net).map(|key| Signers::one(Hex(key.public())));
        self.coins.iter().all(|coin| matches!(Condition::parse(&coin.secret), Ok(Some(it)) if own.contains(&it.refund)))
    }

    /// Fails if the wallet's keys can never open the coins.
    pub fn swap(&self, seed: &Seed, purse: &Purse, outputs: Vec<Output>) -> Result<Swap, Error> {
        let net = purse.net(&self.coins)?;
        let keys = self.named.into_iter().flat_map(|id| [seed.payee_keys(id, net), seed.refund_keys(id, net)]);
        let keys: Vec<_> = keys.flatten().chain([seed.identity()]).collect();
        let mut swap = Swap::unlocking(&self.coins, outputs, &keys.iter().collect::<Vec<_>>())?;
        if let Some(id) = self.named.filter(|_| self.needs_mark(purse)) {
            mark::add(&mut swap, &seed.mark_key(id, net));
        }
        Ok(swap)
    }

    /// Whether a swap of the coins for its invoice bears a mark. A hash lock, or a full witness, leaves no room for one.
    pub fn is_marked(&self, seed: &Seed, purse: &Purse) -> bool {
        self.swap(seed, purse, Vec::new()).is_ok_and(|swap| mark::is_on(&swap))
    }

    /// The signatures of an invoice's lock say all that a mark would. A wallet that has lost the invoice goes by the memo.
    fn needs_mark(&self, purse: &Purse) -> bool {
        match &self.invoice {
            Some((invoice, _)) => {
                let has_lock = |coin: &Coin| invoice.lock_of(&coin.secret).is_some();
                invoice.mark_key().is_some() && !self.coins.iter().all(has_lock)
            }
            None => self.coins.iter().any(|coin| !is_condition(&coin.secret) && purse.keysets[&coin.id].info.marks),
        }
    }

    pub fn hear(&mut self, reply: Reply, purse: &mut Purse) {
        let invoice = self.invoice.as_ref().map(|(invoice, _)| invoice);
        match reply {
            Reply::Refused { refusal, .. } if refusal.is(Code::SaleCollected) => {
                self.hear(Reply::already_paid(), purse)
            }
            // The lost copy may have written another invoice on these outputs, so the token cannot count for this one.
            Reply::Swapped(coins) if self.was_spent && invoice.is_some() => {
                let refusal = Refusal::new(Code::AlreadySpent, RECEIVED_BY_A_COPY);
                let evidence = Evidence::new(invoice, Vec::new());
                self.closing = Some(Closing::Refused { refusal: refusal.into(), evidence });
                purse.add(coins);
            }
            Reply::Swapped(coins) => {
                self.closing = Some(Closing::Cleared { amount: value(&coins) });
                self.is_unreported = !self.was_spent && !self.is_second;
                purse.add(coins);
            }
            Reply::Refused { try_other_outputs: true, .. } if self.invoice_of_outputs().is_none() => {}
            Reply::Refused { refusal, .. } if refusal.is(Code::KeysetInactive) => self.is_redirected = true,
            Reply::Refused { refusal, .. } if refusal.is(Code::AlreadySpent) => self.refusal = Some(refusal),
            Reply::Refused { refusal, .. } => {
                self.closing = Some(Closing::Refused { refusal, evidence: Evidence::new(invoice, Vec::new()) });
            }
            Reply::Status { unspent, receipts } if self.look_first => {
                self.earlier_spends = receipts;
                (self.look_first, self.was_spent) = (false, unspent.len() < self.coins.len());
            }
            Reply::Status { receipts, .. } => {
                let evidence = Evidence::new(invoice, receipts);
                self.closing = self.refusal.take().map(|refusal| Closing::Refused { refusal, evidence });
            }
            Reply::Restored { .. } => unreachable!("a reply is checked against the question that was asked"),
        }
    }
}
