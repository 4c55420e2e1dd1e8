//! The list of payouts that the ledger carried up to release 0.4.0.
//!
//! A node that replays that release's entries must reach the same ledger as one that converts its checkpoint. So the list
//! stays as that release left it, until a leader files it in the stores.

use crate::{Doubtful, PayoutStep};
use borsh::BorshDeserialize;
use std::collections::VecDeque;
use tallow_cashu::treasury::MeltQuote;

#[derive(Debug, BorshDeserialize)]
pub(super) struct Payouts {
    pub acknowledged: u64,
    pub last: u64,
    pub kept: VecDeque<(u64, MeltQuote)>,
    pub total: u128,
}

impl From<Payouts> for crate::Payouts {
    fn from(Payouts { acknowledged, last, kept, total }: Payouts) -> Self {
        let mut payouts = Self::default();
        (payouts.acknowledged, payouts.last, payouts.unfiled, payouts.total) = (acknowledged, last, kept, total);
        forget(&mut payouts, 0);
        payouts
    }
}

/// A loss's list of doubtful payouts. It does not say which were a fork's, so all are filed apart from the feed.
pub(super) fn doubtful(unfiled: Vec<(u64, MeltQuote)>) -> Doubtful {
    let foreign = unfiled.iter().map(|(number, _)| *number).collect();
    Doubtful { foreign, count: unfiled.len() as u64, unfiled, ..Doubtful::default() }
}

/// Applies a step of one of the kinds that those releases wrote.
pub(crate) fn replay(payouts: &mut crate::Payouts, step: &PayoutStep) {
    match *step {
        PayoutStep::Owe(ref quote) => {
            (payouts.last, payouts.total) = (payouts.last + 1, payouts.total + u128::from(quote.amount));
            payouts.unfiled.push_back((payouts.last, quote.clone()));
        }
        PayoutStep::Forget(through) => {
            payouts.acknowledged = payouts.acknowledged.max(payouts.last.min(through));
            forget(payouts, through);
        }
        PayoutStep::AcknowledgeListed(through, settled) if payouts.last.min(through) > payouts.acknowledged => {
            let before = std::mem::replace(&mut payouts.acknowledged, payouts.last.min(through));
            let taken = payouts.unfiled.partition_point(|(number, _)| *number <= payouts.acknowledged);
            let oldest = payouts.unfiled.range(..taken.saturating_sub(crate::Payouts::UNSETTLED_MAX)).next_back();
            forget(payouts, oldest.map_or(0, |(number, _)| *number).max(settled).min(before));
        }
        _ => {}
    }
}

fn forget(payouts: &mut crate::Payouts, through: u64) {
    while payouts.unfiled.pop_front_if(|(number, _)| *number <= through).is_some() {}
    let before_list = payouts.unfiled.front().map_or(u64::MAX, |(number, _)| number.saturating_sub(1));
    payouts.forgotten = payouts.acknowledged.min(before_list);
    payouts.settled = payouts.forgotten;
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    /// ledger-2
    #[test]
    fn the_acknowledgements_of_earlier_releases_replay_to_their_checkpoints() {
        let quote = |amount| MeltQuote { amount, nonce: Hex([0; 16]), destination: "x".into() };
        let steps = [(borsh::to_vec(&(1u8, 2u64)), 3), (borsh::to_vec(&(2u8, 2u64, 2u64)), 1)];
        for (step, first_kept) in steps {
            let mut payouts = crate::Payouts::default();
            (1..=3).for_each(|amount| payouts.apply(&PayoutStep::Owe(quote(amount))));
            payouts.apply(&borsh::from_slice(&step.unwrap()).unwrap());
            let kept = (first_kept..=3).map(|number| (number, quote(number))).collect();
            assert_eq!(payouts, Payouts { acknowledged: 2, last: 3, kept, total: 6 }.into());
        }
    }
}
