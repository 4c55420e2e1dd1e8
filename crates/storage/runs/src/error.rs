//! What can go wrong.

use crate::format::{MANIFEST_VERSION, RunId};
use std::io;
use tallow_protocol::Slots;

/// A failure that the engine cannot work around.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk failed or is full.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// No file can be trusted. Start again with [`set_aside`](crate::set_aside).
    #[error("the store's manifest is missing, or both copies of it are damaged")]
    DamagedManifest,
    /// Another release wrote the files.
    #[error("the store's files have format version {0}, but this release reads only versions 1 to {MANIFEST_VERSION}")]
    Version(u32),
    /// A size is below its stated minimum.
    #[error("the store's sizes are out of range")]
    Config,
    /// An import was given something other than its next chunk, and is unchanged.
    #[error("the chunk {0}")]
    BadChunk(&'static str),
}

/// Part of a run could not be read or failed its checksum. An import of the slots repairs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} is damaged in slots {slots}", run.file_name())]
pub struct Damage {
    pub(crate) run: RunId,
    /// The slots whose records may be lost.
    pub slots: Slots,
}

/// The store stops, saves nothing, and replays the log when it starts again.
pub(crate) fn changed_in_memory() -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, "a record changed in memory before it was saved")
}
