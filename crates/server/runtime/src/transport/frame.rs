//! A frame is a 32-bit little-endian length and then one message in Borsh. An empty one says only "I hear you".

use borsh::BorshSerialize;
use tallow_protocol::{Message, Role, message};

const HEADER_BYTES: usize = size_of::<u32>();
pub(super) const ACKNOWLEDGEMENT: [u8; HEADER_BYTES] = [0; HEADER_BYTES];

#[derive(Debug, thiserror::Error)]
pub(super) enum FrameError {
    #[error("a message of {0} bytes is over the limit of {1}")]
    TooLong(usize, usize),
    #[error("a message is malformed: {0}")]
    Malformed(#[from] std::io::Error),
}

/// Appends a frame and returns the length of its message, or leaves `bytes` as it was.
pub(super) fn encode(message: &Message, from: Role, bytes: &mut Vec<u8>) -> Result<usize, FrameError> {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    let written = message.serialize(bytes).map_err(FrameError::from);
    let length = written.and_then(|()| checked(bytes.len() - start - HEADER_BYTES, from));
    let length = length.inspect_err(|_| bytes.truncate(start))?;
    bytes[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(length)
}

/// Hands over the message of each whole frame at the start of `bytes`, and returns how many bytes they took.
pub(super) fn decode(bytes: &[u8], from: Role, mut deliver: impl FnMut(Message)) -> Result<usize, FrameError> {
    let mut rest = bytes;
    while let Some((header, after)) = rest.split_first_chunk() {
        let length = checked(u32::from_le_bytes(*header) as usize, from)?;
        let Some((body, after)) = after.split_at_checked(length) else { break };
        if !body.is_empty() {
            deliver(borsh::from_slice(body)?);
        }
        rest = after;
    }
    Ok(bytes.len() - rest.len())
}

fn checked(length: usize, from: Role) -> Result<usize, FrameError> {
    let limit = message::bytes_max(from);
    if length > limit { Err(FrameError::TooLong(length, limit)) } else { Ok(length) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tallow_protocol::message::operation::Requests;

    fn message(cancel: Vec<u64>) -> Message {
        Requests { cancel, ..Requests::default() }.into()
    }

    proptest! {
        #[test]
        fn messages_survive_any_split(lists in vec(vec(any::<u64>(), 0..9), 0..9), step in 1..99_usize) {
            let sent: Vec<_> = lists.into_iter().map(message).collect();
            let mut stream = Vec::new();
            for message in &sent {
                encode(message, Role::Gateway, &mut stream).unwrap();
                stream.extend(ACKNOWLEDGEMENT);
            }
            let (mut buffer, mut received) = (Vec::new(), Vec::new());
            for chunk in stream.chunks(step) {
                buffer.extend(chunk);
                let used = decode(&buffer, Role::Gateway, |message| received.push(message)).unwrap();
                buffer.drain(..used);
            }
            prop_assert_eq!((received, buffer.len()), (sent, 0));
        }

        #[test]
        fn any_body_is_refused_or_is_the_one_encoding_of_its_message(tag in 0..80_u8, body in vec(0..3_u8, 0..40)) {
            let frame = [&(body.len() as u32 + 1).to_le_bytes()[..], &[tag], &body].concat();
            let mut again = Vec::new();
            if decode(&frame, Role::Signer, |message| _ = encode(&message, Role::Signer, &mut again).unwrap()).is_ok() {
                prop_assert_eq!(again, frame);
            }
        }
    }

    #[test]
    fn a_gateways_message_over_the_limit_is_neither_sent_nor_waited_for() {
        let mut bytes = vec![7];
        let long = message(vec![0; message::BYTES_MAX / 8]);
        assert!(matches!(encode(&long, Role::Gateway, &mut bytes), Err(FrameError::TooLong(..))));
        assert_eq!(bytes, [7]);
        assert!(matches!(decode(&[0xff; 4], Role::Gateway, drop), Err(FrameError::TooLong(..))));
    }
}
