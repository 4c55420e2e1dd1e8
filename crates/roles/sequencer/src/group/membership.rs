//! Who votes and who holds the log, and how the library is told. The leader's policy is in [`crate::voters`].
//!
//! The log records only the voters. The library's learners are the other sequencers that the committed view lists.

use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};
use std::collections::BTreeSet;
use tallow_protocol::message::peer::Membership;
use tallow_protocol::{NodeId, Role, View};

/// How many zones have sequencers. While they all work, each has one voter.
pub(crate) const ZONES: usize = 3;

/// Everyone whose vote counts.
pub(crate) fn voters(membership: &Membership) -> BTreeSet<NodeId> {
    membership.voters.iter().chain(&membership.outgoing).copied().collect()
}

pub(crate) fn is_voter(membership: &Membership, node: NodeId) -> bool {
    membership.voters.contains(&node) || membership.outgoing.contains(&node)
}

/// The fewest votes that make a majority of either of its lists.
///
/// A joint membership needs both majorities. But a leader commits by the outgoing list alone until it has applied that entry.
pub(crate) fn least_majority(membership: &Membership) -> u32 {
    let lists = [&membership.voters, &membership.outgoing].into_iter().filter(|voters| !voters.is_empty());
    lists.map(|voters| voters.len() as u32 / 2 + 1).min().expect("there is always a voter")
}

/// Everyone who is sent the log.
pub(crate) fn replicas(membership: &Membership, view: &View) -> BTreeSet<NodeId> {
    voters(membership).into_iter().chain(view.members_with(Role::Sequencer).map(|member| member.id)).collect()
}

/// Whether the zone has a voter that will stay one when any change that is under way has ended.
pub(crate) fn has_voter_in(zone: &str, membership: &Membership, view: &View) -> bool {
    membership.voters.iter().any(|&voter| view.member(voter).is_some_and(|member| member.zone == zone))
}

/// The voters of a new bank: the first sequencer of each zone.
pub(crate) fn founders(view: &View) -> Vec<NodeId> {
    let mut zones = BTreeSet::new();
    view.members_with(Role::Sequencer).filter(|member| zones.insert(&member.zone)).map(|member| member.id).collect()
}

/// Whether it has voters, and names no node twice in one part. The library panics on any other.
pub(crate) fn is_well_formed(membership: &Membership) -> bool {
    let is_distinct = |nodes: &[NodeId]| nodes.iter().collect::<BTreeSet<_>>().len() == nodes.len();
    !membership.voters.is_empty()
        && is_distinct(&membership.voters)
        && is_distinct(&membership.outgoing)
        && !voters(membership).contains(&NodeId(0))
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

/// Checks that the voters are three sequencers in three zones, as those of a new bank or generation must be.
pub(crate) fn check_zones(voters: &[NodeId], view: &View) -> Result<(), String> {
    let mut zones = BTreeSet::new();
    for &voter in voters {
        let member = view.member(voter).filter(|member| member.role == Role::Sequencer);
        let zone = &member.ok_or_else(|| format!("node {voter} is not listed as a sequencer"))?.zone;
        if !zones.insert(zone) {
            return Err(format!("zone {zone:?} would have two voters, so it could commit a spend by itself"));
        }
    }
    if voters.len() == ZONES { Ok(()) } else { Err(format!("a bank has three voters, not {}", voters.len())) }
}

pub(super) fn conf_state(membership: &Membership) -> ConfState {
    let ids = |nodes: &[NodeId]| nodes.iter().map(|node| node.0.into()).collect();
    ConfState { voters: ids(&membership.voters), voters_outgoing: ids(&membership.outgoing), ..ConfState::default() }
}

/// The change that takes the library from its configuration to the next membership, if they differ.
pub(super) fn change(from: &ConfState, to: &Membership) -> Option<ConfChangeV2> {
    if !from.voters_outgoing.is_empty() {
        // To the library, the empty change means leaving the joint configuration.
        return Some(ConfChangeV2::default());
    }
    let to = conf_state(to);
    let mut changes = Vec::new();
    let mut add = |change_type, nodes: &[u64], unless: &[u64]| {
        let nodes = nodes.iter().filter(|node| !unless.contains(node));
        changes.extend(nodes.map(|&node_id| ConfChangeSingle { change_type, node_id, ..Default::default() }));
    };
    add(ConfChangeType::AddNode, &to.voters, &from.voters);
    // As a learner, a former voter is sent the log without a break, and so hears that it has lost its vote.
    add(ConfChangeType::AddLearnerNode, &from.voters, &to.voters);
    // Left to itself, the library would make several changes joint, and later append an entry of its own to end that.
    let is_joint = !to.voters_outgoing.is_empty() || changes.len() > 1;
    let transition = if is_joint { ConfChangeTransition::Explicit } else { ConfChangeTransition::Auto };
    (!changes.is_empty()).then(|| ConfChangeV2 { transition, changes: changes.into(), ..Default::default() })
}

/// The changes that make these the library's replicas, one at a time. It takes none during a joint configuration.
pub(super) fn changes_of_learners(from: &ConfState, replicas: &BTreeSet<NodeId>) -> Vec<ConfChangeV2> {
    let wanted = Vec::from_iter(replicas.iter().map(|node| u64::from(node.0)));
    let new = wanted.iter().filter(|node| !from.voters.contains(node) && !from.learners.contains(node));
    let gone = from.learners.iter().filter(|node| !wanted.contains(node));
    let new = new.map(|node| (ConfChangeType::AddLearnerNode, *node));
    let changes = new.chain(gone.map(|node| (ConfChangeType::RemoveNode, *node)));
    let change = |(change_type, node_id)| {
        let changes = vec![ConfChangeSingle { change_type, node_id, ..Default::default() }].into();
        ConfChangeV2 { changes, ..Default::default() }
    };
    changes.filter(|_| from.voters_outgoing.is_empty()).map(change).collect()
}
