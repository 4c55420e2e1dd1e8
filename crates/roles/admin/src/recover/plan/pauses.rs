//! The pauses with which a generation begins, beyond those that any history had.

use super::{Exposure, Plan};
use crate::recover::RecoverOptions;
use crate::recover::survey::Inventory;
use tallow_protocol::{Amendment, Service};

impl Plan {
    /// The amendment for the generation's first entry.
    ///
    /// Lost history may have frozen or revoked a keyset, or replaced a stolen key. Only a running bank can be told so
    /// again, and a thief who keeps retrying would come first. So payments wait from the first entry on.
    pub fn with_pauses(&self, inventory: &Inventory, options: RecoverOptions) -> Option<Amendment> {
        let view = self.view();
        let mut paused = view.paused.clone();
        if self.exposure() == Exposure::Unknown && !options.changes_are_current {
            paused.insert(Service::Payments);
        }
        if inventory.is_drill(options) {
            paused.insert(Service::Drill);
        }
        if paused == view.paused {
            return self.amendment.clone();
        }
        Some(Amendment { paused, ..self.amendment.clone().unwrap_or_else(|| Amendment::of(view)) })
    }
}

impl Inventory<'_> {
    /// Whether the recovery begins a restore drill, or is of a bank that is one.
    pub fn is_drill(&self, options: RecoverOptions) -> bool {
        options.is_drill || self.input_copies().any(|it| it.ledger.view.is_drill())
    }
}
