//! How many more failures the bank can take, what it is healing, and which spares are running out.

use super::clearing::could_lead;
use super::{Health, Look, Margin, RoleMargin};
use std::collections::BTreeMap;
use tallow_protocol::message::healing::{Healing, Outlook};
use tallow_protocol::{Member, NodeId, Range, Role, Slots, View, Zone};

impl Look<'_> {
    /// Absent without a leader, since then no payment clears and nothing heals.
    pub(super) fn margin(&self) -> Option<Margin> {
        let (_, leader) = self.bank.elected()?;
        let voters = Vec::from_iter(leader.replicas.iter().filter(|it| it.voter).map(|it| it.node));
        let mut roles = vec![self.sequencer_margin(&voters), self.store_margin(&leader.healing)];
        roles.push(self.front_margin(Role::Signer));
        roles.extend((!self.gateways.is_empty()).then(|| self.front_margin(Role::Gateway)));
        let least = |count: fn(&RoleMargin) -> u32| roles.iter().map(count).min().unwrap_or(0);
        Some(Margin { at_once: least(|it| it.at_once), in_turn: least(|it| it.in_turn), roles })
    }

    fn sequencer_margin(&self, voters: &[NodeId]) -> RoleMargin {
        let working = self.view.members_with(Role::Sequencer).filter(|it| voters.contains(&it.id) && self.is_up(it));
        let working = Vec::from_iter(working.map(|member| member.id));
        let up = self.count_by_zone(Role::Sequencer, |member| self.is_up(member));
        // Voters that do not hear each other are worth only as many as would survive the same failures.
        let worth =
            voters.len() / 2 + 1 + voter_failures(&working, voters.len(), &|node, peer| self.is_deaf(node, peer));
        sequencer_failures(voters.len(), working.len().min(worth), up)
    }

    /// Payments go on while each range has one replica.
    fn store_margin(&self, healing: &Healing) -> RoleMargin {
        let ranges = &self.view.placement.ranges;
        let serving = |range: &Range| {
            let replicas = range.replicas.iter().filter_map(|&store| self.view.member(store));
            Vec::from_iter(replicas.filter(|store| self.serves(store.id, range)).map(|store| &store.zone))
        };
        let serving = Vec::from_iter(ranges.iter().map(serving));
        let (at_once, in_turn) = store_failures(&serving, &healing.reserves);
        RoleMargin { role: Role::Store.name(), at_once, in_turn, spares: healing.reserves.clone() }
    }

    /// Any one signer or gateway will do. A stopped spare does not count, since the bank cannot start it.
    fn front_margin(&self, role: Role) -> RoleMargin {
        let count = self.view.members_with(role).filter(|member| self.is_up(member)).count().saturating_sub(1) as u32;
        let spares = self.count_by_zone(role, |member| self.node(member).health == Health::Stopped);
        RoleMargin { role: role.name(), at_once: count, in_turn: count, spares }
    }

    fn count_by_zone(&self, role: Role, counts: impl Fn(&Member) -> bool) -> BTreeMap<String, u32> {
        let mut zones = BTreeMap::new();
        for member in self.view.members_with(role) {
            *zones.entry(member.zone.clone()).or_default() += u32::from(counts(member));
        }
        zones
    }

    /// Names each zone that has fewer spares than its plan gives it, once it is down to one or none.
    pub(super) fn warnings(&self, margin: &Margin) -> Vec<String> {
        let mut warnings = Vec::new();
        for (role, RoleMargin { spares, at_once, .. }) in [Role::Sequencer, Role::Store].into_iter().zip(&margin.roles)
        {
            let (name, listed) = (role.name(), self.count_by_zone(role, |_| true));
            let is_short = |(zone, left): &(&String, &u32)| listed.get(*zone).is_some_and(|all| **left + 1 < *all);
            for (zone, left) in spares.iter().filter(is_short) {
                let room = if role == Role::Store { " with room" } else { "" };
                let is_stuck = role == Role::Sequencer && *at_once == 0;
                warnings.extend(match left {
                    0 if is_stuck => Some(format!("zone {zone} cannot heal the loss of another {name}")),
                    0 => Some(format!("zone {zone} has no spare {name}{room} left, so it cannot heal another loss")),
                    1 => Some(format!("zone {zone} is down to its last spare {name}{room}")),
                    _ => None,
                });
            }
        }
        let last = margin.roles.iter().filter(|it| it.at_once == 0);
        warnings.extend(last.map(|it| format!("the failure of one more {} could stop payments", it.role)));
        warnings
    }

    /// What the leader does about each store that is down, and how far each copy has got.
    pub(super) fn healing(&self) -> Vec<String> {
        let absent = self.bank.elected().map(|(_, leader)| &leader.healing.absent[..]).unwrap_or_default();
        let describe = |&(store, outlook): &(NodeId, Outlook)| {
            let fate = match outlook {
                Outlook::MovesIn(seconds) => format!("other stores take its ranges in {seconds} s, unless it is back"),
                Outlook::Moving => match silent_heir(self.view, store, absent) {
                    Some(heir) => format!("its move to {} is stalled, since that is silent too", self.bank.name(heir)),
                    None => "other stores are taking its ranges".into(),
                },
                Outlook::NoHeir => "it is waited for, since no other store of its zone is up".into(),
                Outlook::NoRoom => "it is waited for, since the other stores of its zone lack room".into(),
                Outlook::NoWitness => "it is waited for, since the leader hears no other store of its ranges".into(),
                Outlook::Off => "it is waited for, since `heal_after` is \"never\"".into(),
            };
            format!("{} is silent: {fate}", self.bank.name(store))
        };
        let copying = self.view.members_with(Role::Store).filter_map(|store| {
            let (followed, held) = (self.view.placement.followed_by(store.id), &self.bank.store(store.id)?.complete);
            let percent = 100.0 * f64::from(followed.without(held).count()) / f64::from(Slots::ALL.count());
            (percent > 0.0).then(|| format!("{} has {percent:.1}% of the keys still to copy", store.name))
        });
        absent.iter().map(describe).chain(copying).collect()
    }
}

/// How many of the working voters may fail at once, at the worst choice. No bank has so many that trying each is slow.
fn voter_failures(working: &[NodeId], voters: usize, is_deaf: &impl Fn(NodeId, NodeId) -> bool) -> usize {
    let after_loss_of = |lost: &NodeId| {
        let left = Vec::from_iter(working.iter().copied().filter(|voter| voter != lost));
        if could_lead(&left, voters, is_deaf) { 1 + voter_failures(&left, voters, is_deaf) } else { 0 }
    };
    working.iter().map(after_loss_of).min().unwrap_or(0)
}

/// How many sequencers may fail, given how many vote, how many of those work, and how many are up in each zone.
///
/// A spare takes the vote of one that dies, so the log goes on for as long as two zones have a sequencer. But only a majority
/// of the voters can move a vote, so no spare counts while the loss of a voter would leave none.
fn sequencer_failures(voters: usize, working: usize, up: BTreeMap<String, u32>) -> RoleMargin {
    let at_once = working.saturating_sub(voters / 2 + 1) as u32;
    let all_but_one = |count: u32| if at_once == 0 { 0 } else { count.saturating_sub(1) };
    let outside_fullest = up.values().sum::<u32>() - up.values().max().unwrap_or(&0);
    RoleMargin {
        role: Role::Sequencer.name(),
        at_once,
        in_turn: all_but_one(outside_fullest),
        spares: up.into_iter().map(|(zone, count)| (zone, all_but_one(count))).collect(),
    }
}

/// How many stores may fail at once, and in turn, given the zones that serve each range.
///
/// A zone's spares count once it has a whole copy to defend. Those of the last zone left have nothing to copy from, and the
/// worst order leaves the zone with the most for last.
fn store_failures(serving: &[Vec<&String>], reserves: &BTreeMap<String, u32>) -> (u32, u32) {
    let at_once = serving.iter().map(Vec::len).min().unwrap_or(0).saturating_sub(1) as u32;
    let whole = reserves.iter().filter(|(zone, _)| serving.iter().all(|zones| zones.contains(zone)));
    let spares = whole.map(|(_, reserve)| *reserve);
    let usable = spares.clone().sum::<u32>() - spares.max().unwrap_or(0);
    (at_once, at_once + usable)
}

/// A store that is to take over a range of `giver`, and is absent itself.
fn silent_heir(view: &View, giver: NodeId, absent: &[(NodeId, Outlook)]) -> Option<NodeId> {
    let zone = Zone::new(view, &view.member(giver)?.zone);
    let given = view.placement.ranges.iter().filter(|range| range.replicas.contains(&giver));
    given.filter_map(|range| zone.incoming(range)).find(|heir| absent.iter().any(|(store, _)| store == heir))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most failures that every order survives, in zones that each have a holder and so many spares.
    fn survived(zones: &[u32]) -> u32 {
        let after_loss_in = |zone: usize| {
            let mut left = zones.to_vec();
            match left[zone].checked_sub(1) {
                Some(spares) => left[zone] = spares,
                None => _ = left.remove(zone),
            }
            1 + survived(&left)
        };
        if zones.len() == 1 { 0 } else { (0..zones.len()).map(after_loss_in).min().unwrap() }
    }

    /// mender-1
    #[test]
    fn a_spare_sequencer_counts_only_while_the_voters_could_lose_one_and_still_promote_it() {
        let count = |voters, working, up: [u32; 3]| {
            let margin =
                sequencer_failures(voters, working, ["a", "b", "c"].map(String::from).into_iter().zip(up).collect());
            (margin.at_once, margin.in_turn, Vec::from_iter(margin.spares.into_values()))
        };
        assert_eq!(count(3, 3, [2, 2, 2]), (1, 3, vec![1, 1, 1]));
        assert_eq!(count(5, 4, [2, 2, 0]), (1, 1, vec![1, 1, 0]));
        for (voters, working) in [(5, 3), (4, 3), (3, 2), (2, 2)] {
            assert_eq!(count(voters, working, [2, 1, 0]), (0, 0, vec![0, 0, 0]), "{working} of {voters}");
        }
    }

    /// Followers that cannot elect each other are no reserve against the leader's death (helm-6).
    #[test]
    fn the_margin_counts_only_voters_that_hear_each_other() {
        let failures = |count: u32, deaf: &[(u32, u32)]| {
            let voters = Vec::from_iter((1..=count).map(NodeId));
            voter_failures(&voters, voters.len(), &|node, peer| deaf.contains(&(node.0, peer.0)))
        };
        assert_eq!([failures(3, &[]), failures(3, &[(2, 3)])], [1, 0]);
        assert_eq!([failures(5, &[]), failures(5, &[(2, 3)]), failures(5, &[(2, 3), (4, 5), (2, 4)])], [2, 2, 1]);
    }

    /// graft-2
    #[test]
    fn the_count_of_store_failures_is_that_of_the_worst_order() {
        let names = ["a", "b", "c"].map(String::from);
        for spares in (0..27).map(|n| [n % 3, n / 3 % 3, n / 9]) {
            let reserves = names.iter().cloned().zip(spares).collect();
            for up in 1..=3 {
                let counts = store_failures(&[names[..up].iter().collect()], &reserves);
                assert_eq!(counts, (up as u32 - 1, survived(&spares[..up])), "{spares:?}, with {up} zones serving");
            }
        }
    }
}
