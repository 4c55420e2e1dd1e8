//! Which removed nodes and folders a plan uses, and which it does without.
//!
//! A removed machine may be a thief's, so nothing waits for one. But it may hold the only copy of a spend, so the operator
//! hears of each before a loss is accepted.

use super::{Exposure, Plan};
use crate::recover::survey::{Holder, Inventory, may_join_after};
use tallow_protocol::{Member, NodeId, Role, SlotSet};

/// `short` are the slots that may lack something that the books count.
pub(super) fn name_input_copies(inventory: &Inventory, plan: &mut Plan, short: &SlotSet) {
    let (known, choice) = (inventory.known, &plan.choice);
    let is_used = |node: NodeId| {
        node == choice.origin || plan.merge_jobs.values().flatten().any(|merge_job| merge_job.input_copy == node)
    };
    let folders = || inventory.input_copies().filter(|copy| known.is_folder(copy.node));
    let damaged = Vec::from_iter(folders().filter(|copy| !gaps(inventory, *copy).is_empty()).map(|copy| copy.node));
    let used = Vec::from_iter(folders().map(|it| it.node).filter(|node| is_used(*node) && !damaged.contains(node)));
    let removed = known.nodes().filter(|node| is_used(node.id) && known.is_removed(node.id, Some(&choice.later)));
    let is_missed = |node: &&Member| plan.exposure() != Exposure::Nothing && is_missed(inventory, plan, node, short);
    let missed = known.nodes().filter(is_missed).map(|node| node.id).collect();
    plan.removed_used = removed.map(|node| node.id).collect();
    (plan.missed, plan.backups_used, plan.backups_damaged) = (missed, used, damaged);
}

/// The slots that a copy should hold, and of which it lacks anything. A store may have been filling them.
fn gaps(inventory: &Inventory, copy: Holder) -> SlotSet {
    match (copy.store, inventory.known.writer_of(copy.node)) {
        (Some(held), Some(store)) => copy.ledger.view.placement.followed_by(store).without(&held.complete),
        (None, _) if copy.log.is_some_and(|log| log.report.lost.is_some()) => tallow_protocol::Slots::ALL.into(),
        _ => SlotSet::default(),
    }
}

fn is_missed(inventory: &Inventory, plan: &Plan, node: &Member, short: &SlotSet) -> bool {
    let (known, choice, view) = (inventory.known, &plan.choice, &plan.choice.parent.ledger.view);
    let is_short_of = |slots: &SlotSet| !slots.intersection(short).is_empty();
    let has_anything = |copy: &Holder| known.writer_of(copy.node) == Some(node.id) && copy.history.head().position > 0;
    let (folders, running): (Vec<_>, Vec<_>) =
        inventory.all_copies().filter(has_anything).partition(|it| known.is_folder(it.node));
    if !folders.is_empty() {
        return node.role == Role::Store && folders.iter().all(|folder| is_short_of(&gaps(inventory, *folder)));
    }
    let Some(copy) = running.first() else {
        // Nothing says how far one had got that was removed after the parent, and no books count it.
        let has_outlived = !choice.doubts.is_empty() && (view.member(node.id).is_some() || may_join_after(view, node));
        let is_gone = node.role == Role::Store && known.is_removed(node.id, None);
        return is_gone && (has_outlived || is_short_of(&view.placement.owned_by(node.id)));
    };
    let is_source = |store: &NodeId| plan.sources().iter().any(|source| source.store == *store);
    let is_refused = inventory.stores().any(|(id, held)| is_source(&id) && held.refused.contains(&node.id));
    let is_ahead = match (copy.log, copy.store) {
        (Some(log), _) if log.has_unsettled_claims && !choice.parent.history.covers(&copy.history.head()) => true,
        (Some(log), _) => !short.is_empty() && (log.written.position > plan.intact || log.has_unsettled_claims),
        (_, store) => store.is_some_and(|held| is_short_of(&held.touched) && held.written.position > plan.intact),
    };
    let is_unread = known.is_withheld(node.id) || is_refused && !is_source(&node.id);
    is_unread
        && !known.without.contains(&node.id)
        && (is_ahead || copy.beyond(&choice.parent.retention(), &choice.lineage).is_some())
}
