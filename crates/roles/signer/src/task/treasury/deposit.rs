//! A deposit: the core system reports that one of its payments has paid a request.
//!
//! It writes a note and an output into the books, for a mint to spend, and a listing into the
//! [deposit feed](tallow_protocol::deposits). The core system gives a customer's money back on one of the refusals, so
//! their order matters.
//!
//! If an accepted loss has left any record of the deposit, the books still count it and a mint finds it paid. A report that
//! is sent again then writes only the listing, if that was lost. An item of format version 2 is no such record, since a mint
//! does not look for one, so if it alone is left the report writes only the money.

use crate::task::queries::survey::Survey;
use crate::task::treasury::traces::{Traces, money};
use crate::task::treasury::v2_feed::{self, Pass};
use crate::task::{Claimed, Known, Need, Progress, Setting, Stop, spend::terms, treasury};
use crate::work::Check;
use smallvec::smallvec;
use tallow_cashu::treasury::{self as api, PAYMENT_BYTES_MAX, Unreadable};
use tallow_cashu::{Code, Digest, Refusal, SpendId};
use tallow_protocol::message::read::Answer;
use tallow_protocol::{Claim, Position, deposits, displaced};

pub(in crate::task) struct Deposit {
    /// What the treasury signs.
    digest: Digest,
    spend: SpendId,
    /// What must be read before the survey can begin.
    pass: Option<Pass>,
    /// Looks up the payment id in both of its formats and among the pooled ones, and then the request's [`Traces`].
    survey: Survey,
    /// The position of the view under whose treasury keys the signature was checked.
    checked_at: Position,
    /// The answer that the signature which it has asked for goes in.
    attested: fn(api::Attested) -> api::Answer,
}

/// What the survey has found so far.
struct Found {
    /// The report that the payment id is listed for.
    payment: Option<SpendId>,
    /// Whether the payment id was recorded in format version 2, for any request.
    has_v2_payment: bool,
    /// Whether an item of that format is known to list this very report.
    has_v2_item: bool,
    /// Whether a pooled history listed the payment id for another request.
    is_payment_displaced: bool,
    request: Traces,
}

impl Deposit {
    pub fn start(report: &api::Deposit, setting: &Setting) -> Result<(Self, Need), Stop> {
        terms::positive(report.request.amount)?;
        if report.request.is_refund() {
            return Err(Refusal::new(Code::Malformed, "only a rejection pays a refund's request").into());
        }
        let digest = api::Deposit::digest(&setting.known.view.charter.receipt_key, &report.request, &report.payment);
        let spend = SpendId::new(&report.request.digest(), &digest);
        let (pass, (survey, need)) = match setting.refreshed.and_then(|at| Pass::start(at, setting.known)) {
            Some((pass, need)) => (Some(pass), (Survey::default(), need)),
            None => (None, look_up(report, setting.refreshed, setting.known)),
        };
        Ok((Self { digest, spend, pass, survey, checked_at: 0, attested: api::Answer::AlreadyPaid }, need))
    }

    pub fn advance(&mut self, progress: Progress, report: &api::Deposit, known: &Known) -> Result<Need, Stop> {
        if let Some(pass) = &mut self.pass {
            if let Some(need) = pass.advance(progress, known)? {
                return Ok(need);
            }
            let (survey, need) = look_up(report, Some(pass.confirmed), known);
            (self.pass, self.survey) = (None, survey);
            return Ok(need);
        }
        match progress {
            Progress::Checked(results) => {
                treasury::authorized(&results)?;
                let found = self.found(report, known);
                if !found.has_v2_item {
                    judge(report, &found, known)?;
                    if found.request.is_listed || found.request.paid_by.is_some_and(|payer| payer != self.spend) {
                        let refusal = api::Deposit::refusal_digest(&report.request, &report.payment);
                        return Ok(Need::Attest(smallvec![refusal]));
                    }
                }
                // Dating the claim no later than the check makes the leader send it back if the key has been replaced.
                Ok(Need::Claim(self.survey.absent_at.min(self.checked_at), self.claim(report, &found, known)))
            }
            Progress::Attested(signatures) => {
                Ok(treasury::reply((self.attested)(api::Attested { signature: signatures[0] })))
            }
            Progress::Claimed(Claimed::Committed) => Ok(self.confirm(report)),
            Progress::Claimed(Claimed::ReadAgain(_)) => {
                let need;
                (self.survey, need) = look_up(report, None, known);
                Ok(need)
            }
            Progress::Claimed(Claimed::Barred(doubt)) => Err(doubt.into()),
            progress => {
                let need = self.survey.advance(progress);
                // A retry is recognised first, since its key may have been replaced.
                if self.is_recorded(report, need.is_none(), known) {
                    return Ok(self.confirm(report));
                }
                self.checked_at = known.position;
                Ok(need.unwrap_or_else(|| {
                    Need::Check(smallvec![Check::treasury(known.view, self.digest, report.signature)])
                }))
            }
        }
    }

    /// Says that the report is recorded.
    fn confirm(&mut self, report: &api::Deposit) -> Need {
        self.attested = match report.challenge {
            Some(_) => api::Answer::Deposited,
            None => |api::Attested { signature }| api::Answer::Recorded { signature },
        };
        Need::Attest(smallvec![report.answer_digest()])
    }

    fn found(&self, report: &api::Deposit, known: &Known) -> Found {
        let [payment, v2_payment, pooled, request @ ..] = &self.survey.answers[..] else {
            unreachable!("it looked these up")
        };
        let mut found = Found {
            payment: if let Answer::Found(record) = payment { record.spend } else { None },
            has_v2_payment: matches!(v2_payment, Answer::Found(_)),
            has_v2_item: false,
            is_payment_displaced: matches!(pooled, Answer::Found(record) if record.spend != Some(self.spend)),
            request: Traces::read(&report.request, request),
        };
        found.is_payment_displaced &= found.request.paid_by != Some(self.spend);
        // After a loss the items alone count, just as a listing's records go with its item.
        if let Some(items) = v2_feed::find(report, known) {
            (found.has_v2_payment, found.has_v2_item) = (items.has_payment, items.has_report);
            found.request.is_listed |= items.has_request;
        }
        found
    }

    /// Whether this report was recorded before, and has nothing to mend. With `is_final`, what is not found is absent.
    fn is_recorded(&self, report: &api::Deposit, is_final: bool, known: &Known) -> bool {
        let Found { payment, has_v2_payment, has_v2_item, request, .. } = self.found(report, known);
        if payment == Some(self.spend) || has_v2_item && request.is_paid {
            return true;
        }
        if request.paid_by == Some(self.spend) {
            // Release 0.1.0 listed nothing, and took payment ids that are too long or have funded other requests.
            let is_listable = payment.is_none() && !request.is_listed && report.has_valid_id();
            return !known.may_have_lost_records() || has_v2_payment || is_final && !is_listable;
        }
        false
    }

    fn claim(&self, report: &api::Deposit, found: &Found, known: &Known) -> Claim {
        let (request, secrets) = (&report.request, known.secrets);
        let listing = deposits::listing(
            request,
            &report.payment,
            secrets.payment_key(&report.payment),
            secrets.request_key(&request.digest()),
        );
        let writes = listing.into_iter().filter(|_| !found.has_v2_item).collect();
        let mut claim = Claim { spend: self.spend, writes, ..Claim::blank() };
        if !found.request.is_paid {
            claim.writes.extend(money(request, known));
        }
        claim
    }
}

/// Refuses a report that is not [recorded](Deposit::is_recorded), on any grounds but that another payment came first.
fn judge(report: &api::Deposit, found: &Found, known: &Known) -> Result<(), Refusal> {
    if !report.has_valid_id() {
        let detail = format!("a payment id must have 1 to {PAYMENT_BYTES_MAX} bytes");
        return Err(Refusal::new(Code::Malformed, detail));
    }
    // Release 0.2.0 booked requests without a checksum at any bank, and its answers about them stand.
    if !known.is_v1_bank && !found.request.is_paid && !report.request.has_checksum() {
        return Err(Refusal::new(Code::Malformed, Unreadable::Mistyped.to_string()));
    }
    // This comes first even if the request is paid too, or the core system would return money that was credited.
    if found.payment.is_some() || found.has_v2_payment || found.is_payment_displaced {
        return Err(Refusal::new(Code::PaymentReused, "this payment has funded another request"));
    }
    Ok(())
}

fn look_up(report: &api::Deposit, confirmed: Option<Position>, known: &Known) -> (Survey, Need) {
    let key = known.secrets.payment_key(&report.payment);
    let payment = [deposits::payment_lookup(key), deposits::v2_payment_lookup(key), displaced::payment_lookup(key)];
    Survey::start(payment.into_iter().chain(Traces::lookups(&report.request, known)).collect(), confirmed)
}
