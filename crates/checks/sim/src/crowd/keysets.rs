//! The keysets that the clients have learned of from gateways.

use crate::report::require;
use crate::{Breach, Call, Violation};
use serde::Deserialize;
use std::collections::BTreeMap;
use tallow_cashu::{KeysetId, Point};
use tallow_wallet::{Keyset, KeysetInfo};

#[derive(Default)]
pub(super) struct Keysets {
    /// In the order in which their keys arrived.
    pub known: Vec<Keyset>,
    /// The last that was listed as active, among those whose keys have arrived.
    pub active: Option<KeysetId>,
}

#[derive(Deserialize)]
struct Page {
    keysets: Vec<Listing>,
}

#[derive(Deserialize)]
struct Listing {
    #[serde(flatten)]
    info: KeysetInfo,
    keys: Option<BTreeMap<u64, Point>>,
}

impl Keysets {
    pub fn find(&self, id: &KeysetId) -> Option<&Keyset> {
        self.known.iter().find(|keyset| keyset.info.id == *id)
    }

    /// A keyset that the clients have used.
    pub fn get(&self, id: &KeysetId) -> &Keyset {
        self.find(id).expect("clients use only keysets that they know")
    }

    /// Reads a list of keysets or of keys, and returns the calls for the keys that are still missing.
    pub fn read(&mut self, body: &[u8]) -> Result<Vec<Call>, Violation> {
        let page: Page =
            serde_json::from_slice(body).map_err(|error| Breach::WrongAnswer.because(error.to_string()))?;
        let mut calls = Vec::new();
        for Listing { info, keys } in page.keysets {
            let (id, active) = (info.id, info.active);
            match (self.find(&id), keys) {
                (Some(_), _) => {}
                (None, Some(keys)) => {
                    let keyset = Keyset { info, keys };
                    require!(keyset.matches_id(), WrongAnswer, "keyset {id} does not match its keys");
                    self.known.push(keyset);
                }
                (None, None) => {
                    calls.push(Call::get(format!("/v1/keys/{id}")));
                    continue;
                }
            }
            if active {
                self.active = Some(id);
            }
        }
        Ok(calls)
    }
}
