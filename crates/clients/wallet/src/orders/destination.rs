//! A withdrawal's destination, where a restored wallet can read it.
//!
//! Only the destination leads to a payout's quote, and so to its refund. A [note](super::note) has no room for it. So the melt
//! spells it out in its inputs' witnesses, which the bank keeps as it does a [mark](crate::mark). Only the wallet and the bank know
//! those coins, and the bank has the destination anyway.

use super::question::{Look, witness_of};
use tallow_cashu::Proof;
use tallow_cashu::lock::Witness;

/// What a witness in the form of a mark holds: a preimage and one signature.
const BYTES_EACH: usize = 96;

/// Puts the destination in the first inputs, padded with zeros. One input holds 96 bytes of it.
pub fn write(destination: &str, inputs: &mut [Proof]) {
    for (part, input) in destination.as_bytes().chunks(BYTES_EACH).zip(inputs) {
        let mut bytes = [0; BYTES_EACH];
        bytes[..part.len()].copy_from_slice(part);
        let (preimage, signature) = borsh::from_slice(&bytes).expect("it has 96 bytes");
        input.witness = Some(Witness { preimage: Some(preimage), signatures: vec![signature] }.to_json());
    }
}

/// The destination in the witnesses of a token's spent coins. No signature covers those, so only the bank can confirm it.
pub fn read(look: &Look) -> Option<String> {
    let parts = look.spent.iter().map_while(|(_, spent)| {
        let Witness { preimage, signatures } = Witness::parse(witness_of(spent)).ok()?;
        Some([&preimage?.0[..], &signatures.first()?.0].concat())
    });
    let text = String::from_utf8(parts.flatten().take_while(|byte| *byte != 0).collect()).ok()?;
    tallow_cashu::treasury::MeltQuote::is_destination(&text).then_some(text)
}
