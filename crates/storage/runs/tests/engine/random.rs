//! Random histories: inserts, archiving, ranges coming and going, and crashes at any write.
//!
//! A peer that holds everything and never crashes takes the same records, and is the source of imports.

use crate::model::{self, Model};
use crate::rig::{self, Rig};
use proptest::prelude::*;
use tallow_protocol::message::read::{Lookup, Scope};
use tallow_protocol::{EpochState, EpochTable, Record, Slots, Table};
use tallow_runs::{ColdRead, Config, Error, Probe, Snapshot};

const RANGES: [Slots; 4] = [
    Slots { first: 0, last: 0x3fff },
    Slots { first: 0x4000, last: 0x40ff },
    Slots { first: 0x4100, last: 0xbfff },
    Slots { first: 0xc000, last: 0xffff },
];
const EPOCHS: u32 = 6;

#[derive(Clone)]
enum Entry {
    Record(Record),
    Stage(u32, EpochState),
}

/// The subject's own state, which it saves as its note.
type Note = (usize, [bool; 4]);

struct History {
    subject: Rig,
    peer: Rig,
    log: Vec<Entry>,
    complete: [bool; 4],
    /// The checkpoints of this life, by number. The first is the one that it started from.
    notes: Vec<Note>,
    snapshot: Option<(Snapshot, Model, Slots)>,
    cold: Vec<(ColdRead, Lookup, Model)>,
}

impl History {
    fn new(seed: u64, config: Config) -> Self {
        let (subject, peer) = (Rig::new(seed, config), Rig::new(!seed, Config::tiny()));
        let notes = vec![(0, [true; 4])];
        Self { subject, peer, log: Vec::new(), complete: [true; 4], notes, snapshot: None, cold: Vec::new() }
    }

    fn append(&mut self, entry: Entry) {
        apply(&mut self.subject, &entry);
        apply(&mut self.peer, &entry);
        if self.peer.engine.wants_checkpoint() {
            self.peer.save();
        }
        self.log.push(entry);
    }

    fn complete_ranges(&self) -> Vec<Slots> {
        RANGES.into_iter().zip(self.complete).filter_map(|(slots, complete)| complete.then_some(slots)).collect()
    }

    fn random_lookup(&mut self) -> Lookup {
        let random = &mut self.subject.random;
        let table = if random.bool() { Table::Serials } else { Table::Outputs };
        let epoch_table = EpochTable { epoch: random.u32(0..=EPOCHS), table };
        Lookup {
            key: model::key(random.u64(..300)),
            scope: if random.bool() { Scope::EpochTable(epoch_table) } else { Scope::AllSerials },
        }
    }

    fn act(&mut self) -> Result<(), Error> {
        let random = &mut self.subject.random;
        let (epoch, range) = (random.u32(0..=EPOCHS), random.usize(..RANGES.len()));
        let stage = self.subject.model.stages.get(&epoch).copied().unwrap_or(EpochState::Issuing);
        let is_backlogged = self.subject.engine.is_backlogged();
        match random.u8(..100) {
            0..30 if stage <= EpochState::Retired && !is_backlogged => {
                for _ in 0..self.subject.random.u8(1..12) {
                    let table = if self.subject.random.bool() { Table::Serials } else { Table::Outputs };
                    let n = self.subject.random.u64(..300);
                    self.append(Entry::Record(model::record(epoch, table, n)));
                }
            }
            30..33 if epoch > 1 => {
                let next = [EpochState::Retired, EpochState::Expired].into_iter().find(|next| *next > stage);
                self.append(Entry::Stage(epoch, next.unwrap_or(EpochState::Archived)));
            }
            33..43 if !is_backlogged => {
                let note = (self.log.len(), self.complete);
                assert_eq!(self.subject.engine.checkpoint(borsh::to_vec(&note).unwrap()), self.notes.len() as u64);
                self.notes.push(note);
            }
            43 => {
                self.complete[range] = false;
                let held = self.complete_ranges();
                self.subject.engine.retain(&held);
            }
            44..46 => {
                let mut import = self.subject.engine.begin_import(RANGES[range]);
                rig::copy(&mut import, &self.peer.engine.snapshot(), self.subject.random.usize(..2000))?;
                self.complete[range] = true;
                let held = self.complete_ranges();
                self.subject.engine.retain(&held);
                self.subject.engine.adopt(import);
            }
            46 => {
                if let Some((snapshot, model, slots)) = self.snapshot.take() {
                    rig::check_tally(&snapshot, &model, slots);
                } else if self.complete[range] {
                    self.snapshot = Some((self.subject.engine.snapshot(), self.subject.model.clone(), RANGES[range]));
                }
            }
            47 => self.subject.engine.scrub(),
            48..56 => self.look(),
            _ => (0..4).try_for_each(|_| self.subject.step().map(drop))?,
        }
        Ok(())
    }

    /// Some cold reads are left to run after the files have moved on.
    fn look(&mut self) {
        if let Some((read, lookup, model)) = self.cold.pop() {
            assert_eq!(self.subject.engine.finish_read(read.run()), model.answer(lookup));
        }
        for _ in 0..8 {
            let lookup = self.random_lookup();
            if self.complete_ranges().iter().any(|slots| slots.contains(&lookup.key)) {
                match self.subject.engine.lookup(&lookup) {
                    Probe::Ready(answer) => assert_eq!(answer, self.subject.model.answer(lookup)),
                    Probe::Cold(read) if self.cold.is_empty() => {
                        self.cold.push((read, lookup, self.subject.model.clone()))
                    }
                    Probe::Cold(read) => {
                        assert_eq!(self.subject.engine.finish_read(read.run()), self.subject.model.answer(lookup))
                    }
                }
            }
        }
    }

    /// The engine must come back exactly as at one checkpoint, and not one older than it had called durable.
    fn restart(&mut self) {
        let durable = self.subject.engine.durable() as usize;
        (self.snapshot, self.cold) = (None, Vec::new());
        // The start itself may be cut short too.
        for writes in [self.subject.random.u64(..4), u64::MAX] {
            if self.subject.random.bool() {
                self.subject.disk.crash()
            } else {
                self.subject.disk.kill()
            }
            self.subject.disk.fail_after(writes);
            assert_eq!(self.subject.reopen().is_err(), self.subject.disk.has_failed());
        }
        let note = self.subject.engine.note().map_or((0, [true; 4]), |note| borsh::from_slice(note).unwrap());
        assert!(self.notes[durable..].contains(&note));
        (self.notes, self.complete) = (vec![note], note.1);
        self.subject.model = Model::default();
        for entry in &self.log[..note.0] {
            match entry {
                Entry::Record(record) => {
                    _ = self.subject.model.records.insert((record.key, record.epoch_table()), record.clone())
                }
                Entry::Stage(epoch, state) => _ = self.subject.model.stages.insert(*epoch, *state),
            }
        }
        self.check();
        self.log[note.0..].iter().for_each(|entry| apply(&mut self.subject, entry));
    }

    fn check(&mut self) {
        assert_eq!(self.subject.engine.damaged(), []);
        self.complete_ranges().into_iter().for_each(|slots| self.subject.check(slots));
    }

    /// Once all is quiet, the two replicas agree and no stray file is left.
    fn finish(mut self) {
        self.subject.disk.fail_after(u64::MAX);
        (self.snapshot, self.cold) = (None, Vec::new());
        self.subject.save();
        self.check();
        for slots in self.complete_ranges() {
            assert_eq!(self.subject.engine.snapshot().tally(slots), self.peer.engine.snapshot().tally(slots));
        }
        let files = self.subject.disk.mount().list().unwrap();
        assert_eq!(files.iter().filter(|name| name.ends_with(".run")).count() as u64, self.subject.engine.usage().runs);
    }
}

fn apply(rig: &mut Rig, entry: &Entry) {
    match entry {
        Entry::Record(record) => rig.insert(record.clone()),
        Entry::Stage(epoch, state) => rig.advance(*epoch, *state),
    }
}

fn configs() -> impl Strategy<Value = Config> {
    (0..40_000u64, 64..600u32, 1..6000u64, 2..5usize, 1..6usize).prop_map(
        |(memory_bytes, page_bytes, run_bytes, fanout, depth)| Config {
            memory_bytes,
            page_bytes,
            run_bytes: run_bytes + 500,
            fanout,
            depth,
            ..Config::tiny()
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(ProptestConfig::default().cases / 4) })]

    #[test]
    fn answers_match_the_model_through_crashes(seed: u64, config in configs()) {
        let mut history = History::new(seed, config);
        history.subject.disk.fail_after(history.subject.random.u64(..500));
        for _ in 0..600 {
            if history.act().is_err() {
                history.restart();
                history.subject.disk.fail_after(history.subject.random.u64(..500));
            }
        }
        history.restart();
        history.finish();
    }
}

#[test]
fn a_crash_at_every_write_leaves_a_checkpoint() {
    for writes in 0.. {
        let mut history = History::new(7, Config::tiny());
        history.subject.disk.fail_after(writes);
        if (0..250).all(|_| history.act().is_ok()) {
            assert!(writes > 300, "the history has only {writes} writes");
            return;
        }
        history.restart();
        history.finish();
    }
}
