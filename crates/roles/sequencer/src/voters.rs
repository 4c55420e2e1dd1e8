//! The leader's changes to who votes: replacing a voter, demoting one that is silent, and seating one that is back.
//!
//! While one of three voters is down, the other two cannot prove their disks to each other, since either may have
//! committed something with the third. Once the third is demoted, every commit is on both, so either can restart on
//! any disk. The price is that the third can no longer stand in for one of them until it has been seated again.
//!
//! Every change of voters goes through a joint membership, and a node gets a vote only after catching up as a learner.

use crate::group::{Group, check_zones, membership};
use crate::leader::Leader;
use crate::{Config, Context};
use tallow_protocol::message::peer::Membership;
use tallow_protocol::message::sequencer_admin::Outcome;
use tallow_protocol::{NodeId, Position, View};

/// How many entries a learner may be behind when it gets its vote.
const LEARNER_LAG_MAX: Position = 1024;

/// Takes the next step in replacing a voter. The caller has checked [`Group::may_append`].
pub(crate) fn replace_voter(old: NodeId, new: NodeId, leader: &Leader, group: &mut Group, cx: &Context) -> Outcome {
    let current = group.state().membership.clone();
    if !current.outgoing.is_empty() || !group.may_change_membership() || !group.is_membership_synced() {
        return Outcome::Pending("a change of voters is being committed".into());
    }
    let is_vacant = |node| membership::vacant_zone_members(&current, leader.view()).any(|member| member.id == node);
    if is_vacant(old) && is_vacant(new) {
        return Outcome::Pending(format!("node {new} gets the vacant vote as soon as it runs and has caught up"));
    }
    if !current.voters.contains(&old) {
        let is_done = current.voters.contains(&new);
        return if is_done { Outcome::Done } else { Outcome::Refused(format!("node {old} is not a voter")) };
    }
    if current.voters.contains(&new) {
        return Outcome::Refused(format!("node {new} is a voter already"));
    }
    let voters: Vec<NodeId> = current.voters.iter().map(|&voter| if voter == old { new } else { voter }).collect();
    let demoted = membership::vacant_zone_members(&current, leader.view()).map(|member| member.id).take(1);
    if let Err(reason) = check_zones(&voters.iter().copied().chain(demoted).collect::<Vec<_>>(), leader.view()) {
        return Outcome::Refused(reason);
    }
    // This comes first, because the new node refuses the old one if it has seen that revoked in history that was lost.
    if old == group.id() {
        group.hand_over();
        return Outcome::Pending(format!("node {old} is handing over leadership"));
    }
    // There is room for one learner, and a third voter matters more.
    if let Some(returning) = next_for_vacancy(leader.view(), group, cx) {
        return Outcome::Pending(format!("node {returning} is getting its zone's vote back first"));
    }
    if current.learner != Some(new) {
        group.change_membership(&towards_learner(&current, new));
        return Outcome::Pending(format!("node {new} is being added as a learner"));
    }
    if !has_caught_up(new, group) {
        let (matched, committed) = (group.matched(new).unwrap_or(0), group.state().position());
        return Outcome::Pending(format!("node {new} has {matched} of {committed} entries"));
    }
    group.change_membership(&Membership { voters, outgoing: current.voters, learner: None });
    Outcome::Pending(format!("node {new} is taking over the vote"))
}

/// Takes the next step that needs no order, if there is one.
pub(crate) fn settle(config: &Config, view: &View, group: &mut Group, cx: &Context) {
    if !group.may_change_membership() {
        return;
    }
    let current = &group.state().membership;
    let is_unlisted = current.learner.is_some_and(|learner| view.member(learner).is_none());
    let next = if !current.outgoing.is_empty() || is_unlisted {
        Some(Membership { voters: current.voters.clone(), outgoing: Vec::new(), learner: None })
    } else if !group.is_membership_synced() {
        None
    } else if current.voters.len() == membership::VOTERS {
        demote_silent(config, group, cx)
    } else {
        fill_vacancy(view, group, cx)
    };
    next.iter().for_each(|next| group.change_membership(next));
}

fn demote_silent(config: &Config, group: &Group, cx: &Context) -> Option<Membership> {
    let current = &group.state().membership;
    let silent = *current.voters.iter().find(|&&voter| group.is_silent_for(voter, config.demote_after, cx.now))?;
    let voters: Vec<NodeId> = current.voters.iter().copied().filter(|&voter| voter != silent).collect();
    if !voters.iter().all(|&voter| group.is_in_contact(voter)) {
        return None;
    }
    tracing::warn!(voter = %silent, "demoting a voter that has been silent");
    Some(Membership { voters, outgoing: current.voters.clone(), learner: None })
}

/// A running sequencer of the zone that has no voter. If there are two, the newer one is replacing the older.
fn next_for_vacancy(view: &View, group: &Group, cx: &Context) -> Option<NodeId> {
    let listed = membership::vacant_zone_members(&group.state().membership, view).map(|member| member.id);
    listed.filter(|&node| group.hears(node, cx)).max()
}

fn fill_vacancy(view: &View, group: &Group, cx: &Context) -> Option<Membership> {
    let (current, node) = (&group.state().membership, next_for_vacancy(view, group, cx)?);
    if current.learner != Some(node) {
        return Some(towards_learner(current, node));
    }
    let voters = current.voters.iter().copied().chain([node]).collect();
    has_caught_up(node, group).then(|| Membership { voters, outgoing: current.voters.clone(), learner: None })
}

/// The library makes one change at a time, so another learner leaves first.
fn towards_learner(current: &Membership, node: NodeId) -> Membership {
    Membership { learner: current.learner.xor(Some(node)), ..current.clone() }
}

fn has_caught_up(learner: NodeId, group: &Group) -> bool {
    let needed = group.state().membership_since.max(group.state().position().saturating_sub(LEARNER_LAG_MAX));
    group.matched(learner).is_some_and(|matched| matched >= needed) && group.is_in_contact(learner)
}
