//! Which stores a new generation takes its records from, if no log can bring them there.
//!
//! Records only accumulate, so what a complete replica lacks is bounded by what the books have counted since its
//! position. But an empty disk is complete too, as of position zero. So a store that is damaged or refilling takes
//! the slots of which it has more. They are then *orphans*, and may lack anything.

use super::histories::Candidate;
use super::known::may_join_after;
use super::plan::Inventory;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tallow_protocol::message::recover::{LogHoldings, RecordHoldings};
use tallow_protocol::{
    EpochNumber, Loss, Mark, Member, NodeId, Position, Remnant, Role, SlotSet, Slots, Source, Summary, Totals, View,
};

pub(super) type Books = BTreeMap<EpochNumber, Totals>;

/// A store, as it will be once it has replayed what it can.
pub(super) struct Replica<'a> {
    pub node: NodeId,
    pub held: &'a RecordHoldings,
    /// What it holds completely, which may have moved to other stores since.
    pub slots: SlotSet,
    /// Whether it is on the chosen history.
    pub descends: bool,
    /// Whether only the loss that an interrupted run wrote down would make it drop its records.
    is_reprieved: bool,
    /// Whether the outline shows that it is on another.
    has_left: bool,
    pub position: Position,
    pub books: Option<&'a Books>,
}

impl<'a> Inventory<'a> {
    /// `losses` are those that have taken effect. One that an interrupted run only wrote down has given up no record yet.
    pub fn replica(
        &self,
        node: NodeId,
        held: &'a RecordHoldings,
        tip: Candidate<'a>,
        losses: &[Loss],
        is_forked: bool,
    ) -> Replica<'a> {
        let head = held.summary.history.head();
        let descends = !is_forked && tip.history.descends_from(&head, losses);
        let is_reprieved = descends && !tip.history.descends_from(&head, &tip.ledger.losses);
        let has_left = !is_forked && !tip.history.covers(&head);
        let feeds = |log: &&LogHoldings| self.expects_replay && descends && head.position >= log.after_min;
        // A sequencer that was replaced may still be running, but no store asks it for anything.
        let listed = self.logs().filter(|(node, _)| tip.ledger.view.member(*node).is_some());
        let ends = listed.map(|(_, log)| log).filter(feeds).filter_map(|log| Some((log.report.committed?, log)));
        let end = ends.filter(|(end, _)| *end > head && tip.history.covers(end)).max_by_key(|(end, _)| *end);
        let (position, books) = match end {
            Some((end, log)) => (end.position, Some(&log.committed_totals)),
            None if head == tip.history.head() => (head.position, Some(&tip.ledger.totals)),
            None => (head.position, held.has_books.then_some(&held.summary.ledger.totals)),
        };
        Replica { node, held, slots: held.complete.clone(), descends, is_reprieved, has_left, position, books }
    }

    /// Whether a store can be counted on to read some of these slots from the start of a log.
    pub fn can_reread(&self, slots: &SlotSet, replica: &Replica, view: &View) -> bool {
        let head = replica.head();
        // A log that is growing may have answered before the store did.
        let reaches = |end: &Mark, log: &LogHoldings| log.report.history.covers(&head) || end.term == head.term;
        let feeds = |(node, log): (NodeId, &LogHoldings)| {
            log.after_min == 0
                && view.member(node).is_some()
                && log.report.committed.is_some_and(|end| reaches(&end, log))
        };
        let is_wanted = !replica.followed().intersection(slots).is_empty();
        self.expects_replay && replica.descends && is_wanted && self.logs().any(feeds)
    }

    /// The removed stores that may have records which the `sources` lack, and that are not `used`.
    pub fn missed(&self, tip: Candidate<'a>, used: &[NodeId], sources: &Shares, orphans: &SlotSet) -> Vec<NodeId> {
        let short_of = |position: Position| {
            let is_short = |it: &Replica| it.books != Some(&tip.ledger.totals) && it.position < position;
            sources
                .iter()
                .filter(|(source, _)| is_short(source))
                .fold(orphans.clone(), |all, (_, slots)| all.union(slots))
        };
        let is_missed = |id: NodeId| {
            let (slots, position) = match self.stores().find(|(node, _)| *node == id) {
                Some((_, held)) => {
                    (held_in_part(held).union(&self.gaps_of_backup(id, held)), held.summary.history.head().position)
                }
                None => (tip.ledger.view.placement.owned_by(id), Position::MAX),
            };
            let is_unused = self.known.is_removed(id, None) && !used.contains(&id);
            is_unused && position > 0 && !slots.intersection(&short_of(position)).is_empty()
        };
        self.known.nodes().filter(|node| node.role == Role::Store && is_missed(node.id)).map(|node| node.id).collect()
    }

    /// The slots that a backup's store was to hold, and of which it lacks anything. It may have been filling them.
    pub fn gaps_of_backup(&self, store: NodeId, held: &RecordHoldings) -> SlotSet {
        let followed =
            self.known.backups.contains(&store).then(|| held.summary.ledger.view.placement.followed_by(store));
        followed.unwrap_or_default().without(&held.complete)
    }

    /// The stores that were removed after the tip, and are silent or empty. Nothing says how far they had got, and no
    /// books count it.
    pub fn missed_since(&self, tip: Candidate<'a>) -> impl Iterator<Item = NodeId> {
        let view = &tip.ledger.view;
        let outlived = move |node: &Member| view.member(node.id).is_some() || may_join_after(view, node);
        let shows =
            |id: NodeId| self.stores().any(|(node, held)| node == id && held.summary.history.head().position > 0);
        let stores = self.known.nodes().filter(move |node| node.role == Role::Store && outlived(node));
        stores.map(|node| node.id).filter(move |id| self.known.is_removed(*id, None) && !shows(*id))
    }

    /// The removed ones among these `holders` whose records would reach no owner, since each that answers refuses them.
    pub fn shunned(&self, holders: &Shares, view: &View) -> Vec<NodeId> {
        let passed_on = |(holder, slots): &(&Replica, SlotSet)| {
            let owned = |refuses: bool| {
                let stores = self.stores().filter(|(node, _)| !self.known.backups.contains(node));
                let stores = stores
                    .filter(|(node, held)| refuses == (*node != holder.node && held.refused.contains(&holder.node)));
                stores.fold(SlotSet::default(), |all, (node, _)| all.union(&view.placement.owned_by(node)))
            };
            slots.without(&owned(true).without(&owned(false)))
        };
        let reached = holders.iter().fold(SlotSet::default(), |all, holder| all.union(&passed_on(holder)));
        holders.iter().filter(|(_, slots)| !slots.without(&reached).is_empty()).map(|(it, _)| it.node).collect()
    }

    /// Whether a sequencer or store that answers has seen the node's removal, and so refuses its certificate.
    pub fn is_refused(&self, node: NodeId) -> bool {
        let mut running = self.candidates().filter(|copy| !self.known.backups.contains(&copy.node));
        running.any(|copy| copy.ledger.view.registry.access.revoked.contains(&node))
    }

    /// Drops the stores that were removed in history that is lost, unless one may have records that no other has.
    ///
    /// Any store that has kept its disk may refuse it unseen. So unless a new one of its zone can copy from it, and no
    /// node is known to refuse it, it stays only if it alone holds some slots.
    pub fn pass_over_removed(&self, replicas: &mut Vec<Replica>, view: &View) {
        let is_removed = |replica: &Replica| self.known.is_removed(replica.node, Some(view));
        let is_needed = |old: &Replica| {
            let is_heir = |it: &Replica| {
                !is_removed(it) && it.slots.is_empty() && self.known.zone_of(it.node) == self.known.zone_of(old.node)
            };
            let is_usable = old.descends && !self.is_refused(old.node) && replicas.iter().any(is_heir);
            let is_as_full = |it: &Replica| it.descends && it.position > old.position || it.is_level_with(old);
            let kept =
                replicas.iter().filter(|it| !is_removed(it) && it.position > 0 && (!is_usable || is_as_full(it)));
            let own = if is_usable { held_in_part(old.held) } else { old.slots.clone() };
            old.position > 0 && !kept.fold(own, |slots, it| slots.without(&it.slots)).is_empty()
        };
        let spare = Vec::from_iter(replicas.iter().filter(|it| is_removed(it) && !is_needed(it)).map(|it| it.node));
        replicas.retain(|replica| !spare.contains(&replica.node));
    }
}

/// The slots of which a store has any records of its own history.
fn held_in_part(held: &RecordHoldings) -> SlotSet {
    held.remnants.iter().filter(|it| !it.is_foreign).fold(held.complete.clone(), |slots, it| slots.union(&it.slots))
}

impl Replica<'_> {
    pub fn head(&self) -> Mark {
        self.held.summary.history.head()
    }

    pub fn followed(&self) -> SlotSet {
        self.held.summary.ledger.view.placement.followed_by(self.node)
    }

    pub fn is_replaying(&self) -> bool {
        self.position > self.head().position
    }

    pub fn source(&self, slots: &SlotSet, orphans: &SlotSet) -> Source {
        Source { store: self.node, head: self.head(), slots: slots.clone(), orphans: orphans.intersection(slots) }
    }

    /// Whether no record was written between the two, so that each holds as much as the other.
    fn is_level_with(&self, other: &Self) -> bool {
        self.descends
            && other.descends
            && (self.position == other.position || self.books.is_some() && self.books == other.books)
    }
}

/// Replicas, each with the slots that it is to be a source of.
pub(super) type Shares<'r, 'a> = Vec<(&'r Replica<'a>, SlotSet)>;

/// The replicas that are the fullest for some slots, and the slots that none holds. Both lists of replicas are in
/// falling order of fullness.
///
/// A replica that is short of the `books` may yet get more of the old log before it hears of the recovery. So it shares
/// its slots with no other source, or the two could end up with different records.
pub(super) fn fullest<'r, 'a>(replicas: &'r [Replica<'a>], books: &Books) -> (Shares<'r, 'a>, SlotSet) {
    let (mut fullest, mut open) = (Vec::new(), SlotSet::from(Slots::ALL));
    for level in replicas.chunk_by(|one, other| one.is_level_with(other) && one.books == Some(books)) {
        let shares = level.iter().map(|replica| (replica, replica.slots.intersection(&open)));
        fullest.extend(shares.filter(|(_, slots)| !slots.is_empty()));
        open = level.iter().fold(open, |open, replica| open.without(&replica.slots));
    }
    (fullest, open)
}

/// What a store could give for slots of which [`fullest`] has not made it a source.
struct Offer<'r, 'a> {
    replica: &'r Replica<'a>,
    slots: SlotSet,
    /// It is about as full as a complete replica of the chosen history whose books count this much as spent.
    spent: u128,
    is_complete: bool,
    is_foreign: bool,
}

impl<'a> Replica<'a> {
    fn offers(&self, view: &View) -> Vec<Offer<'_, 'a>> {
        let (spent, owned) = (self.held.summary.ledger.spent(), view.placement.owned_by(self.node));
        let offer = |slots: SlotSet, spent, is_complete, is_foreign| Offer {
            replica: self,
            slots,
            spent,
            is_complete,
            is_foreign,
        };
        // A removed store owns nothing in the new view, and may have the most all the same.
        let kept = if owned.is_empty() { &self.followed() } else { &owned };
        let remnants = self.held.remnants.iter().map(|Remnant { slots, lacks, is_foreign }| {
            let spent = if *is_foreign || !self.descends { 0 } else { spent.saturating_sub(*lacks) };
            offer(slots.intersection(kept), spent, false, *is_foreign)
        });
        let strayed = (!self.descends).then(|| offer(self.slots.clone(), spent, true, false));
        remnants.chain(strayed).chain([offer(owned.without(&self.slots), 0, false, false)]).collect()
    }
}

impl Offer<'_, '_> {
    /// Whether it has more than a replica that is complete, if only as of long ago.
    fn beats(&self, holder: &Replica) -> bool {
        let (Some(books), Summary { history, .. }) = (holder.books, &self.replica.held.summary) else { return false };
        let has_passed = || {
            let head = holder.head();
            holder.descends
                && !holder.is_replaying()
                && history.head().generation() == head.generation()
                && history.covers(&head)
        };
        let is_fuller = self.spent > Totals::spent_in(books);
        match books.is_empty() {
            true => is_fuller || self.replica.held.records > 0,
            false => is_fuller && (!self.is_complete || has_passed()),
        }
    }
}

/// Gives each slot to whoever has most of it, unless a complete replica has all that the `books` count.
///
/// Returns the orphans, whose sources are not complete, and whether any of those has records of another history.
pub(super) fn adopt<'r, 'a>(
    replicas: &'r [Replica<'a>],
    view: &View,
    books: &Books,
    shares: &mut Shares<'r, 'a>,
) -> (SlotSet, bool) {
    let mut offers: Vec<Offer> = replicas.iter().flat_map(|replica| replica.offers(view)).collect();
    offers.sort_by_key(|it| Reverse((it.spent, it.is_complete, it.replica.held.records, it.replica.descends)));
    let (mut taken, mut orphans, mut is_foreign) = (SlotSet::default(), SlotSet::default(), false);
    for offer in offers {
        let stands = |holder: &Replica| holder.descends && holder.books == Some(books) || !offer.beats(holder);
        let kept = shares.iter().filter(|(holder, _)| stands(holder));
        let slots = kept.fold(offer.slots.without(&taken), |slots, (_, share)| slots.without(share));
        shares.iter_mut().for_each(|(_, share)| *share = share.without(&slots));
        match shares.iter_mut().find(|(replica, _)| replica.node == offer.replica.node) {
            Some((_, share)) => *share = share.union(&slots),
            None => shares.push((offer.replica, slots.clone())),
        }
        shares.retain(|(_, share)| !share.is_empty());
        orphans = if offer.is_complete { orphans } else { orphans.union(&slots) };
        is_foreign |= offer.is_foreign && !slots.is_empty();
        taken = taken.union(&slots);
    }
    (orphans, is_foreign)
}

/// Whether some replica of each slot can be complete at the end of this log, and none that is fuller would be dropped.
pub(super) fn reaches_every_slot(log: &LogHoldings, view: &View, replicas: &[Replica], fullest: &Shares) -> bool {
    let reached =
        |replica: &Replica| match replica.descends && !replica.is_reprieved && replica.position >= log.after_min {
            true if log.after_min == 0 => replica.slots.union(&replica.followed()),
            true => replica.slots.clone(),
            // It has left this history, so it will set its records aside and read the log from its start.
            false if log.after_min == 0 && replica.has_left => view.placement.owned_by(replica.node),
            false => Source::find(
                (&log.sources, log.sources_of),
                replica.node,
                &replica.head(),
                replica.held.sealed,
                &log.report.history,
            )
            .map(|source| source.slots.intersection(&replica.slots).union(&source.orphans))
            .unwrap_or_default(),
        };
    replicas.iter().fold(SlotSet::default(), |slots, replica| slots.union(&reached(replica))).covers(Slots::ALL)
        && fullest.iter().all(|(replica, slots)| !replica.is_reprieved || slots.without(&reached(replica)).is_empty())
}
