//! An index of the deposit feed's items that are in format version 2, for a bank that has accepted a loss.
//!
//! That format put an item and its payment id in different slots, so a loss can take either alone, and only a pass over
//! the items tells whether a report is still listed. No such item is written any more, and only a recovery can take one
//! away. So one pass serves a whole generation.

use crate::task::queries::survey::Survey;
use crate::task::{Known, Need, Progress, Stop, unexpected};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use tallow_cashu::treasury::{Deposit, DepositRequest};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::payouts::DepositNumbers;
use tallow_protocol::message::read::Answer;
use tallow_protocol::{Generation, Key, Position, deposits};

/// What a signer has read of those items. It outlives the tasks that read them, so a retry carries on from there.
#[derive(Default)]
pub(crate) struct V2Feed {
    generation: Generation,
    state: State,
    /// The [`keys`] of every item up to `read_to`.
    keys: BTreeSet<Key>,
    read_to: u64,
    /// The task that is reading, if it is still alive.
    reader: Weak<()>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unread,
    /// The bank has no such items, or has lost nothing.
    Needless,
    Complete,
}

/// What the items say of a report.
pub(in crate::task) struct V2Listing {
    pub has_payment: bool,
    pub has_request: bool,
    /// Whether one item has both.
    pub has_report: bool,
}

fn keys(request: &DepositRequest, payment: &str, known: &Known) -> [Key; 3] {
    let (secrets, report) = (known.secrets, Deposit::digest(&known.view.charter.receipt_key, request, payment));
    [secrets.payment_key(payment), secrets.request_key(&request.digest()), secrets.request_key(&report)]
}

/// Returns `None` in a bank that needs no index. The caller has finished any [`Pass`] that was due.
pub(in crate::task) fn find(report: &Deposit, known: &Known) -> Option<V2Listing> {
    let feed = known.v2_feed.borrow();
    (feed.state == State::Complete).then(|| {
        let [has_payment, has_request, has_report] =
            keys(&report.request, &report.payment, known).map(|key| feed.keys.contains(&key));
        V2Listing { has_payment, has_request, has_report }
    })
}

/// One task's part in reading the items.
pub(in crate::task) struct Pass {
    /// A position that the leader has confirmed in this generation.
    pub confirmed: Position,
    page: Option<Page>,
}

struct Page {
    feed: DepositNumbers,
    numbers: RangeInclusive<u64>,
    survey: Survey,
    /// Keeps other tasks from reading too. Anyone can send a report, and each would cost a whole page.
    turn: Arc<()>,
}

impl Pass {
    /// Returns `None` if there is nothing left to read.
    pub fn start(confirmed: Position, known: &Known) -> Option<(Self, Need)> {
        let mut index = known.v2_feed.borrow_mut();
        if index.generation != known.view.generation {
            *index = V2Feed { generation: known.view.generation, ..V2Feed::default() };
        }
        let is_due = known.may_have_lost_records() && index.state == State::Unread;
        is_due.then_some((Self { confirmed, page: None }, Need::Feeds(confirmed)))
    }

    /// Returns `None` once the index is whole.
    pub fn advance(&mut self, progress: Progress, known: &Known) -> Result<Option<Need>, Stop> {
        let mut index = known.v2_feed.borrow_mut();
        let (feed, turn) = match (self.page.take(), progress) {
            (None, Progress::Feeds { deposits: feed, .. }) if !feed.has_loss || feed.last_v2 == 0 => {
                index.state = State::Needless;
                return Ok(None);
            }
            (None, Progress::Feeds { .. }) if index.reader.strong_count() > 0 => return Err(Doubt::Unavailable.into()),
            (None, Progress::Feeds { deposits: feed, .. }) => (feed, Arc::new(())),
            (None, progress) => unexpected(&progress),
            (Some(mut page), progress) => {
                if let Some(need) = page.survey.advance(progress) {
                    self.page = Some(page);
                    return Ok(Some(need));
                }
                index.add(page.numbers, &page.survey.answers, known).ok_or(Doubt::Unavailable)?;
                (page.feed, page.turn)
            }
        };
        index.reader = Arc::downgrade(&turn);
        let after =
            feed.gaps.iter().fold(index.read_to, |at, gap| if gap.first <= at + 1 { at.max(gap.last) } else { at });
        if after >= feed.last_v2 {
            index.state = State::Complete;
            return Ok(None);
        }
        let numbers = after + 1..=feed.last_v2.min(*feed.page(after).end());
        let lookups = numbers.clone().map(|number| deposits::item_lookup(number, feed.last_v2));
        let (survey, need) = Survey::start(lookups.collect(), Some(self.confirmed));
        self.page = Some(Page { feed, numbers, survey, turn });
        Ok(Some(need))
    }
}

impl V2Feed {
    /// Returns `None` if a store has answered with something that is no item.
    fn add(&mut self, numbers: RangeInclusive<u64>, answers: &[Answer], known: &Known) -> Option<()> {
        for (number, answer) in numbers.zip(answers) {
            match answer {
                Answer::Found(record) => {
                    let item = deposits::read(number, record)?;
                    self.keys.extend(keys(&item.request, &item.payment, known));
                }
                Answer::Absent => {}
                Answer::Tombstone | Answer::Archived | Answer::Unavailable | Answer::Unrestored => return None,
            }
            self.read_to = number;
        }
        Some(())
    }
}
