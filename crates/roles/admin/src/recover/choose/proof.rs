//! Whether the copies in reach hold every commit that there has ever been.
//!
//! Only the voters' logs can show that. A commit was synced by a quorum, so it is on some log of any set that meets every
//! quorum, if none of those has gone back. Stores and signers hear of a commit later, or never, and cannot know which.
//! So what they have seen can refute a proof, but however long they have run, it never makes one.

use crate::recover::survey::{Holder, Inventory};
use tallow_protocol::message::recover::LogHoldings;
use tallow_protocol::{Lineage, Mark, Position};

/// What shows that no commit is missing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::recover) enum Proof {
    /// Enough voters know that their disks are current.
    Own,
    /// Enough of their disks look whole. Only an operator can know that none is a backup.
    ByWord,
    None,
}

/// `marks` are the known commits of the `chosen` generation.
pub(in crate::recover) fn proof<'a>(
    inventory: &Inventory<'a>,
    lead: Holder,
    marks: &[Mark],
    chosen: &Lineage,
) -> Proof {
    let voters = inventory.old_voters(chosen);
    let suffice = |is_current: &dyn Fn(&LogHoldings) -> bool| {
        // Entering a generation makes any disk current in it. That says nothing while no copy has its first entry.
        let logs = inventory.logs().filter(|(node, log)| {
            voters.contains(node) && chosen.includes(log.report.lineage.generation) && is_current(log)
        });
        let logs: Vec<_> = logs.map(|(_, log)| &log.report.history).collect();
        // Every quorum has two voters. A commit that all of these lack shows that one has gone back after all.
        logs.len() + 1 >= voters.len() && logs.iter().any(|log| marks.iter().all(|mark| log.covers(mark)))
    };
    let is_proven = |log: &LogHoldings| log.report.is_proven || log.has_marker;
    if suffice(&is_proven) {
        Proof::Own
    } else if suffice(&|log| is_proven(log) || log.report.lost.is_none_or(|lost| lost <= lead.last())) {
        Proof::ByWord
    } else {
        Proof::None
    }
}

/// How far the lead's history is held by whole logs that meet every quorum, if there are so many.
pub(in crate::recover) fn seconded(inventory: &Inventory, lead: Holder, chosen: &Lineage) -> Option<Position> {
    let voters = inventory.old_voters(chosen);
    let whole = inventory.logs().filter(|(node, log)| {
        voters.contains(node) && chosen.includes(log.report.lineage.generation) && log.report.lost.is_none()
    });
    let mut reaches = Vec::from_iter(whole.map(|(_, log)| log.report.history.shared_with(lead.history)));
    reaches.sort_unstable();
    reaches.into_iter().nth_back(voters.len().checked_sub(2)?)
}
