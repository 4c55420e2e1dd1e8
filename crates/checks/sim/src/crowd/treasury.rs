//! Money in and out: customers who deposit, mint and melt, and the core system that cancels, mends and reads both feeds.

use super::Crowd;
use super::history::{Form, Output, Question, Spend, Standing};
use super::moves::new_secret;
use crate::report::require;
use crate::{Call, Dice, Violation, World};
use tallow_cashu::treasury::{Acknowledgement, Cancellation, Deposit, DepositPage, DepositQuery, MeltQuote, MintQuote};
use tallow_cashu::treasury::{MarkQuery, PayoutPage, PayoutQuery, QuoteVersion, Rejection, SignedMark};
use tallow_cashu::treasury::{MeltQuoteResponse, MintRequest, Payout};
use tallow_cashu::{Denomination, Digest, Hex, Point, Signature, lock};
use tallow_protocol::LastSeen;

impl Crowd {
    /// Reports a payment for a new quote. Sometimes the quote is paid twice, or minted or cancelled before it is paid, and sometimes a
    /// recent payment is reported again for another request.
    pub(super) fn deposit(&mut self, world: &mut World) {
        let version = if world.random.percent(10) { QuoteVersion::V1 } else { QuoteVersion::V2 };
        let (amount, nonce_of_quote) = (world.random.u64(1..24), nonce(world));
        // Quotes of earlier releases have no key, and can be paid and minted for ever.
        let pubkey = (nonce_of_quote.0[15] % 4 > 0).then(|| Hex(self.payee.public()));
        let quote = MintQuote { version, amount, nonce: nonce_of_quote, pubkey };
        for _ in 0..world.random.pick(&[1, 1, 2]) {
            let reports = self.spends.iter().rev().filter_map(|spend| spend.form.report());
            let reports = reports.filter(|report| !report.request.is_refund()).take(3);
            let used: Vec<_> = reports.filter(|it| it.request != quote.request()).map(|it| &it.payment).collect();
            let reused = world.random.choice(used).filter(|_| world.random.percent(30)).cloned();
            let (request, payment) = (quote.request(), reused.unwrap_or_else(|| nonce(world).to_string()));
            if self
                .spends
                .last()
                .and_then(|spend| spend.form.report())
                .is_some_and(|it| (it.request, &it.payment) == (request, &payment))
            {
                continue;
            }
            let (digest, key) = (Deposit::digest(&bank(world), &request, &payment), world.treasury_key());
            let order = Deposit { request, payment, challenge: None, signature: Hex(key.sign(&digest.0)) };
            let form = Form::Deposit { quote, order, digest };
            let standing = match version {
                QuoteVersion::V2 => Standing::Note(Hex(key.public())),
                _ => Standing::Fraud("its request has no checksum"),
            };
            self.submit(world, Spend::new(form, Vec::new(), Vec::new(), standing));
        }
        if world.random.percent(30) {
            self.mint(world, quote);
        }
        if world.random.percent(10) {
            self.cancel(world, quote);
        }
    }

    pub(super) fn cancel(&mut self, world: &mut World, quote: MintQuote) {
        let (request, expiry, key) = (quote.request(), u64::MAX, world.treasury_key());
        let signature = Hex(key.sign(&Cancellation::digest(&bank(world), &request, expiry, false).0));
        let form = Form::Cancel(quote, Cancellation { challenge: None, request, expiry, again: false, signature });
        self.submit(world, Spend::new(form, Vec::new(), Vec::new(), Standing::Note(Hex(key.public()))));
    }

    /// The reports that got a 200, with their quotes.
    fn recorded_deposits(&self) -> Vec<(usize, MintQuote)> {
        let recorded = self.spends.iter().enumerate().filter(|(_, spend)| spend.collected);
        recorded.filter_map(|(index, it)| Some((index, it.form.paid_quote()?))).collect()
    }

    /// After each accepted loss, the core system sends its latest reports again, and their customers try to mint again.
    pub(super) fn answer_losses(&mut self, world: &mut World) {
        let losses = world.log().ledger().losses.len();
        if std::mem::replace(&mut self.losses, losses) < losses {
            for (spend, quote) in self.recorded_deposits().into_iter().rev().take(12) {
                self.send_spend(world, spend, true);
                self.mint(world, quote);
            }
        }
    }

    /// Once the faults are over, it sends every report again if there was a loss.
    pub(super) fn mend_deposits(&mut self, world: &mut World) {
        if !world.log().ledger().losses.is_empty() {
            self.recorded_deposits().into_iter().for_each(|(spend, _)| self.send_spend(world, spend, true));
        }
    }

    pub(super) fn mint(&mut self, world: &mut World, quote: MintQuote) -> Option<()> {
        let keyset = if quote.pubkey.is_some() { self.keysets.active? } else { self.choose_keyset(world)? };
        let output = |coin: Denomination| Output::new(keyset, coin.amount(), new_secret(world), world.random.bytes());
        let outputs = Denomination::split(quote.amount).map(output).collect();
        let spend = Spend::new(Form::Mint(quote), Vec::new(), outputs, Standing::Honest);
        let key = [&self.payee, &self.payer].into_iter().find(|key| quote.pubkey == Some(Hex(key.public())));
        let digests = || MintRequest { quote, outputs: spend.messages(), signature: None }.digests();
        let signature = key.map(|key| Hex(key.sign(&digests()[1].0)));
        self.submit(world, Spend { signature, ..spend });
        Some(())
    }

    /// Melts a coin. Sometimes a swap races for the coin, or another coin of its value for the quote.
    pub(super) fn melt(&mut self, world: &mut World) -> Option<()> {
        let inputs = vec![self.take_coin(world)?];
        let (worth, keyset) = (self.worth(&inputs, world)?, self.choose_keyset(world)?);
        let change = if world.random.bool() { world.random.u64(..worth) } else { 0 };
        let blank = |it: Denomination| Output::new(keyset, it.amount(), new_secret(world), world.random.bytes());
        let (amount, blanks) = (worth - change, Vec::from_iter(Denomination::split(change).map(blank)));
        let (destination, unique) = (String::from("an account"), nonce(world));
        let quote = match unique.0[15] % 16 {
            0 => MeltQuote { amount, nonce: unique, destination },
            1..8 => MeltQuote::with_seed(amount, destination, world.log().ledger().view.active_epoch().seed, unique),
            8..12 => MeltQuote::with_password(amount, unique.to_string(), unique),
            _ => MeltQuote::with_key(amount, unique.to_string(), unique, Hex(self.payee.public())),
        };
        self.pay(world, Form::Melt(quote.clone()), inputs.clone(), blanks.clone());
        match world.random.u8(..4) {
            0 => _ = self.overlap(world, self.spends.len() - 1),
            1 => {
                let terms = |amount, id| (amount, self.keysets.get(id).info.input_fee_ppk);
                let twin = self.purse.iter().rposition(|(_, _, it)| {
                    terms(it.amount, &it.id) == terms(inputs[0].proof.amount, &inputs[0].proof.id)
                });
                let twin = twin.and_then(|index| self.unblind(index, world));
                twin.into_iter()
                    .for_each(|twin| self.pay(world, Form::Melt(quote.clone()), vec![twin], blanks.clone()));
            }
            _ => {}
        }
        Some(())
    }

    /// Keeps the refund quote from a melt's answer. Sometimes its owner tries it at once, though nothing is rejected.
    pub(super) fn keep_refund(&mut self, world: &mut World, melt: usize, body: &[u8]) -> Result<(), Violation> {
        let Ok(MeltQuoteResponse { quote, refund, rejected, .. }) = serde_json::from_slice(body) else { return Ok(()) };
        let is_locked = |spend: &Spend| spend.inputs.iter().any(|input| lock::is_condition(&input.proof.secret));
        let melt = &self.spends[melt];
        // The key of a refund is on record, so a loss can take it, and rival histories can give one quote two.
        let (melts, lost) = (|| self.spends.iter().filter(|it| it.form == melt.form), world.observer.lost_spends());
        let may_be_lost = melts().any(|it| lost.contains(&it.id) || world.observer.tree.has_left_behind(&it.id));
        let is_in_doubt = may_be_lost && melts().any(is_locked);
        // Its password covers the coins, and rival histories can melt one quote with different ones.
        let may_differ = is_in_doubt || may_be_lost && melts().count() > 1;
        let opener = if matches!(melt.standing, Standing::Refund(_)) { &self.payer } else { &self.payee };
        let key = is_locked(melt).then(|| Hex(opener.public()));
        require!(is_in_doubt || refund.is_none_or(|it| it.pubkey == key), WrongAnswer, "{refund:?} has the wrong key");
        // A simulated customer who chooses a password keeps it in the destination.
        let own = quote.destination.parse().ok().map(|password| quote.refund(password));
        let locked = |own: MintQuote| MintQuote { pubkey: Some(Hex(self.payee.public())), ..own };
        let refund = refund.xor(own.map(|own| if own.has_owners_password() { own } else { locked(own) }));
        require!(
            (is_in_doubt || refund.is_some()) && !rejected,
            RetryDiffers,
            "the melt of {quote} got {refund:?}, or says it is rejected"
        );
        let first = self.refunds.insert(quote.digest(), refund);
        let is_same = |first: Option<MintQuote>| {
            first == refund
                || may_differ && first.zip(refund).is_none_or(|(one, other)| one.request() == other.request())
        };
        require!(first.is_none_or(is_same), RetryDiffers, "the melt of {quote} got two refund quotes");
        if self.phase != super::Phase::Healed && first.is_none() && world.random.percent(10) {
            refund.and_then(|refund| self.mint(world, refund));
        }
        Ok(())
    }

    /// Rejects a payout, if its owner has had the melt's answer and so can tell the refund.
    fn reject(&mut self, world: &mut World, Payout { number, quote, .. }: &Payout) -> Option<()> {
        let (refund, key, blank) = (self.refunds.get(&quote.digest()).copied()??, world.treasury_key(), Hex([0; 64]));
        let id = Rejection::spend_id(quote);
        self.spends.iter().all(|spend| spend.id != id).then_some(())?;
        let mut order =
            Rejection { number: *number, quote: quote.clone(), expiry: u64::MAX, again: false, signature: blank };
        order.signature = Hex(key.sign(&order.digest(&bank(world)).0));
        let payment = format!("rejected {quote}");
        let listing = Deposit { request: refund.request(), payment, challenge: None, signature: blank }.into();
        let (form, standing) = (Form::Reject { refund, order, listing }, Standing::Note(Hex(key.public())));
        world.coverage.hit("treasury: a payout is rejected");
        self.submit(world, Spend::new(form, Vec::new(), Vec::new(), standing));
        Some(())
    }

    /// The second keeper is seldom at work, so its mark often comes only after a recovery.
    pub(super) fn show_mark(&mut self, world: &mut World) {
        let (keeper, key) = (usize::from(world.random.percent(25)), Hex(world.treasury_key().public()));
        let seen = self.marks[keeper].clone();
        if let Some(LastSeen { mark, .. }) = seen.as_ref().and_then(SignedMark::decode)
            && !world.log().holds(mark)
            && !world.log().ledger().has_given_up(&mark)
        {
            let is_late = mark.generation() < world.log().head().generation();
            world.coverage.hit(if is_late { "mark: lost by a recovery" } else { "mark: lost unnoticed" });
        }
        self.ask(world, Question::Mark { keeper, seen, key }, false);
    }

    /// A mark replaces only the one that was shown for it.
    pub(super) fn keep_mark(&mut self, question: &Question, mark: &SignedMark) {
        if let Question::Mark { keeper, seen, .. } = question
            && self.marks[*keeper] == *seen
        {
            self.marks[*keeper] = Some(mark.clone());
        }
    }

    pub(super) fn read_payouts(&mut self, world: &mut World, insist: bool) {
        let key = Hex(world.treasury_key().public());
        // Payouts stay in the feed, so the last reading takes it all again.
        let after = if insist || world.random.percent(25) { 0 } else { self.payouts_read };
        self.ask(world, Question::Payouts { after, key }, insist);
    }

    /// Reads the whole feed if it must have an answer, and otherwise from anywhere up to just past its end.
    fn read_deposits(&mut self, world: &mut World, insist: bool) {
        let (key, count) = (Hex(world.treasury_key().public()), world.log().ledger().last_deposit());
        let after = if insist { 0 } else { world.random.u64(count.saturating_sub(8)..=count + 1) };
        self.ask(world, Question::Deposits { after, key }, insist);
    }

    /// Reads on to the end of the feed. A page can stop short of it at numbers that a recovery passed over.
    pub(super) fn take_deposits(&mut self, world: &mut World, page: &DepositPage) {
        let numbers = page.deposits.iter().map(|it| it.number).chain(page.missing.iter().map(|gap| gap.last));
        match numbers.max().filter(|reached| *reached < page.last) {
            Some(after) => self.ask(world, Question::Deposits { after, key: Hex(world.treasury_key().public()) }, true),
            None => self.has_all_payouts = true,
        }
    }

    /// The core system reconciles its deposits after each page of payouts. In the end it reads any doubtful payouts too.
    pub(super) fn take_payouts(&mut self, world: &mut World, page: &PayoutPage, insist: bool) {
        self.read_deposits(world, insist);
        if insist && !world.log().ledger().losses.is_empty() {
            self.ask(world, Question::Doubtful { after: page.last, key: Hex(world.treasury_key().public()) }, true);
        }
        for payout in &page.payouts {
            if self.phase != super::Phase::Healed && world.random.percent(30) {
                self.reject(world, payout);
            }
        }
        let Some(last) = page.numbers().max() else { return };
        self.payouts_read = self.payouts_read.max(last);
        if world.random.bool() {
            let key = Hex(world.treasury_key().public());
            self.ask(world, Question::Acknowledge { through: last, key }, false);
        }
    }
}

/// Signs with the treasury's present key, and notes in `key` which that is.
fn sign(digest: &Digest, key: &mut Point, world: &World) -> Signature {
    let secret = world.treasury_key();
    *key = Hex(secret.public());
    Hex(secret.sign(&digest.0))
}

pub(super) fn deposits_call(after: u64, key: &mut Point, world: &World) -> Call {
    let expiry = u64::MAX;
    let signature = sign(&DepositQuery::digest(&bank(world), after, expiry), key, world);
    Call::post("/v1/treasury/deposits", &DepositQuery { challenge: None, after, expiry, signature })
}

pub(super) fn payouts_call(path: &str, after: u64, key: &mut Point, world: &World) -> Call {
    let expiry = u64::MAX;
    let signature = sign(&PayoutQuery::digest(&bank(world), after, expiry), key, world);
    Call::post(path, &PayoutQuery { challenge: None, after, expiry, signature })
}

pub(super) fn acknowledge_call(through: u64, key: &mut Point, world: &World) -> Call {
    let signature = sign(&Acknowledgement::digest(&bank(world), through), key, world);
    Call::post("/v1/treasury/acknowledge", &Acknowledgement { through, signature })
}

pub(super) fn mark_call(seen: Option<SignedMark>, key: &mut Point, world: &World) -> Call {
    let signature = sign(&MarkQuery::digest(&bank(world), seen.as_ref()), key, world);
    Call::post("/v1/treasury/mark", &MarkQuery { challenge: None, seen, signature })
}

/// Asks for the state of the quote that a spend is about.
pub(super) fn quote_call(form: &Form) -> Call {
    match form {
        Form::Deposit { quote, .. }
        | Form::Reject { refund: quote, .. }
        | Form::Mint(quote)
        | Form::Cancel(quote, _) => Call::get(format!("/v1/mint/quote/treasury/{quote}")),
        Form::Melt(quote) => Call::get(format!("/v1/melt/quote/treasury/{quote}")),
        Form::Swap | Form::Redemption => unreachable!("a swap has no quote"),
    }
}

fn bank(world: &World) -> Point {
    world.genesis.charter.receipt_key
}

fn nonce(world: &mut World) -> Hex<16> {
    Hex(world.random.u128(..).to_le_bytes())
}
