//! The share that a server gives to work for which no order waits: walks along counters, and queries about old quotes.
//!
//! Such work falls due in bulk, as for every shop when a keyset retires. Each piece is a request of its own, and a walk's also
//! takes milliseconds to make. Sales would queue behind them all. So a piece begins only once it has one of a few places, which
//! it keeps until it is answered. Shops get the free places in turn.

use super::question::{Pause, Step};
use super::{Request, Shop, Subject};
use std::collections::BTreeSet;

/// A sale's request waits behind so many at most.
const PLACES: usize = 4;

/// Whether a shop may begin background work, during one round of its planning.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Permit {
    /// As much as it likes. Only a server has sales to protect.
    All,
    One,
    None,
    /// None, and it has some to begin.
    Wanted,
}

#[derive(Default)]
pub struct Background {
    /// By shop, the subjects whose requests have places.
    placed: BTreeSet<(u32, Subject)>,
    waiting: BTreeSet<u32>,
    /// The shop that was served last.
    last: u32,
}

impl Background {
    /// The next waiting shop, if a place is free.
    pub fn admit(&mut self) -> Option<u32> {
        let next = self.waiting.range(self.last + 1..).next().or(self.waiting.first());
        self.last = *next.filter(|_| self.placed.len() < PLACES)?;
        self.waiting.take(&self.last)
    }

    /// Gives places to the requests that an admitted shop has made. One that waits for a thaw could keep its place for ever.
    pub fn place(&mut self, requests: &[Request]) {
        self.placed.extend(requests.iter().filter(|it| !it.is_blocked).map(|it| (it.ticket.shop, it.ticket.subject)));
    }

    pub fn free(&mut self, shop: u32, subject: Subject) {
        self.placed.remove(&(shop, subject));
    }

    /// Notes what a shop's planning has left: the requests that it has given up, and whether it waits for a place.
    pub fn follow(&mut self, shop: &Shop) {
        let number = shop.memory.number;
        self.placed.retain(|(holder, subject)| *holder != number || shop.has_asked(*subject));
        self.waiting.extend((shop.memory.permit == Permit::Wanted).then_some(number));
    }
}

impl Shop<'_> {
    /// Comes before each piece of background work.
    pub(super) fn await_place(&mut self) -> Step<()> {
        match self.memory.permit {
            Permit::All => Ok(()),
            Permit::One => {
                self.memory.permit = Permit::None;
                Ok(())
            }
            Permit::None | Permit::Wanted => {
                self.memory.permit = Permit::Wanted;
                Err(Pause::Wait)
            }
        }
    }

    /// The same for a step of a walk. A shop's orders wait for its scan, and after a recovery for the walk of the active keyset.
    /// Those are then no background work.
    pub(super) fn await_place_for_walk(&mut self) -> Step<()> {
        let holds_up_orders = self.scan_gap().is_some() || self.keysets().active().is_ok_and(|it| it.awaits_walk());
        if holds_up_orders && !self.memory.jobs.is_empty() { Ok(()) } else { self.await_place() }
    }
}
