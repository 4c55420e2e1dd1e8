//! Small status queries that came in one message, as one task: one read index, one read and one decoding for them all.
//!
//! No rule about coins is here. Each query is an ordinary [`Status`], and the batch only joins what they need and shares out
//! what comes back. A query leaves the batch as soon as it has an outcome. One that meets a doubt leaves too, and starts
//! again as a task of its own, so that it holds up no other.

use super::status::Status;
use crate::compact::Few;
use crate::task::{Known, Need, Progress, Reading, Setting, Stop, unexpected};
use crate::work::Raw;
use std::mem::take;
use std::sync::Arc;
use tallow_cashu::StatusRequest;
use tallow_protocol::Position;
use tallow_protocol::flow::Charge;
use tallow_protocol::message::operation::{Operation, Outcome, PAYMENT_ITEMS_MAX, RequestId};
use tallow_protocol::message::read::{Answer, Lookup};

/// The serials of one batch. Stores and computing threads take this many in one piece, and rank a larger query lower.
pub(crate) const BATCH_COINS_MAX: usize = PAYMENT_ITEMS_MAX;

/// A request, as its gateway sent it.
pub(crate) type Request = (RequestId, Charge, Arc<Operation>);

/// A query that leaves its batch. Without an outcome it must start again alone.
pub(crate) type Leaver = (Request, Option<Outcome>);

/// How many serials a request asks about, if it can share a batch. Receipts take too long to sign.
pub(crate) fn batched_coins(operation: &Operation) -> Option<usize> {
    let Operation::Status(StatusRequest { ys, receipts: false, .. }) = operation else { return None };
    (1..=BATCH_COINS_MAX / 2).contains(&ys.len()).then_some(ys.len())
}

pub(crate) struct Batch {
    /// Each is `None` once it has left.
    requests: Vec<Option<Request>>,
    /// One for each request, once the batch has begun.
    queries: Vec<Option<Status>>,
    /// What the queries need and the batch has yet to ask for.
    points: Column<Raw>,
    lookups: Column<Lookup>,
    position_min: Position,
    await_leader: Shares,
    /// Whose are the items of the need that is being met.
    asked: Shares,
    leavers: Vec<Leaver>,
}

/// The index of each query that has items in a column, and how many it has.
type Shares = Vec<(usize, usize)>;

struct Column<T> {
    items: Few<T>,
    shares: Shares,
}

impl<T> Default for Column<T> {
    fn default() -> Self {
        Self { items: Few::new(), shares: Vec::new() }
    }
}

impl<T> Column<T> {
    fn push(&mut self, query: usize, items: Few<T>, queries: usize) {
        if self.shares.is_empty() {
            self.shares.reserve(queries);
            self.items.reserve(BATCH_COINS_MAX.min(queries * items.len()));
        }
        self.shares.push((query, items.len()));
        self.items.extend(items);
    }
}

impl Batch {
    /// Each request must be one that [can share a batch](batched_coins).
    pub(in crate::task) fn new(requests: Vec<Request>) -> Self {
        let (queries, points, lookups, position_min, await_leader, asked, leavers) = Default::default();
        let requests = requests.into_iter().map(Some).collect();
        Self { requests, queries, points, lookups, position_min, await_leader, asked, leavers }
    }

    /// Takes out the queries that have left since the last call.
    pub fn take_leavers(&mut self) -> Vec<Leaver> {
        take(&mut self.leavers)
    }

    /// Takes out the queries that have not left.
    pub fn take_requests(&mut self) -> Vec<Request> {
        take(&mut self.requests).into_iter().flatten().collect()
    }

    /// Starts each query. `refreshed` must have been confirmed after the batch's message arrived.
    fn begin(&mut self, known: &Known, refreshed: Option<Position>) -> Need {
        self.queries.resize_with(self.requests.len(), || None);
        for index in 0..self.requests.len() {
            self.step(index, known, refreshed, |query, request, setting| {
                let (status, need) = Status::start(request, setting)?;
                *query = Some(status);
                Ok(need)
            });
        }
        self.next_need()
    }

    /// Gives each query its share of the answer to the batch's last need.
    pub(in crate::task) fn advance(&mut self, progress: Progress, known: &Known) -> Need {
        match progress {
            Progress::Refreshed(position) if self.queries.is_empty() => self.begin(known, Some(position)),
            Progress::Unrefreshed => self.begin(known, None),
            Progress::Refreshed(position) => self.share(known, |_| Progress::Refreshed(position)),
            Progress::Decoded(points) => {
                let mut points = points.into_iter();
                self.share(known, |count| Progress::Decoded(points.by_ref().take(count).collect()))
            }
            Progress::Read(Reading { answers, absent_at, found_by }) => {
                let mut answers = answers.into_iter();
                self.share(known, |count| {
                    let answers: Few<_> = answers.by_ref().take(count).collect();
                    // Another query's records say nothing of this one's coins, and would only make it read again.
                    let has_found = answers.iter().any(|it| matches!(it, Answer::Found(_) | Answer::Tombstone));
                    Progress::Read(Reading { answers, absent_at, found_by: if has_found { found_by } else { 0 } })
                })
            }
            _ => unexpected(&progress),
        }
    }

    fn share(&mut self, known: &Known, mut share: impl FnMut(usize) -> Progress) -> Need {
        for (index, count) in take(&mut self.asked) {
            self.step(index, known, None, |query, request, setting| {
                query.as_mut().expect("only a query that has begun has needs").advance(share(count), request, setting)
            });
        }
        self.next_need()
    }

    /// Has one query take a step, and notes what it needs next.
    fn step(
        &mut self,
        index: usize,
        known: &Known,
        refreshed: Option<Position>,
        step: impl FnOnce(&mut Option<Status>, &StatusRequest, &Setting) -> Result<Need, Stop>,
    ) {
        let count = self.requests.len();
        let Some((_, _, operation)) = &self.requests[index] else {
            unreachable!("a query that has left takes no step")
        };
        let Operation::Status(request) = &**operation else { unreachable!("a batch holds only status queries") };
        let outcome = match step(&mut self.queries[index], request, &Setting { operation, known, refreshed }) {
            Ok(Need::Decode(points)) => return self.points.push(index, points, count),
            Ok(Need::Read(lookups, position_min)) => {
                self.position_min = self.position_min.max(position_min);
                return self.lookups.push(index, lookups, count);
            }
            Ok(Need::Refresh) => return self.await_leader.push((index, 0)),
            Ok(Need::Reply(outcome)) | Err(Stop::Reply(outcome)) => Some(outcome),
            Ok(_) | Err(Stop::Unsure(_)) => None,
        };
        self.queries[index] = None;
        if self.leavers.is_empty() {
            self.leavers.reserve(count - index);
        }
        self.leavers.extend(self.requests[index].take().map(|request| (request, outcome)));
    }

    /// The leader comes last, so a query whose coins are all spent never waits for it.
    fn next_need(&mut self) -> Need {
        let need;
        (self.asked, need) = if !self.lookups.shares.is_empty() {
            let Column { items, shares } = take(&mut self.lookups);
            (shares, Need::Read(items, take(&mut self.position_min)))
        } else if !self.points.shares.is_empty() {
            let Column { items, shares } = take(&mut self.points);
            (shares, Need::Decode(items))
        } else {
            let need = if self.await_leader.is_empty() { Need::Disband } else { Need::Refresh };
            (take(&mut self.await_leader), need)
        };
        need
    }
}
