//! The pauses with which a generation begins, beyond those that any history had.

use super::{Exposure, Plan};
use crate::recover::RecoverOptions;
use crate::recover::survey::{Holder, Inventory};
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
        let is_disk_of_drill =
            |it: Holder| !inventory.known.is_archive(it.node) && it.ledger.view.paused.contains(&Service::Drill);
        if options.is_drill {
            paused.insert(Service::Drill);
        } else if !inventory.input_copies().any(is_disk_of_drill) {
            // The archive alone makes no drill. A drill's copy may be the last one left, or a drill may have taken the real one.
            paused.remove(&Service::Drill);
        }
        if paused == view.paused {
            return self.amendment.clone();
        }
        Some(Amendment { paused, ..self.amendment.clone().unwrap_or_else(|| Amendment::of(view)) })
    }
}
