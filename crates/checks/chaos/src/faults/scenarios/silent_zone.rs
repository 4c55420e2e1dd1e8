//! Two voters are left and one or both have rebooted, which looks just like a rollback. The bank is recovered without the
//! third zone, which then returns. No disk has gone back, so the record allows no loss.

use super::operator::{self, UNPOOLED, expect_stop};
use super::rollback::spend_without;
use super::steps::{power_cut, reboot, spend_at_risk, zone_of};
use crate::faults::Stage;
use crate::faults::bank::{text, wait_for};
use crate::record::Service;
use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::Value;

pub fn after_reboot(stage: &mut Stage) -> Result<()> {
    let [_, second, third] = stage.bank.shuffled_sequencers()?;
    spend_without(stage, &third)?;
    stage.phase("reboot a second zone", Service::None);
    stage.bank.kill(&zone_of(stage, &second))?;
    reboot(stage, &second)?;
    recover_without(stage, &third)
}

pub fn after_power_cut(stage: &mut Stage) -> Result<()> {
    let [.., third] = stage.bank.shuffled_sequencers()?;
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    power_cut(stage)?;
    recover_without(stage, &third)
}

/// The leader's zone loses power last and returns last, with claims that it could send to nobody.
pub fn with_unsent_claims(stage: &mut Stage) -> Result<()> {
    stage.phase("spend", Service::Some);
    spend_at_risk(stage)?;
    let [leader, followers @ ..] = stage.bank.sequencers()?;
    stage.phase("pause the followers", Service::None);
    stage.bank.signal(&followers, Signal::STOP)?;
    stage.linger();
    power_cut(stage)?;
    recover_without(stage, &leader)
}

/// The zone must rejoin with no help, unless a voter lacked a commit that it knows of. That voter's disk then equals a backup,
/// and may have held the rest of the zone's log, so only a second recovery can settle those claims.
fn recover_without(stage: &mut Stage, sequencer: &str) -> Result<()> {
    let silent = zone_of(stage, sequencer);
    stage.bank.start_all(&stage.bank.names(|node| !silent.contains(&node.name)))?;
    expect_stop(stage, "two zones are up")?;
    operator::recover_in_doubt(stage)?;
    stage.phase("  two zones serve", Service::Some);
    spend_at_risk(stage)?;

    stage.phase("  the third zone returns", Service::Some);
    stage.bank.lift_faults()?;
    let mut said = String::new();
    let stays_out = wait_for("the zone to rejoin, or to say why not", || {
        let status = stage.bank.output(&["status"])?;
        said = text(&status);
        Ok((status.status.success() || said.contains(UNPOOLED)).then_some(!status.status.success()))
    });
    if stays_out.with_context(|| said.clone())? {
        let is_alone = said.lines().filter(|line| line.contains(UNPOOLED)).all(|line| line.contains(sequencer));
        ensure!(
            is_alone && has_living_tail(stage, sequencer)?,
            "a node stays out with nothing that can have committed:\n{said}"
        );
        operator::recover_in_doubt(stage)?;
    }
    stage.recorder.read_doubtful_payouts()?;
    stage.heal(Service::Some)
}

/// Whether a sequencer has returned with entries that the others lack and may have helped to commit, by what the three have
/// logged: no other has led since, its log goes further than theirs did, and one of them lacked its last commit.
fn has_living_tail(stage: &Stage, sequencer: &str) -> Result<bool> {
    let events = |name: &str| -> Result<Vec<Value>> {
        let log = std::fs::read_to_string(stage.bank.folder.join(format!("logs/{name}.log")))?;
        Ok(log.lines().filter_map(|line| serde_json::from_str(line).ok()).collect())
    };
    let opened = |name: &str, field: &str| {
        let events = events(name)?;
        let start = events.iter().rfind(|event| event["message"] == "opened the log");
        start.and_then(|it| it[field].as_u64()).context("it has logged no start")
    };
    let node = stage.bank.nodes.iter().find(|node| node.name == sequencer).expect("it is a node");
    let term = wait_for("its term", || Ok(stage.bank.metric(node, "tallow_sequencer_term")))?;
    let (last, committed) = (opened(sequencer, "last")?, opened(sequencer, "committed")?);
    let (mut ends, mut has_led) = (Vec::new(), false);
    for name in stage.bank.names(|node| node.role == "sequencer" && node.name != sequencer) {
        let mut before = events(&name)?.into_iter().take_while(|event| event["message"] != "entered a generation");
        has_led |= before.any(|event| event["message"] == "leading" && event["term"].as_f64() > Some(term));
        ends.push(opened(&name, "last")?);
    }
    Ok(!has_led && ends.iter().all(|end| *end < last) && ends.iter().any(|end| *end < committed))
}
