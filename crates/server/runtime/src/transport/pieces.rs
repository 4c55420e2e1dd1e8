//! A link's bytes travel in numbered pieces, so that they can take several connections and still arrive in order.
//!
//! A piece is its number and its length, each 32 bits and little-endian, and then its bytes. A piece may come twice.
//! A header alone is a [`Request`], which has no place in the order.

use std::collections::{BTreeMap, VecDeque};

pub(super) const HEADER_BYTES: usize = 2 * size_of::<u32>();
/// The longest piece.
pub(super) const BYTES_MAX: usize = 64 << 10;
/// The most that may have overtaken a piece, and what each piece counts for in that beyond its bytes.
const EARLY_BYTES_MAX: usize = 32 << 20;
const EARLY_BYTES_EXTRA: usize = 128;
/// How much a sender keeps to send again, counted likewise. It is most of a second at the most that strands carry.
const KEPT_BYTES_MAX: usize = 8 << 20;
/// The most requests that are made at once, or that wait to be met.
const REQUESTS_MAX: usize = 256;
/// Stands for the length in a [`Request::Piece`].
const ASKS_FOR_PIECE: usize = u32::MAX as usize;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Request {
    /// The dialler should make more connections.
    Strands,
    /// This piece is overdue, and should be sent again.
    Piece(u32),
}

impl Request {
    pub fn header(self) -> [u8; HEADER_BYTES] {
        match self {
            Self::Strands => header(0, 0),
            Self::Piece(number) => header(number, ASKS_FOR_PIECE),
        }
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum PieceError {
    #[error("a piece of {0} bytes is over the limit of {BYTES_MAX}")]
    TooLong(usize),
    #[error("too much has overtaken one piece")]
    Overtaken,
}

pub(super) fn header(number: u32, length: usize) -> [u8; HEADER_BYTES] {
    (u64::from(number) | (length as u64) << 32).to_le_bytes()
}

/// The latest pieces that were sent, with their headers.
#[derive(Default)]
pub(super) struct Kept {
    pieces: VecDeque<Vec<u8>>,
    bytes: usize,
}

impl Kept {
    pub fn push(&mut self, piece: Vec<u8>) {
        self.bytes += piece.len() + EARLY_BYTES_EXTRA;
        self.pieces.push_front(piece);
        while let Some(oldest) = self.pieces.pop_back_if(|_| self.bytes > KEPT_BYTES_MAX) {
            self.bytes -= oldest.len() + EARLY_BYTES_EXTRA;
        }
    }

    /// The piece that so many others have followed.
    pub fn get(&self, followers: u32) -> Option<&Vec<u8>> {
        self.pieces.get(followers as usize)
    }
}

/// The piece that one connection is in the middle of.
#[derive(Default)]
pub(super) struct Partial {
    header: Vec<u8>,
    /// How many of its bytes have come, and the last of those if they came before its turn.
    received: usize,
    early: Vec<u8>,
}

/// Puts the pieces of all of a link's connections in order.
#[derive(Default)]
pub(super) struct Order {
    /// The number of the piece whose turn it is, and how many of its bytes have been passed on.
    pub next: u32,
    passed: usize,
    early: BTreeMap<u32, Vec<u8>>,
    early_bytes: usize,
    /// The furthest piece that was early at the last call of [`Order::overdue`].
    furthest: Option<u32>,
    /// What the other end has asked for.
    pub requests: Vec<Request>,
}

impl Order {
    /// Whether a piece has been overtaken, and is still missing.
    pub fn has_gap(&self) -> bool {
        !self.early.is_empty()
    }

    /// The missing pieces that had been overtaken by the last call already.
    pub fn overdue(&mut self) -> impl Iterator<Item = u32> {
        let furthest = self.early.keys().copied().max_by_key(|&number| self.lead(number));
        let count = std::mem::replace(&mut self.furthest, furthest).map_or(0, |number| self.lead(number));
        let numbers = (0..count).map(|lead| self.next.wrapping_add_signed(lead));
        numbers.filter(|number| !self.early.contains_key(number)).take(REQUESTS_MAX)
    }

    /// How far a piece is ahead of its turn.
    fn lead(&self, number: u32) -> i32 {
        number.wrapping_sub(self.next).cast_signed()
    }

    /// Takes in the next bytes of one connection, and adds to `ordered` all whose turn has come.
    pub fn take(&mut self, piece: &mut Partial, mut bytes: &[u8], ordered: &mut Vec<u8>) -> Result<(), PieceError> {
        while !bytes.is_empty() {
            piece.header.extend_from_slice(split(&mut bytes, HEADER_BYTES - piece.header.len()));
            let Ok(header) = piece.header[..].try_into().map(u64::from_le_bytes) else { break };
            let (number, length) = (header as u32, (header >> 32) as usize);
            if let 0 | ASKS_FOR_PIECE = length {
                let request = if length == 0 { Request::Strands } else { Request::Piece(number) };
                self.requests.extend((self.requests.len() < REQUESTS_MAX).then_some(request));
                piece.header.clear();
                continue;
            }
            if length > BYTES_MAX {
                return Err(PieceError::TooLong(length));
            }
            let fresh = split(&mut bytes, length - piece.received);
            if number == self.next {
                self.pass(&std::mem::take(&mut piece.early), piece.received, ordered);
                self.pass(fresh, piece.received + fresh.len(), ordered);
            } else {
                piece.early.extend_from_slice(fresh);
            }
            piece.received += fresh.len();
            if piece.received < length {
                break;
            }
            piece.header.clear();
            piece.received = 0;
            let whole = std::mem::take(&mut piece.early);
            if number == self.next {
                self.end_turn(ordered);
            } else if self.lead(number) > 0 && !self.early.contains_key(&number) {
                self.early.insert(number, whole);
                self.early_bytes += length + EARLY_BYTES_EXTRA;
                if self.early_bytes > EARLY_BYTES_MAX {
                    return Err(PieceError::Overtaken);
                }
            }
        }
        Ok(())
    }

    /// Passes on bytes that reach to `end` in the next piece, but for those that another copy has brought.
    fn pass(&mut self, bytes: &[u8], end: usize, ordered: &mut Vec<u8>) {
        let count = end.saturating_sub(self.passed);
        ordered.extend_from_slice(&bytes[bytes.len().saturating_sub(count)..]);
        self.passed += count;
    }

    /// Ends the turn of a piece, and those of the next ones that are here already.
    fn end_turn(&mut self, ordered: &mut Vec<u8>) {
        (self.next, self.passed) = (self.next.wrapping_add(1), 0);
        while let Some(bytes) = self.early.remove(&self.next) {
            ordered.extend_from_slice(&bytes);
            self.early_bytes -= bytes.len() + EARLY_BYTES_EXTRA;
            self.next = self.next.wrapping_add(1);
        }
    }
}

/// Takes up to `most` from the front.
fn split<'a>(bytes: &mut &'a [u8], most: usize) -> &'a [u8] {
    bytes.split_off(..most.min(bytes.len())).expect("it has that many")
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn bytes_come_once_and_in_order_however_they_are_repeated_and_read(
            pieces in vec((0..4_usize, 0..8_usize, vec(any::<u8>(), 0..20)), 0..30),
            reads in vec((0..4_usize, 1..30_usize), 0..99),
        ) {
            let (mut number, mut streams) = (u32::MAX - 3, [(); 4].map(|()| (Partial::default(), Vec::new())));
            let (mut order, mut ordered) = (Order { next: number, ..Order::default() }, Vec::new());
            for (stream, again, bytes) in &pieces {
                for stream in [*stream, *again].into_iter().filter(|stream| *stream < 4) {
                    streams[stream].1.extend(header(number, bytes.len()).iter().chain(bytes));
                }
                number = number.wrapping_add((!bytes.is_empty()).into());
            }
            for (stream, most) in reads.into_iter().chain((0..4).map(|stream| (stream, usize::MAX))) {
                let (partial, unread) = &mut streams[stream];
                let bytes: Vec<u8> = unread.drain(..most.min(unread.len())).collect();
                order.take(partial, &bytes, &mut ordered).unwrap();
            }
            prop_assert_eq!(order.requests.contains(&Request::Strands), pieces.iter().any(|(.., bytes)| bytes.is_empty()));
            prop_assert_eq!(ordered, Vec::from_iter(pieces.into_iter().flat_map(|(.., bytes)| bytes)));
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
    fn a_piece_is_overdue_once_it_has_been_missing_at_two_calls() {
        let mut order = Order::default();
        let overdue = [&[0, 2, 4][..], &[6], &[1], &[3, 5]].map(|arrivals| {
            let bytes = Vec::from_iter(arrivals.iter().flat_map(|&number| header(number, 1).into_iter().chain([7])));
            order.take(&mut Partial::default(), &bytes, &mut Vec::new()).unwrap();
            Vec::from_iter(order.overdue())
        });
        assert_eq!(overdue, [vec![], vec![1, 3], vec![3, 5], vec![]]);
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
