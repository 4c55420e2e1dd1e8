//! Overloads that last, and clients that make them worse: those that give up, and those that send again at each 503.

use super::clients::Load;
use super::overload::{P99_MAX, SHARE_PERCENT_MIN, find_best, starve};
use super::{Bench, Trial, millis};
use crate::Violation;
use crate::report::require;
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::{NodeId, Role};

const OVERLOAD_TIME: Duration = millis(60_000);
/// This long after an overload, new payments must have their usual p99.
const RECOVERY_MAX: Duration = millis(5000);
/// A gateway that is this many times as slow spends a twentieth of a starved signer's time for a payment on each request.
const GATEWAY_SLOWNESS: u32 = 8;
/// How often a shared core is divided anew.
const SLICE: Duration = millis(50);

/// One part is starved, and 3 or 10 times its limit is offered for a minute. The seed chooses each case in turn.
///
/// Only answers that reach a client count. A gateway is told of seven in ten clients that give up.
pub(super) fn for_a_minute(seed: u64, bench: &mut Bench) -> Result<(), Violation> {
    use Trial::*;
    let part = [StarvedSigners, StarvedStores, StarvedSequencers, StarvedDisks, StarvedLinks][seed as usize % 5];
    let patience = [Some(millis(1000)), None, Some(millis(60_000))][seed as usize % 3];
    let times = [3, 10][seed as usize % 2];
    starve(part, bench);
    let best = find_best(bench)?;
    let steady = Load { steady: best / 2, polls: best / 10, ..Load::default() };
    let usual = usual_p99(steady, bench)?;

    bench.clients.load = Load { steady: 0, burst: times * best, patience, ..steady };
    let overload = bench.pass(OVERLOAD_TIME)?;
    let sheds = bench.clients.sheds;
    bench.clients.load = steady;
    bench.pass(RECOVERY_MAX)?;
    let (after, end) = (bench.pass(millis(3000))?, bench.pass(millis(1500))?.end);

    let (share, p99) = (100 * bench.clients.rate(&overload) / best, bench.clients.wait(99, &after, end));
    let patience = patience.map_or("2 to 10s".into(), |time| format!("{time:?}"));
    bench.note(format_args!("{part:?} at {times} times, clients wait {patience}; best {best}/s, of which {share}%"));
    bench.note(format_args!("{sheds} 503s; p99 {usual:.0?} before and {p99:.0?} after"));
    judge(share, p99, usual)
}

/// Each zone's gateway and signer share a core, and a part of it is taken away for a few seconds. Clients send each payment
/// and each status query until it is answered, with hardly a pause. So whatever is refused takes time from the signers.
pub(super) fn rude_clients(seed: u64, bench: &mut Bench) -> Result<(), Violation> {
    starve(Trial::StarvedSigners, bench);
    for gateway in bench.world.gateways() {
        bench.world.node(gateway).speed.cpu = GATEWAY_SLOWNESS;
    }
    let signer = bench.any(Role::Signer);
    let slowness = bench.world.node(signer).speed.cpu;
    let best = find_best(bench)?;
    let (percent, seconds) = ([50, 60, 70][seed as usize % 3], [5, 10][seed as usize % 2]);
    let rate = best * percent / 100;
    let load = Load { steady: rate, polls: 2 * rate, repeats_polls: true, ..Load::default() };
    bench.clients.load = Load { patience: Some(millis(10_000)), ..load };
    let before = share_cores(slowness, millis(3000), bench)?;
    let usual = bench.clients.wait(99, &(before.start + millis(1000)..before.end), before.end);

    share_cores(4 * slowness, millis(1000 * seconds), bench)?;
    let draining = share_cores(slowness, RECOVERY_MAX, bench)?;
    let after = share_cores(slowness, millis(3000), bench)?;
    let end = share_cores(slowness, millis(30_000), bench)?.end;

    let [p99, last] = [after, end - millis(5000)..end].map(|span| bench.clients.wait(99, &span, end));
    let (cleared, sheds) = (100 * bench.clients.rate(&draining) / rate, bench.clients.sheds);
    let longest = bench.clients.wait(100, &(before.end..end), end);
    bench.note(format_args!("{percent}% of {best}/s, slowed for {seconds} s; then {cleared}% of the load cleared"));
    bench.note(format_args!("{sheds} 503s; longest wait {longest:.1?}"));
    bench.note(format_args!("p99 {usual:.0?} before, {p99:.0?} after and {last:.0?} at the end"));
    require!(last <= millis(1000), Collapsed, "p99 was {last:.0?}, half a minute after the overload");
    // After the longer overload, clients' time-outs send their payments again for ten seconds more, which is another overload.
    judge(cleared, if seconds == 5 { p99 } else { last }, usual)
}

fn usual_p99(load: Load, bench: &mut Bench) -> Result<Duration, Violation> {
    bench.clients.load = load;
    bench.pass(millis(1000))?;
    let before = bench.pass(millis(1500))?;
    Ok(bench.clients.wait(99, &before, before.end))
}

fn judge(share: u64, p99: Duration, usual: Duration) -> Result<(), Violation> {
    require!(share >= 50, Collapsed, "it cleared {share}%");
    require!(share >= SHARE_PERCENT_MIN, Slow, "it cleared {share}%");
    require!(p99 <= P99_MAX.max(2 * usual), Slow, "p99 was {p99:.0?}, from {RECOVERY_MAX:?} after the overload");
    Ok(())
}

/// Lets time pass, in which signers of this `slowness` lose what their gateways use of a core, up to half of it.
fn share_cores(slowness: u32, time: Duration, bench: &mut Bench) -> Result<Range<Duration>, Violation> {
    let (start, signers): (_, Vec<NodeId>) = (bench.world.now(), bench.world.ids(|it| it.role == Role::Signer));
    let gateways = bench.world.gateways();
    let call_time = bench.world.nodes[&gateways[0]].speed.call_time() / gateways.len() as u32;
    while bench.world.now() < start + time {
        let calls_before = bench.clients.calls;
        bench.pass(SLICE)?;
        let used = (call_time * (bench.clients.calls - calls_before)).div_duration_f64(SLICE).min(0.5);
        for &signer in &signers {
            bench.world.node(signer).speed.cpu = (f64::from(slowness) / (1.0 - used)).round() as u32;
        }
    }
    Ok(start..bench.world.now())
}
