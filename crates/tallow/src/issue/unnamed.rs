//! The swaps that release 0.6.0 saved for a `tallow issue` without an id, and did not finish.

use super::intent::{Attempt, Intent, explain};
use super::{has_expired, keep, read, take_turn};
use crate::treasury_mark::Treasury;
use anyhow::{Context, Result, ensure};
use std::fs;
use tallow_cashu::{Hex, Sale};
use tallow_client::{Failure, random};
use tallow_setup::{BankFolder, write_atomically};

/// The retry of such a run comes under a new id, and would make the money twice.
pub fn refuse_retry(folder: &BankFolder, amount: u64) -> Result<()> {
    ensure!(
        !folder.treasury_key_path().with_file_name(format!("issuing-{amount}.json")).try_exists()?,
        "nothing was started, since an earlier release left an issue of this amount unfinished. \
         `tallow issue --uncollected` finishes that one, and prints its token"
    );
    Ok(())
}

/// Finishes each, so that its token is among the uncollected ones.
pub fn finish_all(treasury: &Treasury, folder: &BankFolder) -> Result<()> {
    let key_path = folder.treasury_key_path();
    for entry in fs::read_dir(key_path.parent().context("the treasury's key is in no folder")?)? {
        let path = entry?.path();
        let amount = path.file_name().and_then(|it| it.to_str()?.strip_prefix("issuing-")?.strip_suffix(".json"));
        let Some(amount) = amount.and_then(|it| it.parse().ok()) else { continue };
        let turn = take_turn(folder)?;
        // Another run may have had its turn first.
        let Some((swap, keyset)) = read::<Attempt>(&path)? else { continue };
        if treasury.ask(|core| has_expired(core.client, keyset.info.id))? {
            eprintln!("an earlier release left an issue unfinished until its keyset expired, so it is dropped");
        } else {
            let name = swap.sale.as_ref().map(|names| names.first);
            let name = name.unwrap_or_else(|| Sale::of_treasury(&Hex::<32>(random()).to_string())).name;
            let intent = Intent { treasury, key: folder.treasury_key()?, name, amount };
            let save = |attempt: &Attempt| Ok(write_atomically(&path, &serde_json::to_vec(attempt)?)?);
            let made = intent.finish(Some((swap, keyset)), save).map_err(explain)?.ok_or_else(|| {
                let doubt = "a gateway says that the money is made, but gives none";
                Failure::Unknown(format!("{doubt}; run this again, or delete {}", path.display()))
            })?;
            keep(made, folder)?;
        }
        fs::remove_file(&path)?;
        turn.sync_all()?;
    }
    Ok(())
}
