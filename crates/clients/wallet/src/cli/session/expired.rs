//! `expired`, which hands expired coins out for the treasury to redeem.

use super::Session;
use crate::cli::output::note;
use anyhow::{Result, ensure};
use serde_json::json;
use std::process::ExitCode;
use tallow_cashu::StatusRequest;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::Token;
use tallow_client::{Outcome, serial};

/// The key of the row which says that expired coins have been handed out. Until then `balance` does not name them to the bank.
const HANDED_OUT: &str = "expired coins are handed out";

impl Session {
    /// The coins stay in the wallet until the bank calls them spent, so a token that goes astray can be printed again.
    pub fn expired(&mut self) -> Result<ExitCode> {
        if !self.online.catch_up()? {
            return self.not_known_yet("the wallet cannot tell which of its coins have expired");
        }
        self.tell_news()?;
        self.drop_redeemed()?;
        let token = self.online.shop(|shop| {
            let (coins, settings) = (shop.expired_coins()?, shop.settings());
            Ok(Token { mint: settings.mint.clone(), unit: settings.unit.clone(), memo: None, coins })
        })?;
        ensure!(!token.coins.is_empty(), "this wallet has no expired coins that can be redeemed");
        self.online.shop(|shop| shop.set_remark(HANDED_OUT, &true))?;
        note!(
            "Give this token of {} only to the bank's operator, and `receive` the one that you get back.",
            self.show(token.amount())
        );
        let json = json!({ "token": token.to_string(), "amount": token.amount(), "unit": self.unit });
        self.format.print(&token, &json).map(|()| ExitCode::SUCCESS)
    }

    /// Drops the expired coins that have been redeemed. If the bank does not answer, a later command does it.
    pub(super) fn drop_redeemed(&mut self) -> Result<()> {
        if self.online.shop(|shop| shop.remark::<bool>(HANDED_OUT))?.is_none() {
            return Ok(());
        }
        let coins = self.online.shop(|shop| shop.expired_coins())?;
        if coins.is_empty() {
            self.online.shop(|shop| shop.remove_remark(HANDED_OUT))?;
        }
        for coins in coins.chunk_by(|one, next| one.id == next.id).flat_map(|coins| coins.chunks(ARRAY_ITEMS_MAX)) {
            let ys = coins.iter().map(|coin| serial(&coin.secret)).collect();
            let request = StatusRequest { ys, keyset: Some(coins[0].id), receipts: false };
            let Outcome::Cleared(states) = self.online.client().status(&request) else { continue };
            self.online.shop(|shop| {
                coins.iter().zip(&states).filter(|(_, spent)| spent.is_some()).for_each(|it| shop.drop_redeemed(it.0));
                Ok(())
            })?;
        }
        Ok(())
    }
}
