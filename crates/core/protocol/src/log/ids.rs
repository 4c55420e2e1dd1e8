//! The plain numbers and hashes by which the other types name things.

use tallow_cashu::Hex;

/// An index in the log. "As of position N" means with the first N entries applied; a new bank is at zero.
pub type Position = u64;

/// Epochs count up from one, and [jump](crate::View::number_after_reseed) at each new seed, fee or length.
pub type EpochNumber = u32;

/// Seconds since 1970.
pub type Timestamp = u64;

/// Identifies a secret without revealing it.
pub type Fingerprint = Hex<16>;

/// Names one hold on mints. It is random, so that a resumption ends only the hold that it was meant for.
pub type HoldId = Hex<8>;
