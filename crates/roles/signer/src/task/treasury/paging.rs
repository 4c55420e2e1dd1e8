//! Fills a page of a feed in steps that double, so that slow stores give a short page and not a 503.

use crate::task::Known;
use std::time::Duration;
use tallow_cashu::treasury::PAGE_ITEMS_MAX;

const FIRST_STEP: usize = 32;
/// No step begins after this, so a page takes about twice as long at most.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::task) struct Paging {
    began: Option<Duration>,
    numbers: usize,
}

impl Paging {
    /// How many numbers to look up next.
    pub fn step(&mut self, known: &Known) -> usize {
        self.began.get_or_insert(known.now);
        let step = self.numbers.max(FIRST_STEP).min(PAGE_ITEMS_MAX - self.numbers % PAGE_ITEMS_MAX);
        self.numbers += step;
        step
    }

    /// Whether a page that has something to show should be sent now.
    pub fn is_over(&self, known: &Known) -> bool {
        self.numbers >= PAGE_ITEMS_MAX || self.began.is_some_and(|began| known.now >= began + PATIENCE)
    }
}
