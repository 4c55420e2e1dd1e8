//! A bank that an earlier release runs is killed under load, and started with the program under test.
//!
//! The seed decides in each scenario whether the machines also lose power.

use super::operator::{self, expect_stop};
use super::rollback::spend_without;
use super::steps::{CHECKPOINT_TIME, any, back_up, drain_and_kill, reboot, restore, spend_at_risk, stop_gently};
use super::steps::{swap_disk, zone_of};
use crate::faults::Stage;
use crate::faults::bank::wait_for;
use crate::record::Service;
use anyhow::Result;
use std::thread::sleep;
use std::time::Duration;

/// Lets the earlier release run until its stores have files.
fn fill(stage: &mut Stage) -> Result<()> {
    stage.phase("the earlier release", Service::Some);
    sleep(CHECKPOINT_TIME);
    spend_at_risk(stage).map(drop)
}

/// Kills every node, and installs the new program. Says whether that leaves no marker that it believes.
fn install(stage: &mut Stage) -> Result<bool> {
    let (all, reboots) = (stage.bank.names(|_| true), fastrand::bool());
    stage.phase(if reboots { "cut the power, and install" } else { "kill all, and install" }, Service::None);
    stage.bank.kill(&all)?;
    all.iter().filter(|_| reboots).try_for_each(|name| reboot(stage, name))?;
    stage.bank.install();
    // An earlier release's marker is told from a copy by its time of birth, which old kernels do not keep.
    Ok(reboots || std::fs::metadata("/dev/shm").and_then(|it| it.created()).is_err())
}

/// Installs the new program, and brings the bank back on it.
fn upgrade(stage: &mut Stage) -> Result<()> {
    if install(stage)? {
        operator::end_power_cut(stage)?;
    }
    stage.heal(Service::Some)
}

pub fn plain(stage: &mut Stage) -> Result<()> {
    fill(stage)?;
    upgrade(stage)?;
    stage.phase("use the earlier release's vault", Service::Full);
    stage.bank.command(&["bundles"])?;
    let signer = any(stage.bank.with_role("signer"));
    stage.bank.change_members(&[signer], &[])?;
    stage.linger();
    stage.heal(Service::Full)
}

/// A store and a signer die before the upgrade, and return well after it.
pub fn dead_nodes(stage: &mut Stage) -> Result<()> {
    fill(stage)?;
    let dead = ["store", "signer"].map(|role| any(stage.bank.with_role(role)));
    stage.bank.kill(&dead)?;
    spend_at_risk(stage)?;
    let is_held = install(stage)?;
    stage.bank.start_all(&stage.bank.names(|node| !dead.contains(&node.name)))?;
    if is_held {
        operator::confirm_disks(stage)?;
    }
    spend_at_risk(stage)?;
    stage.phase("a store and a signer stay down", Service::Some);
    sleep(CHECKPOINT_TIME);
    stage.heal(Service::Some)?;
    // The store that came back must now be able to answer alone.
    stage.phase("kill the other stores", Service::Some);
    stage.bank.kill(&stage.bank.names(|node| node.role == "store" && node.name != dead[0]))?;
    spend_at_risk(stage)?;
    stage.heal(Service::Some)
}

/// Sequencers die while they move to the new format.
pub fn interrupted(stage: &mut Stage) -> Result<()> {
    fill(stage)?;
    install(stage)?;
    stage.phase("kill sequencers as they start", Service::None);
    for round in 1..=16 {
        stage.bank.lift_faults()?;
        // Each round lets the sequencers get a little further.
        sleep(Duration::from_millis(fastrand::u64(..3 * round * round)));
        let victims = stage.bank.names(|node| node.role == "sequencer" && fastrand::bool());
        stage.bank.kill(&victims)?;
        victims.iter().filter(|_| fastrand::u8(..4) == 0).try_for_each(|name| reboot(stage, name))?;
    }
    // Whether a marker is left depends on how far each sequencer got between its reboots.
    stage.bank.lift_faults()?;
    let is_held = wait_for("the bank to clear or be held", || {
        let status = stage.bank.output(&["status"])?;
        Ok(Some(operator::is_held(&status)).filter(|is_held| *is_held || status.status.success()))
    })?;
    if is_held {
        operator::run_recover(stage, &["--disks-are-current"])?;
    }
    stage.heal(Service::Some)
}

/// Two or three logs that the earlier release wrote are put back, before the upgrade or after it.
pub fn old_logs(stage: &mut Stage, is_before: bool) -> Result<()> {
    fill(stage)?;
    let sequencers = stage.bank.shuffled_sequencers()?;
    let restored = &sequencers[..fastrand::usize(2..=3)];
    back_up(stage, restored)?;
    if !is_before {
        upgrade(stage)?;
    }
    spend_without(stage, &sequencers[2])?;
    drain_and_kill(stage)?;
    if is_before {
        // A store saves its position when it is asked to stop, and that position is then the only evidence.
        stop_gently(stage, &stage.bank.with_role("store"))?;
        install(stage)?;
    }
    restore(stage, restored)?;
    stage.bank.lift_faults()?;
    expect_stop(stage, &format!("{} logs of the earlier release", restored.len()))?;
    if is_before && stage.recorder.began_on_first_release() {
        // Stores that release 0.1.0 wrote have every spend, but not the totals or the payouts that are owed.
        operator::recover_with_loss(stage, stage.recorder.now())?;
    } else {
        operator::recover_without_logs(stage)?;
    }
    stage.heal(Service::Some)
}

/// The earlier release recovers the bank twice. After the upgrade, a zone gets its disks from between the two back.
///
/// That release did not record which generations one overrules, so the zone must be known as an ancestor by the log alone.
pub fn recovered(stage: &mut Stage) -> Result<()> {
    let sequencers = stage.bank.shuffled_sequencers()?;
    let zone = zone_of(stage, &sequencers[0]);
    fill(stage)?;
    // Release 0.1.0 has no such command, and so no generations.
    let recoveries = if stage.recorder.began_on_first_release() { 0 } else { 2 };
    back_up(stage, &zone)?;
    for _ in 0..recoveries {
        back_up(stage, &zone)?;
        drain_and_kill(stage)?;
        sequencers[1..].iter().try_for_each(|name| swap_disk(stage, name, false))?;
        stage.bank.lift_faults()?;
        operator::expect_advice(stage, "two empty logs")?;
        operator::recover_without_logs(stage)?;
        stage.heal(Service::Some)?;
        spend_at_risk(stage)?;
    }
    upgrade(stage)?;
    stage.phase("restore a zone from before the last recovery", Service::Some);
    stage.bank.kill(&zone)?;
    restore(stage, &zone)?;
    stage.heal(Service::Some)?;
    spend_without(stage, &sequencers[1])?;
    stage.heal(Service::Some)
}
