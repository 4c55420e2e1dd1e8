//! The view as format versions 1 to 4 encoded it, when the name, the fee and the schedule could never change.

use crate::{EpochNumber, EpochState, Fingerprint, Generation, Member, Placement, Position, Registry};
use crate::{Schedule, Terms, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::Point;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct Charter {
    bank: Fingerprint,
    name: String,
    unit: String,
    fee_ppk: u64,
    schedule: Schedule,
    receipt_key: Point,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Epoch {
    number: EpochNumber,
    seed: Fingerprint,
    starts_at: Timestamp,
    ends_at: Timestamp,
    expires_at: Timestamp,
    state: EpochState,
    frozen: bool,
}

impl Epoch {
    pub(super) fn with_fee(self, fee_ppk: u64) -> crate::Epoch {
        let Self { number, seed, starts_at, ends_at, expires_at, state, frozen } = self;
        let opens_at = starts_at.saturating_sub(ends_at.saturating_sub(starts_at));
        crate::Epoch { number, seed, fee_ppk, opens_at, starts_at, ends_at, expires_at, state, frozen, revoked: false }
    }
}

/// A [`View`](crate::View) in format version 1.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct V1 {
    version: Position,
    time: Timestamp,
    charter: Charter,
    treasury_keys: Vec<Point>,
    epochs: Vec<Epoch>,
    members: Vec<Member>,
    placement: Placement,
}

impl From<V1> for crate::View {
    fn from(V1 { version, time, charter, treasury_keys, epochs, members, placement }: V1) -> Self {
        let Charter { bank, name, unit, fee_ppk, schedule, receipt_key } = charter;
        Self {
            generation: Default::default(),
            version,
            time,
            charter: crate::Charter { bank, unit, receipt_key },
            terms: Terms { name, fee_ppk, schedule, ..Terms::default() },
            later_receipt_keys: Vec::new(),
            paused: Default::default(),
            treasury_keys,
            epochs: epochs.into_iter().map(|epoch| epoch.with_fee(fee_ppk)).collect(),
            members,
            placement,
            registry: Default::default(),
            controls: Default::default(),
        }
    }
}

/// A [`View`](crate::View) in format versions 2 to 4.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct V4(Generation, V1, Registry);

impl From<V4> for crate::View {
    fn from(V4(generation, rest, registry): V4) -> Self {
        Self { generation, registry, ..rest.into() }
    }
}

/// For tests of what reads old files. It drops all that the format has no place for.
impl From<crate::View> for V4 {
    fn from(view: crate::View) -> Self {
        let crate::View { generation, version, time, treasury_keys, members, placement, registry, .. } = view;
        let (crate::Charter { bank, unit, receipt_key }, Terms { name, fee_ppk, schedule, .. }) =
            (view.charter, view.terms);
        let charter = Charter { bank, name, unit, fee_ppk, schedule, receipt_key };
        let epoch = |crate::Epoch { number, seed, starts_at, ends_at, expires_at, state, frozen, .. }| Epoch {
            number,
            seed,
            starts_at,
            ends_at,
            expires_at,
            state,
            frozen,
        };
        let epochs = view.epochs.into_iter().map(epoch).collect();
        Self(generation, V1 { version, time, charter, treasury_keys, epochs, members, placement }, registry)
    }
}
