//! Which stores a new generation takes its records from, if no log can bring them there.
//!
//! Records only accumulate, so what a complete replica lacks is bounded by what the books have counted since its
//! position. Slots that no store holds completely go to the replica with the most records, and may lack anything.

use super::histories::Candidate;
use super::plan::Inventory;
use std::collections::BTreeMap;
use tallow_protocol::message::recover::{LogHoldings, RecordHoldings};
use tallow_protocol::{EpochNumber, Loss, Mark, NodeId, Position, SlotSet, Slots, Source, Totals, View};

pub(super) type Books = BTreeMap<EpochNumber, Totals>;

/// A store, as it will be once it has replayed what it can.
pub(super) struct Replica<'a> {
    pub node: NodeId,
    pub held: &'a RecordHoldings,
    /// What it holds completely, which may have moved to other stores since.
    slots: SlotSet,
    /// Whether it is on the chosen history.
    pub descends: bool,
    /// Whether only the loss that an interrupted run wrote down would make it drop its records.
    is_reprieved: bool,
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
        let feeds = |log: &&LogHoldings| self.expects_replay && descends && head.position >= log.after_min;
        let ends = self.logs().map(|(_, log)| log).filter(feeds).filter_map(|log| Some((log.report.committed?, log)));
        let end = ends.filter(|(end, _)| *end > head && tip.history.covers(end)).max_by_key(|(end, _)| *end);
        let (position, books) = match end {
            Some((end, log)) => (end.position, Some(&log.committed_totals)),
            None if head == tip.history.head() => (head.position, Some(&tip.ledger.totals)),
            None => (head.position, held.has_books.then_some(&held.summary.ledger.totals)),
        };
        Replica { node, held, slots: held.complete.clone(), descends, is_reprieved, position, books }
    }

    /// Drops the stores that were removed in history that is lost, unless one alone holds some slots.
    ///
    /// Their certificates are revoked all the same, so nobody could read or copy from them.
    pub fn pass_over_removed(&self, replicas: &mut Vec<Replica>, view: &View) {
        let is_removed = |replica: &Replica| self.known.is_removed(replica.node, Some(view));
        let kept = replicas.iter().filter(|replica| !is_removed(replica));
        let held = kept.fold(SlotSet::default(), |slots, replica| slots.union(&replica.slots));
        replicas.retain(|replica| !is_removed(replica) || !replica.slots.without(&held).is_empty());
    }
}

impl Replica<'_> {
    pub fn head(&self) -> Mark {
        self.held.summary.history.head()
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
type Shares<'r, 'a> = Vec<(&'r Replica<'a>, SlotSet)>;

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

/// Gives each slot that nobody holds completely to one of its owners: the one with the most records.
pub(super) fn adopt<'r, 'a>(orphans: &SlotSet, replicas: &'r [Replica<'a>], view: &View, shares: &mut Shares<'r, 'a>) {
    for range in &view.placement.ranges {
        let slots = orphans.intersection(&range.slots.into());
        let owners = replicas.iter().filter(|replica| range.replicas.contains(&replica.node) && !slots.is_empty());
        let Some(best) = owners.max_by_key(|replica| (replica.held.records, replica.descends)) else { continue };
        match shares.iter_mut().find(|(replica, _)| replica.node == best.node) {
            Some((_, share)) => *share = share.union(&slots),
            None => shares.push((best, slots)),
        }
    }
}

/// Whether some complete replica of each slot can follow this log to its end, and none that is fuller would be dropped.
pub(super) fn reaches_every_slot(log: &LogHoldings, replicas: &[Replica], fullest: &Shares) -> bool {
    let reached =
        |replica: &Replica| match replica.descends && !replica.is_reprieved && replica.position >= log.after_min {
            true => replica.slots.clone(),
            false => Source::find(&log.sources, replica.node, &replica.head(), &log.report.history)
                .map(|source| source.slots.intersection(&replica.slots).union(&source.orphans))
                .unwrap_or_default(),
        };
    replicas.iter().fold(SlotSet::default(), |slots, replica| slots.union(&reached(replica))).covers(Slots::ALL)
        && fullest.iter().all(|(replica, slots)| !replica.is_reprieved || slots.without(&reached(replica)).is_empty())
}
