//! The leader's changes to who votes.
//!
//! Every listed sequencer is sent the log, and one that has no vote is a *spare*. The leader keeps moving the votes
//! towards what the working sequencers allow:
//!
//! | Working sequencers | Voters | The bank then survives |
//! |---|---|---|
//! | In three zones | One in each | Any zone |
//! | Two in each of two zones | Those four, and the silent zone's voter | Any one of the four, or any zone once the silent one is back |
//! | The same, after a long silence | Those four | Any one of them, or a restart of a whole zone on any disks |
//! | Otherwise, in two zones | One in each, and the silent zone's voter | Any spare, or any zone once the silent one is back |
//! | The same, after a long silence | One in each of two zones | A restart of either on any disk, since every commit is on both |
//!
//! A zone that has lost its vote cannot stand in for another until it has been given it back. So a zone loses its last
//! vote only after a long silence, with spares or without. A zone with a sequencer that works need not wait
//! for its silent one: while that keeps its vote, every commit needs all three that work, where two would do.
//!
//! Every change goes through a joint membership, and a spare gets a vote only once it has rejoined and caught up.

use crate::group::{Group, membership};
use crate::{Config, Context};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tallow_protocol::message::peer::Membership;
use tallow_protocol::message::sequencer_admin::Outcome;
use tallow_protocol::{NodeId, Position, Role, View};

/// How many entries a spare may be behind when it gets a vote.
const SPARE_LAG_MAX: Position = 1024;

/// Takes the next step in relieving `old` of its part, which `new` takes over. The caller has checked [`Group::may_append`].
pub(crate) fn replace(old: NodeId, new: NodeId, view: &View, group: &mut Group) -> Outcome {
    let current = group.state().membership.clone();
    if !current.outgoing.is_empty() || !group.may_change_membership() || !group.is_membership_synced() {
        return Outcome::Pending("a change of voters is being committed".into());
    }
    let zone = |node| view.member(node).filter(|member| member.role == Role::Sequencer).map(|member| &member.zone);
    let Some(new_zone) = zone(new) else { return Outcome::Refused(format!("node {new} is not listed as a sequencer")) };
    if zone(old).is_some_and(|old_zone| old_zone != new_zone) {
        return Outcome::Refused(format!("node {new} is in zone {new_zone:?}, and node {old} is not"));
    }
    match (current.voters.contains(&old), current.voters.contains(&new)) {
        (false, true) => return Outcome::Done,
        (true, true) => {
            return Outcome::Pending(format!("nodes {old} and {new} both vote until the third zone is back"));
        }
        (false, false) if !membership::has_voter_in(new_zone, &current, view) => {
            return Outcome::Pending(format!("node {new} gets the vacant vote as soon as it runs and has caught up"));
        }
        (false, false) if has_caught_up(new, group) => return Outcome::Done,
        _ => {}
    }
    // This comes first, because the new node refuses the old one if it has seen that revoked in history that was lost.
    if old == group.id() {
        group.hand_over();
        return Outcome::Pending(format!("node {old} is handing over leadership"));
    }
    if !has_caught_up(new, group) {
        let (matched, committed) = (group.matched(new).unwrap_or(0), group.state().position());
        return Outcome::Pending(format!("node {new} has {matched} of {committed} entries"));
    }
    let voters = current.voters.iter().map(|&voter| if voter == old { new } else { voter }).collect();
    group.change_membership(&Membership::joint(voters, current.voters));
    Outcome::Pending(format!("node {new} is taking over the vote"))
}

/// Takes the next step that needs no order, if there is one. `view` is as of the end of the log.
pub(crate) fn settle(config: &Config, view: &View, group: &mut Group, cx: &Context) {
    if !group.may_change_membership() {
        return;
    }
    let current = &group.state().membership;
    if !current.outgoing.is_empty() {
        return group.change_membership(&Membership::of(current.voters.clone()));
    }
    if let Some(voters) = better_voters(config, view, group, cx).filter(|_| group.is_membership_synced()) {
        tracing::warn!(from = ?current.voters, to = ?voters, "moving the votes to the sequencers that work");
        group.change_membership(&Membership::joint(voters, current.voters.clone()));
    }
}

/// The voters that the table above calls for, if they are not the present ones and the change is due.
fn better_voters(config: &Config, view: &View, group: &Group, cx: &Context) -> Option<Vec<NodeId>> {
    let current = &group.state().membership.voters;
    let patience = config.replace_after.min(config.demote_after);
    let (silent, mut working): (Vec<_>, Vec<_>) =
        current.iter().partition(|&&voter| group.is_silent_for(voter, patience, cx.now));
    if silent.is_empty() && current.len() == membership::ZONES {
        return None;
    }
    let listed = view.members_with(Role::Sequencer).map(|member| member.id);
    working.extend(listed.filter(|node| !current.contains(node) && has_caught_up(*node, group)));
    // Voters keep their votes: the leader first, and then the older, on which a bank without spares would depend too.
    // Of two spares, the newer may be replacing the older.
    working.sort_by_key(|&node| Reverse((node == group.id(), current.contains(&node).then_some(Reverse(node)), node)));

    let mut awaited = silent;
    awaited.retain(|&voter| !group.is_silent_for(voter, config.demote_after, cx.now));

    let placed = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().filter_map(|&it| Some((&*view.member(it)?.zone, it))));
    let voters = choose(&placed(&working), &placed(&awaited))?;
    let is_change = voters.len() != current.len() || voters.iter().any(|voter| !current.contains(voter));
    // A joint membership that needs an absent node could be neither finished nor undone.
    let is_fit = |voter: &NodeId| *voter == group.id() || awaited.contains(voter) || has_caught_up(*voter, group);
    (is_change && voters.iter().all(is_fit)).then_some(voters)
}

/// Chooses voters among sequencers, which come with their zones. The `working` ones come with the most preferred first.
/// The `awaited` ones are voters that have not been silent for long.
fn choose(working: &[(&str, NodeId)], awaited: &[(&str, NodeId)]) -> Option<Vec<NodeId>> {
    let mut by_zone: BTreeMap<_, Vec<_>> = BTreeMap::new();
    working.iter().for_each(|&(zone, node)| by_zone.entry(zone).or_default().push(node));
    let each = match by_zone.len() {
        2 if by_zone.values().all(|nodes| nodes.len() >= 2) => 2,
        2 | membership::ZONES => 1,
        _ => return None,
    };
    let of_silent_zone = awaited.iter().find(|(zone, _)| !by_zone.contains_key(zone)).map(|&(_, node)| node);
    let chosen = by_zone.into_values().flat_map(|nodes| nodes.into_iter().take(each));
    let mut voters = Vec::from_iter(chosen.chain(of_silent_zone));
    voters.sort_unstable();
    Some(voters)
}

/// A sequencer acknowledges entries only after it has rejoined, and the leader forgets them whenever it starts again.
fn has_caught_up(node: NodeId, group: &Group) -> bool {
    let needed = group.state().membership_since.max(group.state().position().saturating_sub(SPARE_LAG_MAX));
    group.matched(node).is_some_and(|matched| matched >= needed) && group.is_in_contact(node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_zone_ever_holds_a_majority_and_two_whole_zones_always_spare_a_machine() {
        let zone = |node: NodeId| ["a", "b", "c"][node.0 as usize % 3];
        let nodes = |set: u32| Vec::from_iter((0..9).filter(|node| set >> node & 1 == 1).map(NodeId));
        let placed = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(|&node| (zone(node), node)));
        let sets = (0..1 << 9).flat_map(|working| (0..1 << 9).map(move |awaited| (working, awaited)));
        for (working, awaited) in sets.filter(|(working, awaited)| working & awaited == 0) {
            let (working, awaited) = (nodes(working), nodes(awaited));
            let count = |nodes: &[NodeId]| ["a", "b", "c"].map(|of| nodes.iter().filter(|it| zone(**it) == of).count());
            let zones_with = |least| count(&working).into_iter().filter(|&count| count >= least).count();
            let Some(voters) = choose(&placed(&working), &placed(&awaited)) else {
                assert!(zones_with(1) < 2);
                continue;
            };
            assert!(count(&voters).into_iter().all(|count| 2 * count <= voters.len()), "{voters:?}");
            let keeps_vote = |node: &NodeId| voters.iter().any(|voter| zone(*voter) == zone(*node));
            assert!(awaited.iter().all(keeps_vote), "{voters:?} leave out a zone of {awaited:?}");
            let to_spare = voters.iter().filter(|voter| working.contains(voter)).count() - (voters.len() / 2 + 1);
            assert_eq!(to_spare > 0, zones_with(1) == 3 || zones_with(2) == 2, "{voters:?} of {working:?}");
            assert!(to_spare > 0 || voters.len() <= 3, "{voters:?} need three machines where two would do");
        }
    }
}
