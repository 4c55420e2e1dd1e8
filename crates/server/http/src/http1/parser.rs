//! Finds HTTP/1.1 requests (RFC 9112) in a connection's bytes, however those are cut. Nothing here does IO.
//!
//! `httparse` reads the syntax. This file decides where each request ends.

use crate::exchange::{BodyError, CLIENT_VERSION, FORWARDED_FOR, Head};
use crate::socket;
use http::{HeaderValue, Method, Uri};
use httparse::{Header, Status};
use std::mem::MaybeUninit;
use tallow_cashu::limits::BODY_BYTES_MAX;
use tallow_runtime::Spare;

const HEAD_BYTES_MAX: usize = 64 << 10;
/// A little more than fit in the limit of HTTP/2, which counts 32 bytes for each besides its text.
const HEADERS_MAX: usize = 512;
/// The longest line in a chunked body: a chunk's size with its extensions, or a trailer.
const LINE_BYTES_MAX: usize = 16 << 10;

thread_local!(pub(super) static SPARE: Spare<4096> = Spare::default());

/// The bytes that have come on one connection, and are not yet part of a whole request.
///
/// Call [`head`](Self::head) until it gives one, then [`body`](Self::body) likewise, and so on in turn. After an error the
/// connection must be closed, since nothing says where the next request begins.
#[derive(Default)]
pub struct Parser {
    buffer: Vec<u8>,
    /// How much of the buffer has been used.
    used: usize,
    /// How much of the rest is known not to hold the end of a head.
    searched: usize,
    awaited: Part,
    /// The data so far of a chunked body.
    chunks: Vec<u8>,
}

/// What comes next in a body.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Part {
    #[default]
    Nothing,
    Whole(u64),
    ChunkSize,
    ChunkData(usize),
    ChunkEnd,
    Trailer,
}

/// A head, with what only HTTP/1.1 says in one.
pub struct Http1Head {
    /// What it has in common with HTTP/2.
    pub head: Head,
    /// Whether another request may follow this one.
    pub keeps_alive: bool,
    pub(crate) is_http10: bool,
    pub(crate) has_body: bool,
    pub(crate) expects_continue: bool,
    /// The values of `X-Forwarded-For`, each after a comma.
    pub(crate) forwarded_for: Vec<u8>,
    /// If it is a sound request for a WebSocket, the key that accepts it.
    pub(crate) accept_key: Option<HeaderValue>,
}

/// Why a head cannot be read.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeadError {
    /// It has too many bytes or headers.
    #[error("its head is too large")]
    TooLarge,
    /// It is not HTTP/1.1.
    #[error("{0}")]
    Syntax(httparse::Error),
    /// This part of it is wrong.
    #[error("invalid {0}")]
    Invalid(&'static str),
}

impl Parser {
    /// Takes the next bytes of the connection.
    pub fn extend(&mut self, bytes: &[u8]) {
        if self.buffer.capacity() == 0 && !bytes.is_empty() {
            self.buffer = SPARE.with(Spare::take);
        }
        // Moving the rest only once it is the smaller part keeps a long pipeline's cost linear.
        if self.used >= self.unread().len() {
            self.buffer.drain(..std::mem::take(&mut self.used));
        }
        self.buffer.extend_from_slice(bytes);
    }

    /// What has come and has not been used.
    pub fn unread(&self) -> &[u8] {
        &self.buffer[self.used..]
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.buffer.capacity() + self.chunks.capacity()
    }

    /// The next head, if it has all come.
    pub fn head(&mut self) -> Result<Option<Http1Head>, HeadError> {
        while let [b'\n', rest @ ..] | [b'\r', b'\n', rest @ ..] = self.unread() {
            (self.used, self.searched) = (self.buffer.len() - rest.len(), 0);
        }
        let unread = &self.buffer[self.used..self.buffer.len().min(self.used + HEAD_BYTES_MAX)];
        // Most heads come whole. Any other is parsed again only once its end has come.
        let news = &unread[self.searched.saturating_sub(2)..];
        let has_end = || [&b"\n\n"[..], b"\n\r\n"].iter().any(|end| memchr::memmem::find(news, end).is_some());
        if !unread.is_empty() && (self.searched == 0 || has_end()) {
            let (mut headers, mut request) =
                ([const { MaybeUninit::uninit() }; HEADERS_MAX], httparse::Request::new(&mut []));
            match request.parse_with_uninit_headers(unread, &mut headers) {
                Ok(Status::Complete(length)) => {
                    let (head, awaited) = interpret(&request)?;
                    (self.used, self.searched, self.awaited) = (self.used + length, 0, awaited);
                    return Ok(Some(head));
                }
                Ok(Status::Partial) => {}
                Err(httparse::Error::TooManyHeaders) => return Err(HeadError::TooLarge),
                Err(httparse::Error::Token) if request.method.is_none() => return Err(HeadError::Invalid("method")),
                Err(error) => return Err(HeadError::Syntax(error)),
            }
        }
        self.searched = unread.len();
        if unread.len() < HEAD_BYTES_MAX { Ok(None) } else { Err(HeadError::TooLarge) }
    }

    /// If the body of the last head has all come, lends it to `take` and then frees it.
    ///
    /// An error frees everything, since the client is then charged only for a refusal that it need never read.
    pub fn body<T>(&mut self, take: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, BodyError> {
        self.read_body(take).inspect_err(|_| *self = Self::default())
    }

    fn read_body<T>(&mut self, take: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, BodyError> {
        let taken = loop {
            self.awaited = match self.awaited {
                Part::Nothing => break take(&std::mem::take(&mut self.chunks)),
                Part::Whole(length) if length > BODY_BYTES_MAX as u64 => return Err(BodyError::TooLarge),
                Part::Whole(length) => {
                    let Some(body) = self.buffer[self.used..].get(..length as usize) else { return Ok(None) };
                    self.used += body.len();
                    break take(body);
                }
                Part::ChunkData(_) if self.unread().is_empty() => return Ok(None),
                Part::ChunkData(left) => {
                    let count = left.min(self.unread().len());
                    self.chunks.extend_from_slice(&self.buffer[self.used..][..count]);
                    self.used += count;
                    if count == left { Part::ChunkEnd } else { Part::ChunkData(left - count) }
                }
                part @ (Part::ChunkSize | Part::ChunkEnd | Part::Trailer) => match (part, self.line()?) {
                    (_, None) => return Ok(None),
                    (Part::ChunkSize, Some(line)) => match chunk_size(line).ok_or(BodyError::Broken)? {
                        0 => Part::Trailer,
                        size if size > (BODY_BYTES_MAX - self.chunks.len()) as u64 => return Err(BodyError::TooLarge),
                        size => Part::ChunkData(size as usize),
                    },
                    (Part::ChunkEnd, Some(b"\r\n")) => Part::ChunkSize,
                    (Part::Trailer, Some(b"\r\n")) => Part::Nothing,
                    (Part::Trailer, Some(line)) if is_field(line) => Part::Trailer,
                    _ => return Err(BodyError::Broken),
                },
            };
        };
        self.awaited = Part::Nothing;
        if self.used >= self.unread().len() {
            let rest = self.unread().to_vec();
            SPARE.with(|spare| spare.give(std::mem::replace(&mut self.buffer, rest)));
            self.used = 0;
        }
        Ok(Some(taken))
    }

    /// The next line of a chunked body, with its end. Proxies disagree on whether a bare LF ends one, so none may be in it.
    fn line(&mut self) -> Result<Option<&[u8]>, BodyError> {
        let unread = &self.buffer[self.used..self.buffer.len().min(self.used + LINE_BYTES_MAX)];
        match memchr::memchr(b'\n', unread).map(|end| &unread[..=end]) {
            Some(line) if line.ends_with(b"\r\n") => {
                self.used += line.len();
                Ok(Some(line))
            }
            None if unread.len() < LINE_BYTES_MAX => Ok(None),
            _ => Err(BodyError::Broken),
        }
    }
}

fn chunk_size(line: &[u8]) -> Option<u64> {
    // The library takes a line with no digit for the last chunk.
    match httparse::parse_chunk_size(line) {
        Ok(Status::Complete((_, size))) if line[0].is_ascii_hexdigit() => Some(size),
        _ => None,
    }
}

fn is_field(line: &[u8]) -> bool {
    httparse::parse_headers(line, &mut [httparse::EMPTY_HEADER]).is_ok()
}

/// Gives the meaning of a whole head, and how its body begins (RFC 9112, 6.3 and 9.3).
fn interpret(request: &httparse::Request) -> Result<(Http1Head, Part), HeadError> {
    let method = Method::try_from(request.method.unwrap_or_default()).map_err(|_| HeadError::Invalid("method"))?;
    let path = path_of(request.path.unwrap_or_default()).ok_or(HeadError::Invalid("target"))?;
    let query = request.path.and_then(|target| Some(target.split_once('?')?.1));
    let mut head =
        Head { method, path, has_client_version: false, asks_for_bank: query == Some(tallow_gateway::BANK_QUERY) };
    let (mut length, mut is_chunked, mut forwarded_for) = (None, None, Vec::new());
    let (mut asks_close, mut asks_keep, mut expects_continue) = (false, false, false);
    for &Header { name, value } in &*request.headers {
        let is = |known: &str| name.eq_ignore_ascii_case(known);
        let tokens = || value.split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
        if is("content-length") {
            let stated = decimal(value).filter(|&stated| length.is_none_or(|earlier| earlier == stated));
            length = Some(stated.ok_or(HeadError::Invalid("content-length"))?);
        } else if is("transfer-encoding") {
            is_chunked = tokens().next_back().map(|last| last.eq_ignore_ascii_case(b"chunked") && value.is_ascii());
        } else if is("connection") {
            asks_close |= tokens().any(|token| token.eq_ignore_ascii_case(b"close"));
            asks_keep |= tokens().any(|token| token.eq_ignore_ascii_case(b"keep-alive"));
        } else if is("expect") {
            expects_continue = value.eq_ignore_ascii_case(b"100-continue");
        } else if is(FORWARDED_FOR) {
            forwarded_for.extend(b",".iter().chain(value));
        } else if is(CLIENT_VERSION) {
            head.has_client_version = true;
        }
    }
    let is_http10 = request.version == Some(0);
    let awaited = match (is_chunked, length) {
        (Some(true), _) if !is_http10 => Part::ChunkSize,
        (Some(_), _) => return Err(HeadError::Invalid("transfer-encoding")),
        (None, None | Some(0)) => Part::Nothing,
        (None, Some(length)) => Part::Whole(length),
    };
    // A proxy may have gone by the length, and then what follows the chunks was never a request to it.
    let is_ambiguous = is_chunked.is_some() && length.is_some();
    let head = Http1Head {
        keeps_alive: !asks_close && !is_ambiguous && (asks_keep || !is_http10),
        is_http10,
        has_body: awaited != Part::Nothing,
        expects_continue: expects_continue && !is_http10,
        forwarded_for,
        accept_key: (head.path == socket::PATH && !is_http10)
            .then(|| socket::accept_key(&head.method, request.headers))
            .flatten(),
        head,
    };
    Ok((head, awaited))
}

fn path_of(target: &str) -> Option<String> {
    // The library would first copy it.
    let is_plain = target.starts_with('/') && target.bytes().all(|byte| byte == b'/' || byte.is_ascii_alphanumeric());
    Some(if is_plain { target.to_owned() } else { Uri::try_from(target).ok()?.path().to_owned() })
}

/// Only digits, where Rust's own parser would take a sign too.
fn decimal(text: &[u8]) -> Option<u64> {
    str::from_utf8(text).ok().filter(|text| !text.starts_with('+'))?.parse().ok()
}
