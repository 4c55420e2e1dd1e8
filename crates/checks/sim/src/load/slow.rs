//! Nodes that are slow but alive, which the bank must work around.

use super::failure::{PEAK, warm_up};
use super::{Bench, Trial, millis};
use crate::report::require;
use crate::{Dice, Violation};
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::{NodeId, Role};

/// From this long after a node has become slow, p99 must be within the margin of what it is with that node dead.
const WORK_AROUND_MAX: Duration = millis(2000);
const MARGIN: Duration = millis(10);
const WATCH_TIME: Duration = millis(3000);
/// A throttled process runs for a tenth of each period, as under a control group's quota.
const THROTTLE_PERIOD: Duration = millis(100);
const SLOW_SYNCS_P99_MAX: Duration = millis(250);

pub(super) fn slow_node(trial: Trial, bench: &mut Bench) -> Result<(), Violation> {
    warm_up(PEAK, bench)?;
    let mut victim = bench.leader();
    let watched = if trial == Trial::DistantLeader {
        bench.world.node(victim).speed.send_delay = millis(60);
        bench.pass(WORK_AROUND_MAX)?;
        bench.pass(WATCH_TIME)?
    } else {
        let others = [Role::Sequencer, Role::Signer, Role::Store].map(|role| bench.any(role));
        victim = bench.world.random.pick(&[&others[..], &[victim]].concat());
        let name = if victim == bench.leader() { "the leader" } else { &bench.world.nodes[&victim].member.name };
        bench.note(name.to_owned());
        throttle(victim, WORK_AROUND_MAX, bench)?;
        throttle(victim, WATCH_TIME, bench)?
    };
    bench.kill(&[victim]);
    bench.pass(WORK_AROUND_MAX)?;
    let without = bench.pass(WATCH_TIME / 2)?;
    let [slow, dead] = [&watched, &without].map(|span| bench.clients.wait(99, span, without.end));
    bench.note(format_args!("p99 {slow:.0?} while it is slow, and {dead:.0?} once it is dead"));
    require!(slow <= dead + MARGIN, Slow, "p99 was {slow:.0?}, against {dead:.0?} without the node");
    Ok(())
}

fn throttle(id: NodeId, time: Duration, bench: &mut Bench) -> Result<Range<Duration>, Violation> {
    let span = bench.world.now()..bench.world.now() + time;
    while bench.world.now() < span.end {
        bench.world.pause(id);
        bench.pass(THROTTLE_PERIOD * 9 / 10)?;
        bench.world.resume(id);
        bench.pass(THROTTLE_PERIOD / 10)?;
    }
    Ok(span)
}

pub(super) fn slow_syncs(bench: &mut Bench) -> Result<(), Violation> {
    warm_up(PEAK, bench)?;
    let sequencers = bench.world.ids(|member| member.role == Role::Sequencer);
    let spared = bench.world.random.pick(&sequencers);
    for id in sequencers.into_iter().filter(|id| *id != spared) {
        bench.world.node(id).speed.sync_delay = millis(100);
    }
    bench.pass(WORK_AROUND_MAX)?;
    let watched = bench.pass(WATCH_TIME)?;
    let end = bench.pass(2 * SLOW_SYNCS_P99_MAX)?.end;
    let p99 = bench.clients.wait(99, &watched, end);
    bench.note(format_args!("p99 {p99:.0?}"));
    require!(p99 < SLOW_SYNCS_P99_MAX, Slow, "p99 was {p99:.0?}");
    Ok(())
}
