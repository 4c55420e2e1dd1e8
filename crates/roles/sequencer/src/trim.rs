//! How much of the log is still needed, and dropping the rest.
//!
//! Until two zones of stores hold a record durably, the log is what keeps the promise that it is saved, so no
//! budget ever trims it.

use crate::group::Group;
use crate::log::Room;
use crate::{Config, Context};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::feed::Progress;
use tallow_protocol::message::sequencer_admin::StoreProgress;
use tallow_protocol::{Generation, NodeId, Placement, Position, Range};

/// How often the horizon is worked out. It walks the whole placement.
const PERIOD: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(crate) struct Trimmer {
    /// The latest report of each store, not its highest: it may have come back with an old disk.
    stores: BTreeMap<NodeId, (Progress, Duration)>,
    horizon: Horizon,
    horizon_due: Duration,
}

/// Positions up to which the log may be dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Horizon {
    /// No store needs it.
    unneeded: Position,
    /// Every range has it in two zones.
    saved: Position,
}

impl Trimmer {
    pub fn handle_progress(&mut self, store: NodeId, progress: Progress, now: Duration) {
        self.stores.insert(store, (progress, now));
    }

    pub fn stores(&self, now: Duration) -> Vec<StoreProgress> {
        let entry = |(&node, (progress, at)): (&NodeId, &(Progress, Duration))| StoreProgress {
            node,
            durable: progress.durable,
            age_millis: (now - *at).as_millis() as u64,
        };
        self.stores.iter().map(entry).collect()
    }

    /// Has the horizon worked out again before anything more is trimmed.
    pub fn reset(&mut self) {
        self.horizon_due = Duration::ZERO;
    }

    /// Starts the next piece of housekeeping, if there is one. The log after `shipped` is kept for the archive, within the budget.
    pub fn run(&mut self, config: &Config, shipped: Position, group: &mut Group, cx: &mut Context) {
        if cx.now >= self.horizon_due {
            self.horizon_due = cx.now + PERIOD;
            let view = group.state().view();
            self.stores.retain(|&store, _| view.member(store).is_some());
            self.horizon = self.horizon(&view.placement, group.generation());
            // A follower that is catching up would otherwise be thrown back to a snapshot again and again.
            let followers = group.replicas().into_iter();
            let matched = followers.filter(|&node| group.is_in_contact(node)).filter_map(|node| group.matched(node));
            self.horizon.unneeded = matched.fold(self.horizon.unneeded, Position::min);
            let saved = (group.generation(), self.horizon.saved);
            let (log, spares, _) = group.files();
            log.release_former(saved, spares);
        }
        let durable = group.durable();
        let (log, spares, may_delete) = group.files();
        spares.listing.take().into_iter().for_each(|names| log.look_for_missing(&names));
        if !spares.is_idle() {
            return;
        }
        // Recycling starts at half of the slack, so that a busy log never deletes one file only to fill another.
        let slack = if spares.wants_spare() { config.slack_bytes / 2 } else { config.slack_bytes };
        let unneeded = self.horizon.unneeded.min(durable).min(shipped);
        let is_over_budget = log.bytes() > config.budget_bytes || spares.room() >= Room::Tight;
        let is_due = log.bytes_through(unneeded) > slack
            || log.has_damage_through(unneeded)
            || (is_over_budget && log.bytes_through(self.horizon.saved.min(durable)) > 0);
        if may_delete && is_due {
            spares.dispose(log.drop_oldest(), cx);
        } else {
            spares.tidy(may_delete, cx);
        }
    }

    fn horizon(&self, placement: &Placement, generation: Generation) -> Horizon {
        // A position of an earlier generation may be on a branch that was given up.
        let is_ours = |progress: &&Progress| progress.generation == generation;
        let progress = |store: NodeId| self.stores.get(&store).map(|(progress, _)| progress).filter(is_ours);
        let saved = |range: &Range| {
            let copies = range.replicas.iter().filter_map(|&store| progress(store));
            let whole = copies.filter(|progress| progress.complete.covers(range.slots));
            let mut positions: Vec<Position> = whole.map(|progress| progress.durable).collect();
            positions.sort_unstable();
            positions.into_iter().nth_back(1).unwrap_or(0)
        };
        let saved = placement.ranges.iter().map(saved).min().unwrap_or(0);
        let stores = placement.ranges.iter().flat_map(Range::stores);
        let unneeded = stores.map(|store| progress(store).map_or(0, |it| it.durable)).fold(saved, Position::min);
        Horizon { unneeded, saved }
    }
}
