//! Shares a gateway out among its clients: whose work goes next, and who pays when room is short.
//!
//! In both rules networks are equal, so a client gains nothing by opening more connections. In the queue, connections
//! are also equal within their network, so a client loses little by sharing its address with a flood.

use crate::Caller;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use tallow_protocol::Map;

/// A queue in which an item waits only for as much of each other client's work as its own client has waiting.
///
/// An item's place is fixed when it arrives, from how long round-robin would make it wait. Clients that all have the
/// same backlog are therefore served in order of arrival, and no item waits for ever.
pub struct FairQueue<T> {
    items: BTreeMap<Place, (Caller, u64, T)>,
    callers: Map<Caller, u64>,
    networks: Map<u64, Network>,
    work: u64,
    /// The turn of the item that was served last.
    turn: u64,
    arrivals: u64,
}

/// Where an item stands in a [`FairQueue`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    turn: u64,
    arrival: u64,
}

#[derive(Clone, Copy, Default)]
struct Network {
    work: u64,
    callers: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (items, callers, networks) = Default::default();
        Self { items, callers, networks, work: 0, turn: 0, arrivals: 0 }
    }
}

impl<T> FairQueue<T> {
    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// How many networks have work waiting.
    pub fn networks(&self) -> usize {
        self.networks.len()
    }

    /// The work of all that waits.
    pub fn work(&self) -> u64 {
        self.work
    }

    /// The part of the waiting work that an item from this caller would wait for. It counts as one of the mean size, or as
    /// `work_max` if that is less.
    pub fn share_ahead_of(&self, caller: Caller, work_max: u64) -> f64 {
        let mean = self.work.checked_div(self.items.len() as u64).unwrap_or(1).min(work_max.max(1));
        let (own, network) = (self.callers.get(&caller), self.networks.get(&caller.network));
        let (own, mut network) = (own.copied().unwrap_or(0), network.copied().unwrap_or_default());
        let networks = self.networks.len() as u64 + u64::from(network.callers == 0);
        (network.work, network.callers) = (network.work + mean, network.callers + u64::from(own == 0));
        wait(own + mean, network, networks, self.work + mean) as f64 / (self.work + mean) as f64
    }

    /// Adds an item, whose work must be at least one.
    pub fn push(&mut self, caller: Caller, work: u64, item: T) -> Place {
        self.push_part(caller, work, 0, item)
    }

    /// Adds an item that its caller has no use for until `rest` more of its work is done. It waits for the turn of the last
    /// of that, so that the parts are served together, and a caller that leaves wastes none.
    pub fn push_part(&mut self, caller: Caller, work: u64, rest: u64, item: T) -> Place {
        let (own, network) =
            (self.callers.entry(caller).or_default(), self.networks.entry(caller.network).or_default());
        network.callers += u64::from(*own == 0);
        (*own, network.work, self.work) = (*own + work, network.work + work, self.work + work);
        self.arrivals += 1;
        let network = Network { work: network.work + rest, ..*network };
        let turn = self.turn + wait(*own + rest, network, self.networks.len() as u64, self.work);
        let place = Place { turn, arrival: self.arrivals };
        self.items.insert(place, (caller, work, item));
        place
    }

    /// Takes the item whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let (place, (caller, work, item)) = self.items.pop_first()?;
        self.turn = place.turn;
        self.forget(caller, work);
        Some(item)
    }

    /// The item whose turn it is.
    pub fn first(&self) -> Option<&T> {
        self.items.first_key_value().map(|(_, (.., item))| item)
    }

    /// The item whose turn is last.
    pub fn last(&self) -> Option<&T> {
        self.items.last_key_value().map(|(_, (.., item))| item)
    }

    /// Takes the item whose turn is last.
    pub fn pop_last(&mut self) -> Option<T> {
        self.remove(*self.items.last_key_value()?.0)
    }

    /// Takes an item out of its turn.
    pub fn remove(&mut self, place: Place) -> Option<T> {
        let (caller, work, item) = self.items.remove(&place)?;
        self.forget(caller, work);
        Some(item)
    }

    fn forget(&mut self, caller: Caller, work: u64) {
        let (Entry::Occupied(mut own), Entry::Occupied(mut network)) =
            (self.callers.entry(caller), self.networks.entry(caller.network))
        else {
            unreachable!("every item is counted for its caller and its network");
        };
        self.work -= work;
        *own.get_mut() -= work;
        network.get_mut().work -= work;
        if *own.get() == 0 {
            own.remove();
            network.get_mut().callers -= 1;
        }
        if network.get().callers == 0 {
            network.remove();
        }
    }
}

/// The work that round-robin serves at most before it has served all of one caller's.
fn wait(own: u64, network: Network, networks: u64, total: u64) -> u64 {
    ((own * network.callers).min(network.work) * networks).min(total)
}

/// Something that a client holds, and that can be taken from it.
pub struct Holding<T> {
    /// The client's network.
    pub network: u64,
    /// How much of the scarce thing it takes.
    pub amount: u64,
    /// Within a network, and among networks that hold as much, the heaviest goes first.
    pub weight: u64,
    /// Names it.
    pub item: T,
}

/// Chooses holdings that add up to `amount`, each from the network that then holds most, counted in whole `unit`s.
pub fn take_from_largest<T>(holdings: impl Iterator<Item = Holding<T>>, amount: u64, unit: u64) -> Vec<T> {
    // A holding's level is what its network still holds when its turn comes.
    let mut levels: Vec<_> = holdings.map(|holding| (0, holding)).collect();
    levels.sort_unstable_by_key(|(_, holding)| (holding.network, holding.weight));
    for network in levels.chunk_by_mut(|(_, one), (_, other)| one.network == other.network) {
        let mut held = 0;
        for (level, holding) in network {
            held += holding.amount;
            *level = held / unit.max(1);
        }
    }
    levels.sort_unstable_by_key(|(level, holding)| (*level, holding.weight));
    let (mut taken, mut chosen) = (0, Vec::new());
    while taken < amount
        && let Some((_, holding)) = levels.pop()
    {
        taken += holding.amount;
        chosen.push(holding.item);
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    fn caller(network: u64, connection: u64) -> Caller {
        Caller { network, connection }
    }

    #[test]
    fn batches_are_served_one_after_another_and_ahead_of_a_flood() {
        let mut queue = FairQueue::default();
        (0..1000).for_each(|_| _ = queue.push(caller(0, 0), 2, 0));
        for n in [1, 2] {
            (0..10).rev().for_each(|following| _ = queue.push_part(caller(n, n), 2, 2 * following, n));
        }
        let served: Vec<_> = std::iter::from_fn(|| queue.pop()).take(60).filter(|n| *n > 0).collect();
        assert_eq!(served, [[1; 10], [2; 10]].concat());
    }

    #[test]
    fn a_flood_delays_neither_another_network_nor_another_connection() {
        let mut queue = FairQueue::default();
        (0..10_000).for_each(|n| _ = queue.push(caller(1, n % 10), 2, "flood"));
        (0..5000).for_each(|_| _ = queue.pop());
        assert!(queue.share_ahead_of(caller(1, 0), 2) > 0.99 && queue.share_ahead_of(caller(1, 10), 2) < 0.01);
        queue.push(caller(1, 10), 2, "neighbour");
        queue.push(caller(2, 11), 2, "stranger");
        let order: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
        let position = |name| order.iter().position(|item| *item == name).unwrap();
        assert!(position("stranger") <= 2 && position("neighbour") <= 12);
        assert!(queue.callers.is_empty() && queue.networks.is_empty() && queue.work == 0);
    }

    #[test]
    fn a_crowd_with_one_item_each_is_served_in_order_and_waits_for_everything() {
        let mut queue = FairQueue::default();
        (0..1000).for_each(|n| _ = queue.push(caller(n, n), 2, n));
        assert_eq!(queue.share_ahead_of(caller(1000, 1000), 2), 1.0);
        assert!(std::iter::from_fn(|| queue.pop()).eq(0..1000));
    }

    #[test]
    fn newcomers_that_never_stop_do_not_starve_a_backlog() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| _ = queue.push(caller(0, 0), 1, true));
        let served = (1..=300).filter(|&n| {
            queue.push(caller(n, n), 1, false);
            queue.pop().unwrap()
        });
        assert_eq!(served.count(), 100);
    }

    #[test]
    fn the_largest_holder_pays_until_another_is_as_large() {
        let holding = |(network, amount)| Holding { network, amount, weight: amount, item: amount };
        let holdings = || [(1, 50), (1, 30), (1, 5), (1, 40), (2, 60)].map(holding).into_iter();
        assert_eq!(take_from_largest(holdings(), 1, 1), [50]);
        assert_eq!(take_from_largest(holdings(), 160, 1), [50, 40, 60, 30]);
        assert_eq!(take_from_largest(holdings(), 1, 1000), [60]);
    }
}
