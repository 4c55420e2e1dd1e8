//! A page of the deposit feed. The leader says how many deposits there are, and the stores hold each under its number.

use super::survey::Survey;
use super::{Known, Need, Progress, Stop, treasury};
use smallvec::smallvec;
use tallow_cashu::treasury::{self as api, DepositPage, DepositQuery, Gap, SignedPage};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::payouts::DepositNumbers;
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::{Position, deposits};

pub(super) enum DepositFeed {
    /// It waits for the leader, whose present keys and time judge the query.
    Refreshing,
    /// It has a position that covers every deposit that was answered before the query arrived.
    Confirmed(Position),
    Reading {
        feed: DepositNumbers,
        survey: Survey,
    },
    Signing(DepositPage),
}

impl DepositFeed {
    pub fn advance(&mut self, progress: Progress, query: &DepositQuery, known: &Known) -> Result<Need, Stop> {
        let need;
        (*self, need) = match (std::mem::replace(self, Self::Refreshing), progress) {
            (Self::Refreshing, Progress::Refreshed(position)) => {
                let digest = DepositQuery::digest(&known.view.charter.receipt_key, query.after, query.expiry);
                (Self::Confirmed(position), treasury::check_query(digest, query.expiry, query.signature, known.view)?)
            }
            (Self::Confirmed(position), Progress::Checked(results)) => {
                treasury::authorized(&results)?;
                (Self::Confirmed(position), Need::Feeds(position))
            }
            (Self::Confirmed(_), Progress::Feeds { deposits: feed, .. }) => {
                // The numbers may be newer than our confirmed position, so an item is missing only as of a later one.
                let (survey, need) = Survey::start(lookups(query.after, &feed).collect(), None);
                (Self::Reading { feed, survey }, need)
            }
            (Self::Reading { feed, mut survey }, progress) => match survey.advance(progress) {
                Some(need) => (Self::Reading { feed, survey }, need),
                None => {
                    let page = page(query.after, &feed, &survey.answers).ok_or(Doubt::Unavailable)?;
                    let digest = page.digest(query.after, query.expiry);
                    (Self::Signing(page), Need::Attest(smallvec![digest]))
                }
            },
            (Self::Signing(page), Progress::Attested(signatures)) => {
                return Ok(treasury::reply(api::Answer::Deposits(SignedPage { page, signature: signatures[0] })));
            }
            (_, progress) => super::unexpected(&progress),
        };
        Ok(need)
    }
}

/// Finds the items of the page after a number.
pub(super) fn lookups(after: u64, feed: &DepositNumbers) -> impl Iterator<Item = Lookup> {
    feed.page_into_gap(after).map(|number| deposits::item_lookup(feed.filed_under(number), feed.last_v2))
}

/// Takes the answers to the first of those. `None` if a store has answered with something that is no item.
pub(super) fn page(after: u64, feed: &DepositNumbers, answers: &[Answer]) -> Option<DepositPage> {
    let mut page = DepositPage { deposits: Vec::new(), missing: Vec::new(), last: feed.last };
    for (number, answer) in feed.page_into_gap(after).zip(answers) {
        match (answer, page.missing.last_mut()) {
            (Answer::Found(record), _) => page.deposits.push(deposits::read(number, record)?),
            (Answer::Absent, Some(gap)) if gap.last + 1 == number => gap.last = number,
            (Answer::Absent, _) => page.missing.push(Gap { first: number, last: number }),
            (Answer::Tombstone | Answer::Archived | Answer::Unavailable, _) => return None,
        }
    }
    // Once the items in a gap have ended, the rest of it has none.
    if let (Some(Answer::Absent), Some(missing), Some(gap)) =
        (answers.last(), page.missing.last_mut(), feed.next_gap(after))
        && missing.last >= gap.first
    {
        missing.last = gap.last;
    }
    Some(page)
}
