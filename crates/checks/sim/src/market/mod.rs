//! Real wallets that pay each other, while 30% of the messages between payer, payee and bank are lost, repeated or
//! delayed, and wallets die at any write. Their users also deposit, withdraw, lose them, run two at once, abandon invoices and tokens,
//! and cheat. In the end every wallet must agree with the committed log, and hold exactly what the log says.

mod chances;
mod closing;
mod errand;
mod expiries;
mod judge;
mod loss;
mod payees;
mod plan;
mod server;
mod spends;
mod trade;
mod transfers;
mod treasurer;
mod twin;
mod user;

use crate::{Breach, CallId, ClientEvent, Dice, Phase, Scenario, Setup, Violation, Weather, World};
use chances::Chances;
use closing::Stage;
use errand::Job;
use expiries::Expiries;
use payees::PastPayees;
use plan::{Backup, Kind, Payment, TRADING_TIME, USERS};
use spends::Swaps;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_protocol::Schedule;
use tallow_wallet::orders::{Error, MAIN, Ticket};
use tallow_wallet::{Answer, Call, Id, Outcome};
use transfers::Transfer;
use treasurer::Treasurer;
use user::User;

/// How often users look at errands that could not start.
const GLANCE_EVERY: Duration = Duration::from_millis(250);
/// Coins last 36 to 42 s under it, so that the last tenth of their life comes after the bank's faults.
const SHORT_LIVED: Schedule = Schedule { active: 6, spendable: 36, retry_window: 600 };
/// Under this one the last tenth lasts 8 s or more, which is too long for bad links alone to use up.
const LONGER_LIVED: Schedule = Schedule { active: 10, spendable: 80, retry_window: 600 };
/// A zone stays lost until trade has ended, or until this time.
const HEAL_BY: Duration = Duration::from_secs(30);
/// The same with longer-lived coins, so that they expire within the minute that follows.
const LONGER_HEAL_BY: Duration = Duration::from_secs(70);

/// The mishaps are drawn independently, so these shares leave just under 70% of messages untouched.
const WEATHER: Weather = Weather {
    loss_percent: 10,
    duplicate_percent: 10,
    straggler_percent: 15,
    straggle_max: Duration::from_secs(2),
    latency_max: Duration::from_millis(10),
};

/// The scenario of payers and payees.
pub struct Market {
    users: Vec<User>,
    treasurer: Treasurer,
    past_payees: PastPayees,
    payments: Vec<Payment>,
    transfers: Vec<Transfer>,
    /// The transfer that each call of the core system is for.
    core_calls: BTreeMap<CallId, usize>,
    invoice_ids: BTreeSet<Id>,
    swaps: Swaps,
    expiries: Expiries,
    /// Whether keysets expire during the run.
    has_expiry: bool,
    /// After how many unused counters a scan stops.
    gap: u64,
    /// By timer token.
    later: BTreeMap<u64, Later>,
    timers_set: u64,
    calls: BTreeMap<CallId, (Caller, Call)>,
    batches: BTreeMap<CallId, server::SentBatch>,
    phase: Phase,
    stages: [Stage; USERS],
    chances: Chances,
    /// Coins expired while the bank was stopped. What was said until then is judged, and nothing after.
    is_cut_short: bool,
    glances: usize,
    /// The furthest that log time has got. It can go back.
    latest_time: u64,
    earliest_time: u64,
    /// Whether the past payees still wait for the answer to their last question.
    is_payees_turn: bool,
    /// For each user, the most that the judge found it could send, and the value of the token that it then made.
    payable: BTreeMap<usize, judge::Payable>,
    proven: [Option<u128>; USERS],
}

enum Later {
    /// A message between payer and payee arrives, or a user decides to do something.
    Errand(usize, Job),
    /// A request that went unanswered may be sent again.
    Repeat(Caller),
    /// The core system takes its next step in a transfer.
    CoreSystem(usize),
    SendBatches(usize),
    Revive(usize),
    CopyFolder(usize),
    Loss(usize, Backup),
    EndTwin(usize),
    Glance,
}

#[derive(Clone, Copy)]
enum Caller {
    Treasurer,
    PastPayees,
    Wallet { user: usize, life: u32, ticket: Ticket },
    Twin { user: usize, ticket: Ticket },
}

impl Market {
    /// The path of a seed that ends early, and so proves less than the others.
    pub const CUT_SHORT: &str = "market: cut short, as coins expired in a stop of the bank";

    /// The bank of a seed, with keysets that last for the whole run, or rotate during it, or also expire.
    pub fn setup(seed: u64) -> Setup {
        let setup = Setup::new(seed);
        let random = &mut fastrand::Rng::with_seed(setup.seed);
        let rotating = Schedule { active: 5 * setup.schedule.active, ..Schedule::default() };
        // Coins that are worth less than their fee cannot be refreshed, so there is no fee if coins expire.
        let (schedule, fee_ppk) = match random.u8(..100) {
            0..20 => (SHORT_LIVED, 0),
            20..30 => (LONGER_LIVED, 0),
            _ => (rotating, random.pick(&[0, 0, 100, 2000])),
        };
        // Keysets that were dated by a clock which was hours ahead would outlive the run.
        let genesis_error = if expires_in_a_run(schedule) { 0 } else { setup.genesis_error };
        Setup {
            schedule,
            fee_ppk,
            has_gentle_terms: true,
            genesis_error,
            outside: WEATHER,
            faults_for: TRADING_TIME * 3 / 2,
            ..setup
        }
    }

    /// Draws who pays whom, who loses a wallet, and when.
    pub fn new(world: &mut World) -> Self {
        // A scan is slow, so most runs scale down both its gap and the number of abandoned invoices.
        let gap = if world.setup.schedule == Schedule::default() && world.random.percent(10) { 3000 } else { 300 };
        let users: Vec<_> = (0..USERS).map(|_| User::new(world)).collect();
        let mut market = Self {
            payments: plan::draw_payments(|user| users[user].looks_after_coins, world),
            users,
            treasurer: Treasurer::default(),
            past_payees: PastPayees::default(),
            transfers: Vec::new(),
            core_calls: BTreeMap::new(),
            invoice_ids: BTreeSet::new(),
            swaps: Swaps::default(),
            expiries: Expiries::default(),
            has_expiry: expires_in_a_run(world.setup.schedule),
            gap,
            later: BTreeMap::new(),
            timers_set: 0,
            calls: BTreeMap::new(),
            batches: BTreeMap::new(),
            phase: Phase::Faults,
            stages: [Stage::Trading; USERS],
            chances: Chances::default(),
            is_cut_short: false,
            glances: 0,
            latest_time: 0,
            earliest_time: u64::MAX,
            is_payees_turn: false,
            payable: BTreeMap::new(),
            proven: [None; USERS],
        };
        let count = market.payments.len();
        for index in 0..count {
            let Payment { payer, payee, kind, .. } = market.payments[index];
            let (user, job) = if kind == Kind::Sent { (payer, Job::Pay(index)) } else { (payee, Job::Invoice(index)) };
            market.after(TRADING_TIME * index as u32 / count as u32, Later::Errand(user, job), world);
        }
        for (user, at, backup) in plan::draw_losses(world) {
            let age = world.random.span(Duration::from_millis(200), at);
            market.after(at - age, Later::CopyFolder(user), world);
            market.after(at, Later::Loss(user, backup), world);
            if world.random.percent(15) {
                // If each took its four counters, they would leave more than a scan crosses.
                market.after(at / 4, Later::Errand(user, Job::Hoard(gap / 4 + 150)), world);
            }
        }
        market.draw_transfers(world);
        market.after(Duration::ZERO, Later::Repeat(Caller::Treasurer), world);
        market.after(GLANCE_EVERY, Later::Glance, world);
        market
    }

    fn after(&mut self, delay: Duration, later: Later, world: &mut World) {
        self.timers_set += 1;
        self.later.insert(self.timers_set, later);
        world.wake_after(delay, self.timers_set);
    }

    fn send(&mut self, caller: Caller, call: Call, world: &mut World) {
        let id = call_any_gateway(crate::Call { path: call.path(), body: call.body().map(Into::into) }, world);
        self.calls.insert(id, (caller, call));
    }

    /// Returns whether they had anything to ask.
    fn ask_as_past_payees(&mut self, world: &mut World) -> bool {
        self.past_payees.call().map(|call| self.send(Caller::PastPayees, call, world)).is_some()
    }

    fn receive(&mut self, caller: Caller, outcome: Outcome<Answer>, world: &mut World) -> Result<(), Violation> {
        if let Outcome::Cleared(Answer::Keysets(keysets) | Answer::OldKeysets(keysets)) = &outcome {
            keysets.iter().for_each(|info| self.expiries.note(info));
        }
        match (caller, outcome) {
            (Caller::Wallet { user, life, ticket }, outcome) => {
                self.answer_wallet(user, life, ticket, outcome, world)?
            }
            (Caller::Twin { user, ticket }, outcome) => self.answer_twin(user, ticket, outcome, world)?,
            (Caller::PastPayees, Outcome::Cleared(Answer::Restore(reply))) => {
                PastPayees::hear(&reply)?;
                self.is_payees_turn = false;
            }
            (Caller::PastPayees, _) => self.repeat(caller, world),
            (Caller::Treasurer, outcome) => {
                let tokens = self.treasurer.hear(outcome, &self.users, world)?;
                if tokens.is_empty() {
                    self.repeat(caller, world);
                }
                for (user, token) in tokens.into_iter().enumerate() {
                    if self.users[user].is_upgraded {
                        self.past_payees.see_old_locked_coins(&self.users[user].settings.seed, token.coins[0].id);
                        self.users[user].restore(self.gap, world)?;
                    }
                    self.after(Duration::ZERO, Later::Errand(user, Job::Fund(token)), world);
                }
            }
        }
        Ok(())
    }

    fn repeat(&mut self, caller: Caller, world: &mut World) {
        let pause = world.random.millis(5, 200);
        self.after(pause, Later::Repeat(caller), world);
    }

    fn answer_wallet(
        &mut self,
        user: usize,
        life: u32,
        ticket: Ticket,
        outcome: Outcome<Answer>,
        world: &mut World,
    ) -> Result<(), Violation> {
        let Some(wallet) = self.users[user].wallet_in(life) else { return Ok(()) };
        match wallet.turn(|turn| turn.answer(ticket, outcome)) {
            Ok(None) => _ = self.users[user].asking.remove(&ticket),
            Ok(Some(_)) => self.repeat(Caller::Wallet { user, life, ticket }, world),
            Err(error) => return self.fall(user, &error, world),
        }
        self.attend(user, world)
    }

    fn wake(&mut self, later: Later, world: &mut World) -> Result<(), Violation> {
        let user = match later {
            Later::Repeat(Caller::Treasurer) => {
                self.send(Caller::Treasurer, self.treasurer.call(), world);
                return Ok(());
            }
            Later::Repeat(Caller::PastPayees) => {
                self.ask_as_past_payees(world);
                return Ok(());
            }
            Later::Repeat(Caller::Wallet { user, life, ticket }) => {
                let Some(wallet) = self.users[user].wallet_in(life) else { return Ok(()) };
                if let Err(error) = wallet.turn(|turn| turn.retry(ticket)) {
                    return self.fall(user, &error, world);
                }
                self.users[user].asking.remove(&ticket);
                user
            }
            Later::Repeat(Caller::Twin { user, ticket }) => return self.retry_as_twin(user, ticket, world),
            Later::CoreSystem(number) => {
                self.call_as_core_system(number, world);
                return Ok(());
            }
            Later::SendBatches(user) => {
                self.send_batches(user, world);
                return Ok(());
            }
            Later::EndTwin(user) => {
                self.end_twin(user, world);
                user
            }
            Later::Errand(user, job) => {
                self.add_errand(user, job, world)?;
                user
            }
            Later::Revive(user) => {
                self.users[user].revive(world)?;
                user
            }
            Later::CopyFolder(user) => {
                self.users[user].copy_folder();
                user
            }
            Later::Loss(user, backup) => {
                self.users[user].expect_loss(backup);
                user
            }
            Later::Glance => return self.glance(world),
        };
        self.attend(user, world)
    }

    /// Kills a wallet between two steps, has some catch up with the bank, and moves on to the next stage when it is due.
    fn glance(&mut self, world: &mut World) -> Result<(), Violation> {
        self.glances += 1;
        if self.phase == Phase::Faults {
            let victim = world.random.usize(..USERS);
            self.kill(victim, world);
        }
        if self.glances.is_multiple_of(20) || !self.due_to_advance(world).is_empty() {
            self.rescan_after_late_swaps(world);
        }
        for user in self.due_to_advance(world) {
            // A `send` that is run again makes a new token, so the closing proof needs wallets that stay alive.
            self.users[user].stay_alive();
            self.advance(user, world)?;
        }
        let glances_between_commands = if self.has_expiry { 4 } else { 10 };
        for user in 0..USERS {
            let has_cause = self.has_coins_to_look_after(user, world) || self.has_unseen_expiry(user, world);
            let person = &mut self.users[user];
            let waits_for_thaw = person.view.balance.frozen > 0;
            let is_turn = (self.glances + user).is_multiple_of(glances_between_commands);
            if is_turn && (self.stages[user] == Stage::Trading || waits_for_thaw || has_cause) {
                person.catch_up(person.looks_after_coins, world);
                if let Some(twin) = &mut person.twin {
                    let caught_up = twin.wallet.with_shop(MAIN, |shop| Ok((shop.ask_bank_again(), shop.upkeep())));
                    caught_up.map_err(|error| Breach::Crashed.because(error.to_string()))?;
                }
            }
            self.attend_twin(user, world)?;
            self.attend(user, world)?;
        }
        self.after(GLANCE_EVERY, Later::Glance, world);
        Ok(())
    }

    /// A wallet may fail only because its disk was made to.
    fn fall(&mut self, user: usize, error: &Error, world: &mut World) -> Result<(), Violation> {
        if !self.users[user].is_doomed() {
            return Err(Breach::Crashed.because(format!("wallet {user} failed: {error}")));
        }
        world.coverage.hit("market: wallet died while writing");
        self.kill(user, world);
        Ok(())
    }

    fn kill(&mut self, user: usize, world: &mut World) {
        if self.users[user].die(world) {
            world.coverage.hit("market: wallet died");
            let delay = world.random.millis(1, 300);
            self.after(delay, Later::Revive(user), world);
        }
    }
}

fn call_any_gateway(call: crate::Call, world: &mut World) -> CallId {
    let gateways = world.gateways();
    let (gateway, patience) = (world.random.pick(&gateways), world.random.millis(100, 1000));
    world.call(gateway, call, patience)
}

fn expires_in_a_run(schedule: Schedule) -> bool {
    [SHORT_LIVED, LONGER_LIVED].contains(&schedule)
}

impl Scenario for Market {
    fn handle(&mut self, event: ClientEvent, world: &mut World) -> Result<(), Violation> {
        self.earliest_time = self.earliest_time.min(world.log().view().time);
        self.latest_time = self.latest_time.max(world.log().view().time);
        if self.has_expiry && !self.is_cut_short {
            self.is_cut_short = self.has_stop_cost_coins(world);
            world.coverage.add(Self::CUT_SHORT, self.is_cut_short.into());
        }
        match event {
            _ if self.is_cut_short => Ok(()),
            ClientEvent::Wake(token) => {
                let later = self.later.remove(&token).expect("each timer goes off once");
                self.wake(later, world)
            }
            ClientEvent::Reply(id, response) if let Some(number) = self.core_calls.remove(&id) => {
                self.answer_core_system(
                    number,
                    response.as_ref().filter(|it| it.status == 200).map(|it| &it.body[..]),
                    world,
                );
                Ok(())
            }
            ClientEvent::Reply(id, response) if let Some(sent) = self.batches.remove(&id) => {
                let outcome = response.map(|response| sent.call.read(response.status, &response.body));
                self.answer_batch(sent, outcome.unwrap_or(Outcome::Unknown(String::new())), world)
            }
            ClientEvent::Reply(id, response) => {
                let (caller, call) = self.calls.remove(&id).expect("each call ends once");
                let outcome = response.map(|response| call.read(response.status, &response.body));
                if let Caller::Wallet { user, ticket, .. } = caller {
                    let ending = || outcome.clone().map(|outcome| outcome.map(drop));
                    tracing::debug!("user {user} asked {} for {:?}: {:?}", call.path(), ticket.subject, ending());
                }
                self.receive(caller, outcome.unwrap_or(Outcome::Unknown(String::new())), world)
            }
        }
    }

    /// The links stay bad to the end, unless coins are short-lived. The last tenth of their life is under 4 s, which
    /// five lost messages in a row use up whatever a wallet does.
    fn enter(&mut self, phase: Phase, world: &mut World) {
        (self.phase, world.outside) = (phase, WEATHER);
        if phase == Phase::Healed {
            let settled = self.payments.iter().filter(|payment| payment.first_report(true).is_some()).count();
            world.coverage.add("market: payments settled while the links were bad", settled as u64);
            if world.setup.schedule == SHORT_LIVED {
                world.outside = WEATHER.calm();
                self.users.iter_mut().for_each(User::stay_alive);
            }
        }
    }

    fn unfinished(&self, world: &World) -> Option<String> {
        match self.phase {
            _ if self.is_cut_short => None,
            Phase::Faults => None,
            Phase::Majority if world.setup.schedule == LONGER_LIVED => {
                self.lack(world).filter(|_| world.now() < LONGER_HEAL_BY)
            }
            Phase::Majority => self.lack(world).filter(|_| world.now() < HEAL_BY),
            Phase::Healed => self.lack_to_end(world),
        }
    }

    /// After a loss, no keyset signs that the lost history may have retired. Keysets here last seconds, so that can be
    /// every keyset in use until log time has caught up with the clocks.
    fn is_held(&self, world: &World) -> bool {
        let next = world.log().view().epochs.last();
        world.log().ledger().may_lack_time() && next.is_some_and(|it| it.starts_at <= world.wall_clock().as_secs())
    }

    fn judge(&self, world: &World, complete: bool) -> Result<(), Violation> {
        judge::judge(self, world, complete && !self.is_cut_short)
    }
}
