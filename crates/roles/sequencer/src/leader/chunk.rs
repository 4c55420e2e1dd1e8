//! A few claims at a time out of a signer's list: enough to overlap their cache misses, and no more than fit in cache.

use borsh::BorshDeserialize;
use std::io;
use std::ops::Range;
use tallow_protocol::{Claim, Position};

/// A chunk ends with the claim that takes it past this many bytes.
const CHUNK_BYTES: usize = 4 << 10;

/// Room to decode into, which is used again and again.
#[derive(Debug, Default)]
pub(super) struct Chunk(Vec<(Position, Claim, Range<usize>)>);

impl Chunk {
    /// Takes claims from the front of a list's bytes. Each comes with the position of its read, and its encoding.
    pub fn decode<'a, 'list: 'a>(
        &'a mut self,
        rest: &mut &'list [u8],
    ) -> io::Result<impl Iterator<Item = (Position, &'a Claim, &'a [u8])> + Clone + use<'a, 'list>> {
        let (bytes, mut count) = (*rest, 0);
        while !rest.is_empty() && bytes.len() - rest.len() < CHUNK_BYTES {
            if count == self.0.len() {
                self.0.push((0, Claim::blank(), 0..0));
            }
            let (read_at, claim, range) = &mut self.0[count];
            *read_at = Position::deserialize(rest)?;
            range.start = bytes.len() - rest.len();
            claim.read_from(rest)?;
            range.end = bytes.len() - rest.len();
            count += 1;
        }
        Ok(self.0[..count].iter().map(|(read_at, claim, range)| (*read_at, claim, &bytes[range.clone()])))
    }
}
