//! The body of a block: its rows, without the bits that their order implies.
//!
//! Sorted random keys share their leading bits with their neighbours. So each row's [prefix](crate::rows::prefix) is kept in
//! Elias-Fano coding, as its distance from the first: the low bits as they are, and the rest in unary, which comes to about two
//! bits. Among `n` rows spread over all keys, a prefix takes about `66 - log2(n)` bits. A row's *number*, which is its kind and
//! denomination or the locator's epoch, takes only as many bits as tell it from the block's first. Witnesses that
//! all have one length, as the tags of outputs do, take no bits for it.

use crate::rows::{Place, Row, Rows, TOMBSTONE_BYTES, prefix};
use borsh::BorshDeserialize;
use std::ops::Range;
use tallow_protocol::Key;

const PREFIX_BYTES: usize = size_of::<u64>();
const WORD_BYTES: usize = size_of::<u128>();
/// The first row's prefix and number, and the three [`Widths`].
const HEAD_BYTES: usize = PREFIX_BYTES + size_of::<u32>() + 3;
/// In place of the width of a witness's code: every row has a witness, whose length is the rest of this byte.
const UNIFORM: u8 = 0x80;

/// Which bytes of a row are its number.
#[inline]
fn number_at(place: Place) -> Range<usize> {
    match place {
        Place::EpochTable(_) => Key::BYTES..Key::BYTES + 1,
        Place::Tombstones => TOMBSTONE_BYTES..TOMBSTONE_BYTES,
        Place::Locator => PREFIX_BYTES..TOMBSTONE_BYTES,
    }
}

#[inline]
fn number(place: Place, row: Row) -> u32 {
    match place {
        Place::EpochTable(_) => row.bytes[Key::BYTES].into(),
        Place::Tombstones => 0,
        Place::Locator => row.located_epoch(),
    }
}

/// How many bytes of a row are kept as they are.
#[inline]
fn rest_bytes(place: Place) -> usize {
    place.row_bytes() - PREFIX_BYTES - number_at(place).len()
}

/// Zero for a row without a witness, and otherwise one more than its length.
#[inline]
fn witness_code(row: Row) -> u32 {
    row.witness.map_or(0, |witness| witness.len() as u32 + 1)
}

/// The bits that each row has in the table of fields.
#[derive(Clone, Copy, Debug, Default)]
struct Widths {
    low: u8,
    number: u8,
    witness: u8,
    /// The length of every row's witness, if the fields leave it out.
    uniform: Option<u8>,
}

impl Widths {
    fn to_bytes(self) -> [u8; 3] {
        [self.low, self.number, self.uniform.map_or(self.witness, |length| UNIFORM | length)]
    }

    fn from_bytes([low, number, witness]: [u8; 3]) -> Self {
        let uniform = witness.checked_sub(UNIFORM);
        Self { low, number, witness: if uniform.is_some() { 0 } else { witness }, uniform }
    }

    /// A field must fit one word wherever in a byte it starts, so a witness is shorter than 16 MiB.
    fn fit(self) -> bool {
        self.low < 64 && self.number <= 32 && self.witness <= 24
    }

    #[inline]
    fn total(self) -> usize {
        usize::from(self.low) + usize::from(self.number) + usize::from(self.witness)
    }
}

/// All that decides the size of some rows' encoding, so that a writer knows when a page is full without encoding them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Extent {
    pub count: usize,
    pub last_prefix: u64,
    pub witness_bytes: usize,
    first_prefix: u64,
    /// The first row's number, and above it its witness code.
    first_fields: u64,
    /// The bits in which any row differs from that.
    varying: u64,
    /// They hold every row, but may be wasteful until [`Extent::tightened`].
    widths: Widths,
}

impl Extent {
    /// The same with one more row, whose key is no lower.
    #[inline(always)]
    pub fn with(mut self, place: Place, row: Row) -> Self {
        let fields = u64::from(witness_code(row)) << u32::BITS | u64::from(number(place, row));
        (self.count, self.last_prefix) = (self.count + 1, row.prefix());
        self.witness_bytes += row.witness.map_or(0, <[u8]>::len);
        if self.count == 1 {
            Self { first_prefix: row.prefix(), first_fields: fields, ..self }.tightened()
        } else if (fields ^ self.first_fields) & !self.varying != 0 {
            Self { varying: self.varying | (fields ^ self.first_fields), ..self }.tightened()
        } else {
            self
        }
    }

    /// The same rows with the widths at which they take least room. Working those out costs more than the rest of a row does.
    #[inline(never)]
    pub fn tightened(self) -> Self {
        let width = |bits: u32| (u32::BITS - bits.leading_zeros()) as u8;
        let [first_code, varying_codes] = [self.first_fields, self.varying].map(|it| (it >> u32::BITS) as u32);
        let uniform = first_code.checked_sub(1).filter(|length| varying_codes == 0 && *length < UNIFORM.into());
        let witness = if uniform.is_some() { 0 } else { width(first_code | varying_codes) };
        let widths =
            Widths { low: 0, number: width(self.varying as u32), witness, uniform: uniform.map(|it| it as u8) };
        // One more low bit costs a bit for each row, and halves the zeros of the unary part.
        let gap = (self.last_prefix - self.first_prefix) / self.count as u64;
        Self { widths: Widths { low: gap.max(1).ilog2() as u8, ..widths }, ..self }
    }

    /// The size of the fields and the unary parts together.
    #[inline(always)]
    fn bit_string_bytes(&self) -> usize {
        let zeros = (self.last_prefix - self.first_prefix) >> (self.widths.low & 63);
        // Widths that are far too narrow must only seem too large for a page.
        (self.count * (self.widths.total() + 1) + zeros.min(u32::MAX.into()) as usize).div_ceil(8)
    }

    /// The size of the encoding of one row or more.
    #[inline(always)]
    pub fn bytes(&self, place: Place) -> usize {
        HEAD_BYTES + self.count * rest_bytes(place) + self.bit_string_bytes() + self.witness_bytes
    }
}

/// Fills `body`, which is zero and at least as long as their `extent` says, with the rows. Fails if one lies outside that.
pub(super) fn encode(rows: &Rows, extent: &Extent, body: &mut [u8]) -> Option<()> {
    rows.place.specialize(
        #[inline(always)]
        |place| encode_in(place, rows, extent, body),
    )
}

#[inline(always)]
fn encode_in(place: Place, rows: &Rows, extent: &Extent, body: &mut [u8]) -> Option<()> {
    let (widths, (first, first_number), number_at) =
        (extent.widths, (extent.first_prefix, extent.first_fields as u32), number_at(place));
    assert!(widths.fit(), "no message can carry so long a witness");
    let (head, body) = body.split_at_mut(HEAD_BYTES);
    let fields: [&[u8]; 3] = [&first.to_le_bytes(), &first_number.to_le_bytes(), &widths.to_bytes()];
    head.copy_from_slice(&fields.concat());
    let (mut rests, body) = body.split_at_mut(extent.count * rest_bytes(place));
    let (bits, mut witnesses) = body.split_at_mut(extent.bit_string_bytes());
    let (low, unary) = (widths.low & 63, extent.count * widths.total());
    let mut fields = BitWriter { bytes: bits, at: 0, pending: 0, pending_bits: 0 };
    for row in rows.iter_in(place) {
        let rest = rests.split_off_mut(..rest_bytes(place)).expect("the extent counted the row");
        let (before, after) = rest.split_at_mut(number_at.start - PREFIX_BYTES);
        before.copy_from_slice(&row.bytes[PREFIX_BYTES..number_at.start]);
        after.copy_from_slice(&row.bytes[number_at.end..]);
        if let Some(witness) = row.witness {
            let from = witnesses.len() - witness.len();
            let room = witnesses.split_off_mut(from..).expect("the extent counted the witness");
            match <&mut [u8; 4]>::try_from(&mut *room) {
                // A copy of known length is no call.
                Ok(tag) => tag.copy_from_slice(witness),
                Err(_) => room.copy_from_slice(witness),
            }
        }
        let difference = number(place, row) ^ first_number;
        ((first..=extent.last_prefix).contains(&row.prefix()) && difference & !extent.varying as u32 == 0)
            .then_some(())?;
        fields.put((row.prefix() - first) & mask(low), low);
        if place != Place::Tombstones || widths.witness > 0 {
            let code = if widths.uniform.is_some() { 0 } else { witness_code(row) };
            fields.put(u64::from(code) << widths.number | u64::from(difference), widths.number + widths.witness);
        }
    }
    fields.finish();
    for (index, row) in rows.bytes.chunks_exact(place.row_bytes()).enumerate() {
        let at = unary + ((prefix(row) - first) >> low) as usize + index;
        bits[at / 8] |= 1 << (at % 8);
    }
    Some(())
}

/// Writes fields one after another, lowest bit first.
struct BitWriter<'a> {
    bytes: &'a mut [u8],
    /// Where the next word goes, and the bits that it has so far.
    at: usize,
    pending: u64,
    pending_bits: u8,
}

impl BitWriter<'_> {
    /// The field has no more bits than `width`, which is under 64.
    #[inline(always)]
    fn put(&mut self, field: u64, width: u8) {
        let word = self.pending | field << (self.pending_bits & 63);
        let filled = self.pending_bits.wrapping_add(width);
        // Storing the word whether or not it is full saves a branch that could not be predicted.
        if let Some(room) = self.bytes.get_mut(self.at..).and_then(<[u8]>::first_chunk_mut) {
            *room = word.to_le_bytes();
        }
        let spilled = field >> 1 >> (63 - (self.pending_bits & 63));
        self.pending = std::hint::select_unpredictable(filled >= 64, spilled, word);
        (self.at, self.pending_bits) = (self.at.wrapping_add(8 * usize::from(filled / 64)), filled % 64);
    }

    fn finish(self) {
        self.bytes[self.at..].iter_mut().zip(self.pending.to_le_bytes()).for_each(|(byte, value)| *byte = value);
    }
}

/// Adds to the empty `rows` the `count` that `body` encodes, or `only` those with one prefix, unless it is malformed.
pub(super) fn decode(body: &[u8], count: usize, only: Option<u64>, rows: &mut Rows) -> Option<()> {
    rows.place.specialize(
        #[inline(always)]
        |place| decode_in(place, body, count, only, rows),
    )
}

#[inline(always)]
fn decode_in(place: Place, mut body: &[u8], count: usize, only: Option<u64>, rows: &mut Rows) -> Option<()> {
    let (first, first_number, widths) = <(u64, u32, [u8; 3])>::deserialize(&mut body).ok()?;
    let widths = Some(Widths::from_bytes(widths)).filter(|widths| widths.fit())?;
    let (number_at, rest_bytes, low, total) = (number_at(place), rest_bytes(place), widths.low & 63, widths.total());
    let (rests, bits) = body.split_at_checked(count * rest_bytes)?;
    let only_high = only.map(|prefix| prefix.saturating_sub(first) >> low);
    // Each witness lies after the last, so rows cannot be skipped if their witnesses' lengths vary.
    let (skipped_bits, skipped_rows) =
        skip_zeros(bits, count * total, only_high.filter(|_| widths.witness == 0).unwrap_or(0));
    let mut ones = ones(bits, count * total + skipped_bits);
    let skipped_witnesses = skipped_rows.min(count) * usize::from(widths.uniform.unwrap_or(0));
    let mut witnesses = &bits[..bits.len().checked_sub(skipped_witnesses)?];
    let has_witnesses = widths.witness > 0 || widths.uniform.is_some();
    for index in skipped_rows..count {
        let high = (skipped_bits + ones.next()? - index) as u64;
        if only_high.is_some_and(|wanted| high > wanted) {
            break;
        }
        (high <= u64::MAX >> low).then_some(())?;
        let field = word_at(bits, index * total);
        let (prefix, above) = (first.checked_add(high << low | field as u64 & mask(low))?, (field >> low) as u64);
        let mut witness = None;
        if has_witnesses
            && let Some(bytes) =
                widths.uniform.map(u64::from).or((above >> widths.number & mask(widths.witness)).checked_sub(1))
        {
            witness = Some(witnesses.split_off(witnesses.len().checked_sub(bytes as usize)?..)?);
        }
        if only.is_none_or(|wanted| wanted == prefix) {
            let (before, after) = rests[index * rest_bytes..][..rest_bytes].split_at(number_at.start - PREFIX_BYTES);
            let own_number = ((above & mask(widths.number)) as u32 ^ first_number).to_be_bytes();
            rows.attach(place, witness);
            let start = rows.bytes.len();
            rows.bytes.resize(start + place.row_bytes(), 0);
            let row = &mut rows.bytes[start..][..place.row_bytes()];
            row[..PREFIX_BYTES].copy_from_slice(&prefix.to_be_bytes());
            row[PREFIX_BYTES..number_at.start].copy_from_slice(before);
            row[number_at.clone()].copy_from_slice(&own_number[own_number.len() - number_at.len()..]);
            row[number_at.end..place.row_bytes()].copy_from_slice(after);
        }
    }
    Some(())
}

#[inline]
fn mask(bits: u8) -> u64 {
    !(u64::MAX << (bits & 63))
}

/// Passes whole words from bit `from` on, while they have fewer than so many zeros. Returns their bits, and how many are set.
#[inline]
fn skip_zeros(bytes: &[u8], from: usize, mut zeros: u64) -> (usize, usize) {
    let (mut bits, mut ones) = (0, 0);
    while zeros > 0
        && from + bits < 8 * bytes.len()
        && let word = word_at(bytes, from + bits) as u64
        && let Some(left @ 1..) = zeros.checked_sub(word.count_zeros().into())
    {
        (zeros, bits, ones) = (left, bits + 64, ones + word.count_ones() as usize);
    }
    (bits, ones)
}

/// How far past bit `from` each later bit is that is set.
#[inline]
pub(super) fn ones(bytes: &[u8], from: usize) -> impl Iterator<Item = usize> {
    let (mut word, mut read) = (0u64, 0);
    std::iter::from_fn(
        #[inline(always)]
        move || {
            while word == 0 {
                word = (from + read < 8 * bytes.len()).then(|| word_at(bytes, from + read) as u64)?;
                read += 64;
            }
            let at = read - 64 + word.trailing_zeros() as usize;
            word &= word - 1;
            Some(at)
        },
    )
}

/// At least 121 bits from bit `at` on, padded with zeros.
#[inline]
pub(super) fn word_at(bytes: &[u8], at: usize) -> u128 {
    let rest = &bytes[at / 8..];
    let word = rest.first_chunk().copied().unwrap_or_else(|| {
        let mut word = [0; WORD_BYTES];
        word[..rest.len()].copy_from_slice(rest);
        word
    });
    u128::from_le_bytes(word) >> (at % 8)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tallow_protocol::{EpochTable, Table};

    fn places() -> impl Strategy<Value = Place> {
        let [serials, outputs] =
            [Table::Serials, Table::Outputs].map(|table| Place::EpochTable(EpochTable { epoch: 1, table }));
        proptest::sample::select(vec![serials, outputs, Place::Tombstones, Place::Locator])
    }

    proptest! {
        #[test]
        fn rows_survive_at_any_spacing(
            place in places(), seed: u64, count in 1..90usize, shift in 0..64u32, witnessed in 0..3u8, length in proptest::option::of(0..140usize), padding in 0..20usize,
        ) {
            let mut random = fastrand::Rng::with_seed(seed);
            let base = random.u64(..) & !(u64::MAX >> shift);
            let mut prefixes: Vec<_> = (0..count).map(|_| base | random.u64(..) >> shift).collect();
            prefixes.sort_unstable();
            let (mut rows, mut extent) = (Rows::new(place), Extent::default());
            for prefix in &prefixes {
                let (mut bytes, mut witness) = (vec![0; place.row_bytes()], vec![0; length.unwrap_or(random.usize(..300))]);
                random.fill(&mut bytes);
                random.fill(&mut witness);
                bytes[..PREFIX_BYTES].copy_from_slice(&prefix.to_be_bytes());
                let row = Row { bytes: &bytes, witness: (random.u8(..2) < witnessed).then_some(&witness) };
                rows.push(row);
                extent = extent.with(place, row);
            }
            let extent = extent.tightened();
            let mut body = vec![0; extent.bytes(place) + padding];
            encode(&rows, &extent, &mut body);
            let near = prefixes[random.usize(..count)];
            for only in [None, Some(near), Some(near ^ 1), Some(0), Some(u64::MAX)] {
                let (mut decoded, mut expected) = (Rows::new(place), Rows::new(place));
                rows.iter().filter(|row| only.is_none_or(|it| it == row.prefix())).for_each(|row| expected.push(row));
                prop_assert_eq!(decode(&body, count, only, &mut decoded), Some(()));
                prop_assert_eq!(decoded, expected);
            }
        }

        #[test]
        fn any_bytes_decode_to_the_count_or_not_at_all(
            place in places(), mut bytes in vec(any::<u8>(), 0..400), count in 0..8usize,
        ) {
            bytes.iter_mut().take(HEAD_BYTES).skip(HEAD_BYTES - 3).zip([66, 34, 9]).for_each(|(it, end)| *it = *it % end + if end == 9 { *it & UNIFORM } else { 0 });
            let mut rows = Rows::new(place);
            prop_assert!(decode(&bytes, count, None, &mut rows).is_none() || rows.len() == count);
        }
    }
}
