//! Counts of records, which runs and the manifest both keep.

use std::collections::BTreeMap;
use tallow_protocol::EpochNumber;

/// How many rows a run of the locator has for each epoch.
pub(crate) type Census = BTreeMap<EpochNumber, u64>;
