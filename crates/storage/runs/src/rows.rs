//! Records packed for storage. All rows of one place have the same width, and witnesses are kept to the side.

use crate::witnesses::Witnesses;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use tallow_cashu::{Denomination, Hex, SpendId};
use tallow_protocol::{EpochNumber, EpochTable, Key, Kind, Record, RecordRef, RecordSum, Table, is_sales};

/// How much of a key its tombstone keeps.
pub(crate) const TOMBSTONE_BYTES: usize = 12;
/// A key is followed by one byte: this flag and the denomination's exponent.
const NOTE: u8 = 1 << 6;
pub(crate) const SPEND_AT: usize = Key::BYTES + 1;

/// The byte that follows the key in a record's row.
#[inline(always)]
pub(crate) fn row_head(kind: Kind, denomination: Denomination) -> u8 {
    denomination.exponent() | if kind == Kind::Note { NOTE } else { 0 }
}

/// Where rows are filed. Tombstones sort after epoch tables, so a copy that goes in order cannot miss an epoch archived
/// meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Place {
    EpochTable(EpochTable),
    Tombstones,
    /// Says which epochs hold a serial. A row is a key's [`prefix`] and an epoch. It is derived, and never copied.
    Locator,
}

impl Place {
    #[inline]
    pub fn epoch_table(self) -> Option<EpochTable> {
        if let Self::EpochTable(epoch_table) = self { Some(epoch_table) } else { None }
    }

    pub fn is_sales(self) -> bool {
        self.epoch_table().is_some_and(|epoch_table| is_sales(epoch_table.epoch))
    }

    #[inline(always)]
    pub fn key_bytes(self) -> usize {
        self.row_bytes().min(Key::BYTES)
    }

    #[inline(always)]
    pub fn row_bytes(self) -> usize {
        match self {
            Self::EpochTable(EpochTable { table: Table::Serials, .. }) => SPEND_AT + size_of::<SpendId>(),
            Self::EpochTable(EpochTable { table: Table::Outputs, .. }) => SPEND_AT,
            Self::Tombstones | Self::Locator => TOMBSTONE_BYTES,
        }
    }

    /// Calls `work` with this place. If that is inlined, it is compiled for each width of row, and copies none by a call.
    #[inline(always)]
    pub fn specialize<R>(self, work: impl FnOnce(Self) -> R) -> R {
        match self {
            Self::EpochTable(EpochTable { epoch, table: Table::Serials }) => {
                work(Self::EpochTable(EpochTable { epoch, table: Table::Serials }))
            }
            Self::EpochTable(EpochTable { epoch, table: Table::Outputs }) => {
                work(Self::EpochTable(EpochTable { epoch, table: Table::Outputs }))
            }
            Self::Tombstones => work(Self::Tombstones),
            Self::Locator => work(Self::Locator),
        }
    }
}

/// The first eight bytes of a key or a row, which nearly always decide its order.
#[inline]
pub(crate) fn prefix(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.first_chunk().expect("every row starts with a key"))
}

/// As many of a row's first bytes as every row has.
#[inline]
pub(crate) fn rank(bytes: &[u8]) -> u128 {
    let mut word = [0; size_of::<u128>()];
    word[size_of::<u128>() - TOMBSTONE_BYTES..].copy_from_slice(&bytes[..TOMBSTONE_BYTES]);
    u128::from_be_bytes(word)
}

/// One record or tombstone.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Row<'a> {
    pub bytes: &'a [u8],
    pub witness: Option<&'a [u8]>,
}

impl Row<'_> {
    #[inline]
    pub fn prefix(self) -> u64 {
        prefix(self.bytes)
    }

    /// For a row of the locator.
    #[inline]
    pub fn located_epoch(self) -> EpochNumber {
        EpochNumber::from_be_bytes(*self.bytes.last_chunk().expect("a row of the locator ends with an epoch"))
    }

    /// For a row of an epoch table.
    #[inline]
    pub fn kind_and_denomination(self, table: Table) -> (Kind, Denomination) {
        let head = self.bytes[Key::BYTES];
        let kind = match table {
            Table::Outputs => Kind::Output,
            Table::Serials if head & NOTE != 0 => Kind::Note,
            Table::Serials => Kind::Coin,
        };
        (kind, Denomination::from_exponent(head & (NOTE - 1)).expect("six bits are an exponent"))
    }

    /// Only the rows of an epoch table count.
    #[inline(always)]
    pub fn sum(self, place: Place) -> RecordSum {
        let Place::EpochTable(EpochTable { epoch, table }) = place else { return RecordSum::default() };
        let ((kind, denomination), key) = (self.kind_and_denomination(table), &self.bytes[..Key::BYTES]);
        RecordSum::of_fields(epoch, key, kind, denomination, &self.bytes[SPEND_AT..], self.witness)
    }

    pub fn to_record(self, epoch_table: EpochTable) -> Record {
        let (kind, denomination) = self.kind_and_denomination(epoch_table.table);
        let key = Key(*self.bytes.first_chunk().expect("a row of an epoch table holds a whole key"));
        let spend = self.bytes[SPEND_AT..].try_into().ok().map(|id| SpendId(Hex(id)));
        Record { epoch: epoch_table.epoch, key, kind, denomination, spend, witness: self.witness.map(Box::from) }
    }
}

/// Rows of one place, in key order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) struct Rows {
    pub place: Place,
    pub bytes: Vec<u8>,
    pub witnesses: Witnesses,
}

impl BorshDeserialize for Rows {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (place, bytes) = <(Place, Vec<u8>)>::deserialize_reader(reader)?;
        Ok(Self { witnesses: Witnesses::read(reader, bytes.len() / place.row_bytes())?, place, bytes })
    }
}

impl Rows {
    pub fn new(place: Place) -> Self {
        Self { place, bytes: Vec::new(), witnesses: Witnesses::default() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len() / self.place.row_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.witnesses.clear();
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Row<'_> {
        let width = self.place.row_bytes();
        Row { bytes: &self.bytes[index * width..][..width], witness: self.witnesses.get(index) }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        self.iter_in(self.place)
    }

    /// The same, for a caller that is [specialized](Place::specialize) to their place.
    #[inline(always)]
    pub fn iter_in(&self, place: Place) -> impl Iterator<Item = Row<'_>> {
        let all = self.bytes.chunks_exact(place.row_bytes()).enumerate();
        all.map(|(index, bytes)| Row { bytes, witness: self.witnesses.get(index) })
    }

    pub fn sum(&self) -> RecordSum {
        self.place.specialize(
            #[inline(always)]
            |place| {
                let mut sum = RecordSum::default();
                for row in self.iter_in(place) {
                    sum += row.sum(place);
                }
                sum
            },
        )
    }

    #[inline(always)]
    pub fn push(&mut self, row: Row) {
        self.place.specialize(
            #[inline(always)]
            |place| self.push_in(place, row),
        );
    }

    /// The same, for a caller that is [specialized](Place::specialize) to their place.
    #[inline(always)]
    pub fn push_in(&mut self, place: Place, row: Row) {
        self.attach(place, row.witness);
        self.bytes.extend_from_slice(&row.bytes[..place.row_bytes()]);
    }

    #[inline]
    pub fn push_record(&mut self, record: RecordRef) {
        self.attach(self.place, record.witness);
        self.bytes.extend_from_slice(record.key);
        self.bytes.push(row_head(record.kind, record.denomination));
        if let Some(spend) = record.spend {
            self.bytes.extend_from_slice(spend);
        }
    }

    /// Gives the next row its witness. `place` is theirs.
    #[inline(always)]
    pub fn attach(&mut self, place: Place, witness: Option<&[u8]>) {
        if let Some(witness) = witness {
            self.witnesses.push(self.bytes.len() / place.row_bytes(), witness);
        }
    }

    /// How many rows have a lower prefix.
    pub fn count_below(&self, prefix: u64) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.get(middle).prefix() < prefix { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// How many rows have these prefixes, give or take those that have the very last.
    pub fn count_between(&self, (first, last): (u64, u64)) -> u64 {
        (self.count_below(last) - self.count_below(first)) as u64
    }

    /// The row that starts with `key`, which may be a whole key or a tombstone.
    pub fn find(&self, key: &[u8]) -> Option<Row<'_>> {
        self.with_prefix(prefix(key)).find(|row| row.bytes.starts_with(key))
    }

    pub fn with_prefix(&self, prefix: u64) -> impl Iterator<Item = Row<'_>> {
        let rows = (self.count_below(prefix)..self.len()).map(|index| self.get(index));
        rows.take_while(move |row| row.prefix() == prefix)
    }

    /// Turns the rows of an epoch table into the locator's rows for them, which may repeat. Other rows stay as they are.
    pub fn locate(&mut self) {
        let Place::EpochTable(epoch_table) = self.place else { return };
        let (count, width) = (self.len(), self.place.row_bytes());
        for index in 0..count {
            let (from, to) = (index * width, index * TOMBSTONE_BYTES);
            self.bytes.copy_within(from..from + size_of::<u64>(), to);
            self.bytes[to + size_of::<u64>()..to + TOMBSTONE_BYTES].copy_from_slice(&epoch_table.epoch.to_be_bytes());
        }
        self.bytes.truncate(count * TOMBSTONE_BYTES);
        self.witnesses.clear();
        self.place = Place::Locator;
    }

    /// Whether rows that came from elsewhere are whole and strictly in order.
    pub fn is_well_formed(&self) -> bool {
        self.place != Place::Locator
            && self.bytes.len().is_multiple_of(self.place.row_bytes())
            && (self.place != Place::Tombstones || self.witnesses.is_empty())
            && self.iter().map(|row| &row.bytes[..self.place.key_bytes()]).is_sorted_by(|a, b| a < b)
    }
}
