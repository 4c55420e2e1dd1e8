//! HTTP/2 on one connection. A [`Session`] has the protocol's state, and each stream is a task of the thread, so that it takes
//! its own turns and can be evicted by itself.

mod fields;
mod frame;
mod hpack;
mod huffman;
mod session;
mod stream;

pub use fields::Http2Head;
pub use hpack::Headers;
pub use session::{Event, Session, Upload};

use crate::account::{Account, Kind};
use crate::connection::{Connection, Stream};
use crate::exchange;
use crate::reply::CHUNK_BYTES_MAX;
use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use stream::Shared;
use tallow_runtime::Gather;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

const READ_BYTES: usize = 16 << 10;
/// A step ends once it has written this much, so that one client's long responses do not keep the thread.
const STEP_WRITE_BYTES: usize = 256 << 10;

/// Answers a connection's requests.
pub(crate) async fn serve<'a>(connection: &'a Connection, stream: Gather<&'a mut dyn Stream>) {
    let worker = connection.worker.clone();
    let shared = Rc::new(Shared { connection: worker.tasks.current(), worker, session: RefCell::default() });
    let mut client = Client { connection, stream, shared };
    if poll_fn(|cx| client.step(cx)).await.is_ok() {
        _ = client.stream.shutdown().await;
    }
}

/// One connection. Its streams end when this is dropped.
struct Client<'a> {
    connection: &'a Connection,
    stream: Gather<&'a mut dyn Stream>,
    shared: Rc<Shared>,
}

impl Drop for Client<'_> {
    fn drop(&mut self) {
        let owners = self.shared.session.borrow_mut().take_owners();
        owners.into_iter().for_each(|task| self.shared.worker.tasks.end(task));
    }
}

impl Client<'_> {
    /// Reads and writes what it can. It is ready once the connection is to be closed.
    fn step(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.connection.worker.tasks.peek(|account| account.is_closing) {
            self.shared.session.borrow_mut().close();
        }
        let exchanged = self.exchange(cx)?;
        _ = self.stream.poll_send(cx)?;
        let mut session = self.shared.session.borrow_mut();
        session.end_step();
        let bytes = (session.bytes(), session.output_bytes());
        self.connection.worker.tasks.own(|account| (account.table_bytes, account.unsent_bytes) = bytes);
        exchanged.map(Ok)
    }

    /// Nothing is read while there is output that the client does not take, since each frame can add to that.
    fn exchange(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let (mut space, mut written) = ([MaybeUninit::uninit(); READ_BYTES], 0);
        loop {
            let flushed = self.poll_write(&mut written, cx);
            self.handle_events();
            ready!(flushed)?;
            if self.shared.session.borrow().is_over() {
                return Poll::Ready(Ok(()));
            }
            let mut buffer = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            self.shared.session.borrow_mut().receive(buffer.filled());
        }
    }

    /// Hands over the session's output, or as much as is one step's share.
    fn poll_write(&mut self, written: &mut usize, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut session = self.shared.session.borrow_mut();
        while let Some(piece) = session.output().chunks(CHUNK_BYTES_MAX).next() {
            if *written >= STEP_WRITE_BYTES {
                cx.waker().wake_by_ref();
                break;
            }
            let count = ready!(Pin::new(&mut self.stream).poll_write(cx, piece))?;
            session.note_written(count);
            *written += count;
        }
        if session.is_over() && session.output_bytes() > 0 { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    fn handle_events(&self) {
        let Shared { worker, session, .. } = &*self.shared;
        // A task that ends uses the session, so that is not borrowed between events.
        while let Some(event) = { session.borrow_mut().poll_event() } {
            match event {
                Event::Opened(id, head) => self.start(id, head),
                Event::Grew(task, Upload { bytes, is_over }) => {
                    worker.tasks.update(task, |account| account.request_bytes = exchange::unfinished_bytes(bytes));
                    is_over.then(|| worker.tasks.wake(task));
                }
                Event::Closed(task) => worker.tasks.end(task),
            }
        }
    }

    fn start(&self, id: u32, Http2Head { head, forwarded_for }: Http2Head) {
        let tasks = &self.connection.worker.tasks;
        self.shared.session.borrow_mut().adopt(id, |upload| {
            let caller = self.connection.caller_of([&forwarded_for[..]].into_iter());
            let mut account = Account::new(caller, Kind::Stream, 0, tasks.now());
            (account.requests, account.request_bytes) = (1, exchange::unfinished_bytes(upload.bytes));
            let work = stream::serve(self.shared.clone(), id, head);
            // Only a body that is late needs a timer.
            if upload.is_over { tasks.spawn_without_waker(account, work) } else { tasks.spawn(account, work) }
        });
    }
}
