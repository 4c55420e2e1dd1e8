//! Disasters that wait for the operator: for a change of members, or for a recovery.

use super::{Act, Course, Disaster, zone_of};
use crate::faults::{Later, Nemesis};
use crate::world::Death;
use crate::{Dice, World};
use std::time::Duration;
use tallow_protocol::{NodeId, Role};

/// The longest that the operator is waited for.
const WAIT_MAX: Duration = Duration::from_secs(12);
/// How long the jobs of a sleeping zone's signer take, so that what it has read outlasts the news.
const SLOW_JOB: Duration = Duration::from_millis(400);

impl Nemesis {
    /// Sets the operator to work, once the `holders` of disks are backed up.
    pub(super) fn prepare_change(&mut self, kind: Disaster, holders: Vec<NodeId>, world: &mut World) {
        holders.into_iter().for_each(|id| self.plan(world.now(), Later::Disaster(Act::BackUp(id))));
        match kind {
            Disaster::Newcomer => self.operator.replace_sequencer(world),
            _ => self.operator.replace_several(world),
        }
        self.watch_until(world.now() + WAIT_MAX, world);
    }

    fn watch_until(&mut self, deadline: Duration, world: &World) {
        self.plan(world.now() + Duration::from_millis(1), Later::Disaster(Act::Watch(deadline)));
    }

    pub(super) fn watch(&mut self, deadline: Duration, world: &mut World) {
        let Some(course) = self.disaster.as_mut() else { return };
        let view = world.log().view();
        let has_come = match course.kind {
            Disaster::Newcomer => {
                view.members_with(Role::Sequencer).count() > world.genesis.members_with(Role::Sequencer).count()
            }
            Disaster::SecondLoss => view.generation.number > course.generation_before,
            Disaster::SleepingZone => {
                let mut shown = world.observer.shown.iter();
                shown
                    .any(|(id, mark)| course.absent.contains(id) && mark.generation().number > course.generation_before)
            }
            _ => self.operator.unfinished().is_none(),
        };
        if !has_come && world.now() < deadline {
            return self.watch_until(deadline, world);
        }
        match course.kind {
            Disaster::Newcomer => self.blow(world),
            Disaster::SleepingZone => {
                // The signer has yet to check the mark's signature.
                let woken_at = world.now() + world.random.span(SLOW_JOB / 2, 2 * SLOW_JOB);
                course.recoveries_before = self.rescuer.recoveries;
                course.absent.clone().into_iter().for_each(|id| self.plan(woken_at + 2 * SLOW_JOB, Later::Mend(id)));
                self.plan(woken_at, Later::Disaster(Act::End(woken_at)));
            }
            Disaster::SecondLoss => {
                self.plan(world.now() + world.random.millis(100, 900), Later::Disaster(Act::LoseSource))
            }
            _ => {
                (course.spends_before, course.began_at) = (world.log().spends().len(), world.now());
                self.plan(world.now(), Later::Disaster(Act::Ripen));
            }
        }
    }

    /// Leaves the operator with one voter's zone and the newest sequencer, while the other two voters carry on.
    pub(super) fn part_from_voters(&mut self, mut course: Course, world: &mut World) {
        let newcomer = world.ids(|member| member.role == Role::Sequencer).pop().expect("there are sequencers");
        let near = course.cast.into_iter().find(|id| !zone_of(newcomer, world).contains(id));
        let near = near.map(|id| zone_of(id, world)).unwrap_or_default();
        course.absent = world.ids(|member| member.id != newcomer && !near.contains(&member.id));
        world.network.isolated.extend(&course.absent);
        self.rescuer.act_on_a_whim(world);
        self.end_within(WAIT_MAX, course, world);
    }

    /// Every node that has a backup gets it. Those that have joined since keep running, or lose their disks too.
    pub(super) fn restore_older_nodes(&mut self, course: Course, world: &mut World) {
        let is_all_lost = world.random.percent(30);
        for id in world.ids(|member| member.role != Role::Gateway) {
            match (world.nodes[&id].member.role, course.backups.get(&id)) {
                (Role::Signer, _) => wipe_signer(id, world),
                (_, Some(backup)) => self.lose_disk(id, backup.disk.clone(), world),
                (_, None) if is_all_lost => self.lose_disk(id, world.empty_disk(), world),
                (_, None) => {}
            }
        }
        self.rescuer.alert(world);
        // Adding the newer nodes again would let their marks stop the bank before `recover` has looked at it.
        if world.random.bool() {
            self.operator.rest_until(world.now() + WAIT_MAX);
        }
        self.plan(world.now() + world.random.millis(500, 7000), Later::Disaster(Act::Inquire));
        self.end_within(WAIT_MAX, course, world);
    }

    /// Every log is lost. Two zones' stores get their backups, and are slow to copy from the third.
    pub(super) fn begin_refill(&mut self, mut course: Course, world: &mut World) {
        let sources = zone_of(course.cast[0], world);
        let behind = world.ids(|member| member.role == Role::Store && !sources.contains(&member.id));
        for (&id, backup) in course.backups.iter().filter(|(id, _)| behind.contains(id)) {
            self.lose_disk(id, backup.disk.clone(), world);
        }
        course.cast.into_iter().for_each(|id| self.lose_disk(id, world.empty_disk(), world));
        course.generation_before = world.log().view().generation.number;
        self.disaster = Some(course);
        world.setbacks += 1;
        self.rescuer.hurry();
        for id in world.ids(|member| member.role == Role::Store && sources.contains(&member.id)) {
            world.node(id).sluggish = Duration::from_millis(100);
        }
        self.watch_until(world.now() + WAIT_MAX, world);
    }

    /// The leader's zone is cut off, and a second sequencer loses its disk. Clients still reach that zone.
    pub(super) fn put_zone_to_sleep(&mut self, mut course: Course, world: &mut World) {
        course.absent = zone_of(course.cast[0], world);
        world.network.isolated.extend(&course.absent);
        for id in world.ids(|member| member.role == Role::Signer && course.absent.contains(&member.id)) {
            world.node(id).sluggish = SLOW_JOB;
        }
        self.lose_disk(course.cast[1], world.empty_disk(), world);
        course.generation_before = world.log().view().generation.number;
        self.disaster = Some(course);
        world.setbacks += 1;
        self.rescuer.hurry();
        self.watch_until(world.now() + 2 * WAIT_MAX, world);
    }

    pub(super) fn lose_source(&mut self, world: &mut World) {
        let Some(mut course) = self.disaster.take() else { return };
        let zone = zone_of(course.cast[0], world);
        for id in world.ids(|member| member.role == Role::Store && zone.contains(&member.id)) {
            let backup = course.backups.get(&id).filter(|_| world.random.bool());
            self.lose_disk(id, backup.map_or_else(|| world.empty_disk(), |it| it.disk.clone()), world);
            self.plan(world.now(), Later::Mend(id));
        }
        course.recoveries_before = self.rescuer.recoveries;
        self.end_within(WAIT_MAX / 2, course, world);
    }

    fn end_within(&mut self, time: Duration, course: Course, world: &mut World) {
        world.setbacks += 1;
        self.plan(world.now(), Later::Disaster(Act::End(world.now() + time)));
        self.disaster = Some(course);
    }
}

pub(super) fn wipe_signer(id: NodeId, world: &mut World) {
    world.end(id, Death::PowerLoss);
    world.node(id).disk = world.empty_disk();
    world.observer.memories.wipe(id);
}
