//! The views that are later than the lead's, and so show the operator's changes that its history lacks.

use crate::recover::survey::{Holder, Inventory};
use std::cmp::Reverse;
use tallow_cashu::Point;
use tallow_protocol::{Mark, View};

type FormerKeys<'a> = &'a [Vec<Point>];

/// The treasury's keys, less any that may have been replaced.
///
/// A signer may be on a fork that never saw this copy's keys, so its own are surely later only if it has seen those
/// replaced, and surely earlier only if they are the bank's first. Otherwise either list may be a thief's.
pub(in crate::recover) fn later_keys<'a>(inventory: &Inventory<'a>, lead: Holder<'a>) -> Vec<Point> {
    let (own, views) = (&lead.ledger.view, later_views(inventory, lead));
    let is_sure = |former: Option<FormerKeys>| former.is_none_or(|former| former.contains(&own.treasury_keys));
    let sure = views.iter().find(|(_, former)| is_sure(*former)).map_or(own, |(view, _)| *view);
    let is_in_doubt = |(view, former): &&(&View, Option<FormerKeys>)| {
        view.edition() > sure.edition() && former.is_some_and(|former| !former.is_empty())
    };
    let mut keys = sure.treasury_keys.clone();
    views.iter().filter(is_in_doubt).for_each(|(view, _)| keys.retain(|key| view.treasury_keys.contains(key)));
    keys
}

/// Every view that the operator's folder or any node has and that follows on from the lead's, the latest first.
/// A signer's comes with the keys that it has seen replaced.
pub(in crate::recover) fn later_views<'a>(
    inventory: &Inventory<'a>,
    lead: Holder<'a>,
) -> Vec<(&'a View, Option<FormerKeys<'a>>)> {
    let own = &lead.ledger.view;
    let changed_in = lead.history.term_at(own.version);
    let knows_own = |copy: &Holder| changed_in.is_some() && copy.history.term_at(own.version) == changed_in;
    // A signer has no outline. Its marks show only whether it has got past that change, or into a later term.
    let is_past = |mark: &Mark| match changed_in {
        Some(term) if mark.term == term => mark.position >= own.version,
        term => term.is_some_and(|it| (mark.generation(), mark.term.number) > (it.generation, it.number)),
    };
    let signers = inventory.signers().filter(|(_, (marks, _))| marks.iter().any(is_past));
    let signers = signers.map(|(view, (_, former_keys))| (view, Some(former_keys)));
    let views = inventory.donors().filter(knows_own).map(|copy| &copy.ledger.view).chain(inventory.own_view);
    let mut views: Vec<_> = views.map(|view| (view, None)).chain(signers).collect();
    views.retain(|(view, _)| {
        view.edition() > own.edition() && inventory.lineage(view.generation).includes(own.generation)
    });
    views.sort_by_key(|(view, _)| Reverse(view.edition()));
    views
}
