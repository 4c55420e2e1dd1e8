//! Checks the books against the log's claims and the records that stand, by sums that share no code with the ledger's.

use crate::Violation;
use crate::observer::Log;
use crate::observer::log::Logged;
use crate::report::require;
use std::collections::BTreeMap;
use tallow_protocol::{EpochNumber, Kind, Totals, is_money};

/// For each epoch, the value of its outputs, its coins and its notes.
#[derive(Default)]
struct Sums(BTreeMap<EpochNumber, [u128; 3]>);

impl Sums {
    fn add(&mut self, epoch: EpochNumber, kind: Kind, amount: u64) {
        let side = [Kind::Output, Kind::Coin, Kind::Note].iter().position(|it| *it == kind).expect("it is a kind");
        self.0.entry(epoch).or_default()[side] += u128::from(amount);
    }

    fn of(&self, epoch: EpochNumber) -> [u128; 3] {
        self.0.get(&epoch).copied().unwrap_or_default()
    }
}

impl Log {
    /// Each total must be what ordinary claims counted or what is on record, whichever is more. Only those claims pay fees.
    pub(in crate::observer) fn check_drift(&self) -> Result<(), Violation> {
        let (ledger, mut counted, mut recorded) = (self.ledger(), Sums::default(), Sums::default());
        let claims = self.entries(0, self.position()).iter().flat_map(Logged::claims);
        for write in claims.filter(|claim| !claim.provisos.is_repair).flat_map(|claim| &claim.writes) {
            counted.add(write.epoch, write.kind, write.denomination.amount());
        }
        self.standing_records().for_each(|it| recorded.add(it.epoch, it.kind, it.denomination.amount()));

        let money = counted.0.iter().filter(|(epoch, _)| is_money(**epoch));
        let (taken, issued) = money.fold((0, 0), |(taken, issued), (_, it)| (taken + it[1] + it[2], issued + it[0]));
        require!(ledger.fees + issued == taken, Audit, "fees of {} are not {taken} less {issued}", ledger.fees);

        // Until a recount, the ledger has only estimates of the records.
        let is_exact = !ledger.awaits_recount() && ledger.losses.iter().all(|loss| loss.unrecorded.is_empty());
        let epochs = ledger.totals.keys().chain(recorded.0.keys()).copied();
        for epoch in epochs.filter(|epoch| is_money(*epoch) && !ledger.is_archived(*epoch)) {
            let (Totals { issued, spent, notes }, least) = (ledger.books(epoch), counted.of(epoch));
            let most = [0, 1, 2].map(|side| least[side].max(recorded.of(epoch)[side]));
            let shown = [issued, spent, notes];
            let is_right =
                if is_exact { shown == most } else { (0..3).all(|it| (least[it]..=most[it]).contains(&shown[it])) };
            require!(is_right, Audit, "epoch {epoch} shows {shown:?}, counted {least:?}, and should show {most:?}");
        }
        Ok(())
    }
}
