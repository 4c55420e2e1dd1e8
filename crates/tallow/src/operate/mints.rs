//! `tallow resume-mints`, and the note by which it knows which hold to end.

use super::Operator;
use crate::terminal::{Folder, print};
use anyhow::{Context, Result, ensure};
use tallow_admin::{CorrectDeposits, Hold, ReadHold, ResumeMints};
use tallow_protocol::{HoldId, Role};

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// The hold to end, as `status --json` gives it. Without this, the one that `recover` last reported in this folder
    #[arg(long, value_name = "ID")]
    hold: Option<HoldId>,
    // It is off since a redemption that nobody has repeated can be paid again, so turn it on only when you know where every
    // redemption was made. There is no gain to measure. See journal/holds-after-a-loss.md.
    /// Every redemption that is not noted in this treasury/ has been sent again, or there was none
    #[arg(long)]
    redemptions_repeated: bool,
}

const REDEMPTIONS_ELSEWHERE: &str = "mints and redemptions stay held, since coins have expired, and the loss may have taken \
    redemptions that are not noted in treasury/redeemed/ here, whose coins would be paid twice. A copy of treasury/ from a \
    backup lacks the latest. Run this beside every treasury/ that has redeemed, and have your core system send its own \
    redemptions again. Then add `--redemptions-repeated`";

/// Ending the hold comes after every repeat, so no failure leaves a cancelled deposit mintable or a paid coin redeemable.
pub fn resume(Options { bank, hold, redemptions_repeated }: Options) -> Result<()> {
    let folder = bank.open()?;
    let meant = if hold.is_some() { hold } else { folder.mint_hold()? };
    let operator = Operator::open(folder)?.acting_as(Role::Admin)?;
    if operator.quietly(ReadHold)?.is_some() {
        crate::treasury::repeat_cancellations(&operator.folder).context(
            "mints stay held, since the cancellations in treasury/cancelled/ could not be repeated; run this again, or \
             move that folder away once the core system has repeated them",
        )?;
        crate::issue::order::repeat_lost(&operator.folder).context(
            "mints stay held, since the orders in treasury/orders/ could not be repeated; resume payments, and run this again",
        )?;
        crate::treasury_attempts::repeat_redemptions(&operator.folder).context(
            "mints and redemptions stay held, since a redemption in treasury/redeemed/ is not on record. Confirm the time, \
             resume payments, and run this again. To give one up, so that its coins can be redeemed twice, move its file away",
        )?;
        // No folder can show that it is the live one: a copy that was restored with the disks agrees with the books.
        let is_in_doubt = operator.quietly(ReadHold)?.is_some_and(|hold| hold.may_have_redeemed);
        ensure!(redemptions_repeated || !is_in_doubt, REDEMPTIONS_ELSEWHERE);
    }
    operator.change(ResumeMints::new(meant))?;
    print("Deposits can be minted.")?;
    operator.change(CorrectDeposits::default()).context("the totals of deposits are not corrected yet; run this again")
}

/// Notes the hold that `recover` is about to report. A full disk must not make a recovery look failed.
pub fn note_hold(operator: &Operator) {
    let save =
        |hold: Option<Hold>| Ok(hold.into_iter().try_for_each(|hold| operator.folder.save_mint_hold(hold.id))?);
    if let Err(error) = operator.quietly(ReadHold).and_then(save) {
        eprintln!("warning: `tallow resume-mints` may need `--hold`, since the hold was not noted: {error:#}");
    }
}
