//! The rules for starting on a disk that may be old. They are pure functions of what other nodes report.
//!
//! An old disk has valid checksums, and Raft would let it vote as if it had never promised anything. So a starting
//! sequencer stays out of Raft until one of these holds:
//!
//! - **Every majority has a proven voter,** and it does not count itself. Whatever it helped to commit is then on
//!   one of them. Of three [voters](crate::voters) that takes both others, of a pair the other, and of five any three.
//! - **Every majority has two voters that have reported,** one of them does not know that it lost entries, and the furthest log
//!   holds every commit that the [roll call](super::roll) turns up. Of three voters that takes all, and of five any four.
//! - **Its marker vouches for its disk,** and some log holds every commit that the roll call turns up.
//!
//! The last two also need a sequencer that [vouches](tallow_protocol::vouchers) for the bank, unless the bank has never run. Disks
//! that were all put back from backups look just like disks that lost power, so otherwise the bank is *held* until an
//! operator says which it was. Nothing is written to a log meanwhile, so a node that knows more can still repair them.
//! In a bank with an archive, a node without a marker takes a peer's word only once it has read the archive's end.
//! With `at_risk` set, an archive that is not ahead of the logs vouches too, unless they show that it has gone back.
//!
//! A spare rejoins by the same rules, since an old disk may have forgotten that it was given a vote.
//!
//! Without the marker it takes the highest term reported, and counts its vote in that term as spent. It also takes
//! the furthest log reported as its *floor*. Until its own log reaches the floor it does not stand for election, and
//! votes only for candidates that have reached it.

use std::collections::BTreeMap;
use tallow_protocol::message::peer::{LogId, Report};
use tallow_protocol::{Generation, Mark, NodeId};

#[derive(Clone, Debug, PartialEq)]
pub(in crate::group) enum Phase {
    /// It takes no part in Raft.
    Waiting(Obstacle),
    /// Its log is short of this floor.
    CatchingUp(LogId),
    /// It is an ordinary Raft node.
    CaughtUp,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Obstacle {
    /// These voters have not reported, or these stores and signers have not answered the roll call.
    Silent(Vec<NodeId>),
    /// The logs that have been reported lack a commit, and these voters may have it.
    Unreported(Vec<NodeId>),
    /// These voters all know that they lost entries, and no log reaches as far as two of them did.
    Damaged(Vec<NodeId>),
    /// This entry is committed, and every voter's log lacks it.
    HistoryLost(Mark),
    /// Every disk may be a backup.
    Unvouched,
    /// Another process has started as this node.
    Superseded,
}

/// What a starting sequencer has heard.
#[derive(Debug)]
pub(in crate::group) struct Evidence<'a> {
    pub id: NodeId,
    pub has_marker: bool,
    pub is_vouched_for: bool,
    /// Of its own generation, its own among them.
    pub reports: BTreeMap<NodeId, &'a Report>,
    /// The outcome of the roll call.
    pub roll: Result<Vec<Mark>, Vec<NodeId>>,
}

/// The terms on which a sequencer without a marker may join.
#[derive(Debug, PartialEq)]
pub(in crate::group) struct Admission {
    pub term: u64,
    pub floor: LogId,
    /// An old disk may also have forgotten that a recovery fenced it.
    pub fence: Generation,
}

pub(in crate::group) fn assess(
    Evidence { id, has_marker, is_vouched_for, reports, roll }: Evidence,
) -> Result<Admission, Obstacle> {
    // A change of voters that had committed would be in the log of one of those that it replaced, so asking the
    // newest voters that anyone knows of either settles the question or turns up newer ones.
    let since = reports.values().map(|report| report.voters_since).max();
    let newest = reports.values().filter(|report| Some(report.voters_since) == since);
    let mut voters: Vec<NodeId> = newest.clone().flat_map(|report| report.voters.iter().copied()).collect();
    let majority = newest.map(|report| report.majority as usize).min().unwrap_or_default();
    voters.sort_unstable();
    voters.dedup();

    let heard = || voters.iter().filter_map(|voter| Some((*voter, *reports.get(voter)?)));
    let floor = heard().map(|(_, report)| report.last).max().unwrap_or_default();
    let term = reports.values().map(|report| report.term).max().unwrap_or_default();
    let fence = reports.values().map(|report| report.fence).max().unwrap_or_default();
    let admission = Admission { term, floor, fence };

    let unproven = voters.len() - heard().filter(|(voter, report)| *voter != id && report.is_proven).count();
    if unproven < majority {
        return Ok(admission);
    }
    let silent: Vec<NodeId> = voters.iter().copied().filter(|voter| !reports.contains_key(voter)).collect();
    if !has_marker {
        if silent.len() + 2 > majority {
            return Err(Obstacle::Silent(silent));
        }
        // A committed entry was on a majority, so it is in danger only if so many have lost it or are silent.
        let lost_beyond = heard().filter(|(_, report)| report.lost.is_some_and(|lost| lost > floor));
        let damaged: Vec<NodeId> = lost_beyond.map(|(voter, _)| voter).collect();
        if damaged.len() + silent.len() >= majority {
            return Err(if damaged.len() < majority { Obstacle::Silent(silent) } else { Obstacle::Damaged(damaged) });
        }
    }
    let logs = || reports.values().filter(|report| has_marker || report.last >= floor);
    let is_lost = |mark: &Mark| {
        !reports[&id].lineage.overrules(mark.generation()) && !logs().any(|report| report.history.covers(mark))
    };
    if let Some(mark) = roll.map_err(Obstacle::Silent)?.into_iter().filter(is_lost).max() {
        return Err(if silent.is_empty() { Obstacle::HistoryLost(mark) } else { Obstacle::Unreported(silent) });
    }
    let is_new_bank = reports.values().all(|report| report.last.position == 0);
    if is_vouched_for || is_new_bank {
        return Ok(admission);
    }
    // A spare's own marker vouches for nothing, so until it hears the voters it cannot tell that the bank is held.
    Err(if voters.contains(&id) || silent.is_empty() { Obstacle::Unvouched } else { Obstacle::Silent(silent) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::History;

    fn id(position: u64) -> LogId {
        LogId { term: position.min(1), position }
    }

    fn mark(position: u64) -> Mark {
        History::before_chain(position).head()
    }

    fn report(last: u64, lost: Option<LogId>) -> Report {
        let (history, voters) = (History::before_chain(last), nodes(&[1, 2, 3]));
        Report { term: last, last: id(last), history, lost, voters, majority: 2, ..Report::default() }
    }

    fn proven(last: u64) -> Report {
        Report { is_proven: true, ..report(last, None) }
    }

    fn nodes(ids: &[u32]) -> Vec<NodeId> {
        ids.iter().copied().map(NodeId).collect()
    }

    /// Node 10 is silent unless it has `seen` a position.
    fn judge(own: u32, has_marker: bool, reports: &[(u32, Report)], seen: Option<u64>) -> Result<u64, Obstacle> {
        let reports = reports.iter().map(|(node, report)| (NodeId(*node), report)).collect();
        let roll = seen.map(|position| vec![mark(position)]).ok_or(nodes(&[10]));
        let evidence = Evidence { id: NodeId(own), has_marker, is_vouched_for: true, reports, roll };
        assess(evidence).map(|admission| admission.floor.position)
    }

    #[test]
    fn logs_that_nothing_vouches_for_are_held_unless_the_bank_is_new() {
        let obstacle = |lasts: [u64; 3]| {
            let logs = lasts.map(|last| report(last, None));
            let (reports, roll) = ((1..).map(NodeId).zip(&logs).collect(), Ok(Vec::new()));
            assess(Evidence { id: NodeId(1), has_marker: false, is_vouched_for: false, reports, roll }).err()
        };
        assert_eq!([[0, 0, 0], [0, 0, 1]].map(obstacle), [None, Some(Obstacle::Unvouched)]);
    }

    #[test]
    fn proven_voters_spare_the_roll_call() {
        let (blank, two) = (report(0, Some(LogId::MAX)), [(1, proven(5)), (2, proven(9))]);
        assert_eq!(judge(3, false, &[&two[..], &[(3, blank.clone())]].concat(), None), Ok(9));
        assert_eq!(judge(4, false, &[&two[..], &[(4, blank.clone())]].concat(), None), Ok(9));
        assert_eq!(judge(3, false, &[two[0].clone(), (3, blank.clone())], Some(0)), Err(Obstacle::Silent(nodes(&[2]))));
        assert_eq!(judge(4, false, &[two[0].clone(), (4, blank)], Some(0)), Err(Obstacle::Silent(nodes(&[2, 3]))));
    }

    #[test]
    fn without_proof_the_furthest_log_must_hold_what_the_roll_call_turns_up() {
        let reports = [(1, report(5, None)), (2, report(9, None)), (3, proven(7))];
        assert_eq!(judge(1, false, &reports, None), Err(Obstacle::Silent(nodes(&[10]))));
        assert_eq!(judge(1, false, &reports, Some(9)), Ok(9));
        assert_eq!(judge(1, false, &reports, Some(10)), Err(Obstacle::HistoryLost(mark(10))));
    }

    #[test]
    fn a_marker_spares_the_silent_voter_but_not_the_roll_call() {
        let reports = [(1, report(5, None)), (2, proven(9))];
        assert_eq!(judge(1, true, &reports, None), Err(Obstacle::Silent(nodes(&[10]))));
        assert_eq!(judge(1, true, &reports, Some(9)), Ok(9));
        assert_eq!(judge(1, true, &reports, Some(10)), Err(Obstacle::Unreported(nodes(&[3]))));
    }

    #[test]
    fn a_newer_list_of_voters_decides_whom_to_ask() {
        let newer = Report { voters_since: 8, voters: nodes(&[1, 2, 4]), ..proven(9) };
        let reports = [(1, report(5, None)), (2, newer), (3, proven(6))];
        assert_eq!(judge(1, false, &reports, Some(0)), Err(Obstacle::Silent(nodes(&[4]))));
    }

    #[test]
    fn of_five_voters_three_are_proof_and_four_are_enough_for_a_roll_call() {
        let with = |majority, last, proofs: &[bool]| {
            let voters = nodes(&[1, 2, 3, 4, 5]);
            let of = |&is_proven| Report { is_proven, voters: voters.clone(), majority, ..report(5, None) };
            judge(1, false, &Vec::from_iter((1..).zip(proofs.iter().map(of))), last)
        };
        assert_eq!(with(3, None, &[false, true, true, true]), Ok(5));
        assert_eq!(with(3, None, &[false, false, true, true]), Err(Obstacle::Silent(nodes(&[10]))));
        assert_eq!(with(3, Some(5), &[false; 4]), Ok(5));
        assert_eq!(with(3, Some(5), &[false, true, true]), Err(Obstacle::Silent(nodes(&[4, 5]))));
        // While they take over from three, two of those may still commit by themselves.
        assert_eq!(with(2, Some(5), &[false, true, true, true]), Err(Obstacle::Silent(nodes(&[5]))));
    }

    #[test]
    fn two_damaged_disks_are_repaired_only_if_the_third_reaches_as_far() {
        let with = |third| [(1, report(2, Some(id(9)))), (2, report(0, Some(LogId::MAX))), (3, proven(third))];
        assert_eq!(judge(1, false, &with(9), Some(0)), Ok(9));
        assert_eq!(judge(1, false, &with(8), Some(0)), Err(Obstacle::Damaged(nodes(&[1, 2]))));
    }

    /// annal-2
    #[test]
    fn of_five_voters_two_may_be_empty_while_the_other_three_report() {
        let with = |empty, heard| {
            let of = |node| {
                let own = if node <= empty { report(0, Some(LogId::MAX)) } else { report(5, None) };
                (node, Report { voters: nodes(&[1, 2, 3, 4, 5]), majority: 3, ..own })
            };
            judge(1, false, &Vec::from_iter((1..=heard).map(of)), Some(0))
        };
        assert_eq!(with(2, 5), Ok(5));
        assert_eq!(with(2, 4), Err(Obstacle::Silent(nodes(&[5]))));
        assert_eq!(with(3, 5), Err(Obstacle::Damaged(nodes(&[1, 2, 3]))));
    }

    #[test]
    fn three_empty_disks_are_not_a_bank() {
        let blank = [1, 2, 3].map(|node| (node, report(0, Some(LogId::MAX))));
        assert_eq!(judge(1, false, &blank, Some(0)), Err(Obstacle::Damaged(nodes(&[1, 2, 3]))));
    }
}
