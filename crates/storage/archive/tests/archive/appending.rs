//! Creates that overlap the looks which confirm them, and what pruning must do for those looks.

use crate::Bank;
use bytes::Bytes;
use std::io;
use std::sync::{Arc, Mutex};
use tallow_archive::{Appended, Archive, Bucket, Pruning, SimBucket, Tip, Unconfirmed};
use tallow_protocol::{Generation, Slots};

fn create(archive: &Archive, tip: &Tip) -> Option<Unconfirmed> {
    archive.create_after(tip, tip.state.clone(), Vec::new(), None).unwrap()
}

fn create_two(archive: &Archive, tip: &Tip) -> [Unconfirmed; 2] {
    let first = create(archive, tip).unwrap();
    let second = create(archive, first.tip()).unwrap();
    [first, second]
}

fn log_names(bucket: &SimBucket) -> Vec<String> {
    bucket.names().into_iter().filter(|name| name.contains("/log/")).collect()
}

/// After each removal, every writer that was ever paused is resumed on a copy of the bucket.
#[derive(Debug)]
struct Resuming {
    bucket: SimBucket,
    tips: Vec<Tip>,
    /// How many objects of the log each call removed, and how many writers found their names free.
    seen: Mutex<(Vec<usize>, usize)>,
}

impl Bucket for Resuming {
    fn url(&self) -> &str {
        self.bucket.url()
    }

    fn create(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.bucket.create(name, bytes)
    }

    fn read(&self, names: &[String]) -> io::Result<Vec<Option<Bytes>>> {
        self.bucket.read(names)
    }

    fn read_start(&self, name: &str, length: usize) -> io::Result<Option<Bytes>> {
        self.bucket.read_start(name, length)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.bucket.list(folder)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.bucket.remove(name)?;
        for tip in &self.tips {
            let copy = self.bucket.undamaged().archive();
            let Some(object) = create(&copy, tip) else { continue };
            self.seen.lock().unwrap().1 += 1;
            let outcome = copy.confirm(&object).unwrap();
            assert!(!matches!(outcome, Appended::Done(_)), "a writer went on from {} once {name} was gone", tip.number);
        }
        Ok(())
    }

    fn remove_all(&self, names: &[String]) -> io::Result<()> {
        self.seen.lock().unwrap().0.push(names.iter().filter(|name| name.contains("/log/")).count());
        names.iter().rev().try_for_each(|name| self.remove(name))
    }
}

#[test]
fn no_paused_writer_goes_on_at_any_moment_of_a_pruning_that_removes_objects_side_by_side() {
    let (mut bank, mut tips) = (Bank::new(), Vec::new());
    for _ in 0..30 {
        tips.extend([bank.tip.clone(), bank.archive.tip().unwrap()]);
        bank.run(1);
    }
    for _ in 0..2 {
        bank.base(Slots::ALL);
        bank.run(5);
    }
    let bucket = Arc::new(Resuming { bucket: bank.bucket.clone(), tips, seen: Mutex::default() });
    let (archive, mut pruning) = (Archive::new(bucket.clone(), SimBucket::key()), Pruning::default());
    while archive.prune(&archive.catalogue().unwrap(), &mut pruning).unwrap() {}
    let (rounds, resumed) = &*bucket.seen.lock().unwrap();
    assert_eq!(rounds, &[1, 6, 8, 8, 7]);
    assert!(*resumed > 500, "{resumed}");
}

#[test]
fn a_writer_needs_no_listing_from_its_second_object_on() {
    let mut bank = Bank::new();
    bank.run(20);
    bank.tip = bank.archive.tip().unwrap();
    bank.run(1);
    let calls = bank.bucket.calls();
    for object in create_two(&bank.archive, &bank.tip) {
        assert_eq!(bank.archive.confirm(&object).unwrap(), Appended::Done(object.tip().clone().into()));
    }
    assert_eq!(bank.bucket.calls() - calls, 2 * 3);
}

/// A leader's three objects, and the closing of a recovery that has chased it.
#[test]
fn no_chain_goes_on_past_a_hole_that_unconfirmed_objects_cover() {
    for (count, is_refilled) in (1..=4).flat_map(|count| [(count, false), (count, true)]) {
        let mut bank = Bank::new();
        bank.run(20);
        let hole = log_names(&bank.bucket).pop().unwrap();
        bank.bucket.roll_back(1);
        if is_refilled {
            create(&bank.archive, &bank.archive.tip().unwrap()).unwrap();
        }
        let last = (0..count).fold(bank.tip.clone(), |tip, _| create(&bank.archive, &tip).unwrap().tip().clone());
        let found = bank.archive.catalogue().unwrap();
        assert_eq!((found.tip.number, found.tip.state.chain), (last.number, None), "{count} past the hole");
        assert!(hole.ends_with(found.tip.damage.as_ref().unwrap()) && found.complete().is_empty());
    }
}

#[test]
fn pruning_leaves_no_hole_that_ends_the_chain() {
    let mut bank = Bank::new();
    bank.run(23);
    for _ in 0..2 {
        bank.base(Slots::ALL);
    }
    bank.prune();
    assert_eq!((bank.archive.tip().unwrap(), log_names(&bank.bucket).len()), (bank.tip, 5));
}

#[test]
#[ignore = "known bug: ferry-5"]
#[should_panic(expected = "a writer went on after a recovery had closed the log")]
fn creates_that_land_again_after_a_pruning_vouch_for_no_paused_writer() {
    let mut bank = Bank::new();
    bank.run(20);
    let (paused, names) = (bank.tip.clone(), log_names(&bank.bucket).split_off(14));
    let replays = bank.bucket.read(&names).unwrap();
    bank.tip = bank.archive.close(Generation { number: 1, nonce: 0 }).unwrap().unwrap();
    for _ in 0..2 {
        bank.run(10);
        bank.base(Slots::ALL);
    }
    bank.prune();
    for (name, bytes) in names.iter().zip(replays) {
        assert!(bank.bucket.create(name, bytes.unwrap()).unwrap());
    }
    let outcome = create(&bank.archive, &paused).map(|object| bank.archive.confirm(&object).unwrap());
    assert!(!matches!(outcome, Some(Appended::Done(_))), "a writer went on after a recovery had closed the log");
}

/// A bucket in which a leader appends an object after every second call, until it is shut out.
#[derive(Debug)]
struct Racing(SimBucket, Mutex<(Tip, u32)>);

impl Racing {
    fn call(&self) -> &SimBucket {
        let (tip, calls) = &mut *self.1.lock().unwrap();
        *calls += 1;
        if *calls % 2 == 0 {
            create(&self.0.archive(), tip).into_iter().for_each(|object| tip.clone_from(object.tip()));
        }
        &self.0
    }
}

impl Bucket for Racing {
    fn url(&self) -> &str {
        self.0.url()
    }

    fn create(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        // A create takes as long as two reads, so the two sides do not stay in step.
        self.call().create(name, bytes).inspect(|_| self.1.lock().unwrap().1 += 1)
    }

    fn read(&self, names: &[String]) -> io::Result<Vec<Option<Bytes>>> {
        self.call().read(names)
    }

    fn read_start(&self, name: &str, length: usize) -> io::Result<Option<Bytes>> {
        self.call().read_start(name, length)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.call().list(folder)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.call().remove(name)
    }
}

#[test]
fn a_recovery_closes_the_log_of_a_leader_that_writes_without_a_pause() {
    for calls in 0..2 {
        let mut bank = Bank::new();
        bank.run(20);
        let bucket = Arc::new(Racing(bank.bucket.clone(), Mutex::new((bank.tip.clone(), calls))));
        let closed = Archive::new(bucket.clone(), SimBucket::key()).close(Generation { number: 1, nonce: 0 }).unwrap();
        assert_eq!(closed, Some(bank.archive.tip().unwrap()));
        assert_eq!(closed.unwrap().number, bucket.1.lock().unwrap().0.number + 1);
    }
}
