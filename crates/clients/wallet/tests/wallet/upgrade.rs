//! What only an old folder knew is told to the bank once, so that the words know it too.

use super::*;
use tallow_wallet::orders::{Import, Order, Payment, Shop, Task};

/// awning-15
#[test]
fn the_words_do_not_make_a_payment_that_an_earlier_release_called_off() {
    let (mut bank, mut upgraded, _) = world(0);
    // Releases up to 0.5.0 called a payment off by its row alone.
    let open = Order::new(Some(name("r")), 0, Task::Pay(Payment { amount: 21, ..Payment::default() }));
    let order = Order { ending: Some(Ending::CalledOff), ..open };
    let import = |shop: &mut Shop| {
        let orders = vec![(Key::Out(shop.id_of(&name("r"))), order)];
        shop.import(Import { orders, ..Import::default() })
    };
    upgraded.wallet.shop(import).unwrap();
    upgraded.catch_up(&mut bank);
    let send = |shop: &mut Shop| shop.send(Some(&name("r")), 21);
    assert_eq!(upgraded.order(&mut bank, send).unwrap(), Standing::Ended(Ending::CalledOff));
    let mut restored = User::restore(&mut bank, 1, Origin::Current, 300);
    restored.order(&mut bank, send).unwrap();
    assert_eq!(restored.available(), 1000, "a payment that was called off was made");
}

/// Has the user import payments of these invoices as release 0.3.0 made them: like `send`, and under no name.
fn import_payments(bank: &mut Bank, user: &mut User, invoices: &[Invoice]) {
    let pay = |invoice: &Invoice| {
        let (amount, token) = (invoice.amount, bank.issue(invoice.amount).coins);
        let payment = Payment { amount, invoice: Some(invoice.clone()), token, ..Payment::default() };
        (Key::Out(invoice.id()), Order::new(None, 0, Task::Pay(payment)))
    };
    let orders = invoices.iter().map(pay).collect();
    user.wallet.shop(|shop| shop.import(Import { orders, ..Import::default() })).unwrap();
}

fn invoices(payee: &mut User, count: usize) -> Vec<Invoice> {
    (0..count).map(|_| payee.wallet.invoice(2, None, None).unwrap()).collect()
}

fn assert_words_pay_none(bank: &mut Bank, invoices: &[Invoice]) {
    let mut restored = User::restore(bank, 1, Origin::Current, 300);
    let before = restored.available();
    for invoice in invoices {
        assert_eq!(closed(restored.order(bank, |shop| shop.pay(invoice)).unwrap()), Ending::MadeByCopy);
    }
    assert!(before > 0 && restored.available() == before);
}

/// kc-8
#[test]
fn the_words_do_not_pay_again_what_an_upgraded_folder_had_paid_under_no_name() {
    let (mut bank, mut user, mut payee) = world(100);
    let (invoices, fees) = (invoices(&mut payee, 120), bank.fees);
    import_payments(&mut bank, &mut user, &invoices);
    let backup = user.copy_of_disk();
    user.catch_up(&mut bank);
    assert!(user.wallet.is_up_to_date());
    assert!(bank.fees - fees <= 30, "five names share a swap, and the fees were {}", bank.fees - fees);
    assert_words_pay_none(&mut bank, &[&invoices[..5], &invoices[115..]].concat());

    let fees = bank.fees;
    User::noticed_copy(&mut bank, backup).catch_up(&mut bank);
    assert_eq!(bank.fees, fees, "a backup paid for the names again");
}

#[test]
fn an_empty_wallet_uses_up_its_old_names_once_it_has_a_coin() {
    let mut bank = Bank::new(0);
    let [mut user, mut payee] = [1, 2].map(|seed| User::create(&mut bank, seed));
    let invoices = invoices(&mut payee, 7);
    import_payments(&mut bank, &mut user, &invoices);
    user.catch_up(&mut bank);
    assert!(user.wallet.is_up_to_date());
    user.fund(&mut bank, 64);
    assert_words_pay_none(&mut bank, &invoices);
}

#[test]
fn a_power_cut_at_any_write_of_the_upgrade_leaves_no_name_unused() {
    for writes in (0..).step_by(3) {
        let (mut bank, mut user, mut payee) = world(0);
        let (invoices, mut cuts) = (invoices(&mut payee, 6), 0);
        import_payments(&mut bank, &mut user, &invoices);
        user.disk.fail_after(writes);
        insist(&mut user, &mut bank, &mut cuts, |user, bank| user.work(bank));
        assert_words_pay_none(&mut bank, &invoices);
        if cuts == 0 {
            break;
        }
    }
}

/// kc-8
#[test]
fn a_locked_token_that_the_words_would_miss_is_taken_back_a_week_after_the_upgrade() {
    const WEEK: u64 = 7 * 24 * 3600;
    let mut bank = Bank::new(0);
    // Coins that outlast the week.
    bank.now = 100 * WEEK;
    bank.rotate();
    bank.now = 1000;
    let [mut user, mut payee] = [1, 2].map(|seed| User::create(&mut bank, seed));
    user.fund(&mut bank, 64);
    let invoice = payee.wallet.invoice(21, None, Some(60)).unwrap();
    let token = super::legacy::unbound_token(&bank, &invoice, &[1, 4, 16]).coins;
    let payment = Payment { amount: 21, invoice: Some(invoice.clone()), token, ..Payment::default() };
    let orders = vec![(Key::Out(invoice.id()), Order::new(None, 0, Task::Pay(payment)))];
    user.wallet.shop(|shop| shop.import(Import { orders, ..Import::default() })).unwrap();
    user.catch_up(&mut bank);
    assert_eq!(user.wallet.deadline(invoice.id()), Some(1000 + WEEK));
}
