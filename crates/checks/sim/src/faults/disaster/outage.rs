//! Every machine is off for a long time, and may come back with old disks.

use super::{Act, Course, Disaster};
use crate::faults::{Later, Nemesis};
use crate::world::Death;
use crate::{Dice, World};
use std::time::Duration;
use tallow_protocol::Role;

/// Longer than log time makes up for within a run.
const OUTAGE: Duration = Duration::from_secs(640);

impl Nemesis {
    pub(super) fn black_out(&mut self, mut course: Course, world: &mut World) {
        let (is_restore, until) = (course.kind == Disaster::RestoredWhole, world.now() + OUTAGE);
        // A node that has been removed may still be running.
        let strays = world.nodes.iter().filter(|(_, node)| node.retired && node.running.is_some());
        let strays: Vec<_> = strays.filter(|(_, node)| !node.member.role.is_command()).map(|(id, _)| *id).collect();
        strays.into_iter().for_each(|id| world.end(id, Death::PowerLoss));
        for id in world.ids(|_| true) {
            world.end(id, Death::PowerLoss);
            world.node(id).down_until = until + OUTAGE;
            if let Some(backup) = course.backups.get(&id).filter(|_| is_restore) {
                // Some logs may not have been backed up at all, so that a recovery must start from the stores.
                let is_lost = world.nodes[&id].member.role == Role::Sequencer && world.random.percent(20);
                let disk = if is_lost { world.empty_disk() } else { backup.disk.clone() };
                self.lose_disk(id, disk, world);
            }
        }
        world.observer.outage.strike(is_restore);
        course.is_alone = true;
        self.disaster = Some(course);
        self.plan(until, Later::Disaster(Act::Dawn));
    }

    pub(super) fn destroy_region(&mut self, course: Course, world: &mut World) {
        let nodes = world.nodes.iter().filter(|(_, node)| !node.member.role.is_command() && node.running.is_some());
        Vec::from_iter(nodes.map(|(id, _)| *id)).into_iter().for_each(|id| world.end(id, Death::PowerLoss));
        for id in world.ids(|member| matches!(member.role, Role::Sequencer | Role::Store)) {
            self.lose_disk(id, world.empty_disk(), world);
        }
        for id in world.ids(|member| member.role == Role::Signer) {
            world.node(id).disk = world.empty_disk();
            world.observer.memories.wipe(id);
        }
        world.setbacks += 1;
        self.rescuer.alert(world);
        self.disaster = Some(course);
        self.plan(world.now(), Later::Disaster(Act::End(world.now() + world.random.millis(500, 5000))));
    }

    /// Ordinary faults may begin again, so that the question must outlast leaders and further reboots.
    pub(super) fn dawn(&mut self, world: &mut World) {
        let now = world.now();
        for id in world.ids(|_| true) {
            if world.node(id).running.is_none() {
                world.node(id).clock.reboot(now);
                world.revive(id);
            }
        }
        self.disaster.iter_mut().for_each(|course| course.is_alone = world.random.percent(30));
        if world.setup.has_time_server {
            // The machines boot with wrong clocks, which are still wrong when the operator answers.
            self.mislead_clocks(world.now() + Duration::from_secs(5), world);
        }
        world.setbacks += 1;
        self.rescuer.alert(world);
        self.plan(world.now(), Later::Disaster(Act::End(world.now() + world.random.millis(2000, 12_000))));
    }
}
