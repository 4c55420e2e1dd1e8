//! What could stop a wallet for good.

use super::*;
use tallow_cashu::lock::Condition;
use tallow_cashu::{Refusal, token::Coin};

const FAR_OFF: u64 = 7_258_118_400;

/// Answers all but restores, until those are as small as they get.
fn lose_restores(user: &mut User, bank: &mut Bank) {
    for _ in 0..10 {
        for Request { ticket, call, .. } in user.wallet.requests().unwrap() {
            let outcome =
                if let Call::Restore(_) = call { Outcome::Unknown("lost".into()) } else { bank.answer(&call) };
            user.wallet.handle(ticket, outcome).unwrap();
        }
        user.wallet.refresh();
    }
}

/// A bank late in the life of its first keyset, and a user with 7 in the second.
fn late_world() -> (Bank, User) {
    let mut bank = Bank::new(0);
    bank.now = LIFE * 9 / 10;
    bank.rotate();
    let mut user = User::create(&mut bank, 1);
    user.fund(&mut bank, 7);
    (bank, user)
}

fn locked_to_a_stranger(bank: &Bank, amount: u64) -> Token {
    locked_until(bank, amount, FAR_OFF)
}

fn locked_until(bank: &Bank, amount: u64, locktime: u64) -> Token {
    let key = Hex(tallow_curve::schnorr::SecretKey::new(&[9; 32]).unwrap().public());
    let condition = Condition { locktime: Some(locktime), ..Condition::to_key(key) };
    bank.issue_with(&[(amount, &condition.to_secret(&random()).unwrap())])
}

fn oversized(bank: &mut Bank, count: usize, secret: &str) -> Token {
    let token = bank.issue(1);
    let coin = |number| Coin { secret: format!("{number}{secret}"), dleq: None, ..token.coins[0].clone() };
    Token { coins: (0..count).map(coin).collect(), ..token.clone() }
}

/// wallet-12, reports-1
#[test]
fn a_scan_passes_over_a_keyset_that_is_archived_while_it_asks() {
    let (mut bank, mut user) = late_world();
    user.wallet.rescan(300).unwrap();
    lose_restores(&mut user, &mut bank);
    (bank.now, bank.archived) = (LIFE + 2, 1);
    user.restart(&mut bank);
    assert_eq!(user.wallet.scan_gap(), None);
    user.send(&mut bank, 7);
}

/// leads-3
#[test]
fn a_probe_of_an_archived_keyset_holds_up_no_later_one() {
    let (mut bank, mut lost) = late_world();
    lose_restores(&mut lost, &mut bank);
    (bank.now, bank.archived) = (LIFE + 2, 1);
    let mut snapshot = lost.copy(&mut bank);
    lost.fund(&mut bank, 500);
    bank.rotate();
    snapshot.catch_up(&mut bank);
    assert_eq!(snapshot.available(), 507);
}

/// clients-10
#[test]
fn a_swap_ends_once_the_keyset_of_its_outputs_is_archived_too() {
    let (mut bank, mut payer, _) = world(0);
    let id = payer.wallet.send(21).unwrap();
    payer.next_swap(&mut bank);
    (bank.now, bank.archived) = (LIFE + 2, 1);
    bank.rotate();
    payer.restart(&mut bank);
    assert!(
        payer.wallet.read(|shop| matches!(shop.obstacle(id), Some(Obstacle::Funds { .. })) && shop.is_up_to_date())
    );
    assert_eq!((payer.wallet.balance().tied_up, payer.wallet.balance().expired), (0, 1000));
}

/// reports-2
#[test]
fn a_keyset_that_the_bank_does_not_know_stops_no_scan_and_no_payment() {
    for scans_first in [true, false] {
        let (mut bank, mut user, _) = world(0);
        bank.now += 1;
        bank.rotate();
        user.restart(&mut bank);
        user.fund(&mut bank, 1);
        bank.undo_rotation();
        bank.now += 1;
        bank.rotate();
        user.restart(&mut bank);
        if scans_first {
            user.wallet.rescan(300).unwrap();
            user.work(&mut bank).unwrap();
        }
        user.send(&mut bank, 500);
        assert_eq!((user.available(), user.wallet.balance().expired), (500, 1));
    }
}

/// reports-2
#[test]
fn a_token_that_another_bank_refused_is_tried_again() {
    let (mut bank, _, mut shop, _, token) = paid(None);
    shop.wallet.receive(&token).unwrap();
    let swap = shop.next_swap(&mut bank);
    let refusal = Outcome::Refused(Refusal::new(Code::KeysetUnknown, "no").into());
    shop.wallet.handle(swap.ticket, refusal).unwrap();
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(21));
}

/// wallet-7
#[test]
fn an_invoice_whose_payment_a_freeze_stopped_is_paid_after_the_thaw() {
    let (mut bank, mut payer, mut shop) = world(0);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    payer.wallet.pay(&invoice).unwrap();
    bank.frozen = Some(0);
    payer.restart(&mut bank);
    assert!(matches!(
        closed(payer.order(&mut bank, |shop| shop.pay(&invoice)).unwrap()),
        Ending::NotStarted(Obstacle::Funds { frozen: 1000, .. })
    ));
    bank.frozen = None;
    payer.restart(&mut bank);
    let token = payer.pay(&mut bank, &invoice).unwrap();
    assert_eq!(payer.pay(&mut bank, &invoice).unwrap(), token);
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(21));
}

/// wallet-9, wallet-15
#[test]
fn a_token_that_the_bank_cannot_answer_for_is_not_kept() {
    let (mut bank, _, mut shop) = world(0);
    let (long, escaped) = ("x".repeat(5 << 20), "\u{1}".repeat(1000));
    for token in [locked_to_a_stranger(&bank, 64), oversized(&mut bank, 1, &long), oversized(&mut bank, 1000, &escaped)]
    {
        assert!(matches!(shop.wallet.receive(&token), Err(Error::Coins(_))));
        assert_eq!(shop.wallet.requests().unwrap(), []);
    }
}

#[test]
fn a_restored_payer_keeps_its_own_locked_token_until_the_lock_opens() {
    let (mut bank, _, _, _, token) = paid(Some(60));
    let mut restored = User::restore(&mut bank, 1, Origin::Current, 300);
    let id = restored.wallet.receive(&token).unwrap();
    restored.restart(&mut bank);
    assert!(restored.wallet.is_up_to_date() && restored.wallet.standing(id).unwrap() == Some(Standing::Working));
    bank.now += 61;
    restored.restart(&mut bank);
    assert_eq!(restored.available(), 1000);
}

/// leads-8
#[test]
fn a_frozen_coin_in_an_unanswered_swap_does_not_tie_up_the_others() {
    for has_committed in [false, true] {
        let (mut bank, _, mut payer) = world(0);
        payer.fund(&mut bank, 1);
        bank.now += 1;
        bank.rotate();
        payer.restart(&mut bank);
        payer.fund(&mut bank, 1024);
        let id = payer.wallet.send(10).unwrap();
        let lost = payer.next_swap(&mut bank);
        if has_committed {
            let _lost = bank.answer(&lost.call);
        }
        bank.frozen = Some(0);
        payer.wallet.look_for_new_keysets();
        payer.work_but_for(&mut bank, &lost);
        payer.wallet.handle(lost.ticket, Outcome::Unknown("frozen or lost".into())).unwrap();
        payer.restart(&mut bank);
        let Standing::Handed(token) = payer.finish(&mut bank, id).unwrap() else { panic!("no token") };
        bank.frozen = None;
        assert_eq!(matches!(bank.answer(&lost.call), Outcome::Cleared(_)), has_committed);
        payer.restart(&mut bank);
        assert_eq!((token.amount(), payer.available()), (10, 1015));
        assert_eq!(User::restore(&mut bank, 2, Origin::Current, 300).available(), 1025);
    }
}

/// clients-12
#[test]
fn payments_that_fall_due_together_are_taken_back_a_few_at_a_time() {
    let (mut bank, mut payer, _) = world(0);
    (0..50).for_each(|_| _ = payer.send(&mut bank, 1));
    bank.now = 901;
    bank.rotate();
    payer.restart(&mut bank);
    payer.wallet.refresh();
    assert_eq!(
        payer
            .wallet
            .requests()
            .unwrap()
            .iter()
            .filter(|it| matches!(&it.call, Call::Status(it) if it.receipts))
            .count(),
        32
    );
    payer.work(&mut bank).unwrap();
    assert_eq!((payer.wallet.unsettled().len(), payer.available()), (0, 1000));
}

/// reports-3
#[test]
fn no_refresh_is_too_large_for_a_slow_line() {
    let (mut bank, _, mut shop) = world(0);
    (0..40).for_each(|_| shop.fund(&mut bank, 255));
    shop.wallet.refresh();
    let Call::Swap(swap) = shop.next_swap(&mut bank).call else { unreachable!() };
    assert_eq!(swap.inputs.len(), 256);
}

/// shop-6
#[test]
fn a_refresh_that_is_refused_is_not_begun_again_at_once() {
    let (mut bank, mut user, _) = world(0);
    bank.now = LIFE * 6 / 10;
    bank.rotate();
    user.restart(&mut bank);
    user.wallet.refresh();
    let swap = user.next_swap(&mut bank);
    user.wallet.handle(swap.ticket, Outcome::Refused(Refusal::new(Code::Malformed, "no").into())).unwrap();
    user.work(&mut bank).unwrap();
    user.wallet.refresh();
    assert!(user.wallet.refreshes() == 0 && !user.wallet.is_up_to_date());
    bank.now += 60;
    user.wallet.look_for_new_keysets();
    user.work(&mut bank).unwrap();
    user.wallet.refresh();
    assert_eq!(user.wallet.refreshes(), 1);
}

/// shop-5
#[test]
fn coins_that_are_too_many_only_over_several_keysets_are_merged() {
    let (mut bank, _, mut shop) = world(0);
    for _ in 0..3 {
        bank.now += 1;
        bank.rotate();
        shop.restart(&mut bank);
        (0..10).for_each(|_| shop.fund(&mut bank, 1023));
    }
    shop.catch_up(&mut bank);
    assert!(shop.available() == 30 * 1023 && shop.wallet.coins().len() <= 256);
}
