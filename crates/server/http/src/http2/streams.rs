//! The requests of one HTTP/2 connection.
//!
//! Most come whole from a client with credit, and have a short response. The connection's own task serves those. Any other gets a
//! task of the thread, so that it takes its own turns and can be evicted by itself.

use super::stream::{Chunk, Exchange};
use crate::account::{Account, Kind};
use crate::connection::Connection;
use crate::exchange::{FORWARDED_FOR, HEADER_BYTES_MAX, REQUEST_BYTES, held_bytes};
use crate::front::Held;
use crate::reply::Reply;
use crate::tasks::Lender;
use futures_util::FutureExt;
use h2::RecvStream;
use h2::server::SendResponse;
use http::HeaderValue;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Wake, Waker};
use tallow_gateway::{Caller, Response};
use tallow_protocol::Map;

pub(super) struct Streams<'a> {
    connection: &'a Connection,
    /// Those without a task, which all wait for the bank, by the numbers of their tickets.
    waiting: Map<u64, Waiting>,
    waiting_bytes: usize,
    may_be_reset: Arc<Flag>,
}

/// The library raises it during the connection's own step, so nothing needs waking.
#[derive(Default)]
struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

fn is_reset(exchange: &mut Exchange, flag: &Arc<Flag>) -> bool {
    exchange.poll_reset(&mut Context::from_waker(&Waker::from(flag.clone()))).is_ready()
}

struct Waiting {
    exchange: Exchange,
    held: Held,
    caller: Caller,
    bytes: usize,
}

impl<'a> Streams<'a> {
    pub(super) fn new(connection: &'a Connection) -> Self {
        Self { connection, waiting: Map::default(), waiting_bytes: 0, may_be_reset: Arc::default() }
    }

    /// The memory of those without a task.
    pub(super) fn bytes(&self) -> usize {
        self.waiting_bytes
    }

    pub(super) fn start(&mut self, request: http::Request<RecvStream>, respond: SendResponse<Chunk>) {
        let worker = &self.connection.worker;
        let lines = std::iter::once_with(|| request.headers().get_all(FORWARDED_FOR)).flatten();
        let caller = self.connection.caller_of(lines.map(HeaderValue::as_bytes));
        let (mut exchange, mut request) = Exchange::begin(&worker.tasks, request, respond);
        if !worker.credits(|credits| credits.has_credit(caller)) || !request.is_whole() {
            return self.spawn(
                caller,
                REQUEST_BYTES + HEADER_BYTES_MAX,
                exchange.serve(worker.clone(), request, caller),
            );
        }
        if is_reset(&mut exchange, &self.may_be_reset) {
            return;
        }
        let submitted = exchange.submit(worker, request, caller);
        let bytes = worker.tasks.own(|account| std::mem::take(&mut account.request_bytes));
        match submitted {
            Ok(held) => {
                self.waiting_bytes += bytes;
                self.waiting.insert(held.number(), Waiting { exchange, held, caller, bytes });
            }
            Err(response) => self.respond(exchange, caller, response),
        }
    }

    /// Passes on the responses that have come.
    pub(super) fn take_responses(&mut self) {
        self.connection.worker.tasks.own(|account| account.request_bytes = 0);
        while let Some((ticket, response)) = self.connection.worker.tasks.take_any_response() {
            if let Some(Waiting { exchange, held, caller, bytes }) = self.waiting.remove(&ticket.number()) {
                held.finish();
                self.waiting_bytes -= bytes;
                self.respond(exchange, caller, response);
            }
        }
    }

    /// Withdraws the requests whose streams have been reset.
    pub(super) fn drop_reset(&mut self) {
        if !self.may_be_reset.0.swap(false, Relaxed) {
            return;
        }
        let reset = self.waiting.extract_if(|_, waiting| is_reset(&mut waiting.exchange, &self.may_be_reset));
        self.waiting_bytes -= reset.map(|(_, waiting)| waiting.bytes).sum::<usize>();
    }

    fn respond(&self, exchange: Exchange, caller: Caller, response: Response) {
        let (length, worker) = (response.body.len(), self.connection.worker.clone());
        let reply = exchange.reply(worker, Reply::Json(response));
        if length <= REQUEST_BYTES {
            reply.now_or_never();
        } else {
            self.spawn(caller, held_bytes(length), reply);
        }
    }

    fn spawn(&self, caller: Caller, bytes: usize, work: impl Future<Output = ()> + 'static) {
        let tasks = &self.connection.worker.tasks;
        let mut account = Account::new(caller, Kind::Stream, 0, tasks.now());
        (account.requests, account.request_bytes) = (1, bytes);
        tasks.spawn(account, Some(tasks.current()), work);
    }
}
