//! Records in the order of their arrival, each in one cache line and already in the form of its row.
//!
//! So taking a record in allocates nothing, and sorting it for a run costs one cache miss and one copy.

use crate::rows::{Place, Row, SPEND_AT, row_head};
use tallow_protocol::{EpochNumber, EpochTable, Key, Kind, RecordRef, RecordSum, Table};

/// How many records a full segment has.
pub(super) const RECORDS: usize = 1024;

// A line begins with the record's row. These are the places of its other fields.
/// [`IS_OUTPUT`], and how the witness is kept.
const FORM_AT: usize = 53;
/// The byte that makes the exclusive or of all the line's bytes zero.
const GUARD_AT: usize = 54;
const EPOCH_AT: usize = 56;
/// A witness of four bytes, as an output's tag is, or where a witness of any other length starts in the segment's buffer.
const WITNESS_AT: usize = 60;

const IS_OUTPUT: u8 = 1;
const HAS_SHORT_WITNESS: u8 = 2;
const HAS_BUFFERED_WITNESS: u8 = 4;

/// One record.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub(crate) struct Line(pub [u8; 64]);

impl Line {
    #[inline(always)]
    pub fn key(&self) -> Key {
        Key(*self.0.first_chunk().expect("a line is longer than a key"))
    }

    #[inline(always)]
    pub fn epoch_table(&self) -> EpochTable {
        let table = if self.0[FORM_AT] & IS_OUTPUT == 0 { Table::Serials } else { Table::Outputs };
        EpochTable { epoch: EpochNumber::from_le_bytes(*self.field(EPOCH_AT)), table }
    }

    /// Whether no single bit of it has changed since it was made.
    #[inline(always)]
    pub fn is_sound(&self) -> bool {
        self.parity() == 0
    }

    #[inline(always)]
    fn parity(&self) -> u8 {
        let word = self.0.as_chunks().0.iter().fold(0, |all, word| all ^ u64::from_le_bytes(*word));
        [32, 16, 8].into_iter().fold(word, |word, half| word ^ word >> half) as u8
    }

    #[inline(always)]
    fn field(&self, at: usize) -> &[u8; 4] {
        self.0[at..].first_chunk().expect("the field is within the line")
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Segment {
    pub lines: Vec<Line>,
    /// Each witness that does not fit in its line, after its length.
    witnesses: Vec<u8>,
}

impl Segment {
    pub fn with_room() -> Self {
        Self { lines: Vec::with_capacity(RECORDS), witnesses: Vec::new() }
    }

    /// Adds a record, and returns it as it is now kept.
    ///
    /// # Panics
    /// If an output has a spend id, or a serial has none.
    #[inline(always)]
    pub fn push(&mut self, record: RecordRef) -> Stored<'_> {
        let RecordRef { epoch, key, kind, denomination, spend, witness } = record;
        assert_eq!(spend.is_none(), kind == Kind::Output, "exactly the serials have a spend id");
        let mut line = Line([0; _]);
        line.0[..Key::BYTES].copy_from_slice(key);
        line.0[Key::BYTES] = row_head(kind, denomination);
        match spend {
            Some(spend) => line.0[SPEND_AT..FORM_AT].copy_from_slice(spend),
            None => line.0[FORM_AT] = IS_OUTPUT,
        }
        line.0[EPOCH_AT..WITNESS_AT].copy_from_slice(&epoch.to_le_bytes());
        if let Some(witness) = witness {
            let (form, field) = match witness.try_into() {
                Ok(short) => (HAS_SHORT_WITNESS, short),
                Err(_) => (HAS_BUFFERED_WITNESS, self.buffer(witness)),
            };
            line.0[FORM_AT] |= form;
            line.0[WITNESS_AT..].copy_from_slice(&field);
        }
        line.0[GUARD_AT] = line.parity();
        self.lines.push(line);
        self.get(self.lines.len() - 1)
    }

    /// Returns where the witness starts.
    fn buffer(&mut self, witness: &[u8]) -> [u8; 4] {
        let [start, length] = [self.witnesses.len(), witness.len()]
            .map(|bytes| u32::try_from(bytes).expect("a memtable is far below 4 GiB").to_le_bytes());
        self.witnesses.extend_from_slice(&length);
        self.witnesses.extend_from_slice(witness);
        start
    }

    /// Gives back the room that its witnesses did not need.
    pub fn closed(mut self) -> Self {
        self.witnesses.shrink_to_fit();
        self
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Stored<'_> {
        Stored { line: &self.lines[index], witnesses: &self.witnesses }
    }
}

/// A record in a segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stored<'a> {
    pub line: &'a Line,
    witnesses: &'a [u8],
}

impl<'a> Stored<'a> {
    /// Its row, for a caller that knows its place.
    #[inline(always)]
    pub fn row_in(self, place: Place) -> Row<'a> {
        let (form, field) = (self.line.0[FORM_AT], self.line.field(WITNESS_AT));
        let witness = if form & HAS_SHORT_WITNESS != 0 {
            Some(&field[..])
        } else {
            // A start or a length that has changed in memory gives no witness, and so the wrong sum.
            let buffered = || self.witnesses.get(u32::from_le_bytes(*field) as usize..)?.split_first_chunk();
            let buffered = if form & HAS_BUFFERED_WITNESS == 0 { None } else { buffered() };
            buffered.and_then(|(length, rest)| rest.get(..u32::from_le_bytes(*length) as usize))
        };
        Row { bytes: &self.line.0[..place.row_bytes()], witness }
    }

    #[inline(always)]
    pub fn sum(self) -> RecordSum {
        Place::EpochTable(self.line.epoch_table()).specialize(
            #[inline(always)]
            |place| self.row_in(place).sum(place),
        )
    }

    pub fn to_record(self) -> tallow_protocol::Record {
        let epoch_table = self.line.epoch_table();
        self.row_in(Place::EpochTable(epoch_table)).to_record(epoch_table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use tallow_protocol::{Record, fixture};

    proptest! {
        #[test]
        fn every_record_comes_back_as_it_went_in(
            forms in prop::collection::vec((0..3_usize, any::<u32>(), 0..64_u32, prop::option::of(0..9_usize)), 1..20),
        ) {
            let records = Vec::from_iter(forms.into_iter().zip(0..).map(|((kind, epoch, exponent, witness), key)| {
                let write = fixture::write([Kind::Coin, Kind::Note, Kind::Output][kind], epoch, key, 1 << exponent);
                let record = fixture::claim([write]).into_records().next().unwrap();
                Record { witness: witness.map(|length| vec![key as u8; length].into()), ..record }
            }));
            let mut segment = Segment::default();
            records.iter().for_each(|record| _ = segment.push(record.into()));
            for (index, record) in records.iter().enumerate() {
                let stored = segment.get(index);
                prop_assert_eq!((&stored.to_record(), stored.sum()), (record, RecordSum::of(record)));
                prop_assert!(stored.line.is_sound());
            }
        }
    }
}
