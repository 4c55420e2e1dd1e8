//! Tells which spends are likely to waste a signer's time, so that they can wait behind the others.
//!
//! A replay is known by its own content, whoever sends it. A forged coin looks like any other until a signer has
//! checked it, so a forger is known by the record of its own connection, and never by that of its address. A suspect
//! is not turned away for being one: it waits in a lane that yields to the others.

use crate::Caller;
use foldhash::quality::FixedState;
use std::hash::BuildHasher;
use tallow_cashu::treasury::Call;
use tallow_cashu::{BlindedMessage, Proof};
use tallow_protocol::message::operation::Operation;

/// Callers and spends share the slots of fixed tables. A collision can only move a request to the wrong lane.
const SLOTS: usize = 1 << 16;
/// How much work a caller may waste before its first payment. It is two one-coin swaps.
const WASTE_AT_FIRST: i16 = 4;
/// How much it may waste after each payment. It is large because a proxy that is not trusted speaks for many wallets.
const WASTE_AFTER_PAYMENT: i16 = 4096;
/// A spend that has succeeded this many times is being replayed. A wallet whose replies are lost needs fewer.
const SUCCESSES_MAX: u16 = 3;

/// The same for every spelling of one spend.
pub(crate) type Fingerprint = u64;

/// The records of callers and of recent spends.
pub(crate) struct Screen {
    /// The work that each caller may still waste.
    callers: Table<i16>,
    /// How often each spend has succeeded.
    spends: Table<u16>,
    hasher: FixedState,
}

impl Screen {
    /// `seed` keeps clients from aiming at another's slot.
    pub(crate) fn new(seed: u64) -> Self {
        Self { callers: Table::new(WASTE_AT_FIRST), spends: Table::new(0), hasher: FixedState::with_seed(seed) }
    }

    /// Ignores order, signatures and witnesses, as the bank does when it recognises a retry.
    pub(crate) fn fingerprint(&self, operation: &Operation) -> Option<Fingerprint> {
        let (inputs, outputs): (&[Proof], &[BlindedMessage]) = match operation {
            Operation::Swap(swap) => (&swap.inputs, &swap.outputs),
            Operation::Treasury(call) => match &**call {
                Call::Mint(mint) => (&[], &mint.outputs),
                Call::Melt(melt) => (&melt.inputs, &[]),
                _ => return None,
            },
            Operation::Status(_) | Operation::Restore(_) => return None,
        };
        let inputs = inputs.iter().map(|input| self.hasher.hash_one(&input.secret));
        Some(inputs.chain(outputs.iter().map(|output| self.hasher.hash_one(output.b.0))).fold(0, u64::wrapping_add))
    }

    pub(crate) fn is_suspect(&self, caller: Caller, spend: Option<Fingerprint>) -> bool {
        self.callers.get(caller.connection) <= 0 || spend.is_some_and(|spend| self.spends.get(spend) >= SUCCESSES_MAX)
    }

    /// Records that a spend succeeded, and says whether it had not done so before.
    pub(crate) fn record_success(&mut self, spend: Fingerprint) -> bool {
        let successes = self.spends.get(spend);
        self.spends.set(spend, successes.saturating_add(1));
        successes == 0
    }

    pub(crate) fn record_payment(&mut self, caller: Caller) {
        self.callers.set(caller.connection, WASTE_AFTER_PAYMENT);
    }

    /// Records work that a signer did for a caller, and that paid nobody.
    pub(crate) fn record_waste(&mut self, caller: Caller, work: u32) {
        let left = i64::from(self.callers.get(caller.connection)) - i64::from(work);
        self.callers.set(caller.connection, left.max(0) as i16);
    }
}

/// A map of fixed size, which forgets a key when another takes its slot.
struct Table<V> {
    /// The next bits of each key, and its value.
    slots: Vec<(u16, V)>,
    absent: V,
}

impl<V: Copy> Table<V> {
    fn new(absent: V) -> Self {
        Self { slots: vec![(0, absent); SLOTS], absent }
    }

    fn get(&self, key: u64) -> V {
        let (owner, value) = self.slots[key as usize % SLOTS];
        if owner == (key / SLOTS as u64) as u16 { value } else { self.absent }
    }

    fn set(&mut self, key: u64, value: V) {
        self.slots[key as usize % SLOTS] = ((key / SLOTS as u64) as u16, value);
    }
}
