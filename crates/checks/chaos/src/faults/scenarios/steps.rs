//! Steps that several scenarios take.

use crate::faults::bank::wait_for;
use crate::faults::{Stage, disk};
use crate::record::Service;
use crate::recorder::Coin;
use anyhow::{Result, ensure};
use rustix::process::Signal;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

/// Longer than a store goes without writing its progress to disk.
pub const CHECKPOINT_TIME: Duration = Duration::from_secs(12);
/// Longer than a keyset lasts in the scenarios that have short epochs.
pub const KEYSET_LIFE: Duration = Duration::from_secs(13);
pub const COINS_AT_RISK: usize = 30;

pub fn any(names: Vec<String>) -> String {
    fastrand::choice(names).expect("a bank has each role")
}

fn verb(signal: Signal) -> &'static str {
    match signal {
        Signal::KILL => "kill",
        Signal::STOP => "pause",
        _ => "stop",
    }
}

/// Takes nodes out for a short while.
pub fn strike(stage: &mut Stage, signal: Signal, what: &str, names: &[String], expect: Service) -> Result<()> {
    stage.phase(&format!("{} {what}", verb(signal)), expect);
    match signal {
        Signal::KILL => stage.bank.kill(names)?,
        Signal::TERM => stop_gently(stage, names)?,
        _ => stage.bank.signal(names, signal)?,
    }
    stage.linger();
    Ok(())
}

/// Asks those of the nodes that run to stop, which must end in success.
pub fn stop_gently(stage: &mut Stage, names: &[String]) -> Result<()> {
    let running = stage.bank.names(|node| node.is_running() && names.contains(&node.name));
    stage.bank.signal(&running, Signal::TERM)?;
    for name in running {
        let ending = wait_for("a node to stop", || stage.bank.node(&name).take_ending())?;
        ensure!(ending.success(), "{name} was asked to stop, and ended with {ending}");
    }
    Ok(())
}

pub fn cut_zone(stage: &Stage, zone: &str, outward: bool, inward: bool) {
    let [inside, outside] = [true, false].map(|is_in| stage.bank.names(|node| (node.zone == zone) == is_in));
    if outward {
        stage.bank.cut(&inside, &outside);
    }
    if inward {
        stage.bank.cut(&outside, &inside);
    }
}

/// A further store for each zone, as [`Bank::edit_plan`](crate::faults::bank::Bank::edit_plan) takes them.
pub fn new_stores(stage: &Stage) -> Vec<(String, &'static str, String)> {
    zones(stage).into_iter().map(|zone| (zone.clone(), "store", format!("{zone}-store-new"))).collect()
}

pub fn zones(stage: &Stage) -> Vec<String> {
    stage.bank.nodes.iter().filter(|node| node.role == "sequencer").map(|node| node.zone.clone()).collect()
}

/// Empties a stopped node's memory, as a reboot does.
pub fn reboot(stage: &mut Stage, name: &str) -> Result<()> {
    stage.bank.node(name).memory_dir.as_deref().map_or(Ok(()), disk::erase)
}

/// Kills every node at once, and empties their memory.
pub fn power_cut(stage: &mut Stage) -> Result<()> {
    stage.phase("cut the power", Service::None);
    let all = stage.bank.names(|_| true);
    stage.bank.kill(&all)?;
    all.iter().try_for_each(|name| reboot(stage, name))
}

/// Kills the sequencers, but only once every store that runs has applied every commit. Spends then survive their logs.
pub fn drain_and_kill(stage: &mut Stage) -> Result<()> {
    stage.phase("kill the sequencers", Service::None);
    let leader = wait_for("the last leader to be left alone", || leave_leader_alone(stage))?;
    let bank = &stage.bank;
    let positions = |role: &'static str, metric: &'static str| {
        bank.nodes
            .iter()
            .filter(move |node| node.role == role && node.is_running())
            .map(move |node| bank.metric(node, metric))
    };
    wait_for("the stores to apply every commit", || {
        let Some(committed) = positions("sequencer", "tallow_sequencer_committed_position").next().flatten() else {
            return Ok(None);
        };
        Ok(positions("store", "tallow_store_position").all(|applied| applied >= Some(committed)).then_some(()))
    })?;
    stage.bank.kill(&[leader])
}

/// Kills the followers, and returns the leader once it can commit no more. If an election came between, it undoes that.
fn leave_leader_alone(stage: &mut Stage) -> Result<Option<String>> {
    let [leader, followers @ ..] = stage.bank.sequencers()?;
    let running = stage.bank.names(|node| node.is_running() && followers.contains(&node.name));
    let metric = |stage: &Stage, name: &str| {
        let node = stage.bank.nodes.iter().find(|node| node.name == leader).expect("it is a node");
        wait_for(name, || Ok(stage.bank.metric(node, name)))
    };
    let term = metric(stage, "tallow_sequencer_term")?;
    if metric(stage, "tallow_sequencer_leads")? == 0.0 {
        return Ok(None);
    }
    stage.bank.kill(&followers)?;
    // Until it steps down, an acknowledgement that is on its way or its own sync can still commit an entry.
    sleep(Duration::from_millis(500));
    wait_for("the leader to step down", || Ok((metric(stage, "tallow_sequencer_leads")? == 0.0).then_some(())))?;
    if metric(stage, "tallow_sequencer_term")? == term {
        return Ok(Some(leader));
    }
    stage.bank.start_all(&running).map(|()| None)
}

/// Spends some coins under load, and from then on tries to spend them again at every gateway. Returns them.
pub fn spend_at_risk(stage: &mut Stage) -> Result<Vec<Coin>> {
    let coins = stage.recorder.notes(COINS_AT_RISK);
    stage.recorder.spend(&coins)?;
    stage.recorder.keep_spending(&coins);
    stage.linger();
    Ok(coins)
}

/// The folder with a node's last backup: its `disk` and its `memory`.
pub fn backup_of(stage: &Stage, name: &str) -> PathBuf {
    stage.bank.folder.join("backups").join(name)
}

/// Takes a snapshot of each node in turn.
pub fn back_up(stage: &mut Stage, names: &[String]) -> Result<()> {
    stage.bank.note(format_args!("back up {names:?}"));
    for name in names {
        let backup = backup_of(stage, name);
        let node = stage.bank.node(name);
        node.signal(Signal::STOP)?;
        // The signal takes a moment to reach every thread.
        sleep(Duration::from_millis(100));
        disk::copy(&node.data_dir, &backup.join("disk"))?;
        node.memory_dir.iter().try_for_each(|memory| disk::copy(memory, &backup.join("memory")))?;
        node.signal(Signal::CONT)?;
    }
    Ok(())
}

/// Gives a stopped node the disk of its last backup, or an empty one.
pub fn swap_disk(stage: &mut Stage, name: &str, is_old: bool) -> Result<()> {
    stage.bank.note(format_args!("give {name} an {} disk", if is_old { "old" } else { "empty" }));
    let backup = backup_of(stage, name).join("disk");
    let folder = &stage.bank.node(name).data_dir;
    if is_old { disk::copy(&backup, folder) } else { disk::erase(folder) }
}

/// Gives stopped nodes the disks of their last backups, on machines that have been rebooted.
pub fn restore(stage: &mut Stage, names: &[String]) -> Result<()> {
    names.iter().try_for_each(|name| swap_disk(stage, name, true).and_then(|()| reboot(stage, name)))
}

/// Gives a stopped sequencer the memory of its last backup, as resuming a virtual machine's snapshot does.
pub fn restore_memory(stage: &mut Stage, name: &str) -> Result<()> {
    let backup = backup_of(stage, name).join("memory");
    let Some(memory) = &stage.bank.node(name).memory_dir else { return Ok(()) };
    // A copy of the whole folder would be noticed, which a snapshot is not.
    Ok(std::fs::copy(backup.join("marker"), memory.join("marker")).map(drop)?)
}

/// The nodes in the same zone as this one, itself included.
pub fn zone_of(stage: &Stage, name: &str) -> Vec<String> {
    let zone = stage.bank.nodes.iter().find(|node| node.name == name).map(|node| &node.zone);
    stage.bank.names(|node| Some(&node.zone) == zone)
}
