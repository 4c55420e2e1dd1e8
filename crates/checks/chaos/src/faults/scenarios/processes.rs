//! Processes that die, freeze or are given too much to do.

use super::operator;
use super::steps::{any, reboot, strike};
use crate::faults::{Stage, limits};
use crate::record::Service;
use anyhow::{Result, ensure};
use rustix::process::Signal;

pub fn leader(stage: &mut Stage) -> Result<()> {
    for signal in [Signal::KILL, Signal::STOP, Signal::KILL, Signal::STOP, Signal::TERM] {
        let [leader, ..] = stage.bank.sequencers()?;
        strike(stage, signal, "the leader", &[leader], Service::Prompt)?;
        stage.heal(Service::Prompt)?;
    }
    Ok(())
}

pub fn each_role(stage: &mut Stage) -> Result<()> {
    for role in ["follower", "signer", "store", "gateway"] {
        for signal in [Signal::KILL, Signal::STOP] {
            let [.., follower] = stage.bank.sequencers()?;
            let name = if role == "follower" { follower } else { any(stage.bank.with_role(role)) };
            let expect = if role == "gateway" { Service::Steady } else { Service::Prompt };
            strike(stage, signal, &format!("a {role}"), &[name], expect)?;
            stage.heal(expect)?;
        }
    }
    Ok(())
}

pub fn stay_down(stage: &mut Stage) -> Result<()> {
    for signal in [Signal::KILL, Signal::STOP] {
        let [.., follower] = stage.bank.sequencers()?;
        let names = [follower, any(stage.bank.with_role("signer")), any(stage.bank.with_role("store"))];
        strike(stage, signal, "a follower, a signer and a store", &names, Service::Prompt)?;
        stage.phase("  they stay down", Service::Undisturbed);
        (0..3).for_each(|_| stage.linger());
        stage.heal(Service::Prompt)?;
    }
    Ok(())
}

pub fn kill_all(stage: &mut Stage) -> Result<()> {
    for reboots in [false, true, true] {
        let all = stage.bank.names(|_| true);
        strike(stage, Signal::KILL, if reboots { "all, and reboot" } else { "all" }, &all, Service::None)?;
        if reboots {
            all.iter().try_for_each(|name| reboot(stage, name))?;
            operator::end_power_cut(stage)?;
        }
        stage.heal(Service::Some)?;
    }
    Ok(())
}

pub fn saturate(stage: &mut Stage) -> Result<()> {
    let terms = |stage: &Stage| -> Vec<_> {
        let sequencers = stage.bank.nodes.iter().filter(|node| node.role == "sequencer");
        sequencers.map(|node| stage.bank.metric(node, "tallow_sequencer_term")).collect()
    };
    // On two cores this load is too much, whatever the machine.
    let all = stage.bank.names(|_| true);
    strike(stage, Signal::KILL, "all, to start them on two cores", &all, Service::None)?;
    limits::on_two_cores(|| stage.bank.lift_faults())?;
    stage.heal(Service::Some)?;

    let before = terms(stage);
    stage.phase("saturate", Service::Some);
    let duration = format!("--duration={}s", (stage.outage / 6).as_secs().max(2));
    let report = stage.bank.folder.join("load.json");
    let json = format!("--json={}", report.display());
    let traffic = ["load", "run", "--shape=wallet", "--rate=30000", "--connections=900", "--audit=0"];
    stage.bank.command(&[&traffic[..], &[&duration, &json]].concat())?;
    let report: serde_json::Value = serde_json::from_slice(&std::fs::read(report)?)?;
    let p99 = report["p99_ms"].as_f64().unwrap_or(0.0);
    ensure!(p99 > 500.0, "the load built no backlog: its p99 was {p99} ms");
    let after = terms(stage);
    ensure!(before == after && !after.contains(&None), "the sequencers' terms went from {before:?} to {after:?}");
    stage.heal(Service::Some)
}
