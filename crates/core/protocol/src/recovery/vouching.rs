//! Whose word shows that not every sequencer's disk is a backup.

use crate::NodeId;
use crate::message::peer::Report;
use std::collections::BTreeMap;

/// The sequencers that [vouch](Report::vouches), less those that these logs show the bank to have gone on without.
///
/// One that has lost its vote, or that missed the newest change of voters, knows nothing of what followed. The others'
/// disks may have gone back to any time since.
pub fn vouchers(reports: &BTreeMap<NodeId, &Report>) -> Vec<NodeId> {
    // The voters of a recovery that is not finished may never take office.
    let change = |report: &Report| report.committed.map(|mark| (mark.generation(), report.voters_since));
    let newest = reports.values().map(|report| change(report)).max().flatten();
    let is_voter = |node| reports.values().any(|report| change(report) == newest && report.voters.contains(node));
    let voters = || reports.iter().filter(|(node, _)| is_voter(*node));
    // Some voter always passes, so an operator's word is never given in vain.
    let needed = voters().map(|(_, report)| change(report)).max().flatten();
    let has_reached = |report: &Report| Some((report.history.head().generation(), report.last.position)) >= needed;
    voters().filter(|(_, report)| report.vouches && has_reached(report)).map(|(node, _)| *node).collect()
}
