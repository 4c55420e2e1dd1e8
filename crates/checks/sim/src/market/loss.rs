//! Losing a wallet, and carrying on from its words or from an old copy of its folder.

use super::Market;
use super::errand::{Errand, Job};
use super::plan::{Backup, Kind};
use crate::{Violation, World};
use std::time::Duration;
use tallow_wallet::Wallet;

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

        for (index, payment) in self.payments.iter_mut().enumerate() {
            let has_begun = payment.invoice.is_some() || payment.begun_at.is_some();
            payment.is_forgotten |= has_begun && [payment.payer, payment.payee].contains(&user);
            // No scan finds locked coins, so the manual tells the user to take them back with their token.
            let is_out = payment.payer == user && payment.is_abandoned && payment.token.is_some();
            if is_out && matches!(payment.kind, Kind::Locked(_)) {
                self.users[user].errands.push(Errand::new(Job::Settle(index)));
            }
        }
        Ok(())
    }

    /// A scan cannot find the outputs of a swap that the bank commits afterwards, so the manual has the user of a
    /// destroyed wallet scan again a little later. Only those who need to do so here, lest it hide a faulty first scan.
    pub(super) fn rescan_after_late_swaps(&mut self, world: &mut World) {
        let spends = self.swaps.committed(world);
        for (user, person) in self.users.iter_mut().enumerate() {
            let is_late = spends.all.iter().filter(|(sent, _)| sent.user == user).any(|(sent, committed_at)| {
                let loss = person.losses.get(sent.losses as usize);
                let is_unseen = |at: &Duration| *committed_at >= person.rescanned_at.max(*at);
                loss.is_some_and(|(lost_at, backup)| *backup == Backup::WordsAfterFire && is_unseen(lost_at))
            });
            if is_late {
                world.coverage.hit("market: a destroyed wallet's swap committed later");
                person.rescanned_at = world.now();
                person.errands.push(Errand::new(Job::Rescan));
            }
        }
    }

    /// A wallet is lost between commands, except in a fire. A fire spares the times at which the manual says that words
    /// cannot bring the money back: while locked coins are made, and while a take-back or a swap beside a scan may have
    /// random outputs. It spares no sale, however many invoices are unpaid, and no freeze.
    fn may_lose(&mut self, user: usize, backup: Backup) -> bool {
        let person = &mut self.users[user];
        let mut under_way = person.errands.iter().filter(|errand| errand.has_begun);
        if backup == Backup::WordsAfterFire && !(person.has_forgotten() || person.is_upgraded) {
            let is_spared = |job: &Job| match job {
                Job::Pay(index) => matches!(self.payments[*index].kind, Kind::Locked(_)),
                Job::Settle(_) => person.has_hoarded,
                _ => false,
            };
            let is_moving = person.has_hoarded
                && person.wallet.as_ref().is_some_and(|it| it.has_coins_to_move() || it.awaits_thaw());
            return person.wallet.is_some() && !is_moving && !under_way.any(|errand| is_spared(&errand.job));
        }
        // Coins on random outputs wait for their second swap, with no request, while their keyset is frozen.
        let is_idle = under_way.next().is_none() && !person.wallet.as_ref().is_some_and(Wallet::awaits_thaw);
        let requests = person.wallet.as_mut().filter(|_| is_idle).and_then(|wallet| wallet.requests().ok());
        requests.is_some_and(|requests| requests.is_empty())
    }
}
