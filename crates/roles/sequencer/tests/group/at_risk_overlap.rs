//! At `at_risk = 0`, the leader creates each object while the one before is being confirmed.

use crate::archive::{archived_keys, sorted};
use crate::at_risk::limited_bank;
use crate::rig::{Rig, deposit, keys_of, ms};
use std::ops::Range;
use tallow_archive::{Bucket, Condition, SimBucket};
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::{Generation, Message, Slots};

/// Each call to its bucket takes 20 ms.
fn far_bank(seed: u64) -> (Rig, SimBucket, u32) {
    let (mut rig, bucket) = limited_bank(seed, 0);
    bucket.set_latency(ms(20));
    let leader = rig.leader();
    (rig, bucket, leader)
}

/// Sends one of these deposits every 5 ms, and returns their tags.
fn stream(rig: &mut Rig, leader: u32, deposits: Range<u64>) -> Vec<u64> {
    let send = |n| {
        let tag = rig.send_claim(leader, rig.status(leader).committed, deposit(1, n));
        rig.run(ms(5));
        tag
    };
    deposits.map(send).collect()
}

fn count_committed(rig: &mut Rig, tags: &[u64]) -> usize {
    tags.iter().filter(|tag| rig.verdict(**tag, ms(0)) == Some(Verdict::Committed)).count()
}

fn log_names(bucket: &SimBucket) -> Vec<String> {
    bucket.names().into_iter().filter(|name| name.contains("/log/")).collect()
}

#[test]
fn a_busy_leader_creates_an_object_in_each_round_trip_and_tells_signers_of_the_wait() {
    let (mut rig, bucket, leader) = far_bank(1);
    let before = log_names(&bucket).len();
    let tags = stream(&mut rig, leader, 0..200);
    assert!((45..=50).contains(&(log_names(&bucket).len() - before)));
    rig.run(ms(70));
    assert_eq!(count_committed(&mut rig, &tags), 200);
    rig.inbox.clear();
    stream(&mut rig, leader, 200..201);
    let floor = rig.receive(ms(100), |it| if let Message::Verdicts(it) = it { Some(it.floor) } else { None });
    assert!((ms(60)..ms(70)).contains(&floor.unwrap().into()), "{floor:?}");
}

#[test]
fn a_restore_gets_every_payment_after_a_bucket_has_gone_back_under_a_busy_leader() {
    // The bucket may also fail for a while, at each moment of the leader's finding out.
    for (moment, fails_after) in (40..44).flat_map(|it| [None, Some(8), Some(12), Some(16)].map(|after| (it, after))) {
        let (mut rig, bucket, leader) = far_bank(2);
        bucket.set_jitter(ms(60));
        let mut tags = stream(&mut rig, leader, 0..moment);
        log_names(&bucket).iter().rev().take(4).for_each(|name| bucket.remove(name).unwrap());
        let failure = moment + fails_after.unwrap_or(0);
        tags.extend(stream(&mut rig, leader, moment..failure));
        fails_after.inspect(|_| bucket.set_condition(Condition::Down));
        tags.extend(stream(&mut rig, leader, failure..100));
        bucket.set_condition(Condition::Sound);
        rig.run(ms(2500));
        assert_eq!((count_committed(&mut rig, &tags), archived_keys(&bucket)), (100, sorted(keys_of(0..100))));
        let found = bucket.archive().verify(|_| true, drop).unwrap();
        assert!(found.restorable.covers(Slots::ALL) && found.has_books(), "{:?}", found.damage);
    }
}

#[test]
fn a_closing_shuts_out_a_busy_leader_and_holds_all_that_it_has_answered() {
    for moment in 40..48 {
        let (mut rig, bucket, leader) = far_bank(3);
        bucket.set_jitter(ms(60));
        let mut tags = stream(&mut rig, leader, 0..moment);
        let closed = bucket.archive().close(Generation { number: 1, nonce: 9 }).unwrap().unwrap();
        tags.extend(stream(&mut rig, leader, moment..100));
        rig.run(ms(2000));
        assert_eq!(bucket.archive().tip().unwrap(), closed);
        assert!(2 * count_committed(&mut rig, &tags) <= archived_keys(&bucket).len());
    }
}

#[test]
fn a_leader_whose_next_names_were_pruned_answers_nothing() {
    for seed in 0..8 {
        let (mut rig, bucket, leader) = far_bank(seed);
        stream(&mut rig, leader, 0..100);
        rig.run(ms(200));
        let archive = bucket.archive();
        archive.close(Generation { number: 1, nonce: 9 }).unwrap().unwrap();
        let pruned = log_names(&bucket);
        for _ in 0..12 {
            let tip = archive.tip().unwrap();
            archive.append(&tip, tip.state.clone(), Vec::new(), None).unwrap();
        }
        log_names(&bucket)[..pruned.len() + 8].iter().for_each(|name| bucket.remove(name).unwrap());
        bucket.set_jitter(ms(60));
        let tags = stream(&mut rig, leader, 100..150);
        rig.run(ms(2000));
        assert_eq!(count_committed(&mut rig, &tags), 0);
    }
}

#[test]
fn a_create_that_lands_after_its_failure_loses_and_repeats_nothing() {
    for wait in [0, 990, 1010, 1030, 1050, 1500] {
        let (mut rig, bucket, leader) = far_bank(4);
        let mut tags = stream(&mut rig, leader, 0..20);
        bucket.set_condition(Condition::LandsLate);
        tags.extend(stream(&mut rig, leader, 20..26));
        bucket.set_condition(Condition::Sound);
        rig.run(ms(wait));
        assert!(bucket.land(0).is_some());
        tags.extend(stream(&mut rig, leader, 26..40));
        rig.run(ms(2500));
        assert_eq!((count_committed(&mut rig, &tags), archived_keys(&bucket)), (40, sorted(keys_of(0..40))));
    }
}
