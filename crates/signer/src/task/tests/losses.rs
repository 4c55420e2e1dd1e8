//! Deposits of which a recovery has lost some records.

use super::deposits::{quote, recorded};
use super::*;
use crate::task::traces::booking;
use tallow_protocol::{BOOKS, Claim, DEPOSIT_FEED, Kind, Write, deposits};

/// Runs `check` on what `steps` leave, once for each set of slots that a recovery could lose. It is told whether any of the
/// records that `is_watched` picks is left.
fn after_each_loss(steps: impl Fn(&mut Rig), is_watched: impl Fn(&Record) -> bool, check: impl Fn(&mut Rig, bool)) {
    let mut rig = Rig::new();
    steps(&mut rig);
    rig.view.generation.number = 1;
    let (records, ledger) = (rig.records.clone(), rig.deposits.clone());
    let slots = Vec::from_iter(records.iter().map(|it| it.key.slot()).collect::<std::collections::BTreeSet<_>>());
    for lost in 0..1u32 << slots.len() {
        let is_kept = |record: &&Record| lost >> slots.binary_search(&record.key.slot()).unwrap() & 1 == 0;
        (rig.records, rig.deposits) = (records.iter().filter(is_kept).cloned().collect(), ledger.clone());
        let is_left = rig.records.iter().any(&is_watched);
        check(&mut rig, is_left);
    }
}

fn report(rig: &mut Rig) {
    assert_eq!(rig.report(1, "a"), recorded());
}

#[test]
fn whatever_is_lost_a_second_report_leaves_one_item_and_one_mint() {
    after_each_loss(
        report,
        |_| true,
        |rig, is_left| {
            let before = rig.page(0).deposits;
            (0..2).for_each(|_| report(rig));
            let after = rig.page(0).deposits;
            assert!(after.len() == 1 && after.starts_with(&before), "{before:?} became {after:?}");
            assert_eq!(rig.deposits.deposits_owed(), if is_left { 5 } else { 10 });
            assert_eq!([rig.report(1, "b"), rig.report(2, "a")].map(code), [Code::QuotePaid, Code::PaymentReused]);
            assert!(matches!(rig.mint(1, "x"), Outcome::Swapped(_)));
            assert_eq!(code(rig.mint(1, "y")), Code::QuoteIssued);
        },
    );
}

#[test]
fn any_record_of_a_mint_or_a_cancellation_keeps_the_deposit_closed() {
    let is_closing = |it: &Record| (it.epoch, it.kind) == (BOOKS, Kind::Coin) || it.epoch == tallow_protocol::CANCELLED;
    for is_minted in [true, false] {
        let close = |rig: &mut Rig| {
            report(rig);
            _ = if is_minted { rig.mint(1, "x") } else { rig.cancel(1) };
            rig.records.retain(|record| record.epoch != 1);
        };
        after_each_loss(close, is_closing, |rig, is_left| {
            report(rig);
            assert_eq!(rig.page(0).deposits.len(), 1);
            if is_left {
                assert_eq!((code(rig.mint(1, "y")), rig.cancel(1) == recorded()), (Code::QuoteIssued, !is_minted));
            }
        });
    }
}

#[test]
fn a_deposit_of_version_2_can_be_minted_while_any_of_its_money_is_on_record() {
    let record_in_version_2 = |rig: &mut Rig| {
        report(rig);
        let (known, one) = (rig.known(), Denomination::of(1).unwrap());
        let [item, payment] = [
            (Kind::Coin, deposits::item_lookup(1, 1).key, rig.records[0].witness.clone()),
            (Kind::Output, known.secrets.payment_key("a"), None),
        ]
        .map(|(kind, key, witness)| Write { epoch: DEPOSIT_FEED, key, kind, denomination: one, witness });
        let money =
            [Kind::Note, Kind::Output].into_iter().flat_map(|kind| booking(&quote(1).request(), kind).writes(&known));
        let writes = [item].into_iter().chain(money).chain([payment]).collect();
        let claim = Claim { spend: rig.records[0].spend.unwrap(), writes, payout: None };
        rig.deposits = Ledger::new(rig.view.clone());
        rig.deposits.apply_claim(&claim);
        rig.records = claim.into_records().collect();
        assert_eq!((rig.report(1, "a"), code(rig.report(2, "a"))), (recorded(), Code::PaymentReused));
        assert_eq!(rig.page(0).deposits.len(), 1);
    };
    after_each_loss(
        record_in_version_2,
        |record| record.epoch == BOOKS,
        |rig, is_left| {
            if is_left {
                report(rig);
                assert_eq!(rig.deposits.deposits_owed(), 5);
                assert!(matches!(rig.mint(1, "x"), Outcome::Swapped(_)));
            }
        },
    );
}
