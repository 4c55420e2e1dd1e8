//! The promises, as checks on what clients were told.
//!
//! A spend counts as committed if any client was shown so, or if the log holds it. From that set follows the one owner
//! of each serial and output, and every answer must agree with those owners and with what had been seen before it.

mod books;
mod deposits;
mod lost;
mod marks;
mod mending;
mod redemptions;
mod sales;

use super::Crowd;
use super::history::{Answer, Booking, Exchange, Form, Input, Name, Question, Spend, Standing};
use crate::report::require;
use crate::world::true_wall_clock;
use crate::{Breach, Committed, Violation, World};
use lost::Lost;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_cashu::{BlindSignature, BlindedMessage, Code, Digest, KeysetId, Point, SaleId, Spent, StatusRequest, lock};
use tallow_curve::{Signed, wallet};
use tallow_protocol::{Epoch, Position};
use tallow_wallet::Refused;

/// Checking a proof costs as much as making it. A wrong signature is also caught when its coin is refused.
const VERIFY_ONE_IN: usize = 8;

struct Judge<'a> {
    crowd: &'a Crowd,
    world: &'a World,
    lost: Lost,
    /// The spend behind each `spent_by` that the bank could give.
    spent_by: BTreeMap<Digest, usize>,
    committed: BTreeSet<usize>,
    /// The committed spend of each serial, by Y and then by keyset.
    serials: BTreeMap<Point, BTreeMap<KeysetId, usize>>,
    /// The committed spend of each output, and the amount that it paid for.
    outputs: BTreeMap<Name, (usize, u64)>,
    sales: BTreeMap<SaleId, usize>,
    /// When a client first had word of each spend.
    seen_at: BTreeMap<usize, Duration>,
    signatures: BTreeMap<Name, BlindSignature>,
    bookings: BTreeMap<Booking, usize>,
    /// The number that the feed gave to each melt.
    payouts: BTreeMap<usize, u64>,
    deposits: deposits::Deposits,
}

/// The spends that one answer shows to be committed, and the committed ones that it says are not.
#[derive(Default)]
struct Testimony {
    shown: Vec<usize>,
    denied: Vec<usize>,
}

/// With `complete`, the run reached its end, so every spend has been settled and the whole log is known.
pub(super) fn judge(crowd: &Crowd, world: &World, complete: bool) -> Result<(), Violation> {
    let spent_by = crowd
        .spends
        .iter()
        .enumerate()
        .flat_map(|(index, spend)| spend.inputs.iter().map(move |input| (spend.id.spent_by(&input.y), index)));
    let (committed, serials, outputs, seen_at, signatures, bookings, payouts) = Default::default();
    let mut judge = Judge {
        crowd,
        world,
        lost: Lost::new(crowd, world),
        spent_by: spent_by.collect(),
        committed,
        serials,
        outputs,
        sales: BTreeMap::new(),
        seen_at,
        signatures,
        bookings,
        payouts,
        deposits: Default::default(),
    };
    judge.find_owners(complete)?;
    judge.check_redemptions()?;
    judge.find_bookings()?;
    judge.find_deposits(complete)?;
    for exchange in &crowd.exchanges {
        let call = exchange.call;
        judge.check(exchange).map_err(|found| found.breach.because(format!("call {call}: {}", found.detail)))?;
    }
    judge.check_closings()?;
    if complete { judge.check_mending().and_then(|()| judge.balance()) } else { Ok(()) }
}

impl Judge<'_> {
    fn spend(&self, index: usize) -> &Spend {
        &self.crowd.spends[index]
    }

    /// The surviving books may count a spend although some of its records are lost.
    fn is_either_lost(&self, one: usize, other: usize) -> bool {
        self.lost.spends.contains(&one) || self.lost.spends.contains(&other)
    }

    /// The committed spends of a locked input's secret under other keysets.
    fn twins_of(&self, input: &Input) -> impl Iterator<Item = usize> {
        let spends = self.serials.get(&input.y).filter(|_| lock::is_condition(&input.proof.secret));
        spends.into_iter().flatten().filter(|(id, _)| **id != input.proof.id).map(|(_, spend)| *spend)
    }

    /// Whether two of its locked inputs are twins, or one has a twin that had committed by the time of the answer.
    fn has_twin(&self, spend: &Spend, exchange: &Exchange) -> bool {
        let log = self.world.log().spends();
        let came_first = |twin| log.get(&self.spend(twin).id).is_none_or(|it| it.at <= exchange.answered_at);
        let is_beside = |one: &Input| spend.inputs.iter().any(|it| it.y == one.y && it.proof.id != one.proof.id);
        let mut locked = spend.inputs.iter().filter(|input| lock::is_condition(&input.proof.secret));
        locked.any(|input| is_beside(input) || self.twins_of(input).any(came_first))
    }

    fn find_owners(&mut self, complete: bool) -> Result<(), Violation> {
        for Exchange { question, answer, .. } in &self.crowd.exchanges {
            match (question, answer) {
                (Question::Spend { spend, .. }, Answer::Cleared(_)) => _ = self.committed.insert(*spend),
                (_, Answer::States(states)) => {
                    let digests = states.iter().flatten().filter_map(|spent| spent.spent_by);
                    self.committed.extend(digests.filter_map(|digest| self.spent_by.get(&digest)));
                }
                _ => {}
            }
        }
        self.committed.retain(|index| !self.lost.spends.contains(index));
        let mut unsaved = None;
        for (index, spend) in self.crowd.spends.iter().enumerate() {
            if let Some(Committed { position, .. }) = self.world.log().spends().get(&spend.id) {
                let keys = &self.world.log().view_at(*position).treasury_keys;
                let is_late = matches!(spend.standing, Standing::Note(key) if !keys.contains(&key));
                // A rejection that has happened needs no key to be listed again after a loss.
                let is_repeat =
                    matches!(spend.form, super::history::Form::Reject { .. }) && self.world.log().only_lists(&spend.id);
                require!(
                    !is_late || is_repeat,
                    ValueCreated,
                    "spend {index} committed after its treasury key was replaced"
                );
                self.committed.insert(index);
            } else if self.committed.contains(&index) {
                unsaved = Some(index);
            } else {
                continue;
            }
            if let Standing::Fraud(trick) = spend.standing {
                return Err(Breach::ValueCreated.because(format!("spend {index} committed although {trick}")));
            }
            for input in &spend.inputs {
                let rival = self.serials.entry(input.y).or_default().insert(input.proof.id, index);
                let rival = rival.filter(|rival| !self.is_either_lost(*rival, index));
                require!(rival.is_none(), DoubleSpend, "spends {rival:?} and {index} both took serial {}", input.y);
                let twin = self.twins_of(input).find(|twin| !self.is_either_lost(*twin, index));
                require!(twin.is_none(), DoubleSpend, "spends {twin:?} and {index} both opened the lock {}", input.y);
            }
            let rival = spend.sale.and_then(|sale| self.sales.insert(sale.name, index));
            let rival = rival.filter(|rival| !self.is_either_lost(*rival, index));
            require!(rival.is_none(), DoubleSpend, "spends {rival:?} and {index} both collected one sale");
            for output in &spend.outputs {
                let rival = self.outputs.insert(output.name(), (index, output.message.amount));
                let rival = rival.filter(|(rival, _)| !self.is_either_lost(*rival, index));
                require!(rival.is_none(), Burned, "spends {rival:?} and {index} both paid for {}", output.message.b);
            }
        }
        require!(!complete || unsaved.is_none(), NotSaved, "a client saw spend {unsaved:?}, which the log lacks");
        Ok(())
    }

    /// Exchanges come in the order of their answers.
    fn check(&mut self, exchange: &Exchange) -> Result<(), Violation> {
        let Testimony { shown, denied } = self.hear(exchange)?;
        for spend in denied {
            if self.is_on_other_side(spend, exchange) {
                continue;
            }
            let seen_at = self.seen_at.get(&spend).filter(|seen_at| **seen_at <= exchange.sent_at);
            require!(seen_at.is_none(), Forgotten, "spend {spend} is denied, but was seen at {seen_at:?}");
            // This is more than the third promise asks, but the read index gives it, and it needs no lucky witness.
            let committed_at = self
                .world
                .log()
                .spends()
                .get(&self.spend(spend).id)
                .map(|it| it.at)
                .filter(|at| *at < exchange.sent_at);
            require!(committed_at.is_none(), Forgotten, "spend {spend} is denied, but committed at {committed_at:?}");
            require!(!shown.contains(&spend), Torn, "spend {spend} is shown in part");
        }
        shown.into_iter().for_each(|spend| _ = self.seen_at.entry(spend).or_insert(exchange.answered_at));
        Ok(())
    }

    /// Until a recovery chooses between them, each side of an excused fork denies what only the other committed.
    ///
    /// The other side must have spoken during the call. An image that has only confirmed a read index denies too.
    fn is_on_other_side(&self, spend: usize, exchange: &Exchange) -> bool {
        let committed = self.world.log().spends().get(&self.spend(spend).id);
        committed.is_some_and(|committed| self.was_answered_without(committed.position, exchange))
    }

    /// Whether the answer could rest on a history that lacks this entry.
    fn was_answered_without(&self, position: Position, exchange: &Exchange) -> bool {
        let (observer, during) = (&self.world.observer, exchange.sent_at..=exchange.answered_at);
        observer.excuses.stale_read_indexes.iter().any(|(at, given)| during.contains(at) && *given < position)
            || observer.tree.ran_without(position, during.clone())
                && observer.excuses.has_foreign_grounds(&during, &observer.tree)
    }

    /// Checks an answer by itself.
    fn hear(&mut self, exchange: &Exchange) -> Result<Testimony, Violation> {
        let (mut shown, mut denied, tree) = (Vec::new(), Vec::new(), &self.world.observer.tree);
        match (&exchange.question, &exchange.answer) {
            // No loss excuses this, while the bank has all that the refusal rested on.
            (Question::Spend { spend, spoiled: false, .. }, Answer::Refused(refused))
                if tree.was_revived(&self.spend(*spend).id) && tree.has_all_until(exchange.answered_at) =>
            {
                return Err(
                    Breach::Contradicted.because(format!("a recovery cleared spend {spend}, which got {refused:?}"))
                );
            }
            (Question::Spend { spend, .. } | Question::Quote(spend), _) if self.lost.touches(self.spend(*spend)) => {}
            (Question::Spend { spend, outputs, .. }, Answer::Cleared(signatures)) => {
                if let Standing::Refund(locktime) = self.spend(*spend).standing {
                    require!(
                        has_come(self.world, locktime + 1, exchange),
                        WrongAnswer,
                        "spend {spend} was refunded early"
                    );
                }
                self.check_signatures(outputs, signatures)?;
                shown.push(*spend);
            }
            (Question::Spend { spend, spoiled, .. }, Answer::Refused(refused)) => {
                // This code has the core system give the money back, so it says that the payment has funded nothing.
                denied.extend(self.funded_by_payment_of(*spend).filter(|_| refused.is(Code::QuotePaid)));
                shown.extend(self.check_refusal(*spend, *spoiled, refused, exchange)?);
            }
            (Question::Spend { spend, .. }, Answer::NotExpired) if self.spend(*spend).form == Form::Redemption => {}
            (Question::Spend { spend, .. }, Answer::TooOld) if self.spend(*spend).form != Form::Redemption => {
                self.check_too_old(self.spend(*spend).inputs.iter().map(|input| input.proof.id), exchange)?;
            }
            (Question::Restore(outputs), Answer::TooOld) => {
                self.check_too_old(outputs.iter().map(|output| output.id), exchange)?;
            }
            (Question::Restore(asked), Answer::Restored(restored)) => {
                self.check_signatures(&restored.outputs, &restored.signatures)?;
                for output in asked.iter().filter(|output| !self.lost.outputs.contains(&(output.id, output.b))) {
                    let given = restored.outputs.iter().any(|it| (it.id, it.b) == (output.id, output.b));
                    let owner = self.outputs.get(&(output.id, output.b)).map(|(spend, _)| *spend);
                    if given { &mut shown } else { &mut denied }.extend(owner);
                }
            }
            (Question::Status(request), Answer::States(states)) if states.len() == request.ys.len() => {
                for (y, state) in request.ys.iter().zip(states).filter(|(y, _)| !self.lost.serials.contains(y)) {
                    let in_scope = |(keyset, _): &(&KeysetId, _)| request.keyset.is_none_or(|only| only == **keyset);
                    let owners = self.serials.get(y).into_iter().flatten().filter(in_scope);
                    let owners: Vec<_> = owners.map(|(_, spend)| *spend).collect();
                    match state {
                        Some(spent) => shown.extend(self.check_spent(y, spent, &owners, request, exchange)?),
                        None => denied.extend(owners),
                    }
                }
            }
            (Question::Spend { spend, .. } | Question::Quote(spend), Answer::Quote(state)) => {
                return self.check_quote(*spend, *state);
            }
            (Question::Sales(sales), Answer::Sales(states)) if sales.len() == states.len() => {
                return self.check_sales(sales, states, exchange);
            }
            (Question::Deposits { after, .. }, Answer::Deposits(page)) => return self.check_deposits(*after, page),
            (Question::Payouts { after, .. }, Answer::Payouts(page)) => return self.check_payouts(*after, page),
            (Question::Acknowledge { .. }, Answer::Cleared(_)) | (Question::Doubtful { .. }, Answer::Doubtful(_)) => {}
            (Question::Mark { seen, .. }, Answer::Mark(new)) => self.check_mark(seen.as_ref(), new)?,
            (Question::Status(StatusRequest { keyset: Some(id), .. }), Answer::Refused(refused))
                if self.lost.explains_unknown(refused, &[*id], exchange.answered_at) => {}
            (Question::Restore(outputs), Answer::Refused(refused))
                if self.lost.explains_unknown(
                    refused,
                    &Vec::from_iter(outputs.iter().map(|it| it.id)),
                    exchange.answered_at,
                ) => {}
            (_, Answer::Refused(refused)) => self.check_core_refusal(exchange, refused)?,
            (question, answer) => return Err(Breach::WrongAnswer.because(format!("{question:?} got {answer:?}"))),
        }
        Ok(Testimony { shown, denied })
    }

    fn check_signatures(&mut self, outputs: &[BlindedMessage], signatures: &[BlindSignature]) -> Result<(), Violation> {
        require!(outputs.len() == signatures.len(), Burned, "there are {} signatures", signatures.len());
        for (&BlindedMessage { id, amount, b }, signature) in outputs.iter().zip(signatures) {
            if self.lost.outputs.contains(&(id, b)) {
                continue;
            }
            let paid = self.outputs.get(&(id, b)).map(|(_, amount)| *amount);
            require!(paid == Some(amount), ValueCreated, "{b} is signed for {amount}, but {paid:?} was paid");
            require!((signature.id, signature.amount) == (id, amount), Burned, "{b} got {signature:?}");
            match self.signatures.insert((id, b), *signature) {
                Some(first) => require!(first == *signature, RetryDiffers, "{b} got {first:?}, then {signature:?}"),
                None if self.signatures.len().is_multiple_of(VERIFY_ONE_IN) => {
                    let signed = Signed { c: signature.c.0, e: signature.dleq.e.0, s: signature.dleq.s.0 };
                    let key = self.crowd.keysets.get(&id).keys[&amount];
                    require!(wallet::verify_proof(&key.0, &b.0, &signed), Burned, "the proof for {b} is false");
                }
                None => {}
            }
        }
        Ok(())
    }

    /// Returns the rival that the refusal shows to be committed, if it can be only one.
    fn check_refusal(
        &self,
        index: usize,
        spoiled: bool,
        refused: &Refused,
        exchange: &Exchange,
    ) -> Result<Option<usize>, Violation> {
        let spend = self.spend(index);
        // An input of another kind changes the fee.
        let has_fee = |input: &Input| self.crowd.keysets.get(&input.proof.id).info.input_fee_ppk > 0;
        let is_for_spoiling = refused.is(Code::ProofInvalid)
            || refused.is(Code::Unbalanced) && spend.inputs.iter().any(has_fee)
            || refused.is(Code::Malformed) && spend.form == Form::Redemption;
        if spoiled && is_for_spoiling || matches!(spend.standing, Standing::Fraud(_)) {
            return Ok(None);
        }
        let inputs: Vec<_> = spend.inputs.iter().map(|input| input.proof.id).collect();
        let outputs: Vec<_> = spend.outputs.iter().map(|output| output.message.id).collect();
        let is_about_treasury_key = matches!(spend.standing, Standing::Note(_))
            && (refused.is(Code::ProofInvalid) || refused.is(Code::SignatureInvalid));
        let has_bare_coin = spend.inputs.iter().any(|it| matches!(it.proof.backing, tallow_cashu::Backing::Coin(_)));
        let lacks_origin = |input: &Input| {
            let paid_by = lost::origin(input).and_then(|name| self.outputs.get(&name));
            self.lost.has_origin_of(input) || paid_by.is_some_and(|(payer, _)| self.is_on_other_side(*payer, exchange))
        };
        let is_for_bare_quote = refused.is(Code::PubkeyInvalid)
            && matches!(spend.form, Form::Mint(quote) if quote.pubkey.is_none() && !matches!(quote.version, tallow_cashu::treasury::QuoteVersion::PasswordRefund { .. }));
        let has_lost_revocation = self.lost.revoked_at.is_some_and(|at| at <= exchange.answered_at);
        if self.lost.explains(refused, &inputs, &outputs, exchange.answered_at)
            || refused.is(Code::ProofInvalid) && spend.inputs.iter().any(lacks_origin)
            || refused.is(Code::KeysetRevoked) && has_lost_revocation && has_bare_coin
            || is_for_bare_quote && has_lost_revocation
            || self.lost.has_key_change && is_about_treasury_key
            || is_about_treasury_key && matches!(spend.standing, Standing::Note(key) if self.was_dropped(&key, exchange))
            // Its output was found on one side of a fork, and its input was absent on the other.
            || (refused.is(Code::AlreadySigned) || refused.is(Code::SaleCollected)) && self.is_on_other_side(index, exchange)
        {
            return Ok(None);
        }
        if refused.is(Code::SaleExpired) {
            return self.check_sale_expired(index, exchange).map(|()| None);
        }
        require!(!self.committed.contains(&index), Contradicted, "spend {index} is committed, yet got {refused}");
        let view = self.world.log().view();
        let mut rivals = BTreeSet::<&usize>::new();
        let has_grounds = if refused.is(Code::AlreadySpent) {
            rivals.extend(spend.inputs.iter().filter_map(|input| self.serials.get(&input.y)?.get(&input.proof.id)));
            let redeemed = spend.inputs.iter().filter(|_| spend.form == Form::Redemption);
            rivals.extend(redeemed.flat_map(|input| self.shared_tombstones(input, exchange)));
            !rivals.is_empty()
        } else if refused.is(Code::AlreadySigned) {
            rivals.extend(spend.outputs.iter().filter_map(|output| Some(&self.outputs.get(&output.name())?.0)));
            !rivals.is_empty()
        } else if refused.is(Code::SaleCollected) {
            rivals.extend(spend.sale.and_then(|sale| self.sales.get(&sale.name)));
            !rivals.is_empty()
        } else if refused.is(Code::QuotePaid) || refused.is(Code::QuoteIssued) {
            rivals.extend(spend.form.booking().and_then(|booking| self.bookings.get(&booking)));
            !rivals.is_empty()
        } else if refused.is(Code::PaymentReused) {
            rivals.extend(self.funded_by_payment_of(index));
            !rivals.is_empty()
        } else if refused.is(Code::KeysetExpired) && spend.form != Form::Redemption {
            spend.inputs.iter().any(|input| has_come(self.world, self.expiry(&input.proof.id), exchange))
        } else if refused.is(Code::KeysetInactive) {
            let retires_at = |id| {
                let epochs = view.epochs.iter().filter(|epoch| epoch.expires_at == self.expiry(id));
                // A locked mint may use only the active keyset.
                let overlap = |epoch: &Epoch| {
                    if spend.signature.is_some() && spend.form != Form::Redemption {
                        0
                    } else {
                        epoch.schedule(0).overlap()
                    }
                };
                epochs.map(|epoch| epoch.ends_at + overlap(epoch)).min().unwrap_or(u64::MAX)
            };
            let reseeded = view.active_epoch().seed != view.epochs[0].seed;
            reseeded
                || spend.outputs.iter().any(|output| has_come(self.world, retires_at(&output.message.id), exchange))
        } else if refused.is(Code::KeysetRevoked) {
            let mut bare = spend.inputs.iter().map(|input| &input.proof).filter(|it| it.backing.factor().is_none());
            bare.any(|coin| view.epochs.iter().any(|it| it.revoked && it.expires_at == self.expiry(&coin.id)))
        } else if is_for_bare_quote {
            view.epochs.iter().any(|epoch| epoch.revoked)
        } else if refused.is(Code::ProofInvalid) && self.has_twin(spend, exchange) {
            true
        } else {
            (refused.is(Code::ProofInvalid) || refused.is(Code::SignatureInvalid))
                && matches!(spend.standing, Standing::Note(key) if self.is_replaced(&key))
        };
        require!(has_grounds, WrongAnswer, "spend {index} got {refused} without grounds");
        Ok(rivals.first().filter(|_| rivals.len() == 1).map(|rival| **rival))
    }

    fn check_too_old(&self, mut keysets: impl Iterator<Item = KeysetId>, exchange: &Exchange) -> Result<(), Violation> {
        let archived =
            keysets.any(|id| has_come(self.world, self.expiry(&id) + self.world.setup.schedule.retry_window, exchange));
        require!(archived, RetryDiffers, "it is too old to tell before the retry window has ended");
        Ok(())
    }

    /// Returns the spend that the state shows to be committed, if it can be only one.
    fn check_spent(
        &self,
        y: &Point,
        spent: &Spent,
        owners: &[usize],
        request: &StatusRequest,
        exchange: &Exchange,
    ) -> Result<Option<usize>, Violation> {
        require!(self.serials.contains_key(y), Burned, "{y} is spent, but by no spend");
        let Some(spent_by) = spent.spent_by else {
            // This is a tombstone. It names no keyset, so it may answer for any that is archived, and for no other.
            let spends = &self.serials[y];
            self.check_too_old(spends.keys().copied(), exchange)?;
            request.keyset.map_or(Ok(()), |named| self.check_too_old([named].into_iter(), exchange))?;
            return Ok(spends.values().next().copied().filter(|_| spends.len() == 1));
        };
        let Some(&owner) = owners.iter().find(|owner| self.spend(**owner).id.spent_by(y) == spent_by) else {
            return Err(Breach::WrongAnswer.because(format!("{y} is not spent by {owners:?}")));
        };
        let mut coins = self.spend(owner).inputs.iter().filter(|input| input.y == *y).map(|input| &input.proof);
        let fits = coins.any(|coin| {
            let receipt_fits = spent.receipt.as_ref().is_some_and(|receipt| {
                let key = self.world.log().view().charter.receipt_key;
                (receipt.id, receipt.amount, receipt.y, receipt.spent_by) == (coin.id, coin.amount, *y, spent_by)
                    && tallow_wallet::is_signed(receipt, &key)
            });
            let witness = coin.witness.as_deref().filter(|_| lock::is_condition(&coin.secret));
            let keyset_fits = spent.keyset.is_none_or(|id| id == coin.id);
            keyset_fits && receipt_fits == request.receipts && spent.witness.as_deref().map(str::trim_end) == witness
        });
        require!(fits, WrongAnswer, "{spent:?} has the wrong keyset, witness or receipt for spend {owner}");
        Ok(Some(owner))
    }

    fn expiry(&self, id: &KeysetId) -> u64 {
        self.crowd.keysets.get(id).info.final_expiry.expect("every keyset expires")
    }
}

/// Whether a healthy clock could have shown this second by the time of the answer.
fn has_come(world: &World, second: u64, exchange: &Exchange) -> bool {
    (true_wall_clock(exchange.answered_at) + world.setup.time_error_max()).as_secs() >= second
}
