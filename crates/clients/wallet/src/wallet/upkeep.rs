//! What keeps a wallet's money from being lost to time, or to an old copy of its folder.

use super::{Chore, Wallet};
use crate::deal::{Cause, Deal, Probe, Question, Reclaim, Task};
use crate::invoice::id_of;
use crate::purse::Purse;
use crate::{Closing, Error, Id};
use std::collections::BTreeSet;
use tallow_cashu::token::Coin;

/// So many overdue payments are taken back at a time, since every step saves each open deal, and builds its request.
const TAKE_BACKS_MAX: usize = 32;

impl Wallet {
    /// Starts to exchange coins that have used up half their life, or are too many, for new ones, and to take back the
    /// payments that are past their [deadline](Self::deadline). It starts on 32 of those at most, so call it again
    /// when they have ended.
    ///
    /// During a scan it also lets tokens be received and taken back without waiting for that. Such swaps need a second
    /// one later, with its fee, so give a scan a few seconds first.
    ///
    /// While it scans, or asks for the time or the keysets again, it acts on what it knows and then fails with
    /// [`Error::NotReady`], since there may be more to refresh.
    pub fn refresh(&mut self) -> Result<(), Error> {
        // A lagging bank catches up fast, and could pass the rest of a coin's life between two commands.
        let time = self.time.filter(|_| self.was_informed).ok_or(Error::NotReady)?.saturating_add(self.lag);
        self.is_scan_overtaken = self.state.scan().is_some();
        self.release_stale_inputs(time);
        self.begin_refreshes(|purse| purse.take_stale(time));
        if self.check_ready().is_ok() {
            self.begin_refreshes(|purse| purse.take_crowded(time));
            self.begin_probes()?;
        }
        let handed: Vec<_> =
            self.state.unsettled.keys().filter(|id| !self.state.deals.contains_key(id)).copied().collect();
        // One that asks nothing may be waiting for a scan that never ends, and others' coins would expire behind it.
        let is_moving = |id: &&Id| self.chore(**id) == Some(Chore::Pressing) && !self.is_waiting(**id);
        let mut room = TAKE_BACKS_MAX.saturating_sub(self.state.overdue.iter().filter(is_moving).count());
        for id in handed {
            if room > 0 && self.deadline(id)?.is_some_and(|deadline| deadline <= time) && !self.forget_if_lost(id)? {
                self.begin_settling(id)?;
                self.state.overdue.insert(id);
                room -= 1;
            }
        }
        self.save()?;
        self.check_ready().map(drop)
    }

    /// Stops listing a payment whose file does not hold its token, and says whether it did. A backup that was made
    /// during a command can be like that. Its scan finds the token's coins, as the words would.
    fn forget_if_lost(&mut self, id: Id) -> Result<bool, Error> {
        let is_out = |deal: Deal| matches!(deal, Deal { task: Task::Pay(it), closing: None, .. } if it.is_unsettled());
        let is_lost = !self.is_open(id) && !self.at_rest(id)?.is_some_and(is_out);
        if is_lost {
            self.state.unsettled.remove(&id);
            self.state.deadlines.remove(&id);
            self.unsaved = true;
        }
        Ok(is_lost)
    }

    /// A payment may wait for a scan, for the time or for the status of its coins, but they must not expire meanwhile.
    fn release_stale_inputs(&mut self, time: u64) {
        for deal in self.state.deals.values_mut().filter(|deal| deal.swap().is_none()) {
            if let Task::Pay(payment) = &mut deal.task
                && payment.release_stale(&mut self.state.purse, time)
            {
                (deal.asked, self.unsaved) = (None, true);
            }
        }
    }

    fn begin_probes(&mut self) -> Result<(), Error> {
        let active = self.state.purse.active()?;
        let (active_id, active_expiry) = (active.info.id, active.expiry());
        let due =
            self.state.purse.keysets.values_mut().filter(|entry| entry.expiry() <= active_expiry && !entry.probed);
        for entry in due.filter(|entry| !entry.expired && entry.info.id != active_id) {
            if self.first_listed.as_ref().is_none_or(|listed| listed.contains(&entry.info.id)) {
                let probe = Probe::new(entry.info.id, active_expiry);
                self.state.deals.insert(id_of(&[b"probe", probe.keyset.as_bytes()]), Deal::new(Task::Probe(probe)));
            }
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
            closed.extend(self.completed(id)?.and_then(|deal| deal.closing).map(|closing| (id, closing)));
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
        for id in self.state.unsettled.keys().copied().collect::<Vec<_>>() {
            self.forget_if_lost(id)?;
        }
        for deal in self.state.deals.values_mut() {
            if let Task::Pay(payment) = &mut deal.task {
                payment.is_copied |= !payment.is_named && !payment.is_unsettled();
                deal.look_again();
            }
        }
        self.scan(Cause::Copy, gap);
        self.save()
    }

    /// Lets the scan that is under way stop after a shorter gap.
    pub(crate) fn shorten_scan(&mut self, gap: u64) -> Result<(), Error> {
        if let Some(scan) = self.state.scan_mut().filter(|scan| gap < scan.gap) {
            (scan.gap, self.unsaved) = (gap, true);
        }
        self.save()
    }

    /// The gap of the scan that is under way.
    pub fn scan_gap(&self) -> Option<u64> {
        self.state.scan().map(|scan| scan.gap)
    }

    /// Begins a scan because another copy of the wallet may have run.
    pub(super) fn scan(&mut self, cause: Cause, gap: u64) {
        let [a, b, c, d, ..] = self.random.draw();
        self.state.branch(u32::from_le_bytes([a, b, c, d]));
        self.state.shared_below = self.state.next_serial();
        self.scan_again(cause, gap);
    }

    pub(super) fn scan_again(&mut self, cause: Cause, gap: u64) {
        self.state.begin_scan(cause, gap);
        self.unsaved = true;
    }

    /// The secrets of the coins that a scan must leave to other deals.
    ///
    /// A token that is being received holds none, so that its refusal hides nothing from the scan. The exception is a
    /// swap that was in flight before: its outputs are no sign of a copy, and its answer begins the scan again.
    pub(super) fn held_from_scan(&self) -> Result<BTreeSet<String>, Error> {
        let holds = |deal: &&Deal| !matches!(deal.task, Task::Receive(_)) || self.is_shared(deal);
        let mut held: BTreeSet<_> = self.state.deals.values().filter(holds).flat_map(Deal::secrets).collect();
        for &id in self.state.unsettled.keys() {
            held.extend(self.at_rest(id)?.iter().flat_map(Deal::secrets));
        }
        for (&id, deal) in &self.state.deals {
            held.extend(self.later_file(id, deal)?.iter().flat_map(Deal::secrets));
        }
        Ok(held)
    }

    /// Whether a lost copy of the wallet may have sent the swap that this deal has in flight.
    pub(super) fn is_shared(&self, deal: &Deal) -> bool {
        matches!(deal.asked, Some((round, Question::Swap(_))) if round < self.state.shared_below)
    }
}
