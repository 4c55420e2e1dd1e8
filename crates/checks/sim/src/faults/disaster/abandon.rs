//! A leader dies with claims in its tail, and the recoveries that adopt them are abandoned before they commit.

use super::{Act, bring_back, keep_away, zone_of};
use crate::faults::strike::cut_both_ways;
use crate::faults::{Later, Nemesis};
use crate::world::{Cut, Death};
use crate::{Dice, World};
use std::time::Duration;
use tallow_protocol::Role;

/// The longest that a recovery is waited for.
const WAIT_MAX: Duration = Duration::from_secs(25);
/// How many recoveries are abandoned at most.
const ABANDONED_MAX: usize = 3;

impl Nemesis {
    /// Waits until more batches of claims than `sent` have left the signers. The leader then loses one follower or both.
    pub(super) fn grow_tail(&mut self, sent: u64, world: &mut World) {
        let Some(course) = self.disaster.as_ref() else { return };
        if world.observer.claims_sent == sent && world.now() < course.began_at + WAIT_MAX {
            return self.plan(world.now() + Duration::from_micros(100), Later::Disaster(Act::GrowTail(sent)));
        }
        let ([leader, followers @ ..], until) = (course.cast, world.now() + world.random.millis(30, 300));
        cut_both_ways(vec![leader], followers[usize::from(world.random.percent(30))..].to_vec(), until, world);
        self.plan(until, Later::Disaster(Act::Strand));
    }

    /// The power fails, and the followers lose their disks. Either the leader stays away through a first recovery, so that
    /// its tail is a rival's, or the stores go back so far that its log may not reach them.
    pub(super) fn strand_tail(&mut self, world: &mut World) {
        let Some(mut course) = self.disaster.take() else { return };
        let [leader, followers @ ..] = course.cast;
        world.ids(|_| true).into_iter().for_each(|id| world.end(id, Death::PowerLoss));
        followers.into_iter().for_each(|id| self.lose_disk(id, world.empty_disk(), world));
        if world.random.percent(60) {
            course.absent = vec![leader];
            keep_away(&course.absent, world);
        } else {
            for id in world.ids(|member| member.role == Role::Store) {
                let backup = course.backups.get(&id).filter(|_| world.random.percent(70));
                self.lose_disk(id, backup.map_or_else(|| world.empty_disk(), |it| it.disk.copy()), world);
            }
        }
        course.recoveries_before = self.rescuer.recoveries;
        self.disaster = Some(course);
        world.setbacks += 1;
        self.rescuer.hurry();
        let act = Act::Abandon { seen: world.observer.generations_ordered(), deadline: world.now() + WAIT_MAX };
        self.plan(world.now(), Later::Disaster(act));
    }

    /// Waits until more generations than `seen` have been ordered, and keeps the last from committing.
    pub(super) fn abandon(&mut self, seen: usize, mut deadline: Duration, world: &mut World) {
        let Some(mut course) = self.disaster.take() else { return };
        let (now, ordered) = (world.now(), world.observer.generations_ordered());
        if self.rescuer.recoveries > course.recoveries_before {
            course.recoveries_before = self.rescuer.recoveries;
            bring_back(&std::mem::take(&mut course.absent), world);
            self.plan(now + world.random.millis(500, 3000), Later::Disaster(Act::Inquire));
            deadline = now + if course.abandoned == 0 { WAIT_MAX / 2 } else { WAIT_MAX / 5 };
        }
        if ordered > seen && course.abandoned < ABANDONED_MAX && world.random.percent(85) {
            world.coverage.hit("disaster: a recovery is abandoned before it commits");
            (course.abandoned, deadline) = (course.abandoned + 1, now + WAIT_MAX);
            self.rescuer.kill_commands(world);
            let (sequencers, until) =
                (world.ids(|member| member.role == Role::Sequencer), now + world.random.millis(500, 6000));
            world.network.cuts.push(Cut { from: sequencers.clone(), to: sequencers, until, holds: false });
            self.plan(now + world.random.millis(1, 400), Later::Disaster(Act::Scatter));
        }
        // The bank has been stopped for long, so the operator confirms the time, as the checklist says.
        world.observer.outage.wants_time |= now >= deadline;
        self.disaster = Some(course);
        let act = if now < deadline { Act::Abandon { seen: ordered, deadline } } else { Act::End(now) };
        self.plan(now + Duration::from_millis(1), Later::Disaster(act));
    }

    /// Takes some nodes from the next recovery, and gives it any that the abandoned one lacked.
    pub(super) fn scatter(&mut self, world: &mut World) {
        let Some(mut course) = self.disaster.take() else { return };
        bring_back(&std::mem::take(&mut course.absent), world);
        let victim = world.random.pick(&course.cast);
        match world.random.u8(..5) {
            0 => course.absent = vec![victim],
            1 => course.absent = zone_of(victim, world),
            2 => {
                let mut stores = world.ids(|member| member.role == Role::Store);
                stores.retain(|_| world.random.bool());
                stores.into_iter().for_each(|id| self.lose_disk(id, world.empty_disk(), world));
            }
            // Only one log keeps the adopted claims, and the bank goes on without it.
            3 => {
                let others = course.cast.into_iter().filter(|id| *id != victim);
                others.for_each(|id| self.lose_disk(id, world.empty_disk(), world));
                course.absent = vec![victim];
            }
            _ => {}
        }
        keep_away(&course.absent, world);
        world.setbacks += 1;
        self.disaster = Some(course);
    }
}
