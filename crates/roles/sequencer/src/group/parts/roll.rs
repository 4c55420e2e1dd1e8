//! The roll call: a starting sequencer that lacks proof asks every store and signer for the furthest commit it knows.
//!
//! Whatever a client was told, a signer saw it, and the stores get it within milliseconds. So they remember commits
//! that old disks have forgotten. An answer counts only if its sender has shut out every incarnation that we have,
//! since it could otherwise learn of a commit from one of those afterwards.

use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::{Mark, NodeId, Range, Role, View};

/// How long it waits for everyone before it makes do with two replicas of each range.
const WAIT: Duration = Duration::from_secs(5);
/// The same for a process whose marker vouches for its disk. The marker is wrong only if it was copied too.
const WAIT_WITH_MARKER: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(in crate::group) struct RollCall {
    began_at: Duration,
    /// Each node's first answer. Later ones may name commits that are newer than the peers' reports.
    answers: BTreeMap<NodeId, Vec<Mark>>,
}

impl RollCall {
    /// Begins again, as it must whenever an incarnation rises.
    pub fn restart(&mut self, now: Duration) {
        *self = Self { began_at: now, answers: BTreeMap::new() };
    }

    pub fn answer(&mut self, from: NodeId, marks: &[Mark]) {
        self.answers.entry(from).or_insert_with(|| marks.to_vec());
    }

    /// The stores and signers that have not answered.
    pub fn silent(&self, view: &View) -> Vec<NodeId> {
        let called = view.members.iter().filter(|member| matches!(member.role, Role::Store | Role::Signer));
        called.map(|member| member.id).filter(|id| !self.answers.contains_key(id)).collect()
    }

    /// The marks that the answers name once there are enough answers, and until then who is silent.
    pub fn outcome(&self, view: &View, has_marker: bool, now: Duration) -> Result<Vec<Mark>, Vec<NodeId>> {
        let silent = self.silent(view);
        let has_waited = now >= self.began_at + if has_marker { WAIT_WITH_MARKER } else { WAIT };
        let has_two = |range: &Range| range.replicas.iter().filter(|id| self.answers.contains_key(id)).count() >= 2;
        if silent.is_empty() || has_waited && view.placement.ranges.iter().all(has_two) {
            Ok(self.answers.values().flatten().copied().collect())
        } else {
            Err(silent)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::fixture;

    #[test]
    fn it_waits_for_everyone_and_then_makes_do_with_two_replicas() {
        let (view, mut roll, mark) = (fixture::view(1), RollCall::default(), Mark { position: 3, ..Mark::default() });
        let silent = |roll: &RollCall, has_marker, now| roll.outcome(&view, has_marker, now).err().map(|it| it.len());
        [4, 5, 6, 10].into_iter().for_each(|node| roll.answer(NodeId(node), &[]));
        assert_eq!(silent(&roll, true, 10 * WAIT), Some(2));
        roll.answer(NodeId(11), &[mark]);
        assert_eq!([silent(&roll, false, WAIT_WITH_MARKER), silent(&roll, true, WAIT_WITH_MARKER)], [Some(1), None]);
        assert_eq!(roll.outcome(&view, false, WAIT), Ok(vec![mark]));
        roll.answer(NodeId(12), &[]);
        assert_eq!(silent(&roll, false, Duration::ZERO), None);
        roll.restart(WAIT);
        assert_eq!(silent(&roll, false, 10 * WAIT), Some(6));
    }
}
