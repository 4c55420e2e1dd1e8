//! The data folder of a store that is not running, as a donor for a recovery.
//!
//! A removed store's certificate never counts again. So `tallow recover` reads its files itself, and changes none.

use crate::OpenError;
use crate::copy::encode;
use crate::note::Note;
use crate::replica::{Frozen, Replica};
use std::io;
use std::sync::Arc;
use tallow_disk::{Disk, File, Sidestep};
use tallow_protocol::message::copy::{Fetch, FetchReply};
use tallow_protocol::message::recover::RecordHoldings;
use tallow_protocol::{Fingerprint, Generation, NodeId, Slots};
use tallow_runs::{Chunk, Cursor, Damage, Engine};

/// It answers no look-up, so it needs no room for filters.
const MEMORY_BYTES: u64 = 64 << 20;
const CHUNK_BYTES: usize = 1 << 20;

/// A store's records as of its last checkpoint.
pub struct Backup {
    replica: Replica,
    remains: Frozen,
    unreadable: Vec<Damage>,
}

impl Backup {
    /// Opens the folder of any store of this bank, and reads all of it, so that its holdings show any damage.
    pub fn open(disk: Arc<dyn Disk>, bank: Fingerprint) -> Result<Self, OpenError> {
        let disk = Sidestep::over(Arc::new(Unchanged(disk))).map_err(tallow_runs::Error::from)?;
        let engine = Engine::open(disk, tallow_runs::Config { memory_bytes: MEMORY_BYTES, ..Default::default() })?;
        let note = Note::read(engine.note().ok_or_else(|| tallow_runs::Error::from(no_checkpoint()))?)?;
        note.check_owner(note.store, bank)?;
        let replica = Replica::new(engine, note);
        let mut backup = Self { remains: replica.freeze_remains(&[]), replica, unreadable: Vec::new() };
        let mut next = Some(Cursor::START);
        while let Some(cursor) = next {
            next = backup.export(Slots::ALL, cursor).map_or(next, |chunk| chunk.next());
        }
        Ok(backup)
    }

    fn export(&mut self, slots: Slots, cursor: Cursor) -> Option<Chunk> {
        let chunk = self.remains.snapshot.export(slots, cursor, CHUNK_BYTES);
        if let Err(damage) = chunk {
            self.unreadable.push(damage);
            self.replica.engine.report_damage(damage);
            self.replica.notice_damage();
            self.remains = self.replica.freeze_remains(&self.unreadable);
        }
        chunk.ok()
    }

    /// The store that wrote it.
    pub fn id(&self) -> NodeId {
        self.replica.id()
    }

    /// What that store would tell a recovery.
    pub fn holdings(&self) -> RecordHoldings {
        self.replica.holdings(Generation::default(), (0, 0))
    }

    /// A chunk of all that can be read. One that meets new damage is refused, and passes over it when it is asked for again.
    pub fn fetch(&mut self, Fetch { id, slots, cursor, .. }: &Fetch) -> FetchReply {
        let cursor = borsh::from_slice(cursor).ok().filter(|_| slots.count() > 0);
        let chunk = cursor.and_then(|cursor| self.export(*slots, cursor)).map(|it| (self.remains.head, encode(&it)));
        FetchReply { id: *id, chunk }
    }
}

/// An engine tidies its folder as it opens, and writes a manifest if it finds none. Here it does neither.
#[derive(Debug)]
struct Unchanged(Arc<dyn Disk>);

fn no_checkpoint() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "it holds no checkpoint of a store")
}

impl Disk for Unchanged {
    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(no_checkpoint())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }
}
