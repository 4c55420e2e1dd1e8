//! The checks that only redemptions need. That no coin is both spent and redeemed, or redeemed twice, is checked as for any spend.

use super::Judge;
use crate::Violation;
use crate::crowd::history::{Exchange, Form, Input};
use crate::report::require;
use tallow_protocol::EpochState;

impl Judge<'_> {
    /// Each redemption in the log took only coins that had expired by then, and whose keys were not known to be stolen.
    pub(super) fn check_redemptions(&self) -> Result<(), Violation> {
        let log = self.world.log();
        for (index, spend) in self.crowd.spends.iter().enumerate().filter(|(_, it)| it.form == Form::Redemption) {
            let Some(committed) = log.spends().get(&spend.id) else { continue };
            for input in &spend.inputs {
                let epochs = log.view_at(committed.position).epochs.iter();
                let mut own = epochs.filter(|epoch| epoch.expires_at == self.expiry(&input.proof.id));
                let is_due = own.any(|epoch| epoch.state >= EpochState::Expired && !epoch.revoked);
                require!(is_due, ValueCreated, "spend {index} redeemed a coin that was live or revoked");
            }
        }
        Ok(())
    }

    /// The committed spends whose tombstones may stand for this coin. A tombstone names no keyset, so all archived ones share theirs.
    pub(super) fn shared_tombstones(&self, input: &Input, exchange: &Exchange) -> impl Iterator<Item = &usize> {
        let is_archived = |id| self.check_too_old([id].into_iter(), exchange).is_ok();
        let spends = self.serials.get(&input.y).filter(|_| is_archived(input.proof.id));
        Vec::from_iter(spends.into_iter().flatten().filter(|(id, _)| is_archived(**id)).map(|(_, spend)| spend))
            .into_iter()
    }
}
