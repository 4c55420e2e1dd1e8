//! After every machine has been off for over ten minutes, the bank must wait for an operator's answer.

use crate::Violation;
use crate::report::require;
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::sequencer_admin::{Action, Order, OrderReply, Outcome};
use tallow_protocol::{Message, NodeId};

#[derive(Default)]
pub(crate) struct Outage {
    /// Whether the run has had one.
    pub has_struck: bool,
    /// Whether no operator has yet said that the disks are current, or accepted an unknown loss.
    pub is_unanswered: bool,
    /// Whether every disk went back to a backup meanwhile.
    pub is_restore: bool,
}

impl Outage {
    pub fn strike(&mut self, is_restore: bool) {
        *self = Self { has_struck: true, is_unanswered: true, is_restore };
    }

    pub(super) fn sent(&mut self, from: NodeId, message: &Message) -> Result<(), Violation> {
        let acts = match message {
            Message::Order(Order { action, .. }) => {
                self.is_unanswered &= match action {
                    Action::ConfirmDisks => false,
                    Action::Recover(install) => install.recovery.loss.as_ref().is_none_or(|loss| loss.bound.is_some()),
                    _ => true,
                };
                false
            }
            Message::Verdicts(verdicts) => verdicts.runs.iter().any(|run| run.verdict == Verdict::Committed),
            Message::BarrierReply(_) | Message::OrderReply(OrderReply { outcome: Outcome::Committed(_), .. }) => true,
            // A gateway refuses an unknown keyset on the word of any signer that hears a leader.
            Message::Pong(pong) => pong.ready,
            _ => false,
        };
        require!(!acts || !self.is_unanswered, Forgotten, "node {from} serves, though every disk may be a backup");
        Ok(())
    }
}
