//! A leader that cannot archive hands over to a sequencer that can, and to no other (field-11).

use crate::archive::{alarms, archived_keys, bank, clears, is_archived, sorted};
use crate::at_risk::limited_bank;
use crate::rig::{Rig, VOTERS, keys_of, ms};
use tallow_archive::Condition;
use tallow_protocol::Generation;

fn term(rig: &Rig) -> u64 {
    VOTERS.iter().filter(|id| rig.is_up(**id)).map(|id| rig.status(*id).term).max().unwrap()
}

#[test]
fn the_lead_goes_straight_to_the_one_sequencer_that_reaches_the_bucket_and_stays_there() {
    for (seed, at_risk) in (0..12).zip([None, Some(0), Some(1000)].into_iter().cycle()) {
        let (mut rig, bucket) = at_risk.map_or_else(|| bank(seed), |limit| limited_bank(seed, limit));
        rig.run(ms(1000));
        let ([leader, one, other], before) = (rig.roles(), term(&rig));
        let (able, unable) = if seed % 2 == 0 { (one, other) } else { (other, one) };
        bucket.cut_off([leader, unable]);
        assert!(clears(&mut rig, 0, 6000));
        rig.run(ms(5000));
        assert!(archived_keys(&bucket).contains(&keys_of(0..1)[0]), "nothing is archived");
        assert_eq!(is_archived(&mut rig, 500), Some(true));
        rig.run(ms(60_000));
        assert_eq!((rig.leader(), term(&rig)), (able, before + 1));
        assert!(rig.status(unable).alarms.join("").contains("if no other sequencer can use it"));
    }
}

#[test]
fn the_lead_stays_through_an_outage_of_the_bucket_and_its_end() {
    for (seed, condition) in (0..12).zip([Condition::Down, Condition::Full].into_iter().cycle()) {
        let (mut rig, bucket) = if seed < 6 { bank(seed) } else { limited_bank(seed, 0) };
        rig.run(ms(1000));
        let before = term(&rig);
        bucket.set_condition(condition);
        rig.run(ms(20_000 + 170 * seed));
        bucket.set_condition(Condition::Sound);
        rig.run(ms(10_000));
        assert_eq!((term(&rig), is_archived(&mut rig, 500)), (before, Some(true)));
    }
}

#[test]
fn hand_overs_die_down_if_trials_pass_and_writes_fail() {
    let (mut rig, bucket) = bank(1);
    rig.run(ms(1000));
    let before = term(&rig);
    bucket.set_condition(Condition::OverQuota);
    rig.run(ms(30_000));
    assert_eq!(term(&rig), before + 2, "each sequencer tries once");
    rig.run(ms(570_000));
    assert!(term(&rig) <= before + 15, "{} hand-overs in ten minutes", term(&rig) - before);

    // Once anyone has written, each is trusted again.
    bucket.set_condition(Condition::Sound);
    rig.run(ms(3000));
    bucket.cut_off([rig.leader()]);
    rig.run(ms(6000));
    assert_eq!(is_archived(&mut rig, 500), Some(true));
}

#[test]
fn the_lead_returns_to_a_sequencer_whose_way_is_mended() {
    let (mut rig, bucket) = bank(2);
    rig.run(ms(1000));
    for round in 0..6 {
        let [_, able, _] = rig.roles();
        bucket.cut_off(VOTERS.into_iter().filter(|id| *id != able));
        rig.run(ms(6000));
        assert_eq!((rig.leader(), is_archived(&mut rig, 500)), (able, Some(true)), "in round {round}");
    }
}

#[test]
fn a_leader_whose_calls_hang_hands_over() {
    let (mut rig, bucket) = bank(3);
    rig.run(ms(1000));
    let leader = rig.leader();
    bucket.set_latency(ms(60_000));
    rig.commit(0..1);
    rig.run(ms(500));
    // The followers' next looks are not due yet.
    bucket.set_latency(ms(0));
    rig.run(ms(14_000));
    assert!(rig.leader() != leader && archived_keys(&bucket) == sorted(keys_of(0..1)));
}

/// Under `at_risk`, a generation's first commit waits for the archive, and until then no follower serves (dusk-1).
#[test]
fn the_first_leader_after_a_recovery_hands_over_too() {
    for seed in 0..8 {
        let (mut rig, bucket) = limited_bank(seed, seed / 4 * 1000);
        rig.commit(0..1);
        rig.run(ms(500));
        let [one, other, third] = rig.roles();
        rig.kill(third);
        bucket.archive().close(Generation { number: 1, nonce: 0 }).unwrap().unwrap();
        bucket.cut_off([if seed % 2 == 0 { one } else { other }]);
        rig.recover_from(one, [one, other]);
        assert!(clears(&mut rig, 1, 8000), "the recovery does not end with seed {seed}");
    }
}

/// Such a leader is not stuck, and so keeps the lead (dusk-2).
#[test]
fn a_leader_that_writes_answers_the_core_system_though_its_listings_fail() {
    let (mut rig, bucket) = bank(4);
    rig.run(ms(1000));
    bucket.set_condition(Condition::FailsToList);
    rig.run(ms(12_000));
    for n in 0..5 {
        rig.commit(n..n + 1);
        assert_eq!(is_archived(&mut rig, 500), Some(true));
        assert_eq!(archived_keys(&bucket.undamaged()), sorted(keys_of(0..n + 1)));
    }
    assert!(alarms(&mut rig).contains("cannot be listed"));
}

#[test]
fn the_lead_stays_while_the_bucket_is_slow_for_all() {
    let (mut rig, bucket) = bank(6);
    rig.run(ms(1000));
    let before = term(&rig);
    bucket.set_latency(ms(5000));
    rig.run(ms(90_000));
    assert_eq!(term(&rig), before);
}

/// dusk-3
#[test]
fn a_leader_whose_way_to_the_bucket_is_slow_hands_over() {
    let (mut rig, bucket) = bank(5);
    rig.run(ms(1000));
    bucket.delay(rig.leader(), ms(5000));
    rig.run(ms(60_000));
    rig.commit(0..1);
    assert_eq!(is_archived(&mut rig, 3000), Some(true), "the core system still waits");
}
