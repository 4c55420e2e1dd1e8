//! The keysets that the clients have learned of from gateways.

use crate::report::require;
use crate::{Breach, Call, CallId, Violation, World};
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
    /// For each call for the list, the expiry of the keyset that was active when it was sent.
    expected: BTreeMap<CallId, u64>,
}

#[derive(Deserialize)]
struct Page {
    keysets: Vec<Listing>,
    current: Option<bool>,
}

impl Page {
    fn parse(body: &[u8]) -> Result<Self, Violation> {
        serde_json::from_slice(body).map_err(|error| Breach::WrongAnswer.because(error.to_string()))
    }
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

    /// Notes a call for the list that has just been sent.
    pub fn expect(&mut self, call: CallId, world: &World) {
        self.expected.insert(call, world.log().view().active_epoch().expires_at);
    }

    /// A list that is not marked has every change from before its call, while the bank has had only one history.
    pub fn check_fresh(&mut self, call: CallId, body: &[u8], world: &World) -> Result<(), Violation> {
        let has_one_history =
            world.observer.tree.branches.len() == 1 && world.observer.excuses.stale_read_indexes.is_empty();
        let Some(expected) = self.expected.remove(&call).filter(|_| has_one_history) else { return Ok(()) };
        let page = Page::parse(body)?;
        let active = page.keysets.iter().find(|it| it.info.active).and_then(|it| it.info.final_expiry);
        let mut since = world.log().view().epochs.iter().skip_while(|epoch| epoch.expires_at != expected);
        require!(
            page.current == Some(false) || since.any(|epoch| active == Some(epoch.expires_at)),
            Forgotten,
            "an old keyset is listed as active"
        );
        Ok(())
    }

    /// Reads a list of keysets or of keys, and returns the calls for the keys that are still missing.
    pub fn read(&mut self, body: &[u8]) -> Result<Vec<Call>, Violation> {
        let page = Page::parse(body)?;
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
