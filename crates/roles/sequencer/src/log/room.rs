//! How much room the log has left on its disk, and what a sequencer gives up as that runs out.
//!
//! Only a running sequencer feeds the stores and trims the log, so one that filled its disk could never empty it. It therefore
//! stops the log's growth first, and keeps enough to start again and to commit what an operator orders.

/// Each level also does what those before it do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Room {
    #[default]
    Ample,
    /// The log is trimmed as if it were over its budget.
    Tight,
    /// The sequencer wants no claims, and makes no spare. Two segments outlast what is on its way when it says so.
    Short,
    /// It takes no entries, so the others go on without it if they can.
    None,
}

impl Room {
    pub(super) fn of(bytes: u64, segment_bytes: u64) -> Self {
        match bytes / (segment_bytes / 2).max(1) {
            0 => Self::None,
            1..4 => Self::Short,
            4..8 => Self::Tight,
            _ => Self::Ample,
        }
    }
}
