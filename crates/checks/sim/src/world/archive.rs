//! The bank's archive, and the checks on it: it holds only commits, and the core system hears of nothing before it does.

use super::World;
use crate::Violation;
use crate::observer::{Inquiry, Rows, Shelved};
use crate::report::require;
use std::sync::Arc;
use std::time::Duration;
use tallow_admin::Recover;
use tallow_archive::{Archive, ArchiveInputCopy, Catalogue, Condition, SimBucket};
use tallow_cashu::treasury::Answer;
use tallow_protocol::message::operation::Outcome;
use tallow_protocol::message::recover::{Holdings, InputCopy};
use tallow_protocol::{EpochState, Mark, Message, NodeId, SlotSet, Slots};

#[derive(Default)]
pub(crate) struct Archived {
    pub bucket: SimBucket,
    /// The furthest entry that it has been seen to hold, and the last payout and deposit as of any such entry. A bucket that
    /// loses them afterwards is not the bank's fault.
    pub furthest: Mark,
    last_payout: u64,
    last_deposit: u64,
    /// The first object of the last chain that was seen to lead back to every record. Only such a chain holds an entry.
    complete_chain: Option<u64>,
    /// Whether a recovery has been given it.
    pub was_offered: bool,
    pub(super) risk: super::at_risk::RiskWatch,
}

impl Archived {
    /// The archive as it is now, whatever fault the bucket has.
    pub fn snapshot(&self) -> Archive {
        self.bucket.undamaged().archive()
    }

    fn look(&mut self, archive: &Archive) {
        let catalogue = Catalogue { flaws: Vec::new(), ..archive.catalogue().expect("a copy has no faults") };
        let (is_complete, tip) = (catalogue.complete().covers(Slots::ALL), catalogue.tip);
        let chain = tip.state.chain.map(|chain| chain.first);
        if !is_complete && chain.is_some() && chain != self.complete_chain {
            return;
        }
        self.complete_chain = chain.or(self.complete_chain);
        let Some(summary) = archive.summary(&tip).expect("a copy has no faults") else { return };
        self.furthest = self.furthest.max(tip.state.mark);
        self.last_payout = self.last_payout.max(summary.ledger.payouts.last());
        self.last_deposit = self.last_deposit.max(summary.ledger.last_deposit());
    }

    /// Whether a complete chain has held this payout, deposit and entry.
    ///
    /// A new chain can begin while an answer is on its way. So what the one before it came to hold after the last look counts too.
    fn has_held(&mut self, payout: u64, deposit: u64, entry: Option<Mark>) -> bool {
        let was_seen = |it: &Self| payout <= it.last_payout && deposit <= it.last_deposit && entry <= Some(it.furthest);
        if !was_seen(self) {
            let earlier = self.bucket.undamaged();
            let tip = || earlier.archive().tip().expect("a copy has no faults");
            if let Some(chain) = tip().state.chain.filter(|chain| Some(chain.first) != self.complete_chain) {
                while tip().number >= chain.first {
                    earlier.roll_back(1);
                }
                self.look(&earlier.archive());
            }
        }
        was_seen(self)
    }
}

impl World {
    pub(super) fn set_archives_clock(&self) {
        if let Some(archived) = &self.archive
            && let Some(error) = self.setup.archive_clock_error()
        {
            archived.bucket.set_time(Duration::from_secs(self.wall_clock().as_secs().saturating_add_signed(error)));
        }
    }

    /// Takes note of how far the archive has got.
    pub(crate) fn look_at_archive(&mut self) {
        self.follow_archive().unwrap_or_else(|violation| self.fail(violation));
        self.archive.iter_mut().for_each(|archived| archived.look(&archived.snapshot()));
    }

    /// Gives a recovery the archive. The operator waits for a bucket that is down, so that one is always in reach.
    pub(super) fn offer_archive(&mut self, recover: &mut Recover, inquiry: &mut Inquiry) {
        let Some(bucket) = self.archive.as_ref().map(|archived| archived.bucket.clone()) else { return };
        bucket.set_condition(Condition::Sound);
        bucket.cut_off([]);
        self.follow_archive().unwrap_or_else(|violation| self.fail(violation));
        // Damage that verifying calls harmless stays, and the judge then demands every record in spite of it.
        let found = bucket.archive().verify(|_| true, drop).expect("the bucket is sound");
        let is_harmless = found.restorable.covers(Slots::ALL) && found.has_books();
        if !is_harmless {
            bucket.make_readable();
        } else if !found.unreadable.is_empty() {
            self.coverage.hit("recover: an object of the archive is unreadable");
        }
        if self.setup.disaster.is_some() && !is_harmless {
            bucket.mend();
        } else if !found.damage.is_empty() {
            self.coverage.hit("recover: the archive is damaged");
        }
        self.archive.iter_mut().for_each(|archived| archived.was_offered = true);
        let input_copy =
            ArchiveInputCopy::open(bucket.archive(), |call| call(), true, |_| {}).expect("the bucket is sound");
        let Some(input_copy) = input_copy else { return };
        self.coverage.hit("recover: the archive is given");
        // The judge knows which records an archive has only if the bank has lost none.
        let is_newest_first = self.setup.newest_first && input_copy.summary().ledger.losses.is_empty();
        let input_copy = if is_newest_first { input_copy.newest_first() } else { input_copy };
        // The judge demands of it what the wire showed of its history, if it calls itself complete and has lost nothing.
        let holdings = input_copy.holdings();
        let Holdings::Records(held) = &holdings else { unreachable!("an archive holds records") };
        let is_whole = self.setup.disaster.is_some() && held.summary.ledger.losses.is_empty();
        let records = self.observer.tree.claims_through(held.head(), 0).flat_map(|(_, claim)| claim.into_records());
        let records = records.filter(|record| is_whole && held.complete.contains(&record.key)).collect();
        let shelved = Shelved { all: Rows { records, ..Rows::default() }, ..Shelved::default() };
        inquiry.folders.push((NodeId(0), holdings, Arc::new(shelved)));
        recover.add_input_copy(Box::new(input_copy));
    }

    /// Checks an answer that a signer gives the core system.
    pub(super) fn check_is_archived(&mut self, to: NodeId, message: &Message) -> Result<(), Violation> {
        let (Message::Replies(replies), Some(_)) = (message, &self.archive) else { return Ok(()) };
        for (id, outcome) in replies.outcomes.iter() {
            let (payout, deposit, entry) = match outcome {
                Outcome::Swapped(_) if self.observer.makes_money((to, id)) => {
                    self.coverage.hit("archive: an issue or a redemption is answered");
                    (0, 0, self.observer.entry_of((to, id)))
                }
                Outcome::Treasury(ref answer) => match &**answer {
                    Answer::Payouts(page) => (page.page.last, 0, None),
                    Answer::Deposits(page) => (0, page.page.last, None),
                    Answer::Cancelled(_) | Answer::Deposited(_) | Answer::Recorded { .. } => {
                        (0, 0, self.observer.entry_of((to, id)))
                    }
                    _ => continue,
                },
                _ => continue,
            };
            self.look_at_archive();
            self.coverage.hit("archive: the core system is answered");
            let archived = self.archive.as_mut().expect("it was just seen");
            let (is_archived, furthest) = (archived.has_held(payout, deposit, entry), archived.furthest);
            require!(is_archived, NotSaved, "the core system got {outcome:?}, and the archive ends at {furthest:?}");
        }
        Ok(())
    }

    /// Has every call to the bucket fail that comes from the zone of the latest leader.
    pub(crate) fn cut_leader_off_from_archive(&mut self) {
        let zone = self.observer.leader().map(|leader| &self.nodes[&leader].member.zone);
        let machines = self.ids(|member| Some(&member.zone) == zone);
        self.archive.iter().for_each(|archived| archived.bucket.cut_off(machines.iter().map(|id| id.0)));
    }

    /// Whether a run that is to restore the newest keysets first has none to leave for later yet. It waits only while faults last.
    pub(crate) fn awaits_older_keysets(&self) -> bool {
        let Some(archived) = self.archive.as_ref().filter(|_| self.setup.newest_first) else { return false };
        let catalogue = archived.snapshot().catalogue().expect("a copy has no faults");
        let based: SlotSet = catalogue.chained_bases().map(|base| base.slots).collect();
        let has_retired = self.log().view().epochs.iter().any(|epoch| epoch.state > EpochState::Issuing);
        !(has_retired && based.covers(Slots::ALL)) && self.now() < self.setup.faults_for * 3 / 4
    }

    /// The last entry that the archive holds, if the bank has one.
    pub(crate) fn archive_end(&self) -> Option<Mark> {
        Some(self.archive.as_ref()?.snapshot().tip().expect("a copy has no faults").state.mark)
    }

    /// What the archive still lacks of a bank that has healed, whose log had reached this entry.
    pub(crate) fn archive_lacks(&self, reached: Mark) -> Option<String> {
        let catalogue = self.archive.as_ref()?.snapshot().catalogue().expect("a copy has no faults");
        let is_whole = catalogue.tip.state.mark >= reached && catalogue.complete().covers(Slots::ALL);
        (!is_whole).then(|| format!("the archive is behind or incomplete: {catalogue:?}"))
    }

    /// At the end of a run, the archive ends at a commit, and has the books as of that.
    pub(crate) fn check_archive(&mut self) -> Result<(), Violation> {
        let Some(archive) = self.archive.as_ref().map(Archived::snapshot) else { return Ok(()) };
        let found = archive.verify(|chunk| tallow_store::is_sound_chunk(chunk), drop).expect("a copy has no faults");
        let end = found.catalogue.tip.state.mark;
        self.coverage.add("archive: bases at the end", found.catalogue.bases.len() as u64);
        for base in &found.catalogue.bases {
            let pieces = archive.index(base).ok().flatten().unwrap_or_default().pieces;
            let inherited = pieces.iter().filter(|piece| piece.id.writer != *base).count();
            self.coverage.add("archive: pieces that a base has inherited", inherited as u64);
        }
        self.coverage.add("archive: pruned or begun again", (!found.catalogue.has_genesis).into());
        let is_commit = end.position > self.log().position() || self.log().holds(end);
        require!(is_commit, LogsDisagree, "the archive ends at {end:?}, which is not in the log");
        // A roll-back in the middle of a write leaves a hole, and one after a pruning can take what made that safe.
        let is_spared = ["bucket: RollBack", "bucket: LostEnd"].iter().all(|it| !self.coverage.0.contains_key(*it));
        require!(!is_spared || found.is_sound(), NotSaved, "the archive is not sound: {:?}", found.damage);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_archive::{Appended, Chain, TipState};
    use tallow_protocol::{History, Ledger, Summary, fixture};

    #[test]
    fn an_entry_counts_if_a_complete_chain_held_it_between_two_looks() {
        for is_from_genesis in [true, false] {
            let mut archived = Archived::default();
            let archive = archived.bucket.archive();
            let mark = |position| Mark { position, ..Mark::default() };
            for (first, position) in [(1, 42), (1, 44), (3, 54)] {
                let tip = archive.tip().unwrap();
                let is_from_genesis = is_from_genesis && first == 1;
                let chain = Some(Chain { first, began_at: 0, is_from_genesis, last_summary: tip.number + 1 });
                let state = TipState { mark: mark(position), chain, ..TipState::default() };
                let summary = Summary { history: History::default(), ledger: Ledger::new(fixture::view(1)) };
                assert!(matches!(archive.append(&tip, state, Vec::new(), Some(summary)), Ok(Appended::Done(_))));
            }
            archived.look(&archive);
            assert_eq!(archived.furthest, Mark::default(), "the present chain is incomplete");
            assert_eq!(archived.has_held(0, 0, Some(mark(44))), is_from_genesis);
            assert!(!archived.has_held(0, 0, Some(mark(45))) && !archived.has_held(0, 0, Some(mark(54))));
            assert!(!archived.has_held(1, 0, None) && !archived.has_held(0, 1, None));
        }
    }
}
