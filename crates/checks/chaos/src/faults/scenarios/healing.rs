//! Machines that die for good, in a bank with spares. No command is given until it has healed itself.

use super::steps::{any, zone_of};
use crate::faults::bank::wait_for;
use crate::faults::{Stage, disk};
use crate::record::Service;
use anyhow::{Result, ensure};
use serde_json::Value;
use std::slice::from_ref;

fn status(stage: &Stage) -> Result<Value> {
    Ok(serde_json::from_slice(&stage.bank.output(&["status", "--json"])?.stdout)?)
}

/// The stores in the zone of this node that hold every slot.
fn holders(stage: &Stage, near: &str) -> Vec<String> {
    let (bank, zone) = (&stage.bank, zone_of(stage, near));
    let holds_all = |node| bank.metric(node, "tallow_store_slots{state=\"complete\"}") == Some(65_536.0);
    let stores = bank.nodes.iter().filter(|node| node.role == "store" && zone.contains(&node.name));
    stores.filter(|node| node.is_running() && holds_all(node)).map(|node| node.name.clone()).collect()
}

/// Waits until three zones vote and every range has three current replicas, and returns the report that says so.
fn await_full_strength(stage: &Stage) -> Result<Value> {
    wait_for("the bank to heal", || {
        let report = status(stage)?;
        let roles = &report["margin"]["roles"];
        let is_whole = roles[0]["at_once"] == 1 && roles[1]["at_once"] == 2 && report["ranges_moving"] == 0;
        Ok(is_whole.then_some(report))
    })
}

fn destroy(stage: &mut Stage, name: &String) -> Result<()> {
    stage.bank.kill(from_ref(name))?;
    let node = stage.bank.node(name);
    [Some(&node.data_dir), node.memory_dir.as_ref()].into_iter().flatten().try_for_each(|folder| disk::erase(folder))
}

/// The spare's copy must be good enough to serve alone. The old store then returns with its disk, and deletes its ranges.
pub fn lose_store(stage: &mut Stage) -> Result<()> {
    let store = any(stage.bank.names(|node| node.role == "store" && !node.name.contains("spare")));
    stage.phase("lose a store for good", Service::Full);
    stage.bank.kill(from_ref(&store))?;
    await_full_strength(stage)?;

    stage.phase("kill the stores of the other zones", Service::Full);
    let zone = zone_of(stage, &store);
    let others = stage.bank.names(|node| node.role == "store" && !zone.contains(&node.name));
    stage.bank.kill(&others)?;
    stage.linger();

    stage.heal(Service::Full)?;
    wait_for("the old store to delete its ranges", || {
        Ok(matches!(&holders(stage, &store)[..], [heir] if *heir != store).then_some(()))
    })
}

/// Each zone has a spare sequencer and two spare stores. The leader's zone loses all three.
pub fn one_by_one(stage: &mut Stage) -> Result<()> {
    let first = stage.bank.leader()?;
    let zone = stage.bank.node(&first).zone.clone();
    let warns = |report: &Value, words: &str| report["warnings"].to_string().contains(&format!("zone {zone} {words}"));
    wait_for("`tallow status` to count every spare", || {
        Ok((status(stage)?["warnings"] == Value::Array(Vec::new())).then_some(()))
    })?;
    for warning in ["has no spare sequencer", "is down to its last spare store", "has no spare store"] {
        let victim = if warning.ends_with("sequencer") { first.clone() } else { any(holders(stage, &first)) };
        stage.phase(&format!("destroy {victim}"), Service::Full);
        destroy(stage, &victim)?;
        let report = await_full_strength(stage)?;
        ensure!(warns(&report, warning), "`tallow status` does not say that zone {zone} {warning}: {report}");
    }
    stage.phase("destroy the zone's last store", Service::Full);
    destroy(stage, &any(holders(stage, &first)))?;
    wait_for("`tallow status` to say that the zone is waited for", || {
        Ok(status(stage)?["healing"].to_string().contains("it is waited for").then_some(()))
    })?;
    stage.heal(Service::Full)?;
    await_full_strength(stage).map(drop)
}
