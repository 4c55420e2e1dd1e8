//! Gathers the responses to the swaps of `POST /v1/swaps`. Until then each is a request like any other.

use crate::{Holding, Response, Ticket, take_from_largest};
use tallow_protocol::Map;

/// Bounds the responses that wait for slower swaps of their batches.
const BYTES_MAX: usize = 64 << 20;
/// So many of a batch's swaps take their turn in a queue together. More would put all of a large batch behind a flood.
const RUN_SWAPS: u16 = 64;

/// How a batch and its response are written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Encoding {
    Json,
    Binary,
}

/// A swap's place in a batch.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    /// The number of the batch's ticket.
    pub(crate) batch: u64,
    pub(crate) index: u16,
    pub(crate) count: u16,
    pub(crate) encoding: Encoding,
}

impl Part {
    /// How many later swaps are in its run.
    pub(crate) fn following(self) -> u8 {
        ((self.index + 1).next_multiple_of(RUN_SWAPS).min(self.count) - (self.index + 1)) as u8
    }
}

/// For each swap in order, the ticket under which it waits or else its response.
pub(crate) type Slots = Vec<Result<Ticket, Response>>;

pub(crate) struct Batch {
    /// The number of its ticket.
    pub(crate) number: u64,
    pub(crate) encoding: Encoding,
    pub(crate) slots: Slots,
    network: u64,
    waiting: usize,
    bytes: usize,
}

/// The batches of which some swap has no response yet.
#[derive(Default)]
pub(crate) struct Batches {
    open: Map<u64, Batch>,
    bytes: usize,
}

impl Batches {
    /// Keeps a batch from this network. Returns those that are [over](Self::take_ended).
    pub(crate) fn open(&mut self, number: u64, network: u64, encoding: Encoding, slots: Slots) -> Vec<Batch> {
        let bodies = || slots.iter().filter_map(|slot| Some(slot.as_ref().err()?.body.len()));
        let (waiting, bytes) = (slots.len() - bodies().count(), size_of_val(&slots[..]) + bodies().sum::<usize>());
        self.bytes += bytes;
        self.open.insert(number, Batch { number, encoding, slots, network, waiting, bytes });
        self.take_ended(number)
    }

    /// Gives a swap its response. Returns the batches that are [over](Self::take_ended).
    pub(crate) fn fill(&mut self, part: Part, response: Response) -> Vec<Batch> {
        let Some(batch) = self.open.get_mut(&part.batch) else { return Vec::new() };
        batch.waiting -= 1;
        batch.bytes += response.body.len();
        self.bytes += response.body.len();
        batch.slots[usize::from(part.index)] = Err(response);
        self.take_ended(part.batch)
    }

    /// Takes out the batch that has `changed` if none of its swaps waits, and if the room is then too full, batches of the
    /// networks that hold most.
    fn take_ended(&mut self, changed: u64) -> Vec<Batch> {
        let is_done = self.open[&changed].waiting == 0;
        let mut over = Vec::from_iter(is_done.then(|| self.take(changed)).flatten());
        if self.bytes > BYTES_MAX {
            // The newest go first, since least has been done for them.
            let holding = |it: &Batch| Holding {
                network: it.network,
                amount: it.bytes as u64,
                weight: it.number,
                item: it.number,
            };
            // Choosing sorts the batches, so it frees enough not to be needed again at once.
            let excess = self.bytes - BYTES_MAX + BYTES_MAX / 32;
            let chosen = take_from_largest(self.open.values().map(holding), excess as u64, 1);
            over.extend(chosen.into_iter().filter_map(|number| self.take(number)));
        }
        over
    }

    pub(crate) fn remove(&mut self, number: u64) -> Option<Slots> {
        self.take(number).map(|batch| batch.slots)
    }

    fn take(&mut self, number: u64) -> Option<Batch> {
        self.open.remove(&number).inspect(|batch| self.bytes -= batch.bytes)
    }
}
