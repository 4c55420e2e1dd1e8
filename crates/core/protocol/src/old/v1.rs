//! Stored types as release 0.1.0 encoded them, and their conversion to today's.

use crate::{Charter, Epoch, EpochNumber, Member, Placement, Position, Timestamp, Totals};
use borsh::BorshDeserialize;
use std::collections::{BTreeMap, VecDeque};
use tallow_cashu::{Point, treasury::MeltQuote};

/// A [`View`](crate::View) in format version 1.
#[derive(Debug, BorshDeserialize)]
pub struct View {
    version: Position,
    time: Timestamp,
    charter: Charter,
    treasury_keys: Vec<Point>,
    epochs: Vec<Epoch>,
    members: Vec<Member>,
    placement: Placement,
}

impl From<View> for crate::View {
    fn from(View { version, time, charter, treasury_keys, epochs, members, placement }: View) -> Self {
        Self {
            generation: Default::default(),
            version,
            time,
            charter,
            treasury_keys,
            epochs,
            members,
            placement,
            registry: Default::default(),
        }
    }
}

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
