//! Clients' sockets, and the poller that says which of them are ready.
//!
//! With thousands of connections, whatever one request touches has left the processor's caches since the last. Tokio keeps a
//! socket's readiness and its waker in blocks of their own. Here an event names its task, whose record holds the socket.

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::RecvFlags;
use std::cell::RefCell;
use std::io;
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::task::Poll;
use std::time::Duration;
use tokio::io::unix::AsyncFd;

const EVENTS_MAX: usize = 1024;

/// Watches the sockets of one thread. It forgets each when that is closed.
pub(crate) struct Poller {
    /// Tokio watches the poller itself.
    nested: AsyncFd<Registry>,
    inner: RefCell<(mio::Poll, Events)>,
}

impl Poller {
    pub(crate) fn new() -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        #[expect(deprecated, reason = "it is sound for a type that owns its descriptor, and its successor is unsafe")]
        let nested = AsyncFd::with_interest(poll.registry().try_clone()?, tokio::io::Interest::READABLE)?;
        Ok(Self { nested, inner: RefCell::new((poll, Events::with_capacity(EVENTS_MAX))) })
    }

    /// Watches a socket that does not block. Its events will bear this name.
    pub(crate) fn watch(&self, stream: TcpStream, name: u64) -> io::Result<Socket> {
        let (token, interest) = (Token(name as usize), Interest::READABLE | Interest::WRITABLE);
        self.inner.borrow().0.registry().register(&mut SourceFd(&stream.as_raw_fd()), token, interest)?;
        Ok(Socket::new(stream))
    }

    /// Waits until there may be events.
    pub(crate) async fn until_ready(&self) {
        // It fails only once the runtime is ending.
        _ = self.nested.readable().await.map(|mut guard| guard.clear_ready());
    }

    /// Gives each event that has come, with the name of its socket.
    pub(crate) fn take_events(&self, mut take: impl FnMut(u64, &Event)) {
        let (poll, events) = &mut *self.inner.borrow_mut();
        loop {
            match poll.poll(events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                polled => polled.expect("an open poller can be polled"),
            }
            if events.iter().inspect(|event| take(event.token().0 as u64, event)).count() < EVENTS_MAX {
                return;
            }
        }
    }
}

/// A socket, with what the poller has said of it. A call that gives `Pending` has asked for its task to be woken.
pub(crate) struct Socket {
    pub(crate) stream: TcpStream,
    reading: Side,
    writing: Side,
    /// Whether the client has closed its side, though there may be bytes left to read.
    pub(crate) has_left: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Ready,
    Unready,
    Awaited,
}

impl Side {
    fn poll(&mut self) -> Poll<()> {
        if *self == Self::Ready {
            return Poll::Ready(());
        }
        *self = Self::Awaited;
        Poll::Pending
    }

    fn call<T>(&mut self, call: impl FnOnce() -> io::Result<T>) -> Poll<io::Result<T>> {
        std::task::ready!(self.poll());
        match call() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                *self = Self::Awaited;
                Poll::Pending
            }
            result => Poll::Ready(result),
        }
    }
}

impl Socket {
    fn new(stream: TcpStream) -> Self {
        Self { stream, reading: Side::Unready, writing: Side::Ready, has_left: false }
    }

    /// Takes in an event, and says whether the socket's task was waiting for it.
    pub(crate) fn note(&mut self, event: &Event) -> bool {
        self.has_left |= event.is_read_closed() || event.is_error();
        let wakes = |side: &mut Side, is_ready| is_ready && std::mem::replace(side, Side::Ready) == Side::Awaited;
        wakes(&mut self.reading, event.is_readable() || self.has_left)
            | wakes(&mut self.writing, event.is_writable() || event.is_write_closed() || event.is_error())
    }

    pub(crate) fn poll_readable(&mut self) -> Poll<()> {
        self.reading.poll()
    }

    pub(crate) fn poll_writable(&mut self) -> Poll<()> {
        self.writing.poll()
    }

    /// Reads into `space`, and gives the part that it filled.
    pub(crate) fn poll_read<'a>(&mut self, space: &'a mut [MaybeUninit<u8>]) -> Poll<io::Result<&'a [u8]>> {
        let read =
            self.reading.call(|| rustix::net::recv(&self.stream, space, RecvFlags::empty()).map_err(Errno::into));
        read.map_ok(|((filled, rest), _)| {
            // A short read has emptied the socket, which saves the call that would find that out. A close has only one event.
            if !rest.is_empty() && !filled.is_empty() && !self.has_left {
                self.reading = Side::Unready;
            }
            &*filled
        })
    }

    pub(crate) fn poll_peek(&mut self, space: &mut [u8]) -> Poll<io::Result<usize>> {
        self.reading.call(|| self.stream.peek(space))
    }

    pub(crate) fn poll_write(
        &mut self,
        write: impl FnOnce(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        self.writing.call(|| write(&self.stream))
    }
}
