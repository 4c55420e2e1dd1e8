//! The keys of every epoch.

use crate::Secrets;
use std::collections::BTreeMap;
use std::sync::Arc;
use tallow_cashu::{Denomination, Hex, KeysetId, Point, Successor, keyset_id};
use tallow_curve::SigningKey;
use tallow_protocol::message::operation::{Catalogue, Keyset};
use tallow_protocol::{Charter, Epoch, EpochNumber, EpochState, Lineage, Map, View};

/// Every receipt has the whole chain of successors, so a revocation adds no more than this many beside its own.
const PASSED_KEYS_MAX: usize = 3;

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
    /// How many of those the view lists.
    revocations: usize,
    /// How many of the view's first epochs it has derived, or has passed over since their seed is given up.
    passed: usize,
}

impl Keyring {
    /// Derives the epochs that `view` has opened, up to the first whose seed is missing and not given up.
    pub fn extend(&mut self, view: &View, secrets: &Secrets) {
        let lost_seeds = &view.controls.lost_seeds;
        for key in view.later_receipt_keys.iter().skip(self.revocations) {
            if secrets.receipt_secret(key).is_some() {
                self.add_successor(key, view, secrets);
            } else if !lost_seeds.is_empty() && view.needed_epochs().all(|it| secrets.receipt_key_of(it.seed).is_some())
            {
                // The key follows from a lost seed, and must not block the next revocation.
                self.revocations += 1;
            } else {
                break;
            }
        }
        for epoch in &view.epochs[self.passed..] {
            if let Some(keys) = EpochKeys::derive(epoch, &view.charter, secrets) {
                self.by_id.insert(keys.public.id, epoch.number);
                self.epochs.insert(epoch.number, Arc::new(keys));
            } else if !lost_seeds.contains(&epoch.seed) {
                tracing::error!(epoch = epoch.number, seed = %epoch.seed, "this signer lacks an epoch's seed");
                return;
            }
            self.passed += 1;
        }
    }

    /// The log may have lost a revocation, whose key wallets have met and now insist on. So the chain also passes through the
    /// keys of the seeds between the last one and this. Never through a newer one, which would then vouch for a stolen key.
    fn add_successor(&mut self, key: &Point, view: &View, secrets: &Secrets) {
        let ([older, _], present) = (secrets.receipt_keys_around(key, view), self.receipt_key(secrets));
        // The first key is the charter's, and the second that of the first seed, which no revocation keeps.
        let first = older.iter().position(|it| *it == present).map_or(older.len(), |place| (place + 1).max(2));
        for key in older.iter().skip(first.max(older.len().saturating_sub(PASSED_KEYS_MAX))).chain([key]) {
            let last = secrets.receipt_secret(&self.receipt_key(secrets)).expect("it has each successor's seed");
            self.successors.push(Successor { key: *key, signature: Hex(last.sign(&Successor::digest(key).0)) });
        }
        self.revocations += 1;
    }

    /// The key with which it signs receipts.
    pub fn receipt_key(&self, secrets: &Secrets) -> Point {
        self.successors.last().map_or(secrets.receipt_key(), |last| last.key)
    }

    /// Whether it has every epoch of `view`. Otherwise it can call no keyset unknown, since even a lost seed may turn up.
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

    /// Each amount with its public key. The epoch must have come from [`Keyring::epoch_of`].
    pub fn public_keys(&self, epoch: EpochNumber) -> impl Iterator<Item = (u64, Point)> {
        Denomination::split(u64::MAX).map(Denomination::amount).zip(self.epochs[&epoch].public.keys.iter().copied())
    }

    /// What gateways publish for `view`.
    pub fn catalogue(&self, view: &View, lineage: &Lineage, is_v1_bank: bool) -> Option<Catalogue> {
        let listed = view.epochs.iter().filter(|epoch| epoch.state != EpochState::Archived);
        let is_ready = self.passed == view.epochs.len() && self.epochs.contains_key(&view.active_epoch().number);
        is_ready.then(|| Catalogue {
            view: view.clone(),
            keysets: listed.filter_map(|epoch| Some(self.epochs.get(&epoch.number)?.public.clone())).collect(),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seed_fingerprint;

    /// lever-7, lever-14
    #[test]
    fn the_newest_key_vouches_for_no_revoked_one_whatever_the_order_of_the_seeds() {
        for seeds in [[0, 1, 2, 3], [0, 3, 1, 2], [0, 1, 3, 2], [0, 3, 2, 1]] {
            let secrets = Secrets::new([1; 32], [2; 32], seeds.map(|seed| [seed; 32]).into());
            let (mut keyring, mut view) = (Keyring::default(), tallow_protocol::fixture::view(1));
            for seed in [1, 2, 3].map(|seed| seed_fingerprint(&[seed; 32])) {
                view.apply(1, &tallow_protocol::Command::Reseed(seed));
                view.later_receipt_keys.extend(secrets.receipt_key_of(seed));
            }
            keyring.extend(&view, &secrets);
            assert_eq!(
                Vec::from_iter(keyring.successors.iter().map(|it| it.key)),
                view.later_receipt_keys,
                "{seeds:?}"
            );
        }
    }

    /// chain-1
    #[test]
    fn the_successors_pass_through_the_keys_of_revocations_that_the_log_may_have_lost() {
        let secrets = Secrets::new([1; 32], [2; 32], (0..9).map(|seed| [seed; 32]).collect());
        let key = |&seed: &u8| secrets.receipt_key_of(seed_fingerprint(&[seed; 32])).unwrap();
        for (logged, chain) in [
            (&[1][..], &[1][..]),
            (&[2], &[1, 2]),
            (&[1, 2], &[1, 2]),
            (&[1, 7], &[1, 4, 5, 6, 7]),
            (&[3, 2], &[1, 2, 3, 2]),
        ] {
            let (mut keyring, mut view) = (Keyring::default(), tallow_protocol::fixture::view(1));
            for seed in logged {
                view.later_receipt_keys.push(key(seed));
                keyring.extend(&view, &secrets);
            }
            assert_eq!(
                Vec::from_iter(keyring.successors.iter().map(|it| it.key)),
                Vec::from_iter(chain.iter().map(key))
            );
            keyring.successors.iter().fold(secrets.receipt_key(), |last, next| {
                assert!(tallow_curve::schnorr::verify(&last.0, &Successor::digest(&next.key).0, &next.signature.0));
                next.key
            });
        }
    }
}
