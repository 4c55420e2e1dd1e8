//! Backups, snapshots and restored wallets, which know less than the wallet that they stand in for.

use super::*;

pub const BY_COPY: Ending = Ending::Cleared { amount: 21, by_copy: true };

/// Each way to come back, from a copy of the disk or from the words of this seed.
pub fn successors(bank: &mut Bank, disk: &SimDisk, seed: u8) -> [User; 3] {
    [
        User::open(bank, disk.copy()),
        User::noticed_copy(bank, disk.copy()),
        User::restore(bank, seed, Origin::Current, 300),
    ]
}

pub fn sell(bank: &mut Bank, shop: &mut User, token: &Token, invoice: &Invoice) -> Ending {
    let give = |shop: &mut tallow_wallet::orders::Shop| {
        shop.recall(invoice).and_then(|()| shop.receive(token, For::Invoice(invoice.id())))
    };
    closed(shop.order(bank, give).unwrap())
}

fn take_for(bank: &mut Bank, shop: &mut User, token: &Token, order: &str) -> Ending {
    closed(shop.order(bank, |shop| shop.receive(token, For::Order(&name(order)))).unwrap())
}

/// sale-1, clients-4, wallet-known-8
#[test]
fn every_copy_knows_the_token_that_paid_an_invoice_and_takes_no_other() {
    for (lock, knows_invoice) in [(None, true), (None, false), (Some(60), true), (Some(60), false)] {
        let (mut bank, mut payer, mut lost) = world(0);
        let early = lost.copy_of_disk();
        let [invoice, other] = [(); 2].map(|()| lost.wallet.invoice(21, None, lock).unwrap());
        let disk = if knows_invoice { lost.copy_of_disk() } else { early };
        let token = payer.pay(&mut bank, &invoice).unwrap();
        bank.now += 1;
        bank.rotate();
        assert_eq!(lost.receive(&mut bank, &token).unwrap(), cleared(21));
        for mut copy in successors(&mut bank, &disk, 2) {
            let second = bank.issue(21);
            assert_eq!(sell(&mut bank, &mut copy, &second, &invoice), Ending::Refused(Reason::SalePaid));
            assert_eq!(sell(&mut bank, &mut copy, &token, &invoice), BY_COPY);
            if lock.is_none() {
                let replayed = sell(&mut bank, &mut copy, &Token { memo: None, ..token.clone() }, &other);
                assert!(is_refused(&replayed, Code::AlreadySpent));
            }
            assert_eq!(copy.available(), 21);
        }
    }
}

#[test]
fn every_copy_tells_a_token_that_the_lost_wallet_received_from_one_that_a_stranger_did() {
    let (mut bank, mut stranger, mut lost) = world(0);
    let (disk, [own, other]) = (lost.copy_of_disk(), [(); 2].map(|()| bank.issue(21)));
    lost.receive(&mut bank, &own).unwrap();
    stranger.receive(&mut bank, &other).unwrap();
    for mut copy in successors(&mut bank, &disk, 2) {
        assert!(is_refused(&copy.receive(&mut bank, &other).unwrap(), Code::AlreadySpent));
        assert_eq!((copy.receive(&mut bank, &own).unwrap(), copy.available()), (BY_COPY, 21));
    }
}

/// wallet-4
#[test]
fn a_copy_calls_a_token_that_was_under_way_new_only_if_it_is_still_unspent() {
    for has_gone_on in [false, true] {
        let (mut bank, _, mut lost, _, token) = paid(None);
        lost.wallet.receive(&token).unwrap();
        lost.next_swap(&mut bank);
        let disk = lost.copy_of_disk();
        if has_gone_on {
            lost.work(&mut bank).unwrap();
        }
        let ending = User::noticed_copy(&mut bank, disk).receive(&mut bank, &token).unwrap();
        assert_eq!(ending, Ending::Cleared { amount: 21, by_copy: has_gone_on });
    }
}

#[test]
fn a_shop_that_has_lost_an_invoice_takes_one_token_for_it_and_a_cheaper_one_does_not_count() {
    let (mut bank, _, _, _, token) = paid(None);
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    let [cheap, second] = [1, 21].map(|amount| Token { memo: token.memo.clone(), ..bank.issue(amount) });
    let endings = [&cheap, &token, &second].map(|token| shop.receive(&mut bank, token).unwrap());
    assert_eq!(endings, [cleared(1), cleared(21), Ending::Refused(Reason::SalePaid)]);
    assert!(!shop.wallet.was_surprised(), "a stranger made the shop scan");
}

#[test]
fn copies_that_send_the_same_swap_for_two_orders_are_not_both_paid() {
    let (mut bank, _, mut first) = world(0);
    let (token, mut second) = (bank.issue(21), first.copy(&mut bank));
    let keys = [(&mut first, "a"), (&mut second, "b")].map(|(shop, order)| {
        let key = shop.wallet.shop(|shop| shop.receive(&token, For::Order(&name(order)))).unwrap();
        shop.next_swap(&mut bank);
        key
    });
    assert_eq!(closed(first.finish(&mut bank, keys[0]).unwrap()), cleared(21));
    assert!(is_refused(&closed(second.finish(&mut bank, keys[1]).unwrap()), Code::AlreadySpent));
    assert_eq!([first.available(), second.available()], [21; 2]);
}

/// token-3
#[test]
fn a_copy_does_not_credit_another_orders_token_to_one_that_is_also_paid() {
    let (mut bank, _, mut first) = world(0);
    let ([dear, cheap], mut second) = ([21, 1].map(|amount| bank.issue(amount)), first.copy(&mut bank));
    let keys = [(&mut first, "a"), (&mut second, "b")].map(|(shop, order)| {
        let key = shop.wallet.shop(|shop| shop.receive(&dear, For::Order(&name(order)))).unwrap();
        shop.next_swap(&mut bank);
        key
    });
    assert_eq!(closed(first.finish(&mut bank, keys[0]).unwrap()), cleared(21));
    let other = bank.issue(21);
    assert_eq!(take_for(&mut bank, &mut first, &other, "b"), cleared(21));
    let ending = closed(second.finish(&mut bank, keys[1]).unwrap());
    assert!(is_refused(&ending, Code::AlreadySpent), "one token paid two orders: {ending:?}");
    assert_eq!(take_for(&mut bank, &mut second, &cheap, "b"), Ending::Refused(Reason::SalePaid));
    assert_eq!((take_for(&mut bank, &mut second, &other, "b"), second.available()), (BY_COPY, 42));
}

/// token-3. The mark of a token that has a memo tells only that memo, which the payer chose.
#[test]
fn a_successor_does_not_credit_a_dear_token_to_an_order_that_a_cheap_one_paid() {
    let (mut bank, _, _, _, with_memo) = paid(None);
    let mut lost = User::create(&mut bank, 3);
    let (disk, cheap) = (lost.copy_of_disk(), bank.issue(1));
    assert_eq!(take_for(&mut bank, &mut lost, &with_memo, "a"), cleared(21));
    assert_eq!(take_for(&mut bank, &mut lost, &cheap, "b"), cleared(1));
    for mut copy in successors(&mut bank, &disk, 3) {
        let ending = take_for(&mut bank, &mut copy, &with_memo, "b");
        assert!(is_refused(&ending, Code::AlreadySpent), "one token paid two orders: {ending:?}");
        assert_eq!((take_for(&mut bank, &mut copy, &with_memo, "a"), copy.available()), (BY_COPY, 22));
    }
}

#[test]
fn copies_that_send_the_same_swap_for_two_invoices_do_not_hand_out_one_token() {
    let (mut bank, mut first, mut shop) = world(0);
    let mut second = first.copy(&mut bank);
    let invoices = [&mut first, &mut second].map(|payer| {
        let invoice = shop.wallet.invoice(21, None, None).unwrap();
        payer.wallet.pay(&invoice).unwrap();
        payer.next_swap(&mut bank);
        invoice
    });
    let token = first.pay(&mut bank, &invoices[0]).unwrap();
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(21));
    let token = second.pay(&mut bank, &invoices[1]).unwrap();
    assert_eq!((shop.receive(&mut bank, &token).unwrap(), second.available()), (cleared(21), 958));
}

/// token-2
#[test]
fn a_copy_does_not_hand_out_another_invoices_token_for_one_that_is_also_paid() {
    let (mut bank, mut first, mut shop) = world(0);
    let mut second = first.copy(&mut bank);
    let invoices = [&mut first, &mut second].map(|payer| {
        let invoice = shop.wallet.invoice(21, None, None).unwrap();
        payer.wallet.pay(&invoice).unwrap();
        payer.next_swap(&mut bank);
        invoice
    });
    for invoice in &invoices {
        let token = first.pay(&mut bank, invoice).unwrap();
        assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(21));
    }
    assert!(second.evidence_of_settle(&mut bank, invoices[1].id()).finding().by_invoice);
    assert_eq!(second.available(), 958);
}

/// token-3. By then the bank has no record of the inputs but their tombstones.
#[test]
fn a_copy_that_sleeps_until_its_inputs_are_archived_does_not_hand_out_another_invoices_token() {
    let (mut bank, mut first, mut shop) = world(0);
    bank.now += LIFE / 3;
    bank.rotate();
    [&mut first, &mut shop].into_iter().for_each(|user| user.restart(&mut bank));
    let mut second = first.copy(&mut bank);
    let invoices = [&mut first, &mut second].map(|payer| {
        let invoice = shop.wallet.invoice(21, None, None).unwrap();
        payer.wallet.pay(&invoice).unwrap();
        payer.next_swap(&mut bank);
        invoice
    });
    let tokens = invoices.each_ref().map(|invoice| first.pay(&mut bank, invoice).unwrap());
    (bank.now, bank.archived) = (LIFE + 2, 1);
    second.restart(&mut bank);
    assert_eq!(second.pay(&mut bank, &invoices[1]).unwrap(), tokens[1]);
}

#[test]
fn copies_that_send_the_same_swap_for_one_invoice_both_have_its_token() {
    let (mut bank, mut first, mut shop) = world(0);
    let (mut second, invoice) = (first.copy(&mut bank), shop.wallet.invoice(21, None, None).unwrap());
    for payer in [&mut first, &mut second] {
        payer.wallet.pay(&invoice).unwrap();
        payer.next_swap(&mut bank);
    }
    assert_eq!(first.pay(&mut bank, &invoice).unwrap(), second.pay(&mut bank, &invoice).unwrap());
}

#[test]
fn no_copy_makes_a_second_token_and_each_can_make_it_again() {
    for lock in [None, Some(60)] {
        let (mut bank, mut lost, mut shop) = world(0);
        let (disk, invoice) = (lost.copy_of_disk(), shop.wallet.invoice(600, None, lock).unwrap());
        let token = lost.pay(&mut bank, &invoice).unwrap();

        for mut copy in successors(&mut bank, &disk, 1) {
            assert_eq!(copy.pay(&mut bank, &invoice).unwrap(), token);
        }
        assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(600));
    }
}

/// short-2
#[test]
fn the_words_restore_a_locked_payment_whose_token_was_never_shown() {
    let (mut bank, mut lost, mut shop) = world(0);
    let invoice = shop.wallet.invoice(600, None, Some(60)).unwrap();
    lost.wallet.pay(&invoice).unwrap();
    let swap = lost.next_swap(&mut bank);
    assert!(matches!(bank.answer(&swap.call), Outcome::Cleared(_)));
    bank.now += 61;
    let mut payer = User::restore(&mut bank, 1, Origin::Current, 300);
    assert_eq!(
        payer.wallet.unsettled(),
        [Key::Out(invoice.id())],
        "the words lack the coins of a token that nobody has"
    );
    assert_eq!(
        (payer.settle(&mut bank, invoice.id()).unwrap(), payer.available()),
        (Ending::Back { amount: 600 }, 1000)
    );
}

/// purse-4. The snapshot's payment could not start, and its lost self then paid with money that came later.
#[test]
fn a_snapshot_that_sees_no_sign_of_its_lost_self_does_not_say_that_it_has_not_paid() {
    for has_paid in [true, false] {
        let (mut bank, mut shop, mut lost) = world(0);
        let invoice = shop.wallet.invoice(21, None, None).unwrap();
        assert!(matches!(closed(lost.order(&mut bank, |shop| shop.pay(&invoice)).unwrap()), Ending::NotStarted(_)));
        let disk = lost.copy_of_disk();
        if has_paid {
            lost.fund(&mut bank, 21);
            let token = lost.pay(&mut bank, &invoice).unwrap();
            shop.receive(&mut bank, &token).unwrap();
        }
        let key = Key::Out(invoice.id());
        match User::open(&mut bank, disk).order(&mut bank, |shop| shop.settle(key).map(|()| key)) {
            Ok(Standing::Ended(Ending::Taken { .. })) if has_paid => {}
            Err(Error::NoSuchPayment(_)) if !has_paid => {}
            other => panic!("{has_paid}: {other:?}"),
        }
    }
}

/// clients-3
#[test]
fn a_payment_is_back_however_the_wallet_or_a_lost_copy_has_taken_its_token() {
    for (lock, way) in [None, Some(0)].into_iter().flat_map(|lock| [0, 1, 2].map(|way| (lock, way))) {
        let (mut bank, mut lost, _, id, token) = paid(lock);
        let disk = lost.copy_of_disk();
        bank.now += 1;
        lost.restart(&mut bank);
        match way {
            0 => _ = lost.settle(&mut bank, id).unwrap(),
            1 if lock.is_none() => _ = lost.receive(&mut bank, &Token { memo: None, ..token }).unwrap(),
            _ => _ = lost.receive(&mut bank, &token).unwrap(),
        }
        assert!(lost.wallet.unsettled().is_empty() && !lost.wallet.was_surprised());
        for mut payer in [lost, User::open(&mut bank, disk)] {
            assert_eq!((payer.settle(&mut bank, id).unwrap(), payer.available()), (Ending::Back { amount: 21 }, 1000));
        }
    }
}

/// stub-1: its lost self bought the same outputs with money that was for no invoice.
#[test]
fn a_snapshot_does_not_take_other_moneys_signatures_for_a_sale() {
    let (mut bank, _, mut lost) = world(0);
    let token = bank.issue(21);
    bank.now += LIFE / 3;
    bank.rotate();
    lost.restart(&mut bank);
    let (invoice, mut snapshot) = (lost.wallet.invoice(21, None, None).unwrap(), lost.copy(&mut bank));
    let key = snapshot.wallet.receive_for(&token, invoice.id()).unwrap();
    snapshot.next_swap(&mut bank);
    lost.fund(&mut bank, 21);
    (bank.now, bank.archived) = (LIFE + 2, 1);
    snapshot.restart(&mut bank);
    assert_eq!(closed(snapshot.finish(&mut bank, key).unwrap()), Ending::Refused(Reason::Expired));
    assert_eq!(
        (snapshot.wallet.standing(Key::In(invoice.id())).unwrap(), snapshot.available()),
        (Some(Standing::Unpaid), 21)
    );
}

/// stub-1: here the lost self has bought the very outputs, under the sale's name, with another token.
#[test]
fn signed_outputs_prove_nothing_of_a_token_whose_keyset_is_archived() {
    for is_settling in [false, true] {
        let (mut bank, mut lost, _) = world(0);
        let (payment, own) = lost.send(&mut bank, 21);
        let token = bank.issue(21);
        bank.now += LIFE / 3;
        bank.rotate();
        lost.restart(&mut bank);
        let (invoice, mut snapshot) = (lost.wallet.invoice(21, None, None).unwrap(), lost.copy(&mut bank));
        let key = match is_settling {
            true => snapshot.wallet.settle(payment).map(|()| payment),
            false => snapshot.wallet.receive_for(&token, invoice.id()),
        };
        snapshot.next_swap(&mut bank);
        lost.wallet.receive_for(&bank.issue(21), invoice.id()).unwrap();
        lost.work(&mut bank).unwrap();
        User::create(&mut bank, 3).receive(&mut bank, &own).unwrap();
        (bank.now, bank.archived) = (LIFE + 2, 1);
        snapshot.restart(&mut bank);
        // The name of the sale and its coins shows that this token did not pay it. Taking a token back has no name.
        let ending = if is_settling { Ending::Unproven } else { Ending::Refused(Reason::Expired) };
        assert_eq!((closed(snapshot.finish(&mut bank, key.unwrap()).unwrap()), snapshot.available()), (ending, 21));
    }
}

/// till-5
#[test]
fn a_thief_gains_nothing_by_a_mark_that_it_has_seen() {
    let (mut bank, mut payer, mut payee, id, token) = paid(None);
    payee.wallet.receive(&token).unwrap();
    let Call::Swap(mut stolen) = payee.next_swap(&mut bank).call else { unreachable!() };
    stolen.outputs =
        tallow_wallet::Output::split(stolen.inputs[0].id, 21, random).iter().map(|it| it.message).collect();
    stolen.sale = None;
    assert!(matches!(bank.answer(&Call::Swap(stolen)), Outcome::Cleared(_)));
    assert_eq!(payer.evidence_of_settle(&mut bank, id).finding(), Finding { to_other: 21, ..Finding::default() });
    assert!(is_refused(&payee.receive(&mut bank, &token).unwrap(), Code::AlreadySpent));
}

/// copy-11
#[test]
fn a_locked_token_is_made_again_though_a_copy_bought_it_with_coins_of_a_token_that_is_out() {
    for is_settled in [false, true] {
        let (mut bank, mut original, mut shop) = world(0);
        let ((sent, _), invoice) = (original.send(&mut bank, 1000), shop.wallet.invoice(21, None, Some(10)).unwrap());
        let token = User::restore(&mut bank, 1, Origin::Current, 300).pay(&mut bank, &invoice).unwrap();
        if is_settled {
            original.settle(&mut bank, sent).unwrap();
        }
        assert_eq!(original.pay(&mut bank, &invoice).unwrap(), token);
    }
}

/// kc-12
#[test]
fn a_snapshot_notices_an_exact_payment_that_left_a_frozen_smallest_coin() {
    let (mut bank, _, mut lost) = world(0);
    lost.fund(&mut bank, 1);
    bank.now += 1;
    bank.rotate();
    lost.restart(&mut bank);
    lost.fund(&mut bank, 64);
    let disk = lost.copy_of_disk();
    bank.frozen = Some(0);
    lost.restart(&mut bank);
    assert!(matches!(lost.order(&mut bank, |shop| shop.send(Some(&name("s")), 64)), Ok(Standing::Handed(_))));
    bank.frozen = None;
    let mut snapshot = User::open(&mut bank, disk);
    snapshot.wallet.read(|shop| shop.probe());
    snapshot.work(&mut bank).unwrap();
    assert_eq!(snapshot.available(), 1, "a snapshot counts a spent coin");
}

/// fob-6
#[test]
fn a_copy_tells_the_true_fee_of_a_payment_or_none() {
    let (mut bank, mut lost, mut payee) = world(700);
    let (disk, locked) = (lost.copy_of_disk(), payee.wallet.invoice(21, None, Some(60)).unwrap());
    lost.order(&mut bank, |shop| shop.send(Some(&name("s")), 300)).unwrap();
    let withdraw = |shop: &mut tallow_wallet::Shop| shop.withdraw(Some(&name("w")), 200, "here");
    lost.order(&mut bank, withdraw).unwrap();
    lost.pay(&mut bank, &locked).unwrap();
    let fees = |user: &mut User| {
        let events = user.wallet.read(|shop| shop.events(None, usize::MAX).unwrap());
        [300, 200, 21].map(|amount| events.iter().find(|event| event.amount == amount).unwrap().fee)
    };
    let [sent, withdrawn, _] = fees(&mut lost);
    assert!(sent > Some(0) && withdrawn > Some(0));
    for mut copy in [User::noticed_copy(&mut bank, disk), User::restore(&mut bank, 1, Origin::Current, 300)] {
        copy.order(&mut bank, withdraw).unwrap();
        assert_eq!(fees(&mut copy), [sent, withdrawn, None]);
    }
}

/// What a snapshot's `balance` shows, and what the words find. Tokens that are out count in neither.
fn balances_of_snapshot_and_words(bank: &mut Bank, mut snapshot: User) -> (u128, u128) {
    snapshot.wallet.read(|shop| shop.probe());
    snapshot.work(bank).unwrap();
    (snapshot.available(), User::restore(bank, 2, Origin::Current, 300).available())
}

/// kc-12
#[test]
fn no_payment_escapes_a_snapshot_by_overtaking_one_that_never_reached_the_bank() {
    let (mut bank, _, mut lost) = world(0);
    lost.fund(&mut bank, 1000);
    let disk = lost.copy_of_disk();
    lost.wallet.send(1).unwrap();
    let never_sent = lost.next_swap(&mut bank);
    let second = lost.wallet.shop(|shop| shop.send(Some(&name("s")), 16)).unwrap();
    lost.work_but_for(&mut bank, &never_sent);
    let snapshot = User::open(&mut bank, disk);
    let (shown, found) = balances_of_snapshot_and_words(&mut bank, snapshot);
    assert_eq!(shown, found, "a snapshot counts a spent coin");
    assert!(matches!(lost.finish(&mut bank, second), Ok(Standing::Handed(_))));
}

/// kc-12. The only coin that the freeze has left of the unanswered swap is worth less than a fee.
#[test]
fn a_payment_gets_past_a_frozen_swap_and_a_snapshot_notices() {
    let (mut bank, _, mut lost) = world(100);
    lost.fund(&mut bank, 9);
    bank.now += 1;
    bank.rotate();
    lost.restart(&mut bank);
    lost.fund(&mut bank, 66);
    let disk = lost.copy_of_disk();
    lost.wallet.send(3).unwrap();
    let never_sent = lost.next_swap(&mut bank);
    let Call::Swap(swap) = &never_sent.call else { panic!("no swap") };
    assert_eq!(Vec::from_iter(swap.inputs.iter().map(|coin| coin.amount)), [1, 8]);
    bank.frozen = Some(0);
    lost.wallet.look_for_new_keysets();
    lost.work_but_for(&mut bank, &never_sent);
    lost.wallet.handle(never_sent.ticket, Outcome::Unknown("frozen or lost".into())).unwrap();
    lost.restart(&mut bank);
    assert!(matches!(lost.order(&mut bank, |shop| shop.send(Some(&name("s")), 16)), Ok(Standing::Handed(_))));
    bank.frozen = None;
    let snapshot = User::open(&mut bank, disk);
    let (shown, found) = balances_of_snapshot_and_words(&mut bank, snapshot);
    assert_eq!(shown, found, "a snapshot counts a spent coin");
}

/// kc-12. The snapshot learns of that change only when it has sent its saved swap again.
#[test]
fn a_snapshot_from_during_a_swap_notices_an_exact_payment_of_its_change() {
    let (mut bank, _, mut lost) = world(0);
    lost.fund(&mut bank, 1000);
    let first = lost.wallet.shop(|shop| shop.send(Some(&name("first")), 7)).unwrap();
    lost.next_swap(&mut bank);
    let disk = lost.copy_of_disk();
    assert!(matches!(lost.finish(&mut bank, first), Ok(Standing::Handed(_))));
    assert!(matches!(lost.order(&mut bank, |shop| shop.send(Some(&name("second")), 1)), Ok(Standing::Handed(_))));
    let mut snapshot = User { wallet: Driver::open(&disk), disk };
    snapshot.wallet.read(|shop| shop.probe());
    snapshot.work(&mut bank).unwrap();
    assert_eq!(snapshot.available(), 992, "a snapshot counts a spent coin");
}

/// Has a sale overtake a payment whose swap got no answer. Returns the wallet, and its disk from before both.
fn overtaken(reaches_bank: bool) -> (Bank, User, User, Key) {
    let (mut bank, mut lost, _) = world(0);
    let (disk, token) = (lost.copy_of_disk(), bank.issue(21));
    let payment = lost.wallet.send(1).unwrap();
    let first_try = lost.next_swap(&mut bank);
    let sale = lost.wallet.shop(|shop| shop.receive(&token, For::Anything)).unwrap();
    lost.work_but_for(&mut bank, &first_try);
    if reaches_bank {
        bank.answer(&first_try.call).into_result().unwrap();
    }
    lost.wallet.handle(first_try.ticket, Outcome::Unknown("no answer".into())).unwrap();
    let is_payments = |it: &Request| it.ticket.subject == first_try.ticket.subject;
    while let Some(request) = lost.wallet.requests().unwrap().into_iter().find(|it| !is_payments(it)) {
        assert_eq!(lost.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap(), None);
    }
    let standing = lost.wallet.shop(|shop| shop.standing(sale)).unwrap();
    assert!(matches!(standing, Some(Standing::Ended(Ending::Cleared { .. }))), "the sale waits: {standing:?}");
    let snapshot = User { wallet: Driver::open(&disk), disk };
    (bank, lost, snapshot, payment)
}

/// kc-12
#[test]
fn a_snapshot_notices_a_sale_that_overtook_a_swap_which_never_reached_the_bank() {
    let (mut bank, _, snapshot, _) = overtaken(false);
    let mut snapshot = snapshot.copy(&mut bank);
    snapshot.wallet.read(|shop| shop.probe());
    snapshot.work(&mut bank).unwrap();
    assert_eq!(snapshot.available(), 1021, "a snapshot lacks a sale's coins");
}

/// The two swaps share a counter, so one of them has to be made again (kc-12).
#[test]
fn a_payment_that_a_sale_overtook_is_made_once_and_is_not_taken_for_a_copys() {
    for reaches_bank in [false, true] {
        let (mut bank, mut user, _, payment) = overtaken(reaches_bank);
        assert!(matches!(user.finish(&mut bank, payment), Ok(Standing::Handed(_))));
        assert_eq!((user.available(), user.wallet.read(|shop| shop.was_surprised())), (1020, false));
        // The words also find the token, which nobody has collected.
        assert_eq!(User::restore(&mut bank, 1, Origin::Current, 300).available(), 1021);
    }
}

/// pouch-4
#[test]
fn a_probe_that_the_wallets_own_unanswered_swap_has_overtaken_finds_no_copy() {
    let (mut bank, mut user, _) = world(0);
    user.wallet.read(|shop| shop.probe());
    let probe = user.answer_until(&mut bank, |call| matches!(call, Call::Restore(_)));
    user.wallet.receive(&bank.issue(5)).unwrap();
    let swap = user.answer_until(&mut bank, |call| matches!(call, Call::Swap(_)));
    let _lost = bank.answer(&swap.call);
    user.wallet.handle(probe.ticket, bank.answer(&probe.call)).unwrap();
    user.work(&mut bank).unwrap();
    assert!(user.wallet.is_up_to_date() && !user.wallet.was_surprised());
    assert_eq!(user.available(), 1005);
}

/// patron-2
#[test]
fn a_counter_that_a_frozen_swap_holds_shows_a_copy_only_if_that_swap_has_not_cleared() {
    for has_copy in [false, true] {
        let (mut bank, mut user, _) = world(0);
        let disk = user.copy_of_disk();
        user.wallet.send(30).unwrap();
        let swap = user.next_swap(&mut bank);
        match has_copy {
            true => User::open(&mut bank, disk).fund(&mut bank, 5),
            false => _ = bank.answer(&swap.call),
        }
        bank.frozen = Some(0);
        user.wallet.look_for_new_keysets();
        user.wallet.read(|shop| shop.probe());
        user.work_but_for(&mut bank, &swap);
        assert_eq!(user.wallet.was_surprised(), has_copy);
    }
}
