//! What a spend would write, and what it must look up first. Neither depends on any record.

use crate::compact::Few;
use crate::keyring::KeyName;
use crate::task::after_loss::mending::{self, Whole};
use crate::task::queries::sales;
use crate::task::spend::change_record::{self, ChangeRecord};
use crate::task::spend::deal::{self, Deal};
use crate::task::spend::recoup::Recoup;
use crate::task::spend::{redemption, terms, witnesses};
use crate::task::treasury::filing;
use crate::task::treasury::refund::{self, CoinsHash};
use crate::task::treasury::traces::Traces;
use crate::task::{Known, Stop};
use crate::work::{Decoded, Raw};
use std::collections::BTreeSet;
use std::sync::Arc;
use tallow_cashu::{Backing, Hex, SaleNames, lock};
use tallow_curve::Point;
use tallow_protocol::message::operation::{Operation, PAYMENT_ITEMS_MAX};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{BOOKS, CHANGE, Claim, Key, Kind, Provisos, QUOTE_INDEX, Table, Timestamp, Write};

/// A spend whose [terms] hold, and whose points are still to be decoded.
pub(in crate::task) struct Offer {
    /// The key of each input, and then of each output to sign.
    names: Few<KeyName>,
    /// The inputs' locks. They are read while the secrets are still in the cache.
    locks: lock::Locks,
    change_record: Option<Box<ChangeRecord>>,
    recoup: Option<Box<Recoup>>,
    stub: Option<Box<Lookup>>,
}

/// A spend with its points decoded and its claim written out.
pub(in crate::task) struct Draft {
    /// The key of each input, and then of each output to sign.
    pub names: Few<KeyName>,
    /// The points of those, and then the points of any spare blanks.
    pub points: Few<Decoded>,
    pub locks: lock::Locks,
    /// The indexes of the locked inputs that do not name their keyset, and so may have a twin under another.
    pub unbound: Box<[usize]>,
    /// What the spend will write, inputs first.
    pub claim: Claim,
    pub change_record: Option<Box<ChangeRecord>>,
    pub recoup: Option<Box<Recoup>>,
    /// For a melt's refund.
    pub coins_hash: CoinsHash,
    /// The record that the mint of a refund [may need](refund::needs_stub).
    stub: Option<Box<Lookup>>,
    /// The index of its [lasting record](sales::lasting_record) among the claim's writes, if it asks for one.
    pub lasting_record: Option<usize>,
    /// Where else its sale may be filed.
    other_expiries: Vec<Lookup>,
    /// How many of `other_expiries`, at the end, are in periods that may be deleted.
    pub past_count: usize,
    /// Whether `other_expiries` were chosen by a view that no leader had confirmed, whose time may be years behind.
    pub is_blind: bool,
}

/// The answers to [`Draft::add_lookups`], by what they are about.
#[derive(Clone, Copy)]
pub(in crate::task) struct Answers<'a> {
    pub inputs: &'a [Answer],
    /// For the rest of the claim's writes, and then for its sale under other expiries.
    pub outputs: &'a [Answer],
    pub twins: &'a [Answer],
    pub stub: &'a [Answer],
    pub origins: &'a [Answer],
    /// For each redeemed coin, in its own keyset.
    pub before_expiry: &'a [Answer],
    pub prerequisite: &'a [Answer],
}

impl Default for Offer {
    fn default() -> Self {
        Self { names: Few::new(), locks: lock::Locks::read(&[]), change_record: None, recoup: None, stub: None }
    }
}

impl Offer {
    pub fn check(deal: Deal, known: &Known) -> Result<Self, Stop> {
        sales::check_names(deal)?;
        deal.check_refund(known)?;
        let locks = lock::Locks::read(deal.inputs());
        let change_record = ChangeRecord::of(deal, !locks.is_empty(), known)?;
        let mut names = terms::key_names(deal, change_record.as_ref().map_or(0, |it| it.change), known)?;
        names.extend(change_record.iter().flat_map(|it| &it.paid).map(|(_, name)| *name));
        let (recoup, stub) = (Recoup::of(deal, &names), deal.stub_lookup(known).map(Box::new));
        Ok(Self { names, locks, change_record, recoup, stub })
    }

    /// Lists what must be decoded for [`Offer::draft`].
    pub fn add_raw(&self, operation: &Arc<Operation>, items: &mut impl Extend<Raw>) {
        let deal = Deal::expect(operation);
        let has_change = self.change_record.as_ref().is_some_and(|it| it.change > 0);
        let outputs = if has_change { deal.blanks() } else { deal.outputs() };
        let is_small = deal.inputs().len() + outputs.len() <= PAYMENT_ITEMS_MAX;
        let tries_locks = matches!(deal, Deal::Swap(_)) && is_small && !self.locks.is_empty();
        let secret = |index| match index {
            0 if tries_locks => Raw::SecretAndLocks(Arc::clone(operation), deal.inputs().len(), self.names[0]),
            _ => Raw::Secret(Arc::clone(operation), index, self.names[index]),
        };
        let outputs = outputs.iter().map(|output| Raw::Point(Table::Outputs, output.b));
        items.extend((0..deal.inputs().len()).map(secret).chain(outputs));
        if let Some(recoup) = &self.recoup {
            items.extend(recoup.to_decode(operation));
        }
    }

    pub fn draft(self, mut points: Few<Decoded>, deal: Deal, known: &Known) -> Draft {
        let Self { names, locks, change_record, mut recoup, stub } = self;
        if let Some(others) = recoup.as_mut().map(|recoup| recoup.take_decoded(&points)) {
            points.truncate(others);
        }
        let unbound: Box<[_]> = locks.unbound().collect();
        let provisos = Provisos { has_unbound_lock: !unbound.is_empty(), ..Provisos::default() };
        let mut draft = Draft {
            names,
            points,
            locks,
            unbound,
            claim: Claim { payout: deal.payout(), provisos, ..Claim::blank() },
            change_record,
            recoup,
            coins_hash: CoinsHash::default(),
            stub,
            lasting_record: None,
            other_expiries: Vec::new(),
            past_count: 0,
            is_blind: false,
        };
        draft.write_out(deal, known);
        draft
    }
}

impl Draft {
    fn write_out(&mut self, deal: Deal, known: &Known) {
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
        let booked = |booking: Option<deal::Booking>| booking.into_iter().flat_map(|each| each.writes(known));
        self.claim.writes.reserve_exact(self.names.len() + usize::from(deal.sale().is_some()));
        self.claim.writes.extend(booked(deal.booked_input()));
        self.claim.writes.extend(self.names.iter().zip(&self.points).enumerate().map(write));
        redemption::file_inputs(deal, &mut self.claim.writes);
        witnesses::share(&mut self.claim.writes);
        self.claim.writes.extend(booked(deal.booked_output()));
        if let Deal::Melt(melt) = deal {
            self.claim.writes.extend(filing::index_entries(&melt.quote, known));
        }
        // It comes last, so that a wallet hears of signed outputs first.
        let names = || deal.sale().into_iter().flat_map(SaleNames::iter);
        let sales = || names().filter(|sale| !sale.is_of_spend());
        for sale in sales() {
            let write = sales::write(&sale, known);
            self.other_expiries.extend(sales::lookups(&sale, known).filter(|it| *it != deal::lookup(&write)));
            self.claim.writes.push(write);
        }
        if sales().next().is_some() {
            let present_count = self.other_expiries.len();
            self.other_expiries.extend(sales().flat_map(|sale| sales::past_lookups(&sale, known)));
            self.past_count = self.other_expiries.len() - present_count;
            self.is_blind = !known.is_synced;
        }
        let has_change = self.change_record.as_ref().is_some_and(|it| it.change > 0);
        let input_side = deal.input_side(self.points.iter().map(|y| Hex(y.point.to_bytes())));
        self.claim.spend = deal.id(input_side, has_change);
        if names().any(|sale| sale.is_of_spend()) {
            self.lasting_record = Some(self.claim.writes.len());
            self.claim.writes.push(sales::lasting_record(&self.claim.spend, known));
        }
        if let Deal::Melt(melt) = deal {
            self.coins_hash = refund::coins_hash(&input_side);
            self.claim.writes.extend(refund::stub(&melt.quote, self.coins_hash, known));
        }
        if let Some(recoup) = &self.recoup {
            self.claim.writes.extend(recoup.vouchers(deal, &self.names, &self.claim.spend, known));
        }
        if self.change_record.is_some() {
            // Coins with one secret under two keysets have one key, and so share a copy.
            let mut keys = BTreeSet::new();
            let distinct = self.points[..inputs.len()].iter().filter(|input| keys.insert(input.key));
            self.claim.writes.extend(distinct.map(|input| change_record::beside(input, &self.claim.spend, known)));
        }
    }

    /// Whether the bank signed every coin. It counts only after the read, since a retry need not bring the signatures.
    pub fn are_coins_genuine(&self, deal: Deal) -> bool {
        deal.inputs()
            .iter()
            .zip(&self.points)
            .all(|(input, y)| y.is_genuine || matches!(input.backing, Backing::Note(_)))
    }

    /// How many of its writes are inputs.
    pub fn input_count(&self) -> usize {
        self.claim.writes.iter().take_while(|write| write.kind != Kind::Output).count()
    }

    /// Lists every key that it will write, and all else that decides whether it may, in the order of [`Answers`].
    pub fn add_lookups(&self, deal: Deal, known: &Known, lookups: &mut impl Extend<Lookup>) {
        let own = self.claim.writes.iter().map(deal::lookup).chain(self.other_expiries.iter().copied());
        let twins = self.unbound.iter().map(|&index| Lookup { key: self.points[index].key, scope: Scope::AllSerials });
        lookups.extend(own.chain(twins).chain(self.stub.as_deref().copied()));
        if let Some(recoup) = &self.recoup {
            lookups.extend(recoup.lookups());
        }
        if deal.is_redemption() {
            lookups.extend(redemption::lookups(deal, &self.claim));
        }
        if let Some(request) = deal.prerequisite() {
            lookups.extend(Traces::lookups(&request, known));
        }
    }

    pub fn sort<'a>(&self, mut answers: &'a [Answer], deal: Deal) -> Answers<'a> {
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

    /// The claim to send. It leaves out the `remnants`, which are outputs that a loss has left of this spend.
    pub fn to_claim(&self, deadline: Option<Timestamp>, remnants: &[Key], deal: Deal) -> Claim {
        let mut claim = self.claim.clone();
        claim.provisos.deadline = deadline;
        if deal.is_repeated_redemption() {
            (claim.provisos.is_repair, claim.provisos.is_retry) = (true, true);
        }
        if let Some(change_record) = &self.change_record {
            change_record::fill(&mut claim.writes, &change_record.encode(&self.points[deal.inputs().len()..]));
        }
        if !remnants.is_empty() {
            mending::leave_out(remnants, &mut claim);
        }
        claim
    }

    /// What the spend of a retry wrote, as far as its id and its records fix that. They fix no witness, sale or voucher.
    pub fn whole(&self, deal: Deal) -> Whole {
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
            matches!(it.epoch, BOOKS | QUOTE_INDEX) || refund::is_stub(it) || it.epoch == CHANGE && recorded.is_some()
        };
        let mut writes = Vec::from_iter(inputs.iter().enumerate().map(input));
        writes.extend(self.paid_outputs(deal, output));
        writes.extend(others.iter().filter(is_fixed).cloned());
        recorded.inspect(|bytes| change_record::fill(&mut writes, bytes));
        let lacks_change_record = self.change_record.is_some() && recorded.is_none();
        Whole { spend: self.claim.spend, writes, input_count: inputs.len(), lacks_change_record }
    }

    /// Stops the node rather than sign what the committed claim did not pay for.
    pub fn assert_paid_for(&self, deal: Deal) {
        assert!(self.are_coins_genuine(deal), "only genuine coins are claimed");
        let mut written = self.claim.writes.iter().filter(|write| write.kind == Kind::Output);
        let is_written = |(name, point): (&KeyName, &Decoded)| {
            written.any(|it| (it.epoch, it.denomination, it.key) == (name.epoch, name.denomination, point.key))
        };
        let mut outputs = self.names.iter().zip(&self.points).skip(deal.inputs().len());
        assert!(outputs.all(is_written), "each output to sign has its record in the claim");
    }

    /// Only for a spend that is known to be committed.
    pub fn to_sign(&self, deal: Deal) -> Few<(KeyName, Point)> {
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
