//! The keys of every epoch.

use crate::Secrets;
use std::collections::BTreeMap;
use std::sync::Arc;
use tallow_cashu::{Denomination, Hex, KeysetId, Point, Successor, keyset_id};
use tallow_curve::SigningKey;
use tallow_protocol::message::operation::{Catalogue, Keyset};
use tallow_protocol::{Charter, Epoch, EpochNumber, EpochState, Lineage, Map, View};

/// Picks one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeyName {
    pub epoch: EpochNumber,
    pub denomination: Denomination,
}

#[derive(Debug)]
struct EpochKeys {
    public: Keyset,
    secret: Vec<SigningKey>,
}

/// The keys of a view's first epochs. Archived ones stay, since a retry can have its outputs in an older epoch than its inputs.
#[derive(Clone, Debug, Default)]
pub(crate) struct Keyring {
    epochs: Map<EpochNumber, Arc<EpochKeys>>,
    by_id: BTreeMap<KeysetId, EpochNumber>,
    /// The later keys for receipts, up to the first whose seed is missing.
    pub successors: Vec<Successor>,
}

impl Keyring {
    /// Derives the epochs that `view` has opened, up to the first whose seed is missing.
    pub fn extend(&mut self, view: &View, secrets: &Secrets) {
        for key in view.later_receipt_keys.iter().skip(self.successors.len()) {
            let Some(last) = secrets.receipt_secret(key).and(secrets.receipt_secret(&self.receipt_key(secrets))) else {
                break;
            };
            self.successors.push(Successor { key: *key, signature: Hex(last.sign(&Successor::digest(key).0)) });
        }
        for epoch in &view.epochs[self.epochs.len()..] {
            let Some(keys) = EpochKeys::derive(epoch, &view.charter, secrets) else {
                tracing::error!(epoch = epoch.number, seed = %epoch.seed, "this signer lacks an epoch's seed");
                return;
            };
            self.by_id.insert(keys.public.id, epoch.number);
            self.epochs.insert(epoch.number, Arc::new(keys));
        }
    }

    /// The key with which it signs receipts.
    pub fn receipt_key(&self, secrets: &Secrets) -> Point {
        self.successors.last().map_or(secrets.receipt_key(), |last| last.key)
    }

    /// Whether it has every epoch of `view`.
    pub fn covers(&self, view: &View) -> bool {
        self.epochs.len() == view.epochs.len()
    }

    pub fn epoch_of(&self, id: &KeysetId) -> Option<EpochNumber> {
        self.by_id.get(id).copied()
    }

    pub fn id_of(&self, epoch: EpochNumber) -> Option<KeysetId> {
        self.epochs.get(&epoch).map(|keys| keys.public.id)
    }

    /// The epoch must have come from [`Keyring::epoch_of`].
    pub fn key(&self, name: KeyName) -> &SigningKey {
        &self.epochs[&name.epoch].secret[usize::from(name.denomination.exponent())]
    }

    /// What gateways publish for `view`.
    pub fn catalogue(&self, view: &View, lineage: &Lineage, is_v1_bank: bool) -> Option<Catalogue> {
        let listed = view.epochs.iter().filter(|epoch| epoch.state != EpochState::Archived);
        self.covers(view).then(|| Catalogue {
            view: view.clone(),
            keysets: listed.map(|epoch| self.epochs[&epoch.number].public.clone()).collect(),
            successors: self.successors.clone(),
            lineage: lineage.clone(),
            is_v1_bank,
            is_borrowed: false,
        })
    }
}

impl EpochKeys {
    fn derive(epoch: &Epoch, charter: &Charter, secrets: &Secrets) -> Option<Self> {
        let denominations = || Denomination::split(u64::MAX);
        let secret: Vec<_> =
            denominations().map(|each| secrets.signing_key(epoch.seed, epoch.number, each)).collect::<Option<_>>()?;
        let keys: Vec<_> = secret.iter().map(|key| Hex(key.public())).collect();
        let by_amount = denominations().map(Denomination::amount).zip(keys.iter().copied());
        let id = keyset_id(by_amount, &charter.unit, epoch.fee_ppk, Some(epoch.expires_at));
        Some(Self { public: Keyset { epoch: epoch.number, id, keys }, secret })
    }
}
