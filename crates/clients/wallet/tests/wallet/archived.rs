//! holdall-7: an open wallet's calls that are repeated once their keyset is archived end, however little patience they have.

use super::*;
use serde_json::{Value, from_slice, json};
use std::cell::{Cell, RefCell};
use std::time::Duration;
use tallow_cashu::treasury::MeltRequest;
use tallow_cashu::{Point, Spent, StatusRequest};
use tallow_wallet::{ClientError, Link, Save, Shop, Wallet};

const MELT: &str = "/v1/melt/treasury";

/// Carries the HTTP requests of the library's own driver to the bank.
struct Wire {
    bank: RefCell<Bank>,
    /// The path whose replies are lost.
    lost: Cell<&'static str>,
}

type App = tallow_wallet::Driver<Wire>;

fn call(bank: &mut Bank, path: &str, body: &[u8]) -> Call {
    let last = path.rsplit('/').next().unwrap();
    match path {
        "/v1/keysets" => Call::Keysets,
        "/v1/time" => Call::Time,
        "/v1/swap" => Call::Swap(from_slice(body).unwrap()),
        "/v1/checkstate" => Call::Status(from_slice(body).unwrap()),
        "/v1/restore" => Call::Restore(from_slice(body).unwrap()),
        "/v1/sales" => Call::Sales(from_slice(body).unwrap()),
        "/v1/melt/refund/treasury" => Call::Refund(from_slice(body).unwrap()),
        MELT => Call::Melt(from_slice::<MeltRequest>(body).unwrap()),
        _ if path.starts_with("/v1/melt/quote/") => Call::MeltQuote(last.parse().unwrap()),
        _ => {
            let Outcome::Cleared(Answer::Keysets(listed)) = bank.answer(&Call::Keysets) else { unreachable!() };
            Call::Keys(listed.into_iter().find(|it| it.id.to_string() == last).expect(path))
        }
    }
}

fn reply(call: &Call, answer: Answer) -> Value {
    let state = |(y, spent): (&Point, Option<Spent>)| {
        let mut entry = json!(spent.clone().unwrap_or_default());
        (entry["Y"], entry["state"]) = (json!(y), json!(if spent.is_some() { "SPENT" } else { "UNSPENT" }));
        entry
    };
    match (call, answer) {
        (_, Answer::Keysets(keysets)) => json!({ "keysets": keysets }),
        (_, Answer::Keys(keyset)) => json!({ "keysets": [{ "id": keyset.info.id, "keys": keyset.keys }] }),
        (_, Answer::Time(time)) => json!({ "time": time, "current": true }),
        (_, Answer::Swap(reply)) => json!(reply),
        (_, Answer::Restore(reply)) => json!(reply),
        (_, Answer::MeltQuote(reply)) => json!(reply),
        (_, Answer::Sales(states)) => json!({ "states": states }),
        (Call::Status(StatusRequest { ys, .. }), Answer::Status(states)) => {
            json!({ "states": Vec::from_iter(ys.iter().zip(states).map(state)) })
        }
        (_, answer) => panic!("no test needs {answer:?}"),
    }
}

impl Link for Wire {
    type Payee = ();

    async fn ask_bank<T>(
        &self,
        path: &str,
        body: Option<&[u8]>,
        _: Duration,
        read: impl Fn(u16, &[u8]) -> Outcome<T>,
    ) -> Outcome<T> {
        let bank = &mut self.bank.borrow_mut();
        let call = call(bank, path, body.unwrap_or_default());
        let (status, body) = match bank.answer(&call) {
            _ if path == self.lost.get() => return Outcome::Unknown("the reply was lost".into()),
            Outcome::Cleared(answer) => (200, reply(&call, answer)),
            Outcome::Refused(refusal) => (400, json!(refusal)),
            Outcome::Unknown(detail) => (503, json!({ "detail": detail, "reason": "archived" })),
        };
        read(status, body.to_string().as_bytes())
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
    app.begin_call().unwrap();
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
    for (lost, standing, payouts) in [("/v1/swap", Standing::Ended(Ending::MadeByCopy), 0), (MELT, Standing::Melted, 1)]
    {
        let (bank, payer, _) = world(0);
        let (mut app, withdraw) =
            (app(bank, payer), |shop: &mut Shop| shop.withdraw(Some(&name("rent")), 30, "account"));
        app.link().lost.set(lost);
        assert_eq!(make_call(&mut app, withdraw), Standing::Working);
        archive(&app);
        assert_eq!(make_call(&mut app, withdraw), standing, "{lost}: {}", app.doubt());
        assert_eq!(app.link().bank.borrow().payouts.len(), payouts);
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
    let (mut bank, payer, _) = world(0);
    // Its answer to a swap of frozen coins has that reason here.
    bank.frozen = Some(0);
    let mut app = app(bank, payer);
    assert_eq!(make_call(&mut app, |shop| shop.send(Some(&name("tip")), 21)), Standing::Working);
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

/// Nobody can tell whether such a swap is what spent the coins (pupil-2).
#[test]
fn a_swap_that_cleared_unheard_is_untraced_once_the_keyset_of_its_outputs_is_archived() {
    for is_payer in [true, false] {
        let (bank, payer, payee, id, token) = paid(None);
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
