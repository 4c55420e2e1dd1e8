//! An invoice is paid once, also where a folder is from an earlier release, is very busy, or has branched.

use super::copies::noticed_copy;
use super::expiry::beside_a_scan;
use super::*;

/// Changes the saved state to what an earlier release left.
fn edit_state(bank: &mut Bank, user: &mut User, edit: impl FnOnce(&mut serde_json::Value)) {
    stuck::edit_file(user, "state.json", |state| edit(&mut state["purse"]));
    user.restart(bank);
}

/// A shop whose folder is from 0.1.0, and has been checked against the bank.
fn upgraded() -> (Bank, User) {
    let (mut bank, _, mut shop) = world(0);
    make_upgraded(&mut bank, &mut shop);
    (bank, shop)
}

pub fn make_upgraded(bank: &mut Bank, shop: &mut User) {
    edit_state(bank, shop, |purse| purse["leaks"] = "Possible".into());
}

/// Whether a new token for the invoice gives status 0.
fn sells(bank: &mut Bank, shop: &mut User, invoice: &Invoice) -> bool {
    shop.wallet.recall(invoice).unwrap();
    let id = shop.wallet.receive_for(&bank.issue(invoice.amount), invoice.id()).unwrap();
    shop.work(bank).unwrap();
    is_sold(shop, id)
}

fn is_sold(shop: &User, id: Id) -> bool {
    shop.wallet.received(id).unwrap().is_some_and(|received| !received.is_repeat)
}

fn a_backup_sells(bank: &mut Bank, backup: SimDisk, invoice: &Invoice) -> bool {
    let mut shop = noticed_copy(bank, backup);
    sells(bank, &mut shop, invoice)
}

fn crowd(shop: &mut User) {
    (0..40).for_each(|_| _ = shop.wallet.invoice(31, None, None).unwrap());
}

/// A wallet that has its words and has yet to scan.
fn restoring(bank: &Bank, origin: Origin) -> User {
    let disk = SimDisk::new(0);
    User { wallet: Wallet::restore(disk.mount(), &settings(bank, 2), origin, 300, random()).unwrap(), disk, skew: 0 }
}

/// Gives a shop that is scanning a stale token for each invoice, and then lets the scan end.
fn sell_beside_a_scan(bank: &mut Bank, shop: &mut User, sales: &[(Invoice, Token)]) {
    beside_a_scan(LIFE * 6 / 10, bank, shop);
    let start = |(invoice, token): &(Invoice, Token)| {
        shop.wallet.recall(invoice).unwrap();
        shop.wallet.receive_for(token, invoice.id()).unwrap()
    };
    let ids: Vec<_> = sales.iter().map(start).collect();
    expiry::work_beside_a_scan(bank, shop);
    shop.work(bank).unwrap();
    assert!(ids.into_iter().all(|id| is_sold(shop, id)));
}

/// stall-1
#[test]
fn a_backup_finds_the_sales_that_an_upgraded_shop_made_beside_a_scan() {
    let (mut bank, mut shop) = upgraded();
    crowd(&mut shop);
    let sales = [21, 9].map(|amount| (shop.wallet.invoice(amount, None, None).unwrap(), bank.issue(amount)));
    let backup = shop.copy_of_disk();
    shop.wallet.rescan(300).unwrap();
    sell_beside_a_scan(&mut bank, &mut shop, &sales);
    assert!(!a_backup_sells(&mut bank, backup, &sales[0].0));
}

/// stall-2
#[test]
fn a_shop_that_has_moved_to_high_counters_still_collects_on_an_invoices_own_outputs() {
    for has_only_words in [false, true] {
        let (mut bank, mut lost) = upgraded();
        lost.fund(&mut bank, 100);
        let monday = lost.copy_of_disk();
        lost.send(&mut bank, 7);
        let invoice = lost.wallet.invoice(21, None, Some(60)).unwrap();
        let tuesday = lost.copy_of_disk();
        let mut shop = match has_only_words {
            true => User::restore(&mut bank, 2, Origin::Unknown, 300),
            false => overlaid::overlay(&mut bank, &monday, &lost),
        };
        assert!(sells(&mut bank, &mut shop, &invoice));
        assert_eq!(User::restore(&mut bank, 2, Origin::Unknown, 300).available(), 121);
        assert!(!a_backup_sells(&mut bank, tuesday, &invoice));
    }
}

#[test]
fn one_of_two_tokens_pays_an_invoice_whose_counters_another_swap_has_taken() {
    let (mut bank, _, mut lost) = world(0);
    lost.fund(&mut bank, 100);
    let backup = lost.copy_of_disk();
    let invoice = lost.wallet.invoice(21, None, None).unwrap();
    let mut shop = overlaid::overlay(&mut bank, &backup, &lost);
    shop.send(&mut bank, 7);
    let ids = [(); 2].map(|()| shop.wallet.receive_for(&bank.issue(21), invoice.id()).unwrap());
    shop.work(&mut bank).unwrap();
    assert_eq!((ids.iter().filter(|id| is_sold(&shop, **id)).count(), shop.available()), (1, 114));
}

/// What a shop has once a token's coins have expired, if its scan was not answered until then.
fn saved_behind_a_scan(bank: &mut Bank, shop: &mut User, invoice: &Invoice) -> u128 {
    beside_a_scan(1, bank, shop);
    shop.wallet.recall(invoice).unwrap();
    shop.wallet.receive_for(&bank.issue(21), invoice.id()).unwrap();
    [LIFE * 6 / 10, 901, LIFE + 2].into_iter().for_each(|time| beside_a_scan(time, bank, shop));
    shop.work(bank).unwrap();
    shop.available()
}

/// stall-3
#[test]
fn a_token_does_not_expire_behind_the_rescan_of_an_upgraded_shop() {
    let (mut bank, mut shop) = upgraded();
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    shop.wallet.rescan(300).unwrap();
    assert_eq!(saved_behind_a_scan(&mut bank, &mut shop, &invoice), 21);
}

/// A shop that 0.3.0 restored, and a locked invoice in a gap that its scan crossed.
fn restored_by_an_earlier_release() -> (Bank, User, Invoice) {
    let (mut bank, _, mut lost) = world(0);
    let invoice = lost.old_invoice(&mut bank, 21, Some(60));
    lost.fund(&mut bank, 8);
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    edit_state(&mut bank, &mut shop, |purse| {
        purse["keysets"][invoice.keyset.to_string()]["unsigned"].as_array_mut().unwrap().clear();
    });
    (bank, shop, invoice)
}

/// stall-4
#[test]
fn a_shop_that_an_earlier_release_restored_collects_on_an_invoices_own_outputs() {
    let (mut bank, mut shop, invoice) = restored_by_an_earlier_release();
    assert!(sells(&mut bank, &mut shop, &invoice));
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    assert!(!sells(&mut bank, &mut shop, &invoice), "a second restore took a second payment");
}

/// branch-4
#[test]
fn a_shop_that_an_earlier_release_moved_to_high_counters_collects_on_an_invoices_own_outputs() {
    let (mut bank, _, mut lost) = world(0);
    trade(&mut bank, &mut lost, 2);
    lost.send(&mut bank, 1);
    let invoice = lost.old_invoice(&mut bank, 21, Some(60));
    let mut shop = User::restore(&mut bank, 2, Origin::Unknown, 300);
    edit_state(&mut bank, &mut shop, |purse| purse["keysets"][invoice.keyset.to_string()]["low_end"] = 0.into());
    assert!(sells(&mut bank, &mut shop, &invoice));
    let mut shop = User::restore(&mut bank, 2, Origin::Unknown, 300);
    assert!(!sells(&mut bank, &mut shop, &invoice), "a second restore took a second payment");
}

/// purse-3
#[test]
fn a_shop_that_an_earlier_release_restored_takes_no_second_payment_for_a_sale_of_that_release() {
    for is_rotated in [false, true] {
        let (mut bank, _, mut lost) = world(0);
        lost.without_marks(&mut bank);
        let invoices = [(); 2].map(|()| lost.wallet.invoice(21, None, Some(60)).unwrap());
        assert!(sells(&mut bank, &mut lost, &invoices[1]));
        let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
        bank.keeps_marks = true;
        if is_rotated {
            bank.now += 1;
            bank.rotate();
        }
        edit_state(&mut bank, &mut shop, |purse| {
            let entry = purse["keysets"][invoices[0].keyset.to_string()].as_object_mut().unwrap();
            ["unsigned", "strays"].into_iter().for_each(|name| _ = entry.remove(name).unwrap());
        });
        assert_eq!(invoices.map(|invoice| sells(&mut bank, &mut shop, &invoice)), [true, false]);
    }
}

#[test]
#[ignore = "known bug: stub-3"]
#[should_panic(expected = "the first token for an open invoice is refused")]
fn a_shop_that_an_earlier_release_restored_collects_an_invoice_whose_counters_it_has_used() {
    let (mut bank, _, mut lost) = world(0);
    lost.without_marks(&mut bank);
    // As after that release's first restore, this one knows nothing of the invoice's counters.
    let mut unaware = lost.copy(&mut bank);
    let invoice = lost.wallet.invoice(21, None, Some(60)).unwrap();
    unaware.fund(&mut bank, 63);
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    bank.keeps_marks = true;
    edit_state(&mut bank, &mut shop, |purse| {
        let entry = purse["keysets"][invoice.keyset.to_string()].as_object_mut().unwrap();
        ["unsigned", "strays"].into_iter().for_each(|name| _ = entry.remove(name).unwrap());
    });
    assert!(sells(&mut bank, &mut shop, &invoice), "the first token for an open invoice is refused");
}

/// purse-1
#[test]
fn a_backup_takes_no_second_payment_for_an_invoice_on_the_first_high_counters() {
    let (mut bank, _, mut first) = world(0);
    first.fund(&mut bank, 100);
    first.send(&mut bank, 7);
    let mut lost = User::restore(&mut bank, 2, Origin::Unknown, 300);
    bank.now += 1;
    bank.rotate();
    lost.catch_up(&mut bank);
    // The real bank lists the next keyset early, so a wallet moves to high counters there too.
    let next = bank.issue(1).coins[0].id.to_string();
    edit_state(&mut bank, &mut lost, |purse| {
        ["counter", "signed_end"].into_iter().for_each(|name| purse["keysets"][&next][name] = (1 << 30).into());
    });
    let invoice = lost.wallet.invoice(21, None, Some(60)).unwrap();
    lost.fund(&mut bank, 8);
    let mut shop = User::restore(&mut bank, 2, Origin::Unknown, 300);
    assert!(sells(&mut bank, &mut shop, &invoice));
    assert!(!a_backup_sells(&mut bank, lost.copy_of_disk(), &invoice));
}

/// branch-5
#[test]
fn a_lost_swap_for_an_invoice_whose_counters_are_taken_ends_once_its_coins_are_archived() {
    let (mut bank, _, mut lost) = world(0);
    let token = bank.issue(21);
    bank.now = LIFE * 4 / 10;
    bank.rotate();
    lost.catch_up(&mut bank);
    lost.fund(&mut bank, 100);
    let backup = lost.copy_of_disk();
    let invoice = lost.wallet.invoice(21, None, None).unwrap();
    let mut shop = overlaid::overlay(&mut bank, &backup, &lost);
    shop.send(&mut bank, 7);
    let id = shop.wallet.receive_for(&token, invoice.id()).unwrap();
    shop.next_swap(&mut bank);
    (bank.now, bank.archived) = (LIFE + 100, 1);
    shop.restart(&mut bank);
    assert!(is_refused(&closed(shop.finish(&mut bank, id).unwrap()), Code::KeysetExpired));
}

/// branch-1
#[test]
fn a_backup_of_a_shop_that_an_earlier_release_restored_takes_no_second_payment() {
    let (mut bank, mut shop, invoice) = restored_by_an_earlier_release();
    let backup = shop.copy_of_disk();
    assert!(sells(&mut bank, &mut shop, &invoice));
    assert!(!a_backup_sells(&mut bank, backup, &invoice));
}

/// branch-3
#[test]
fn a_backup_of_a_shop_on_high_counters_takes_no_second_payment_at_a_bank_with_a_fee() {
    let (mut bank, _, mut lost) = world(1);
    lost.fund(&mut bank, 100);
    lost.send(&mut bank, 7);
    let invoice = lost.wallet.invoice(21, None, Some(60)).unwrap();
    let shop = User::restore(&mut bank, 2, Origin::Unknown, 300);
    let is_taken = [(); 2].map(|()| {
        let mut backup = noticed_copy(&mut bank, shop.copy_of_disk());
        backup.wallet.recall(&invoice).unwrap();
        let id = backup.wallet.receive_for(&bank.issue(22), invoice.id()).unwrap();
        backup.work(&mut bank).unwrap();
        is_sold(&backup, id)
    });
    assert_eq!(is_taken, [true, false]);
}

/// What a copy says of a paid invoice's second token, if no swap of that arrives until its keyset is archived.
fn receive_an_unswapped_token(copy: impl FnOnce(&mut Bank, SimDisk) -> User) -> Closing {
    let (mut bank, _, mut lost) = world(0);
    let second = bank.issue(21);
    bank.now = LIFE * 4 / 10;
    bank.rotate();
    lost.catch_up(&mut bank);
    let (invoice, backup) = (lost.wallet.invoice(21, None, Some(60)).unwrap(), lost.copy_of_disk());
    assert!(sells(&mut bank, &mut lost, &invoice));
    let mut shop = copy(&mut bank, backup);
    shop.wallet.recall(&invoice).unwrap();
    let id = shop.wallet.receive_for(&second, invoice.id()).unwrap();
    let look = shop.wallet.requests().unwrap().remove(0);
    shop.wallet.handle(look.ticket, bank.answer(&look.call), bank.now).unwrap();
    (bank.now, bank.archived) = (LIFE + 100, 1);
    shop.restart(&mut bank);
    let closing = closed(shop.finish(&mut bank, id).unwrap());
    assert_eq!((shop.available(), shop.wallet.received(id).unwrap()), (21, None));
    closing
}

/// branch-2
#[test]
fn a_restored_shop_does_not_take_another_tokens_signatures_for_a_sale() {
    let closing = receive_an_unswapped_token(|bank, _| User::restore(bank, 2, Origin::Current, 300));
    assert!(matches!(closing, Closing::Refused { .. }));
}

/// copy-10
#[test]
fn a_backup_does_not_take_another_tokens_signatures_for_a_sale() {
    assert!(matches!(receive_an_unswapped_token(noticed_copy), Closing::Refused { .. }));
}

/// copy-10
#[test]
fn a_snapshot_does_not_take_another_tokens_signatures_for_a_sale() {
    let snapshot = |bank: &mut Bank, disk| User::start(bank, disk, |disk| Wallet::open(disk.mount(), random()));
    assert_eq!(receive_an_unswapped_token(snapshot), Closing::Unproven);
}

/// stub-1: its lost self bought the same outputs with money that was for no invoice.
#[test]
fn a_snapshot_does_not_take_other_moneys_signatures_for_a_sale() {
    for is_for_invoice in [true, false] {
        let (mut bank, _, mut lost) = world(0);
        let (invoice, token) = (lost.wallet.invoice(21, None, None).unwrap(), bank.issue(21));
        bank.now = LIFE * 4 / 10;
        bank.rotate();
        lost.catch_up(&mut bank);
        let mut shop = lost.copy(&mut bank);
        lost.fund(&mut bank, 21);
        let id = match is_for_invoice {
            true => shop.wallet.receive_for(&token, invoice.id()).unwrap(),
            false => shop.wallet.receive(&token).unwrap(),
        };
        let active = bank.issue(1).coins[0].id;
        // No swap for the active keyset reaches the bank. One on the invoice's own outputs is refused.
        while let Some(request) = shop
            .wallet
            .requests()
            .unwrap()
            .into_iter()
            .find(|request| !matches!(&request.call, Call::Swap(swap) if swap.outputs[0].id == active))
        {
            shop.wallet.handle(request.ticket, bank.answer(&request.call), bank.now).unwrap();
        }
        (bank.now, bank.archived) = (LIFE + 100, 1);
        shop.restart(&mut bank);
        assert_eq!(closed(shop.finish(&mut bank, id).unwrap()), Closing::Unproven);
        assert_eq!((shop.wallet.received(id).unwrap(), shop.available()), (None, 21));
        assert!(sells(&mut bank, &mut shop, &invoice));
    }
}

/// stub-1
#[test]
fn a_sale_whose_reply_is_lost_until_its_coins_are_archived_keeps_its_money_and_is_made_once() {
    lose_a_sales_reply_until_its_coins_are_archived(true);
}

/// note-2
#[test]
fn an_unproven_sale_whose_swap_had_no_name_is_made_once() {
    lose_a_sales_reply_until_its_coins_are_archived(false);
}

fn lose_a_sales_reply_until_its_coins_are_archived(is_named: bool) {
    let (mut bank, _, mut shop) = world(0);
    bank.keeps_marks = is_named;
    shop.restart(&mut bank);
    let (invoice, token) = (shop.wallet.invoice(21, None, None).unwrap(), bank.issue(21));
    bank.now = LIFE * 4 / 10;
    bank.rotate();
    let id = shop.wallet.receive_for(&token, invoice.id()).unwrap();
    let refused = shop.next_swap(&mut bank);
    shop.wallet.handle(refused.ticket, bank.answer(&refused.call), bank.now).unwrap();
    let swap = shop.next_swap(&mut bank);
    assert!(matches!(bank.answer(&swap.call), Outcome::Cleared(_)));
    (bank.now, bank.archived, bank.keeps_marks) = (LIFE + 100, 1, true);
    shop.restart(&mut bank);
    assert_eq!((closed(shop.finish(&mut bank, id).unwrap()), shop.available()), (Closing::Unproven, 21));
    assert!(!sells(&mut bank, &mut shop, &invoice));
}

/// stub-1
#[test]
fn a_snapshot_does_not_take_other_moneys_signatures_for_a_token_that_came_back() {
    let (mut bank, mut lost, mut shop, id, token) = paid(None);
    bank.now = LIFE * 4 / 10;
    bank.rotate();
    lost.catch_up(&mut bank);
    let mut payer = lost.copy(&mut bank);
    lost.fund(&mut bank, 21);
    payer.wallet.settle(id).unwrap();
    payer.next_swap(&mut bank);
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
    (bank.now, bank.archived) = (LIFE + 100, 1);
    payer.restart(&mut bank);
    assert_eq!(closed(payer.finish(&mut bank, id).unwrap()), Closing::Unproven);
    assert!(payer.wallet.balance().unsettled.is_empty());
}

/// note-3
#[test]
fn a_token_that_its_payer_has_received_is_not_called_taken_once_it_is_archived() {
    for (is_answered, closing) in [(true, Closing::Back { amount: 21 }), (false, Closing::Unproven)] {
        let (mut bank, mut payer, _, id, token) = paid(None);
        bank.now = LIFE * 4 / 10;
        bank.rotate();
        payer.restart(&mut bank);
        payer.wallet.receive(&token).unwrap();
        let swap = payer.next_swap(&mut bank);
        let answer = bank.answer(&swap.call);
        if is_answered {
            payer.wallet.handle(swap.ticket, answer, bank.now).unwrap();
        }
        (bank.now, bank.archived) = (LIFE + 100, 1);
        payer.restart(&mut bank);
        assert_eq!((payer.settle(&mut bank, id).unwrap(), payer.available()), (closing, 21));
        assert!(payer.wallet.balance().unsettled.is_empty());
    }
}

#[test]
fn twins_of_a_tokens_coins_are_not_taken_for_its_return() {
    let (mut bank, mut payer, mut shop, id, token) = paid(None);
    bank.now += 1;
    bank.rotate();
    payer.restart(&mut bank);
    let twins = bank.issue_with(&Vec::from_iter(token.coins.iter().map(|coin| (coin.amount, coin.secret.as_str()))));
    assert_eq!(payer.receive(&mut bank, &twins).unwrap(), Closing::Cleared { amount: 21 });
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
    assert_eq!(evidence(payer.settle(&mut bank, id).unwrap()).finding().to_payee, 21);
}

/// Uses up about 200 counters in each round, and has the bank sign few.
fn trade(bank: &mut Bank, shop: &mut User, rounds: usize) {
    for _ in 0..rounds {
        (0..13).for_each(|_| _ = shop.wallet.invoice((1 << 15) - 1, None, None).unwrap());
        shop.fund(bank, 2);
    }
}

/// stall-5
#[test]
fn a_restored_shop_finds_an_invoices_outputs_however_old_they_are() {
    let (mut bank, _, mut lost) = world(0);
    let invoice = lost.wallet.invoice(21, None, Some(60)).unwrap();
    let backup = lost.copy_of_disk();
    trade(&mut bank, &mut lost, 104);
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    assert!(sells(&mut bank, &mut shop, &invoice));
    assert!(!a_backup_sells(&mut bank, backup, &invoice));
}

/// stall-6
#[test]
fn a_backup_from_another_branch_hides_no_sale() {
    let (mut bank, _, mut lost) = world(0);
    let monday = lost.copy_of_disk();
    crowd(&mut lost);
    let invoice = lost.wallet.invoice(21, None, None).unwrap();
    let tuesday = lost.copy(&mut bank);
    assert!(sells(&mut bank, &mut lost, &invoice));
    let mut friday = noticed_copy(&mut bank, monday);
    (0..2).for_each(|_| crowd(&mut friday));
    let mut shop = overlaid::overlay(&mut bank, &friday.disk, &tuesday);
    assert!(!sells(&mut bank, &mut shop, &invoice));
}

/// copy-6
#[test]
fn a_backup_takes_no_second_payment_after_a_restored_shop_took_the_first_without_its_invoice() {
    let (mut bank, mut payer, mut lost) = world(0);
    let invoice = lost.wallet.invoice(21, None, None).unwrap();
    let token = payer.pay(&mut bank, &invoice).unwrap();
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
    assert!(!a_backup_sells(&mut bank, lost.copy_of_disk(), &invoice), "a backup took a second payment");
}

/// copy-7
#[test]
fn a_backup_finds_the_sales_that_older_words_made_beside_their_first_scan() {
    let (mut bank, mut lost) = upgraded();
    crowd(&mut lost);
    let sales = [21, 9].map(|amount| (lost.wallet.invoice(amount, None, Some(60)).unwrap(), bank.issue(amount)));
    let mut shop = restoring(&bank, Origin::Unknown);
    sell_beside_a_scan(&mut bank, &mut shop, &sales);
    assert!(!a_backup_sells(&mut bank, lost.copy_of_disk(), &sales[0].0), "a backup took a second payment");
}

/// copy-8
#[test]
fn a_token_does_not_expire_behind_the_first_scan_of_older_words() {
    let (mut bank, mut lost) = upgraded();
    let invoice = lost.wallet.invoice(21, None, Some(60)).unwrap();
    let mut shop = restoring(&bank, Origin::Unknown);
    assert!(saved_behind_a_scan(&mut bank, &mut shop, &invoice) == 21, "a token expired behind a scan");
}

/// copy-8
#[test]
fn a_stale_token_beside_the_first_scan_pays_its_invoice_once_and_not_on_its_outputs() {
    let (mut bank, mut lost) = upgraded();
    let token = bank.issue(21);
    bank.now = LIFE * 6 / 10;
    bank.rotate();
    lost.catch_up(&mut bank);
    // Its keyset is still the active one, so the bank could sign its outputs.
    let invoice = lost.wallet.invoice(21, None, Some(60)).unwrap();
    let mut shop = restoring(&bank, Origin::Unknown);
    expiry::work_beside_a_scan(&mut bank, &mut shop);
    assert!(matches!(shop.wallet.refresh(), Err(Error::NotReady)));
    shop.wallet.recall(&invoice).unwrap();
    let sale = shop.wallet.receive_for(&token, invoice.id()).unwrap();
    expiry::work_beside_a_scan(&mut bank, &mut shop);
    assert!(shop.wallet.scan_gap().is_some() && shop.available() == 21);
    let id = lost.wallet.receive_for(&bank.issue(21), invoice.id()).unwrap();
    let Call::Swap(swap) = lost.next_swap(&mut bank).call else { unreachable!() };
    let restore = Call::Restore(tallow_cashu::RestoreRequest { outputs: swap.outputs });
    let Outcome::Cleared(Answer::Restore(signed)) = bank.answer(&restore) else { panic!("no answer") };
    assert!(signed.signatures.is_empty(), "a past payee could take the coins");
    assert!(is_refused(&closed(lost.finish(&mut bank, id).unwrap()), Code::AlreadySigned));
    shop.work(&mut bank).unwrap();
    assert!(is_sold(&shop, sale));
    assert_eq!(User::restore(&mut bank, 2, Origin::Unknown, 300).available(), 21);
}

#[test]
#[ignore = "known bug: copy-8"]
#[should_panic(expected = "a token expired behind a scan")]
fn a_token_for_an_earlier_releases_invoice_does_not_expire_behind_the_first_scan() {
    let (mut bank, mut lost) = upgraded();
    let invoice = lost.old_invoice(&mut bank, 21, Some(60));
    let mut shop = restoring(&bank, Origin::Unknown);
    assert!(saved_behind_a_scan(&mut bank, &mut shop, &invoice) == 21, "a token expired behind a scan");
}

/// copy-9
#[test]
fn a_backup_takes_no_second_payment_for_random_outputs_that_a_restored_shop_could_not_use() {
    let (mut bank, _, mut lost) = world(0);
    crowd(&mut lost);
    let invoice = lost.old_invoice(&mut bank, 21, Some(60));
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    assert!(sells(&mut bank, &mut shop, &invoice));
    assert!(!a_backup_sells(&mut bank, lost.copy_of_disk(), &invoice), "a backup took a second payment");
}

/// A shop with open invoices whose keyset has stopped issuing, so that it collects on other outputs.
fn rotated<const N: usize>(amounts: [u64; N]) -> (Bank, User, [Invoice; N]) {
    let (mut bank, _, mut shop) = world(0);
    let invoices = amounts.map(|amount| shop.wallet.invoice(amount, None, None).unwrap());
    bank.now += 1;
    bank.rotate();
    shop.catch_up(&mut bank);
    (bank, shop, invoices)
}

/// sale-1
#[test]
fn a_snapshot_takes_no_second_payment_after_an_older_backup_took_the_first() {
    let (mut bank, mut lost, [first, second]) = rotated([9, 21]);
    let monday = lost.copy_of_disk();
    assert!(sells(&mut bank, &mut lost, &first));
    assert!(a_backup_sells(&mut bank, monday, &second));
    assert!(!sells(&mut bank, &mut lost, &second), "a snapshot took a second payment");
}

/// seed-6
#[test]
fn a_snapshot_that_scans_late_doubts_no_first_sale() {
    let (mut bank, _, mut lost) = world(0);
    let token = bank.issue(21);
    bank.now = LIFE * 6 / 10;
    bank.rotate();
    lost.catch_up(&mut bank);
    crowd(&mut lost);
    let mut snapshot = lost.copy(&mut bank);
    let invoice = snapshot.wallet.invoice(21, None, Some(60)).unwrap();
    lost.fund(&mut bank, 21);
    snapshot.wallet.rescan(300).unwrap();
    sell_beside_a_scan(&mut bank, &mut snapshot, &[(invoice, token)]);
}

#[test]
fn a_shop_that_has_lost_an_invoice_takes_one_token_for_it_and_a_cheaper_one_does_not_count() {
    let (mut bank, _, mut lost) = world(0);
    let invoice = lost.wallet.invoice(21, None, None).unwrap();
    let [cheap, first, second] =
        [1, 21, 21].map(|amount| Token { memo: Some(format!("invoice {}", invoice.id())), ..bank.issue(amount) });
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    assert_eq!(shop.receive(&mut bank, &cheap).unwrap(), Closing::Cleared { amount: 1 });
    assert_eq!(lost.receive(&mut bank, &first).unwrap(), Closing::Cleared { amount: 21 });
    assert!(is_refused(&shop.receive(&mut bank, &second).unwrap(), Code::AlreadySigned));
    // The refusal has spent nothing, and another wallet has other sales.
    assert_eq!(User::create(&mut bank, 3).receive(&mut bank, &second).unwrap(), Closing::Cleared { amount: 21 });
}

/// Makes a token as 0.3.0 did, which named no payment and so could make several for one invoice.
fn pay_unnamed(bank: &mut Bank, payer: &mut User, invoice: &Invoice) -> Token {
    payer.without_marks(bank);
    let token = payer.pay(bank, invoice).unwrap();
    bank.keeps_marks = true;
    payer.restart(bank);
    token
}

#[test]
fn a_payer_takes_back_each_token_that_it_has_made_for_one_invoice() {
    for lock in [None, Some(60)] {
        let (mut bank, mut lost, mut shop) = world(0);
        let invoice = shop.wallet.invoice(21, None, lock).unwrap();
        for _ in 0..2 {
            let token = pay_unnamed(&mut bank, &mut lost, &invoice);
            bank.now += 61;
            lost = if lock.is_some() { User::restore(&mut bank, 1, Origin::Current, 300) } else { lost };
            assert_eq!(lost.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
            lost = User::restore(&mut bank, 1, Origin::Current, 300);
        }
        assert_eq!(lost.available(), 1000);
    }
}

/// stub-2
#[test]
fn a_restored_payer_takes_back_each_plain_token_and_the_invoice_stays_open() {
    let (mut bank, mut payer, mut shop) = world(0);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    for _ in 0..2 {
        let token = pay_unnamed(&mut bank, &mut payer, &invoice);
        payer = User::restore(&mut bank, 1, Origin::Current, 300);
        assert_eq!(payer.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
    }
    assert_eq!(payer.available(), 1000);
    assert!(sells(&mut bank, &mut shop, &invoice));
}

#[test]
#[ignore = "known bug: sale-6"]
#[should_panic(expected = "a snapshot took a second payment")]
fn a_snapshot_takes_no_second_payment_after_an_earlier_release_took_the_first() {
    let (mut bank, _, mut lost) = world(0);
    lost.without_marks(&mut bank);
    let invoice = lost.wallet.invoice(21, None, None).unwrap();
    bank.now += 1;
    bank.rotate();
    lost.catch_up(&mut bank);
    let mut snapshot = lost.copy(&mut bank);
    lost.wallet.invoice(15, None, None).unwrap();
    assert!(sells(&mut bank, &mut lost, &invoice));
    bank.keeps_marks = true;
    snapshot.restart(&mut bank);
    assert!(!sells(&mut bank, &mut snapshot, &invoice), "a snapshot took a second payment");
}

#[test]
fn the_words_know_a_token_that_paid_on_other_outputs_without_its_invoice() {
    let (mut bank, mut lost, [invoice]) = rotated([21]);
    lost.fund(&mut bank, 8);
    let token = bank.issue(21);
    lost.wallet.receive_for(&token, invoice.id()).unwrap();
    lost.work(&mut bank).unwrap();
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    let id = shop.wallet.receive(&token).unwrap();
    shop.work(&mut bank).unwrap();
    assert!(shop.wallet.received_by_copy(id).unwrap().is_some());
}

#[test]
fn a_backup_takes_a_payment_though_two_other_tokens_added_up_to_it() {
    let (mut bank, mut lost, [invoice]) = rotated([20]);
    let backup = lost.copy_of_disk();
    [16, 4].into_iter().for_each(|amount| lost.fund(&mut bank, amount));
    assert!(a_backup_sells(&mut bank, backup, &invoice));
}

#[test]
fn an_unanswered_sale_on_other_outputs_holds_up_no_other() {
    let (mut bank, mut shop, invoices) = rotated([9, 21]);
    shop.wallet.receive_for(&bank.issue(9), invoices[0].id()).unwrap();
    let refused = shop.next_swap(&mut bank);
    shop.wallet.handle(refused.ticket, bank.answer(&refused.call), bank.now).unwrap();
    let late = shop.next_swap(&mut bank);
    let id = shop.wallet.receive_for(&bank.issue(21), invoices[1].id()).unwrap();
    shop.work_but_for(&mut bank, &late);
    assert!(is_sold(&shop, id));
}
