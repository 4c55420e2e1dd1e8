//! A quote alone collects no money, and the unlocked quotes of earlier releases are still found.

use super::treasury::{ask_for_deposit, check_all};
use super::*;
use hmac::{Hmac, KeyInit, Mac};
use tallow_cashu::treasury::{MintQuote, QuoteVersion};
use tallow_wallet::orders::Shop;
use tallow_wallet::{Output, Swap};

/// What somebody gets who tries to mint each quote that has been in a URL.
fn loot(bank: &mut Bank) -> u64 {
    let (id, quotes) = (bank.issue(1).coins[0].id, bank.quotes_in_urls.clone());
    let take = |quote: MintQuote| {
        let mint = Swap::new(Vec::new(), Output::split(id, quote.amount, random)).mint_request(quote, None);
        matches!(bank.answer(&Call::Mint(mint)), Outcome::Cleared(_)).then_some(quote.amount)
    };
    quotes.into_iter().filter_map(take).sum()
}

fn deposit(shop: &mut Shop) -> Result<Key, Error> {
    shop.deposit(Some(&name("d")), 100)
}

/// The quote that release 0.6.0 gives [`deposit`] under seed 2.
fn unlocked_quote(user: &mut User) -> MintQuote {
    let id = user.wallet.read(|shop| shop.id_of(&name("d")));
    let mac = Hmac::<sha2::Sha256>::new_from_slice(&[2; 64]).unwrap().chain_update(b"Tallow_Quote_v1");
    let nonce = Hex(mac.chain_update(id.0).finalize().into_bytes()[..16].try_into().unwrap());
    MintQuote { version: QuoteVersion::V2, amount: 100, nonce, pubkey: None }
}

/// quote-1
#[test]
fn whoever_reads_a_wallets_urls_gets_neither_its_deposit_nor_its_refund() {
    for is_restored in [false, true] {
        let mut bank = Bank::new(0);
        let mut user =
            if is_restored { User::restore(&mut bank, 2, Origin::Current, 300) } else { User::create(&mut bank, 2) };
        let (_, quote) = ask_for_deposit(&mut bank, &mut user, 500);
        bank.pay_in(quote);
        assert_eq!(loot(&mut bank), 0, "a reader took the deposit");
        assert_eq!(check_all(&mut user, &mut bank).unwrap(), 500);

        user.order(&mut bank, |shop| shop.withdraw(Some(&name("w")), 60, "here")).unwrap();
        check_all(&mut user, &mut bank).unwrap();
        bank.reject(0);
        bank.is_paused = true;
        check_all(&mut user, &mut bank).unwrap();
        bank.is_paused = false;
        assert_eq!(loot(&mut bank), 0, "a reader took the refund");
        assert_eq!(check_all(&mut user, &mut bank).unwrap(), 500);
    }
}

#[test]
fn the_words_mint_an_unlocked_deposit_that_was_paid_and_show_no_second_request() {
    let mut bank = Bank::new(0);
    let mut user = User::restore(&mut bank, 2, Origin::Current, 300);
    bank.pay_in(unlocked_quote(&mut user));
    assert_eq!(closed(user.order(&mut bank, deposit).unwrap()), cleared(100));
    assert_eq!((user.available(), user.wallet.unsettled()), (100, Vec::new()));
    let mut heir = User::restore(&mut bank, 2, Origin::Current, 300);
    assert_eq!(closed(heir.order(&mut bank, deposit).unwrap()), Ending::Cleared { amount: 100, by_copy: true });
}

/// kb-25
#[test]
fn an_unlocked_deposit_that_a_revocation_has_stopped_is_reported_and_not_called_unpaid() {
    let mut bank = Bank::new(0);
    let mut user = User::restore(&mut bank, 2, Origin::Current, 300);
    bank.pay_in(unlocked_quote(&mut user));
    bank.refuses_unlocked_quotes = true;
    for _ in 0..2 {
        assert!(matches!(closed(user.order(&mut bank, deposit).unwrap()), Ending::Refused(Reason::Bank(_))));
    }
    assert_eq!(Vec::from_iter(user.wallet.history().iter().map(|event| event.0)), [EventKind::Failed]);
    assert_eq!((user.available(), user.wallet.unsettled()), (0, Vec::new()));
}

#[test]
fn a_deposit_that_is_paid_under_both_its_requests_is_minted_twice_in_any_order() {
    for turns in [&[&[0][..], &[1]][..], &[&[1], &[0]], &[&[0, 1]]] {
        let mut bank = Bank::new(0);
        let mut user = User::restore(&mut bank, 2, Origin::Current, 300);
        let key = user.wallet.shop(deposit).unwrap();
        user.work(&mut bank).unwrap();
        let tallow_wallet::Task::Deposit(locked) = user.wallet.task(key) else { panic!("no deposit") };
        let (quotes, mut paid) = ([unlocked_quote(&mut user), locked], 0);
        assert!(locked.pubkey.is_some());
        for transfers in turns {
            transfers.iter().for_each(|index: &usize| bank.pay_in(quotes[*index]));
            paid += 100 * transfers.len() as u128;
            assert_eq!(closed(user.order(&mut bank, deposit).unwrap()), cleared(100));
            assert_eq!(check_all(&mut user, &mut bank).unwrap(), paid, "{turns:?}");
        }
        assert_eq!(user.wallet.history().iter().map(|event| event.2).sum::<u128>(), 200);
    }
}

/// kc-13
#[test]
fn a_signed_mint_that_its_carrier_moves_to_a_later_keyset_is_found() {
    for was_refused_first in [false, true] {
        let (mut bank, _, mut user) = world(0);
        let (key, quote) = ask_for_deposit(&mut bank, &mut user, 100);
        bank.pay_in(quote);
        user.wallet.shop(|shop| shop.check(key)).unwrap();
        let held = user.answer_until(&mut bank, |call| matches!(call, Call::Mint(_)));
        bank.now += 1;
        bank.rotate();
        if was_refused_first {
            user.wallet.handle(held.ticket, bank.answer(&held.call)).unwrap();
            user.answer_until(&mut bank, |call| matches!(call, Call::Mint(_)));
            user.wallet = Driver::open(&user.disk);
        }
        let (Call::Mint(mut moved), id) = (held.call, bank.issue(1).coins[0].id) else { panic!("no mint") };
        moved.outputs.iter_mut().for_each(|output| output.id = id);
        assert!(matches!(bank.answer(&Call::Mint(moved)), Outcome::Cleared(_)));

        assert_eq!((closed(user.finish(&mut bank, key).unwrap()), user.available()), (cleared(100), 100));
        assert_eq!(User::restore(&mut bank, 2, Origin::Current, 300).available(), 100);
    }
}
