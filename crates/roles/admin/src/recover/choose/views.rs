//! The views that are later than the lead's, and so show the operator's changes that its history lacks.

use crate::recover::survey::{Holder, Inventory};
use std::cmp::Reverse;
use tallow_protocol::{Mark, View};

/// The latest of the [`later_views`] that no input copy shows to be a fork's, or else the lead's.
///
/// Marks alone cannot tell a later term of the lead's history from a fork that left it before its last change.
pub(in crate::recover) fn successor<'a>(inventory: &Inventory<'a>, lead: Holder<'a>) -> &'a View {
    let own = &lead.ledger.view;
    let changed_in = |copy: &Holder| copy.history.term_at(own.version);
    let is_fork = |copy: &Holder| changed_in(copy).zip(changed_in(&lead)).is_some_and(|(its, own)| its != own);
    let is_forks = |view: &View| {
        let mut forks = inventory.input_copies().filter(is_fork).map(|copy| &copy.ledger.view);
        forks.any(|it| (&it.terms, &it.controls) == (&view.terms, &view.controls))
    };
    later_views(inventory, lead).into_iter().find(|view| !is_forks(view)).unwrap_or(own)
}

/// Every view that the operator's folder or any node has and that may follow on from the lead's, the latest first.
pub(in crate::recover) fn later_views<'a>(inventory: &Inventory<'a>, lead: Holder<'a>) -> Vec<&'a View> {
    let own = &lead.ledger.view;
    let changed_in = lead.history.term_at(own.version);
    let knows_own = |copy: &Holder| changed_in.is_some() && copy.history.term_at(own.version) == changed_in;
    // A signer has no outline. Its marks show only whether it has got past that change, or into a later term.
    let is_past = |mark: &Mark| match changed_in {
        Some(term) if mark.term == term => mark.position >= own.version,
        term => term.is_some_and(|it| (mark.generation(), mark.term.number) > (it.generation, it.number)),
    };
    let signers = inventory.signers().filter(|(_, marks)| marks.iter().any(is_past)).map(|(view, _)| view);
    let views = inventory.input_copies().filter(knows_own).map(|copy| &copy.ledger.view).chain(inventory.own_view);
    let mut views: Vec<_> = views.chain(signers).collect();
    views.retain(|view| view.edition() > own.edition() && inventory.lineage(view.generation).includes(own.generation));
    views.sort_by_key(|view| Reverse(view.edition()));
    views
}
