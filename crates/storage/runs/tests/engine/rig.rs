//! An engine, its disk and its model, with tasks that run and come back in a random order.

use crate::model::{self, Model};
use fastrand::Rng;
use std::ops::Range;
use tallow_disk::SimDisk;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochNumber, EpochState, Job, Metrics, Record, Slots, Table};
use tallow_runs::{Config, Done, Engine, Error, Import, Probe, Snapshot, Task};

pub struct Rig {
    pub disk: SimDisk,
    pub config: Config,
    pub engine: Engine,
    pub model: Model,
    pub random: Rng,
    waiting: Vec<Task>,
    done: Vec<Done>,
}

impl Rig {
    pub fn new(seed: u64, config: Config) -> Self {
        Self::on(SimDisk::new(seed), seed, config, Model::default())
    }

    pub fn on(disk: SimDisk, seed: u64, config: Config, model: Model) -> Self {
        let engine = Engine::open(disk.mount(), config).unwrap();
        Self { disk, config, engine, model, random: Rng::with_seed(seed), waiting: Vec::new(), done: Vec::new() }
    }

    /// Opens the engine again, once the disk has been killed or crashed.
    pub fn reopen(&mut self) -> Result<(), Error> {
        self.waiting.clear();
        self.done.clear();
        self.engine = Engine::open(self.disk.mount(), self.config)?;
        Ok(())
    }

    pub fn insert(&mut self, record: Record) {
        self.model.records.insert((record.key, record.epoch_table()), record.clone());
        self.engine.insert(record);
    }

    /// Inserts a serial and an output for each key, with a checkpoint whenever the memtable is full.
    pub fn fill(&mut self, epoch: EpochNumber, keys: Range<u64>) {
        for n in keys {
            self.insert(model::record(epoch, Table::Serials, n));
            self.insert(model::record(epoch, Table::Outputs, n));
            if self.engine.wants_checkpoint() {
                self.save();
            }
        }
        self.save();
    }

    pub fn advance(&mut self, epoch: EpochNumber, state: EpochState) {
        self.model.stages.insert(epoch, state);
        self.engine.set_stages([(epoch, state)]);
    }

    /// Runs or hands back one task, and says whether there was one.
    pub fn step(&mut self) -> Result<bool, Error> {
        self.waiting.extend(std::iter::from_fn(|| self.engine.next_task()));
        let count = self.waiting.len() + self.done.len();
        assert!(count <= 12, "the tasks are bounded");
        if count == 0 {
            return Ok(false);
        }
        let pick = self.random.usize(..count);
        match pick.checked_sub(self.waiting.len()) {
            None => self.done.push(self.waiting.swap_remove(pick).run()),
            Some(pick) => self.engine.finish(self.done.swap_remove(pick))?,
        }
        Ok(true)
    }

    pub fn settle(&mut self) {
        assert!((0..20_000).any(|_| !self.step().unwrap()), "the tasks come to an end");
        assert!(!self.engine.is_backlogged());
    }

    pub fn save(&mut self) {
        let checkpoint = self.engine.checkpoint(Vec::new());
        self.settle();
        assert_eq!(self.engine.durable(), checkpoint);
    }

    /// The sum of one of the engine's metrics over all its labels.
    pub fn metric(&self, name: &str) -> f64 {
        let mut metrics = Metrics::default();
        self.engine.report(&mut metrics);
        metrics.samples.iter().filter(|sample| sample.name == name).map(|sample| sample.value).sum()
    }

    pub fn lookup(&mut self, lookup: Lookup) -> Answer {
        match self.engine.lookup(&lookup) {
            Probe::Ready(answer) => answer,
            Probe::Cold(read) => self.engine.finish_read(read.run()),
        }
    }

    /// Looks up every record in `slots` both ways, and returns how many answers were unavailable. None may be wrong.
    pub fn check_records(&mut self, slots: Slots) -> usize {
        let records = self.model.records.keys().filter(|(key, _)| slots.contains(key));
        let both = |&(key, epoch_table)| {
            [Scope::EpochTable(epoch_table), Scope::AllSerials].map(|scope| Lookup { key, scope })
        };
        let lookups: Vec<_> = records.flat_map(both).collect();
        let is_unavailable = |lookup: &Lookup| {
            let answer = self.lookup(*lookup);
            assert!(answer == Answer::Unavailable || answer == self.model.answer(*lookup), "{lookup:?}: {answer:?}");
            answer == Answer::Unavailable
        };
        lookups.into_iter().filter(is_unavailable).count()
    }

    pub fn check(&mut self, slots: Slots) {
        assert_eq!(self.check_records(slots), 0);
        check_tally(&self.engine.snapshot(), &self.model, slots);
    }
}

pub fn check_tally(snapshot: &Snapshot, model: &Model, slots: Slots) {
    let tally = snapshot.tally(slots).unwrap().of_range(slots);
    assert_eq!((tally.totals, tally.records, tally.tombstones), model.recount(slots));
}

/// Feeds an import from a snapshot until it is complete.
pub fn copy(import: &mut Import, source: &Snapshot, chunk_bytes: usize) -> Result<(), Error> {
    while let Some(cursor) = import.cursor() {
        let chunk = source.export(import.slots(), cursor, chunk_bytes).unwrap();
        import.add(&borsh::from_slice(&borsh::to_vec(&chunk).unwrap()).unwrap())?;
    }
    Ok(())
}
