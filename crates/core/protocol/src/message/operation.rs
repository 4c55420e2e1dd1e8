//! Between a gateway and a signer: whole operations, and the signer's health.

use super::encoded::{Outcomes, Posted};
use crate::flow::{Charge, Rooms};
use crate::{
    Edition, Epoch, EpochNumber, Fingerprint, Lineage, Micros, Objection, Restriction, Stoppage, Timestamp, Trace, View,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::{KeysetId, Point, Reason, Refusal, RestoreRequest, RestoreResponse, Spent, StatusRequest};
use tallow_cashu::{SalesRequest, SalesResponse, SwapRequest, SwapResponse, Unanswered, treasury};

/// Chosen by the gateway. Ids start at a random number, so that a reply to an earlier life matches nothing.
pub type RequestId = u64;

/// A spend with more inputs and outputs than this gives way to payments. Stock wallets stay below it.
pub const PAYMENT_ITEMS_MAX: usize = 64;

/// An invoice's lock has two keys, and its witness a signature and a mark. So many pairs cost about as much as a coin.
pub const USUAL_PAIRS_MAX: usize = 4;

/// With nothing able to commit for this long there is an outage, and not just a failover or a busy leader.
pub const OUTAGE_AFTER: Duration = Duration::from_secs(1);

/// Work for a signer.
///
/// The signer holds each request until it has an outcome, the request is cancelled, the gateway falls silent, or
/// a minute has passed since it was [sent](Self::sent_after). Sending a request again, to any signer, is always safe.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Requests {
    /// New requests.
    pub start: Vec<(RequestId, Charge, Posted)>,
    /// Requests that nobody is waiting for any more.
    pub cancel: Vec<RequestId>,
    /// From this signer's latest pong. A message can lie in a socket for any time, so its arrival does not date it.
    pub sent_after: Moment,
}

impl Requests {
    /// Whether it asks for sums of deposits or statements, and for nothing else.
    pub(crate) fn asks_only_sums(&self) -> bool {
        let is_sum = |it: &Operation| matches!(it, Operation::Treasury(call) if matches!(**call, treasury::Call::SumDeposits { .. } | treasury::Call::Statements(_)));
        !self.start.is_empty()
            && self.start.iter().all(|(.., posted)| matches!(posted, Posted::Decoded(it) if is_sum(it)))
    }
}

/// When a signer sent a [`Pong`], by its own clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    /// See [`Pong::boot`].
    pub boot: u64,
    /// See [`Pong::steady_millis`].
    pub steady_millis: u64,
    /// See [`Pong::time`].
    pub time: Timestamp,
}

/// All that a signer can be asked to do.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// Spend inputs and sign outputs.
    Swap(SwapRequest),
    /// Say which serials are spent.
    Status(StatusRequest),
    /// Sign again the outputs that were paid for.
    Restore(RestoreRequest),
    /// Say which names of sales are used.
    Sales(SalesRequest),
    /// Catch up with the leader, and say which view that gives.
    CatchUp,
    /// Move money in or out.
    Treasury(Box<treasury::Call>),
}

/// Outcomes of requests.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Replies {
    /// The outcomes.
    pub outcomes: Outcomes,
    /// Where the time went since the signer had them, for a sample of the swaps among them.
    pub traces: Vec<(RequestId, Trace)>,
    /// What the signer can take now that these are over. It may come without any outcome.
    pub rooms: Option<Rooms>,
}

impl FromIterator<(RequestId, Outcome)> for Replies {
    fn from_iter<I: IntoIterator<Item = (RequestId, Outcome)>>(outcomes: I) -> Self {
        Self { outcomes: outcomes.into_iter().collect(), ..Self::default() }
    }
}

/// How an operation ended.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The spend is committed.
    Swapped(SwapResponse),
    /// For each serial, in order: `None` if it is unspent.
    Status(Vec<Option<Spent>>),
    /// The outputs that were paid for.
    Restored(RestoreResponse),
    /// Which names are used.
    Sales(SalesResponse),
    /// The edition of a view that has every change which was committed when the operation arrived.
    CaughtUp(Edition),
    /// The answer to a treasury call other than a mint.
    Treasury(Box<treasury::Answer>),
    /// It will never succeed.
    Refused(Refusal),
    /// The core system's call does not have a signature that is good now. This says nothing about what it asks for.
    Unauthorized(String),
    /// This is no answer.
    Unknown(Doubt),
}

/// Why there is no answer. The client gets a 503 without a Cashu code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Doubt {
    /// This signer has too much work. Another may not.
    #[error("the bank is overloaded; send the same request again later")]
    Busy,
    /// This signer is stopping, faulty, or lacks a seed. Another may do better.
    #[error("the bank cannot answer now; send the same request again later")]
    Unavailable,
    /// The operation needs the leader, which this signer has long been without. Another may have one.
    #[error("the bank cannot answer now: it has no leader")]
    NoLeader,
    /// Lost history may have opened the keyset, which log time has yet to do again. No other signer would do better.
    #[error("the bank cannot answer now: the keyset or quote is not known, but the bank may not have reached it yet")]
    Behind,
    /// Log time must reach this second before the locks of the swap open.
    #[error("not yet: a locktime has not passed, and until then this witness does not open the lock")]
    NotYet(Timestamp),
    /// The mint will be allowed once its deposit has been reported.
    #[error("not yet: the quote is not paid")]
    NotPaid,
    /// The records that would tell are archived.
    #[error("too old to tell: the keyset is archived; use restore, or ask the bank to redeem its coins")]
    TooOld,
    /// An operator has frozen a keyset.
    #[error("the keyset is frozen")]
    Frozen,
    /// The leader found that the books do not allow it, and raised an alarm.
    #[error("the bank's books do not allow this spend at present")]
    Alarm,
    /// The answer waits for the archive, which is failing or far behind. No other signer would do better.
    #[error("the bank cannot answer now: its archive is behind; send the same request again later")]
    NotArchived,
    /// It meets a limit or a pause, which an operator may lift.
    #[error(transparent)]
    Restricted(#[from] Restriction),
    /// A signature covers outputs of the next keyset, which is allowed once that is the active one.
    #[error("the bank cannot answer now: a SIG_ALL spend or a locked mint must use the active keyset, not the next")]
    NotActive,
    /// Log time is behind a time that the bank may once have reached, and by which the sale or keyset had ended.
    #[error("the bank cannot answer now: the sale or keyset may have ended, and the bank's time is still catching up")]
    CatchingUp,
    /// The redemption will be allowed once its coins have expired.
    #[error("not yet: an input's keyset has not expired, so swap it instead")]
    NotExpired,
    /// It may be the retry of a spend of which only records are left that do not name it.
    #[error(
        "the bank cannot answer now: since a loss, it cannot tell whether it has signed these outputs for this request or for another; restore them"
    )]
    Ambiguous,
    /// This signer has sent the spend's claim to a leader, and has stopped waiting for the verdict. The spend may have committed.
    #[error("the bank cannot answer now: the spend may have been recorded; send the same request again later")]
    Undecided,
    /// A store that was asked has yet to fetch the keyset's records from the archive, which can take hours.
    #[error("the bank cannot answer now: it is still restoring the records of older keysets")]
    Unrestored,
}

impl From<Objection> for Doubt {
    fn from(objection: Objection) -> Self {
        match objection {
            Objection::Restricted(restriction) => restriction.into(),
            Objection::HadExpired => Self::CatchingUp,
            _ => Self::Alarm,
        }
    }
}

impl Doubt {
    /// Whether the signer only hands the operation back, so that its gateway should try again.
    pub fn is_handed_back(self) -> bool {
        matches!(self, Self::Busy | Self::Unavailable | Self::NoLeader | Self::Undecided | Self::Unrestored)
    }
}

impl From<Doubt> for Unanswered {
    fn from(doubt: Doubt) -> Self {
        let reason = match doubt {
            Doubt::Busy => Reason::Overloaded,
            Doubt::Unavailable | Doubt::NoLeader | Doubt::Behind | Doubt::NotArchived | Doubt::Ambiguous => {
                Reason::Unavailable
            }
            Doubt::Undecided | Doubt::Unrestored => Reason::Unavailable,
            Doubt::NotActive | Doubt::CatchingUp | Doubt::NotExpired => Reason::Early,
            Doubt::NotYet(_) => Reason::Locktime,
            Doubt::NotPaid => Reason::Unpaid,
            Doubt::TooOld => Reason::Archived,
            Doubt::Frozen => Reason::Frozen,
            Doubt::Alarm => Reason::Books,
            Doubt::Restricted(Restriction::Paused(_) | Restriction::Drill) => Reason::Paused,
            Doubt::Restricted(_) => Reason::Limit,
        };
        let opens_at = if let Doubt::NotYet(time) = doubt { Some(time) } else { None };
        Self { detail: doubt.to_string(), reason, opens_at }
    }
}

/// Asks a signer how it is. It also tells the signer that the gateway is alive.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Ping {
    /// Comes back in the answer.
    pub id: u64,
    /// The version of the catalogue that the sender has.
    pub catalogue: Option<Edition>,
    /// How long its latest ping took. Work is that long on its way, which takes room.
    pub round_trip: Micros,
}

/// A signer's health.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Pong {
    /// From the ping.
    pub id: u64,
    /// New at each start. A change means that the signer has forgotten its requests.
    pub boot: u64,
    /// Its steady clock.
    pub steady_millis: u64,
    /// What the [leader's clock](crate::flow::MinuteClock) shows, as nearly as the signer knows.
    pub leader_millis: u16,
    /// Whether it hears from a leader. If not, it can still answer retries and "spent".
    pub ready: bool,
    /// What stops payments through it even if it is ready.
    pub stoppage: Option<Stoppage>,
    /// Of its view.
    pub edition: Edition,
    /// Log time, as far as it has followed the log.
    pub time: Timestamp,
    /// The present time, which log time may lag, once the leader has read the voters' clocks.
    pub present: Option<Timestamp>,
    /// Whether lost history [may have opened](View::may_lack_epochs_at) keysets that its view lacks.
    pub may_lack_keysets: bool,
    /// How many computing threads it has.
    pub threads: u16,
    /// What it can take from the sender.
    pub rooms: Rooms,
    /// For how much longer than usual the leader, or the stores of some range, have left it waiting for any word.
    pub stall_micros: u32,
    /// The seeds that it holds.
    pub seeds: Vec<Fingerprint>,
    /// Present if it is newer than the sender's.
    pub catalogue: Option<Arc<Catalogue>>,
}

impl Pong {
    /// When it was sent.
    pub fn moment(&self) -> Moment {
        Moment { boot: self.boot, steady_millis: self.steady_millis, time: self.time }
    }
}

/// What the bank publishes. It follows only committed entries.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Catalogue {
    /// The view that it follows. `view.version` is the catalogue's version.
    pub view: View,
    /// The keyset of each epoch that is not archived, in order.
    pub keysets: Vec<Keyset>,
    /// The keys that have replaced the charter's for receipts.
    pub successors: Vec<tallow_cashu::Successor>,
    /// Of the view's generation.
    pub lineage: Lineage,
    /// Whether release 0.1.0 created the bank, which may then hold deposits whose payment ids are too long.
    pub is_v1_bank: bool,
    /// Whether it rests on the word of a sequencer that lacks a known commit. That one may only lag, or be of a lost history.
    pub is_borrowed: bool,
}

impl Catalogue {
    /// The epoch of one of its keysets.
    pub fn epoch(&self, keyset: &Keyset) -> Option<&Epoch> {
        self.view.epoch(keyset.epoch)
    }
}

/// The public half of an epoch's keys.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Keyset {
    /// Its epoch.
    pub epoch: EpochNumber,
    /// Its id.
    pub id: KeysetId,
    /// The key for each power of two, smallest first.
    pub keys: Vec<Point>,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// tape-2
    #[test]
    fn every_doubt_whose_reason_is_unavailable_says_so() {
        // Borsh numbers the variants from 0, so this has any without fields that is added.
        let doubts = (0..=u8::MAX).filter_map(|tag| borsh::from_slice::<Doubt>(&[tag]).ok()).map(Unanswered::from);
        let details: Vec<_> = doubts.filter(|it| it.reason == Reason::Unavailable).map(|it| it.detail).collect();
        assert!(
            details.len() >= 3 && details.iter().all(|it| it.starts_with("the bank cannot answer now")),
            "{details:?}"
        );
    }
}
