//! Why no payment could clear through a node that is itself in good order.

use crate::{Metrics, Service, View};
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
    /// [`Service::Payments`] or [`Service::Drill`].
    #[error("payments are paused")]
    Paused,
}

impl Stoppage {
    /// The stoppage that the view itself causes, if any.
    pub fn of(view: &View) -> Option<Self> {
        let is_paused = [Service::Payments, Service::Drill].iter().any(|it| view.paused.contains(it));
        if is_paused { Some(Self::Paused) } else { view.active_epoch().frozen.then_some(Self::Frozen) }
    }

    /// Adds a gauge for each cause, which is one for the cause that holds.
    pub fn report(current: Option<Self>, metrics: &mut Metrics) {
        for (cause, name) in [
            (Self::Frozen, "frozen"),
            (Self::NoStore, "no_store"),
            (Self::StuckDisk, "stuck_disk"),
            (Self::Paused, "paused"),
        ] {
            let help = "Whether this cause stops payments through the node.";
            metrics.gauge("payments_stopped", help, (current == Some(cause)).into()).label("cause", name);
        }
    }
}
