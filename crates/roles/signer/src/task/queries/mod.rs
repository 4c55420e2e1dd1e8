//! The operations that only read records.

pub(super) mod batch;
pub(super) mod restore;
pub(super) mod sales;
pub(super) mod status;
pub(super) mod survey;
