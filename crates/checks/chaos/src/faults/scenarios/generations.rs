//! Restores after which only a silent zone, or only the signers, remember what the bank has done.

use super::operator::{self, Finding, expect_advice, expect_stop};
use super::steps::{back_up, drain_and_kill, power_cut, restore, spend_at_risk, swap_disk, zone_of};
use crate::faults::bank::text;
use crate::faults::{Stage, disk};
use crate::record::Service;
use anyhow::{Result, ensure};
use std::time::Duration;

/// Longer than a returning zone takes to be heard, and a sequencer to take its seat back from a supposed copy.
const SETTLING_TIME: Duration = Duration::from_secs(6);

/// A zone is silent while the other two go back to before two recoveries and are recovered again. Then it turns up, in a
/// generation with a higher number than the one in which the bank runs.
pub fn rival(stage: &mut Stage) -> Result<()> {
    let [silent, restored @ ..] = stage.bank.shuffled_sequencers()?;
    let (rivals, since) = (zone_of(stage, &silent), stage.recorder.now());
    let majority = stage.bank.names(|node| !rivals.contains(&node.name));
    let [admin, admin_backup] = ["admin", "admin-backup"].map(|name| stage.bank.folder.join(name));
    disk::copy(&admin, &admin_backup)?;
    back_up(stage, &majority)?;
    for _ in 0..2 {
        stage.phase("spend", Service::Some);
        spend_at_risk(stage)?;
        drain_and_kill(stage)?;
        restored.iter().try_for_each(|name| swap_disk(stage, name, false))?;
        stage.bank.lift_faults()?;
        expect_advice(stage, "two empty logs")?;
        operator::recover_without_logs(stage)?;
        stage.heal(Service::Some)?;
    }
    power_cut(stage)?;
    restore(stage, &majority)?;
    disk::copy(&admin_backup, &admin)?;
    stage.bank.start_all(&majority)?;
    expect_stop(stage, "two zones are back, from before both recoveries")?;
    operator::recover_with_loss(stage, since)?;
    spend_at_risk(stage)?;

    operator::expect_stop_for_pooling(stage, "the silent zone turns up")?;
    std::thread::sleep(SETTLING_TIME);
    let generations = |stage: &Stage| {
        let sequencers = [&restored[0], &restored[1], &silent];
        let node = |name| stage.bank.nodes.iter().find(|node| node.name == name);
        sequencers.map(|name| stage.bank.metric(node(name.clone())?, "tallow_sequencer_generation"))
    };
    let found = generations(stage);
    ensure!(found == [1.0, 1.0, 2.0].map(Some), "with no command run, the sequencers are in generations {found:?}");
    expect_advice(stage, "a rival zone")?;
    let said = text(&stage.bank.output(&["recover"])?);
    let holders = rivals.iter().filter(|name| !name.contains("gateway"));
    let statement = said.lines().find(|line| line.contains("generation 2")).unwrap_or_default();
    ensure!(holders.clone().all(|name| statement.contains(name)), "`tallow recover` does not name the rivals:\n{said}");
    ensure!(!stage.recorder.can_pay() && generations(stage) == found, "a refused recovery has changed the bank");

    // Nothing of this record is lost with the rival's spends.
    operator::recover_in_doubt(stage)?;
    stage.heal(Service::Some)
}

/// Every log and store goes back, and the signers are restarted.
pub fn signers_remember(stage: &mut Stage) -> Result<()> {
    // The stores go first, so that none is ahead of the logs.
    let holders = [stage.bank.with_role("store"), stage.bank.with_role("sequencer")].concat();
    let since = stage.recorder.now();
    back_up(stage, &holders)?;
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    power_cut(stage)?;
    restore(stage, &holders)?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "old logs and stores, and restarted signers")?;
    let finding = operator::recover_with_loss(stage, since)?;
    ensure!(
        finding == Finding::Unknown,
        "only signers know of the last spends, but `tallow recover` found {finding:?}"
    );
    stage.heal(Service::Some)
}
