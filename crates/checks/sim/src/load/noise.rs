//! Machines that a noisy neighbour freezes again and again, each time too briefly for any time-out.

use super::clients::Load;
use super::failure::{PEAK, warm_up};
use super::{Bench, millis};
use crate::report::require;
use crate::{Dice, Violation};
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::{NodeId, Role};

/// A freeze's length is log-uniform between these, in seconds, as in `bench/rig/noise.py`.
const FREEZE: Range<f64> = 0.002..0.050;
/// A noisy leader must have handed over by then.
const HAND_OVER_MAX: Duration = millis(15_000);
const WATCH_TIME: Duration = millis(3000);
/// How much the noise may add to p99, once the leader has handed over.
const LEADER_MARGIN: Duration = millis(10);
/// The same when every store is noisy.
const STORES_MARGIN: Duration = millis(20);

pub(super) fn noisy_leader(bench: &mut Bench) -> Result<(), Violation> {
    let quiet = quiet_p99(bench)?;
    let (leader, percent, start) = (bench.leader(), bench.world.random.pick(&[25, 40, 50]), bench.world.now());
    while bench.leader() == leader && bench.world.now() < start + HAND_OVER_MAX {
        freeze(&[leader], percent, millis(500), bench)?;
    }
    let led_for = bench.world.now() - start;
    let watched = freeze(&[leader], percent, WATCH_TIME, bench)?;
    let noisy = p99(&watched, bench)?;
    bench.note(format_args!("frozen {percent}%, it led for {led_for:.1?}; p99 {noisy:.0?}, against {quiet:.0?}"));
    require!(bench.leader() != leader, Slow, "a leader that is frozen {percent}% of the time kept the lead");
    require!(noisy <= quiet + LEADER_MARGIN, Slow, "p99 was {noisy:.0?}, against {quiet:.0?} without noise");
    Ok(())
}

pub(super) fn noisy_sequencers(bench: &mut Bench) -> Result<(), Violation> {
    warm_up(Load { steady: 100, polls: 0, ..PEAK }, bench)?;
    let sequencers = bench.world.ids(|member| member.role == Role::Sequencer);
    let (percent, mut moves) = (bench.world.random.pick(&[2, 5, 10, 25]), 0);
    for _ in 0..20 {
        let leader = bench.leader();
        freeze(&sequencers, percent, millis(1000), bench)?;
        moves += u32::from(bench.leader() != leader);
    }
    bench.note(format_args!("frozen {percent}%, the lead moved {moves} times"));
    require!(moves == 0, Slow, "the lead moved {moves} times among sequencers that are equally noisy");
    Ok(())
}

pub(super) fn noisy_stores(bench: &mut Bench) -> Result<(), Violation> {
    let quiet = quiet_p99(bench)?;
    let stores = bench.world.ids(|member| member.role == Role::Store);
    let percent = bench.world.random.pick(&[10, 25]);
    freeze(&stores, percent, millis(1000), bench)?;
    let watched = freeze(&stores, percent, WATCH_TIME, bench)?;
    let noisy = p99(&watched, bench)?;
    bench.note(format_args!("frozen {percent}%; p99 {noisy:.0?}, against {quiet:.0?}"));
    require!(noisy <= quiet + STORES_MARGIN, Slow, "p99 was {noisy:.0?}, against {quiet:.0?} without noise");
    Ok(())
}

fn quiet_p99(bench: &mut Bench) -> Result<Duration, Violation> {
    warm_up(PEAK, bench)?;
    let watched = bench.pass(millis(1000))?;
    p99(&watched, bench)
}

/// Lets the last payments of a span end, and returns its p99.
fn p99(span: &Range<Duration>, bench: &mut Bench) -> Result<Duration, Violation> {
    let end = bench.pass(millis(300))?.end;
    Ok(bench.clients.wait(99, span, end))
}

/// Lets time pass, while each of these nodes is frozen for a share of it, independently of the others.
fn freeze(ids: &[NodeId], percent: u32, time: Duration, bench: &mut Bench) -> Result<Range<Duration>, Violation> {
    let (span, ratio) = (bench.world.now()..bench.world.now() + time, FREEZE.end / FREEZE.start);
    let mean_run = (FREEZE.end - FREEZE.start) / ratio.ln() * f64::from(100 - percent) / f64::from(percent);
    let mut changes = Vec::new();
    for &id in ids {
        let (random, mut at) = (&mut bench.world.random, span.start);
        loop {
            at += Duration::from_secs_f64(-mean_run * (1.0 - random.f64()).ln());
            if at >= span.end {
                break;
            }
            changes.push((at, id, true));
            at += Duration::from_secs_f64(FREEZE.start * ratio.powf(random.f64()));
            changes.push((at.min(span.end), id, false));
        }
    }
    changes.sort_by_key(|(at, ..)| *at);
    for (at, id, freezes) in changes {
        bench.pass(at.saturating_sub(bench.world.now()))?;
        if freezes { bench.world.pause(id) } else { bench.world.resume(id) }
    }
    bench.pass(span.end.saturating_sub(bench.world.now()))?;
    Ok(span)
}
