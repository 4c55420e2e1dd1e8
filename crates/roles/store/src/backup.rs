//! The data folder of a store that is not running, as an input copy for a recovery.
//!
//! A removed store's certificate never counts again. So `tallow recover` reads its files itself, and changes none.

use crate::OpenError;
use crate::copy::encode;
use crate::note::Note;
use crate::replica::{Frozen, Replica};
use std::io;
use std::sync::Arc;
use tallow_disk::{Disk, Sidestep, Untouched};
use tallow_protocol::message::recover::{Holdings, InputCopy, Parcel};
use tallow_protocol::message::view::Seen;
use tallow_protocol::{Fingerprint, Lineage, MergeJob, NodeId, Slots};
use tallow_runs::{Chunk, Cursor, Engine, Error};
use tallow_seen::Contents;

/// It answers no look-up, so it needs no room for filters.
const MEMORY_BYTES: u64 = 64 << 20;
const CHUNK_BYTES: usize = 1 << 20;

/// A store's records as of its last checkpoint.
pub struct Backup {
    replica: Replica,
    remains: Frozen,
    /// The furthest commit that the store had met, which can be seconds past its checkpoint.
    seen: Contents,
}

impl Backup {
    /// Opens the folder of any store of this bank, and reads all of it, so that its holdings show any damage.
    pub fn open(disk: Arc<dyn Disk>, bank: Fingerprint) -> Result<Self, OpenError> {
        let disk = Untouched::over(disk).and_then(Sidestep::over).map_err(Error::from)?;
        let no_checkpoint =
            || Error::from(io::Error::new(io::ErrorKind::NotFound, "it holds no checkpoint of a store"));
        let config = tallow_runs::Config { memory_bytes: MEMORY_BYTES, ..Default::default() };
        let engine = match Engine::open(disk.clone(), config) {
            // An engine writes a manifest if it finds none.
            Err(Error::Io(error)) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => Err(no_checkpoint()),
            opened => opened,
        }?;
        let note = Note::read(engine.note().ok_or_else(no_checkpoint)?)?;
        note.check_owner(note.store, bank)?;
        let seen = Contents::read(&*disk, bank, note.store).map_err(Error::from)?;
        let replica = Replica::new(engine, note);
        let mut backup = Self { remains: replica.freeze_remains(), replica, seen };
        let mut next = Some(Cursor::START);
        while let Some(cursor) = next {
            next = backup.export(Slots::ALL, cursor).map_or(next, |chunk| chunk.next());
        }
        Ok(backup)
    }

    /// Whether the store whose file `manifest` has these contents [has records of tails](tallow_protocol::Pooled::has_tails).
    pub fn has_tails(manifest: &[u8]) -> bool {
        let note = tallow_runs::note_in(manifest).and_then(|bytes| Note::read(&bytes).ok());
        note.and_then(|note| note.pooled).is_some_and(|pooled| pooled.has_tails)
    }

    /// A chunk of all that can be read. There is none if it meets new damage, which the next try passes over.
    fn export(&mut self, slots: Slots, cursor: Cursor) -> Option<Chunk> {
        let chunk = self.remains.snapshot.export(slots, cursor, CHUNK_BYTES);
        if let Err(damage) = chunk {
            self.replica.engine.report_damage(damage);
            self.replica.notice_damage();
            self.remains = self.replica.freeze_remains();
        }
        chunk.ok()
    }
}

impl InputCopy for Backup {
    fn node(&self) -> Option<NodeId> {
        Some(self.replica.id())
    }

    fn seen(&self) -> Seen {
        let head = self.replica.head();
        let furthest = self.seen.furthest().max(head);
        let mut lineage = Lineage::new(furthest.generation(), []);
        [&self.seen.lineage, &self.replica.history().lineage()].into_iter().for_each(|it| lineage.merge(it));
        Seen { marks: vec![furthest], lineage, ..Seen::default() }
    }

    fn holdings(&self) -> Holdings {
        Holdings::Records(Box::new(self.replica.holdings()))
    }

    fn fingerprint(&self) -> Option<Fingerprint> {
        let unreadable = Vec::from_iter(self.replica.engine.damage().map(ToString::to_string));
        Some(self.holdings().fingerprint(self.replica.id(), &unreadable))
    }

    fn read(&mut self, merge_job: &MergeJob, cursor: &[u8]) -> Option<Parcel> {
        let cursor = if cursor.is_empty() { Cursor::START } else { borsh::from_slice(cursor).ok()? };
        let chunk = (merge_job.slots.count() > 0).then(|| self.export(merge_job.slots, cursor))??;
        Some(Parcel { next: chunk.next().map(|next| encode(&next)), chunks: vec![encode(&chunk)], ..Parcel::default() })
    }
}
