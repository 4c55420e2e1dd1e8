//! Why no payment could clear through a node that is itself in good order.

use crate::{Metrics, View};
use borsh::{BorshDeserialize, BorshSerialize};

/// A cause for which new payments through a signer or gateway get no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Stoppage {
    /// Wallets ask for new coins in the active epoch only, so no payment has anywhere to go.
    #[error("the active epoch is frozen")]
    Frozen,
    /// Any payment may need any range.
    #[error("some range has no current store within reach")]
    NoStore,
    /// A signer could not remember what it signed.
    #[error("its disk does not answer")]
    StuckDisk,
}

impl Stoppage {
    /// The stoppage that the view itself causes, if any.
    pub fn of(view: &View) -> Option<Self> {
        view.active_epoch().frozen.then_some(Self::Frozen)
    }

    /// Adds a gauge for each cause, which is one for the cause that holds.
    pub fn report(current: Option<Self>, metrics: &mut Metrics) {
        for (cause, name) in [(Self::Frozen, "frozen"), (Self::NoStore, "no_store"), (Self::StuckDisk, "stuck_disk")] {
            let help = "Whether this cause stops payments through the node.";
            metrics.gauge("payments_stopped", help, (current == Some(cause)).into()).label("cause", name);
        }
    }
}
