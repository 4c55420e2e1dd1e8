//! What the bank can tell of an offer that a restored shop has no record of. Nothing is stored.

use super::order::digest;
use super::selling::REMEMBERED_SECONDS;
use super::{Error, Shop};
use crate::{Answer, Call, Id};
use tallow_cashu::token::Token;
use tallow_cashu::{Sale, SaleState, SalesRequest};

/// The question about one offer and one token.
#[derive(Debug)]
pub struct LostOffer {
    /// What to ask the bank.
    pub call: Call,
    is_forgotten: bool,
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
        let (now, coins) = (self.now()?, token.map(|token| self.coins_of(token)).transpose()?);
        let [exact, whole] = self.sale_names(id, price).of_payment();
        let sales = [exact, whole, self.paid_with(id, &digest(&coins.unwrap_or_default()))];
        Ok(LostOffer {
            call: Call::Sales(SalesRequest { sales: sales.map(|name| Sale { name, expiry }).into() }),
            is_forgotten: expiry.is_some_and(|it| now.saturating_sub(it) > REMEMBERED_SECONDS),
        })
    }
}

impl LostOffer {
    /// Gives `None` for the answer to another question.
    pub fn read(&self, answer: Answer) -> Option<Fate> {
        use SaleState::{TooOld, Unused, Used};
        let Answer::Sales(states) = answer else { return None };
        Some(match <[_; 3]>::try_from(states).ok()? {
            [Used, _, Used] => Fate::PaidByToken,
            [Used, ..] | [_, Used, _] => Fate::Paid,
            [TooOld, ..] if self.is_forgotten => Fate::Forgotten,
            [TooOld, ..] => Fate::Expired,
            [Unused, ..] => Fate::Unpaid,
        })
    }
}
