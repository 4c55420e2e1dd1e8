//! All the facts of a record, and what follows from them together.

use super::fact::{
    Entry, Fact, Keyset, Payout, Payouts, Quote, Reply, Restore, Showing, Signed, State, Status, Terms, Ticket, When,
};
use super::loss::Census;
use super::report::{Report, Rule};
use crate::crypto::{Blinding, Digest, Item, KeysetId, Point, spend_id, spent_by};
use crate::parallel;
use crate::record::{Header, Phase, SECOND, Time};
use anyhow::{Context, Result};
use std::collections::HashMap;
use std::collections::hash_map::Entry::{Occupied, Vacant};

/// How far the bank's clocks may be ahead of the recorder's.
const CLOCK_SLACK: Time = SECOND;
/// The code that refuses a request's bytes, not its spend.
pub const BAD_PROOF: u32 = 10001;
pub const UNBALANCED: u32 = 11005;

/// Something that at most one spend may use.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Slot {
    /// A Y. Under two keysets it is two coins, which [`History::spenders`] tells apart.
    Serial(Point),
    Output(KeysetId, Point),
    Ticket(Ticket),
    /// The core system's id for a payment.
    Payment(String),
}

pub struct Spend {
    pub terms: Terms,
    /// The documents define it for swaps only.
    pub id: Option<Digest>,
    pub attempts: Vec<Attempt>,
    /// The first call to end that showed that it had taken effect.
    pub shown: Option<When>,
}

pub struct Attempt {
    pub when: When,
    pub hasty: bool,
    pub reply: Reply,
    pub showings: Vec<Showing>,
}

#[derive(Default)]
pub struct History {
    blinding: Option<Blinding>,
    retry_window_seconds: u64,
    indexes: HashMap<Terms, usize>,
    pub keysets: HashMap<KeysetId, Keyset>,
    pub spends: Vec<Spend>,
    /// The spends that name each slot.
    pub users: HashMap<Slot, Vec<usize>>,
    /// Each signed output, with the first call to bring its signature.
    pub signed: HashMap<(KeysetId, Point), (Signed, When)>,
    /// The coins that those signatures make.
    pub coins: HashMap<Item, Point>,
    pub statuses: Vec<(When, Status)>,
    pub restores: Vec<(When, Reply, Restore)>,
    /// What each quote was made for.
    pub quotes: HashMap<Ticket, (u64, String)>,
    /// The mint quote of each deposit request.
    pub mint_quotes: HashMap<String, Ticket>,
    pub quote_states: Vec<(When, Quote)>,
    pub deposits: Vec<(When, super::deposits::Deposits)>,
    pub payouts: Vec<(When, Payouts)>,
    pub doubtful: Vec<Payout>,
    /// Every call by a patient client, and whether it failed.
    pub calls: Vec<(When, bool)>,
    pub phases: Vec<Phase>,
    pub settling: Option<Time>,
    pub closing: Option<Time>,
    /// From when on the deposit feed may skip numbers.
    pub doubt: Option<Time>,
    pub census: Option<Census>,
    pub payouts_before: u64,
    pub has_deposit_feed: bool,
}

impl Spend {
    pub fn first(&self) -> &Attempt {
        self.attempts.iter().min_by_key(|attempt| attempt.when.sent).expect("a spend has an attempt")
    }

    pub fn took_effect(&self) -> bool {
        self.shown.is_some()
    }

    pub fn final_refusal(&self) -> Option<&Attempt> {
        self.attempts.iter().find(|attempt| match attempt.reply {
            // A copy that calls a coin a note has another fee, so its sum says nothing of the spend's.
            Reply::Refused(UNBALANCED) => {
                attempt.showings.iter().zip(&self.first().showings).all(|(own, first)| own.is_note == first.is_note)
            }
            Reply::Refused(code) => code != BAD_PROOF,
            _ => false,
        })
    }

    /// Whether its outcome was ever told, or the bank said that it is too old to tell.
    pub fn is_settled(&self) -> bool {
        self.attempts.iter().any(|attempt| !matches!(attempt.reply, Reply::NotYet | Reply::Failed))
    }

    fn show(&mut self, when: When) {
        self.shown = self.shown.into_iter().chain([when]).min_by_key(|when| when.done);
    }
}

impl History {
    pub fn new(header: &Header) -> Result<Self> {
        let blinding = Some(Blinding::new(header.blinding).context("its blinding factor is out of range")?);
        Ok(Self {
            blinding,
            retry_window_seconds: header.retry_window_seconds,
            payouts_before: header.payouts_before,
            has_deposit_feed: header.has_deposit_feed,
            ..Self::default()
        })
    }

    pub fn add(&mut self, entry: Entry, report: &mut Report) {
        match entry {
            Entry::Call { when, reply, fact, .. } if let Some(census) = &mut self.census => {
                census.add(when, reply, fact)
            }
            Entry::Call { when, hasty, reply, fact } => {
                report.count_reply(reply);
                self.calls.extend((!hasty).then_some((when, reply == Reply::Failed)));
                self.add_fact(Attempt { when, hasty, reply, showings: Vec::new() }, fact, report);
            }
            Entry::Malformed(when, why) => report.breach(Rule::Form, &[when], why),
            Entry::Phase(phase) => self.phases.push(phase),
            Entry::Settling(at) => self.settling = Some(at),
            Entry::Closing(at) => self.closing = Some(at),
            Entry::Doubt(at) => self.doubt = self.doubt.or(Some(at)),
            Entry::Loss(loss) => self.census = Some(Census::new(loss)),
        }
    }

    fn add_fact(&mut self, attempt: Attempt, fact: Fact, report: &mut Report) {
        let Attempt { when, reply, .. } = attempt;
        match fact {
            Fact::Keysets(keysets) => keysets.into_iter().for_each(|keyset| self.add_keyset(when, keyset, report)),
            Fact::Spend(terms, showings, signed) => {
                self.add_signatures(when, &signed, report);
                let spend = self.spend_for(terms);
                spend.attempts.push(Attempt { showings, ..attempt });
                if reply == Reply::Done {
                    spend.show(when);
                }
            }
            Fact::Restore(restore) => {
                self.add_signatures(when, &restore.found, report);
                self.restores.push((when, reply, restore));
            }
            Fact::Status(Status { keyset: Some(id), .. })
                if reply == Reply::Refused(12001) && !self.keysets.contains_key(&id) => {}
            // The recorder's other questions are all well formed and about things that exist.
            _ if matches!(reply, Reply::Refused(_)) => report.breach(Rule::Grounds, &[when], "a question was refused"),
            Fact::Status(status) => self.statuses.push((when, status)),
            Fact::Quote(Some(quote)) => {
                self.quotes.entry(quote.ticket.clone()).or_insert_with(|| (quote.amount, quote.request.clone()));
                if matches!(quote.ticket, Ticket::Mint(_)) {
                    self.mint_quotes.entry(quote.request.clone()).or_insert_with(|| quote.ticket.clone());
                }
                self.quote_states.push((when, quote));
            }
            Fact::Deposits(page) => self.deposits.extend(page.map(|page| (when, page))),
            Fact::Payouts(Some(page)) => self.payouts.push((when, page)),
            Fact::Doubtful(page) => self.doubtful.extend(page.into_iter().flat_map(|page| page.payouts)),
            Fact::Quote(None) | Fact::Payouts(None) | Fact::Acknowledge => {}
        }
    }

    fn add_keyset(&mut self, when: When, keyset: Keyset, report: &mut Report) {
        let known = self.keysets.entry(keyset.id).or_insert_with(|| keyset.clone());
        if known.keys.is_empty() {
            known.keys.clone_from(&keyset.keys);
        }
        if known.final_expiry != keyset.final_expiry || (!keyset.keys.is_empty() && known.keys != keyset.keys) {
            report.breach(Rule::Proofs, &[when], format_args!("keyset {} has changed", keyset.id));
        }
    }

    fn spend_for(&mut self, terms: Terms) -> &mut Spend {
        let index = *self.indexes.entry(terms).or_insert_with_key(|terms| {
            let index = self.spends.len();
            let serials = terms.inputs.iter().map(|input| Slot::Serial(input.point));
            let outputs = terms.outputs.iter().map(|output| Slot::Output(output.keyset, output.point));
            let others = [terms.ticket.clone().map(Slot::Ticket), terms.payment.clone().map(Slot::Payment)];
            for slot in serials.chain(outputs).chain(others.into_iter().flatten()) {
                let users = self.users.entry(slot).or_default();
                users.extend((users.last() != Some(&index)).then_some(index));
            }
            let id = terms.ticket.is_none().then(|| spend_id(&terms.inputs, &terms.outputs));
            self.spends.push(Spend { terms: terms.clone(), id, attempts: Vec::new(), shown: None });
            index
        });
        &mut self.spends[index]
    }

    fn add_signatures(&mut self, when: When, signatures: &[Signed], report: &mut Report) {
        for signed in signatures {
            match self.signed.entry((signed.output.keyset, signed.output.point)) {
                Vacant(vacant) => _ = vacant.insert((signed.clone(), when)),
                Occupied(mut occupied) => {
                    let (known, first) = occupied.get_mut();
                    if known.bytes != signed.bytes {
                        let what = format_args!("output {} has two signatures", signed.output.point);
                        report.breach(Rule::SameBytes, &[*first, when], what);
                    } else if when.done < first.done {
                        *first = when;
                    }
                }
            }
        }
    }

    /// Works out the coins, and the spends that took effect without their senders being told.
    pub fn conclude(&mut self, report: &mut Report) {
        self.make_coins(report);
        let mut shown = Vec::new();
        for (when, status) in &self.statuses {
            let named = status.states.iter().filter_map(|state| self.named_by(status.keyset, state));
            shown.extend(named.map(|index| (index, *when)));
        }
        for ((keyset, point), (_, when)) in &self.signed {
            if let Some(&[only]) = self.users.get(&Slot::Output(*keyset, *point)).map(Vec::as_slice) {
                shown.push((only, *when));
            }
        }
        shown.into_iter().for_each(|(index, when)| self.spends[index].show(when));
    }

    fn make_coins(&mut self, report: &mut Report) {
        let blinding = self.blinding.expect("a history is made from a header");
        let mut keys = HashMap::new();
        for (Signed { output, .. }, _) in self.signed.values() {
            keys.entry((output.keyset, output.amount)).or_insert_with(|| {
                let key = self.keysets.get(&output.keyset)?.keys.get(&output.amount)?.on_curve()?;
                Some((key, blinding.unblinder(key)))
            });
        }
        let signed: Vec<_> = self.signed.values().collect();
        let coins = parallel::map(&signed, |(Signed { output, signature, proof, .. }, _)| {
            let (key, unblinder) = keys[&(output.keyset, output.amount)]?;
            let (blinded, signature) = (output.point.on_curve()?, signature.on_curve()?);
            let coin = Item { point: blinding.y_of(blinded)?, ..*output };
            proof.holds(key, blinded, signature).then_some((coin, Point::of(signature.combine(&unblinder).ok()?)))
        });
        for (coin, (Signed { output, .. }, when)) in coins.into_iter().zip(signed) {
            if coin.is_none() {
                let what = format_args!("the signature on {} is not proved to be by a published key", output.point);
                report.breach(Rule::Proofs, &[*when], what);
            }
            self.coins.extend(coin);
        }
    }

    pub fn users(&self, slot: &Slot) -> impl Iterator<Item = &Spend> + use<'_> {
        self.users.get(slot).into_iter().flatten().map(|&index| &self.spends[index])
    }

    /// The spends that have `y` as an input, in one keyset or in any.
    pub fn spenders(&self, keyset: Option<KeysetId>, y: Point) -> impl Iterator<Item = &Spend> {
        self.users(&Slot::Serial(y)).filter(move |spend| places_of(spend, keyset, y).next().is_some())
    }

    /// The index of the swap that a state's `spent_by` names.
    pub fn named_by(&self, keyset: Option<KeysetId>, state: &State) -> Option<usize> {
        let name = state.spent_by?;
        self.users.get(&Slot::Serial(state.y))?.iter().copied().find(|&index| {
            let spend = &self.spends[index];
            places_of(spend, keyset, state.y).next().is_some()
                && spend.id.is_some_and(|id| spent_by(state.y, id) == name)
        })
    }

    /// From which second on the bank may honour an attempt's inputs. `None` if one is forged or stays locked.
    pub fn good_from(&self, spend: &Spend, attempt: &Attempt) -> Option<u64> {
        spend.terms.inputs.iter().zip(&attempt.showings).try_fold(0, |from: u64, (input, showing)| {
            let is_coin = showing.signature.is_some_and(|signature| self.coins.get(input) == Some(&signature));
            showing.opens_at.filter(|_| is_coin || showing.is_good_note).map(|opens_at| from.max(opens_at))
        })
    }

    /// Whether the record allows that the spend had taken effect by `time`.
    pub fn may_have_run(&self, spend: &Spend, time: Time) -> bool {
        let is_good = |attempt: &Attempt| self.good_from(spend, attempt).is_some();
        let is_open = || spend.final_refusal().is_none() && spend.attempts.iter().any(is_good);
        spend.first().when.sent <= time && (spend.took_effect() || is_open())
    }

    pub fn may_be_expired(&self, keyset: KeysetId, time: Time) -> bool {
        self.keysets.get(&keyset).is_some_and(|keyset| may_have_come(keyset.final_expiry, time))
    }

    pub fn may_be_archived(&self, keyset: KeysetId, time: Time) -> bool {
        self.may_be_expired(keyset, time.saturating_sub(self.retry_window_seconds.saturating_mul(SECOND)))
    }
}

/// Whether the bank's clock may have reached `second` when the recorder's showed `time`.
pub fn may_have_come(second: u64, time: Time) -> bool {
    second.saturating_mul(SECOND) <= time.saturating_add(CLOCK_SLACK)
}

/// Where `y` is among a spend's inputs.
pub fn places_of(spend: &Spend, keyset: Option<KeysetId>, y: Point) -> impl Iterator<Item = usize> {
    let is_it = move |input: &Item| input.point == y && keyset.is_none_or(|id| id == input.keyset);
    spend.terms.inputs.iter().enumerate().filter(move |(_, input)| is_it(input)).map(|(place, _)| place)
}
