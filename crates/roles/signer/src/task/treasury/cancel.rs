//! A cancellation: the core system ends a deposit that has not been minted.
//!
//! It spends the same coins in the books as a mint would, so the leader commits only one of the two. Their value goes to
//! the epoch [`CANCELLED`](tallow_protocol::CANCELLED). The deposit's own records and its item in the feed stay.
//!
//! If a recovery has left nothing of a deposit, a cancellation that is sent [again](Cancellation::again) writes the deposit's
//! money too, in the same claim. So the request is never open to a mint, and its report then adds only the listing.

use crate::task::queries::survey::Survey;
use crate::task::treasury::traces::{Traces, booking, money};
use crate::task::{Claimed, Known, Need, Progress, Setting, Stop, spend::terms, treasury};
use smallvec::smallvec;
use tallow_cashu::treasury::{Answer, Attested, Cancellation};
use tallow_cashu::{Code, Refusal};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::{Claim, Kind, Position, Provisos};

pub(in crate::task) struct Cancel {
    survey: Survey,
    /// The position of the view under whose treasury keys the signature was checked.
    checked_at: Position,
}

impl Cancel {
    pub fn start(order: &Cancellation, setting: &Setting) -> Result<(Self, Need), Stop> {
        terms::positive(order.request.amount)?;
        let (survey, need) = Survey::start(Traces::lookups(&order.request, setting.known), setting.refreshed);
        Ok((Self { survey, checked_at: 0 }, need))
    }

    pub fn advance(&mut self, progress: Progress, order: &Cancellation, known: &Known) -> Result<Need, Stop> {
        let request = &order.request;
        let attest = || Need::Attest(smallvec![order.answer_digest()]);
        match progress {
            Progress::Checked(results) => {
                treasury::authorized(&results)?;
                let traces = Traces::read(request, &self.survey.answers);
                if traces.is_minted {
                    return Err(Refusal::new(Code::QuoteIssued, "the deposit has been minted").into());
                }
                // A refusal would have to be final, but another copy of this order could still meet the deposit.
                let may_be_lost = order.again
                    && known.may_have_lost_records()
                    && (known.is_v1_bank || request.has_checksum() || request.is_refund());
                if !traces.is_paid && !may_be_lost {
                    return Err(Doubt::NotPaid.into());
                }
                let coins = booking(request, Kind::Coin);
                let lost = money(request, known).filter(|_| !traces.is_paid);
                let writes = lost.chain(coins.writes(known)).chain(coins.cancelled(known)).collect();
                let provisos = Provisos { deadline: order.expiry.checked_sub(1), ..Provisos::default() };
                let claim = Claim { spend: Cancellation::spend_id(request), writes, payout: None, provisos };
                // Dating the claim no later than the check makes the leader send it back if the key has been replaced.
                Ok(Need::Claim(self.survey.absent_at.min(self.checked_at), claim))
            }
            Progress::Claimed(Claimed::Committed) => Ok(attest()),
            Progress::Attested(signatures) => {
                Ok(treasury::reply(Answer::Cancelled(Attested { signature: signatures[0] })))
            }
            Progress::Claimed(Claimed::ReadAgain(_)) => {
                let need;
                (self.survey, need) = Survey::start(Traces::lookups(request, known), None);
                Ok(need)
            }
            Progress::Claimed(Claimed::Barred(doubt)) => Err(doubt.into()),
            progress => {
                let need = self.survey.advance(progress);
                // A retry is recognised first, since it may have expired or its key may have been replaced.
                if Traces::read(request, &self.survey.answers).is_cancelled {
                    return Ok(attest());
                }
                self.checked_at = known.position;
                let digest = Cancellation::digest(&known.view.charter.receipt_key, request, order.expiry, order.again);
                need.map_or_else(|| treasury::check_query(digest, order.expiry, order.signature, known.view), Ok)
            }
        }
    }
}
