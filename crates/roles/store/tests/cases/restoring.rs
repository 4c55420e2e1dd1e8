//! A source reads a merge job of the archive by itself.

use crate::rig::Rig;
use std::ops::Range;
use tallow_archive::{Appended, ArchiveInputCopy, Base, Chain, Flaw, Piece, PieceId, SimBucket, Span, Tip, TipState};
use tallow_protocol::message::peer::{LogEntry, Payload};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{
    Command, Entry, Generation, History, Kind, Ledger, MergeJob, NodeId, Route, Slots, Summary, Term, fixture,
};

/// The rig's own payments have lower keys.
const FIRST_KEY: u64 = 1 << 32;

/// An archive in which each generation has spent some notes, each for twice as much as the one before, and a merge job of it.
fn archive(generations: &[Range<u64>]) -> (SimBucket, MergeJob) {
    let (bucket, mut tip) = (SimBucket::new(), Tip::default());
    let mut summary = Summary { history: History::default(), ledger: Ledger::new(fixture::view(1)) };
    for (keys, number) in generations.iter().cloned().zip(0..) {
        let spend =
            |key| Entry::Claims(vec![fixture::claim([fixture::write(Kind::Note, 1, FIRST_KEY + key, 1 << number)])]);
        let spends = keys.map(|key| Payload::Entry(borsh::to_vec(&spend(key)).expect("it is small").into()));
        let term = Term { generation: Generation { number, nonce: 0 }, number: 1, nonce: 0 };
        for payload in [Payload::Opening(term)].into_iter().chain(spends) {
            let entry = LogEntry::after(summary.history.head().hash, 1, payload);
            summary.history.push(entry.opens(), entry.hash);
            let chain = Chain { first: 1, began_at: 0, is_from_genesis: true, last_summary: tip.number + 1 };
            let state = TipState { mark: summary.history.head(), chain: Some(chain), ..TipState::default() };
            match bucket.archive().append(&tip, state, vec![entry], Some(summary.clone())) {
                Ok(Appended::Done(next)) => tip = *next,
                other => panic!("{other:?}"),
            }
        }
    }
    let (input_copy, route, head) = (NodeId(u32::MAX - 2), Route::Command, summary.history.head());
    (
        bucket,
        MergeJob {
            input_copy,
            route,
            slots: Slots::ALL,
            complete: Default::default(),
            after: None,
            head,
            origins: vec![head],
            with_feeds: true,
            less: None,
        },
    )
}

/// Has store 10 begin to take the merge job, with the archive in its bundle or without.
fn restore(bucket: &SimBucket, merge_job: &MergeJob, has_archive: bool, skips_damage: bool) -> Rig {
    let mut rig = Rig::new(1, 1);
    (rig.paying, rig.archive) = (false, has_archive.then(|| bucket.archive()));
    rig.input_copy =
        ArchiveInputCopy::open(bucket.archive(), |call| call(), skips_damage, |_| {}).expect("it is sound");
    rig.stop(10);
    rig.start(10);
    rig.ask_to_backfill(10, std::slice::from_ref(merge_job));
    rig
}

/// For how much the store has each of these notes spent, once it has the merge job and a new generation has begun.
fn amounts(rig: &mut Rig, merge_job: &MergeJob, keys: Range<u64>) -> Vec<u64> {
    rig.await_backfilled(10, std::slice::from_ref(merge_job));
    crate::pooling::begin_generation(rig);
    let amount = |key| match rig.look_up(10, Lookup { key: fixture::key(FIRST_KEY + key), scope: Scope::AllSerials }) {
        Answer::Found(record) => record.denomination.amount(),
        Answer::Absent => 0,
        other => panic!("{other:?}"),
    };
    keys.map(amount).collect()
}

#[test]
fn only_the_first_parcel_passes_through_the_command_and_the_later_historys_record_stands() {
    let (bucket, merge_job) = archive(&[0..300, 200..500]);
    for has_archive in [true, false] {
        let mut rig = restore(&bucket, &merge_job, has_archive, false);
        assert_eq!(amounts(&mut rig, &merge_job, 0..500), [vec![1; 200], vec![2; 300]].concat());
        assert_eq!(rig.parcels == 1, has_archive);
    }
}

#[test]
fn a_download_that_a_power_cut_ends_is_begun_again() {
    let (bucket, merge_job) = archive(&[0..300, 200..500]);
    let mut rig = restore(&bucket, &merge_job, true, false);
    rig.run_until("it has saved some", |rig| rig.store(10).status().disk_bytes > 8000);
    rig.crash(10);
    rig.start(10);
    assert!(rig.inspect(10).records < 500);
    rig.ask_to_backfill(10, std::slice::from_ref(&merge_job));
    assert_eq!(amounts(&mut rig, &merge_job, 0..500), [vec![1; 200], vec![2; 300]].concat());
}

#[test]
fn only_the_command_may_skip_a_damaged_object() {
    let (bucket, merge_job) = archive(&[0..100, 100..200]);
    bucket.damage(bucket.names().iter().find(|name| name.ends_with("/050")).unwrap(), 30);
    let mut rig = restore(&bucket, &merge_job, true, false);
    rig.run(5000);
    assert_eq!(rig.inspect(10).taken.1, []);
    let amounts = amounts(&mut restore(&bucket, &merge_job, true, true), &merge_job, 0..200);
    assert_eq!(amounts.iter().filter(|amount| **amount == 0).count(), 1);
}

/// spec-4, ark-7: to a store that cannot see its manifest, or that has the same id in another region, a base looks like a draft.
#[test]
fn a_store_removes_no_pieces_for_bearing_its_own_id() {
    let (bucket, _) = archive(std::slice::from_ref(&(0..3)));
    let base = Base { object: 2, time: 0, slots: Slots::ALL, store: NodeId(10), nonce: 0, anchor: None };
    let piece = Piece { id: PieceId { writer: base, number: 1 }, span: Span::of(0, Slots::ALL), bytes: 4, prefixes: 0 };
    bucket.archive().write_heartbeat(&base, 1).unwrap();
    bucket.archive().write_piece(&piece, &[], &"rows".into()).unwrap();
    let (mut rig, before) = (Rig::new(1, 1), bucket.names());
    rig.archive = Some(bucket.archive());
    rig.stop(10);
    rig.start(10);
    rig.run(5000);
    assert_eq!(Vec::from_iter(bucket.names().into_iter().filter(|name| !name.contains("/scrubs/"))), before);
}

/// cellar-5
#[test]
fn damage_is_found_within_a_day_whichever_store_lacks_its_share() {
    for lacking in 10..13 {
        let (mut rig, bucket) = (Rig::new(1, 1), SimBucket::new());
        let write_at = |hours: u64| {
            let chain = Some(Chain { first: 1, began_at: 0, is_from_genesis: true, last_summary: 1 });
            let state = TipState { time: hours * 3600, chain, ..TipState::default() };
            bucket.archive().append(&bucket.archive().tip().unwrap(), state, Vec::new(), None).unwrap();
        };
        [0; 4].into_iter().for_each(write_at);
        rig.paying = false;
        rig.log.append(Entry::Command(Command::SetArchive(Some(bucket.archive().fingerprint()))));
        for id in 10..13 {
            rig.archive = Some(if id == lacking { SimBucket::new().archive() } else { bucket.archive() });
            rig.stop(id);
            rig.start(id);
        }
        rig.run(1000);
        bucket.damage(&bucket.names()[1], 30);
        for hours in [12, 24] {
            write_at(hours);
            rig.run(16_000);
        }
        assert_eq!(bucket.archive().catalogue().unwrap().flaws, [Flaw::Log(2)]);
        assert!(rig.store(lacking).status().alarms.join("").contains("it is empty"));
    }
}

/// base-1
#[test]
fn a_replica_stands_in_for_one_that_is_cut_off_though_other_ranges_get_bases_without_a_pause() {
    let (mut rig, bucket) = (Rig::new(1, 1), SimBucket::new());
    rig.paying = false;
    bucket.set_latency(std::time::Duration::from_millis(300));
    bucket.cut_off([10]);
    for id in 10..13 {
        rig.archive = Some(bucket.reached_from(id).archive());
        rig.stop(id);
        rig.start(id);
    }
    let mut based = tallow_protocol::SlotSet::default();
    for step in 0..200 {
        let (tip, mark) = (bucket.archive().tip().unwrap(), rig.inspect(11).head());
        let chain = Some(Chain { first: 1, began_at: 0, is_from_genesis: true, last_summary: 1 });
        let state = TipState { mark, time: step << 31, chain, ..TipState::default() };
        bucket.archive().append(&tip, state, Vec::new(), None).unwrap();
        rig.run(100);
        based = based.union(&bucket.archive().catalogue().unwrap().bases.iter().map(|base| base.slots).collect());
    }
    assert!(based.covers(Slots::ALL), "{based}");
}
