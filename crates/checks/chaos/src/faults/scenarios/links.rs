//! Links that are cut, alone and together with kills and pauses.

use super::steps::{KEYSET_LIFE, any, cut_zone, strike, zones};
use crate::faults::Stage;
use crate::record::Service;
use anyhow::{Result, ensure};
use rustix::process::Signal;
use std::slice::from_ref;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Well under the 3 s after which a gateway that hears no signer rightly answers 503.
const COMMIT_PATIENCE: Duration = Duration::from_secs(1);
const COMMIT_ATTEMPTS: usize = 5;

pub fn lost_reply(stage: &mut Stage) -> Result<()> {
    for via in 0..stage.bank.gateways.len() {
        // A gateway sends nothing to signers that have fallen silent, so a payment that a busy machine sends late does
        // not commit. Such an attempt is judged like any other, but does not count as the case that is wanted.
        let mut attempts = 1..COMMIT_ATTEMPTS;
        while !kill_signers_before_their_reply(stage, via)? {
            ensure!(attempts.next().is_some(), "none of {COMMIT_ATTEMPTS} payments committed behind the cut");
        }
    }
    Ok(())
}

/// Returns whether the payment had committed when they were killed.
fn kill_signers_before_their_reply(stage: &mut Stage, via: usize) -> Result<bool> {
    let (signers, gateways) = (stage.bank.with_role("signer"), stage.bank.with_role("gateway"));
    stage.phase("kill the signers between commit and reply", Service::Full);
    // The gateway would turn to another signer, so none may reach it. A second gateway shows the commit.
    let bank = &mut stage.bank;
    bank.cut(&signers, from_ref(&gateways[via]));
    let deadline = Instant::now() + COMMIT_PATIENCE;
    let has_committed = stage.recorder.pay_across(via, (via + 1) % gateways.len(), deadline, || {
        bank.kill(&signers)?;
        bank.network.lose_held_bytes();
        bank.lift_faults()
    })?;
    sleep(Duration::from_secs(1));
    stage.heal(Service::Full)?;
    Ok(has_committed)
}

pub fn cut_zones(stage: &mut Stage, outward: bool, inward: bool) -> Result<()> {
    for zone in zones(stage) {
        let [leader, ..] = stage.bank.sequencers()?;
        let note = if stage.bank.node(&leader).zone == zone { ", the leader's" } else { "" };
        stage.phase(&format!("cut zone {zone}{note}"), Service::Steady);
        cut_zone(stage, &zone, outward, inward);
        sleep(stage.outage / 2);
        stage.phase("  second half", Service::Steady);
        sleep(stage.outage / 2);
        stage.heal(Service::Steady)?;
    }
    Ok(())
}

pub fn stale_nodes(stage: &mut Stage) -> Result<()> {
    let (sequencers, all_stores) = (stage.bank.with_role("sequencer"), stage.bank.with_role("store"));
    // A request's keys are then read from stores at different positions, often with its own spend between them.
    stage.phase("make the stores' feeds stutter", Service::Full);
    for _ in 0..400 {
        stage.bank.network.heal();
        stage.bank.cut(&sequencers, &stage.bank.names(|node| node.role == "store" && fastrand::bool()));
        sleep(Duration::from_millis(fastrand::u64(..20)));
    }
    stage.heal(Service::Full)?;

    let stores: Vec<_> = all_stores.into_iter().step_by(2).collect();
    for (count, expect) in [(1, Service::Full), (2, Service::Full), (3, Service::None)] {
        stage.phase(&format!("keep the log from a store in {count} of 3 zones"), expect);
        stage.bank.cut(&sequencers, &stores[..count]);
        stage.linger();
        stage.heal(expect)?;
    }
    // The leader keeps its signers and stores, and so goes on taking claims and queries that it cannot confirm.
    for is_deaf in [false, true] {
        let [leader, followers @ ..] = stage.bank.sequencers()?;
        stage.phase(
            if is_deaf { "part the leader from its peers" } else { "mute the leader to its peers" },
            Service::Full,
        );
        stage.bank.cut(from_ref(&leader), &followers);
        if is_deaf {
            stage.bank.cut(&followers, &[leader]);
        }
        stage.linger();
        stage.heal(Service::Full)?;
    }
    let [leader, ..] = stage.bank.sequencers()?;
    let zone = stage.bank.node(&leader).zone.clone();
    cut_zone(stage, &zone, true, true);
    strike(stage, Signal::STOP, "the leader, and cut its zone", from_ref(&leader), Service::Some)?;
    stage.phase("  wake it", Service::Some);
    stage.bank.signal(&[leader], Signal::CONT)?;
    stage.linger();
    stage.heal(Service::Some)
}

pub fn epochs(stage: &mut Stage) -> Result<()> {
    random(stage)?;
    stage.phase("one more whole life", Service::Some);
    sleep(KEYSET_LIFE);
    Ok(())
}

pub fn random(stage: &mut Stage) -> Result<()> {
    stage.phase("random faults", Service::None);
    // Only the planned waits are counted, so that a seed gives the same faults on a slow machine.
    let mut left = stage.outage;
    while !left.is_zero() {
        let mut wait = |milliseconds| {
            let time = Duration::from_millis(fastrand::u64(..milliseconds));
            left = left.saturating_sub(time);
            sleep(time);
        };
        for _ in 0..fastrand::u8(1..=4) {
            let (some, others) =
                ([(); 2].map(|()| any(stage.bank.names(|_| true))), stage.bank.names(|_| fastrand::bool()));
            let sequencer = any(stage.bank.with_role("sequencer"));
            match fastrand::u8(..8) {
                0 => stage.bank.kill(&some)?,
                1 => stage.bank.signal(&some, Signal::STOP)?,
                2 => stage.bank.kill(&[sequencer])?,
                3 => stage.bank.signal(&[sequencer], Signal::STOP)?,
                4 => stage.bank.cut(&[sequencer], &others),
                5 => stage.bank.cut(&others, &some),
                6 => stage.bank.network.lose_held_bytes(),
                _ => cut_zone(stage, &any(zones(stage)), fastrand::bool(), true),
            }
            wait(500);
        }
        stage.bank.lift_faults()?;
        wait(1200);
    }
    stage.heal(Service::Some)
}
