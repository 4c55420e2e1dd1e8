//! The identity of a spend, and the other values that payer, payee and bank each work out for themselves.

use crate::{Digest, Hex, KeysetId, Point, SaleNames};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// Names one exchange of inputs for outputs.
///
/// It leaves out order, spelling, signatures and witnesses, so a reordered or re-signed retry is the same spend.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct SpendId(pub Digest);

impl SpendId {
    /// Joins the [`side_digest`] of the inputs and that of the outputs.
    pub fn new(inputs: &Digest, outputs: &Digest) -> Self {
        let hash = Sha256::new_with_prefix("Tallow_Spend_v1").chain_update(inputs.0).chain_update(outputs.0);
        Self(Hex(hash.finalize().into()))
    }

    /// What status reports for the input `y`. Without the spend id, two coins of one spend cannot be linked.
    pub fn spent_by(&self, y: &Point) -> Digest {
        Hex(Sha256::new_with_prefix("Tallow_SpentBy_v1").chain_update(y.0).chain_update(self.0.0).finalize().into())
    }
}

/// Hashes one side of a spend, in any order: (keyset, amount, Y) for inputs, or (keyset, amount, B_) for outputs.
pub fn side_digest(items: impl IntoIterator<Item = (KeysetId, u64, Point)>) -> Digest {
    let mut items: smallvec::SmallVec<[_; 8]> =
        items.into_iter().map(|(id, amount, point)| coin_bytes(&id, amount, &point)).collect();
    items.sort_unstable();
    Hex(Sha256::new_with_prefix("Tallow_Side_v1").chain_update(items.as_flattened()).finalize().into())
}

/// The hash that the treasury signs to make a note. The keyset id ties it to one bank and one epoch.
pub fn note_digest(id: &KeysetId, amount: u64, y: &Point) -> Digest {
    Hex(Sha256::new_with_prefix("Tallow_Note_v1").chain_update(coin_bytes(id, amount, y)).finalize().into())
}

/// The hash that the treasury signs to make notes that are good in this one spend, under these names. Whoever sees them
/// can neither take the money nor have it made twice.
pub fn bound_note_digest(spend: &SpendId, names: Option<&SaleNames>) -> Digest {
    let terms = borsh::to_vec(&(spend, names)).expect("encoding to memory does not fail");
    Hex(Sha256::new_with_prefix("Tallow_BoundNote_v1").chain_update(terms).finalize().into())
}

/// The fee for a swap, from the `input_fee_ppk` of each input's keyset (NUT-02).
pub fn fee(inputs_ppk: impl IntoIterator<Item = u64>) -> u128 {
    inputs_ppk.into_iter().map(u128::from).sum::<u128>().div_ceil(1000)
}

/// The keyset id padded with zeros to 33 bytes, the big-endian amount, and the point.
pub(crate) fn coin_bytes(id: &KeysetId, amount: u64, point: &Point) -> [u8; 74] {
    let mut bytes = [0; 74];
    bytes[..id.as_bytes().len()].copy_from_slice(id.as_bytes());
    bytes[33..41].copy_from_slice(&amount.to_be_bytes());
    bytes[41..].copy_from_slice(&point.0);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn item(keyset: u8, amount: u64, point: u8) -> (KeysetId, u64, Point) {
        (KeysetId::V2(Hex([keyset; 33])), amount, Hex([point; 33]))
    }

    #[test]
    fn a_side_ignores_order_and_nothing_else() {
        let side = side_digest([item(1, 2, 3), item(1, 4, 5)]);
        assert_eq!(side, side_digest([item(1, 4, 5), item(1, 2, 3)]));
        assert_ne!(side, side_digest([item(1, 4, 3), item(1, 2, 5)]));
        assert_ne!(side, side_digest([item(2, 2, 3), item(1, 4, 5)]));
        assert_ne!(side, side_digest([item(1, 2, 3)]));
    }

    #[test]
    fn fees_round_up_once_for_the_whole_swap() {
        assert_eq!([fee([0; 5]), fee([100; 3]), fee([100; 10]), fee([100; 11])], [0, 1, 1, 2]);
    }
}
