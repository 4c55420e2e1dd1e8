//! HPACK, the compression of HTTP/2's headers (RFC 7541). Nothing here does IO.
//!
//! The server acts on a handful of headers. So the decoder sorts each name as it is read, and its table keeps the values of
//! only those. Of any other header it keeps the size.

use super::huffman;
use crate::exchange::{CLIENT_VERSION, FORWARDED_FOR};
use std::collections::VecDeque;

/// The size of each side's dynamic table, unless the other side lowers it.
const TABLE_BYTES: usize = 4096;
/// What a field counts as, besides its name and value.
const FIELD_BYTES_EXTRA: usize = 32;

/// What a field's name means to the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Name {
    Method,
    Scheme,
    Authority,
    Path,
    ContentLength,
    ForwardedFor,
    ClientVersion,
    Te,
    Other,
    /// No request may have it (RFC 9113, sections 8.2 and 8.3).
    Forbidden,
}

impl Name {
    fn of(name: &[u8]) -> Self {
        let is_token = |byte: &u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9') || b"-_.!#$%&'*+^`|~".contains(byte);
        match name {
            b":method" => Self::Method,
            b":scheme" => Self::Scheme,
            b":authority" => Self::Authority,
            b":path" => Self::Path,
            b"content-length" => Self::ContentLength,
            b"te" => Self::Te,
            b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding" | b"upgrade" => Self::Forbidden,
            _ if name == FORWARDED_FOR.as_bytes() => Self::ForwardedFor,
            _ if name == CLIENT_VERSION.as_bytes() => Self::ClientVersion,
            _ if !name.is_empty() && name.iter().all(is_token) => Self::Other,
            _ => Self::Forbidden,
        }
    }

    fn needs_value(self) -> bool {
        matches!(self, Self::Method | Self::Path | Self::ContentLength | Self::ForwardedFor | Self::Te)
    }
}

/// One header. Its value may be left out, unless its name [needs it](Name::needs_value).
#[derive(Clone, Copy)]
pub(super) struct Field<V> {
    pub(super) name: Name,
    pub(super) value: V,
    /// Whether the value is free of the characters that none may have.
    pub(super) is_plain: bool,
    name_bytes: usize,
    /// What it counts as, in a table or in a list of headers.
    pub(super) size: usize,
}

impl<V> Field<V> {
    fn with<W>(&self, value: W) -> Field<W> {
        Field { name: self.name, value, is_plain: self.is_plain, name_bytes: self.name_bytes, size: self.size }
    }
}

/// The static table, from appendix A. Its indexes begin at 1.
#[rustfmt::skip]
const STATIC: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"), (":path", "/index.html"),
    (":scheme", "http"), (":scheme", "https"), (":status", "200"), (":status", "204"), (":status", "206"),
    (":status", "304"), (":status", "400"), (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""), ("accept", ""),
    ("access-control-allow-origin", ""), ("age", ""), ("allow", ""), ("authorization", ""), ("cache-control", ""),
    ("content-disposition", ""), ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""), ("date", ""), ("etag", ""),
    ("expect", ""), ("expires", ""), ("from", ""), ("host", ""), ("if-match", ""), ("if-modified-since", ""),
    ("if-none-match", ""), ("if-range", ""), ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""),
    ("location", ""), ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""), ("via", ""),
    ("www-authenticate", ""),
];

static STATIC_FIELDS: std::sync::LazyLock<[Field<&[u8]>; STATIC.len()]> = std::sync::LazyLock::new(|| {
    STATIC.map(|(name, value)| field((Name::of(name.as_bytes()), name.len()), value.as_bytes()))
});

fn field((name, name_bytes): (Name, usize), value: &[u8]) -> Field<&[u8]> {
    let is_plain = !value.iter().any(|byte| matches!(byte, 0 | b'\r' | b'\n'));
    Field { name, value, is_plain, name_bytes, size: name_bytes + value.len() + FIELD_BYTES_EXTRA }
}

/// Reads one connection's header blocks, in order.
pub(super) struct Decoder {
    /// The newest is first.
    table: VecDeque<Field<Box<[u8]>>>,
    size: usize,
    size_max: usize,
}

impl Decoder {
    pub(super) fn new() -> Self {
        Self { table: VecDeque::new(), size: 0, size_max: TABLE_BYTES }
    }

    /// At least the memory that it holds.
    pub(super) fn bytes(&self) -> usize {
        self.size + self.table.capacity() * size_of::<Field<Box<[u8]>>>()
    }

    /// Gives each field of a whole block. After `None` the table is of no use, and the connection must end.
    pub(super) fn decode(&mut self, mut block: &[u8], mut take: impl FnMut(Field<&[u8]>)) -> Option<()> {
        // Only a block's beginning may change the table's size.
        while block.first().is_some_and(|first| first >> 5 == 0b001) {
            self.size_max = integer(&mut block, 5).filter(|size| *size <= TABLE_BYTES)?;
            self.evict();
        }
        let mut text = Vec::new();
        while let Some(&first) = block.first() {
            let (index_bits, enters_table) = match first {
                0x80.. => {
                    take(self.entry(integer(&mut block, 7)?)?);
                    continue;
                }
                0x40.. => (6, true),
                0x20.. => return None,
                _ => (4, false),
            };
            let name = match integer(&mut block, index_bits)? {
                0 => string(&mut block, &mut text).map(|name| (Name::of(name), name.len()))?,
                index => self.entry(index).map(|entry| (entry.name, entry.name_bytes))?,
            };
            let field = field(name, string(&mut block, &mut text)?);
            take(field);
            if enters_table {
                self.size += field.size;
                self.table.push_front(field.with(if field.name.needs_value() { field.value } else { &[] }.into()));
                self.evict();
            }
        }
        Some(())
    }

    fn entry(&self, index: usize) -> Option<Field<&[u8]>> {
        match index.checked_sub(STATIC.len() + 1) {
            Some(index) => self.table.get(index).map(|entry| entry.with(&*entry.value)),
            None => Some(STATIC_FIELDS[index.checked_sub(1)?]),
        }
    }

    fn evict(&mut self) {
        while let Some(oldest) = self.table.pop_back_if(|_| self.size > self.size_max) {
            self.size -= oldest.size;
        }
    }
}

/// Reads an integer that begins in the low `bits` of a byte (section 5.1). None that a client needs has over five bytes.
fn integer(bytes: &mut &[u8], bits: u32) -> Option<usize> {
    let full = (1 << bits) - 1;
    let mut value = usize::from(*bytes.split_off_first()?) & full;
    if value < full {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *bytes.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Reads a string (section 5.2). If it is in Huffman's code, `text` gets the result.
fn string<'a, 'b: 'a>(bytes: &mut &'b [u8], text: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let (is_coded, length) = (*bytes.first()? >= 0x80, integer(bytes, 7)?);
    let string = bytes.split_off(..length)?;
    if !is_coded {
        return Some(string);
    }
    text.clear();
    text.reserve(2 * length);
    huffman::decode(string, text).map(|()| &text[..])
}

/// Writes one connection's header blocks, in order.
///
/// Nearly every response has the same headers as the last. So it enters all of a response's headers in the client's table,
/// and names them by their indexes for as long as they repeat.
#[derive(Default)]
pub(super) struct Encoder {
    /// The last headers that entered the table, as they were written.
    entered: Vec<u8>,
    /// Whether the client has asked for a smaller table than the usual one. It is then not used at all,
    is_small: bool,
    /// which the client must be told once.
    must_announce: bool,
}

/// The headers of one response, which must be far smaller than the table.
pub struct Headers<'a> {
    block: &'a mut Vec<u8>,
    first_byte: u8,
    count: u8,
}

impl Headers<'_> {
    /// Adds a header, whose name is in lower case.
    pub fn add(&mut self, name: &str, value: &[u8]) {
        self.count += 1;
        self.block.push(self.first_byte);
        for string in [name.as_bytes(), value] {
            let mut rest = string.len();
            if rest >= 0x7f {
                self.block.push(0x7f);
                rest -= 0x7f;
                while rest >= 0x80 {
                    self.block.push(rest as u8 | 0x80);
                    rest >>= 7;
                }
            }
            self.block.push(rest as u8);
            self.block.extend_from_slice(string);
        }
    }
}

impl Encoder {
    /// Takes in the client's `SETTINGS_HEADER_TABLE_SIZE`.
    pub(super) fn limit_table(&mut self, bytes: usize) {
        if bytes < TABLE_BYTES && !self.is_small {
            (self.is_small, self.must_announce) = (true, true);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.entered.capacity()
    }

    /// Appends a response's block.
    pub(super) fn encode(&mut self, status: u16, add_headers: impl FnOnce(&mut Headers), block: &mut Vec<u8>) {
        block.extend(std::mem::take(&mut self.must_announce).then_some(0x20));
        match status {
            200 => block.push(0x88),
            _ => block.extend([0x08, 3].into_iter().chain([100, 10, 1].map(|unit| b'0' + (status / unit % 10) as u8))),
        }
        let start = block.len();
        let mut headers = Headers { block, first_byte: if self.is_small { 0 } else { 0x40 }, count: 0 };
        add_headers(&mut headers);
        let count = headers.count;
        if self.is_small || count == 0 {
            return;
        }
        if block[start..] == self.entered {
            block.truncate(start);
            block.extend((1..=count).rev().map(|age| 0x80 | (STATIC.len() as u8 + age)));
        } else {
            block[start..].clone_into(&mut self.entered);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fields(decoder: &mut Decoder, block: &[u8]) -> Option<Vec<(Name, Vec<u8>)>> {
        let mut fields = Vec::new();
        decoder.decode(block, |field| fields.push((field.name, field.value.to_vec()))).map(|()| fields)
    }

    /// The requests of RFC 7541, appendix C.4, which states the table's size after each.
    #[test]
    fn the_table_follows_the_examples_of_the_specification() {
        let mut decoder = Decoder::new();
        for (block, count, size) in [
            (&b"\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff"[..], 4, 57),
            (b"\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf", 5, 110),
            (
                b"\x82\x87\x85\xbf\x40\x88\x25\xa8\x49\xe9\x5b\xa9\x7d\x7f\x89\x25\xa8\x49\xe9\x5b\xb8\xe8\xb4\xbf",
                5,
                164,
            ),
        ] {
            let fields = fields(&mut decoder, block).unwrap();
            assert_eq!((fields.len(), fields[3].0, decoder.size), (count, Name::Authority, size));
        }
    }

    #[test]
    fn an_entry_goes_when_the_table_is_too_small_for_it() {
        let mut decoder = Decoder::new();
        // A table of 40 bytes holds one path of two bytes, and none of four.
        let path = |text: &str| Some(vec![(Name::Path, text.as_bytes().to_vec())]);
        assert_eq!(fields(&mut decoder, b"\x3f\x09\x44\x02/a"), path("/a"));
        assert_eq!(fields(&mut decoder, b"\x7e\x02/b"), path("/b"));
        assert_eq!([b"\xbe", b"\xbf"].map(|block| fields(&mut decoder, block)), [path("/b"), None]);
        assert_eq!(fields(&mut decoder, b"\x44\x04/abc"), path("/abc"));
        assert_eq!(fields(&mut decoder, b"\xbe"), None);
    }

    #[test]
    fn a_block_that_cannot_be_read_is_an_error() {
        let blocks: [(&str, &[u8]); 6] = [
            ("the index 0", b"\x80"),
            ("an index past the table", b"\xbe"),
            ("a string that is cut short", b"\x40\x05a"),
            ("an integer of six bytes", b"\x0f\x84\x80\x80\x80\x00\x01b"),
            ("a table of 4,097 bytes", b"\x3f\xe2\x1f"),
            ("a new size after a field", b"\x82\x20"),
        ];
        blocks.iter().for_each(|(fault, block)| assert_eq!(fields(&mut Decoder::new(), block), None, "{fault}"));
    }
}
