//! The way round a broken link between a signer and the leader: a follower passes their messages on.
//!
//! A relayed message is handled like any other, since one that came directly may be as late or as often repeated.
//! The receiver takes the follower's word for who sent it, as it would take that sequencer's word if it led.

use super::Message;
use crate::{NodeId, Role};
use borsh::{BorshDeserialize, BorshSerialize};

/// Asks a sequencer to pass a message on.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Relay {
    /// The signer that the leader answers. A signer's own messages name nobody, and go to whoever leads.
    pub signer: Option<NodeId>,
    /// What to pass on.
    pub parcel: Parcel,
}

/// A message that a sequencer passes on.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Relayed {
    /// Whom it had the message from.
    pub origin: NodeId,
    /// The message.
    pub parcel: Parcel,
}

/// A message that stays encoded on its way, so that no nesting can exhaust a decoder's stack.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Parcel(Vec<u8>);

impl Parcel {
    /// Encodes a message.
    pub fn new(message: &Message) -> Self {
        Self(borsh::to_vec(message).expect("every message can be encoded"))
    }

    /// The message, if one role may send it to the other directly. Nothing is relayed twice.
    pub fn open(&self, from: Role, to: Role) -> Option<Message> {
        let message: Message = borsh::from_slice(&self.0).ok()?;
        let is_nested = matches!(message, Message::Relay(_) | Message::Relayed(_));
        (message.is_allowed(from, to) && !is_nested).then_some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::claim::ReadIndex;

    #[test]
    fn a_parcel_opens_only_to_what_its_sender_may_say() {
        let read_index = Message::from(ReadIndex::default());
        let parcel = Parcel::new(&read_index);
        assert_eq!(parcel.open(Role::Signer, Role::Sequencer), Some(read_index));
        assert_eq!(parcel.open(Role::Store, Role::Sequencer), None);
        assert_eq!(Parcel(vec![255]).open(Role::Signer, Role::Sequencer), None);
        assert_eq!(Parcel::new(&Relay { signer: None, parcel }.into()).open(Role::Signer, Role::Sequencer), None);
    }
}
