//! A spend as the log holds it. The log's ceiling is its network link, so the encoding is packed by hand.

use crate::records::record::{NO_TAG, Tag, tag};
use crate::{EpochNumber, EpochTable, Key, Kind, PayoutStep, Record, RecordRef, RecordSum, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use std::io;
use tallow_cashu::{Denomination, Hex, SpendId};

/// The records that one spend writes, all or none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The spend.
    pub spend: SpendId,
    /// One for each input and output. There are fewer than 65,536.
    pub writes: SmallVec<[Write; 2]>,
    /// What it does to the payout feed, if anything.
    pub payout: Option<Box<PayoutStep>>,
    /// What else it rests on.
    pub provisos: Provisos,
}

/// What a claim rests on that its writes do not show. The log holds it, so that a recovery can judge the claim again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Provisos {
    /// The last second of log time in which it may be appended, if there is one.
    pub deadline: Option<Timestamp>,
    /// Whether an input has a lock that names no keyset, so that its secret must be unspent under every other too.
    pub has_unbound_lock: bool,
    /// Whether it is a *repair claim*, which writes the missing records of a spend that has others already. The books do not
    /// count it as a payment, but move their [drift](crate::Drift).
    #[borsh(skip)]
    pub is_repair: bool,
    /// Whether it is a repair claim, and a record proves that its spend has cleared. It then need not balance, and only a
    /// freeze holds it back. Without such a proof, it must pass every check of a new claim.
    #[borsh(skip)]
    pub is_retry: bool,
    /// Whether it was first logged before format version 7. Its outputs then get no tags, since stores may hold them without.
    #[borsh(skip)]
    pub is_untagged: bool,
}

/// A [`Record`] without the spend id, which its claim holds once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    /// The epoch under which it is filed.
    pub epoch: EpochNumber,
    /// Its key.
    pub key: Key,
    /// What it is about.
    pub kind: Kind,
    /// The value of the input or output.
    pub denomination: Denomination,
    /// The witness of a locked coin, or the mark on a plain one. Only [`Kind::Coin`] has one.
    pub witness: Option<Box<[u8]>>,
}

impl Claim {
    /// Whether its deadline has passed by this time.
    #[inline]
    pub fn is_late(&self, time: Timestamp) -> bool {
        self.provisos.deadline.is_some_and(|deadline| time > deadline)
    }

    /// Whether a key of the treasury allowed it.
    pub fn is_by_treasury(&self) -> bool {
        let is_treasurys = |epoch| epoch == crate::CANCELLED || crate::redeemed_keyset(epoch).is_some();
        self.writes.iter().any(|write| write.kind == Kind::Note || is_treasurys(write.epoch))
    }

    /// The records that it writes once committed.
    pub fn into_records(self) -> impl Iterator<Item = Record> {
        let Self { spend, writes, provisos, .. } = self;
        writes.into_iter().map(move |write| {
            let tag = tag(write.kind, write.epoch, &spend.0.0).filter(|_| !provisos.is_untagged);
            write.into_tagged_record(spend, tag)
        })
    }
}

impl Write {
    /// The record that it makes as part of a new claim of this spend.
    #[inline]
    pub fn into_record(self, spend: SpendId) -> Record {
        let tag = tag(self.kind, self.epoch, &spend.0.0);
        self.into_tagged_record(spend, tag)
    }

    #[inline]
    fn into_tagged_record(self, spend: SpendId, tag: Option<&Tag>) -> Record {
        let Self { epoch, key, kind, denomination, witness } = self;
        let witness = tag.map_or(witness, |tag| Some(tag[..].into()));
        Record { epoch, key, kind, denomination, spend: (kind != Kind::Output).then_some(spend), witness }
    }

    /// Where it is filed.
    pub fn epoch_table(&self) -> EpochTable {
        EpochTable { epoch: self.epoch, table: self.kind.table() }
    }
}

/// The spend id, then twice the count of writes, plus one if a payout step follows them, and plus [`HAS_PROVISOS`] if
/// those come before them. [`IS_REPAIR`], [`IS_RETRY`] and [`IS_UNTAGGED`] are bits of the same number.
impl BorshSerialize for Claim {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let count = u16::try_from(self.writes.len()).map_err(io::Error::other)?;
        self.spend.serialize(writer)?;
        let bit = |is_set, bit| if is_set { bit } else { 0 };
        let kind = bit(self.provisos.is_repair, IS_REPAIR) | bit(self.provisos.is_retry, IS_RETRY);
        let kind = kind | bit(self.provisos.is_untagged, IS_UNTAGGED);
        let head = kind | u32::from(count) << 1 | u32::from(self.payout.is_some());
        if (Provisos { is_repair: false, is_retry: false, is_untagged: false, ..self.provisos }) == Provisos::default()
        {
            write_number(head, writer)?;
        } else {
            write_number(head | HAS_PROVISOS, writer)?;
            self.provisos.serialize(writer)?;
        }
        self.writes.iter().try_for_each(|write| write.serialize(writer))?;
        self.payout.iter().try_for_each(|step| step.serialize(writer))
    }
}

impl BorshDeserialize for Claim {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut claim = Self::blank();
        claim.read_from(reader)?;
        Ok(claim)
    }
}

impl Claim {
    /// Something to [read into](Claim::read_from).
    pub fn blank() -> Self {
        Self { spend: NO_SPEND, writes: SmallVec::new(), payout: None, provisos: Provisos::default() }
    }

    /// Decodes in place. Moving a claim costs more than decoding it, so the leader reads each into one that it has used before.
    #[inline]
    pub fn read_from(&mut self, reader: &mut impl io::Read) -> io::Result<()> {
        reader.read_exact(&mut self.spend.0.0)?;
        let (count, has_payout, provisos) = read_claim_head(reader)?;
        self.provisos = provisos;
        self.writes.truncate(count);
        for index in 0..count {
            if index == self.writes.len() {
                self.writes.push(Write::blank());
            }
            self.writes[index].read_from(reader)?;
        }
        self.payout = if has_payout { Some(Box::deserialize_reader(reader)?) } else { None };
        Ok(())
    }
}

/// The bit above the count of writes. No claim of format version 5 or earlier has it.
const HAS_PROVISOS: u32 = 1 << 17;
/// No claim of format version 6 or earlier has this bit or the next.
const IS_REPAIR: u32 = 1 << 18;
const IS_RETRY: u32 = 1 << 19;
/// Only a claim that a recovery has taken from an old entry has this bit. In the old entry itself it is implied.
const IS_UNTAGGED: u32 = 1 << 21;

/// Whether the claim at the front of these bytes is a repair claim.
#[inline(always)]
pub(crate) fn is_repair(claim: &[u8]) -> bool {
    claim.get(size_of::<SpendId>()..).is_some_and(|mut rest| read_number(&mut rest).is_ok_and(|it| it & IS_REPAIR != 0))
}

/// How many writes a claim has, whether a payout step follows them, and its provisos.
#[inline(always)]
fn read_claim_head(reader: &mut impl io::Read) -> io::Result<(usize, bool, Provisos)> {
    let (head, mut provisos) = (read_number(reader)?, Provisos::default());
    if head & HAS_PROVISOS != 0 {
        provisos = Provisos::deserialize_reader(reader)?;
        if provisos == Provisos::default() {
            return Err(io::Error::other("a claim's provisos are empty"));
        }
    }
    (provisos.is_repair, provisos.is_retry) = (head & IS_REPAIR != 0, head & IS_RETRY != 0);
    provisos.is_untagged = head & IS_UNTAGGED != 0;
    if provisos.is_retry && !provisos.is_repair {
        return Err(io::Error::other("a retry's claim is no repair claim"));
    }
    let count =
        u16::try_from((head & !(HAS_PROVISOS | IS_REPAIR | IS_RETRY | IS_UNTAGGED)) >> 1).map_err(io::Error::other)?;
    Ok((count.into(), head & 1 == 1, provisos))
}

/// A [`Write`] that is left where it lies in an encoded claim.
#[derive(Clone, Copy, Debug)]
pub struct EncodedWrite<'a> {
    /// Its key.
    pub key: &'a [u8; Key::BYTES],
    pub(crate) epoch: EpochNumber,
    pub(crate) kind: Kind,
    pub(crate) denomination: Denomination,
    witness: Option<&'a [u8]>,
    bytes: &'a [u8],
    spend: &'a [u8; size_of::<SpendId>()],
    is_untagged: bool,
}

impl EncodedWrite<'_> {
    /// The same write in an entry from before format version 7.
    pub fn untagged(self) -> Self {
        Self { is_untagged: true, ..self }
    }
}

/// Goes through the claim at the front of `rest` without copying it, and returns its payout step.
#[inline(always)]
pub(crate) fn scan<'a>(
    rest: &mut &'a [u8],
    mut each: impl FnMut(EncodedWrite<'a>),
) -> io::Result<Option<Box<PayoutStep>>> {
    let spend = take_array(rest)?;
    let (count, has_payout, Provisos { is_untagged, .. }) = read_claim_head(rest)?;
    for _ in 0..count {
        let start = *rest;
        let RecordRef { epoch, key, kind, denomination, witness, .. } = take_write(rest)?;
        let bytes = &start[..start.len() - rest.len()];
        each(EncodedWrite { key, epoch, kind, denomination, witness, bytes, spend, is_untagged });
    }
    has_payout.then(|| Box::deserialize_reader(rest)).transpose()
}

/// Takes an encoded write from the front of `rest`. Its record still lacks the spend id or the tag.
#[inline(always)]
fn take_write<'a>(rest: &mut &'a [u8]) -> io::Result<RecordRef<'a>> {
    let (&[head], key) = (take_array(rest)?, take_array(rest)?);
    let epoch = match rest.split_first() {
        Some((&short, after)) if short < LONG => {
            *rest = after;
            short.into()
        }
        _ => read_number(rest)?,
    };
    let mut witness = None;
    if head >> 6 == LOCKED_COIN {
        let witness_bytes = u32::from_le_bytes(*take_array(rest)?) as usize;
        witness = Some(rest.split_off(..witness_bytes).ok_or(io::ErrorKind::UnexpectedEof)?);
    }
    Ok(RecordRef { epoch, key, kind: kind(head), denomination: denomination(head), spend: None, witness })
}

#[inline(always)]
fn take_array<'a, const N: usize>(rest: &mut &'a [u8]) -> io::Result<&'a [u8; N]> {
    let taken;
    (taken, *rest) = rest.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(taken)
}

// A write starts with one byte: two bits of form, then six of denomination.
const COIN: u8 = 0;
const LOCKED_COIN: u8 = 1;
const NOTE: u8 = 2;
const OUTPUT: u8 = 3;

impl BorshSerialize for Write {
    #[inline(always)]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let form = match (self.kind, &self.witness) {
            (Kind::Coin, None) => COIN,
            (Kind::Coin, Some(_)) => LOCKED_COIN,
            (Kind::Note, None) => NOTE,
            (Kind::Output, None) => OUTPUT,
            (Kind::Note | Kind::Output, Some(_)) => return Err(io::Error::other("only a coin has a witness")),
        };
        writer.write_all(&[form << 6 | self.denomination.exponent()])?;
        writer.write_all(&self.key.0)?;
        write_number(self.epoch, writer)?;
        self.witness.as_ref().map_or(Ok(()), |witness| witness.serialize(writer))
    }
}

impl Write {
    fn blank() -> Self {
        Self { epoch: 0, key: Key([0; Key::BYTES]), kind: Kind::Coin, denomination: denomination(0), witness: None }
    }

    #[inline(always)]
    fn read_from(&mut self, reader: &mut impl io::Read) -> io::Result<()> {
        let [head] = read_array(reader)?;
        reader.read_exact(&mut self.key.0)?;
        (self.epoch, self.denomination) = (read_number(reader)?, denomination(head));
        self.kind = kind(head);
        self.witness =
            if head >> 6 == LOCKED_COIN { Some(BorshDeserialize::deserialize_reader(reader)?) } else { None };
        Ok(())
    }
}

#[inline(always)]
fn kind(head: u8) -> Kind {
    match head >> 6 {
        COIN | LOCKED_COIN => Kind::Coin,
        NOTE => Kind::Note,
        _ => Kind::Output,
    }
}

#[inline(always)]
fn denomination(head: u8) -> Denomination {
    Denomination::from_exponent(head & 63).expect("six bits are an exponent")
}

/// Records that stay encoded, as the feed carries them: each as its [`Write`], and then an input's spend id or an output's tag.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records {
    count: usize,
    /// They have been checked.
    bytes: Vec<u8>,
    /// Of the records as they were added. It is sent with them.
    sum: RecordSum,
}

impl Records {
    /// None yet, with room for this many bytes.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { count: 0, bytes: Vec::with_capacity(bytes), sum: RecordSum::default() }
    }

    /// Adds the record that a write makes as part of this claim.
    #[inline]
    pub fn push(&mut self, write: &Write, claim: &Claim) {
        self.push_tagged(
            write,
            &claim.spend,
            tag(write.kind, write.epoch, &claim.spend.0.0).filter(|_| !claim.provisos.is_untagged),
        );
    }

    #[inline]
    fn push_tagged(&mut self, write: &Write, spend: &SpendId, tag: Option<&Tag>) {
        write.serialize(&mut self.bytes).expect("only a coin has a witness");
        let Write { epoch, key, kind, denomination, witness } = write;
        self.finish_record((*epoch, &key.0, *kind, *denomination), witness.as_deref(), &spend.0.0, tag);
    }

    /// The same for a write that is still encoded.
    #[inline]
    pub fn push_encoded(&mut self, write: &EncodedWrite) {
        let &EncodedWrite { key, epoch, kind, denomination, witness, bytes, spend, is_untagged } = write;
        self.bytes.extend_from_slice(bytes);
        self.finish_record(
            (epoch, key, kind, denomination),
            witness,
            spend,
            tag(kind, epoch, spend).filter(|_| !is_untagged),
        );
    }

    /// Adds what follows a record's write, and counts the record.
    #[inline(always)]
    fn finish_record(
        &mut self,
        (epoch, key, kind, denomination): (EpochNumber, &[u8; Key::BYTES], Kind, Denomination),
        witness: Option<&[u8]>,
        spend: &[u8; size_of::<SpendId>()],
        tag: Option<&Tag>,
    ) {
        if kind == Kind::Output {
            self.sum += RecordSum::of_fields(epoch, key, kind, denomination, &[], tag.map(|tag| &tag[..]));
            self.bytes.extend_from_slice(tag.unwrap_or(&NO_TAG));
        } else {
            self.sum += RecordSum::of_fields(epoch, key, kind, denomination, spend, witness);
            self.bytes.extend_from_slice(spend);
        }
        self.count += 1;
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The sum of the records as they were added, by whichever node did that.
    pub fn sum(&self) -> RecordSum {
        self.sum
    }

    /// Their encoded size.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Decodes them.
    pub fn iter(&self) -> impl Iterator<Item = Record> {
        self.refs().map(Record::from)
    }

    /// Goes through them without copying them.
    #[inline]
    pub fn refs(&self) -> impl Iterator<Item = RecordRef<'_>> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(
            #[inline(always)]
            move || {
                if rest.is_empty() { None } else { Some(take_record(&mut rest).expect("the bytes have been checked")) }
            },
        )
    }
}

impl FromIterator<Record> for Records {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut list = Self::default();
        for Record { epoch, key, kind, denomination, spend, mut witness } in records {
            let tag = witness.take_if(|_| kind == Kind::Output).and_then(|tag| Tag::try_from(&*tag).ok());
            let write = Write { epoch, key, kind, denomination, witness };
            list.push_tagged(&write, &spend.unwrap_or(NO_SPEND), tag.as_ref());
        }
        list
    }
}

impl BorshSerialize for Records {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.bytes, self.sum).serialize(writer)
    }
}

impl BorshDeserialize for Records {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (bytes, sum) = <(Vec<u8>, _)>::deserialize_reader(reader)?;
        let (mut rest, mut count) = (&bytes[..], 0);
        while !rest.is_empty() {
            take_record(&mut rest)?;
            count += 1;
        }
        Ok(Self { count, bytes, sum })
    }
}

const NO_SPEND: SpendId = SpendId(Hex([0; 32]));

#[inline(always)]
fn take_record<'a>(rest: &mut &'a [u8]) -> io::Result<RecordRef<'a>> {
    let mut record = take_write(rest)?;
    if record.kind == Kind::Output {
        let tag: &Tag = take_array(rest)?;
        record.witness = (*tag != NO_TAG).then_some(tag);
    } else {
        record.spend = Some(take_array(rest)?);
    }
    Ok(record)
}

#[inline(always)]
fn read_array<const N: usize>(reader: &mut impl io::Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

/// A number below this takes one byte. Any other is this byte and then four.
const LONG: u8 = u8::MAX;

#[inline(always)]
fn write_number(number: u32, writer: &mut impl io::Write) -> io::Result<()> {
    match u8::try_from(number) {
        Ok(short) if short < LONG => writer.write_all(&[short]),
        _ => (LONG, number).serialize(writer),
    }
}

#[inline(always)]
fn read_number(reader: &mut impl io::Read) -> io::Result<u32> {
    match read_array(reader)? {
        [LONG] => match u32::from_le_bytes(read_array(reader)?) {
            number if number < LONG.into() => Err(io::Error::other("a short number is in the long form")),
            number => Ok(number),
        },
        [short] => Ok(short.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{claim, write};

    #[test]
    fn every_form_survives_encoding() {
        let locked = Write { witness: Some(b"witness".as_slice().into()), ..write(Kind::Coin, 255, 1, 1 << 63) };
        let claim =
            claim([write(Kind::Coin, 1, 2, 1), locked, write(Kind::Note, 1, 3, 2), write(Kind::Output, 2, 4, 4)]);
        for payout in [None, Some(Box::new(PayoutStep::Acknowledge { through: 3, settled: 1, sum: Some(2) }))] {
            let (deadline, has_unbound_lock) = (payout.as_ref().map(|_| 7), payout.is_some());
            for (is_repair, is_retry) in [(false, false), (true, false), (true, true), (false, true)] {
                let provisos = Provisos { deadline, has_unbound_lock, is_repair, is_retry, is_untagged: is_retry };
                let claim = Claim { payout: payout.clone(), provisos, ..claim.clone() };
                let bytes = borsh::to_vec(&claim).unwrap();
                assert_eq!(super::is_repair(&bytes), is_repair);
                assert_eq!(borsh::from_slice::<Claim>(&bytes).ok(), (is_repair || !is_retry).then_some(claim));
            }
        }
    }

    #[test]
    fn records_survive_the_feed() {
        let locked = Write { witness: Some(b"witness".as_slice().into()), ..write(Kind::Coin, 1 << 31, 1, 1) };
        let records: Vec<_> =
            claim([locked, write(Kind::Note, 254, 3, 2), write(Kind::Output, 0, 4, 4)]).into_records().collect();
        let bytes = borsh::to_vec(&Records::from_iter(records.clone())).unwrap();
        assert!(borsh::from_slice::<Records>(&bytes).unwrap().iter().eq(records));
        let cut = borsh::to_vec(&(&bytes[4..bytes.len() - 9], RecordSum::default())).unwrap();
        assert!(borsh::from_slice::<Records>(&cut).is_err());
    }

    #[test]
    fn only_the_outputs_of_new_claims_have_the_tag_of_their_spend() {
        let writes =
            [write(Kind::Coin, 1, 1, 8), write(Kind::Output, 1, 2, 8), write(Kind::Output, crate::DISPLACED, 3, 8)];
        let new = Claim { spend: SpendId(Hex([7; 32])), ..claim(writes) };
        let old = Claim { provisos: Provisos { is_untagged: true, ..new.provisos }, ..new.clone() };
        for (claim, tag) in [(new, Some([7; 4].into())), (old, None)] {
            let (records, mut fed) = (Vec::from_iter(claim.clone().into_records()), Records::default());
            assert_eq!(Vec::from_iter(records.iter().map(|it| it.witness.clone())), [None, tag.clone(), None]);
            assert_eq!(
                [claim.spend, SpendId(Hex([8; 32]))].map(|it| records[1].has_tag_of(&it)),
                [tag.is_some(), false]
            );
            claim.writes.iter().for_each(|write| fed.push(write, &claim));
            assert!(fed.iter().eq(records.clone()) && fed.sum() == records.iter().map(RecordSum::of).sum());
        }
    }

    proptest::proptest! {
        #[test]
        fn a_number_has_one_encoding(first in 253..=255u8, rest in proptest::array::uniform4(0..2u8)) {
            let (bytes, mut again) = ([&[first][..], &rest].concat(), Vec::new());
            if let Ok(number) = read_number(&mut &bytes[..]) {
                write_number(number, &mut again).unwrap();
                proptest::prop_assert!(bytes.starts_with(&again));
            }
        }
    }

    #[test]
    fn a_one_coin_payment_takes_77_bytes() {
        let claim = claim([write(Kind::Coin, 1, 1, 8), write(Kind::Output, 1, 2, 8)]);
        assert_eq!(borsh::object_length(&claim).unwrap(), 77);
    }
}
