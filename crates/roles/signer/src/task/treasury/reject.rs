//! A rejection: the core system cannot pay a payout, and gives it back to whoever melted.
//!
//! It is a deposit that only the holder of the payout's [password](crate::task::treasury::refund) can mint. That deposit's
//! keys follow from the melt's quote, so the leader commits it once, however the payout is numbered. The melt's records stay.
//!
//! As with a report, one that is sent again after a loss writes only the listing if any of its money is left. It has
//! happened then, so it needs neither its expiry nor, if its payout is on file, its key.

use crate::task::queries::survey::Survey;
use crate::task::spend::deal::Booking;
use crate::task::treasury::payout_search::PayoutSearch;
use crate::task::treasury::traces::{Traces, money};
use crate::task::{Claimed, Known, Need, Progress, Setting, Stop, spend::terms, treasury, treasury::refund};
use smallvec::smallvec;
use tallow_cashu::treasury::{self as api, DepositRequest, Rejected, Rejection};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::payouts::PayoutNumbers;
use tallow_protocol::message::read::Answer;
use tallow_protocol::payout_file::FiledPayout;
use tallow_protocol::{Claim, PayoutStep, Position, Provisos, Timestamp, deposits};

pub(in crate::task) struct Reject {
    /// From the start of the survey.
    refund: Option<refund::Search>,
    confirmed: Position,
    search: Option<(Box<PayoutNumbers>, PayoutSearch)>,
    filing: Filing,
    /// From the [leader](PayoutNumbers::may_count_unlisted).
    may_count_unlisted: bool,
    /// From the [leader](PayoutNumbers::owes_after_loss). If it holds, the books have not counted this rejection.
    is_owed: bool,
    /// Follows the search. It looks up the refund's [`Traces`], and then the melt's outputs in the books.
    survey: Survey,
    /// The position of the view under whose treasury keys the signature was checked.
    checked_at: Position,
}

/// What the payouts on file say of an order's number and quote.
#[derive(Clone, Copy, PartialEq)]
enum Filing {
    /// This history gave that payout that number.
    Own,
    /// Another history did, or the sender repeats a rejection after a loss, and is believed.
    Elsewhere,
    /// The payout with that number is not on file, so any record of the melt or of its refund will do.
    Lacking,
    Wrong,
}

impl Reject {
    pub fn start(order: &Rejection, setting: &Setting) -> Result<(Self, Need), Stop> {
        terms::positive(order.quote.amount)?;
        let confirmed = setting.refreshed.expect("a rejection begins with a refresh");
        let (refund, search, may_count_unlisted, survey, checked_at) = Default::default();
        let task = Self {
            refund,
            confirmed,
            search,
            filing: Filing::Wrong,
            may_count_unlisted,
            is_owed: false,
            survey,
            checked_at,
        };
        Ok((task, Need::Feeds(confirmed)))
    }

    pub fn advance(&mut self, progress: Progress, order: &Rejection, setting: &Setting) -> Result<Need, Stop> {
        let known = setting.known;
        let attest = |task: &Self| Need::Attest(smallvec![order.answer_digest(&task.refund().0)]);
        match progress {
            Progress::Feeds { payouts: feed, .. } => {
                let (search, need) = PayoutSearch::start(&[order.number], &feed);
                self.may_count_unlisted = feed.may_count_unlisted;
                self.search = Some((feed, search));
                Ok(need)
            }
            progress if let Some((feed, search)) = &mut self.search => {
                if let Some(need) = search.advance(progress)? {
                    return Ok(need);
                }
                self.filing = Filing::of(order, &search.finish(feed), feed);
                self.is_owed = self.filing == Filing::Own && feed.owes_after_loss(order.number);
                self.search = None;
                let (refund, mut lookups) = refund::Search::new(&order.quote, known);
                self.refund = Some(refund);
                lookups.extend(Booking::payout(&order.quote).lookups(known));
                let need;
                (self.survey, need) = Survey::start(lookups, Some(self.confirmed));
                Ok(need)
            }
            Progress::Checked(results) => treasury::authorized(&results).and_then(|()| self.claim(order, known)),
            Progress::Claimed(Claimed::Committed) => Ok(attest(self)),
            Progress::Claimed(Claimed::ReadAgain(_)) => Ok(Need::Refresh),
            Progress::Refreshed(position) => {
                let need;
                (*self, need) = Self::start(order, &Setting { refreshed: Some(position), ..*setting })?;
                Ok(need)
            }
            Progress::Claimed(Claimed::Barred(doubt)) => Err(doubt.into()),
            Progress::Attested(signatures) => Ok(treasury::reply(api::Answer::Rejected(Rejected {
                request: self.refund().0,
                signature: signatures[0],
            }))),
            progress => {
                let need = self.survey.advance(progress);
                // A retry is recognised first, since it may have expired or its key may have been replaced.
                if self.is_melted() && self.traces().is_listed {
                    return Ok(if self.is_owed { self.tell_books(order) } else { attest(self) });
                }
                self.checked_at = known.position;
                let digest = order.digest(&known.view.charter.receipt_key);
                match need {
                    Some(need) => Ok(need),
                    None if self.filing == Filing::Own && self.traces().is_paid => self.claim(order, known),
                    None => treasury::check_query(digest, self.expiry(order), order.signature, known.view),
                }
            }
        }
    }

    /// Whether the order names a payout. A 200 says so of its number too.
    fn is_melted(&self) -> bool {
        match self.filing {
            Filing::Own | Filing::Elsewhere => true,
            Filing::Lacking => self.survey.answers.iter().any(|answer| matches!(answer, Answer::Found(_))),
            Filing::Wrong => false,
        }
    }

    fn refund(&self) -> (DepositRequest, Traces) {
        self.refund.as_ref().expect("the survey has begun").read(&self.survey.answers)
    }

    fn traces(&self) -> Traces {
        self.refund().1
    }

    fn expiry(&self, order: &Rejection) -> Timestamp {
        if self.traces().is_paid { Timestamp::MAX } else { order.expiry }
    }

    /// The stores list a refund that only a pooled history made. `resume-mints` adds it to the books' sums.
    fn tell_books(&self, order: &Rejection) -> Need {
        let step = PayoutStep::RejectedElsewhere { number: order.number, amount: order.quote.amount };
        let spend = Rejection::spend_id(&order.quote);
        Need::Claim(
            self.confirmed,
            Claim { spend, writes: Default::default(), payout: Some(step.into()), ..Claim::blank() },
        )
    }

    fn claim(&self, order: &Rejection, known: &Known) -> Result<Need, Stop> {
        let (refund, Traces { is_paid, .. }) = self.refund();
        let number = if self.filing == Filing::Own { order.number } else { 0 };
        // A refusal would have to be final, but another copy of this order could still meet the payout.
        if !self.is_melted() {
            return Err(Doubt::NotPaid.into());
        }
        let [payment, request] = [order.quote.digest(), refund.digest()].map(|it| known.secrets.request_key(&it));
        let listing = deposits::listing(&refund, &format!("rejected {}", order.quote), payment, request);
        let writes = listing.into_iter().chain(money(&refund, known).filter(|_| !is_paid)).collect();
        // Pooling keeps the money of another history's refund, but neither its listing nor what it did to that ledger.
        let is_counted = is_paid && self.may_count_unlisted && !self.is_owed;
        let payout = (!is_counted).then(|| Box::new(PayoutStep::Reject { number, amount: order.quote.amount }));
        // Dating the claim no later than the check makes the leader send it back if the key has been replaced.
        let read_at = self.survey.absent_at.min(self.checked_at);
        let provisos = Provisos { deadline: self.expiry(order).checked_sub(1), ..Provisos::default() };
        Ok(Need::Claim(read_at, Claim { spend: Rejection::spend_id(&order.quote), writes, payout, provisos }))
    }
}

impl Filing {
    /// `filed` has the payouts of the order's number, and whether each is this history's.
    fn of(order: &Rejection, filed: &[(FiledPayout, bool)], feed: &PayoutNumbers) -> Self {
        let may_lack = (1..=if feed.has_loss { feed.last } else { feed.forgotten }).contains(&order.number);
        match filed.iter().find(|(payout, _)| payout.quote == order.quote) {
            Some((_, true)) => Self::Own,
            Some((_, false)) => Self::Elsewhere,
            None if order.again && feed.has_loss => Self::Elsewhere,
            None if may_lack && filed.iter().all(|(_, is_own)| !is_own) => Self::Lacking,
            None => Self::Wrong,
        }
    }
}
