//! The settings that shut somebody out or hold money back. Where histories differ on one, the stricter side stands.
//!
//! Positions cannot say which of two forks is the later, so nothing here depends on their order.

use crate::{Fingerprint, Ledger, Limits, NamedOperator, NodeId, Service, View};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use tallow_cashu::Point;

/// Those of one [`View`], apart from its epochs and members.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Safeguards {
    pub(crate) treasury: Keys,
    pub(crate) feeds: Keys,
    pub(crate) removed_operators: BTreeSet<NodeId>,
    pub(crate) archive_key_min: u32,
    pub(crate) revoked_seeds: u32,
    pub(crate) later_receipt_keys: Vec<Point>,
    pub(crate) paused: BTreeSet<Service>,
    pub(crate) limits: Limits,
    /// The archive, and how much the bank may clear ahead of it. Only a [ledger](Ledger::safeguards) shows that.
    pub at_risk: Option<(Fingerprint, u64)>,
}

/// The keys of one purpose.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Keys {
    live: Vec<Point>,
    replaced: BTreeSet<Point>,
}

impl Keys {
    /// Whether a recovery has left this view no key, and the other does not descend from that recovery.
    ///
    /// Release 0.5.0 recorded no replaced keys, so the other's may be an older one that this view cannot name.
    fn has_voided(&self, other: &Self) -> bool {
        self.live.is_empty() && !self.replaced.is_empty() && self.replaced.is_disjoint(&other.replaced)
    }

    /// Keeps the keys on which all lists agree that are not wholly replaced. Any other may be a thief's, and now counts as replaced.
    fn merge<'a>(all: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let outdated = all.clone().filter(|it| all.clone().any(|other| other.has_voided(it))).flat_map(|it| &it.live);
        let mut replaced = BTreeSet::from_iter(all.clone().flat_map(|it| &it.replaced).chain(outdated).copied());
        let lists =
            Vec::from_iter(all.map(|it| &it.live).filter(|list| list.iter().any(|key| !replaced.contains(key))));
        replaced.extend(lists.iter().copied().flatten().filter(|key| lists.iter().any(|list| !list.contains(key))));
        let live = lists.last().copied().into_iter().flatten().filter(|key| !replaced.contains(key)).copied().collect();
        Self { live, replaced }
    }
}

impl Safeguards {
    /// The treasury's keys that work.
    pub fn treasury_keys(&self) -> &[Point] {
        &self.treasury.live
    }

    /// What is paused.
    pub fn paused(&self) -> &BTreeSet<Service> {
        &self.paused
    }

    /// Counts the treasury's other keys as replaced.
    pub fn keep_treasury_keys(&mut self, is_kept: impl Fn(&Point) -> bool) {
        self.treasury.replaced.extend(self.treasury.live.extract_if(.., |key| !is_kept(key)));
    }
}

impl Ledger {
    /// What a recovery must keep of this ledger, whichever history goes on.
    pub fn safeguards(&self) -> Safeguards {
        Safeguards { at_risk: self.archive.zip(self.at_risk), ..self.view.safeguards() }
    }
}

impl View {
    /// What a recovery must keep of this view, whichever history goes on.
    pub fn safeguards(&self) -> Safeguards {
        let removed = self.registry.access.revoked.iter().filter(|id| NamedOperator::IDS.contains(&id.0));
        let revoked_seeds = BTreeSet::from_iter(self.epochs.iter().filter(|it| it.revoked).map(|it| it.seed));
        Safeguards {
            treasury: Keys { live: self.treasury_keys.clone(), replaced: self.controls.replaced_keys.clone() },
            feeds: Keys { live: self.controls.feed_keys.clone(), replaced: self.controls.replaced_feed_keys.clone() },
            removed_operators: removed.copied().collect(),
            archive_key_min: self.controls.archive_key_min,
            revoked_seeds: revoked_seeds.len() as u32,
            later_receipt_keys: self.later_receipt_keys.clone(),
            paused: self.paused.clone(),
            limits: self.terms.limits,
            at_risk: None,
        }
    }

    /// Makes it at least as strict as each of the others.
    pub fn tighten(&mut self, others: &[Safeguards]) {
        let (own, controls) = (self.safeguards(), &mut self.controls);
        for other in others {
            controls.removed_operators.extend(other.removed_operators.difference(&own.removed_operators));
            controls.operators.retain(|operator| !other.removed_operators.contains(&operator.id));
            controls.archive_key_min = controls.archive_key_min.max(other.archive_key_min);
            self.paused.extend(&other.paused);
            self.terms.limits = lower(self.terms.limits, other.limits);
        }
        let all = || others.iter().chain([&own]);
        Keys { live: self.treasury_keys, replaced: controls.replaced_keys } = Keys::merge(all().map(|it| &it.treasury));
        Keys { live: controls.feed_keys, replaced: controls.replaced_feed_keys } =
            Keys::merge(all().map(|it| &it.feeds));
        let furthest = all().max_by_key(|it| (it.revoked_seeds, it.later_receipt_keys.len())).unwrap_or(&own);
        self.later_receipt_keys.clone_from(&furthest.later_receipt_keys);
    }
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
