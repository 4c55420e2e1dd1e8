//! Who waits for which operation. Identical spends share one.
//!
//! Status and restore are never shared: "unspent" must rest on a read made after the request arrived. For the same
//! reason neither are mints and spends of locked coins, which can be too early. A client that joins any other spend late
//! is not told "frozen" on the strength of it.

use crate::screen::Fingerprint;
use crate::{Caller, Ticket};
use smallvec::SmallVec;
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::treasury;
use tallow_protocol::Map;
use tallow_protocol::message::operation::{Operation, RequestId};

/// Bounds the time to find one waiter. The next identical request starts an operation of its own.
const WAITERS_MAX: usize = 64;

/// A client that waits.
pub(crate) struct Waiter {
    pub(crate) ticket: Ticket,
    pub(crate) caller: Caller,
    pub(crate) since: Duration,
}

/// An operation, and what is needed to answer its clients.
pub(crate) struct Call {
    pub(crate) operation: Arc<Operation>,
    pub(crate) spelling: Option<Vec<String>>,
    pub(crate) begun: Duration,
    pub(crate) waiters: SmallVec<[Waiter; 1]>,
    /// Present for a spend.
    pub(crate) fingerprint: Option<Fingerprint>,
}

/// Every operation that a client waits for.
#[derive(Default)]
pub(crate) struct Calls {
    by_id: Map<RequestId, Call>,
    by_fingerprint: Map<Fingerprint, RequestId>,
}

impl Calls {
    /// An identical operation that has room for another waiter.
    pub(crate) fn twin(
        &mut self,
        fingerprint: Option<Fingerprint>,
        operation: &Operation,
    ) -> Option<(RequestId, &mut Call)> {
        let id = *self.by_fingerprint.get(&fingerprint?).filter(|_| !can_be_early(operation))?;
        let call = self.by_id.get_mut(&id)?;
        (*call.operation == *operation && call.waiters.len() < WAITERS_MAX).then_some((id, call))
    }

    pub(crate) fn insert(&mut self, id: RequestId, call: Call) {
        if let Some(fingerprint) = call.fingerprint {
            self.by_fingerprint.insert(fingerprint, id);
        }
        self.by_id.insert(id, call);
    }

    pub(crate) fn remove(&mut self, id: RequestId) -> Option<Call> {
        let call = self.by_id.remove(&id)?;
        if let Some(fingerprint) = call.fingerprint
            && let Some(other) = self.by_fingerprint.remove(&fingerprint).filter(|&other| other != id)
        {
            self.by_fingerprint.insert(fingerprint, other);
        }
        Some(call)
    }

    /// Takes a waiter away, and says whether it was the last of its operation, which is then removed.
    pub(crate) fn leave(&mut self, id: RequestId, ticket: Ticket) -> bool {
        let Some(call) = self.by_id.get_mut(&id) else { return false };
        call.waiters.retain(|waiter| waiter.ticket != ticket);
        call.waiters.is_empty() && self.remove(id).is_some()
    }

    pub(crate) fn waiters(&self) -> impl Iterator<Item = (&Operation, &Waiter)> {
        self.by_id.values().flat_map(|call| call.waiters.iter().map(|waiter| (&*call.operation, waiter)))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }
}

/// Whether it may have to wait for a deposit or a locktime. Only a secret that starts with a bracket can be a lock.
fn can_be_early(operation: &Operation) -> bool {
    let inputs = match operation {
        Operation::Swap(swap) => &swap.inputs,
        Operation::Treasury(call) if let treasury::Call::Melt(melt) = &**call => &melt.inputs,
        Operation::Treasury(call) => return matches!(**call, treasury::Call::Mint(_)),
        Operation::Status(_) | Operation::Restore(_) => return false,
    };
    inputs.iter().any(|input| input.secret.trim_start().starts_with('['))
}
