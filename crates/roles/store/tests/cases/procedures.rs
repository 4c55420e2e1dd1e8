//! What an operator does to stores, under load.

use crate::rig::Rig;
use tallow_admin::{Audit, Change, ChangeMembers, ChangeStores, Error, Health, Status, Verdict};
use tallow_protocol::{Command, Entry, Kind, Member, NodeId, fixture};

fn share(rig: &Rig, store: u32) -> u32 {
    rig.log.ledger().view.placement.owned_by(NodeId(store)).count()
}

#[test]
fn a_store_is_added_and_removed_again() {
    let mut rig = Rig::new(1, 2);
    rig.run(4000);
    rig.log.trim_all();
    let new = rig.start_new(20, 0);
    assert_eq!(rig.operate(ChangeStores::new(vec![new], Vec::new())), Ok(()));
    assert_eq!([10, 13, 20].map(|store| share(&rig, store)), [21846, 21845, 21845]);
    rig.assert_audit_passes();

    assert_eq!(rig.operate(ChangeStores::new(Vec::new(), vec![NodeId(20)])), Ok(()));
    assert_eq!([10, 13, 20].map(|store| share(&rig, store)), [32768, 32768, 0]);
    assert_eq!(rig.log.ledger().view.member(NodeId(20)), None);
    rig.assert_audit_passes();
}

#[test]
fn a_dead_store_is_replaced_from_the_other_zones() {
    let mut rig = Rig::new(2, 1);
    rig.run(3000);
    rig.crash(11);
    let new = rig.start_new(20, 1);
    assert_eq!(rig.operate(ChangeStores::new(vec![new], vec![NodeId(11)])), Ok(()));
    assert_eq!(share(&rig, 20), 65536);
    rig.assert_audit_passes();
}

#[test]
fn a_move_can_be_interrupted_anywhere_with_crashes_and_loss_on_top() {
    for seed in 0..8 {
        let mut rig = Rig::new(seed, 2);
        let mut random = fastrand::Rng::with_seed(seed);
        rig.run(3000);
        rig.loss_percent = 10;
        let add = vec![rig.start_new(20, 0), rig.start_new(21, 0), rig.start_new(22, 2)];
        let change = || ChangeStores::new(add.clone(), vec![NodeId(13)]);
        for _ in 0..8 {
            let result = rig.operate_for(random.u64(100..600), change());
            assert!(matches!(result, Ok(()) | Err(Error::Interrupted)), "{result:?}");
            let victim = [10, 13, 20, 21, 22][random.usize(..5)];
            rig.crash(victim);
            rig.start(victim);
            rig.skip_seconds(8);
        }
        assert_eq!(rig.operate(change()), Ok(()));
        assert!([10, 20, 21, 12, 15, 22].iter().all(|store| (21845..=21846).contains(&share(&rig, *store))));
        rig.assert_audit_passes();
    }
}

#[test]
fn a_move_to_a_store_that_dies_is_undone_by_removing_it() {
    let mut rig = Rig::new(3, 1);
    rig.run(3000);
    let new = rig.start_new(20, 0);
    rig.disks_stalled = true;
    assert_eq!(rig.operate_for(600, ChangeStores::new(vec![new.clone()], Vec::new())), Err(Error::Interrupted));
    rig.crash(20);
    rig.disks_stalled = false;
    assert!(matches!(rig.operate(ChangeStores::new(vec![new], Vec::new())), Err(Error::Stalled(_))));
    assert_eq!(rig.operate(Status::new()).unwrap().ranges_moving, 1);
    rig.assert_audit_passes();

    assert_eq!(rig.operate(ChangeStores::new(Vec::new(), vec![NodeId(20)])), Ok(()));
    assert_eq!((share(&rig, 10), rig.operate(Status::new()).unwrap().ranges_moving), (65536, 0));
}

#[test]
fn stores_that_are_restored_to_before_a_move_keep_the_slots_until_their_new_owners_hold_them() {
    let (mut rig, stores) = (Rig::new(6, 1), [10, 11, 12, 20, 21, 22]);
    rig.run(3000);
    let backups = [10, 11, 12].map(|store| (NodeId(store), rig.disk(store).copy()));
    let added = [0, 1, 2].map(|zone| rig.start_new(20 + zone, zone));
    assert_eq!(rig.operate(ChangeStores::new(added.into(), Vec::new())), Ok(()));
    stores.into_iter().for_each(|store| rig.crash(store));
    rig.disks = backups.into();
    for store in stores {
        rig.start(store);
        rig.run(1000);
    }
    stores.into_iter().for_each(|store| _ = rig.run_until_whole(store));
    rig.assert_audit_passes();
}

#[test]
fn a_store_does_not_skip_ahead_while_it_has_the_last_copy_of_slots_that_have_moved() {
    let mut rig = Rig::new(7, 1);
    rig.run(3000);
    let backup = rig.disk(10).copy();
    let added = [0, 1, 2].map(|zone| rig.start_new(20 + zone, zone));
    assert_eq!(rig.operate(ChangeStores::new(added.into(), Vec::new())), Ok(()));
    rig.log.trim_all();
    rig.run(500);
    rig.cut_off.extend([20, 21, 22].map(NodeId));
    rig.crash(10);
    rig.disks.insert(NodeId(10), backup);
    rig.start(10);
    rig.run(3000);
    assert_eq!(rig.store(10).status().complete.count(), 1 << 16);
    rig.cut_off.clear();
    rig.run_until_whole(10);
    rig.assert_audit_passes();
}

#[test]
fn slots_that_leave_and_return_are_copied_afresh() {
    let mut rig = Rig::new(4, 1);
    rig.run(2000);
    let with = rig.log.ledger().view.placement.clone();
    let mut without = with.clone();
    without.ranges[0].replicas.retain(|store| *store != NodeId(10));
    for millis in [300, 5, 70, 90, 110, 300] {
        rig.log.append(Entry::Command(Command::Place(without.clone())));
        rig.pay();
        rig.pay();
        rig.pay();
        rig.log.append(Entry::Command(Command::Place(with.clone())));
        rig.run(millis);
    }
    rig.run_until_whole(10);
    rig.assert_audit_passes();
}

#[test]
fn senseless_changes_are_refused_and_change_nothing() {
    let mut rig = Rig::new(5, 1);
    let (astray, mut clash) = (rig.start_new(20, 7), rig.start_new(21, 0));
    clash.name = "store-10".into();
    let results = [
        rig.operate(ChangeStores::new(Vec::new(), vec![NodeId(10)])),
        rig.operate(ChangeStores::new(Vec::new(), vec![NodeId(1)])),
        rig.operate(ChangeStores::new(vec![astray], Vec::new())),
        rig.operate(ChangeStores::new(vec![clash], Vec::new())),
        rig.operate(ChangeMembers { add: Vec::new(), remove: vec![NodeId(10)] }),
        rig.operate(ChangeMembers { add: Vec::new(), remove: [4, 5, 6].map(NodeId).into() }),
        rig.operate(Change::Freeze { epoch: 99, frozen: true }),
    ];
    assert!(results.iter().all(|result| matches!(result, Err(Error::Refused(_)))), "{results:?}");
    assert_eq!(rig.log.ledger().view.version, 0);
}

#[test]
fn a_change_takes_effect_once_and_a_reseed_waits_for_the_signers() {
    let mut rig = Rig::new(6, 1);
    assert_eq!(rig.operate(Change::Freeze { epoch: 2, frozen: true }), Ok(()));
    let view = rig.log.ledger().view.clone();
    assert!(view.epochs[1].frozen);
    assert_eq!(rig.operate(Change::Freeze { epoch: 2, frozen: true }), Ok(()));
    let mut seed = view.epochs[0].seed;
    seed.0[0] ^= 1;
    assert!(matches!(rig.operate(Change::Reseed(seed)), Err(Error::Stalled(stage)) if stage.contains("signer-4")));
    assert_eq!(rig.log.ledger().view.version, view.version);
}

#[test]
fn an_audit_recounts_each_keyset_at_one_position() {
    let mut rig = Rig::new(7, 2);
    for _ in 0..6 {
        rig.run(300);
        rig.skip_seconds(10);
    }
    rig.pay();
    let report = rig.operate(Audit::new()).unwrap();
    assert_eq!(report.verdict, Verdict::Pass, "{report}");
    let states: Vec<_> =
        report.epochs.iter().map(|it| (it.books.state, it.books.expired, it.recount.is_some())).collect();
    assert_eq!(
        states[1..5],
        [("archived", 8, false), ("expired", 8, true), ("expired", 8, true), ("retired", 0, true)]
    );
    let written = rig.log.records.values().filter(|(at, _)| Some(*at) <= report.position).map(|(_, record)| record);
    let (archived, live): (Vec<_>, Vec<_>) = written.partition(|record| record.epoch <= 2);
    assert_eq!((report.records, report.tombstones), (live.len() as u64, archived.len() as u64 / 2));
}

#[test]
fn an_audit_fails_when_all_replicas_agree_but_the_books_do_not() {
    let mut rig = Rig::new(8, 1);
    rig.paying = false;
    rig.pay();
    // The books count a coin that is spent twice as two, and the stores as one.
    let twice = fixture::claim([fixture::write(Kind::Coin, 1, 100, 8), fixture::write(Kind::Output, 1, 101, 8)]);
    rig.log.append(Entry::Claims(vec![twice.clone(), twice]));
    let report = rig.operate(Audit::new()).unwrap();
    assert_eq!((report.verdict, report.failures.len()), (Verdict::Fail, 1), "{report}");
}

#[test]
fn an_unfinished_audit_is_unknown() {
    let mut rig = Rig::new(9, 1);
    rig.run(500);
    rig.crash(12);
    let report = rig.operate(Audit::new()).unwrap();
    assert_eq!((report.verdict, &report.doubts[..]), (Verdict::Unknown, &["store-12 did not answer".into()][..]));
    rig.cut_off.extend([2, 3].map(NodeId));
    let report = rig.operate(Audit::new()).unwrap();
    assert_eq!((report.verdict, report.position), (Verdict::Unknown, None));
}

#[test]
fn status_says_which_zones_the_bank_cannot_do_without() {
    let mut rig = Rig::new(10, 1);
    rig.run(500);
    rig.crash(10);
    rig.crash(11);
    rig.cut_off.insert(NodeId(2));
    let report = rig.operate(Status::new()).unwrap();
    assert_eq!((report.leader.as_deref(), report.money.as_ref().unwrap().outstanding), (Some("sequencer-1"), 8));
    let up: Vec<u32> = report.nodes.iter().filter(|node| node.health == Health::Up).map(|node| node.id).collect();
    assert_eq!(up, [1, 3, 12]);
    let lacks = |what: &str| report.zones.iter().map(|zone| zone.lacking.concat().contains(what)).collect::<Vec<_>>();
    assert_eq!((lacks("sequencers"), lacks("store")), (vec![true, false, true], vec![false, false, true]));
}

/// A job waits its turn however little it does, so a recount in steps of one chunk is mostly waiting.
#[test]
fn an_audit_takes_fewer_turns_than_a_store_has_chunks() {
    let mut rig = Rig::new(11, 1);
    rig.tune = |config| config.chunk_bytes = 256;
    rig.crash(10);
    rig.start(10);
    rig.run(20_000);
    rig.paying = false;
    let (start, chunks) = (rig.now, rig.log.records.len() as u64 * 37 / 256);
    rig.assert_audit_passes();
    // A job takes 4.5 ms on average in the rig.
    assert!(rig.now - start < 2 * chunks, "{} ms for {chunks} chunks", rig.now - start);
}

/// tools-1: the log took the new address at once, whatever was there.
#[test]
fn a_stores_new_address_is_listed_only_once_it_holds_its_records_there() {
    let mut rig = Rig::new(8, 1);
    rig.run(2000);
    let listed = |rig: &Rig| rig.log.ledger().view.member(NodeId(10)).cloned().unwrap();
    let (old, new) = (listed(&rig), Member { address: "elsewhere:1".into(), ..listed(&rig) });
    rig.cut_off.extend([11, 12].map(NodeId));
    rig.wipe(10);
    assert!(matches!(rig.operate(ChangeStores::new(vec![new.clone()], Vec::new())), Err(Error::Stalled(_))));
    assert_eq!(listed(&rig), old);
    rig.cut_off.clear();
    assert_eq!(rig.operate(ChangeStores::new(vec![new.clone()], Vec::new())), Ok(()));
    assert_eq!((listed(&rig), rig.store(10).status().complete.count()), (new, 1 << 16));
}
