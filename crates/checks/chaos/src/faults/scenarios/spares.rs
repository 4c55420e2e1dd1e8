//! Banks with a spare sequencer in each zone. No command is given until the faults end.

use super::steps::{any, reboot, spend_at_risk, swap_disk, zone_of};
use crate::faults::Stage;
use crate::faults::bank::wait_for;
use crate::record::Service;
use anyhow::{Result, ensure};
use std::slice::from_ref;
use std::thread::sleep;
use std::time::Duration;

/// After the loss of a zone or of a voter, the bank may need this long before it survives the next.
const HEALING_TIME: Duration = Duration::from_secs(5);

/// Each blow after the zone's falls on the leader, which costs an election in which all three others must vote.
pub fn zone_then_one(stage: &mut Stage) -> Result<()> {
    let lost = zone_of(stage, &stage.bank.leader()?);
    stage.phase("kill the leader's zone", Service::Steady);
    stage.bank.kill(&lost)?;
    sleep(HEALING_TIME);
    for (what, is_emptied) in [("reboot the next leader", false), ("bring the next back empty", true)] {
        stage.phase(what, Service::Steady);
        let leader = lose_leader(stage)?;
        if is_emptied {
            swap_disk(stage, &leader, false)?;
        }
        stage.bank.start_all(from_ref(&leader))?;
        spend_at_risk(stage)?;
        let node = stage.bank.nodes.iter().find(|node| node.name == leader).expect("it is a node");
        let is_back = || stage.bank.metric(node, "tallow_sequencer_has_leader") == Some(1.0);
        let is_repaired = || stage.bank.metric(node, "tallow_sequencer_alarm{alarm=\"repair\"}") == Some(0.0);
        wait_for("the sequencer to rejoin", || Ok((is_back() && is_repaired()).then_some(())))?;
        // After an absence of 2 s it has lost its vote. The leader changes the voters in two entries, and a payment follows each.
        let votes = || stage.bank.metric(node, "tallow_sequencer_votes") == Some(1.0);
        wait_for("the sequencer to vote", || Ok((votes() && (0..2).all(|_| stage.recorder.can_pay())).then_some(())))?;
    }
    stage.phase("kill the next for good", Service::Steady);
    lose_leader(stage)?;
    spend_at_risk(stage)?;
    stage.phase("kill a store as well", Service::Steady);
    let store = any(stage.bank.names(|node| node.role == "store" && node.is_running()));
    stage.bank.kill(&[store])?;
    spend_at_risk(stage)?;
    stage.heal(Service::Some)
}

/// The bank is back at full strength if it then survives the loss of another zone.
pub fn lost_sequencer(stage: &mut Stage) -> Result<()> {
    stage.phase("destroy the leader", Service::Full);
    let lost = lose_leader(stage)?;
    swap_disk(stage, &lost, false)?;
    sleep(HEALING_TIME);
    let own = zone_of(stage, &lost);
    let other = any(stage.bank.names(|node| !own.contains(&node.name)));
    stage.phase("kill another zone", Service::Steady);
    stage.bank.kill(&zone_of(stage, &other))?;
    spend_at_risk(stage)?;
    ensure!(stage.recorder.can_pay(), "no spare took the lost sequencer's place");
    stage.heal(Service::Some)
}

/// Cuts the power of the leader's machine, and returns its name.
fn lose_leader(stage: &mut Stage) -> Result<String> {
    let leader = stage.bank.leader()?;
    stage.bank.kill(from_ref(&leader))?;
    reboot(stage, &leader).map(|()| leader)
}
