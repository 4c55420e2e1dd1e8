//! What may be lost, and what the new generation's first entry says of it.
//!
//! Records only accumulate, so what a complete replica lacks is bounded by what the books have counted since its position.

use super::Plan;
use super::sources::{Books, Replica};
use crate::recover::choose::Doubt;
use serde::Serialize;
use std::cmp::Reverse;
use tallow_protocol::{
    EpochNumber, EpochState, FeedGap, Generation, Loss, Position, SlotSet, Slots, Summary, Timestamp, Totals,
};

/// What may have been lost: spends that were answered and are not on record, so that their coins can be spent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Exposure {
    /// Every spend that was ever committed is on record.
    Nothing,
    /// The coins of the spends that are not on record were worth at most this much.
    AtMost(u128),
    /// There may have been any number of spends beyond those on record, or none.
    Unknown,
}

impl Exposure {
    /// Whether an operator who will bear this amount, if any, has accepted it.
    pub fn is_within(self, accepted: Option<u128>) -> bool {
        match self {
            Self::Nothing => true,
            Self::AtMost(bound) => accepted.is_some_and(|accepted| accepted >= bound),
            Self::Unknown => accepted.is_some(),
        }
    }
}

/// What says where the feeds' numbers go on after an unknown loss.
#[derive(Clone, Copy, Debug)]
pub(in crate::recover) struct Numbering {
    /// The last payout that the core system has saved, if the operator has said.
    pub last_payout: Option<u64>,
    /// The operator's wall clock.
    pub clock: Timestamp,
}

/// The slots that may lack something that the parent's books count, the position up to which none does, and the most that
/// they lack. Each slot gets all that the fullest complete copy of the lead's history has, and no more is counted on.
pub(super) fn shortfall(input_copies: &[&Replica], parent: &Summary) -> (SlotSet, Position, Books) {
    let (books, mut open) = (&parent.ledger.totals, SlotSet::from(Slots::ALL));
    let mut input_copies = Vec::from_iter(input_copies.iter().filter(|it| it.descends));
    input_copies.sort_by_key(|it| Reverse((it.reach.1 == Some(books), it.reach.0)));
    let (mut short, mut emptiest) = (open.clone(), (0, None));
    for input_copy in input_copies {
        if !input_copy.held.complete.intersection(&open).is_empty() {
            (open, emptiest) = (open.without(&input_copy.held.complete), input_copy.reach);
            short = if input_copy.reach.1 == Some(books) { open.clone() } else { short };
        }
    }
    let (position, had) = if open.is_empty() { emptiest } else { (0, None) };
    let since = |(epoch, totals): (&EpochNumber, &Totals)| {
        (*epoch, totals.since(had.and_then(|had| had.get(epoch)).unwrap_or(&Totals::default())))
    };
    let unrecorded: Books = books.iter().map(since).filter(|(_, totals)| *totals != Totals::default()).collect();
    (short, if unrecorded.is_empty() { parent.history.head().position } else { position }, unrecorded)
}

impl Plan {
    /// Whether an operator who will bear this amount has accepted it. Nothing waits for a removed node, so doing without
    /// its records takes their value, whatever else is unknown. If no books show that value, it is more than nothing.
    pub fn is_accepted(&self, amount: Option<u128>) -> bool {
        let forgone = Exposure::AtMost(Totals::spent_in(&self.unrecorded).max(1));
        self.exposure().is_within(amount) && (self.missed.is_empty() || forgone.is_within(amount))
    }

    /// All that the operator must accept.
    pub fn exposure(&self) -> Exposure {
        let stated = self.choice.unfinished.iter().map(|loss| loss.bound.map_or(Exposure::Unknown, Exposure::AtMost));
        stated.fold(self.new_exposure(), Exposure::max)
    }

    /// What may have been lost since the parent was written.
    fn new_exposure(&self) -> Exposure {
        match (self.choice.doubts.is_empty(), self.unrecorded.is_empty()) {
            (false, _) => Exposure::Unknown,
            (true, false) => Exposure::AtMost(Totals::spent_in(&self.unrecorded)),
            (true, true) => Exposure::Nothing,
        }
    }

    /// The plan as it stands for a bank that is clearing payments, whose stores will catch up with its log.
    ///
    /// Every other doubt would still be there after the fence, when it is too late to leave the bank running.
    pub fn without_lag(mut self) -> Self {
        self.choice.doubts.retain(|doubt| !matches!(doubt, Doubt::Uncounted | Doubt::Unreadable));
        self.choice.unfinished.clear();
        Self { unrecorded: Books::new(), ..self }
    }

    /// Whether a count of the sources' records could show that nothing is lost, once they have pooled.
    ///
    /// The books count the claims of a tail before any store has them, and do not count tombstones.
    pub fn may_prove_whole(&self) -> bool {
        let ledger = &self.choice.parent.ledger;
        self.choice.doubts == [Doubt::Unreadable]
            && (self.choice.unfinished.is_empty() && self.missed.is_empty() && self.tails.is_empty())
            && !ledger.awaits_recount()
            && ledger.view.epochs.iter().all(|epoch| epoch.state != EpochState::Archived)
    }

    /// The plan, once that count has shown it.
    pub fn proven_whole(mut self) -> Self {
        self.choice.doubts.clear();
        Self { unrecorded: Books::new(), are_books_short: false, ..self }
    }

    /// Whether nothing shows a loss, even if nothing rules one out.
    pub fn may_be_whole(&self) -> bool {
        let is_mere = |doubt: &Doubt| {
            matches!(doubt, Doubt::Unseen | Doubt::Abandoned | Doubt::Outage | Doubt::Silence | Doubt::Undone(_))
        };
        // Another run's loss hides the marks that it gave up, but may have rested on no more than such a doubt.
        let shows_nothing =
            |loss: &Loss| self.choice.has_every_mark && loss.unrecorded.is_empty() && loss.uncounted_through.is_none();
        self.choice.doubts.iter().all(is_mere)
            && self.unrecorded.is_empty()
            && self.choice.unfinished.iter().all(shows_nothing)
    }

    /// The loss with which a generation begins, if the operator has accepted this much.
    pub fn loss(&self, generation: Generation, accepted: Option<u128>, numbering: Numbering) -> Option<Loss> {
        let bound = match self.new_exposure() {
            Exposure::Nothing if self.choice.unfinished.is_empty() => return None,
            Exposure::Nothing => Some(0),
            Exposure::AtMost(bound) => Some(bound),
            Exposure::Unknown => None,
        };
        // A run that was interrupted may have granted the same amount already.
        let granted = self.choice.unfinished.iter().map(|loss| loss.accepted).sum();
        Some(Loss {
            generation,
            accepted: accepted?.saturating_sub(granted),
            bound,
            intact: self.intact,
            seconded: self.choice.seconded,
            folders: self.folders.clone(),
            unrecorded: self.unrecorded.clone(),
            uncounted_through: self.are_books_short.then_some(self.last_epoch),
            feed_gap: self.feed_gap(numbering),
        })
    }

    /// Where payouts go on, if the books may lack some that the core system has seen.
    pub fn last_payout(&self, Numbering { last_payout, clock }: Numbering) -> Option<u64> {
        let rivals = self.choice.others().filter_map(|(_, rival)| rival.last_payout);
        let pooled = self.bequest.payouts.iter().map(|payouts| payouts.last());
        let last = rivals.chain(pooled).fold(self.choice.parent.ledger.payouts.last(), u64::max);
        (self.exposure() == Exposure::Unknown)
            .then(|| last_payout.map_or_else(|| self.jump(last, clock), |given| given.max(last)))
    }

    /// Where a feed that has reached `last` goes on. A run that was interrupted has made its own jump already.
    fn jump(&self, last: u64, clock: Timestamp) -> u64 {
        let is_due = self.new_exposure() == Exposure::Unknown;
        if is_due { Loss::jump(last, self.choice.parent.ledger.view.time, clock) } else { last }
    }

    pub fn feed_gap(&self, numbering: Numbering) -> FeedGap {
        let (choice, ledger) = (&self.choice, &self.choice.parent.ledger);
        let last_deposit = choice.others().map(|(_, rival)| rival.last_deposit).fold(ledger.last_deposit(), u64::max);
        let gap = |last| FeedGap {
            after: Some(choice.shared_payout),
            overlaps: choice.shared_payout < ledger.payouts.last(),
            last,
            last_deposit: self.jump(last_deposit, numbering.clock) + choice.unsure_deposits,
            moved_deposits: choice.unsure_deposits,
            doubtful: ledger.newly_doubtful_payouts(choice.shared_payout, &self.bequest.payouts),
        };
        self.last_payout(numbering).map(gap).unwrap_or_default()
    }
}
