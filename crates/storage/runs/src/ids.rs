//! A run's name.

use borsh::{BorshDeserialize, BorshSerialize};

/// Names a run. No manifest ever gives one id to two runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunId(pub u64);

impl RunId {
    /// Releases up to 0.3.0 counted from zero in every store, so a lower number may be that of another store's run too.
    pub(crate) const UNIQUE_MIN: Self = Self(1 << 32);

    /// Where a start of the engine goes on counting. Every block's checksum covers its run's number, so with this jump no
    /// file of another store, or of another life of this one, can pass for one of ours.
    pub fn after_jump(self, random: u32) -> Self {
        Self(self.max(Self::UNIQUE_MIN).0 + u64::from(random))
    }

    pub fn file_name(self) -> String {
        format!("{:010}.run", self.0)
    }

    pub fn of_file(name: &str) -> Option<Self> {
        name.strip_suffix(".run")?.parse().ok().map(Self).filter(|id| id.file_name() == name)
    }
}
