//! Bases of real storage engines: what each uploads and reads, and that a restore gets exactly the store's rows.

#![allow(clippy::unwrap_used)]

use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tallow_archive::{
    Appended, Archive, Base, Bucket, Chain, Condition, Pruning, Reader, Schedule, SimBucket, TipState,
};
use tallow_disk::SimDisk;
use tallow_protocol::{EpochNumber, EpochState, Job, Kind, NodeId, Record, Slots, fixture};
use tallow_runs::{Chunk, Engine};
use tallow_store::{BaseNeed, BaseWriter};

const PIECE_BYTES: usize = 8 << 10;
/// A serial and an output, as chunks have them.
const PAYMENT_BYTES: u64 = 53 + 21;

/// A bank's records, and its archive. The log's objects are empty, so a restore has only the newest base.
struct Bank {
    bucket: SimBucket,
    archive: Archive,
    records: BTreeMap<(EpochNumber, u64), [Record; 2]>,
    archived: BTreeSet<EpochNumber>,
    random: Rng,
    piece_bytes: usize,
}

/// What a base has cost, in bytes.
struct Traffic {
    up: u64,
    down: u64,
}

impl Bank {
    fn new(seed: u64) -> Self {
        let (bucket, records, archived) = (SimBucket::new(), BTreeMap::new(), BTreeSet::new());
        let (random, piece_bytes) = (Rng::with_seed(seed), PIECE_BYTES);
        Self { archive: bucket.archive(), bucket, records, archived, random, piece_bytes }
    }

    fn pay(&mut self, epoch: EpochNumber, keys: Range<u64>) {
        for n in keys {
            let writes =
                [Kind::Coin, Kind::Output].map(|kind| fixture::write(kind, epoch, n, 1 << self.random.u32(..4)));
            let mut records = fixture::claim(writes).into_records();
            let [mut serial, output] = [(); 2].map(|()| records.next().unwrap());
            serial.witness = (n % 100 == 0).then(|| Box::from(&b"a witness"[..self.random.usize(..9)]));
            self.records.entry((epoch, n)).or_insert([serial, Record { witness: None, ..output }]);
        }
    }

    /// A replica, whose files are unlike those of any other.
    fn replica(&mut self) -> Engine {
        let config = tallow_runs::Config {
            memtable_bytes: self.random.usize(16 << 10..256 << 10),
            ..tallow_runs::Config::tiny()
        };
        let mut engine = Engine::open(SimDisk::new(1).mount(), config).unwrap();
        let mut records = Vec::from_iter(self.records.values().flatten().cloned());
        self.random.shuffle(&mut records);
        for record in records {
            engine.insert(record);
            if engine.wants_checkpoint() {
                settle(&mut engine);
            }
        }
        engine.set_stages(self.archived.iter().map(|epoch| (*epoch, EpochState::Archived)));
        engine
    }

    /// Begins a base after a new object of a chain that needs one.
    fn begin(&mut self, slots: Slots) -> BaseWriter {
        let tip = self.archive.tip().unwrap();
        let chain = Some(Chain { first: 1, began_at: 0, is_from_genesis: false, last_summary: tip.number + 1 });
        let state = TipState { chain, time: tip.number, ..TipState::default() };
        let Appended::Done(tip) = self.archive.append(&tip, state, Vec::new(), None).unwrap() else { panic!("taken") };
        let (object, anchor, nonce) = (tip.number, tip.anchor(), self.random.u32(..));
        BaseWriter::new(Base { object, time: 0, slots, store: NodeId(10), nonce, anchor }, self.piece_bytes)
    }

    /// Takes one step, unless only the finish is left.
    fn step(&self, writer: &mut BaseWriter, engine: &Engine) -> bool {
        match writer.need() {
            BaseNeed::Snapshot => writer.read(&engine.snapshot()).unwrap(),
            BaseNeed::Bucket => writer.exchange(&self.archive).unwrap(),
            BaseNeed::Finish => return false,
        }
        true
    }

    fn base(&mut self, slots: Slots) -> Traffic {
        let (engine, mut writer, read) = (self.replica(), self.begin(slots), self.bucket.bytes_read());
        while self.step(&mut writer, &engine) {}
        writer.finish(&self.archive).unwrap();
        Traffic { up: writer.take_bytes_written(), down: self.bucket.bytes_read() - read }
    }

    fn prune(&self) {
        let mut pruning = Pruning::default();
        while self.archive.prune(&self.archive.catalogue().unwrap(), &mut pruning).unwrap() {}
    }

    fn scrub(&self) {
        let schedule = Schedule { scrub_seconds: 1, ..Schedule::default() };
        let mut scrub = self.archive.catalogue().unwrap().scrub(Some(Slots::ALL), schedule);
        while scrub.steps_left() > 0 {
            self.archive.scrub(&mut scrub).unwrap();
        }
    }

    fn pieces(&self) -> Vec<String> {
        self.bucket.names().into_iter().filter(|name| name.contains("/rows-")).collect()
    }

    fn stored_bytes(&self) -> u64 {
        self.bucket.read(&self.pieces()).unwrap().iter().flatten().map(|it| it.len() as u64).sum()
    }

    /// Restores these slots into an empty engine, and compares it with a replica.
    fn check(&mut self, slots: Slots) {
        let mut engine = Engine::open(SimDisk::new(2).mount(), tallow_runs::Config::tiny()).unwrap();
        let mut reader = Reader::new(slots, self.archive.tip().unwrap().number, None);
        let mut import = engine.begin_pooling(slots, &[], &[]);
        while let Some(page) = reader.read(&self.archive).unwrap() {
            assert_eq!(page.damage, []);
            page.chunks.iter().for_each(|it| import.pool_chunk(&borsh::from_slice::<Chunk>(it).unwrap()).unwrap());
        }
        import.finish_pooling().unwrap();
        engine.pool(import);
        engine.set_stages(self.archived.iter().map(|epoch| (*epoch, EpochState::Archived)));
        settle(&mut engine);
        assert_eq!(engine.snapshot().tally(slots), self.replica().snapshot().tally(slots));
    }
}

fn settle(engine: &mut Engine) {
    engine.checkpoint(Vec::new());
    while let Some(task) = engine.next_task() {
        engine.finish(task.run()).unwrap();
    }
}

#[test]
fn a_base_uploads_only_the_new_rows_and_reads_only_prefixes() {
    let mut bank = Bank::new(1);
    (1..=4).for_each(|epoch| bank.pay(epoch, 0..2000));
    let whole = bank.base(Slots::ALL).up;
    assert!((2.0..2.4).contains(&(whole as f64 / (8000 * PAYMENT_BYTES) as f64)), "{whole}");
    let Traffic { up, down } = bank.base(Slots::ALL);
    assert!(up == 0 && down < whole / 100, "{up} {down}");

    // An old epoch gains serials all over its table.
    bank.pay(1, 2000..2100);
    bank.records.range_mut((1, 2000)..(2, 0)).for_each(|(_, records)| records[1].epoch = 5);
    let Traffic { up, down } = bank.base(Slots::ALL);
    assert!(up < 2 * 100 * (PAYMENT_BYTES + 12) && down < 2000 * 8 + whole / 100, "{up} {down}");
    bank.check(Slots::ALL);
}

#[test]
fn tombstones_are_uploaded_once_and_the_records_that_they_replace_are_pruned() {
    let mut bank = Bank::new(2);
    for epoch in 1..=8 {
        bank.pay(epoch, u64::from(epoch) * 10_000..u64::from(epoch) * 10_000 + 2000);
    }
    let whole = bank.base(Slots::ALL).up;
    for epoch in 1..=8 {
        bank.archived.insert(epoch);
        let Traffic { up, down } = bank.base(Slots::ALL);
        assert!(up < 2 * 2000 * 13 && down < 2000 * 8 + whole / 100, "{epoch}: {up} {down}");
        bank.prune();
        bank.check(Slots::ALL);
    }
    (0..5).for_each(|_| _ = bank.base(Slots::ALL));
    bank.prune();
    assert!(bank.stored_bytes() < 2 * 16_000 * 13, "{}", bank.stored_bytes());
}

#[test]
fn a_record_that_the_bank_has_given_up_or_replaced_leaves_the_archive() {
    let mut bank = Bank::new(3);
    bank.pay(1, 0..5000);
    let whole = bank.base(Slots::ALL).up;
    bank.records.remove(&(1, 7));
    bank.records.get_mut(&(1, 8)).unwrap()[0].witness = Some(Box::from(&b"another"[..]));
    assert!(bank.base(Slots::ALL).up < whole / 10);
    bank.check(Slots::ALL);
}

#[test]
fn a_damaged_copy_loses_nothing_and_only_its_piece_is_written_again() {
    for copies in [1, 2] {
        let mut bank = Bank::new(4);
        bank.pay(1, 0..5000);
        bank.base(Slots::ALL);
        let victim = bank.pieces()[3].clone();
        [victim.clone(), victim.replace("rows-1", "rows-2")][..copies].iter().for_each(|it| bank.bucket.damage(it, 40));
        bank.scrub();
        let catalogue = bank.archive.catalogue().unwrap();
        assert_eq!((catalogue.complete().covers(Slots::ALL), catalogue.based_since(0).is_empty()), (copies == 1, true));
        (copies == 1).then(|| bank.check(Slots::ALL));
        assert!((1..3 * PIECE_BYTES as u64).contains(&bank.base(Slots::ALL).up));
        bank.check(Slots::ALL);
        (0..5).for_each(|_| _ = bank.base(Slots::ALL));
        bank.prune();
        assert!(bank.archive.verify(|_| true, drop).unwrap().damage.iter().all(|name| name.starts_with("log/")));
        assert!(!bank.bucket.names().iter().any(|it| *it == victim || it.contains("damaged") || it.contains("worn")));
    }
}

/// A store's backup may make up for what a restore passes over, and then the store's digests show no change.
#[test]
fn a_piece_that_a_restore_has_found_lost_is_in_no_later_base() {
    let mut bank = Bank::new(7);
    bank.pay(1, 0..1000);
    bank.base(Slots::ALL);
    let victim = bank.pieces()[3].clone();
    [victim.replace("rows-1", "rows-2"), victim].iter().for_each(|name| bank.bucket.damage(name, 40));
    let mut reader = Reader::new(Slots::ALL, bank.archive.tip().unwrap().number, None);
    while reader.read(&bank.archive).unwrap().is_some() {}
    bank.base(Slots::ALL);
    bank.check(Slots::ALL);
}

#[test]
fn a_table_that_changes_for_every_base_stays_in_few_pieces() {
    let mut bank = Bank::new(5);
    let up: u64 = (0..100).map(|round| (bank.pay(1, round * 5..round * 5 + 5), bank.base(Slots::ALL).up).1).sum();
    let newest = bank.archive.catalogue().unwrap().bases[0];
    assert!(bank.archive.index(&newest).unwrap().unwrap().pieces.len() <= 2 * 36);
    assert!(up < 8 * 500 * PAYMENT_BYTES, "{up}");
    bank.check(Slots::ALL);
}

/// Two resumptions of one image of a store draw the same name for their base.
#[test]
fn of_two_writers_with_one_name_and_different_rows_one_gives_up() {
    let mut bank = Bank::new(6);
    bank.pay(1, 0..10);
    bank.base(Slots::ALL);
    let base = bank.archive.catalogue().unwrap().bases[0];
    bank.bucket.remove(&bank.bucket.names().into_iter().find(|name| name.contains("/bases/")).unwrap()).unwrap();
    bank.pay(1, 10..20);
    let (engine, mut twin) = (bank.replica(), BaseWriter::new(base, PIECE_BYTES));
    (0..2).for_each(|_| _ = bank.step(&mut twin, &engine));
    assert!(matches!(twin.exchange(&bank.archive), Err(tallow_archive::Error::Damaged(_))));
}

#[test]
fn whatever_happens_between_and_during_bases_a_restore_gets_exactly_the_stores_rows() {
    for seed in 0..40 {
        let mut bank = Bank::new(seed);
        bank.piece_bytes = [100, 600, 3000][seed as usize % 3];
        let mut random = Rng::with_seed(seed);
        for _ in 0..12 {
            for _ in 0..random.usize(..4) {
                // Keys repeat across epochs, so tombstones have twins.
                let (epoch, first) = (random.u32(1..6), random.u64(..300));
                match random.usize(..12) {
                    0 => _ = bank.archived.insert(epoch),
                    // A recovery has gone on from another history.
                    1 => bank.records.retain(|_, _| random.usize(..30) > 0),
                    2 => _ = bank.archived.remove(&epoch),
                    3 => {
                        random.choice(bank.pieces()).into_iter().for_each(|name| bank.bucket.remove(&name).unwrap());
                    }
                    4 => {
                        let names = bank.bucket.names().into_iter().filter(|name| !name.contains("/log/"));
                        random
                            .choice(Vec::from_iter(names))
                            .inspect(|name| bank.bucket.damage(name, random.usize(..200)));
                        bank.scrub();
                    }
                    _ => bank.pay(epoch, first..first + random.u64(..80)),
                }
            }
            let cut = [0x4000, 0x8000, 0x8000, 0x8000][random.usize(..4)];
            let ranges = [Slots { first: 0, last: cut - 1 }, Slots { first: cut, last: u16::MAX }];
            for slots in if random.usize(..5) == 0 { &[Slots::ALL][..] } else { &ranges } {
                let (mut engine, mut writer) = (bank.replica(), bank.begin(*slots));
                while bank.step(&mut writer, &engine) {
                    match random.usize(..60) {
                        0 if bank.archived.insert(random.u32(1..6)) => engine = bank.replica(),
                        1 => bank.prune(),
                        2..6 if writer.need() == BaseNeed::Bucket => {
                            bank.bucket.set_condition([Condition::Down, Condition::LosesReplies][random.usize(..2)]);
                            _ = writer.exchange(&bank.archive);
                            bank.bucket.set_condition(Condition::Sound);
                        }
                        _ => {}
                    }
                }
                writer.finish(&bank.archive).unwrap();
                bank.prune();
            }
            bank.check(Slots::ALL);
        }
    }
}
