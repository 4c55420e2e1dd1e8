//! Only the log says where the archive is. These rules compare that with the place in this node's bundle.
//!
//! A leader writes only to the place that its replicated log names, and counts on no other. So to use a new one it must first
//! put that in the log, and from then on no leader uses the old one. Only a bank's first archive is written before it is named.
//!
//! In a move, the operator reserves the new place and commits `MoveArchive`, from which on the old one says that it is left.
//! Only then does a node get the new bundle, and a leader that has it appends `SetArchive` once it has
//! [filled](super::moving) the new place. Until then its objects there say that the bank has not arrived.

use super::{Shipper, shuts_out};
use crate::group::Group;
use crate::state::State;
use tallow_archive::{Archive, Tip, TipState};
use tallow_protocol::{Command, Fingerprint, Ledger, Mark};

impl Shipper {
    pub(super) fn is_own(&self, named: Option<Fingerprint>) -> bool {
        self.archive.as_ref().zip(named).is_some_and(|(archive, named)| archive.is_named(named))
    }

    /// Whether the log and this node's bundle differ. It then writes nothing that a restore takes, and no commit counts on its archive.
    pub(super) fn is_misplaced(&self, ledger: &Ledger) -> bool {
        match ledger.archive {
            None => self.archive.as_ref().is_some_and(|archive| !may_begin(archive, ledger)),
            named => !self.is_own(named),
        }
    }

    /// Whether the bank has gone on without this node's archive, which ends so.
    pub(super) fn has_left(&self, end: &TipState, group: &Group) -> bool {
        let ledger = &group.state().ledger;
        let is_meant = || may_stand_in(end, ledger) || self.is_own(group.named_archives().0);
        end.is_abandoned || self.is_misplaced(ledger) && !is_meant()
    }

    /// Whether a restore must refuse the object that follows `tip` and reaches `mark`. A new place lacks confirmed spends until
    /// it has caught up with the `replicated` log.
    pub(super) fn abandons(&self, tip: &TipState, mark: &Mark, replicated: &State) -> bool {
        let ledger = &replicated.ledger;
        // An archive that begins before the bank's first spend only lags, as any other does.
        let is_begun_late = tip.mark.position == 0 && ledger.spent() > 0;
        let is_arriving = (is_begun_late || tip.is_abandoned || tip.offered_at.is_some()) && *mark != replicated.mark();
        is_arriving || self.is_misplaced(ledger) || ledger.next_archive.is_some_and(|next| !self.is_own(next))
    }

    /// The next command by which the bank takes up this node's archive, once that works. It also replaces the name that release
    /// 0.5.0 gave the same archive. `ledger` is as of the end of the log.
    pub fn adoption(&self, ledger: &Ledger, group: &Group) -> Option<Command> {
        let (own, tip) = (Some(self.archive.as_ref()?.fingerprint()), self.cursor.as_ref()?);
        if !self.is_misplaced(ledger) {
            let is_due = ledger.archive != own && ledger.next_archive.is_none() && tip.state.chain.is_some();
            return is_due.then_some(Command::SetArchive(own));
        }
        if !self.is_probed || !self.may_adopt(ledger, group) {
            return None;
        }
        Some(if ledger.next_archive == Some(own) { Command::SetArchive(own) } else { Command::MoveArchive(own) })
    }

    /// Whether the bank may change to this leader's archive, as it last saw that.
    pub(super) fn may_adopt(&self, ledger: &Ledger, group: &Group) -> bool {
        let is_open = |tip: &Tip| self.is_meant(tip, ledger) && !shuts_out(&tip.state, group);
        self.cursor.as_ref().is_some_and(is_open) && self.is_misplaced(ledger)
    }

    /// Whether an operator has chosen this node's archive, which ends at `tip`, to follow the one that the log names.
    fn is_meant(&self, tip: &Tip, ledger: &Ledger) -> bool {
        tip.number > 0 && (self.is_own(ledger.next_archive.flatten()) || may_stand_in(&tip.state, ledger))
    }

    /// Whether this follower would write to its archive, which ends at `tip`, if it led.
    pub(super) fn could_ship(&self, tip: &Tip, group: &Group) -> bool {
        // Under `at_risk`, the entries that name a new place commit only once a leader has written there.
        let (ledger, (named, next)) = (&group.state().ledger, group.named_archives());
        let is_named = if named.is_some() { self.is_own(named) } else { !self.is_misplaced(ledger) };
        (is_named || self.is_own(next.flatten()) || self.is_meant(tip, ledger)) && !shuts_out(&tip.state, group)
    }
}

/// Whether a leader may begin this as the bank's first archive. If release 0.5.0 stopped an archive, the books look as if there
/// never was one, and have no `at_risk`.
fn may_begin(archive: &Archive, ledger: &Ledger) -> bool {
    ledger.never_had_archive() && (archive.is_stamped() || ledger.at_risk.is_some())
}

/// The log hears of a place only once that holds an object. So an empty one is some other place, such as a mount point without
/// its share, and neither vouches for the disks nor gets the log.
pub(super) fn may_be_empty(group: &Group) -> bool {
    group.named_archives() == (None, None)
}

/// Whether an operator has chosen a place that the log does not name, since the log last named one: by an offer, or by a recovery
/// that closed it. How far it reaches proves nothing alone, since release 0.5.0 kept no position for its moves.
pub(super) fn may_stand_in(end: &TipState, ledger: &Ledger) -> bool {
    match end.offered_at {
        Some(edition) => edition >= ledger.archive_since,
        None => {
            let is_closed = end.fence > end.mark.generation() && end.fence >= ledger.view.generation;
            // The books of a copy that was taken during a move show that move.
            is_closed && (!end.is_abandoned || ledger.next_archive.is_some()) && ledger.named_archive_by(&end.mark)
        }
    }
}
