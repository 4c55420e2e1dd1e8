//! Only the log says where the archive is. These rules compare that with the place in this node's bundle.
//!
//! A move takes two commands. From `MoveArchive` on, each object in any other place says that the bank is leaving it, and a
//! leader may begin the new one. Only then does a node get the new bundle. `SetArchive` follows once all see a log there.

use super::Shipper;
use crate::group::Group;
use crate::state::State;
use tallow_archive::TipState;
use tallow_protocol::{Command, Fingerprint, Ledger};

impl Shipper {
    fn is_own(&self, named: Option<Fingerprint>) -> bool {
        self.archive.as_ref().zip(named).is_some_and(|(archive, named)| archive.is_named(named))
    }

    /// Whether the log names another archive than this node's bundle does.
    pub(super) fn is_misplaced(&self, State { ledger, .. }: &State) -> bool {
        ledger.archive.is_some() && !self.is_own(ledger.archive) && !self.is_own(ledger.next_archive.flatten())
    }

    /// Whether the bank is moving to some other place.
    pub(super) fn is_leaving(&self, state: &State) -> bool {
        state.ledger.next_archive.is_some_and(|next| !self.is_own(next))
    }

    /// Whether the bank has gone on without the archive that ends so. Nothing is written there, and no commit counts on it.
    pub(super) fn has_left(&self, end: &TipState, group: &Group) -> bool {
        end.is_abandoned && self.is_misplaced(group.replicated())
    }

    /// The log names a place only once that holds a chain. So unless the bank is moving there, an empty one is some other
    /// place, such as a mount point without its share, and neither vouches for the disks nor gets the log.
    pub(super) fn may_be_empty(&self, group: &Group) -> bool {
        let (named, next) = group.named_archives();
        named.is_none() || !self.is_own(named) && self.is_own(next.flatten())
    }

    /// The command by which a bank that has no archive takes up this node's, once that works. Only an operator undoes it.
    /// It also replaces the name that release 0.5.0 gave the same archive.
    pub fn adoption(&self, ledger: &Ledger) -> Option<Command> {
        let works = self.cursor.as_ref().is_some_and(|tip| tip.state.chain.is_some());
        let own = Some(self.archive.as_ref().filter(|_| works && ledger.next_archive.is_none())?.fingerprint());
        let is_due = ledger.archive != own && (ledger.archive.is_none() || self.is_own(ledger.archive));
        is_due.then_some(Command::SetArchive(own))
    }
}
