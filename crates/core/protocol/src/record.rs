//! The facts that stores keep. Each is written once and is true for ever.

use crate::EpochNumber;
use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::{Denomination, SpendId};

/// A keyed hash of a serial or an output. Only signers can compute it, so keys are uniform and clients cannot aim them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Key(pub [u8; Key::BYTES]);

impl Key {
    /// The length of a key.
    pub const BYTES: usize = 20;

    /// The leading bits, which decide the key's range.
    pub fn slot(&self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }
}

/// The two tables that each epoch has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Table {
    /// Spent inputs.
    Serials,
    /// Signed outputs.
    Outputs,
}

/// Where a record is filed. A key is unique within its shelf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Shelf {
    /// The epoch of the coin or output.
    pub epoch: EpochNumber,
    /// Its table.
    pub table: Table,
}

/// What a record is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// A coin that was spent.
    Coin,
    /// A treasury note that was spent.
    Note,
    /// An output that was paid for.
    Output,
}

impl Kind {
    /// The table that holds records of this kind.
    pub fn table(self) -> Table {
        match self {
            Self::Coin | Self::Note => Table::Serials,
            Self::Output => Table::Outputs,
        }
    }
}

/// One fact.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The epoch under which it is filed.
    pub epoch: EpochNumber,
    /// Its key.
    pub key: Key,
    /// What it is about.
    pub kind: Kind,
    /// The value of the input or output.
    pub denomination: Denomination,
    /// The spend that took the input. An output has none.
    pub spend: Option<SpendId>,
    /// The witness of a locked coin, or the mark on a plain one. Most records have none.
    pub witness: Option<Box<[u8]>>,
}

impl Record {
    /// Where it is filed.
    pub fn shelf(&self) -> Shelf {
        Shelf { epoch: self.epoch, table: self.kind.table() }
    }
}
