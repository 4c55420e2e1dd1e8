//! A last look at a keyset that is no longer active, for outputs that a lost copy of the wallet had signed.
//!
//! A folder that was rolled back finds out when it uses those counters again, but after a rotation it never would. The
//! look waits until then since it shows the bank outputs: ones that were still to be used would link the wallet's swaps.

use super::{Closing, Means, Move, Question};
use serde::{Deserialize, Serialize};
use tallow_cashu::KeysetId;

#[derive(Debug, Serialize, Deserialize)]
pub struct Probe {
    pub keyset: KeysetId,
    pub is_answered: bool,
}

impl Probe {
    pub fn plan(&self, Means { purse, seed, .. }: &mut Means) -> Move {
        if self.is_answered {
            return Move::Close(Closing::Cleared { amount: 0 });
        }
        let counters = purse.keysets[&self.keyset].counters.first_of_a_copy();
        Move::Ask(Question::Restore(seed.outputs(self.keyset, counters.map(|counter| (counter, 1)))))
    }
}
