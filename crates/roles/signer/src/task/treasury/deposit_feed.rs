//! A page of the deposit feed. The leader says how many deposits there are, and the stores hold each under its number.

use crate::task::queries::survey::Survey;
use crate::task::treasury::paging::Paging;
use crate::task::{Known, Need, Progress, Stop, treasury};
use smallvec::smallvec;
use tallow_cashu::treasury::{self as api, DepositPage, DepositQuery, Gap, PAGE_ITEMS_MAX, SignedPage};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::payouts::DepositNumbers;
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::{Position, deposits};

pub(in crate::task) enum DepositFeed {
    /// It waits for the leader, whose present keys and time judge the query.
    Refreshing,
    /// It has a position that covers every deposit that was answered before the query arrived.
    Confirmed(Position),
    Reading(Box<Draft>, Survey),
    Signing(DepositPage),
}

/// A page, as far as it has been read.
pub(in crate::task) struct Draft {
    feed: DepositNumbers,
    answers: Vec<Answer>,
    paging: Paging,
}

impl Draft {
    fn read_on(mut self: Box<Self>, after: u64, known: &Known) -> (DepositFeed, Need) {
        let lookups = lookups(after, &self.feed).skip(self.answers.len()).take(self.paging.step(known));
        // The numbers may be newer than our confirmed position, so an item is missing only as of a later one.
        let (survey, need) = Survey::start(lookups.collect(), None);
        (DepositFeed::Reading(self, survey), need)
    }
}

impl DepositFeed {
    pub fn advance(&mut self, progress: Progress, query: &DepositQuery, known: &Known) -> Result<Need, Stop> {
        let need;
        (*self, need) = match (std::mem::replace(self, Self::Refreshing), progress) {
            (Self::Refreshing, Progress::Refreshed(position)) => {
                let digest = DepositQuery::digest(&known.view.charter.receipt_key, query.after, query.expiry);
                (Self::Confirmed(position), treasury::check_reader(digest, query.expiry, query.signature, known.view)?)
            }
            (Self::Confirmed(position), Progress::Checked(results)) => {
                treasury::authorized(&results)?;
                (Self::Confirmed(position), Need::Feeds(position))
            }
            (Self::Confirmed(_), Progress::Feeds { deposits: feed, .. }) => {
                Box::new(Draft { feed, answers: Vec::new(), paging: Paging::default() }).read_on(query.after, known)
            }
            (Self::Reading(mut draft, mut survey), progress) => match survey.advance(progress) {
                Some(need) => (Self::Reading(draft, survey), need),
                None => {
                    draft.answers.append(&mut survey.answers);
                    let is_whole = draft.answers.len() == draft.feed.page_into_gap(query.after).count();
                    if is_whole || draft.paging.is_over(known) {
                        let page = page(query.after, &draft.feed, &draft.answers).ok_or(Doubt::Unavailable)?;
                        let digest = api::challenged(page.digest(query.after, query.expiry), query.challenge);
                        (Self::Signing(page), Need::Attest(smallvec![digest]))
                    } else {
                        draft.read_on(query.after, known)
                    }
                }
            },
            (Self::Signing(page), Progress::Attested(signatures)) => {
                return Ok(treasury::reply(api::Answer::Deposits(SignedPage { page, signature: signatures[0] })));
            }
            (_, progress) => crate::task::unexpected(&progress),
        };
        Ok(need)
    }
}

/// Finds the items of the page after a number.
pub(in crate::task) fn lookups(after: u64, feed: &DepositNumbers) -> impl Iterator<Item = Lookup> {
    feed.page_into_gap(after).map(|number| deposits::item_lookup(feed.filed_under(number), feed.last_v2))
}

/// Takes the answers to the first of those. `None` if a store has answered with something that is no item.
pub(in crate::task) fn page(after: u64, feed: &DepositNumbers, answers: &[Answer]) -> Option<DepositPage> {
    let mut page = DepositPage { deposits: Vec::new(), missing: Vec::new(), last: feed.last };
    for (number, answer) in feed.page_into_gap(after).zip(answers) {
        match (answer, page.missing.last_mut()) {
            (Answer::Found(record), _) => page.deposits.push(deposits::read(number, record)?),
            (Answer::Absent, Some(gap)) if gap.last + 1 == number => gap.last = number,
            (Answer::Absent, _) => page.missing.push(Gap { first: number, last: number }),
            (Answer::Tombstone | Answer::Archived | Answer::Unavailable | Answer::Unrestored, _) => return None,
        }
    }
    // Once the items in a gap have ended, the rest of it has none. A hole in its first page's worth is not taken for their end.
    if let (Some(Answer::Absent), Some(missing), Some(gap)) =
        (answers.last(), page.missing.last_mut(), feed.gaps.iter().find(|gap| gap.last > after))
        && missing.last >= gap.first
        && (answers.len() == PAGE_ITEMS_MAX || missing.last - gap.first >= PAGE_ITEMS_MAX as u64)
    {
        missing.last = gap.last;
    }
    Some(page)
}
