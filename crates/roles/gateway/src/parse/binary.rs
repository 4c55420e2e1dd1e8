//! The request of `POST /v1/swaps/binary`, under the same limits as JSON.

use super::{Parsed, at_most, count_at_most, cut_past, malformed};
use tallow_cashu::limits::{SECRET_BYTES_MAX, WITNESS_BYTES_MAX};
use tallow_cashu::{Code, Refusal, SwapRequest, binary};
use tallow_protocol::message::operation::Operation;

/// Splits the body into those of its swaps, each of which may yet be malformed.
pub(crate) fn batch(body: &[u8]) -> Result<Vec<&[u8]>, Refusal> {
    count_at_most(binary::count(body).unwrap_or(0), Code::TooManyInputs, "swaps")?;
    binary::split_swaps(body).ok_or_else(|| malformed("the lengths in the body do not add up to its own"))
}

/// Reads one of those.
pub(crate) fn swap(body: &[u8]) -> Result<Parsed, Refusal> {
    let mut swap: SwapRequest =
        borsh::from_slice(body).map_err(|error| malformed(format!("the swap cannot be read: {error}")))?;
    count_at_most(swap.sale.as_ref().map_or(0, |names| names.more.len()), Code::Malformed, "more_sales")?;
    count_at_most(swap.inputs.len(), Code::TooManyInputs, "inputs")?;
    for input in &mut swap.inputs {
        at_most(&input.secret, SECRET_BYTES_MAX, "secret")?;
        input.witness = input.witness.take().map(|witness| cut_past(witness.into(), WITNESS_BYTES_MAX));
    }
    count_at_most(swap.outputs.len(), Code::TooManyOutputs, "outputs")?;
    Ok(Operation::Swap(swap).into())
}
