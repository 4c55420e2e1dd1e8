//! Readers of format version 6, which release 0.6.0 wrote, and the effect of its raises of the books.
//!
//! The readers follow the rules of [`v5`](super::v5).

use super::v5::{list, option, read};
use crate::{Amendment, BOOKS, Bequest, DISPLACED, EpochNumber, Generation, Ledger, NUMBERED, Pooled, Recovery};
use crate::{Mark, Safeguards, SlotSet, Summary, Totals, is_money};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};

/// Reads a [`Summary`].
pub fn summary(reader: &mut impl Read) -> io::Result<Summary> {
    Ok(Summary { history: read(reader)?, ledger: ledger(reader)? })
}

/// Reads a [`Ledger`].
pub fn ledger(reader: &mut impl Read) -> io::Result<Ledger> {
    Ok(Ledger {
        view: read(reader)?,
        totals: read(reader)?,
        fees: fees(reader)?,
        payouts: read(reader)?,
        deposit_gaps: read(reader)?,
        timekeeping: read(reader)?,
        furthest_time: read(reader)?,
        losses: read(reader)?,
        refused_overdrafts: read(reader)?,
        unpooled: read(reader)?,
        mint_hold: read(reader)?,
        deposit_floor: read(reader)?,
        correction: read(reader)?,
        archive: read(reader)?,
        next_archive: read(reader)?,
        archive_since: read(reader)?,
        at_risk: read(reader)?,
        changes: read(reader)?,
        daybook: daybook(reader)?,
        time_regained_in: read(reader)?,
        drift: BTreeMap::new(),
        adopted_after: None,
        restoring: None,
    })
}

/// Reads the closed days, which had twelve figures, since nothing was redeemed.
pub(crate) fn daybook(reader: &mut impl Read) -> io::Result<Option<crate::Daybook>> {
    Ok(read::<Option<crate::Daybook>>(reader)?.map(|book| book.widened(12)))
}

/// Reads the fees, and passes over the deficit that came after them. The totals and the fees imply it.
pub(super) fn fees(reader: &mut impl Read) -> io::Result<u128> {
    read::<(u128, u128)>(reader).map(|(fees, _deficit)| fees)
}

pub(super) fn recovery(reader: &mut impl Read) -> io::Result<Recovery> {
    Ok(Recovery {
        term: read(reader)?,
        voters: read(reader)?,
        sources: read(reader)?,
        loss: read(reader)?,
        amendment: option(reader, amendment)?,
        mint_hold: read(reader)?,
        attribution: read(reader)?,
        adoption: Default::default(),
        furthest_time: 0,
        restoring: None,
    })
}

fn amendment(reader: &mut impl Read) -> io::Result<Amendment> {
    Ok(Amendment {
        treasury_keys: read(reader)?,
        epochs: read(reader)?,
        members: read(reader)?,
        placement: read(reader)?,
        terms: read(reader)?,
        paused: read(reader)?,
        later_receipt_keys: read(reader)?,
        controls: read(reader)?,
        at_risk: None,
    })
}

/// Reads a [`Pooled`].
pub fn pooled(reader: &mut impl Read) -> io::Result<Pooled> {
    let (slots, origins, epochs, payouts): (_, BTreeSet<Mark>, _, _) = read(reader)?;
    let (tails, _tail_slots): (BTreeSet<Mark>, SlotSet) = read(reader)?;
    let bequest = Bequest { epochs, payouts, safeguards: list(reader, safeguards)? };
    Ok(Pooled { slots, has_tails: !origins.is_disjoint(&tails), origins, bequest })
}

fn safeguards(reader: &mut impl Read) -> io::Result<Safeguards> {
    Ok(Safeguards {
        treasury: read(reader)?,
        feeds: read(reader)?,
        removed_operators: read(reader)?,
        archive_key_min: read(reader)?,
        revoked_seeds: read(reader)?,
        later_receipt_keys: read(reader)?,
        paused: read(reader)?,
        limits: read(reader)?,
        at_risk: None,
    })
}

/// What releases 0.5.0 and 0.6.0 logged in the place of a [`Recount`](crate::Recount).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Raise {
    /// The generation of its audit.
    pub generation: Generation,
    /// By how much the records exceeded the books.
    pub by: BTreeMap<EpochNumber, Totals>,
    /// By how much they fell short. It replaces the estimates of all losses so far.
    pub unrecorded: BTreeMap<EpochNumber, Totals>,
}

impl Raise {
    /// Counts the excess as if claims had written it. A node that converts that release's checkpoint has the same ledger.
    pub(crate) fn replay(&self, ledger: &mut Ledger) {
        if !ledger.awaits_recount() || self.generation != ledger.view.generation {
            return;
        }
        for loss in &mut ledger.losses {
            (loss.uncounted_through, loss.unrecorded) = (None, BTreeMap::new());
        }
        ledger.losses.last_mut().expect("a loss awaited the recount").unrecorded.clone_from(&self.unrecorded);
        let (mut money, before) = (Totals::default(), ledger.counted_deposits());
        for (&epoch, &excess) in self.by.iter().filter(|(epoch, _)| !NUMBERED.contains(epoch)) {
            *ledger.totals.entry(epoch).or_default() += excess;
            if is_money(epoch) {
                money += excess;
            }
        }
        let twice = self.by.get(&DISPLACED).map_or(0, |displaced| displaced.issued);
        ledger.fees += (money.inputs() + twice).saturating_sub(money.issued);
        let (payouts, pooled) = (&mut ledger.payouts, self.by.get(&BOOKS).copied().unwrap_or_default());
        payouts.set_uncounted(0, pooled.issued.saturating_sub(pooled.notes));
        payouts.doubtful.owed_at_most = 0;
        let pooled = ledger.counted_deposits().zip(before, u128::saturating_sub);
        ledger.deposit_floor = ledger.deposit_floor.map(|floor| floor.zip(pooled, u128::saturating_add));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Command, fixture};

    #[test]
    fn a_store_that_had_pooled_a_tail_is_known_by_its_note() {
        let [fork, tail] = [5, 6].map(|position| Mark { position, ..Mark::default() });
        for (origins, has_tails) in [(vec![fork], false), (vec![fork, tail], true)] {
            let (no_epochs, no_payouts, no_safeguards) = (0u32, 0u32, 0u32);
            let bequest = (no_epochs, no_payouts, vec![tail], SlotSet::default(), no_safeguards);
            let bytes = borsh::to_vec(&(SlotSet::default(), origins, bequest)).unwrap();
            assert_eq!(super::super::v5::whole(&bytes, pooled).unwrap().has_tails, has_tails);
        }
    }

    /// For a fee of 1 each, a fork swapped 63 coins of 2, and one of 64 that is spent here too (trail-9).
    #[test]
    fn a_raise_replays_to_the_fees_and_the_deficit_that_its_release_showed() {
        let mut ledger = Ledger::new(fixture::view(1));
        ledger.apply_command(1, &Command::RaiseLoss(1));
        ledger.losses[0].uncounted_through = Some(2);
        let by = [(1, 126, 126), (DISPLACED, 64, 0)];
        let by = by.map(|(epoch, issued, spent)| (epoch, Totals { issued, spent, notes: 0 })).into();
        let raise = Raise { generation: Generation::default(), by, unrecorded: BTreeMap::new() };
        for position in [2, 3] {
            ledger.apply_command(position, &Command::RaiseBooks(raise.clone().into()));
            assert_eq!((ledger.deficit(), ledger.fees, ledger.is_balanced()), (64, 64, true));
        }
        assert!(ledger.drift.is_empty());
    }
}
