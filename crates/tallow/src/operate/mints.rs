//! `tallow resume-mints`, and the note by which it knows which hold to end.

use super::Operator;
use crate::terminal::{Folder, print};
use anyhow::{Context, Result};
use tallow_admin::{CorrectDeposits, ReadHold, ResumeMints};
use tallow_protocol::{HoldId, Role};

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// The hold to end, as `status --json` gives it. Without this, the one that `recover` last reported in this folder
    #[arg(long, value_name = "ID")]
    hold: Option<HoldId>,
}

pub fn resume(Options { bank, hold }: Options) -> Result<()> {
    let folder = bank.open()?;
    let meant = if hold.is_some() { hold } else { folder.mint_hold()? };
    let operator = Operator::open(folder)?.acting_as(Role::Admin)?;
    if operator.quietly(ReadHold)?.is_some() {
        crate::treasury::repeat_cancellations(&operator.folder).context(
            "mints stay held, since the cancellations in treasury/cancelled/ could not be repeated; run this again, or \
             move that folder away once the core system has repeated them",
        )?;
    }
    operator.change(ResumeMints::new(meant))?;
    print("Deposits can be minted.")?;
    // The bank takes no redemption during the hold, and until these are repeated it would redeem their coins again. So they
    // come at once: adding up the deposits can take long, and begins anew at each cancellation.
    let repeated = crate::treasury_attempts::repeat_redemptions(&operator.folder)
        .context("the redemptions in treasury/redeemed/ are not all repeated yet; run this again");
    let corrected = operator.change(CorrectDeposits::default());
    repeated.and(corrected.context("the totals of deposits are not corrected yet; run this again"))
}

/// Notes the hold that `recover` is about to report. A full disk must not make a recovery look failed.
pub fn note_hold(operator: &Operator) {
    let save = |hold: Option<HoldId>| Ok(hold.into_iter().try_for_each(|hold| operator.folder.save_mint_hold(hold))?);
    if let Err(error) = operator.quietly(ReadHold).and_then(save) {
        eprintln!("warning: `tallow resume-mints` may need `--hold`, since the hold was not noted: {error:#}");
    }
}
