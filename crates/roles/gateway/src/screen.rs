//! Tells which spends are likely to waste a signer's time, so that they can wait behind the others.
//!
//! A replay is known by its own content, whoever sends it. A forged coin looks like any other until a signer has
//! checked it, so a forger is known by its [`Credits`]. Neither is turned away for being a suspect.

use crate::{Caller, Credits};
use foldhash::quality::FixedState;
use std::hash::BuildHasher;
use tallow_cashu::treasury::Call;
use tallow_cashu::{BlindedMessage, Proof};
use tallow_protocol::message::operation::Operation;

/// Spends share the slots of a fixed table. A collision can only move a request to the wrong lane.
const SLOTS: usize = 1 << 16;
/// A spend that has succeeded this many times is being replayed. A wallet whose replies are lost needs fewer.
const SUCCESSES_MAX: u16 = 3;

/// The same for every spelling of one spend.
pub(crate) type Fingerprint = u64;

/// The credit of callers, and how often each recent spend has succeeded.
pub(crate) struct Screen {
    pub(crate) credits: Credits,
    /// The next bits of each fingerprint, and its count. A spend is forgotten when another takes its slot.
    slots: Vec<(u16, u16)>,
    hasher: FixedState,
}

impl Screen {
    /// `seed` keeps clients from aiming at another's slot.
    pub(crate) fn new(seed: u64) -> Self {
        Self { credits: Credits::default(), slots: vec![(0, 0); SLOTS], hasher: FixedState::with_seed(seed) }
    }

    /// Ignores order, signatures and witnesses, as the bank does when it recognises a retry.
    pub(crate) fn fingerprint(&self, operation: &Operation) -> Option<Fingerprint> {
        let (inputs, outputs): (&[Proof], &[BlindedMessage]) = match operation {
            Operation::Swap(swap) => (&swap.inputs, &swap.outputs),
            Operation::Treasury(call) => match &**call {
                Call::Mint(mint) => (&[], &mint.outputs),
                Call::Melt(melt) => (&melt.inputs, &[]),
                Call::Redeem(it) => (&it.inputs, &it.outputs),
                _ => return None,
            },
            Operation::Status(_) | Operation::Restore(_) | Operation::Sales(_) | Operation::CatchUp => return None,
        };
        let inputs = inputs.iter().map(|input| self.hasher.hash_one(&input.secret));
        Some(inputs.chain(outputs.iter().map(|output| self.hasher.hash_one(output.b.0))).fold(0, u64::wrapping_add))
    }

    pub(crate) fn is_suspect(&self, caller: Caller, spend: Option<Fingerprint>) -> bool {
        self.credits.is_suspect(caller) || self.is_replay(spend)
    }

    pub(crate) fn is_replay(&self, spend: Option<Fingerprint>) -> bool {
        spend.is_some_and(|spend| self.successes(spend) >= SUCCESSES_MAX)
    }

    /// Records that a spend succeeded, and says whether it had not done so before.
    pub(crate) fn record_success(&mut self, spend: Fingerprint) -> bool {
        let (successes, (slot, tag)) = (self.successes(spend), locate(spend));
        self.slots[slot] = (tag, successes.saturating_add(1));
        successes == 0
    }

    fn successes(&self, spend: Fingerprint) -> u16 {
        let (slot, tag) = locate(spend);
        if self.slots[slot].0 == tag { self.slots[slot].1 } else { 0 }
    }
}

fn locate(spend: Fingerprint) -> (usize, u16) {
    (spend as usize % SLOTS, (spend / SLOTS as u64) as u16)
}
