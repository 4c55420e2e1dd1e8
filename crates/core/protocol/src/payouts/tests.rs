use super::file::FiledPayout;
use super::*;
use crate::fixture::{self, START, claim, write};
use crate::{BOOKS, Claim, History, Kind, Ledger, Objection, PAYOUT_FEED, Term};
use tallow_cashu::Hex;

fn quote(amount: u64) -> MeltQuote {
    MeltQuote { amount, nonce: Hex([0; 16]), destination: "x".into() }
}

fn owing(amounts: impl IntoIterator<Item = u64>) -> Payouts {
    let mut payouts = Payouts::default();
    amounts.into_iter().for_each(|amount| payouts.apply(&PayoutStep::Add(amount)));
    payouts
}

fn acknowledge(through: u64, settled: u64) -> PayoutStep {
    PayoutStep::Acknowledge { through, settled, sum: None }
}

fn filed(claim: Claim) -> FiledPayout {
    FiledPayout::read(&claim.into_records().find(|record| record.epoch == PAYOUT_FEED).unwrap()).unwrap()
}

#[test]
fn a_melt_is_filed_under_the_next_number_with_its_time_and_costs_no_fee() {
    let mut ledger = Ledger::new(fixture::view(1));
    let melt = claim([write(Kind::Note, 1, 1, 8), write(Kind::Output, BOOKS, 2, 8)]);
    let melt = Claim { payout: Some(Box::new(PayoutStep::Owe(quote(8)))), ..melt };
    for number in 1..=2 {
        let claim = ledger.file_payout(&melt, (Term::default(), 5)).unwrap();
        assert_eq!(ledger.check(&claim), Ok(()));
        let bare = Claim { writes: claim.writes[..2].into(), ..claim.clone() };
        assert_eq!(ledger.check(&bare), Err(Objection::Misnumbered));
        ledger.apply_claim(&claim);
        assert_eq!(ledger.check(&claim), Err(Objection::Misnumbered));
        let payout = filed(claim);
        assert_eq!((payout.number, payout.time, payout.sum), (number, Some(START), 8 * u128::from(number)));
        assert!(payout.is_of(&History::before_chain(5)) && !payout.is_of(&History::before_chain(4)));
    }
    assert_eq!((ledger.fees, ledger.overdraft(), ledger.spent(), ledger.is_balanced()), (0, 0, 16, true));
}

#[test]
fn what_is_owed_follows_acknowledgements_and_rejections() {
    let mut payouts = owing([10, 20, 30, 40]);
    let steps = [
        (PayoutStep::Acknowledge { through: 1, settled: 0, sum: Some(10) }, 90),
        (PayoutStep::Reject { number: 1, amount: 10 }, 90),
        (PayoutStep::Reject { number: 2, amount: 20 }, 70),
        (PayoutStep::Acknowledge { through: 2, settled: 0, sum: Some(30) }, 70),
        (acknowledge(1, 0), 70),
        // The record with the sum is lost, so the figure waits for the next.
        (acknowledge(3, 0), 70),
        (acknowledge(9, 0), 0),
    ];
    for (step, owed) in steps {
        payouts.apply(&step);
        assert_eq!(payouts.owed_value(), owed, "after {step:?}");
    }
    assert_eq!((payouts.acknowledged(), payouts.total_value(), payouts.rejected_value()), (4, 100, 30));
}

/// ledger-3
#[test]
fn acknowledged_payouts_are_unsettled_until_a_mark_or_ten_thousand_have_followed() {
    let mut payouts = owing((0..10_010).map(|_| 1));
    for (through, settled, expected) in [(1, 0, 0), (2, 0, 0), (3, 1, 1), (10_001, 0, 1), (10_003, 0, 3)] {
        payouts.apply(&acknowledge(through, settled));
        assert_eq!((payouts.acknowledged(), payouts.settled()), (through, expected));
    }
}

/// treasury-18
#[test]
fn the_payouts_of_the_latest_acknowledgement_are_doubtful_unless_the_lost_history_shares_them() {
    let mut ledger = Ledger { payouts: owing(1..=4), ..Ledger::new(fixture::view(1)) };
    [1, 3, 3, 2].into_iter().for_each(|through| ledger.payouts.apply(&acknowledge(through, through)));
    let doubtful = |shared| Vec::from_iter(ledger.newly_doubtful_payouts(shared, &[]).own.iter());
    assert_eq!((ledger.payouts.settled(), ledger.payouts.owed_count()), (1, 1));
    assert_eq!([0, 1, 4].map(doubtful), [vec![2, 3, 4], vec![2, 3, 4], vec![4]]);
}

#[test]
fn listed_payouts_are_filed_once_each_and_stay_owed() {
    let (mut ledger, mut fork) = (Ledger::new(fixture::view(1)), Payouts::default());
    [10, 20, 30].into_iter().for_each(|amount| ledger.payouts.apply(&PayoutStep::Owe(quote(amount))));
    [(1, 0), (2, 1)]
        .into_iter()
        .for_each(|(to, settled)| ledger.payouts.apply(&PayoutStep::AcknowledgeListed(to, settled)));
    fork.apply(&PayoutStep::Owe(quote(7)));
    let doubtful = ledger.newly_doubtful_payouts(0, &[fork.clone(), fork]);
    ledger.payouts.doubtful.add(doubtful);
    let mut all = Vec::new();
    while let Some(claim) = ledger.file_listed_payout((Term::default(), 9)) {
        assert_eq!(ledger.check(&claim), Ok(()));
        ledger.apply_claim(&claim);
        assert_eq!((ledger.payouts.owed_value(), ledger.payouts.settled()), (30, 1));
        let payout = filed(claim);
        all.push((payout.number, payout.quote.amount, payout.entry.is_some()));
    }
    assert_eq!(all, [(2, 20, true), (3, 30, true), (1, 7, false)]);
    assert_eq!((ledger.payouts.forgotten, ledger.payouts.doubtful().len()), (1, 3));
}

/// owed-1
#[test]
fn a_rejected_payout_is_taken_off_what_is_owed_only_until_it_is_acknowledged() {
    let mut payouts = owing([10, 20, 30, 40]);
    [1, 3].into_iter().for_each(|number| payouts.apply(&PayoutStep::Reject { number, amount: number * 10 }));
    payouts.apply(&PayoutStep::Acknowledge { through: 2, settled: 0, sum: Some(30) });
    assert_eq!(payouts.owed_value(), 40);
}

#[test]
fn rejections_that_nobody_acknowledges_are_counted_in_bounded_room() {
    let mut payouts = owing((0..3 * Payouts::BACKLOG).map(|_| 2));
    (2..=payouts.last()).for_each(|number| payouts.apply(&PayoutStep::Reject { number, amount: 2 }));
    assert_eq!(payouts.owed_value(), 2);
    assert!(borsh::object_length(&payouts).unwrap() < 17 * Payouts::BACKLOG as usize);
}
