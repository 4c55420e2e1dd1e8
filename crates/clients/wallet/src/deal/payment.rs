//! The payer's side: make a token, hand it over, and later learn for certain who got it.
//!
//! The swap that makes the token names the payment, and the bank lets only one swap have a name. So no copy of the wallet
//! makes a second token, whether or not it knows that it is a copy.

use super::{Closing, Means, Move, Question, Reclaim, Reply};
use crate::counters::Purpose;
use crate::purse::{Purse, amounts_with_fee};
use crate::{Error, Evidence, Id, Invoice, Lock, Swap};
use serde::{Deserialize, Serialize};
use tallow_cashu::lock::Condition;
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, Hex};

/// Stored closings are recognised by these words.
pub const CALLED_OFF: &str = "it was called off";

#[derive(Debug, Serialize, Deserialize)]
pub struct Payment {
    pub amount: u64,
    pub invoice: Option<Invoice>,
    /// The wallet's coins that are being exchanged for the token and change.
    pub inputs: Vec<Coin>,
    stage: Stage,
    /// Its place among the wallet's questions and invoices.
    #[serde(default)]
    pub serial: u64,
    #[serde(default)]
    pub has_lost_race: bool,
    /// Every swap for its token has its name. Wallets and banks up to 0.3.0 knew no names.
    #[serde(default)]
    pub is_named: bool,
    /// A lost wallet has made its token, or may have with no name. That is ruled out once all its inputs are seen unspent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_copied: bool,
}

#[derive(Debug, Serialize, Deserialize)]
enum Stage {
    /// The swap's first `token_coins` outputs are the token. If `called_off`, it is not tried again with others.
    Making {
        token_coins: usize,
        called_off: bool,
    },
    /// The bank is asked which inputs a copy of this wallet has spent. That comes first too, since a folder that was
    /// rolled back can repeat a swap exactly, and would then hand out a token that an earlier payee has.
    Sifting {
        called_off: bool,
    },
    Failed(String),
    Handed(Vec<Coin>),
    Settling(Reclaim),
}

impl Payment {
    pub fn new(amount: u64, invoice: Option<Invoice>, is_named: bool) -> Self {
        let stage = Stage::Sifting { called_off: false };
        Self { amount, invoice, inputs: Vec::new(), stage, serial: 0, has_lost_race: false, is_named, is_copied: false }
    }

    /// The token's coins, until settling begins.
    pub fn handed(&self) -> Option<&[Coin]> {
        if let Stage::Handed(coins) = &self.stage { Some(coins) } else { None }
    }

    /// Whether it has no token, and has had the bank's answer about its inputs.
    pub fn is_sifted(&self) -> bool {
        matches!(self.stage, Stage::Making { .. } | Stage::Failed(_))
    }

    pub fn is_called_off(&self) -> bool {
        matches!(self.stage, Stage::Making { called_off: true, .. } | Stage::Sifting { called_off: true })
    }

    /// Whether a token is out, and who gets it is still open.
    pub fn is_unsettled(&self) -> bool {
        matches!(self.stage, Stage::Handed(_) | Stage::Settling(_))
    }

    pub fn settle(&mut self) {
        match &mut self.stage {
            Stage::Making { called_off, .. } | Stage::Sifting { called_off } => *called_off = true,
            Stage::Handed(coins) => self.stage = Stage::Settling(Reclaim::new(std::mem::take(coins), true)),
            Stage::Failed(_) => self.stage = Stage::Making { token_coins: 0, called_off: true },
            Stage::Settling(_) => {}
        }
    }

    /// Whether its next step is to make a lock, for which it needs the bank's time.
    pub fn needs_time(&self) -> bool {
        self.is_making() && self.lock().is_some() && !self.inputs.is_empty()
    }

    /// Whether the swap that makes its token is next, or in flight.
    pub fn is_making(&self) -> bool {
        matches!(self.stage, Stage::Making { called_off: false, .. })
    }

    pub fn lock(&self) -> Option<&Lock> {
        self.invoice.as_ref()?.lock.as_ref()
    }

    /// The token's coins once it is made, and until then those that will buy it.
    pub fn coins(&self) -> &[Coin] {
        match &self.stage {
            Stage::Handed(coins) | Stage::Settling(Reclaim { coins, .. }) => coins,
            Stage::Making { .. } | Stage::Sifting { .. } | Stage::Failed(_) => &self.inputs,
        }
    }

    /// The first second at which its token can be taken back.
    pub fn opens_at(&self) -> u64 {
        let lock = self.coins().first().and_then(|coin| Condition::parse(&coin.secret).ok()?);
        lock.and_then(|lock| lock.locktime).map_or(0, |last| last + 1)
    }

    /// `id` is the payment's, from which its refund key is derived.
    pub fn plan(&mut self, id: Id, means: &mut Means) -> Result<Move, Error> {
        let not_paid = |reason| Closing::NotPaid { reason };
        let closing = match &self.stage {
            Stage::Making { .. } if self.is_copied && self.inputs.is_empty() => Closing::Untraced,
            // Unspent inputs prove nothing, since a lost wallet may have chosen others.
            Stage::Making { called_off: true, .. } if means.may_be_paid => Closing::Untraced,
            Stage::Making { called_off: true, .. } => not_paid(CALLED_OFF.into()),
            // The words could not restore a token on random outputs, so a payment waits for counters.
            Stage::Making { .. } if means.is_scanning => return Err(Error::NotReady),
            Stage::Making { .. } => match self.make(id, means) {
                Err(Error::Funds { .. }) if means.is_refreshing => return Err(Error::NotReady),
                Err(error @ (Error::Funds { .. } | Error::Invoice(_) | Error::Lock(_))) => not_paid(error.to_string()),
                question => return question.map(Move::Ask),
            },
            Stage::Failed(reason) => not_paid(reason.clone()),
            Stage::Sifting { .. } => return Ok(Move::Ask(self.about_inputs())),
            Stage::Handed(_) => return Ok(Move::Rest),
            Stage::Settling(reclaim) => {
                let keys = means.seed.refund_keys(id, self.amount);
                if let Some(question) = reclaim.plan(means, Purpose::Contested, &keys.each_ref())? {
                    return Ok(Move::Ask(question));
                }
                // Coins that expired uncollected are still the payer's, and its balance shows them as expired.
                if reclaim.refusal.as_ref().is_some_and(|refusal| refusal.is(Code::KeysetExpired)) {
                    means.purse.add(reclaim.coins.clone());
                }
                return Ok(Move::Close(self.settled(reclaim)));
            }
        };
        means.purse.add(std::mem::take(&mut self.inputs));
        Ok(Move::Close(closing))
    }

    pub fn look_again(&mut self) {
        if let Stage::Making { called_off, .. } = self.stage
            && !self.inputs.is_empty()
        {
            self.stage = Stage::Sifting { called_off };
        }
    }

    /// Gives its inputs back to be refreshed, if any is stale, and says whether it did. It chooses others when it next
    /// moves. No swap of them may be in flight.
    pub fn release_stale(&mut self, purse: &mut Purse, time: u64) -> bool {
        let (Stage::Making { called_off, .. } | Stage::Sifting { called_off }) = self.stage else { return false };
        let is_stale = self.inputs.iter().any(|coin| purse.is_stale(coin, time));
        if is_stale {
            purse.add(std::mem::take(&mut self.inputs));
            self.stage = Stage::Making { token_coins: 0, called_off };
        }
        is_stale
    }

    /// Has it take its token's coins back without asking about them first, if they are stale. Says whether it will.
    pub fn skip_look(&mut self, purse: &Purse, time: u64) -> bool {
        let Stage::Settling(reclaim) = &mut self.stage else { return false };
        reclaim.coins.iter().any(|coin| purse.is_stale(coin, time)) && reclaim.skip_look()
    }

    /// If only some of its inputs are frozen: a swap of one of the others. Once that has cleared, the swap that would
    /// make the token never can, and the rest are free.
    pub fn race(&self, means: &mut Means) -> Option<Swap> {
        let purse = &*means.purse;
        let is_frozen = |coin: &Coin| purse.keysets[&coin.id].info.frozen;
        let is_held_up = self.inputs.iter().any(is_frozen) && !purse.active().ok()?.info.frozen;
        let coin = self.inputs.iter().filter(|coin| purse.worth(coin) >= 1000).min_by_key(|coin| coin.amount);
        let coin = coin.filter(|_| is_held_up && !self.has_lost_race && !means.is_scanning)?;
        let outputs = means.split(means.purse.net(std::slice::from_ref(coin)).ok()?, Purpose::Own).ok()?;
        Some(Swap::new(vec![coin.to_input()], outputs))
    }

    /// Gives up its inputs after a race has bought `coins` with one of them. It chooses others when it next moves.
    pub fn start_again(&mut self, coins: Vec<Coin>, purse: &mut Purse) {
        // The purse knows which input is spent, and leaves it out.
        purse.add([std::mem::take(&mut self.inputs), coins].concat());
    }

    fn about_inputs(&self) -> Question {
        Question::status(self.inputs.clone(), false)
    }

    fn token_amounts(&self, purse: &Purse) -> Result<Vec<u64>, Error> {
        amounts_with_fee(self.amount, purse.active()?.info.input_fee_ppk)
    }

    /// Fails if a lock made at this time would last into the last tenth of its coins' life, which is for taking them back.
    pub fn check_lock(&self, purse: &Purse, time: u64) -> Result<(), Error> {
        let expiry = purse.active()?.expiry();
        let life = expiry.saturating_sub(time);
        let is_too_long = self.lock().is_some_and(|lock| u64::from(lock.seconds) >= life - life.div_ceil(10));
        (!is_too_long).then_some(()).ok_or(Error::Invoice("its lock would last until the coins were about to expire"))
    }

    /// Takes enough coins from the purse, in place of any that it has. They are to be sifted before they are swapped.
    pub fn reserve(&mut self, purse: &mut Purse) -> Result<(), Error> {
        let total = self.token_amounts(purse)?.iter().sum();
        purse.add(std::mem::take(&mut self.inputs));
        self.inputs = purse.take(total)?;
        self.stage = Stage::Sifting { called_off: false };
        Ok(())
    }

    /// Asks for the swap that turns its coins into the token and change. If they no longer do, it chooses others.
    fn make(&mut self, id: Id, means: &mut Means) -> Result<Question, Error> {
        let amounts = self.token_amounts(means.purse)?;
        let change = means.purse.net(&self.inputs)?.checked_sub(amounts.iter().sum());
        let Some(change) = change.filter(|_| self.inputs.iter().all(|coin| means.purse.worth(coin) > 0)) else {
            return self.reserve(means.purse).map(|()| self.about_inputs());
        };
        let time = if self.lock().is_some() { means.fresh_time.ok_or(Error::NotReady)? } else { 0 };
        self.check_lock(means.purse, time)?;
        let token = match self.lock() {
            Some(lock) => {
                let [refund, _] = means.seed.refund_keys(id, self.amount).map(|key| Hex(key.public()));
                let locktime = time + u64::from(lock.seconds);
                means.random_outputs(&amounts, Some(&Condition::to_key(lock.key).with_refund(locktime, refund)))?
            }
            None => means.outputs(&amounts, Purpose::Own)?,
        };
        let outputs = [token, means.split(change, Purpose::Own)?].concat();
        self.stage = Stage::Making { token_coins: amounts.len(), called_off: false };
        let sale = means.purse.active()?.info.marks.then(|| means.seed.payment_name(id, self.amount));
        Ok(Question::Swap(Swap { inputs: self.inputs.iter().map(Coin::to_input).collect(), outputs, sale }))
    }

    fn settled(&self, reclaim: &Reclaim) -> Closing {
        let evidence = Evidence::new(self.invoice.as_ref(), reclaim.receipts.clone());
        match &reclaim.refusal {
            _ if reclaim.taken => Closing::Taken { evidence, back: reclaim.back },
            Some(refusal) => Closing::Refused { refusal: refusal.clone(), evidence },
            None => Closing::Back { amount: reclaim.back },
        }
    }

    pub fn hear(&mut self, reply: Reply, purse: &mut Purse) {
        match (&mut self.stage, reply) {
            (Stage::Settling(reclaim), reply) => reclaim.hear(reply, purse),
            (&mut Stage::Making { token_coins, called_off }, Reply::Swapped(mut coins)) => {
                self.inputs.clear();
                purse.add(coins.split_off(token_coins));
                self.stage =
                    if called_off { Stage::Settling(Reclaim::new(coins, false)) } else { Stage::Handed(coins) };
            }
            (Stage::Making { .. }, Reply::Refused { refusal, .. }) if refusal.is(Code::SaleCollected) => {
                purse.add(std::mem::take(&mut self.inputs));
                self.is_copied = true;
            }
            (&mut Stage::Making { called_off, .. }, Reply::Refused { refusal, try_other_outputs }) => {
                let can_retry = try_other_outputs || refusal.is(Code::AlreadySpent) || refusal.is(Code::KeysetExpired);
                // Whatever the reason given, an input may also be spent by now.
                self.stage = if can_retry {
                    Stage::Sifting { called_off }
                } else {
                    Stage::Failed(format!("the bank refused: {refusal}"))
                };
            }
            (&mut Stage::Sifting { called_off }, Reply::Status { unspent, .. }) => {
                if self.is_copied && unspent.len() < self.inputs.len() {
                    self.inputs.clear();
                    purse.add(unspent);
                } else {
                    self.is_copied &= unspent.is_empty();
                    self.inputs = unspent;
                }
                self.stage = Stage::Making { token_coins: 0, called_off };
            }
            _ => unreachable!("a reply is checked against the question that this stage asked"),
        }
    }
}
