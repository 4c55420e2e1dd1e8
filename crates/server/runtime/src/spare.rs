//! One buffer that a thread uses again and again.
//!
//! A connection frees its buffers whenever it is idle. The allocator would give the next one memory that has left the caches.

use std::cell::Cell;

/// Keeps a buffer of at most `BYTES` between its uses.
#[derive(Default)]
pub struct Spare<const BYTES: usize>(Cell<Vec<u8>>);

impl<const BYTES: usize> Spare<BYTES> {
    /// An empty buffer, which has no room if the spare one is in use.
    pub fn take(&self) -> Vec<u8> {
        self.0.take()
    }

    /// Keeps a buffer that is no longer needed, or frees it.
    pub fn give(&self, mut buffer: Vec<u8>) {
        if (1..=BYTES).contains(&buffer.capacity()) {
            buffer.clear();
            self.0.set(buffer);
        }
    }
}
