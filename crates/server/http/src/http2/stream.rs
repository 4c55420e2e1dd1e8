//! One HTTP/2 request and its response.

use super::hpack::Headers;
use super::session::Session;
use crate::exchange::{self, BodyError, Head, InProgress};
use crate::reply::Reply;
use crate::socket;
use crate::tasks::TaskId;
use crate::worker::Worker;
use http::Method;
use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::rc::Rc;
use std::task::Poll;

/// What a connection shares with its streams. The connection's task wakes theirs, and ends one that the client resets.
pub(super) struct Shared {
    pub(super) worker: Rc<Worker>,
    pub(super) connection: TaskId,
    pub(super) session: RefCell<Session<TaskId>>,
}

/// A stream, which is reset if it is dropped before its end.
struct Stream {
    shared: Rc<Shared>,
    id: u32,
    is_over: bool,
}

impl Drop for Stream {
    fn drop(&mut self) {
        if !self.is_over {
            self.write(|session| session.cancel(self.id));
        }
    }
}

impl Stream {
    /// Has the connection send what `change` adds to the session's output, and charges it for that meanwhile.
    fn write<R>(&self, change: impl FnOnce(&mut Session<TaskId>) -> R) -> R {
        let (Shared { worker, connection, .. }, mut session) = (&*self.shared, self.shared.session.borrow_mut());
        let (before, result) = (session.output_bytes(), change(&mut session));
        if session.output_bytes() != before {
            worker.tasks.update(*connection, |account| account.unsent_bytes = session.output_bytes());
            // A connection that has output already is about to write, or waits until it can.
            (before == 0).then(|| worker.tasks.wake_to_write(*connection));
        }
        result
    }

    async fn body(&self) -> Result<Vec<u8>, BodyError> {
        poll_fn(|_| self.shared.session.borrow_mut().take_body(self.id).map_or(Poll::Pending, Poll::Ready)).await
    }

    fn respond(&mut self, reply: Reply, has_body: bool) {
        let (status, length) = (reply.status().as_u16(), reply.body().map(|body| body.len()));
        let (mut reply, worker) = (reply, &self.shared.worker);
        let body = reply.take_body().filter(|_| has_body).unwrap_or_default();
        let add_headers = |headers: &mut Headers| {
            reply.headers(worker, |name, value| headers.add(name.as_str(), value.as_bytes()));
            // The end of the stream is that of the body, so only a response to HEAD needs to state its length.
            if let Some(length) = length.filter(|_| !has_body) {
                headers.add("content-length", itoa::Buffer::new().format(length).as_bytes());
            }
        };
        self.is_over = self.write(|session| session.respond(self.id, status, add_headers, body));
    }
}

/// Answers a request.
pub(super) fn serve(shared: Rc<Shared>, id: u32, mut head: Head) -> impl Future<Output = ()> {
    let mut progress = InProgress::begin(&shared.worker.tasks, shared.connection);
    let mut stream = Stream { shared, id, is_over: false };
    async move {
        let worker = &stream.shared.worker;
        let reply = if head.is_for_gateway() {
            let whole = stream.shared.session.borrow_mut().take_body(id);
            let body = match whole {
                Some(body) => body.map_err(Into::into),
                None => Box::pin(exchange::in_body_time(worker, stream.body())).await,
            };
            Reply::Json(match body.and_then(|body| progress.submit(worker, &mut head, &body)) {
                Ok(mut held) => poll_fn(|_| held.take_response().map_or(Poll::Pending, Poll::Ready)).await,
                Err(response) => response,
            })
        } else if head.method == Method::OPTIONS {
            Reply::Preflight
        } else {
            // A 426 must name the protocol in `Upgrade`, and HTTP/2 forbids that header (RFC 9113, 8.2.2).
            Reply::Json(socket::refusal(505))
        };
        progress.note_reply(&reply);
        stream.respond(reply, head.method != Method::HEAD);
        if !stream.is_over {
            // The task stays, and is charged for the response, until the connection has sent the last of that.
            pending().await
        }
    }
}
