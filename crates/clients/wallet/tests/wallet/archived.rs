//! holdall-7: an open wallet's calls that are repeated once their keyset is archived end, however little patience they have.

use super::*;
use std::cell::{Cell, RefCell};
use std::time::Duration;
use tallow_cashu::Point;
use tallow_wallet::{ClientError, Link, Save, Shop, Wallet};

const MELT: &str = "/v1/melt/treasury";

/// Carries the HTTP requests of the library's own driver to the bank.
struct Wire {
    bank: RefCell<Bank>,
    /// The path whose replies are lost.
    lost: Cell<&'static str>,
}

type App = tallow_wallet::Driver<Wire>;

impl Link for Wire {
    type Payee = ();

    async fn ask_bank<T>(
        &self,
        path: &str,
        body: Option<&[u8]>,
        _: Duration,
        read: impl Fn(u16, &[u8]) -> Outcome<T>,
    ) -> Outcome<T> {
        let (status, body) = http::serve(&mut self.bank.borrow_mut(), path, body);
        if path == self.lost.get() {
            return Outcome::Unknown("the reply was lost".into());
        }
        read(status, &body)
    }

    fn gateways(&self) -> &[String] {
        &[]
    }

    fn pin(&self, _: Point) {}

    fn try_next_gateway(&self) {}

    fn pause(&self, _: u32) -> Duration {
        Duration::ZERO
    }

    fn payee(&self, _: &str) -> Result<(), ClientError> {
        Ok(())
    }

    async fn post_to(&self, (): &(), _: &[u8], _: Duration) -> Result<(u16, Vec<u8>), String> {
        Err("there is no payee".into())
    }

    async fn sleep(&self, _: Duration) {}
}

impl Save for Wire {
    async fn save(&self, _: &mut Wallet) -> Result<(), Error> {
        Ok(())
    }
}

/// It tries each request once.
fn app(bank: Bank, user: User) -> App {
    App::new(user.wallet.wallet, Wire { bank: bank.into(), lost: "".into() }, Duration::ZERO).for_one_command()
}

fn make_call(app: &mut App, order: impl Fn(&mut Shop) -> Result<Key, Error>) -> Standing {
    app.begin_call();
    let key = pollster::block_on(app.order(order)).unwrap();
    pollster::block_on(app.finish(key)).unwrap()
}

fn archive(app: &App) {
    let bank = &mut app.link().bank.borrow_mut();
    (bank.now, bank.archived) = (LIFE + 2, 1);
    bank.rotate();
    app.link().lost.set("");
}

#[test]
fn a_withdrawal_whose_reply_was_lost_ends_at_its_first_repeat_after_its_keyset_is_archived() {
    for (lost, keeps_spends, standing, payouts, expired) in [
        ("/v1/swap", true, Standing::Ended(Ending::CalledOff), 0, 1000),
        ("/v1/swap", false, Standing::Ended(Ending::MadeByCopy), 0, 960),
        (MELT, true, Standing::Melted, 1, 970),
    ] {
        let (mut bank, payer, _) = world(0);
        bank.keeps_spends = keeps_spends;
        let (mut app, withdraw) =
            (app(bank, payer), |shop: &mut Shop| shop.withdraw(Some(&name("rent")), 30, "account"));
        app.link().lost.set(lost);
        assert_eq!(make_call(&mut app, withdraw), Standing::Working);
        archive(&app);
        assert_eq!(make_call(&mut app, withdraw), standing, "{lost}: {}", app.doubt());
        assert_eq!(app.link().bank.borrow().payouts.len(), payouts);
        assert_eq!(app.shop(|shop| Ok(shop.balance().expired)).unwrap(), expired, "{lost}, {keeps_spends}");
    }
}

#[test]
fn a_restored_wallets_payment_is_untraced_at_its_first_repeat_after_its_keyset_is_archived() {
    let ((mut bank, mut payer, mut payee), send) = (world(0), |shop: &mut Shop| shop.send(Some(&name("tip")), 21));
    let key = payer.wallet.shop(send).unwrap();
    let Standing::Handed(token) = payer.finish(&mut bank, key).unwrap() else { panic!("it has no token") };
    payee.receive(&mut bank, &token).unwrap();
    // It has heard of the keysets, and has yet to search them.
    let disk = SimDisk::new(0);
    let mut restored = User { wallet: Driver::restore(&disk, &bank, 1, Origin::Current, GAP), disk };
    let search = restored.answer_until(&mut bank, |call| matches!(call, Call::Restore(_)));
    restored.wallet.wallet.turn(|turn| turn.retry(search.ticket)).unwrap();
    let mut app = app(bank, restored);
    archive(&app);
    assert_eq!(make_call(&mut app, send), Standing::Ended(Ending::MadeByCopy), "{}", app.doubt());
}

#[test]
fn a_bank_that_calls_a_listed_keyset_archived_ends_no_order() {
    let (bank, payer, _) = world(0);
    let mut app = app(bank, payer);
    let key = pollster::block_on(app.order(|shop| shop.send(Some(&name("tip")), 21))).unwrap();
    // Its answer to a swap of frozen coins has that reason here.
    app.link().bank.borrow_mut().frozen = Some(0);
    assert_eq!(pollster::block_on(app.finish(key)).unwrap(), Standing::Working);
    assert!(app.doubt().starts_with("too old to tell"), "{}", app.doubt());
}

#[test]
fn a_failed_look_does_not_pass_a_collected_token_of_an_archived_keyset_for_an_expired_one() {
    let (mut bank, mut payer, mut payee, id, token) = paid(None);
    payee.receive(&mut bank, &token).unwrap();
    payer.wallet.settle(id).unwrap();
    let look = payer.answer_until(&mut bank, |call| matches!(call, Call::Status(_)));
    (bank.now, bank.archived) = (LIFE + 2, 1);
    bank.rotate();
    payer.wallet.look_for_new_keysets();
    payer.work_but_for(&mut bank, &look);
    payer.wallet.handle(look.ticket, Outcome::Unknown("the reply was lost".into())).unwrap();
    let ending = closed(payer.finish(&mut bank, id).unwrap());
    assert!(matches!(ending, Ending::Taken { back: 0, .. }), "{ending:?}");
    assert_eq!(payer.wallet.balance().expired, 979);
}

#[test]
fn redeemed_coins_leave_the_balance_once_they_have_been_handed_out() {
    let (bank, payer, _) = world(0);
    let mut app = app(bank, payer);
    archive(&app);
    assert!(pollster::block_on(app.catch_up()).unwrap());
    let mut token = app.shop(|shop| shop.hand_out_expired()).unwrap().unwrap();
    token.coins.retain(|coin| coin.amount == 512);
    app.link().bank.borrow_mut().redeem(&token);
    assert!(pollster::block_on(app.catch_up()).unwrap() && !app.began_scan());
    assert_eq!(app.shop(|shop| Ok(shop.balance().expired)).unwrap(), 488);
}

/// At a bank of release 0.7.0, nobody can tell whether such a swap is what spent the coins (pupil-2).
#[test]
fn a_swap_that_cleared_unheard_is_untraced_once_the_keyset_of_its_outputs_is_archived() {
    for is_payer in [true, false] {
        let (mut bank, payer, payee, id, token) = paid(None);
        bank.keeps_spends = false;
        let mut app = app(bank, if is_payer { payer } else { payee });
        let call = |shop: &mut Shop| {
            if is_payer {
                shop.settle(Key::Out(id)).map(|()| Key::Out(id))
            } else {
                shop.receive(&token, For::Anything)
            }
        };
        app.link().lost.set("/v1/swap");
        assert_eq!(make_call(&mut app, call), Standing::Working);
        archive(&app);
        assert_eq!(make_call(&mut app, call), Standing::Ended(Ending::Unproven), "{is_payer}: {}", app.doubt());
    }
}

/// ebb-12
#[test]
fn a_swap_that_cleared_unheard_keeps_its_money_once_the_keyset_of_its_outputs_is_archived() {
    let (bank, _, payee, _, token) = paid(None);
    let (mut app, receive) = (app(bank, payee), |shop: &mut Shop| shop.receive(&token, For::Anything));
    app.link().lost.set("/v1/swap");
    assert_eq!(make_call(&mut app, receive), Standing::Working);
    archive(&app);
    let standing = make_call(&mut app, receive);
    assert!(app.shop(|shop| Ok(shop.balance().expired)).unwrap() == 21, "the money of a swap that cleared is nowhere");
    assert_eq!(standing, Standing::Ended(cleared(21)));
}

/// A payer and its payee each save a swap of one token, and neither hears a reply (ebb-12).
#[test]
fn of_two_unheard_swaps_of_archived_coins_only_the_one_that_cleared_has_the_money() {
    for payee_wins in [true, false] {
        let (mut bank, mut payer, mut payee, id, token) = paid(None);
        payer.wallet.settle(id).unwrap();
        payee.wallet.receive(&token).unwrap();
        let swaps = [&mut payer, &mut payee].map(|user| user.next_swap(&mut bank));
        assert!(matches!(bank.answer(&swaps[usize::from(payee_wins)].call), Outcome::Cleared(_)));
        (bank.now, bank.archived) = (LIFE + 2, 1);
        bank.rotate();
        let expired = [payer, payee].map(|mut user| {
            user.restart(&mut bank);
            user.wallet.balance().expired
        });
        assert_eq!(expired, if payee_wins { [979, 21] } else { [1000, 0] });
    }
}

#[test]
#[ignore = "known bug: ebb-12"]
#[should_panic(expected = "the money of a swap that cleared is nowhere")]
fn an_unheard_swap_that_left_no_lasting_record_keeps_its_money_once_it_is_archived() {
    let (mut bank, _, mut payee, _, token) = paid(None);
    bank.keeps_spends = false;
    payee.wallet.receive(&token).unwrap();
    let swap = payee.next_swap(&mut bank);
    assert!(matches!(bank.answer(&swap.call), Outcome::Cleared(_)));
    (bank.now, bank.archived) = (LIFE + 2, 1);
    bank.rotate();
    payee.restart(&mut bank);
    assert!(payee.wallet.balance().expired == 21, "the money of a swap that cleared is nowhere");
}
