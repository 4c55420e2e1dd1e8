//! The bank's keysets as a client sees them (NUT-01 and NUT-02).

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tallow_cashu::{KeysetId, Point, keyset_id};

/// An entry of `/v1/keysets`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeysetInfo {
    /// Its id.
    pub id: KeysetId,
    /// The currency unit.
    pub unit: String,
    /// Whether new outputs should use it.
    pub active: bool,
    /// The fee for each input, in thousandths of the unit.
    #[serde(default)]
    pub input_fee_ppk: u64,
    /// When its coins expire, in seconds since 1970.
    pub final_expiry: Option<u64>,
    /// Whether an operator has stopped new spends of it for now.
    #[serde(default)]
    pub frozen: bool,
    /// Whether the bank's time has passed `final_expiry`.
    #[serde(default)]
    pub expired: bool,
    /// Whether its coins must be [recouped](tallow_cashu::token::Coin::recoup).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub revoked: bool,
    /// Whether the bank still signs its outputs. It does for a while after the next keyset has become active.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub issuing: bool,
    /// The bank's generation when it was listed. That rises with each recovery, which may have lost outputs.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub generation: u32,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

/// A keyset with its public keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyset {
    /// What the bank lists.
    pub info: KeysetInfo,
    /// The key of each amount.
    pub keys: BTreeMap<u64, Point>,
}

impl Keyset {
    /// Whether the id commits to these keys, this fee and this expiry. A bank that could give one wallet its own keys
    /// under a common id could follow that wallet's coins. Version 1 ids are too short to prove it, and are taken as is.
    pub fn matches_id(&self) -> bool {
        let KeysetInfo { id, unit, input_fee_ppk, final_expiry, .. } = &self.info;
        let keys = self.keys.iter().map(|(amount, key)| (*amount, *key));
        matches!(id, KeysetId::V1(_)) || *id == keyset_id(keys, unit, *input_fee_ppk, *final_expiry)
    }
}
