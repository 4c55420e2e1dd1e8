//! Moves of a bank whose log no longer reaches its first day, so that the new place needs the stores' bases.

use crate::archive::{alarms, archived_keys, clears, is_archived, restart_with};
use crate::archive_moves::{begin_anew, begin_move};
use crate::at_risk::{cut_power_everywhere, limited_bank};
use crate::rig::{Rig, VOTERS, keys_of, ms};
use tallow_archive::{ArchiveInputCopy, Base, Condition, Error, SimBucket};
use tallow_protocol::{Command, Generation, NodeId, Slots};

/// The deposits before this one are in no log.
const LATE: u64 = 3000;

/// A bank at `at_risk = 0` whose sequencers have the bundles of a move, its old place, and its new one.
fn moving_bank(seed: u64) -> (Rig, [SimBucket; 2]) {
    let (mut rig, old) = limited_bank(seed, 0);
    let old = old.on("first");
    restart_with(&mut rig, &old);
    for n in (0..LATE).step_by(100) {
        rig.commit(n..n + 100);
        let leader = rig.leader();
        [10, 11, 12].into_iter().for_each(|store| rig.report_progress(store, rig.status(leader).committed));
    }
    // Followers trim their logs once they have looked at the archive.
    rig.run(ms(12_000));
    let new = SimBucket::new().on("second");
    begin_move(&mut rig, &new);
    rig.former_bucket = Some(old.clone());
    restart_with(&mut rig, &new);
    assert!(clears(&mut rig, LATE, 4000));
    rig.run(ms(1000));
    assert!(!new.archive().catalogue().unwrap().complete().covers(Slots::ALL));
    (rig, [old, new])
}

fn has(place: &SimBucket, n: u64) -> bool {
    archived_keys(place).contains(&keys_of(n..n + 1)[0])
}

fn refusal(place: &SimBucket) -> Option<Error> {
    ArchiveInputCopy::open(place.archive(), |call| call(), false, |_| {}).err()
}

fn write_base(place: &SimBucket) {
    let tip = place.archive().tip().unwrap();
    let base =
        Base { object: tip.number, time: 0, slots: Slots::ALL, store: NodeId(10), nonce: 0, anchor: tip.anchor() };
    place.archive().finish_base(&base, &[], &Default::default()).unwrap();
}

#[test]
fn the_old_place_gets_every_spend_until_the_new_one_is_complete() {
    let (mut rig, [old, new]) = moving_bank(1);
    for n in LATE + 1..LATE + 4 {
        let leader = rig.leader();
        rig.kill(leader);
        rig.start(leader);
        assert!(clears(&mut rig, n, 4000) && has(&old, n), "no place has both this spend and the older ones");
    }
    rig.run(ms(1000));
    assert!(matches!(refusal(&new), Some(Error::Unfilled)) && alarms(&mut rig).contains("keeps using"));
    assert_eq!(is_archived(&mut rig, 500), Some(false));

    write_base(&new);
    rig.run(ms(2000));
    assert_eq!((is_archived(&mut rig, 500), alarms(&mut rig)), (Some(true), String::new()));
    assert!(refusal(&new).is_none() && matches!(refusal(&old), Some(Error::Abandoned)));
    // The bundles still name the old place, and the operator may delete it.
    old.set_condition(Condition::Down);
    restart_with(&mut rig, &new);
    assert!(clears(&mut rig, LATE + 4, 4000) && has(&new, LATE + 4));
}

#[test]
fn payments_wait_for_the_old_place_until_it_is_given_up_and_never_for_the_new_one() {
    let (mut rig, [old, new]) = moving_bank(2);
    new.set_condition(Condition::Down);
    assert!(clears(&mut rig, LATE + 1, 1000));
    rig.run(ms(2000));
    assert!(alarms(&mut rig).contains("cannot be used, so the move waits"));
    new.set_condition(Condition::Sound);
    old.set_condition(Condition::Down);
    rig.inbox.clear();
    assert!(!clears(&mut rig, LATE + 2, 3000));
    assert!(VOTERS.iter().any(|id| rig.status(*id).alarms.concat().contains("--without archive")));
    begin_anew(&rig, &new);
    assert!(clears(&mut rig, LATE + 3, 4000) && has(&new, LATE + 3));
}

#[test]
fn a_move_can_be_called_off_while_the_new_place_is_being_filled() {
    let (mut rig, [old, new]) = moving_bank(3);
    let named = Some(old.archive().fingerprint());
    rig.propose(Command::MoveArchive(named));
    rig.propose(Command::SetArchive(named));
    write_base(&new);
    rig.run(ms(2000));
    rig.inbox.clear();
    assert!(clears(&mut rig, LATE + 1, 4000) && has(&old, LATE + 1));
    assert!(refusal(&old).is_none() && refusal(&new).is_some());
    assert!(VOTERS.iter().all(|id| rig.status(*id).ledger.archive == named));
}

#[test]
fn the_two_places_vouch_for_the_disks_after_a_power_cut_only_if_both_can_be_read() {
    let (mut rig, [_, new]) = moving_bank(4);
    new.set_condition(Condition::Down);
    cut_power_everywhere(&mut rig);
    rig.inbox.clear();
    assert!(!clears(&mut rig, LATE + 1, 6000));
    new.set_condition(Condition::Sound);
    assert!(clears(&mut rig, LATE + 1, 6000));
}

/// A folder that has never known the old place writes such bundles.
#[test]
fn a_leader_whose_bundle_lacks_the_old_place_does_not_end_the_move_early() {
    let (mut rig, [old, new]) = moving_bank(5);
    rig.former_bucket = None;
    restart_with(&mut rig, &new);
    rig.inbox.clear();
    assert!(!clears(&mut rig, LATE + 1, 4000), "a spend counted on a place that lacks the older ones");
    assert!(
        VOTERS.iter().all(|id| rig.status(*id).alarms.concat().contains("lacks the archive that the bank is leaving"))
    );

    // One right bundle is enough, since its sequencer is given the lead.
    let follower = VOTERS.into_iter().find(|id| rig.status(*id).leader != Some(NodeId(*id))).unwrap();
    rig.former_bucket = Some(old.clone());
    rig.kill(follower);
    rig.start(follower);
    assert!(clears(&mut rig, LATE + 2, 10_000) && has(&old, LATE + 2));
}

/// `recover` refuses both places during a move, so the operator goes on without either.
#[test]
fn the_old_place_stays_in_use_after_a_recovery_from_the_disks() {
    let (mut rig, [old, _]) = moving_bank(6);
    let [leader, follower, _] = rig.roles();
    rig.recover_from(leader, [leader, follower]);
    rig.inbox.clear();
    assert!(clears(&mut rig, LATE + 1, 6000) && has(&old, LATE + 1), "no place has both this spend and the older ones");
    assert!(old.archive().catalogue().unwrap().complete().covers(Slots::ALL));
}

/// The log of such a drill names the live bank's old place, and its bundles may too.
#[test]
fn a_recovery_that_has_taken_over_another_place_writes_nothing_to_the_old_one() {
    for is_next in [false, true] {
        let (mut rig, [old, new]) = moving_bank(7);
        let (copy, [leader, follower, _]) = (if is_next { new } else { old.undamaged().on("copy") }, rig.roles());
        copy.set_condition(Condition::Down);
        restart_with(&mut rig, &copy);
        rig.run(ms(2000));
        rig.recover_from(leader, [leader, follower]);
        rig.run(ms(3000));
        copy.set_condition(Condition::Sound);
        copy.archive().close(Generation { number: 1, nonce: 0 }).unwrap().unwrap();
        rig.inbox.clear();
        assert!(clears(&mut rig, LATE + 1, 8000) && has(&copy, LATE + 1));
        assert_eq!(old.archive().tip().unwrap().state.fence, Generation::default());
    }
}
