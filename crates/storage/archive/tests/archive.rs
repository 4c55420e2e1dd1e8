//! Bases, pruning and reading back, with the test standing in for the leader and the stores.

#![allow(clippy::unwrap_used)]

use proptest::prelude::*;
use std::collections::BTreeSet;
use tallow_archive::{
    Appended, Archive, ArchiveInputCopy, Base, Bucket, Chain, Condition, Error, Flaw, Reader, Scrubbed, SimBucket, Tip,
    TipState,
};
use tallow_protocol::fixture::{self, claim, write};
use tallow_protocol::message::peer::{LogEntry, Payload};
use tallow_protocol::message::recover::{InputCopy, Parcel};
use tallow_protocol::{Entry, Generation, History, Key, Kind, Ledger, Mark, NodeId, Slots, Summary, Term};
use tallow_protocol::{Lot, Route};

const HALVES: [Slots; 2] = [Slots { first: 0, last: 0x7fff }, Slots { first: 0x8000, last: 0xffff }];

/// A bank that writes one note in each object of its log. Its pieces are lists of keys.
struct Bank {
    bucket: SimBucket,
    archive: Archive,
    tip: Tip,
    summary: Summary,
    keys: BTreeSet<Key>,
}

impl Bank {
    fn new() -> Self {
        let (bucket, summary) =
            (SimBucket::new(), Summary { history: History::default(), ledger: Ledger::new(fixture::view(1)) });
        let mut bank = Self { archive: bucket.archive(), bucket, tip: Tip::default(), summary, keys: BTreeSet::new() };
        bank.begin_chain();
        let opening = bank.commit(Payload::Opening(Term { number: 1, ..Term::default() }));
        bank.ship(vec![opening]);
        bank
    }

    fn begin_chain(&mut self) {
        let first = self.tip.number + 1;
        self.tip.state.chain = Some(Chain { first, began_at: 0, is_from_genesis: first == 1, last_summary: first });
        self.ship(Vec::new());
    }

    fn commit(&mut self, payload: Payload) -> LogEntry {
        let entry = LogEntry::after(self.summary.history.head().hash, 1, payload);
        self.summary.history.push(entry.opens(), entry.hash);
        entry
    }

    fn spend(&mut self) -> LogEntry {
        let note = write(Kind::Note, 1, self.keys.len() as u64, 1);
        self.keys.insert(note.key);
        let entry = Entry::Claims(vec![claim([note])]);
        self.summary.ledger.apply(0, &entry);
        self.commit(Payload::Entry(borsh::to_vec(&entry).unwrap().into()))
    }

    fn ship(&mut self, entries: Vec<LogEntry>) {
        let (mut chain, number) = (self.tip.state.chain.unwrap(), self.tip.number + 1);
        chain.last_summary = if number % 5 == 0 { number } else { chain.last_summary };
        let summary = (chain.last_summary == number).then(|| self.summary.clone());
        let state = TipState { mark: self.summary.history.head(), chain: Some(chain), ..TipState::default() };
        let Appended::Done(tip) = self.archive.append(&self.tip, state, entries, summary).unwrap() else {
            panic!("it is taken")
        };
        self.tip = *tip;
    }

    fn run(&mut self, objects: usize) {
        for _ in 0..objects {
            let entry = self.spend();
            self.ship(vec![entry]);
        }
    }

    fn base(&self, slots: Slots) -> Base {
        let base = Base {
            object: self.tip.number,
            time: 0,
            slots,
            store: NodeId(10),
            nonce: self.bucket.names().len() as u32,
            anchor: self.tip.anchor(),
        };
        let keys = Vec::from_iter(self.keys.iter().filter(|key| slots.contains(key)));
        for (piece, number) in keys.chunks(3).zip(1..) {
            self.archive.write_piece(&base, number, &borsh::to_vec(piece).unwrap().into()).unwrap();
        }
        self.archive.finish_base(&base, keys.chunks(3).len() as u64).unwrap();
        base
    }

    fn prune(&self) {
        while self.archive.prune(&self.archive.catalogue().unwrap()).unwrap() {}
    }

    /// The keys that a reader gets, and how much damage it met.
    fn read(&self, has: Option<Mark>) -> (BTreeSet<Key>, usize) {
        let mut reader = Reader::new(Slots::ALL, self.archive.tip().unwrap().number, has);
        let (mut keys, mut damage) = (BTreeSet::new(), 0);
        while let Some(page) = reader.read(&self.archive).unwrap() {
            keys.extend(page.chunks.iter().flat_map(|chunk| borsh::from_slice::<Vec<Key>>(chunk).unwrap()));
            keys.extend(page.records.iter().map(|record| record.key));
            damage += page.damage.len();
            self.bucket.set_condition(Condition::Down);
            assert!(
                matches!(reader.read(&self.archive), Err(Error::Bucket(_)) | Ok(None)),
                "an outage passed for damage"
            );
            self.bucket.set_condition(Condition::Sound);
        }
        (keys, damage)
    }

    /// The keys that `tallow recover` gets, unless it refuses.
    fn restore(&self, skips_damage: bool) -> Option<BTreeSet<Key>> {
        let mut input_copy =
            ArchiveInputCopy::open(self.archive.clone(), |call| call(), skips_damage, |_| {}).ok()??;
        let (route, slots, head, origins) = (Route::Command, Slots::ALL, Mark::default(), Vec::new());
        let lot = Lot {
            input_copy: NodeId(0),
            route,
            slots,
            complete: Default::default(),
            after: None,
            head,
            origins,
            with_feeds: true,
        };
        let (mut keys, mut next) = (BTreeSet::new(), Some(bytes::Bytes::new()));
        while let Some(cursor) = next.as_deref() {
            let Parcel { chunks, records, next: following } = input_copy.read(&lot, cursor)?;
            keys.extend(chunks.iter().flat_map(|chunk| borsh::from_slice::<Vec<Key>>(chunk).unwrap()));
            keys.extend(records.iter().map(|record| record.key));
            next = following;
        }
        Some(keys)
    }

    /// Begins a chain at the bank's first day, as a leader with the whole log does.
    fn begin_again(&mut self) {
        let first = self.tip.number + 1;
        self.summary = Summary { history: History::default(), ledger: Ledger::new(fixture::view(1)) };
        self.tip.state.chain = Some(Chain { first, began_at: 0, is_from_genesis: true, last_summary: first });
        self.ship(Vec::new());
    }

    /// The flaws that the stores find, and leave notes of.
    fn scrub(&self) -> Vec<Flaw> {
        let catalogue = self.archive.catalogue().unwrap();
        let walks = catalogue.chained_bases().map(|base| catalogue.scrub_base(base)).chain([catalogue.scrub_log()]);
        let finish = |mut walk| loop {
            match self.archive.scrub(&walk).unwrap() {
                Scrubbed::Partly(rest) => walk = *rest,
                Scrubbed::Wholly(flaw) => break flaw,
            }
        };
        walks.filter_map(finish).collect()
    }

    fn is_complete(&self) -> bool {
        self.archive.catalogue().unwrap().complete().covers(Slots::ALL)
    }

    fn name(&self, part: &str) -> String {
        self.bucket.names().into_iter().find(|name| name.contains(part)).unwrap()
    }

    fn is_restorable(&self) -> bool {
        self.archive.verify(|_| true, |_| {}).unwrap().restorable.covers(Slots::ALL)
    }

    fn damage(&self, part: &str) {
        self.bucket.damage(&self.name(part), 30);
    }
}

#[test]
fn a_store_that_has_the_start_of_the_log_reads_only_the_rest() {
    let mut bank = Bank::new();
    bank.run(40);
    let (has, old) = (bank.tip.state.mark, bank.keys.clone());
    bank.run(3);
    bank.base(Slots::ALL);
    bank.run(3);
    assert_eq!(bank.read(Some(has)).0.intersection(&old).count(), 1, "all but the object that has its mark is spared");
    assert!(bank.read(Some(has)).0.is_superset(&(&bank.keys - &old)));
    assert_eq!(bank.read(Some(has.forked())), (bank.keys.clone(), 0));
}

#[test]
fn the_archive_keeps_two_bases_and_the_older_makes_up_for_damage_to_the_newer() {
    let (mut bank, mut newest) = (Bank::new(), Vec::new());
    for _ in 0..5 {
        bank.run(30);
        newest = HALVES.map(|slots| bank.base(slots)).into();
        bank.prune();
    }
    let count = |part| bank.bucket.names().iter().filter(|name| name.contains(part)).count();
    assert_eq!((count("/bases/"), count("/log/")), (4, 32));
    bank.damage(&format!("pieces/{}", newest[0]));
    assert_eq!((bank.read(None), bank.is_restorable()), ((bank.keys.clone(), 0), true));
    bank.damage("log/000000/000/140");
    let (keys, damage) = bank.read(None);
    assert!(damage == 1 && keys.len() + 1 >= bank.keys.len() && !bank.is_restorable());
}

#[test]
fn after_a_gap_it_is_incomplete_and_prunes_nothing_until_every_slot_has_a_new_base() {
    let mut bank = Bank::new();
    for _ in 0..2 {
        bank.run(10);
        bank.base(Slots::ALL);
    }
    (0..10).for_each(|_| _ = bank.spend());
    bank.begin_chain();
    bank.run(2);
    let before = bank.bucket.names();
    bank.base(HALVES[0]);
    bank.prune();
    assert_eq!(bank.archive.catalogue().unwrap().complete(), HALVES[0].into());
    assert!(before.iter().all(|name| bank.bucket.names().contains(name)) && !bank.is_restorable());
    assert_eq!(bank.restore(false), None);
    bank.base(HALVES[1]);
    assert_eq!((bank.read(None), bank.is_restorable()), ((bank.keys.clone(), 0), true));
}

#[test]
fn a_writer_that_is_resumed_after_its_next_name_was_pruned_is_told_so() {
    let mut bank = Bank::new();
    let images = [Tip::default(), bank.tip.clone()];
    for _ in 0..2 {
        bank.run(10);
        bank.base(Slots::ALL);
    }
    bank.prune();
    for image in images {
        assert_eq!(bank.archive.append(&image, image.state.clone(), Vec::new(), None).unwrap(), Appended::Orphaned);
    }
    assert!(bank.archive.verify(|_| true, |_| {}).unwrap().is_sound());
}

#[test]
fn verifying_names_a_missing_first_object_and_books_that_end_early() {
    let mut bank = Bank::new();
    bank.run(6);
    let first = bank.bucket.names().into_iter().find(|name| name.ends_with("log/000000/000/001")).unwrap();
    bank.bucket.remove(&first).unwrap();
    let found = bank.archive.verify(|_| true, drop).unwrap();
    assert_eq!((&found.damage[..], found.has_books()), (&["log/000000/000/001".to_owned()][..], true));
    bank.base(Slots::ALL);
    bank.damage("log/000000/000/006");
    let found = bank.archive.verify(|_| true, drop).unwrap();
    assert!(found.restorable.covers(Slots::ALL) && !found.has_books() && !found.is_sound());
}

/// hole-1
#[test]
fn a_restore_takes_no_record_that_its_books_cannot_account_for() {
    let mut bank = Bank::new();
    bank.run(3);
    let counted = bank.keys.clone();
    bank.run(3);
    bank.damage("log/000000/000/006");
    assert_eq!([false, true].map(|skips_damage| bank.restore(skips_damage)), [None, Some(counted)]);
}

#[test]
fn a_base_that_lacks_a_piece_never_counts() {
    let bank = Bank::new();
    let base = Base { object: 1, time: 0, slots: Slots::ALL, store: NodeId(10), nonce: 0, anchor: None };
    [1, 3].into_iter().for_each(|number| bank.archive.write_piece(&base, number, &"rows".into()).unwrap());
    assert!(matches!(bank.archive.finish_base(&base, 3), Err(Error::Damaged(_))));
    assert_eq!(bank.archive.drafts(&bank.archive.catalogue().unwrap()).unwrap(), [(base, 3)]);
}

#[test]
fn closing_takes_the_next_name_once_and_keeps_the_books() {
    let (mut bank, generation) = (Bank::new(), Generation { number: 1, nonce: 0 });
    bank.run(6);
    let closed = bank.archive.close(generation).unwrap().unwrap();
    assert_eq!(bank.archive.close(generation).unwrap().as_ref(), Some(&closed));
    assert_eq!(bank.archive.append(&bank.tip, bank.tip.state.clone(), Vec::new(), None).unwrap(), Appended::Taken);
    assert_eq!(bank.archive.summary(&closed).unwrap(), Some(bank.summary));
}

/// ark-2
#[test]
fn a_base_does_not_count_once_the_number_of_its_object_means_a_later_entry() {
    let mut bank = Bank::new();
    let earlier = bank.tip.clone();
    let mut entries = Vec::new();
    for _ in 0..5 {
        entries.push(bank.spend());
        bank.ship(entries[entries.len() - 1..].into());
    }
    bank.bucket.roll_back(5);
    bank.base(Slots::ALL);
    bank.tip = earlier;
    bank.ship(entries);
    bank.run(8);
    assert_eq!(bank.restore(false), Some(bank.keys.clone()));
    assert_eq!(bank.archive.catalogue().unwrap().bases, []);
}

/// ark-8
#[test]
fn objects_that_do_not_follow_each_other_are_damage() {
    let mut bank = Bank::new();
    let (earlier, first) = (bank.tip.clone(), bank.spend());
    bank.ship(vec![first.clone()]);
    let name = bank.name("000/003");
    let lost = bank.bucket.read(std::slice::from_ref(&name)).unwrap().remove(0).unwrap();
    bank.bucket.roll_back(1);
    let second = bank.spend();
    bank.tip = earlier;
    bank.ship(vec![first, second]);
    bank.run(7);
    bank.bucket.remove(&name).unwrap();
    bank.bucket.create(&name, lost).unwrap();
    assert_eq!((bank.restore(false), bank.is_restorable()), (None, false));
    assert_eq!((bank.scrub(), bank.is_complete()), (vec![Flaw::Log(3)], false));
}

/// ark-6
#[test]
fn a_new_chain_that_has_not_caught_up_hides_nothing_of_the_one_before() {
    let mut bank = Bank::new();
    bank.run(6);
    let all_but_last = bank.keys.clone();
    bank.run(1);
    bank.begin_again();
    assert_eq!((bank.restore(false), bank.is_restorable()), (Some(bank.keys.clone()), true));
    bank.damage("000/009");
    assert_eq!([false, true].map(|skips_damage| bank.restore(skips_damage)), [None, Some(all_but_last)]);
    assert!(!bank.is_restorable());
}

/// ark-12
#[test]
fn a_chain_from_the_first_day_is_all_that_a_restore_reads() {
    let mut bank = Bank::new();
    bank.run(3);
    let given_up = bank.keys.clone();
    bank.begin_again();
    let generation = Generation { number: 1, nonce: 0 };
    let opening = bank.commit(Payload::Opening(Term { generation, number: 2, nonce: 0 }));
    bank.ship(vec![opening]);
    bank.run(2);
    assert_eq!(bank.restore(false), Some(&bank.keys - &given_up));
}

/// ark-19
#[test]
fn a_last_object_that_is_mended_after_the_closing_is_read() {
    let mut bank = Bank::new();
    bank.run(4);
    bank.damage("000/006");
    bank.archive.close(Generation { number: 1, nonce: 0 }).unwrap().unwrap();
    assert_eq!(bank.restore(false), None);
    bank.bucket.mend();
    assert_eq!((bank.restore(false), bank.is_restorable()), (Some(bank.keys.clone()), true));
}

/// ark-15
#[test]
fn the_log_makes_up_for_a_piece_that_cannot_be_read_but_an_unreadable_last_object_is_never_skipped() {
    let mut bank = Bank::new();
    bank.run(9);
    bank.base(Slots::ALL);
    bank.bucket.make_unreadable(&bank.name("/pieces/"));
    assert_eq!((bank.restore(false), bank.is_restorable()), (Some(bank.keys.clone()), true));
    bank.bucket.make_unreadable(&bank.name("log/000000/000/011"));
    assert_eq!(bank.restore(true), None);
}

/// S3 says to repeat a read that has met `InternalError`, so no number of those makes an object damaged (field-9).
#[test]
fn an_object_that_the_bucket_fails_to_read_is_never_damage() {
    for part in ["log/000000/000/004", "/pieces/", "/bases/"] {
        let mut bank = Bank::new();
        bank.run(9);
        bank.base(Slots::ALL);
        bank.bucket.make_unreadable(&bank.name(part));
        let catalogue = bank.archive.catalogue().unwrap();
        let mut walk =
            if part.starts_with('/') { catalogue.scrub_base(&catalogue.bases[0]) } else { catalogue.scrub_log() };
        let mut failures = 0;
        while failures < 50 {
            match bank.archive.scrub(&walk) {
                Ok(Scrubbed::Partly(rest)) => walk = *rest,
                Ok(Scrubbed::Wholly(flaw)) => panic!("the walk ended with {flaw:?} at {part}"),
                Err(_) => failures += 1,
            }
        }
        let found = bank.archive.verify(|_| true, drop).unwrap();
        assert!(found.damage.is_empty() && found.unreadable.len() == 1 && !found.is_sound() && bank.is_complete());
        bank.bucket.mend();
        while let Scrubbed::Partly(rest) = bank.archive.scrub(&walk).unwrap() {
            walk = *rest;
        }
        assert!(bank.archive.catalogue().unwrap().flaws.is_empty());
    }
}

/// Even a restore that may skip damage gives up no record for a failed read, and it goes on with whichever copy comes back.
#[test]
fn a_restore_waits_for_an_unreadable_object_that_nothing_makes_up_for() {
    const LOG: &str = "log/000000/000/004";
    // The log is damaged or unreadable, and then the base, or else the log, is read again.
    for (is_log_damaged, still_unreadable) in [(true, None), (false, Some(LOG)), (false, Some("/pieces/"))] {
        let mut bank = Bank::new();
        bank.run(9);
        bank.base(Slots::ALL);
        bank.run(3);
        bank.bucket.make_unreadable(&bank.name("/pieces/"));
        if is_log_damaged {
            bank.damage(LOG)
        } else {
            bank.bucket.make_unreadable(&bank.name(LOG))
        }
        assert_eq!(bank.restore(true), None);

        let (mut reader, mut keys) = (Reader::new(Slots::ALL, bank.tip.number, None), BTreeSet::new());
        let mut read_on = || {
            while let Some(page) = reader.read(&bank.archive)? {
                assert_eq!(page.damage, []);
                keys.extend(page.chunks.iter().flat_map(|chunk| borsh::from_slice::<Vec<Key>>(chunk).unwrap()));
                keys.extend(page.records.iter().map(|record| record.key));
            }
            Ok(())
        };
        assert!(matches!(read_on(), Err(Error::Unreadable(..))));
        bank.bucket.mend();
        is_log_damaged.then(|| bank.damage(LOG));
        still_unreadable.inspect(|part| bank.bucket.make_unreadable(&bank.name(part)));
        read_on().unwrap();
        assert_eq!(keys, bank.keys);
    }
}

/// ark-7, spec-4
#[test]
fn nothing_is_pruned_in_favour_of_bases_that_have_lost_a_piece() {
    let mut bank = Bank::new();
    for round in 0..4 {
        bank.run(5);
        let base = bank.base(Slots::ALL);
        (round >= 2).then(|| bank.bucket.remove(&bank.name(&format!("pieces/{base}"))).unwrap());
        bank.prune();
    }
    assert_eq!(bank.restore(false), Some(bank.keys.clone()));
}

/// kb-12
#[test]
fn damage_that_a_scrub_finds_leaves_the_archive_incomplete_until_a_new_base() {
    let mut bank = Bank::new();
    bank.run(10);
    assert_eq!((bank.scrub(), bank.is_complete()), (vec![], true));
    bank.damage("000/004");
    assert_eq!((bank.scrub(), bank.is_complete()), (vec![Flaw::Log(4)], false));
    let base = bank.base(Slots::ALL);
    assert_eq!((bank.scrub(), bank.is_complete()), (vec![], true));
    bank.damage("/pieces/");
    assert_eq!((bank.scrub(), bank.is_complete()), (vec![Flaw::Base(base)], false));
    for _ in 0..2 {
        bank.run(5);
        bank.base(Slots::ALL);
    }
    bank.prune();
    assert_eq!((bank.scrub(), bank.archive.catalogue().unwrap().flaws), (vec![], vec![]));
    assert!(bank.archive.verify(|_| true, drop).unwrap().is_sound());
}

/// field-5
#[test]
fn a_bucket_that_lists_nothing_fails_the_probe() {
    let bucket = SimBucket::new();
    bucket.set_condition(Condition::ListsNothing);
    assert!(matches!(bucket.archive().probe(), Err(Error::Unlisted)));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Whatever is damaged, a reader that misses a record says so, and so does verifying.
    #[test]
    fn no_record_is_missed_in_silence(
        steps in prop::collection::vec((1..8usize, 0..4usize), 1..12),
        victims in prop::collection::vec(any::<prop::sample::Index>(), 0..3),
    ) {
        let mut bank = Bank::new();
        for (objects, what) in steps {
            bank.run(objects);
            HALVES.get(what).into_iter().for_each(|slots| _ = bank.base(*slots));
            bank.prune();
        }
        prop_assert_eq!(bank.archive.summary(&bank.tip).unwrap(), Some(bank.summary.clone()));
        prop_assert!(bank.archive.verify(|_| true, drop).unwrap().is_sound());
        victims.iter().enumerate().for_each(|(at, victim)| bank.bucket.damage(victim.get(&bank.bucket.names()).as_str(), 25 + at));
        let (keys, damage) = bank.read(None);
        prop_assert!(keys == bank.keys || damage > 0 && !bank.is_restorable());
        prop_assert!(bank.restore(false).map_or(!victims.is_empty(), |keys| keys == bank.keys));
        prop_assert!(damage == 0 || !victims.is_empty());
        prop_assert_eq!(bank.archive.verify(|_| true, |_| {}).unwrap().is_sound(), victims.is_empty());
    }
}
