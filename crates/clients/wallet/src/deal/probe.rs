//! A last look at a keyset that is no longer active, for outputs that a lost copy of the wallet had signed.
//!
//! A folder that was rolled back finds out when it uses those counters again, but after a rotation it never would. The
//! look waits until then since it shows the bank outputs: ones that were still to be used would link the wallet's swaps.

use super::{Batch, Closing, Means, Move, Question};
use serde::{Deserialize, Serialize};
use tallow_cashu::KeysetId;

#[derive(Debug, Serialize, Deserialize)]
pub struct Probe {
    pub keyset: KeysetId,
    /// When the keyset expires that was active as it began. Probes that begin together share this, and go together.
    #[serde(default)]
    pub turn: u64,
    is_answered: bool,
    /// The bank has answered for the counters below this.
    #[serde(default)]
    next: u64,
    /// The first counter that the open question leaves out, if any.
    #[serde(default)]
    rest: Option<u64>,
    /// It starts small and never grows. Every wallet probes after the same rotation, and a slow bank would spend its
    /// time on large requests that their senders have given up.
    #[serde(default = "Batch::small")]
    pub(super) batch: Batch,
}

impl Probe {
    pub fn new(keyset: KeysetId, turn: u64) -> Self {
        Self { keyset, turn, is_answered: false, next: 0, rest: None, batch: Batch::small() }
    }

    pub fn plan(&mut self, Means { purse, seed, .. }: &mut Means) -> Move {
        let mut counters = purse.keysets[&self.keyset].counters.first_of_a_copy().filter(|it| *it >= self.next);
        let batch: Vec<_> = counters.by_ref().take(self.batch.size()).map(|counter| (counter, 1)).collect();
        if self.is_answered || batch.is_empty() || purse.keysets[&self.keyset].is_gone() {
            return Move::Close(Closing::Cleared { amount: 0 });
        }
        self.rest = counters.next();
        Move::Ask(Question::Restore(seed.outputs(self.keyset, batch.into_iter())))
    }

    pub fn hear(&mut self) {
        match self.rest {
            Some(rest) => self.next = rest,
            None => self.is_answered = true,
        }
    }
}
