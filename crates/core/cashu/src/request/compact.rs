//! NUT-26: a request as tagged fields, each with a length of two bytes, in Bech32m.

use super::{Method, POST, PaymentRequest, RequestedLock, Tags, Transport};
use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Checksum, Hrp};

pub const PREFIX: Hrp = Hrp::parse_unchecked("creqb");
/// These are written as their places.
const TRANSPORTS: [&str; 2] = ["nostr", POST];
const LOCKS: [&str; 2] = ["P2PK", "HTLC"];

/// Bech32m without its limit of 1,023 letters.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Unbounded {}

impl Checksum for Unbounded {
    type MidstateRepr = <Bech32m as Checksum>::MidstateRepr;
    type CorrectionField = <Bech32m as Checksum>::CorrectionField;
    const ROOT_GENERATOR: Self::CorrectionField = Bech32m::ROOT_GENERATOR;
    const ROOT_EXPONENTS: std::ops::RangeInclusive<usize> = Bech32m::ROOT_EXPONENTS;
    const CODE_LENGTH: usize = usize::MAX;
    const CHECKSUM_LENGTH: usize = Bech32m::CHECKSUM_LENGTH;
    const GENERATOR_SH: [Self::MidstateRepr; 5] = Bech32m::GENERATOR_SH;
    const TARGET_RESIDUE: Self::MidstateRepr = Bech32m::TARGET_RESIDUE;
}

/// In its methods `None` means that the fields are malformed, or too long to write.
#[derive(Default)]
struct Fields(Vec<(u8, Vec<u8>)>);

impl Fields {
    fn parse(mut bytes: &[u8]) -> Option<Self> {
        let mut fields = Vec::new();
        while let [tag, high, low, rest @ ..] = bytes {
            let value;
            (value, bytes) = rest.split_at_checked(u16::from_be_bytes([*high, *low]).into())?;
            fields.push((*tag, value.to_vec()));
        }
        bytes.is_empty().then_some(Self(fields))
    }

    fn all<T>(&self, tag: u8, read: impl Fn(&[u8]) -> Option<T>) -> Option<Vec<T>> {
        self.0.iter().filter(|field| field.0 == tag).map(|field| read(&field.1)).collect()
    }

    fn one<T>(&self, tag: u8, read: impl Fn(&[u8]) -> Option<T>) -> Option<Option<T>> {
        self.all(tag, read).filter(|all| all.len() <= 1).map(|mut all| all.pop())
    }

    fn with(mut self, tag: u8, values: impl IntoIterator<Item: AsRef<[u8]>>) -> Self {
        self.0.extend(values.into_iter().map(|value| (tag, value.as_ref().to_vec())));
        self
    }

    fn bytes(self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        for (tag, value) in self.0 {
            bytes.extend([tag].into_iter().chain(u16::try_from(value.len()).ok()?.to_be_bytes()).chain(value));
        }
        Some(bytes)
    }
}

fn text(bytes: &[u8]) -> Option<String> {
    String::from_utf8(bytes.to_vec()).ok()
}

fn number(bytes: &[u8]) -> Option<u64> {
    bytes.try_into().ok().map(u64::from_be_bytes)
}

fn flag(bytes: &[u8]) -> Option<bool> {
    matches!(bytes, [0 | 1]).then(|| bytes == [1])
}

fn tuple(mut bytes: &[u8]) -> Option<Vec<String>> {
    let mut items = Vec::new();
    while let Some(length) = bytes.split_off_first() {
        items.push(text(bytes.split_off(..usize::from(*length))?)?);
    }
    Some(items)
}

/// Transports and locks have one shape: a kind, some data and tags.
fn read_triple(bytes: &[u8], kinds: [&str; 2]) -> Option<(String, Vec<u8>, Tags)> {
    let fields = Fields::parse(bytes)?;
    let [kind] = fields.one(1, |kind| <[u8; 1]>::try_from(kind).ok())??;
    let kind = kinds.get(usize::from(kind)).map_or_else(|| kind.to_string(), |name| (*name).into());
    Some((kind, fields.one(2, |data| Some(data.to_vec()))??, fields.all(3, tuple)?))
}

fn write_triple(kind: &str, kinds: [&str; 2], data: &str, tags: &Tags) -> Option<Vec<u8>> {
    let item = |item: &String| Some([&[u8::try_from(item.len()).ok()?], item.as_bytes()].concat());
    let tuple = |tag: &Vec<String>| Some(tag.iter().map(item).collect::<Option<Vec<_>>>()?.concat());
    let (kind, tuples) = (kinds.iter().position(|it| *it == kind)? as u8, tags.iter().map(tuple));
    Fields::default().with(1, [[kind]]).with(2, [data]).with(3, tuples.collect::<Option<Vec<_>>>()?).bytes()
}

/// Also says whether the request has a `nutroot` lock.
pub fn read(letters: &str) -> Option<(PaymentRequest, bool)> {
    let checked = CheckedHrpstring::new::<Unbounded>(letters).ok().filter(|it| it.hrp() == PREFIX)?;
    let fields = Fields::parse(&checked.byte_iter().collect::<Vec<_>>())?;
    let transport = |bytes: &[u8]| {
        let (kind, target, tags) = read_triple(bytes, TRANSPORTS)?;
        Some(Transport { target: if kind == POST { text(&target)? } else { String::new() }, kind, tags })
    };
    let lock = |bytes: &[u8]| {
        let (kind, data, tags) = read_triple(bytes, LOCKS)?;
        Some(RequestedLock { kind, data: text(&data)?, tags })
    };
    let method = |bytes: &[u8]| {
        let fields = Fields::parse(bytes)?;
        Some(Method { name: fields.one(1, text)??, fee: fields.one(2, number)? })
    };
    let request = PaymentRequest {
        id: fields.one(1, text)?,
        amount: fields.one(2, number)?,
        unit: fields.one(3, |unit| if unit == [0] { Some("sat".into()) } else { text(unit) })?,
        single_use: fields.one(4, flag)?,
        mints: fields.all(5, text)?,
        description: fields.one(6, text)?,
        transports: fields.all(7, transport)?,
        lock: fields.one(8, lock)?,
        takes_other_mints: fields.one(9, flag)?,
        methods: fields.all(10, method)?,
    };
    Some((request, fields.one(11, |_| Some(()))?.is_some()))
}

impl PaymentRequest {
    /// The compact form, in capitals, which make the smallest QR code. `None` if a text is too long for that form, or a
    /// transport is not HTTP.
    pub fn to_compact(&self) -> Option<String> {
        let transport =
            |it: &Transport| write_triple(&it.kind, TRANSPORTS, &it.target, &it.tags).filter(|_| it.kind == POST);
        let lock = |it: &RequestedLock| write_triple(&it.kind, LOCKS, &it.data, &it.tags);
        let method = |it: &Method| Fields::default().with(1, [&it.name]).with(2, it.fee.map(u64::to_be_bytes)).bytes();
        Fields::default()
            .with(1, &self.id)
            .with(2, self.amount.map(u64::to_be_bytes))
            .with(3, self.unit.as_deref().map(|unit| if unit == "sat" { "\0" } else { unit }))
            .with(4, self.single_use.map(|it| [u8::from(it)]))
            .with(5, &self.mints)
            .with(6, &self.description)
            .with(7, self.transports.iter().map(transport).collect::<Option<Vec<_>>>()?)
            .with(8, self.lock.iter().map(lock).collect::<Option<Vec<_>>>()?)
            .with(9, self.takes_other_mints.map(|it| [u8::from(it)]))
            .with(10, self.methods.iter().map(method).collect::<Option<Vec<_>>>()?)
            .bytes()
            .and_then(|bytes| bech32::encode_upper::<Unbounded>(PREFIX, &bytes).ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encoded(bytes: &[u8]) -> String {
        bech32::encode_upper::<Unbounded>(PREFIX, bytes).unwrap()
    }

    #[test]
    fn an_unknown_field_is_passed_over_and_a_repeated_one_refused() {
        let amount = [2, 0, 8, 0, 0, 0, 0, 0, 0, 1, 2];
        assert_eq!(read(&encoded(&[&amount[..], &[99, 0, 1, 7]].concat())).unwrap().0.amount, Some(258));
        assert_eq!(read(&encoded(&amount.repeat(2))), None);
    }

    proptest::proptest! {
        #[test]
        fn no_fields_panic_the_reader(fields in proptest::collection::vec((0..12u8, proptest::collection::vec(0..4u8, 0..12)), 0..4)) {
            if let Some((request, _)) = read(&encoded(&Fields(fields).bytes().unwrap())) {
                assert_eq!(request.to_string().parse(), Ok(request));
            }
        }
    }
}
