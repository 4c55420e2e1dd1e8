//! What a source must take from other nodes before the new generation begins, so that no record in reach is lost.
//!
//! A source that is behind or damaged may lack records that a damaged peer or a trimmed log still has. Records
//! are written once, so it can add all that any copy of the chosen history holds. But two histories can give one key
//! different records, so a source that has any of another's takes nothing.

use super::histories::Candidate;
use super::plan::Inventory;
use super::sources::{Replica, Shares};
use std::collections::BTreeMap;
use tallow_protocol::message::recover::{LogHoldings, RecordHoldings};
use tallow_protocol::{History, Loss, Lot, Mark, NodeId, Position, SlotSet, Slots, Summary, View};

impl<'a> Inventory<'a> {
    /// Whether every record that a store has, or may yet be fed, is of this history, though its last entries may not be.
    /// Disks that have gone back and idled leave such stores.
    pub fn has_only_idled(&self, held: &RecordHoldings, tip: Candidate, losses: &[Loss]) -> bool {
        let Summary { history, ledger } = &held.summary;
        let mut onward = self.candidates().filter(|copy| copy.history.covers(&history.head()));
        tip.history.descends_from(&held.written, losses) && onward.all(|copy| copy.ledger.totals == ledger.totals)
    }

    /// For each source that has work to do, the lots that it has yet to take. One that has [`stale`] lots drops those first.
    ///
    /// If a term was written twice, no outline shows who is on which side. Then only the chosen log gives, and only to a
    /// source whose last entry is in another term, or is that log's last commit, hash and all.
    pub fn lots(
        &self,
        (tip, losses, members): (Candidate<'a>, &[Loss], &View),
        replicas: &[Replica],
        (sources, orphans): (&Shares, &SlotSet),
        is_forked: bool,
    ) -> BTreeMap<NodeId, Vec<Lot>> {
        let backups = self.stores().filter(|(node, _)| self.known.backups.contains(node));
        let backups = Vec::from_iter(backups.map(|(node, held)| self.replica(node, held, tip, losses, false)));
        let stores = replicas.iter().chain(&backups).filter(|replica| replica.descends && replica.head().position > 0);
        let stores = stores.map(|it| (it.node, it.slots.union(&it.followed()), None, it.head()));
        let logs = self.logs().filter_map(|(node, log)| {
            let (head, committed) = (log.report.history.head(), log.report.committed);
            // One that has met a later generation names no commit until it gets there, and still has its entries.
            if committed.is_none() && head.generation() >= log.report.lineage.generation {
                return None;
            }
            // A commit reaches a log's disk only with the next write, so the tail may hold confirmed spends.
            // But nobody has compared its hashes, so it may be the other version of a term that was written twice.
            let is_spare = |own: &LogHoldings| {
                let gives = own.report.committed.is_some() && !self.known.is_removed(tip.node, Some(members));
                gives && own.after_min <= committed.map_or(log.after_min, |it| it.position)
            };
            let is_foreign = |own: &LogHoldings| log.is_forked && !own.is_forked;
            let skips_tail = head != tip.history.head() && tip.log.is_some_and(|own| is_foreign(own) || is_spare(own));
            let mut ends = [head].into_iter().chain(committed).skip(skips_tail.into());
            let end = ends.find(|end| tip.history.descends_from(end, losses))?;
            let position = log.after_min;
            let after =
                Mark { term: log.report.history.term_at(position).unwrap_or_default(), position, hash: [0; 16] };
            (position < end.position).then(|| (node, Slots::ALL.into(), Some(after), end))
        });
        // The furthest comes last. If it were stopped once its lot is taken, that lot would be stale.
        let mut logs = Vec::from_iter(logs);
        logs.sort_by_key(|(.., end)| *end);
        // A removed node takes part if nobody here has seen its certificate revoked. A backup needs none.
        let is_kept = |node: NodeId| {
            !self.known.is_removed(node, Some(members)) || self.known.backups.contains(&node) || !self.is_refused(node)
        };
        let is_sure = |donor: NodeId| !is_forked || donor == tip.node;
        let donors: Vec<_> = stores.chain(logs).filter(|(node, ..)| is_kept(*node) && is_sure(*node)).collect();

        let mut lots = BTreeMap::<NodeId, Vec<Lot>>::new();
        let is_unmixed = |Replica { descends, held, .. }: &Replica| {
            let head = held.summary.history.head();
            let is_on_history = match is_forked {
                true => {
                    let is_in_doubt = self.marks().iter().any(|mark| mark.forked().term == head.term);
                    tip.log.is_some_and(|log| !is_in_doubt || log.report.committed == Some(head))
                        && tip.history.descends_from(&head, losses)
                        && held.backfilled.iter().all(|lot| is_sure(lot.donor))
                }
                false => *descends || self.has_only_idled(held, tip, losses),
            };
            is_on_history && held.remnants.iter().all(|remnant| !remnant.is_foreign)
        };
        for (source, share) in sources.iter().filter(|(source, _)| is_kept(source.node) && is_unmixed(source)) {
            if !stale(source.held, tip.history).is_empty() {
                lots.insert(source.node, Vec::new());
                continue;
            }
            let share = &share.without(&foreign_slots(source.held, tip.history));
            let is_full = source.books == Some(&tip.ledger.totals);
            let position = if source.descends { source.position } else { source.held.written.position };
            for &(donor, ref slots, after, head) in donors.iter().filter(|(donor, ..)| *donor != source.node) {
                // It can remember a removal that its records are too old to show.
                if after.is_some() && source.held.refused.contains(&donor) {
                    continue;
                }
                let is_further = !is_full && head.position > position;
                let useful = if is_further { share.clone() } else { share.intersection(orphans) };
                for &slots in useful.intersection(slots).stretches() {
                    let lot = Lot { donor, slots, after, head };
                    if !lot.is_among(&source.held.backfilled) {
                        lots.entry(source.node).or_default().push(lot);
                    }
                }
            }
        }
        lots
    }

    /// The furthest position of a backup up to which the sources have every record, with all that they have taken of the
    /// backups. No spend of such a backup is given up, so a later recovery can use it again.
    pub fn made_whole_through(&self, tip: Candidate<'a>, sources: &Shares, orphans: &SlotSet) -> Option<Position> {
        let backups = || self.stores().filter(|(node, _)| self.known.backups.contains(node));
        let whole_through = |position: Position, (source, share): &(&Replica, SlotSet)| {
            let taken = backups().flat_map(|(donor, held)| {
                let head = held.summary.history.head();
                let is_of_it = move |lot: &&Lot| (lot.donor, lot.head) == (donor, head) && head.position >= position;
                source.held.backfilled.iter().filter(is_of_it).map(|lot| held.complete.intersection(&lot.slots.into()))
            });
            let taken = taken.fold(SlotSet::default(), |all, slots| all.union(&slots));
            let taken = taken.without(&foreign_slots(source.held, tip.history)).intersection(share);
            let has_own = source.position >= position || source.books == Some(&tip.ledger.totals);
            if has_own { taken.union(&share.without(orphans)) } else { taken }
        };
        let is_whole = |position: &Position| {
            let whole = sources.iter().filter(|(it, _)| it.descends).map(|it| whole_through(*position, it));
            whole.fold(SlotSet::default(), |all, slots| all.union(&slots)).covers(Slots::ALL)
        };
        let heads = backups().map(|(_, held)| held.summary.history.head()).filter(|head| tip.history.covers(head));
        heads.map(|head| head.position).filter(is_whole).max()
    }
}

/// The lots that a store has taken for an earlier plan, that this history lacks, and that the store can drop.
pub(super) fn stale(held: &RecordHoldings, history: &History) -> Vec<Lot> {
    let is_stale = |lot: &&Lot| !history.covers(&lot.head) && !held.withdrawn.covers(lot.slots);
    held.backfilled.iter().filter(is_stale).cloned().collect()
}

fn foreign_slots(held: &RecordHoldings, history: &History) -> SlotSet {
    held.backfilled.iter().filter(|lot| !history.covers(&lot.head)).map(|lot| lot.slots).collect()
}

/// Whether a run that chose another history has left records among the orphans, which would come into use with the rest.
pub(super) fn has_foreign_lots(tip: Candidate, sources: &Shares, orphans: &SlotSet) -> bool {
    sources
        .iter()
        .any(|(it, share)| !share.intersection(orphans).intersection(&foreign_slots(it.held, tip.history)).is_empty())
}
