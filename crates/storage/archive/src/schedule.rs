//! How often stores write bases, and how fast they scrub.

const DAY: u64 = 24 * 60 * 60;

/// Both are in seconds of log time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// After so long a range gets a new base.
    pub base_seconds: u64,
    /// Within so long every object is read.
    pub scrub_seconds: u64,
}

impl Default for Schedule {
    fn default() -> Self {
        Self { base_seconds: 7 * DAY, scrub_seconds: Self::SINGLE_SCRUB_SECONDS_MAX }
    }
}

impl Schedule {
    /// What has no second copy is read within so many seconds, whatever `scrub_seconds` is.
    pub const SINGLE_SCRUB_SECONDS_MAX: u64 = 30 * DAY;

    /// The time from one [scrub](crate::Scrub) to the next. There are two a day, or two for each base if that is more often. A
    /// range's replicas take turns, so it is still scrubbed once if one of them cannot.
    pub fn turn(&self) -> u64 {
        self.base_seconds.min(self.scrub_seconds).clamp(2, DAY) / 2
    }

    /// The time over which scrubs spread their reading of objects that have a second copy. It leaves a turn for the wait until
    /// the next scrub, one for a scrub that is missed, and one for the scrub itself.
    pub fn cycle(&self) -> u64 {
        self.scrub_seconds.saturating_sub(3 * self.turn()).max(self.turn())
    }

    /// The same for the log, and for the bases of earlier releases.
    pub fn cycle_of_single_copies(&self) -> u64 {
        Self { scrub_seconds: self.scrub_seconds.min(Self::SINGLE_SCRUB_SECONDS_MAX), ..*self }.cycle()
    }
}
