//! Deposits, withdrawals and rejected payouts.

use super::copies::successors;
use super::*;
use tallow_wallet::orders::{Shop, Task};

pub fn ask_for_deposit(bank: &mut Bank, user: &mut User, amount: u64) -> (Key, tallow_cashu::treasury::MintQuote) {
    let key = user.wallet.shop(|shop| shop.deposit(None, amount)).unwrap();
    let Task::Deposit(quote) = user.wallet.task(key) else { panic!("no deposit") };
    assert_eq!(user.finish(bank, key).unwrap(), Standing::Requested(quote.request()));
    (key, quote)
}

/// Does what `balance` does.
pub fn check_all(user: &mut User, bank: &mut Bank) -> Result<u128, Error> {
    user.wallet.shop(|shop| Ok((shop.ask_bank_again(), shop.check_all())))?;
    user.work(bank).map(|()| user.available())
}

fn withdraw<'a>(amount: u64, destination: &'a str) -> impl Fn(&mut Shop) -> Result<Key, Error> + 'a {
    move |shop| shop.withdraw(Some(&name("w")), amount, destination)
}

#[test]
fn a_deposit_is_minted_once_it_is_paid_and_not_if_it_is_cancelled() {
    let (mut bank, _, mut user) = world(700);
    let [(paid, quote), (cancelled, other)] = [(); 2].map(|()| ask_for_deposit(&mut bank, &mut user, 100));
    assert_eq!(check_all(&mut user, &mut bank).unwrap(), 0);
    bank.pay_in(quote);
    bank.deposits.insert(other.request().to_string(), Some(Vec::new()));
    assert_eq!(check_all(&mut user, &mut bank).unwrap(), 100);
    assert_eq!(
        [paid, cancelled].map(|key| closed(user.finish(&mut bank, key).unwrap())),
        [cleared(100), Ending::Refused(Reason::Cancelled)]
    );
    assert_eq!((user.wallet.history(), user.wallet.unsettled()), (vec![(EventKind::Deposited, paid, 100)], Vec::new()));
}

#[test]
fn the_words_and_the_amount_find_a_deposit_that_was_paid_and_not_minted() {
    let (mut bank, _, mut lost) = world(0);
    for is_minted in [true, false] {
        let (_, quote) = ask_for_deposit(&mut bank, &mut lost, 100);
        bank.pay_in(quote);
        if is_minted {
            check_all(&mut lost, &mut bank).unwrap();
        }
    }
    let mut user = User::restore(&mut bank, 2, Origin::Current, 300);
    let endings = [(); 2].map(|()| closed(user.order(&mut bank, |shop| shop.deposit(None, 100)).unwrap()));
    assert_eq!((endings, user.available()), ([Ending::Cleared { amount: 100, by_copy: true }, cleared(100)], 200));
    ask_for_deposit(&mut bank, &mut user, 100);
}

#[test]
fn no_copy_withdraws_twice_for_one_order_and_each_can_take_back_its_rejected_payout() {
    for place in 0..3 {
        let (mut bank, mut lost, _) = world(700);
        let disk = lost.copy_of_disk();
        assert_eq!(lost.order(&mut bank, withdraw(600, "here")).unwrap(), Standing::Melted);
        assert!(matches!(lost.order(&mut bank, withdraw(600, "there")), Err(Error::Conflict)));
        for (amount, destination) in [(600, "there"), (5, "here")] {
            let result = successors(&mut bank, &disk, 1)[place].order(&mut bank, withdraw(amount, destination));
            assert!(
                matches!(result, Ok(Standing::Ended(Ending::Refused(Reason::OtherTerms))) | Err(Error::Conflict)),
                "{result:?}"
            );
        }
        let copy = &mut successors(&mut bank, &disk, 1)[place];
        assert_eq!((copy.order(&mut bank, withdraw(600, "here")).unwrap(), bank.payouts.len()), (Standing::Melted, 1));
        let withdrawals = copy.wallet.history().into_iter().filter(|event| event.2 == 600).map(|event| event.0);
        assert_eq!(withdrawals.collect::<Vec<_>>(), [EventKind::Withdrawn]);
        bank.reject(0);
        assert_eq!([copy, &mut lost].map(|user| check_all(user, &mut bank).unwrap() + bank.fees), [1000; 2]);
    }
}

/// withdraw-3
#[test]
fn wrong_terms_do_not_keep_a_copy_from_the_true_withdrawal() {
    for place in 0..3 {
        let (mut bank, mut lost, _) = world(0);
        let disk = lost.copy_of_disk();
        lost.order(&mut bank, withdraw(600, "here")).unwrap();
        let copy = &mut successors(&mut bank, &disk, 1)[place];
        for (amount, destination) in [(600, "there"), (600, "there"), (5, "here"), (600, "elsewhere")] {
            let result = copy.order(&mut bank, withdraw(amount, destination));
            assert!(matches!(result, Ok(Standing::Ended(Ending::Refused(Reason::OtherTerms))) | Err(Error::Conflict)));
        }
        assert_eq!(copy.order(&mut bank, withdraw(600, "here")).unwrap(), Standing::Melted);
        bank.reject(0);
        assert_eq!((check_all(copy, &mut bank).unwrap(), bank.payouts.len()), (1000, 1));
        let kinds = copy.wallet.history().into_iter().filter(|event| event.2 == 600).map(|event| event.0);
        assert_eq!(kinds.collect::<Vec<_>>(), [EventKind::Withdrawn, EventKind::Returned]);
    }
}

/// withdraw-1
#[test]
fn a_destination_that_the_bank_would_refuse_starts_nothing() {
    let (mut bank, mut user, _) = world(0);
    for destination in ["", "IBAN\r", "a\u{85}b", &"x".repeat(141)] {
        assert!(matches!(user.order(&mut bank, withdraw(5, destination)), Err(Error::Destination)));
    }
    assert_eq!((user.available(), user.wallet.history().len()), (1000, 1));
}

/// quote-1
#[test]
fn a_refund_is_reported_only_by_the_wallet_that_mints_it() {
    for is_stranger_first in [true, false] {
        let (mut bank, mut owner, mut stranger) = world(0);
        let key = owner.wallet.shop(|shop| shop.withdraw(None, 60, "here")).unwrap();
        owner.work(&mut bank).unwrap();
        let Task::Pay(payment) = owner.wallet.task(key) else { panic!("no withdrawal") };
        let refund = payment.payout.unwrap().refund.unwrap();
        bank.reject(0);
        if !is_stranger_first {
            check_all(&mut owner, &mut bank).unwrap();
        }
        let claimed = closed(stranger.order(&mut bank, |shop| shop.claim(refund)).unwrap());
        check_all(&mut owner, &mut bank).unwrap();
        let (endings, minted) =
            ([closed(owner.finish(&mut bank, key).unwrap()), claimed], Ending::Refused(Reason::Minted));
        let has_returned = owner.wallet.history().iter().any(|event| event.0 == EventKind::Returned);
        assert_eq!(
            endings,
            if is_stranger_first { [minted, cleared(60)] } else { [Ending::Back { amount: 60 }, minted] }
        );
        assert_eq!([!has_returned, !stranger.wallet.history().is_empty()], [is_stranger_first; 2]);
    }
}

#[test]
fn a_rescan_takes_back_a_payout_that_is_rejected_very_late() {
    let (mut bank, mut user, _) = world(0);
    user.order(&mut bank, withdraw(1000, "here")).unwrap();
    bank.now += 31 * 24 * 3600;
    bank.rotate();
    check_all(&mut user, &mut bank).unwrap();
    assert_eq!(closed(user.order(&mut bank, withdraw(1000, "here")).unwrap()), Ending::PaidOut);
    bank.reject(0);
    user.wallet.rescan(10).unwrap();
    assert_eq!(
        (closed(user.order(&mut bank, withdraw(1000, "here")).unwrap()), user.available()),
        (Ending::Back { amount: 1000 }, 1000)
    );
}

/// patron-8
#[test]
fn a_restored_wallet_takes_back_a_rejected_payout_without_being_given_its_terms() {
    let [short, whole_witness, longest] = [4, 96, 140].map(|bytes| &*"é".repeat(bytes / 2).leak());
    for (amount, destination, is_old) in
        [(900, short, false), (900, short, true), (512, whole_witness, false), (900, longest, false)]
    {
        let (mut bank, mut lost, _) = world(0);
        lost.order(&mut bank, withdraw(amount, destination)).unwrap();
        if is_old {
            bank.now += 1;
            bank.rotate();
        }
        let mut restored = User::restore(&mut bank, 1, tallow_wallet::Origin::Current, 300);
        assert_eq!(restored.available(), u128::from(1000 - amount));
        assert_eq!(restored.wallet.unsettled().is_empty(), is_old);
        bank.reject(0);
        restored.wallet.shop(|shop| shop.check_paid_out(None)).unwrap();
        assert!(check_all(&mut restored, &mut bank).unwrap() == 1000, "the rejected payout stayed at the bank");
        let kinds = Vec::from_iter(restored.wallet.history().into_iter().map(|event| event.0));
        assert_eq!(kinds, [EventKind::Withdrawn, EventKind::Returned]);
    }
}

#[test]
fn a_backup_that_is_given_another_destination_watches_the_true_payout() {
    let (mut bank, mut lost, _) = world(0);
    let mut backup = lost.copy(&mut bank);
    lost.order(&mut bank, withdraw(900, "here")).unwrap();
    let standing = backup.order(&mut bank, withdraw(900, "there")).unwrap();
    assert_eq!(standing, Standing::Ended(Ending::Refused(Reason::OtherTerms)));
    bank.reject(0);
    assert_eq!((check_all(&mut backup, &mut bank).unwrap(), bank.payouts.len()), (1000, 1));
}

#[test]
fn a_destination_that_a_carrier_has_written_into_a_melt_is_not_believed() {
    let (mut bank, mut lost, mut other) = world(0);
    other.fund(&mut bank, 900);
    let [mut melt, forged] = [(&mut lost, "here"), (&mut other, "thief")].map(|(user, destination)| {
        user.wallet.shop(withdraw(900, destination)).unwrap();
        let Call::Melt(melt) = user.answer_until(&mut bank, |call| matches!(call, Call::Melt(_))).call else {
            panic!()
        };
        melt
    });
    melt.inputs[0].witness.clone_from(&forged.inputs[0].witness);
    assert!(matches!(bank.answer(&Call::Melt(melt)), Outcome::Cleared(_)));
    let mut restored = User::restore(&mut bank, 1, tallow_wallet::Origin::Current, 300);
    assert!(restored.wallet.unsettled().is_empty());
    assert_eq!(restored.order(&mut bank, withdraw(900, "here")).unwrap(), Standing::Melted);
}

#[test]
#[ignore = "known bug: patron-8"]
#[should_panic(expected = "the rejected payout stayed at the bank")]
fn a_restored_wallet_takes_back_a_payout_of_one_coin_to_a_long_destination() {
    let (mut bank, mut lost, _) = world(0);
    lost.order(&mut bank, withdraw(512, &"x".repeat(97))).unwrap();
    let mut restored = User::restore(&mut bank, 1, tallow_wallet::Origin::Current, 300);
    bank.reject(0);
    assert!(check_all(&mut restored, &mut bank).unwrap() == 1000, "the rejected payout stayed at the bank");
}

/// A backup that is given the wrong terms guesses the token before its scan has found the note (tinker-5).
#[test]
fn a_send_under_a_withdrawals_id_does_not_keep_the_withdrawal_out() {
    // The note is on one of the withdrawal's two coins, by the order of their secrets, and the `send` looks only at the smaller.
    for seed in 10..18 {
        let mut bank = Bank::new(0);
        let mut lost = User::create(&mut bank, seed);
        lost.fund(&mut bank, 200);
        let mut backup = lost.copy(&mut bank);
        lost.order(&mut bank, withdraw(21, "here")).unwrap();
        let key = backup.wallet.shop(|shop| shop.send(Some(&name("w")), 5)).unwrap();
        // A command asks about its own order first.
        let is_own = |request: &Request| request.ticket.subject == Subject::Order(key);
        while let Some(Request { ticket, call, .. }) = backup.wallet.requests().unwrap().into_iter().find(is_own) {
            backup.wallet.handle(ticket, bank.answer(&call)).unwrap();
        }
        let sent = backup.finish(&mut bank, key).unwrap();
        assert_eq!(sent, Standing::Ended(Ending::Refused(Reason::OtherTerms)), "{seed}");
        assert_eq!(backup.order(&mut bank, withdraw(21, "here")).unwrap(), Standing::Melted, "{seed}");
    }
}

#[test]
fn a_send_under_the_id_of_an_archived_withdrawal_does_not_keep_that_out() {
    let (mut bank, mut lost, _) = world(0);
    lost.order(&mut bank, withdraw(21, "here")).unwrap();
    (bank.now, bank.archived) = (LIFE + 2, 1);
    bank.rotate();
    let mut restored = User::restore(&mut bank, 1, tallow_wallet::Origin::Current, 300);
    let sent = restored.order(&mut bank, |shop| shop.send(Some(&name("w")), 5)).unwrap();
    assert_eq!(sent, Standing::Ended(Ending::MadeByCopy));
    assert_eq!(restored.order(&mut bank, withdraw(21, "here")).unwrap(), Standing::Melted);
}

/// basket-6
#[test]
fn a_server_comes_to_each_old_payout_in_turn() {
    let (mut bank, mut user, _) = world(0);
    user.order(&mut bank, withdraw(1000, "here")).unwrap();
    bank.now += 31 * 24 * 3600;
    bank.rotate();
    check_all(&mut user, &mut bank).unwrap();
    bank.reject(0);
    let next = |shop: &mut Shop| {
        let key = shop.check_paid_out(None)?;
        assert_eq!(shop.check_paid_out(key)?, None);
        Ok(key.unwrap())
    };
    assert_eq!((closed(user.order(&mut bank, next).unwrap()), user.available()), (Ending::Back { amount: 1000 }, 1000));
}

#[test]
fn a_power_cut_at_any_write_of_a_deposit_or_a_withdrawal_loses_nothing() {
    for writes in 0.. {
        let (mut bank, _, mut user) = world(0);
        let (_, quote) = ask_for_deposit(&mut bank, &mut user, 100);
        let mut cuts = 0;
        bank.pay_in(quote);
        user.disk.fail_after(writes);
        assert_eq!(insist(&mut user, &mut bank, &mut cuts, check_all), 100);
        insist(&mut user, &mut bank, &mut cuts, |user, bank| user.order(bank, withdraw(60, "here")));
        assert_eq!((user.available(), bank.payouts.len()), (40, 1));
        bank.reject(0);
        assert_eq!(insist(&mut user, &mut bank, &mut cuts, check_all), 100);
        if cuts == 0 {
            break;
        }
    }
}

/// history-1
#[test]
fn a_withdrawal_is_never_listed_as_collected() {
    let kinds = |user: &mut User| Vec::from_iter(user.wallet.history().iter().filter(|it| it.2 == 600).map(|it| it.0));
    let (mut bank, mut original, _) = world(0);
    original.wallet.shop(withdraw(600, "here")).unwrap();
    original.answer_until(&mut bank, |call| matches!(call, Call::Melt(_)));
    let mut copy = User::restore(&mut bank, 1, Origin::Current, 300);
    assert_eq!(copy.order(&mut bank, withdraw(600, "there")).unwrap(), Standing::Melted);
    original.work(&mut bank).unwrap();
    let mut restored = User::restore(&mut bank, 1, Origin::Current, 300);
    assert_eq!([&mut restored, &mut copy, &mut original].map(kinds), [[EventKind::Withdrawn]; 3]);
    assert_eq!(original.order(&mut bank, withdraw(600, "there")).unwrap(), Standing::Melted);
}

/// withdraw-2
#[test]
fn the_words_know_a_withdrawal_and_take_its_refund_after_its_keyset_is_archived() {
    for is_rejected_first in [true, false] {
        let (mut bank, mut lost, _) = world(0);
        lost.order(&mut bank, withdraw(600, "here")).unwrap();
        bank.now += LIFE - 100;
        bank.rotate();
        lost.catch_up(&mut bank);
        (bank.now, bank.archived) = (LIFE + 2, 1);
        let mut user = User::restore(&mut bank, 1, Origin::Current, 300);
        let other_terms = user.order(&mut bank, withdraw(5, "there"));
        assert_eq!(closed(other_terms.unwrap()), Ending::MadeByCopy);
        if !is_rejected_first {
            assert_eq!(user.order(&mut bank, withdraw(600, "here")).unwrap(), Standing::Melted);
            user.restart(&mut bank);
        }
        bank.reject(0);
        assert_eq!(check_all(&mut user, &mut bank).unwrap(), if is_rejected_first { 400 } else { 1000 });
        assert_eq!(closed(user.order(&mut bank, withdraw(600, "here")).unwrap()), Ending::Back { amount: 600 });
        let kinds: Vec<_> = user.wallet.history().iter().map(|event| event.0).collect();
        assert_eq!(kinds, [EventKind::Withdrawn, EventKind::Returned]);
        assert_eq!((user.available(), bank.payouts.len()), (1000, 1));
    }
}

/// withdraw-4
#[test]
fn a_melt_that_the_bank_has_lost_is_sent_again_under_the_same_quote() {
    for is_repeated in [false, true] {
        let (mut bank, mut user, _) = world(0);
        let key = user.wallet.shop(withdraw(600, "here")).unwrap();
        assert_eq!(user.finish(&mut bank, key).unwrap(), Standing::Melted);
        let (first, order) = (bank.payouts.clone(), user.wallet.shop(|shop| shop.order(key)).unwrap().unwrap());
        let tallow_wallet::Task::Pay(payment) = order.task else { panic!("it is no payment") };
        bank.lose_melt(&payment.token);
        if is_repeated {
            assert_eq!(user.order(&mut bank, withdraw(600, "here")).unwrap(), Standing::Melted);
        } else {
            check_all(&mut user, &mut bank).unwrap();
        }
        assert_eq!(bank.payouts, first);
        assert_eq!((check_all(&mut user, &mut bank).unwrap(), bank.payouts.len()), (400, 1));
    }
}

/// withdraw-5
#[test]
fn the_words_take_a_refund_whenever_in_its_tokens_life_they_were_restored() {
    for (restored_at, is_archived) in
        [LIFE - 200, LIFE - 20, LIFE + 2].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut bank, mut lost, _) = world(0);
        lost.order(&mut bank, withdraw(600, "here")).unwrap();
        bank.now = LIFE - 200;
        bank.rotate();
        lost.catch_up(&mut bank);
        bank.now = restored_at;
        let mut user = User::start(&mut bank, tallow_disk::SimDisk::new(1), |disk, bank| {
            let mut wallet = user::Driver::restore(disk, bank, 1, Origin::Current, 300);
            wallet.refresh();
            wallet
        });
        if is_archived {
            (bank.now, bank.archived) = (LIFE + 2, 1);
        }
        user.catch_up(&mut bank);
        bank.reject(0);
        let standing = user.order(&mut bank, withdraw(600, "here"));
        let held = check_all(&mut user, &mut bank).unwrap();
        assert_eq!((held, bank.payouts.len()), (1000, 1), "{restored_at}, {is_archived}: {standing:?}");
    }
}

/// assay-1, assay-2
#[test]
fn a_withdrawal_of_release_0_5_0_can_be_repeated_and_gets_its_refund() {
    let (mut bank, mut lost, _) = world(0);
    lost.order(&mut bank, withdraw(600, "here")).unwrap();
    // The nonce that 0.5.0 derives for this seed and order.
    bank.payouts[0].nonce = "1448aa075851657b3a4d67a21384e9b5".parse().unwrap();
    bank.now += LIFE - 100;
    bank.rotate();
    (bank.now, bank.archived) = (LIFE + 2, 1);
    let mut user = User::restore(&mut bank, 1, Origin::Current, 300);
    for _ in 0..2 {
        assert_eq!(user.order(&mut bank, withdraw(600, "here")).unwrap(), Standing::Melted);
    }
    bank.pay_in(super::bank::old_refund(&bank.payouts[0]));
    assert_eq!(check_all(&mut user, &mut bank).unwrap(), 600);
}

/// Its coins are the wallet's again, for the treasury to redeem (bursar-8).
#[test]
fn a_withdrawal_whose_coins_expire_before_its_melt_is_called_off_with_its_fee() {
    let (mut bank, mut user, _) = world(700);
    let (before, fees) = (user.available(), bank.fees);
    let key = user.wallet.shop(|shop| shop.withdraw(Some(&name("rent")), 300, "account")).unwrap();
    user.answer_until(&mut bank, |call| matches!(call, Call::Melt(_)));
    bank.now += LIFE + 1;
    bank.rotate();
    user.catch_up(&mut bank);
    assert_eq!(user.wallet.standing(key).unwrap(), Some(Standing::Ended(Ending::CalledOff)));
    assert_eq!(user.wallet.balance().expired, before - (bank.fees - fees));
    let events = user.wallet.read(|shop| shop.events(None, 10).unwrap());
    let own = Vec::from_iter(events.iter().filter(|it| it.key == key).map(|it| (it.kind, it.fee)));
    assert_eq!(own, [(EventKind::Refreshed, Some(bank.fees - fees))]);
}
