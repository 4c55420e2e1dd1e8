//! A rejection: the core system cannot pay a payout, and gives it back to whoever melted.
//!
//! It is a deposit for the payout's [refund quote](crate::Secrets::refund), which only the melt's answer shows. That deposit's
//! keys follow from the melt's quote, so the leader commits it once, however the payout is numbered. The melt's records stay.
//!
//! As with a report, one that is sent again after a loss writes only the listing if any of its money is left.

use super::deal::Booking;
use super::payout_search::PayoutSearch;
use super::survey::Survey;
use super::traces::{Traces, money};
use super::{Claimed, Known, Need, Progress, Setting, Stop, terms, treasury};
use smallvec::smallvec;
use tallow_cashu::treasury::{self as api, DepositRequest, Rejected, Rejection};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::payouts::PayoutNumbers;
use tallow_protocol::message::read::Answer;
use tallow_protocol::{Claim, PayoutStep, Position, deposits};

pub(super) struct Reject {
    refund: DepositRequest,
    confirmed: Position,
    /// Looks up the refund's [`Traces`], and then the melt's outputs in the books.
    survey: Survey,
    trace_count: usize,
    /// The position of the view under whose treasury keys the signature was checked.
    checked_at: Position,
    search: Option<(PayoutNumbers, PayoutSearch)>,
}

impl Reject {
    pub fn start(order: &Rejection, setting: &Setting) -> Result<(Self, Need), Stop> {
        terms::positive(order.quote.amount)?;
        let (known, confirmed) = (setting.known, setting.refreshed.expect("a rejection begins with a refresh"));
        let refund = known.secrets.refund(&order.quote).request();
        let mut lookups = Traces::lookups(&refund, known);
        let trace_count = lookups.len();
        lookups.extend(Booking::payout(&order.quote).lookups(known));
        let (survey, need) = Survey::start(lookups, Some(confirmed));
        Ok((Self { refund, confirmed, survey, trace_count, checked_at: 0, search: None }, need))
    }

    pub fn advance(&mut self, progress: Progress, order: &Rejection, setting: &Setting) -> Result<Need, Stop> {
        let known = setting.known;
        let attest = Need::Attest(smallvec![order.answer_digest(&self.refund)]);
        match progress {
            Progress::Checked(results) => treasury::authorized(&results).map(|()| Need::Feeds(self.confirmed)),
            Progress::Feeds { payouts: feed, .. } => {
                let (search, need) = PayoutSearch::start(&[order.number], &feed);
                self.search = Some((*feed, search));
                Ok(need)
            }
            Progress::Claimed(Claimed::Committed) => Ok(attest),
            Progress::Claimed(Claimed::ReadAgain(_)) => Ok(Need::Refresh),
            Progress::Refreshed(position) => {
                let need;
                (*self, need) = Self::start(order, &Setting { refreshed: Some(position), ..*setting })?;
                Ok(need)
            }
            Progress::Claimed(Claimed::Alarm) => Err(Doubt::Alarm.into()),
            Progress::Attested(signatures) => {
                Ok(treasury::reply(api::Answer::Rejected(Rejected { request: self.refund, signature: signatures[0] })))
            }
            progress if let Some((feed, search)) = &mut self.search => {
                if let Some(need) = search.advance(progress)? {
                    return Ok(need);
                }
                let is_own = search.finish(feed).into_iter().find(|(it, _)| it.quote == order.quote).map(|(_, it)| it);
                let may_lack_file = feed.has_loss() || order.number <= feed.forgotten;
                let is_booked = self.survey.answers[self.trace_count..].iter().any(|it| matches!(it, Answer::Found(_)));
                let is_melted = is_own.is_some() || may_lack_file && is_booked || order.again && feed.has_loss();
                self.claim(order, is_melted, if is_own == Some(true) { order.number } else { 0 }, known)
            }
            progress => {
                let need = self.survey.advance(progress);
                // A retry is recognised first, since it may have expired or its key may have been replaced.
                if self.traces().is_listed {
                    return Ok(attest);
                }
                self.checked_at = known.position;
                let digest = order.digest(&known.view.charter.receipt_key);
                need.map_or_else(|| treasury::check_query(digest, order.expiry, order.signature, known.view), Ok)
            }
        }
    }

    fn traces(&self) -> Traces {
        Traces::read(&self.refund, &self.survey.answers[..self.trace_count])
    }

    fn claim(&self, order: &Rejection, is_melted: bool, number: u64, known: &Known) -> Result<Need, Stop> {
        let is_paid = self.traces().is_paid;
        // A refusal would have to be final, but another copy of this order could still meet the payout.
        if !is_melted && !is_paid {
            return Err(Doubt::NotPaid.into());
        }
        let [payment, request] = [order.quote.digest(), self.refund.digest()].map(|it| known.secrets.request_key(&it));
        let listing = deposits::listing(&self.refund, &format!("rejected {}", order.quote), payment, request);
        let writes = listing.into_iter().chain(money(&self.refund, known).filter(|_| !is_paid)).collect();
        let payout = (!is_paid).then(|| Box::new(PayoutStep::Reject { number, amount: order.quote.amount }));
        // Dating the claim no later than the check makes the leader send it back if the key has been replaced.
        let read_at = self.survey.absent_at.min(self.checked_at);
        Ok(Need::Claim(read_at, Claim { spend: Rejection::spend_id(&order.quote), writes, payout }))
    }
}
