//! The work that may block. A task owns all that it needs, and touches nothing of the engine's.

use super::plan::Merge;
use super::shelves::Owned;
use crate::folder::Folder;
use crate::format::{Filter, Manifest, NewRun, Run, RunId, RunWriter, Settled};
use crate::memtable::{self, Memtable, Segment};
use crate::rows::Place;
use crate::scan::{Scan, Source};
use crate::slots::Stretch;
use crate::{Config, Damage};
use std::io;
use std::sync::Arc;
use tallow_protocol::{Job, Pool, Slots};

/// Something for the owner to run on another thread, and then pass to [`Engine::finish`](crate::Engine::finish).
#[derive(Debug)]
pub struct Task {
    pub(super) folder: Arc<Folder>,
    pub(super) config: Config,
    pub(super) work: Work,
}

#[derive(Debug)]
pub(super) enum Work {
    /// Writes the records up to a checkpoint as runs.
    Flush {
        checkpoint: u64,
        settled: Settled,
        segments: Vec<Segment>,
    },
    Merge {
        merge: Merge,
        is_urgent: bool,
    },
    /// Saves a manifest that includes this checkpoint.
    Save {
        checkpoint: u64,
        manifest: Manifest,
    },
    LoadFilter {
        run: Arc<Run>,
        slots: Vec<Slots>,
    },
    Scrub {
        run: Arc<Run>,
        prefixes: (u64, u64),
    },
    Sweep(Litter),
}

/// Things that are too slow to free on the owner's thread.
#[derive(Debug, Default)]
pub(super) struct Litter {
    /// Their files are deleted.
    pub runs: Vec<Owned>,
    pub filters: Vec<Arc<Filter>>,
    pub memtables: Vec<Memtable>,
}

impl Litter {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.filters.is_empty() && self.memtables.is_empty()
    }
}

/// The result of a [`Task`].
#[derive(Debug)]
pub struct Done(pub(super) io::Result<Outcome>);

#[derive(Debug)]
pub(super) enum Outcome {
    Flushed {
        checkpoint: u64,
        runs: Vec<NewRun>,
    },
    Merged(Merge, Result<Option<NewRun>, Damage>),
    Saved {
        checkpoint: u64,
    },
    FilterLoaded(RunId, Result<Filter, Damage>),
    /// With the run and the last prefix that is done with.
    Scrubbed((RunId, u64), Option<Damage>),
    Swept,
}

impl Job for Task {
    type Done = Done;

    /// Checkpoints, filters and freed memory must not queue behind long merges.
    fn pool(&self) -> Pool {
        match self.work {
            Work::Merge { is_urgent: false, .. } | Work::Scrub { .. } => Pool::Background,
            Work::Merge { is_urgent: true, .. } => Pool::Disk,
            Work::Flush { .. } | Work::Save { .. } | Work::LoadFilter { .. } | Work::Sweep(_) => Pool::Disk,
        }
    }

    fn run(self) -> Done {
        let Self { folder, config, work } = self;
        let scribe = Scribe { folder: &folder, config: &config };
        Done(match work {
            Work::Flush { checkpoint, settled, segments } => {
                scribe.flush(&settled, &segments).map(|runs| Outcome::Flushed { checkpoint, runs })
            }
            Work::Merge { merge, .. } => scribe.merge(&merge).map(|run| Outcome::Merged(merge, run)),
            Work::Save { checkpoint, manifest } => {
                manifest.write(&*folder.disk).map(|()| Outcome::Saved { checkpoint })
            }
            Work::LoadFilter { run, slots } => Ok(Outcome::FilterLoaded(run.id(), run.load_filter(&slots))),
            Work::Scrub { run, prefixes } => Ok(match run.scrub(prefixes, config.scrub_bytes) {
                Ok(next) => Outcome::Scrubbed((run.id(), next.map_or(prefixes.1, |next| next - 1)), None),
                Err(damage) => Outcome::Scrubbed((run.id(), damage.slots.prefixes().1), Some(damage)),
            }),
            Work::Sweep(litter) => {
                litter.runs.iter().try_for_each(|owned| folder.remove_run(owned.run.id())).map(|()| Outcome::Swept)
            }
        })
    }
}

/// Turns scans into runs.
struct Scribe<'a> {
    folder: &'a Folder,
    config: &'a Config,
}

impl Scribe<'_> {
    fn flush(&self, settled: &Settled, segments: &[Segment]) -> io::Result<Vec<NewRun>> {
        let mut runs = Vec::new();
        for rows in memtable::sort(segments).iter().filter(|rows| settled.stages.destiny(rows.place).is_some()) {
            for &slots in settled.held.stretches() {
                let source = Source::of_rows(rows, slots.prefixes());
                let run = self.write(rows.place, slots, rows.count_between(slots.prefixes()), [source])?;
                runs.extend(run.expect("rows in memory are never damaged"));
            }
        }
        Ok(runs)
    }

    fn merge(&self, Merge { place, slots, inputs }: &Merge) -> io::Result<Result<Option<NewRun>, Damage>> {
        let rows = inputs.iter().map(|(run, slots)| run.rows_in(slots.prefixes())).sum();
        self.write(*place, *slots, rows, inputs.iter().map(|(run, slots)| Source::of_run(run, slots.prefixes())))
    }

    /// Leaves no file if the sources are empty or damaged.
    fn write<'s>(
        &self,
        place: Place,
        slots: Slots,
        rows_expected: u64,
        sources: impl IntoIterator<Item = Source<'s>>,
    ) -> io::Result<Result<Option<NewRun>, Damage>> {
        let mut scan = match Scan::new(place, sources) {
            Ok(scan) if !scan.is_empty() => scan,
            other => return Ok(other.map(|_| None)),
        };
        let mut writer = RunWriter::create(self.folder, self.config, place, rows_expected)?;
        loop {
            match scan.next() {
                Ok(Some(row)) => writer.push(row)?,
                Ok(None) => return Ok(Ok(Some(writer.finish(slots)?))),
                Err(damage) => return self.folder.remove_run(writer.id()).map(|()| Err(damage)),
            }
        }
    }
}
