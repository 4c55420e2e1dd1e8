//! Changes that an operator makes while the bank runs.

use super::steps::{COINS_AT_RISK, any, new_stores, strike};
use crate::faults::{Stage, disk};
use crate::record::Service;
use anyhow::{Result, ensure};
use rustix::process::Signal;
use std::slice::from_ref;

pub fn replace(stage: &mut Stage) -> Result<()> {
    let [leader, follower, _] = stage.bank.sequencers()?;
    let store = any(stage.bank.with_role("store"));
    for (what, role, name) in [
        ("the leader", "sequencer", leader),
        ("a dead sequencer", "sequencer", follower),
        ("a dead store", "store", store),
    ] {
        stage.phase(&format!("replace {what}"), Service::Full);
        if what != "the leader" {
            stage.bank.kill(from_ref(&name))?;
            disk::erase(&stage.bank.node(&name).data_dir)?;
        }
        let new = (stage.bank.node(&name).zone.clone(), role, format!("{name}-new"));
        stage.bank.change_members(&[name], &[new])?;
        stage.linger();
        stage.heal(Service::Full)?;
    }
    Ok(())
}

pub fn move_ranges(stage: &mut Stage) -> Result<()> {
    let old = stage.bank.with_role("store");
    let new = new_stores(stage);
    for (what, remove, add) in [("add three stores", &[][..], &new[..]), ("remove the first three", &old, &[])] {
        stage.phase(what, Service::Full);
        stage.bank.change_members(remove, add)?;
        stage.linger();
        stage.heal(Service::Full)?;
    }
    Ok(())
}

/// Replaces the seed and the certificates, and kills the leader after each step so that it reads them from disk.
pub fn rotate_keys(stage: &mut Stage) -> Result<()> {
    for key in ["seed", "certificates", "certificates", "certificates"] {
        stage.phase(&format!("rotate the {key}"), Service::Full);
        stage.bank.command(&["rotate", key])?;
        stage.linger();
        let [leader, ..] = stage.bank.sequencers()?;
        strike(stage, Signal::KILL, "the leader", &[leader], Service::Full)?;
        stage.heal(Service::Full)?;
    }
    Ok(())
}

/// A frozen keyset takes no new spend, even under a new leader, and still answers retries.
pub fn freeze(stage: &mut Stage) -> Result<()> {
    let payments = stage.recorder.spend(&stage.recorder.notes(COINS_AT_RISK))?;
    let each_epoch =
        |stage: &Stage, verb| ["1", "2"].into_iter().try_for_each(|epoch| stage.bank.command(&[verb, epoch]));
    stage.phase("freeze every epoch", Service::None);
    each_epoch(stage, "freeze")?;
    stage.phase("  frozen", Service::Stopped);
    stage.linger();
    let [leader, ..] = stage.bank.sequencers()?;
    strike(stage, Signal::KILL, "the leader", &[leader], Service::Stopped)?;
    stage.bank.lift_faults()?;
    for gateway in 0..stage.bank.gateways.len() {
        ensure!(stage.recorder.can_retry(&payments, gateway), "a frozen bank does not answer about past spends");
    }
    ensure!(!stage.bank.output(&["status"])?.status.success(), "`tallow status` is green for a frozen bank");
    stage.phase("unfreeze", Service::None);
    each_epoch(stage, "unfreeze")?;
    stage.heal(Service::Some)
}
