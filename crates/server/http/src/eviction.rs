//! Who loses a connection or a stream when a thread's memory is full. Nothing here does IO.
//!
//! No client has a limit of its own, since any limit that is low enough to matter breaks a proxy or a large merchant.
//! Nothing is refused while there is room, and when there is none the least useful holdings go first.

use tallow_gateway::{Holding, take_from_largest};
use tallow_protocol::Map;

/// What a connection or stream is doing with its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Use {
    /// It has had no request in progress for a while.
    Idle,
    /// The same, but it has paid more than once.
    Regular,
    /// It is in the middle of a request or a reply, and has stalled or has no credit.
    Slow,
    /// It waits for the bank, and has no credit.
    Unpaid,
    Subscriber,
    /// It has credit and is busy, but only its client decides for how long: it is between requests or sending one more, or
    /// holds far more than its requests need.
    Kept,
    /// It is a trusted proxy's connection, and carries the streams of its clients, which would all end with it.
    Carrier,
    /// It has credit, and is new or waits for the bank.
    Active,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Networks {
    All,
    /// Those that hold over a sixteenth of the memory, besides what is idle or active.
    Large,
    /// Those whose regulars hold as much.
    Hoarding,
}

/// The memory at which a thread takes no newcomers and makes room. The rest lets what it has begun finish.
pub(crate) fn full_at(bytes_max: usize) -> usize {
    bytes_max - bytes_max / 16
}

/// A little less than a thread holds once it has made room.
pub(crate) fn nearly_full_at(bytes_max: usize) -> usize {
    bytes_max - bytes_max / 8
}

/// Chooses what to end, out of all that a thread holds. The amounts are bytes.
pub(crate) fn choose<T>(mut holdings: Vec<(Use, Holding<T>)>, bytes_max: usize) -> Vec<T> {
    let (full, max) = (full_at(bytes_max) as u64, bytes_max as u64);
    // Choosing sorts the holdings, so it frees enough not to be needed again at once.
    let (goal, mut chosen) = (full - max / 32, Vec::new());
    // Each step names the uses that it takes from, if together they hold more than so much, and of which networks.
    let steps: [(&[Use], u64, Networks); 11] = [
        // No honest crowd leaves this much unfinished, and a flood that does must not close every idle connection.
        (&[Use::Slow], max / 4, Networks::All),
        // A merchant that lost its connection to a crowd's dead ones would have to get back in through that crowd. But
        // payments are cheap, so they buy a network only so much.
        (&[Use::Idle, Use::Regular], 0, Networks::Hoarding),
        (&[Use::Idle], 0, Networks::All),
        (&[Use::Regular], 0, Networks::All),
        // A network that fills the thread must neither cost the others a request, nor keep them out.
        (&[Use::Slow, Use::Unpaid], 0, Networks::Large),
        (&[Use::Subscriber], max / 2, Networks::Large),
        (&[Use::Kept], 0, Networks::Large),
        (&[Use::Slow, Use::Unpaid], 0, Networks::All),
        // Whatever a proxy has left unread must not keep newcomers out either.
        (&[Use::Carrier], max / 4, Networks::All),
        // Subscribers must not keep payers out, nor all be lost to the payers that an outage piles up.
        (&[Use::Subscriber], max / 2, Networks::All),
        // Up to the limit, newcomers wait instead.
        (&[Use::Subscriber, Use::Kept, Use::Carrier, Use::Active], max, Networks::All),
    ];
    let mut held: u64 = holdings.iter().map(|(_, holding)| holding.amount).sum();
    let [large, hoarding] = [&[Use::Slow, Use::Unpaid, Use::Subscriber, Use::Kept][..], &[Use::Regular]].map(|uses| {
        let mut by_network = Map::<u64, u64>::default();
        for (_, holding) in holdings.iter().filter(|(it, _)| uses.contains(it)) {
            *by_network.entry(holding.network).or_default() += holding.amount;
        }
        by_network.retain(|_, amount| *amount > max / 16);
        by_network
    });
    for (uses, allowed, networks) in steps {
        let is_named = |(it, holding): &(Use, Holding<T>)| {
            uses.contains(it)
                && match networks {
                    Networks::All => true,
                    Networks::Large => large.contains_key(&holding.network),
                    Networks::Hoarding => hoarding.contains_key(&holding.network),
                }
        };
        let named: u64 = holdings.iter().filter(|it| is_named(it)).map(|(_, holding)| holding.amount).sum();
        if held < full || named <= allowed {
            continue;
        }
        let named = holdings.iter().enumerate().filter(|(_, it)| is_named(it));
        let named = named.map(|(index, (_, it))| Holding {
            network: it.network,
            amount: it.amount,
            weight: it.weight,
            item: index,
        });
        // Networks that hold little count as equal, so that among phones it is the longest idle that goes.
        let mut taken = take_from_largest(named, held - goal, max / 256);
        taken.sort_unstable();
        for index in taken.into_iter().rev() {
            let (_, holding) = holdings.swap_remove(index);
            held -= holding.amount;
            chosen.push(holding.item);
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    const MAX: usize = 640_000;

    /// Groups of like holdings: their name, use, number and size, and whether they share a network. Earlier ones are older.
    fn losses(groups: &[(&'static str, Use, u64, u64, bool)]) -> BTreeMap<&'static str, u64> {
        let mut holdings = Vec::new();
        for (group, &(item, it, count, amount, is_one_network)) in (0..).zip(groups) {
            for n in 0..count {
                let (network, age) =
                    (group << 32 | if is_one_network { 0 } else { n }, 100_000 - holdings.len() as u64);
                holdings.push((it, Holding { network, amount, weight: amount * age, item }));
            }
        }
        let mut losses = BTreeMap::new();
        choose(holdings, MAX).into_iter().for_each(|name| *losses.entry(name).or_default() += 1);
        losses
    }

    fn losers(groups: &[(&'static str, Use, u64, u64, bool)]) -> Vec<&'static str> {
        losses(groups).into_keys().collect()
    }

    #[test]
    fn no_request_and_no_subscriber_goes_while_an_idle_connection_could() {
        for is_one_network in [false, true] {
            let groups = [
                ("subscribers", Use::Subscriber, 20_000, 20, is_one_network),
                ("a slow upload", Use::Slow, 1, 4000, is_one_network),
                ("pollers", Use::Unpaid, 1000, 30, is_one_network),
                ("payers", Use::Active, 4000, 30, is_one_network),
                ("idle", Use::Idle, 2000, 30, is_one_network),
            ];
            assert_eq!(losers(&groups), ["idle"]);
        }
    }

    #[test]
    fn a_flood_pays_before_idle_merchants_do() {
        for (flood, is_one_network) in [(Use::Idle, true), (Use::Slow, true), (Use::Slow, false)] {
            let groups = [("merchants", Use::Idle, 10_000, 30, false), ("flood", flood, 11_000, 30, is_one_network)];
            assert_eq!(losers(&groups), ["flood"]);
        }
    }

    /// load-5. The merchants have been idle for longer, and one that keeps a pool holds far more than any phone.
    #[test]
    fn a_crowds_idle_connections_go_before_a_regulars() {
        let groups = [
            ("merchants", Use::Regular, 5000, 30, false),
            ("a pool", Use::Regular, 1000, 30, true),
            ("phones", Use::Idle, 15_000, 30, false),
        ];
        assert_eq!(losers(&groups), ["phones"]);
    }

    #[test]
    fn regulars_go_before_any_request_and_a_hoard_of_them_before_any_idle_connection() {
        let groups = [("payers", Use::Unpaid, 1000, 30, false), ("merchants", Use::Regular, 20_000, 30, false)];
        assert_eq!(losers(&groups), ["merchants"]);
        let groups = [("phones", Use::Idle, 10_000, 30, false), ("hoard", Use::Regular, 11_000, 30, true)];
        assert_eq!(losers(&groups), ["hoard"]);
    }

    /// api-11.
    #[test]
    fn a_network_that_fills_the_thread_makes_room_whatever_it_does_and_costs_the_others_no_request() {
        for flood in [Use::Slow, Use::Unpaid, Use::Subscriber, Use::Kept] {
            let groups = [
                ("large swaps", Use::Unpaid, 10, 1000, false),
                ("merchants", Use::Kept, 1000, 30, false),
                ("flood", flood, 19_000, 30, true),
            ];
            assert_eq!(losers(&groups), ["flood"], "{flood:?}");
        }
    }

    #[test]
    fn a_crowd_behind_one_address_keeps_its_payments_through_an_outage() {
        let holding = |(it, n)| (it, Holding { network: 0, amount: 30, weight: n, item: () });
        let crowd = (0..20_500).map(|n| holding((if n < 1000 { Use::Kept } else { Use::Active }, n)));
        assert!(choose(crowd.collect(), MAX).is_empty());
        assert!(losers(&[("merchants", Use::Kept, 20_500, 30, false)]).is_empty());
    }

    #[test]
    fn newcomers_wait_for_payers_and_for_subscribers_that_hold_under_half() {
        let beside_payers = |subscribers, payers| {
            losers(&[
                ("subscribers", Use::Subscriber, subscribers, 20, false),
                ("payers", Use::Active, payers, 20, false),
            ])
        };
        assert!(beside_payers(15_000, 16_000).is_empty());
        assert_eq!(beside_payers(30_000, 1000), ["subscribers"]);
        assert_eq!(losses(&[("payers", Use::Active, 650, 1000, false)])["payers"], 70);
    }
}
