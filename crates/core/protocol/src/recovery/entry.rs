//! The entry with which `tallow recover` begins a generation, and the loss that an operator may accept with it.

use crate::{Epoch, Member, Placement, Service, Terms, View};
use crate::{
    EpochNumber, FeedGap, Generation, History, HoldId, Mark, NodeId, Position, SlotSet, Term, Timestamp, Totals,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use tallow_cashu::Point;

/// The first entry of a generation. It follows the furthest copy of the log that could be found.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    /// The term that it opens, and is the only entry of.
    pub term: Term,
    /// The voters from here on.
    pub voters: Vec<NodeId>,
    /// Present if no log could bring every range this far: the stores from which the others must copy.
    pub sources: Option<Vec<Source>>,
    /// What may have been lost, unless nothing was.
    pub loss: Option<Loss>,
    /// Present if the operator had made changes in the history that is lost.
    pub amendment: Option<Amendment>,
    /// The new [hold on mints](crate::Ledger::mint_hold). Every loss comes with one.
    pub mint_hold: Option<HoldId>,
    /// What the list of changes says of it. A recovery of format version 4 is not listed.
    pub attribution: Option<crate::Attribution>,
    /// What the entries after this one write again.
    pub adoption: Adoption,
    /// The [furthest time](crate::Ledger::furthest_time) that another history reached, if this one has not. Otherwise zero.
    pub furthest_time: crate::Timestamp,
    /// What the sources have yet to read from the archive.
    pub restoring: Option<crate::Restoring>,
}

/// Describes the claims that a recovery from the stores keeps of the old logs' tails.
///
/// A store cannot take a record back, so it gets none from a tail. The claims follow the generation's first entry as
/// [repair claims](crate::Provisos::is_repair), and stores get them from the log once they have committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Adoption {
    /// For each adopted entry, the entry that first held its claims. If this generation never commits, the next recovery
    /// judges the claims as those entries.
    pub origins: Vec<Mark>,
    /// The adopted claims include all that the log before this generation has after this position. A store may lack those
    /// records until it has applied the adopted entries.
    pub after: Option<Position>,
    /// The adopted writes that the totals count already, or that the stores hold already. They add nothing to the books.
    pub rewritten: BTreeMap<EpochNumber, Totals>,
}

/// The parts of the view that an operator changes, as a recovery leaves them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    /// The keys that may sign treasury notes.
    pub treasury_keys: Vec<Point>,
    /// Every epoch. None is left out, or goes back to an earlier stage.
    pub epochs: Vec<Epoch>,
    /// Every node. One that is left out is revoked.
    pub members: Vec<Member>,
    /// Which stores hold which keys.
    pub placement: Placement,
    /// The bank's terms. An amendment of format version 4 has none, and its epochs take the bank's one fee.
    pub terms: Option<Terms>,
    /// What is paused.
    pub paused: BTreeSet<Service>,
    /// The keys that have replaced the charter's.
    pub later_receipt_keys: Vec<Point>,
    /// The keys of the feeds, the named operators and the latest upgrade.
    pub controls: crate::Controls,
    /// If present, the ledger's [`at_risk`](crate::Ledger::at_risk) is at most this from here on.
    pub at_risk: Option<u64>,
}

impl Amendment {
    /// One that leaves this view as it is.
    pub fn of(view: View) -> Self {
        let View { treasury_keys, epochs, members, placement, terms, paused, later_receipt_keys, controls, .. } = view;
        let (terms, at_risk) = (Some(terms), None);
        Self { treasury_keys, epochs, members, placement, terms, paused, later_receipt_keys, controls, at_risk }
    }
}

impl Recovery {
    /// One that loses nothing, and after which the log goes on.
    pub fn new(term: Term, voters: Vec<NodeId>) -> Self {
        let (sources, loss, amendment, mint_hold, attribution, adoption) = Default::default();
        Self {
            term,
            voters,
            sources,
            loss,
            amendment,
            mint_hold,
            attribution,
            adoption,
            furthest_time: 0,
            restoring: None,
        }
    }
}

/// A recovery as the log holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoggedRecovery {
    pub(crate) recovery: Recovery,
    /// Its bytes, if they are in an older encoding. The log's hashes cover them, so they are never rewritten.
    pub(crate) original: Option<Vec<u8>>,
}

impl From<Recovery> for Box<LoggedRecovery> {
    fn from(recovery: Recovery) -> Self {
        Box::new(LoggedRecovery { recovery, original: None })
    }
}

impl std::ops::Deref for LoggedRecovery {
    type Target = Recovery;

    fn deref(&self) -> &Recovery {
        &self.recovery
    }
}

impl View {
    /// The view with the changes of a recovery, if it has any.
    pub fn amended(&self, amendment: Option<&Amendment>) -> Self {
        let Some(Amendment {
            treasury_keys,
            mut epochs,
            members,
            placement,
            terms,
            later_receipt_keys,
            paused,
            controls,
            at_risk: _,
        }) = amendment.cloned()
        else {
            return self.clone();
        };
        let mut registry = self.registry.clone();
        registry.change_members(&self.members, &members);
        let terms = terms.unwrap_or_else(|| {
            epochs.iter_mut().for_each(|epoch| epoch.fee_ppk = self.terms.fee_ppk);
            self.terms.clone()
        });
        let mut view = Self {
            treasury_keys,
            epochs,
            members,
            placement,
            registry,
            terms,
            later_receipt_keys,
            paused,
            ..self.clone()
        };
        view.set_controls(controls);
        view
    }
}

/// A store that holds the fullest copy of some slots. It goes straight to the new generation, and stays complete.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Source {
    /// The store.
    pub store: NodeId,
    /// How far it had durably got.
    pub head: Mark,
    /// The slots.
    pub slots: SlotSet,
    /// Those of them that no store held completely. Whatever this one has of them counts as complete from here on.
    pub orphans: SlotSet,
}

impl Source {
    /// What a store keeps if it now stands at `head`, among the `sources` with which a `generation` began.
    ///
    /// Only the disk that the recovery has `sealed` counts. Another at the same entry lacks what that one backfilled, and
    /// one further on may hold spends that its peers never get. The sealed one may have got more of the `history` since.
    pub fn find<'a>(
        (sources, generation): (&'a [Self], Generation),
        store: NodeId,
        head: &Mark,
        sealed: Generation,
        history: &History,
    ) -> Option<&'a Self> {
        let is_on = |source: &Self| *head == source.head || *head > source.head && history.covers(head);
        let has_reached = |source: &Self| sealed == generation && is_on(source);
        sources.iter().find(|source| source.store == store && has_reached(source))
    }
}

/// Spends that may have been answered and are not on record, so that their coins can be spent again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    /// The generation that began with it.
    pub generation: Generation,
    /// The value by which the keysets together may be overdrawn. It covers nothing that the books have forgotten.
    pub accepted: u128,
    /// The most that the coins of those spends were worth, if that is known.
    pub bound: Option<u128>,
    /// Every range has all records up to this position. A store that got further may hold some that the rest lack.
    pub intact: Position,
    /// How far the whole logs of two voters both held the history that went on, if two did. It
    /// [ends the tails](crate::Retention::has_replaced) of the logs that were silent.
    pub seconded: Option<Position>,
    /// The [folders](crate::message::recover::InputCopy::fingerprint) that its recovery read. A node is sealed instead.
    pub folders: Vec<crate::Fingerprint>,
    /// The most by which the records can fall short of the books. A [recount](crate::Recount) replaces this estimate.
    pub unrecorded: BTreeMap<EpochNumber, Totals>,
    /// Present if the books were taken from another position than the records: the last epoch whose records can
    /// therefore exceed them.
    pub uncounted_through: Option<EpochNumber>,
    /// The numbers that are passed over, because the core system may have seen them.
    pub feed_gap: FeedGap,
}

impl Loss {
    /// How far a feed's numbers jumped after an unknown loss in format version 2. They still jump about as far at least, if
    /// the clock is no help.
    pub const NUMBERS_SKIPPED: u64 = 1_000_000_000;
    /// No feed grows this fast. Every jump ends at a multiple of it.
    pub const NUMBERS_PER_SECOND: u64 = 1_000_000;

    /// The number after which a feed goes on after an unknown loss, if the books have reached `last` at log time `then`.
    ///
    /// The history that is lost may have had such a jump of its own, as when one backup is restored twice. Nothing of it
    /// is left to count from, so the numbers follow the operator's clock. Even a wrong one moves on between two
    /// recoveries, so if its reading will not do as a number, it still sets the length of the jump.
    pub fn jump(last: u64, then: Timestamp, now: Timestamp) -> u64 {
        // Readers hold numbers in doubles, so either jump must leave room below 2^53.
        let by_clock = now.saturating_mul(Self::NUMBERS_PER_SECOND);
        if now >= then / 2 && (last + 1..1 << 52).contains(&by_clock) {
            return by_clock;
        }
        let least = (last + Self::NUMBERS_SKIPPED / 2).next_multiple_of(Self::NUMBERS_SKIPPED);
        least + now.wrapping_sub(then) % (1 << 24) * Self::NUMBERS_PER_SECOND
    }
}

impl History {
    /// Whether a store that stands at `head` holds only records that the other replicas hold or will get.
    ///
    /// `losses` are those in this log's ledger.
    pub fn descends_from(&self, head: &Mark, losses: &[Loss]) -> bool {
        let strands = |loss: &Loss| loss.generation > head.generation() && head.position > loss.intact;
        self.covers(head) && !losses.iter().any(strands)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::START;

    #[test]
    fn a_second_restore_of_one_backup_passes_the_numbers_that_followed_the_first() {
        let first = Loss::jump(7, START, START + 60);
        assert!(Loss::jump(7, START, START + 61) >= first + Loss::NUMBERS_PER_SECOND);
    }

    /// fork-3, bolt-1
    #[test]
    fn a_later_disk_of_a_source_that_the_recovery_never_saw_keeps_nothing() {
        let (mut history, generation) = (History::default(), Generation { number: 1, nonce: 0 });
        let [named, later, _] =
            [Some(Term::default()), None, Some(Term { generation, ..Term::default() })].map(|opens| {
                history.push(opens, [1; 16]);
                history.head()
            });
        let sources =
            [Source { store: NodeId(10), head: named, slots: SlotSet::default(), orphans: SlotSet::default() }];
        let keeps = |head, sealed| Source::find((&sources, generation), NodeId(10), head, sealed, &history).is_some();
        assert!(keeps(&named, generation) && keeps(&later, generation));
        for other in [Generation::default(), Generation { number: 2, nonce: 0 }] {
            assert!(!keeps(&named, other) && !keeps(&later, other));
        }
    }

    /// treasury-known-core-9
    #[test]
    fn two_restores_under_a_wrong_clock_share_no_number() {
        let ahead = Loss::jump(7, START, START + 5000);
        for last in [7, ahead + 1] {
            for now in [0, START - 3600, START + 10, 1 << 40, u64::MAX - 1] {
                let [first, second] = [now, now + 1].map(|now| Loss::jump(last, START, now));
                assert!(first > last + 500_000_000 && second < 1 << 52, "{last} at {now}");
                assert!(second >= first + Loss::NUMBERS_PER_SECOND, "{last} at {now}");
            }
        }
    }
}
