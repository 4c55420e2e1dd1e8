//! Adds up part of the deposit feed, for the [correction](tallow_protocol::Correction) that follows an accepted loss.

use crate::task::queries::survey::Survey;
use crate::task::treasury::traces::TraceSearch;
use crate::task::{Known, Need, Progress, Stop, treasury, treasury::deposit_feed, unexpected};
use std::ops::RangeInclusive;
use tallow_cashu::treasury::{Answer, DepositSums};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::payouts::DepositNumbers;

pub(in crate::task) enum DepositSum {
    Asking,
    Listing(DepositNumbers, Survey),
    /// It has the last number that it accounts for.
    Tracing(u64, TraceSearch),
}

impl DepositSum {
    /// It begins with a refresh. `span` runs from the number to go on after to the last one wanted.
    pub fn advance(&mut self, progress: Progress, span: RangeInclusive<u64>, known: &Known) -> Result<Need, Stop> {
        let (after, through) = span.into_inner();
        let need;
        (*self, need) = match (&mut *self, progress) {
            (Self::Asking, Progress::Refreshed(position)) => return Ok(Need::Feeds(position)),
            (Self::Asking, Progress::Feeds { deposits: feed, .. }) => {
                let (survey, need) =
                    Survey::start(deposit_feed::lookups(after, &feed).take(TraceSearch::REQUESTS_MAX).collect(), None);
                (Self::Listing(feed, survey), need)
            }
            (Self::Asking, progress) => unexpected(&progress),
            (Self::Listing(feed, survey), progress) => {
                if let Some(need) = survey.advance(progress) {
                    return Ok(need);
                }
                let page = deposit_feed::page(after, feed, &survey.answers).ok_or(Doubt::Unavailable)?;
                let requests = page.deposits.iter().filter(|item| item.number <= through).map(|item| item.request);
                let (search, need) = TraceSearch::start(requests, None, known);
                (Self::Tracing(page.end().unwrap_or(through), search), need)
            }
            (Self::Tracing(end, search), progress) => {
                if let Some(need) = search.advance(progress) {
                    return Ok(need);
                }
                let mut sums = DepositSums::default();
                for (request, traces) in search.traces() {
                    let amount_if = |holds| if holds { u128::from(request.amount) } else { 0 };
                    sums.deposited += amount_if(true);
                    sums.cancelled += amount_if(traces.is_cancelled);
                    sums.rejected += amount_if(request.is_refund());
                }
                return Ok(treasury::reply(Answer::DepositSums { end: *end, sums, has_unlisted: known.is_v1_bank }));
            }
        };
        Ok(need)
    }
}
