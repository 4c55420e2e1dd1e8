//! What `bank.toml` says of a bank's business, and `tallow apply` can change while it runs.

use crate::{Limits, Schedule};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The terms on which a bank does business.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The name that wallets show.
    pub name: String,
    /// How to reach the bank, by method, such as `email`.
    pub contacts: BTreeMap<String, String>,
    /// A message that wallets show.
    pub notice: Option<String>,
    /// The fee of the keysets that are yet to be opened. A keyset's id covers its fee, so an open one keeps its own.
    pub fee_ppk: u64,
    /// The lengths of the epochs that are yet to be opened, and the retry window of all that are not archived.
    pub schedule: Schedule,
    /// How much money may come in and go out.
    pub limits: Limits,
}
