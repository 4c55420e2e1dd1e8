//! Two zones go back to before a recovery while the third is away, so that the next recovery makes a rival generation.

use super::sequels::wipe_signer;
use super::{Act, keep_away, zone_of};
use crate::faults::{Later, Nemesis};
use crate::world::Death;
use crate::{Dice, World};
use std::time::Duration;
use tallow_protocol::Role;

/// The longest that each of the two recoveries is waited for.
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(20);

impl Nemesis {
    /// The first blow has struck, and an operator is about to recover the bank.
    pub(super) fn await_first_recovery(&mut self, world: &mut World) {
        self.rescuer.hurry();
        self.perhaps_reseed(world);
        self.plan(world.now(), Later::Disaster(Act::Relapse(world.now() + RECOVERY_TIME_MAX)));
    }

    /// Lets a generation open keysets that its rival lacks.
    fn perhaps_reseed(&mut self, world: &mut World) {
        if world.random.percent(40) {
            self.operator.reseed(world);
        }
    }

    pub(super) fn relapse(&mut self, deadline: Duration, world: &mut World) {
        let now = world.now();
        let Some(course) = self.disaster.as_mut() else { return };
        if self.rescuer.recoveries == 0 || self.rescuer.unfinished().is_some() {
            let act = if now < deadline { Act::Relapse(deadline) } else { Act::End(now) };
            return self.plan(now + world.random.millis(20, 2000), Later::Disaster(act));
        }
        tracing::info!("two zones go back to before the recovery at {now:?}");
        world.coverage.hit("disaster: two zones go back to before a recovery");
        course.absent = zone_of(world.random.pick(&course.cast), world);
        course.recoveries_before = self.rescuer.recoveries;
        let (absent, backups) = (course.absent.clone(), course.backups.clone());
        keep_away(&absent, world);
        // Messages that are still on their way would tell the restored nodes of the generation that they have lost.
        let back_at = now + world.random.millis(0, 6000);
        for id in world.ids(|member| !absent.contains(&member.id)) {
            world.end(id, Death::PowerLoss);
            match (world.nodes[&id].member.role, backups.get(&id)) {
                (Role::Gateway, _) => {}
                (Role::Signer, _) => wipe_signer(id, world),
                (_, Some(backup)) => self.lose_disk(id, backup.disk.clone(), world),
                (_, None) => self.lose_disk(id, world.empty_disk(), world),
            }
            world.node(id).down_until = back_at;
        }
        world.setbacks += 1;
        self.perhaps_reseed(world);
        self.plan(now, Later::Disaster(Act::End(now + RECOVERY_TIME_MAX)));
    }
}
