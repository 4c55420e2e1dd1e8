//! The things that clients do.

use super::history::{Form, Input, Output, Question, Spend, Standing};
use super::{Crowd, POLL};
use crate::{Dice, Phase, World};
use fastrand::Rng;
use tallow_cashu::lock::{self, Condition, Witness};
use tallow_cashu::{Denomination, Hex, KeysetId, Sale, StatusRequest, fee};
use tallow_curve::schnorr::SecretKey;
use tallow_wallet::{note, serial};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Move {
    /// Brings in new money with a treasury note.
    Issue,
    PayOne,
    PayMany,
    /// Spends one coin in several ways at once.
    Race,
    /// Collects a sale, new or earlier, with the coins of several payers at once.
    Sell,
    /// Spends an input of an earlier spend again, perhaps beside a fresh coin.
    Overlap,
    /// Asks for an output of an earlier spend again, in its keyset or in another.
    ReuseOutput,
    /// Gets a second coin with a secret that has been used before.
    ReuseSecret,
    /// Gets a coin that is locked to the payee, with a refund to the payer.
    Lock,
    /// Gets two such coins with one secret, under two keysets.
    LockTwins,
    Retry,
    /// Sends an earlier spend with a bad signature or witness, or an input of another kind.
    Spoil,
    Cheat,
    /// Makes a coin with a stolen key.
    Forge,
    Status,
    Restore,
    /// Pays, and asks again and again whether the payment has gone through.
    Watch,
    Deposit,
    Melt,
    /// The core system reads the feed, and may acknowledge it.
    ReadPayouts,
    /// The treasury shows its mark, and gets a new one.
    ShowMark,
}

impl Move {
    /// How often each move is made in one run. Payments are in every mix.
    pub fn mix(random: &mut Rng) -> Vec<(Self, u32)> {
        use Move::*;
        let others = [PayMany, Race, Overlap, ReuseOutput, ReuseSecret, Lock, Retry, Spoil, Cheat, Status, Restore];
        let others = others
            .into_iter()
            .chain([Forge, LockTwins, Sell, Watch, Deposit, Melt, ReadPayouts, ShowMark])
            .map(|each| (each, random.pick(&[0, 1, 2, 4])));
        [(Issue, 2), (PayOne, 10)].into_iter().chain(others).collect()
    }
}

impl Crowd {
    pub(super) fn make_move(&mut self, world: &mut World) {
        let chosen = world.random.weighted(&self.mix);
        if self.play(chosen, world).is_none() {
            self.play(Move::Issue, world);
        }
        // Few runs see an expiry. As one move of the mix, redemptions would be too rare to meet a fault.
        if world.log().view().epochs[0].expires_at <= world.log().view().time + 1 && world.random.percent(40) {
            self.redeem(world);
        }
    }

    /// What often comes right after a spend has cleared, while some replica may still be behind.
    pub(super) fn follow_up(&mut self, world: &mut World, spend: usize) {
        if self.phase == Phase::Healed {
            return;
        }
        if let Some(quote) = self.spends[spend].form.paid_quote() {
            (0..world.random.pick(&[0, 1, 1, 1, 2])).for_each(|_| _ = self.mint(world, quote));
            if world.random.percent(35) {
                self.cancel(world, quote);
            }
        }
        if matches!(self.spends[spend].form, Form::Melt(_)) && world.random.bool() {
            self.spoil(world, spend);
        }
        match world.random.u8(..12) {
            0 | 1 => self.query_status(world, spend),
            2 => self.query_restore(world, spend),
            3 => self.send_spend(world, spend, false),
            4 => _ = self.overlap(world, spend),
            // A disaster takes only the last few spends, so a mark must be this fresh to be lost.
            5..=7 if !self.mix.contains(&(Move::ShowMark, 0)) => self.show_mark(world),
            _ => {}
        }
    }

    /// Asks about the watched spend, at about the pace at which it moves through the bank.
    pub(super) fn poll(&mut self, world: &mut World) {
        let Some((spend, left)) = self.watched.take() else { return };
        if world.random.percent(80) {
            self.query_status(world, spend)
        } else {
            self.query_restore(world, spend)
        }
        if left > 0 {
            let step = world.setup.inside.latency_max + world.setup.job_time_max;
            let pause = world.random.span(step / 4, step);
            world.wake_after(pause, POLL);
            self.watched = Some((spend, left - 1));
        }
    }

    /// Tries once more the coins of the latest spends, which are the first that a bank would forget.
    pub(super) fn spend_again(&mut self, world: &mut World) {
        let cleared = (0..self.spends.len()).rev().filter(|spend| self.spends[*spend].collected);
        cleared.take(8).collect::<Vec<_>>().into_iter().for_each(|spend| _ = self.overlap(world, spend));
    }

    /// Keeps the coins of a refused spend, for another try.
    pub(super) fn take_back(&mut self, spend: usize) {
        let spend = &self.spends[spend];
        if spend.standing == Standing::Honest && (spend.inputs.len() > 1 || spend.sale.is_some()) {
            self.returned.extend(spend.inputs.iter().cloned());
        }
    }

    /// `None` if the clients lack what the move needs.
    fn play(&mut self, chosen: Move, world: &mut World) -> Option<()> {
        let keyset = self.choose_keyset(world)?;
        match chosen {
            Move::Issue => {
                let treasury = world.treasury_key();
                let inputs = vec![new_note(&treasury, keyset, world)];
                let outputs = self.change(&inputs, keyset, world)?;
                self.submit(world, Spend::new(Form::Swap, inputs, outputs, Standing::Note(Hex(treasury.public()))));
            }
            Move::PayOne | Move::PayMany => {
                let count = if chosen == Move::PayOne { 1 } else { world.random.usize(2..=5) };
                let inputs: Vec<_> = (0..count).map_while(|_| self.take_coin(world)).collect();
                let outputs = self.change(&inputs, keyset, world)?;
                self.pay(world, Form::Swap, inputs, outputs);
            }
            Move::Race => {
                let inputs = vec![self.take_coin(world)?];
                for _ in 0..world.random.u8(2..=3) {
                    let outputs = self.change(&inputs, keyset, world)?;
                    self.pay(world, Form::Swap, inputs.clone(), outputs);
                }
            }
            Move::Sell => {
                let earlier: Vec<_> = self.spends.iter().filter_map(|spend| spend.sale).collect();
                let earlier = world.random.choice(earlier).filter(|_| world.random.percent(30));
                let name = earlier.map_or_else(|| Hex(world.random.bytes()), |sale| sale.name);
                for _ in 0..world.random.u8(1..=3) {
                    // Log time is a little behind the clock, so this second may be the last.
                    let now = world.wall_clock().as_secs();
                    let expiry = world.random.pick(&[None, None, Some(now - 1), Some(now), Some(now + (150 << 16))]);
                    let sale = Some(Sale { name, expiry });
                    let inputs = vec![self.take_coin(world)?];
                    let outputs = self.change(&inputs, keyset, world)?;
                    let spend = self.unlock(world, Form::Swap, inputs, outputs);
                    self.submit(world, Spend { sale, ..spend });
                }
            }
            Move::ReuseOutput | Move::ReuseSecret | Move::Lock => {
                let earlier = self.choose_spend(world)?;
                let old = world.random.choice(&self.spends[earlier].outputs)?.clone();
                let inputs = vec![self.take_coin(world)?];
                let mut outputs = self.change(&inputs, keyset, world)?;
                let (amount, id) = (outputs[0].message.amount, world.random.pick(&[keyset, old.message.id]));
                outputs[0] = match chosen {
                    Move::ReuseOutput => Output::new(id, amount, old.secret, old.r),
                    Move::ReuseSecret => Output::new(id, amount, old.secret, world.random.bytes()),
                    _ => Output::new(keyset, amount, self.locked_secret(world, &keyset, amount), world.random.bytes()),
                };
                self.pay(world, Form::Swap, inputs, outputs);
            }
            Move::LockTwins => {
                let (mut secret, newest) = (None, self.keysets.known.last()?.info.id);
                for id in [keyset, newest] {
                    let inputs = vec![self.take_coin(world)?];
                    let mut outputs = self.change(&inputs, keyset, world)?;
                    let amount = outputs[0].message.amount;
                    let secret = secret.get_or_insert_with(|| self.locked_secret(world, &id, amount));
                    outputs[0] = Output::new(id, amount, secret.clone(), world.random.bytes());
                    self.pay(world, Form::Swap, inputs, outputs);
                }
            }
            Move::Watch => {
                self.play(Move::PayMany, world)?;
                if self.watched.replace((self.spends.len() - 1, 16)).is_none() {
                    self.poll(world);
                }
            }
            Move::Deposit => self.deposit(world),
            Move::Melt => self.melt(world)?,
            Move::ReadPayouts => self.read_payouts(world, false),
            Move::ShowMark => self.show_mark(world),
            Move::Forge => self.forge(world, keyset)?,
            Move::Cheat => self.cheat(world, keyset)?,
            Move::Overlap | Move::Retry | Move::Spoil | Move::Status | Move::Restore => {
                let spend = self.choose_spend(world)?;
                match chosen {
                    Move::Overlap => self.overlap(world, spend)?,
                    Move::Retry => self.send_spend(world, spend, false),
                    Move::Spoil => self.spoil(world, spend),
                    Move::Status => self.query_status(world, spend),
                    _ => self.query_restore(world, spend),
                }
            }
        }
        Some(())
    }

    fn spoil(&mut self, world: &mut World, spend: usize) {
        self.ask(world, Question::Spend { spend, spoiled: true, outputs: Vec::new() }, false);
    }

    pub(super) fn overlap(&mut self, world: &mut World, earlier: usize) -> Option<()> {
        let keyset = self.choose_keyset(world)?;
        let standing = self.spends[earlier].standing;
        let mut inputs = vec![world.random.choice(&self.spends[earlier].inputs)?.clone()];
        let is_redemption = self.spends[earlier].form == Form::Redemption;
        match standing {
            Standing::Fraud(_) => return None,
            _ if is_redemption && world.random.percent(70) => return self.redeem_coins(world, inputs),
            Standing::Note(_) => {}
            _ => inputs.extend(world.random.bool().then(|| self.take_coin(world)).flatten()),
        }
        let outputs = self.change(&inputs, keyset, world)?;
        match standing {
            Standing::Note(_) if !is_redemption => {
                self.submit(world, Spend::new(Form::Swap, inputs, outputs, standing))
            }
            _ => self.pay(world, Form::Swap, inputs, outputs),
        }
        Some(())
    }

    fn cheat(&mut self, world: &mut World, keyset: KeysetId) -> Option<()> {
        let stranger = SecretKey::new(&world.random.bytes())?;
        let mut inputs = vec![self.take_coin(world)?];
        let mut extra = None;
        let trick = match world.random.u8(..7) {
            _ if lock::is_condition(&inputs[0].proof.secret) => {
                inputs[0].proof.witness = Some(witness(&inputs[0], &stranger));
                "a stranger signed its witness"
            }
            0 => {
                let mut forged = inputs[0].clone();
                forged.proof.secret = new_secret(world);
                forged.y = serial(&forged.proof.secret);
                inputs.push(forged);
                "it has a forged coin"
            }
            1 => {
                inputs[0].proof.amount *= 2;
                "it overstates a coin"
            }
            2 => {
                inputs.push(inputs[0].clone());
                "it repeats an input"
            }
            3 => {
                extra = Some(Output::new(keyset, 1, new_secret(world), world.random.bytes()));
                "it asks for more than it gives"
            }
            4 => {
                inputs.push(new_note(&stranger, keyset, world));
                "a stranger signed its note"
            }
            trick => {
                if trick == 5 {
                    inputs[0] = new_note(&world.treasury_key(), keyset, world);
                }
                let others = self.keysets.known.iter().map(|keyset| keyset.info.id);
                inputs[0].proof.id = others.rev().find(|other| *other != inputs[0].proof.id)?;
                "it moves an input to another keyset"
            }
        };
        let mut outputs = self.change(&inputs, keyset, world)?;
        outputs.extend(extra);
        self.submit(world, Spend::new(Form::Swap, inputs, outputs, Standing::Fraud(trick)));
        Some(())
    }

    fn query_status(&mut self, world: &mut World, spend: usize) {
        let mut inputs: Vec<_> = self.spends[spend].inputs.iter().map(Input::name).collect();
        if self.spends[spend].form.booking().is_some() && (inputs.is_empty() || world.random.bool()) {
            return self.ask(world, Question::Quote(spend), false);
        }
        if let Some(sale) = self.spends[spend].sale.filter(|_| world.random.bool()) {
            let others = self.spends.iter().rev().filter_map(|spend| spend.sale).take(world.random.usize(..3));
            return self.ask(world, Question::Sales(others.chain([sale]).collect()), false);
        }
        if let Some(other) = self.choose_spend(world).filter(|_| world.random.bool()) {
            inputs.extend(self.spends[other].inputs.iter().map(Input::name));
        }
        let (keyset, ys) = (world.random.bool().then_some(inputs[0].0), inputs.iter().map(|(_, y)| *y).collect());
        let request = StatusRequest { ys, keyset, receipts: world.random.percent(15) };
        // Others may ask about parts of the same coins at the same moment.
        let parts = request.ys.chunks(2).take(4).filter(|_| request.ys.len() > 1);
        let parts = Vec::from_iter(parts.map(|ys| StatusRequest { ys: ys.to_vec(), keyset: None, receipts: false }));
        self.ask_together(world, [request].into_iter().chain(parts).map(Question::Status).collect());
    }

    fn query_restore(&mut self, world: &mut World, spend: usize) {
        let mut outputs = self.spends[spend].messages();
        // A wallet that restores does not know the amounts.
        outputs.iter_mut().for_each(|output| output.amount = 1 << world.random.u8(..12));
        self.ask(world, Question::Restore(outputs), false);
    }

    pub(super) fn pay(&mut self, world: &mut World, form: Form, inputs: Vec<Input>, outputs: Vec<Output>) {
        let spend = self.unlock(world, form, inputs, outputs);
        self.submit(world, spend);
    }

    /// A spend of the inputs, which are unlocked as the payee or as the payer.
    fn unlock(&self, world: &mut World, form: Form, mut inputs: Vec<Input>, outputs: Vec<Output>) -> Spend {
        let mut standing = Standing::Honest;
        for input in &mut inputs {
            let Ok(Some(condition)) = Condition::parse(&input.proof.secret) else { continue };
            let refund = condition.locktime.filter(|_| standing == Standing::Honest && world.random.bool());
            input.proof.witness = Some(witness(input, if refund.is_some() { &self.payer } else { &self.payee }));
            standing = refund.map_or(standing, Standing::Refund);
        }
        Spend::new(form, inputs, outputs, standing)
    }

    pub(super) fn submit(&mut self, world: &mut World, spend: Spend) {
        if self.spends.iter().any(|other| other.id == spend.id) {
            return;
        }
        let index = self.spends.len();
        tracing::debug!("spend {index} is {} and {:?}", spend.id.0, spend.standing);
        self.spends.push(spend);
        // Some clients give up after one try, so that nothing but a late copy can commit their spend.
        let insist = world.random.percent(90);
        self.send_spend(world, index, insist);
        match world.random.u8(..16) {
            0 | 1 => self.send_spend(world, index, false),
            2 => self.query_status(world, index),
            3 => self.query_restore(world, index),
            _ => {}
        }
    }

    /// The inputs' value less the fee, unless that is nothing.
    pub(super) fn worth(&self, inputs: &[Input], world: &World) -> Option<u64> {
        let coins = inputs.iter().filter(|input| input.proof.backing.coin().is_some());
        let fee = fee(
            coins.map(|it| self.keysets.find(&it.proof.id).map_or(world.setup.fee_ppk, |it| it.info.input_fee_ppk))
        ) as u64;
        inputs.iter().map(|input| input.proof.amount).sum::<u64>().checked_sub(fee).filter(|worth| *worth > 0)
    }

    /// New outputs of the inputs' worth.
    pub(super) fn change(&self, inputs: &[Input], keyset: KeysetId, world: &mut World) -> Option<Vec<Output>> {
        let mut amounts: Vec<_> = Denomination::split(self.worth(inputs, world)?).map(Denomination::amount).collect();
        let largest = amounts.last_mut()?;
        if *largest > 1 && world.random.percent(if self.purse.len() < 8 { 70 } else { 15 }) {
            *largest /= 2;
            amounts.extend_from_within(amounts.len() - 1..);
        }
        Some(
            amounts
                .iter()
                .map(|&amount| Output::new(keyset, amount, new_secret(world), world.random.bytes()))
                .collect(),
        )
    }

    /// Mostly the active keyset, but also the newest and older ones.
    pub(super) fn choose_keyset(&self, world: &mut World) -> Option<KeysetId> {
        let known = &self.keysets.known;
        match world.random.u8(..20) {
            0 => world.random.choice(known).map(|keyset| keyset.info.id),
            1 | 2 => known.last().map(|keyset| keyset.info.id),
            _ => self.keysets.active,
        }
    }

    /// Often one so recent that it may still be under way.
    fn choose_spend(&self, world: &mut World) -> Option<usize> {
        let oldest = if world.random.percent(60) { self.spends.len().saturating_sub(4) } else { 0 };
        world.random.choice(oldest..self.spends.len())
    }

    /// Half of them name their coin, as those of our wallet do.
    fn locked_secret(&self, world: &mut World, keyset: &KeysetId, amount: u64) -> String {
        let locktime = world.wall_clock().as_secs() + world.random.u64(..3);
        let condition = Condition::to_key(Hex(self.payee.public())).with_refund(locktime, Hex(self.payer.public()));
        let nonce = world.random.bytes();
        let nonce = if world.random.bool() { lock::bind_nonce(nonce, keyset, amount) } else { nonce };
        condition.to_secret(&nonce).expect("the condition is well formed")
    }
}

pub(super) fn new_secret(world: &mut World) -> String {
    Hex(world.random.bytes()).to_string()
}

fn new_note(key: &SecretKey, keyset: KeysetId, world: &mut World) -> Input {
    let proof = note(key, keyset, 1 << world.random.u8(2..5), new_secret(world));
    Input { y: serial(&proof.secret), proof }
}

pub(super) fn witness(input: &Input, key: &SecretKey) -> String {
    Witness::new(&lock::secret_digest(&input.proof.secret), &[key], None).to_json()
}
