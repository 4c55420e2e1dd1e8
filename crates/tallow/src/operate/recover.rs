//! `tallow recover`.

use super::{Operator, print};
use crate::cli::Folder;
use anyhow::Result;
use std::process::ExitCode;
use tallow_admin::{Ending, Recover, RecoverOptions};

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// Only say what would be done, and what may have been lost
    #[arg(long)]
    dry_run: bool,
    /// Go on although spends may be lost. Their coins can be spent again, and the bank bears up to this much
    #[arg(long, value_name = "AMOUNT")]
    accept_loss: Option<u64>,
    /// The last payout that the core system has saved. Without it, numbers jump ahead after an unknown loss
    #[arg(long, value_name = "NUMBER", requires = "accept_loss", value_parser = clap::value_parser!(u64).range(..1 << 53))]
    last_payout: Option<u64>,
    /// After a long outage of every machine: no disk was restored from a backup, so nothing is missing
    #[arg(long)]
    disks_are_current: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(Options { bank, dry_run, accept_loss, last_payout, disks_are_current, json }: Options) -> Result<ExitCode> {
    let options =
        RecoverOptions { dry_run, accepted_loss: accept_loss.map(u128::from), last_payout, disks_are_current };
    let report = Operator { is_dry_run: dry_run, ..Operator::open(bank.open()?)? }.run(Recover::new(options))?;
    print(if json { serde_json::to_string_pretty(&report)? } else { report.to_string() })?;
    Ok(if report.ending == Ending::Declined { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
