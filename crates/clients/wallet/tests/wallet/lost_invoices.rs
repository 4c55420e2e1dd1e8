//! A shop that has lost an invoice, or the record of its sale, meets that invoice's tokens in any order.

use super::copies::{BY_COPY, sell, successors};
use super::expiry::work_beside_a_scan;
use super::*;
use tallow_cashu::lock::{Condition, Signers, Witness, bind_nonce};

const PAID: Ending = Ending::Refused(Reason::SalePaid);

/// A locked invoice for 21, with the tokens of two payers.
fn with_two_payers() -> (Bank, User, Invoice, [Token; 2]) {
    let (mut bank, mut ann, mut shop) = world(0);
    let (mut bob, invoice) = (User::create(&mut bank, 3), shop.wallet.invoice(21, None, Some(60)).unwrap());
    bob.fund(&mut bank, 21);
    let tokens = [&mut ann, &mut bob].map(|payer| payer.pay(&mut bank, &invoice).unwrap());
    (bank, shop, invoice, tokens)
}

fn locked_with(bank: &mut Bank, lock: &Condition) -> Token {
    let id = bank.issue(1).coins[0].id;
    let [a, b, c] = [1, 4, 16].map(|amount| lock.to_secret(&bind_nonce(random(), &id, amount)).unwrap());
    bank.issue_with(&[(1, &a), (4, &b), (16, &c)])
}

/// final-1, lane-4
#[test]
fn the_token_that_paid_is_known_whichever_token_came_first_without_the_invoice() {
    for first in [0, 1] {
        let (mut bank, mut lost, invoice, tokens) = with_two_payers();
        assert_eq!(lost.receive(&mut bank, &tokens[0]).unwrap(), cleared(21));
        let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
        assert_eq!(shop.receive(&mut bank, &tokens[first]).unwrap(), [BY_COPY, PAID][first]);
        assert_eq!(tokens.map(|token| sell(&mut bank, &mut shop, &token, &invoice)), [BY_COPY, PAID]);
        assert_eq!(shop.available(), 21);
    }
}

/// final-2
#[test]
fn a_token_whose_reply_was_lost_before_its_invoice_was_recalled_keeps_a_second_one_out() {
    let (mut bank, _, invoice, [first, second]) = with_two_payers();
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    shop.wallet.receive(&first).unwrap();
    let swap = shop.next_swap(&mut bank);
    assert!(matches!(bank.answer(&swap.call), Outcome::Cleared(_)));
    assert_eq!([second, first].map(|token| sell(&mut bank, &mut shop, &token, &invoice)), [PAID, cleared(21)]);
    assert_eq!(shop.available(), 21);
}

/// purse-7
#[test]
fn a_token_whose_swap_for_an_invoice_is_in_doubt_gets_no_rival() {
    let (mut bank, _, mut shop) = world(0);
    let (invoice, token) = (shop.wallet.invoice(21, None, None).unwrap(), bank.issue(21));
    let key = shop.wallet.receive_for(&token, invoice.id()).unwrap();
    let swap = shop.next_swap(&mut bank);
    assert!(matches!(bank.answer(&swap.call), Outcome::Cleared(_)));
    assert_eq!(shop.wallet.receive(&token).unwrap(), key);
    assert_eq!((closed(shop.finish(&mut bank, key).unwrap()), shop.available()), (cleared(21), 21));
}

/// lane-1, seed-6
#[test]
fn coins_that_a_scan_finds_do_not_count_against_an_unpaid_invoice_of_their_amount() {
    let (mut bank, _, mut lost) = world(0);
    let disk = lost.copy_of_disk();
    let [sold, open] = [(); 2].map(|()| lost.wallet.invoice(21, None, Some(60)).unwrap());
    let token = bank.issue(21);
    assert_eq!(sell(&mut bank, &mut lost, &token, &sold), cleared(21));
    bank.now += 1;
    bank.rotate();
    let mut snapshot = User::open(&mut bank, disk);
    snapshot.fund(&mut bank, 21);
    let later = snapshot.wallet.invoice(21, None, Some(60)).unwrap();
    snapshot.wallet.rescan(300).unwrap();
    snapshot.work(&mut bank).unwrap();
    for invoice in [open, later] {
        let token = bank.issue(21);
        assert_eq!(sell(&mut bank, &mut snapshot, &token, &invoice), cleared(21));
    }
}

/// copy-7, stall-1
#[test]
fn a_sale_that_older_words_made_beside_their_first_scan_is_known_to_every_copy() {
    let (mut bank, _, mut lost) = world(0);
    let (invoice, stale) = (lost.wallet.invoice(21, None, None).unwrap(), bank.issue(21));
    let (backup, disk) = (lost.copy_of_disk(), SimDisk::new(0));
    bank.now = LIFE * 6 / 10;
    bank.rotate();
    let mut shop = User { wallet: Driver::restore(&disk, &bank, 2, Origin::Unknown, 300), disk };
    work_beside_a_scan(&mut bank, &mut shop);
    shop.wallet.shop(|shop| shop.recall(&invoice)).unwrap();
    let key = shop.wallet.receive_for(&stale, invoice.id()).unwrap();
    work_beside_a_scan(&mut bank, &mut shop);
    assert!(
        shop.wallet.standing(key).unwrap() == Some(Standing::Ended(cleared(21))) && shop.wallet.scan_gap().is_some()
    );
    for mut copy in successors(&mut bank, &backup, 2) {
        let second = bank.issue(21);
        assert_eq!(sell(&mut bank, &mut copy, &second, &invoice), PAID);
    }
}

/// sale-4
#[test]
fn a_copy_knows_the_token_that_paid_whatever_its_lock() {
    for has_hash in [false, true] {
        let (mut bank, _, mut lost) = world(0);
        let invoice = lost.wallet.invoice(21, None, Some(60)).unwrap();
        let (key, preimage, disk) = (invoice.lock.as_ref().unwrap().key, random(), lost.copy_of_disk());
        let hash = Hex(<sha2::Sha256 as sha2::Digest>::digest(preimage).into());
        let lock = if has_hash { Condition::to_hash(hash, Signers::one(key)) } else { Condition::to_key(key) };
        let mut token = locked_with(&mut bank, &lock);
        let witness = has_hash.then(|| Witness::new(&hash, &[], Some(Hex(preimage))).to_json());
        token.coins.iter_mut().for_each(|coin| coin.witness.clone_from(&witness));
        assert_eq!(sell(&mut bank, &mut lost, &token, &invoice), cleared(21));
        for mut copy in successors(&mut bank, &disk, 2) {
            assert_eq!(sell(&mut bank, &mut copy, &token, &invoice), BY_COPY, "{has_hash}");
        }
    }
}

/// wallet-6
#[test]
fn a_lock_names_an_invoice_only_if_its_key_signed() {
    let (mut bank, _, mut lost) = world(0);
    let [first, second] = [(); 2].map(|()| lost.wallet.invoice(21, None, Some(60)).unwrap());
    let lock = Condition { locktime: Some(2), ..Condition::to_key(second.lock.as_ref().unwrap().key) };
    let (token, disk) = (locked_with(&mut bank, &lock), lost.copy_of_disk());
    bank.now += 10;
    lost.restart(&mut bank);
    assert_eq!(sell(&mut bank, &mut lost, &token, &first), cleared(21));
    for mut copy in successors(&mut bank, &disk, 2) {
        assert!(is_refused(&sell(&mut bank, &mut copy, &token, &second), Code::AlreadySpent));
        assert_eq!(sell(&mut bank, &mut copy, &token, &first), BY_COPY);
    }
}

/// wallet-22
#[test]
fn a_token_that_is_locked_to_a_stranger_holds_up_no_invoice() {
    let (mut bank, _, mut shop) = world(0);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    bank.now += 1;
    bank.rotate();
    shop.restart(&mut bank);
    let lock = Condition { locktime: Some(1 << 33), ..Condition::to_key(bank.key()) };
    let (locked, honest) = (locked_with(&mut bank, &lock), bank.issue(21));
    assert!(matches!(shop.wallet.receive_for(&locked, invoice.id()), Err(Error::Coins(_))));
    assert_eq!(sell(&mut bank, &mut shop, &honest, &invoice), cleared(21));
}

/// branch-5
#[test]
fn a_lost_swap_whose_counters_a_copy_has_used_for_other_amounts_ends_once_its_coins_are_archived() {
    let (mut bank, _, mut lost) = world(0);
    let token = bank.issue(21);
    bank.now += LIFE / 3;
    bank.rotate();
    lost.restart(&mut bank);
    let (invoice, mut snapshot) = (lost.wallet.invoice(21, None, None).unwrap(), lost.copy(&mut bank));
    let key = snapshot.wallet.receive_for(&token, invoice.id()).unwrap();
    snapshot.next_swap(&mut bank);
    lost.fund(&mut bank, 42);
    (bank.now, bank.archived) = (LIFE + 2, 1);
    snapshot.restart(&mut bank);
    assert_eq!(closed(snapshot.finish(&mut bank, key).unwrap()), Ending::Refused(Reason::Expired));
}
