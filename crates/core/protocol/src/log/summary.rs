//! A history together with its books.

use crate::{History, Ledger};
use borsh::{BorshDeserialize, BorshSerialize};

/// All that a log's entries add up to, apart from the records and the voters.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The log's outline.
    pub history: History,
    /// The books as of its last entry.
    pub ledger: Ledger,
}
