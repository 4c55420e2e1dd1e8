//! Deposits of which a recovery has lost some records.

use super::deposits::{is_cancelled, quote, recorded};
use super::*;
use crate::task::treasury::traces::booking;
use tallow_cashu::SpendId;
use tallow_cashu::treasury::Gap;
use tallow_protocol::{BOOKS, Claim, DEPOSIT_FEED, FeedGap, Kind, Write, deposits};

/// Runs `check` on what `steps` leave, once for each set of slots that a recovery could lose. It is told whether any of the
/// records that `is_watched` picks is left.
pub(super) fn after_each_loss(
    steps: impl Fn(&mut Rig),
    is_watched: impl Fn(&Record) -> bool,
    check: impl Fn(&mut Rig, bool),
) {
    let mut rig = Rig::new();
    steps(&mut rig);
    rig.deposits.apply_command(NOW, &Command::RaiseLoss(1));
    let (records, ledger) = (rig.records.clone(), rig.deposits.clone());
    let slots = Vec::from_iter(records.iter().map(|it| it.key.slot()).collect::<std::collections::BTreeSet<_>>());
    for lost in 0..1u32 << slots.len() {
        let is_kept = |record: &&Record| lost >> slots.binary_search(&record.key.slot()).unwrap() & 1 == 0;
        (rig.records, rig.deposits) = (records.iter().filter(is_kept).cloned().collect(), ledger.clone());
        rig.view.generation.number += 1;
        let is_left = rig.records.iter().any(&is_watched);
        check(&mut rig, is_left);
    }
}

fn report(rig: &mut Rig) {
    assert_eq!(rig.report(1, "a"), recorded());
}

/// Sends the report again. `is_counted` says whether the signer can see that the books count the deposit.
fn is_mended(rig: &mut Rig, is_counted: bool) {
    let before = rig.page(0).deposits;
    (0..2).for_each(|_| report(rig));
    let after = rig.page(0).deposits;
    assert!(after.len() == 1 && after.starts_with(&before), "{before:?} became {after:?}");
    assert_eq!(rig.deposits.deposits_owed(), if is_counted { 5 } else { 10 });
    assert_eq!([rig.report(1, "b"), rig.report(2, "a")].map(code), [Code::QuotePaid, Code::PaymentReused]);
    assert!(matches!(rig.mint(1, "x"), Outcome::Swapped(_)));
    assert_eq!(code(rig.mint(1, "y")), Code::QuoteIssued);
}

#[test]
fn whatever_is_lost_a_second_report_leaves_one_item_and_one_mint() {
    after_each_loss(report, |_| true, is_mended);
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
                assert_eq!((code(rig.mint(1, "y")), is_cancelled(rig.cancel(1))), (Code::QuoteIssued, !is_minted));
            }
        });
    }
}

/// treasury-13
#[test]
fn whatever_is_lost_a_cancellation_that_is_sent_again_first_leaves_nothing_to_mint() {
    let cancel = |rig: &mut Rig| {
        assert_eq!(rig.cancel_again(1), Outcome::Unknown(Doubt::NotPaid), "this bank has lost nothing");
        report(rig);
        assert!(is_cancelled(rig.cancel(1)));
    };
    after_each_loss(
        cancel,
        |_| true,
        |rig, is_left| {
            assert!(is_left || rig.cancel(1) == Outcome::Unknown(Doubt::NotPaid));
            for _ in 0..2 {
                assert_eq!((is_cancelled(rig.cancel_again(1)), code(rig.mint(1, "x"))), (true, Code::QuoteIssued));
                report(rig);
            }
            assert_eq!((rig.page(0).deposits.len(), code(rig.report(1, "b"))), (1, Code::QuotePaid));
        },
    );
}

/// treasury-known-edge-13
#[test]
fn the_items_that_a_store_of_a_fork_has_under_skipped_numbers_are_listed() {
    let mut rig = Rig::new();
    report(&mut rig);
    let books = rig.deposits.clone();
    (2..=1002).for_each(|n| assert_eq!(rig.report(n, &n.to_string()), recorded()));
    rig.deposits = books;
    rig.deposits.skip_deposit_numbers(1 << 40);
    let [first, second] = [0, 1000].map(|after| rig.page(after));
    assert!(first.deposits.iter().chain(&second.deposits).map(|item| item.number).eq(1..=1002));
    assert_eq!((first.missing, second.missing), (vec![], vec![Gap { first: 1003, last: second.last }]));
}

/// treasury-known-core-9b
#[test]
fn moved_deposits_are_listed_once_under_the_last_skipped_numbers() {
    let mut rig = Rig::new();
    (1..=3).for_each(|n| assert_eq!(rig.report(n, &n.to_string()), recorded()));
    rig.deposits.apply_command(NOW, &Command::RaiseLoss(1));
    rig.deposits.skip_deposit_numbers(5002 - 3);
    rig.deposits.losses[0].feed_gap = FeedGap { last_deposit: 5002, moved_deposits: 2, ..FeedGap::default() };
    (1..=4).for_each(|n| assert_eq!(rig.report(n, &n.to_string()), recorded()));
    let [first, second] = [0, 5000].map(|after| rig.page(after));
    let items = first.deposits.iter().chain(&second.deposits).map(|item| (item.number, item.payment.as_str()));
    assert_eq!(Vec::from_iter(items), [(1, "1"), (5001, "2"), (5002, "3"), (5003, "4")]);
    assert_eq!((first.missing, second.missing), (vec![Gap { first: 2, last: 5000 }], vec![]));
}

/// Records the `n`th quote as paid, as release 0.2.0 did.
fn record_in_version_2(rig: &mut Rig, n: u64, payment: &str) {
    let (known, one, request) = (rig.known(), Denomination::of(1).unwrap(), quote(n).request());
    let report = Deposit { request, payment: payment.into(), challenge: None, signature: Hex([0; 64]) };
    let (number, [item, ..]) = (
        rig.deposits.last_deposit() + 1,
        deposits::listing(&report.request, &report.payment, fixture::key(0), fixture::key(0)),
    );
    let [item, id] = [
        (Kind::Coin, deposits::item_lookup(number, number).key, item.witness),
        (Kind::Output, known.secrets.payment_key(payment), None),
    ]
    .map(|(kind, key, witness)| Write { epoch: DEPOSIT_FEED, key, kind, denomination: one, witness });
    let money = [Kind::Note, Kind::Output].into_iter().flat_map(|kind| booking(&request, kind).writes(&known));
    let spend = SpendId::new(&request.digest(), &Deposit::digest(&rig.view.charter.receipt_key, &request, payment));
    let claim = Claim { spend, writes: [item].into_iter().chain(money).chain([id]).collect(), ..Claim::blank() };
    rig.deposits.apply_claim(&claim);
    rig.records.extend(claim.into_records());
}

#[test]
fn whatever_is_lost_of_a_deposit_of_version_2_a_second_report_leaves_one_item_and_one_mint() {
    let record = |rig: &mut Rig| {
        record_in_version_2(rig, 1, "a");
        assert_eq!((rig.report(1, "a"), code(rig.report(2, "a"))), (recorded(), Code::PaymentReused));
    };
    after_each_loss(record, |record| record.epoch == BOOKS, is_mended);
}

#[test]
fn a_long_feed_of_version_2_is_read_once_by_one_report_at_a_time() {
    let mut rig = Rig::new();
    for n in 1..=1100 {
        rig.deposits.skip_deposit_numbers(if n == 50 || n == 1100 { 1_000_000_000 } else { 0 });
        record_in_version_2(&mut rig, n, &n.to_string());
    }
    rig.records.retain(|record| record.witness.is_some());
    rig.deposits.apply_command(NOW, &Command::RaiseLoss(1));
    rig.view.generation.number = 1;
    let start = |rig: &Rig| {
        let (mut task, _) = rig.start(super::deposits::deposit(rig, &quote(1), "1", &rig.treasury));
        let mut need = rig.give(&mut task, Progress::Refreshed(NOW));
        if let Need::Feeds(_) = need {
            let feeds = rig.feeds();
            need = rig.give(&mut task, feeds);
        }
        (task, need)
    };
    let size = |need: &Need| if let Need::Read(lookups, _) = need { lookups.len() } else { 0 };

    let (mut first, need) = start(&rig);
    assert!(size(&need) == 49 && matches!(start(&rig).1, Need::Reply(Outcome::Unknown(_))));
    rig.give(&mut first, rig.read(&need, &[]));
    drop(first);
    assert_eq!(size(&start(&rig).1), 1000, "the next report carries on");
    let last = rig.deposits.last_deposit();
    for n in [1, 49, 50, 1049, 1050, 1099, 1100] {
        assert_eq!(code(rig.report(n, "another")), Code::QuotePaid);
        assert_eq!((rig.report(n, &n.to_string()), rig.deposits.last_deposit()), (recorded(), last));
    }
    assert!(size(&start(&rig).1) < 20);
}

/// pool-7
#[test]
fn a_signer_serves_the_other_keysets_once_a_retired_ones_seed_is_given_up() {
    let (lost, next) = (Command::GiveUpSeed(Hex([9; 16])), Command::Reseed(seed_fingerprint(&[3; 32])));
    for [first, second] in [[&lost, &next], [&next, &lost]] {
        let mut rig = Rig::new();
        let catalogue = |rig: &Rig| rig.tools.keyring.catalogue(&rig.view, &Default::default(), false);
        rig.apply(1, &Command::Reseed(Hex([9; 16])));
        rig.apply(2, first);
        assert!(catalogue(&rig).is_none(), "the seed is active, or may only be late");
        rig.apply(3, second);
        assert_eq!(catalogue(&rig).unwrap().keysets.len(), rig.view.epochs.len() - 2);
        assert!(
            rig.tools.keyring.id_of(rig.view.active_epoch().number).is_some() && !rig.tools.keyring.covers(&rig.view)
        );
    }
}
