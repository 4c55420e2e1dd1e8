//! The operator's changes that the chosen history lacks, and that the new generation begins with.
//!
//! A key that was replaced or a node that was removed may be a thief's, and coins of a later seed exist whatever the books
//! say. Nor could a bank whose listed nodes are gone elect a leader to hear of the new ones.

use super::histories::Candidate;
use super::known::may_join_after;
use super::plan::Inventory;
use super::sources::Replica;
use std::cmp::Reverse;
use tallow_cashu::Point;
use tallow_protocol::message::recover::Holdings;
use tallow_protocol::{Amendment, Epoch, EpochState, Mark, Member, NodeId, Placement, Role, View};

type FormerKeys<'a> = &'a [Vec<Point>];

impl<'a> Inventory<'a> {
    /// The latest view that the operator's folder or any node has, if it follows on from this copy's.
    pub fn later_view(&self, tip: Candidate<'a>) -> Option<&'a View> {
        self.later_views(tip).first().map(|(view, _)| *view)
    }

    /// The treasury's keys, less any that may have been replaced.
    ///
    /// A signer may be on a fork that never saw this copy's keys, so its own are surely later only if it has seen those
    /// replaced, and surely earlier only if they are the bank's first. Otherwise either list may be a thief's.
    pub fn later_keys(&self, tip: Candidate<'a>) -> Vec<Point> {
        let (own, views) = (&tip.ledger.view, self.later_views(tip));
        let is_sure = |former: Option<FormerKeys>| former.is_none_or(|former| former.contains(&own.treasury_keys));
        let sure = views.iter().find(|(_, former)| is_sure(*former)).map_or(own, |(view, _)| *view);
        let is_in_doubt = |(view, former): &&(&View, Option<FormerKeys>)| {
            view.edition() > sure.edition() && former.is_some_and(|former| !former.is_empty())
        };
        let mut keys = sure.treasury_keys.clone();
        views.iter().filter(is_in_doubt).for_each(|(view, _)| keys.retain(|key| view.treasury_keys.contains(key)));
        keys
    }

    /// Every such view, the latest first. A signer's comes with the keys that it has seen replaced.
    fn later_views(&self, tip: Candidate<'a>) -> Vec<(&'a View, Option<FormerKeys<'a>>)> {
        let own = &tip.ledger.view;
        let changed_in = tip.history.term_at(own.version);
        let knows_own = |copy: &Candidate| changed_in.is_some() && copy.history.term_at(own.version) == changed_in;
        // A signer has no outline. Its marks show only whether it has got past that change, or into a later term.
        let is_past = |mark: &Mark| match changed_in {
            Some(term) if mark.term == term => mark.position >= own.version,
            term => term.is_some_and(|it| (mark.generation(), mark.term.number) > (it.generation, it.number)),
        };
        let signers = self.answers.values().filter_map(|answer| match &answer.holdings {
            Holdings::View { view, former_keys } if answer.seen.marks.iter().any(is_past) => {
                Some((&**view, Some(&former_keys[..])))
            }
            _ => None,
        });
        let views = self.candidates().filter(knows_own).map(|copy| &copy.ledger.view).chain(self.own_view);
        let mut views: Vec<_> = views.map(|view| (view, None)).chain(signers).collect();
        views.retain(|(view, _)| {
            view.edition() > own.edition() && self.lineage(view.generation).includes(own.generation)
        });
        views.sort_by_key(|(view, _)| Reverse(view.edition()));
        views
    }

    /// The nodes to add to `view`. There are none unless it lacks a change of members, since some may only be enrolled.
    pub fn newcomers(&self, view: &View, later: &View) -> Vec<Member> {
        let mut new: Vec<Member> = self.known.roster().iter().chain(&later.members).cloned().collect();
        new.retain(|node| {
            may_join_after(view, node) && view.member(node.id).is_none() && !self.known.is_removed(node.id, Some(later))
        });
        new.sort_by_key(|node| node.id);
        new.dedup_by_key(|node| node.id);
        let is_behind = new.iter().any(|node| node.id > view.registry.last_taken() || later.member(node.id).is_some())
            || view.members.iter().any(|node| self.known.is_removed(node.id, Some(later)));
        if is_behind { new } else { Vec::new() }
    }

    /// A removed store stays if it is among the `replicas`, and so does any node that nothing could take over from.
    /// Signers that saw the removal refuse such a store, so it stays only to be copied from, if its zone has another that answers.
    pub fn amendment(
        &self,
        tip: Candidate<'a>,
        later: &View,
        newcomers: Vec<Member>,
        replicas: &[Replica],
    ) -> Amendment {
        let view = &tip.ledger.view;
        let all = [&view.members[..], &newcomers].concat();
        let is_removed = |node: &Member| self.known.is_removed(node.id, Some(later));
        let has_heir = |old: &Member| {
            let is_anywhere = matches!(old.role, Role::Signer | Role::Gateway);
            all.iter().any(|new| !is_removed(new) && new.role == old.role && (is_anywhere || new.zone == old.zone))
        };
        let stays =
            |node: &&Member| !is_removed(node) || !has_heir(node) || replicas.iter().any(|it| it.node == node.id);
        let members: Vec<Member> = all.iter().filter(stays).cloned().collect();
        // The latest view may be a fork's, and lack a freeze that another has.
        let epochs = self.later_views(tip).iter().fold(view.epochs.clone(), |own, (it, _)| epochs(&own, &it.epochs));
        let treasury_keys = self.later_keys(tip);
        let answering = members.iter().filter(|node| !is_removed(node) && replicas.iter().any(|it| it.node == node.id));
        let may_own = |node: &&Member| !is_removed(node) || answering.clone().all(|heir| heir.zone != node.zone);
        let owners: Vec<Member> = members.iter().filter(may_own).cloned().collect();
        Amendment { treasury_keys, epochs, placement: placement(view, &owners, replicas), members }
    }
}

/// Opens, freezes, retires and expires what was so later, since clients have been told. Log time resumes at the backup's,
/// and would do some of that only once it had caught up. Archiving deletes records, and is left to it.
fn epochs(own: &[Epoch], later: &[Epoch]) -> Vec<Epoch> {
    let is_same = |one: &Epoch, other: &Epoch| (one.seed, one.starts_at) == (other.seed, other.starts_at);
    let is_prefix = own.iter().zip(later).all(|(own, later)| is_same(own, later));
    let stage = |epoch: &Epoch| epoch.state.min(EpochState::Expired);
    let follow = |epoch: &Epoch| match later.iter().find(|it| it.number == epoch.number && is_same(epoch, it)) {
        Some(it) if is_prefix => {
            Epoch { frozen: epoch.frozen || it.frozen, state: epoch.state.max(stage(it)), ..*epoch }
        }
        it => Epoch { frozen: epoch.frozen || it.is_some_and(|it| it.frozen), ..*epoch },
    };
    let opened = later.iter().skip(own.len()).filter(|_| is_prefix).map(|it| Epoch { state: stage(it), ..*it });
    own.iter().map(follow).chain(opened).collect()
}

/// Gives each range of a store that is not among the `members` to one of its zone: one that holds it, or else the least busy.
fn placement(view: &View, members: &[Member], replicas: &[Replica]) -> Placement {
    let is_listed = |id: &NodeId| members.iter().any(|member| member.id == *id);
    let mut placement = view.placement.clone();
    for index in 0..placement.ranges.len() {
        let mut range = placement.ranges[index].clone();
        for old in range.replicas.iter_mut().filter(|id| !is_listed(id)) {
            let zone = view.member(*old).map(|member| &member.zone);
            let heirs = members.iter().filter(|it| it.role == Role::Store && Some(&it.zone) == zone).map(|it| it.id);
            let merit = |id: &NodeId| {
                let holds = replicas.iter().find(|it| it.node == *id).map(|it| it.slots.covers(range.slots));
                (holds, Reverse(placement.owned_by(*id).count()))
            };
            *old = heirs.max_by_key(merit).expect("a store is dropped only if its zone has another");
        }
        range.incoming.retain(|id| is_listed(id) && !range.replicas.contains(id));
        placement.ranges[index] = range;
    }
    placement
}

/// What differs, in words for an operator.
pub(super) fn describe(before: &View, after: &View) -> Vec<String> {
    let unlisted = |view: &View, other: &View, what: &str| -> Vec<String> {
        view.members
            .iter()
            .filter(|it| other.member(it.id).is_none())
            .map(|it| format!("{} is {what}", it.name))
            .collect()
    };
    let frozen = after.epochs.iter().filter(|it| it.frozen && before.epoch(it.number).is_none_or(|old| !old.frozen));
    let mut lines = [unlisted(after, before, "added"), unlisted(before, after, "removed")].concat();
    lines.extend(frozen.map(|epoch| format!("epoch {} is frozen", epoch.number)));
    lines.extend((after.active_epoch().seed != before.active_epoch().seed).then(|| "the seed is rotated".into()));
    let keys = match after.treasury_keys.is_empty() {
        true => "no treasury key works until `tallow rotate treasury`, since the nodes differ on which is the newest",
        false => "the treasury's key is replaced",
    };
    lines.extend((after.treasury_keys != before.treasury_keys).then(|| keys.into()));
    lines
}
