//! One operation on its way to an outcome.

use super::backfill::Tally;
use super::lane::Size;
use super::queue::{Queue, Spot, Waiting};
use super::signer::Signer;
use super::signers::Signers;
use crate::Caller;
use crate::screen::Fingerprint;
use smallvec::SmallVec;
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::flow::{Charge, Lane};
use tallow_protocol::message::operation::{Operation, RequestId};
use tallow_protocol::{Context, NoJob, NodeId};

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
    pub(super) admitted_at: Duration,
    pub(super) stage: Stage,
    /// The signers that may hold it, the latest last.
    pub(super) tried: SmallVec<[NodeId; 2]>,
    pub(super) rebuffs: u32,
    /// Whether an earlier try may have committed it. Such a spend is held for its answer, since a stock wallet that gets a 503
    /// throws its outputs away.
    pub(super) is_in_doubt: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// In its lane's queue.
    Queued(Spot),
    /// At the last signer tried. Once it is late it is repeated to that signer, in case a message was lost.
    Sent { at: Duration, repeated_at: Option<Duration>, tally: Tally },
    /// Signers have turned it down or cannot commit, and it joins the overdue at this time, or when an outage ends.
    /// It has no `spot` if it is in doubt, and so cannot be displaced.
    Resting { until: Duration, spot: Option<Spot> },
    /// To be sent again ahead of its lane's queue.
    Again,
}

impl Origin {
    pub(super) fn waiting(self, id: RequestId, size: Size, since: Duration) -> Waiting {
        Waiting { id, caller: self.caller, work: size.work, following: self.following, since }
    }
}

impl Flight {
    /// Puts it in a signer's outbox.
    pub(super) fn post(&self, id: RequestId, signer: &mut Signer, cx: &mut Context<NoJob>) {
        let charge = Charge { lane: self.lane, work: self.size.work };
        signer.post((id, charge, self.operation.clone()), self.size.bytes, cx);
    }

    /// Whether this signer is working on it.
    pub(super) fn is_with(&self, signer: NodeId) -> bool {
        matches!(self.stage, Stage::Sent { .. }) && self.tried.last() == Some(&signer)
    }

    /// Takes it from its signer, and has it wait until a time.
    pub(super) fn rest(
        &mut self,
        id: RequestId,
        until: Duration,
        signers: &mut Signers,
        queue: &mut Queue,
        now: Duration,
    ) {
        let spot = (!self.is_in_doubt).then(|| queue.push_resting(self.origin.waiting(id, self.size, now)));
        self.enter(Stage::Resting { until, spot }, false, signers, queue, now);
    }

    /// Moves it to another stage, and out of its windows if it was at a signer. It `is_done` if that has finished it.
    pub(super) fn enter(
        &mut self,
        stage: Stage,
        is_done: bool,
        signers: &mut Signers,
        queue: &mut Queue,
        now: Duration,
    ) {
        let Stage::Sent { at, tally, .. } = std::mem::replace(&mut self.stage, stage) else { return };
        if let Some(signer) = self.tried.last().and_then(|&id| signers.get_mut(id)) {
            signer.windows[self.lane as usize].release(self.size.work);
        }
        let took = is_done.then(|| now - at);
        queue.backfill.leave(tally, self.size.work, took, now);
        queue.longest_took = queue.longest_took.max(took.unwrap_or_default());
    }
}
