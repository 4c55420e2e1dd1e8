//! The lead is lost or handed on under a light load, with zones at any distance.

use super::clients::Load;
use super::failure::{PEAK, warm_up};
use super::{Bench, millis};
use crate::report::require;
use crate::world::{Cut, Death, Input};
use crate::{Dice, Violation};
use std::time::Duration;
use tallow_protocol::{NodeId, Role};

const LOAD: Load = Load { steady: 200, polls: 50, ..PEAK };
const OUTAGE: Duration = millis(3000);
const RESTART_MAX: Duration = millis(10_000);
/// No payment may wait longer than this and so many round trips between the farthest zones.
const WAIT_MAX: (Duration, u32) = (millis(150), 6);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    Kill,
    /// Nobody sees its connections close.
    PowerLoss,
    Pause,
    CutOff,
    Deafen,
    Mute,
}

/// The leader or its zone is lost to everybody.
pub(super) fn lose(bench: &mut Bench) -> Result<(), Violation> {
    use Blow::*;
    settle(bench)?;
    let leader = bench.leader();
    let (victims, name) =
        if bench.world.random.bool() { (vec![leader], "the leader") } else { (bench.zone_of(leader), "its zone") };
    let blow = bench.world.random.pick(&[Kill, PowerLoss, Pause, CutOff, Deafen, Mute]);
    bench.note(format_args!("{blow:?} {name}"));
    let others = bench.world.ids(|member| !victims.contains(&member.id));
    strike(blow, &victims, &others, bench);
    bench.clients.avoid(&victims, &mut bench.world);
    judge(&victims, bench)
}

/// The leader is cut off from some or all of the nodes of one role.
pub(super) fn part(bench: &mut Bench) -> Result<(), Violation> {
    settle(bench)?;
    let (leader, term) = (bench.leader(), bench.world.log().head().term);
    let role = bench.world.random.pick(&[Role::Signer, Role::Signer, Role::Sequencer, Role::Store]);
    let mut others = bench.world.ids(|member| member.role == role && member.id != leader);
    let all = others.len();
    bench.world.random.shuffle(&mut others);
    others.truncate(if bench.world.random.bool() { all } else { bench.world.random.usize(1..all) });
    let blow = bench.world.random.pick(&[Blow::CutOff, Blow::Deafen, Blow::Mute]);
    bench.note(format_args!("{blow:?} the leader, for {} of {all} {}s", others.len(), role.name()));
    strike(blow, &[leader], &others, bench);
    judge(&[], bench)?;
    let has_quorum = role != Role::Sequencer || others.len() < all;
    require!(!has_quorum || bench.world.log().head().term == term, Slow, "a leader that had a quorum was replaced");
    Ok(())
}

/// Each zone in turn is told to stop, as for an upgrade, and the next waits until it is ready again.
pub(super) fn roll(bench: &mut Bench) -> Result<(), Violation> {
    settle(bench)?;
    let (began_at, refusals) = (bench.world.now(), bench.clients.refusals);
    let mut sequencers = bench.world.ids(|member| member.role == Role::Sequencer);
    bench.world.random.shuffle(&mut sequencers);
    for sequencer in sequencers {
        let (zone, stopped_at) = (bench.zone_of(sequencer), bench.world.now());
        bench.clients.avoid(&zone, &mut bench.world);
        for &id in &zone {
            bench.world.give(id, Input::Stop);
            bench.world.node(id).down_until = stopped_at + millis(1500);
        }
        bench.pass(millis(2000))?;
        while !zone.iter().all(|id| bench.world.is_ready(*id)) {
            require!(bench.pass(millis(100))?.end < stopped_at + RESTART_MAX, Collapsed, "{zone:?} did not come back");
        }
        bench.clients.readmit(&bench.world);
        bench.pass(millis(500))?;
    }
    let (span, limit) = (began_at..bench.world.now(), wait_max(bench));
    let end = bench.pass(limit + millis(1))?.end;
    let (worst, refusals) = (bench.clients.wait(100, &span, end), bench.clients.refusals - refusals);
    bench.note(format_args!("{refusals} refusals; worst wait {worst:.0?}, of {limit:.0?}"));
    require!(refusals == 0, Slow, "{refusals} payments got a 503");
    require!(worst <= limit, Slow, "a payment took {worst:.0?}, of {limit:.0?}");
    Ok(())
}

fn wait_max(bench: &Bench) -> Duration {
    // The weather makes up the rest of a round trip.
    let round_trip = bench.world.network.distances.longest() + bench.world.setup.inside.latency_max;
    WAIT_MAX.0 + WAIT_MAX.1 * round_trip
}

/// Lets the lead move to where it is best placed, and the bank get used to its load.
fn settle(bench: &mut Bench) -> Result<(), Violation> {
    let distances = bench.world.network.distances;
    bench.note(format_args!("zones {:.0?} apart", distances.0));
    bench.pass(millis(3000))?;
    warm_up(LOAD, bench)?;
    warm_up(LOAD, bench).map(drop)
}

fn strike(blow: Blow, victims: &[NodeId], others: &[NodeId], bench: &mut Bench) {
    let world = &mut bench.world;
    let (until, holds) = (world.now() + OUTAGE, world.random.bool());
    let cut = |from: &[NodeId], to: &[NodeId]| Cut { from: from.to_vec(), to: to.to_vec(), until, holds };
    match blow {
        Blow::Kill | Blow::PowerLoss => victims.iter().for_each(|&id| {
            world.end(id, if blow == Blow::Kill { Death::Kill } else { Death::PowerLoss });
            world.node(id).down_until = Duration::MAX;
        }),
        Blow::Pause => victims.iter().for_each(|id| world.pause(*id)),
        Blow::CutOff => world.network.cuts.extend([cut(victims, others), cut(others, victims)]),
        Blow::Deafen => world.network.cuts.push(cut(others, victims)),
        Blow::Mute => world.network.cuts.push(cut(victims, others)),
    }
}

/// Lets the outage pass, brings its victims back, and holds every wait against the bound.
fn judge(victims: &[NodeId], bench: &mut Bench) -> Result<(), Violation> {
    let limit = wait_max(bench);
    let outage = bench.pass(OUTAGE)?;
    for &id in victims {
        bench.world.resume(id);
        bench.world.revive(id);
    }
    let after = bench.pass(OUTAGE)?;
    let end = bench.pass(limit + millis(1))?.end;
    let [during, after] = [outage.start - limit..outage.end, after].map(|span| bench.clients.wait(100, &span, end));
    bench.note(format_args!("worst wait {during:.0?} during and {after:.0?} after, of {limit:.0?}"));
    require!(during < OUTAGE, Collapsed, "a payment waited for the outage to end");
    require!(during.max(after) <= limit, Slow, "a payment took {:.0?}, of {limit:.0?}", during.max(after));
    Ok(())
}
