//! Orders under their callers' ids, the history, and wallets of many shops and many orders.

use super::copies::successors;
use super::*;
use tallow_wallet::orders::{Cursor, MAIN, REACH, Wallet};

fn receive(bank: &mut Bank, shop: &mut User, token: &Token, order: &str) -> Result<Ending, Error> {
    shop.order(bank, |shop| shop.receive(token, For::Order(&name(order)))).map(closed)
}

/// snapshot-1, wallet-known-7
#[test]
fn an_order_is_paid_by_one_token_and_a_token_pays_one_order_in_every_copy() {
    for has_invoice in [false, true] {
        let (mut bank, _, mut lost) = world(0);
        let early = lost.copy_of_disk();
        if has_invoice {
            lost.wallet.shop(|shop| shop.invoice(Some(&name("a")), 21, None, None)).unwrap();
        }
        let token = bank.issue(21);
        lost.wallet.shop(|shop| shop.receive(&token, For::Order(&name("a")))).unwrap();
        lost.next_swap(&mut bank);
        let late = lost.copy_of_disk();
        assert_eq!(receive(&mut bank, &mut lost, &token, "a").unwrap(), cleared(21));
        let copies = [early, late].map(|disk| successors(&mut bank, &disk, 2));
        for mut shop in copies.into_iter().flatten().chain([lost]) {
            for other in [bank.issue(22), bank.issue(21)] {
                let ending = receive(&mut bank, &mut shop, &other, "a");
                assert!(
                    matches!(ending, Ok(Ending::Refused(Reason::SalePaid)) | Err(Error::WrongAmount { .. })),
                    "{ending:?}"
                );
            }
            assert!(is_refused(&receive(&mut bank, &mut shop, &token, "b").unwrap(), Code::AlreadySpent));
            assert!(matches!(receive(&mut bank, &mut shop, &token, "a").unwrap(), Ending::Cleared { amount: 21, .. }));
            let paid = shop.wallet.history().into_iter().filter(|event| event.0 == EventKind::Paid).count();
            assert_eq!((paid, shop.available()), (1, 21));
        }
    }
}

/// sale-7
#[test]
fn a_token_that_pays_an_order_and_another_invoice_leaves_neither_open_in_any_copy() {
    for fee in [0, 1] {
        let (mut bank, _, mut lost) = world(fee);
        let invoice = lost.wallet.invoice(12, None, None).unwrap();
        let (disk, [first, second]) = (lost.copy_of_disk(), [(); 2].map(|()| bank.issue(12 + fee)));
        let ending = lost.order(&mut bank, |shop| shop.receive(&first, For::Both(&name("d"), invoice.id())));
        assert_eq!((closed(ending.unwrap()), lost.available()), (cleared(12), 12));
        for mut copy in successors(&mut bank, &disk, 2) {
            copy.wallet.shop(|shop| shop.recall(&invoice)).unwrap();
            for purpose in [For::Invoice(invoice.id()), For::Order(&name("d"))] {
                let ending = closed(copy.order(&mut bank, |shop| shop.receive(&second, purpose)).unwrap());
                assert_eq!(ending, Ending::Refused(Reason::SalePaid), "a copy took a second payment");
            }
        }
    }
}

/// sale-8
#[test]
fn copies_that_know_a_sale_by_different_names_do_not_both_take_a_token_at_once() {
    let (mut bank, _, mut shop) = world(0);
    let mut snapshot = shop.copy(&mut bank);
    let invoice = shop.wallet.shop(|shop| shop.invoice(Some(&name("a")), 21, None, None)).unwrap();
    let [first, second] = [(); 2].map(|()| Token { memo: Some(format!("invoice {}", invoice.id())), ..bank.issue(21) });
    // A server's swaps share no counter, so the two copies then use different ones, and do not collide.
    shop.wallet.read(|shop| shop.widen_reach());
    shop.wallet.receive(&hostile::forgery(bank.issue(1023), 0)).unwrap();
    let held_up = shop.next_swap(&mut bank);
    let key = snapshot.wallet.receive(&second).unwrap();
    snapshot.next_swap(&mut bank);
    let sale = shop.wallet.receive(&first).unwrap();
    shop.work_but_for(&mut bank, &held_up);
    assert_eq!(shop.wallet.standing(sale).unwrap(), Some(Standing::Ended(cleared(21))));
    assert!(
        closed(snapshot.finish(&mut bank, key).unwrap()) != cleared(21),
        "two copies each took a token for one order"
    );
}

/// sale-8
#[test]
fn an_order_that_a_copy_knew_only_by_a_memo_is_not_paid_again_with_another_amount() {
    let (mut bank, _, mut lost) = world(0);
    let invoice = lost.wallet.shop(|shop| shop.invoice(Some(&name("a")), 21, None, None)).unwrap();
    let [first, second] = [Token { memo: Some(format!("invoice {}", invoice.id())), ..bank.issue(21) }, bank.issue(22)];
    assert_eq!(User::restore(&mut bank, 2, Origin::Current, 300).receive(&mut bank, &first).unwrap(), cleared(21));
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    assert!(
        receive(&mut bank, &mut shop, &second, "a").unwrap() != cleared(22),
        "an order was paid again with another amount"
    );
}

#[test]
fn a_cheap_token_with_an_orders_memo_neither_pays_it_nor_keeps_it_from_being_paid() {
    let (mut bank, _, mut lost) = world(0);
    let write = |shop: &mut User| shop.wallet.shop(|shop| shop.invoice(Some(&name("a")), 21, None, None)).unwrap();
    let (id, token) = (write(&mut lost).id(), bank.issue(21));
    let (cheap, mut shop) = (bank.issue(1), User::restore(&mut bank, 2, Origin::Current, 300));
    shop.receive(&mut bank, &Token { memo: Some(format!("invoice {id}")), ..cheap }).unwrap();
    assert_eq!(receive(&mut bank, &mut shop, &token, "a").unwrap(), Ending::NotStarted(Obstacle::Unpriced));
    assert_eq!(shop.wallet.standing(Key::In(id)).unwrap(), Some(Standing::Unpaid));
    write(&mut shop);
    assert_eq!(receive(&mut bank, &mut shop, &token, "a").unwrap(), cleared(21));
}

/// sale-8
#[test]
fn of_two_copies_that_take_a_token_at_once_one_is_paid_whatever_each_knows() {
    for ways in (0..9).map(|ways| [ways / 3, ways % 3]) {
        let (mut bank, _, first) = world(0);
        let mut shops = [first.copy(&mut bank), first];
        // A server's swaps share no counter, so the two copies then use different ones, and do not collide.
        shops[0].wallet.read(|shop| shop.widen_reach());
        shops[0].wallet.receive(&hostile::forgery(bank.issue(1023), 0)).unwrap();
        let held_up = shops[0].next_swap(&mut bank);
        let keys = [0, 1].map(|index| {
            let give = |shop: &mut tallow_wallet::Shop| {
                let token = Token { memo: Some(format!("invoice {}", shop.id_of(&name("a")))), ..bank.issue(21) };
                if ways[index] == 0 {
                    shop.invoice(Some(&name("a")), 21, None, None)?;
                }
                shop.receive(&token, [For::Order(&name("a")), For::Anything][ways[index] / 2])
            };
            shops[index].wallet.shop(give).unwrap()
        });
        shops[1].next_swap(&mut bank);
        shops[0].work_but_for(&mut bank, &held_up);
        assert_eq!(shops[0].wallet.standing(keys[0]).unwrap(), Some(Standing::Ended(cleared(21))));
        assert_eq!(closed(shops[1].finish(&mut bank, keys[1]).unwrap()), Ending::Refused(Reason::SalePaid), "{ways:?}");
    }
}

/// sale-9
#[test]
fn an_invoice_is_guarded_though_the_folder_is_lost_before_the_swap_that_names_it() {
    let (mut bank, _, mut lost) = world(0);
    let invoice = lost.wallet.invoice(12, None, None).unwrap();
    let (disk, [first, second]) = (lost.copy_of_disk(), [(); 2].map(|()| bank.issue(12)));
    lost.wallet.shop(|shop| shop.receive(&first, For::Both(&name("d"), invoice.id()))).unwrap();
    let swap = lost.next_swap(&mut bank);
    assert!(matches!(bank.answer(&swap.call), Outcome::Cleared(_)));
    let standing =
        User::open(&mut bank, disk).order(&mut bank, |shop| shop.receive(&second, For::Invoice(invoice.id())));
    assert!(closed(standing.unwrap()) != cleared(12), "the invoice was paid again");
}

#[test]
fn every_copy_writes_the_same_invoice_for_an_order_and_learns_that_it_is_paid() {
    let (mut bank, mut payer, mut lost) = world(0);
    let disk = lost.copy_of_disk();
    let write =
        |shop: &mut User, amount| shop.wallet.shop(|shop| shop.invoice(Some(&name("a")), amount, None, Some(60)));
    let invoice = write(&mut lost, 21).unwrap();
    assert!(matches!(write(&mut lost, 22), Err(Error::Conflict)));
    assert!(matches!(lost.wallet.shop(|shop| shop.send(Some(&name("a")), 21)), Err(Error::Conflict)));
    let token = payer.pay(&mut bank, &invoice).unwrap();
    assert!(matches!(receive(&mut bank, &mut lost, &token, "b"), Err(Error::OtherInvoice { .. })));
    lost.receive(&mut bank, &token).unwrap();
    for mut copy in successors(&mut bank, &disk, 2) {
        assert_eq!(write(&mut copy, 21).unwrap(), invoice);
        let key = Key::In(invoice.id());
        let ending = closed(copy.order(&mut bank, |shop| shop.check(key).map(|()| key)).unwrap());
        assert_eq!((ending, copy.available()), (Ending::Cleared { amount: 21, by_copy: true }, 21));
    }
}

#[test]
fn every_copy_gives_the_same_token_for_an_order_and_refuses_other_terms() {
    let (mut bank, mut lost, _) = world(700);
    let disk = lost.copy_of_disk();
    let send =
        |bank: &mut Bank, payer: &mut User, amount| payer.order(bank, |shop| shop.send(Some(&name("a")), amount));
    let token = send(&mut bank, &mut lost, 900).unwrap();
    assert!(matches!(token, Standing::Handed(_)));
    let left = lost.available();
    for amount in [900, 5] {
        for mut copy in successors(&mut bank, &disk, 1) {
            match send(&mut bank, &mut copy, amount) {
                Ok(Standing::Ended(Ending::Refused(Reason::OtherTerms))) | Err(Error::Conflict) => {
                    assert_eq!(amount, 5)
                }
                standing => assert_eq!((standing.unwrap(), amount), (token.clone(), 900)),
            }
            assert_eq!((send(&mut bank, &mut copy, 900).unwrap(), copy.available()), (token.clone(), left));
        }
    }
}

#[test]
fn a_payment_beyond_the_balance_changes_nothing_and_can_be_made_later() {
    let (mut bank, mut payer, _) = world(0);
    let send = |bank: &mut Bank, payer: &mut User| payer.order(bank, |shop| shop.send(Some(&name("a")), 1001)).unwrap();
    let funds = Obstacle::Funds { needed: 1001, available: 1000, frozen: 0 };
    assert_eq!(closed(send(&mut bank, &mut payer)), Ending::NotStarted(funds));
    assert!(matches!(payer.wallet.send(0), Err(Error::Amount)));
    assert_eq!((payer.available(), payer.wallet.requests().unwrap()), (1000, Vec::new()));
    payer.fund(&mut bank, 1);
    assert!(matches!(send(&mut bank, &mut payer), Standing::Handed(_)));
}

/// unsettled-1
#[test]
fn collected_payments_leave_the_list_after_one_query_for_many() {
    let (mut bank, mut payer, mut payee) = world(0);
    let payments: Vec<_> = (0..250).map(|_| payer.send(&mut bank, 1)).collect();
    payments[1..].iter().for_each(|(_, token)| _ = payee.receive(&mut bank, token).unwrap());
    payer.wallet.read(|shop| shop.check_all());
    for _ in 0..2 {
        let [request] = &payer.wallet.requests().unwrap()[..] else { panic!("it does not ask about many at once") };
        payer.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
    }
    assert_eq!((payer.wallet.unsettled(), payer.wallet.requests().unwrap()), (vec![payments[0].0], Vec::new()));
    assert_eq!(payee.receive(&mut bank, &payments[0].1).unwrap(), cleared(1));
}

/// wallet-21
#[test]
fn unpaid_invoices_and_refused_tokens_leave_no_counter_unsigned() {
    let (mut bank, _, mut shop) = world(0);
    for label in 0..5 {
        (0..20).for_each(|_| _ = shop.wallet.invoice(100, None, None).unwrap());
        let forged = hostile::forgery(bank.issue(1023), label);
        shop.receive(&mut bank, &forged).unwrap();
        shop.fund(&mut bank, 100);
    }
    assert_eq!(User::restore(&mut bank, 2, Origin::Current, 1).available(), 500);
}

#[test]
fn a_cursor_is_refused_after_a_rollback() {
    let (mut bank, mut lost, _) = world(0);
    let disk = lost.copy_of_disk();
    let last = |user: &mut User| user.wallet.shop(|shop| shop.last_cursor()).unwrap();
    let read =
        |user: &mut User, after: Option<Cursor>| user.wallet.shop(|shop| shop.events(after, 9)).map(|it| it.len());
    let common = last(&mut lost);
    lost.fund(&mut bank, 1);
    let mut copy = User::open(&mut bank, disk);
    copy.fund(&mut bank, 2);
    assert_eq!(last(&mut copy).unwrap().number, last(&mut lost).unwrap().number);
    assert!(matches!(read(&mut copy, last(&mut lost)), Err(Error::Cursor)));
    assert_eq!([read(&mut copy, common).unwrap(), read(&mut copy, None).unwrap()], [1, 2]);
}

/// A wallet sends one swap at a time, and holds up no server beside it.
#[test]
fn many_shops_have_many_swaps_in_flight_for_one_commit_a_turn() {
    let (most, turns) = sell_at_once(8, 400);
    assert!(most >= 800 && turns < 20, "{most} in flight, {turns} turns");
}

/// The sales have far more outputs than a stock wallet's restore looks ahead. Each takes two turns.
#[test]
fn a_wallet_with_many_sales_at_once_stays_within_reach_of_a_restore() {
    let (_, turns) = sell_at_once(400, 0);
    assert!(turns < 2 * 400 + 20, "{turns} turns");
}

/// Gives a wallet and two servers so many sales each, and checks that each holds them all and can be restored.
/// Returns the most swaps that were in flight, and how many turns it took.
fn sell_at_once(narrow: usize, wide: usize) -> (usize, usize) {
    let shops = [("narrow", 1, narrow, REACH + 1), ("wide", 2, wide, GAP), ("also wide", 3, wide, GAP)];
    let (mut bank, disk) = (Bank::new(0), SimDisk::new(0));
    let mut wallet = Wallet::create(&*disk.mount(), random(), |turn| {
        turn.add_shop("narrow", user::settings(&bank, 1))?;
        turn.add_shop("wide", user::settings(&bank, 2))?.widen_reach();
        turn.add_shop("also wide", user::settings(&bank, 3)).map(|mut shop| shop.widen_reach())
    })
    .unwrap();
    let work = |wallet: &mut Wallet, bank: &mut Bank| {
        let (mut most, mut turns) = (0, 0);
        while let requests @ [_, ..] = &wallet.requests()[..] {
            most = most.max(requests.iter().filter(|request| matches!(request.call, Call::Swap(_))).count());
            let syncs = disk.syncs();
            let answer = |turn: &mut tallow_wallet::orders::Turn| {
                requests.iter().try_for_each(|it| turn.answer(it.ticket, bank.answer(&it.call)).map(drop))
            };
            wallet.turn(answer).unwrap();
            assert!(disk.syncs() - syncs <= 4, "a turn committed more than once");
            turns += 1;
        }
        (most, turns)
    };
    work(&mut wallet, &mut bank);
    for (shop, number) in shops.into_iter().flat_map(|(shop, _, sales, _)| (0..sales).map(move |number| (shop, number)))
    {
        let token = bank.issue(31);
        wallet.with_shop(shop, |shop| shop.receive(&token, For::Order(&name(&number.to_string())))).unwrap();
    }
    let effort = work(&mut wallet, &mut bank);
    for (shop, seed, sales, gap) in shops {
        let held = wallet.with_shop(shop, |shop| Ok(shop.balance().available)).unwrap();
        assert_eq!([held, User::restore(&mut bank, seed, Origin::Current, gap).available()], [31 * sales as u128; 2]);
    }
    effort
}

#[test]
fn a_backup_opens_whole() {
    let (mut bank, mut user, _) = world(0);
    let disk = SimDisk::new(0);
    user.wallet.wallet.backup(&*disk.mount()).unwrap();
    disk.crash();
    assert_eq!(User::open(&mut bank, disk).available(), 1000);
}

/// Writes that many invoices, and returns what a sale and a payment then write.
fn cost_with_orders(count: usize) -> u64 {
    let (mut bank, mut payer, mut shop) = world(0);
    for _ in 0..count / 1000 {
        shop.wallet.shop(|shop| (0..1000).try_for_each(|_| shop.invoice(None, 1, None, None).map(drop))).unwrap();
    }
    let before = shop.disk.bytes_written();
    shop.catch_up(&mut bank);
    let token = payer.pay(&mut bank, &shop.wallet.invoice(21, None, None).unwrap()).unwrap();
    shop.receive(&mut bank, &token).unwrap();
    shop.send(&mut bank, 5);
    assert_eq!(shop.wallet.wallet.with_shop(MAIN, |shop| Ok(shop.working().count())).unwrap(), 0);
    shop.disk.bytes_written() - before
}

#[test]
fn a_sale_writes_about_as_much_in_a_wallet_of_many_orders_as_in_a_new_one() {
    let [few, many] = [1000, 20_000].map(cost_with_orders);
    assert!(many < 2 * few, "{few} bytes, and then {many}");
}
