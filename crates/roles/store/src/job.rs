//! All that a store does on other threads.

use crate::cold::Batches;
use crate::reads::Piece;
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tallow_archive::{Archive, Page};
use tallow_disk::Disk;
use tallow_protocol::Message;
use tallow_protocol::message::recover::{Counted, Find, Found};
use tallow_protocol::{Mark, Peer, Pool, Position, Record, Records, Slots};
use tallow_runs::{Chunk, Cursor, Damage, Error, Import, Snapshot, Tally, Task};

/// A store's slow work.
pub struct Job(Work);

/// The result of a [`Job`].
pub struct Done(pub(crate) Outcome);

/// What one job reads of a snapshot.
pub(crate) struct Scan {
    pub(crate) snapshot: Snapshot,
    pub(crate) slots: Slots,
    pub(crate) cursor: Cursor,
    pub(crate) bytes_max: usize,
}

impl Scan {
    pub(crate) fn run(self) -> Result<Chunk, Damage> {
        self.snapshot.export(self.slots, self.cursor, self.bytes_max)
    }
}

pub(crate) enum Work {
    Engine(Task),
    Search(Vec<Piece>),
    Cold(Batches),
    Export {
        to: Peer,
        id: u64,
        head: Mark,
        scan: Scan,
    },
    Import {
        id: u64,
        import: Box<Import>,
        chunk: Bytes,
    },
    Pool {
        id: u64,
        import: Box<Import>,
        chunks: Vec<Bytes>,
        records: Vec<Record>,
        is_last: bool,
    },
    /// Picks the records that a pooling import would take.
    Sift {
        id: u64,
        import: Box<Import>,
        records: Records,
    },
    Download {
        id: u64,
        archive: Archive,
        cursor: Bytes,
        bytes_max: usize,
    },
    Refill(Archive, Box<crate::copy::Reading>),
    Find {
        to: Peer,
        find: Find,
        snapshot: Snapshot,
    },
    /// Adds up part of a source's records for a recovery.
    CountFor {
        to: Peer,
        id: u64,
        scan: Scan,
    },
    Count {
        position: Position,
        scan: Scan,
    },
    Seen(tallow_seen::Write),
    Archive(Box<crate::exporter::Task>),
    /// Deletes the files of a copy that is no longer wanted.
    Abandon(Box<Import>),
    /// Deletes the files that were set aside after their manifest was damaged.
    DiscardAside(Arc<dyn Disk>),
    FreeSpace(Arc<dyn Disk>),
}

pub(crate) enum Outcome {
    Engine(<Task as tallow_protocol::Job>::Done),
    Searched(Vec<Piece>),
    Cold(Batches),
    Exported { to: Peer, id: u64, chunk: Result<(Mark, Bytes), Damage> },
    Imported { id: u64, import: Box<Import>, result: Result<(), Error> },
    Pooled { id: u64, import: Box<Import>, result: Result<Vec<Record>, Error> },
    Downloaded { id: u64, result: Result<Option<(Page, Bytes)>, tallow_archive::Error> },
    Refilled(Box<crate::copy::Reading>, crate::copy::Refilled),
    Answered { to: Peer, result: Result<Box<Message>, Damage> },
    Counted { position: Position, slots: Slots, result: Result<(Tally, Option<Cursor>), Damage> },
    Seen(Result<(), Error>),
    Archive(crate::exporter::Done),
    Deleted(Result<(), Error>),
    FreeSpace(u64),
}

impl From<Work> for Job {
    fn from(work: Work) -> Self {
        Self(work)
    }
}

impl From<tallow_seen::Write> for Job {
    fn from(write: tallow_seen::Write) -> Self {
        Self(Work::Seen(write))
    }
}

impl tallow_protocol::Job for Job {
    type Done = Done;

    fn pool(&self) -> Pool {
        match &self.0 {
            Work::Engine(task) => task.pool(),
            Work::Search(_) => Pool::Compute,
            Work::Archive(task) => task.pool(),
            Work::Cold(_) | Work::Seen(_) | Work::FreeSpace(_) => Pool::Disk,
            Work::Export { .. } | Work::Import { .. } => Pool::Idle,
            Work::Pool { .. } | Work::Sift { .. } => Pool::Transfer,
            Work::Download { .. } | Work::Refill(..) => Pool::Remote,
            _ => Pool::Background,
        }
    }

    fn cost(&self) -> Option<Duration> {
        match &self.0 {
            Work::Search(pieces) => Some(Duration::from_micros(pieces.iter().map(|piece| piece.lookups as u64).sum())),
            Work::Cold(batches) => Some(batches.cost()),
            Work::Archive(task) => task.cost(),
            Work::Download { archive, .. } | Work::Refill(archive, _) => archive.latency(),
            _ => None,
        }
    }

    fn run(self) -> Done {
        Done(match self.0 {
            Work::Engine(task) => Outcome::Engine(task.run()),
            Work::Search(mut pieces) => {
                pieces.iter_mut().for_each(|piece| _ = piece.search.run(u64::MAX));
                Outcome::Searched(pieces)
            }
            Work::Cold(mut batches) => {
                batches.run();
                Outcome::Cold(batches)
            }
            Work::Export { to, id, head, scan } => {
                Outcome::Exported { to, id, chunk: scan.run().map(|chunk| (head, crate::copy::encode(&chunk))) }
            }
            Work::Import { id, mut import, chunk } => {
                let result = decode(&chunk).and_then(|chunk| import.add(&chunk));
                Outcome::Imported { id, import, result }
            }
            Work::Pool { id, mut import, chunks, records, is_last } => {
                let result = pool(&mut import, &chunks, &records, is_last).map(|()| Vec::new());
                Outcome::Pooled { id, import, result }
            }
            Work::Sift { id, mut import, records } => {
                let result = import.sift_records(&Vec::from_iter(records.iter()));
                Outcome::Pooled { id, import, result }
            }
            Work::Download { id, archive, cursor, bytes_max } => {
                Outcome::Downloaded { id, result: archive.read_page(&cursor, bytes_max, false) }
            }
            Work::Refill(archive, mut reading) => {
                let result = reading.step(&archive);
                Outcome::Refilled(reading, result)
            }
            Work::Find { to, find: Find { id, lookups }, snapshot } => {
                let found: Result<Vec<_>, _> = lookups.iter().map(|lookup| snapshot.find(lookup)).collect();
                Outcome::Answered {
                    to,
                    result: found.map(|found| Box::new(Found { id, records: found.concat() }.into())),
                }
            }
            Work::CountFor { to, id, scan: Scan { snapshot, slots, cursor, bytes_max } } => {
                let answer = |(tally, next): (Tally, Option<Cursor>)| {
                    let next = next.map(|it| borsh::to_vec(&it).expect("it fits in memory").into());
                    Box::new(Counted { id, totals: tally.of_range(slots).totals, next }.into())
                };
                Outcome::Answered { to, result: snapshot.count(slots, cursor, bytes_max).map(answer) }
            }
            Work::Count { position, scan: Scan { snapshot, slots, cursor, bytes_max } } => {
                Outcome::Counted { position, slots, result: snapshot.count(slots, cursor, bytes_max) }
            }
            Work::Archive(task) => Outcome::Archive(task.run()),
            Work::Seen(write) => Outcome::Seen(write.run().map_err(Error::from)),
            Work::Abandon(import) => {
                drop(import);
                Outcome::Deleted(Ok(()))
            }
            Work::FreeSpace(disk) => Outcome::FreeSpace(disk.free_bytes().unwrap_or(0)),
            Work::DiscardAside(disk) => Outcome::Deleted(tallow_runs::discard_aside(&*disk).map_err(Error::from)),
        })
    }
}

fn decode(chunk: &[u8]) -> Result<Chunk, Error> {
    borsh::from_slice(chunk).map_err(|_| Error::BadChunk("it cannot be decoded"))
}

pub(crate) fn pool(import: &mut Import, chunks: &[Bytes], records: &[Record], is_last: bool) -> Result<(), Error> {
    chunks.iter().try_for_each(|chunk| import.pool_chunk(&decode(chunk)?))?;
    if !records.is_empty() {
        import.pool_records(records)?;
    }
    if is_last { import.finish_pooling() } else { Ok(()) }
}
