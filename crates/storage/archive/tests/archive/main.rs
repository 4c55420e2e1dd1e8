//! Bases, pruning and reading back, with the test standing in for the leader and the stores.

#![allow(clippy::unwrap_used)]

mod appending;
mod copies;
mod strays;
mod unreadable;

use proptest::prelude::*;
use std::collections::BTreeSet;
use tallow_archive::{
    Appended, Archive, ArchiveInputCopy, Base, Bucket, Chain, Condition, Error, Flaw, Index, Piece, PieceId, Pruning,
    Reader, Schedule, SimBucket, Span, Tip, TipState,
};
use tallow_protocol::fixture::{self, claim, write};
use tallow_protocol::message::peer::{LogEntry, Payload};
use tallow_protocol::message::recover::{InputCopy, Parcel};
use tallow_protocol::{Entry, Generation, History, Key, Kind, Ledger, Mark, NodeId, Slots, Summary, Term};
use tallow_protocol::{MergeJob, Route};

const HALVES: [Slots; 2] = [Slots { first: 0, last: 0x7fff }, Slots { first: 0x8000, last: 0xffff }];

/// Each scrub reads everything.
const DAILY: Schedule = Schedule { base_seconds: 7 * DAY, scrub_seconds: DAY };
const DAY: u64 = 24 * 60 * 60;

/// A bank that writes one note in each object of its log. Its pieces are lists of keys.
struct Bank {
    bucket: SimBucket,
    archive: Archive,
    tip: Tip,
    summary: Summary,
    keys: BTreeSet<Key>,
}

struct Draft {
    base: Base,
    parents: Vec<Base>,
    index: Index,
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
        let state = TipState {
            mark: self.summary.history.head(),
            chain: Some(chain),
            time: self.tip.state.time,
            ..TipState::default()
        };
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

    /// A base that uploads everything anew.
    fn base(&self, slots: Slots) -> Base {
        self.finish(&self.draft(slots, |_| false)).unwrap()
    }

    /// Uploads the keys that are in none of the inherited pieces which it `keeps`.
    fn draft(&self, slots: Slots, keeps: impl Fn(&Piece) -> bool) -> Draft {
        let (object, anchor, nonce) = (self.tip.number, self.tip.anchor(), self.bucket.writes() as u32);
        let base = Base { object, time: 0, slots, store: NodeId(10), nonce, anchor };
        let (parents, mut index) = self.archive.inherit(slots).unwrap();
        index.remove(|piece| !keeps(piece));
        let read = |piece| borsh::from_slice::<Vec<Key>>(&self.archive.read_piece(piece).unwrap().unwrap()).unwrap();
        let old = BTreeSet::from_iter(index.pieces.iter().flat_map(read));
        let keys = Vec::from_iter(self.keys.difference(&old).filter(|key| slots.contains(key)));
        for (keys, number) in keys.chunks(3).zip(1..) {
            let prefixes = Vec::from_iter(keys.iter().map(|key| u64::from_be_bytes(*key.0.first_chunk().unwrap())));
            let span = Span { table: 0, first: prefixes[0], last: prefixes[keys.len() - 1] };
            let (id, chunk) = (PieceId { writer: base, number }, borsh::to_vec(keys).unwrap());
            let piece = Piece { id, span, bytes: chunk.len() as u32, prefixes: keys.len() as u32 };
            self.archive.write_piece(&piece, &prefixes, &chunk.into()).unwrap();
            index.pieces.push(piece);
        }
        Draft { base, parents, index }
    }

    fn finish(&self, Draft { base, parents, index }: &Draft) -> Result<Base, Error> {
        self.archive.finish_base(base, parents, index).map(|()| *base)
    }

    fn prune(&self) {
        let mut pruning = Pruning::default();
        while self.archive.prune(&self.archive.catalogue().unwrap(), &mut pruning).unwrap() {}
    }

    /// The index and the pieces that a removed base has left for a later pruning, but for pieces that another base lists.
    fn leftovers(&self) -> Vec<String> {
        let mut used = Vec::new();
        for base in self.archive.catalogue().unwrap().bases {
            used.push(format!("/index/{base}/"));
            for PieceId { writer, number } in self.archive.index(&base).unwrap().unwrap().pieces.iter().map(|it| it.id)
            {
                used.extend([1, 2].map(|copy| format!("/rows-{copy}/{writer}/000000/000/{number:03}")));
            }
        }
        let is_part = |name: &String| name.contains("/index/") || name.contains("/rows-");
        let is_left = |name: &String| is_part(name) && !used.iter().any(|it| name.contains(it));
        self.bucket.names().into_iter().filter(is_left).collect()
    }

    /// The objects that are the two copies of the first piece which has this in its name.
    fn copies(&self, part: &str) -> [String; 2] {
        ["/rows-1/", "/rows-2/"].map(|folder| self.name(&format!("{folder}{part}")))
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
        let merge_job = MergeJob {
            input_copy: NodeId(0),
            route,
            slots,
            complete: Default::default(),
            after: None,
            head,
            origins,
            with_feeds: true,
            less: None,
        };
        let (mut keys, mut next) = (BTreeSet::new(), Some(bytes::Bytes::new()));
        while let Some(cursor) = next.as_deref() {
            let Parcel { chunks, records, next: following } = input_copy.read(&merge_job, cursor)?;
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
        self.scrub_by(DAILY)
    }

    fn scrub_by(&self, schedule: Schedule) -> Vec<Flaw> {
        let (catalogue, mut flaws) = (self.archive.catalogue().unwrap(), Vec::new());
        for mut scrub in [Some(Slots::ALL), None].map(|slots| catalogue.scrub(slots, schedule)) {
            while scrub.steps_left() > 0 {
                flaws.extend(self.archive.scrub(&mut scrub).unwrap());
            }
        }
        flaws.dedup();
        flaws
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

    fn remove(&self, part: &str) {
        self.bucket.names().iter().filter(|name| name.contains(part)).for_each(|it| self.bucket.remove(it).unwrap());
    }

    /// A bank with two bases that share pieces, and whose first objects of the log are pruned.
    fn aged() -> (Self, [Base; 2]) {
        let mut bank = Self::new();
        let bases = [(); 2].map(|()| {
            bank.run(12);
            bank.finish(&bank.draft(Slots::ALL, |_| true)).unwrap()
        });
        bank.prune();
        bank.run(6);
        (bank, bases)
    }

    /// Whether the stores would write a new base, however young the last is.
    fn is_due(&self) -> bool {
        !self.archive.catalogue().unwrap().based_since(0).covers(Slots::ALL)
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
    bank.copies(&newest[0].to_string()).iter().for_each(|name| bank.damage(name));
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
fn a_base_that_lacks_a_copy_of_a_piece_never_counts() {
    let mut bank = Bank::new();
    bank.run(9);
    let draft = bank.draft(Slots::ALL, |_| true);
    bank.archive.write_heartbeat(&draft.base, 3).unwrap();
    bank.bucket.remove(&bank.copies("")[1]).unwrap();
    assert!(matches!(bank.finish(&draft), Err(Error::Damaged(_))));
    assert_eq!(bank.archive.drafts(&bank.archive.catalogue().unwrap()).unwrap(), [(draft.base, 3)]);
}

#[test]
fn pruning_spares_the_pieces_that_later_bases_share_and_no_others() {
    let mut bank = Bank::new();
    for round in 0..8 {
        bank.run(12);
        bank.finish(&bank.draft(Slots::ALL, |piece| round != 3 || piece.id.number > 1)).unwrap();
        bank.prune();
        assert_eq!(bank.restore(false), Some(bank.keys.clone()));
    }
    let count = |part| bank.bucket.names().iter().filter(|name| name.contains(part)).count();
    assert_eq!([count("/rows-1/"), count("/rows-2/"), count("/index/")], [bank.keys.len() / 3, bank.keys.len() / 3, 2]);
}

/// Two bases that were begun earlier leave out the parent's pieces, and replace it, while a third counts on those pieces.
#[test]
fn a_slow_writer_keeps_what_it_inherited_or_gives_up() {
    for has_saved_index in [false, true] {
        let mut bank = Bank::new();
        bank.run(9);
        bank.base(Slots::ALL);
        let drafts = [false, false, true].map(|keeps| (bank.run(5), bank.draft(Slots::ALL, |_| keeps)).1);
        let manifest = bank.name("/log/").replace("log/000000/000/001", &format!("bases/{}", drafts[2].base));
        // The writer is paused after all of its checks, and before its last write.
        let unwritten = has_saved_index.then(|| {
            bank.finish(&drafts[2]).unwrap();
            let bytes = bank.bucket.read(std::slice::from_ref(&manifest)).unwrap().remove(0).unwrap();
            bank.bucket.remove(&manifest).map(|()| bytes).unwrap()
        });
        drafts[..2].iter().for_each(|draft| _ = bank.finish(draft).unwrap());
        let before = bank.bucket.names();
        let pieces = Vec::from_iter(before.into_iter().filter(|name| name.contains("/rows-")));
        let objects = bank.bucket.read(&pieces).unwrap();
        bank.prune();
        match unwritten {
            Some(bytes) => assert!(bank.bucket.create(&manifest, bytes).unwrap()),
            // The pruning has found its garbage, and is slow to remove it.
            None => {
                pieces.iter().zip(objects).for_each(|(name, it)| _ = bank.bucket.create(name, it.unwrap()).unwrap());
                assert!(matches!(bank.finish(&drafts[2]), Err(Error::Damaged(_))));
            }
        }
        assert!(bank.archive.verify(|_| true, drop).unwrap().is_sound());
    }
}

#[test]
fn no_piece_is_pruned_while_an_index_that_may_list_it_cannot_be_read() {
    let mut bank = Bank::new();
    let mut bases = Vec::new();
    for keeps in [false, false, false, true] {
        bank.run(6);
        bases.push(bank.draft(Slots::ALL, |_| keeps));
        (bases.len() == 1).then(|| bank.finish(&bases[0]).unwrap());
    }
    bases[1..].iter().for_each(|draft| _ = bank.finish(draft).unwrap());
    bank.damage(&format!("index/{}", bases[3].base));
    bank.prune();
    bank.bucket.mend();
    assert!(bank.archive.verify(|_| true, drop).unwrap().damage.is_empty());
}

#[test]
fn scrubs_read_every_object_within_their_period_though_some_are_missed_and_find_a_missing_one_at_once() {
    let schedule = Schedule::default();
    let build = || {
        let mut bank = Bank::new();
        bank.run(600);
        bank.base(Slots::ALL);
        bank.run(1300);
        bank.scrub_by(schedule);
        bank
    };
    let turn = |bank: &mut Bank, number: u64| {
        bank.tip.state.time += schedule.turn();
        bank.ship(Vec::new());
        if number % 3 == 1 { Vec::new() } else { bank.scrub_by(schedule) }
    };
    let mut bank = build();
    let victims = Vec::from_iter(bank.bucket.names().into_iter().filter(|it| it.contains("/rows-2/")).step_by(5));
    let (before, all) =
        (bank.bucket.bytes_read(), bank.archive.verify(|_| true, drop).map(|_| bank.bucket.bytes_read()).unwrap());
    (0..6).for_each(|number| _ = turn(&mut bank, number));
    assert!(bank.bucket.bytes_read() - all < (all - before) / 2, "a tenth of a period has read half of the archive");
    victims.iter().for_each(|name| bank.damage(name));
    (0..59).for_each(|number| _ = turn(&mut bank, number));
    assert_eq!(bank.bucket.names().iter().filter(|name| name.contains("/damaged/")).count(), victims.len());
    assert!(bank.is_complete() && bank.archive.catalogue().unwrap().based_since(1).is_empty());
    for number in [300, 1023, 1024, 1900] {
        bank.damage(&format!("log/000000/{:03}/{:03}", number / 1000, number % 1000));
        assert!((0..59).any(|it| turn(&mut bank, it) == [Flaw::Log(number)]), "{number}");
        if !bank.is_complete() {
            bank = build();
        }
    }
    bank.bucket.remove(&bank.name("log/000000/000/700")).unwrap();
    bank.copies("").iter().for_each(|name| bank.bucket.remove(name).unwrap());
    assert!(matches!(turn(&mut bank, 0)[..], [Flaw::Base(_), Flaw::Log(700)]));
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

/// The leader that begins such a chain answers the core system at once, so a restore must take it too.
#[test]
fn a_chain_from_the_first_day_is_complete_beside_the_bases_of_an_earlier_one() {
    let (mut bank, _) = Bank::aged();
    let given_up = bank.keys.clone();
    bank.begin_again();
    let opening = bank.commit(Payload::Opening(Term { number: 2, ..Term::default() }));
    bank.ship(vec![opening]);
    for _ in 0..3 {
        bank.run(5);
        bank.prune();
        assert!(bank.is_complete() && bank.archive.verify(|_| true, drop).unwrap().is_sound());
        assert!(bank.restore(false).unwrap().is_superset(&(&bank.keys - &given_up)));
        bank.base(Slots::ALL);
    }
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
    bank.copies("").iter().for_each(|name| bank.bucket.make_unreadable(name));
    assert_eq!((bank.restore(false), bank.is_restorable()), (Some(bank.keys.clone()), true));
    bank.bucket.make_unreadable(&bank.name("log/000000/000/011"));
    assert_eq!(bank.restore(true), None);
}

/// S3 says to repeat a read that has met `InternalError`, so no number of those makes an object damaged (field-9).
#[test]
fn an_object_that_the_bucket_fails_to_read_is_never_damage() {
    for part in ["log/000000/000/004", "/rows-1/", "/rows-2/", "/index/", "/bases/"] {
        let mut bank = Bank::new();
        bank.run(9);
        bank.base(Slots::ALL);
        bank.bucket.make_unreadable(&bank.name(part));
        assert!((0..50).all(|_| bank.scrub().is_empty()), "{part}");
        let found = bank.archive.verify(|_| true, drop).unwrap();
        bank.archive.note_damage(&found).unwrap();
        assert!(found.damage.is_empty() && found.unreadable.len() == 1 && !found.is_sound() && bank.is_complete());
        assert!(!bank.bucket.names().iter().any(|name| name.ends_with(".damaged")));
        bank.bucket.mend();
        assert!(bank.archive.verify(|_| true, drop).unwrap().is_sound());
    }
}

/// Even a restore that may skip damage gives up no record for a failed read, and it goes on with whichever copy comes back.
#[test]
fn a_restore_waits_for_an_unreadable_object_that_nothing_makes_up_for() {
    const LOG: &str = "log/000000/000/004";
    // The log is damaged or unreadable, and then the base, or else the log, is read again.
    for (is_log_damaged, still_unreadable) in [(true, None), (false, Some(LOG)), (false, Some("/rows-"))] {
        let mut bank = Bank::new();
        bank.run(9);
        bank.base(Slots::ALL);
        bank.run(3);
        bank.copies("").iter().for_each(|name| bank.bucket.make_unreadable(name));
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
        let is_unreadable = |name: &String| still_unreadable.is_some_and(|part| name.contains(part));
        bank.bucket.names().into_iter().filter(is_unreadable).for_each(|name| bank.bucket.make_unreadable(&name));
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
        (round >= 2).then(|| bank.copies(&base.to_string()).map(|name| bank.bucket.remove(&name).unwrap()));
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
    bank.damage("/rows-1/");
    assert_eq!(
        (bank.scrub(), bank.is_complete(), bank.archive.catalogue().unwrap().worn),
        (vec![], true, vec![Flaw::Base(base)])
    );
    bank.damage("/rows-2/");
    assert_eq!((bank.scrub(), bank.is_complete()), (vec![Flaw::Base(base)], false));
    for _ in 0..2 {
        bank.run(5);
        bank.base(Slots::ALL);
    }
    bank.prune();
    assert_eq!((bank.scrub(), bank.archive.catalogue().unwrap().flaws), (vec![], vec![]));
    assert!(bank.archive.verify(|_| true, drop).unwrap().is_sound());
}

/// crypt-2
#[test]
fn a_log_is_not_whole_if_a_base_a_draft_or_a_scrub_shows_that_it_went_further() {
    for witness in ["base", "draft", "scrub"] {
        for missing in [1, 4] {
            let mut bank = Bank::new();
            bank.run(10);
            match witness {
                "base" => _ = bank.base(Slots::ALL),
                "draft" => bank.archive.write_heartbeat(&bank.draft(Slots::ALL, |_| true).base, 1).unwrap(),
                _ => _ = bank.scrub(),
            }
            let log = bank.bucket.names().into_iter().filter(|name| name.contains("/log/"));
            log.rev().take(missing).for_each(|name| bank.bucket.remove(&name).unwrap());
            let found = bank.archive.verify(|_| true, drop).unwrap();
            assert_eq!(found.damage, [format!("log/000000/000/{:03}", 13 - missing)], "{witness}");
            assert_eq!((bank.is_restorable(), bank.restore(false)), (false, None));
            assert_eq!(bank.restore(true).map(|keys| keys.len()), Some(10 - missing));
            // Each try at a recovery closes the archive with one more object, which takes a missing one's number (plumb-3).
            for number in 1..=6 {
                bank.archive.close(Generation { number, nonce: 0 }).unwrap().unwrap();
                assert_eq!(bank.restore(false), None, "{witness}, {missing} missing, closed {number} times");
            }
        }
    }
}

/// crypt-3
#[test]
fn a_restore_blames_the_base_that_lacks_a_piece_and_not_the_log_that_was_pruned() {
    let mut bank = Bank::new();
    for _ in 0..3 {
        bank.run(6);
        bank.finish(&bank.draft(Slots::ALL, |_| true)).unwrap();
    }
    bank.prune();
    bank.copies("").iter().for_each(|name| bank.bucket.remove(name).unwrap());
    let mut reader = Reader::new(Slots::ALL, bank.tip.number, None);
    let mut damage = std::iter::from_fn(|| reader.read(&bank.archive).unwrap()).flat_map(|page| page.damage);
    assert!(matches!(damage.next(), Some(Flaw::Base(_))));
}

#[test]
fn a_pruning_that_is_under_way_removes_nothing_that_a_bucket_needs_after_it_has_been_put_back() {
    let (mut bank, mut pruning) = (Bank::new(), Pruning::default());
    (0..2).for_each(|_| _ = (bank.run(10), bank.base(Slots::ALL)));
    let (names, keys) = (bank.bucket.names(), bank.keys.clone());
    let backup = bank.bucket.read(&names).unwrap();
    [2100, 5].into_iter().for_each(|objects| _ = (bank.run(objects), bank.base(Slots::ALL)));
    assert!(bank.archive.prune(&bank.archive.catalogue().unwrap(), &mut pruning).unwrap());
    bank.bucket.names().iter().for_each(|name| bank.bucket.remove(name).unwrap());
    names.iter().zip(backup).for_each(|(name, bytes)| _ = bank.bucket.create(name, bytes.unwrap()).unwrap());
    while bank.archive.prune(&bank.archive.catalogue().unwrap(), &mut pruning).unwrap() {}
    assert_eq!(bank.restore(false), Some(keys));
}

/// field-5
#[test]
fn a_bucket_that_lists_nothing_fails_the_probe() {
    let bucket = SimBucket::new();
    bucket.set_condition(Condition::ListsNothing);
    assert!(matches!(bucket.archive().probe(), Err(Error::Unlisted)));
}

proptest! {
    /// Whatever is damaged, a reader that misses a record says so, and so does verifying.
    #[test]
    fn no_record_is_missed_in_silence(
        steps in prop::collection::vec((1..8usize, 0..4usize), 1..12),
        victims in prop::collection::vec(any::<prop::sample::Index>(), 0..3),
    ) {
        let mut bank = Bank::new();
        for (objects, what) in steps {
            bank.run(objects);
            HALVES.get(what).into_iter().for_each(|slots| _ = bank.finish(&bank.draft(*slots, |_| objects > 2)).unwrap());
            bank.prune();
        }
        prop_assert_eq!(bank.archive.summary(&bank.tip).unwrap(), Some(bank.summary.clone()));
        prop_assert!(bank.archive.verify(|_| true, drop).unwrap().is_sound());
        let (names, leftovers) = (bank.bucket.names(), bank.leftovers());
        let mut victims = Vec::from_iter(victims.iter().map(|victim| victim.get(&names)));
        victims.iter().enumerate().for_each(|(at, victim)| bank.bucket.damage(victim, 25 + at));
        // Damage to what no base uses must make no difference.
        victims.retain(|victim| !leftovers.contains(victim));
        let (keys, damage) = bank.read(None);
        prop_assert!(keys == bank.keys || damage > 0 && !bank.is_restorable());
        prop_assert!(bank.restore(false).map_or(!victims.is_empty(), |keys| keys == bank.keys));
        prop_assert!(damage == 0 || !victims.is_empty());
        prop_assert_eq!(bank.archive.verify(|_| true, |_| {}).unwrap().is_sound(), victims.is_empty());
    }
}
