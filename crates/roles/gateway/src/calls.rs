//! Who waits for which operation. Identical spends share one.
//!
//! Status and restore are never shared: "unspent" must rest on a read made after the request arrived. For the same
//! reason a client that joins a spend late shares only its success. After any other outcome the spend is run again, since
//! it may have committed elsewhere, with a better witness, after it was judged and before that client came.

use crate::batches::{Encoding, Part};
use crate::screen::{Fingerprint, Screen};
use crate::{Caller, Numbered, Ticket};
use smallvec::SmallVec;
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::Map;
use tallow_protocol::message::operation::{Operation, RequestId};

/// Bounds the time to find one waiter. The next identical request starts an operation of its own.
const WAITERS_MAX: usize = 64;

/// A client that waits.
#[derive(Clone, Copy)]
pub(crate) struct Waiter {
    pub(crate) ticket: Ticket,
    pub(crate) caller: Caller,
    pub(crate) since: Duration,
    /// Present if the response goes into a batch's.
    pub(crate) part: Option<Part>,
}

impl Waiter {
    pub(crate) fn wants_binary(&self) -> bool {
        self.part.is_some_and(|part| part.encoding == Encoding::Binary)
    }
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

impl Call {
    fn moved_tickets(&self, id: RequestId) -> impl Iterator<Item = Ticket> {
        self.waiters.iter().map(|waiter| waiter.ticket).filter(move |ticket| ticket.call != Some(id))
    }
}

/// Every operation that a client waits for.
#[derive(Default)]
pub(crate) struct Calls {
    by_id: Numbered<Call>,
    by_fingerprint: Map<Fingerprint, RequestId>,
    /// The tickets whose operation is being run again, and so has another id than the one that they name.
    moved: Map<Ticket, RequestId>,
}

impl Calls {
    /// An identical operation that has room for another waiter.
    pub(crate) fn twin(
        &mut self,
        fingerprint: Option<Fingerprint>,
        operation: &Operation,
    ) -> Option<(RequestId, &mut Call)> {
        let id = *self.by_fingerprint.get(&fingerprint?)?;
        let call = self.by_id.get_mut(id)?;
        (*call.operation == *operation && call.waiters.len() < WAITERS_MAX).then_some((id, call))
    }

    pub(crate) fn insert(&mut self, id: RequestId, call: Call) {
        if let Some(fingerprint) = call.fingerprint {
            self.by_fingerprint.insert(fingerprint, id);
        }
        self.moved.extend(call.moved_tickets(id).map(|ticket| (ticket, id)));
        self.by_id.insert(id, call);
    }

    pub(crate) fn get(&self, id: RequestId) -> Option<&Call> {
        self.by_id.get(id)
    }

    /// Reads the memory that ending a call will need. In a loop of its own, the processor waits for many calls' at once.
    pub(crate) fn warm(&self, id: RequestId, screen: &Screen) {
        let Some(Call { operation, fingerprint: Some(fingerprint), .. }) = self.by_id.get(id) else { return };
        let Operation::Swap(swap) = &**operation else { return };
        let secret = swap.inputs.first().and_then(|input| input.secret.bytes().next());
        let amount = swap.outputs.first().map(|output| output.amount);
        std::hint::black_box((secret, amount, screen.is_replay(Some(*fingerprint))));
    }

    pub(crate) fn remove(&mut self, id: RequestId) -> Option<Call> {
        let call = self.by_id.remove(id)?;
        if let Some(fingerprint) = call.fingerprint
            && let Some(other) = self.by_fingerprint.remove(&fingerprint).filter(|&other| other != id)
        {
            self.by_fingerprint.insert(fingerprint, other);
        }
        call.moved_tickets(id).for_each(|ticket| _ = self.moved.remove(&ticket));
        Some(call)
    }

    /// Takes a waiter away. If it was the last of its operation, that is removed and its id returned.
    pub(crate) fn leave(&mut self, ticket: Ticket) -> Option<RequestId> {
        let id = self.moved.remove(&ticket).or(ticket.call)?;
        let call = self.by_id.get_mut(id)?;
        call.waiters.retain(|waiter| waiter.ticket != ticket);
        (call.waiters.is_empty() && self.remove(id).is_some()).then_some(id)
    }

    pub(crate) fn waiters(&self) -> impl Iterator<Item = (RequestId, &Operation, &Waiter)> {
        self.by_id.iter().flat_map(|(id, call)| call.waiters.iter().map(move |waiter| (id, &*call.operation, waiter)))
    }

    pub(crate) fn len(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }
}
