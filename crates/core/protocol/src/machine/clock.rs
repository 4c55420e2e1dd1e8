//! What a machine's clocks show.

use crate::Timestamp;
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// The clock that a machine starts when it boots. Nobody can set it, it runs on while the machine sleeps, and it
/// outlives a process, so two readings from one boot prove how much time passed between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Uptime {
    /// A random number that names this boot of the machine.
    pub boot: u64,
    /// How long the machine has been up.
    pub millis: u64,
}

impl Uptime {
    /// The reading after `elapsed` of this boot.
    pub fn new(boot: u64, elapsed: Duration) -> Self {
        Self { boot, millis: millis(elapsed) }
    }
}

/// Both clocks of one machine, read at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Clocks {
    /// The wall clock, in milliseconds since 1970. It may be wrong, and may be set at any moment.
    pub wall_millis: u64,
    /// The clock that cannot be set.
    pub uptime: Uptime,
}

impl Clocks {
    /// The readings of a machine whose wall clock shows `wall` since 1970.
    pub fn new(wall: Duration, uptime: Uptime) -> Self {
        Self { wall_millis: millis(wall), uptime }
    }
}

/// A time for people, such as `2027-01-05T14:30:00Z`.
pub fn format_time(time: Timestamp) -> String {
    tallow_time::format(time).unwrap_or_else(|| "9999-12-31T23:59:59Z".into())
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
