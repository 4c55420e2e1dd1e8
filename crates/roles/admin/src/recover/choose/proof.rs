//! Whether the copies in reach hold every commit that there has ever been.
//!
//! Only the voters' logs can show that. A commit was synced by a quorum, so it is on some log of any set that meets every
//! quorum, if none of those has gone back. Stores and signers hear of a commit later, or never, and cannot know which.
//! So what they have seen can refute a proof, but however long they have run, it never makes one.

use crate::recover::survey::{Holder, Inventory};
use tallow_protocol::message::recover::LogHoldings;
use tallow_protocol::{Lineage, Mark, NodeId, Position};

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
        let (nodes, logs): (Vec<_>, Vec<_>) = logs.map(|(node, log)| (node, &log.report.history)).unzip();
        // A commit that all of these lack shows that one has gone back after all.
        meet_every_quorum(&nodes, voters, inventory) && logs.iter().any(|log| marks.iter().all(|mark| log.covers(mark)))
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
    let reaches = Vec::from_iter(whole.map(|(node, log)| (node, log.report.history.shared_with(lead.history))));
    let holders = |position| Vec::from_iter(reaches.iter().filter(|it| it.1 >= position).map(|(node, _)| *node));
    let positions = reaches.iter().map(|(_, position)| *position);
    positions.filter(|position| meet_every_quorum(&holders(*position), voters, inventory)).max()
}

/// Every quorum spans two zones, so these nodes meet each one if the other voters are all in one zone.
fn meet_every_quorum(nodes: &[NodeId], voters: &[NodeId], inventory: &Inventory) -> bool {
    let others = Vec::from_iter(voters.iter().filter(|voter| !nodes.contains(voter)));
    let zone = |node: &NodeId| inventory.known.nodes().find(|member| member.id == *node).map(|member| &member.zone);
    others.windows(2).all(|pair| zone(pair[0]).is_some() && zone(pair[0]) == zone(pair[1]))
}
