//! Decides a spend from its claim, the records and the view. Every spend passes [`decide`], alone or in a batch.

use crate::task::after_loss::mending;
use crate::task::after_loss::rivals::RivalSearch;
use crate::task::queries::sales;
use crate::task::spend::deal::Deal;
use crate::task::spend::draft::{Answers, Draft};
use crate::task::spend::{recoup, redemption};
use crate::task::treasury::refund;
use crate::task::treasury::traces::Traces;
use crate::task::{Known, Reading, Setting, Stop};
use std::collections::BTreeSet;
use tallow_cashu::{Code, Refusal};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::Answer;
use tallow_protocol::{Epoch, Key, Kind, Position, Timestamp, View, Write, is_money};

/// What the records mean for a spend.
pub(in crate::task) enum Verdict {
    /// The spend has committed before, so it gets the same answer again.
    Retry,
    /// The spend is refused, or gets no answer.
    Refuse(Stop),
    /// Nothing is sure until the keys have been read at this position.
    Wait(Position, Option<Box<Bar>>),
    /// A rival holds an input, in a bank that has merged histories. The answers for the other inputs are needed too.
    ReadEveryInput,
    /// The same, once all are read. The spend is a retry if this search finds that a merge displaced it.
    Displaced(Box<RivalSearch>),
    /// The spend may be claimed once its signatures and locks are checked.
    Claim(Permit),
}

/// An outcome that stands unless the spend committed by this position. No later claim of it can commit.
#[derive(Clone)]
pub(in crate::task) struct Bar(pub Position, pub Outcome);

/// The conditions on which a spend may be claimed.
#[derive(Default)]
pub(in crate::task) struct Permit {
    /// What the claim will say of its keys.
    pub absent_at: Position,
    pub deadline: Option<Timestamp>,
    /// Whether a change of the view can void the spend's authority, which must then be checked before each claim.
    pub rests_on_view: bool,
    /// The log time at which its locks were judged, if a locktime had passed by then.
    pub locks_judged_at: Option<Timestamp>,
    /// The keys of the outputs that a loss has [left](mending::is_remnant) of this spend.
    pub remnants: Box<[Key]>,
}

impl Permit {
    /// Notes that the spend's locks were found open at this log time, which may have been what opened them. Log time can go back.
    /// The leader then returns any claim that is dated before it did, so the claim is dated by the view.
    pub fn rest_on_time(&mut self, log_time: Timestamp, known: &Known) {
        (self.absent_at, self.locks_judged_at) = (self.absent_at.min(known.position), Some(log_time));
    }
}

/// `barred` comes from an earlier [`Verdict::Wait`] for the same draft.
pub(in crate::task) fn decide(
    draft: &Draft,
    reading: &Reading,
    barred: Option<&Bar>,
    deal: Deal,
    setting: &Setting,
) -> Verdict {
    let (answers, known) = (draft.sort(&reading.answers, deal), setting.known);
    let inputs = answers.inputs;
    // A retry is recognised before anything that can change with time. A spend writes all of its inputs or none, but
    // a recovery can leave them with the ids of rivals, and each of those spends was answered.
    // A melt's index entries and change records hold its spend id too.
    let records = inputs.iter().filter_map(|it| if let Answer::Found(record) = it { Some(record) } else { None });
    let is_own = |it: &Answer| matches!(it, Answer::Found(it) if it.spend == Some(draft.claim.spend));
    if inputs.iter().chain(answers.outputs).any(is_own) {
        return Verdict::Retry;
    }
    if records.clone().next().is_some() {
        if !known.may_have_lost_records() {
            return Verdict::Refuse(deal.input_taken().into());
        }
        if reading.answers.contains(&Answer::Unavailable) {
            return Verdict::ReadEveryInput;
        }
        let held = records.map(|record| &**record);
        let is_ambiguous = may_have_paid_for(draft, answers.outputs, known);
        return Verdict::Displaced(RivalSearch::new(held, draft.claim.spend, reading.found_by, is_ambiguous).into());
    }
    if inputs.iter().any(|answer| *answer != Answer::Absent) {
        return decide_archived(draft, reading, setting);
    }
    if draft.is_blind {
        return Verdict::Refuse(Stop::Unsure(Outcome::Unknown(Doubt::Unavailable)));
    }

    // From here on we rely on the inputs being absent, which means something only at a position.
    let (remnants, others) = set_remnants_aside(draft, answers.outputs, known);
    let answers = Answers { outputs: others.as_deref().unwrap_or(answers.outputs), ..answers };
    let barred = barred.cloned().or_else(|| bar(draft, &answers, reading.found_by, deal, known));
    let position_min = setting.refreshed.max(barred.as_ref().map(|Bar(position, _)| *position)).unwrap_or(0);
    // A coin that was absent before its keyset expired may have been spent since.
    let position_min = if deal.is_redemption() { position_min.max(known.view.version) } else { position_min };
    if reading.absent_at < position_min {
        return Verdict::Wait(position_min, barred.map(Box::new));
    }
    match barred {
        // In a zone that is cut off, its grounds may be out of date, or in a history that a recovery has given up.
        Some(Bar(_, outcome)) => Verdict::Refuse(Stop::Unsure(outcome)),
        None => match permit(draft, &answers, reading.absent_at, deal, known) {
            Ok(permit) => Verdict::Claim(Permit { remnants, ..permit }),
            Err(stop) => Verdict::Refuse(stop),
        },
    }
}

/// Decides a spend with an input whose keyset is archived, so that only its lasting record can show it to be a retry.
fn decide_archived(draft: &Draft, reading: &Reading, setting: &Setting) -> Verdict {
    let Some(index) = draft.lasting_record else { return Verdict::Refuse(Doubt::TooOld.into()) };
    // A wallet gives its outputs up at "too old", so that answer must not rest on a store that lags.
    match (&reading.answers[index], setting.refreshed) {
        (Answer::Found(_), _) => Verdict::Retry,
        (_, Some(position)) if reading.absent_at < position => Verdict::Wait(position, None),
        _ => Verdict::Refuse(Stop::Unsure(Outcome::Unknown(Doubt::TooOld))),
    }
}

/// What keeps a spend whose inputs are absent from being claimed, unless a copy of it has committed meanwhile.
fn bar(draft: &Draft, answers: &Answers, found_by: Position, deal: Deal, known: &Known) -> Option<Bar> {
    let (view, Answers { outputs, twins, before_expiry, .. }) = (known.view, *answers);
    let epoch_found = |answer: &Answer| if let Answer::Found(record) = answer { Some(record.epoch) } else { None };
    let unbound = draft.unbound.iter().map(|&index| draft.names[index]);
    if redemption::was_spent(before_expiry) || redemption::was_redeemed(unbound, twins) {
        Some(Bar(found_by, Outcome::Refused(deal.input_taken())))
    } else if has_twin(draft, twins) {
        // After "already spent", a wallet would ask about its own coin, hear "unspent", and try again for ever.
        let twin = Refusal::new(Code::ProofInvalid, "a locked input's secret is spent under another keyset");
        Some(Bar(found_by, Outcome::Refused(twin)))
    } else if may_have_paid_for(draft, outputs, known) {
        Some(Bar(found_by, Outcome::Unknown(Doubt::Ambiguous)))
    } else if let Some(epoch) = outputs.iter().find_map(epoch_found) {
        Some(Bar(found_by, Outcome::Refused(deal.output_taken(epoch))))
    } else if deal.sale().is_some_and(|sale| sale.first.has_expired(view.time)) {
        // The leader appends no claim past its deadline.
        Some(Bar(known.position, Outcome::Refused(Refusal::new(Code::SaleExpired, "the sale has expired"))))
    } else {
        let objection = redemption::objection(deal, &draft.names, view);
        let of_epochs = || epoch_objection(draft, deal, view).filter(|_| !deal.is_repeated_redemption());
        objection.or_else(of_epochs).map(|outcome| Bar(view.version, outcome))
    }
}

/// Checks the records that a spend needs to find, once nothing bars it.
fn permit(draft: &Draft, answers: &Answers, absent_at: Position, deal: Deal, known: &Known) -> Result<Permit, Stop> {
    let (view, Answers { outputs, stub, origins, prerequisite, .. }) = (known.view, *answers);
    // A store that a recovery took from a fork can have archived an epoch that issues here, and kept no outputs of it.
    // And if log time has gone back, a sale's name may have been used in a period that is deleted.
    if !sales::are_free(outputs, draft.past_count) {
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

    if draft.recoup.as_ref().is_some_and(|recoup| !recoup.is_proven(origins)) {
        let unpaid = Refusal::new(Code::ProofInvalid, "no output on record fits a coin and its blinding factor");
        return Err(Stop::Unsure(Outcome::Refused(unpaid)));
    }

    // Unlike a coin, the treasury's signature stops being valid when its key is replaced, and so does a bare quote,
    // or a password without a stub, at a revocation. Dating the claim no later than our view makes the leader send it
    // back if that has happened.
    let rests_on_view = draft.claim.is_by_treasury() || lacks_stub || deal.mints_bare_quote();
    let absent_at = if rests_on_view { absent_at.min(known.position) } else { absent_at };
    // Once another keyset is active, a copy may have been refused.
    let active_until = deal.signs_outputs(&draft.locks).then(|| view.active_epoch().ends_at - 1);
    let deadline = deal.sale().and_then(|sale| sale.first.expiry).into_iter().chain(active_until).min();
    Ok(Permit { absent_at, deadline, rests_on_view, locks_judged_at: None, remnants: Box::default() })
}

/// Whether a locked secret is spent under another keyset, by an earlier spend or by this one. A witness signs the
/// secret alone and is published, so it would open every such coin. The leader goes by key alone, and so sends back
/// a claim whose twin commits after the read.
fn has_twin(draft: &Draft, twins: &[Answer]) -> bool {
    let keys: BTreeSet<_> = draft.unbound.iter().map(|&index| draft.points[index].key).collect();
    keys.len() < draft.unbound.len() || twins.iter().any(|answer| *answer != Answer::Absent)
}

/// Whether some of its outputs are on record, and nothing shows whether this spend or another paid for them.
///
/// Up to release 0.6.0 an output's record did not name its spend, and a loss may have taken or displaced the inputs' records
/// that do. A refusal would make the wallet of a spend that has cleared drop its new coins.
fn may_have_paid_for(draft: &Draft, outputs: &[Answer], known: &Known) -> bool {
    let writes = draft.claim.writes[draft.input_count()..].iter().map(Some).chain(std::iter::repeat(None));
    let mut found = outputs.iter().zip(writes).filter(|(answer, _)| matches!(answer, Answer::Found(_))).peekable();
    let is_nameless = |(answer, write): (&Answer, Option<&Write>)| match (answer, write) {
        (Answer::Found(record), Some(write)) => {
            let names_nobody = record.spend.is_none() && record.witness.is_none();
            names_nobody && is_money(record.epoch) && record.denomination == write.denomination
        }
        _ => false,
    };
    known.may_have_orphans() && found.peek().is_some() && found.all(is_nameless)
}

/// Finds the outputs that a loss has left of this spend. If there are any, also returns the answers with those as absent.
fn set_remnants_aside(draft: &Draft, outputs: &[Answer], known: &Known) -> (Box<[Key]>, Option<Vec<Answer>>) {
    if !known.may_have_orphans() {
        return Default::default();
    }
    let writes = || draft.claim.writes[draft.input_count()..].iter().zip(outputs);
    let is_remnant = |(write, answer): &(&Write, &Answer)| mending::is_remnant(write, answer, &draft.claim.spend);
    let remnants: Box<[Key]> = writes().filter(is_remnant).map(|(write, _)| write.key).collect();
    let others = (!remnants.is_empty()).then(|| {
        let own = writes().map(|it| if is_remnant(&it) { Answer::Absent } else { it.1.clone() });
        own.chain(outputs[writes().len()..].iter().cloned()).collect()
    });
    (remnants, others)
}

fn epoch_objection(draft: &Draft, deal: Deal, view: &View) -> Option<Outcome> {
    // A spare blank writes nothing, but with another keyset it makes another spend of a signed request.
    let blanks = draft.change_record.iter().filter(|_| deal.signs_outputs(&draft.locks)).flat_map(|it| &it.epochs);
    let used = draft.claim.writes.iter().map(|it| (it.kind, it.epoch)).chain(blanks.map(|it| (Kind::Output, *it)));
    // The books have no epoch, and allow anything.
    let epochs = || used.clone().filter_map(|(kind, epoch)| Some((kind, view.epoch(epoch)?)));
    // Whoever carries a signed request could move its outputs to any keyset that signs, so it may use only one.
    let is_barred = |epoch: &Epoch| deal.signs_outputs(&draft.locks) && epoch.number != view.active_epoch().number;
    let is_next = |epoch: &Epoch| view.epochs.last().is_some_and(|next| next.number == epoch.number);
    let is_over = |epoch: &Epoch| epoch.is_closed_to(Kind::Output) || is_barred(epoch) && !is_next(epoch);
    if epochs().any(|(kind, epoch)| kind != Kind::Output && epoch.is_closed_to(kind)) {
        Some(Outcome::Refused(Refusal::new(
            Code::KeysetExpired,
            "an input's keyset has expired; ask the bank to redeem it",
        )))
    } else if epochs().any(|(kind, epoch)| kind == Kind::Output && is_over(epoch)) {
        Some(Outcome::Refused(Refusal::new(Code::KeysetInactive, "an output's keyset is inactive")))
    } else if deal.signs_outputs(&draft.locks) && epochs().any(|(kind, epoch)| kind == Kind::Output && is_next(epoch)) {
        Some(Outcome::Unknown(Doubt::NotActive))
    } else if !epochs().any(|(_, epoch)| epoch.frozen || epoch.revoked) {
        None
    } else if recoup::untraced(deal, &draft.names).any(|epoch| view.epoch(epoch).is_some_and(|it| it.revoked)) {
        let detail = "an input's keyset is revoked, so it needs its blinding factor";
        Some(Outcome::Refused(Refusal::new(Code::KeysetRevoked, detail)))
    } else {
        epochs().any(|(_, epoch)| epoch.frozen).then_some(Outcome::Unknown(Doubt::Frozen))
    }
}
