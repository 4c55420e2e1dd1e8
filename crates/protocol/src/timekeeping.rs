//! What the log remembers about the sequencers' clocks, so that any leader can tell how much time has passed.

use crate::{NodeId, Uptime};
use borsh::{BorshDeserialize, BorshSerialize};

/// The evidence that limits log time. It is empty until the first leader has heard a quorum's clocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timekeeping {
    /// The latest anchor of each voter.
    pub anchors: Vec<Anchor>,
    /// Present from a reboot of every machine until log time has made up for it.
    pub outage: Option<Outage>,
    /// Whether the wall clocks have jumped ahead. It keeps a later reboot from passing the jump off as an outage.
    pub is_disputed: bool,
}

/// Ties one machine's uptime to the time. Until that machine reboots, its uptime tells the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// The sequencer on the machine.
    pub node: NodeId,
    /// Its uptime at `time_millis`.
    pub uptime: Uptime,
    /// Milliseconds since 1970.
    pub time_millis: u64,
}

/// A stretch of time that no machine's uptime covers. The anchors set since then count it as zero.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outage {
    /// The anchors from before. A machine that turns out not to have rebooted measures the outage after all.
    pub anchors: Vec<Anchor>,
    /// What the wall clocks said of it, once that was plausible.
    pub estimate: Option<OutageEstimate>,
}

/// The length of an outage according to the wall clocks. A later jump of the clocks adds nothing to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutageEstimate {
    /// The length.
    pub length_millis: u64,
    /// The time, by the anchors, from which log time may make up for it.
    pub trusted_from_millis: u64,
}
