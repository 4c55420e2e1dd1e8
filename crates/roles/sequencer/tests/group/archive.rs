//! Shipping the log, and what an archive that is ahead, closed or faulty does to the bank.

use crate::archive_moves::begin_move;
use crate::rig::{CLIENT, Rig, VOTERS, deposit, keys_of, ms};
use tallow_archive::{Base, Bucket, Condition, Reader, SimBucket};
use tallow_protocol::message::archive::ArchiveQuery;
use tallow_protocol::message::claim::{Verdict, VerdictRun};
use tallow_protocol::{Generation, Key, Message, NodeId, Slots};

pub fn bank(seed: u64) -> (Rig, SimBucket) {
    let (mut rig, bucket) = (Rig::created(seed), SimBucket::new());
    rig.bucket = Some(bucket.clone());
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.leader();
    (rig, bucket)
}

pub fn archived_keys(bucket: &SimBucket) -> Vec<Key> {
    let archive = bucket.archive();
    let mut reader = Reader::new(Slots::ALL, archive.tip().unwrap().number, None);
    let pages = Vec::from_iter(std::iter::from_fn(|| reader.read(&archive).unwrap()));
    let keys = pages.iter().flat_map(|page| page.records.iter()).map(|record| record.key).collect();
    sorted(keys)
}

pub fn sorted(mut keys: Vec<Key>) -> Vec<Key> {
    keys.sort_unstable();
    keys
}

/// What the leader tells a signer that holds an answer for the core system.
pub fn is_archived(rig: &mut Rig, limit: u64) -> Option<bool> {
    let (leader, id) = (rig.leader(), rig.next_id());
    rig.post(CLIENT, leader, ArchiveQuery { id, marks: Vec::new() });
    rig.receive(ms(limit), |it| {
        if let Message::ArchiveReply(it) = it { (it.id == id).then_some(it.is_archived) } else { None }
    })
}

pub fn alarms(rig: &mut Rig) -> String {
    let leader = rig.leader();
    rig.status(leader).alarms.join("; ")
}

/// Whether any sequencer commits a claim in this time.
pub fn clears(rig: &mut Rig, n: u64, millis: u64) -> bool {
    let before = rig.next_id();
    (0..millis / 5).any(|_| {
        for id in Vec::from_iter(VOTERS.into_iter().filter(|id| rig.is_up(*id))) {
            rig.send_claim(id, rig.status(id).committed, deposit(1, n));
        }
        rig.run(ms(5));
        let is_commit = |run: &VerdictRun| run.first_tag > before && run.verdict == Verdict::Committed;
        rig.inbox.iter().any(|(_, it)| matches!(it, Message::Verdicts(it) if it.runs.iter().any(is_commit)))
    })
}

/// Cuts the power, and puts every disk back to before deposits 3 to 5.
fn restore_whole(rig: &mut Rig) {
    rig.commit(0..3);
    rig.run(ms(500));
    VOTERS.into_iter().for_each(|id| rig.cut_power(id));
    let backups = VOTERS.map(|id| rig.node(id).disk.copy());
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.confirm_disks();
    rig.commit(3..6);
    rig.run(ms(500));
    for (id, backup) in VOTERS.into_iter().zip(backups) {
        rig.cut_power(id);
        rig.node(id).disk = backup;
    }
    rig.inbox.clear();
}

#[test]
fn every_commit_is_archived_once_within_a_third_of_a_second_and_across_leaders() {
    let (mut rig, bucket) = bank(1);
    for round in 0..5 {
        rig.commit(round * 100..(round + 1) * 100);
        let leader = rig.leader();
        rig.kill(leader);
        rig.start(leader);
    }
    rig.commit(500..501);
    rig.run(ms(300));
    assert_eq!(archived_keys(&bucket), sorted(keys_of(0..501)));
    assert!(bucket.archive().verify(|_| true, |_| {}).unwrap().is_sound());
    let leader = rig.leader();
    assert_eq!(rig.status(leader).ledger.archive, Some(bucket.archive().fingerprint()));
}

#[test]
fn an_answer_that_waits_is_shipped_at_once_and_released_only_then() {
    let (mut rig, bucket) = bank(2);
    bucket.set_latency(ms(40));
    rig.run(ms(1000));
    for n in 0..20 {
        rig.commit(n..n + 1);
        assert_eq!(is_archived(&mut rig, 100), Some(true));
        assert_eq!(archived_keys(&bucket), sorted(keys_of(0..n + 1)));
    }
}

#[test]
fn a_faulty_bucket_raises_an_alarm_and_holds_up_only_the_core_system() {
    for condition in [Condition::Down, Condition::Full, Condition::LosesReplies] {
        let (mut rig, bucket) = bank(3);
        rig.commit(0..1);
        bucket.set_condition(condition);
        // Far more than the log keeps for its stores.
        for n in 0..30 {
            rig.commit(1 + n * 100..1 + (n + 1) * 100);
            let leader = rig.leader();
            [10, 11, 12].into_iter().for_each(|store| rig.report_progress(store, rig.status(leader).committed));
        }
        assert_eq!(is_archived(&mut rig, 100), Some(false), "{condition:?}");
        assert!(alarms(&mut rig).contains("cannot be used"), "{condition:?}");
        bucket.set_condition(Condition::Sound);
        // The log is in about 200 of the rig's small files, and is read back at 40 of those a second.
        rig.run(ms(8000));
        assert_eq!((is_archived(&mut rig, 100), alarms(&mut rig)), (Some(true), String::new()), "{condition:?}");
        assert_eq!(archived_keys(&bucket), sorted(keys_of(0..3001)), "{condition:?}");
    }
}

#[test]
fn a_slow_bucket_raises_an_alarm() {
    let (mut rig, bucket) = bank(4);
    rig.run(ms(1000));
    bucket.set_latency(ms(20_000));
    rig.commit(0..1);
    assert_eq!(is_archived(&mut rig, 5000), Some(false));
    assert!(alarms(&mut rig).contains("s behind"));
}

#[test]
fn a_bucket_without_conditional_writes_is_never_relied_on() {
    let (mut rig, bucket) = (Rig::created(5), SimBucket::new());
    bucket.set_condition(Condition::Overwrites);
    rig.bucket = Some(bucket);
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.commit(0..1);
    assert_eq!(is_archived(&mut rig, 1000), Some(false));
    assert!(alarms(&mut rig).contains("lacks conditional writes"));
}

#[test]
fn a_bucket_that_goes_back_gets_the_same_entries_again() {
    let (mut rig, bucket) = bank(6);
    rig.commit(0..300);
    rig.run(ms(300));
    bucket.roll_back(3);
    rig.commit(300..301);
    assert_eq!(is_archived(&mut rig, 500), Some(true));
    assert_eq!(archived_keys(&bucket), sorted(keys_of(0..301)));
    assert!(alarms(&mut rig).contains("has gone back"));
    assert!(bucket.archive().verify(|_| true, |_| {}).unwrap().is_sound());
}

#[test]
fn after_damage_to_its_last_object_the_archive_begins_again() {
    let (mut rig, bucket) = bank(7);
    rig.commit(0..10);
    rig.run(ms(300));
    bucket.damage(bucket.names().iter().rfind(|name| name.contains("/log/")).unwrap(), 20);
    rig.commit(10..11);
    assert_eq!(is_archived(&mut rig, 500), Some(true));
    assert!(alarms(&mut rig).contains("damaged"));
    assert!(bucket.archive().verify(|_| true, |_| {}).unwrap().restorable.covers(Slots::ALL));
}

#[test]
fn a_restore_refuses_a_log_that_has_lost_a_spend_at_its_end() {
    let (mut rig, bucket) = bank(19);
    rig.run(ms(1000));
    let before = bucket.names();
    rig.commit(0..3);
    rig.run(ms(600));
    let marks = || bucket.names().iter().filter(|name| name.contains("/ends/")).count();
    let count = marks();
    rig.run(ms(5000));
    assert_eq!(marks(), count, "an idle bank pays for marks");
    let is_late = |name: &String| name.contains("/log/") && !before.contains(name);
    bucket.names().into_iter().filter(is_late).for_each(|name| bucket.remove(&name).unwrap());
    assert!(!bucket.archive().verify(|_| true, drop).unwrap().is_sound());
}

/// The leader writes a lost end again in fewer objects, so the marks of that end have higher numbers than the log.
#[test]
fn the_marks_of_an_end_that_was_lost_hide_no_later_loss() {
    let (mut rig, bucket) = bank(21);
    let log = || Vec::from_iter(bucket.names().into_iter().filter(|name| name.contains("/log/")));
    rig.run(ms(1000));
    for deposits in [0..20, 20..21] {
        let before = log().len();
        deposits.for_each(|n| _ = (rig.commit(n..n + 1), rig.run(ms(600))));
        VOTERS.into_iter().for_each(|id| rig.kill(id));
        log()[before..].iter().for_each(|name| bucket.remove(name).unwrap());
        assert!(!bucket.archive().verify(|_| true, drop).unwrap().is_sound(), "a lost end went unseen");
        VOTERS.into_iter().for_each(|id| rig.start(id));
        rig.run(ms(3000));
        assert!(bucket.archive().verify(|_| true, drop).unwrap().is_sound());
    }
}

#[test]
fn a_stray_with_the_logs_highest_name_moves_nothing() {
    let (mut rig, bucket) = bank(20);
    rig.commit(0..1);
    bucket.add_stray("log/999999/999/999");
    restart_with(&mut rig, &bucket);
    rig.commit(1..3);
    assert_eq!(is_archived(&mut rig, 1000), Some(true));
    assert_eq!(archived_keys(&bucket.undamaged()), sorted(keys_of(0..3)));
}

/// hole-1
#[test]
fn damage_to_one_object_leaves_the_books_as_of_the_last() {
    let (mut rig, bucket) = bank(13);
    for n in 0..8 {
        rig.commit(n..n + 1);
        assert_eq!(is_archived(&mut rig, 500), Some(true));
        let damaged = bucket.undamaged();
        damaged.damage(bucket.names().iter().filter(|name| name.contains("/log/")).nth_back(1).unwrap(), 30);
        assert!(damaged.archive().verify(|_| true, drop).unwrap().has_books(), "after deposit {n}");
    }
}

#[test]
fn a_leader_whose_bundle_lacks_the_archive_keeps_the_core_system_waiting() {
    let (mut rig, _) = bank(8);
    rig.run(ms(1000));
    rig.bucket = None;
    VOTERS.into_iter().for_each(|id| rig.kill(id));
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.commit(0..1);
    assert_eq!(is_archived(&mut rig, 500), Some(false));
    assert!(alarms(&mut rig).contains("its bundle lacks the archive"));
}

#[test]
fn a_wrong_word_on_the_disks_clears_nothing_even_if_the_bucket_is_slow() {
    for latency in [0, 3000] {
        let (mut rig, bucket) = bank(9);
        restore_whole(&mut rig);
        bucket.set_latency(ms(latency));
        VOTERS.into_iter().for_each(|id| rig.start(id));
        for _ in 0..100 {
            rig.answer_holds();
            assert!(!clears(&mut rig, 4, 100), "a spend that is archived was committed again");
        }
        assert!(VOTERS.iter().any(|id| rig.status(*id).stoppage.is_some_and(|it| it.contains("history lost"))));
    }
}

#[test]
fn a_restored_bank_that_ran_while_the_bucket_was_down_stops_when_it_is_back() {
    let (mut rig, bucket) = bank(10);
    restore_whole(&mut rig);
    bucket.set_condition(Condition::Down);
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.confirm_disks();
    assert!(clears(&mut rig, 100, 100));
    rig.commit(6..60);
    assert_eq!(is_archived(&mut rig, 100), Some(false));
    bucket.set_condition(Condition::Sound);
    rig.run(ms(1500));
    rig.inbox.clear();
    assert!(!clears(&mut rig, 4, 5000));
    assert_eq!(archived_keys(&bucket), sorted(keys_of(0..6)));
}

#[test]
fn a_region_that_was_only_cut_off_is_shut_out_by_the_restore() {
    let (mut rig, bucket) = bank(11);
    rig.commit(0..3);
    rig.run(ms(300));
    let closed = bucket.archive().close(Generation { number: 1, nonce: 9 }).unwrap().unwrap();
    rig.commit(3..4);
    rig.run(ms(1500));
    rig.inbox.clear();
    assert!(!clears(&mut rig, 4, 5000));
    assert_eq!(bucket.archive().tip().unwrap(), closed);
}

#[test]
fn the_chain_goes_on_through_a_recovery_that_keeps_the_log() {
    let (mut rig, bucket) = bank(12);
    rig.commit(0..3);
    rig.run(ms(300));
    let [leader, other, _] = rig.roles();
    bucket.archive().close(Generation { number: 1, nonce: 0 }).unwrap().unwrap();
    rig.recover_from(leader, [leader, other]);
    rig.commit(3..5);
    assert_eq!(is_archived(&mut rig, 500), Some(true));
    assert_eq!(archived_keys(&bucket), sorted(keys_of(0..5)));
    assert!(bucket.archive().verify(|_| true, |_| {}).unwrap().is_sound());
}

/// ark-9, ark-10: the third sequencer has its marker, and has been down since before the backups of the other two.
#[test]
fn a_peer_that_was_away_vouches_for_no_disk_until_the_archive_has_been_read() {
    for fault in ["slow", "down", "empty"] {
        let (mut rig, bucket) = bank(14);
        rig.commit(0..3);
        rig.run(ms(1000));
        rig.kill(3);
        rig.commit(3..4);
        let backups = [1, 2].map(|id| rig.node(id).disk.copy());
        rig.commit(4..6);
        rig.run(ms(500));
        for (id, backup) in [1, 2].into_iter().zip(backups) {
            rig.cut_power(id);
            rig.node(id).disk = backup;
        }
        rig.inbox.clear();
        match fault {
            "slow" => bucket.set_latency(ms(12_000)),
            "down" => bucket.set_condition(Condition::Down),
            _ => rig.bucket = Some(SimBucket::new()),
        }
        VOTERS.into_iter().for_each(|id| rig.start(id));
        assert!(!clears(&mut rig, 4, 15_000), "an archived spend was committed again beside a bucket that is {fault}");
    }
}

pub fn restart_with(rig: &mut Rig, bucket: &SimBucket) {
    rig.bucket = Some(bucket.clone());
    VOTERS.into_iter().for_each(|id| rig.kill(id));
    VOTERS.into_iter().for_each(|id| rig.start(id));
}

/// ark-1
#[test]
fn a_leader_that_finds_the_named_place_empty_writes_nothing_there() {
    let (mut rig, _) = bank(15);
    rig.run(ms(1000));
    let mount_point = SimBucket::new();
    restart_with(&mut rig, &mount_point);
    rig.commit(0..1);
    assert_eq!((is_archived(&mut rig, 2000), mount_point.names()), (Some(false), vec![]));
    assert!(alarms(&mut rig).contains("it is empty"));
}

/// relic-1
#[test]
fn the_core_system_waits_while_the_archive_lacks_older_records() {
    let (mut rig, bucket) = bank(16);
    rig.commit(0..3);
    rig.run(ms(3000));
    bucket.remove(bucket.names().iter().find(|name| name.ends_with("000/001")).unwrap()).unwrap();
    rig.run(ms(11_000));
    assert_eq!(is_archived(&mut rig, 500), Some(false));
    let tip = bucket.archive().tip().unwrap();
    let (object, anchor) = (tip.number, tip.anchor());
    let base = Base { object, time: 0, slots: Slots::ALL, store: NodeId(10), nonce: 0, anchor };
    bucket.archive().finish_base(&base, &[], &Default::default()).unwrap();
    rig.run(ms(1500));
    assert_eq!(is_archived(&mut rig, 500), Some(true));
}

/// ark-3, ark-4: the two places differ only in their server, and no operator's computer reaches either.
#[test]
fn the_leader_begins_another_place_only_once_the_old_one_says_that_the_bank_is_leaving() {
    let (mut rig, old) = bank(17);
    rig.run(ms(1000));
    // So far the log names the place as release 0.5.0 did, without its server.
    let (old, new) = (old.on("one server"), SimBucket::new().on("another"));
    restart_with(&mut rig, &old);
    rig.leader();
    rig.run(ms(1000));

    restart_with(&mut rig, &new);
    assert_eq!((is_archived(&mut rig, 2000), new.names()), (Some(false), vec![]));

    restart_with(&mut rig, &old);
    begin_move(&mut rig, &new);
    rig.commit(0..3);
    rig.run(ms(500));
    assert!(old.archive().tip().unwrap().state.is_abandoned);
    assert_eq!(is_archived(&mut rig, 500), Some(false));

    restart_with(&mut rig, &new);
    rig.commit(3..5);
    rig.run(ms(500));
    assert_eq!((is_archived(&mut rig, 500), archived_keys(&new)), (Some(true), sorted(keys_of(0..5))));
}

/// field-5
#[test]
fn a_leader_pauses_before_it_calls_a_bucket_again_that_lists_nothing() {
    let (mut rig, bucket) = (Rig::created(18), SimBucket::new());
    bucket.set_condition(Condition::ListsNothing);
    bucket.set_latency(ms(1));
    rig.bucket = Some(bucket.clone());
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.leader();
    rig.run(ms(5000));
    assert!(bucket.calls() < 200, "{} calls", bucket.calls());
    assert!(alarms(&mut rig).contains("does not list"));
}

#[test]
#[ignore = "known bug: kb-10"]
#[should_panic(expected = "a replaced region cleared a payment")]
fn a_region_clears_nothing_once_a_restore_has_taken_its_archive() {
    let (mut rig, bucket) = bank(19);
    rig.run(ms(1000));
    bucket.archive().close(Generation { number: 1, nonce: 9 }).unwrap().unwrap();
    assert!(!clears(&mut rig, 0, 1000), "a replaced region cleared a payment");
}
