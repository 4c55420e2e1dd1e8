//! What the wallets know of the bank's keysets.

use super::client::Client;
use super::deal::{Backing, Coin};
use crate::crypto::{Blinding, KeysetId, Point};
use secp256k1::PublicKey;
use serde::Deserialize;
use std::collections::HashMap;
use std::sync::{RwLock, RwLockReadGuard};

/// A keyset that opens within this many seconds is worth asking to sign, since the run will see what comes of it.
const SOON: u64 = 30;

#[derive(Deserialize)]
struct Page {
    keysets: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    id: KeysetId,
    active: bool,
    final_expiry: u64,
    #[serde(default)]
    input_fee_ppk: u64,
    #[serde(default)]
    keys: HashMap<u64, Point>,
}

struct Keyset {
    expiry: u64,
    fee_ppk: u64,
    unblinders: HashMap<u64, PublicKey>,
}

#[derive(Default)]
struct Known {
    all: HashMap<KeysetId, Keyset>,
    /// The newest that any gateway has called active, with its expiry.
    active: Option<(u64, KeysetId)>,
}

/// Every keyset that was ever listed.
#[derive(Default)]
pub struct Keysets(RwLock<Known>);

impl Keysets {
    /// Asks one gateway. `None` means that it did not answer in full.
    pub fn refresh(&self, client: &mut Client, blinding: &Blinding) -> Option<()> {
        for listed in client.call("/v1/keysets", String::new()).parse::<Page>()?.keysets {
            if !self.has(listed.id) {
                let keys = client.call(&format!("/v1/keys/{}", listed.id), String::new()).parse::<Page>()?.keysets;
                let unblinder = |(&amount, key): (_, &Point)| Some((amount, blinding.unblinder(key.on_curve()?)));
                let unblinders = keys.first()?.keys.iter().map(unblinder).collect::<Option<_>>()?;
                let keyset = Keyset { expiry: listed.final_expiry, fee_ppk: listed.input_fee_ppk, unblinders };
                self.0.write().expect("no wallet panics").all.insert(listed.id, keyset);
            }
            let mut known = self.0.write().expect("no wallet panics");
            known.active = known.active.max(listed.active.then_some((listed.final_expiry, listed.id)));
        }
        self.known().active.map(drop)
    }

    pub fn has(&self, id: KeysetId) -> bool {
        self.known().all.contains_key(&id)
    }

    pub fn active(&self) -> KeysetId {
        self.known().active.expect("a recorder starts with an active keyset").1
    }

    /// One at any stage of its life.
    pub fn any(&self) -> KeysetId {
        let known = self.known();
        let (expiry, active) = known.active.expect("a recorder starts with an active keyset");
        let ids: Vec<_> = known.all.iter().filter(|(_, keyset)| keyset.expiry <= expiry + SOON).collect();
        fastrand::choice(ids).map_or(active, |(id, _)| *id)
    }

    /// What these inputs pay. Notes pay nothing.
    pub fn fee(&self, inputs: &[Coin]) -> u64 {
        let (known, coins) = (self.known(), inputs.iter().filter(|it| matches!(it.backing, Backing::Bank(_))));
        coins.filter_map(|coin| Some(known.all.get(&coin.item.keyset)?.fee_ppk)).sum::<u64>().div_ceil(1000)
    }

    pub fn has_fee(&self) -> bool {
        self.known().all.values().any(|keyset| keyset.fee_ppk > 0)
    }

    pub fn unblind(&self, id: KeysetId, amount: u64, signature: Point) -> Option<Point> {
        let unblinder = *self.known().all.get(&id)?.unblinders.get(&amount)?;
        signature.on_curve()?.combine(&unblinder).ok().map(Point::of)
    }

    fn known(&self) -> RwLockReadGuard<'_, Known> {
        self.0.read().expect("no wallet panics")
    }
}
