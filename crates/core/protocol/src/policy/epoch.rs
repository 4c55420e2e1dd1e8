//! The life of a keyset.

use crate::{EpochNumber, Fingerprint, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};

/// How long each stage of an epoch lasts, in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    /// How long it is the active one. At least one.
    pub active: u64,
    /// How long after that its coins can be spent. At least one.
    pub spendable: u64,
    /// How long after that retries are answered.
    pub retry_window: u64,
}

const DAY: u64 = 24 * 60 * 60;

impl Schedule {
    /// The shortest retry window that keeps the promise of retries until 30 days after expiry.
    pub const RETRY_WINDOW_PROMISED: u64 = 30 * DAY;

    /// The longest that a stage may last. It keeps sums of times far from overflow.
    pub const SECONDS_MAX: u64 = 100 * 366 * DAY;

    /// Whether every stage has a length that a bank can work with.
    pub fn is_sound(&self) -> bool {
        [self.active, self.spendable, self.retry_window].iter().all(|seconds| (1..=Self::SECONDS_MAX).contains(seconds))
    }

    /// How long an epoch keeps issuing once the next is active, so that wallets do not all fail at one instant.
    pub fn overlap(&self) -> u64 {
        self.active.div_ceil(10).min(self.spendable)
    }
}

/// Stock wallets never refresh their coins, so the default is generous.
impl Default for Schedule {
    fn default() -> Self {
        Self { active: 90 * DAY, spendable: 730 * DAY, retry_window: Self::RETRY_WINDOW_PROMISED }
    }
}

/// The stages of an epoch, in the only order in which they happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum EpochState {
    /// It signs new outputs. This begins one epoch before it is active, so that wallets can learn of it early.
    Issuing,
    /// Its coins can be spent.
    Retired,
    /// It answers only retries, status and restore.
    Expired,
    /// Its records are gone, but for a tombstone for each serial.
    Archived,
}

/// One keyset. Its keys and its id follow from the seed and these fields, so the log need not hold them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Epoch {
    /// Its number.
    pub number: EpochNumber,
    /// The seed from which its keys are derived.
    pub seed: Fingerprint,
    /// The fee for each of its coins that is spent, in thousandths of the unit.
    pub fee_ppk: u64,
    /// When it was due to be opened, which is when the epoch before it starts.
    pub opens_at: Timestamp,
    /// When it becomes the active one.
    pub starts_at: Timestamp,
    /// When the next becomes active.
    pub ends_at: Timestamp,
    /// Its `final_expiry`.
    pub expires_at: Timestamp,
    /// Its stage.
    pub state: EpochState,
    /// Whether an operator has stopped new spends and outputs in it.
    pub frozen: bool,
    /// Whether its keys are stolen, so that its coins can only be recouped.
    pub revoked: bool,
}

impl Epoch {
    /// The schedule under which it was opened, but for the retry window, which is the bank's.
    pub fn schedule(&self, retry_window: u64) -> Schedule {
        Schedule { active: self.ends_at - self.starts_at, spendable: self.expires_at - self.ends_at, retry_window }
    }

    /// Whether the last two of these are frozen.
    pub fn end_frozen(epochs: &[Self]) -> bool {
        matches!(epochs, [.., active, next] if active.frozen && next.frozen)
    }

    /// The stage that is due at `time`.
    pub(crate) fn state_due(&self, retry_window: u64, time: Timestamp) -> EpochState {
        let schedule = self.schedule(retry_window);
        if time >= self.expires_at + schedule.retry_window {
            EpochState::Archived
        } else if time >= self.expires_at {
            EpochState::Expired
        } else if time >= self.ends_at + schedule.overlap() {
            EpochState::Retired
        } else {
            EpochState::Issuing
        }
    }
}
