//! One part of the bank is starved until it is the limit, and then several times that limit is offered.

use super::clients::Load;
use super::{Bench, Trial, millis};
use crate::report::require;
use crate::{Dice, Violation};
use std::time::Duration;
use tallow_protocol::Role;

const OVERLOAD_TIME: Duration = millis(6000);
/// The bank must clear this share of its best meanwhile, and never pause for this long.
pub(super) const SHARE_PERCENT_MIN: u64 = 90;
const PAUSE_MAX: Duration = millis(1000);
/// This long after the overload, the steady load's p99 must be within 50 ms or twice what it was before.
const RECOVERY_MAX: Duration = millis(2000);
pub(super) const P99_MAX: Duration = millis(50);
/// Sequencers that are this many times as slow clear about 1,400 payments a second, in three zones or in two.
pub(super) const SEQUENCER_SLOWNESS: u32 = 1500;

pub(super) fn play(trial: Trial, bench: &mut Bench) -> Result<(), Violation> {
    play_with(trial, 1, bench)
}

pub(super) fn in_batches(bench: &mut Bench) -> Result<(), Violation> {
    let part = bench.world.random.pick(&[Trial::StarvedSigners, Trial::StarvedStores, Trial::StarvedSequencers]);
    let batch = bench.world.random.pick(&[8, 64]);
    bench.note(format_args!("{part:?}, batches of {batch}"));
    play_with(part, batch, bench)
}

fn play_with(trial: Trial, batch: usize, bench: &mut Bench) -> Result<(), Violation> {
    starve(trial, bench);
    if bench.world.random.bool() {
        let follower = bench.any(Role::Sequencer);
        let zone = bench.zone_of(follower);
        bench.kill(&zone);
        bench.clients.avoid(&zone, &mut bench.world);
        bench.note("a zone is down");
    }
    let best = find_best(bench)?;
    let steady = Load { steady: best / 2, polls: best / 10, ..Load::default() };
    bench.clients.load = steady;
    bench.pass(millis(1000))?;
    let before = bench.pass(millis(1500))?;
    let usual = bench.clients.wait(99, &before, before.end);

    let (times, term) = (bench.world.random.pick(&[3, 10]), bench.world.log().head().term);
    // Shed payments are given up. If they came back, the load would stay above capacity whatever the bank did.
    bench.clients.load = Load { steady: 0, burst: times * best, batch, ..steady };
    let overload = bench.pass(OVERLOAD_TIME)?;
    bench.clients.load = steady;
    bench.pass(RECOVERY_MAX)?;
    let after = bench.pass(millis(1500))?;
    let last = bench.pass(millis(1500))?;

    let share = 100 * bench.clients.rate(&overload) / best;
    let (pause, p99) = (bench.clients.longest_pause(&overload), bench.clients.wait(99, &after, last.end));
    let is_back = 2 * bench.clients.rate(&last) >= steady.steady;
    bench.note(format_args!("best {best}/s, of which {share}% at {times} times, pausing for {pause:.0?}"));
    bench.note(format_args!("p99 {usual:.0?} before and {p99:.0?} after"));
    require!(is_back, Collapsed, "payments did not come back after the overload");
    require!(share >= 50, Collapsed, "it cleared {share}% of its best");
    require!(share >= SHARE_PERCENT_MIN, Slow, "it cleared {share}% of its best");
    require!(pause < PAUSE_MAX, Slow, "no payment cleared for {pause:.0?}");
    require!(p99 <= P99_MAX.max(2 * usual), Slow, "p99 was {p99:.0?}, from {RECOVERY_MAX:?} after the overload");
    require!(bench.world.log().head().term == term, Slow, "the overload caused an election");
    Ok(())
}

/// The busiest gateway needs other signers than its own, and that must cost its payments little.
pub(super) fn unequal_gateways(bench: &mut Bench) -> Result<(), Violation> {
    for signer in bench.world.ids(|member| member.role == Role::Signer) {
        bench.world.node(signer).speed.cpu = 8;
    }
    let best = find_best(bench)?;
    bench.clients.load = Load { steady: best * 3 / 4, ..Load::default() };
    let time = |bench: &mut Bench| {
        bench.pass(millis(500))?;
        let (span, end) = (bench.pass(millis(2000))?, bench.pass(millis(200))?.end);
        Ok([50, 99].map(|percent| bench.clients.wait(percent, &span, end)))
    };
    let even = time(bench)?;
    let busiest = bench.any(Role::Gateway);
    bench.clients.favour(busiest, bench.world.random.usize(2..=4));
    let unequal = time(bench)?;
    bench.note(format_args!("best {best}/s; median and p99 {even:.0?} if even, and {unequal:.0?} if not"));
    require!(unequal[1] <= P99_MAX, Slow, "p99 was {:.0?}", unequal[1]);
    Ok(())
}

pub(super) fn on_long_syncs(bench: &mut Bench) -> Result<(), Violation> {
    starve(Trial::StarvedSigners, bench);
    let (best, sync) = (find_best(bench)?, millis(1000));
    for sequencer in bench.world.ids(|member| member.role == Role::Sequencer) {
        bench.world.node(sequencer).speed.sync_delay = sync;
    }
    bench.clients.load = Load { burst: 2 * best, more_patience: 8 * sync, ..Load::default() };
    bench.pass(5 * sync)?;
    let overload = bench.pass(20 * sync)?;
    let share = 100 * bench.clients.sustained_rate(&overload) / best;
    bench.note(format_args!("best {best}/s, of which {share}% with syncs of {sync:?}"));
    require!(share >= SHARE_PERCENT_MIN, Slow, "it cleared {share}% of its best");
    Ok(())
}

/// Each factor leaves room for about 1,000 payments a second.
pub(super) fn starve(trial: Trial, bench: &mut Bench) {
    for node in bench.world.nodes.values_mut() {
        match (trial, node.member.role) {
            (Trial::StarvedSigners, Role::Signer) => node.speed.cpu = 35,
            (Trial::StarvedStores, Role::Store) => node.speed.cpu = 700,
            (Trial::StarvedSequencers, Role::Sequencer) => node.speed.cpu = SEQUENCER_SLOWNESS,
            (Trial::StarvedDisks, Role::Sequencer) => node.speed.disk = 3000,
            (Trial::StarvedLinks, _) => node.speed.link = 600,
            (Trial::CrawlingSequencers, Role::Sequencer) => node.speed.cpu = 4 * SEQUENCER_SLOWNESS,
            _ => {}
        }
    }
}

/// The highest rate among loads that keep the bank full, with so few payments in flight that it need shed none.
pub(super) fn find_best(bench: &mut Bench) -> Result<u64, Violation> {
    let mut best = 0;
    for in_flight in [64, 256] {
        bench.clients.load = Load { in_flight, ..Load::default() };
        bench.pass(millis(500))?;
        let span = bench.pass(millis(1500))?;
        best = best.max(bench.clients.sustained_rate(&span));
    }
    require!(best >= 100, Collapsed, "it clears only {best} payments a second");
    Ok(best)
}
