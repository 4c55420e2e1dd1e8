//! How many slots each store of a zone has room for, and which of them take a lost store's.

use tallow_protocol::message::healing::Heartbeat;
use tallow_protocol::{NodeId, Placement, Slots};

/// The share of its disk that a store may be filled to. Merges and new records need the rest.
const FULL_PERCENT: u128 = 80;

/// The most slots that each store could hold, those that it has included.
pub(super) struct Capacities(Vec<(NodeId, u32)>);

impl Capacities {
    /// Of the stores in `near`, which keep their order. `all` show how large a slot is.
    pub fn new<'a>(
        near: impl Iterator<Item = (NodeId, &'a Heartbeat)>,
        all: impl Iterator<Item = &'a Heartbeat>,
    ) -> Self {
        // The median, since a store that is in the middle of a copy or a replay shows too much or too little.
        let whole = u128::from(Slots::ALL.count());
        let mut sizes: Vec<u128> =
            all.filter_map(|it| (u128::from(it.disk_bytes) * whole).checked_div(it.complete.count().into())).collect();
        sizes.sort_unstable();
        let copy_bytes = sizes.get(sizes.len() / 2).map_or(1, |bytes| *bytes.max(&1));
        let capacity = |it: &Heartbeat| {
            let (used, free) = (u128::from(it.disk_bytes), u128::from(it.free_bytes));
            let room = ((used + free) * FULL_PERCENT / 100).saturating_sub(used);
            (u128::from(it.complete.count()) + room * whole / copy_bytes).min(whole) as u32
        };
        Self(near.map(|(store, heartbeat)| (store, capacity(heartbeat))).collect())
    }

    /// Who takes how many of so many slots, unless there is no room for all of them.
    ///
    /// The first spare that has room takes all. Failing that, the stores take equal shares, as far as their room goes.
    pub fn share_out(&self, slots: u32, placement: &Placement) -> Option<Vec<(NodeId, u32)>> {
        let load = |store| placement.followed_by(store).count();
        if let Some((spare, _)) = self.0.iter().find(|(store, capacity)| load(*store) == 0 && *capacity >= slots) {
            return Some(vec![(*spare, slots)]);
        }
        let mut shares: Vec<_> =
            self.0.iter().map(|&(store, most)| (store, most.saturating_sub(load(store)))).collect();
        shares.sort_by_key(|(_, room)| *room);
        let mut left = slots;
        for (takers, (_, share)) in (1..=shares.len() as u32).rev().zip(&mut shares) {
            *share = left.div_ceil(takers).min(*share);
            left -= *share;
        }
        (left == 0).then_some(shares)
    }

    /// How many of the stores could be lost, the largest first, and leave room for every slot.
    pub fn reserve(&self) -> u32 {
        let mut capacities: Vec<u32> = self.0.iter().map(|(_, capacity)| *capacity).collect();
        capacities.sort_unstable();
        let totals = capacities.iter().scan(0, |total, capacity| {
            *total += capacity;
            Some(*total)
        });
        (totals.filter(|total| *total >= Slots::ALL.count()).count() as u32).saturating_sub(1)
    }
}
