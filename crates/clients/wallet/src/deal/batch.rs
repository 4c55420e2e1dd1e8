//! How many outputs one restore asks about.

use serde::{Deserialize, Serialize};
use tallow_cashu::limits::ARRAY_ITEMS_MAX;

/// The smallest batch, of 31, costs a bank about as much as a large swap.
const HALVINGS_MAX: u8 = 5;

/// A slow bank may never answer the largest request in time, so silence halves the size and an answer doubles it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    halvings: u8,
}

impl Batch {
    /// A batch of 62.
    pub fn small() -> Self {
        Self { halvings: HALVINGS_MAX - 1 }
    }

    pub fn size(&self) -> usize {
        ARRAY_ITEMS_MAX >> self.halvings.min(HALVINGS_MAX)
    }

    /// Makes it smaller than a request of `asked` outputs that had no answer. Says whether it could.
    pub fn shrink(&mut self, asked: usize) -> bool {
        let smaller = (0..=HALVINGS_MAX).find(|halvings| ARRAY_ITEMS_MAX >> halvings < asked);
        smaller.map(|halvings| self.halvings = halvings).is_some()
    }

    pub fn grow(&mut self) {
        self.halvings = self.halvings.saturating_sub(1);
    }
}
