//! A request in progress, and the body of its response. Both stay charged to their client until the HTTP library has let
//! go of the last byte.

use crate::account::Account;
use crate::tasks::{TaskId, Tasks};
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

/// What a request holds with a body or a response of this length, whose buffer may have doubled as it was written.
pub(crate) fn held_bytes(body_bytes: usize) -> usize {
    REQUEST_BYTES + 2 * body_bytes
}

/// A request counts as in progress on its connection until this is dropped.
pub(crate) struct InProgress {
    tasks: Rc<Tasks>,
    connection: TaskId,
    is_at_bank: bool,
}

impl InProgress {
    pub(crate) fn begin(tasks: &Rc<Tasks>, connection: TaskId, has_body: bool) -> Self {
        tasks.update(connection, |account| {
            (account.requests, account.has_unread_body, account.since) = (account.requests + 1, has_body, tasks.now());
            (account.owes_response, account.head_bytes) = (true, 0);
        });
        Self { tasks: tasks.clone(), connection, is_at_bank: false }
    }

    /// Notes that the whole request has come and waits for the bank, or that it waits no longer. Only its own task may
    /// call this.
    pub(crate) fn set_at_bank(&mut self, is_at_bank: bool) {
        let was_at_bank = std::mem::replace(&mut self.is_at_bank, is_at_bank);
        let change = |account: &mut Account| {
            account.at_bank = account.at_bank + u32::from(is_at_bank) - u32::from(was_at_bank);
            account.has_unread_body &= !is_at_bank;
            account.since = self.tasks.now();
            account.meter.note_whole_request();
        };
        self.tasks.update(self.connection, change);
        if self.tasks.current() != self.connection {
            self.tasks.own(change);
        }
    }
}

impl Drop for InProgress {
    fn drop(&mut self) {
        self.tasks.update(self.connection, |account| {
            (account.requests, account.is_served) = (account.requests - 1, true);
            account.at_bank -= u32::from(self.is_at_bank);
            // Over HTTP/1.1 the connection holds the request. Over HTTP/2 a stream does, and this is zero already.
            account.request_bytes = 0;
        });
    }
}

pub(crate) struct Reply {
    rest: Bytes,
    length: usize,
    request: InProgress,
}

/// A piece of a [`Reply`].
pub(crate) struct Chunk {
    bytes: Bytes,
    _unsent: Option<Unsent>,
}

/// Charges the end of a response to its connection, since the library may hold that after the stream's task has ended.
struct Unsent {
    tasks: Rc<Tasks>,
    connection: TaskId,
    bytes: usize,
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.tasks.update(self.connection, |account| {
            (account.unsent, account.unsent_bytes) = (account.unsent - 1, account.unsent_bytes - self.bytes);
        });
    }
}

impl Reply {
    pub(crate) fn new(body: Bytes, request: InProgress) -> Self {
        request.tasks.own(|account| account.request_bytes = held_bytes(body.len()));
        Self { length: body.len(), rest: body, request }
    }

    fn charge_unsent(&self) -> Unsent {
        let (InProgress { tasks, connection, .. }, bytes) =
            (&self.request, held_bytes(self.length.min(CHUNK_BYTES_MAX)));
        tasks.update(*connection, |account| {
            (account.unsent, account.unsent_bytes) = (account.unsent + 1, account.unsent_bytes + bytes);
        });
        Unsent { tasks: tasks.clone(), connection: *connection, bytes }
    }
}

impl Body for Reply {
    type Data = Chunk;
    type Error = Infallible;

    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<Option<Result<Frame<Chunk>, Infallible>>> {
        let length = self.rest.len().min(CHUNK_BYTES_MAX);
        if length == 0 {
            return Poll::Ready(None);
        }
        // A slice would keep the whole body alive.
        let bytes = if self.length > CHUNK_BYTES_MAX {
            Bytes::copy_from_slice(&self.rest.split_to(length))
        } else {
            std::mem::take(&mut self.rest)
        };
        let _unsent = self.rest.is_empty().then(|| self.charge_unsent());
        Poll::Ready(Some(Ok(Frame::data(Chunk { bytes, _unsent }))))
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
