//! Revoking stolen seeds, and taking back their honest coins.
//!
//! A coin of a revoked keyset is spent only in a *recoup*: its holder shows the blinding factor, and the signer finds the
//! record of the output that became that coin. The claim then has a *voucher* for that keyset, so that the leader can tell
//! it from the claim of a signer that has not heard of the revocation.

use crate::{Claim, Epoch, EpochNumber, EpochState, Fingerprint, Key, Kind, VOUCHERS, View, Write};
use tallow_cashu::{Denomination, Point};

/// A signer's word that every coin of this epoch in a claim was paid for. Its key is `unique`, but ends in the epoch's number.
pub fn voucher(epoch: EpochNumber, mut unique: Key) -> Write {
    *unique.0.last_chunk_mut().expect("a key is longer than a number") = epoch.to_le_bytes();
    let denomination = Denomination::of(1).expect("one is a power of two");
    Write { epoch: VOUCHERS, key: unique, kind: Kind::Output, denomination, witness: None }
}

impl Epoch {
    /// Whether its stage or a revocation refuses this write of a claim for good.
    #[inline]
    pub fn refuses(&self, write: &Write, claim: &Claim) -> bool {
        if claim.provisos.is_retry {
            return self.state == EpochState::Archived;
        }
        self.is_closed_to(write.kind) || self.bars(write, claim)
    }

    /// Whether its stage refuses new records of this kind. Signers, the ledger and recovery all go by this.
    #[inline]
    pub fn is_closed_to(&self, kind: Kind) -> bool {
        self.state > if kind == Kind::Output { EpochState::Issuing } else { EpochState::Retired }
    }

    /// Whether a revocation bars this write of a claim.
    #[inline]
    fn bars(&self, write: &Write, claim: &Claim) -> bool {
        let is_voucher = |it: &Write| it.epoch == VOUCHERS && it.key.0.ends_with(&self.number.to_le_bytes());
        self.revoked
            && match write.kind {
                Kind::Coin => !claim.writes.iter().rev().any(is_voucher),
                Kind::Output => true,
                Kind::Note => false,
            }
    }

    /// A freeze held forgeries back until now, and from here on would hold back only honest coins.
    pub fn revoke(&mut self) {
        if !std::mem::replace(&mut self.revoked, true) {
            (self.frozen, self.state) = (false, self.state.max(EpochState::Retired));
        }
    }
}

impl View {
    /// The key that signs for the bank now.
    pub fn receipt_key(&self) -> Point {
        *self.later_receipt_keys.last().unwrap_or(&self.charter.receipt_key)
    }

    /// Whether every seed but this one could be revoked now.
    pub fn check_revocation(&self, keep: Fingerprint) -> Result<(), String> {
        if self.active_epoch().seed != keep {
            Err("the bank has moved to another seed meanwhile; run this again".into())
        } else if self.epochs.iter().all(|epoch| epoch.seed == keep) {
            Err("the bank has had only one seed; run `tallow rotate seed` first".into())
        } else {
            Ok(())
        }
    }

    pub(crate) fn revoke(&mut self, keep: Fingerprint, receipt_key: Point) {
        self.epochs.iter_mut().filter(|epoch| epoch.seed != keep).for_each(Epoch::revoke);
        if self.receipt_key() != receipt_key {
            self.later_receipt_keys.push(receipt_key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind::*;
    use crate::fixture::{self, claim, key, write};
    use crate::{Command, Figure, Ledger, Objection};
    use tallow_cashu::Hex;

    /// coffer-4
    #[test]
    fn coins_of_a_keyset_that_forgeries_emptied_come_back_with_a_voucher_and_up_to_the_accepted_loss() {
        let mut ledger = Ledger::new(fixture::view(1));
        ledger.apply_claim(&claim([write(Note, 1, 1, 8), write(Output, 1, 2, 8)]));
        ledger.apply_claim(&claim([write(Coin, 1, 3, 8), write(Output, 2, 4, 8)]));
        let (keep, receipt_key) = (Hex([9; 16]), Hex([3; 33]));
        for command in
            [Command::Freeze { epoch: 1, frozen: true }, Command::Reseed(keep), Command::Revoke { keep, receipt_key }]
        {
            ledger.apply_command(1, &command);
        }
        let new = ledger.view.active_epoch().number;
        let spend = |amount, vouched: Option<_>| {
            let voucher = vouched.map(|epoch| voucher(epoch, key(7)));
            claim([write(Coin, 1, 5, amount), write(Output, new, 6, amount)].into_iter().chain(voucher))
        };
        assert_eq!(ledger.check(&spend(8, Some(1))), Err(Objection::Overdraft(1)), "revoking raised the limit");
        ledger.apply_command(2, &Command::RaiseLoss(8));
        let verdicts = [None, Some(2), Some(1)].map(|vouched| ledger.check(&spend(8, vouched)));
        assert_eq!(verdicts, [Err(Objection::Epoch(1)), Err(Objection::Epoch(1)), Ok(())]);
        ledger.apply_claim(&spend(8, Some(1)));
        assert_eq!((ledger.forged(), ledger.overdraft(), ledger.fees, ledger.figures()[Figure::Losses]), (8, 0, 0, 8));
        assert_eq!(ledger.check(&spend(1, Some(1))), Err(Objection::Overdraft(1)));
        let beyond = claim([write(Coin, new, 8, 16), write(Output, new, 9, 16)]);
        assert_eq!(ledger.check(&beyond), Err(Objection::Overdraft(new)), "the new keyset has no allowance");
    }

    /// theft-4
    #[test]
    fn a_second_revocation_ends_the_freezes_of_keysets_that_the_first_revoked() {
        let mut view = fixture::view(1);
        for theft in [8, 9] {
            let freezes =
                Vec::from_iter(view.epochs.iter().map(|it| Command::Freeze { epoch: it.number, frozen: true }));
            let (keep, receipt_key) = (Hex([theft; 16]), Hex([theft; 33]));
            for command in freezes.into_iter().chain([Command::Reseed(keep), Command::Revoke { keep, receipt_key }]) {
                view.apply(1, &command);
            }
            assert!(view.epochs.iter().all(|it| !it.frozen && it.revoked == (it.seed != keep)), "{:?}", view.epochs);
        }
    }
}
