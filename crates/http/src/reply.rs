//! The body of a response, which stays charged to its client until the HTTP library has let go of the last byte.

use crate::memory::Charge;
use bytes::{Buf, Bytes};
use hyper::body::{Body, Frame, SizeHint};
use std::convert::Infallible;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

/// A longer body is handed over in pieces, so that the library holds little and its stream can still be evicted.
pub(crate) const CHUNK_BYTES_MAX: usize = 16 << 10;
/// What a request holds besides its body and its response: the state of its stream, here and in the libraries.
pub(crate) const REQUEST_BYTES: usize = 4 << 10;

pub(crate) struct Reply {
    rest: Bytes,
    is_long: bool,
    charge: Rc<Charge>,
}

/// A piece of a [`Reply`].
pub(crate) struct Chunk {
    bytes: Bytes,
    _charge: Rc<Charge>,
}

/// What a request holds once it has a response of this length, whose buffer may have doubled as it was written.
pub(crate) fn held_bytes(body_bytes: usize) -> usize {
    REQUEST_BYTES + 2 * body_bytes
}

impl Reply {
    pub(crate) fn new(body: Bytes, charge: Rc<Charge>) -> Self {
        charge.resize(held_bytes(body.len()));
        Self { is_long: body.len() > CHUNK_BYTES_MAX, rest: body, charge }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        if self.is_long {
            self.charge.resize(held_bytes(CHUNK_BYTES_MAX));
        }
    }
}

impl Body for Reply {
    type Data = Chunk;
    type Error = Infallible;

    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<Option<Result<Frame<Chunk>, Infallible>>> {
        let length = self.rest.len().min(CHUNK_BYTES_MAX);
        // A slice would keep the whole body alive.
        let bytes = if self.is_long {
            Bytes::copy_from_slice(&self.rest.split_to(length))
        } else {
            std::mem::take(&mut self.rest)
        };
        Poll::Ready((length > 0).then(|| Ok(Frame::data(Chunk { bytes, _charge: self.charge.clone() }))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.rest.len() as u64)
    }
}

impl Buf for Chunk {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}
