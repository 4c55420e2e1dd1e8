//! What a store is told when it starts.

use std::collections::BTreeSet;
use std::time::Duration;
use tallow_archive::{Archive, Schedule};
use tallow_protocol::{Member, NodeId, Position, View};

/// With its heads and witnesses' indexes, a chunk must fit in a message.
const FETCH_BYTES_MAX: usize = tallow_protocol::message::BYTES_MAX / 4 * 3;

/// A store's identity and tunables.
#[derive(Clone, Debug)]
pub struct Config {
    /// Which store it is.
    pub id: NodeId,
    /// The bank at position zero.
    pub genesis: View,
    /// Members that joined later. A store needs them if none of the sequencers on its disk is left.
    pub contacts: Vec<Member>,
    /// The nodes that its driver refuses from the start, which its checkpoint may be too old to know.
    pub revoked: BTreeSet<NodeId>,
    /// The storage engine's tunables, and its memory budget.
    pub engine: tallow_runs::Config,
    /// How long progress may go unsaved. It bounds the replay after a crash, and the log that must be kept for it.
    pub checkpoint_interval: Duration,
    /// The longest pause between two steps of re-reading the files to check their checksums.
    pub scrub_interval: Duration,
    /// A large store pauses less, so that full steps would read all its files in this time. It leaves room for short ones.
    pub scrub_round: Duration,
    /// For how long a recovery waits for reads that have begun to fail, before it does without their records.
    pub damage_patience: Duration,
    /// Replicas compare digests whenever log time passes a multiple of this many seconds. All must use the same.
    pub compare_seconds: u64,
    /// An audit has it recount up to so many records and tombstones, which takes under a minute. Past that, summaries will do.
    pub recount_rows_max: u64,
    /// How many threads it has for computing. At least one.
    pub threads: usize,
    /// About how many look-ups go to one of those at a time. It also scales how many one turn takes on.
    pub piece_lookups: usize,
    /// How many jobs may be reading the disk for look-ups. Each has about sixteen reads under way, and more would
    /// only queue in the device, where payments cannot pass them.
    pub cold_jobs: usize,
    /// About how much is copied in one message. A recount takes several such chunks in one job.
    pub chunk_bytes: usize,
    /// The size to which chunks may grow on a long or wide link. A copy has up to about thirty in memory.
    pub fetch_bytes_max: usize,
    /// A store copies its slots in about this many pieces. A restart loses only the unfinished ones.
    pub copy_pieces: u32,
    /// But a piece writes a file for each epoch table, so it should bring at least about this much for each.
    pub piece_epoch_table_bytes: u64,
    /// How many entries after another replica's last known checkpoint it can vouch for. Each takes four bytes.
    pub trail_entries: Position,
    /// How long to wait for a chunk before asking again.
    pub fetch_timeout: Duration,
    /// The archive that it starts with, and how often that gets bases and scrubs.
    pub archive: Option<(Archive, Schedule)>,
    /// How long a replica leaves a base to the one before it in rank, while that shows no progress.
    pub base_patience: Duration,
}

impl Config {
    /// The defaults for a real machine.
    pub fn new(id: NodeId, genesis: View) -> Self {
        Self {
            id,
            genesis,
            contacts: Vec::new(),
            revoked: BTreeSet::new(),
            engine: tallow_runs::Config::default(),
            checkpoint_interval: Duration::from_secs(10),
            scrub_interval: Duration::from_secs(1),
            scrub_round: Duration::from_hours(16),
            damage_patience: Duration::from_secs(10),
            compare_seconds: 24 * 60 * 60,
            recount_rows_max: 250_000_000,
            threads: 1,
            piece_lookups: 256,
            cold_jobs: 16,
            chunk_bytes: 1 << 20,
            fetch_bytes_max: FETCH_BYTES_MAX,
            copy_pieces: 64,
            piece_epoch_table_bytes: 1 << 20,
            trail_entries: 1 << 17,
            fetch_timeout: Duration::from_secs(2),
            archive: None,
            base_patience: Duration::from_secs(10),
        }
    }

    /// Sets the budget for the whole process, and gives the engine what the rest of the store does not need.
    ///
    /// The rest is the program, queued reads, the log's window, chunks being copied, and what the allocator has yet
    /// to give back of all those.
    pub fn set_memory(&mut self, bytes: u64) {
        let rest = (bytes / 8 + (16 << 20)).min(96 << 20);
        self.engine.memory_bytes = bytes.saturating_sub(rest);
        self.fetch_bytes_max = FETCH_BYTES_MAX.min((bytes / 256) as usize);
    }

    /// The pause between two steps of the scrub, for a store of this size.
    pub(crate) fn scrub_pause(&self, disk_bytes: u64) -> Duration {
        let steps = disk_bytes.div_ceil(self.engine.scrub_bytes).max(1);
        self.scrub_interval.min(self.scrub_round.div_f64(steps as f64))
    }

    /// Sizes and times so small that a few hundred records and a few seconds reach every path.
    pub fn tiny(id: NodeId, genesis: View) -> Self {
        Self {
            engine: tallow_runs::Config::tiny(),
            checkpoint_interval: Duration::from_millis(500),
            scrub_interval: Duration::from_millis(200),
            damage_patience: Duration::from_millis(500),
            compare_seconds: 5,
            cold_jobs: 4,
            chunk_bytes: 1024,
            fetch_bytes_max: 1024,
            copy_pieces: 3,
            piece_epoch_table_bytes: 0,
            trail_entries: 512,
            fetch_timeout: Duration::from_millis(300),
            base_patience: Duration::from_secs(2),
            ..Self::new(id, genesis)
        }
    }
}
