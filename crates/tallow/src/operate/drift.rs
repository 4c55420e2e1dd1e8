//! Keeps an old `bank.toml` from undoing what another folder has applied.
//!
//! The vault keeps each setting as it was when its plan and the bank last agreed. If the bank has another value now, somebody
//! else has changed it. No record can tell an edit from an old file that was put back, so none is trusted to lift a limit.

use anyhow::{Result, ensure};
use std::collections::BTreeMap;

/// One key of `bank.toml`.
pub struct Setting {
    pub key: &'static str,
    pub in_bank: String,
    pub in_plan: String,
    /// Whether it is a limit, and the plan allows more than the bank.
    pub is_lifted: bool,
}

/// Whether the plan raises or removes the bank's limit.
pub fn lifts(in_bank: Option<u64>, in_plan: Option<u64>) -> bool {
    in_bank.is_some_and(|old| in_plan.is_none_or(|new| new > old))
}

/// Refuses a plan that would lift a limit.
pub fn refuse_lifting(settings: &[Setting]) -> Result<()> {
    let lifted = list(settings.iter().filter(|it| it.is_lifted));
    ensure!(
        lifted.is_empty(),
        "this bank.toml would lift a limit, and nothing was changed: {lifted}.\n`tallow changes` says who set it. To lift it \
         on purpose, add --overwrite."
    );
    Ok(())
}

fn list<'a>(settings: impl Iterator<Item = &'a Setting>) -> String {
    Vec::from_iter(settings.map(|it| format!("{} is now {}", it.key, it.in_bank))).join(", ")
}

/// Refuses a plan that would change a setting whose present value this folder has never had.
pub fn refuse(settings: &[Setting], agreed: &BTreeMap<String, String>) -> Result<()> {
    let is_stale = |it: &&Setting| it.in_plan != it.in_bank && agreed.get(it.key).is_some_and(|old| *old != it.in_bank);
    let stale = list(settings.iter().filter(is_stale));
    ensure!(
        stale.is_empty(),
        "the bank has changed since this bank.toml was applied, and nothing was undone: {}.\nUse the newer bank.toml and vault/; `tallow \
         changes` says whose that is. To undo this on purpose, add --overwrite.",
        stale
    );
    Ok(())
}

/// Keeps the settings that agree.
pub fn note(settings: Vec<Setting>, agreed: &mut BTreeMap<String, String>) {
    agreed.extend(settings.into_iter().filter(|it| it.in_bank == it.in_plan).map(|it| (it.key.into(), it.in_plan)));
}

/// Forgets the settings that are about to be applied, since an interrupted run leaves the bank with either value.
pub fn forget_edited(settings: &[Setting], agreed: &mut BTreeMap<String, String>) {
    settings.iter().filter(|it| it.in_bank != it.in_plan).for_each(|it| _ = agreed.remove(it.key));
}
