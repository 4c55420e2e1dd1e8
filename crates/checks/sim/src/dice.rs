//! Ways to draw from a seed.

use fastrand::Rng;
use std::time::Duration;

/// Draws that [`Rng`] lacks. They use integers only, so a seed means the same on every machine.
pub trait Dice {
    /// True this often.
    fn percent(&mut self, percent: u8) -> bool;
    /// One of the items, of which there must be some.
    fn pick<T: Clone>(&mut self, items: &[T]) -> T;
    /// One of the items, as often as its weight says. Some weight must be above zero.
    fn weighted<T: Clone>(&mut self, items: &[(T, u32)]) -> T;
    /// A time between the bounds, with each doubling equally likely. Races hide at every scale.
    fn span(&mut self, min: Duration, max: Duration) -> Duration;
    /// 32 uniform bytes.
    fn bytes(&mut self) -> [u8; 32];

    /// A [`Dice::span`] with bounds in milliseconds.
    fn millis(&mut self, min: u64, max: u64) -> Duration {
        self.span(Duration::from_millis(min), Duration::from_millis(max))
    }
}

impl Dice for Rng {
    fn percent(&mut self, percent: u8) -> bool {
        self.u8(..100) < percent
    }

    fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.usize(..items.len())].clone()
    }

    fn weighted<T: Clone>(&mut self, items: &[(T, u32)]) -> T {
        let mut left = self.u32(..items.iter().map(|(_, weight)| weight).sum::<u32>());
        let found = items.iter().find(|(_, weight)| left.checked_sub(*weight).map(|rest| left = rest).is_none());
        found.expect("the draw is below the sum").0.clone()
    }

    fn span(&mut self, min: Duration, max: Duration) -> Duration {
        let min = (min.as_micros() as u64).max(20);
        let max = (max.as_micros() as u64).max(min + 1);
        let low = min << self.u32(..=((max - 1) / min).ilog2());
        Duration::from_micros(self.u64(low..max.min(2 * low)))
    }

    fn bytes(&mut self) -> [u8; 32] {
        let mut bytes = [0; 32];
        self.fill(&mut bytes);
        bytes
    }
}
