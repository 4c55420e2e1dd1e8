//! `expired`, which hands expired coins out for the treasury to redeem.

use super::Session;
use crate::cli::output::note;
use anyhow::{Context, Result};
use serde_json::json;
use std::process::ExitCode;

impl Session {
    /// The coins stay in the wallet until the bank calls them spent, so a token that goes astray can be printed again.
    pub fn expired(&mut self) -> Result<ExitCode> {
        if !self.online.catch_up()? {
            return self.not_known_yet("the wallet cannot tell which of its coins have expired");
        }
        self.tell_news()?;
        let token = self.online.shop(|shop| shop.hand_out_expired())?;
        let token = token.context("this wallet has no expired coins that can be redeemed")?;
        note!(
            "Give this token of {} only to the bank's operator, and `receive` the one that you get back.",
            self.show(token.amount())
        );
        let json = json!({ "token": token.to_string(), "amount": token.amount(), "unit": self.unit });
        self.format.print(&token, &json).map(|()| ExitCode::SUCCESS)
    }
}
