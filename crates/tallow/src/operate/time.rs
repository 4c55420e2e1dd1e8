//! `tallow confirm-time`.

use super::Operator;
use crate::terminal::{Folder, print};
use anyhow::Result;
use tallow_admin::ConfirmTime;

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// The present time in UTC, such as 2027-01-05T14:30:00Z, from a clock that does not share the bank's time server
    #[arg(value_parser = tallow_time::parse)]
    time: u64,
}

pub fn confirm(options: Options) -> Result<()> {
    Operator::open(options.bank.open()?)?.change(ConfirmTime::new(options.time))?;
    print("The sequencers' clocks agree with you, and log time now follows the earlier of the two.")
}
