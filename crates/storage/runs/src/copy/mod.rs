//! Reading a store from end to end: to recount it, or to copy it to a peer.

mod chunk;
mod excerpt;
mod import;
mod snapshot;
mod sound;
mod tables;
mod tally;

pub use chunk::{Chunk, Cursor, Tombstone};
pub use excerpt::{Excerpt, TableNumber};
pub use import::Import;
pub(crate) use import::Imported;
pub use snapshot::Snapshot;
pub(crate) use snapshot::{Extent, Extents};
pub(crate) use sound::Sound;
pub use tables::Tables;
pub use tally::{Scratch, Tally};
