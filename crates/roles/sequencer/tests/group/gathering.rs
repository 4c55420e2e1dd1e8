//! Claims that may wait share entries.

use crate::rig::{CLIENT, Rig, deposit, ms};
use std::time::Duration;
use tallow_protocol::Message;
use tallow_protocol::message::claim::{ClaimList, Claims, ReadIndex, Verdict};

/// Sends a claim that may wait so long, and returns its tag.
fn send(rig: &mut Rig, leader: u32, number: u64, patience: Duration) -> u64 {
    let mut claims = ClaimList::default();
    claims.push(rig.status(leader).committed, &deposit(1, number));
    let (bank, first_tag, patience) = (rig.genesis.charter.bank, rig.next_id(), patience.into());
    rig.post(CLIENT, leader, Claims { bank, marks: Vec::new(), first_tag, claims, local_follower: None, patience });
    first_tag
}

/// A leader that has just appended a claim.
fn busy(seed: u64) -> (Rig, u32) {
    let mut rig = Rig::new(seed);
    rig.run(ms(200));
    let leader = rig.leader();
    let last = rig.status(leader).last;
    send(&mut rig, leader, 0, ms(60_000));
    rig.until(ms(2), |rig| (rig.status(leader).last > last).then_some(())).expect("a claim after a lull does not wait");
    (rig, leader)
}

#[test]
fn patient_claims_share_entries_and_others_do_not_wait() {
    let entries = |patience| {
        let (mut rig, leader) = busy(1);
        let before = rig.status(leader).last;
        let tags = Vec::from_iter((1..=40).map(|number| {
            rig.run(ms(1));
            send(&mut rig, leader, number, patience)
        }));
        assert!(tags.into_iter().all(|tag| rig.verdict(tag, ms(10)) == Some(Verdict::Committed)));
        rig.status(leader).last - before
    };
    assert!(entries(Duration::from_micros(900)) >= 35);
    assert!((18..=23).contains(&entries(ms(2))));
    assert!((9..=12).contains(&entries(ms(60_000))), "no patience makes a pause longer than 4 ms");
}

#[test]
fn a_claim_that_cannot_wait_takes_the_others_along() {
    let (mut rig, leader) = busy(2);
    let before = rig.status(leader).last;
    for (number, patience) in [(1, 4), (2, 0), (3, 4)] {
        send(&mut rig, leader, number, ms(patience));
    }
    assert!(rig.until(ms(2), |rig| (rig.status(leader).last > before).then_some(())).is_some());
}

/// A signer takes a claim for lost if a later read index is answered first.
#[test]
fn no_read_index_overtakes_a_claim_that_waits() {
    let (mut rig, leader) = busy(3);
    let tag = send(&mut rig, leader, 1, ms(4));
    rig.post(CLIENT, leader, ReadIndex::default());
    let is_verdict = |message: &Message| match message {
        Message::Verdicts(it) if it.runs.iter().any(|run| run.first_tag == tag) => Some(true),
        Message::ReadIndexReply(_) => Some(false),
        _ => None,
    };
    assert_eq!([(); 2].map(|()| rig.receive(ms(100), is_verdict)), [Some(true), Some(false)]);
}
