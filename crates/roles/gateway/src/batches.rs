//! Gathers the responses to the swaps of `POST /v1/swaps`. Until then each is a request like any other.

use crate::{Response, Ticket};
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

struct Batch {
    slots: Slots,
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
    /// Keeps a batch, unless it is [over](Self::fill) at once.
    pub(crate) fn open(&mut self, number: u64, slots: Slots) -> Option<Slots> {
        let bodies = || slots.iter().filter_map(|slot| Some(slot.as_ref().err()?.body.len()));
        let (waiting, bytes) = (slots.len() - bodies().count(), size_of_val(&slots[..]) + bodies().sum::<usize>());
        if waiting == 0 || self.bytes + bytes > BYTES_MAX {
            return Some(slots);
        }
        self.bytes += bytes;
        self.open.insert(number, Batch { slots, waiting, bytes });
        None
    }

    /// Gives a swap its response. Returns the batch if it is over: none of its swaps waits, or there is no room to wait.
    pub(crate) fn fill(&mut self, part: Part, response: Response) -> Option<Slots> {
        let batch = self.open.get_mut(&part.batch)?;
        batch.waiting -= 1;
        batch.bytes += response.body.len();
        self.bytes += response.body.len();
        batch.slots[usize::from(part.index)] = Err(response);
        if batch.waiting == 0 || self.bytes > BYTES_MAX { self.remove(part.batch) } else { None }
    }

    pub(crate) fn remove(&mut self, number: u64) -> Option<Slots> {
        let batch = self.open.remove(&number)?;
        self.bytes -= batch.bytes;
        Some(batch.slots)
    }
}
