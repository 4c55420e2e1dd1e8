//! Bringing the totals of deposits right after an accepted loss.
//!
//! The core system then sends its reports, cancellations and rejections again. One of which no record is left is booked as
//! new, though the books may count it already, and nothing tells the two cases apart at that time. But once all are sent,
//! the deposit feed lists each exactly once. So `tallow resume-mints` adds the feed up, and the ledger keeps the difference.
//! The totals themselves stay as they are, since audits compare them with the records.

use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::treasury::DepositSums;

/// What the totals counted at one position, and what they should have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Correction {
    /// The [floor](Ledger::deposit_floor) that it was worked out under. It counts only while that stands.
    pub floor: DepositSums,
    pub(crate) counted: DepositSums,
    pub(crate) right: DepositSums,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind::*;
    use crate::fixture::{self, claim, write};
    use crate::{BOOKS, CANCELLED, Command, Ledger, Objection};
    use tallow_cashu::Hex;

    /// A bank that counted this many deposits of 8 twice, and then this many cancellations. It has had two and one.
    fn doubled(deposits: usize, cancellations: usize) -> Ledger {
        let mut ledger = Ledger::new(fixture::view(1));
        let book = |ledger: &mut Ledger, deposits, cancellations| {
            (0..deposits)
                .for_each(|_| ledger.apply_claim(&claim([write(Note, BOOKS, 1, 8), write(Output, BOOKS, 1, 8)])));
            (0..cancellations)
                .for_each(|_| ledger.apply_claim(&claim([write(Coin, BOOKS, 2, 8), write(Output, CANCELLED, 2, 8)])));
        };
        book(&mut ledger, 2, 1);
        assert_eq!(ledger.correction_to(DepositSums::default()), None);
        ledger.apply_command(1, &Command::AcceptLoss { sum: 1, hold: Hex([1; 8]) });
        for (epoch, count) in [(BOOKS, deposits), (CANCELLED, cancellations)] {
            ledger.losses[0].unrecorded.entry(epoch).or_default().issued = 8 * count as u128;
        }
        book(&mut ledger, deposits, cancellations);
        ledger.apply_command(2, &Command::ResumeMints(Hex([1; 8])));
        ledger
    }

    /// relic-15
    #[test]
    fn a_hold_that_recorded_no_floor_is_corrected_by_no_more_than_its_loss_left_unrecorded() {
        for deposited in [16, 0] {
            let mut ledger = Ledger { deposit_floor: None, ..doubled(1, 0) };
            let correction = ledger.correction_to(DepositSums { deposited, cancelled: 8, rejected: 0 });
            ledger.apply_command(3, &Command::CorrectDeposits(correction.expect("it is corrected").into()));
            assert_eq!(ledger.deposits_owed(), 8);
        }
    }

    /// The feed lacks one deposit, which only a pooled history listed. It has another, which came during the hold (annal-3).
    #[test]
    fn a_deposit_that_is_on_record_stays_owed_though_it_was_not_sent_again() {
        let mut ledger = doubled(0, 0);
        ledger.apply_claim(&claim([write(Note, BOOKS, 5, 8), write(Output, BOOKS, 5, 8)]));
        let correction = ledger.correction_to(DepositSums { deposited: 16, cancelled: 8, rejected: 0 }).unwrap();
        ledger.apply_command(3, &Command::CorrectDeposits(correction.into()));
        assert_eq!(ledger.deposits_owed(), 16);
    }

    /// treasury-known-edge-12, treasury-19
    #[test]
    fn what_was_counted_twice_is_taken_off_once_and_never_holds_an_honest_mint() {
        let mint = claim([write(Coin, BOOKS, 3, 8), write(Output, 1, 4, 8)]);
        assert_eq!(doubled(0, 1).check(&mint), Err(Objection::Overdraft(BOOKS)));
        for (mut ledger, deposited) in [(doubled(1, 0), 16), (doubled(0, 1), 16), (doubled(2, 1), 0)] {
            let correction = ledger.correction_to(DepositSums { deposited, cancelled: 8, rejected: 0 }).unwrap();
            for position in [3, 4] {
                ledger.apply_command(position, &Command::CorrectDeposits(correction.into()));
                assert_eq!(
                    (ledger.deposits_owed(), ledger.deposit_sums().cancelled, ledger.check(&mint)),
                    (8, 8, Ok(()))
                );
            }
            assert!(ledger.is_balanced());
        }
    }
}
