//! Adds up part of the deposit feed, for the [correction](tallow_protocol::Correction) that follows an accepted loss.

use super::survey::Survey;
use super::traces::Traces;
use super::{Known, Need, Progress, Stop, deposit_feed, treasury, unexpected};
use std::ops::RangeInclusive;
use tallow_cashu::treasury::{Answer, DepositRequest, DepositSums};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::payouts::DepositNumbers;

/// A deposit has up to 257 traces, and one read takes at most 65,535 look-ups.
const DEPOSITS_MAX: usize = 250;

pub(super) enum DepositSum {
    Asking,
    Listing(DepositNumbers, Survey),
    /// It has the last number, and each deposit with how many look-ups are its traces.
    Tracing(u64, Vec<(DepositRequest, usize)>, Survey),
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
                    Survey::start(deposit_feed::lookups(after, &feed).take(DEPOSITS_MAX).collect(), None);
                (Self::Listing(feed, survey), need)
            }
            (Self::Asking, progress) => unexpected(&progress),
            (Self::Listing(feed, survey), progress) => {
                if let Some(need) = survey.advance(progress) {
                    return Ok(need);
                }
                let page = deposit_feed::page(after, feed, &survey.answers).ok_or(Doubt::Unavailable)?;
                let (mut deposits, mut lookups) = (Vec::new(), Vec::new());
                for item in page.deposits.iter().filter(|item| item.number <= through) {
                    let traces = Traces::lookups(&item.request, known);
                    deposits.push((item.request, traces.len()));
                    lookups.extend(traces);
                }
                let (survey, need) = Survey::start(lookups, None);
                (Self::Tracing(page.end().unwrap_or(through), deposits, survey), need)
            }
            (Self::Tracing(end, deposits, survey), progress) => {
                if let Some(need) = survey.advance(progress) {
                    return Ok(need);
                }
                let (mut sums, mut rest) = (DepositSums::default(), &survey.answers[..]);
                for (request, count) in deposits {
                    let traces = Traces::read(request, rest.split_off(..*count).expect("it looked these up"));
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
