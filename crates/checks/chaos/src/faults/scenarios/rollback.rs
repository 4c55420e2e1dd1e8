//! More logs go back or are lost than a majority can mask. No coin may be honoured twice.

use super::operator::{self, expect_stop};
use super::steps::{self, back_up, drain_and_kill, power_cut, reboot, restore, spend_at_risk, swap_disk, zone_of};
use crate::faults::bank::text;
use crate::faults::{Stage, WrongClocks, disk};
use crate::record::Service;
use anyhow::{Result, ensure};
use std::slice::from_ref;
use std::time::SystemTime;

/// Kills a zone, and has the other two spend coins without it.
pub fn spend_without(stage: &mut Stage, sequencer: &str) -> Result<()> {
    stage.phase("kill a zone, and spend", Service::Some);
    stage.bank.kill(&zone_of(stage, sequencer))?;
    spend_at_risk(stage).map(drop)
}

/// The only two logs that hold some spends go back, and the stores still have those spends.
pub fn old_logs(stage: &mut Stage) -> Result<()> {
    for (is_cold, is_second_old) in [(false, true), (true, true), (false, false)] {
        let [first, second, third] = stage.bank.shuffled_sequencers()?;
        back_up(stage, &[first.clone(), second.clone()])?;
        spend_without(stage, &third)?;
        drain_and_kill(stage)?;
        if is_cold {
            let all = stage.bank.names(|_| true);
            steps::stop_gently(stage, &all)?;
            all.iter().try_for_each(|name| reboot(stage, name))?;
        }
        swap_disk(stage, &first, true)?;
        swap_disk(stage, &second, is_second_old)?;
        // A marker that is ahead of its disk would give the rollback away.
        [&first, &second].into_iter().try_for_each(|name| reboot(stage, name))?;
        stage.bank.lift_faults()?;
        let disks = if is_second_old { "two old logs" } else { "an old log and an empty one" };
        expect_stop(stage, &format!("{disks}{}", if is_cold { ", all restarted" } else { "" }))?;
        if is_cold {
            // The stores show that this word is false.
            operator::expect_only_doubt(stage, &["--disks-are-current"])?;
        }
        operator::recover_without_logs(stage)?;
        stage.heal(Service::Some)?;
    }
    Ok(())
}

/// Two logs go back, but the third holds everything, so no operator is needed.
pub fn old_followers(stage: &mut Stage) -> Result<()> {
    for (is_second_old, reboots) in [(true, true), (true, false), (false, true), (false, false)] {
        let [_, followers @ ..] = stage.bank.sequencers()?;
        back_up(stage, &followers)?;
        stage.phase("spend", Service::Some);
        spend_at_risk(stage)?;
        let disks = if is_second_old { "two old logs" } else { "an old log and an empty one" };
        stage.phase(&format!("{disks}{}", if reboots { ", rebooted" } else { "" }), Service::None);
        // The lead may have moved meanwhile, and only the leader's log is sure to hold every commit.
        let [leader, others @ ..] = stage.bank.sequencers()?;
        stage.bank.kill(&others)?;
        for (name, is_old) in others.iter().zip([true, is_second_old]) {
            if followers.contains(name) {
                swap_disk(stage, name, is_old)?;
            }
            if reboots {
                reboot(stage, name)?;
            }
        }
        stage.bank.note(format_args!("{leader} keeps its log"));
        stage.heal(Service::Some)?;
    }
    Ok(())
}

/// Leaves the bank stopped with all three logs old, and every spend in the stores.
pub fn roll_back_every_log(stage: &mut Stage) -> Result<()> {
    let sequencers = stage.bank.with_role("sequencer");
    back_up(stage, &sequencers)?;
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    drain_and_kill(stage)?;
    restore(stage, &sequencers)?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "three old logs")
}

pub fn all_logs_old(stage: &mut Stage) -> Result<()> {
    roll_back_every_log(stage)?;
    operator::recover_without_logs(stage)?;
    stage.heal(Service::Some)
}

/// Two logs are lost while the third is a little behind.
pub fn empty_logs(stage: &mut Stage) -> Result<()> {
    for reboots in [false, true] {
        let [leader, follower, third] = stage.bank.sequencers()?;
        stage.phase("kill a follower, and spend", Service::Some);
        stage.bank.kill(from_ref(&third))?;
        spend_at_risk(stage)?;
        drain_and_kill(stage)?;
        for name in [leader, follower] {
            swap_disk(stage, &name, false)?;
            if reboots {
                reboot(stage, &name)?;
            }
        }
        stage.bank.lift_faults()?;
        expect_stop(stage, if reboots { "two empty logs, rebooted" } else { "two empty logs" })?;
        let status: serde_json::Value = serde_json::from_slice(&stage.bank.output(&["status", "--json"])?.stdout)?;
        let is_level = |node: &serde_json::Value| node["role"] == "store" && node["lag"] == 0;
        let nodes = status["nodes"].as_array().map(Vec::as_slice).unwrap_or_default();
        ensure!(!nodes.iter().any(is_level), "a store that is ahead of every log shows a lag of 0: {status}");
        operator::recover_without_logs(stage)?;
        stage.heal(Service::Some)?;
    }
    Ok(())
}

/// A sequencer is resumed from a snapshot of its whole machine, and meets only the voter that missed what followed.
pub fn memory_image(stage: &mut Stage) -> Result<()> {
    let [first, resumed, third] = stage.bank.shuffled_sequencers()?;
    back_up(stage, from_ref(&resumed))?;
    spend_without(stage, &third)?;
    drain_and_kill(stage)?;
    stage.bank.kill(&zone_of(stage, &first))?;
    swap_disk(stage, &resumed, true)?;
    steps::restore_memory(stage, &resumed)?;
    stage.bank.start_all(&[vec![resumed], zone_of(stage, &third)].concat())?;
    expect_stop(stage, "resume a sequencer from an image")?;

    // The two may have elected a leader before a store told them better, and then only `recover` can join the logs.
    stage.phase("  the zone that knows returns", Service::None);
    stage.bank.lift_faults()?;
    if stage.bank.command(&["status", "--wait=15s"]).is_err() {
        operator::recover(stage)?;
    }
    stage.heal(Service::Some)
}

/// After a power cut, two zones come back: one that missed some spends, and one whose log has lost them.
pub fn vouch_after_power_cut(stage: &mut Stage, is_damaged: bool) -> Result<()> {
    let [_, victim, third] = stage.bank.shuffled_sequencers()?;
    back_up(stage, from_ref(&victim))?;
    spend_without(stage, &third)?;
    power_cut(stage)?;
    if is_damaged {
        disk::flip_early_bit(&stage.bank.node(&victim).data_dir)?;
    } else {
        swap_disk(stage, &victim, true)?;
    }
    stage.bank.start_all(&[zone_of(stage, &victim), zone_of(stage, &third)].concat())?;
    expect_stop(stage, if is_damaged { "two zones return, one log damaged" } else { "two zones return, one log old" })?;
    // The operator's word answers for an outage, but not for a zone that is silent.
    let vouched = stage.bank.output(&["recover", "--disks-are-current"])?;
    let said = text(&vouched);
    ensure!(!vouched.status.success() && said.contains("--accept-loss"), "a false word was taken for proof:\n{said}");
    expect_stop(stage, "  the disks have been vouched for")?;
    operator::expect_refusal(stage)?;
    // A dry run and a refusal must have changed nothing, so the third zone is all that the bank needs.
    stage.phase("  the third zone returns", Service::None);
    operator::end_power_cut(stage)?;
    stage.heal(Service::Some)
}

/// A copy of a sequencer's disk is started on another machine, and one zone talks to it instead of the original.
pub fn copied_disk(stage: &mut Stage) -> Result<()> {
    let [_, original, third] = stage.bank.shuffled_sequencers()?;
    back_up(stage, from_ref(&original))?;
    stage.phase("run a copy beside its original", Service::Some);
    let misled = zone_of(stage, &third);
    let copy = stage.bank.add_copy(&original, &steps::backup_of(stage, &original).join("disk"), &third)?;
    stage.bank.reroute(&misled, &original, &copy)?;
    stage.bank.start(&copy)?;
    (0..2).for_each(|_| stage.linger());
    stage.phase("  both run", Service::Some);
    stage.linger();

    // Each side now has two of the three votes.
    stage.phase("  part them, each with one other voter", Service::None);
    let zone = stage.bank.node(&third).zone.clone();
    steps::cut_zone(stage, &zone, true, true);
    let notes = stage.recorder.notes(steps::COINS_AT_RISK);
    stage.recorder.keep_spending(&notes);
    (0..3).for_each(|_| stage.linger());
    stage.phase("  join them", Service::None);
    stage.bank.network.heal();
    stage.recorder.spend(&stage.recorder.notes(1))?;

    stage.phase("  stop the copy", Service::None);
    stage.bank.nodes.retain(|node| node.name != copy);
    stage.bank.reroute(&misled, &original, &original)?;
    // An original that was superseded may stop, and is then started again as any supervisor would.
    stage.bank.node(&original).take_ending()?;
    stage.heal(Service::Some)
}

/// Runs `tallow format` on each machine, which may refuse.
fn create_again(stage: &Stage) -> Result<()> {
    for machine in stage.bank.machines()? {
        stage.bank.note(format_args!("format {}", machine.display()));
        stage.bank.attempt(&["format", &machine.to_string_lossy()])?;
    }
    Ok(())
}

/// Every log is lost, and a start script formats new ones.
pub fn format_logs(stage: &mut Stage) -> Result<()> {
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    drain_and_kill(stage)?;
    for name in stage.bank.with_role("sequencer") {
        swap_disk(stage, &name, false)?;
        reboot(stage, &name)?;
    }
    create_again(stage)?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "format three empty logs")?;
    operator::recover_without_logs(stage)?;
    stage.heal(Service::Some)
}

/// No data disk is mounted, and a start script creates the bank again. Later the disks are found.
pub fn format_all(stage: &mut Stage) -> Result<()> {
    let all = stage.bank.names(|_| true);
    for uses_start in [false, true] {
        stage.phase("spend", Service::Some);
        spend_at_risk(stage)?;
        power_cut(stage)?;
        back_up(stage, &all)?;
        all.iter().try_for_each(|name| swap_disk(stage, name, false))?;
        let machines = if uses_start {
            stage.bank.start_machines(&["--new-bank"])?
        } else {
            create_again(stage)?;
            stage.bank.lift_faults()?;
            Vec::new()
        };
        expect_stop(stage, if uses_start { "empty disks, and --new-bank" } else { "empty disks, and format" })?;
        let recover = stage.bank.output(&["recover"])?;
        let asks = !recover.status.success() && text(&recover).contains("--accept-loss");
        ensure!(asks, "`tallow recover` did not ask before it gave up every record:\n{}", text(&recover));

        stage.bank.stop_machines(machines)?;
        power_cut(stage)?;
        all.iter().try_for_each(|name| swap_disk(stage, name, true))?;
        operator::end_power_cut(stage)?;
        stage.heal(Service::Some)?;
    }
    Ok(())
}

/// Every machine goes back together, so that only the position which `tallow status` saved can tell.
pub fn all_disks_old(stage: &mut Stage) -> Result<()> {
    let (all, since) = (stage.bank.names(|_| true), stage.recorder.now());
    // The stores go first, so that none is ahead of the logs.
    back_up(stage, &[stage.bank.with_role("store"), stage.bank.names(|node| node.role != "store")].concat())?;
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    stage.bank.command(&["status", "--wait=60s"])?;
    power_cut(stage)?;
    restore(stage, &all)?;
    // Until the operator looks, nothing can know better, so the gateways are opened only then.
    stage.bank.start_all(&stage.bank.names(|node| node.role != "gateway"))?;
    expect_stop(stage, "every disk is old")?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "  open the gateways")?;
    operator::recover_with_loss(stage, since)?;
    stage.heal(Service::Some)
}

/// Every machine goes back, and no command has run since the backup. Only the lost markers give that away.
pub fn last_nights_backup(stage: &mut Stage) -> Result<()> {
    const NIGHT_SECONDS: i64 = 9 * 60 * 60;
    let clocks = WrongClocks::build(&stage.bank.folder.join("clocks"))?;
    let (all, sequencers, since) =
        (stage.bank.names(|_| true), stage.bank.with_role("sequencer"), stage.recorder.now());
    // The sequencers go last, so that nobody's mark is ahead of the logs.
    back_up(stage, &[stage.bank.names(|node| node.role != "sequencer"), sequencers.clone()].concat())?;
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    power_cut(stage)?;
    restore(stage, &all)?;
    for name in &sequencers {
        stage.bank.node(name).command.splice(..0, ["env".to_owned()].into_iter().chain(clocks.environment()));
    }
    clocks.reboot()?;
    clocks.set(&sequencers, NIGHT_SECONDS)?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "every disk is nine hours old")?;
    let said = text(&stage.bank.output(&["recover"])?);
    ensure!(said.contains("--disks-are-current"), "`tallow recover` does not ask about the disks:\n{said}");
    operator::recover_with_loss(stage, since)?;

    // The wallets' clocks have not moved, and locks are judged by them.
    clocks.set(&sequencers, 0)?;
    stage.linger();
    stage.bank.command(&["confirm-time", &tallow_time::format_millis(SystemTime::now())])?;
    stage.heal(Service::Some)
}
