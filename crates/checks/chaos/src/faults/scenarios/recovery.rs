//! `tallow recover` when it is interrupted, raced or not needed, and when spends really are lost.

use super::operator::{self, Finding, expect_stop};
use super::rollback::{roll_back_every_log, spend_without};
use super::steps::{
    COINS_AT_RISK, KEYSET_LIFE, any, back_up, drain_and_kill, new_stores, power_cut, restore, spend_at_risk, swap_disk,
    zone_of,
};
use crate::faults::Stage;
use crate::faults::bank::{text, wait_for};
use crate::record::Service;
use anyhow::{Result, ensure};
use rustix::process::Signal;
use std::slice::from_ref;
use std::thread::sleep;
use std::time::{Duration, Instant};

pub fn killed(stage: &mut Stage) -> Result<()> {
    // A whole run is timed first, so that the kills fall within a run on a machine of any speed.
    roll_back_every_log(stage)?;
    operator::expect_only_doubt(stage, &[])?;
    stage.phase("  recover", Service::None);
    let (began, [loss, payout]) = (Instant::now(), operator::accept_doubt(stage));
    operator::run_recover(stage, &[&loss, &payout])?;
    let whole_run = began.elapsed();
    stage.heal(Service::Some)?;

    for kills_sequencers in [false, false, true] {
        roll_back_every_log(stage)?;
        stage.phase(if kills_sequencers { "  kill recover and sequencers" } else { "  kill recover" }, Service::None);
        // Squares favour the early steps, which are the quick ones. Sorted, they let each run get a little further.
        let mut shares = [(); 8].map(|()| fastrand::f64().powi(2));
        shares.sort_by(f64::total_cmp);
        let [loss, payout] = operator::accept_doubt(stage);
        for share in shares {
            let run = stage.bank.spawn(&["recover", &loss, &payout])?;
            sleep(whole_run.mul_f64(share));
            let sequencer = any(stage.bank.with_role("sequencer"));
            if kills_sequencers {
                stage.bank.kill(from_ref(&sequencer))?;
            }
            drop(run);
            stage.bank.start(&sequencer)?;
        }
        operator::run_recover(stage, &[&loss, &payout])?;
        stage.heal(Service::Some)?;
    }
    Ok(())
}

pub fn raced(stage: &mut Stage) -> Result<()> {
    for head_start in [0, fastrand::u64(..20), fastrand::u64(..300)] {
        roll_back_every_log(stage)?;
        stage.phase("  recover twice at once", Service::None);
        let (bank, [loss, payout]) = (&stage.bank, operator::accept_doubt(stage));
        let run = || bank.output(&["recover", &loss, &payout]);
        let [first, second] = std::thread::scope(|scope| {
            let first = scope.spawn(run);
            sleep(Duration::from_millis(head_start));
            [run(), first.join().expect("running a command does not panic")]
        });
        let outputs = [first?, second?];
        let said = outputs.each_ref().map(text).join("\n");
        ensure!(outputs.iter().any(|it| it.status.success()), "both runs of `tallow recover` failed:\n{said}");
        ensure!(!said.contains("--accept-loss"), "the loss is accepted, but one run asks for more:\n{said}");
        operator::resume_mints(stage)?;
        stage.heal(Service::Some)?;
    }
    Ok(())
}

/// A nervous operator runs it on a bank that is clearing payments.
pub fn needless(stage: &mut Stage) -> Result<()> {
    for is_zone_down in [false, true] {
        // The clients of a dead zone's gateway would fail, so the gateway is spared.
        let [.., follower] = stage.bank.sequencers()?;
        let zone = stage.bank.node(&follower).zone.clone();
        let down = stage.bank.names(|node| is_zone_down && node.zone == zone && node.role != "gateway");
        stage.phase(if is_zone_down { "recover with a zone down" } else { "recover a healthy bank" }, Service::Full);
        stage.bank.kill(&down)?;
        spend_at_risk(stage)?;
        ensure!(operator::dry_run(stage)? == Finding::Nothing, "a dry run finds a loss on a bank that is serving");
        operator::run_recover(stage, &[])?;
        operator::run_recover(stage, &[&operator::acceptance(Finding::Unknown)])?;
        stage.linger();
        stage.heal(Service::Full)?;
    }
    Ok(())
}

/// The logs go back, and so do all three replicas of some ranges. The other ranges' books bound what is lost here.
pub fn short_range(stage: &mut Stage) -> Result<()> {
    let stores = stage.bank.with_role("store").into_iter().step_by(2);
    let victims: Vec<_> = stage.bank.with_role("sequencer").into_iter().chain(stores).collect();
    let since = stage.recorder.now();
    back_up(stage, &victims)?;
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    drain_and_kill(stage)?;
    stage.bank.kill(&victims)?;
    restore(stage, &victims)?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "old logs, and old copies of some ranges")?;
    let bound = operator::known_loss(stage)?;
    let finding = operator::recover_within(stage, since, Some(bound))?;
    ensure!(finding == Finding::Unknown, "every log is old, but `tallow recover` found {finding:?}");
    stage.heal(Service::Some)
}

/// All three replicas of some ranges are emptied, once an earlier recovery has left no log that could refill them.
pub fn empty_range(stage: &mut Stage) -> Result<()> {
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    drain_and_kill(stage)?;
    stage.bank.with_role("sequencer").iter().try_for_each(|name| swap_disk(stage, name, false))?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "three empty logs")?;
    operator::recover_without_logs(stage)?;
    stage.heal(Service::Some)?;

    let stores: Vec<_> = stage.bank.with_role("store").into_iter().step_by(2).collect();
    stage.phase("empty every replica of some ranges", Service::Some);
    stage.bank.kill(&stores)?;
    stores.iter().try_for_each(|name| swap_disk(stage, name, false))?;
    stage.bank.lift_faults()?;
    operator::expect_advice(stage, "empty stores")?;
    // A payment that needs only the other ranges still clears, and raises the bound. One in four does, but each wallet
    // soon waits for one that does not.
    stage.recorder.pay_at_once(64);
    operator::stop_wallets(stage)?;
    // No disk holds even the first spends of those ranges.
    let finding = operator::recover_with_loss(stage, 0)?;
    ensure!(matches!(finding, Finding::AtMost(_)), "the books bound the loss, but `tallow recover` found {finding:?}");
    stage.heal(Service::Some)
}

/// After a power cut the logs are restored from backups. The stores have saved how far the log went, but not yet all
/// of its records.
pub fn restored_logs(stage: &mut Stage) -> Result<()> {
    let (sequencers, since) = (stage.bank.with_role("sequencer"), stage.recorder.now());
    back_up(stage, &sequencers)?;
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    power_cut(stage)?;
    sequencers.iter().try_for_each(|name| swap_disk(stage, name, true))?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "a power cut, and three old logs")?;
    operator::recover_with_loss(stage, since)?;
    stage.heal(Service::Some)
}

/// The bank is recovered without the only zone that holds some spends, and then that zone turns up.
pub fn stray(stage: &mut Stage, signal: Signal) -> Result<()> {
    let [stray, restored, third] = stage.bank.shuffled_sequencers()?;
    let (strays, restored, since) = (zone_of(stage, &stray), zone_of(stage, &restored), stage.recorder.now());
    back_up(stage, &restored)?;
    stage.phase("kill a zone, and spend", Service::Some);
    stage.bank.kill(&zone_of(stage, &third))?;
    // Nobody spends these again, so only pooling can make them spent.
    let held_back = stage.recorder.notes(COINS_AT_RISK);
    stage.recorder.spend(&held_back)?;
    let lost = spend_at_risk(stage)?;

    stage.phase("lose a second zone, and restore the third", Service::None);
    // A frozen gateway or signer would wake with requests that belong to the first record.
    let sleepers = stage.bank.names(|node| ["sequencer", "store"].contains(&node.role.as_str()));
    let (frozen, dead): (Vec<_>, _) =
        strays.into_iter().partition(|it| signal == Signal::STOP && sleepers.contains(it));
    stage.bank.signal(&frozen, Signal::STOP)?;
    stage.bank.kill(&[dead, restored.clone()].concat())?;
    restore(stage, &restored)?;
    stage.bank.start_all(&[restored, zone_of(stage, &third)].concat())?;
    expect_stop(stage, "  two zones are up")?;
    let finding = operator::recover_with_loss(stage, since)?;
    ensure!(finding == Finding::Unknown, "a zone is silent, but `tallow recover` found {finding:?}");

    // The lost coins are good again. The stray's records must neither undo their new spends nor refuse them.
    stage.recorder.spend(&lost)?;
    ensure!(stage.recorder.count_spent(&held_back)? == 0, "the first recovery lost nothing, so nothing is pooled");
    stage.recorder.keep_spending(&lost);
    // It keeps those records, and says so, until a recovery has pooled them. Nothing of this record is lost by that.
    operator::expect_stop_for_pooling(stage, "the stray zone turns up")?;
    wait_for("`tallow status` to blame the stray's records", || {
        Ok(text(&stage.bank.output(&["status"])?).contains(operator::UNPOOLED).then_some(()))
    })?;
    let spent = stage.recorder.count_spent(&held_back).ok();
    ensure!(spent.is_none_or(|it| it == held_back.len()), "a coin that the stray zone has spent is called unspent");
    operator::recover_in_doubt(stage)?;
    let pooled = stage.recorder.count_spent(&held_back)?;
    ensure!(pooled == held_back.len(), "only {pooled} of the stray zone's {} spends were pooled", held_back.len());
    stage.phase("the stray's records are pooled", Service::Some);
    stage.linger();
    stage.heal(Service::Some)?;
    let (twice, deficit) = (lost.len(), operator::deficit(stage)?);
    ensure!(deficit == twice as u64, "coins worth {twice} were honoured twice, but the books show {deficit}");

    // It must have refilled, so that the bank can lose another zone.
    spend_without(stage, &third)?;
    stage.heal(Service::Some)
}

/// Disks from before a recovery are put back after it: first in one zone, and then under every sequencer.
pub fn undone(stage: &mut Stage) -> Result<()> {
    let sequencers = stage.bank.shuffled_sequencers()?;
    let zone = zone_of(stage, &sequencers[0]);
    back_up(stage, &zone)?;
    roll_back_every_log(stage)?;
    operator::recover_without_logs(stage)?;
    stage.heal(Service::Some)?;
    spend_at_risk(stage)?;

    stage.phase("restore a zone from before the recovery", Service::Some);
    stage.bank.kill(&zone)?;
    restore(stage, &zone)?;
    stage.linger();
    stage.heal(Service::Some)?;

    drain_and_kill(stage)?;
    restore(stage, &sequencers)?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "three logs from before the recovery")?;
    operator::recover_without_logs(stage)?;
    stage.heal(Service::Some)
}

/// Every log is lost at once, under load. The bank may have lost spends or not, but must say which.
pub fn sudden_loss(stage: &mut Stage) -> Result<()> {
    let (sequencers, stores) = (stage.bank.with_role("sequencer"), stage.bank.with_role("store"));
    for is_feed_cut in [false, false, true] {
        stage.phase("spend", Service::Some);
        spend_at_risk(stage)?;
        let since = stage.recorder.now();
        // An audit passes only once every store has applied what came before it.
        stage.bank.command(&["audit"])?;
        stage.phase(if is_feed_cut { "cut the feed, and lose every log" } else { "lose every log" }, Service::None);
        if is_feed_cut {
            // Only the signers will know that these spends were made.
            stage.bank.cut(&sequencers, &stores);
            stage.recorder.spend(&stage.recorder.notes(1))?;
        }
        stage.bank.kill(&sequencers)?;
        stage.bank.network.lose_held_bytes();
        sequencers.iter().try_for_each(|name| swap_disk(stage, name, false))?;
        stage.bank.lift_faults()?;
        expect_stop(stage, "  three empty logs")?;
        if operator::is_only_in_doubt(stage, &[])? {
            operator::recover_without_logs(stage)?;
        } else {
            operator::recover_with_loss(stage, since)?;
        }
        stage.heal(Service::Some)?;
    }
    Ok(())
}

/// Epochs open, expire and are archived before the logs go back, and after the recovery.
pub fn through_epochs(stage: &mut Stage) -> Result<()> {
    let sequencers = stage.bank.with_role("sequencer");
    back_up(stage, &sequencers)?;
    stage.phase("a keyset's whole life", Service::Some);
    sleep(KEYSET_LIFE);
    drain_and_kill(stage)?;
    restore(stage, &sequencers)?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "three old logs")?;
    operator::expect_only_doubt(stage, &[])?;
    stage.phase("  recover", Service::None);
    let [loss, payout] = operator::accept_doubt(stage);
    stage.bank.command(&["recover", &loss, &payout])?;
    operator::resume_mints(stage)?;
    stage.phase("another whole life", Service::Some);
    sleep(KEYSET_LIFE);
    stage.heal(Service::Some)
}

/// The logs go back to before a change of stores that is under way.
pub fn while_moving(stage: &mut Stage) -> Result<()> {
    let sequencers = stage.bank.with_role("sequencer");
    back_up(stage, &sequencers)?;
    stage.phase("begin to add three stores", Service::Some);
    spend_at_risk(stage)?;
    stage.bank.edit_plan(&[], &new_stores(stage))?;
    let apply = stage.bank.spawn(&["apply"])?;
    sleep(Duration::from_millis(fastrand::u64(..2000)));
    drop(apply);
    drain_and_kill(stage)?;
    restore(stage, &sequencers)?;
    stage.bank.lift_faults()?;
    expect_stop(stage, "three old logs")?;
    operator::recover_without_logs(stage)?;
    stage.phase("finish adding them", Service::Some);
    stage.bank.change_members(&[], &[])?;
    stage.linger();
    stage.heal(Service::Some)
}
