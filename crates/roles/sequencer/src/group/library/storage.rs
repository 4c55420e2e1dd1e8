//! The log, as the Raft library reads it.

use crate::group::wire;
use crate::log::{self, Log, Missing};
use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

pub(in crate::group) struct Storage {
    pub log: Log,
    /// Read once, when the node is made.
    pub initial: RaftState,
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let bytes_max = bytes_max.into().unwrap_or(u64::MAX);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for position in low..high {
            match self.log.read(position) {
                Ok(entry) => {
                    bytes += log::weight(entry) as u64;
                    if bytes > bytes_max && position > low {
                        break;
                    }
                    entries.push(wire::entry_to_raft(position, entry.clone()));
                }
                Err(_) if position > low => break,
                Err(Missing::Loading) => return Err(StorageError::LogTemporarilyUnavailable.into()),
                Err(Missing::Gone(_)) => return Err(StorageError::Compacted.into()),
            }
        }
        Ok(entries)
    }

    fn term(&self, position: u64) -> raft::Result<u64> {
        if position > self.log.last().position {
            return Err(StorageError::Unavailable.into());
        }
        self.log.term(position).ok_or(StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.trimmed() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last().position)
    }

    fn snapshot(&self, _: u64, to: u64) -> raft::Result<Snapshot> {
        let snapshot = self.log.snapshot().and_then(|state| wire::snapshot(state, to));
        snapshot.filter(|snapshot| !snapshot.is_empty()).ok_or(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
