//! The bytes of a log file: a row of frames, each written and synced before the next is begun.
//!
//! That order is what tells a torn write from corruption. Only the last frame can be torn, so a bad frame with
//! any frame after it was once whole. Frames start on block boundaries, so a torn write cannot reach into the
//! frame before it, and the kernel never has to read a page in order to change part of it.

use super::former::Former;
use super::{v1, v2, v4, v5, v6};
use crate::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tallow_protocol::message::peer::{LogEntry, LogId};
use tallow_protocol::{Generation, Incarnations, Lineage, Mark, NodeId, Position};

const MAGIC: [u8; 8] = *b"TALLOWLG";
/// Version 8 only adds variants to some enums, so a frame of version 7 reads as it is.
const VERSION: u32 = 8;
const HEADER_BYTES: usize = 64;
pub(super) const BLOCK_BYTES: usize = 4096;

/// One log file.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Segment {
    /// Its number, which is also in its name.
    pub sequence: u64,
    /// Random, so that nothing left in a recycled file, not even a client's witness, can pass for a frame.
    pub salt: u64,
    /// The position of its checkpoint. It holds the entries from there to the next segment's checkpoint.
    pub after: Position,
    /// The size of the file.
    pub bytes: u64,
}

impl Segment {
    pub(super) fn name(sequence: u64) -> String {
        format!("log-{sequence:020}")
    }

    pub(super) fn sequence_in(name: &str) -> Option<u64> {
        name.strip_prefix("log-")?.parse().ok().filter(|&sequence| Self::name(sequence) == name)
    }
}

/// The end of a frame. Each start of the process begins a segment with a new salt, so none is reached twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct FrameEnd {
    pub salt: u64,
    pub offset: u64,
}

/// What a voter must remember besides its entries.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Promises {
    pub term: u64,
    /// Whom it voted for in that term, or zero.
    pub vote: u64,
    /// Present from when it finds that its disk lost entries until it has caught up: how far they may have reached.
    pub lost: Option<LogId>,
    /// It takes nothing more from any lower one.
    pub incarnations: Incarnations,
    /// Committed entries that its log lacks, and that no leader was about to supply.
    pub missing: Vec<Mark>,
    /// Of those among them that belong to later generations.
    pub successors: Vec<Lineage>,
    /// Of the generation that it has entered.
    pub lineage: Lineage,
    /// It takes no part in any generation before this one.
    pub fence: Generation,
    /// The stores and signers that it has not heard from since it joined without a marker.
    pub unheard: Vec<NodeId>,
}

/// Makes a segment stand alone: a restart reads only the newest, and trimming is deleting the oldest.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoint {
    pub node: NodeId,
    /// The end of the segment before.
    pub predecessor: FrameEnd,
    /// The encoded [`State`](crate::state::State).
    pub state: Bytes,
    /// The first entry of each term that the log still holds.
    pub terms: Vec<LogId>,
    /// The segments so far, ending with this one.
    pub segments: Vec<Segment>,
    pub former: Vec<Former>,
}

/// One synced write.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Frame {
    /// Only the first frame of a segment has one.
    pub checkpoint: Option<Checkpoint>,
    pub promises: Promises,
    pub committed: Position,
    /// The entries replace everything after this position.
    pub after: Position,
    pub entries: Vec<LogEntry>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct Header {
    magic: [u8; 8],
    version: u32,
    sequence: u64,
    salt: u64,
    offset: u64,
    /// How far the log reached with this frame. It is here so that it outlives a damaged body.
    reach: LogId,
    body_bytes: u32,
    body_checksum: u32,
}

impl Frame {
    /// Replaces the contents of `buffer` with the blocks to write at `at`.
    pub fn encode(&self, sequence: u64, at: FrameEnd, reach: LogId, buffer: &mut Vec<u8>) {
        buffer.clear();
        buffer.resize(HEADER_BYTES, 0);
        self.serialize(buffer).expect("a frame can be encoded");
        let (head, body) = buffer.split_at_mut(HEADER_BYTES);
        let header = Header {
            magic: MAGIC,
            version: VERSION,
            sequence,
            salt: at.salt,
            offset: at.offset,
            reach,
            body_bytes: body.len().try_into().expect("the unwritten entries are bounded"),
            body_checksum: crc32fast::hash(body),
        };
        head.copy_from_slice(&seal(&header));
        buffer.resize(buffer.len().next_multiple_of(BLOCK_BYTES), 0);
    }
}

/// Encodes a value and appends its checksum.
pub(super) fn seal(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = crate::encode(value);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Undoes [`seal`], if the checksum holds.
pub(super) fn unseal<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (value, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(value) == u32::from_le_bytes(*checksum)).then(|| borsh::from_slice(value).ok())?
}

/// All that can be read of a file.
#[derive(Debug, Default)]
pub(super) struct Scan {
    /// The whole frames, each with its end.
    pub frames: Vec<(Frame, FrameEnd)>,
    /// How many of them come before the first bad one.
    pub intact: usize,
    /// Whether a bad frame has another after it, and so is not merely torn.
    pub corrupt: bool,
    /// The furthest reach in any whole header.
    pub reach: Option<LogId>,
    /// Where the last frame with a whole header ends.
    end: usize,
}

impl Scan {
    /// Whether a sector that cannot be read lies in a frame that is not intact. Such a frame is not merely torn.
    pub fn is_spoilt_by(&self, unreadable: &[usize]) -> bool {
        let intact_end = self.frames[..self.intact].last().map_or(0, |(_, end)| end.offset as usize);
        unreadable.iter().any(|offset| (intact_end..self.end).contains(offset))
    }

    /// Whether one lies where the header of a further frame would be.
    pub fn may_go_on_in(&self, unreadable: &[usize]) -> bool {
        unreadable.contains(&self.end)
    }
}

/// Reads a file. If its salt is not given, it is taken from the first header.
pub(super) fn scan(bytes: &[u8], sequence: u64, mut salt: Option<u64>) -> Result<Scan, Error> {
    let mut scan = Scan::default();
    let (mut offset, mut intact_bytes) = (0, 0);
    while let Some(head) = bytes.get(offset..offset + HEADER_BYTES) {
        let header = unseal::<Header>(head).filter(|header| header.magic == MAGIC);
        if let Some(header) = header.as_ref().filter(|_| offset == 0) {
            if !(v1::VERSION..=VERSION).contains(&header.version) {
                return Err(Error::Version(header.version));
            }
            salt.get_or_insert(header.salt);
        }
        let belongs = |header: &Header| {
            (header.sequence, header.offset) == (sequence, offset as u64) && salt.is_none_or(|s| s == header.salt)
        };
        let Some(header) = header.filter(belongs) else {
            offset += BLOCK_BYTES;
            continue;
        };
        scan.reach = scan.reach.max(Some(header.reach));
        scan.corrupt |= offset > intact_bytes;
        let body = offset + HEADER_BYTES..offset + HEADER_BYTES + header.body_bytes as usize;
        offset = body.end.next_multiple_of(BLOCK_BYTES);
        scan.end = offset;
        let body = bytes.get(body).filter(|body| crc32fast::hash(body) == header.body_checksum);
        let decode = |body| match header.version {
            v1::VERSION => v1::decode(body),
            v2::VERSION => v2::decode(body).and_then(v4::convert),
            ..=v4::VERSION => v5::decode(body).and_then(v4::convert),
            v5::VERSION => v5::decode(body).and_then(v5::convert),
            v6::VERSION => v6::decode(body).and_then(v6::convert),
            _ => borsh::from_slice(body).ok(),
        };
        if let Some(frame) = body.and_then(decode) {
            scan.frames.push((frame, FrameEnd { salt: header.salt, offset: offset as u64 }));
            if !scan.corrupt {
                (scan.intact, intact_bytes) = (scan.frames.len(), offset);
            }
        }
    }
    Ok(scan)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use tallow_protocol::message::peer::Payload;

    fn frame(after: Position, bytes: usize) -> Frame {
        let entries = vec![LogEntry::after([1; 16], 1, Payload::Entry(vec![7; bytes].into()))];
        Frame { checkpoint: None, promises: Promises::default(), committed: 0, after, entries }
    }

    /// A file with a frame of each size, and the range of bytes in each frame that is not padding.
    fn file(sequence: u64, salt: u64, sizes: &[usize]) -> (Vec<u8>, Vec<std::ops::Range<usize>>) {
        let (mut file, mut used, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        for (&size, after) in sizes.iter().zip(0..) {
            let (frame, at) = (frame(after, size), FrameEnd { salt, offset: file.len() as u64 });
            frame.encode(sequence, at, LogId { term: 1, position: after + 1 }, &mut buffer);
            used.push(file.len()..file.len() + HEADER_BYTES + crate::encode(&frame).len());
            file.extend(&buffer);
        }
        (file, used)
    }

    #[test]
    fn what_a_recycled_file_held_is_not_read() {
        let (mut bytes, _) = file(1, 5, &[10; 4]);
        bytes[..BLOCK_BYTES].copy_from_slice(&file(1, 6, &[10]).0);
        let scan = scan(&bytes, 1, None).unwrap();
        assert_eq!((scan.frames.len(), scan.corrupt), (1, false));
    }

    #[test]
    fn another_version_is_refused() {
        let (mut bytes, _) = file(1, 5, &[10]);
        assert!(unseal::<Header>(&bytes[..HEADER_BYTES]).unwrap().version > 7, "release 0.7.0 would open this log");
        let header = Header { version: VERSION + 1, ..unseal(&bytes[..HEADER_BYTES]).unwrap() };
        bytes[..HEADER_BYTES].copy_from_slice(&seal(&header));
        assert!(matches!(scan(&bytes, 1, None), Err(Error::Version(version)) if version == VERSION + 1));
    }

    proptest! {
        #[test]
        fn a_flipped_bit_loses_one_frame_and_is_corruption_unless_it_is_the_last(
            sizes in prop::collection::vec(0..9000usize, 1..6),
            (which, byte, bit) in (any::<prop::sample::Index>(), any::<prop::sample::Index>(), 0..8u8),
        ) {
            let (mut bytes, used) = file(3, 5, &sizes);
            let which = which.index(sizes.len());
            bytes[used[which].start + byte.index(used[which].len())] ^= 1 << bit;
            let scan = scan(&bytes, 3, Some(5)).unwrap();
            let others = (0..sizes.len()).filter(|&index| index != which).map(|index| frame(index as u64, sizes[index]));
            prop_assert!(scan.frames.into_iter().map(|(frame, _)| frame).eq(others));
            prop_assert_eq!((scan.intact, scan.corrupt), (which, which + 1 < sizes.len()));
        }

        #[test]
        fn a_file_cut_anywhere_is_torn(sizes in prop::collection::vec(0..9000usize, 1..6), cut: prop::sample::Index) {
            let (bytes, used) = file(3, 5, &sizes);
            let cut = cut.index(bytes.len());
            let scan = scan(&bytes[..cut], 3, None).unwrap();
            prop_assert_eq!((scan.intact, scan.corrupt), (used.iter().filter(|used| used.end <= cut).count(), false));
        }

        #[test]
        fn noise_holds_no_frame(bytes in prop::collection::vec(any::<u8>(), 0..10_000)) {
            prop_assert!(scan(&bytes, 3, None).unwrap().frames.is_empty());
        }
    }
}
