//! Stored types as release 0.1.0 encoded them, and their conversion to today's.

pub use super::view::V1 as View;
use crate::{EpochNumber, Totals};
use borsh::BorshDeserialize;
use std::collections::{BTreeMap, VecDeque};
use tallow_cashu::treasury::MeltQuote;

/// A [`Ledger`](crate::Ledger) in format version 1.
#[derive(Debug, BorshDeserialize)]
pub struct Ledger {
    view: View,
    totals: BTreeMap<EpochNumber, Totals>,
    fees: u128,
    payouts: Payouts,
}

impl From<Ledger> for crate::Ledger {
    fn from(Ledger { view, totals, fees, payouts }: Ledger) -> Self {
        Self { totals, fees, payouts: payouts.into(), ..Self::new(view.into()) }
    }
}

#[derive(Debug, BorshDeserialize)]
struct Payouts {
    acknowledged: u64,
    owed: VecDeque<MeltQuote>,
    total: u128,
}

impl From<Payouts> for crate::Payouts {
    fn from(Payouts { acknowledged, owed, total }: Payouts) -> Self {
        let last = acknowledged.saturating_add(owed.len() as u64);
        let kept = (acknowledged..last).map(|before| before + 1).zip(owed).collect();
        super::payouts::Payouts { acknowledged, last, kept, total }.into()
    }
}
