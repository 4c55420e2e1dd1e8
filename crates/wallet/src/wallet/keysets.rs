//! What a wallet learns of the bank before it takes orders: the keysets, their keys, and the time.

use super::Wallet;
use crate::purse::Entry;
use crate::{Error, Keyset, KeysetInfo, files};
use std::sync::Arc;
use tallow_cashu::KeysetId;

impl Wallet {
    /// Makes the wallet ask for the bank's keysets and its time again. It also does so when opened, and when they turn
    /// out stale.
    pub fn look_for_new_keysets(&mut self) {
        (self.listing, self.is_time_due) = (None, true);
    }

    pub(super) fn unfetched(&self) -> impl Iterator<Item = &KeysetInfo> {
        self.listing.iter().flatten().filter(|info| !self.state.purse.keysets.contains_key(&info.id))
    }

    pub(crate) fn is_informed(&self) -> bool {
        !self.is_time_due && self.listing.is_some() && self.unfetched().next().is_none()
    }

    pub(super) fn take_listing(&mut self, mut listing: Vec<KeysetInfo>) -> Option<String> {
        // Version 1 ids need another derivation from the seed, and do not commit to their keys.
        listing.retain(|info| info.unit == self.settings.unit && matches!(info.id, KeysetId::V2(_)));
        let keysets = &mut self.state.purse.keysets;
        for (id, entry) in keysets.iter_mut() {
            let listed = listing.iter().find(|info| info.id == *id);
            entry.listed = listed.is_some();
            entry.info.active = listed.is_some_and(|info| info.active);
            entry.info.frozen = listed.is_some_and(|info| info.frozen);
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
        let KeysetInfo { active, frozen, expired, .. } = *listed;
        let entry = Entry::new(KeysetInfo { active, frozen, expired, ..keyset.info.clone() });
        files::write(&*self.disk, &format!("keyset-{}", entry.info.id), &keyset)?;
        self.state.purse.keysets.insert(entry.info.id, entry);
        self.unsaved = true;
        Ok(None)
    }

    /// A wallet that slept until a keyset was archived never saw it listed as expired.
    pub(super) fn note_archived(&mut self, time: u64) {
        self.state.purse.keysets.values_mut().for_each(|entry| entry.expired |= entry.is_archived(time));
    }

    pub(super) fn keyset(&mut self, id: KeysetId) -> Result<Arc<Keyset>, Error> {
        if !self.keys.contains_key(&id) {
            let name = format!("keyset-{id}");
            self.keys.insert(id, Arc::new(files::read(&*self.disk, &name)?.ok_or_else(|| files::missing(&name))?));
        }
        Ok(Arc::clone(&self.keys[&id]))
    }
}
