//! What the leader checks, and what it answers.

use crate::rig::*;
use tallow_cashu::Hex;
use tallow_cashu::treasury::MeltQuote;
use tallow_protocol::fixture::{START, claim, write};
use tallow_protocol::message::claim::{ReadIndex, ReadIndexReply, Verdict};
use tallow_protocol::message::sequencer_admin::{Action, Outcome};
use tallow_protocol::{BOOKS, Claim, Command, Kind, Message, Objection, PayoutStep, Payouts, Placement, Schedule};

fn rival(n: u64) -> Claim {
    claim([write(Kind::Note, 1, 2 * n, 8), write(Kind::Output, 1, 1_000_000 + n, 8)])
}

fn read_index_reply(rig: &mut Rig, millis: u64) -> Option<ReadIndexReply> {
    rig.receive(ms(millis), |message| if let Message::ReadIndexReply(reply) = message { Some(*reply) } else { None })
}

#[test]
fn an_idle_claim_takes_two_round_trips_and_one_sync() {
    let mut rig = Rig::new(1);
    rig.run(ms(200));
    let (leader, start) = (rig.leader(), rig.now);
    assert_eq!(rig.claim(leader, rig.status(leader).committed, deposit(1, 0)), Verdict::Committed);
    assert!(rig.now - start < ms(5));
}

/// load-2. A signer takes a late claim for lost if a later read index is answered first, and has it judged again.
#[test]
fn a_read_index_is_answered_after_the_claims_that_came_before_it_in_the_same_turn() {
    let mut rig = Rig::new(1);
    let leader = rig.leader();
    rig.send_claim(leader, rig.status(leader).committed, deposit(1, 0));
    rig.post(CLIENT, leader, ReadIndex::default());
    let is_verdict = |message: &Message| match message {
        Message::Verdicts(_) => Some(true),
        Message::ReadIndexReply(_) => Some(false),
        _ => None,
    };
    assert_eq!([(); 2].map(|()| rig.receive(ms(100), is_verdict)), [Some(true), Some(false)]);
}

#[test]
fn of_two_rivals_in_one_batch_the_second_reads_again() {
    let mut rig = Rig::new(2);
    let leader = rig.leader();
    let read_at = rig.status(leader).committed;
    let tags = [deposit(1, 0), rival(0)].map(|claim| rig.send_claim(leader, read_at, claim));
    assert_eq!(rig.verdict(tags[0], ms(100)), Some(Verdict::Committed));
    assert_eq!(rig.verdict(tags[1], ms(100)), Some(Verdict::ReadAgain(rig.status(leader).committed)));
    assert_eq!(rig.claim(leader, read_at, deposit(1, 1)), Verdict::Committed);
}

#[test]
fn a_claim_past_its_deadline_is_sent_back_and_its_neighbours_are_not() {
    let mut rig = Rig::new(2);
    let leader = rig.leader();
    let status = rig.status(leader);
    let (read_at, now) = (status.committed, status.ledger.view.time);
    let mut claims = tallow_protocol::message::claim::ClaimList::default();
    for (n, deadline) in [None, Some(now - 1), Some(now + 60), None].into_iter().enumerate() {
        let mut claim = deposit(1, n as u64);
        claim.provisos.deadline = deadline;
        claims.push(read_at, &claim);
    }
    let first = rig.send_claims(leader, claims);
    let is_committed = |n| rig.verdict(first + n, ms(100)).unwrap() == Verdict::Committed;
    assert_eq!([0, 1, 2, 3].map(is_committed), [true, false, true, true]);
}

#[test]
fn a_new_leader_sends_back_only_what_its_predecessor_would_have() {
    let mut rig = Rig::new(3);
    let old = rig.leader();
    let read_at = rig.status(old).committed;
    rig.commit(0..1);
    rig.kill(old);
    let new = rig.leader();
    assert_eq!(rig.claim(new, read_at, rival(0)), Verdict::ReadAgain(read_at + 1));
    assert_eq!(rig.claim(new, read_at, deposit(1, 1)), Verdict::Committed);
}

#[test]
fn a_new_leader_sends_back_what_was_read_under_other_treasury_keys() {
    let mut rig = Rig::new(3);
    let old = rig.leader();
    let read_at = rig.status(old).committed;
    let Outcome::Committed(changed_at) = rig.propose(Command::TreasuryKeys(Vec::new())) else { panic!("it commits") };
    rig.kill(old);
    let new = rig.leader();
    assert_eq!(rig.claim(new, read_at, deposit(1, 1)), Verdict::ReadAgain(changed_at));
}

/// Whether the mint of a refund needs its stub depends on the revocation, and its writes do not show that.
#[test]
fn a_leader_sends_back_what_was_read_before_a_revocation() {
    let mut rig = Rig::new(3);
    let (leader, keep) = (rig.leader(), tallow_cashu::Hex([9; 16]));
    assert!(matches!(rig.propose(Command::Reseed(keep)), Outcome::Committed(_)));
    let (read_at, epoch) = (rig.status(leader).committed, rig.status(leader).ledger.view.active_epoch().number);
    let revoke = Command::Revoke { keep, receipt_key: tallow_cashu::Hex([3; 33]) };
    let Outcome::Committed(revoked_at) = rig.propose(revoke) else { panic!("it commits") };
    assert_eq!(rig.claim(leader, read_at, deposit(epoch, 1)), Verdict::ReadAgain(revoked_at));
    assert_eq!(rig.claim(leader, revoked_at, deposit(epoch, 1)), Verdict::Committed);
}

#[test]
fn a_claim_that_is_overwritten_is_never_called_committed() {
    let mut rig = Rig::new(4);
    let [old, other, _] = rig.roles();
    assert_eq!(rig.claim(other, 1, deposit(1, 9)), Verdict::NotLeader);
    rig.isolate(old);
    let tag = rig.send_claim(old, rig.status(old).committed, rival(0));
    rig.run(ms(450));
    rig.commit(0..3);
    rig.cuts.clear();
    assert_eq!(rig.verdict(tag, ms(1000)), Some(Verdict::NotLeader));
    rig.settle();
    assert_eq!(rig.keys(old), keys_of(0..3));
}

#[test]
fn epochs_totals_and_treasury_keys_are_judged_at_the_end_of_the_log() {
    let mut rig = Rig::new(5);
    rig.commit(0..1);
    let [leader, one, two] = rig.roles();
    let read_at = rig.status(leader).committed;
    rig.cuts.extend([(one, leader), (two, leader)]);
    let spend = |n| claim([write(Kind::Coin, 1, n, 8), write(Kind::Output, 2, n + 1, 8)]);
    rig.send_claim(leader, read_at, spend(100));
    let overdraft = rig.send_claim(leader, read_at, spend(200));
    // For all that it knows, it has been deposed, and its successor has issued this coin.
    assert_eq!(rig.verdict(overdraft, ms(20)), None);
    assert_eq!(rig.status(leader).alarms.len(), 0);

    let commands = [(Command::Freeze { epoch: 2, frozen: true }, 2), (Command::TreasuryKeys(Vec::new()), 1)];
    let mut version = 0;
    for (command, epoch) in commands {
        assert_eq!(rig.try_order(leader, Action::Propose { version, command }, ms(5)), None);
        version = rig.status(leader).last;
        assert_eq!(rig.claim(leader, read_at, deposit(epoch, 5)), Verdict::ReadAgain(version));
    }

    rig.cuts.clear();
    assert_eq!(rig.verdict(overdraft, ms(200)), Some(Verdict::Alarm(Objection::Overdraft(1))));
    assert_eq!(rig.status(leader).alarms.len(), 1);
}

#[test]
fn a_backlog_of_payouts_has_an_alarm_of_its_own_which_clears() {
    let mut rig = Rig::new(7);
    let leader = rig.leader();
    let step = |rig: &mut Rig, n: u64, step| {
        let claim = claim([write(Kind::Note, 1, 2 * n, 8), write(Kind::Output, BOOKS, 2 * n + 1, 8)]);
        let read_at = rig.status(leader).committed;
        rig.send_claim(leader, read_at, Claim { payout: Some(Box::new(step)), ..claim })
    };
    let owe = PayoutStep::Owe(MeltQuote { amount: 8, nonce: Hex([0; 16]), destination: "x".into() });
    for first in (0..Payouts::BACKLOG).step_by(100) {
        let tags: Vec<_> = (first..first + 100).map(|n| step(&mut rig, n, owe.clone())).collect();
        assert_eq!(rig.verdict(tags[99], ms(200)), Some(Verdict::Committed));
    }
    // treasury-known-core-15
    let one_more = step(&mut rig, 1 << 20, owe);
    assert_eq!(rig.verdict(one_more, ms(200)), Some(Verdict::Committed));
    assert!(matches!(&rig.status(leader).alarms[..], [alarm] if alarm.starts_with("many payouts await")));
    let acknowledgement = step(&mut rig, 1 << 21, PayoutStep::Acknowledge { through: 2, settled: 0, sum: None });
    assert_eq!(rig.verdict(acknowledgement, ms(200)), Some(Verdict::Committed));
    assert_eq!(rig.status(leader).alarms.len(), 0);
}

#[test]
fn a_leader_that_cannot_commit_stops_taking_claims() {
    let mut rig = Rig::new(6);
    let leader = rig.leader();
    let read_at = rig.status(leader).committed;
    rig.isolate(leader);
    (0..1000).for_each(|n| _ = rig.send_claim(leader, read_at, deposit(1, n)));
    rig.run(ms(5));
    assert_eq!(rig.claim(leader, read_at, deposit(1, 1000)), Verdict::Busy);
}

#[test]
fn a_read_index_covers_what_was_appended_before_it() {
    let mut rig = Rig::new(7);
    let [leader, one, two] = rig.roles();
    [one, two].into_iter().for_each(|id| rig.node(id).job_micros = 50_000..50_001);
    rig.send_claim(leader, rig.status(leader).committed, deposit(1, 0));
    rig.run(ms(2));
    let appended = rig.status(leader).last;
    rig.post(CLIENT, leader, ReadIndex { id: 7, ..ReadIndex::default() });
    assert_eq!(read_index_reply(&mut rig, 40), None);
    assert_eq!(read_index_reply(&mut rig, 200).map(|reply| (reply.id, reply.stamp.mark.position)), Some((7, appended)));
}

#[test]
fn a_deposed_leader_answers_no_read_index() {
    let mut rig = Rig::new(8);
    let old = rig.leader();
    rig.node(old).is_paused = true;
    rig.isolate(old);
    rig.commit(0..1);
    rig.node(old).is_paused = false;
    rig.post(CLIENT, old, ReadIndex { id: 1, ..ReadIndex::default() });
    rig.run(ms(100));
    rig.cuts.clear();
    assert_eq!(read_index_reply(&mut rig, 2000), None);
}

#[test]
fn a_command_is_checked_and_takes_effect_once() {
    let mut rig = Rig::new(10);
    let leader = rig.leader();
    let freeze = Action::Propose { version: 0, command: Command::Freeze { epoch: 1, frozen: true } };
    let Outcome::Committed(position) = rig.order(leader, freeze.clone()) else { panic!() };
    assert_eq!(rig.order(leader, freeze), Outcome::Stale(position));

    let mut gap = rig.genesis.placement.clone();
    gap.ranges[1].slots.first += 1;
    let mut one_zone = rig.genesis.placement.clone();
    one_zone.ranges[0].replicas.truncate(1);
    let without = |index: usize| [&rig.genesis.members[..index], &rig.genesis.members[index + 1..]].concat();
    let commands = [
        Command::Time(START + 1),
        Command::Place(gap),
        Command::Place(one_zone),
        Command::Place(Placement { ranges: Vec::new() }),
        Command::Members(without(0)),
        Command::Members(without(9)),
    ];
    for command in commands {
        assert!(matches!(rig.propose(command.clone()), Outcome::Refused(_)), "{command:?}");
    }
}

#[test]
fn a_command_is_stale_only_after_a_change_to_what_it_depends_on() {
    let mut rig = Rig::with_schedule(12, Schedule { active: 1, spendable: 100, retry_window: 100 });
    let leader = rig.leader();
    let seen = rig.status(leader).ledger.view;
    rig.run(ms(3000));
    assert!(rig.status(leader).ledger.view.version > seen.version, "epochs have turned");

    let mut propose = |command| rig.order(leader, Action::Propose { version: seen.version, command });
    let (members, placement) = (Command::Members(seen.members.clone()), Command::Place(seen.placement.clone()));
    let freeze = |frozen| Command::Freeze { epoch: 1, frozen };
    let keys = Command::TreasuryKeys(Vec::new());
    for command in [members.clone(), freeze(true), keys.clone(), Command::Audit, Command::Audit] {
        assert!(matches!(propose(command.clone()), Outcome::Committed(_)), "{command:?}");
    }
    for command in [members, placement, Command::Reseed(seen.charter.bank), freeze(false), keys] {
        assert!(matches!(propose(command.clone()), Outcome::Stale(_)), "{command:?}");
    }
}

#[test]
fn any_sequencer_keeps_the_books_as_of_an_audit_across_a_restart() {
    let mut rig = Rig::new(11);
    rig.commit(0..2);
    let Outcome::Committed(position) = rig.propose(Command::Audit) else { panic!() };
    rig.commit(2..40);
    let [_, follower, _] = rig.roles();
    rig.kill(follower);
    rig.start(follower);
    let Outcome::Audit(ledger) = rig.order(follower, Action::Audit(position)) else { panic!() };
    assert_eq!(ledger.totals[&1].issued, 16);
}

/// sim-7004631: a clone of the leader had written that entry again, and the claim was admitted while the hash was being read.
#[test]
fn a_claim_is_sent_back_if_the_entry_that_it_was_read_at_has_left_memory() {
    let mut rig = Rig::new(9);
    rig.commit(0..1);
    let leader = rig.leader();
    let read_at = rig.status(leader).committed;
    rig.commit(1..200);
    let verdict = rig.claim(leader, read_at, deposit(1, 500));
    let Verdict::ReadAgain(position) = verdict else { panic!("its mark cannot be compared, and it got {verdict:?}") };
    assert_eq!(rig.claim(leader, position, deposit(1, 500)), Verdict::Committed);
}
