//! `at_risk`: commits that wait for the archive, and an archive that vouches for the disks.

use crate::archive::{archived_keys, bank, clears, sorted};
use crate::rig::{CLIENT, Rig, VOTERS, deposit, keys_of, ms};
use tallow_archive::{Bucket, Condition, SimBucket};
use tallow_protocol::fixture::{claim, write};
use tallow_protocol::message::claim::{ClaimList, ReadIndex, Verdict};
use tallow_protocol::message::feed::Follow;
use tallow_protocol::message::sequencer_admin::{Action, Outcome};
use tallow_protocol::{Command, Kind, Message, Slots, Stoppage, Write};

/// Each of the rig's deposits is worth 8.
pub fn limited_bank(seed: u64, at_risk: u64) -> (Rig, SimBucket) {
    let (mut rig, bucket) = bank(seed);
    rig.run(ms(500));
    assert!(matches!(rig.propose(Command::SetAtRisk(Some(at_risk))), Outcome::Committed(_)));
    (rig, bucket)
}

/// Sends these deposits, one to an entry, and counts those that commit.
fn count_commits(rig: &mut Rig, leader: u32, deposits: std::ops::Range<u64>) -> usize {
    let commits = |n: &u64| {
        let tag = rig.send_claim(leader, rig.status(leader).committed, deposit(1, *n));
        rig.verdict(tag, ms(50)) == Some(Verdict::Committed)
    };
    deposits.filter(commits).count()
}

pub fn cut_power_everywhere(rig: &mut Rig) {
    VOTERS.into_iter().for_each(|id| rig.cut_power(id));
    rig.inbox.clear();
    VOTERS.into_iter().for_each(|id| rig.start(id));
}

#[test]
fn at_zero_each_commit_is_archived_before_its_verdict_across_leaders() {
    let (mut rig, bucket) = limited_bank(1, 0);
    bucket.set_latency(ms(20));
    for n in 0..30 {
        rig.commit(n..n + 1);
        assert_eq!(archived_keys(&bucket), sorted(keys_of(0..n + 1)));
        if n % 10 == 0 {
            let leader = rig.leader();
            rig.kill(leader);
            rig.start(leader);
        }
    }
}

#[test]
fn while_the_bucket_is_down_no_sequencer_commits_more_than_at_risk() {
    for (at_risk, allowed) in [(0, 0), (7, 0), (24, 3), (31, 3)] {
        let (mut rig, bucket) = limited_bank(2, at_risk);
        let leader = rig.leader();
        bucket.set_condition(Condition::Down);
        assert_eq!(count_commits(&mut rig, leader, 0..6), allowed);
        rig.run(ms(10_000));
        assert_eq!(VOTERS.map(|id| rig.status(id).ledger.spent()), [8 * allowed as u128; 3]);
        assert!(rig.status(leader).alarms.join("").contains("payments past `at_risk` wait"));
        bucket.set_condition(Condition::Sound);
        rig.run(ms(2000));
        rig.commit(6..7);
        rig.run(ms(300));
        assert_eq!(archived_keys(&bucket), sorted(keys_of(0..7)));
    }
}

#[test]
fn a_higher_limit_counts_only_once_it_is_archived() {
    for raised in [Some(1000), None] {
        let (mut rig, bucket) = limited_bank(3, 8);
        let leader = rig.leader();
        bucket.set_condition(Condition::Full);
        let raise =
            Action::Propose { version: rig.status(leader).ledger.view.version, command: Command::SetAtRisk(raised) };
        assert!(rig.try_order(leader, raise, ms(100)).is_none());
        assert_eq!(count_commits(&mut rig, leader, 0..3), 0);
        bucket.set_condition(Condition::Sound);
        rig.run(ms(2000));
        bucket.set_condition(Condition::Full);
        assert_eq!(count_commits(&mut rig, leader, 3..9), 6);
    }
}

#[test]
fn after_a_power_cut_it_goes_on_by_itself_only_while_the_archive_can_vouch() {
    let (mut rig, bucket) = limited_bank(4, 0);
    rig.commit(0..3);
    cut_power_everywhere(&mut rig);
    assert!(clears(&mut rig, 3, 3000));

    bucket.set_condition(Condition::Down);
    cut_power_everywhere(&mut rig);
    assert!(!clears(&mut rig, 4, 8000));
    bucket.set_condition(Condition::Sound);
    assert!(clears(&mut rig, 4, 3000));

    rig.propose(Command::SetAtRisk(None));
    cut_power_everywhere(&mut rig);
    assert!(!clears(&mut rig, 5, 8000));
    assert_eq!(rig.held(), VOTERS);
}

/// Every disk goes back to a backup that lacks an answered spend. The bucket goes back too, to an object that states a limit,
/// but the backups show that it once went further (sim-64).
#[test]
fn an_archive_that_the_logs_show_to_have_gone_back_vouches_for_nothing() {
    for is_lifted in [true, false] {
        let (mut rig, bucket) = limited_bank(9, 0);
        rig.run(ms(500));
        let (leader, old) = (rig.leader(), bucket.names());
        if is_lifted {
            bucket.set_condition(Condition::Full);
            let version = rig.status(leader).ledger.view.version;
            rig.try_order(leader, Action::Propose { version, command: Command::SetAtRisk(None) }, ms(100));
        } else {
            rig.commit(1..4);
            rig.run(ms(1500));
        }
        let backups = VOTERS.map(|id| rig.node(id).disk.copy());
        bucket.set_condition(Condition::Sound);
        assert!(clears(&mut rig, 0, 3000));
        VOTERS.into_iter().for_each(|id| rig.cut_power(id));
        bucket.names().iter().filter(|name| !old.contains(name)).for_each(|name| bucket.remove(name).unwrap());
        VOTERS.into_iter().zip(backups).for_each(|(id, backup)| rig.node(id).disk = backup);
        rig.inbox.clear();
        VOTERS.into_iter().for_each(|id| rig.start(id));
        assert!(!clears(&mut rig, 0, 8000), "a deposit cleared twice");
        assert_eq!(rig.held(), VOTERS);
    }
}

#[test]
fn one_backup_of_every_disk_cannot_be_started_twice() {
    for condition in [Condition::Sound, Condition::Full] {
        let (mut rig, bucket) = limited_bank(5, 1000);
        VOTERS.into_iter().for_each(|id| rig.cut_power(id));
        bucket.set_condition(condition);
        let backups = VOTERS.map(|id| rig.node(id).disk.copy());
        let cleared = [(); 2].map(|()| {
            VOTERS.into_iter().zip(&backups).for_each(|(id, backup)| rig.node(id).disk = backup.copy());
            VOTERS.into_iter().for_each(|id| rig.start(id));
            let cleared = clears(&mut rig, 0, 8000);
            VOTERS.into_iter().for_each(|id| rig.cut_power(id));
            rig.inbox.clear();
            cleared
        });
        assert_eq!(cleared, [condition == Condition::Sound, false]);
    }
}

#[test]
fn an_archive_that_the_bank_has_left_vouches_for_nothing() {
    let (mut rig, _) = limited_bank(6, 0);
    assert!(matches!(rig.propose(Command::MoveArchive(None)), Outcome::Committed(_)));
    cut_power_everywhere(&mut rig);
    assert!(!clears(&mut rig, 0, 8000));
}

#[test]
fn a_leader_whose_bundle_lacks_the_archive_commits_nothing_and_hands_over() {
    let (mut rig, bucket) = limited_bank(7, 0);
    let [_, stale, _] = rig.roles();
    rig.bucket = None;
    rig.kill(stale);
    rig.start(stale);
    rig.settle();
    while rig.status(stale).leader != Some(tallow_protocol::NodeId(stale)) {
        let leader = rig.leader();
        let third = 6 - leader - stale;
        rig.kill(third);
        rig.run(ms(1000));
        rig.order(leader, Action::HandOver);
        rig.run(ms(100));
        rig.bucket = Some(bucket.clone());
        rig.start(third);
    }
    assert!(!clears(&mut rig, 0, 2000));
    assert!(clears(&mut rig, 0, 3000));
    assert_eq!(archived_keys(&bucket), sorted(keys_of(0..1)));
}

#[test]
fn a_limit_that_is_lifted_amid_a_backlog_is_no_longer_stated_by_the_archive() {
    let (mut rig, bucket) = limited_bank(8, 200);
    rig.commit(0..20);
    rig.run(ms(500));
    let leader = rig.leader();
    bucket.set_condition(Condition::Full);
    let lift = Action::Propose { version: rig.status(leader).ledger.view.version, command: Command::SetAtRisk(None) };
    assert!(rig.try_order(leader, lift, ms(5)).is_none());
    // These are more than one object holds.
    let mut claims = ClaimList::default();
    for n in 0..20 {
        let coin = Write { witness: Some(vec![0; 300_000].into()), ..write(Kind::Coin, 1, 1000 + n, 8) };
        claims.push(rig.status(leader).committed, &claim([coin, write(Kind::Output, 1, 2000 + n, 8)]));
    }
    rig.send_claims(leader, claims);
    rig.run(ms(200));
    bucket.set_latency(ms(200));
    bucket.set_condition(Condition::Sound);
    let is_lifted = |rig: &mut Rig| VOTERS.iter().all(|id| rig.status(*id).ledger.at_risk.is_none()).then_some(());
    rig.until(ms(5000), is_lifted).expect("the limit is lifted");
    bucket.set_condition(Condition::Full);
    rig.kill(leader);
    assert!(archived_keys(&bucket).len() < 2 * (20 + 20), "the last object ends short of the log");

    rig.commit(20..50);
    assert_eq!(
        bucket.archive().tip().unwrap().state.loss_bound(),
        None,
        "the heir has committed 240 that the archive lacks"
    );
}

/// The followers have seen their leader write, so either may count from there (kb-39).
#[test]
fn a_new_leader_clears_up_to_the_limit_while_the_bucket_is_down() {
    let (mut rig, bucket) = limited_bank(9, 40);
    rig.commit(0..2);
    rig.run(ms(3000));
    let leader = rig.leader();
    bucket.set_condition(Condition::Down);
    assert_eq!(count_commits(&mut rig, leader, 2..4), 2);
    rig.kill(leader);
    // An earlier verdict must not pass for this deposit's.
    rig.inbox.clear();
    assert!(clears(&mut rig, 4, 5000), "payments stopped below the limit");
    let heir = rig.leader();
    assert_eq!(count_commits(&mut rig, heir, 5..10), 2, "the heir has only what its leader left of the limit");
    bucket.set_condition(Condition::Sound);
    rig.run(ms(2000));
    assert_eq!(archived_keys(&bucket), sorted(keys_of(0..10)));
}

#[test]
fn a_process_inherits_no_object_from_before_its_start() {
    let (mut rig, bucket) = limited_bank(10, 1000);
    rig.run(ms(3000));
    bucket.set_condition(Condition::Full);
    let [leader, one, other] = rig.roles();
    for follower in [one, other] {
        rig.kill(follower);
        rig.start(follower);
        rig.run(ms(3000));
    }
    assert_eq!(rig.leader(), leader);
    rig.kill(leader);
    assert!(!clears(&mut rig, 0, 8000));
}

/// The archive's last object says that nothing is at risk, and only a later one may take that back.
#[test]
fn an_heir_does_not_commit_the_return_to_the_limit_that_it_inherits() {
    // The followers hear of the lower limit's object only with the next hello, which comes at no fixed time.
    for delay in [0, 60, 130, 190] {
        let (mut rig, bucket) = limited_bank(11, 1000);
        rig.run(ms(3000 + delay));
        let [leader, follower, _] = rig.roles();
        rig.propose(Command::SetAtRisk(Some(0)));
        bucket.set_condition(Condition::Down);
        let (version, command) = (rig.status(leader).ledger.view.version, Command::SetAtRisk(Some(1000)));
        assert!(rig.try_order(leader, Action::Propose { version, command }, ms(20)).is_none());
        let status = rig.status(follower);
        assert!(status.ledger.at_risk == Some(0) && status.last > status.committed);
        rig.kill(leader);
        assert!(!clears(&mut rig, 0, 3000));
    }
}

/// Whether a sequencer sends entries to a store, gives a signer a read index, or shows an operator its last commit.
fn tells_of_commits(rig: &mut Rig, id: u32) -> bool {
    rig.inbox.clear();
    let follow = Follow { attempt: rig.next_id(), ..rig.new_follow(Slots::ALL.into(), 0) };
    rig.post(CLIENT, id, follow);
    let read_index = ReadIndex { id: rig.next_id(), ..ReadIndex::default() };
    rig.post(CLIENT, id, read_index);
    let tells = |message: &Message| matches!(message, Message::Span(_) | Message::ReadIndexReply(_)).then_some(());
    rig.receive(ms(200), tells).is_some() || rig.status(id).mark.is_some()
}

/// sim-195: a recovery takes in the whole log, with the entries that were held.
#[test]
fn nobody_hears_of_the_held_entries_that_a_recovery_keeps_until_they_are_archived() {
    let (mut rig, bucket) = limited_bank(2, 24);
    let [leader, other, _] = rig.roles();
    bucket.set_condition(Condition::Down);
    assert_eq!(count_commits(&mut rig, leader, 0..6), 3);
    rig.recover_from(leader, [leader, other]);
    for round in 0..10 {
        rig.run(ms(1000));
        assert_eq!(rig.status(leader).ledger.spent(), 48, "the recovery has kept the held entries");
        assert!(![leader, other].into_iter().any(|id| tells_of_commits(&mut rig, id)));
        if round % 3 == 2 {
            rig.kill(leader);
            rig.start(leader);
        }
    }
    bucket.set_condition(Condition::Sound);
    rig.until(ms(10_000), |rig| rig.status(leader).mark.or(rig.status(other).mark)).expect("it goes on");
    assert_eq!(archived_keys(&bucket), sorted(keys_of(0..6)));
    let leader = rig.leader();
    assert!(tells_of_commits(&mut rig, leader));
}

/// A leader that the archive holds up is still heard and followed, so nobody else can tell (annal-1, helm-7).
#[test]
fn a_leader_says_when_the_archive_stops_its_commits_and_only_then() {
    for (at_risk, deposits, stall) in [(0, 0, Some(Stoppage::Archive)), (24, 3, None), (24, 4, Some(Stoppage::Archive))]
    {
        let (mut rig, bucket) = limited_bank(2, at_risk);
        let leader = rig.leader();
        bucket.set_latency(ms(400));
        assert_eq!(rig.until(ms(8000), |rig| rig.status(leader).stall), None, "a slow bucket is no stoppage");
        bucket.set_latency(ms(1));
        rig.run(ms(3000));
        bucket.set_condition(Condition::Down);
        count_commits(&mut rig, leader, 0..deposits);
        rig.run(ms(2500));
        assert_eq!((rig.status(leader).stall, rig.view_reply_of(leader).stall), (stall, stall));
        bucket.set_condition(Condition::Sound);
        rig.run(ms(2000));
        assert_eq!(rig.view_reply().stall, None);
    }
}

#[test]
fn a_bucket_that_neither_answers_nor_fails_is_a_stoppage_too() {
    let (mut rig, bucket) = limited_bank(2, 0);
    let leader = rig.leader();
    bucket.set_latency(ms(60_000));
    rig.run(Stoppage::STALL + ms(1500));
    assert_eq!(rig.view_reply_of(leader).stall, Some(Stoppage::Archive));
}

/// New pods may be what mends the bucket, and Kubernetes replaces no second sequencer until the first is ready.
#[test]
fn sequencers_can_be_replaced_one_by_one_while_the_archive_stops_commits() {
    let (mut rig, bucket) = limited_bank(2, 0);
    bucket.set_condition(Condition::Down);
    rig.run(ms(3000));
    for id in VOTERS {
        rig.cut_power(id);
        rig.run(ms(1000));
        rig.start(id);
        let is_ready = rig.until(ms(10_000), |rig| VOTERS.iter().all(|&id| rig.node(id).is_ready()).then_some(()));
        assert!(is_ready.is_some(), "after replacing {id}: {:?}", VOTERS.map(|id| rig.status(id).standing));
    }
    rig.run(Stoppage::STALL);
    assert!(VOTERS.iter().any(|&id| rig.status(id).stall == Some(Stoppage::Archive)));
}
