//! What goes into a manifest. It lists every run, so a task puts it together.

use super::layout::Layout;
use super::part::Part;
use crate::format::{Coverage, Manifest, RunId, Settled};
use std::io;
use std::sync::Arc;
use tallow_disk::Disk;

/// An engine's runs at one instant, of which those that a checkpoint covers are to be saved.
#[derive(Debug)]
pub(super) struct Listing {
    pub checkpoint: u64,
    pub settled: Settled,
    pub layout: Arc<Layout>,
    pub withdrawn: Arc<Vec<Part>>,
    pub next_run: RunId,
    pub first_packed: RunId,
}

impl Listing {
    pub fn save(self, disk: &dyn Disk) -> io::Result<()> {
        self.layout.parts().chain(&*self.withdrawn).try_for_each(|part| part.run.keep_name())?;
        self.into_manifest().write(disk)
    }

    fn into_manifest(self) -> Manifest {
        let Self { checkpoint, settled, layout, withdrawn, next_run, first_packed } = self;
        let (is_covered, list) =
            (|part: &&Part| part.since <= checkpoint, |part: &Part| (part.run.summary, part.slots));
        let live = || layout.parts().filter(is_covered);
        let counted = live().filter(|part| !part.run.census.is_empty());
        Manifest {
            settled,
            next_run,
            parts: live().map(list).collect(),
            coverage: Coverage {
                located: live().filter(|part| part.is_located).map(|part| part.run.id()).collect(),
                censuses: counted.map(|part| (part.run.id(), part.run.census.clone())).collect(),
            },
            withdrawn: withdrawn.iter().filter(is_covered).map(list).collect(),
            written: live().map(|part| (part.run.id(), part.written)).collect(),
            first_packed,
        }
    }
}
