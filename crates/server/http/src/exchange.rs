//! A request on its way to the gateway, over either version of HTTP, and what its client is charged for it.

use crate::account::Account;
use crate::front::Held;
use crate::reply::Reply;
use crate::socket;
use crate::tasks::{Lender, TaskId, Tasks};
use crate::worker::Worker;
use http::Method;
use std::rc::Rc;
use tallow_gateway::{Request, Response};

pub(crate) const CLIENT_VERSION: &str = "client-version";
pub(crate) const FORWARDED_FOR: &str = "x-forwarded-for";
/// The longest head over HTTP/2.
pub(crate) const HEADER_BYTES_MAX: usize = 16 << 10;
/// What a request holds besides its body and its response: the state of its stream, here and in the libraries.
pub(crate) const REQUEST_BYTES: usize = 4 << 10;

/// What the gateway needs of a request's head.
pub struct Head {
    /// The method.
    pub method: Method,
    /// The path, without the query. It is a copy, since a slice would keep alive the buffer in which it came.
    pub path: String,
    /// Whether it has the `Client-version` header.
    pub has_client_version: bool,
    /// Whether its query is [`BANK_QUERY`](tallow_gateway::BANK_QUERY).
    pub asks_for_bank: bool,
}

impl Head {
    /// The server itself answers preflights and requests for a WebSocket, by their heads alone.
    pub(crate) fn is_for_gateway(&self) -> bool {
        self.method != Method::OPTIONS && self.path != socket::PATH
    }
}

/// Why a body cannot be read.
#[derive(Debug, PartialEq, Eq)]
pub enum BodyError {
    /// It is past the limit, or says that it will be.
    TooLarge,
    /// It was cut short, or its framing is wrong.
    Broken,
}

impl From<BodyError> for Response {
    fn from(error: BodyError) -> Self {
        match error {
            BodyError::TooLarge => Self::too_large(),
            // It may have been damaged on its way, so the same request can still succeed.
            BodyError::Broken => Self::unavailable("the body did not arrive whole"),
        }
    }
}

/// What a request holds with a body or a response of this length, whose buffer may have doubled as it was written.
pub(crate) fn held_bytes(body_bytes: usize) -> usize {
    REQUEST_BYTES + 2 * body_bytes
}

/// Charges the task that is taking a step for its body so far. Memory is charged as bytes arrive, not as they are promised.
pub(crate) fn note_body_bytes(tasks: &Tasks, bytes: usize) {
    // The request's path may be as long as its head.
    tasks.own(|account| account.request_bytes = REQUEST_BYTES + HEADER_BYTES_MAX + bytes);
}

/// Reads a body within the limit on time, or else gives the response to its request.
pub(crate) async fn in_body_time<T>(
    worker: &Worker,
    read: impl Future<Output = Result<T, BodyError>>,
) -> Result<T, Response> {
    tokio::select! {
        biased;
        body = read => Ok(body?),
        () = tokio::time::sleep(worker.limits.body_time) => {
            worker.front.poke(|front| front.stats.shed += 1);
            Err(Response::busy())
        }
    }
}

/// A request counts as in progress on its connection until this is dropped. Only the request's own task may use it.
pub(crate) struct InProgress {
    tasks: Rc<Tasks>,
    connection: TaskId,
    is_at_bank: bool,
}

impl InProgress {
    pub(crate) fn begin(tasks: &Rc<Tasks>, connection: TaskId) -> Self {
        tasks.update(connection, |it| (it.requests, it.head_bytes, it.since) = (it.requests + 1, 0, tasks.now()));
        Self { tasks: tasks.clone(), connection, is_at_bank: false }
    }

    /// Has a batch whose client has no credit wait in line again, behind lighter requests.
    ///
    /// Behind a proxy that is not trusted, a stranger's junk uses up the credit of connections that then carry honest payments.
    pub(crate) async fn give_way(&self, worker: &Worker, head: &Head) {
        if head.path.starts_with("/v1/swaps") {
            let caller = self.tasks.own(|account| {
                account.has_batch = true;
                account.caller
            });
            if !worker.credits(|credits| credits.has_credit(caller)) {
                self.tasks.next_step().await;
            }
        }
    }

    /// Hands the request to the gateway, which may respond at once. That frees its path.
    pub(crate) fn submit(&mut self, worker: &Rc<Worker>, head: &mut Head, body: &[u8]) -> Result<Held, Response> {
        // The parsed request is at most about twice as large as its body.
        self.advance(true, body.len());
        let (method, path) = (head.method.as_str(), &std::mem::take(&mut head.path));
        let caller = self.tasks.peek(|account| account.caller);
        let Head { has_client_version, asks_for_bank, .. } = *head;
        Held::start(worker, &Request { method, path, has_client_version, asks_for_bank, body, caller })
    }

    /// Notes that all that is left is to write this.
    pub(crate) fn note_reply(&mut self, reply: &Reply) {
        self.advance(false, reply.body().map_or(0, |body| body.len()));
    }

    fn advance(&mut self, is_at_bank: bool, body_bytes: usize) {
        let was_at_bank = std::mem::replace(&mut self.is_at_bank, is_at_bank);
        let change = |account: &mut Account| {
            account.at_bank = account.at_bank + u32::from(is_at_bank) - u32::from(was_at_bank);
            account.since = self.tasks.now();
            account.meter.note_whole_request();
        };
        self.tasks.own(|account| {
            change(account);
            (account.request_bytes, account.has_batch) = (held_bytes(body_bytes), false);
        });
        if self.tasks.current() != self.connection {
            self.tasks.update(self.connection, change);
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
