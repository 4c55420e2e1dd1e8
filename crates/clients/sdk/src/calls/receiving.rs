//! The calls by which money enters the wallet.

use super::verdicts::{ended, give, or_return, unanswered, unit, unless_stuck};
use super::{AsyncWallet, order_id};
use crate::{Backend, Outcome, Result, State, WalletError};
use tallow_wallet::{Ending, Error, For, Reason, Shop, Standing, Transfer, check_memo, find_invoice, find_token};

impl<B: Backend> AsyncWallet<B> {
    /// Asks for a deposit, and gives the request that a transfer to the bank must cite. Once that has arrived, the same call
    /// or [`Self::renew`] mints the money.
    pub async fn deposit(&mut self, id: &str, amount: u64) -> Result<Outcome> {
        let id = order_id(id)?;
        self.call(async |driver| {
            let key = or_return!(give(driver, |shop| shop.deposit(Some(&id), amount)).await?);
            driver.work_on_guessed_deposits().await?;
            let standing = driver.finish(key).await?;
            let request = match or_return!(unless_stuck(driver, key, standing)?) {
                Standing::Requested(request) => request,
                Standing::Ended(ending) => return ended(driver, key, &ending),
                _ => return Err(Error::Conflict.into()),
            };
            let unit = unit(driver)?;
            Ok(match Transfer::Deposit.restriction(driver.link(), amount, &unit).await {
                Some(why) => Outcome::pending(format!("pay nothing yet, since the bank says {why}")),
                None => Outcome { request: Some(request.to_string()), ..Outcome::done(State::Requested, Some(amount)) },
            })
        })
        .await
    }

    /// Writes an invoice, whose token is [received](Self::receive) under the same id. With `lock_seconds`, the coins are locked to
    /// this wallet for that long, so that a third party can check who got them.
    pub async fn invoice(
        &mut self,
        id: &str,
        amount: u64,
        memo: Option<&str>,
        lock_seconds: Option<u32>,
    ) -> Result<String> {
        let id = order_id(id)?;
        check_memo(memo).map_err(|error| WalletError::InvalidArgument(error.to_string()))?;
        self.call(async |driver| {
            match driver.order(|shop| shop.invoice(Some(&id), amount, memo.map(String::from), lock_seconds)).await {
                Ok(invoice) => Ok(invoice.to_string()),
                Err(Error::Invoice(why)) => {
                    Err(WalletError::InvalidArgument(format!("no invoice was written, since {why}")))
                }
                Err(Error::NotReady) => Err(WalletError::Unreachable(
                    unanswered(driver, "no invoice was written").reason.unwrap_or_default(),
                )),
                Err(error) => Err(error.into()),
            }
        })
        .await
    }

    /// Swaps a token's coins for new ones. One id takes one token, and one token counts for one id.
    ///
    /// Give the `invoice` that the token is to pay, if there is one. Without it, a wallet that was restored since it wrote the
    /// invoice takes a token of any value.
    pub async fn receive(&mut self, id: &str, token: &str, invoice: Option<&str>) -> Result<Outcome> {
        let id = order_id(id)?;
        let token = find_token(token).map_err(|error| WalletError::InvalidToken(error.to_string()))?;
        let invoice = invoice.map(find_invoice).transpose();
        let invoice = invoice.map_err(|error| WalletError::InvalidInvoice(error.to_string()))?;
        let receive = |shop: &mut Shop| match &invoice {
            // A restored wallet has no record of whose invoice it is, but an invoice's id follows from its order's.
            Some(invoice) if invoice.id() != shop.id_of(&id) => Err(Error::Conflict),
            Some(invoice) => shop.recall(invoice).and_then(|()| shop.receive(&token, For::Both(&id, invoice.id()))),
            None => shop.receive(&token, For::Order(&id)),
        };
        self.call(async |driver| {
            let mut key = or_return!(give(driver, receive).await?);
            let mut standing = driver.finish(key).await?;
            // An order that was open may have had a damaged copy of the token. The token then gets its own turn.
            if matches!(standing, Standing::Ended(Ending::Refused(Reason::Bank(_)))) {
                key = or_return!(give(driver, receive).await?);
                standing = driver.finish(key).await?;
            }
            let outcome = match or_return!(unless_stuck(driver, key, standing)?) {
                Standing::Ended(Ending::Refused(Reason::Spent(_))) if driver.shop(|shop| shop.has_coins_of(key))? => {
                    Outcome::refused("this wallet has the token's money already, under another id".into())
                }
                Standing::Ended(ending) => ended(driver, key, &ending)?,
                _ => return Err(Error::Conflict.into()),
            };
            // Strangers could fill the storage with refused tokens, and the bank gives the same refusal again.
            driver.shop(|shop| shop.forget(key))?;
            Ok(outcome)
        })
        .await
    }
}
