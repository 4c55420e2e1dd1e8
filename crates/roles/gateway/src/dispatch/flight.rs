//! One operation on its way to an outcome.

use super::lane::Size;
use crate::Caller;
use crate::fair::Place;
use crate::screen::Fingerprint;
use smallvec::SmallVec;
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::NodeId;
use tallow_protocol::flow::Lane;
use tallow_protocol::message::operation::Operation;

/// What is known of where an operation came from. The gateway's own queries have the default.
#[derive(Clone, Copy, Default)]
pub(crate) struct Origin {
    pub(crate) caller: Caller,
    pub(crate) spend: Option<Fingerprint>,
    /// How many later swaps of its batch it is to be served with.
    pub(crate) following: u8,
}

pub(super) struct Flight {
    pub(super) operation: Arc<Operation>,
    pub(super) lane: Lane,
    pub(super) origin: Origin,
    pub(super) size: Size,
    pub(super) stage: Stage,
    /// The signers that may hold it, the latest last.
    pub(super) tried: SmallVec<[NodeId; 2]>,
    pub(super) rebuffs: u32,
}

#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// In its lane's queue.
    Queued(Option<Place>),
    /// At the last signer tried. Once it is late it is repeated to that signer, in case a message was lost.
    Sent { at: Duration, repeated_at: Option<Duration> },
    /// Signers have turned it down or cannot commit, and it is tried again at this time, or when an outage ends.
    Resting { until: Duration },
    /// To be sent again ahead of its lane's queue.
    Again,
    /// In the line of [overdue](super::overdue) payments.
    Overdue,
}
