//! Tokens that nobody collects, and coins that expire.

use super::*;

fn at(time: u64, bank: &mut Bank, user: &mut User) {
    bank.now = time;
    bank.rotate();
    user.catch_up(bank);
}

#[test]
fn an_uncollected_token_comes_back_in_the_last_tenth_of_its_life_by_the_banks_clock() {
    for (skew, lock) in [(0, None), (-5000, Some(60)), (5000, None)] {
        let (mut bank, mut payer, mut payee) = world(0);
        payer.skew = skew;
        let invoice = payee.wallet.invoice(21, None, lock).unwrap();
        payer.pay(&mut bank, &invoice).unwrap();
        let (_, collected) = payer.send(&mut bank, 9);
        payee.receive(&mut bank, &collected).unwrap();
        assert_eq!(payer.wallet.deadline(invoice.id()).unwrap(), Some(901));

        at(900, &mut bank, &mut payer);
        assert_eq!((payer.available(), payer.wallet.balance().unsettled.len()), (970, 2));
        at(901, &mut bank, &mut payer);
        assert_eq!((payer.available(), payer.wallet.balance().unsettled.len()), (991, 0));

        payer.restart(&mut bank);
        assert_eq!(payer.wallet.taken_back().unwrap(), [(invoice.id(), Closing::Back { amount: 21 })]);
        payer.wallet.acknowledge(invoice.id()).unwrap();
        assert_eq!(payer.wallet.taken_back().unwrap(), []);
    }
}

#[test]
fn a_wallet_that_slept_too_long_shows_its_coins_and_its_tokens_as_expired() {
    for archived in [0, 1] {
        let (mut bank, mut payer, _) = world(0);
        let (id, _) = payer.send(&mut bank, 21);
        bank.archived = archived;
        at(LIFE + 2, &mut bank, &mut payer);
        let balance = payer.wallet.balance();
        assert_eq!((balance.available, balance.expired, balance.unsettled.len()), (0, 1000, 0));
        let told = payer.wallet.taken_back().unwrap();
        assert!(matches!(&told[..], [(which, closing)] if *which == id && is_refused(closing, Code::KeysetExpired)));
    }
}

#[test]
fn a_restore_does_not_count_expired_coins_as_money() {
    let (mut bank, mut lost, _) = world(0);
    bank.now = LIFE / 3;
    bank.rotate();
    lost.restart(&mut bank);
    lost.fund(&mut bank, 7);
    bank.now = LIFE + 2;
    let mut restored = User::restore(&mut bank, 1, Origin::Current, GAP);
    assert_eq!(closed(restored.finish(&mut bank, Wallet::restore_id()).unwrap()), Closing::Cleared { amount: 7 });
    assert_eq!((restored.available(), restored.wallet.balance().expired), (7, 1000));
}

#[test]
fn a_deadline_counts_the_time_that_the_bank_has_yet_to_catch_up() {
    for (lag, available) in [(100, 979), (101, 1000)] {
        let (mut bank, mut payer, _) = world(0);
        payer.send(&mut bank, 21);
        at(800, &mut bank, &mut payer);
        payer.wallet.look_for_new_keysets();
        for Request { ticket, call } in payer.wallet.requests().unwrap() {
            let lagging = Outcome::Cleared(Answer::LaggingTime { time: bank.now, lag });
            payer.wallet.handle(ticket, if call == Call::Time { lagging } else { bank.answer(&call) }, 0).unwrap();
        }
        payer.wallet.refresh().unwrap();
        payer.work(&mut bank).unwrap();
        assert_eq!(payer.available(), available);
    }
}
