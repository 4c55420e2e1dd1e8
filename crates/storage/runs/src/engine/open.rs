//! Starting from the last durable checkpoint.

use super::budget::Need;
use super::epoch_tables::EpochTables;
use super::part::Part;
use super::report::Counters;
use super::{Engine, upkeep};
use crate::folder::{Folder, set_aside_if, take_back};
use crate::format::{Manifest, Run, RunId, Summary};
use crate::memtable::Memtable;
use crate::{Config, Error};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::{io, panic, thread};
use tallow_disk::Disk;
use tallow_protocol::{Position, Positions};

/// Indexes get this fraction of what is read at the start.
const INDEXES_DIVISOR: u64 = 4;

impl Engine {
    /// Opens the engine as of its last durable checkpoint, or a new one. This blocks.
    ///
    /// It loads indexes and the filters of issuing epochs, smallest runs first, up to [`Config::open_bytes`].
    pub fn open(disk: Arc<dyn Disk>, config: Config) -> Result<Self, Error> {
        if !config.is_valid() {
            return Err(Error::Config);
        }
        let Manifest { settled, next_run, parts, coverage, withdrawn, written, first_packed } = Manifest::open(&*disk)?;
        // After a mere kill that manifest may not be durable yet, and the one before it needs the files deleted below.
        disk.sync_names()?;
        let mut summaries: Vec<_> = parts.iter().chain(&withdrawn).map(|(summary, _)| *summary).collect();
        summaries.sort_by_key(|summary| (summary.index.bytes, summary.id));
        summaries.dedup_by_key(|summary| summary.id);
        let was_set_aside = take_back(&*disk, summaries.iter().map(|summary| summary.id))?;
        let mut fits = within(config.open_bytes / INDEXES_DIVISOR);
        let summaries: Vec<_> = summaries.into_iter().map(|summary| (summary, fits(summary.index.bytes))).collect();
        let runs = map_on_threads(config.open_threads, &summaries, |&(summary, is_loaded)| {
            let run = Run::open(&*disk, summary, coverage.censuses.get(&summary.id).cloned().unwrap_or_default())?;
            if is_loaded {
                run.load_index();
            }
            Ok((summary.id, Arc::new(run)))
        });
        let runs = runs.into_iter().collect::<io::Result<BTreeMap<_, _>>>()?;
        let mut epoch_tables = EpochTables::default();
        let part = |(Summary { id, .. }, slots)| {
            let written = written.get(&id).copied().unwrap_or(Positions::ALL);
            Part { slots, is_located: coverage.located.contains(&id), ..Part::whole(runs[&id].clone(), 0, written) }
        };
        parts.into_iter().for_each(|listed| epoch_tables.add_part(part(listed)));
        withdrawn.into_iter().for_each(|listed| epoch_tables.add_withdrawn(part(listed)));
        let losses: Vec<_> = epoch_tables.runs().filter_map(|owned| owned.run.loss()).collect();
        let is_unlisted = |name: &str| RunId::of_file(name).is_some_and(|id| epoch_tables.run(id).is_none());
        let folder = Folder::new(disk.clone(), next_run.after_jump(config.number_jump));
        if losses.is_empty() && !was_set_aside {
            let unlisted = disk.list()?.into_iter().filter(|name| is_unlisted(name));
            unlisted.filter_map(|name| RunId::of_file(&name)).try_for_each(|id| folder.remove_run(id))?;
        } else {
            // In a copy of a running store, a run that is newer than the manifest may hold the records of those it lacks.
            set_aside_if(&*disk, is_unlisted)?;
        }
        let mut engine = Self {
            folder: Arc::new(folder),
            config: config.within_budget(),
            memtable: Memtable::default(),
            current: settled.clone(),
            pending: Vec::new(),
            flushed: settled,
            flushed_number: 0,
            durable: 0,
            epoch_tables,
            first_packed,
            position: Position::MAX,
            fences: Vec::new(),
            damage: Vec::new(),
            withdrawn_damage: Vec::new(),
            rechecks: Default::default(),
            repairs: Vec::new(),
            removals: Vec::new(),
            importing: Arc::default(),
            upkeep: upkeep::Upkeep::default(),
            cache_tries_to_skip: 0,
            counters: Counters::default(),
        };
        losses.into_iter().for_each(|damage| engine.report_damage(damage));
        engine.load_issuing_filters();
        engine.upkeep.is_stale = true;
        Ok(engine)
    }

    /// Without them every swap would read each run, so the engine does not answer before it has those of the small ones.
    fn load_issuing_filters(&mut self) {
        let issuing = self.planner().fit_filters().to_load.into_iter().take_while(|(need, _)| *need == Need::Issuing);
        let mut fits = within(self.config.open_bytes - self.config.open_bytes / INDEXES_DIVISOR);
        let runs = issuing.filter_map(|(_, id)| self.epoch_tables.extent_of(id));
        let runs: Vec<_> =
            runs.take_while(|(run, _)| fits(run.summary.filter.bytes + run.summary.index.bytes)).collect();
        let load = |(run, slots): &(Arc<Run>, Vec<_>)| (run.id(), run.load_filter(slots));
        for (id, filter) in map_on_threads(self.config.open_threads, &runs, load) {
            self.finish_filter(id, filter);
        }
    }
}

/// Says of each size in turn whether it and those before it fit the budget.
fn within(budget: u64) -> impl FnMut(u64) -> bool {
    let mut sum = 0;
    move |bytes| {
        sum += bytes;
        sum <= budget
    }
}

/// The results come in no particular order. With one thread, it starts none.
#[expect(clippy::disallowed_methods, reason = "the simulator asks for one thread")]
fn map_on_threads<T: Sync, R: Send>(threads: usize, items: &[T], map: impl Fn(&T) -> R + Sync) -> Vec<R> {
    // Neighbours are alike in size, so each thread takes every so many.
    let share = &|first| items.iter().skip(first).step_by(threads).map(&map).collect::<Vec<_>>();
    thread::scope(|scope| {
        let others: Vec<_> = (1..threads.min(items.len())).map(|first| scope.spawn(move || share(first))).collect();
        let own = share(0);
        let joined = others.into_iter().flat_map(|other| other.join().unwrap_or_else(|why| panic::resume_unwind(why)));
        own.into_iter().chain(joined).collect()
    })
}
