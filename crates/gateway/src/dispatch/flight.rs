//! One operation on its way to an outcome.

use super::lane::{Lane, Size};
use super::signer::Signer;
use crate::Caller;
use crate::fair::Place;
use crate::screen::Fingerprint;
use smallvec::SmallVec;
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::NodeId;
use tallow_protocol::message::operation::Operation;

/// An operation is overdue after this long, plus a millisecond for each unit of work. It doubles with each hedge.
const OVERDUE_AFTER: Duration = Duration::from_millis(400);
const OVERDUE_DOUBLINGS_MAX: u32 = 3;

/// What is known of where an operation came from. The gateway's own queries have the default.
#[derive(Clone, Copy, Default)]
pub(crate) struct Origin {
    pub(crate) caller: Caller,
    pub(crate) spend: Option<Fingerprint>,
}

pub(super) struct Flight {
    pub(super) operation: Arc<Operation>,
    pub(super) lane: Lane,
    pub(super) origin: Origin,
    pub(super) size: Size,
    pub(super) stage: Stage,
    /// The signers that may hold it, the latest last.
    pub(super) tried: SmallVec<[NodeId; 2]>,
    pub(super) hedges: u32,
    pub(super) rebuffs: u32,
}

#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// In its lane's queue.
    Queued(Place),
    /// In the window of the last signer tried.
    Sent { at: Duration },
    /// To be sent again once this time has come and the budget for hedges allows.
    Overdue { at: Duration },
    /// To be sent again ahead of its lane's queue.
    Again,
}

impl Flight {
    pub(super) fn queued(operation: Arc<Operation>, lane: Lane, origin: Origin, size: Size, place: Place) -> Self {
        Self {
            operation,
            lane,
            origin,
            size,
            stage: Stage::Queued(place),
            tried: SmallVec::new(),
            hedges: 0,
            rebuffs: 0,
        }
    }

    /// Whether it is in this signer's window.
    pub(super) fn is_with(&self, signer: NodeId) -> bool {
        matches!(self.stage, Stage::Sent { .. }) && self.tried.last() == Some(&signer)
    }

    pub(super) fn leave_window(&self, signers: &mut [Signer]) {
        if let Some(signer) = signers.iter_mut().find(|signer| self.is_with(signer.id)) {
            signer.work[self.lane as usize] -= self.size.work;
        }
    }

    /// How long a signer may have it before it is overdue.
    pub(super) fn patience(&self) -> Duration {
        (OVERDUE_AFTER + Duration::from_millis(self.size.work.into())) * (1 << self.hedges.min(OVERDUE_DOUBLINGS_MAX))
    }
}
