//! How much to ask a peer for at a time.
//!
//! Each piece has one chunk on its way, so chunks must grow with the distance if they are to fill the link. They grow until
//! a fetch takes well over a round trip, and no further: the rest would only queue in front of payments.

use crate::Config;
use std::time::Duration;

/// What a fetch may take beyond its round trips. Between near stores this keeps chunks small, so that none holds an event
/// loop or a core for long.
const SLACK: Duration = Duration::from_millis(10);
const ROUND_TRIPS: u32 = 2;
/// The first chunk, and the smallest, is this fraction of a usual one. It must cross a narrow link within the time-out.
const FIRST_DIVISOR: usize = 32;
/// A chunk that came twice counts as having taken at most so many time-outs.
const TIMEOUTS_MAX: u32 = 8;

#[derive(Clone, Copy)]
pub(super) struct Stride {
    pub(super) bytes: usize,
    quickest: Duration,
    /// How long the last fetch took.
    latest: Duration,
}

impl Stride {
    pub(super) fn new(config: &Config) -> Self {
        Self { bytes: config.chunk_bytes / FIRST_DIVISOR, quickest: Duration::MAX, latest: Duration::ZERO }
    }

    /// How long to wait for a chunk. Asking again for one that is only late would fill a narrow link with repeats.
    pub(super) fn patience(&self, config: &Config) -> Duration {
        config.fetch_timeout + 2 * self.latest
    }

    /// Takes in that a chunk has come twice, so that the first fetch was late and not lost.
    pub(super) fn note_repeat(&mut self, config: &Config) {
        self.latest = self.patience(config).min(TIMEOUTS_MAX * config.fetch_timeout);
    }

    /// Takes in how long a fetch of so many bytes took.
    pub(super) fn note(&mut self, bytes: usize, took: Duration, config: &Config) {
        (self.quickest, self.latest) = (self.quickest.min(took), took);
        let factor = (ROUND_TRIPS * self.quickest + SLACK).div_duration_f64(took).clamp(0.5, 2.0);
        // Small chunks cost a busy peer nearly as much as large ones, so only the time-out makes them smaller than half.
        let in_time = (bytes as f64 * (config.fetch_timeout / 2).div_duration_f64(took)) as usize;
        let least = in_time.clamp(Self::new(config).bytes, config.chunk_bytes / 2);
        self.bytes = ((bytes as f64 * factor) as usize).min(config.fetch_bytes_max).max(least);
    }
}
