//! Moves of slots between the stores of one zone, for an operator's change and for the leader's healing alike.

use crate::{NodeId, Placement, Range, Role, Slots, View};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// How many slots each store has to give, or if negative, to take. `None` gives what the zone has no replica of.
type Surplus = BTreeMap<Option<NodeId>, i64>;

/// One zone's stores.
#[derive(Debug)]
pub struct Zone {
    all: Vec<NodeId>,
}

impl Zone {
    /// The stores that the view lists in the zone of this name.
    pub fn new(view: &View, name: &str) -> Self {
        Self { all: view.members_with(Role::Store).filter(|it| it.zone == name).map(|it| it.id).collect() }
    }

    /// Their ids.
    pub fn stores(&self) -> &[NodeId] {
        &self.all
    }

    fn among(&self, stores: &[NodeId]) -> Option<NodeId> {
        stores.iter().copied().find(|id| self.all.contains(id))
    }

    /// The store that will hold the range here once the moves under way are done.
    fn heir(&self, range: &Range) -> Option<NodeId> {
        self.among(&range.incoming).or(self.among(&range.replicas))
    }

    /// How many slots the store will hold once the moves under way are done.
    pub fn burden(&self, placement: &Placement, store: NodeId) -> u32 {
        placement.ranges.iter().filter(|range| self.heir(range) == Some(store)).map(|range| range.slots.count()).sum()
    }

    /// Begins the moves that leave the stores in `staying` with equal shares, and the others with none. A zone that is
    /// like that already is left as it is.
    pub fn balance(&self, placement: &mut Placement, staying: &[NodeId]) {
        for range in &mut placement.ranges {
            range.incoming.retain(|id| !self.all.contains(id) || staying.contains(id));
        }
        self.begin_moves(self.surplus(placement, staying), placement);
    }

    /// Begins the moves that give each store in `shares` so many of the slots of `giver`.
    pub fn hand_on(&self, placement: &mut Placement, giver: NodeId, shares: &[(NodeId, u32)]) {
        let mut surplus: Surplus = shares.iter().map(|&(taker, slots)| (Some(taker), -i64::from(slots))).collect();
        surplus.insert(Some(giver), -surplus.values().sum::<i64>());
        self.begin_moves(surplus, placement);
    }

    /// Splits ranges and marks stores as incoming. No replica changes.
    fn begin_moves(&self, mut surplus: Surplus, placement: &mut Placement) {
        let mut ranges = Vec::new();
        for mut range in std::mem::take(&mut placement.ranges) {
            let giver = self.heir(&range);
            let rest = loop {
                let taker = surplus.iter().find_map(|(id, slots)| id.filter(|_| *slots < 0));
                let Some(taker) = taker.filter(|_| surplus.get(&giver).is_some_and(|slots| *slots > 0)) else {
                    break Some(range);
                };
                let count = surplus[&giver].min(-surplus[&Some(taker)]).min(range.slots.count().into());
                *surplus.entry(giver).or_default() -= count;
                *surplus.entry(Some(taker)).or_default() += count;

                let mut piece = range.clone();
                piece.slots.last = range.slots.first + (count - 1) as u16;
                piece.incoming.retain(|id| !self.all.contains(id));
                if !piece.replicas.contains(&taker) {
                    piece.incoming.push(taker);
                }
                let last = ranges.push_mut(piece).slots.last;
                if last == range.slots.last {
                    break None;
                }
                range.slots.first = last + 1;
            };
            ranges.extend(rest);
        }
        placement.ranges = ranges;
    }

    /// How many slots each heir has beyond an equal share.
    fn surplus(&self, placement: &Placement, staying: &[NodeId]) -> Surplus {
        let mut held: Surplus = staying.iter().map(|id| (Some(*id), 0)).collect();
        for range in &placement.ranges {
            *held.entry(self.heir(range)).or_default() += i64::from(range.slots.count());
        }
        // The odd slots go to those that hold most, so that planning again moves nothing.
        let mut staying = staying.to_vec();
        staying.sort_by_key(|id| (Reverse(held[&Some(*id)]), *id));
        let (slots, stores) = (i64::from(Slots::ALL.count()), staying.len() as i64);
        for (id, rank) in staying.into_iter().zip(0..) {
            *held.entry(Some(id)).or_default() -= slots / stores + i64::from(rank < slots % stores);
        }
        held
    }

    /// Lets the zone's incoming store take the place of its replica.
    pub fn cut_over(&self, range: &mut Range) {
        let Some(new) = self.among(&range.incoming) else { return };
        range.incoming.retain(|id| *id != new);
        match range.replicas.iter_mut().find(|id| self.all.contains(id)) {
            Some(old) => *old = new,
            None => range.replicas.push(new),
        }
    }

    /// The zone's store that is copying the range.
    pub fn incoming(&self, range: &Range) -> Option<NodeId> {
        self.among(&range.incoming)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SlotSet, fixture};
    use proptest::prelude::*;

    proptest! {
        /// Each step picks the stores that stay, and whether its moves finish before the next plan is made.
        #[test]
        fn plans_are_even_minimal_and_stable(steps in prop::collection::vec((1u8..128, any::<bool>()), 1..6)) {
            let mut placement = fixture::view(2).placement;
            let all: Vec<NodeId> = [10, 13, 20, 21, 22, 23, 24].map(NodeId).into();
            for (mask, finishes) in steps {
                let staying: Vec<_> = all.iter().zip(0..).filter(|(_, bit)| mask >> bit & 1 == 1).map(|(id, _)| *id).collect();
                let zone = Zone { all: all.clone() };
                let before = placement.clone();
                zone.balance(&mut placement, &staying);

                let mut again = placement.clone();
                zone.balance(&mut again, &staying);
                prop_assert_eq!(&again, &placement);
                let mut next = 0;
                for range in &placement.ranges {
                    prop_assert_eq!(u32::from(range.slots.first), next);
                    next += range.slots.count();
                }
                prop_assert_eq!(next, 1 << 16);
                for id in (10..25).map(NodeId) {
                    prop_assert_eq!(placement.owned_by(id), before.owned_by(id));
                }

                again.ranges.iter_mut().for_each(|range| zone.cut_over(range));
                let share = (1 << 16) / staying.len() as u32;
                let settled = before.ranges.iter().all(|range| range.incoming.is_empty());
                for &id in &staying {
                    let (old, new) = (before.owned_by(id), again.owned_by(id));
                    prop_assert!((share..=share + 1).contains(&new.count()));
                    prop_assert!(!settled || old.without(&new).is_empty() || new.without(&old).is_empty());
                }
                let held: SlotSet = staying.iter().flat_map(|id| again.owned_by(*id).stretches().to_vec()).collect();
                prop_assert_eq!(held, Slots::ALL.into());
                prop_assert!(again.ranges.iter().all(|range| range.replicas.len() == 3));
                if finishes {
                    placement = again;
                }
            }
        }
    }
}
