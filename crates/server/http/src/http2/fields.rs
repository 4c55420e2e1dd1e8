//! From the fields of a header block to a request's head (RFC 9113, section 8).

use super::hpack::{Field, Name};
use crate::exchange::{HEADER_BYTES_MAX, Head};
use http::Method;

/// A head, with what only HTTP/2's server needs of one.
pub struct Http2Head {
    /// What it has in common with HTTP/1.1.
    pub head: Head,
    /// The values of `X-Forwarded-For`, each after a comma.
    pub forwarded_for: Vec<u8>,
}

/// Why a block is no request.
pub(super) enum Fault {
    Malformed,
    TooLarge,
}

/// What one block has said so far.
#[derive(Default)]
pub(super) struct Fields {
    size: usize,
    is_malformed: bool,
    /// One bit for each kind of pseudo-header that has come.
    pseudo: u8,
    has_plain: bool,
    method: Option<Method>,
    target: Option<(String, bool)>,
    pub(super) length: Option<u64>,
    has_client_version: bool,
    forwarded_for: Vec<u8>,
}

impl Fields {
    pub(super) fn add(&mut self, Field { name, value, is_plain, size, .. }: Field<&[u8]>) {
        // One byte of a block can name a value of 4 KiB, so nothing is looked at past the limit.
        self.size += size;
        if self.size > HEADER_BYTES_MAX {
            return;
        }
        if matches!(name, Name::Method | Name::Scheme | Name::Authority | Name::Path) {
            self.is_malformed |= self.has_plain || self.pseudo & 1 << name as u8 != 0;
            self.pseudo |= 1 << name as u8;
        } else {
            self.has_plain = true;
        }
        self.is_malformed |= !is_plain;
        match name {
            Name::Method => self.method = Method::from_bytes(value).ok(),
            Name::Path => self.target = str::from_utf8(value).ok().filter(|it| !it.is_empty()).map(target),
            Name::ContentLength => {
                let digits = str::from_utf8(value).ok().filter(|it| !it.starts_with('+'));
                let length = digits.and_then(|it| it.parse().ok());
                self.is_malformed |= length.is_none() || self.length.is_some_and(|first| Some(first) != length);
                self.length = length;
            }
            Name::ForwardedFor => self.forwarded_for.extend([&b","[..], value].into_iter().flatten()),
            Name::ClientVersion => self.has_client_version = true,
            Name::Te => self.is_malformed |= !value.eq_ignore_ascii_case(b"trailers"),
            Name::Forbidden => self.is_malformed = true,
            Name::Scheme | Name::Authority | Name::Other => {}
        }
    }

    /// Whether it is meant to begin a request. Trailers have no pseudo-headers.
    pub(super) fn has_pseudo_header(&self) -> bool {
        self.pseudo != 0
    }

    pub(super) fn are_trailers(&self) -> bool {
        !self.has_pseudo_header() && !self.is_malformed
    }

    pub(super) fn into_head(self) -> Result<Http2Head, Fault> {
        let Self { has_client_version, forwarded_for, .. } = self;
        match (self.method, self.target) {
            _ if self.size > HEADER_BYTES_MAX => Err(Fault::TooLarge),
            (Some(method), Some((path, asks_for_bank)))
                if !self.is_malformed && self.pseudo & 1 << Name::Scheme as u8 != 0 =>
            {
                Ok(Http2Head { head: Head { method, path, has_client_version, asks_for_bank }, forwarded_for })
            }
            _ => Err(Fault::Malformed),
        }
    }
}

/// The path, and whether the query asks the bank to name itself.
fn target(text: &str) -> (String, bool) {
    let (path, query) = text.split_once('?').unwrap_or((text, ""));
    (path.to_owned(), query == tallow_gateway::BANK_QUERY)
}
