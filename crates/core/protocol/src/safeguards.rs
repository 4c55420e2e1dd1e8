//! The settings that shut somebody out or hold money back. Where histories differ on one, the stricter side stands.
//!
//! Positions cannot say which of two forks is the later, so nothing here depends on their order.

use crate::{Limits, NamedOperator, NodeId, Service, View};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use tallow_cashu::Point;

/// Those of one [`View`], apart from its epochs and members.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Safeguards {
    treasury_keys: Vec<Point>,
    feed_keys: Vec<Point>,
    replaced_keys: BTreeSet<Point>,
    removed_operators: BTreeSet<NodeId>,
    archive_key_min: u32,
    revoked_seeds: u32,
    later_receipt_keys: Vec<Point>,
    paused: BTreeSet<Service>,
    limits: Limits,
}

impl Safeguards {
    /// Whether a recovery has left this view no treasury key, and the other does not descend from that recovery.
    ///
    /// Release 0.5.0 recorded no replaced keys, so the other's may be an older one that this view cannot name.
    fn has_voided_treasury_keys_of(&self, other: &Self) -> bool {
        let is_emptied = self.treasury_keys.is_empty() && !self.replaced_keys.is_empty();
        is_emptied && self.replaced_keys.is_disjoint(&other.replaced_keys)
    }
}

impl View {
    /// What a recovery must keep of this view, whichever history goes on.
    pub fn safeguards(&self) -> Safeguards {
        let removed = self.registry.access.revoked.iter().filter(|id| NamedOperator::IDS.contains(&id.0));
        let revoked_seeds = BTreeSet::from_iter(self.epochs.iter().filter(|it| it.revoked).map(|it| it.seed));
        Safeguards {
            treasury_keys: self.treasury_keys.clone(),
            feed_keys: self.controls.feed_keys.clone(),
            replaced_keys: self.controls.replaced_keys.clone(),
            removed_operators: removed.copied().collect(),
            archive_key_min: self.controls.archive_key_min,
            revoked_seeds: revoked_seeds.len() as u32,
            later_receipt_keys: self.later_receipt_keys.clone(),
            paused: self.paused.clone(),
            limits: self.terms.limits,
        }
    }

    /// Makes it at least as strict as each of the others.
    pub fn tighten(&mut self, others: &[Safeguards]) {
        let (own, controls) = (self.safeguards(), &mut self.controls);
        for other in others {
            controls.replaced_keys.extend(&other.replaced_keys);
            controls.removed_operators.extend(other.removed_operators.difference(&own.removed_operators));
            controls.operators.retain(|operator| !other.removed_operators.contains(&operator.id));
            controls.archive_key_min = controls.archive_key_min.max(other.archive_key_min);
            self.paused.extend(&other.paused);
            self.terms.limits = lower(self.terms.limits, other.limits);
        }
        let all = || others.iter().chain([&own]);
        let outdated = all().filter(|it| all().any(|other| other.has_voided_treasury_keys_of(it)));
        controls.replaced_keys.extend(outdated.flat_map(|it| &it.treasury_keys));
        self.treasury_keys = surviving(all().map(|it| &it.treasury_keys), &mut controls.replaced_keys);
        controls.feed_keys = surviving(all().map(|it| &it.feed_keys), &mut controls.replaced_keys);
        let furthest = all().max_by_key(|it| (it.revoked_seeds, it.later_receipt_keys.len())).unwrap_or(&own);
        self.later_receipt_keys.clone_from(&furthest.later_receipt_keys);
    }
}

/// The keys on which all lists agree that are not wholly replaced. Any other may be a thief's, and now counts as replaced.
fn surviving<'a>(lists: impl Iterator<Item = &'a Vec<Point>>, replaced: &mut BTreeSet<Point>) -> Vec<Point> {
    let live = Vec::from_iter(lists.filter(|list| list.iter().any(|key| !replaced.contains(key))));
    replaced.extend(live.iter().copied().flatten().filter(|key| live.iter().any(|list| !list.contains(key))));
    live.last().copied().into_iter().flatten().filter(|key| !replaced.contains(key)).copied().collect()
}

fn lower(one: Limits, other: Limits) -> Limits {
    let least = |limit: fn(Limits) -> Option<u64>| [one, other].into_iter().filter_map(limit).min();
    Limits {
        deposit: least(|it| it.deposit),
        payout: least(|it| it.payout),
        issue: least(|it| it.issue),
        outstanding: least(|it| it.outstanding),
    }
}
