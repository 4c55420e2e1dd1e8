//! A time server that sets several sequencers' wall clocks wrong at once, and the operator who confirms the time.

use super::{Later, Nemesis};
use crate::{Dice, World};
use std::time::Duration;
use tallow_admin::ConfirmTime;
use tallow_protocol::{NodeId, Role};

const HOUR_MILLIS: i64 = 60 * 60 * 1000;
/// No fault is as short as this.
const LOOK_EVERY: Duration = Duration::from_millis(20);

impl Nemesis {
    /// Steps the wall clocks of all sequencers, or all but one, by the same amount.
    pub(super) fn mislead_clocks(&mut self, until: Duration, world: &mut World) -> Option<()> {
        // A bank whose clocks have all been wrong from its first moment has nothing to compare them with.
        if world.log().ledger().timekeeping.anchors.is_empty() {
            return None;
        }
        let mut victims = world.ids(|member| member.role == Role::Sequencer);
        world.random.shuffle(&mut victims);
        victims.truncate(victims.len() - world.random.usize(..=1));
        let error = world.random.pick(&[30_000, 8 * HOUR_MILLIS, 9000 * HOUR_MILLIS]) * world.random.pick(&[1, 1, -1]);
        for id in victims {
            world.node(id).clock.error_millis = error;
            self.plan(until + (until - world.now()), Later::Mend(id));
        }
        Some(())
    }
}

/// The operator who runs `tallow confirm-time`, though only after a long outage, or a fast timer and a reboot, or when
/// a refusal says to. Anything less must mend itself.
#[derive(Default)]
pub(super) struct Timeteller {
    command: Option<NodeId>,
    rests_until: Duration,
    looks_at: Duration,
    /// Whether it has given the archive's clock its chance to confirm the long outage.
    has_waited: bool,
}

impl Timeteller {
    pub fn poll(&mut self, world: &mut World) {
        if world.now() < self.looks_at {
            return;
        }
        self.looks_at = world.now() + LOOK_EVERY;
        note_clocks(world);
        if let Some(conclusion) = self.command.and_then(|admin| world.conclusions.remove(&admin)) {
            world.coverage.add("operator: confirmed the time", conclusion.is_ok().into());
            world.observer.outage.wants_time &= conclusion.is_err();
            (self.command, self.rests_until) = (None, world.now() + world.random.millis(100, 2000));
        }
        let has_clock = world.archive.is_some() && world.setup.archive_clock_error().is_some();
        let is_logged = world.observer.outage.has_struck && world.log().ledger().timekeeping.outage.is_some();
        if has_clock && is_logged && !std::mem::replace(&mut self.has_waited, true) {
            self.rests_until = world.now() + world.random.millis(0, 6000);
        }
        // A bank whose clocks had jumped before the outage logs none.
        let is_ready = !has_clock || self.has_waited || world.log().ledger().timekeeping.is_disputed;
        let is_due = self.command.is_none() && world.now() >= self.rests_until;
        let dates = &world.observer.dates;
        let is_undated = !dates.is_given && dates.may_rest_on_fast_timer();
        let outage = &world.observer.outage;
        if is_due && (is_undated || outage.wants_time || outage.has_struck && is_ready && world.is_log_time_behind()) {
            self.command = Some(world.administer(ConfirmTime::new(world.wall_clock().as_secs())));
        }
    }
}

/// Tells the observer what has happened to the sequencers' timers.
fn note_clocks(world: &mut World) {
    for id in world.ids(|member| member.role == Role::Sequencer) {
        let clock = &world.nodes[&id].clock;
        let has_booted = clock.uptime(world.now()).boot > 0 || world.genesis.member(id).is_none();
        world.observer.dates.note_clock(id, clock.rate_percent() > 100, has_booted);
    }
}
