//! Swaps and outcomes that stay encoded until the thread that needs them has them.
//!
//! A signer's main thread only passes them on. Decoding a swap there would cost it a dozen allocations, and encoding an outcome a
//! cache miss for each part that a computing thread has written.

use super::operation::{Operation, Outcome, RequestId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::sync::Arc;
use tallow_cashu::SwapRequest;

/// An operation on its way to a signer.
#[derive(Clone, Debug)]
pub enum Posted {
    /// Any operation at its sender, and any but a swap at the signer.
    Decoded(Arc<Operation>),
    /// A swap as it came from the network.
    Swap(EncodedSwap),
}

/// A swap whose bytes have not been checked yet.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EncodedSwap {
    /// What the sender says of the swap. [`EncodedSwap::decode`] holds it to that.
    pub shape: Shape,
    bytes: Vec<u8>,
}

/// Enough of a swap to admit it and to weigh it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shape {
    /// How many inputs it has.
    pub inputs: u32,
    /// How many outputs.
    pub outputs: u32,
    /// Whether its first input has a witness.
    pub is_locked: bool,
}

impl Shape {
    /// The shape of this swap.
    pub fn of(swap: &SwapRequest) -> Self {
        let [inputs, outputs] =
            [swap.inputs.len(), swap.outputs.len()].map(|count| count.try_into().unwrap_or(u32::MAX));
        Self { inputs, outputs, is_locked: swap.inputs.first().is_some_and(|input| input.witness.is_some()) }
    }

    /// Its inputs and outputs together.
    pub fn items(self) -> usize {
        self.inputs as usize + self.outputs as usize
    }
}

impl EncodedSwap {
    /// `None` unless the bytes are those of a swap with its shape.
    pub fn decode(&self) -> Option<Operation> {
        borsh::from_slice(&self.bytes).ok().filter(|swap| Shape::of(swap) == self.shape).map(Operation::Swap)
    }
}

impl Posted {
    /// `None` if the sender's encoding was malformed.
    pub fn decode(&self) -> Option<Arc<Operation>> {
        match self {
            Self::Decoded(operation) => Some(operation.clone()),
            Self::Swap(swap) => swap.decode().map(Arc::new),
        }
    }

    /// Its shape, if it is a swap.
    pub fn shape(&self) -> Option<Shape> {
        match self {
            Self::Decoded(operation) if let Operation::Swap(swap) = &**operation => Some(Shape::of(swap)),
            Self::Decoded(_) => None,
            Self::Swap(swap) => Some(swap.shape),
        }
    }
}

impl<T: Into<Arc<Operation>>> From<T> for Posted {
    fn from(operation: T) -> Self {
        Self::Decoded(operation.into())
    }
}

impl PartialEq for Posted {
    fn eq(&self, other: &Self) -> bool {
        self.decode() == other.decode()
    }
}

/// The tag that Borsh gives [`Operation::Swap`]. An [`EncodedSwap`] follows it, in place of the swap itself.
const SWAP: u8 = 0;

impl BorshSerialize for Posted {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Decoded(operation) if let Operation::Swap(swap) = &**operation => {
                let length = u32::try_from(borsh::object_length(swap)?).map_err(io::Error::other)?;
                (SWAP, Shape::of(swap), length, swap).serialize(writer)
            }
            Self::Decoded(operation) => operation.serialize(writer),
            Self::Swap(swap) => (SWAP, swap).serialize(writer),
        }
    }
}

impl BorshDeserialize for Posted {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            SWAP => Self::Swap(EncodedSwap::deserialize_reader(reader)?),
            tag => <Operation as borsh::de::EnumExt>::deserialize_variant(reader, tag)?.into(),
        })
    }
}

/// The outcomes of some requests, encoded one after another.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Outcomes {
    ids: Vec<RequestId>,
    bytes: Vec<u8>,
}

impl Outcome {
    /// Appends its encoding, for [`Outcomes::push_encoded`].
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        self.serialize(bytes).expect("an outcome can be encoded");
    }
}

impl Outcomes {
    /// Adds an outcome.
    pub fn push(&mut self, id: RequestId, outcome: &Outcome) {
        self.ids.push(id);
        outcome.encode(&mut self.bytes);
    }

    /// Adds an outcome that has been [encoded](Outcome::encode).
    pub fn push_encoded(&mut self, id: RequestId, outcome: &[u8]) {
        self.ids.push(id);
        self.bytes.extend_from_slice(outcome);
    }

    /// The requests that have an outcome here.
    pub fn ids(&self) -> &[RequestId] {
        &self.ids
    }

    /// Decodes each in turn. One that is malformed ends the list, and the rest count as lost.
    pub fn iter(&self) -> impl Iterator<Item = (RequestId, Outcome)> {
        let mut rest = &self.bytes[..];
        self.ids.iter().map_while(move |id| Some((*id, Outcome::deserialize(&mut rest).ok()?)))
    }
}

impl FromIterator<(RequestId, Outcome)> for Outcomes {
    fn from_iter<I: IntoIterator<Item = (RequestId, Outcome)>>(outcomes: I) -> Self {
        let mut list = Self::default();
        outcomes.into_iter().for_each(|(id, outcome)| list.push(id, &outcome));
        list
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::operation::Doubt;
    use tallow_cashu::{Backing, BlindedMessage, Hex, KeysetId, Proof};

    fn swap(inputs: usize, outputs: usize, witness: Option<&str>) -> Operation {
        let (id, point) = (KeysetId::V2(Hex([1; 33])), Hex([2; 33]));
        let witness = witness.map(String::from);
        let input = Proof { id, amount: 1, secret: "secret".into(), backing: Backing::Coin(point), witness };
        let outputs = vec![BlindedMessage { id, amount: 1, b: point }; outputs];
        Operation::Swap(SwapRequest { inputs: vec![input; inputs], outputs, sale: None })
    }

    #[test]
    fn only_a_swap_arrives_encoded_and_every_operation_arrives_whole() {
        for operation in [swap(0, 0, None), swap(3, 2, Some("{}")), swap(1, 70, None), Operation::CatchUp] {
            let sent = Posted::from(operation.clone());
            let bytes = borsh::to_vec(&sent).unwrap();
            let received: Posted = borsh::from_slice(&bytes).unwrap();
            assert_eq!(matches!(received, Posted::Swap(_)), matches!(operation, Operation::Swap(_)));
            assert_eq!((received.shape(), borsh::to_vec(&received).unwrap()), (sent.shape(), bytes));
            assert_eq!(received.decode().as_deref(), Some(&operation));
        }
    }

    /// A signer admits a swap by its shape, so a swap that is larger than that must never be decoded.
    #[test]
    fn a_damaged_swap_is_refused_or_has_the_shape_that_it_states() {
        let (bytes, mut random) =
            (borsh::to_vec(&Posted::from(swap(2, 2, Some("{}")))).unwrap(), fastrand::Rng::with_seed(1));
        let mut refused = 0;
        for _ in 0..5000 {
            let mut damaged = bytes.clone();
            damaged[random.usize(1..bytes.len())] = random.u8(..4);
            let Ok(posted) = borsh::from_slice::<Posted>(&damaged) else { continue };
            match posted.decode() {
                Some(operation) => assert_eq!(borsh::to_vec(&Posted::from(operation)).unwrap(), damaged),
                None => refused += 1,
            }
        }
        assert!(refused > 100, "{refused}");
    }

    #[test]
    fn a_malformed_outcome_ends_its_list() {
        let (first, last) = (Outcome::Status(vec![None; 2]), Outcome::Unknown(Doubt::Busy));
        let mut outcomes = Outcomes::from_iter([(1, first.clone()), (2, last.clone())]);
        outcomes.push_encoded(3, &[0xff]);
        outcomes.push(4, &last);
        assert_eq!(Vec::from_iter(outcomes.iter()), [(1, first), (2, last)]);
    }
}
