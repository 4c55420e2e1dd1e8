//! Losing a wallet, and carrying on from its words or from an old copy of its folder.

use super::errand::{Errand, Job};
use super::plan::Backup;
use super::{Later, Market};
use crate::{Dice, Violation, World};
use std::time::Duration;

impl Market {
    /// Lets the user's next loss happen, once the moment allows it.
    pub(super) fn maybe_lose(&mut self, user: usize, world: &mut World) -> Result<(), Violation> {
        let Some(&backup) = self.users[user].losses_due.front() else { return Ok(()) };
        if !self.may_lose(user, backup) {
            return Ok(());
        }
        tracing::info!("user {user} loses a wallet, and carries on from {backup:?}");
        world.coverage.hit(&format!("market: wallet restored from {backup:?}"));
        let is_frozen = world.log().view().epochs.iter().any(|epoch| epoch.frozen);
        world.coverage.add("market: wallet lost during a freeze", is_frozen.into());
        let has_hoarded = backup == Backup::WordsAfterFire && self.users[user].has_hoarded;
        world.coverage.add("market: fire at a shop with hundreds of unpaid invoices", has_hoarded.into());
        self.users[user].losses_due.pop_front();
        self.users[user].replace_wallet(backup, self.gap, world)?;
        if backup.leaves_twin() {
            let life = world.random.millis(500, 6000);
            self.after(life, Later::EndTwin(user), world);
        }
        for payment in &mut self.payments {
            let has_begun = payment.invoice.is_some() || payment.begun_at.is_some() || backup.leaves_twin();
            payment.is_forgotten |= has_begun && [payment.payer, payment.payee].contains(&user);
        }
        Ok(())
    }

    /// A scan cannot find the outputs of a swap that the bank commits afterwards, so the manual has the user of a
    /// destroyed wallet scan again a little later. Only those who need to do so here, lest it hide a faulty first scan.
    pub(super) fn rescan_after_late_swaps(&mut self, world: &mut World) {
        let spends = self.swaps.committed(world);
        for (user, person) in self.users.iter_mut().enumerate().filter(|(_, person)| person.twin.is_none()) {
            let is_late = spends.all.iter().filter(|(sent, _)| sent.user == user).any(|(sent, committed_at)| {
                let loss = person.losses.get(sent.losses as usize);
                let is_unseen = |at: &Duration| *committed_at >= person.rescanned_at.max(*at);
                loss.is_some_and(|(lost_at, backup)| backup.is_sudden() && is_unseen(lost_at))
            });
            if is_late {
                world.coverage.hit("market: a destroyed wallet's swap committed later");
                person.rescanned_at = world.now();
                person.errands.push(Errand::new(Job::Rescan));
            }
        }
    }

    /// A wallet is lost between commands, or else at any moment at all.
    fn may_lose(&self, user: usize, backup: Backup) -> bool {
        let person = &self.users[user];
        let is_idle = person.asking.is_empty() && !person.errands.iter().any(|errand| errand.has_begun);
        person.wallet.is_some() && person.twin.is_none() && (is_idle || backup.is_sudden())
    }
}
