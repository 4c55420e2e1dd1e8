//! What the leader makes of the marks that the treasury shows.

use crate::rig::*;
use tallow_cashu::Hex;
use tallow_cashu::treasury::MeltQuote;
use tallow_protocol::fixture::{claim, write};
use tallow_protocol::message::claim::{ReadIndex, Verdict};
use tallow_protocol::message::recover::{Holdings, Inspect, Inspected, LogHoldings};
use tallow_protocol::{BOOKS, Claim, Kind, Mark, Message, PayoutStep};

fn new_mark(rig: &mut Rig) -> Mark {
    let leader = rig.leader();
    rig.status(leader).mark.unwrap().mark
}

/// Whether the leader answers a read index that carries this mark of the treasury.
fn passes(rig: &mut Rig, mark: Mark) -> bool {
    let (leader, id) = (rig.leader(), rig.next_id());
    rig.post(CLIENT, leader, ReadIndex { id, marks: Vec::new(), shown: vec![mark] });
    rig.receive(ms(500), |it| matches!(it, Message::ReadIndexReply(reply) if reply.id == id).then_some(())).is_some()
}

/// mark-1
#[test]
fn a_mark_of_an_earlier_generation_stops_the_bank_only_if_the_recovery_lost_it() {
    let mut rig = Rig::new(1);
    rig.commit(0..3);
    let (kept, [leader, follower, _]) = (new_mark(&mut rig), rig.roles());
    rig.recover_from(leader, [leader, follower]);
    rig.commit(3..20);
    assert!(passes(&mut rig, kept));
    assert!(!passes(&mut rig, Mark { position: kept.position + 10, ..kept }));
    rig.run(ms(5000));
    assert_eq!(rig.find_leader(), None);
    assert!(rig.status(leader).stoppage.unwrap().starts_with("history lost"));
}

/// What a sequencer tells `tallow recover`.
fn inspect(rig: &mut Rig, id: u32) -> LogHoldings {
    let round = rig.next_id();
    rig.post(CLIENT, id, Inspect { id: round, fence: None, marks: Vec::new(), wants_tail: false });
    let answer = rig.receive(ms(500), |it| match it {
        Message::Inspected(Inspected { id, holdings: Holdings::Log(log), .. }) if *id == round => Some(*log.clone()),
        _ => None,
    });
    answer.expect("an answer")
}

/// The leader of a bank that owes 1,000 payouts of 8, whose destinations take 100 kB.
fn leader_in_debt(rig: &mut Rig) -> u32 {
    let (leader, quote) = (rig.leader(), MeltQuote { amount: 8, nonce: Hex([0; 16]), destination: "x".repeat(100) });
    for n in 0..1000 {
        let payout = Some(Box::new(PayoutStep::Owe(quote.clone())));
        let writes = claim([write(Kind::Note, 1, 2 * n, 8), write(Kind::Output, BOOKS, 2 * n + 1, 8)]);
        assert_eq!(rig.claim(leader, rig.status(leader).committed, Claim { payout, ..writes }), Verdict::Committed);
    }
    leader
}

/// again-1: every command asks for it several times a second.
#[test]
fn a_status_does_not_grow_with_the_payouts_that_are_owed() {
    let mut rig = Rig::new(3);
    let leader = leader_in_debt(&mut rig);
    let status = rig.status(leader);
    assert_eq!((status.ledger.payouts.owed_value(), status.ledger.payouts.total_value()), (8000, 8000));
    assert!(borsh::object_length(&status).unwrap() < 10_000, "the status lists the payouts");
}

/// again-1
#[test]
fn what_recover_polls_does_not_grow_with_the_payouts_that_are_owed() {
    let mut rig = Rig::new(3);
    let leader = leader_in_debt(&mut rig);
    let [_, again] = [(); 2].map(|()| inspect(&mut rig, leader));
    assert!(borsh::object_length(&again).unwrap() < 10_000, "each of recover's polls lists the payouts");
}

/// ledger-3
#[test]
fn only_a_mark_of_the_present_term_settles_what_was_acknowledged_before_it() {
    let mut rig = Rig::new(2);
    let commit = |rig: &mut Rig, n: u64, step| {
        let (leader, payout) = (rig.leader(), Some(Box::new(step)));
        let writes = claim([write(Kind::Note, 1, 2 * n, 8), write(Kind::Output, BOOKS, 2 * n + 1, 8)]);
        assert_eq!(rig.claim(leader, rig.status(leader).committed, Claim { payout, ..writes }), Verdict::Committed);
        inspect(rig, leader).ledger.payouts.settled()
    };
    let acknowledge =
        |rig: &mut Rig, through| commit(rig, 10 + through, PayoutStep::Acknowledge { through, settled: 0, sum: None });
    let quote = MeltQuote { amount: 8, nonce: Hex([0; 16]), destination: "x".into() };
    (0..4).for_each(|n| _ = commit(&mut rig, n, PayoutStep::Owe(quote.clone())));
    let (old, leader) = (new_mark(&mut rig), rig.leader());
    rig.kill(leader);
    assert_eq!(acknowledge(&mut rig, 1), 0);
    assert!(passes(&mut rig, old));
    assert_eq!(acknowledge(&mut rig, 2), 0);
    let new = new_mark(&mut rig);
    assert!(passes(&mut rig, new));
    assert_eq!([3, 4].map(|through| acknowledge(&mut rig, through)), [2, 2]);
}
