//! Charges every byte that a client makes a thread hold to that client, and makes the largest holder pay.
//!
//! Each connection has a [`Charge`], and so has each request from its head to the last byte of its response. No charge
//! is ever refused, so a small client does not find the memory used up by a large one. Once the sum passes the limit,
//! the thread takes back from the network that holds most, and within that from whoever has held most for longest.

use crate::rounds::Standing;
use slab::Slab;
use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::task::{Context, Waker};
use std::time::Instant;
use tallow_gateway::{Caller, Holding, take_from_largest};
use tokio::sync::Notify;

/// Choosing whom to evict sorts all charges, so each time frees this part of the limit.
const FREED_PART: usize = 16;
/// What a client holds counts this many times less if it has been making payments.
const PAYER_DISCOUNT: u64 = 16;

/// The memory of one thread's clients.
pub(crate) struct Memory {
    charges: RefCell<Slab<Weak<Charge>>>,
    bytes: Cell<usize>,
    bytes_max: usize,
    pub(crate) is_short: Notify,
}

/// The bytes of one connection or request, until this is dropped.
pub(crate) struct Charge {
    memory: Rc<Memory>,
    key: usize,
    /// A request's charge has that of its connection.
    connection: Option<Rc<Charge>>,
    pub(crate) standing: Rc<Standing>,
    pub(crate) caller: Cell<Caller>,
    bytes: Cell<usize>,
    /// Since when the client has kept us waiting. It is `None` while we keep the client waiting.
    pub(crate) since: Cell<Option<Instant>>,
    is_evicted: Cell<bool>,
    /// Wakes the future that holds the bytes, if that can be dropped by itself.
    holder: RefCell<Option<Waker>>,
}

impl Memory {
    pub(crate) fn new(bytes_max: usize) -> Rc<Self> {
        Rc::new(Self { charges: RefCell::default(), bytes: Cell::new(0), bytes_max, is_short: Notify::new() })
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub(crate) fn charge_connection(self: &Rc<Self>, caller: Caller, now: Instant) -> Rc<Charge> {
        self.charge(None, Standing::new(caller.network), caller, now)
    }

    fn charge(
        self: &Rc<Self>,
        connection: Option<Rc<Charge>>,
        standing: Rc<Standing>,
        caller: Caller,
        now: Instant,
    ) -> Rc<Charge> {
        Rc::new_cyclic(|charge| Charge {
            memory: self.clone(),
            key: self.charges.borrow_mut().insert(charge.clone()),
            connection,
            standing,
            caller: Cell::new(caller),
            bytes: Cell::new(0),
            since: Cell::new(Some(now)),
            is_evicted: Cell::new(false),
            holder: RefCell::default(),
        })
    }

    /// Evicts the largest holders if memory is short, and returns how many charges that ended.
    pub(crate) fn reclaim(&self, now: Instant) -> usize {
        let Some(excess) = self.bytes.get().checked_sub(self.bytes_max) else { return 0 };
        let charges = self.charges.borrow();
        let holdings = charges.iter().filter_map(|(_, charge)| charge.upgrade());
        let holdings = holdings.filter(|charge| charge.bytes.get() > 0).map(|charge| {
            let amount = charge.bytes.get() as u64;
            // A connection may be a proxy's, and carry other clients' requests.
            let is_last = charge.connection.is_none();
            Holding { caller: charge.caller.get(), amount, weight: amount * charge.weight(now), is_last, item: charge }
        });
        let evicted = take_from_largest(holdings, (excess + self.bytes_max / FREED_PART) as u64);
        evicted.iter().for_each(|charge| charge.evict());
        evicted.len()
    }
}

impl Charge {
    /// Begins the charge of one of this connection's requests.
    pub(crate) fn request(self: &Rc<Self>, caller: Caller, now: Instant) -> Rc<Self> {
        self.memory.charge(Some(self.clone()), self.standing.clone(), caller, now)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.get()
    }

    /// How many of this connection's requests are not over. The charge of each holds on to this one.
    pub(crate) fn requests(self: &Rc<Self>) -> usize {
        Rc::strong_count(self) - 1
    }

    pub(crate) fn resize(&self, bytes: usize) {
        let (memory, before) = (&self.memory, self.bytes.replace(bytes));
        memory.bytes.set(memory.bytes.get() - before + bytes);
        if bytes > before && memory.bytes.get() > memory.bytes_max {
            memory.is_short.notify_one();
        }
    }

    /// How much each unit that it holds counts against it. Honest clients hold things only briefly.
    pub(crate) fn weight(&self, now: Instant) -> u64 {
        let millis = self.since.get().map_or(0, |since| now.saturating_duration_since(since).as_millis() as u64);
        (1 + millis) * if self.standing.has_credit() { 1 } else { PAYER_DISCOUNT }
    }

    /// Ends what holds the bytes: an HTTP/2 stream by itself if that is possible, and otherwise the connection.
    pub(crate) fn evict(&self) {
        self.resize(0);
        self.is_evicted.set(true);
        match (self.holder.take(), &self.connection) {
            (Some(holder), _) => holder.wake(),
            (None, Some(connection)) => connection.evict(),
            (None, None) => {}
        }
    }

    pub(crate) fn is_evicted(&self) -> bool {
        self.is_evicted.get()
    }

    /// Has an eviction wake the calling future, which must then drop what it holds. Its waker must never change.
    pub(crate) fn hold(&self, cx: &Context) {
        self.holder.borrow_mut().get_or_insert_with(|| cx.waker().clone());
    }

    /// The future that called [`Charge::hold`] has ended.
    pub(crate) fn let_go(&self) {
        self.holder.take();
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.resize(0);
        self.memory.charges.borrow_mut().remove(self.key);
    }
}
