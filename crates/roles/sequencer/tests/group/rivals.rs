//! Generations that know nothing of each other, as after a recovery from backups while a zone was silent.

use crate::rig::*;
use tallow_disk::SimDisk;
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::recover::Seal;
use tallow_protocol::message::recover::{Fence, Holdings, Inspect, Inspected, LogHoldings};
use tallow_protocol::message::view::Seen;
use tallow_protocol::{Generation, LastSeen, Lineage, Message, NodeId};

pub fn lineage(number: u32, earlier: &[u32]) -> Lineage {
    let generation = |number: &u32| Generation { number: *number, nonce: 0 };
    Lineage::new(generation(&number), earlier.iter().map(generation))
}

fn restore(rig: &mut Rig, disks: &[SimDisk; 2]) {
    for (id, disk) in [1, 2].into_iter().zip(disks) {
        rig.cut_power(id);
        rig.node(id).disk = disk.copy();
    }
    rig.observers.values_mut().for_each(|seen| *seen = Seen::default());
    // A message that is still on its way would tell the restored sequencers what they have lost.
    rig.run(ms(10));
    [1, 2].into_iter().for_each(|id| rig.start(id));
}

/// Sequencer 3 is down with deposit 1 in generation `theirs`. The others have gone back, and committed deposit 2 in
/// generation `ours`. Also returns their disks from generation `theirs`, and what signer 6 saw of that.
fn parted(theirs: u32, ours: u32) -> (Rig, [SimDisk; 2], Seen) {
    let mut rig = Rig::new(20);
    rig.commit(0..1);
    rig.settle();
    let backups = [1, 2].map(|id| rig.node(id).disk.copy());
    rig.recover_into(&lineage(theirs, &[]), 1, [1, 2]);
    // Sequencer 3 comes to know of incarnations that the backups will not reach.
    for id in [1, 2, 1, 2, 1, 2] {
        rig.settle();
        rig.cut_power(id);
        rig.start(id);
    }
    rig.settle();
    rig.commit(1..2);
    rig.settle();
    rig.show(6, 3);
    rig.run(ms(100));
    let (disks, seen) = ([1, 2].map(|id| rig.node(id).disk.copy()), rig.observers[&6].clone());
    rig.cut_power(3);
    restore(&mut rig, &backups);
    rig.recover_into(&lineage(ours, &[]), 1, [1, 2]);
    rig.commit(2..3);
    rig.settle();
    (rig, disks, seen)
}

fn has_alarm(rig: &Rig, id: u32) -> bool {
    rig.status(id).alarms.iter().any(|alarm| alarm.contains("no recovery has settled"))
}

/// relic-3
#[test]
fn a_rival_stays_out_with_its_log_until_a_recovery_has_read_it() {
    for (theirs, ours) in [(2, 1), (1, 2)] {
        let (mut rig, _, seen) = parted(theirs, ours);
        let leader = rig.leader();
        rig.start(3);
        let held = rig.status(3).last;
        rig.observers.insert(6, seen);
        assert_eq!(rig.until(ms(5000), |rig| (rig.find_leader().is_some_and(|it| it != leader)).then_some(())), None);
        assert_eq!((rig.find_leader(), VOTERS.map(|id| has_alarm(&rig, id))), (Some(leader), [true; 3]));
        assert_eq!((rig.status(3).last, rig.status(3).ledger.view.generation.number), (held, theirs));

        rig.kill(leader);
        rig.start(leader);
        let leader = rig.leader();
        let verdict = rig.claim(leader, rig.status(leader).committed, deposit(1, 3));
        assert_eq!(verdict, Verdict::NotLeader, "the bank clears, though a member has spends that it lacks");
        // A recovery's fence tells every store of the incarnations that anyone knows of.
        let known = rig.observers[&6].incarnations.clone();
        rig.observers.values_mut().for_each(|seen| _ = seen.incarnations.merge(&known));
        rig.show(4, leader);
        rig.run(ms(3000));
        rig.recover_into(&lineage(3, &[1, 2]), leader, [1, 2]);
        rig.run(ms(5000));
        assert!(rig.status(3).last == held && rig.status(3).stoppage.is_some_and(|it| it.contains("keeps spends")));
        let head = rig.status(3).mark.unwrap().mark;
        rig.post(
            CLIENT,
            3,
            Seal { generation: lineage(3, &[]).generation, head, freezes: false, orphans: Default::default() },
        );
        rig.settle();
        assert!(VOTERS.iter().all(|&id| !has_alarm(&rig, id)));
        VOTERS.into_iter().for_each(|id| assert_eq!(rig.keys(id), [keys_of(0..1), keys_of(2..3)].concat()));
    }
}

#[test]
fn old_disks_of_a_rival_generation_do_not_serve_while_anyone_remembers_the_other() {
    for (theirs, ours) in [(2, 1), (1, 2)] {
        let (mut rig, disks, _) = parted(theirs, ours);
        rig.show(4, 1);
        let witness = rig.observers[&4].clone();
        restore(&mut rig, &disks);
        rig.observers.insert(4, witness);
        rig.start(3);
        assert_eq!(rig.until(ms(10_000), |rig| rig.find_leader()), None);
        assert!(rig.status(1).stoppage.is_some_and(|it| it.starts_with("history lost")));
    }
}

#[test]
fn a_sequencer_that_holds_nothing_of_an_abandoned_generation_follows_one_that_never_met_it() {
    let mut rig = Rig::new(21);
    rig.commit(0..1);
    rig.settle();
    rig.isolate(3);
    rig.recover_into(&lineage(1, &[]), 3, [3, 3]);
    rig.recover_into(&lineage(2, &[]), 1, [1, 2]);
    rig.commit(1..2);
    rig.cuts.clear();
    rig.settle();
    assert_eq!(rig.keys(3), keys_of(0..2));
}

#[test]
fn a_majority_that_ran_on_from_before_a_recovery_stops_instead_of_dropping_its_commits() {
    let mut rig = Rig::new(22);
    rig.commit(0..1);
    rig.settle();
    let backups = VOTERS.map(|id| rig.node(id).disk.copy());
    rig.recover_into(&lineage(1, &[]), 1, [1, 2]);
    // The third may have led, and not have heard of the recovery yet.
    rig.until(ms(10_000), |rig| rig.find_leader().filter(|&leader| leader != 3)).expect("a leader");
    rig.commit(1..2);
    rig.settle();
    rig.cut_power(3);
    let [one, two, three] = backups;
    let recovered = std::mem::replace(&mut rig.node(3).disk, three);
    restore(&mut rig, &[one, two]);
    rig.start(3);
    rig.confirm_disks();
    rig.commit(2..3);
    rig.settle();

    rig.cut_power(3);
    rig.node(3).disk = recovered;
    rig.start(3);
    rig.run(ms(10_000));
    assert_eq!(rig.find_leader(), None);
    [1, 2].into_iter().for_each(|id| assert_eq!(rig.keys(id), [keys_of(0..1), keys_of(2..3)].concat()));
}

/// roll-2
#[test]
fn a_sequencer_tells_a_recovery_how_far_a_rival_reaches() {
    let (mut rig, _, seen) = parted(2, 1);
    let (leader, mark) = (rig.leader(), *seen.marks.iter().max().unwrap());
    rig.observers.insert(6, seen);
    rig.run(ms(100));
    rig.post(CLIENT, leader, Inspect { id: 0, fence: None, marks: Vec::new(), wants_tail: false });
    let rivals = rig.receive(ms(100), |message| match message {
        Message::Inspected(Inspected { holdings: Holdings::Log(log), .. }) => Some(log.rivals.clone()),
        _ => None,
    });
    assert_eq!(rivals.unwrap(), [(NodeId(6), LastSeen { mark, lineage: lineage(2, &[]) })]);
}

/// unsent-1, kb-15
#[test]
fn a_claim_that_a_leader_never_sent_keeps_it_out_only_if_a_voter_may_have_gone_back() {
    for (has_claim, has_proof, is_behind) in
        [(true, false, false), (true, false, true), (true, true, true), (false, false, true)]
    {
        let mut rig = Rig::new(1);
        rig.commit(0..1);
        rig.settle();
        let [old, one, two] = rig.roles();
        rig.kill(two);
        if is_behind {
            rig.commit(5..6);
        }
        rig.kill(one);
        if has_claim {
            let read_at = rig.status(old).committed;
            rig.send_claim(old, read_at, deposit(1, 1));
        }
        rig.run(ms(50));
        rig.cut_power(old);
        rig.cuts.extend([(one, two), (two, one)]);
        [one, two].into_iter().for_each(|id| rig.start(id));
        rig.run(ms(100));
        // The rig accepts an unknown loss whenever it overrules a generation.
        rig.recover_into(&lineage(2, if has_proof { &[] } else { &[1] }), one, [one, two]);
        rig.cuts.clear();
        rig.commit(2..3);
        rig.start(old);
        rig.run(ms(10_000));
        let stays_out = rig.status(old).stoppage.is_some_and(|it| it.contains("keeps spends"));
        assert_eq!(stays_out, has_claim && !has_proof && is_behind);
        if !stays_out {
            assert_eq!(rig.status(old).ledger.totals, rig.status(one).ledger.totals);
        }
    }
}

/// Whether the bank goes on clearing once a sequencer returns after a loss. Beyond the bank's history, that one has committed
/// what `before` adds, the first entry of a term, and what `after` adds.
fn clears_beside_a_lost_election(before: fn(&mut Rig), after: fn(&mut Rig)) -> bool {
    let mut rig = Rig::new(1);
    rig.commit(0..1);
    rig.settle();
    let backups = [1, 2].map(|id| rig.node(id).disk.copy());
    before(&mut rig);
    rig.settle();
    let (old, opening) = (rig.leader(), rig.status(3).committed + 1);
    rig.kill(old);
    rig.start(old);
    rig.until(ms(5000), |rig| (rig.status(3).last > opening).then_some(())).expect("an election");
    assert_eq!(rig.status(3).committed, opening);
    after(&mut rig);
    rig.isolate(3);
    rig.run(ms(1000));
    // Two starts leave the committed entries on disk only.
    rig.cut_power(3);
    rig.start(3);
    rig.cut_power(3);
    restore(&mut rig, &backups);
    rig.recover_into(&lineage(2, &[1]), 1, [1, 2]);
    rig.commit(2..3);
    rig.cuts.clear();
    rig.start(3);
    assert!(rig.node(3).first_hash() >= opening);
    rig.run(ms(5000));
    let leader = rig.leader();
    rig.claim(leader, rig.status(leader).committed, deposit(1, 3)) != Verdict::NotLeader
}

/// sim-1554
#[test]
fn an_election_that_the_bank_lacks_stops_it_only_if_a_claim_came_first() {
    assert!(clears_beside_a_lost_election(|_| (), |_| ()), "the bank stops, though it lacks no spend");
    assert!(!clears_beside_a_lost_election(|rig| rig.commit(1..2), |_| ()), "the bank clears, though it lacks a spend");
}

#[test]
#[ignore = "known bug: sim-1554"]
#[should_panic(expected = "the bank stops, though it lacks no spend")]
fn entries_of_time_that_the_bank_lacks_do_not_stop_it() {
    assert!(clears_beside_a_lost_election(|_| (), |rig| rig.run(ms(3000))), "the bank stops, though it lacks no spend");
}

pub fn holdings(rig: &mut Rig, id: u32, fence: Option<Fence>) -> Box<LogHoldings> {
    rig.post(CLIENT, id, Inspect { id: 77, fence, marks: Vec::new(), wants_tail: true });
    let log = rig.receive(ms(100), |message| match message {
        Message::Inspected(Inspected { id: 77, holdings: Holdings::Log(log), .. }) => Some(log.clone()),
        _ => None,
    });
    log.expect("an answer")
}

/// bobbin-4
#[test]
fn a_recovery_that_is_abandoned_commits_no_claim_of_a_tail() {
    for (restarts, has_proof) in [(0, true), (3, true), (0, false), (3, false)] {
        let mut rig = Rig::new(1);
        rig.commit(0..1);
        rig.settle();
        let [old, one, two] = rig.roles();
        let committed = rig.status(old).committed;
        rig.isolate(old);
        rig.send_claim(old, committed, deposit(1, 1));
        rig.run(ms(50));
        rig.recover_into(&lineage(2, &[]), old, [old, old]);
        rig.run(ms(100));
        for _ in 0..restarts {
            rig.cut_power(old);
            rig.start(old);
            rig.run(ms(100));
        }
        assert_eq!(rig.status(old).ledger.view.generation.number, 2);
        let log = holdings(&mut rig, old, None);
        assert!(log.has_unsettled_claims && log.written.position <= committed, "the claim passes for committed");

        // The rig accepts an unknown loss whenever it overrules a generation.
        rig.recover_into(&lineage(3, if has_proof { &[] } else { &[1] }), one, [one, two]);
        rig.commit(2..3);
        rig.cuts.clear();
        rig.run(ms(10_000));
        rig.commit(3..4);
        assert_eq!(rig.status(old).stoppage.is_some_and(|it| it.contains("keeps spends")), !has_proof);
    }
}

/// The next recovery gives stores whatever a log calls committed, and they cannot take it back (sim-9100002).
#[test]
fn a_follower_that_is_sent_an_abandoned_recovery_commits_no_claim_of_its_tail() {
    let mut rig = Rig::new(1);
    let [old, behind, other] = rig.roles();
    rig.isolate(behind);
    rig.commit(0..1);
    let committed = rig.status(old).committed;
    rig.cut_power(other);
    rig.send_claim(old, committed, deposit(1, 1));
    rig.run(ms(50));
    rig.recover_into(&lineage(2, &[]), old, [old, behind]);
    rig.node(behind).sync_time = ms(20);
    rig.cuts.clear();
    let has_entered = |rig: &mut Rig| (rig.status(behind).ledger.view.generation.number == 2).then_some(());
    rig.until(ms(10_000), has_entered).expect("the follower learns who votes in the new generation");
    rig.cut_power(old);
    for _ in 0..2 {
        rig.run(ms(500));
        let log = holdings(&mut rig, behind, None);
        assert!(log.has_unsettled_claims && log.written.position <= committed, "the claim passes for committed");
        rig.cut_power(behind);
        rig.start(behind);
    }
}

/// loom-1
#[test]
fn a_rival_takes_an_incarnation_that_the_stores_of_a_recovery_will_hear() {
    let (mut rig, ..) = parted(1, 2);
    rig.start(3);
    rig.run(ms(100));
    let mut fence = Fence { generation: lineage(3, &[]).generation, incarnations: Default::default() };
    let leap = holdings(&mut rig, 3, None).incarnation.leaping(fence.generation, &mut fastrand::Rng::with_seed(1));
    fence.incarnations.raise(NodeId(3), leap);
    holdings(&mut rig, 3, Some(fence.clone()));
    rig.run(ms(5000));
    assert!(holdings(&mut rig, 3, Some(fence)).incarnation > leap, "no source can read its log");
}

fn ask_for_the_books_during_a_recovery(sources: Option<Vec<tallow_protocol::Source>>) {
    let mut rig = Rig::new(1);
    rig.commit(0..1);
    rig.settle();
    let old = rig.leader();
    let before = rig.status(old);
    rig.isolate(old);
    rig.send_claim(old, before.committed, deposit(1, 1));
    rig.run(ms(50));
    rig.recover_with(sources, &lineage(1, &[]), old, [old, old]);
    rig.run(ms(100));
    let during = rig.status(old);
    assert!(before.mark.is_some() && during.ledger.view.generation.number == 1);
    assert!(during.mark.is_none(), "books that count a claim which has not committed pass for final");
}

/// `tallow status` shows no totals from a sequencer that gives no mark (loom-3).
#[test]
fn a_status_has_no_mark_while_a_recovery_is_unfinished() {
    ask_for_the_books_during_a_recovery(None);
}

#[test]
fn a_status_has_no_mark_while_a_recovery_from_the_stores_is_unfinished() {
    ask_for_the_books_during_a_recovery(Some(Vec::new()));
}
