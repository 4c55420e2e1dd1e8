//! The payee's side: swap a token's coins for new ones, or learn who has them.

use super::{Closing, Means, Move, Question, Reply};
use crate::counters::Purpose;
use crate::purse::{Entry, Leaks, Purse, fewest_coins, value};
use crate::{Error, Evidence, Id, Invoice, Lock, Output, Refused, Seed, SpentCoin, Swap, mark};
use serde::{Deserialize, Serialize};
use tallow_cashu::lock::{Condition, Signers, is_condition};
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, Hex, Refusal};

/// By how much two gateways' readings of the bank's time may differ.
const TIME_SLACK_SECONDS: u64 = 5;

/// The serial of an invoice whose outputs the wallet has lost, and that may be older than anything that a scan has found.
pub const RECALLED: u64 = 0;

/// Stored refusals are recognised by these words.
const RECEIVED_BY_A_COPY: &str = "another copy of this wallet has received these coins";
pub const FROZEN: &str = "the bank has frozen the token's coins";
pub const MAY_BE_PAID: &str = "another copy of this wallet may have been paid for the invoice, so write a new one";

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Receive {
    pub coins: Vec<Coin>,
    /// The invoice that the token's memo names. A wallet restored from its seed has only this, and derives its keys.
    pub named: Option<Id>,
    /// That invoice with its outputs, if this wallet wrote it. The coins go to those outputs while the bank signs them,
    /// so that the bank itself refuses a second token, and a payer who cannot read marks knows the payee's spend.
    invoice: Option<(Invoice, Vec<Output>)>,
    /// That invoice's place among the wallet's questions and invoices.
    #[serde(default)]
    pub invoice_serial: u64,
    /// The invoice has no outputs, or its keyset no longer issues, so the coins go to new ones.
    #[serde(default)]
    pub is_redirected: bool,
    /// Another token had paid that invoice when this one came.
    #[serde(default)]
    pub is_late: bool,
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
        if let Some(closing) = self.closing.take() {
            return Ok(Move::Close(closing));
        }
        if self.look_first || self.refusal.is_some() {
            return Ok(Move::Ask(Question::status(self.coins.clone(), true)));
        }
        // Spent coins go on to learn who has them, since a lost copy may have taken them for the invoice first.
        if self.is_late && !self.was_spent {
            self.hear(Reply::already_paid(), means.purse);
            return self.plan(means);
        }
        // The bank says nothing of a swap of unspent frozen coins, not even that they are forged, and may never thaw them.
        if self.came_frozen && !self.was_spent && means.purse.any_frozen(&self.coins) {
            return Ok(Move::Close(Closing::NotPaid { reason: FROZEN.into() }));
        }
        if self.may_be_second_payment(means.purse) && !means.is_scanning {
            self.look_for_lost_outputs(means)?;
        }
        let outputs = match self.invoice.as_ref().filter(|_| !self.is_redirected) {
            // A past payee may know these outputs, and only the end of the scan has their coins moved.
            Some(_) if means.is_scanning && means.purse.leaks == Leaks::Possible => return Err(Error::NotReady),
            Some((_, outputs)) => outputs.clone(),
            // Only the scan can tell whether a lost copy was paid. Until then the token is its payer's to take back.
            None if self.invoice.is_some() && means.is_scanning => return Err(Error::NotReady),
            None if self.may_be_second_payment(means.purse) => {
                let refusal = Refusal::new(Code::AlreadySigned, MAY_BE_PAID).into();
                let evidence = Evidence::new(self.invoice.as_ref().map(|(invoice, _)| invoice), Vec::new());
                return Ok(Move::Close(Closing::Refused { refusal, evidence }));
            }
            None => self.new_outputs(means)?,
        };
        Ok(Move::Ask(Question::Swap(self.swap(means.seed, means.purse, outputs)?)))
    }

    /// Whether a lost copy may have taken another token for the invoice. Spent coins go on to learn who has them.
    fn may_be_second_payment(&self, purse: &Purse) -> bool {
        let Some((invoice, _)) = self.invoice.as_ref().filter(|_| !self.was_spent) else { return false };
        let earliest = purse.keysets.get(&invoice.keyset).map_or(0, Entry::expiry);
        let mut since = purse.keysets.values().filter(|entry| entry.expiry() >= earliest);
        since.any(|entry| entry.strays.may_hold(invoice.amount, self.invoice_serial))
    }

    /// Ends that doubt for a recalled invoice, if its digest is of outputs that the bank still signs. Its lost self can
    /// then have been paid only on those.
    fn look_for_lost_outputs(&mut self, Means { purse, seed, .. }: &Means) -> Result<(), Error> {
        let Entry { info, counters, .. } = purse.active()?;
        let is_recalled = |(invoice, outputs): &&mut (Invoice, Vec<Output>)| {
            self.invoice_serial == RECALLED && outputs.is_empty() && invoice.keyset == info.id
        };
        let Some((invoice, outputs)) = self.invoice.as_mut().filter(is_recalled) else { return Ok(()) };
        let (amounts, searched) = (fewest_coins(invoice.amount), counters.of_lost_invoices());
        let all = seed.outputs(info.id, searched.clone().map(|counter| (counter, 1)));
        let Some(place) =
            all.windows(amounts.len()).position(|row| Output::digest_as(row, &amounts) == invoice.outputs)
        else {
            return Ok(());
        };
        match searched.start + place as u64 {
            // The scan found them unsigned, and the wallet's own swaps may have used them since.
            first if first >= counters.found_by_scans().end => self.invoice_serial = u64::MAX,
            first => (*outputs, self.is_redirected) = (seed.outputs(info.id, (first..).zip(amounts)), false),
        }
        Ok(())
    }

    /// The words do not restore random outputs. So a token waits for counters, unless that could be a long wait: for a
    /// thaw or a locktime, or for a scan that its coins might not outlast.
    fn new_outputs(&self, means: &mut Means) -> Result<Vec<Output>, Error> {
        let amounts = fewest_coins(means.purse.net(&self.coins)?);
        let can_wait = match means.is_scanning {
            true => !self.coins.iter().any(|coin| means.purse.is_stale(coin, means.time)),
            false => means.is_swapping,
        };
        match means.on_counters(&amounts, Purpose::Sale)? {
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
            // The lost copy may have written another invoice on these outputs, so the token cannot count for this one.
            Reply::Swapped(coins) if self.was_spent && invoice.is_some() => {
                let refusal = Refusal::new(Code::AlreadySpent, RECEIVED_BY_A_COPY);
                let evidence = Evidence::new(invoice, Vec::new());
                self.closing = Some(Closing::Refused { refusal: refusal.into(), evidence });
                purse.add(coins);
            }
            Reply::Swapped(coins) => {
                self.closing = Some(Closing::Cleared { amount: value(&coins) });
                self.is_unreported = !self.was_spent;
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
