//! A wallet that stays open behaves as one that is opened for each call.

use crate::bank::LIFE;
use crate::world::{App, Line, Phone, SWAP, World, available, done, history};
use pollster::block_on;
use std::rc::Rc;
use tallow_sdk::{EntryKind, Outcome, Result, State, WalletError};

/// The merge of a full purse begins at the 27th such token (pouch-3).
#[test]
fn all_takings_are_available_after_each_sale() {
    let world = World::new(0);
    let mut app = world.app(1023);
    for sales in 2..=30 {
        done(block_on(app.receive(&sales.to_string(), &world.issue(1023), None)));
        assert_eq!(available(&mut app), 1023 * sales);
    }
}

/// The time of an earlier call must not decide (pouch-1).
#[test]
fn a_token_is_received_as_soon_as_its_locktime_has_passed() {
    let world = World::new(0);
    let (mut app, token) = (world.app(100), world.issue_locked(16, 60, 1));
    assert!(matches!(block_on(app.receive("gift", &token, None)), Err(WalletError::InvalidToken(_))));
    world.bank().now = 61;
    assert_eq!(done(block_on(app.receive("gift", &token, None))), State::Received);
}

/// A question that an earlier call left unsent must not take the wallet's own swap for a copy's (pouch-4).
#[test]
fn a_failed_renewal_and_a_lost_reply_are_no_sign_of_a_copy() {
    for outage in [Line::Down, Line::LosesRequests("/v1/restore")] {
        let world = World::new(0);
        let mut app = world.app(1023);
        world.line.set(outage);
        assert_eq!(block_on(app.renew()).unwrap().state, State::Pending);
        world.line.set(Line::LosesReplies(SWAP));
        assert_eq!(block_on(app.send("first", 30)).unwrap().state, State::Pending);
        world.line.set(Line::Sound);
        done(block_on(app.send("second", 5)));
        assert_eq!(history(&mut app), [EntryKind::Paid, EntryKind::Sent, EntryKind::Sent], "{outage:?}");
    }
}

/// One telling of a story, in a world of its own.
struct Story {
    random: fastrand::Rng,
    world: Rc<World>,
    phone: Phone,
    payee: App,
    /// The calls so far, for later steps to repeat or settle.
    calls: Vec<(String, Call)>,
    /// The tokens that the payee has yet to be given.
    tokens: Vec<String>,
}

#[derive(Clone)]
enum Call {
    Receive(String),
    Send(u64),
    Withdraw(u64),
    Settle,
    Renew,
}

impl Story {
    fn new(seed: u64, empty_wallet: &Phone, payee: &Phone) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let world = World::new(random.choice([0, 100]).unwrap());
        let (phone, payee) = (empty_wallet.copy_to(&world), payee.copy_to(&world).open());
        Self { random, world, phone, payee, calls: Vec::new(), tokens: Vec::new() }
    }

    /// Changes the world, and chooses the next call.
    fn next_call(&mut self) -> (String, Call) {
        let (random, world) = (&mut self.random, &self.world);
        let faults =
            [Line::Down, Line::LosesReplies(SWAP), Line::LosesRequests(SWAP), Line::LosesRequests("/v1/restore")];
        world.line.set(Line::Sound);
        if let Some(token) = self.tokens.pop_if(|_| random.bool()) {
            _ = block_on(self.payee.receive(&self.calls.len().to_string(), &token, None)).unwrap();
        }
        world.bank().now += random.u64(..LIFE / 200);
        if random.u8(..12) == 0 {
            world.bank().rotate();
        }
        world.line.set(faults.get(random.usize(..12)).copied().unwrap_or_default());
        let (id, soon) = (self.calls.len().to_string(), world.bank().now + random.u64(..4));
        let call = match (random.u8(..12), random.choice(&self.calls).cloned()) {
            (0..=2, Some(earlier)) => earlier,
            (3, Some((id, _))) => (id, Call::Settle),
            (4..=6, _) => (id, Call::Send(random.u64(1..300))),
            (7, _) => (id, Call::Withdraw(random.u64(1..300))),
            (8, _) => (id, Call::Renew),
            (9, _) => (id, Call::Receive(world.issue_locked(16, soon, self.calls.len() as u8))),
            _ => {
                let secrets = Vec::from_iter((0..random.u8(1..4)).map(|coin| format!("{id} {coin}")));
                let coins = Vec::from_iter(secrets.iter().map(|secret| (1 << random.u8(3..10), secret.as_str())));
                (id, Call::Receive(world.bank().issue_with(&coins).to_string()))
            }
        };
        self.calls.push(call.clone());
        call
    }

    /// Makes the next call, and returns all that the app then sees, but for times and random texts.
    fn step(&mut self, app: &mut App) -> String {
        let (id, call) = self.next_call();
        let result: Result<Outcome> = match call {
            Call::Receive(token) => block_on(app.receive(&id, &token, None)),
            Call::Send(amount) => block_on(app.send(&id, amount)),
            Call::Withdraw(amount) => block_on(app.withdraw(&id, amount, "account")),
            Call::Settle => block_on(app.settle(&id, None)),
            Call::Renew => block_on(app.renew()),
        };
        self.tokens.extend(result.iter().flat_map(|outcome| outcome.token.clone()));
        let result = result.map(|it| (it.status, it.state, it.amount)).map_err(|error| error.to_string());
        let (balance, history) = (block_on(app.balance()).unwrap(), history(app));
        assert!(!history.contains(&EntryKind::Restored), "a wallet that was never copied says that it was");
        format!("{result:?} {balance:?} {history:?}")
    }
}

/// `TALLOW_STORIES` sets how many stories it tells.
#[test]
fn the_same_story_gives_an_open_wallet_and_a_reopened_one_the_same_outcomes_and_balances() {
    let [wallet, payee] = [(); 2].map(|()| World::new(0).phone());
    _ = (wallet.create(), payee.create());
    for seed in 0..std::env::var("TALLOW_STORIES").map_or(8, |count| count.parse().unwrap()) {
        let [mut open, mut reopened] = [(); 2].map(|()| Story::new(seed, &wallet, &payee));
        let mut app = open.phone.open();
        for step in 0..40 {
            assert_eq!(open.step(&mut app), reopened.step(&mut reopened.phone.open()), "seed {seed}, step {step}");
        }
    }
}
