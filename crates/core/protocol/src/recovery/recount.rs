//! What an audit finds after a recovery has pooled records from other histories, which the books never counted.

use crate::{DEPOSIT_FEED, EpochNumber, Generation, Totals};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The epochs whose keys stand for numbers, which forks use again. Their records are pooled only within one history, and
/// no recount adds to their totals.
pub const NUMBERED: [EpochNumber; 1] = [DEPOSIT_FEED];

/// How the records differed at an audit from what the ledger expected of them.
///
/// Later claims add to both alike, so the difference holds at any later position of the same generation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recount {
    /// The generation of that audit.
    pub generation: Generation,
    /// By how much the records exceeded what was expected.
    pub gained: BTreeMap<EpochNumber, Totals>,
    /// By how much they fell short. It replaces the estimates of all losses so far.
    pub lost: BTreeMap<EpochNumber, Totals>,
}
