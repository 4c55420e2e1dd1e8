//! Disks that are old, empty, damaged or full, in as few zones as the bank masks.

use super::steps::{CHECKPOINT_TIME, any, back_up, reboot, strike, swap_disk};
use crate::faults::bank::wait_for;
use crate::faults::{Stage, disk};
use crate::record::Service;
use anyhow::{Result, ensure};
use rustix::process::Signal;
use std::slice::from_ref;
use std::thread::sleep;

/// Spends commit on the leader and the victim alone. Then the victim forgets them, and could form a majority with
/// the third sequencer, which never had them.
pub fn sequencer_disks(stage: &mut Stage) -> Result<()> {
    for (is_old, reboots) in [(true, false), (true, true), (false, false), (false, true)] {
        let [leader, victim, third] = stage.bank.sequencers()?;
        stage.phase("back a follower up", Service::Full);
        back_up(stage, from_ref(&victim))?;
        stage.linger();
        strike(stage, Signal::KILL, "the other follower", from_ref(&third), Service::Full)?;
        let (disk, note) = (if is_old { "an old" } else { "an empty" }, if reboots { ", rebooted" } else { "" });
        stage.phase(&format!("{disk} disk{note}, and no leader"), Service::None);
        stage.bank.kill(&[leader, victim.clone()])?;
        swap_disk(stage, &victim, is_old)?;
        if reboots {
            reboot(stage, &victim)?;
        }
        [victim, third].iter().try_for_each(|name| stage.bank.start(name))?;
        stage.linger();
        stage.heal(Service::Some)?;
    }
    Ok(())
}

pub fn store_disks(stage: &mut Stage) -> Result<()> {
    let stores = stage.bank.with_role("store");
    stage.phase("back a store up", Service::Full);
    sleep(CHECKPOINT_TIME);
    back_up(stage, &stores[..1])?;
    sleep(CHECKPOINT_TIME);
    for (what, names, is_old) in [("an old disk", 0..1, true), ("an empty disk", 1..2, false), ("two", 1..3, false)] {
        strike(stage, Signal::KILL, &format!("for {what}"), &stores[names.clone()], Service::Full)?;
        stores[names].iter().try_for_each(|name| swap_disk(stage, name, is_old))?;
        stage.heal(Service::Full)?;
    }
    Ok(())
}

pub fn flip_bits(stage: &mut Stage, role: &str) -> Result<()> {
    sleep(CHECKPOINT_TIME);
    for (is_running, in_every_file) in [(false, false), (false, false), (false, true), (true, true)] {
        let name = any(stage.bank.with_role(role));
        let (state, files) =
            (if is_running { "running" } else { "stopped" }, if in_every_file { "all files" } else { "a file" });
        stage.phase(&format!("flip bits in {files} of a {state} {role}"), Service::Full);
        if !is_running {
            stage.bank.kill(from_ref(&name))?;
        }
        let count = if in_every_file { 8 } else { 1 };
        let flipped = disk::flip_bits(&stage.bank.node(&name).data_dir, count, in_every_file)?;
        ensure!(flipped > 0, "{name} has no files");
        stage.bank.start(&name)?;
        sleep(CHECKPOINT_TIME / 2);
        if is_running {
            strike(stage, Signal::KILL, "it", &[name], Service::Full)?;
        }
        stage.heal(Service::Full)?;
        // An audit reads every record, so it finds what damage is left. It may then be unable to tell, but never fail.
        let audit: serde_json::Value = serde_json::from_slice(&stage.bank.output(&["audit", "--json"])?.stdout)?;
        ensure!(audit["verdict"] == "pass" || audit["verdict"] == "unknown", "the audit found {audit}");
        stage.bank.heal()?;
    }
    Ok(())
}

pub fn full_disks(stage: &mut Stage) -> Result<()> {
    for what in ["the leader", "a follower", "a store"] {
        let [leader, follower, _] = stage.bank.sequencers()?;
        let name = match what {
            "the leader" => leader,
            "a follower" => follower,
            _ => any(stage.bank.with_role("store")),
        };
        stage.phase(&format!("fill the disk of {what}"), Service::Full);
        stage.bank.node(&name).fill_disk()?;
        let ending = wait_for("a node with a full disk to stop", || stage.bank.node(&name).take_ending())?;
        ensure!(ending.code() == Some(1), "{name} did not stop cleanly on a full disk, but with {ending}");
        stage.linger();
        stage.heal(Service::Full)?;
    }
    Ok(())
}
