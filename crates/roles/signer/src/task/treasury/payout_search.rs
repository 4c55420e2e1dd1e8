//! Finds the payouts that the stores have [filed](tallow_protocol::payout_file) under some numbers.

use crate::task::{Need, Progress, Stop, unexpected};
use tallow_protocol::Position;
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::payouts::PayoutNumbers;
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::payout_file::{self, FiledPayout};

pub(in crate::task) struct PayoutSearch {
    open: Vec<Lookup>,
    /// Every payout that it looks for was filed by this position.
    position: Position,
    /// Only after a loss can a number have several payouts, or a payout lack a copy.
    is_thorough: bool,
    found: Vec<FiledPayout>,
}

impl PayoutSearch {
    pub fn start(numbers: &[u64], feed: &PayoutNumbers) -> (Self, Need) {
        let slots = &payout_file::SLOTS[..if feed.has_loss { 2 } else { 1 }];
        let open = slots.iter().flat_map(|slot| numbers.iter().map(|number| payout_file::lookup(*slot, *number)));
        let search =
            Self { open: open.collect(), position: feed.position, is_thorough: feed.has_loss, found: Vec::new() };
        let need = search.read();
        (search, need)
    }

    fn read(&self) -> Need {
        Need::Read(self.open[..].into(), self.position)
    }

    /// Returns `None` once it has them all.
    pub fn advance(&mut self, progress: Progress) -> Result<Option<Need>, Stop> {
        let Progress::Read(reading) = progress else { unexpected(&progress) };
        if reading.absent_at >= self.position {
            for (lookup, answer) in std::mem::take(&mut self.open).into_iter().zip(reading.answers) {
                let Answer::Found(record) = answer else { continue };
                self.found.push(FiledPayout::read(&record).ok_or(Doubt::Unavailable)?);
                self.open
                    .extend(record.key.next_kin().filter(|_| self.is_thorough).map(|key| Lookup { key, ..lookup }));
            }
        }
        Ok((!self.open.is_empty()).then(|| self.read()))
    }

    /// Each payout once for each number that it has, in order, and whether the bank's present history gave it that number.
    pub fn finish(&mut self, feed: &PayoutNumbers) -> Vec<(FiledPayout, bool)> {
        let judge = |payout: FiledPayout| {
            let is_own = !feed.has_loss || payout.is_of(&feed.history);
            (payout, is_own)
        };
        let mut all: Vec<_> = self.found.drain(..).map(judge).collect();
        all.sort_by_cached_key(|(payout, is_own)| (payout.number, payout.quote.digest(), !is_own, payout.time));
        all.dedup_by(|(one, _), (other, _)| (one.number, &one.quote) == (other.number, &other.quote));
        all
    }
}
