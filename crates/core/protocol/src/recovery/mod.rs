//! What the log records of a recovery, and the rules by which histories are merged.

pub(crate) mod correction;
pub(crate) mod entry;
pub(crate) mod lineage;
pub(crate) mod pooling;
pub(crate) mod recount;
pub(crate) mod restoring;
pub(crate) mod safeguards;
pub(crate) mod vouching;
