//! Payments between wallets, one awkward case at a time.

#![cfg(test)]

mod archived;
mod bank;
mod bills;
mod copies;
mod deposits;
mod expiry;
mod first_pass;
mod forgotten;
mod histories;
mod hostile;
mod http;
mod large_locks;
mod late;
mod legacy;
mod limits;
mod locks;
mod losses;
mod lost_invoices;
mod moved;
mod offers;
mod orders;
mod proxies;
mod redb_library;
mod refunds;
mod repeats;
mod restoring;
mod rotation;
mod selection;
mod server;
mod slow_bank;
mod stuck;
mod treasury;
mod twins;
mod unfinished;
mod upgrade;
mod user;

use bank::{Bank, LIFE};
use tallow_cashu::token::Token;
use tallow_cashu::{Code, Hex};
use tallow_disk::SimDisk;
use tallow_wallet::orders::{Ending, Error, EventKind, For, GAP, Key, Obstacle, Reason, Request, Standing, Subject};
use tallow_wallet::{Answer, Call, Evidence, Finding, Forged, Id, Invoice, Origin, Outcome, random};
use user::{Driver, User, cleared, closed, is_refused, name, paid, world};

#[test]
fn the_payer_recognises_the_invoices_spend_and_pays_the_fee() {
    for fee_ppk in [0, 700] {
        let (mut bank, mut payer, mut payee) = world(fee_ppk);
        let invoice = payee.wallet.invoice(21, None, None).unwrap();
        let mut token = payer.pay(&mut bank, &invoice).unwrap();
        assert_eq!(payer.pay(&mut bank, &invoice).unwrap(), token);
        for _ in 0..2 {
            assert_eq!(payee.receive(&mut bank, &token).unwrap(), cleared(21));
            token.coins.reverse();
        }
        assert_eq!(payee.available(), 21);
        let finding = payer.evidence_of_settle(&mut bank, invoice.id()).verify(&bank.key());
        assert_eq!(finding, Ok(Finding { by_invoice: true, to_payee: token.amount(), ..Finding::default() }));
        assert!(payer.wallet.unsettled().is_empty());
    }
}

#[test]
fn a_token_that_vanished_comes_back_and_is_void_if_it_turns_up() {
    let (mut bank, mut payer, mut payee, id, token) = paid(None);
    assert_eq!(payer.settle(&mut bank, id).unwrap(), Ending::Back { amount: 21 });
    assert!(is_refused(&payee.receive(&mut bank, &token).unwrap(), Code::AlreadySpent));
    assert_eq!([payer.available(), payee.available()], [1000, 0]);
}

#[test]
fn unspent_is_not_an_answer() {
    let (mut bank, mut payer, mut payee, id, token) = paid(None);
    payer.wallet.settle(id).unwrap();
    let status = payer.wallet.requests().unwrap().remove(0);
    let unspent = bank.answer(&status.call);
    payee.receive(&mut bank, &token).unwrap();
    for _ in 0..2 {
        payer.wallet.handle(status.ticket, unspent.clone()).unwrap();
    }
    assert!(payer.evidence_of_settle(&mut bank, id).finding().by_invoice);
    assert_eq!(payer.available(), 979);
}

#[test]
fn a_thief_of_one_coin_is_told_from_the_payee_and_the_rest_comes_back() {
    let (mut bank, mut payer, _, id, mut token) = paid(None);
    token.coins.retain(|coin| coin.amount == 16);
    User::create(&mut bank, 3).receive(&mut bank, &token).unwrap();
    assert!(matches!(payer.settle(&mut bank, id).unwrap(), Ending::Taken { back: 5, .. }));
    assert_eq!(
        payer.evidence_of_settle(&mut bank, id).verify(&bank.key()),
        Ok(Finding { to_other: 16, ..Finding::default() })
    );
}

#[test]
fn a_payee_who_takes_locked_coins_by_another_spend_is_shown_up() {
    let (mut bank, mut payer, mut payee, id, token) = paid(Some(60));
    assert!(matches!(User::create(&mut bank, 3).receive(&mut bank, &token), Err(Error::Lock(_))));
    // The same seed without the invoice's file has the key.
    let mut sly = User::create(&mut bank, 2);
    sly.receive(&mut bank, &token).unwrap();

    let shown = payer.evidence_of_settle(&mut bank, id);
    assert_eq!(shown.verify(&bank.key()), Ok(Finding { by_invoice: true, to_payee: 21, ..Finding::default() }));
    let signer = shown.invoice.as_ref().unwrap().lock.as_ref().unwrap().payee;
    assert_eq!(signer.0, payee.wallet.seed().identity().public());

    let forge = |change: fn(&mut Evidence)| {
        let mut forged = shown.clone();
        change(&mut forged);
        forged.verify(&bank.key()).unwrap_err()
    };
    assert_eq!(forge(|evidence| evidence.coins[0].receipt.amount = 64), Forged::Receipt);
    assert_eq!(forge(|evidence| evidence.coins[0].secret.push(' ')), Forged::Coin);
    assert_eq!(forge(|evidence| evidence.coins.push(evidence.coins[0].clone())), Forged::Repeated);
    assert_eq!(forge(|evidence| evidence.invoice.as_mut().unwrap().amount = 1), Forged::Invoice);
}

#[test]
fn a_payer_who_takes_locked_coins_back_must_wait_and_is_shown_up() {
    let (mut bank, mut payer, mut payee, id, token) = paid(Some(60));
    payer.wallet.settle(id).unwrap();
    assert_eq!(payer.finish(&mut bank, id).unwrap(), Standing::Working);
    bank.now += 61;
    assert_eq!(payer.settle(&mut bank, id).unwrap(), Ending::Back { amount: 21 });
    let shown = payee.evidence_of_receive(&mut bank, &token);
    assert_eq!(shown.verify(&bank.key()), Ok(Finding { to_payer: 21, ..Finding::default() }));
}

#[test]
fn a_power_cut_at_any_write_loses_nothing() {
    for (delivered, lock) in [(true, None), (false, None), (true, Some(0))] {
        for writes in 0.. {
            let (mut bank, mut payer, mut payee) = world(0);
            let mut cuts = 0;
            [&payer, &payee].iter().for_each(|user| user.disk.fail_after(writes));
            let invoice = insist(&mut payee, &mut bank, &mut cuts, |user, _| user.wallet.invoice(21, None, lock));
            let token = insist(&mut payer, &mut bank, &mut cuts, |user, bank| user.pay(bank, &invoice));
            if delivered {
                insist(&mut payee, &mut bank, &mut cuts, |user, bank| user.receive(bank, &token));
            }
            bank.now += 1;
            let closing = insist(&mut payer, &mut bank, &mut cuts, |user, bank| user.settle(bank, invoice.id()));
            assert_eq!(matches!(closing, Ending::Taken { .. }), delivered);
            [&mut payer, &mut payee].into_iter().for_each(|user| user.restart(&mut bank));
            assert_eq!([payer.available(), payee.available()], if delivered { [979, 21] } else { [1000, 0] });
            if cuts == 0 {
                assert!(writes > 20);
                break;
            }
        }
    }
}

fn insist<T>(
    user: &mut User,
    bank: &mut Bank,
    cuts: &mut u32,
    act: impl Fn(&mut User, &mut Bank) -> Result<T, Error>,
) -> T {
    act(user, bank).unwrap_or_else(|error| {
        assert!(user.disk.has_failed(), "{error}");
        *cuts += 1;
        user.restart(bank);
        act(user, bank).unwrap()
    })
}

#[test]
fn a_false_signature_is_no_answer_and_a_forged_token_does_not_block_the_true_one() {
    let (mut bank, _, mut payee, _, token) = paid(None);
    let mut forged = token.clone();
    forged.coins[0].c = forged.coins[1].c;
    assert!(matches!(payee.receive(&mut bank, &forged), Err(Error::Coins(_))));
    forged.coins[0].dleq = None;
    assert!(is_refused(&payee.receive(&mut bank, &forged).unwrap(), Code::ProofInvalid));

    let id = payee.wallet.receive(&token).unwrap();
    let request = payee.next_swap(&mut bank);
    let Outcome::Cleared(Answer::Swap(mut reply)) = bank.answer(&request.call) else { panic!() };
    reply.signatures[0].c = reply.signatures[1].c;
    assert!(payee.wallet.handle(request.ticket, Outcome::Cleared(Answer::Swap(reply))).unwrap().is_some());
    assert_eq!(closed(payee.finish(&mut bank, id).unwrap()), cleared(21));
}

#[test]
fn refreshed_coins_outlive_their_keyset_and_others_are_set_aside() {
    let (mut bank, mut payer, mut payee, _, token) = paid(None);
    payee.receive(&mut bank, &token).unwrap();
    for user in [&mut payer, &mut payee] {
        bank.now += LIFE * 6 / 10;
        bank.rotate();
        user.restart(&mut bank);
        user.wallet.refresh();
        user.work(&mut bank).unwrap();
    }
    let id = payer.wallet.send(979).unwrap();
    assert!(matches!(payer.finish(&mut bank, id).unwrap(), Standing::Handed(_)));
    assert_eq!((payee.available(), payee.wallet.balance().expired), (0, 21));
}

#[test]
fn a_reply_lost_until_the_coins_are_archived_is_found_by_restore() {
    let (mut bank, _, mut payee) = world(0);
    let token = bank.issue(21);
    bank.now += LIFE / 2;
    bank.rotate();
    payee.restart(&mut bank);
    payee.wallet.receive(&token).unwrap();
    let swap = payee.next_swap(&mut bank);
    let _lost = bank.answer(&swap.call);
    (bank.now, bank.archived) = (LIFE + 2, 1);
    payee.restart(&mut bank);
    assert_eq!(payee.available(), 21);
}

#[test]
fn a_seed_restores_the_coins_despite_many_spent_tokens_and_the_old_copy_notices() {
    let (mut bank, mut payer, mut payee) = world(0);
    let mut spent = bank.issue(1023);
    payee.receive(&mut bank, &spent).unwrap();
    for attempt in 0..110 {
        spent.memo = Some(format!("invoice {}", Hex([attempt; 12])));
        assert!(is_refused(&payer.receive(&mut bank, &spent).unwrap(), Code::AlreadySpent));
    }
    let token = bank.issue(7);
    payer.receive(&mut bank, &token).unwrap();

    let mut copy = User::restore(&mut bank, 1, Origin::Current, 100);
    assert_eq!(copy.available(), 1007);
    let (_, token) = copy.send(&mut bank, 3);
    payee.receive(&mut bank, &token).unwrap();
    let id = payer.wallet.send(5).unwrap();
    assert!(matches!(payer.finish(&mut bank, id).unwrap(), Standing::Handed(_)));
    assert_eq!(payer.available(), 999);
}

#[test]
fn an_old_copy_takes_back_the_token_that_a_restored_wallet_has_not_delivered() {
    let (mut bank, mut payer, mut payee) = world(0);
    payer.fund(&mut bank, 7);
    let (_, token) = User::restore(&mut bank, 1, Origin::Current, 100).send(&mut bank, 3);
    payer.send(&mut bank, 5);
    // A scan cannot tell the token's coins from change, so they go to whoever spends them first.
    assert_eq!(payer.available(), 1002);
    let (_, everything) = payer.send(&mut bank, 1002);
    assert!(is_refused(&payee.receive(&mut bank, &token).unwrap(), Code::AlreadySpent));
    payee.receive(&mut bank, &everything).unwrap();
    assert_eq!((payer.available(), payee.available()), (0, 1002));
}
