//! What leads up to a disaster's blow. The rarest schedules are written out, since chance would not find them.

use super::Act;
use crate::faults::strike::cut_both_ways;
use crate::faults::{Later, Nemesis};
use crate::world::Cut;
use crate::{Dice, World};
use std::time::Duration;
use tallow_protocol::{NodeId, Role};

impl Nemesis {
    /// The usual course, from `start` on: the `holders` of disks are backed up, a follower lags, and payments go on.
    pub(super) fn prepare(&mut self, start: Duration, holders: Vec<NodeId>, world: &mut World) {
        // Backups that were taken at different times disagree about the term, and about who was up.
        let (spread, prelude) = (world.random.pick(&[0, 0, 1]), world.random.millis(100, 2500));
        for id in holders {
            let at = start + world.random.span(Duration::ZERO, prelude / 2) * spread;
            self.plan(at, Later::Disaster(Act::BackUp(id)));
        }
        self.plan(start + world.random.span(Duration::ZERO, prelude / 2), Later::Disaster(Act::Lag));
        self.plan(start + prelude, Later::Disaster(Act::Ripen));
    }

    /// The leader is backed up while it is cut off, with claims in its log that the next leader will overwrite.
    pub(super) fn overwrite_tail(&mut self, cast: [NodeId; 3], mut holders: Vec<NodeId>, world: &mut World) {
        let ([leader, followers @ ..], deposed_at) = (cast, world.now() + Duration::from_millis(700));
        cut_both_ways(vec![leader], followers.to_vec(), deposed_at, world);
        self.plan(deposed_at, Later::Disaster(Act::BackUp(leader)));
        holders.retain(|id| *id != leader);
        self.prepare(deposed_at + world.random.millis(100, 1000), holders, world);
    }

    /// The stores and signers answer the roll call in good faith, and only then hear from the processes that ended.
    pub(super) fn delay_news(&mut self, cast: [NodeId; 3], holders: Vec<NodeId>, world: &mut World) {
        let blow_at = world.now() + world.random.millis(100, 600);
        world.network.news_held_until = Some(blow_at + world.random.millis(300, 2000));
        cut_both_ways(cast[2..].to_vec(), cast[..2].to_vec(), blow_at, world);
        holders.into_iter().for_each(|id| self.plan(world.now(), Later::Disaster(Act::BackUp(id))));
        self.plan(blow_at, Later::Disaster(Act::Blow));
    }

    /// Every other node keeps running, and is never sent the last commits.
    pub(super) fn hide_commits(&mut self, cast: [NodeId; 3], holders: Vec<NodeId>, world: &mut World) {
        let (blow_at, mut others) = (world.now() + world.random.millis(100, 1500), world.ids(|_| true));
        others.retain(|id| !cast[..2].contains(id));
        world.network.cuts.push(Cut { from: cast[..2].to_vec(), to: others, until: blow_at, holds: false });
        holders.into_iter().for_each(|id| self.plan(world.now(), Later::Disaster(Act::BackUp(id))));
        self.plan(blow_at, Later::Disaster(Act::Blow));
    }

    /// The first old disk calls the roll while nobody knows of the last commits. They then learn of them from the
    /// second sequencer, and are out of reach by the time that this one has its old disk too.
    pub(super) fn stagger(&mut self, cast: [NodeId; 3], holders: Vec<NodeId>, world: &mut World) {
        let [first, second, laggard] = cast;
        let witnesses = world.ids(|member| matches!(member.role, Role::Store | Role::Signer));
        let at = [0, 400, 1200, 2000, 4000].map(|millis| world.now() + Duration::from_millis(millis));
        let mut cut = |from: &[NodeId], to: &[NodeId], start: usize, end: usize| {
            self.plan(
                at[start],
                Later::Cut(Cut { from: from.to_vec(), to: to.to_vec(), until: at[end], holds: false }),
            );
        };
        cut(&[first], &witnesses, 0, 1);
        cut(&[second], &witnesses, 0, 2);
        cut(&[second], &[first, laggard], 1, 3);
        cut(&witnesses, &[first, laggard], 2, 4);
        cut(&witnesses, &[second], 3, 4);
        self.plan(at[1], Later::Disaster(Act::GoBack(first)));
        cut_both_ways(vec![laggard], vec![first, second], at[1], world);
        holders.into_iter().for_each(|id| self.plan(at[0], Later::Disaster(Act::BackUp(id))));
        self.plan(at[3], Later::Disaster(Act::Blow));
    }
}
