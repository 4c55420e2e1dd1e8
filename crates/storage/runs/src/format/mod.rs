//! The bytes on disk. `docs/formats.md` describes them.

mod block;
mod census;
mod filter;
mod manifest;
mod old_block;
mod packed;
mod run;
mod writer;

pub(crate) use crate::ids::RunId;
pub(crate) use census::Census;
pub(crate) use filter::{Filter, Line, Pattern};
pub(crate) use manifest::{Coverage, MANIFEST, Manifest, Settled};
pub(crate) use run::{Blocks, Run, Summary};
pub(crate) use writer::{NewRun, RunWriter};

/// The version of the manifest, and of the runs that it lists.
pub(crate) const MANIFEST_VERSION: u32 = 4;
pub(crate) const CHUNK_VERSION: u32 = 1;
