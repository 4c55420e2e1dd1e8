//! The facts that stores keep. Each is written once and is true for ever.

use crate::{DISPLACED, EpochNumber, redeemed_keyset};
use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::{Denomination, Hex, SpendId};
use twox_hash::XxHash64;

/// A keyed hash of a serial or an output. Only signers can compute it, so keys are uniform and clients cannot aim them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Key(pub [u8; Key::BYTES]);

impl Key {
    /// The length of a key.
    pub const BYTES: usize = 20;

    /// Keys that share this many bytes are kin. That is all that a store needs to find a key's place, in memory or in a run.
    pub const KIN_BYTES: usize = 13;

    /// Whether it is `first` or one of its later kin.
    pub fn is_kin_from(&self, first: &Self) -> bool {
        self >= first && self.0[..Self::KIN_BYTES] == first.0[..Self::KIN_BYTES]
    }

    /// The next higher of its kin.
    pub fn next_kin(mut self) -> Option<Self> {
        let last = self.0.iter().rposition(|byte| *byte != u8::MAX).filter(|last| *last >= Self::KIN_BYTES)?;
        self.0[last] += 1;
        self.0[last + 1..].fill(0);
        Some(self)
    }

    /// The leading bits, which decide the key's range.
    #[inline]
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

/// Where a record is filed. A key is unique within its epoch table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct EpochTable {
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
    #[inline]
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
    /// The witness of a locked coin, the mark on a plain one, or an output's [`Tag`].
    pub witness: Option<Box<[u8]>>,
}

/// A [`Record`] that is read where it lies, so that its witness needs no allocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordRef<'a> {
    /// See [`Record::epoch`].
    pub epoch: EpochNumber,
    /// See [`Record::key`].
    pub key: &'a [u8; Key::BYTES],
    /// See [`Record::kind`].
    pub kind: Kind,
    /// See [`Record::denomination`].
    pub denomination: Denomination,
    /// See [`Record::spend`].
    pub spend: Option<&'a [u8; size_of::<SpendId>()]>,
    /// See [`Record::witness`].
    pub witness: Option<&'a [u8]>,
}

impl<'a> From<&'a Record> for RecordRef<'a> {
    #[inline]
    fn from(&Record { epoch, ref key, kind, denomination, ref spend, ref witness }: &'a Record) -> Self {
        let spend = spend.as_ref().map(|spend| &spend.0.0);
        Self { epoch, key: &key.0, kind, denomination, spend, witness: witness.as_deref() }
    }
}

impl From<RecordRef<'_>> for Record {
    #[inline]
    fn from(RecordRef { epoch, key, kind, denomination, spend, witness }: RecordRef) -> Self {
        let spend = spend.map(|spend| SpendId(Hex(*spend)));
        Self { epoch, key: Key(*key), kind, denomination, spend, witness: witness.map(Box::from) }
    }
}

/// The start of the id of the spend that paid for an output. By it a spend recognises its own outputs, if a loss has taken
/// its other records. A client can search for a spend with any tag, so a tag never proves a retry.
pub(crate) type Tag = [u8; 4];

/// Stands for no tag. One spend in four billion has it.
pub(crate) const NO_TAG: Tag = [0; _];

/// The tag that the spend with this id gives to a record, if any.
#[inline(always)]
pub(crate) fn tag(kind: Kind, epoch: EpochNumber, spend: &[u8; size_of::<SpendId>()]) -> Option<&Tag> {
    // A stand-in is the same record whichever of two spends it comes from.
    let is_stand_in = epoch == DISPLACED || redeemed_keyset(epoch).is_some();
    spend.first_chunk().filter(|tag| kind == Kind::Output && !is_stand_in && **tag != NO_TAG)
}

impl Record {
    /// Where it is filed.
    pub fn epoch_table(&self) -> EpochTable {
        EpochTable { epoch: self.epoch, table: self.kind.table() }
    }

    /// Whether it is an output that this spend may have paid for. One from before format version 7 has no tag.
    pub fn has_tag_of(&self, spend: &SpendId) -> bool {
        tag(self.kind, self.epoch, &spend.0.0).is_some_and(|tag| self.witness.as_deref() == Some(tag))
    }
}

/// A sum of records' hashes, in any order. It goes with records from the log to a written run, and shows whether one has
/// changed in memory on the way. It is never stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordSum(u64);

impl RecordSum {
    /// The sum of one record.
    #[inline]
    pub fn of(Record { epoch, key, kind, denomination, spend, witness }: &Record) -> Self {
        let spend = spend.as_ref().map_or(&[][..], |spend| &spend.0.0);
        Self::of_fields(*epoch, &key.0, *kind, *denomination, spend, witness.as_deref())
    }

    /// The same for a record that is packed. An output's `spend` is empty.
    #[inline(always)]
    pub fn of_fields(
        epoch: EpochNumber,
        key: &[u8],
        kind: Kind,
        denomination: Denomination,
        spend: &[u8],
        witness: Option<&[u8]>,
    ) -> Self {
        let head = u64::from(epoch) << 16 | (kind as u64) << 8 | u64::from(denomination.exponent());
        let (words, rest) = key[..Key::BYTES].as_chunks();
        let rest = u32::from_le_bytes(rest.try_into().expect("a key has two words and a half"));
        let mut hash = mix(mix(0, head), rest.into());
        for word in words.iter().chain(spend.as_chunks().0) {
            hash = mix(hash, u64::from_le_bytes(*word));
        }
        Self(match witness {
            None => hash,
            Some(&[a, b, c, d]) => mix(hash, 1 << 32 | u64::from(u32::from_le_bytes([a, b, c, d]))),
            Some(witness) => XxHash64::oneshot(hash, witness),
        })
    }
}

/// It is one-to-one in each argument, so no change to a single word of a record goes unnoticed.
#[inline(always)]
fn mix(hash: u64, word: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    (hash ^ word).wrapping_mul(ODD).rotate_left(29)
}

impl std::ops::AddAssign for RecordSum {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl std::iter::Sum for RecordSum {
    fn sum<I: Iterator<Item = Self>>(sums: I) -> Self {
        Self(sums.fold(0, |all, sum| all.wrapping_add(sum.0)))
    }
}
