//! What the stage of an epoch means for its epoch tables.

use crate::format::Filter;
use crate::rows::Place;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use tallow_protocol::{EpochNumber, EpochState, EpochTable, Table};

/// The stage of each epoch. One that has not been heard of is issuing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stages(BTreeMap<EpochNumber, EpochState>);

impl Stages {
    #[inline]
    pub fn of(&self, epoch: EpochNumber) -> EpochState {
        self.0.get(&epoch).copied().unwrap_or(EpochState::Issuing)
    }

    /// Stages never go back.
    pub fn advance(&mut self, epoch: EpochNumber, state: EpochState) {
        if state > self.of(epoch) {
            self.0.insert(epoch, state);
        }
    }

    #[inline]
    pub fn is_archived(&self, epoch: EpochNumber) -> bool {
        self.of(epoch) == EpochState::Archived
    }

    /// The archived epochs, in order.
    pub fn archived(&self) -> impl Iterator<Item = EpochNumber> {
        self.0.iter().filter(|(_, state)| **state == EpochState::Archived).map(|(epoch, _)| *epoch)
    }

    /// Where the rows filed in `place` now belong: archiving deletes outputs and leaves tombstones for serials.
    pub fn destiny(&self, place: Place) -> Option<Place> {
        match place {
            Place::EpochTable(EpochTable { epoch, table }) if self.is_archived(epoch) => {
                (table == Table::Serials).then_some(Place::Tombstones)
            }
            _ => Some(place),
        }
    }

    /// Whether swaps still add to it.
    pub fn is_open(&self, place: Place) -> bool {
        match place {
            Place::EpochTable(EpochTable { epoch, table: Table::Serials }) => self.of(epoch) <= EpochState::Retired,
            Place::EpochTable(EpochTable { epoch, table: Table::Outputs }) => self.of(epoch) == EpochState::Issuing,
            Place::Tombstones => false,
            Place::Locator => true,
        }
    }

    /// The bits for each key in the filter of a new run, if it is to have one.
    pub fn filter_bits(&self, place: Place) -> Option<u64> {
        match place {
            _ if self.is_open(place) => Some(Filter::FINE),
            // Every wallet searches each keyset that retires, for hundreds of outputs that are nearly always absent.
            Place::EpochTable(epoch_table) if self.of(epoch_table.epoch) == EpochState::Retired => Some(Filter::COARSE),
            // Only full scans look here, and they cost one read without a filter.
            Place::EpochTable(EpochTable { table: Table::Outputs, .. }) if !place.is_sales() => None,
            _ => Some(Filter::COARSE),
        }
    }

    /// Whether it holds the serials of an epoch that is retired or expired, and is no newer than `through`.
    ///
    /// Only such places are located. Few epochs issue at once, so payments with their coins do nothing for the locator.
    pub fn is_past(&self, place: Place, through: EpochNumber) -> bool {
        let is_past = |epoch| epoch <= through && matches!(self.of(epoch), EpochState::Retired | EpochState::Expired);
        place.epoch_table().is_some_and(|epoch_table| epoch_table.table == Table::Serials && is_past(epoch_table.epoch))
    }
}
