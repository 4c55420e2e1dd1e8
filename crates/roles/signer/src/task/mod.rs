//! The rules of each operation.
//!
//! A task has one [`Need`] at a time. The signer meets it and hands back the [`Progress`], however long that takes
//! and whichever nodes fail meanwhile, so nothing here deals with timeouts, batches or replicas.

mod after_loss;
mod queries;
mod spend;
#[cfg(test)]
mod tests;
mod treasury;

pub(crate) use queries::batch::{BATCH_COINS_MAX, Batch, Request, batched_coins};
pub(crate) use spend::deal::Deal;
pub(crate) use treasury::v2_feed::V2Feed;

use crate::Secrets;
use crate::compact::{Few, try_collect};
use crate::keyring::{KeyName, Keyring};
use crate::work::{Check, Checked, Decoded, Raw};
use after_loss::deposit_sums;
use after_loss::mark;
use queries::restore;
use queries::sales;
use queries::status;
use spend::redemption;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::treasury::{self as api, PAGE_ITEMS_MAX, PayoutList, SignedRefusal, Statement};
use tallow_cashu::treasury::{Call, Cancellation, Deposit, DepositRequest, MeltQuote, MintQuote, RefundQuery};
use tallow_cashu::{BlindSignature, Code, Digest, Dleq, Hex, KeysetId, Refusal, Signature};
use tallow_curve::{Point, Signed};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome};
use tallow_protocol::message::payouts::{DepositNumbers, PayoutNumbers};
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::message::watch::Tag;
use tallow_protocol::{Claim, Day, EpochNumber, Generation, LastSeen, Position, Timestamp, View};
use treasury::cancel;
use treasury::deposit;
use treasury::deposit_feed;
use treasury::payout_feed;
use treasury::reject;
use treasury::statements;

/// What a task needs next.
#[derive(Debug)]
pub(crate) enum Need {
    /// Answered by [`Progress::Decoded`].
    Decode(Few<Raw>),
    /// Answered by [`Progress::Read`], from at least this position if a store can get there soon.
    Read(Few<Lookup>, Position),
    /// Answered by [`Progress::Refreshed`].
    Refresh,
    /// The same if that is quick, and otherwise by [`Progress::Unrefreshed`].
    TryRefresh,
    /// Answered by [`Progress::Checked`].
    Check(Few<Check>),
    /// A claim after the position at which its keys were absent. Answered by [`Progress::Claimed`].
    Claim(Position, Claim),
    /// The outputs of a committed spend. Answered by [`Progress::Signed`].
    Sign(Few<(KeyName, Point)>),
    /// Like [`Need::Sign`], but with no priority over new work.
    SignAgain(Few<(KeyName, Point)>),
    /// Answered by [`Progress::Attested`].
    Attest(Few<Digest>),
    /// The numbers of both feeds, as of at least this position. Answered by
    /// [`Progress::Feeds`].
    Feeds(Position),
    /// The statements of these days, as of at least this position. Answered by [`Progress::Statements`].
    Statements(Position, Range<Day>),
    /// Like [`Need::Refresh`], but only a leader whose log holds this commit can answer.
    Show(LastSeen),
    /// Follows [`Progress::Refreshed`]. Answered at once by [`Progress::Mark`].
    Mark,
    /// Every query has [left](Batch::take_leavers) the batch.
    Disband,
    /// The task is over.
    Reply(Outcome),
}

/// The answer to a [`Need`].
#[derive(Debug)]
pub(crate) enum Progress {
    Decoded(Few<Option<Decoded>>),
    Read(Reading),
    /// A look-up needs records that the bank is still restoring. The signer ends the task.
    Unrestored,
    /// A position that covers every spend that was answered before the need arose. The view is at least as new.
    Refreshed(Position),
    Unrefreshed,
    Checked(Few<Checked>),
    Claimed(Claimed),
    Signed(Few<Signed>),
    Attested(Few<Signature>),
    /// The commit that the leader has just confirmed.
    Mark(LastSeen),
    Statements(Vec<Statement>),
    Feeds {
        payouts: Box<PayoutNumbers>,
        deposits: DepositNumbers,
    },
}

/// The answers to some look-ups, perhaps from several stores. None is [`Answer::Unavailable`], unless a record of one of
/// a spend's inputs is among them.
#[derive(Debug)]
pub(crate) struct Reading {
    pub answers: Few<Answer>,
    /// Every key that was not found was unwritten as of this position.
    pub absent_at: Position,
    /// Every record that was found was written by this position.
    pub found_by: Position,
}

/// What became of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Claimed {
    Committed,
    /// It may or may not have committed. The stores will tell, from this position if the log ever reaches it.
    ReadAgain(Position),
    /// The books do not allow it at present.
    Barred(Doubt),
}

/// What the signer knows of the bank.
pub(crate) struct Known<'a> {
    pub view: &'a View,
    /// The committed position as of which it has the view.
    pub position: Position,
    /// Whether a leader has confirmed the view since this signer started. Until then it may be the bank's first.
    pub is_synced: bool,
    /// The time by this machine's clock, which may be wrong.
    pub clock: Timestamp,
    /// The time by its steady clock.
    pub now: std::time::Duration,
    /// Whether release 0.1.0 created the bank, and so may have handed out deposit requests that have no checksum.
    pub is_v1_bank: bool,
    /// Whether it has heard that no recovery up to the view's generation has accepted a loss.
    pub has_lost_nothing: bool,
    pub v2_feed: &'a RefCell<V2Feed>,
    pub keyring: &'a Keyring,
    pub secrets: &'a Secrets,
}

/// One operation under way.
pub(crate) struct Task {
    operation: Arc<Operation>,
    unique: [u64; 2],
    /// From the latest [`Progress::Refreshed`] with which the task began.
    refreshed: Option<Position>,
    /// Whether it has started again to be sure of a refusal. A refresh from before the refusal's grounds proves nothing,
    /// since a twin of this request may have committed in between.
    has_doubted: bool,
    state: State,
}

impl std::fmt::Debug for Task {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Task").finish_non_exhaustive()
    }
}

#[allow(clippy::large_enum_variant, reason = "nearly every task is a spend, and a box would cost each an allocation")]
enum State {
    /// It starts from the top once the signer has caught up with the leader.
    Refreshing,
    Spend(spend::Spend),
    Status(status::Status),
    /// The task's operation is only the first of these queries.
    Batch(Box<Batch>),
    Restore(restore::Restore),
    Sales(sales::Sales),
    Deposit(deposit::Deposit),
    Cancel(cancel::Cancel),
    DepositSum(Box<deposit_sums::DepositSum>),
    Statements(statements::Statements),
    Reject(Box<reject::Reject>),
    PayoutFeed(Box<payout_feed::PayoutFeed>),
    Mark(mark::MarkExchange),
    DepositFeed(deposit_feed::DepositFeed),
    Treasury(treasury::Treasury),
    /// It signs its refusal.
    Refusing(Refusal),
}

/// Ends the usual course of a task.
enum Stop {
    Reply(Outcome),
    /// The next step would be a refusal that a stale view, a lagging store or a fault may have caused. The task
    /// catches up with the leader and starts again; only if it gets here again does the outcome stand.
    Unsure(Outcome),
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        Self::Reply(Outcome::Refused(refusal))
    }
}

impl From<Doubt> for Stop {
    fn from(doubt: Doubt) -> Self {
        Self::Reply(Outcome::Unknown(doubt))
    }
}

/// What each step of a task is given.
struct Setting<'a> {
    operation: &'a Arc<Operation>,
    known: &'a Known<'a>,
    /// From [`Progress::Refreshed`], if the task has started again.
    refreshed: Option<Position>,
}

impl Task {
    /// Starts an operation. `unique` differs for every request that any signer has ever had.
    pub fn start(operation: Arc<Operation>, unique: [u64; 2], known: &Known) -> (Self, Need) {
        let (mut task, _) = Self::start_after_refresh(operation, unique);
        let step = task.begin(known);
        let need = task.settle(step);
        (task, need)
    }

    /// The same, for an operation that is likely to need the leader.
    pub fn start_after_refresh(operation: Arc<Operation>, unique: [u64; 2]) -> (Self, Need) {
        (Self { operation, unique, refreshed: None, has_doubted: false, state: State::Refreshing }, Need::TryRefresh)
    }

    /// A task for status queries that [can share a batch](batched_coins). It starts as if it had asked for [`Need::TryRefresh`].
    pub fn of_batch(requests: Vec<Request>) -> Self {
        let (task, _) = Self::start_after_refresh(requests[0].2.clone(), [0; 2]);
        Self { state: State::Batch(Box::new(Batch::new(requests))), ..task }
    }

    /// Its queries, if it is a batch.
    pub fn batch(&mut self) -> Option<&mut Batch> {
        if let State::Batch(batch) = &mut self.state { Some(batch) } else { None }
    }

    /// How many of the look-ups that it asks for are a spend's inputs, a record of any of which is all that it needs.
    pub fn input_count(&self) -> usize {
        match &self.state {
            State::Spend(spend) => spend.settling_count(),
            _ => 0,
        }
    }

    /// Takes the answer to the last need, and gives the next.
    pub fn advance(&mut self, progress: Progress, known: &Known) -> Need {
        let setting = Setting { operation: &self.operation, known, refreshed: self.refreshed };
        let step = match (&mut self.state, &*self.operation, progress) {
            (State::Refreshing, _, Progress::Refreshed(position)) => {
                self.refreshed = Some(position);
                self.begin(known)
            }
            (State::Refreshing, _, Progress::Unrefreshed) => self.begin(known),
            (State::Refusing(refusal), _, Progress::Attested(signatures)) => {
                let (code, detail) = (refusal.code.number().into(), refusal.detail.to_string());
                Ok(treasury::reply(api::Answer::Refused(SignedRefusal { code, detail, signature: signatures[0] })))
            }
            (State::Spend(spend), operation, progress) => spend.advance(progress, Deal::expect(operation), &setting),
            (State::Deposit(task), Operation::Treasury(call), progress) if let Call::Deposit(report) = &**call => {
                task.advance(progress, report, known)
            }
            (State::Cancel(task), Operation::Treasury(call), progress) if let Call::Cancel(order) = &**call => {
                task.advance(progress, order, known)
            }
            (State::DepositSum(task), Operation::Treasury(call), progress)
                if let Call::SumDeposits { after, through } = **call =>
            {
                task.advance(progress, after..=through, known)
            }
            (State::Statements(task), Operation::Treasury(call), progress) if let Call::Statements(days) = &**call => {
                task.advance(progress, days, known)
            }
            (State::Reject(task), Operation::Treasury(call), progress) if let Call::Reject(order) = &**call => {
                task.advance(progress, order, &setting)
            }
            (State::PayoutFeed(task), Operation::Treasury(call), progress)
                if let Call::Payouts(query) | Call::Doubtful(query) = &**call =>
            {
                task.advance(progress, query, known)
            }
            (State::Mark(task), Operation::Treasury(call), progress) if let Call::Mark(query) = &**call => {
                task.advance(progress, query, known)
            }
            (State::DepositFeed(task), Operation::Treasury(call), progress) if let Call::Deposits(query) = &**call => {
                task.advance(progress, query, known)
            }
            (State::Treasury(task), Operation::Treasury(call), progress) => task.advance(progress, call, known),
            (State::Status(status), Operation::Status(request), progress) => {
                status.advance(progress, request, &setting)
            }
            (State::Batch(batch), _, progress) => Ok(batch.advance(progress, known)),
            (State::Restore(restore), Operation::Restore(request), progress) => {
                restore.advance(progress, request, &setting)
            }
            (State::Sales(sales), Operation::Sales(request), progress) => sales.advance(progress, request),
            (_, _, progress) => unexpected(&progress),
        };
        self.settle(step)
    }

    pub fn operation(&self) -> &Operation {
        &self.operation
    }

    /// The coins that it has spent, if it ends with this outcome.
    pub fn spent(&self, outcome: &Outcome) -> impl Iterator<Item = Tag> {
        let inputs = match (&self.state, outcome) {
            (State::Spend(spend), Outcome::Swapped(_) | Outcome::Treasury(_)) => {
                spend.inputs(Deal::expect(&self.operation))
            }
            _ => &[],
        };
        inputs.iter().map(|y| Tag::of(&Hex(y.point.to_bytes())))
    }

    fn begin(&mut self, known: &Known) -> Result<Need, Stop> {
        let setting = Setting { operation: &self.operation, known, refreshed: self.refreshed };
        let need;
        (self.state, need) = match &*self.operation {
            Operation::Treasury(call) if Deal::of(&self.operation).is_none() => match &**call {
                // The core system sends these again to mend a loss. A zone that has not heard of the recovery would answer
                // them from the history that was given up, so even a retry waits for the leader.
                Call::Deposit(_) | Call::Cancel(_) | Call::Reject(_) if self.refreshed.is_none() => {
                    (State::Refreshing, Need::Refresh)
                }
                // An old view would miss a pause, and could put a refund under a seed that has been revoked.
                Call::NewMintQuote(_) | Call::NewMeltQuote(_) if self.refreshed.is_none() => {
                    (State::Refreshing, Need::Refresh)
                }
                Call::ExpiredKeysets if self.refreshed.is_none() => (State::Refreshing, Need::Refresh),
                Call::ExpiredKeysets => return Ok(redemption::list_keysets(known)),
                Call::ArchivedKeys(id) => return redemption::list_keys(id, known),
                Call::Deposit(report) => {
                    deposit::Deposit::start(report, &setting).map(|(task, need)| (State::Deposit(task), need))?
                }
                Call::Cancel(order) => {
                    cancel::Cancel::start(order, &setting).map(|(task, need)| (State::Cancel(task), need))?
                }
                Call::SumDeposits { .. } => (State::DepositSum(deposit_sums::DepositSum::Asking.into()), Need::Refresh),
                Call::Statements(_) => (State::Statements(Default::default()), Need::Refresh),
                Call::Reject(order) => {
                    reject::Reject::start(order, &setting).map(|(task, need)| (State::Reject(task.into()), need))?
                }
                Call::Payouts(_) | Call::Doubtful(_) => {
                    let list = if matches!(**call, Call::Payouts(_)) { PayoutList::Feed } else { PayoutList::Doubtful };
                    let (task, need) = payout_feed::PayoutFeed::start(list);
                    (State::PayoutFeed(task.into()), need)
                }
                Call::Mark(query) => {
                    let (task, need) = mark::MarkExchange::start(query, known);
                    (State::Mark(task), need)
                }
                Call::Deposits(_) => (State::DepositFeed(deposit_feed::DepositFeed::Refreshing), Need::Refresh),
                _ => treasury::Treasury::start(call, self.unique, known)
                    .map(|(task, need)| (State::Treasury(task), need))?,
            },
            operation @ (Operation::Swap(_) | Operation::Treasury(_)) => {
                spend::Spend::start(Deal::expect(operation), &setting)
                    .map(|(spend, need)| (State::Spend(spend), need))?
            }
            // A signer that has just started knows only the bank's first key, which a thief may have.
            Operation::Status(request)
                if request.receipts
                    && !known.is_synced
                    && self.refreshed.is_none()
                    && !known.secrets.unrevoked_receipt_keys().contains(&known.receipt_key()) =>
            {
                (State::Refreshing, Need::Refresh)
            }
            Operation::Status(request) => {
                status::Status::start(request, &setting).map(|(status, need)| (State::Status(status), need))?
            }
            Operation::Sales(_) | Operation::CatchUp if self.refreshed.is_none() => (State::Refreshing, Need::Refresh),
            Operation::CatchUp => return Ok(Need::Reply(Outcome::CaughtUp(known.view.edition()))),
            Operation::Sales(request) => {
                sales::Sales::start(request, &setting).map(|(sales, need)| (State::Sales(sales), need))?
            }
            Operation::Restore(request) => {
                restore::Restore::start(request, known).map(|(restore, need)| (State::Restore(restore), need))?
            }
        };
        Ok(need)
    }

    fn settle(&mut self, step: Result<Need, Stop>) -> Need {
        match step {
            Err(Stop::Unsure(_)) if !self.has_doubted => {
                (self.state, self.has_doubted) = (State::Refreshing, true);
                Need::Refresh
            }
            Ok(need) => need,
            Err(Stop::Reply(Outcome::Refused(refusal)) | Stop::Unsure(Outcome::Refused(refusal)))
                if let Operation::Treasury(call) = &*self.operation
                    && let Some(digest) = call.refusal_digest(refusal.code.number().into()) =>
            {
                self.state = State::Refusing(refusal);
                Need::Attest(smallvec::smallvec![digest])
            }
            Err(Stop::Reply(outcome) | Stop::Unsure(outcome)) => Need::Reply(outcome),
        }
    }
}

/// Whether an operation may bring a mark. A signer needs no current view to take one in, and in a stopped bank gets none.
pub(crate) fn is_evidence(operation: &Operation) -> bool {
    matches!(operation, Operation::Treasury(call) if matches!(**call, Call::Mark(_)))
}

/// How many inputs, outputs and serials an operation has, or is as large as.
pub(crate) fn size(operation: &Operation) -> usize {
    match operation {
        Operation::Treasury(call) if Deal::of(operation).is_none() => match **call {
            Call::Deposits(_)
            | Call::Payouts(_)
            | Call::Doubtful(_)
            | Call::SumDeposits { .. }
            | Call::Statements(_) => PAGE_ITEMS_MAX,
            // The books hold a record for each power of two of an amount.
            Call::MintQuote(MintQuote { amount, .. })
            | Call::MeltQuote(MeltQuote { amount, .. })
            | Call::Refund(RefundQuery { quote: MeltQuote { amount, .. }, .. })
            | Call::Deposit(Deposit { request: DepositRequest { amount, .. }, .. })
            | Call::Cancel(Cancellation { request: DepositRequest { amount, .. }, .. }) => amount.count_ones() as usize,
            _ => 1,
        },
        Operation::Swap(_) | Operation::Treasury(_) => {
            let deal = Deal::expect(operation);
            deal.inputs().len() + deal.outputs().len() + deal.blanks().len()
        }
        Operation::Status(status) => status.ys.len(),
        Operation::Restore(restore) => restore.outputs.len(),
        Operation::Sales(request) => request.sales.len(),
        Operation::CatchUp => 1,
    }
}

impl Known<'_> {
    /// Whether the bank has ever been recovered. Until then it holds all of a spend's records or none.
    fn may_have_lost_records(&self) -> bool {
        self.view.generation != Generation::default()
    }

    /// Whether an output may be on record without its spend's inputs. Only then may a request pass for that spend
    /// on evidence that a client could forge.
    fn may_have_orphans(&self) -> bool {
        self.may_have_lost_records() && !self.has_lost_nothing
    }

    /// The key with which this signer signs receipts now. A revocation can change it while a signature is being made.
    fn receipt_key(&self) -> tallow_cashu::Point {
        self.keyring.receipt_key(self.secrets)
    }

    fn epoch_of(&self, id: &KeysetId) -> Result<EpochNumber, Stop> {
        match self.keyring.epoch_of(id) {
            Some(epoch) => Ok(epoch),
            None if !self.keyring.covers(self.view) => Err(Doubt::Unavailable.into()),
            None if self.view.may_lack_epochs_at(self.clock) => Err(Stop::Unsure(Outcome::Unknown(Doubt::Behind))),
            None => Err(unsure(Code::KeysetUnknown, "the keyset is not known")),
        }
    }
}

/// Gateways enforce the limit too, but a signer does not depend on that.
fn within_limit(count: usize, code: Code, what: &str) -> Result<(), Refusal> {
    if count > ARRAY_ITEMS_MAX {
        return Err(Refusal::new(code, format!("a request may have at most {ARRAY_ITEMS_MAX} {what}")));
    }
    Ok(())
}

/// A point that fails to parse does so at every signer, but a fault could make a good one fail here.
fn on_curve(decoded: Few<Option<Decoded>>) -> Result<Few<Decoded>, Stop> {
    let point =
        |decoded: &Option<Decoded>| decoded.ok_or_else(|| unsure(Code::Malformed, "a point is not on the curve"));
    try_collect(decoded.len(), decoded.iter().map(point))
}

fn unsure(code: Code, detail: &str) -> Stop {
    Stop::Unsure(Outcome::Refused(Refusal::new(code, detail)))
}

fn blind_signature(id: KeysetId, amount: u64, signed: &Signed) -> BlindSignature {
    BlindSignature { id, amount, c: Hex(signed.c), dleq: Dleq { e: Hex(signed.e), s: Hex(signed.s) } }
}

fn unexpected(progress: &Progress) -> ! {
    unreachable!("a task was handed {:?}, which it did not ask for", std::mem::discriminant(progress))
}
