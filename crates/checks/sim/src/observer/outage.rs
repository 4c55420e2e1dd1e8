//! Once every sequencer's machine has lost power, the bank must wait for an operator's answer.

use crate::Violation;
use crate::report::require;
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::sequencer_admin::{Action, Order, OrderReply, Outcome};
use tallow_protocol::{Incarnation, Message, NodeId, Position};

#[derive(Default)]
pub(crate) struct Outage {
    /// Whether the run has had a long one.
    pub has_struck: bool,
    /// Whether every disk went back to a backup meanwhile.
    pub is_restore: bool,
    /// Whether an operator has said since the long one that the disks are current.
    pub has_word: bool,
    /// Whether the bank has told an operator to confirm the time, who has yet to do it.
    pub wants_time: bool,
    /// The sequencers' machines that have started a process since they last lost power.
    up: BTreeSet<NodeId>,
    /// Those of them that have been up at a time when the bank could clear.
    may_vouch: BTreeSet<NodeId>,
    /// Those that have said that they vouch, and whose power and disk have not been touched since. Each has a position
    /// until it has synced that, by when its marker must say so too.
    vouchers: BTreeMap<NodeId, Option<Position>>,
    question: Option<Question>,
}

/// Which machines lost power, of a bank that has had no answer since.
#[derive(Clone, Copy, PartialEq)]
enum Question {
    Sequencers,
    All,
}

impl Outage {
    /// Every machine has lost power for long.
    pub fn strike(&mut self, is_restore: bool) {
        *self = Self { has_struck: true, is_restore, question: Some(Question::All), ..Self::default() };
    }

    pub(super) fn start_sequencer(&mut self, machine: NodeId) {
        self.up.insert(machine);
        self.may_vouch.extend(self.question.is_none().then_some(machine));
    }

    /// A bank that has committed nothing is a new one still.
    pub fn lose_power(&mut self, machine: NodeId, has_committed: bool) {
        self.up.remove(&machine);
        self.release(machine);
        if self.may_vouch.remove(&machine) && self.may_vouch.is_empty() && has_committed {
            self.question.get_or_insert(Question::Sequencers);
        }
    }

    /// The sequencer has a reason to stop vouching.
    pub(super) fn release(&mut self, machine: NodeId) {
        self.vouchers.remove(&machine);
    }

    /// The operator answers any hold, so only this finds one that was needless. No entry after `frontier` exists yet.
    pub(super) fn check_voucher(
        &mut self,
        machine: NodeId,
        vouches: bool,
        frontier: Position,
    ) -> Result<(), Violation> {
        if vouches {
            self.vouchers.entry(machine).or_insert(Some(frontier + 1));
        } else {
            require!(
                self.vouchers.remove(&machine) != Some(None),
                Stuck,
                "node {machine} stopped vouching without cause"
            );
        }
        Ok(())
    }

    pub(super) fn synced(&mut self, machine: NodeId, position: Position) {
        self.vouchers.entry(machine).and_modify(|awaited| _ = awaited.take_if(|awaited| position >= *awaited));
    }

    /// A copy of a marker is as good as the marker.
    pub fn restore_memory(&mut self, machine: NodeId) {
        self.up.insert(machine);
        self.answer();
    }

    /// A new leader has written to an archive that limited the risk. Returns whether the bank was waiting for an answer.
    pub fn take_word_of_archive(&mut self) -> bool {
        self.question.is_some().then(|| self.answer()).is_some()
    }

    fn answer(&mut self) {
        (self.question, self.may_vouch) = (None, self.up.clone());
    }

    /// The word counts when it arrives, if it was given for the life that the sequencer is in.
    pub(super) fn delivered(&mut self, message: &Message, life: Option<Incarnation>) {
        if let Message::Order(Order { action: Action::ConfirmDisks(named), .. }) = message
            && self.question.is_some()
            && life == Some(*named)
        {
            self.answer();
        }
    }

    pub(super) fn sent(&mut self, from: NodeId, message: &Message) -> Result<(), Violation> {
        let Some(question) = self.question else { return Ok(()) };
        let acts = match message {
            Message::Order(Order { action: Action::Recover(install), .. }) => {
                let accepts_any_loss = install.recovery.loss.as_ref().is_some_and(|loss| loss.bound.is_none());
                // Stores that have kept running show a recovery that the disks are not all backups.
                if accepts_any_loss || self.has_word || question == Question::Sequencers {
                    self.answer();
                }
                false
            }
            Message::Verdicts(verdicts) => verdicts.runs.iter().any(|run| run.verdict == Verdict::Committed),
            Message::ReadIndexReply(_) | Message::OrderReply(OrderReply { outcome: Outcome::Committed(_), .. }) => true,
            // A gateway refuses an unknown keyset on the word of any signer that hears a leader.
            Message::Pong(pong) => pong.ready && question == Question::All,
            _ => false,
        };
        require!(!acts, Forgotten, "node {from} serves, though every disk may be a backup");
        Ok(())
    }
}
