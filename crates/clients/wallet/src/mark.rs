//! A mark: a payee's signature of its own swap, which says which invoice that swap collects.
//!
//! It travels in the witness of one input, and the bank keeps it for that coin's receipt. So a payer, or a copy of the
//! payee, can recognise the swap whatever outputs it has. A spend id covers no witness, so this is not circular.

use crate::{Output, Swap};
use sha2::{Digest as _, Sha256};
use tallow_cashu::lock::{Witness, is_condition};
use tallow_cashu::{Digest, Hex, Point, Receipt, SpendId};
use tallow_curve::schnorr::{self, SecretKey};

fn message(spend: &SpendId) -> [u8; 32] {
    Sha256::new_with_prefix("Tallow_Mark_v1").chain_update(spend.0.0).finalize().into()
}

/// Marks a swap, on a plain coin if it has one. A lock whose witness has no room for a mark is left as it is.
/// `inputs` is the digest of its inputs.
pub fn add(swap: &mut Swap, inputs: &Digest, key: &SecretKey) {
    let place = swap.inputs.iter().position(|input| !is_condition(&input.secret)).unwrap_or(0);
    let Some(input) = swap.inputs.get(place) else { return };
    let mut witness =
        Witness::parse(input.witness.as_deref().filter(|_| is_condition(&input.secret))).unwrap_or_default();
    let outputs = *witness.preimage.insert(Output::digest(&swap.outputs));
    witness.signatures.push(Hex(key.sign(&message(&SpendId::new(inputs, &outputs)))));
    let mut marked = swap.clone();
    marked.inputs[place].witness = Some(witness.to_json());
    if !is_condition(&input.secret) || marked.opens_at() == swap.opens_at() {
        *swap = marked;
    }
}

/// If a receipt bears the mark of a swap of the coins with the digest `inputs`: the digest of its outputs, and whether
/// `key` made the mark.
pub fn read(receipt: &Receipt, inputs: &Digest, key: &Point) -> Option<(Digest, bool)> {
    let Witness { preimage, signatures } = Witness::parse(receipt.witness.as_deref()).ok()?;
    let outputs = preimage?;
    let spend = SpendId::new(inputs, &outputs);
    let is_keys = || signatures.iter().any(|signature| schnorr::verify(&key.0, &message(&spend), &signature.0));
    (spend.spent_by(&receipt.y) == receipt.spent_by).then(|| (outputs, is_keys()))
}
