//! What the bank can tell of an offer that a restored shop has no record of. Nothing is stored.

use super::question::{Heard, Pause, Question};
use super::selling::REMEMBERED_SECONDS;
use super::{Error, Shop};
use crate::{Answer, Call, Id};
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::{Point, Sale, SaleState, SalesRequest};
use tallow_curve::schnorr::SecretKey;

/// What it takes to ask about one offer and one token, on any thread.
pub struct LostOffer {
    names: [Sale; 2],
    is_forgotten: bool,
    coins: Vec<Coin>,
    mark_key: SecretKey,
    lock_keys: [SecretKey; 2],
    bank: Point,
}

/// What became of a [`LostOffer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The token that was shown has paid it.
    PaidByToken,
    /// Another has, or none was shown.
    Paid,
    /// No token has, or ever will.
    Expired,
    /// None has so far.
    Unpaid,
    /// It expired so long ago that the bank no longer knows.
    Forgotten,
}

impl Shop<'_> {
    /// Prepares to ask about the offer that had these terms, and whether `token` paid it.
    pub fn lost_offer(
        &mut self,
        id: Id,
        price: u64,
        expiry: Option<u64>,
        token: Option<&Token>,
    ) -> Result<LostOffer, Error> {
        let now = self.now()?;
        Ok(LostOffer {
            names: self.sale_names(id, price).of_payment().map(|name| Sale { name, expiry }),
            is_forgotten: expiry.is_some_and(|it| now.saturating_sub(it) > REMEMBERED_SECONDS),
            coins: token.map(|token| self.coins_of(token)).transpose()?.unwrap_or_default(),
            mark_key: self.seed().mark_key(id, price),
            lock_keys: self.seed().payee_keys(id, price),
            bank: self.settings().receipt_key,
        })
    }
}

impl LostOffer {
    /// Gives `None` if `ask` had no answer, or a wrong one.
    pub fn trace(self, mut ask: impl FnMut(&Call) -> Option<Answer>) -> Option<Fate> {
        let Answer::Sales(states) = ask(&Call::Sales(SalesRequest { sales: self.names.into() }))? else { return None };
        match <[_; 2]>::try_from(states).ok()? {
            [SaleState::Used, _] | [_, SaleState::Used] => {}
            [SaleState::TooOld, _] => return Some(if self.is_forgotten { Fate::Forgotten } else { Fate::Expired }),
            [SaleState::Unused, _] => return Some(Fate::Unpaid),
        }
        // The coins come second, so that their states are no older than the swap that used the name.
        let mut heard = Heard::default();
        loop {
            let question = match heard.look(&self.coins, true) {
                Ok(look) if look.spent.is_empty() || !look.unspent.is_empty() => return Some(Fate::Paid),
                Ok(look) if look.was_signed_by(std::slice::from_ref(&self.mark_key), &self.lock_keys) => {
                    return Some(Fate::PaidByToken);
                }
                Ok(_) => return Some(Fate::Paid),
                Err(Pause::Ask(question)) => question,
                Err(_) => return None,
            };
            let (Question::Status { coins, .. }, Answer::Status(states)) = (&*question, ask(&question.call())?) else {
                return None;
            };
            heard.take_states(coins, states, &self.bank).ok()?;
        }
    }
}
