//! A wallet as a server drives it: many shops, batches, and no upkeep but what the bank's time calls for.

use super::*;
use std::collections::VecDeque;
use tallow_wallet::{Batch, Call, Request, Terms, Turn, Wallet};

const SHOPS: u8 = 30;

/// Returns how many calls it took.
fn work(wallet: &mut Wallet, bank: &mut Bank, first: impl FnOnce(&mut Turn) -> Result<(), Error>) -> usize {
    wallet.turn(first).unwrap();
    let mut calls = 0;
    while let batches @ [_, ..] = &Batch::of(wallet.requests())[..] {
        calls += batches.len();
        let outcomes = batches.iter().flat_map(|batch| batch.split(bank.answer(&batch.call())));
        let doubts: Vec<_> =
            wallet.turn(|turn| outcomes.map(|(ticket, it)| turn.answer(ticket, it)).collect()).unwrap();
        assert_eq!(doubts.into_iter().flatten().next(), None);
    }
    calls
}

fn tick(wallet: &mut Wallet, bank: &mut Bank) -> usize {
    work(wallet, bank, |turn| {
        turn.ask_bank_again();
        Ok(())
    })
}

fn server() -> (Bank, Wallet) {
    let mut bank = Bank::new(0);
    let add = |turn: &mut Turn, seed: u8| {
        turn.add_shop(&seed.to_string(), user::settings(&bank, seed)).map(|mut shop| shop.widen_reach())
    };
    let mut wallet =
        Wallet::create(&*SimDisk::new(0).mount(), random(), |turn| (0..SHOPS).try_for_each(|it| add(turn, it)))
            .unwrap();
    assert_eq!(tick(&mut wallet, &mut bank), 3);
    (bank, wallet)
}

fn sell(turn: &mut Turn, shop: u8, order: usize, token: &Token) -> Result<(), Error> {
    let (mut shop, order) = (turn.shop(&shop.to_string())?, name(&order.to_string()));
    shop.sell(&order, Terms { amount: 31, expires_at: Some(bank::START + 20), ..Terms::default() })?;
    shop.receive(token, For::Order(&order)).map(drop)
}

fn kinds(wallet: &mut Wallet, shop: u8) -> Vec<EventKind> {
    wallet.peek(&shop.to_string(), |shop| shop.events(None, 999)).unwrap().iter().map(|event| event.kind).collect()
}

#[test]
fn shops_share_calls_and_each_gets_its_own_answer_and_its_upkeep() {
    let (mut bank, mut wallet) = server();
    let tokens: Vec<_> = (0..SHOPS).map(|_| bank.issue(31)).collect();
    let mut thief = User::create(&mut bank, 99);
    tokens.iter().step_by(3).for_each(|token| _ = thief.receive(&mut bank, token).unwrap());
    let calls = work(&mut wallet, &mut bank, |turn| {
        (0..).zip(&tokens).try_for_each(|(shop, token)| sell(turn, shop, 0, token))
    });
    // One of the calls asks for the receipts of all the stolen tokens.
    assert_eq!(calls, 4);
    assert_eq!(tick(&mut wallet, &mut bank), 2);
    bank.now += 21;
    assert_eq!(tick(&mut wallet, &mut bank), 3);
    bank.now += LIFE * 2 / 3;
    bank.rotate();
    tick(&mut wallet, &mut bank);
    for shop in 0..SHOPS {
        let expected = if shop % 3 == 0 { &[EventKind::Expired][..] } else { &[EventKind::Paid, EventKind::Refreshed] };
        assert_eq!(kinds(&mut wallet, shop), expected);
    }
}

#[test]
fn a_crowded_purse_is_merged_unbidden_and_a_snapshot_sees_no_later_turn() {
    let (mut bank, mut wallet) = server();
    let tokens: Vec<_> = (0..120).map(|_| bank.issue(31)).collect();
    work(&mut wallet, &mut bank, |turn| sell(turn, 7, 0, &tokens[0]));
    let (snapshot, disk) = (wallet.snapshot().unwrap(), SimDisk::new(0));
    work(&mut wallet, &mut bank, |turn| (1..120).try_for_each(|order| sell(turn, 7, order, &tokens[order])));
    let look = |wallet: &mut Wallet| {
        wallet.peek("7", |shop| Ok((shop.balance().available, shop.coins().len() <= 256))).unwrap()
    };
    assert_eq!(look(&mut wallet), (31 * 120, true));
    snapshot.write_to(&*disk.mount()).unwrap();
    assert_eq!(look(&mut Wallet::open(&*disk.mount(), random()).unwrap()), (31, true));
}

/// scan-2
#[test]
fn a_restored_shop_sells_while_payers_keep_showing_it_the_sales_that_it_lost() {
    let (mut bank, mut lost) = server();
    let (disk, tokens): (_, Vec<_>) = (SimDisk::new(0), (0..60).map(|_| bank.issue(31)).collect());
    lost.backup(&*disk.mount()).unwrap();
    work(&mut lost, &mut bank, |turn| (1..60).try_for_each(|order| sell(turn, 7, order, &tokens[order])));
    let mut wallet = Wallet::open(&*disk.mount(), random()).unwrap();
    work(&mut wallet, &mut bank, |turn| turn.shop("7").map(drop));
    for (order, token) in tokens.iter().enumerate() {
        let batches = Batch::of(wallet.requests());
        let mut outcomes = batches.iter().flat_map(|batch| batch.split(bank.answer(&batch.call())));
        let round = |turn: &mut Turn| {
            outcomes.try_for_each(|(ticket, it)| turn.answer(ticket, it).map(drop))?;
            sell(turn, 7, order, token)
        };
        wallet.turn(round).unwrap();
    }
    let standing = wallet.peek("7", |shop| shop.standing(Key::In(shop.id_of(&name("0"))))).unwrap();
    assert_eq!(standing, Some(Standing::Ended(cleared(31))));
}

/// Answers one request at a time, oldest first, as a server's slow line would. Returns the most that ever waited of those
/// that go alone, and how many of those there were.
fn drain(wallet: &mut Wallet, bank: &mut Bank, first: impl FnOnce(&mut Turn) -> Result<(), Error>) -> (usize, usize) {
    let goes_alone = |it: &Request| matches!(it.call, Call::Restore(_) | Call::MeltQuote(_));
    wallet.turn(first).unwrap();
    let (mut line, mut most, mut total) = (VecDeque::from(wallet.requests()), 0, 0);
    while let Some(request) = line.pop_front() {
        total += usize::from(goes_alone(&request));
        assert_eq!(wallet.turn(|turn| turn.answer(request.ticket, bank.answer(&request.call))).unwrap(), None);
        line.extend(wallet.requests());
        most = most.max(line.iter().filter(|it| goes_alone(it)).count());
    }
    (most, total)
}

/// A sale's requests would wait behind those of every shop (bursar-12).
#[test]
fn shops_search_a_retired_keyset_a_few_at_a_time() {
    let (mut bank, mut wallet) = server();
    bank.now += 1;
    bank.rotate();
    let ask = |turn: &mut Turn| {
        turn.ask_bank_again();
        Ok(())
    };
    assert_eq!(drain(&mut wallet, &mut bank, ask), (4, 3 * usize::from(SHOPS)));
}

/// A sale's requests would wait behind one for each withdrawal (bursar-4).
#[test]
fn a_shop_asks_about_its_withdrawals_a_few_at_a_time() {
    const WITHDRAWALS: usize = 250;
    let (mut bank, mut wallet) = server();
    let token = bank.issue(1000);
    work(&mut wallet, &mut bank, |turn| turn.shop("7")?.receive(&token, For::Anything).map(drop));
    for number in 0..WITHDRAWALS {
        work(&mut wallet, &mut bank, |turn| {
            turn.shop("7")?.withdraw(Some(&name(&number.to_string())), 1, "7").map(drop)
        });
    }
    let sweep = |turn: &mut Turn| turn.shop("7").map(|mut shop| shop.check_all());
    assert_eq!(drain(&mut wallet, &mut bank, sweep), (4, WITHDRAWALS));
}

#[test]
fn a_restored_shop_that_has_a_sale_to_make_scans_ahead_of_the_others() {
    let (mut bank, mut wallet) = server();
    let token = bank.issue(31);
    wallet.turn(|turn| (0..SHOPS).try_for_each(|it| turn.shop(&it.to_string())?.suspect_copy())).unwrap();
    let (last, mut line) = (SHOPS - 1, VecDeque::new());
    wallet.turn(|turn| sell(turn, last, 0, &token)).unwrap();
    while kinds(&mut wallet, last).is_empty() {
        line.extend(wallet.requests());
        let request = line.pop_front().unwrap();
        wallet.turn(|turn| turn.answer(request.ticket, bank.answer(&request.call))).unwrap();
    }
    let mut is_scanning = |shop: &u8| wallet.peek(&shop.to_string(), |shop| Ok(shop.is_scanning())).unwrap();
    assert_eq!((0..last).filter(&mut is_scanning).count(), usize::from(last));
}
