//! `expired`, which hands expired coins out for the treasury to redeem.

use super::Session;
use crate::cli::output::note;
use crate::orders::redeemed_among;
use anyhow::{Context, Result};
use serde_json::json;
use std::process::ExitCode;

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
        let token = self.online.shop(|shop| shop.expired_token())?;
        let token = token.context("this wallet has no expired coins that can be redeemed")?;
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
        let redeemed = redeemed_among(&coins, self.online.client());
        Ok(self.online.shop(|shop| {
            shop.drop_redeemed(&redeemed);
            Ok(())
        })?)
    }
}
