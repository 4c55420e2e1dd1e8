//! A deposit: the core system reports that one of its payments has paid a request.
//!
//! It writes a note and an output into the books, for a mint to spend, and an item and a payment id into the
//! [deposit feed](tallow_protocol::deposits). The core system gives a customer's money back on one of the refusals, so
//! their order matters.

use super::deal::{self, Booking};
use super::survey::Survey;
use super::{Claimed, Known, Need, Progress, Setting, Stop, terms, treasury};
use crate::work::Check;
use tallow_cashu::treasury::{self as api, PAYMENT_BYTES_MAX};
use tallow_cashu::{Code, Digest, Refusal, SpendId};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::read::Answer;
use tallow_protocol::{Claim, Generation, Kind, Position, Write, deposits};

pub(super) struct Deposit {
    /// What the treasury signs.
    digest: Digest,
    spend: SpendId,
    /// Looks up the request's notes, and then the payment id.
    survey: Survey,
    /// The position of the view under whose treasury keys the signature was checked.
    checked_at: Position,
}

impl Deposit {
    pub fn start(report: &api::Deposit, setting: &Setting) -> Result<(Self, Need), Stop> {
        terms::positive(report.request.amount)?;
        let digest = api::Deposit::digest(&setting.known.view.charter.receipt_key, &report.request, &report.payment);
        let (survey, need) = look_up(report, setting.refreshed, setting.known);
        Ok((Self { digest, spend: SpendId::new(&report.request.digest(), &digest), survey, checked_at: 0 }, need))
    }

    pub fn advance(&mut self, progress: Progress, report: &api::Deposit, known: &Known) -> Result<Need, Stop> {
        match progress {
            Progress::Checked(results) => {
                treasury::authorized(&results)?;
                self.judge(report)?;
                // Dating the claim no later than the check makes the leader send it back if the key has been replaced.
                Ok(Need::Claim(self.survey.absent_at.min(self.checked_at), self.claim(report, known)))
            }
            Progress::Claimed(Claimed::Committed) => Ok(treasury::reply(api::Answer::Recorded {})),
            Progress::Claimed(Claimed::ReadAgain(_)) => {
                let need;
                (self.survey, need) = look_up(report, None, known);
                Ok(need)
            }
            Progress::Claimed(Claimed::Alarm) => Err(Doubt::Alarm.into()),
            progress => {
                let need = self.survey.advance(progress);
                // A retry is recognised first. Its key may have been replaced since, and if release 0.1.0 recorded it, its
                // payment id may be too long or may have funded other requests.
                if self.notes().any(|note| matches!(note, Answer::Found(note) if note.spend == Some(self.spend))) {
                    return Ok(treasury::reply(api::Answer::Recorded {}));
                }
                self.checked_at = known.position;
                Ok(need
                    .unwrap_or_else(|| Need::Check(vec![Check::treasury(known.view, self.digest, report.signature)])))
            }
        }
    }

    fn notes(&self) -> impl Iterator<Item = &Answer> {
        self.survey.answers.iter().rev().skip(1)
    }

    /// Refuses a report that is no retry, if there are grounds.
    fn judge(&self, report: &api::Deposit) -> Result<(), Refusal> {
        if !(1..=PAYMENT_BYTES_MAX).contains(&report.payment.len()) {
            return Err(Refusal::new(
                Code::Malformed,
                format!("a payment id must have 1 to {PAYMENT_BYTES_MAX} bytes"),
            ));
        }
        match self.survey.answers[..] {
            // This comes first even if the request is paid too, or the core system would return money that was credited.
            [.., Answer::Found(_)] => Err(Refusal::new(Code::PaymentReused, "this payment has funded another request")),
            _ if self.notes().any(|note| matches!(note, Answer::Found(_))) => {
                Err(Refusal::new(Code::QuotePaid, "another payment has paid this request"))
            }
            _ => Ok(()),
        }
    }

    fn claim(&self, report: &api::Deposit, known: &Known) -> Claim {
        let money = [Kind::Note, Kind::Output].into_iter().flat_map(|kind| booking(report, kind).writes(known));
        let writes = [deposits::item_write(report)].into_iter().chain(money).chain([payment_write(report, known)]);
        Claim { spend: self.spend, writes: writes.collect(), payout: None }
    }
}

fn look_up(report: &api::Deposit, confirmed: Option<Position>, known: &Known) -> (Survey, Need) {
    // One note tells of all, unless a recovery has lost some. The rest must then not be written anew for another payment.
    let count = if known.view.generation == Generation::default() { 1 } else { usize::MAX };
    let notes = booking(report, Kind::Note).writes(known).take(count);
    Survey::start(notes.chain([payment_write(report, known)]).map(|write| deal::lookup(&write)).collect(), confirmed)
}

fn booking(report: &api::Deposit, kind: Kind) -> Booking {
    Booking { subject: report.request.digest(), kind, amount: report.request.amount }
}

fn payment_write(report: &api::Deposit, known: &Known) -> Write {
    deposits::payment_write(known.secrets.payment_key(&report.payment))
}
