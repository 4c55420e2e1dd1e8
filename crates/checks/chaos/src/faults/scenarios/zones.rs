//! Whole zones that are destroyed, cut off or restarted.

use super::steps::{COINS_AT_RISK, cut_zone, reboot, spend_at_risk, stop_gently, swap_disk, zone_of};
use crate::faults::Stage;
use crate::record::Service;
use anyhow::{Context, Result, ensure};

/// A spend is signed only once two zones have it, so the leader's zone can burn down at any moment.
pub fn lose_zone(stage: &mut Stage) -> Result<()> {
    for is_cut_first in [false, true] {
        let [leader, ..] = stage.bank.sequencers()?;
        let nodes = zone_of(stage, &leader);
        stage.phase(
            if is_cut_first { "cut the leader's zone off, and destroy it" } else { "destroy the leader's zone" },
            Service::Steady,
        );
        if is_cut_first {
            // Whatever the zone signs from now on is in no other zone.
            let zone = stage.bank.node(&leader).zone.clone();
            cut_zone(stage, &zone, true, true);
            stage.linger();
        }
        stage.bank.kill(&nodes)?;
        stage.bank.network.lose_held_bytes();
        for name in &nodes {
            swap_disk(stage, name, false)?;
            reboot(stage, name)?;
        }
        spend_at_risk(stage)?;
        stage.heal(Service::Some)?;
    }
    Ok(())
}

/// Without a leader no new spend takes effect, but each zone still answers retries and says what is spent.
/// The retry of an issue gets a 503, since only a leader can say that it is archived.
pub fn no_leader(stage: &mut Stage) -> Result<()> {
    for is_cut in [true, false] {
        stage.phase("spend", Service::Some);
        let payments = stage.recorder.spend(&stage.recorder.signed_coins(COINS_AT_RISK)?)?;
        let issue = stage.recorder.spend(&stage.recorder.notes(1))?;
        // An audit passes only once every store has applied what came before it.
        stage.bank.command(&["audit"])?;
        let [leader, followers @ ..] = stage.bank.sequencers()?;
        stage.phase(if is_cut { "part all three zones" } else { "kill two zones" }, Service::None);
        for follower in &followers {
            if is_cut {
                let zone = stage.bank.node(follower).zone.clone();
                cut_zone(stage, &zone, true, true);
            } else {
                stage.bank.kill(&zone_of(stage, follower))?;
            }
        }
        stage.phase("  retry", Service::Stopped);
        stage.linger();
        let zone = stage.bank.node(&leader).zone.clone();
        let gateways = stage.bank.nodes.iter().filter(|node| node.role == "gateway").enumerate();
        for (gateway, node) in gateways.filter(|(_, node)| is_cut || node.zone == zone) {
            ensure!(stage.recorder.can_retry(&payments, gateway), "{} does not answer about past spends", node.name);
            stage
                .recorder
                .await_doubt(&issue, gateway)
                .with_context(|| format!("an issue's retry at {}", node.name))?;
        }
        ensure!(!stage.bank.output(&["status"])?.status.success(), "`tallow status` is green without a leader");
        stage.heal(Service::Some)?;
    }
    Ok(())
}

/// Reboots one zone at a time, as the manual says to. Only a stopped gateway's own clients may notice.
pub fn rolling_restart(stage: &mut Stage) -> Result<()> {
    for sequencer in stage.bank.shuffled_sequencers()? {
        let gateways = stage.bank.with_role("gateway");
        let (gateway, others): (Vec<_>, _) =
            zone_of(stage, &sequencer).into_iter().partition(|it| gateways.contains(it));
        for (what, nodes, expect) in
            [("a zone but for its gateway", others, Service::Full), ("its gateway", gateway, Service::Some)]
        {
            stage.phase(&format!("reboot {what}"), expect);
            stop_gently(stage, &nodes)?;
            nodes.iter().try_for_each(|name| reboot(stage, name))?;
            stage.linger();
            stage.heal(expect)?;
        }
    }
    Ok(())
}
