//! Sales that are offered to any wallet: payment requests, overpayment, expiry and refunds.

use super::copies::successors;
use super::*;
use tallow_cashu::request::{Method, PaymentRequest};
use tallow_wallet::{MAIN, Terms};

fn sell(shop: &mut User, lifetime: u64, lock_seconds: Option<u32>) -> Result<Invoice, Error> {
    let terms = Terms { amount: 21, memo: None, lock_seconds, expires_at: Some(bank::START + lifetime) };
    shop.wallet.shop(|shop| shop.sell(&name("a"), terms))
}

fn receive(bank: &mut Bank, shop: &mut User, token: &Token) -> Result<Ending, Error> {
    shop.order(bank, |shop| shop.receive(token, For::Order(&name("a")))).map(closed)
}

fn refund(bank: &mut Bank, shop: &mut User, refund: &str, amount: u64) -> Result<Standing, Error> {
    shop.order(bank, |shop| shop.refund(&name("a"), &name(refund), amount))
}

fn kinds(shop: &mut User) -> Vec<EventKind> {
    shop.wallet.history().into_iter().map(|event| event.0).collect()
}

#[test]
fn a_request_is_paid_with_the_fee_and_its_payer_can_prove_that() {
    for lock in [None, Some(60)] {
        let (mut bank, mut payer, mut shop) = world(700);
        let invoice = sell(&mut shop, 100, lock).unwrap();
        let request = shop.wallet.shop(|shop| shop.request(&invoice, "https://shop.example/pay")).unwrap();
        let tokens = [request.to_string(), request.to_compact().unwrap()].map(|text| {
            let invoice = payer.wallet.shop(|shop| shop.invoice_for(&text.parse().unwrap(), None, &[])).unwrap();
            bank.now += 1;
            (invoice.id(), Token { memo: None, ..payer.pay(&mut bank, &invoice).unwrap() })
        });
        assert_eq!(tokens[0], tokens[1]);
        assert_eq!(receive(&mut bank, &mut shop, &tokens[0].1).unwrap(), cleared(21));
        assert!(payer.evidence_of_settle(&mut bank, tokens[0].0).finding().by_invoice);
        assert!(shop.wallet.wallet.changes().contains(&(MAIN.into(), Key::In(invoice.id()))));
    }
}

#[test]
fn a_request_that_these_coins_cannot_pay_is_refused() {
    let (_, mut payer, _) = world(0);
    let plain = || PaymentRequest { amount: Some(5), unit: Some("sat".into()), ..PaymentRequest::default() };
    let at = |mint: &str| PaymentRequest { mints: vec![mint.into()], ..plain() };
    let by = |name: &str| vec![Method { name: name.into(), fee: Some(2) }];
    for (request, price) in [
        (plain(), Some(5)),
        (at("other"), None),
        (PaymentRequest { amount: None, ..plain() }, None),
        (PaymentRequest { unit: Some("usd".into()), ..plain() }, None),
        (PaymentRequest { methods: by("bolt11"), ..plain() }, None),
        (PaymentRequest { methods: by("treasury"), ..at("ours/") }, Some(5)),
        (PaymentRequest { methods: by("treasury"), takes_other_mints: Some(true), ..at("other") }, Some(7)),
    ] {
        let invoice = payer.wallet.shop(|shop| shop.invoice_for(&request, None, &["ours".into()]));
        assert_eq!(invoice.ok().map(|it| it.amount), price, "{request:?}");
    }
}

#[test]
fn an_offer_takes_one_token_of_its_price_or_more_whatever_expiry_a_copy_names() {
    let (mut bank, _, mut lost) = world(0);
    let (disk, [short, long, exact]) = (lost.copy_of_disk(), [20, 25, 21].map(|amount| bank.issue(amount)));
    sell(&mut lost, 10, None).unwrap();
    assert!(matches!(sell(&mut lost, 11, None), Err(Error::Conflict)));
    assert!(matches!(receive(&mut bank, &mut lost, &short), Err(Error::WrongAmount { .. })));
    assert_eq!(receive(&mut bank, &mut lost, &long).unwrap(), cleared(25));
    bank.now += 20;
    for mut copy in successors(&mut bank, &disk, 2) {
        sell(&mut copy, 99, None).unwrap();
        assert_eq!(receive(&mut bank, &mut copy, &exact).unwrap(), Ending::Refused(Reason::SalePaid));
        assert_eq!(receive(&mut bank, &mut copy, &long).unwrap(), Ending::Cleared { amount: 25, by_copy: true });
    }
}

#[test]
fn an_offer_expires_only_if_no_copy_was_paid_in_time() {
    for is_in_time in [false, true] {
        let (mut bank, _, mut shop) = world(0);
        let (key, token) = (Key::In(sell(&mut shop, 10, None).unwrap().id()), bank.issue(21));
        let disk = shop.copy_of_disk();
        shop.wallet.shop(|shop| shop.receive(&token, For::Order(&name("a")))).unwrap();
        let swap = shop.next_swap(&mut bank);
        bank.now += if is_in_time { 10 } else { 11 };
        assert_eq!(matches!(bank.answer(&swap.call), Outcome::Cleared(_)), is_in_time);
        bank.now += 1;
        for mut shop in [shop, User::open(&mut bank, disk)] {
            shop.catch_up(&mut bank);
            let endings =
                [closed(shop.wallet.standing(key).unwrap().unwrap()), receive(&mut bank, &mut shop, &token).unwrap()];
            for ending in endings {
                assert!(if is_in_time {
                    matches!(ending, Ending::Cleared { .. })
                } else {
                    ending == Ending::Refused(Reason::TooLate)
                });
            }
            assert_eq!(kinds(&mut shop)[0], if is_in_time { EventKind::Paid } else { EventKind::Expired });
        }
    }
}

#[test]
fn a_backup_does_not_call_a_sale_unpaid_that_the_bank_has_forgotten() {
    let (mut bank, _, mut lost) = world(0);
    let (key, token) = (Key::In(sell(&mut lost, 10, None).unwrap().id()), bank.issue(21));
    let disk = lost.copy_of_disk();
    assert!(matches!(receive(&mut bank, &mut lost, &token).unwrap(), Ending::Cleared { .. }));
    bank.now += 2 * 365 * 86_400;
    bank.sales.clear();
    bank.rotate();
    let mut shop = User::open(&mut bank, disk);
    shop.catch_up(&mut bank);
    assert_eq!(shop.wallet.standing(key).unwrap(), Some(Standing::Ended(Ending::Unproven)));
    assert_eq!(kinds(&mut shop), []);
}

#[test]
fn an_offer_stays_unpayable_when_the_banks_time_goes_back() {
    let (mut bank, _, mut shop) = world(0);
    let (key, token) = (Key::In(sell(&mut shop, 10, None).unwrap().id()), bank.issue(21));
    shop.wallet.shop(|shop| shop.receive(&token, For::Order(&name("a")))).unwrap();
    let delayed = shop.next_swap(&mut bank);
    bank.now += 11;
    shop.catch_up(&mut bank);
    assert_eq!(shop.wallet.standing(key).unwrap(), Some(Standing::Ended(Ending::Refused(Reason::TooLate))));
    bank.now -= 5;
    assert!(matches!(bank.answer(&delayed.call), Outcome::Unknown(_)), "an expired order has taken its token");
    bank.now += 5;
    assert!(matches!(bank.answer(&delayed.call), Outcome::Refused(_)));
}

#[test]
fn a_backup_learns_which_of_many_offers_were_paid() {
    let (mut bank, _, mut lost) = world(0);
    let terms = Terms { amount: 1, expires_at: Some(bank::START + 50), ..Terms::default() };
    lost.wallet
        .shop(|shop| (0..450).try_for_each(|it| shop.sell(&name(&it.to_string()), terms.clone()).map(drop)))
        .unwrap();
    sell(&mut lost, 99, None).unwrap();
    let (mut copy, token) = (lost.copy(&mut bank), bank.issue(21));
    receive(&mut bank, &mut lost, &token).unwrap();
    copy.wallet.read(|shop| shop.check_sales());
    copy.work(&mut bank).unwrap();
    assert_eq!((kinds(&mut copy), copy.available()), (vec![EventKind::Paid], 21));
    bank.now += 51;
    copy.catch_up(&mut bank);
    assert_eq!(kinds(&mut copy)[1..], [EventKind::Expired; 450]);
}

#[test]
fn no_copy_refunds_more_than_a_sale_brought() {
    let (mut bank, mut lost, _) = world(0);
    sell(&mut lost, 10, None).unwrap();
    assert!(matches!(refund(&mut bank, &mut lost, "x", 1), Err(Error::Refund { left: 0 })));
    let token = bank.issue(21);
    receive(&mut bank, &mut lost, &token).unwrap();
    let disk = lost.copy_of_disk();
    lost.wallet.shop(|shop| shop.refund(&name("a"), &name("x"), 10)).unwrap();
    let made =
        [("y", 6), ("x", 10)].map(|(id, amount)| (id, amount, refund(&mut bank, &mut lost, id, amount).unwrap()));
    assert!(matches!(refund(&mut bank, &mut lost, "x", 9), Err(Error::Conflict)));
    for mut copy in successors(&mut bank, &disk, 1) {
        sell(&mut copy, 10, None).unwrap();
        receive(&mut bank, &mut copy, &token).unwrap();
        for (id, amount, token) in &made {
            let other = closed(refund(&mut bank, &mut copy, "z", 6).unwrap());
            assert_eq!(other, Ending::NotStarted(Obstacle::ForgottenRefund));
            assert!(matches!(token, Standing::Handed(_)));
            assert_eq!(&refund(&mut bank, &mut copy, id, *amount).unwrap(), token);
        }
        assert!(matches!(refund(&mut bank, &mut copy, "z", 6), Err(Error::Refund { left: 5 })));
        assert_eq!(copy.wallet.shop(|shop| shop.refunded(&name("a"))).unwrap(), 16);
    }
    assert!(matches!(refund(&mut bank, &mut lost, "z", 5), Ok(Standing::Handed(_))));
    assert_eq!(lost.available(), 1000);
}

#[test]
fn only_a_refused_token_is_forgotten() {
    let (mut bank, _, mut shop) = world(0);
    for (token, is_kept) in [(hostile::forgery(bank.issue(21), 0), false), (bank.issue(21), true)] {
        let key = shop.wallet.receive(&token).unwrap();
        shop.finish(&mut bank, key).unwrap();
        assert_eq!(
            shop.wallet.shop(|shop| shop.forget(key).and_then(|()| shop.order(key))).unwrap().is_some(),
            is_kept
        );
    }
}

/// sale-10, sale-11
#[test]
fn a_copy_calls_an_order_paid_only_at_the_price_that_was_paid_and_counts_that_once() {
    for (has_offer, paid) in [(true, 21), (true, 25), (false, 21)] {
        let (mut bank, mut lost, _) = world(0);
        let (disk, token) = (lost.copy_of_disk(), bank.issue(paid));
        has_offer.then(|| sell(&mut lost, 10, None).unwrap());
        receive(&mut bank, &mut lost, &token).unwrap();
        for (mut copy, is_offered_a_token) in successors(&mut bank, &disk, 1).into_iter().zip([false, true, false]) {
            let dear =
                |shop: &mut tallow_wallet::Shop| shop.sell(&name("a"), Terms { amount: 500, ..Terms::default() });
            let key = Key::In(copy.wallet.shop(dear).unwrap().id());
            if is_offered_a_token {
                let other = bank.issue(500);
                assert_eq!(receive(&mut bank, &mut copy, &other).unwrap(), Ending::Refused(Reason::SalePaid));
            }
            let mut check =
                |copy: &mut User| closed(copy.order(&mut bank, |shop| shop.check(key).map(|()| key)).unwrap());
            assert_eq!(check(&mut copy), Ending::Refused(Reason::OtherTerms));
            assert!(matches!(copy.wallet.shop(dear), Err(Error::Conflict)));
            assert!(matches!(
                copy.wallet.shop(|shop| shop.refund(&name("a"), &name("x"), 1)),
                Err(Error::Refund { .. })
            ));
            sell(&mut copy, 10, None).unwrap();
            assert_eq!(check(&mut copy), Ending::Cleared { amount: 21, by_copy: true });
            receive(&mut bank, &mut copy, &token).unwrap();
            let events = copy.wallet.shop(|shop| shop.events(None, 99)).unwrap();
            assert_eq!(events.iter().filter(|it| it.name.is_some()).map(|it| it.amount).sum::<u128>(), paid.into());
            assert!(matches!(refund(&mut bank, &mut copy, "x", 500), Err(Error::Refund { left }) if left == paid));
        }
    }
}

/// sale-12
#[test]
fn a_restored_shop_refunds_a_sale_whose_token_it_first_took_without_its_order() {
    let (mut bank, mut payer, mut lost) = world(0);
    let invoice = lost.wallet.shop(|shop| shop.invoice(Some(&name("a")), 21, None, None)).unwrap();
    let Standing::Handed(token) = payer.order(&mut bank, |shop| shop.pay(&invoice)).unwrap() else {
        panic!("no token")
    };
    receive(&mut bank, &mut lost, &token).unwrap();
    let mut shop = User::restore(&mut bank, 2, tallow_wallet::Origin::Current, 300);
    shop.order(&mut bank, |shop| shop.receive(&token, For::Anything)).unwrap();
    assert!(matches!(receive(&mut bank, &mut shop, &token), Ok(Ending::Cleared { amount: 21, .. })));
    assert!(matches!(refund(&mut bank, &mut shop, "x", 21), Ok(Standing::Handed(_))));
    assert!(matches!(refund(&mut bank, &mut shop, "y", 1), Err(Error::Refund { left: 0 })));
}
