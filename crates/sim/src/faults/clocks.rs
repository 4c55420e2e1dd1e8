//! A time server that sets several sequencers' wall clocks wrong at once.

use super::{Later, Nemesis};
use crate::{Dice, World};
use std::time::Duration;
use tallow_protocol::Role;

const HOUR_MILLIS: i64 = 60 * 60 * 1000;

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
