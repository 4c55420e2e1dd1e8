//! The books of expired coins that the treasury has redeemed.
//!
//! An expired keyset takes no new spend, and archiving deletes the records. So a redeemed coin is
//! filed in the keyset's [epoch of redemptions](crate::redemptions_of), which is kept for ever. That epoch may spend
//! what its keyset had outstanding at its expiry. Its only outputs [stand for](crate::displaced::redeemed_and_spent) coins that
//! another history had spent.

use crate::{Claim, Epoch, EpochState, Kind, Ledger, Objection, Totals, View, Write, redeemed_keyset};

impl Epoch {
    /// Whether its coins may be redeemed, unless there is a freeze. Anyone who has a revoked keyset's keys could forge them.
    pub fn is_redeemable(&self) -> bool {
        self.state >= EpochState::Expired && !self.revoked
    }
}

impl View {
    /// Whether a freeze stops redemptions. That of any keyset does, since a thief of its keys has those of archived keysets
    /// too, and an operator is not shown them.
    pub fn freezes_redemptions(&self) -> bool {
        self.epochs.iter().any(|epoch| epoch.frozen)
    }
}

impl Ledger {
    /// Checks a write that neither the books nor a live keyset allow. Only a coin that is being redeemed passes.
    #[cold]
    pub(super) fn check_redeemed(&self, write: &Write, claim: &Claim) -> Result<(), Objection> {
        let keyset = redeemed_keyset(write.epoch).and_then(|number| self.view.epoch(number));
        let is_retry = claim.provisos.is_retry;
        let allows =
            |it: &Epoch| if is_retry { !it.frozen } else { it.is_redeemable() && !self.view.freezes_redemptions() };
        if write.kind != Kind::Coin || !keyset.is_some_and(allows) {
            return Err(Objection::Epoch(write.epoch));
        }
        match is_retry {
            // A retry meets no limit, so the treasury's word must not make one of a new redemption.
            true if self.losses.is_empty() => Err(Objection::NothingLost),
            // The loss may have taken the record that this coin was spent or redeemed.
            false if self.mint_hold.is_some() => Err(Objection::MintsHeld),
            _ => Ok(()),
        }
    }

    /// The value of all coins that expired unspent and were redeemed.
    pub fn redeemed(&self) -> u128 {
        self.redemptions().map(|totals| totals.spent.saturating_sub(totals.issued)).sum()
    }

    /// The books of each keyset's epoch of redemptions.
    pub(super) fn redemptions(&self) -> impl Iterator<Item = Totals> {
        self.all_books().filter(|(epoch, _)| redeemed_keyset(*epoch).is_some()).map(|(_, totals)| totals)
    }
}

#[cfg(test)]
mod tests {
    use crate::Kind::*;
    use crate::fixture::{self, claim, write};
    use crate::{Claim, Command, Figure, Ledger, Objection, redemptions_of};
    use tallow_cashu::Hex;

    /// Keyset 1 has 8 outstanding, and log time is this long after its expiry.
    fn ledger(seconds: i64) -> Ledger {
        let mut ledger = Ledger::new(fixture::view(1));
        ledger.apply_claim(&claim([write(Note, 1, 1, 8), write(Output, 1, 2, 8)]));
        ledger.apply_claim(&claim([write(Coin, 1, 3, 4), write(Output, 1, 4, 4)]));
        ledger.apply_command(1, &Command::Time(ledger.view.epochs[0].expires_at.saturating_add_signed(seconds)));
        ledger
    }

    fn redeem(amount: u64, ledger: &Ledger) -> Claim {
        claim([write(Coin, redemptions_of(1), 5, amount), write(Output, ledger.view.active_epoch().number, 6, amount)])
    }

    #[test]
    fn redemptions_take_back_what_expired_and_no_more() {
        for seconds in [0, fixture::view(1).terms.schedule.retry_window.cast_signed()] {
            let mut ledger = ledger(seconds);
            for amount in [4, 4] {
                assert_eq!(ledger.check(&redeem(16, &ledger)), Err(Objection::Overdraft(1)));
                assert_eq!(ledger.check(&redeem(amount, &ledger)), Ok(()));
                ledger.apply_claim(&redeem(amount, &ledger));
            }
            assert_eq!(ledger.check(&redeem(1, &ledger)), Err(Objection::Overdraft(1)));
            let figures = [Figure::Expiries, Figure::Redemptions, Figure::Liabilities, Figure::Losses, Figure::Issues];
            assert_eq!(figures.map(|figure| ledger.figures()[figure]), [8, 8, 8, 0, 8]);
            assert!(ledger.is_balanced() && ledger.overdraft() == 0);
        }
    }

    #[test]
    fn only_a_keyset_that_is_expired_and_neither_frozen_nor_revoked_is_redeemed() {
        let (keep, receipt_key) = (Hex([9; 16]), Hex([3; 33]));
        let [early, mut frozen, mut other_frozen, mut revoked] = [-1, 0, 0, 0].map(ledger);
        other_frozen.apply_command(2, &Command::Freeze { epoch: 2, frozen: true });
        frozen.apply_command(2, &Command::Freeze { epoch: 1, frozen: true });
        revoked.apply_command(2, &Command::Reseed(keep));
        revoked.apply_command(3, &Command::Revoke { keep, receipt_key });
        for ledger in [early, frozen, other_frozen, revoked] {
            assert_eq!(ledger.check(&redeem(4, &ledger)), Err(Objection::Epoch(redemptions_of(1))));
        }
        let into_it = claim([write(Note, redemptions_of(1), 5, 4), write(Output, redemptions_of(1), 6, 4)]);
        assert_eq!(ledger(0).check(&into_it), Err(Objection::Epoch(redemptions_of(1))));
    }

    #[test]
    fn after_an_accepted_loss_redemptions_wait_for_an_operator_and_exceed_the_cap_by_that_loss_at_most() {
        let (mut ledger, hold) = (ledger(0), Hex([1; 8]));
        let provisos = crate::Provisos { is_repair: true, is_retry: true, ..Default::default() };
        assert_eq!(ledger.check(&Claim { provisos, ..redeem(4, &ledger) }), Err(Objection::NothingLost));
        ledger.apply_command(2, &Command::AcceptLoss { sum: 8, hold });
        assert_eq!(ledger.check(&redeem(4, &ledger)), Err(Objection::MintsHeld));
        assert_eq!(ledger.check(&Claim { provisos, ..redeem(4, &ledger) }), Ok(()), "its spend has cleared already");
        ledger.apply_command(3, &Command::ResumeMints(hold));
        assert_eq!(ledger.check(&redeem(16, &ledger)), Ok(()));
        ledger.apply_claim(&redeem(16, &ledger));
        assert_eq!((ledger.overdraft(), ledger.check(&redeem(1, &ledger))), (8, Err(Objection::Overdraft(1))));
    }
}
