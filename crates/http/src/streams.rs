//! Runs the streams of an HTTP/2 connection inside that connection's task.
//!
//! Their time is then charged to the connection, they end with it, and one of them can be evicted by itself.

use crate::memory::Charge;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use std::cell::{Cell, RefCell};
use std::pin::{Pin, pin};
use std::rc::{Rc, Weak};
use std::task::{Context, Poll};

/// The HTTP library asks its service for a response, and then at once gives its executor the stream that waits for it.
#[derive(Default)]
pub(crate) struct Streams {
    next_charge: Cell<Option<Rc<Charge>>>,
    running: RefCell<FuturesUnordered<Stream>>,
}

struct Stream {
    future: Pin<Box<dyn Future<Output = ()>>>,
    charge: Rc<Charge>,
}

/// The face of [`Streams`] that the HTTP library takes. It is weak because the library puts a copy in each stream.
#[derive(Clone)]
pub(crate) struct Executor(pub(crate) Weak<Streams>);

impl Streams {
    /// Names the charge of the stream that is about to begin.
    pub(crate) fn expect(&self, charge: Rc<Charge>) {
        self.next_charge.set(Some(charge));
    }

    /// Polls the streams that have been woken.
    pub(crate) fn poll(&self, cx: &mut Context) {
        let mut running = self.running.borrow_mut();
        // The scheduler's budget for one task would otherwise have all but the first 128 polled in vain.
        let all = async { while running.next().await.is_some() {} };
        _ = pin!(tokio::task::unconstrained(all)).poll(cx);
    }
}

impl<F: Future<Output = ()> + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, future: F) {
        let streams = self.0.upgrade().expect("the streams outlive the library's connection");
        // The library has one other use for an executor, which is for a CONNECT that succeeds.
        let charge = streams.next_charge.take().expect("each stream follows one call of the service");
        streams.running.borrow().push(Stream { future: Box::pin(future), charge });
    }
}

impl Future for Stream {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<()> {
        if self.charge.is_evicted() || self.future.as_mut().poll(cx).is_ready() {
            return Poll::Ready(());
        }
        self.charge.hold(cx);
        Poll::Pending
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.charge.let_go();
    }
}
