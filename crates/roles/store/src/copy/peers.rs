//! What other stores hold. They are asked only while this one needs something from them.

use crate::Context;
use crate::directory::Directory;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_protocol::message::store_admin::{StoreQuery, StoreStatus};
use tallow_protocol::{Generation, NodeId, Position, Positions, Role, SlotSet, View};

/// How long an answer counts.
const FRESH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Peers {
    answers: BTreeMap<NodeId, (StoreStatus, Duration)>,
    poll_at: Duration,
    /// Only peers in this generation count. Any other may be on a branch that was given up.
    pub(crate) generation: Generation,
}

impl Peers {
    pub(crate) const POLL: Duration = Duration::from_millis(50);

    /// Asks the other stores that should hold any of the slots, or all of them while some have not been found.
    pub(crate) fn poll(&mut self, me: NodeId, slots: &SlotSet, directory: &Directory, cx: &mut Context) {
        self.answers.retain(|_, (_, heard_at)| cx.now < *heard_at + FRESH);
        if cx.now < self.poll_at || slots.is_empty() {
            return;
        }
        self.poll_at = cx.now + Self::POLL;
        let ranges = directory.view().placement.ranges.iter();
        let ranges = ranges.filter(|range| slots.stretches().iter().any(|each| each.overlap(range.slots).is_some()));
        let mut stores: BTreeSet<NodeId> = ranges.flat_map(|range| range.stores()).collect();
        if !slots.without(&self.held_by_owners(directory.view(), |_| true)).is_empty() {
            stores.extend(directory.view().members_with(Role::Store).map(|member| member.id));
        }
        stores.into_iter().filter(|id| *id != me).for_each(|store| cx.send(store, StoreQuery { id: 0 }));
    }

    pub(crate) fn handle(&mut self, from: NodeId, status: StoreStatus, now: Duration) {
        self.answers.insert(from, (status, now));
    }

    /// Passes over a peer until it next answers.
    pub(crate) fn forget(&mut self, peer: NodeId) {
        self.answers.remove(&peer);
    }

    /// The peers that have reached `position`, and their complete slots.
    pub(crate) fn at(&self, position: Position) -> impl Iterator<Item = (NodeId, &SlotSet)> {
        self.having_reached(position).map(|(id, status)| (id, &status.complete))
    }

    /// The same peers, and their damaged slots.
    pub(crate) fn damaged_at(&self, position: Position) -> impl Iterator<Item = (NodeId, &SlotSet)> {
        self.having_reached(position).map(|(id, status)| (id, &status.damaged))
    }

    fn having_reached(&self, position: Position) -> impl Iterator<Item = (NodeId, &StoreStatus)> {
        let all = self.answers.iter().map(|(id, (status, _))| (*id, status));
        all.filter(move |(_, status)| status.generation == self.generation && status.position >= position)
    }

    /// Whether a peer cannot tell the records of these entries from those that it has copied.
    pub(crate) fn sends_more_than(&self, peer: NodeId, written: Positions) -> bool {
        self.answers.get(&peer).is_some_and(|(status, _)| (1..=status.undated_through).contains(&written.first))
    }

    /// About how much one slot holds, by the fullest peer.
    pub(crate) fn slot_bytes(&self) -> u64 {
        let each = |status: &StoreStatus| status.disk_bytes.checked_div(status.complete.count().into());
        self.answers.values().filter_map(|(status, _)| each(status)).max().unwrap_or(0)
    }

    /// The slots that have moved away and may be dropped: this zone's new holder has them, if the zone is to have one.
    pub(crate) fn held_by_heirs(&self, directory: &Directory) -> SlotSet {
        let (view, is_near) = (directory.view(), |store| directory.is_near(store));
        let stays_near = view.placement.ranges.iter().filter(|range| range.stores().any(is_near));
        let anywhere = self.held_by_owners(view, |_| true).without(&stays_near.map(|range| range.slots).collect());
        self.held_by_owners(view, is_near).union(&anywhere)
    }

    /// The slots that some chosen peer holds, and is given by this view, which it has reached. Such a peer will not drop them
    /// in turn on the strength of our copy.
    fn held_by_owners(&self, view: &View, is_chosen: impl Fn(NodeId) -> bool) -> SlotSet {
        let has_reached =
            |status: &StoreStatus| status.generation == view.generation && status.position >= view.version;
        let current = self.answers.iter().filter(|(id, (status, _))| is_chosen(**id) && has_reached(status));
        let shares = current.map(|(id, (status, _))| status.complete.intersection(&view.placement.followed_by(*id)));
        shares.fold(SlotSet::default(), |all, share| all.union(&share))
    }

    /// The slots that some peer holds in this generation, at or after `position`.
    pub(crate) fn held_at(&self, generation: Generation, position: Position) -> SlotSet {
        let peers = self.answers.values().map(|(status, _)| status);
        let current = peers.filter(|status| status.generation == generation && status.position >= position);
        current.flat_map(|status| status.complete.stretches()).copied().collect()
    }
}
