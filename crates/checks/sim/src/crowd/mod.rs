//! The standard scenario: honest, careless and cheating clients, who all remember what they were told.
//!
//! The clients need no idea of what should happen. They send anything, and `judge` works out afterwards whether one
//! order of events explains every answer.

mod history;
mod judge;
mod keysets;
mod moves;
mod redemption;
mod thief;
mod treasury;
mod wire;

use crate::report::require;
use crate::{Call, CallId, ClientEvent, Dice, Phase, Scenario, Violation, World};
use history::{Answer, Exchange, Form, Input, Question, Spend};
use keysets::Keysets;
use moves::Move;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_cashu::treasury::SignedMark;
use tallow_cashu::{Backing, BlindSignature, Hex, Proof, Reason, StatusRequest, Unanswered};
use tallow_curve::schnorr::SecretKey;
use tallow_curve::wallet;
use tallow_gateway::Response;
use tallow_protocol::NodeId;
use tallow_protocol::message::operation::Doubt;

/// Every run commits at least this many spends.
const SPENDS_MIN: usize = 100;
/// A majority must clear this many spends that were first sent after it was healed.
const SPENDS_BY_MAJORITY: usize = 10;
/// Clients start nothing new while this many questions are open, so that an outage does not pile up work for ever.
const OPEN_MAX: usize = 48;
const KEYSETS_EVERY: Duration = Duration::from_millis(250);

// Timers. Any other token is the id of a call to repeat.
const MAKE_MOVES: u64 = u64::MAX;
const LIST_KEYSETS: u64 = u64::MAX - 1;
const POLL: u64 = u64::MAX - 2;

/// The standard clients.
pub struct Crowd {
    phase: Phase,
    mix: Vec<(Move, u32)>,
    /// How many moves are made at one instant, at most.
    burst_max: u32,
    /// The keys of locked coins.
    payee: SecretKey,
    payer: SecretKey,
    keysets: Keysets,
    /// Signed outputs that have not been used, by spend and place. Each is unblinded only when it is.
    purse: Vec<(usize, usize, BlindSignature)>,
    /// Inputs of refused spends, which may or may not be good.
    returned: Vec<Input>,
    spends: Vec<Spend>,
    /// A spend whose state is polled while it is under way, and how many more times.
    watched: Option<(usize, u32)>,
    /// The first spend that was made in this phase.
    phase_start: usize,
    /// Questions on their way, with when they were sent. One that is waiting to be repeated stays under its old id.
    open: BTreeMap<CallId, Open>,
    exchanges: Vec<Exchange>,
    /// The number of the last payout that the core system has.
    payouts_read: u64,
    /// What the answer to each melt gave as its refund quote, by the digest of its own.
    refunds: BTreeMap<tallow_cashu::Digest, Option<tallow_cashu::treasury::MintQuote>>,
    /// The mark that each of the treasury's two keepers has.
    marks: [Option<SignedMark>; 2],
    /// Whether it has read the feed since every spend was settled.
    has_all_payouts: bool,
    /// How many of the bank's setbacks the thieves have answered.
    setbacks: u32,
    /// How many accepted losses the core system has answered.
    losses: usize,
    /// When the faults were over.
    healed_at: Duration,
}

struct Open {
    question: Question,
    sent_at: Duration,
    /// Whether it is repeated until it has an answer.
    insist: bool,
}

impl Crowd {
    /// Draws the clients' habits.
    pub fn new(world: &mut World) -> Self {
        let mut key = || SecretKey::new(&world.random.bytes()).expect("uniform bytes are a scalar");
        let (payee, payer) = (key(), key());
        world.wake_after(Duration::ZERO, MAKE_MOVES);
        world.wake_after(Duration::ZERO, LIST_KEYSETS);
        Self {
            phase: Phase::Faults,
            mix: Move::mix(&mut world.random),
            burst_max: world.random.pick(&[1, 3, 8]),
            payee,
            payer,
            keysets: Keysets::default(),
            purse: Vec::new(),
            returned: Vec::new(),
            spends: Vec::new(),
            watched: None,
            phase_start: 0,
            open: BTreeMap::new(),
            exchanges: Vec::new(),
            payouts_read: 0,
            refunds: BTreeMap::new(),
            marks: [None, None],
            has_all_payouts: false,
            setbacks: 0,
            losses: 0,
            healed_at: Duration::MAX,
        }
    }

    fn ask(&mut self, world: &mut World, mut question: Question, insist: bool) {
        let call = wire::call(&mut question, &self.spends, world);
        let id = send(world, call);
        tracing::debug!("call {} asks {question:?}", id.0);
        self.open.insert(id, Open { question, sent_at: world.now(), insist });
    }

    /// Asks questions that reach one gateway at the same moment, so that a signer may answer them as a batch.
    fn ask_together(&mut self, world: &mut World, mut questions: Vec<Question>) {
        let calls = questions.iter_mut().map(|question| wire::call(question, &self.spends, world)).collect();
        let (gateway, patience) = route(world);
        for (id, question) in world.call_together(gateway, calls, patience).into_iter().zip(questions) {
            tracing::debug!("call {} asks {question:?}", id.0);
            self.open.insert(id, Open { question, sent_at: world.now(), insist: false });
        }
    }

    fn send_spend(&mut self, world: &mut World, spend: usize, insist: bool) {
        self.ask(world, Question::Spend { spend, spoiled: false, outputs: Vec::new() }, insist);
    }

    fn receive(&mut self, world: &mut World, id: CallId, response: Option<Response>) -> Result<(), Violation> {
        let Some(open) = self.open.remove(&id) else {
            if let Some(response) = response.filter(|response| response.status == 200) {
                self.keysets.check_fresh(id, &response.body, world)?;
                self.keysets.read(&response.body)?.into_iter().for_each(|call| _ = send(world, call));
            }
            return Ok(());
        };
        let response = response.map(wire::unbatched);
        let answer = response.as_ref().map(|response| wire::answer(&open.question, response)).transpose()?.flatten();
        // A signer that lags may call a redemption early that is not. That is a doubt like any other, and must end.
        let answer = answer.filter(|it| !matches!(it, Answer::NotExpired) || !self.is_due(&open.question, world));
        let Some(answer) = answer else {
            tracing::debug!("call {} has no answer: {response:?}", id.0);
            response.iter().try_for_each(|response| self.check_not_restricted(&open, response, world))?;
            // Coins from a spend that was lost unnoticed can overdraw their keyset, and then only an operator can help.
            let is_barred = [Doubt::Alarm, Doubt::CatchingUp].iter().any(|it| response == Some((*it).into()));
            let is_hopeless = is_barred && world.observer.has_unnoticed_loss();
            world.coverage.hit(&response.map_or("answer: timeout".into(), |response| {
                format!("answer: {} {}", response.status, String::from_utf8_lossy(&response.body))
            }));
            if open.insist && !is_hopeless {
                let delay = world.random.millis(5, 400);
                world.wake_after(delay, id.0);
                self.open.insert(id, open);
            }
            return Ok(());
        };
        tracing::debug!("call {} is answered {answer:?}", id.0);
        match &answer {
            Answer::Refused(refused) => world.coverage.hit(&format!("answer: refused {}", refused.code)),
            Answer::TooOld => world.coverage.hit("answer: too old to tell"),
            Answer::NotExpired => world.coverage.hit("answer: not expired yet"),
            Answer::Payouts(page) => self.take_payouts(world, page, open.insist),
            Answer::Cleared(_) if let Question::Spend { spend, .. } = open.question => {
                response.iter().try_for_each(|it| self.keep_refund(world, spend, &it.body))?
            }
            Answer::Mark(mark) => self.keep_mark(&open.question, mark),
            // The last page of deposits is asked for only once the last page of payouts has come.
            Answer::Deposits(page) if open.insist => self.take_deposits(world, page),
            _ => {}
        }
        if let Question::Spend { spend, spoiled, outputs } = &open.question {
            self.spends[*spend].settled |= !spoiled;
            match &answer {
                Answer::Cleared(signatures) if !std::mem::replace(&mut self.spends[*spend].collected, true) => {
                    for (message, signature) in
                        outputs.iter().zip(signatures).filter(|(it, signed)| it.amount == signed.amount)
                    {
                        let place = self.spends[*spend].outputs.iter().position(|output| output.message == *message);
                        self.purse.extend(place.map(|place| (*spend, place, *signature)));
                    }
                    world.coverage.add("answer: redeemed", (self.spends[*spend].form == Form::Redemption).into());
                    self.follow_up(world, *spend);
                }
                Answer::Cleared(_) if self.phase == Phase::Healed && self.spends[*spend].form.report().is_some() => {
                    self.ask(world, Question::Quote(*spend), true);
                }
                Answer::Refused(_) if open.insist => self.take_back(*spend),
                _ => {}
            }
        }
        let Open { question, sent_at, .. } = open;
        self.exchanges.push(Exchange { call: id.0, sent_at, answered_at: world.now(), question, answer });
        Ok(())
    }

    /// No limit and no pause stops a retry.
    fn check_not_restricted(&self, open: &Open, response: &Response, world: &World) -> Result<(), Violation> {
        if let Question::Spend { spend, .. } = open.question
            && world.observer.tree.branches.len() == 1
            && world.observer.excuses.stale_read_indexes.is_empty()
            && let Ok(Unanswered { reason: Reason::Limit | Reason::Paused, .. }) =
                serde_json::from_slice(&response.body)
        {
            let id = self.spends[spend].id;
            let is_retry = world.log().spends().get(&id).is_some_and(|it| it.at < open.sent_at);
            require!(
                !is_retry || world.lost_spends().contains(&id),
                RetryDiffers,
                "a retry of spend {spend} was restricted"
            );
        }
        Ok(())
    }

    /// Takes a coin, most often a recent one, so that many are spent before their epoch ends and some after.
    fn take_coin(&mut self, world: &mut World) -> Option<Input> {
        if world.random.percent(15) && !self.returned.is_empty() {
            return self.returned.pop();
        }
        let oldest = if world.random.percent(85) { self.purse.len().saturating_sub(8) } else { 0 };
        self.unblind(world.random.choice(oldest..self.purse.len())?, world)
    }

    /// Takes the coin at this place in the purse.
    fn unblind(&mut self, index: usize, world: &mut World) -> Option<Input> {
        let (spend, place, signature) = self.purse.remove(index);
        let output = &self.spends[spend].outputs[place];
        let (id, amount, secret) = (output.message.id, output.message.amount, output.secret.clone());
        let c = wallet::unblind(&signature.c.0, &output.r, &self.keysets.get(&id).keys[&amount].0)?;
        let y = tallow_wallet::serial(&secret);
        let recoups = world.random.percent(if self.is_revoked(&id, world) { 85 } else { 2 });
        let backing = if recoups { Backing::Recoup { c: Hex(c), r: Hex(output.r) } } else { Backing::Coin(Hex(c)) };
        Some(Input { y, proof: Proof { id, amount, secret, backing, witness: None } })
    }

    /// Asks about everything once more, now that every question must get an answer.
    fn settle(&mut self, world: &mut World) {
        for spend in 0..self.spends.len() {
            if !self.spends[spend].settled || world.random.percent(15) {
                self.send_spend(world, spend, true);
            } else if world.random.percent(5) {
                self.ask(world, Question::Restore(self.spends[spend].messages()), true);
            }
        }
        let mut by_keyset = BTreeMap::<_, Vec<_>>::new();
        for input in self.spends.iter().flat_map(|spend| &spend.inputs) {
            by_keyset.entry(Some(input.proof.id).filter(|_| world.random.bool())).or_default().push(input.y);
        }
        for (keyset, ys) in by_keyset {
            for ys in ys.chunks(100) {
                self.ask(world, Question::Status(StatusRequest { ys: ys.to_vec(), keyset, receipts: false }), true);
            }
        }
    }
}

impl Scenario for Crowd {
    const ALLOWS_FOR_LOSS: bool = true;

    fn handle(&mut self, event: ClientEvent, world: &mut World) -> Result<(), Violation> {
        match event {
            ClientEvent::Reply(id, response) => self.receive(world, id, response)?,
            ClientEvent::Wake(MAKE_MOVES | LIST_KEYSETS | POLL) if self.phase == Phase::Healed => {}
            ClientEvent::Wake(MAKE_MOVES) => {
                if std::mem::replace(&mut self.setbacks, world.setbacks) < world.setbacks {
                    self.spend_again(world);
                }
                self.answer_losses(world);
                let moves = world.random.u32(1..=self.burst_max);
                // Faults may go on for long after the quota is met, and more spends would only cost time.
                let pace = if world.log().spends().len() < SPENDS_MIN { 60 } else { 180 };
                let pause = Duration::from_millis(world.random.u64(..pace)) * moves;
                world.wake_after(pause, MAKE_MOVES);
                if self.open.len() < OPEN_MAX || self.phase == Phase::Majority && world.random.percent(20) {
                    (0..moves).for_each(|_| self.make_move(world));
                }
            }
            ClientEvent::Wake(LIST_KEYSETS) => {
                let call = send(world, Call::get("/v1/keysets"));
                self.keysets.expect(call, world);
                world.wake_after(KEYSETS_EVERY, LIST_KEYSETS);
            }
            ClientEvent::Wake(POLL) => self.poll(world),
            ClientEvent::Wake(call) => {
                let open = self.open.remove(&CallId(call)).expect("it was kept to be repeated");
                self.ask(world, open.question, true);
            }
        }
        if self.phase == Phase::Healed && self.open.is_empty() && !self.has_all_payouts {
            self.read_payouts(world, true);
        }
        Ok(())
    }

    fn enter(&mut self, phase: Phase, world: &mut World) {
        (self.phase, self.phase_start) = (phase, self.spends.len());
        if phase == Phase::Healed {
            self.healed_at = world.now();
            self.settle(world);
            self.mend_deposits(world);
        }
    }

    fn unfinished(&self, world: &World) -> Option<String> {
        let cleared = self.spends[self.phase_start..].iter().filter(|spend| spend.collected).count();
        let committed = world.log().spends().len();
        match self.phase {
            Phase::Faults => None,
            Phase::Majority => (cleared < SPENDS_BY_MAJORITY || committed < SPENDS_MIN)
                .then(|| format!("{cleared} new spends have cleared, and {committed} in all")),
            Phase::Healed => self.open.first_key_value().map(|(id, open)| format!("{id:?} asks {:?}", open.question)),
        }
    }

    fn judge(&self, world: &World, complete: bool) -> Result<(), Violation> {
        judge::judge(self, world, complete)
    }
}

fn send(world: &mut World, call: Call) -> CallId {
    let (gateway, patience) = route(world);
    world.call(gateway, call, patience)
}

/// A gateway, and how long a client waits for it.
fn route(world: &mut World) -> (NodeId, Duration) {
    let gateways = world.gateways();
    (world.random.pick(&gateways), world.random.millis(150, 3000))
}
