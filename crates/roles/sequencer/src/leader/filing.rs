//! The leader's part in filing payouts in the stores.

use super::{ENTRY_BYTES, Leader};
use crate::encode;
use crate::group::Group;
use tallow_protocol::{Claim, PayoutStep, Position, Term};

impl Leader {
    /// The claim with what only the leader knows, if it lacks any of that. The next entry of `group` is to hold it.
    pub(super) fn complete(&self, claim: &Claim, group: &Group) -> Option<Claim> {
        match claim.payout.as_deref() {
            Some(&PayoutStep::Acknowledge { through, sum, .. }) => {
                let step = PayoutStep::Acknowledge { through, settled: self.settled, sum };
                Some(Claim { payout: Some(Box::new(step)), ..claim.clone() })
            }
            Some(PayoutStep::Owe(_) | PayoutStep::Refile(_)) => self.ledger.file_payout(claim, next_entry(group)),
            _ => self.ledger.number_deposit(claim),
        }
    }

    /// Files the payouts that the ledger still lists, as it does after an upgrade. It must come before any other claim.
    pub(super) fn file_listed_payouts(&mut self, group: &mut Group) {
        while let Some(claim) = self.ledger.file_listed_payout(next_entry(group)) {
            self.ledger.apply_claim(&claim);
            self.batch.push(&encode(&claim));
            if self.batch.bytes() >= ENTRY_BYTES {
                self.close_batch(group);
            }
        }
        self.close_batch(group);
    }
}

fn next_entry(group: &Group) -> (Term, Position) {
    (group.state().mark().term, group.last().position + 1)
}
