//! How much to ask a peer for at a time.
//!
//! Each piece has one chunk on its way, so chunks must grow with the distance if they are to fill the link. They grow until
//! a fetch takes well over a round trip, and no further: the rest would only queue in front of payments.

use crate::Config;
use std::time::Duration;

/// What a fetch may take beyond its round trips. It covers reading the chunk.
const SLACK: Duration = Duration::from_millis(100);
const ROUND_TRIPS: u32 = 2;

#[derive(Clone, Copy)]
pub(super) struct Stride {
    pub(super) bytes: usize,
    quickest: Duration,
    /// How long the last fetch took.
    pub(super) latest: Duration,
}

impl Stride {
    pub(super) fn new(config: &Config) -> Self {
        Self { bytes: config.chunk_bytes / 2, quickest: Duration::MAX, latest: Duration::ZERO }
    }

    /// Takes in how long a fetch of so many bytes took.
    pub(super) fn note(&mut self, bytes: usize, took: Duration, config: &Config) {
        (self.quickest, self.latest) = (self.quickest.min(took), took);
        let factor = (ROUND_TRIPS * self.quickest + SLACK).div_duration_f64(took).clamp(0.5, 2.0);
        let least = Self::new(config).bytes;
        self.bytes = ((bytes as f64 * factor) as usize).min(config.fetch_bytes_max).max(least);
    }
}
