//! Which of a keyset's NUT-13 counters a wallet uses next.
//!
//! A restore walks the counters and stops at a long gap of unsigned ones. So outputs that may never be signed get
//! counters only within reach of one that is known to be signed.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

/// How many unsigned counters in a row end a scan. Version 0.2.0 could leave 2,000.
pub const GAP: u64 = 3000;
/// The same for a seed that version 0.1.0 may have used, which left a few counters unsigned for every unpaid invoice.
pub const GAP_LEGACY: u64 = 100_000;
/// Where a wallet carries on if payees may know some of its lower counters. Version 0.1.0 never came near it.
pub const HIGH_START: u64 = 1 << 30;

/// The longest gap that NUT-13's recipe always crosses. It stops after three empty batches of 100.
pub const GAP_CROSSED: u64 = 299;
/// How far past the last signed counter an invoice's outputs may lie.
const INVOICE_REACH: u64 = 200;
/// The same for a take-back, which the payee may win. It leaves room for any one token after the invoices, and for sales
/// and the wallet's own swaps after that.
const CONTESTED_REACH: u64 = INVOICE_REACH + 64;

/// How many of the latest counters that scans have found are searched, since anybody can hand in a token.
pub const SEARCHED_MAX: u64 = 20_000;

/// What outputs are for, which says how likely they are to stay unsigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// An invoice, which may never be paid.
    Invoice,
    /// Taking back coins that somebody else holds too.
    Contested,
    /// Receiving a token. It may go as far as any restore does, so that take-backs which wait for a lock leave it room.
    Sale,
    /// The same for an invoice, while it is not known which counters a lost copy has used.
    SaleBesideScan,
    /// A swap of the wallet's own coins. It always gets counters, so it must wait while they are
    /// [used up](Counters::are_used_up).
    Own,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// The first counter that is unused.
    #[serde(rename = "counter")]
    next: u64,
    /// One more than the highest counter that is known to be signed.
    #[serde(default)]
    signed_end: u64,
    /// The same among the counters below [`HIGH_START`].
    #[serde(default)]
    low_end: u64,
    /// A lost wallet with this seed may have written invoices on the counters below this one.
    #[serde(default)]
    invoices_from: u64,
    /// The counters that were used or skipped, and are not known to be signed.
    #[serde(default, with = "runs")]
    unsigned: BTreeSet<u64>,
    /// The counters of refused swaps. They are used again once every later one is free too.
    #[serde(default)]
    free: BTreeSet<u64>,
    /// Covers the counters that only a scan showed to be signed.
    #[serde(default)]
    found: Range<u64>,
}

impl Counters {
    pub fn next(&self) -> u64 {
        self.next
    }

    /// Whether its newest counters are unsigned, so that a restore would use them again.
    pub fn ends_unsigned(&self) -> bool {
        self.next > self.signed_end
    }

    /// Whether the wallet has left the low counters of this keyset for good.
    pub fn is_high(&self) -> bool {
        self.next >= HIGH_START
    }

    /// Whether a swap at the next counter would be hidden from other wallets, if those in flight were all refused.
    pub fn are_used_up(&self) -> bool {
        self.next - self.signed_end > GAP_CROSSED
    }

    /// The unsigned counters that no invoice can have.
    pub fn beyond_invoices(&self) -> Range<u64> {
        self.signed_end + INVOICE_REACH..self.next
    }

    /// Uses up `count` counters, unless that could leave too long a gap.
    pub fn take(&mut self, count: usize, purpose: Purpose) -> Option<Range<u64>> {
        if purpose == Purpose::SaleBesideScan {
            self.avoid_lost_invoices();
        }
        if purpose != Purpose::Own {
            self.advance_to(self.invoices_from);
        }
        let reach = match purpose {
            Purpose::Invoice => INVOICE_REACH,
            Purpose::Contested => CONTESTED_REACH,
            Purpose::Sale | Purpose::SaleBesideScan => GAP_CROSSED,
            Purpose::Own => u64::MAX,
        };
        let taken = self.next..self.next + count as u64;
        (taken.end - self.signed_end <= reach).then(|| {
            self.advance_to(taken.end);
            taken
        })
    }

    fn advance_to(&mut self, next: u64) {
        self.unsigned.extend(self.next..next);
        self.next = self.next.max(next);
    }

    /// Uses up the counters below `end`, for an invoice that a lost copy wrote.
    pub fn keep_clear_of(&mut self, end: u64) {
        if self.is_high() == (end > HIGH_START) {
            self.advance_to(end);
        }
    }

    /// Notes that the bank has signed `counter` or a later one, which brings more within reach.
    pub fn note_collision(&mut self, counter: u64) {
        self.signed_end = self.signed_end.max(counter + 1);
    }

    /// For a keyset that the bank will never answer about again.
    pub fn forget_unsigned(&mut self) {
        self.unsigned.clear();
    }

    /// The counters among which another copy of the wallet would have had its first output signed, in order.
    pub fn first_of_a_copy(&self) -> impl Iterator<Item = u64> {
        self.unsigned.range(..self.next).copied().chain(self.next..=self.next + GAP_CROSSED)
    }

    /// Whether one of [`Counters::first_of_a_copy`] is still not known to be signed.
    pub fn is_unsigned(&self, counter: u64) -> bool {
        counter >= self.next || self.unsigned.contains(&counter)
    }

    /// Frees a counter that no payee has seen and that will never be signed.
    pub fn give_back(&mut self, counter: u64) {
        if (self.signed_end..self.next).contains(&counter) {
            self.free.insert(counter);
        }
        while self.next > self.signed_end && self.free.remove(&(self.next - 1)) {
            self.next -= 1;
        }
    }

    pub fn found_by_scans(&self) -> Range<u64> {
        self.found.clone()
    }

    /// The high and the low counters that the invoices of a lost wallet can have had. During a scan they may lie far ahead.
    pub fn of_lost_invoices(&self, is_scanning: bool) -> [Range<u64>; 2] {
        let ahead = if is_scanning { SEARCHED_MAX } else { INVOICE_REACH };
        match self.signed_end >= HIGH_START {
            true => [HIGH_START..self.signed_end + ahead, 0..self.low_end + ahead],
            false => [0..0, 0..self.signed_end + ahead],
        }
    }

    /// Notes a signed counter that a scan has found.
    pub fn note_found(&mut self, counter: u64) {
        if self.is_unsigned(counter) {
            let is_first = self.found.is_empty() || self.found.end <= HIGH_START && counter >= HIGH_START;
            let Range { start, end } = if is_first { counter..counter } else { self.found.clone() };
            self.found = start.min(counter)..end.max(counter + 1);
        }
        // The gap may hold a lost copy's invoices, which can still be paid.
        self.advance_to(counter.min(self.next + GAP_CROSSED));
        self.note_signed(counter);
    }

    pub fn note_signed(&mut self, counter: u64) {
        self.unsigned.remove(&counter);
        if counter < HIGH_START - 1 {
            self.low_end = self.low_end.max(counter + 1);
        }
        self.signed_end = self.signed_end.max(counter + 1);
        self.next = self.next.max(self.signed_end);
        self.free = self.free.split_off(&self.signed_end);
    }

    /// Keeps new invoices, and swaps of coins that others know, off every counter that a lost wallet's invoices can have
    /// used. A payer could show a spend that had a lost invoice's outputs as evidence that it had paid that too.
    pub fn avoid_lost_invoices(&mut self) {
        self.invoices_from = self.signed_end + INVOICE_REACH;
    }

    pub fn move_high(&mut self) {
        // A lost copy's invoices can still be paid, so their counters must not pass for signed.
        if !self.is_high() {
            self.advance_to(self.signed_end + INVOICE_REACH);
        }
        // A scan starts at the first high counter, so that is within reach as if its predecessor were signed.
        self.note_signed(HIGH_START - 1);
    }
}

/// Saves a set of counters as its runs, so that unpaid invoices in a row take the room of one.
mod runs {
    use super::*;

    /// Versions up to 3 list each counter alone.
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Run {
        One(u64),
        Between(u64, u64),
    }

    pub fn serialize<S: serde::Serializer>(counters: &BTreeSet<u64>, serializer: S) -> Result<S::Ok, S::Error> {
        let counters: Vec<_> = counters.iter().collect();
        serializer.collect_seq(counters.chunk_by(|a, b| **a + 1 == **b).map(|run| (run[0], run[run.len() - 1])))
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<BTreeSet<u64>, D::Error> {
        let counters = |run| match run {
            Run::One(counter) => counter..=counter,
            Run::Between(first, last) => first..=last,
        };
        Ok(Vec::deserialize(deserializer)?.into_iter().flat_map(counters).collect())
    }
}
