//! A link's bytes travel in numbered pieces, so that they can take several connections and still arrive in order.
//!
//! A piece is its number and its length, each 32 bits and little-endian, and then its bytes. An empty piece has no place
//! in the order, and its number says which [`Signal`] it is.

use std::collections::BTreeMap;

pub(super) const HEADER_BYTES: usize = 2 * size_of::<u32>();
/// The longest piece.
pub(super) const BYTES_MAX: usize = 64 << 10;
/// The most that may have overtaken a piece, and what each piece counts for in that beyond its bytes.
const EARLY_BYTES_MAX: usize = 32 << 20;
const EARLY_BYTES_EXTRA: usize = 128;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum PieceError {
    #[error("a piece of {0} bytes is over the limit of {BYTES_MAX}")]
    TooLong(usize),
    #[error("too much has overtaken one piece")]
    Overtaken,
}

/// What an empty piece says.
#[derive(Clone, Copy, Debug)]
pub(super) enum Signal {
    /// Asks the dialler for more connections.
    More = 0,
    /// Asks for an echo, to time the [distance](super::distance).
    Probe = 1 << 30,
    Echo = (1 << 30) + 1,
}

pub(super) fn header(number: u32, length: usize) -> [u8; HEADER_BYTES] {
    (u64::from(number) | (length as u64) << 32).to_le_bytes()
}

/// The piece that one connection is in the middle of.
#[derive(Default)]
pub(super) struct Partial {
    header: Vec<u8>,
    /// How many of its bytes have come, and those of them that came before its turn.
    received: usize,
    early: Vec<u8>,
}

/// Puts the pieces of all of a link's connections in order.
#[derive(Default)]
pub(super) struct Order {
    /// The number of the piece whose turn it is.
    pub next: u32,
    early: BTreeMap<u32, Vec<u8>>,
    early_bytes: usize,
    /// Whether each [`Signal`] has come.
    pub is_asked: bool,
    pub is_probed: bool,
    pub is_echoed: bool,
}

impl Order {
    /// Whether a piece has been overtaken, and is still missing.
    pub fn has_gap(&self) -> bool {
        !self.early.is_empty()
    }

    /// Takes in the next bytes of one connection, and adds to `ordered` all whose turn has come.
    pub fn take(&mut self, piece: &mut Partial, mut bytes: &[u8], ordered: &mut Vec<u8>) -> Result<(), PieceError> {
        let split = |bytes: &mut &[u8], most: usize, to: &mut Vec<u8>| {
            let (first, rest) = bytes.split_at(most.min(bytes.len()));
            to.extend_from_slice(first);
            *bytes = rest;
            first.len()
        };
        while !bytes.is_empty() {
            split(&mut bytes, HEADER_BYTES - piece.header.len(), &mut piece.header);
            let Ok(header) = piece.header[..].try_into().map(u64::from_le_bytes) else { break };
            let (number, length) = (header as u32, (header >> 32) as usize);
            if length > BYTES_MAX {
                return Err(PieceError::TooLong(length));
            }
            let is_next = length > 0 && number == self.next;
            if is_next {
                ordered.append(&mut piece.early);
            }
            piece.received +=
                split(&mut bytes, length - piece.received, if is_next { ordered } else { &mut piece.early });
            if piece.received < length {
                break;
            }
            piece.header.clear();
            piece.received = 0;
            if length == 0 {
                *match number {
                    _ if number == Signal::Probe as u32 => &mut self.is_probed,
                    _ if number == Signal::Echo as u32 => &mut self.is_echoed,
                    _ => &mut self.is_asked,
                } = true;
            } else if is_next {
                self.pass(ordered);
            } else {
                self.early_bytes += length + EARLY_BYTES_EXTRA;
                self.early.insert(number, std::mem::take(&mut piece.early));
                if self.early_bytes > EARLY_BYTES_MAX {
                    return Err(PieceError::Overtaken);
                }
            }
        }
        Ok(())
    }

    /// Ends the turn of a piece, and those of the next ones that are here already.
    fn pass(&mut self, ordered: &mut Vec<u8>) {
        self.next = self.next.wrapping_add(1);
        while let Some(bytes) = self.early.remove(&self.next) {
            ordered.extend_from_slice(&bytes);
            self.early_bytes -= bytes.len() + EARLY_BYTES_EXTRA;
            self.next = self.next.wrapping_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn bytes_keep_their_order_however_the_connections_are_read(
            pieces in vec((0..4_usize, vec(any::<u8>(), 0..20)), 0..30),
            reads in vec((0..4_usize, 1..30_usize), 0..99),
        ) {
            let (mut number, mut streams) = (u32::MAX - 3, [(); 4].map(|()| (Partial::default(), Vec::new())));
            let (mut order, mut ordered) = (Order { next: number, ..Order::default() }, Vec::new());
            for (stream, bytes) in &pieces {
                streams[*stream].1.extend(header(number, bytes.len()).iter().chain(bytes));
                number = number.wrapping_add((!bytes.is_empty()).into());
            }
            for (stream, most) in reads.into_iter().chain((0..4).map(|stream| (stream, usize::MAX))) {
                let (partial, unread) = &mut streams[stream];
                let bytes: Vec<u8> = unread.drain(..most.min(unread.len())).collect();
                order.take(partial, &bytes, &mut ordered).unwrap();
            }
            prop_assert_eq!(order.is_asked, pieces.iter().any(|(_, bytes)| bytes.is_empty()));
            prop_assert_eq!(ordered, Vec::from_iter(pieces.into_iter().flat_map(|(_, bytes)| bytes)));
            prop_assert_eq!((order.has_gap(), order.early_bytes), (false, 0));
        }

        #[test]
        fn any_bytes_are_refused_or_yield_no_more_than_came(bytes in vec(0..3_u8, 0..200)) {
            let mut ordered = Vec::new();
            _ = Order::default().take(&mut Partial::default(), &bytes, &mut ordered);
            prop_assert!(ordered.len() <= bytes.len());
        }
    }

    #[test]
    fn a_peer_cannot_fill_the_memory_with_pieces_out_of_turn() {
        let (mut order, mut partial, mut ordered) = (Order::default(), Partial::default(), Vec::new());
        let mut take = |number| order.take(&mut partial, &[&header(number, 1)[..], &[7]].concat(), &mut ordered);
        assert_eq!((1..1 << 20).find_map(|number| take(number).err()), Some(PieceError::Overtaken));
        let long = Order::default().take(&mut Partial::default(), &header(0, BYTES_MAX + 1), &mut Vec::new());
        assert_eq!(long, Err(PieceError::TooLong(BYTES_MAX + 1)));
    }
}
