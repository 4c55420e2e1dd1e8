//! A mark: a payee's signature of its own swap, which says which invoice that swap collects.
//!
//! It travels in the witness of one input, and the bank keeps it for that coin's receipt. So a payer, or a copy of the
//! payee, can recognise the swap whatever outputs it has. A spend id covers no witness, so this is not circular.

use crate::Swap;
use sha2::{Digest as _, Sha256};
use tallow_cashu::lock::{self, Witness, is_condition};
use tallow_cashu::{Digest, Hex, Point, Receipt, Signature, SpendId, SwapRequest, side_digest};
use tallow_curve::Backend;
use tallow_curve::schnorr::{self, SecretKey};

fn message(spend: &SpendId) -> [u8; 32] {
    Sha256::new_with_prefix("Tallow_Mark_v1").chain_update(spend.0.0).finalize().into()
}

/// All that it takes to mark a token's swap. The same swap always gets the same mark, so that need not be saved.
#[derive(Clone, PartialEq, Eq)]
pub struct Marker {
    /// The digest of the swap's inputs.
    pub inputs: Digest,
    pub secret: [u8; 32],
}

impl std::fmt::Debug for Marker {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Marker(..)")
    }
}

impl Marker {
    pub fn key(&self) -> SecretKey {
        SecretKey::new(&self.secret).expect("uniform bytes are a scalar")
    }

    pub fn add_to(&self, swap: &mut Swap) {
        let mut request = swap.request();
        add_all(vec![(self, &mut request)]);
        swap.inputs = request.inputs;
    }
}

/// Marks each swap. Signing them together costs less.
pub fn add_all(swaps: Vec<(&Marker, &mut SwapRequest)>) {
    let prepare = |(marker, swap): &(&Marker, &mut SwapRequest)| {
        let outputs = side_digest(swap.outputs.iter().map(|it| (it.id, it.amount, it.b)));
        (marker.key(), message(&SpendId::new(&marker.inputs, &outputs)), outputs)
    };
    let prepared: Vec<_> = swaps.iter().map(prepare).collect();
    let digests: Vec<_> = prepared.iter().map(|(key, digest, _)| (key, *digest)).collect();
    let signatures = schnorr::sign_all(&digests, Backend::fastest());
    for (((_, swap), (.., outputs)), signature) in swaps.into_iter().zip(&prepared).zip(signatures) {
        attach(swap, *outputs, Hex(signature));
    }
}

/// Puts a mark on a plain coin, if the swap has one. A lock whose witness has a mark, or no room for one, is left as it is.
fn attach(swap: &mut SwapRequest, outputs: Digest, signature: Signature) {
    let place = swap.inputs.iter().position(|input| !is_condition(&input.secret)).unwrap_or(0);
    let Some(input) = swap.inputs.get(place) else { return };
    let is_locked = is_condition(&input.secret);
    let mut witness = Witness::parse(input.witness.as_deref().filter(|_| is_locked)).unwrap_or_default();
    if witness.preimage.replace(outputs) == Some(outputs) {
        return;
    }
    witness.signatures.push(signature);
    let verdict = |it: &SwapRequest| {
        is_locked.then(|| lock::check(&lock::Spend { inputs: &it.inputs, outputs: &it.outputs, quote: None }, 0))
    };
    let (before, unmarked) = (verdict(swap), swap.inputs[place].witness.replace(witness.to_json()));
    if verdict(swap) != before {
        swap.inputs[place].witness = unmarked;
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
