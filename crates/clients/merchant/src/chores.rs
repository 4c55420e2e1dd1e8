//! What a partition has its wallet do as time passes. The wallet reads no clock.

use std::collections::HashMap;
use std::time::{Duration, Instant};
use tallow_wallet::{Error, Key, Turn};

/// How often it asks for the bank's time and keysets. By those, orders expire and coins are renewed.
const NEWS_EVERY: Duration = Duration::from_secs(1);
/// How long it takes to visit all shops, which then ask after their refunds and withdrawals.
const ROUND: Duration = Duration::from_secs(10);
/// In the first round each also asks about its open orders. They take turns, or those would fill the partition.
const BETWEEN_FIRST_VISITS: Duration = Duration::from_millis(20);
/// A shop waits a round for each of those that is open, so that none costs the bank more than another, but an hour at most.
const ROUNDS_MAX: usize = 360;

pub struct Chores {
    news_at: Instant,
    visit_at: Instant,
    between_visits: Duration,
    unvisited: Vec<String>,
    /// By shop.
    rounds_left: HashMap<String, usize>,
    /// By shop, the old withdrawal that it last asked about. The bank may reject one at any time, so each visit takes the next.
    paid_out: HashMap<String, Option<Key>>,
}

impl Chores {
    pub fn new(now: Instant) -> Self {
        Self {
            news_at: now,
            visit_at: now,
            between_visits: ROUND,
            unvisited: Vec::new(),
            rounds_left: HashMap::new(),
            paid_out: HashMap::new(),
        }
    }

    pub fn next(&self) -> Instant {
        self.news_at.min(self.visit_at)
    }

    pub fn do_due(&mut self, turn: &mut Turn, now: Instant) -> Result<(), Error> {
        if self.news_at <= now {
            self.news_at = now + NEWS_EVERY;
            turn.ask_bank_again();
        }
        if self.visit_at <= now {
            self.visit(turn)?;
            self.visit_at = now + self.between_visits;
        }
        Ok(())
    }

    fn visit(&mut self, turn: &mut Turn) -> Result<(), Error> {
        if self.unvisited.is_empty() {
            self.unvisited = turn.shop_names()?;
            let is_first = self.rounds_left.is_empty();
            self.between_visits = if is_first { BETWEEN_FIRST_VISITS } else { ROUND / self.unvisited.len() as u32 };
        }
        let name = self.unvisited.pop().expect("a partition is made with a shop");
        let mut shop = turn.shop(&name)?;
        crate::keys::tell_bank(&mut shop)?;
        let paid_out = self.paid_out.entry(name.clone()).or_default();
        // While the bank is away, these would pile up until the shop had no room for its orders.
        if paid_out.is_none_or(|last| !shop.working().any(|(key, _)| key == last)) {
            *paid_out = shop.check_paid_out(*paid_out)?;
        }
        let rounds = self.rounds_left.entry(name).or_insert_with(|| {
            // The folder may be a snapshot, which no stamp shows, and its lost self may have been paid.
            shop.check_sales();
            0
        });
        *rounds = rounds.saturating_sub(1);
        if *rounds == 0 {
            *rounds = shop.count_unsettled(ROUNDS_MAX)?;
            shop.check_all();
        }
        Ok(())
    }
}
