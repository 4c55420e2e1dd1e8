//! The work that may block. A task owns all that it needs, and touches nothing of the engine's.

use super::epoch_tables::Owned;
use super::listing::Listing;
use super::plan::Merge;
use super::planner::{Plan, Planner};
use super::recheck::{Healed, recheck};
use crate::epochs::Stages;
use crate::error::changed_in_memory;
use crate::folder::Folder;
use crate::format::{Filter, NewRun, Run, RunId, RunWriter, Settled};
use crate::memtable::{self, Memtable, Segment};
use crate::rests::Rests;
use crate::rows::{Place, Rows};
use crate::scan::{Scan, Source};
use crate::slots::Stretch;
use crate::{Config, Damage};
use std::io;
use std::sync::Arc;
use tallow_protocol::{EpochNumber, Job, Pool, RecordSum, Slots};

/// Something for the owner to run on another thread, and then pass to [`Engine::finish`](crate::Engine::finish).
#[derive(Debug)]
pub struct Task {
    pub(super) folder: Arc<Folder>,
    pub(super) config: Config,
    pub(super) work: Work,
    pub(super) rests: Rests,
}

#[derive(Debug)]
pub(super) enum Work {
    /// Writes the records up to a checkpoint as runs.
    Flush {
        checkpoint: u64,
        settled: Settled,
        segments: Vec<Arc<Segment>>,
        sum: RecordSum,
        locate_through: EpochNumber,
    },
    Merge {
        merge: Merge,
        is_urgent: bool,
        stages: Arc<Stages>,
        filter_bits: Option<u64>,
        /// Whether a run that stores no filter is to come with one in memory.
        builds_filter: bool,
    },
    Plan(Box<Planner>),
    Save(Listing),
    LoadFilter {
        run: Arc<Run>,
        slots: Vec<Slots>,
    },
    /// Checks these prefixes of these runs, as far as one step goes. There is at least one.
    Scrub(Vec<(Owned, (u64, u64))>),
    Recheck(Vec<(Owned, Damage)>),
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
        /// Each says whether the locator's runs among them cover it.
        runs: Vec<(NewRun, bool)>,
    },
    Merged(Merge, Result<Option<NewRun>, Damage>),
    Planned(Plan),
    Saved {
        checkpoint: u64,
    },
    FilterLoaded(RunId, Result<Filter, Damage>),
    /// With the run and the last prefix that is done with, and the runs whose filters are damaged.
    Scrubbed((RunId, u64), Option<Damage>, Vec<RunId>),
    Rechecked(Vec<Healed>),
    Swept,
}

impl Job for Task {
    type Done = Done;

    /// Checkpoints, filters, the scrub and freed memory must not queue behind long merges.
    fn pool(&self) -> Pool {
        match self.work {
            Work::Merge { is_urgent: false, .. } => Pool::Background,
            Work::Scrub(_) | Work::Recheck(_) => Pool::Transfer,
            Work::Merge { is_urgent: true, .. } | Work::Plan(_) => Pool::Disk,
            Work::Flush { .. } | Work::Save(_) | Work::LoadFilter { .. } | Work::Sweep(_) => Pool::Disk,
        }
    }

    fn run(self) -> Done {
        let Self { folder, config, work, rests } = self;
        let checks_blocks = matches!(work, Work::Flush { .. });
        let scribe = Scribe { folder: &folder, config: &config, rests, checks_blocks };
        Done(match work {
            Work::Flush { checkpoint, settled, segments, sum, locate_through } => {
                scribe.flush(&settled, &segments, sum, locate_through).map(|runs| Outcome::Flushed { checkpoint, runs })
            }
            Work::Merge { merge, stages, filter_bits, builds_filter, .. } => {
                scribe.merge(&merge, filter_bits, &stages).map(|mut result| {
                    if let (true, Ok(Some(NewRun { run, filter: none @ None }))) = (builds_filter, &mut result) {
                        // If this fails, the planner asks for the filter again, and that reports the damage.
                        *none = run.load_filter(&[merge.slots]).ok();
                    }
                    Outcome::Merged(merge, result)
                })
            }
            Work::Plan(planner) => Ok(Outcome::Planned(planner.plan())),
            Work::Save(listing @ Listing { checkpoint, .. }) => {
                listing.save(&*folder.disk).map(|()| Outcome::Saved { checkpoint })
            }
            Work::LoadFilter { run, slots } => Ok(Outcome::FilterLoaded(run.id(), run.load_filter(&slots))),
            Work::Scrub(stretches) => {
                let kept = stretches.iter().try_for_each(|(owned, _)| owned.run.keep_name());
                kept.map(|()| scrub(&stretches, config.scrub_bytes))
            }
            Work::Recheck(stretches) => {
                let healed = stretches.iter().filter_map(|(owned, damage)| recheck(&*folder.disk, owned, *damage));
                Ok(Outcome::Rechecked(healed.collect()))
            }
            Work::Sweep(litter) => {
                litter.runs.iter().try_for_each(|owned| folder.remove_run(owned.run.id())).map(|()| Outcome::Swept)
            }
        })
    }
}

fn scrub(stretches: &[(Owned, (u64, u64))], bytes: u64) -> Outcome {
    let (mut done, mut worn) = (Default::default(), Vec::new());
    for (Owned { run, filter }, prefixes) in stretches {
        match run.scrub(*prefixes, filter.as_deref(), bytes) {
            Ok(None) => {
                done = (run.id(), prefixes.1);
                worn.extend((!run.has_sound_filter()).then(|| run.id()));
            }
            Ok(Some(next)) => return Outcome::Scrubbed((run.id(), next - 1), None, worn),
            Err(damage) => return Outcome::Scrubbed((run.id(), damage.slots.prefixes().1), Some(damage), worn),
        }
    }
    Outcome::Scrubbed(done, None, worn)
}

/// Turns scans into runs.
struct Scribe<'a> {
    folder: &'a Folder,
    config: &'a Config,
    rests: Rests,
    /// It is off for merges, which write each record several times, and whose inputs it would not cover.
    checks_blocks: bool,
}

impl Scribe<'_> {
    fn flush(
        &self,
        settled: &Settled,
        segments: &[Arc<Segment>],
        sum: RecordSum,
        locate_through: EpochNumber,
    ) -> io::Result<Vec<(NewRun, bool)>> {
        let Settled { stages, held, .. } = settled;
        let mut runs = Vec::new();
        let mut write = |place, sources: &[Rows]| {
            for &slots in held.stretches() {
                let count = sources.iter().map(|rows| rows.count_between(slots.prefixes())).sum();
                let sources = sources.iter().map(|rows| Source::of_rows(rows, slots.prefixes()));
                let filter = stages.filter_bits(place).map(|bits| Filter::bytes_for(count, bits));
                let run = self.write(place, slots, filter, sources, stages)?.expect("rows in memory are never damaged");
                runs.extend(run.map(|run| (run, stages.is_past(place, locate_through))));
            }
            io::Result::Ok(())
        };
        let mut epoch_tables = memtable::sort(segments, &self.rests);
        for rows in epoch_tables.iter().filter(|rows| stages.destiny(rows.place).is_some()) {
            write(rows.place, std::slice::from_ref(rows))?;
        }
        // This comes after the writes, so that it covers all the time for which the records had no other checksum.
        if epoch_tables.iter().map(Rows::sum).sum::<RecordSum>() != sum {
            return Err(changed_in_memory());
        }
        epoch_tables.retain(|rows| stages.is_past(rows.place, locate_through));
        epoch_tables.iter_mut().for_each(Rows::locate);
        write(Place::Locator, &epoch_tables)?;
        Ok(runs)
    }

    fn merge(
        &self,
        Merge { place, slots, inputs }: &Merge,
        filter_bits: Option<u64>,
        stages: &Stages,
    ) -> io::Result<Result<Option<NewRun>, Damage>> {
        let rows = inputs.iter().map(|(run, slots)| run.rows_in(slots.prefixes())).sum();
        self.write(
            *place,
            *slots,
            filter_bits.map(|bits| Filter::bytes_for(rows, bits)),
            inputs.iter().map(|(run, slots)| Source::of_run(run, slots.prefixes())),
            stages,
        )
    }

    /// Leaves no file if the sources are empty or damaged.
    fn write<'s>(
        &self,
        place: Place,
        slots: Slots,
        filter_bytes: Option<u64>,
        sources: impl IntoIterator<Item = Source<'s>>,
        stages: &Stages,
    ) -> io::Result<Result<Option<NewRun>, Damage>> {
        let mut scan = match Scan::new(place, sources) {
            Ok(scan) if !scan.is_empty() => scan,
            other => return Ok(other.map(|_| None)),
        };
        let mut writer = RunWriter::with_filter(self.folder, self.config, place, filter_bytes)?;
        if self.checks_blocks {
            writer.check_blocks();
        }
        let copied = place.specialize(
            #[inline(always)]
            |place| loop {
                match scan.next_in(place) {
                    Ok(Some(row)) if place == Place::Locator && stages.is_archived(row.located_epoch()) => {}
                    Ok(Some(row)) => writer.push_in(place, row)?,
                    ended => break io::Result::Ok(ended.map(drop)),
                }
                self.rests.after(1);
            },
        )?;
        if copied.is_err() || writer.rows() == 0 {
            return self.folder.remove_run(writer.id()).map(|()| copied.map(|()| None));
        }
        Ok(Ok(Some(writer.finish(slots)?)))
    }
}
