//! Nothing that a signer read, claimed or was told in one generation is used in another.

use crate::rig::{LEADER, Rig};
use tallow_cashu::Hex;
use tallow_cashu::treasury::{Call, PayoutQuery};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome};
use tallow_protocol::message::payouts::PayoutsReply;
use tallow_protocol::{Command, Ledger, Message, fixture};

const GIVEN_UP: Option<Outcome> = Some(Outcome::Unknown(Doubt::Unavailable));

/// The signer's zone is cut off through a recovery, reads for `operation`, and then hears of the recovery from the
/// treasury. Returns the request's id, once the cut has healed.
fn ask_before_the_mark(rig: &mut Rig, operation: Operation, position: u64) -> u64 {
    rig.reach_leader(false);
    rig.run(1000);
    rig.log.recover(0, position);
    let request = rig.ask(operation);
    rig.show(Some(Rig::mark_of(&rig.log)));
    rig.reach_leader(true);
    rig.run(500);
    request
}

/// treasury-12, fork-8: the new leader would take the old position for one of its own, and honour the coin again.
#[test]
fn a_claim_dies_with_its_generation_when_the_treasury_brings_the_news() {
    let mut rig = Rig::new();
    let swap = rig.swap();
    let request = ask_before_the_mark(&mut rig, swap.clone(), 200);
    let has_claimed = |rig: &Rig| rig.sent.iter().any(|message| matches!(message, Message::Claims(_)));
    assert!(!has_claimed(&rig), "a claim rests on a read of the history that was given up");
    assert_eq!(rig.outcome(request), GIVEN_UP);

    rig.stores_at = rig.log.head;
    rig.run(1000);
    rig.ask(swap);
    assert!(has_claimed(&rig));
}

/// fork-8
#[test]
fn an_absence_in_the_old_generation_is_not_called_unspent_in_the_new() {
    let mut rig = Rig::new();
    let status = rig.status();
    let request = ask_before_the_mark(&mut rig, status, 50);
    assert_eq!(rig.outcome(request), GIVEN_UP);
}

/// fork-6
#[test]
fn a_read_index_that_waits_for_a_view_of_the_old_generation_holds_up_no_other() {
    let mut rig = Rig::new();
    let backup = rig.log.clone();
    rig.answers_polls = false;
    rig.log.view.apply(90, &Command::Freeze { epoch: 1, frozen: true });
    let waiting = rig.ask(rig.status());
    assert_eq!(rig.outcome(waiting), None);

    rig.log = backup;
    rig.log.recover(0, 50);
    (rig.stores_at, rig.answers_polls) = (rig.log.head, true);
    rig.run(1000);
    let request = rig.ask(rig.status());
    assert_eq!(rig.outcome(request), Some(Outcome::Status(vec![None])));
}

/// fork-9: the recovery may have undone the step that made the keyset inactive.
#[test]
fn a_zone_that_is_cut_off_refuses_nothing_for_the_state_of_a_keyset() {
    let mut rig = Rig::new();
    let swap = rig.swap();
    rig.log.view.apply(90, &Command::Time(fixture::START + 12));
    rig.run(300);
    rig.reach_leader(false);
    let request = rig.ask(swap.clone());
    rig.run(1500);
    assert_eq!(rig.outcome(request), Some(Outcome::Unknown(Doubt::NoLeader)));
    rig.reach_leader(true);
    rig.run(500);
    let request = rig.ask(swap);
    assert!(matches!(rig.outcome(request), Some(Outcome::Refused(_))));
}

#[test]
fn a_page_of_payouts_from_another_generation_is_not_signed() {
    let mut rig = Rig::new();
    let old = rig.log.stamp();
    rig.log.recover(0, 50);
    rig.run(300);
    let (after, expiry) = (0, u64::MAX);
    let digest = PayoutQuery::digest(&rig.log.view.charter.receipt_key, after, expiry);
    let query = PayoutQuery { challenge: None, after, expiry, signature: Hex(rig.treasury.sign(&digest.0)) };
    let request = rig.ask(Operation::Treasury(Box::new(Call::Payouts(query))));
    let query = rig
        .sent
        .iter()
        .find_map(|it| if let Message::PayoutsQuery(it) = it { Some(it.clone()) } else { None })
        .unwrap();
    let ledger = Ledger::new(rig.log.view.clone());
    for (stamp, is_signed) in [(old, false), (rig.log.stamp(), true)] {
        let (payouts, deposits) = (Default::default(), (&ledger).into());
        rig.tell(LEADER, PayoutsReply { id: query.id, stamp, payouts, deposits, statements: None });
        rig.run(20);
        assert_eq!(rig.outcome(request).is_some(), is_signed);
    }
}
