//! `tallow confirm-time`.

use super::{Operator, print};
use crate::cli::Folder;
use anyhow::Result;
use std::time::SystemTime;
use tallow_admin::ConfirmTime;

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// The present time in UTC, such as 2027-01-05T14:30:00Z, from a clock that does not share the bank's time server
    time: humantime::Timestamp,
}

pub fn confirm(options: Options) -> Result<()> {
    let time = options.time.duration_since(SystemTime::UNIX_EPOCH)?.as_secs();
    Operator::open(options.bank.open()?)?.change(ConfirmTime::new(time))?;
    print("The sequencers' clocks agree with you, and log time now follows the earlier of the two.")
}
