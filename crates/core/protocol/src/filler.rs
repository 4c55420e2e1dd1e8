//! Fillers: outputs that nobody can use.
//!
//! After a loss, a claim can write an input of a spend that the books count already. It issues the same value into the same
//! keyset as fillers, so no balance moves, and the totals still count every record.

use crate::{Generation, Key, Kind, Write};
use sha2::{Digest as _, Sha256};
use tallow_cashu::Denomination;

/// How a filler's key ends. A real output's key is a secret hash, so no client can aim at this.
const ENDING: [u8; 8] = *b"\0filler\0";

impl Write {
    /// A filler for this input, in its slot, so that a loss takes both or neither. A later generation's has another key.
    pub fn filler(&self, denomination: Denomination, generation: Generation) -> Self {
        let label = borsh::to_vec(&(self.key, denomination.exponent(), generation)).expect("memory takes any write");
        let hash = Sha256::new_with_prefix("Tallow_Filler_v1").chain_update(label).finalize();
        let (mut key, end) = (self.key, Key::BYTES - ENDING.len());
        key.0[2..end].copy_from_slice(&hash[2..end]);
        key.0[end..].copy_from_slice(&ENDING);
        Self { epoch: self.epoch, key, kind: Kind::Output, denomination, witness: None }
    }

    /// Whether it is a [filler](Self::filler).
    #[inline]
    pub fn is_filler(&self) -> bool {
        self.kind == Kind::Output && self.key.0.ends_with(&ENDING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{self, claim, write};
    use crate::{EpochState, Ledger, Objection};

    #[test]
    fn a_coin_and_its_filler_need_neither_a_balance_nor_a_keyset_that_issues() {
        let (mut ledger, coin) = (Ledger::new(fixture::view(1)), write(Kind::Coin, 1, 1, 8));
        let filled = |amount| claim([coin.clone(), coin.filler(Denomination::of(amount).unwrap(), Default::default())]);
        let mut check = |state, amount| {
            ledger.view.epochs[0].state = state;
            ledger.check(&filled(amount))
        };
        assert_eq!(check(EpochState::Retired, 8), Ok(()));
        assert_eq!(check(EpochState::Retired, 4), Err(Objection::Overdraft(1)));
        assert_eq!(check(EpochState::Retired, 16), Err(Objection::CreatesValue));
        assert_eq!(check(EpochState::Expired, 8), Err(Objection::Epoch(1)));
    }
}
