//! What a wallet learns of the bank before it takes orders: the keysets, their keys, and the time.

use super::Wallet;
use super::state::State;
use crate::deal::{Deal, Task};
use crate::purse::Entry;
use crate::strays::Strays;
use crate::{Error, Evidence, Keyset, KeysetInfo, files};
use std::collections::BTreeSet;
use std::sync::Arc;
use tallow_cashu::KeysetId;

impl Wallet {
    /// Makes the wallet ask for the bank's keysets and its time again. It also does so when opened, and when they turn
    /// out stale.
    pub fn look_for_new_keysets(&mut self) {
        (self.listing, self.is_time_due) = (None, true);
    }

    pub(super) fn unfetched(&self) -> impl Iterator<Item = &KeysetInfo> {
        let is_unfetched = |id| !self.state.purse.keysets.contains_key(&id) || self.lost_keys.contains(&id);
        self.listing.iter().flatten().filter(move |info| is_unfetched(info.id))
    }

    /// What to say of a token or an invoice whose keyset is not listed. `error` is certain only if the list is.
    pub(super) fn unlisted(&mut self, error: Error) -> Error {
        if !self.is_informed() {
            return Error::NotReady;
        }
        self.look_for_new_keysets();
        if self.is_listing_old { Error::NotReady } else { error }
    }

    /// Whether the list may lack some keysets, while a scan waits to know them all.
    pub(super) fn awaits_listing(&self) -> bool {
        let waits = |deal: &Deal| deal.asked.is_none() && !deal.is_at_rest() && matches!(deal.task, Task::Scan(_));
        self.is_listing_old && self.state.deals.values().any(waits)
    }

    pub(super) fn note_lost_keys(&mut self) -> Result<(), Error> {
        for (id, _) in self.state.purse.keysets.iter().filter(|(_, entry)| !entry.is_gone()) {
            if !files::exists(&*self.disk, &format!("keyset-{id}"))? {
                self.lost_keys.insert(*id);
            }
        }
        Ok(())
    }

    /// Whether the latest list of keysets had this one.
    pub(crate) fn has_seen_listed(&self, id: KeysetId) -> bool {
        self.state.purse.keysets.get(&id).is_some_and(|entry| entry.listed)
    }

    /// Adds what a reader who has no keysets needs: those that charged locked coins a fee.
    pub(super) fn complete(&self, evidence: &mut Evidence) -> Result<(), Error> {
        let is_locked = evidence.invoice.as_ref().is_some_and(|invoice| invoice.lock.is_some());
        let charges = |id: &KeysetId| self.state.purse.keysets.get(id).is_some_and(|it| it.info.input_fee_ppk > 0);
        let ids: BTreeSet<_> =
            evidence.coins.iter().map(|it| it.receipt.id).filter(|id| is_locked && charges(id)).collect();
        for id in ids {
            evidence.keysets.extend(files::read::<Keyset>(&*self.disk, &format!("keyset-{id}"))?);
        }
        Ok(())
    }

    pub(crate) fn is_informed(&self) -> bool {
        !self.is_time_due && self.listing.is_some() && self.unfetched().next().is_none()
    }

    pub(super) fn take_listing(&mut self, mut listing: Vec<KeysetInfo>, is_old: bool) -> Option<String> {
        if is_old && self.is_informed() && self.awaits_listing() {
            return Some("the wallet needs every keyset, and the gateway cannot confirm its list".into());
        }
        self.is_listing_old = is_old;
        // Version 1 ids need another derivation from the seed, and do not commit to their keys.
        listing.retain(|info| info.unit == self.settings.unit && matches!(info.id, KeysetId::V2(_)));
        if !is_old {
            self.first_listed.get_or_insert_with(|| listing.iter().map(|info| info.id).collect());
        }
        let keysets = &mut self.state.purse.keysets;
        for (id, entry) in keysets.iter_mut() {
            let listed = listing.iter().find(|info| info.id == *id);
            entry.listed = listed.is_some();
            if entry.listed && std::mem::take(&mut entry.disowned) {
                entry.expired = false;
            }
            entry.info.active = listed.is_some_and(|info| info.active);
            entry.info.frozen = listed.is_some_and(|info| info.frozen);
            entry.info.marks = listed.is_some_and(|info| info.marks);
            entry.expired |= listed.is_some_and(|info| info.expired);
        }
        let usable = listing
            .iter()
            .any(|info| info.active && keysets.get(&info.id).is_none_or(|entry| !entry.retired && !entry.expired));
        self.listing = usable.then_some(listing);
        (!usable).then(|| "the bank lists no active keyset that this wallet can use".into())
    }

    pub(super) fn take_keys(&mut self, keyset: Keyset) -> Result<Option<String>, Error> {
        let Some(listed) = self.unfetched().find(|info| info.id == keyset.info.id) else { return Ok(None) };
        let KeysetInfo { active, frozen, expired, marks, .. } = *listed;
        let entry = Entry::new(KeysetInfo { active, frozen, expired, marks, ..keyset.info.clone() });
        files::write(&*self.disk, &format!("keyset-{}", entry.info.id), &keyset)?;
        self.lost_keys.remove(&entry.info.id);
        self.state.purse.keysets.entry(entry.info.id).or_insert(entry);
        self.unsaved = true;
        Ok(None)
    }

    /// A wallet that slept until a keyset was archived never saw it listed as expired, and may have a question about it.
    pub(super) fn note_archived(&mut self, time: u64) {
        let State { purse, deals, .. } = &mut self.state;
        purse.keysets.values_mut().for_each(|entry| entry.expired |= entry.is_archived(time));
        for entry in purse.keysets.values_mut().filter(|entry| entry.is_archived(time)) {
            entry.counters.forget_unsigned();
            entry.strays = Strays::default();
        }
        deals.values_mut().for_each(|deal| self.unsaved |= deal.drop_unanswerable(purse, time));
    }

    pub(super) fn keyset(&mut self, id: KeysetId) -> Result<Arc<Keyset>, Error> {
        if !self.keys.contains_key(&id) {
            let name = format!("keyset-{id}");
            self.keys.insert(id, Arc::new(files::read(&*self.disk, &name)?.ok_or_else(|| files::missing(&name))?));
        }
        Ok(Arc::clone(&self.keys[&id]))
    }
}
