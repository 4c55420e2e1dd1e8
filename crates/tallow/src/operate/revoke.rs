//! `tallow revoke`.

use super::Operator;
use super::apply::open_vault;
use crate::terminal::print;
use anyhow::{Context, Error, Result, ensure};
use tallow_admin::Change;
use tallow_protocol::{Role, format_time};
use tallow_setup::BankFolder;

/// A signer has every seed, so whoever stole one of them has all that came before the last rotation.
pub fn run(folder: BankFolder) -> Result<()> {
    let operator = Operator::open(folder)?;
    let (checked, view) = open_vault(&operator)?;
    let keep = view.active_epoch().seed;
    view.check_revocation(keep).map_err(Error::msg)?;
    let is_used = |seed: &_| view.epochs.iter().any(|epoch| epoch.seed == *seed);
    ensure!(
        checked.vault.keys.seeds().last().is_some_and(is_used),
        "the last `tallow rotate seed` did not finish, so the bank's seed may be the stolen one, and nothing was revoked. Run it again, \
         after removing any dead signer with `tallow apply`."
    );
    ensure!(
        !view.active_epoch().frozen,
        "the active epoch is frozen, so its seed may be the stolen one, and nothing was revoked. First run `tallow rotate seed`."
    );
    let receipt_key =
        checked.settle(&operator)?.receipt_key_of(keep).context("vault/ lacks the bank's present seed")?;
    operator.acting_as(Role::Vault)?.run(Change::Revoke { keep, receipt_key })?;
    operator.folder.add_successors(&view.later_receipt_keys)?;
    let files = operator.folder.add_successors(&[receipt_key])?;
    let files = Vec::from_iter(files.iter().map(|path| path.display().to_string())).join(" and ");
    operator.folder.keep_last_seen_in_vault()?;
    let since = view.epochs.iter().find(|epoch| epoch.seed == keep).map_or(view.time, |first| first.starts_at);
    print(format_args!(
        "Every seed from before {} is revoked, and its coins are accepted only with their blinding factors.\n\
         If the theft was later than that, run `tallow rotate seed` and then this again.\n\
         The bank now signs with {receipt_key}.\n\
         Back up vault/. Give the core system that key. Every copy of treasury/ and feeds/ needs it too, as in {files}.",
        format_time(since)
    ))?;
    operator.await_archive()
}
