//! `tallow issue --order`: one token for each of the caller's ids, however often it is asked and whichever run dies.
//!
//! The swap has a name that follows from the id alone, and the bank lets only one swap have a name. So the money is made once even by
//! copies of `treasury/`. The swap's secrets follow from the id too, so such a copy repeats it and gets the same token.

use super::intent::{Attempt, Intent, explain, unused};
use super::{AGAIN, Issued, has_expired, keep, read, take_turn, unnamed};
use crate::terminal::{in_doubt, print};
use crate::treasury_mark::Treasury;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use tallow_cashu::amount::{Typed, show};
use tallow_cashu::{Sale, SaleId};
use tallow_client::{Keyset, Swap};
use tallow_setup::{BankFolder, write_atomically};
use tallow_wallet::cli::{EXIT_REFUSED, order_id};

/// What `treasury/orders/` keeps of an order, for ever.
#[derive(Serialize, Deserialize)]
struct Record {
    amount: u64,
    progress: Progress,
}

#[derive(Serialize, Deserialize)]
enum Progress {
    /// The swap may have been sent.
    Begun(Swap, Keyset),
    Done(Issued),
}

fn folder_in(folder: &BankFolder) -> PathBuf {
    folder.treasury_key_path().with_file_name("orders")
}

fn path_of(folder: &BankFolder, name: SaleId) -> PathBuf {
    folder_in(folder).join(format!("{name}.json"))
}

/// Records again each finished order in `treasury/` that a loss has taken, if that folder is here.
pub fn repeat_lost(folder: &BankFolder) -> Result<()> {
    if !folder_in(folder).try_exists()? {
        return Ok(());
    }
    let (treasury, _turn) = (Treasury::open(folder)?, take_turn(folder)?);
    let files = folder_in(folder).read_dir()?.collect::<Result<Vec<_>, _>>()?;
    // Any other name is a write that was interrupted.
    let names = files.iter().filter_map(|file| file.file_name().to_str()?.strip_suffix(".json")?.parse().ok());
    for name in unused(&treasury, &Vec::from_iter(names))? {
        if let Some(Record { amount, progress: Progress::Done(issued) }) = read(&path_of(folder, name))? {
            Intent { treasury: &treasury, key: folder.treasury_key()?, name, amount }.record_again(&issued.coins)?;
        }
    }
    Ok(())
}

/// Prints the order's token, which it makes if no run has.
pub fn run(folder: &BankFolder, id: Option<&str>, amount: Typed) -> Result<ExitCode> {
    let plan = folder.plan()?;
    // A trial's money is worth nothing, so a second token does no harm there.
    let id = id.or(plan.dev.then_some(order_id::NEW)).unwrap_or_else(|| order_id::demand("issue"));
    let (id, unit) = (&order_id::choose(id)?, plan.unit);
    let (amount, treasury, key) = (amount.in_unit(&unit)?, Treasury::open(folder)?, folder.treasury_key()?);
    let turn = take_turn(folder).map_err(in_doubt(AGAIN))?;
    let intent = Intent { treasury: &treasury, key, name: Sale::of_treasury(id).name, amount };
    let path = path_of(folder, intent.name);
    let issued = match read::<Record>(&path).map_err(in_doubt(AGAIN))? {
        Some(Record { amount: earlier, progress: Progress::Done(_) }) if earlier != amount => {
            eprintln!("refused for good: this order is for {}", show(earlier, &unit));
            return Ok(EXIT_REFUSED.into());
        }
        Some(Record { progress: Progress::Done(issued), .. }) => {
            if !unused(&treasury, &[intent.name]).context(AGAIN)?.is_empty() {
                intent.record_again(&issued.coins).context(AGAIN)?;
            }
            Some(issued)
        }
        None => {
            unnamed::refuse_retry(folder, amount)?;
            finish(&intent, None, &path, folder).map_err(explain)?
        }
        begun => finish(&intent, begun, &path, folder).map_err(explain)?,
    };
    drop(turn);
    let Some(issued) = issued else {
        eprintln!(
            "refused for good: this order has been issued, and this folder cannot print its token. That was for another \
             amount, under an earlier treasury key, or in a keyset that is now archived"
        );
        return Ok(EXIT_REFUSED.into());
    };
    crate::setup::withdraw_permits(folder);
    if let Some(coin) = issued.coins.first()
        && treasury.ask(|core| has_expired(core.client, coin.id)).context(AGAIN)?
    {
        let lost: u64 = issued.unspent(&treasury)?.iter().map(|coin| coin.amount).sum();
        if lost > 0 {
            eprintln!(
                "refused for good: this order's token has expired, with {} not collected. It is printed only for `treasury redeem`",
                show(lost, &unit)
            );
            print(issued.into_token(&treasury)).map_err(in_doubt(AGAIN))?;
            return Ok(EXIT_REFUSED.into());
        }
        eprintln!("this order's token has expired, and was collected or redeemed");
    }
    print(issued.into_token(&treasury)).map(|()| ExitCode::SUCCESS).map_err(in_doubt(AGAIN))
}

/// `None` if the name belongs to a swap that this folder cannot repeat.
fn finish(intent: &Intent, begun: Option<Record>, path: &Path, folder: &BankFolder) -> Result<Option<Issued>> {
    let amount = intent.amount;
    let save = |progress| anyhow::Ok(write_atomically(path, &serde_json::to_vec(&Record { amount, progress })?)?);
    // Only the bank knows whether a swap for another amount cleared. It keeps its record until this one has the name.
    let is_anothers = begun.as_ref().is_some_and(|record| record.amount != amount);
    let begun = match begun {
        // The bank never answers a swap of an archived keyset. If that one cleared, it has the name, and no other can.
        Some(Record { progress: Progress::Begun(swap, keyset), .. })
            if !is_anothers && !intent.treasury.ask(|core| has_expired(core.client, keyset.info.id))? =>
        {
            Some((swap, keyset))
        }
        _ => None,
    };
    let note = |(swap, keyset): &Attempt| {
        if is_anothers { Ok(()) } else { save(Progress::Begun(swap.clone(), keyset.clone())).map_err(in_doubt(AGAIN)) }
    };
    let Some(made) = intent.finish(begun, note)? else { return Ok(None) };
    let kept = keep(made, folder).and_then(|issued| save(Progress::Done(issued.clone())).map(|()| Some(issued)));
    kept.map_err(in_doubt(AGAIN))
}
