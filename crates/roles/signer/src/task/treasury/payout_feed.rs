//! A page of the payout feed or of the doubtful payouts. The leader says which numbers there are, and the stores hold each payout.

use crate::task::treasury::paging::Paging;
use crate::task::treasury::payout_search::PayoutSearch;
use crate::task::treasury::traces::TraceSearch;
use crate::task::{Known, Need, Progress, Stop, treasury, treasury::refund, unexpected};
use std::collections::VecDeque;
use std::mem::take;
use tallow_cashu::treasury::{
    self as api, FreshPayoutPage, PAGE_ITEMS_MAX, Payout, PayoutList, PayoutPage, PayoutQuery,
};
use tallow_cashu::{Code, Refusal};
use tallow_protocol::message::payouts::PayoutNumbers;
use tallow_protocol::payout_file::FiledPayout;
use tallow_protocol::{Numbers, Position};

/// A payout has up to two [requests](refund::requests) for its refund.
const SIFTED_MAX: usize = TraceSearch::REQUESTS_MAX / 2;

pub(in crate::task) struct PayoutFeed {
    list: PayoutList,
    /// It covers every melt and rejection that was answered before the query arrived.
    confirmed: Position,
    feed: PayoutNumbers,
    /// The numbers that it has yet to look at.
    rest: Numbers,
    /// The payouts that it has found, and that may have been rejected.
    unsifted: VecDeque<Payout>,
    page: PayoutPage,
    missing: Numbers,
    paging: Paging,
    /// Whether the next number's payouts did not fit.
    is_full: bool,
    stage: Stage,
}

enum Stage {
    Asking,
    Searching(Vec<u64>, PayoutSearch),
    Sifting(TraceSearch),
}

impl PayoutFeed {
    /// The query is judged by the treasury keys and the time as they are now, so this begins with a refresh.
    pub fn start(list: PayoutList) -> (Self, Need) {
        let (feed, rest, unsifted, page, missing, paging) = Default::default();
        (
            Self {
                list,
                confirmed: 0,
                feed,
                rest,
                unsifted,
                page,
                missing,
                paging,
                is_full: false,
                stage: Stage::Asking,
            },
            Need::Refresh,
        )
    }

    pub fn advance(&mut self, progress: Progress, query: &PayoutQuery, known: &Known) -> Result<Need, Stop> {
        match (&mut self.stage, progress) {
            (_, Progress::Attested(signatures)) => {
                let (page, signature, full_signature) = (take(&mut self.page), signatures[0], signatures[1]);
                Ok(treasury::reply(match self.list {
                    PayoutList::Feed => {
                        api::Answer::Payouts(FreshPayoutPage { page, fresh_signature: signature, full_signature })
                    }
                    PayoutList::Doubtful => {
                        api::Answer::Doubtful(api::DoubtfulPage { page, signature, full_signature })
                    }
                }))
            }
            (Stage::Asking, Progress::Refreshed(position)) => {
                self.confirmed = position;
                let digest = PayoutQuery::digest(&known.view.charter.receipt_key, query.after, query.expiry);
                treasury::check_reader(digest, query.expiry, query.signature, known.view)
            }
            (Stage::Asking, Progress::Checked(results)) => {
                treasury::authorized(&results).map(|()| Need::Feeds(self.confirmed))
            }
            (Stage::Asking, Progress::Feeds { payouts: feed, .. }) => self.begin(*feed, query.after, known),
            (Stage::Asking, progress) => unexpected(&progress),
            (Stage::Searching(numbers, search), progress) => match search.advance(progress)? {
                Some(need) => Ok(need),
                None => {
                    let (numbers, found) = (take(numbers), search.finish(&self.feed));
                    self.unsifted = self.select(&numbers, found).into();
                    Ok(self.sift(known))
                }
            },
            (Stage::Sifting(search), progress) => {
                if let Some(need) = search.advance(progress) {
                    return Ok(need);
                }
                let count = self.unsifted.len().min(SIFTED_MAX);
                let mut refunds = search.traces();
                for payout in self.unsifted.drain(..count) {
                    let own = refunds.by_ref().take(refund::requests(&payout.quote, known).len());
                    let is_rejected = own.filter(|(_, traces)| traces.is_paid).count() > 0;
                    if is_rejected { &mut self.page.rejected } else { &mut self.page.payouts }.push(payout);
                }
                drop(refunds);
                if !self.unsifted.is_empty() {
                    return Ok(self.sift(known));
                }
                // A reader takes a page without payouts for the end, so numbers that have nothing to pay are passed.
                let is_due = !self.page.payouts.is_empty() && (self.is_full || self.paging.is_over(known));
                if !is_due && self.page.rejected.len() < PAGE_ITEMS_MAX && self.rest.count() > 0 {
                    return Ok(self.search(known));
                }
                self.page.missing = take(&mut self.missing).into_runs();
                let first = match self.list {
                    PayoutList::Feed => self.page.fresh_digest(query),
                    PayoutList::Doubtful => self.page.doubtful_digest(query),
                };
                let digests = [first, self.page.full_digest(self.list, query)];
                Ok(Need::Attest(digests.into_iter().map(|it| api::challenged(it, query.challenge)).collect()))
            }
        }
    }

    fn begin(&mut self, feed: PayoutNumbers, after: u64, known: &Known) -> Result<Need, Stop> {
        match self.list {
            PayoutList::Feed if after < feed.forgotten => {
                let detail =
                    format!("an earlier release dropped the payouts up to number {}: resume after it", feed.forgotten);
                return Err(Refusal::new(Code::Malformed, detail).into());
            }
            PayoutList::Feed => {
                (self.rest, self.page.acknowledged, self.page.last) =
                    (feed.given.after(after), feed.acknowledged, feed.last);
            }
            PayoutList::Doubtful => {
                let all = feed.doubtful.numbers();
                (self.rest, self.page.last) = (all.through(after), all.iter().next_back().unwrap_or(0));
            }
        }
        self.feed = feed;
        Ok(self.search(known))
    }

    /// Looks at some more numbers: the feed's lowest, or the highest of the doubtful ones.
    fn search(&mut self, known: &Known) -> Need {
        let count = self.paging.step(known);
        let numbers: Vec<_> = match self.list {
            PayoutList::Feed => self.rest.iter().take(count).collect(),
            PayoutList::Doubtful => self.rest.iter().rev().take(count).collect(),
        };
        let (search, need) = PayoutSearch::start(&numbers, &self.feed);
        self.stage = Stage::Searching(numbers, search);
        need
    }

    /// Looks for the refunds of the next few. Any trace of one counts, since a loss can take its listing and leave its money.
    fn sift(&mut self, known: &Known) -> Need {
        let count = if self.feed.has_rejections || self.feed.has_loss { SIFTED_MAX } else { 0 };
        let refunds = self.unsifted.iter().take(count).flat_map(|payout| refund::requests(&payout.quote, known));
        let (search, need) = TraceSearch::start(refunds, Some(self.confirmed), known);
        self.stage = Stage::Sifting(search);
        need
    }

    /// The payouts of these numbers that belong in the list. A reader resumes by number, so a page takes all of one or none.
    fn select(&mut self, numbers: &[u64], found: Vec<(FiledPayout, bool)>) -> Vec<Payout> {
        let (mut payouts, doubtful) = (Vec::new(), &self.feed.doubtful);
        for &number in numbers {
            let all = &found[found.partition_point(|(it, _)| it.number < number)..];
            let all = &all[..all.partition_point(|(it, _)| it.number == number)];
            let belongs = |(payout, is_own): &&(FiledPayout, bool)| match self.list {
                PayoutList::Feed => *is_own,
                // An earlier release's list did not say which of its doubtful payouts were its own.
                PayoutList::Doubtful => !is_own || doubtful.own.contains(number) || payout.time.is_none(),
            };
            let listed: Vec<_> = all.iter().filter(belongs).collect();
            let count = self.page.payouts.len() + payouts.len();
            self.is_full = count > 0 && count + listed.len() > PAGE_ITEMS_MAX;
            if self.is_full {
                break;
            }
            if all.is_empty() || listed.is_empty() && self.list == PayoutList::Feed {
                self.missing.insert(number);
            }
            payouts.extend(listed.into_iter().map(|(payout, _)| Payout::from(payout.clone())));
            self.rest = match self.list {
                PayoutList::Feed => self.rest.after(number),
                PayoutList::Doubtful => self.rest.through(number - 1),
            };
        }
        payouts
    }
}
