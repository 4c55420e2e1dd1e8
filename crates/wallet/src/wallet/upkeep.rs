//! What keeps a wallet's money from being lost to time, or to an old copy of its folder.

use super::Wallet;
use crate::deal::{Cause, Deal, Probe, Reclaim, Task};
use crate::invoice::id_of;
use crate::purse::Purse;
use crate::{Closing, Error, Id};
use std::collections::BTreeSet;
use tallow_cashu::token::Coin;

impl Wallet {
    /// Starts to exchange coins that have used up half their life, or are too many, for new ones, and to take back the
    /// payments that are past their [deadline](Self::deadline).
    pub fn refresh(&mut self) -> Result<(), Error> {
        // A lagging bank catches up fast, and could pass the rest of a coin's life between two commands.
        let time = self.check_ready()?.saturating_add(self.lag);
        self.begin_refreshes(|purse| purse.take_stale(time));
        self.begin_probes()?;
        let handed: Vec<_> =
            self.state.unsettled.keys().filter(|id| !self.state.deals.contains_key(id)).copied().collect();
        for id in handed {
            if self.deadline(id)?.is_some_and(|deadline| deadline <= time) {
                self.begin_settling(id)?;
                self.state.overdue.insert(id);
            }
        }
        self.save()
    }

    fn begin_probes(&mut self) -> Result<(), Error> {
        let active = self.state.purse.active()?;
        let (active_id, active_expiry) = (active.info.id, active.expiry());
        let due =
            self.state.purse.keysets.values_mut().filter(|entry| entry.expiry() <= active_expiry && !entry.probed);
        for entry in due.filter(|entry| !entry.expired && entry.info.id != active_id) {
            let probe = Probe { keyset: entry.info.id, is_answered: false };
            self.state.deals.insert(id_of(&[b"probe", probe.keyset.as_bytes()]), Deal::new(Task::Probe(probe)));
            (entry.probed, self.unsaved) = (true, true);
        }
        Ok(())
    }

    /// Returns whether `take` gave any coins.
    pub(super) fn begin_refreshes(&mut self, take: impl Fn(&mut Purse) -> Option<Vec<Coin>>) -> bool {
        let count_before = self.state.deals.len();
        while let Some(coins) = take(&mut self.state.purse) {
            let id = self.fresh_id();
            self.state.deals.insert(id, Deal::new(Task::Refresh(Reclaim::new(coins, false))));
            self.unsaved = true;
        }
        self.state.deals.len() > count_before
    }

    /// The refreshes that are under way, but for those that wait for a frozen keyset. Until they end, the words may not
    /// restore their coins.
    pub fn refreshes(&self) -> Vec<Id> {
        let is_frozen = |coin: &Coin| self.state.purse.keysets[&coin.id].info.frozen;
        let can_end =
            |deal: &Deal| matches!(&deal.task, Task::Refresh(reclaim) if !reclaim.coins.iter().any(is_frozen));
        self.state.deals.iter().filter(|(_, deal)| can_end(deal)).map(|(id, _)| *id).collect()
    }

    /// Until when an unsettled payment's token can be collected, by the bank's time. The last tenth of its coins' life
    /// begins then, and the next [`refresh`](Self::refresh) takes them back.
    pub fn deadline(&mut self, id: Id) -> Result<Option<u64>, Error> {
        // A payment has none yet if version 0.1.0 made it, or if its reply came before the bank's time did.
        if !self.state.deadlines.contains_key(&id)
            && self.state.unsettled.contains_key(&id)
            && let Some(Deal { task: Task::Pay(payment), .. }) = self.at_rest(id)?
            && let Some(deadline) = self.deadline_for(payment.coins())
        {
            self.state.deadlines.insert(id, deadline);
            self.unsaved = true;
        }
        Ok(self.state.deadlines.get(&id).copied())
    }

    /// The life of coins is taken to be that of coins made now.
    pub(super) fn deadline_for(&self, coins: &[Coin]) -> Option<u64> {
        let purse = &self.state.purse;
        let expiry = coins.iter().map(|coin| purse.keysets[&coin.id].expiry()).min()?;
        let life = purse.active().ok().filter(|_| self.is_informed())?.expiry().saturating_sub(self.time?);
        (expiry != u64::MAX).then(|| expiry.saturating_sub(life.div_ceil(10)))
    }

    /// How each payment ended that nobody had collected by its deadline, until it is [acknowledged](Self::acknowledge).
    pub fn taken_back(&self) -> Result<Vec<(Id, Closing)>, Error> {
        let mut closed = Vec::new();
        for &id in self.state.overdue.iter().filter(|id| !self.state.deals.contains_key(id)) {
            closed.extend(self.at_rest(id)?.and_then(|deal| deal.closing).map(|closing| (id, closing)));
        }
        Ok(closed)
    }

    /// Records that the user has been told how a deal ended. Do it after the telling, so that a crash loses no news.
    pub fn acknowledge(&mut self, id: Id) -> Result<(), Error> {
        if self.state.deals.contains_key(&id) {
            return Ok(());
        }
        if let Some(mut deal) = self.at_rest(id)?
            && let Task::Receive(receive) = &mut deal.task
            && std::mem::take(&mut receive.is_unreported)
        {
            self.lay_to_rest(id, &deal)?;
        }
        self.unsaved |= self.state.overdue.remove(&id);
        self.save()
    }

    /// Starts to check the wallet's coins against the bank and to look for others, until `gap` counters in a row are
    /// unsigned. Call it if the folder may be an old copy. The wallet also does so when an answer shows that it is.
    pub fn rescan(&mut self, gap: u64) -> Result<(), Error> {
        self.scan(Cause::Copy, gap)?;
        self.save()
    }

    /// The gap of the scan that is under way.
    pub fn scan_gap(&self) -> Option<u64> {
        self.state.scan().map(|scan| scan.gap)
    }

    /// Begins a scan because another copy of the wallet may have run.
    pub(super) fn scan(&mut self, cause: Cause, gap: u64) -> Result<(), Error> {
        self.state.shared_below = self.state.next_serial();
        self.scan_again(cause, gap)
    }

    pub(super) fn scan_again(&mut self, cause: Cause, gap: u64) -> Result<(), Error> {
        let mut held: BTreeSet<_> = self.state.deals.values().flat_map(Deal::secrets).collect();
        for &id in self.state.unsettled.keys() {
            held.extend(self.at_rest(id)?.iter().flat_map(Deal::secrets));
        }
        self.state.begin_scan(cause, gap, held);
        self.unsaved = true;
        Ok(())
    }
}
