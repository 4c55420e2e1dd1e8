//! A spend: decode and verify, read, check notes and locks, claim, sign.

pub(super) mod change_record;
pub(super) mod deal;
pub(super) mod recoup;
pub(super) mod redemption;
pub(super) mod terms;
pub(super) mod witnesses;

use crate::compact::Few;
use crate::keyring::KeyName;
use crate::task::after_loss::mending::{self, Mending, Whole};
use crate::task::queries::survey::Survey;
use crate::task::treasury::refund::{self, CoinsHash, Holder};
use crate::task::treasury::traces::Traces;
use crate::task::{
    Claimed, Need, Progress, Reading, Setting, Stop, blind_signature, on_curve, queries::sales, treasury::filing,
    unexpected,
};
use crate::work::{Check, Checked, Decoded, Raw};
use change_record::ChangeRecord;
use deal::Deal;
use recoup::Recoup;
use std::collections::BTreeSet;
use std::sync::Arc;
use tallow_cashu::limits::WITNESS_BYTES_MAX;
use tallow_cashu::{Backing, Code, Hex, Refusal, SaleNames, bound_note_digest, lock, note_digest};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{
    BOOKS, CHANGE, Claim, Epoch, EpochState, Key, Kind, Position, Provisos, TABS, Table, View, Write, displaced,
};

pub(super) struct Spend {
    /// The key of each input, and then of each output to sign.
    names: Few<KeyName>,
    /// Their points, once decoded, and then those of any spare blanks.
    points: Few<Decoded>,
    change_record: Option<Box<ChangeRecord>>,
    recoup: Option<Box<Recoup>>,
    /// For a melt's refund.
    coins_hash: CoinsHash,
    /// The record that the mint of a refund [may need](refund::needs_stub).
    stub: Option<Box<Lookup>>,
    /// What it will write, inputs first. Empty until the points are decoded.
    claim: Claim,
    /// What the next claim will say of its keys.
    absent_at: Position,
    verified: Verified,
    /// The inputs' locks. They are read while the secrets are still in the cache.
    locks: lock::Locks,
    /// The indexes of those that do not name their keyset, and so may have a twin under another.
    unbound: Box<[usize]>,
    /// Where else its sale may be filed.
    other_expiries: Vec<Lookup>,
    /// How many of those, at the end, are in periods that may be deleted.
    past_count: usize,
    /// Whether those were chosen by a view that no leader had confirmed, whose time may be years behind.
    is_drafted_blind: bool,
    /// Whether the bank signed every coin. It counts only after the read, since a retry need not bring the signatures.
    are_coins_genuine: bool,
    /// Whether a lock was checked after its locktime.
    relies_on_time: bool,
    /// Whether its reads must not end at the first input that is found.
    needs_every_input: bool,
    /// The keys of the outputs that a loss has [left](mending::is_remnant) of this spend, as of the last read.
    remnants: Box<[Key]>,
    /// If it is a retry, the position by which its spend had committed.
    committed_by: Option<Position>,
    /// Present once a retry has its answer, in a bank that may have lost some of its records.
    mending: Option<Box<Mending>>,
    /// Present once rivals are found to hold its inputs, in a bank that may have pooled it all the same.
    displacement: Option<Box<Survey>>,
    /// An outcome that stands unless the spend committed by this position. No later claim of it can commit.
    barred: Option<Box<(Position, Outcome)>>,
}

/// The answers to the look-ups of [`Spend::read`], by what they are about.
struct Answers<'a> {
    inputs: &'a [Answer],
    /// For the rest of the claim's writes, and then for its sale under other expiries.
    outputs: &'a [Answer],
    twins: &'a [Answer],
    stub: &'a [Answer],
    origins: &'a [Answer],
    /// For each redeemed coin, in its own keyset.
    before_expiry: &'a [Answer],
    prerequisite: &'a [Answer],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verified {
    Nothing,
    Signatures,
    Everything,
}

impl Spend {
    pub fn start(deal: Deal, setting: &Setting) -> Result<(Self, Need), Stop> {
        sales::check_names(deal)?;
        deal.check_refund(setting.known)?;
        let locks = lock::Locks::read(deal.inputs());
        let change_record = ChangeRecord::of(deal, !locks.is_empty(), setting.known)?;
        let change = change_record.as_ref().map_or(0, |it| it.change);
        let mut names = terms::key_names(deal, change, setting.known)?;
        names.extend(change_record.iter().flat_map(|it| &it.paid).map(|(_, name)| *name));
        let outputs = if change > 0 { deal.blanks() } else { deal.outputs() };
        let provisos = Provisos { has_unbound_lock: locks.unbound().next().is_some(), ..Provisos::default() };
        let spend = Self {
            recoup: Recoup::of(deal, &names),
            names,
            change_record,
            coins_hash: CoinsHash::default(),
            stub: deal.stub_lookup(setting.known).map(Box::new),
            points: Few::new(),
            claim: Claim { payout: deal.payout(), provisos, ..Claim::blank() },
            absent_at: 0,
            verified: Verified::Nothing,
            unbound: locks.unbound().collect(),
            locks,
            other_expiries: Vec::new(),
            past_count: 0,
            is_drafted_blind: false,
            are_coins_genuine: false,
            relies_on_time: false,
            needs_every_input: false,
            remnants: Box::default(),
            committed_by: None,
            mending: None,
            displacement: None,
            barred: None,
        };
        let secret = |index| Raw::Secret(Arc::clone(setting.operation), index, spend.names[index]);
        let outputs = outputs.iter().map(|output| Raw::Point(Table::Outputs, output.b));
        let mut items: Few<_> = (0..deal.inputs().len()).map(secret).chain(outputs).collect();
        if let Some(recoup) = &spend.recoup {
            items.extend(recoup.to_decode(setting));
        }
        Ok((spend, Need::Decode(items)))
    }

    pub fn advance(&mut self, progress: Progress, deal: Deal, setting: &Setting) -> Result<Need, Stop> {
        let view = setting.known.view;
        match progress {
            _ if let Some(mending) = &mut self.mending => mending.advance(progress, deal, setting.known),
            // An output that cannot be signed is refused here, before the coins are at stake.
            Progress::Decoded(decoded) => {
                self.points = on_curve(decoded)?;
                if let Some(others) = self.recoup.as_mut().map(|recoup| recoup.take_decoded(&self.points)) {
                    self.points.truncate(others);
                }
                let mut inputs = deal.inputs().iter().zip(&self.points);
                self.are_coins_genuine =
                    inputs.all(|(input, y)| y.is_genuine || matches!(input.backing, Backing::Note(_)));
                self.draft_claim(deal, setting);
                Ok(self.read(setting.refreshed.unwrap_or(0), deal, setting))
            }
            Progress::Read(_)
                if let Some(change_record) = self.change_record.as_mut().filter(|it| it.is_looking_up()) =>
            {
                Ok(change_record
                    .advance(progress, deal, &self.points[deal.inputs().len()..], setting.known)?
                    .unwrap_or_else(|| Need::SignAgain(self.to_sign(deal))))
            }
            Progress::Read(_) if let Some(survey) = &mut self.displacement => match survey.advance(progress) {
                Some(need) => Ok(need),
                None if survey.answers.iter().all(|it| *it == Answer::Absent) => Err(deal.input_taken().into()),
                None if survey.answers.iter().any(|it| matches!(it, Answer::Found(_))) => {
                    let found_by = survey.found_by;
                    Ok(self.repeat(found_by, deal, setting))
                }
                None => Err(Doubt::Unavailable.into()),
            },
            Progress::Read(reading) => self.judge(&reading, deal, setting),
            Progress::Checked(results) => match all_hold(&results, deal) {
                // A copy may have cleared after our read, and before the treasury's key was replaced. Until the task has been
                // refreshed, it starts again anyway.
                Err(Stop::Unsure(refusal @ (Outcome::Refused(_) | Outcome::Unauthorized(_))))
                    if self.claim.is_by_treasury() && setting.refreshed.is_some() && self.absent_at < view.version =>
                {
                    self.barred = Some((view.version, refusal).into());
                    Ok(self.read(view.version, deal, setting))
                }
                held => {
                    held?;
                    self.lock_refund(&results);
                    self.check_locks_or_claim(deal, setting)
                }
            },
            Progress::Claimed(Claimed::Committed) => {
                self.assert_paid_for(deal);
                Ok(Need::Sign(self.to_sign(deal)))
            }
            Progress::Claimed(Claimed::ReadAgain(position)) => Ok(self.read(position, deal, setting)),
            Progress::Claimed(Claimed::Barred(doubt)) => Err(doubt.into()),
            Progress::Signed(signed) => {
                let change = self.change_record.as_ref().map(|it| it.outputs(deal));
                let signed = change.as_deref().unwrap_or(deal.outputs()).iter().zip(&signed);
                let signatures = signed.map(|(output, signed)| blind_signature(output.id, output.amount, signed));
                let holder = self.change_record.as_ref().map_or(Holder::Bearer, |it| it.holder);
                let outcome = deal.success(signatures.collect(), holder, self.coins_hash, setting.known)?;
                let Some(position) = self.committed_by.filter(|_| setting.known.may_have_lost_records()) else {
                    return Ok(Need::Reply(outcome));
                };
                let (mending, need) =
                    Mending::start(self.whole(deal), deal, outcome, position.max(setting.refreshed.unwrap_or(0)));
                self.mending = Some(mending.into());
                Ok(need)
            }
            Progress::Refreshed(_)
            | Progress::Unrefreshed
            | Progress::Attested(_)
            | Progress::Mark(_)
            | Progress::Feeds { .. }
            | Progress::Statements(_) => unexpected(&progress),
        }
    }

    pub fn inputs(&self, deal: Deal) -> &[Decoded] {
        self.points.get(..deal.inputs().len()).unwrap_or_default()
    }

    fn draft_claim(&mut self, deal: Deal, setting: &Setting) {
        let inputs = deal.inputs();
        let write = |(index, (name, decoded)): (usize, (&KeyName, &Decoded))| {
            let (kind, witness) = match inputs.get(index).map(|input| input.backing) {
                Some(Backing::Note(_)) => (Kind::Note, None),
                Some(_) if !self.locks.is_empty() || inputs[index].witness.is_some() => {
                    (Kind::Coin, self.locks.witness_to_record(inputs, index))
                }
                Some(_) => (Kind::Coin, None),
                None => (Kind::Output, None),
            };
            let witness = witness.map(tallow_protocol::witness::pack);
            Write { epoch: name.epoch, key: decoded.key, kind, denomination: name.denomination, witness }
        };
        let booked = |booking: Option<deal::Booking>| booking.into_iter().flat_map(|each| each.writes(setting.known));
        self.claim.writes.reserve_exact(self.names.len() + usize::from(deal.sale().is_some()));
        self.claim.writes.extend(booked(deal.booked_input()));
        self.claim.writes.extend(self.names.iter().zip(&self.points).enumerate().map(write));
        redemption::file_inputs(deal, &mut self.claim.writes);
        witnesses::share(&mut self.claim.writes);
        self.claim.writes.extend(booked(deal.booked_output()));
        if let Deal::Melt(melt) = deal {
            self.claim.writes.extend(filing::tabs(&melt.quote, setting.known));
        }
        // It comes last, so that a wallet hears of signed outputs first.
        for sale in deal.sale().into_iter().flat_map(SaleNames::iter) {
            let write = sales::write(&sale, setting.known);
            self.other_expiries.extend(sales::lookups(&sale, setting.known).filter(|it| *it != deal::lookup(&write)));
            self.claim.writes.push(write);
        }
        if let Some(names) = deal.sale() {
            let present_count = self.other_expiries.len();
            self.other_expiries.extend(names.iter().flat_map(|sale| sales::past_lookups(&sale, setting.known)));
            self.past_count = self.other_expiries.len() - present_count;
            self.is_drafted_blind = !setting.known.is_synced;
        }
        let has_change = self.change_record.as_ref().is_some_and(|it| it.change > 0);
        let input_side = deal.input_side(self.points.iter().map(|y| Hex(y.point.to_bytes())));
        self.claim.spend = deal.id(input_side, has_change);
        if let Deal::Melt(melt) = deal {
            self.coins_hash = refund::coins_hash(&input_side);
            self.claim.writes.extend(refund::stub(&melt.quote, self.coins_hash, setting.known));
        }
        if let Some(recoup) = &self.recoup {
            self.claim.writes.extend(recoup.vouchers(deal, &self.names, &self.claim.spend, setting.known));
        }
        if self.change_record.is_some() {
            let copy = |input| change_record::beside(input, &self.claim.spend, setting.known);
            self.claim.writes.extend(self.points[..inputs.len()].iter().map(copy));
        }
    }

    /// Gives a melt's refund to the key that has opened every lock, if one has. Any less would let a payer take it, by adding
    /// a coin that it had locked to itself and signed.
    fn lock_refund(&mut self, results: &[Checked]) {
        let common = results.first().filter(|first| results.iter().all(|it| it == *first));
        if let (Some(&Checked::OpenedBy(key)), Some(change_record)) = (common, &mut self.change_record) {
            change_record.holder = Holder::Key(key);
        }
    }

    /// How many of its look-ups, from the first, end the read as soon as one of them finds a record.
    pub fn settling_count(&self) -> usize {
        if self.needs_every_input || self.committed_by.is_some() { 0 } else { self.input_count() }
    }

    /// How many of its writes are inputs.
    fn input_count(&self) -> usize {
        self.claim.writes.iter().take_while(|write| write.kind != Kind::Output).count()
    }

    /// Looks up every key that it will write, and all else that decides whether it may, in the order of [`Answers`].
    fn read(&self, position_min: Position, deal: Deal, setting: &Setting) -> Need {
        let own = self.claim.writes.iter().map(deal::lookup).chain(self.other_expiries.iter().copied());
        let twins = self.unbound.iter().map(|&index| Lookup { key: self.points[index].key, scope: Scope::AllSerials });
        let mut lookups: Few<_> = own.chain(twins).chain(self.stub.as_deref().copied()).collect();
        if let Some(recoup) = &self.recoup {
            lookups.extend(recoup.lookups());
        }
        if deal.is_redemption() {
            lookups.extend(redemption::lookups(deal, &self.claim));
        }
        if let Some(request) = deal.prerequisite() {
            lookups.extend(Traces::lookups(&request, setting.known));
        }
        Need::Read(lookups, position_min)
    }

    fn sort<'a>(&self, mut answers: &'a [Answer], deal: Deal) -> Answers<'a> {
        let mut next = |count: usize| answers.split_off(..count).expect("each look-up has its answer");
        let input_count = self.input_count();
        Answers {
            inputs: next(input_count),
            outputs: next(self.claim.writes.len() - input_count + self.other_expiries.len()),
            twins: next(self.unbound.len()),
            stub: next(self.stub.iter().len()),
            origins: next(self.recoup.as_ref().map_or(0, |it| it.lookups().len())),
            before_expiry: next(redemption::coin_count(deal)),
            prerequisite: answers,
        }
    }

    /// Whether a locked secret is spent under another keyset, by an earlier spend or by this one. A witness signs the
    /// secret alone and is published, so it would open every such coin. The leader goes by key alone, and so sends back
    /// a claim whose twin commits after the read.
    fn has_twin(&self, twins: &[Answer]) -> bool {
        let keys: BTreeSet<_> = self.unbound.iter().map(|&index| self.points[index].key).collect();
        keys.len() < self.unbound.len() || twins.iter().any(|answer| *answer != Answer::Absent)
    }

    /// Decides what the records mean for this spend.
    fn judge(&mut self, reading: &Reading, deal: Deal, setting: &Setting) -> Result<Need, Stop> {
        let Answers { inputs, outputs, twins, stub, origins, before_expiry, prerequisite } =
            self.sort(&reading.answers, deal);
        // A retry is recognised before anything that can change with time. A spend writes all of its inputs or none, but
        // a recovery can leave them with the ids of rivals, and each of those spends was answered.
        // A melt's tabs and change records hold its spend id too.
        let records = inputs.iter().filter_map(|it| if let Answer::Found(record) = it { Some(record) } else { None });
        let is_own = |it: &Answer| matches!(it, Answer::Found(it) if it.spend == Some(self.claim.spend));
        if inputs.iter().chain(outputs).any(is_own) {
            return Ok(self.repeat(reading.found_by, deal, setting));
        }
        if records.clone().next().is_some() {
            if !setting.known.may_have_lost_records() {
                return Err(deal.input_taken().into());
            }
            self.needs_every_input = true;
            if reading.answers.contains(&Answer::Unavailable) {
                return Ok(self.read(reading.found_by, deal, setting));
            }
            let marks = records.flat_map(|held| displaced::rival(held, self.claim.spend));
            let lookups = marks.map(|it| Lookup { key: it.key, scope: Scope::EpochTable(it.epoch_table()) });
            let (survey, need) = Survey::start(lookups.collect(), Some(reading.found_by));
            self.displacement = Some(survey.into());
            return Ok(need);
        }
        if inputs.iter().any(|answer| *answer != Answer::Absent) {
            return Err(Doubt::TooOld.into());
        }

        if self.is_drafted_blind {
            return Err(Stop::Unsure(Outcome::Unknown(Doubt::Unavailable)));
        }

        // From here on we rely on the inputs being absent, which means something only at a position.
        let view = setting.known.view;
        let others = self.set_remnants_aside(outputs, setting);
        let outputs = others.as_deref().unwrap_or(outputs);
        let epoch_found = |answer: &Answer| if let Answer::Found(record) = answer { Some(record.epoch) } else { None };
        if self.barred.is_none() {
            let unbound = self.unbound.iter().map(|&index| self.names[index]);
            let barred = if redemption::was_spent(before_expiry) || redemption::was_redeemed(unbound, twins) {
                Some((reading.found_by, Outcome::Refused(deal.input_taken())))
            } else if self.has_twin(twins) {
                // After "already spent", a wallet would ask about its own coin, hear "unspent", and try again for ever.
                let twin = Refusal::new(Code::ProofInvalid, "a locked input's secret is spent under another keyset");
                Some((reading.found_by, Outcome::Refused(twin)))
            } else if let Some(epoch) = outputs.iter().find_map(epoch_found) {
                Some((reading.found_by, Outcome::Refused(deal.output_taken(epoch))))
            } else if deal.sale().is_some_and(|sale| sale.first.has_expired(view.time)) {
                // The leader appends no claim past its deadline.
                let late = Refusal::new(Code::SaleExpired, "the sale has expired");
                Some((setting.known.position, Outcome::Refused(late)))
            } else {
                let objection = redemption::objection(deal, &self.names, view);
                objection.or_else(|| self.epoch_objection(deal, view)).map(|outcome| (view.version, outcome))
            };
            self.barred = barred.map(Box::new);
        }
        let position_min = setting.refreshed.max(self.barred.as_deref().map(|(position, _)| *position)).unwrap_or(0);
        // A coin that was absent before its keyset expired may have been spent since.
        let position_min = if deal.is_redemption() { position_min.max(view.version) } else { position_min };
        if reading.absent_at < position_min {
            return Ok(self.read(position_min, deal, setting));
        }
        match self.barred.take().map(|it| *it) {
            // In a zone that was cut off through a recovery, its grounds may be in the history that was given up.
            Some((_, refusal @ Outcome::Refused(_))) => return Err(Stop::Unsure(refusal)),
            Some((_, doubt)) => return Err(Stop::Reply(doubt)),
            None => {}
        }
        // A store that a recovery took from a fork can have archived an epoch that issues here, and kept no outputs of it.
        // And if log time has gone back, a sale's name may have been used in a period that is deleted.
        if !sales::are_free(outputs, self.past_count) {
            return Err(Doubt::Unavailable.into());
        }
        if let Some(traces) = deal.prerequisite().map(|request| Traces::read(&request, prerequisite)) {
            // A recovery may have lost the inputs of a cancellation, and kept its outputs.
            if traces.is_cancelled {
                return Err(deal.input_taken().into());
            }
            if !traces.is_paid {
                return Err(Stop::Unsure(Outcome::Unknown(Doubt::NotPaid)));
            }
        }
        let lacks_stub = stub.iter().any(|answer| !matches!(answer, Answer::Found(_)));
        if lacks_stub && matches!(deal, Deal::Mint(mint) if refund::needs_stub(&mint.quote, view)) {
            return Err(Stop::Unsure(Outcome::Unknown(Doubt::NotPaid)));
        }
        if deal.mints_bare_quote() && view.epochs.iter().any(|epoch| epoch.revoked) {
            let detail = "a thief of the bank's keys may know this quote, and it has no pubkey; \
                          ask the bank to cancel it and repay you";
            return Err(Stop::Unsure(Outcome::Refused(Refusal::new(Code::PubkeyInvalid, detail))));
        }

        if self.recoup.as_ref().is_some_and(|recoup| !recoup.is_proven(origins)) {
            let unpaid = Refusal::new(Code::ProofInvalid, "no output on record fits a coin and its blinding factor");
            return Err(Stop::Unsure(Outcome::Refused(unpaid)));
        }

        self.absent_at = reading.absent_at;
        // Unlike a coin, the treasury's signature stops being valid when its key is replaced, and so does a bare quote,
        // or a password without a stub, at a revocation. Dating the claim no later than our view makes the leader send it
        // back if that has happened.
        if self.claim.is_by_treasury() || lacks_stub || deal.mints_bare_quote() {
            self.absent_at = self.absent_at.min(setting.known.position);
            self.verified = Verified::Nothing;
        }
        // Once another keyset is active, a copy may have been refused.
        let active_until = deal.signs_outputs(&self.locks).then(|| view.active_epoch().ends_at - 1);
        self.claim.provisos.deadline =
            deal.sale().and_then(|sale| sale.first.expiry).into_iter().chain(active_until).min();
        if self.relies_on_time {
            self.verified = Verified::Nothing;
        }
        match self.verified {
            Verified::Everything => Ok(self.to_claim(deal)),
            _ => self.verify(deal, setting),
        }
    }

    /// Notes the outputs that a loss has left of this spend. If there are any, returns the answers with those as absent.
    fn set_remnants_aside(&mut self, outputs: &[Answer], setting: &Setting) -> Option<Vec<Answer>> {
        if !setting.known.may_have_lost_records() {
            return None;
        }
        let writes = || self.claim.writes[self.input_count()..].iter().zip(outputs);
        let is_remnant = |(write, answer): &(&Write, &Answer)| mending::is_remnant(write, answer, &self.claim.spend);
        let remnants: Box<[Key]> = writes().filter(is_remnant).map(|(write, _)| write.key).collect();
        let others = (!remnants.is_empty()).then(|| {
            let own = writes().map(|it| if is_remnant(&it) { Answer::Absent } else { it.1.clone() });
            own.chain(outputs[writes().len()..].iter().cloned()).collect()
        });
        self.remnants = remnants;
        others
    }

    /// Answers a retry of a spend that committed by this position.
    fn repeat(&mut self, found_by: Position, deal: Deal, setting: &Setting) -> Need {
        self.committed_by = Some(found_by);
        match &mut self.change_record {
            Some(change_record) => change_record.look_up(&self.claim, found_by, setting.known),
            // A retry costs its sender nothing, so it must not go ahead of new work.
            None => Need::SignAgain(self.to_sign(deal)),
        }
    }

    fn epoch_objection(&self, deal: Deal, view: &View) -> Option<Outcome> {
        // A spare blank writes nothing, but with another keyset it makes another spend of a signed request.
        let blanks = self.change_record.iter().filter(|_| deal.signs_outputs(&self.locks)).flat_map(|it| &it.epochs);
        let used = self.claim.writes.iter().map(|it| (it.kind, it.epoch)).chain(blanks.map(|it| (Kind::Output, *it)));
        // The books have no epoch, and allow anything.
        let epochs = || used.clone().filter_map(|(kind, epoch)| Some((kind, view.epoch(epoch)?)));
        // Whoever carries a signed request could move its outputs to any keyset that signs, so it may use only one.
        let is_barred = |epoch: &Epoch| deal.signs_outputs(&self.locks) && epoch.number != view.active_epoch().number;
        let is_next = |epoch: &Epoch| view.epochs.last().is_some_and(|next| next.number == epoch.number);
        let is_over = |epoch: &Epoch| epoch.state != EpochState::Issuing || is_barred(epoch) && !is_next(epoch);
        if epochs().any(|(kind, epoch)| kind != Kind::Output && epoch.state >= EpochState::Expired) {
            Some(Outcome::Refused(Refusal::new(
                Code::KeysetExpired,
                "an input's keyset has expired; ask the bank to redeem it",
            )))
        } else if epochs().any(|(kind, epoch)| kind == Kind::Output && is_over(epoch)) {
            Some(Outcome::Refused(Refusal::new(Code::KeysetInactive, "an output's keyset is inactive")))
        } else if deal.signs_outputs(&self.locks)
            && epochs().any(|(kind, epoch)| kind == Kind::Output && is_next(epoch))
        {
            Some(Outcome::Unknown(Doubt::NotActive))
        } else if !epochs().any(|(_, epoch)| epoch.frozen || epoch.revoked) {
            None
        } else if recoup::untraced(deal, &self.names).any(|epoch| view.epoch(epoch).is_some_and(|it| it.revoked)) {
            let detail = "an input's keyset is revoked, so it needs its blinding factor";
            Some(Outcome::Refused(Refusal::new(Code::KeysetRevoked, detail)))
        } else {
            epochs().any(|(_, epoch)| epoch.frozen).then_some(Outcome::Unknown(Doubt::Frozen))
        }
    }

    fn verify(&mut self, deal: Deal, setting: &Setting) -> Result<Need, Stop> {
        if !self.are_coins_genuine {
            return Err(Stop::Unsure(Outcome::Refused(deal.forged())));
        }
        // A retry may have any witness, so this waits for the read.
        if deal.inputs().iter().flat_map(|input| &input.witness).any(|text| text.len() > WITNESS_BYTES_MAX) {
            return Err(stays_locked(lock::Error::UnreadableWitness));
        }
        let notes = deal.inputs().iter().zip(&self.points).filter_map(|(input, y)| {
            let Backing::Note(signature) = input.backing else { return None };
            let bearer = note_digest(&input.id, input.amount, &Hex(y.point.to_bytes()));
            let digests = vec![bearer, bound_note_digest(&self.claim.spend, deal.sale())];
            Some(Check::Signature {
                keys: setting.known.view.treasury_keys.clone(),
                digests,
                signature: Some(signature),
            })
        });
        let checks: Few<_> =
            notes.chain(deal.authority()).chain(redemption::authority(deal, &self.claim, setting.known.view)).collect();
        if checks.is_empty() { self.check_locks_or_claim(deal, setting) } else { Ok(Need::Check(checks)) }
    }

    /// Goes on once all that has been checked so far holds.
    fn check_locks_or_claim(&mut self, deal: Deal, setting: &Setting) -> Result<Need, Stop> {
        // Locks cost far more to check than coins do, so only real coins get that far.
        if self.verified == Verified::Nothing && !self.locks.is_empty() {
            self.verified = Verified::Signatures;
            let attempts = deal.lock_attempts(&self.locks).map_err(stays_locked)?;
            let log_time = setting.known.view.time;
            // Log time can go back. The leader then returns any claim that is dated before it did.
            self.relies_on_time = attempts.iter().any(|attempt| attempt.is_past_locktime(log_time));
            if self.relies_on_time {
                self.absent_at = self.absent_at.min(setting.known.position);
            }
            let names_opener = self.change_record.is_some();
            let check = |attempt| Check::Lock { attempt: Box::new(attempt), log_time, names_opener };
            let checks: Few<_> = attempts.into_iter().map(check).collect();
            if !checks.is_empty() {
                return Ok(Need::Check(checks));
            }
        }
        if let Deal::Melt(melt) = deal {
            refund::check_password(&melt.quote)?;
        }
        if let (Deal::Melt(melt), Some(change_record)) = (deal, &self.change_record) {
            refund::check_holder(&melt.quote, change_record.holder, setting.known)?;
        }
        self.verified = Verified::Everything;
        Ok(self.to_claim(deal))
    }

    fn to_claim(&self, deal: Deal) -> Need {
        let mut claim = self.claim.clone();
        if let Some(change_record) = &self.change_record {
            change_record::fill(&mut claim.writes, &change_record.encode(&self.points[deal.inputs().len()..]));
        }
        if !self.remnants.is_empty() {
            mending::leave_out(&self.remnants, &mut claim);
        }
        Need::Claim(self.absent_at, claim)
    }

    /// What the spend of a retry wrote, as far as its id and its records fix that. They fix no witness, sale or voucher.
    fn whole(&self, deal: Deal) -> Whole {
        let (inputs, others) = self.claim.writes.split_at(self.input_count());
        let input = |(index, write): (usize, &Write)| {
            let is_coin =
                deal.inputs().get(index).is_none_or(|it| it.backing.coin().is_some() && self.points[index].is_genuine);
            Write { kind: if is_coin { Kind::Coin } else { Kind::Note }, witness: None, ..*write }
        };
        let output = |(KeyName { epoch, denomination }, point): (KeyName, &Decoded)| Write {
            epoch,
            key: point.key,
            kind: Kind::Output,
            denomination,
            witness: None,
        };
        let recorded = self.change_record.as_ref().and_then(|it| it.recorded.as_deref());
        let is_fixed = |it: &&Write| {
            matches!(it.epoch, BOOKS | TABS) || refund::is_stub(it) || it.epoch == CHANGE && recorded.is_some()
        };
        let mut writes = Vec::from_iter(inputs.iter().enumerate().map(input));
        writes.extend(self.paid_outputs(deal, output));
        writes.extend(others.iter().filter(is_fixed).cloned());
        recorded.inspect(|bytes| change_record::fill(&mut writes, bytes));
        let lacks_change_record = self.change_record.is_some() && recorded.is_none();
        Whole { spend: self.claim.spend, writes, input_count: inputs.len(), lacks_change_record }
    }

    /// Stops the node rather than sign what the committed claim did not pay for.
    fn assert_paid_for(&self, deal: Deal) {
        assert!(self.are_coins_genuine && self.verified == Verified::Everything, "only a verified spend is claimed");
        let mut written = self.claim.writes.iter().filter(|write| write.kind == Kind::Output);
        let is_written = |(name, point): (&KeyName, &Decoded)| {
            written.any(|it| (it.epoch, it.denomination, it.key) == (name.epoch, name.denomination, point.key))
        };
        let mut outputs = self.names.iter().zip(&self.points).skip(deal.inputs().len());
        assert!(outputs.all(is_written), "each output to sign has its record in the claim");
    }

    /// Only for a spend that is known to be committed.
    fn to_sign(&self, deal: Deal) -> Few<(KeyName, tallow_curve::Point)> {
        self.paid_outputs(deal, |(name, b)| (name, b.point))
    }

    fn paid_outputs<T>(&self, deal: Deal, each: impl Fn((KeyName, &Decoded)) -> T) -> Few<T> {
        if let Some(change_record) = &self.change_record {
            let blanks = &self.points[deal.inputs().len()..];
            return change_record.paid.iter().map(|&(index, name)| each((name, &blanks[index]))).collect();
        }
        self.names.iter().copied().zip(&self.points).skip(deal.inputs().len()).map(each).collect()
    }
}

fn all_hold(results: &[Checked], deal: Deal) -> Result<(), Stop> {
    let mut opens_at = None;
    for result in results {
        match *result {
            Checked::Holds | Checked::OpenedBy(_) => {}
            Checked::NotYet(time) => opens_at = opens_at.max(Some(time)),
            // Bad credentials say nothing of the coins, so they get no refusal.
            Checked::Forged if deal.is_redemption() => return Err(crate::task::treasury::unauthorized()),
            Checked::Forged => return Err(Stop::Unsure(Outcome::Refused(deal.forged()))),
            Checked::Locked(error) => return Err(stays_locked(error)),
        }
    }
    // Waiting helps only if no other lock is shut for good.
    opens_at.map_or(Ok(()), |time| Err(Stop::Unsure(Outcome::Unknown(Doubt::NotYet(time)))))
}

fn stays_locked(error: lock::Error) -> Stop {
    Stop::Unsure(Outcome::Refused(error.into()))
}
