//! What changes in a wallet, and how it is saved.

use super::Wallet;
use crate::counters::{GAP, GAP_CROSSED};
use crate::deal::{Cause, Deal, Scan, Task};
use crate::purse::{Leaks, Purse};
use crate::{Closing, Error, Id, files};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// It is one file, so every step is atomic. Deals that are at rest have a file each.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub purse: Purse,
    pub deals: BTreeMap<Id, Deal>,
    pub unsettled: BTreeMap<Id, u64>,
    /// Numbers questions and invoices.
    pub serial: u64,
    /// The serials that it has left to other copies of the folder.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    skipped: Vec<RangeInclusive<u64>>,
    /// When each unsettled payment is to be taken back, by the bank's time.
    #[serde(default)]
    pub deadlines: BTreeMap<Id, u64>,
    /// The payments that the wallet began to take back by itself, until the user has been told.
    #[serde(default)]
    pub overdue: BTreeSet<Id>,
    /// A lost copy of this wallet may have dealt with the questions and invoices that are numbered below this.
    #[serde(default)]
    pub shared_below: u64,
    /// The questions and invoices that are numbered below this are from before the folder was last copied.
    #[serde(default)]
    pub copied_at: u64,
    /// That was noticed by a release after 0.3.0, and so later than every token cleared whose deal has no round.
    #[serde(default)]
    pub is_copy_recent: bool,
    #[serde(default)]
    pub is_restored: bool,
    /// No earlier version has had this folder, so no copy of it leaves a gap that NUT-13 does not cross.
    #[serde(default)]
    has_short_gaps: bool,
    /// The bank has shown that it gives its time, so a 404 in place of that is a proxy's.
    #[serde(default)]
    pub has_bank_clock: bool,
    #[serde(default)]
    pub stamp: Option<Stamp>,
}

/// A file of the folder, and when it was made. No tool that copies files can preserve that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub file: String,
    pub made_at: (i64, i64),
}

impl State {
    pub fn new(leaks: Leaks) -> Self {
        Self { purse: Purse { leaks, ..Purse::default() }, has_short_gaps: true, ..Self::default() }
    }

    /// The gap at which to stop looking for the work of a copy of this folder.
    pub fn gap_of_copies(&self) -> u64 {
        if self.has_short_gaps { GAP_CROSSED + 1 } else { GAP }
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// Goes on with serials that no other copy is likely to reach, since files of the two may yet meet in one folder.
    pub fn branch(&mut self, dice: u32) {
        let skipped = self.serial + 1..=self.serial + (1 << 32) + (u64::from(dice) << 6);
        self.serial = *skipped.end();
        self.skipped.push(skipped);
    }

    /// Whether a file with this serial was written by a later state than this one, or by another copy.
    pub fn is_unaware_of(&self, serial: u64) -> bool {
        serial > self.serial || self.skipped.iter().any(|skipped| skipped.contains(&serial))
    }

    /// The scan that is under way.
    pub fn scan(&self) -> Option<&Scan> {
        match self.deals.get(&Wallet::restore_id())? {
            Deal { task: Task::Scan(scan), closing: None, .. } => Some(scan),
            _ => None,
        }
    }

    pub fn scan_mut(&mut self) -> Option<&mut Scan> {
        match self.deals.get_mut(&Wallet::restore_id())? {
            Deal { task: Task::Scan(scan), closing: None, .. } => Some(scan),
            _ => None,
        }
    }

    /// Whether a further swap of the wallet's own coins must wait for those in flight, to leave no long gap. With none
    /// in flight, only a folder of version 2 can be short of counters.
    pub fn awaits_counters(&self) -> bool {
        self.purse.active().is_ok_and(|active| active.counters.are_used_up())
            && self.deals.values().any(|deal| deal.swap().is_some() && deal.swaps_own_coins())
    }

    /// Begins a scan. One that is under way begins again, with its own cause and at least its own gap.
    pub fn begin_scan(&mut self, cause: Cause, gap: u64) {
        let mut scan = match self.deals.remove(&Wallet::restore_id()) {
            Some(Deal { task: Task::Scan(scan), closing: None, .. }) => scan,
            _ => Scan::new(cause, gap),
        };
        scan.gap = scan.gap.max(gap);
        scan.restart(&self.purse);
        self.deals.insert(Wallet::restore_id(), Deal::new(Task::Scan(scan)));
    }
}

fn is_failed_payment(deal: &Deal) -> bool {
    matches!(deal.task, Task::Pay(_)) && deal.closing.as_ref().is_some_and(Closing::is_false_start)
}

impl Wallet {
    pub(crate) fn stamp(&self) -> Option<&Stamp> {
        self.state.stamp.as_ref()
    }

    pub(crate) fn set_stamp(&mut self, stamp: Stamp) -> Result<(), Error> {
        (self.state.stamp, self.unsaved) = (Some(stamp), true);
        self.save()
    }

    pub(super) fn at_rest(&self, id: Id) -> Result<Option<Deal>, Error> {
        match files::read(&*self.disk, &format!("deal-{id}"))? {
            Some(deal) if !is_failed_payment(&deal) => Ok(Some(deal)),
            // Earlier releases filed a false start under that name too.
            older => Ok(files::read(&*self.disk, &format!("failed-{id}"))?.or(older)),
        }
    }

    /// The same, with any evidence in it [completed](Self::complete).
    pub(super) fn completed(&self, id: Id) -> Result<Option<Deal>, Error> {
        let mut deal = self.at_rest(id)?;
        if let Some(Deal {
            closing: Some(Closing::Taken { evidence, .. } | Closing::Refused { evidence, .. }), ..
        }) = &mut deal
        {
            self.complete(evidence)?;
        }
        Ok(deal)
    }

    /// A false start has a name of its own, so that a backup of it cannot overwrite the file of a later token.
    pub(super) fn lay_to_rest(&self, id: Id, deal: &Deal) -> Result<(), Error> {
        let kind = if is_failed_payment(deal) { "failed" } else { "deal" };
        files::write(&*self.disk, &format!("{kind}-{id}"), deal)
    }

    /// A deal's own file counts only once the state no longer holds the deal, so a crash between the two writes repeats
    /// the deal's last step and no more.
    pub(super) fn save(&mut self) -> Result<(), Error> {
        if !self.unsaved {
            return Ok(());
        }
        for (id, deal) in &self.state.deals {
            match &deal.task {
                Task::Pay(payment) if payment.is_unsettled() && deal.closing.is_none() => {
                    self.state.unsettled.insert(*id, payment.amount);
                    if let Some(deadline) = payment.handed().and_then(|coins| self.deadline_for(coins)) {
                        self.state.deadlines.insert(*id, deadline);
                    }
                }
                _ => {
                    self.state.unsettled.remove(id);
                    self.state.deadlines.remove(id);
                }
            }
            // An overdue payment that its payee had collected is no news.
            if matches!(deal.closing, Some(Closing::Taken { back: 0, .. })) {
                self.state.overdue.remove(id);
            }
            if deal.is_at_rest() && !matches!(deal.task, Task::Refresh(_) | Task::Probe(_)) {
                self.lay_to_rest(*id, deal)?;
            }
        }
        self.state.deals.retain(|_, deal| !deal.is_at_rest());
        if !self.state.purse.spent.is_empty() {
            // An answer that is on its way to the scan may call a coin unspent that a deal has spent since.
            let scanned = self.state.scan().into_iter().flat_map(|scan| &scan.found).map(|coin| coin.secret.clone());
            let held: BTreeSet<_> = self.state.deals.values().flat_map(Deal::secrets).chain(scanned).collect();
            self.state.purse.spent.retain(|secret| held.contains(secret));
        }
        files::write(&*self.disk, "state", &self.state)?;
        self.unsaved = false;
        Ok(())
    }
}
