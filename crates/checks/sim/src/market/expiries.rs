//! When each keyset that a wallet has been told of expires, and what its coins cost to spend.

use std::collections::BTreeMap;
use tallow_cashu::KeysetId;
use tallow_wallet::KeysetInfo;

#[derive(Default)]
pub struct Expiries(BTreeMap<KeysetId, (u64, u64)>);

impl Expiries {
    pub fn note(&mut self, info: &KeysetInfo) {
        self.0.insert(info.id, (info.final_expiry.unwrap_or(u64::MAX), info.input_fee_ppk));
    }

    pub fn values(&self) -> impl Iterator<Item = &u64> {
        self.0.values().map(|(expiry, _)| expiry)
    }

    pub fn fee_ppk(&self, id: &KeysetId) -> u64 {
        self.0[id].1
    }
}

impl std::ops::Index<&KeysetId> for Expiries {
    type Output = u64;

    fn index(&self, id: &KeysetId) -> &u64 {
        &self.0[id].0
    }
}
