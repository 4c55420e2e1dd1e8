//! A bank that puts nothing at risk, whose record must show no loss even when every disk is destroyed.

use super::operator::{accept_doubt, run_recover_with, status};
use super::steps::{power_cut, spend_at_risk, swap_disk};
use crate::faults::Stage;
use crate::faults::bank::wait_for;
use crate::record::Service;
use anyhow::{Result, ensure};
use std::fs;

pub fn nothing_at_risk(stage: &mut Stage) -> Result<()> {
    let [plan, bucket, away] = ["bank.toml", "bucket", "bucket-away"].map(|name| stage.bank.folder.join(name));
    stage.phase("set `at_risk = 0`", Service::Some);
    let url = format!("file://{}", std::path::absolute(&bucket)?.display());
    fs::write(&plan, format!("{}\n[archive]\nurl = {url:?}\nat_risk = 0\n", fs::read_to_string(&plan)?))?;
    stage.bank.command(&["apply"])?;
    spend_at_risk(stage)?;

    stage.phase("take the bucket away", Service::None);
    fs::rename(&bucket, &away)?;
    stage.phase("  and kill the leader", Service::Stopped);
    stage.linger();
    let [leader, ..] = stage.bank.sequencers()?;
    stage.bank.kill(&[leader])?;
    stage.linger();
    stage.phase("  bring the bucket back", Service::None);
    fs::rename(&away, &bucket)?;
    stage.heal(Service::Some)?;

    // No operator has to say that the disks are current.
    power_cut(stage)?;
    stage.heal(Service::Some)?;

    // Spending a note issues money, which waits until the restored bank has written its archive anew.
    let coin = stage.recorder.signed_coins(1)?.remove(0);
    power_cut(stage)?;
    stage.phase("  destroy every disk, and restore from the bucket", Service::None);
    stage.bank.names(|node| node.role != "gateway").iter().try_for_each(|name| swap_disk(stage, name, false))?;
    stage.bank.lift_faults()?;
    let flags = accept_doubt(stage);
    run_recover_with(stage, &flags.each_ref().map(String::as_str), || stage.recorder.can_pay_with(coin))?;
    wait_for("the archive to be complete", || Ok((status(stage)?["archive"]["complete"] == true).then_some(())))?;
    ensure!(stage.recorder.can_pay(), "the archive is complete again, but no money is issued");
    stage.heal(Service::Some)
}
