//! A bank that is slow to answer but far from full, which must not take its own latency for an overload.

use super::clients::Load;
use super::failure::warm_up;
use super::{Bench, millis};
use crate::report::require;
use crate::{Dice, Distances, Violation};
use tallow_protocol::Role;

/// About a tenth of what the signers can do.
const LOAD: Load = Load::steady(2000, 200);
const SHARE_PERCENT_MIN: u64 = 90;
/// No payment may wait for longer than so many commits.
const COMMITS_MAX: u32 = 5;

/// The syncs turn slow under the load, or were slow before it came.
pub(super) fn long_syncs(bench: &mut Bench) -> Result<(), Violation> {
    let drawn = bench.world.random.millis(150, 1000);
    let sync = bench.world.random.pick(&[millis(200), drawn, millis(1000)]);
    let leader = bench.leader();
    let (name, slow) = match bench.world.random.u8(..3) {
        0 => ("the followers", bench.world.ids(|member| member.role == Role::Sequencer && member.id != leader)),
        1 => ("the sequencers", bench.world.ids(|member| member.role == Role::Sequencer)),
        _ => ("every node", bench.world.ids(|_| true)),
    };
    let is_warm = bench.world.random.bool();
    bench.note(format_args!("{sync:.0?} on {name}, {}", if is_warm { "under load" } else { "before the load" }));
    if is_warm {
        warm_up(LOAD, bench)?;
    }
    slow.into_iter().for_each(|id| bench.world.node(id).speed.sync_delay = sync);
    if !is_warm {
        bench.pass(millis(3000))?;
    }
    bench.clients.load = LOAD;
    let limit = COMMITS_MAX * (sync + bench.world.setup.inside.latency_max);
    let watched = bench.pass(millis(2000) + 4 * sync)?;
    let end = bench.pass(limit + millis(1))?.end;
    // What is under way at the end cannot have cleared, so the rate is taken over a span that begins as much later.
    let share = 100 * bench.clients.sustained_rate(&(watched.start + 2 * sync..end)) / LOAD.steady;
    let (worst, refusals) = (bench.clients.wait(100, &watched, end), bench.clients.refusals);
    bench.note(format_args!("{share}% cleared, with {refusals} 503s; worst wait {worst:.0?}, of {limit:.0?}"));
    require!(share >= 50, Collapsed, "it cleared {share}% of the load");
    require!(share >= SHARE_PERCENT_MIN, Slow, "it cleared {share}% of the load");
    require!(refusals == 0, Slow, "{refusals} payments got a 503");
    require!(worst <= limit, Slow, "a payment took {worst:.0?}, of {limit:.0?}");
    Ok(())
}

pub(super) fn cold_gateway(bench: &mut Bench) -> Result<(), Violation> {
    let distances = Distances::draw(&mut bench.world.random);
    bench.world.network.distances = distances;
    bench.note(format_args!("zones {:.0?} apart", distances.0));
    let gateway = bench.any(Role::Gateway);
    let others = bench.world.ids(|member| member.role == Role::Gateway && member.id != gateway);
    bench.clients.avoid(&others, &mut bench.world);
    if bench.world.random.bool() {
        let mut signers = bench.zone_of(gateway);
        signers.retain(|id| bench.world.nodes[id].member.role == Role::Signer);
        bench.kill(&signers);
        bench.note("its signer is down");
    }
    bench.pass(millis(3000))?;
    bench.clients.load = Load { steady: 2 * LOAD.steady, ..LOAD };
    let [first, last] = [bench.pass(millis(2000))?, bench.pass(millis(500))?];
    let end = bench.pass(millis(1000))?.end;
    let [worst, usual] = [first, last].map(|span| bench.clients.wait(100, &span, end));
    let (refusals, limit) = (bench.clients.refusals, millis(50) + 5 * distances.longest());
    bench.note(format_args!("{refusals} 503s; worst wait {worst:.0?} at first, and {usual:.0?} after 2 s"));
    require!(refusals == 0, Slow, "{refusals} payments got a 503");
    require!(usual <= limit, Slow, "a payment took {usual:.0?}, of {limit:.0?}");
    Ok(())
}
