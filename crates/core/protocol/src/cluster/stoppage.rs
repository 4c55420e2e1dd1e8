//! Why no payment could clear through a node that is itself in good order.

use crate::{Metrics, Service, View};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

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
    /// The leader may commit nothing more under `at_risk`, and its writes to the archive fail or hang.
    #[error("commits wait for the archive")]
    Archive,
    /// The leader has entries that no majority has synced.
    #[error("the leader commits nothing")]
    NoCommits,
    /// The leader takes no claims until the log has been trimmed.
    #[error("the sequencers' disks are full")]
    FullDisks,
    /// [`Service::Payments`] or [`Service::Drill`].
    #[error("payments are paused")]
    Paused,
}

impl Stoppage {
    /// How long a leader may have entries waiting and commit none, before that counts as a stoppage.
    pub const STALL: Duration = Duration::from_secs(5);

    /// The stoppage that the view itself causes, if any.
    pub fn of(view: &View) -> Option<Self> {
        let is_paused = [Service::Payments, Service::Drill].iter().any(|it| view.paused.contains(it));
        if is_paused { Some(Self::Paused) } else { view.active_epoch().frozen.then_some(Self::Frozen) }
    }

    /// Adds a gauge for each cause, which is one for the cause that holds.
    pub fn report(current: Option<Self>, metrics: &mut Metrics) {
        for cause in [
            Self::Frozen,
            Self::NoStore,
            Self::StuckDisk,
            Self::Archive,
            Self::NoCommits,
            Self::FullDisks,
            Self::Paused,
        ] {
            let help = "Whether this cause stops payments through the node.";
            metrics.gauge("payments_stopped", help, (current == Some(cause)).into()).label("cause", cause.label());
        }
    }

    /// Its name in metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::Frozen => "frozen",
            Self::NoStore => "no_store",
            Self::StuckDisk => "stuck_disk",
            Self::Archive => "archive",
            Self::FullDisks => "full_disks",
            Self::NoCommits => "no_commits",
            Self::Paused => "paused",
        }
    }
}
