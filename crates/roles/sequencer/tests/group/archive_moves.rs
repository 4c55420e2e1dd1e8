//! Changes of archive, among sequencers whose bundles differ.

use crate::archive::{alarms, archived_keys, bank, clears, is_archived, restart_with};
use crate::at_risk::limited_bank;
use crate::rig::{Rig, VOTERS, deposit, keys_of, ms};
use tallow_archive::{ArchiveInputCopy, Condition, SimBucket};
use tallow_protocol::fixture::{claim, write};
use tallow_protocol::message::sequencer_admin::Action;
use tallow_protocol::{Command, Edition, Kind};

/// A bank at `at_risk = 0`, its archive, and two empty places.
fn places(seed: u64) -> (Rig, [SimBucket; 3]) {
    let (mut rig, first) = limited_bank(seed, 0);
    let places = [first.on("first"), SimBucket::new().on("second"), SimBucket::new().on("third")];
    restart_with(&mut rig, &places[0]);
    rig.commit(0..1);
    rig.run(ms(500));
    (rig, places)
}

/// As `tallow apply` does before it writes the bundles.
pub fn begin_move(rig: &mut Rig, to: &SimBucket) {
    to.archive().reserve().unwrap();
    rig.propose(Command::MoveArchive(Some(to.archive().fingerprint())));
}

/// As `tallow bundles --without archive` does.
pub fn begin_anew(rig: &Rig, place: &SimBucket) {
    let version = VOTERS.map(|id| rig.status(id).last).into_iter().max().unwrap();
    place.archive().begin_anew(Edition { version, ..Edition::default() }).unwrap();
}

fn clears_with(rig: &mut Rig, place: &SimBucket, n: u64) -> bool {
    restart_with(rig, place);
    rig.inbox.clear();
    clears(rig, n, 4000)
}

/// Whether a restore would take this archive, and so lose this deposit.
fn loses(place: &SimBucket, n: u64) -> bool {
    let is_taken = matches!(ArchiveInputCopy::open(place.archive(), |call| call(), false, |_| {}), Ok(Some(_)));
    is_taken && !archived_keys(place).contains(&keys_of(n..n + 1)[0])
}

/// cellar-1
#[test]
fn a_move_and_a_move_back_leave_no_archive_that_would_lose_a_spend() {
    let (mut rig, [first, second, _]) = places(1);
    for (n, from, to) in [(1, &first, &second), (4, &second, &first)] {
        begin_move(&mut rig, to);
        assert!(clears_with(&mut rig, from, n));
        to.set_latency(ms(20));
        restart_with(&mut rig, to);
        assert_eq!(rig.until(ms(2000), |_| loses(to, n).then_some(())), None, "it counts before it has caught up");
        to.set_latency(ms(0));
        assert!(!clears_with(&mut rig, from, n + 1), "a spend counted on the archive that was left");
        assert!(clears_with(&mut rig, to, n + 2));
        assert!(!loses(from, n + 2) && !loses(to, n + 2) && to.archive().verify(|_| true, drop).unwrap().is_sound());
    }
}

/// cellar-2
#[test]
fn a_move_can_be_called_off_after_a_leader_has_found_the_new_place_empty_or_full() {
    let (mut rig, [old, new, _]) = places(2);
    begin_move(&mut rig, &new);
    let mount_point = SimBucket::new().on("second");
    assert!(!clears_with(&mut rig, &mount_point, 1) && mount_point.names().is_empty(), "it used a bare mount point");
    new.set_condition(Condition::Full);
    assert!(!clears_with(&mut rig, &new, 2) && clears_with(&mut rig, &old, 3));
    rig.propose(Command::SetArchive(Some(old.archive().fingerprint())));
    new.set_condition(Condition::Sound);
    assert!(!clears_with(&mut rig, &new, 4) && clears_with(&mut rig, &old, 5));
    assert!(old.archive().verify(|_| true, drop).unwrap().is_sound());
}

/// cellar-4
#[test]
fn no_commit_counts_on_an_archive_that_was_given_up() {
    let (mut rig, [old, tried, new]) = places(3);
    [&tried, &new].into_iter().for_each(|place| begin_anew(&rig, place));
    assert!(clears_with(&mut rig, &new, 1));
    for place in [&old, &tried] {
        assert!(!clears_with(&mut rig, place, 2), "a spend was confirmed that the bank's archive lacks");
    }
    begin_anew(&rig, &old);
    assert!(clears_with(&mut rig, &old, 3) && !loses(&old, 1) && !clears_with(&mut rig, &new, 4));
}

/// cellar-6
#[test]
fn only_an_operator_takes_up_an_archive_again_that_the_bank_left_for_none() {
    let (mut rig, bucket) = bank(4);
    rig.run(ms(1000));
    rig.propose(Command::MoveArchive(None));
    rig.propose(Command::SetArchive(None));
    restart_with(&mut rig, &bucket);
    rig.commit(0..1);
    rig.run(ms(2000));
    let leader = rig.leader();
    assert_eq!((rig.status(leader).ledger.archive, archived_keys(&bucket)), (None, vec![]));
    assert!(alarms(&mut rig).contains("an archive that the bank has left"));

    begin_move(&mut rig, &bucket);
    rig.run(ms(2000));
    assert!(is_archived(&mut rig, 500) == Some(true) && !archived_keys(&bucket).is_empty());
}

#[test]
#[ignore = "known bug: kb-11"]
#[should_panic(expected = "a restore takes the archive that was given up")]
fn a_restore_refuses_an_archive_that_was_given_up_while_out_of_reach() {
    let (mut rig, [old, new, _]) = places(5);
    old.set_condition(Condition::Down);
    begin_anew(&rig, &new);
    assert!(clears_with(&mut rig, &new, 1));
    old.set_condition(Condition::Sound);
    rig.run(ms(15_000));
    assert!(!loses(&old, 1), "a restore takes the archive that was given up");
}

/// attic-1
#[test]
fn no_commit_counts_on_an_archive_that_release_0_5_0_gave_up() {
    let (mut rig, [old, ..]) = places(6);
    rig.propose(Command::SetAtRisk(None));
    let (left, new) = (old.undamaged(), old.undamaged().on("second"));
    // That release named the next place without a move.
    rig.propose(Command::SetArchive(Some(new.archive().fingerprint())));
    assert!(clears_with(&mut rig, &new, 1));
    rig.propose(Command::SetAtRisk(Some(0)));
    assert!(!clears_with(&mut rig, &left, 2), "a spend was confirmed that the bank's archive lacks");
    assert!(clears_with(&mut rig, &new, 3));
}

/// attic-4
#[test]
fn a_copy_that_no_recovery_has_read_is_taken_up_only_on_an_operators_word() {
    let (mut rig, [old, ..]) = places(7);
    let copy = old.undamaged().on("second");
    assert!(!clears_with(&mut rig, &copy, 1), "the bank left its archive, which nobody had given up");
    begin_anew(&rig, &copy);
    assert!(clears_with(&mut rig, &copy, 2) && !loses(&copy, 2));
}

/// That release left the books of a bank that never had an archive, and marked the place only if it could reach it (attic-6).
#[test]
fn an_archive_that_release_0_5_0_stopped_stays_stopped() {
    for (seed, fate) in [(8, "unmarked"), (9, "marked"), (10, "emptied")] {
        let (mut rig, bucket) = bank(seed);
        rig.run(ms(1000));
        VOTERS.into_iter().for_each(|id| rig.kill(id));
        (fate == "marked").then(|| bucket.archive().reserve().unwrap());
        let bucket = if fate == "emptied" { SimBucket::new() } else { bucket };
        (rig.bucket, rig.is_stamped) = (None, false);
        VOTERS.into_iter().for_each(|id| rig.start(id));
        rig.propose(Command::SetArchive(None));
        let writes = bucket.writes();
        restart_with(&mut rig, &bucket);
        rig.run(ms(3000));
        let leader = rig.leader();
        assert!(rig.status(leader).ledger.archive.is_none(), "an old bundle started the archive again");
        assert!(bucket.writes() == writes && alarms(&mut rig).contains("run `tallow bundles`"));

        begin_move(&mut rig, &bucket);
        rig.run(ms(2000));
        assert_eq!(is_archived(&mut rig, 500), Some(true));
    }
}

/// That release named an archive without its server, so only a bundle that is known to be current may add it (hoist-1).
#[test]
fn no_commit_counts_on_a_server_that_release_0_5_0_left() {
    // The name of a bucket without a server is the one that release gave it on any.
    let (mut rig, bucket) = limited_bank(10, 0);
    rig.commit(0..1);
    let (left, planned) = (bucket.undamaged().on("first"), bucket.undamaged().on("second"));
    rig.is_stamped = false;
    assert!(!clears_with(&mut rig, &left, 1), "a spend was confirmed that the planned server lacks");
    rig.is_stamped = true;
    assert!(clears_with(&mut rig, &planned, 2) && !loses(&planned, 2));
    rig.run(ms(1000));
    // The log now names the server, as that of release 0.6.0 does, whose bundles have no stamp either.
    rig.is_stamped = false;
    assert!(!clears_with(&mut rig, &left, 3) && clears_with(&mut rig, &planned, 4));
}

/// Whether a restore would at some time take this place without deposit 0, while the leader fills it.
fn passes_too_early(rig: &mut Rig, place: &SimBucket) -> bool {
    place.set_latency(ms(20));
    restart_with(rig, place);
    let is_early = rig.until(ms(3000), |_| loses(place, 0).then_some(())).is_some();
    rig.run(ms(1000));
    assert!(place.archive().verify(|_| true, drop).unwrap().is_sound() && !loses(place, 0));
    is_early
}

/// hoist-2
#[test]
fn an_emptied_archive_is_refused_until_it_has_caught_up() {
    let (mut rig, _) = places(11);
    let emptied = SimBucket::new().on("first");
    begin_anew(&rig, &emptied);
    assert!(!passes_too_early(&mut rig, &emptied), "a restore takes an archive that has not caught up");
}

/// A leader begins it by itself, so no command has marked the place (hoist-2).
#[test]
fn a_first_archive_is_refused_until_it_has_caught_up() {
    let mut rig = Rig::created(12);
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.commit(0..1);
    assert!(!passes_too_early(&mut rig, &SimBucket::new()), "a restore takes an archive that has not caught up");
}

/// The offer itself must mark the place, since no leader may ever write there (mortise-1).
#[test]
fn an_old_copy_that_is_offered_is_refused_until_it_has_caught_up() {
    let (mut rig, [first, ..]) = places(13);
    let copy = first.undamaged().on("copy");
    assert!(clears(&mut rig, 1, 4000));
    begin_anew(&rig, &copy);
    assert!(!loses(&copy, 1), "a restore takes an old copy that no leader has written to");
}

/// mortise-2
#[test]
fn no_commit_counts_on_an_object_that_a_restore_refuses() {
    let (mut rig, [own, other, _]) = places(14);
    rig.is_roomy = true;
    assert!(clears_with(&mut rig, &own, 2));
    begin_move(&mut rig, &other);
    own.set_latency(ms(200));
    let leader = rig.leader();
    let before = rig.status(leader).committed;
    // While one write is under way, the move is called off, and more than one object's worth follows.
    rig.send_claim(leader, before, deposit(1, 1));
    rig.run(ms(10));
    let (version, command) =
        (rig.status(leader).ledger.view.version, Command::SetArchive(Some(own.archive().fingerprint())));
    rig.try_order(leader, Action::Propose { version, command }, ms(10));
    let called_off = rig.status(leader).last;
    for n in 1..3000 {
        rig.send_claim(leader, before, claim((0..128).map(|it| write(Kind::Note, 1, 128 * n + it, 1))));
        rig.run(ms(u64::from(n % 50 == 0)));
    }
    rig.until(ms(20_000), |rig| (rig.status(leader).committed > called_off + 2).then_some(())).expect("a commit");
    assert!(!own.archive().tip().unwrap().state.is_abandoned, "a spend counted on an object that a restore refuses");
}

/// A power cut would otherwise leave a new bank with an archive that `recover` refuses.
#[test]
fn an_archive_that_begins_with_its_bank_is_never_refused() {
    let (mut rig, bucket) = (Rig::created(15), SimBucket::new());
    bucket.set_latency(ms(20));
    restart_with(&mut rig, &bucket);
    assert_eq!(rig.until(ms(3000), |_| bucket.archive().tip().unwrap().state.is_abandoned.then_some(())), None);
    assert!(bucket.archive().tip().unwrap().number > 1);
}
