//! Carries what the [shipper](crate::shipper) of each sequencer tells the others, so that a leader that cannot archive finds one that can.

use super::parts::hold::Hold;
use super::{Group, Standing};
use std::time::Duration;
use tallow_protocol::NodeId;
use tallow_protocol::message::peer::Archiving;

/// A sequencer's part in replacing a leader that cannot archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Relief {
    #[default]
    None,
    /// It is that leader.
    Wanted,
    /// It follows that leader, and the archive works for it.
    Offered { is_quick: bool },
}

impl Group {
    pub fn set_relief(&mut self, relief: Relief) {
        self.relief = relief;
    }

    /// For its next hello.
    pub(super) fn archiving(&self) -> Archiving {
        match self.relief {
            _ if self.is_elected() => {
                Archiving::Leading { end: self.hold().and_then(Hold::written), is_stuck: self.relief == Relief::Wanted }
            }
            Relief::Offered { is_quick } => Archiving::Able { is_quick },
            _ => Archiving::Quiet,
        }
    }

    /// Whether its leader has ceased to archive, and this node could be elected in its place.
    ///
    /// It need not be serving yet, since under `at_risk` the first commit after a recovery waits for the archive.
    pub fn may_relieve(&self, now: Duration) -> bool {
        let is_stuck =
            |leader| matches!(self.sessions.archiving(leader, now), Archiving::Leading { is_stuck: true, .. });
        self.leader().is_some_and(is_stuck) && self.standing() != Standing::Forked && self.may_stand()
    }

    /// The voters that say that the archive works for them, and does so quickly if they `must_be_quick`.
    pub fn able_voters(&self, must_be_quick: bool, now: Duration) -> Vec<NodeId> {
        let is_able = |voter: &NodeId| matches!(self.sessions.archiving(*voter, now), Archiving::Able { is_quick } if is_quick || !must_be_quick);
        self.other_voters().into_iter().filter(is_able).collect()
    }
}
