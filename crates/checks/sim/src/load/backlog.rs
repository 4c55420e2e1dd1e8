//! What a gateway saw of the bank in the past must not decide how it serves a backlog now.

use super::clients::Load;
use super::overload::{find_best, starve};
use super::{Bench, Trial, millis};
use crate::report::require;
use crate::{Distances, Violation};
use std::time::Duration;
use tallow_protocol::Role;

/// Clients wait for as long as a gateway holds a request.
const PATIENCE: Option<Duration> = Some(millis(60_000));
/// The backlog is about this many tenths of a second of the bank's work.
const BACKLOG_TENTHS: u64 = 80;
const BACKLOG_TENTHS_SMALL: u64 = 25;
/// It must drain at this share of what new payments leave, from when they are all that arrives until nine tenths of it are gone.
/// After a large overload it gets less, since new payments must have their usual speed long before it is gone.
const DRAIN_PERCENT_MIN: u64 = 80;
const DRAIN_PERCENT_MIN_AFTER_LARGE_OVERLOAD: u64 = 40;

/// The bank becomes slower to answer and stays so, though it can do as much as before. An overload or an outage then leaves
/// a backlog, beside new payments that need a tenth of the bank. The seed chooses each case in turn.
pub(super) fn slower_for_good(seed: u64, bench: &mut Bench) -> Result<(), Violation> {
    starve(Trial::StarvedSigners, bench);
    let best = find_best(bench)?;
    let steady = Load { steady: best / 10, patience: PATIENCE, ..Load::default() };
    bench.clients.load = steady;
    bench.pass(millis(3000))?;
    // Beside long syncs a backlog has all the room whatever its size, so only the other cases come again with a small one.
    let small_case = (seed % 16).checked_sub(12).map(|index| [0, 3, 4, 5][index as usize]);
    let is_small = small_case.is_some();
    slow_down(small_case.unwrap_or(seed % 16 / 2), bench);

    let sequencers = bench.world.ids(|member| member.role == Role::Sequencer);
    let is_outage = !is_small && seed.is_multiple_of(2);
    let (paused, times) = if is_outage { (&sequencers[1..], 0) } else { (&[][..], 1) };
    paused.iter().for_each(|id| bench.world.pause(*id));
    let tenths = if is_small { BACKLOG_TENTHS_SMALL } else { BACKLOG_TENTHS };
    bench.clients.load = Load { steady: times * best + tenths * best / 40, ..steady };
    bench.pass(millis(4000))?;
    paused.iter().for_each(|id| bench.world.resume(*id));
    bench.clients.load = steady;

    let (ended_at, backlog) = (bench.world.now(), bench.clients.waiting());
    // Nothing can be sent to a bank that has yet to elect a leader, and nothing that is sent can return at once.
    let mut resumed_at = ended_at;
    while bench.clients.waiting() > backlog / 10 + best as usize / 5 && bench.world.now() < ended_at + millis(25_000) {
        let now = bench.pass(millis(100))?.end;
        resumed_at = if bench.clients.rate(&(ended_at..now)) == 0 { now } else { resumed_at };
    }
    let cleared = bench.clients.rate(&(resumed_at..bench.world.now()));
    let (percent, refusals) =
        (100 * cleared.saturating_sub(steady.steady) / (best - steady.steady), bench.clients.refusals);
    let cause = if is_outage { "an outage" } else { "an overload" };
    bench.note(format_args!(
        "{cause} left {backlog}, which drained at {percent}% of what {best}/s leave; {refusals} 503s"
    ));
    require!(percent >= 25, Collapsed, "the backlog drained at {percent}%");
    let least = if is_outage || is_small { DRAIN_PERCENT_MIN } else { DRAIN_PERCENT_MIN_AFTER_LARGE_OVERLOAD };
    require!(percent >= least, Slow, "the backlog drained at {percent}%");
    require!(refusals == 0, Slow, "{refusals} payments got a 503");
    Ok(())
}

/// The leader reports syncs and the distance between zones. Nobody reports a host that is slow to send.
fn slow_down(case: u64, bench: &mut Bench) {
    let (role, sync, send, distance) = [
        (Role::Sequencer, 30, 0, 0),
        (Role::Sequencer, 200, 0, 0),
        (Role::Sequencer, 1000, 0, 0),
        (Role::Sequencer, 0, 0, 60),
        (Role::Store, 0, 40, 0),
        (Role::Signer, 0, 20, 0),
    ][case as usize % 6];
    for id in bench.world.ids(|member| member.role == role) {
        let speed = &mut bench.world.node(id).speed;
        (speed.sync_delay, speed.send_delay) = (millis(sync), millis(send));
    }
    bench.world.network.distances = Distances::equal(millis(distance));
    bench.note(format_args!("{role:?}s sync {sync} ms and send {send} ms later, and zones are {distance} ms apart"));
}

/// One gateway has a payment now and then, and then at once as many as the bank clears in a moment.
pub(super) fn trickle_then_burst(bench: &mut Bench) -> Result<(), Violation> {
    let gateway = bench.any(Role::Gateway);
    let others = bench.world.ids(|member| member.role == Role::Gateway && member.id != gateway);
    bench.clients.avoid(&others, &mut bench.world);
    let began_at = bench.world.now();
    for _ in 0..3 {
        for count in [1; 10].into_iter().chain([500]) {
            let gap = millis(bench.world.random.u64(100..125));
            bench.pass(gap)?;
            bench.clients.pay(count, &mut bench.world);
        }
        bench.pass(millis(1000))?;
    }
    let end = bench.world.now();
    let (worst, refusals) = (bench.clients.wait(100, &(began_at..end), end), bench.clients.refusals);
    bench.note(format_args!("{refusals} 503s; worst wait {worst:.0?}"));
    require!(refusals == 0, Slow, "{refusals} payments got a 503");
    require!(worst <= millis(500), Slow, "a payment took {worst:.0?}");
    Ok(())
}
