//! Keeps an old `bank.toml` from undoing what another folder has applied.
//!
//! The vault keeps each setting as it was when its plan and the bank last agreed. If the plan still has that value and the bank
//! does not, the difference is no edit of this operator's.

use anyhow::{Result, ensure};
use std::collections::BTreeMap;
use tallow_protocol::View;

/// One key of `bank.toml`.
pub struct Setting {
    pub key: &'static str,
    pub in_bank: String,
    pub in_plan: String,
}

/// Refuses a plan that would change a setting which nobody has edited in it.
pub fn refuse(settings: &[Setting], agreed: &BTreeMap<String, String>) -> Result<()> {
    let is_stale = |it: &&Setting| it.in_plan != it.in_bank && agreed.get(it.key) == Some(&it.in_plan);
    let stale = Vec::from_iter(settings.iter().filter(is_stale).map(|it| format!("{} is now {}", it.key, it.in_bank)));
    ensure!(
        stale.is_empty(),
        "the bank has changed since this bank.toml was applied, and nothing was undone: {}.\nUse the newer bank.toml; `tallow \
         changes` says whose that is. To undo this on purpose, add --overwrite.",
        stale.join(", ")
    );
    Ok(())
}

/// A recovery may have lost this folder's own changes, which it must be able to apply again.
pub fn forget_after_recovery(view: &View, agreed: &mut BTreeMap<String, String>) {
    let generation = view.generation.number.to_string();
    if agreed.get("generation").map_or("0", String::as_str) != generation {
        *agreed = [("generation".into(), generation)].into();
    }
}

/// Keeps the settings that agree, and forgets those that the plan has edited, since the bank may take those at any moment.
pub fn note(settings: Vec<Setting>, agreed: &mut BTreeMap<String, String>) {
    for Setting { key, in_bank, in_plan } in settings {
        if in_bank == in_plan {
            agreed.insert(key.into(), in_plan);
        } else if agreed.get(key) != Some(&in_plan) {
            agreed.remove(key);
        }
    }
}
