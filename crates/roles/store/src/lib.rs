//! The store role: some ranges of keys, as of a log position.
//!
//! A [`Store`] follows the committed log and answers look-ups. One wrong "absent" is a double spend, so it rests
//! on two invariants, which hold between any two entries and in every checkpoint:
//!
//! 1. For each slot that it calls complete, it holds every record written at or before its position.
//! 2. It has no record in use that was written after its position.
//!
//! Whatever goes wrong has one cure. A slot that is new to the store, that the log no longer covers, that failed a
//! checksum or that differs from its replicas stops being complete. The store then copies it from a peer while it
//! goes on following the log. Records are written once, so a copy only adds to what is there, and nothing is
//! deleted to make way for it.

mod backup;
mod cold;
mod config;
mod copy;
mod directory;
mod exporter;
mod feed;
mod heartbeat;
mod job;
mod note;
mod pace;
mod priority;
mod queue;
mod reads;
mod recount;
mod replica;
mod replies;
mod seen;
mod store;
mod summaries;

pub use backup::Backup;
pub use config::Config;
pub use exporter::{Need as BaseNeed, Writer as BaseWriter, is_sound_chunk};
pub use job::{Done, Job};
pub use note::OpenError;
pub use store::Store;

type Context = tallow_protocol::Context<Job>;
