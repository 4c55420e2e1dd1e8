//! Changes that an operator makes while the bank runs.

use super::steps::{any, zones};
use crate::faults::{Stage, disk};
use crate::record::Service;
use anyhow::Result;
use std::slice::from_ref;

pub fn replace(stage: &mut Stage) -> Result<()> {
    let [leader, follower, _] = stage.bank.sequencers()?;
    let store = any(stage.bank.with_role("store"));
    for (what, role, name) in [
        ("the leader", "sequencer", leader),
        ("a dead sequencer", "sequencer", follower),
        ("a dead store", "store", store),
    ] {
        stage.recorder.phase(&format!("replace {what}"), Service::Full);
        if what != "the leader" {
            stage.bank.kill(from_ref(&name))?;
            disk::erase(&stage.bank.node(&name).data_dir)?;
        }
        let new = (stage.bank.node(&name).zone.clone(), role, format!("{name}-new"));
        stage.bank.change_members(&[name], &[new])?;
        stage.linger();
        stage.recover(Service::Full)?;
    }
    Ok(())
}

pub fn move_ranges(stage: &mut Stage) -> Result<()> {
    let old = stage.bank.with_role("store");
    let new: Vec<_> =
        zones(stage).into_iter().map(|zone| (zone.clone(), "store", format!("{zone}-store-new"))).collect();
    for (what, remove, add) in [("add three stores", &[][..], &new[..]), ("remove the first three", &old, &[])] {
        stage.recorder.phase(what, Service::Full);
        stage.bank.change_members(remove, add)?;
        stage.linger();
        stage.recover(Service::Full)?;
    }
    Ok(())
}
