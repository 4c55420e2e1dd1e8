//! A page of the deposit feed. The leader says how many deposits there are, and the stores hold each under its number.

use super::survey::Survey;
use super::{Known, Need, Progress, Stop, treasury};
use std::ops::RangeInclusive;
use tallow_cashu::treasury::{self as api, DepositPage, DepositQuery, PAGE_ITEMS_MAX, SignedPage};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::read::Answer;
use tallow_protocol::{Position, deposits};

pub(super) enum DepositFeed {
    /// It waits for the leader, whose present keys and time judge the query.
    Refreshing,
    /// It has a position that covers every deposit that was answered before the query arrived.
    Confirmed(Position),
    Reading {
        last: u64,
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
                (Self::Confirmed(position), Need::Feeds(u64::MAX, position))
            }
            (Self::Confirmed(_), Progress::Feeds { deposit_count: last, .. }) => {
                // The count may be newer than our confirmed position, so an item is missing only as of a later one.
                let (survey, need) = Survey::start(numbers(query, last).map(deposits::lookup).collect(), None);
                (Self::Reading { last, survey }, need)
            }
            (Self::Reading { last, mut survey }, progress) => match survey.advance(progress) {
                Some(need) => (Self::Reading { last, survey }, need),
                None => {
                    let page = page(query, last, &survey.answers).ok_or(Doubt::Unavailable)?;
                    let digest = page.digest(query.after, query.expiry);
                    (Self::Signing(page), Need::Attest(vec![digest]))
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

fn numbers(query: &DepositQuery, last: u64) -> RangeInclusive<u64> {
    query.after.saturating_add(1)..=last.min(query.after.saturating_add(PAGE_ITEMS_MAX as u64))
}

/// `None` if a store has answered with something that is no item.
fn page(query: &DepositQuery, last: u64, answers: &[Answer]) -> Option<DepositPage> {
    let mut page = DepositPage { deposits: Vec::new(), missing: Vec::new(), last };
    for (number, answer) in numbers(query, last).zip(answers) {
        match answer {
            Answer::Found(record) => page.deposits.push(deposits::read(number, record)?),
            Answer::Absent => page.missing.push(number),
            Answer::Tombstone | Answer::Archived | Answer::Unavailable => return None,
        }
    }
    Some(page)
}
