//! Paying invoices and requests under the caller's ids.

use super::copies::successors;
use super::*;
use tallow_cashu::lock::Condition;
use tallow_cashu::request::{PaymentRequest, RequestedLock};
use tallow_wallet::orders::{Import, Order, Payment, Shop, Task};

pub fn request(id: Option<&str>, single_use: Option<bool>) -> PaymentRequest {
    PaymentRequest {
        id: id.map(Into::into),
        amount: Some(21),
        unit: Some("sat".into()),
        single_use,
        ..PaymentRequest::default()
    }
}

fn pay(request: &PaymentRequest, order: &str) -> impl Fn(&mut Shop) -> Result<Key, Error> {
    move |shop| {
        let invoice = shop.invoice_for(request, Some(&name(order)), &[])?;
        shop.pay_request(request, Some(&name(order)), &invoice)
    }
}

/// The token, or `None` for other terms.
fn token(result: Result<Standing, Error>) -> Option<Token> {
    match result {
        Ok(Standing::Handed(token)) => Some(token),
        Err(Error::Conflict)
        | Ok(Standing::Ended(
            Ending::NotStarted(Obstacle::OtherTerms) | Ending::Refused(Reason::OtherTerms) | Ending::MadeByCopy,
        )) => None,
        other => panic!("{other:?}"),
    }
}

/// pocket-3, pocket-4
#[test]
fn every_copy_refuses_another_id_for_a_bill_and_another_bill_for_an_id() {
    let (mut bank, mut payer, _) = world(0);
    let (disk, rent, other) =
        (payer.copy_of_disk(), request(Some("flat-4"), Some(true)), request(Some("flat-5"), Some(true)));
    let paid = token(payer.order(&mut bank, pay(&rent, "january"))).unwrap();
    for mut user in successors(&mut bank, &disk, 1).into_iter().chain([payer]) {
        for _ in 0..2 {
            assert_eq!(token(user.order(&mut bank, pay(&rent, "february"))), None);
            assert_eq!(token(user.order(&mut bank, pay(&other, "january"))), None);
            assert_eq!(token(user.order(&mut bank, |shop| shop.send(Some(&name("january")), 21))), None);
            assert_eq!(token(user.order(&mut bank, pay(&rent, "january"))).as_ref(), Some(&paid));
        }
        assert_eq!(user.available(), 979);
    }
}

/// spec-9, pocket-35
#[test]
fn a_request_without_an_id_is_a_new_bill_for_each_order_and_each_payer() {
    let (mut bank, ann, mut payee) = world(0);
    let mut bob = User::create(&mut bank, 3);
    bob.fund(&mut bank, 100);
    for mut payer in [ann, bob] {
        for order in ["1", "2", "1"] {
            let token = token(payer.order(&mut bank, pay(&request(None, Some(true)), order))).unwrap();
            assert_eq!(payee.receive(&mut bank, &token).unwrap(), cleared(21));
        }
    }
    assert_eq!(payee.available(), 84);
}

/// pocket-29
#[test]
fn an_earlier_payment_does_not_pay_a_request_for_another_unit_or_bank() {
    let (mut bank, mut payer, _) = world(0);
    let paid = request(Some("table-4"), None);
    token(payer.order(&mut bank, pay(&paid, "1"))).unwrap();
    for other in [
        PaymentRequest { unit: Some("usd".into()), ..paid.clone() },
        PaymentRequest { mints: vec!["elsewhere".into()], ..paid },
    ] {
        assert!(matches!(payer.order(&mut bank, pay(&other, "1")), Err(Error::Invoice(_))));
    }
}

/// pocket-37
#[test]
fn the_words_know_that_send_has_used_an_id() {
    let (mut bank, mut lost, _) = world(0);
    let send = |shop: &mut Shop| shop.send(Some(&name("8")), 21);
    let sent = lost.order(&mut bank, send).unwrap();
    let mut user = User::restore(&mut bank, 1, Origin::Current, 300);
    assert!(matches!(user.wallet.shop(|shop| shop.invoice(Some(&name("8")), 5, None, None)), Err(Error::Conflict)));
    assert_eq!(user.order(&mut bank, send).unwrap(), sent);
}

/// spec-21, spec-22
#[test]
fn a_stock_payee_gets_the_very_lock_that_it_asked_for_and_the_words_take_it_back() {
    let (mut bank, mut payer, _) = world(0);
    let lock = RequestedLock {
        kind: "P2PK".into(),
        data: bank.key().to_string(),
        tags: vec![vec!["locktime".into(), "60".into()]],
    };
    let key =
        payer.wallet.shop(pay(&PaymentRequest { lock: Some(lock), ..request(Some("a"), Some(true)) }, "1")).unwrap();
    bank.now += 10;
    for coin in token(payer.finish(&mut bank, key)).unwrap().coins {
        assert_eq!(
            Condition::parse(&coin.secret),
            Ok(Some(Condition { locktime: Some(60), ..Condition::to_key(bank.key()) }))
        );
    }
    bank.now = 100;
    let mut restored = User::restore(&mut bank, 1, Origin::Current, 300);
    assert_eq!(restored.settle(&mut bank, key).unwrap(), Ending::Back { amount: 21 });
    assert_eq!(payer.settle(&mut bank, key).unwrap(), Ending::Back { amount: 21 });
}

/// trail-11, trail-17
#[test]
fn every_copy_knows_the_token_of_a_plain_invoice_and_can_settle_it() {
    for place in 0..3 {
        let (mut bank, mut lost, mut payee) = world(0);
        let (disk, invoice) = (lost.copy_of_disk(), payee.wallet.invoice(64, None, None).unwrap());
        lost.pay(&mut bank, &invoice).unwrap();
        let copy = &mut successors(&mut bank, &disk, 1)[place];
        assert!(place == 0 || copy.available() == 936);
        let settle = |id| move |shop: &mut Shop| shop.settle(Key::Out(id)).map(|()| Key::Out(id));
        assert!(matches!(copy.order(&mut bank, settle(Hex([0; 12]))), Err(Error::NoSuchPayment(_))));
        assert_eq!(closed(copy.order(&mut bank, settle(invoice.id())).unwrap()), Ending::Back { amount: 64 });
        assert_eq!(copy.available(), 1000);
    }
}

/// pocket-5
#[test]
fn a_cheap_token_that_was_taken_by_its_memo_does_not_pay_the_invoice() {
    let (mut bank, _, mut lost) = world(0);
    let mut shop = lost.copy(&mut bank);
    let invoice = lost.wallet.shop(|shop| shop.invoice(Some(&name("8")), 100, None, None)).unwrap();
    let cheap = Token { memo: Some(format!("invoice {}", invoice.id())), ..bank.issue(1) };
    shop.receive(&mut bank, &cheap).unwrap();
    let give = |shop: &mut Shop| {
        shop.recall(&invoice)?;
        shop.receive(&cheap, For::Both(&name("8"), invoice.id()))
    };
    assert!(matches!(shop.order(&mut bank, give), Err(Error::WrongAmount { asked: 100, .. })));
}

/// A bill that was paid with the one name that release 0.5.0 used.
fn paid_without_an_id() -> (Bank, PaymentRequest) {
    let (mut bank, mut old, _) = world(0);
    let bill = request(None, Some(true));
    old.wallet.shop(|shop| shop.invoice_for(&bill, None, &[]).and_then(|invoice| shop.pay(&invoice))).unwrap();
    let Call::Swap(mut swap) = old.next_swap(&mut bank).call else { panic!("no swap") };
    swap.sale.as_mut().unwrap().more.clear();
    assert!(matches!(bank.answer(&Call::Swap(swap)), Outcome::Cleared(_)));
    (bank, bill)
}

/// spec-9
#[test]
fn a_payment_of_a_release_that_recorded_no_id_is_not_made_again_by_its_retry() {
    let (mut bank, bill) = paid_without_an_id();
    let mut user = User::restore(&mut bank, 1, Origin::Current, 300);
    for (order, left) in [("1", 979), ("2", 958), ("1", 958)] {
        token(user.order(&mut bank, pay(&bill, order))).unwrap();
        assert_eq!(user.available(), left);
    }
}

/// satchel-5
#[test]
fn a_payment_made_for_an_id_is_repeated_although_the_id_has_paid_another_request() {
    let (mut bank, mut user, _) = world(0);
    let [gas, water, power] = ["gas", "water", "power"].map(|id| request(Some(id), Some(false)));
    // Release 0.5.0 derived the payment from the id, and did not record the id.
    let old = |shop: &mut Shop| shop.invoice_for(&gas, Some(&name("january")), &[]).and_then(|it| shop.pay(&it));
    let paid = token(user.order(&mut bank, old)).unwrap();
    token(user.order(&mut bank, pay(&water, "january"))).unwrap();
    assert_eq!(token(user.order(&mut bank, pay(&gas, "january"))), Some(paid));
    assert_eq!((token(user.order(&mut bank, pay(&power, "january"))), user.available()), (None, 958));
}

/// satchel-2
#[test]
fn the_words_know_which_id_took_a_payment_that_recorded_none() {
    let (mut bank, bill) = paid_without_an_id();
    let [first, second, again] = ["1", "2", "1"].map(|order| {
        let mut user = User::restore(&mut bank, 1, Origin::Current, 300);
        token(user.order(&mut bank, pay(&bill, order))).unwrap()
    });
    assert!(first != second, "a new bill was given an old token");
    assert_eq!(first, again);
}

/// clasp-5
#[test]
fn an_unfinished_payment_that_recorded_no_id_takes_one_after_it_is_made() {
    let (mut bank, mut old, _) = world(0);
    let bill = request(None, Some(true));
    let invoice = old.wallet.shop(|shop| shop.invoice_for(&bill, None, &[])).unwrap();
    let key = Key::Out(invoice.id());
    let task = Task::Pay(Payment { amount: 21, invoice: Some(invoice), ..Payment::default() });
    let import = Import { orders: vec![(key, Order::new(None, 0, task))], ..Import::default() };
    let disk = SimDisk::new(0);
    let wallet = Driver::create(&disk, &bank, 1, |shop| shop.import(import).and_then(|()| shop.rescan(300)));
    let mut user = User { wallet, disk };
    user.work(&mut bank).unwrap();
    let made = token(user.finish(&mut bank, key)).unwrap();
    assert_eq!((token(user.order(&mut bank, pay(&bill, "1"))), user.available()), (Some(made), 979));
}

/// pouch-12
#[test]
fn the_id_of_a_payment_that_was_called_off_is_taken() {
    let (mut bank, mut payer, _) = world(0);
    let key = payer.wallet.shop(pay(&request(Some("a"), Some(true)), "1")).unwrap();
    assert_eq!(payer.settle(&mut bank, key).unwrap(), Ending::CalledOff);
    assert!(matches!(payer.wallet.shop(|shop| shop.send(Some(&name("1")), 21)), Err(Error::Conflict)));
}
