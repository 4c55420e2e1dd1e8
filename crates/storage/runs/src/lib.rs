//! The storage engine under a store: write-once records with uniform keys, in immutable sorted files ("runs").
//!
//! An [`Engine`] has no clock, and once it is open it has no threads and never blocks. Its owner inserts records, looks
//! keys up and asks for checkpoints. Whatever may block is a value that the owner runs elsewhere and hands back,
//! in any order: a [`Task`], a [`Search`], a [`ColdRead`], or a call on a [`Snapshot`] or an [`Import`].
//!
//! Everything that changes an answer reaches the disk atomically with a checkpoint. After a crash the engine is
//! exactly as it was at one checkpoint, and gives back the owner's note of it.
//!
//! ```
//! use tallow_protocol::{Job, Kind, fixture, message::read::{Answer, Lookup, Scope}};
//! use tallow_runs::{Config, Engine, Probe};
//!
//! let disk = tallow_disk::SimDisk::new(1);
//! let mut engine = Engine::open(disk.mount(), Config::default())?;
//! let record = fixture::claim([fixture::write(Kind::Coin, 1, 7, 8)]).into_records().next().unwrap();
//! engine.insert(record.clone());
//! let checkpoint = engine.checkpoint(b"position 1".to_vec());
//! while let Some(task) = engine.next_task() {
//!     engine.finish(task.run())?;
//! }
//! assert_eq!(engine.durable(), checkpoint);
//!
//! disk.crash();
//! let mut engine = Engine::open(disk.mount(), Config::default())?;
//! assert_eq!(engine.note(), Some(&b"position 1"[..]));
//! let answer = match engine.lookup(&Lookup { key: record.key, scope: Scope::AllSerials }) {
//!     Probe::Ready(answer) => answer,
//!     Probe::Cold(read) => engine.finish_read(read.run()),
//! };
//! assert_eq!(answer, Answer::Found(record.into()));
//! # Ok::<(), tallow_runs::Error>(())
//! ```

mod config;
mod copy;
mod engine;
mod epochs;
mod error;
mod folder;
mod format;
mod ids;
mod memtable;
mod rests;
mod rows;
mod scan;
mod slots;
mod witnesses;

pub use config::Config;
pub use copy::{Chunk, Cursor, Excerpt, Import, Scratch, Snapshot, TableNumber, Tables, Tally, Tombstone};
pub use engine::{
    ColdAnswer, ColdRead, ColdReader, Done, Engine, Findings, Origin, Probe, Room, SALES_FILTERED_DIVISOR, Search,
    TOMBSTONES_FILTERED_DIVISOR, Task, Usage,
};
pub use error::{Damage, Error};
pub use folder::{discard_aside, note_in, set_aside};
