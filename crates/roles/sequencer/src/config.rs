//! What a sequencer is told when it starts.

use std::time::Duration;
use tallow_archive::Archive;
use tallow_protocol::{Member, NodeId, Timestamp, View};

/// A sequencer's identity, sizes and patience. Only its identity and its archive affect safety.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub id: NodeId,
    /// The bank at position zero.
    pub genesis: View,
    /// The members in its bundle. While it knows only the genesis it dials these addresses, since those may be another region's.
    pub contacts: Vec<Member>,
    /// The archive that it starts with.
    pub archive: Option<Archive>,
    /// The `at_risk` that a new bank sets before its first payment.
    pub first_at_risk: Option<u64>,
    /// The size of a log file. The newest two are also kept in memory, and up to four more for readers that lag.
    pub segment_bytes: u64,
    /// How much log to keep, at most, that no store needs. It spares a store with an old disk a full copy.
    pub slack_bytes: u64,
    /// Past this size the log is trimmed behind two zones of stores instead of all three.
    pub budget_bytes: u64,
    /// The size of the leader's table of recent writes. It remembers about one key for every 32 bytes reliably.
    pub recent_bytes: usize,
    /// Past this much uncommitted log the leader answers claims with `Busy`.
    pub uncommitted_bytes_max: usize,
    /// How long a voter is silent before spares take its place.
    pub replace_after: Duration,
    /// How long it is silent before the leader takes its vote away even though that leaves only two voters.
    pub demote_after: Duration,
    /// How long a store is silent before the leader gives its ranges to others, if it ever does.
    pub heal_after: Option<Duration>,
    /// When the marker's file was created, by the wall clock. It tells an earlier release's marker from a copy.
    pub marker_created_at: Timestamp,
}

impl Config {
    /// The usual [budget](Self::budget_bytes).
    pub const BUDGET_BYTES: u64 = 16 << 30;
    /// The usual [wait](Self::heal_after). It outlasts a reboot, after which a store needs only to replay the log.
    pub const HEAL_AFTER: Duration = Duration::from_mins(10);

    /// The sizes for a real bank. The table then covers ten seconds at 50,000 one-coin payments a second.
    pub fn new(id: NodeId, genesis: View) -> Self {
        Self {
            id,
            genesis,
            contacts: Vec::new(),
            archive: None,
            first_at_risk: None,
            segment_bytes: 32 << 20,
            slack_bytes: 256 << 20,
            budget_bytes: Self::BUDGET_BYTES,
            recent_bytes: 32 << 20,
            uncommitted_bytes_max: 16 << 20,
            replace_after: Duration::from_secs(2),
            demote_after: Duration::from_secs(60),
            heal_after: Some(Self::HEAL_AFTER),
            marker_created_at: 0,
        }
    }
}
