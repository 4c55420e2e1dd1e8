//! A node or a zone fails under a steady load, and comes back.

use super::clients::Load;
use super::overload::{SEQUENCER_SLOWNESS, find_best};
use super::{Bench, Trial, millis};
use crate::report::require;
use crate::world::Cut;
use crate::{Dice, Violation, Weather};
use std::time::Duration;
use tallow_protocol::{NodeId, Role};

pub(super) const PEAK: Load = Load::steady(600, 200);
const OUTAGE: Duration = millis(3000);
/// Neither the failure nor its end may add more than this to the worst wait without a fault.
const DELAY_MAX: Duration = millis(150);
/// What the promises allow for a lost leader, at any load.
const PROMISED_WAIT_MAX: Duration = millis(500);
const CATCH_UP_MAX: Duration = millis(10_000);
/// A node has caught up once it holds all that was committed this long ago.
const LAG_MAX: Duration = millis(100);

#[derive(Clone, Copy, Debug)]
enum Blow {
    Kill,
    Pause,
    CutOff,
    Deafen,
}

pub(super) fn play(trial: Trial, bench: &mut Bench) -> Result<(), Violation> {
    let usual = warm_up(PEAK, bench)?;
    let victims = match trial {
        Trial::FailedLeader => vec![bench.leader()],
        Trial::FailedFollower => vec![bench.any(Role::Sequencer)],
        Trial::FailedSigner => vec![bench.any(Role::Signer)],
        Trial::FailedStore => vec![bench.any(Role::Store)],
        _ => {
            let sequencers = [bench.leader(), bench.any(Role::Sequencer)];
            let sequencer = bench.world.random.pick(&sequencers);
            bench.zone_of(sequencer)
        }
    };
    let blow = bench.world.random.pick(&[Blow::Kill, Blow::Pause, Blow::CutOff, Blow::Deafen]);
    let leads = if victims.contains(&bench.leader()) { ", which leads" } else { "" };
    bench.note(format_args!("{blow:?} {:?}{leads}", Vec::from_iter(victims.iter().map(|id| id.0))));
    let began_at = bench.world.now();
    strike(blow, &victims, bench)?;
    let ended_at = bench.world.now();
    wait_to_catch_up(bench)?;
    let end = bench.pass(millis(1000))?.end;
    bench.pass(2 * DELAY_MAX)?;
    let [during, after] =
        [began_at - usual..ended_at, ended_at..end].map(|it| bench.clients.wait(100, &it, bench.world.now()));
    bench.note(format_args!("worst wait {usual:.0?} before, {during:.0?} during and {after:.0?} after"));
    require!(during.max(after) <= usual + DELAY_MAX, Slow, "a payment took {:.0?}", during.max(after));
    Ok(())
}

/// The bound is judged only if the bank kept to it both before the failure and at its end, so that the load is not too much.
pub(super) fn near_peak(rates: std::ops::Range<u64>, bench: &mut Bench) -> Result<(), Violation> {
    for id in bench.world.ids(|member| member.role == Role::Sequencer) {
        bench.world.node(id).speed.cpu = SEQUENCER_SLOWNESS;
    }
    let load = Load { steady: bench.world.random.u64(rates), ..Load::default() };
    warm_up(load, bench)?;
    let usual = warm_up(load, bench)?;
    let (victims, blow) = (bench.zone_of(bench.leader()), bench.world.random.pick(&[Blow::Pause, Blow::Deafen]));
    let began_at = bench.world.now();
    strike(blow, &victims, bench)?;
    let now = bench.world.now();
    let [worst, last] =
        [began_at - usual, now - PROMISED_WAIT_MAX * 6 / 5].map(|from| bench.clients.wait(100, &(from..now), now));
    bench.note(format_args!("{blow:?} at {}/s", load.steady));
    bench.note(format_args!("worst wait {usual:.0?} before, {worst:.0?} during and {last:.0?} at its end"));
    let keeps_up = usual.max(last) <= PROMISED_WAIT_MAX;
    require!(!keeps_up || worst <= PROMISED_WAIT_MAX, Slow, "a payment took {worst:.0?}");
    Ok(())
}

/// The zone's backlog fills the bank for seconds, and must not hold up the other zones' clients.
pub(super) fn return_near_peak(bench: &mut Bench) -> Result<(), Violation> {
    for signer in bench.world.ids(|member| member.role == Role::Signer) {
        bench.world.node(signer).speed.cpu = 16;
    }
    let load = Load { steady: find_best(bench)? * 4 / 5, ..PEAK };
    let usual = warm_up(load, bench)?;
    let (victims, blow) = (bench.zone_of(bench.leader()), bench.world.random.pick(&[Blow::CutOff, Blow::Deafen]));
    let gateway = bench.world.gateways().into_iter().find(|id| victims.contains(id)).expect("each zone has one");
    bench.clients.strand(gateway);
    let began_at = bench.world.now();
    strike_unavoided(blow, &victims, &[], bench)?;
    let (back, end) = (bench.pass(millis(2000))?, bench.pass(PROMISED_WAIT_MAX)?.end);
    let [during, after] = [began_at - usual..back.start, back].map(|span| bench.clients.wait(100, &span, end));
    bench.note(format_args!("{blow:?} at {}/s", load.steady));
    bench.note(format_args!("worst wait {usual:.0?} before, {during:.0?} during and {after:.0?} after"));
    require!(during.max(after) < PROMISED_WAIT_MAX, Slow, "a payment took {:.0?}", during.max(after));
    Ok(())
}

/// The links are as full as a gigabit is at 50,000 payments a second, and queries keep the leader's heartbeats busy.
pub(super) fn catch_up(bench: &mut Bench) -> Result<(), Violation> {
    for id in bench.world.ids(|member| member.role == Role::Sequencer) {
        bench.world.node(id).speed.link = 50;
    }
    warm_up(Load { steady: 1000, polls: 1000, ..PEAK }, bench)?;
    let (loss_percent, straggler_percent) = bench.world.random.pick(&[(0, 0), (0, 1), (1, 0), (1, 1)]);
    let weather = Weather { loss_percent, straggler_percent, straggle_max: millis(200), ..bench.world.setup.inside };
    bench.world.network.weather_between_sequencers = Some(weather);
    bench.note(format_args!("{loss_percent}% lost, {straggler_percent}% late"));
    let (follower, term) = (bench.any(Role::Sequencer), bench.world.log().head().term);
    strike(Blow::Pause, &[follower], bench)?;
    wait_to_catch_up(bench)?;
    require!(bench.world.log().head().term == term, Slow, "the follower's waking caused an election");
    Ok(())
}

/// Runs a load, and returns the worst wait once it has settled.
pub(super) fn warm_up(load: Load, bench: &mut Bench) -> Result<Duration, Violation> {
    bench.clients.load = load;
    bench.pass(millis(500))?;
    // Timers in the bank have periods, and the fault should meet each at any point.
    let time = millis(bench.world.random.u64(1000..1500));
    let span = bench.pass(time)?;
    Ok(bench.clients.wait(100, &span, span.end))
}

/// Returns once the outage has ended.
fn strike(blow: Blow, victims: &[NodeId], bench: &mut Bench) -> Result<(), Violation> {
    strike_unavoided(blow, victims, victims, bench)
}

/// The same, but clients leave only the gateways among `avoided`.
fn strike_unavoided(blow: Blow, victims: &[NodeId], avoided: &[NodeId], bench: &mut Bench) -> Result<(), Violation> {
    let (inside, outside) = (victims.to_vec(), bench.world.ids(|member| !victims.contains(&member.id)));
    let (until, holds) = (bench.world.now() + OUTAGE, bench.world.random.bool());
    let cut = |from: &[NodeId], to: &[NodeId]| Cut { from: from.to_vec(), to: to.to_vec(), until, holds };
    match blow {
        Blow::Kill => bench.kill(victims),
        Blow::Pause => victims.iter().for_each(|id| bench.world.pause(*id)),
        Blow::CutOff => bench.world.network.cuts.extend([cut(&inside, &outside), cut(&outside, &inside)]),
        Blow::Deafen => bench.world.network.cuts.push(cut(&outside, &inside)),
    }
    bench.clients.avoid(avoided, &mut bench.world);
    bench.pass(OUTAGE)?;
    for &id in victims {
        bench.world.resume(id);
        bench.world.revive(id);
    }
    Ok(())
}

fn wait_to_catch_up(bench: &mut Bench) -> Result<(), Violation> {
    let began_at = bench.world.now();
    loop {
        let committed = bench.world.log().position() as f64;
        let waited = bench.pass(LAG_MAX)?.end - began_at;
        let world = &bench.world;
        let behind = world.ids(|member| match member.role {
            Role::Sequencer => world.figure(member.id, "sequencer_committed_position") < Some(committed),
            Role::Store => world.figure(member.id, "store_position") < Some(committed),
            _ => !world.is_ready(member.id),
        });
        if behind.is_empty() {
            bench.note(format_args!("caught up in {waited:.1?}"));
            return Ok(());
        }
        require!(waited < CATCH_UP_MAX, Collapsed, "nodes {behind:?} have not caught up in {CATCH_UP_MAX:?}");
    }
}
