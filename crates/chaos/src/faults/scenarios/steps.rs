//! Steps that several scenarios take.

use crate::faults::bank::wait_for;
use crate::faults::{Stage, disk};
use crate::record::Service;
use anyhow::{Result, ensure};
use rustix::process::Signal;
use std::thread::sleep;
use std::time::Duration;

/// Longer than a store goes without writing its progress to disk.
pub const CHECKPOINT_TIME: Duration = Duration::from_secs(12);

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

/// Takes nodes out for a short while. A gentle stop must end in success.
pub fn strike(stage: &mut Stage, signal: Signal, what: &str, names: &[String], expect: Service) -> Result<()> {
    stage.recorder.phase(&format!("{} {what}", verb(signal)), expect);
    if signal == Signal::KILL {
        stage.bank.kill(names)?
    } else {
        stage.bank.signal(names, signal)?
    }
    for name in names.iter().filter(|_| signal == Signal::TERM) {
        let ending = wait_for("a node to stop", || stage.bank.node(name).take_ending())?;
        ensure!(ending.success(), "{name} was asked to stop, and ended with {ending}");
    }
    stage.linger();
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

pub fn zones(stage: &Stage) -> Vec<String> {
    stage.bank.nodes.iter().filter(|node| node.role == "sequencer").map(|node| node.zone.clone()).collect()
}

/// Empties a stopped node's memory, as a reboot does.
pub fn reboot(stage: &mut Stage, name: &str) -> Result<()> {
    stage.bank.node(name).memory_dir.as_deref().map_or(Ok(()), disk::erase)
}

pub fn back_up(stage: &mut Stage, name: &str) -> Result<()> {
    let backup = stage.bank.folder.join("backup");
    let node = stage.bank.node(name);
    node.signal(Signal::STOP)?;
    // The signal takes a moment to reach every thread.
    sleep(Duration::from_millis(100));
    disk::copy(&node.data_dir, &backup)?;
    node.signal(Signal::CONT)
}

/// Gives a stopped node the backup, or an empty disk.
pub fn swap_disk(stage: &mut Stage, name: &str, is_old: bool) -> Result<()> {
    let backup = stage.bank.folder.join("backup");
    let folder = &stage.bank.node(name).data_dir;
    if is_old { disk::copy(&backup, folder) } else { disk::erase(folder) }
}
