//! Who holds the log, and how one voter is replaced by another.
//!
//! The new node first catches up as a learner. Then one joint configuration swaps it for the old one, in the same
//! zone. Adding first would give that zone half of the votes, and removing first would leave no voter to spare.

use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};
use std::collections::BTreeSet;
use tallow_protocol::message::peer::Membership;
use tallow_protocol::{Member, NodeId, Role, View};

/// How many voters a bank has while none is demoted.
pub(crate) const VOTERS: usize = 3;

/// Everyone whose vote counts.
pub(crate) fn voters(membership: &Membership) -> BTreeSet<NodeId> {
    membership.voters.iter().chain(&membership.outgoing).copied().collect()
}

pub(crate) fn is_voter(membership: &Membership, node: NodeId) -> bool {
    membership.voters.contains(&node) || membership.outgoing.contains(&node)
}

/// Everyone who is sent the log.
pub(crate) fn replicas(membership: &Membership) -> BTreeSet<NodeId> {
    voters(membership).into_iter().chain(membership.learner).collect()
}

/// The sequencers of the zone whose voter has been demoted, if there is one.
pub(crate) fn vacant_zone_members<'a>(membership: &'a Membership, view: &'a View) -> impl Iterator<Item = &'a Member> {
    let has_voter =
        |zone: &str| membership.voters.iter().any(|&voter| view.member(voter).is_some_and(|it| it.zone == zone));
    let is_short = membership.voters.len() < VOTERS;
    view.members_with(Role::Sequencer).filter(move |member| is_short && !has_voter(&member.zone))
}

/// Whether it has voters, and names no node twice in one part. The library panics on any other.
pub(crate) fn is_well_formed(membership: &Membership) -> bool {
    let is_distinct = |nodes: &[NodeId]| nodes.iter().collect::<BTreeSet<_>>().len() == nodes.len();
    !membership.voters.is_empty()
        && is_distinct(&membership.voters)
        && is_distinct(&membership.outgoing)
        && membership.learner.is_none_or(|learner| !voters(membership).contains(&learner))
        && !replicas(membership).contains(&NodeId(0))
}

/// The highest value that a quorum has reached.
pub(crate) fn quorum_value<T: Ord>(membership: &Membership, value: impl Fn(NodeId) -> T) -> T {
    let lists = [&membership.voters, &membership.outgoing].into_iter().filter(|voters| !voters.is_empty());
    let majority_value = |voters: &Vec<NodeId>| {
        let mut values: Vec<T> = voters.iter().map(|&voter| value(voter)).collect();
        values.sort_unstable();
        values.swap_remove((values.len() - 1) / 2)
    };
    lists.map(majority_value).min().expect("there is always a voter")
}

/// Checks that the voters are three sequencers in three zones. The rules for rejoining are made for three.
pub(crate) fn check_zones(voters: &[NodeId], view: &View) -> Result<(), String> {
    let mut zones = BTreeSet::new();
    for &voter in voters {
        let member = view.member(voter).filter(|member| member.role == Role::Sequencer);
        let zone = &member.ok_or_else(|| format!("node {voter} is not listed as a sequencer"))?.zone;
        if !zones.insert(zone) {
            return Err(format!("zone {zone:?} would have two voters, so it could commit a spend by itself"));
        }
    }
    if voters.len() == VOTERS { Ok(()) } else { Err(format!("a bank has three voters, not {}", voters.len())) }
}

pub(super) fn conf_state(membership: &Membership) -> ConfState {
    let ids = |nodes: &[NodeId]| nodes.iter().map(|node| node.0.into()).collect();
    ConfState {
        voters: ids(&membership.voters),
        voters_outgoing: ids(&membership.outgoing),
        learners: ids(membership.learner.as_slice()),
        ..ConfState::default()
    }
}

/// The change that takes the library from its configuration to the next membership, if they differ.
pub(super) fn change(from: &ConfState, to: &Membership) -> Option<ConfChangeV2> {
    if !from.voters_outgoing.is_empty() {
        // To the library, the empty change means leaving the joint configuration.
        return Some(ConfChangeV2::default());
    }
    let to = conf_state(to);
    let mut changes = Vec::new();
    let mut add = |change_type, nodes: &[u64], unless: &[&[u64]]| {
        let nodes = nodes.iter().filter(|node| !unless.iter().any(|list| list.contains(node)));
        changes.extend(nodes.map(|&node_id| ConfChangeSingle { change_type, node_id, ..Default::default() }));
    };
    add(ConfChangeType::AddNode, &to.voters, &[&from.voters]);
    add(ConfChangeType::AddLearnerNode, &to.learners, &[&from.learners]);
    add(ConfChangeType::RemoveNode, &from.voters, &[&to.voters]);
    add(ConfChangeType::RemoveNode, &from.learners, &[&to.voters, &to.learners]);
    // Left to itself, the library would make several changes joint, and later append an entry of its own to end that.
    let is_joint = !to.voters_outgoing.is_empty() || changes.len() > 1;
    let transition = if is_joint { ConfChangeTransition::Explicit } else { ConfChangeTransition::Auto };
    (!changes.is_empty()).then(|| ConfChangeV2 { transition, changes: changes.into(), ..Default::default() })
}
