//! The question that follows a reboot of every machine: was it an outage, or were all disks put back from backups?
//!
//! No node can tell, so the leader holds the bank until an operator answers.

use crate::{Error, Procedure, Step, Survey};
use std::collections::BTreeMap;
use tallow_protocol::message::sequencer_admin::Action;
use tallow_protocol::{Context, Ledger, NoJob, NodeId, Role};

/// The leader, if it holds the bank.
pub(crate) fn held_leader(bank: &Survey) -> Option<NodeId> {
    bank.leader().filter(|(_, status)| status.is_held).map(|(leader, _)| leader)
}

/// Whether the question is open for a history that ends in this ledger. Without a leader, the clocks decide as it would.
pub(crate) fn is_unanswered(bank: &Survey, ledger: &Ledger) -> bool {
    let sequencers = bank.members().iter().filter(|member| member.role == Role::Sequencer);
    let clocks: BTreeMap<_, _> = sequencers.filter_map(|it| Some((it.id, bank.sequencer(it.id)?.clocks?))).collect();
    // With fewer than two clocks it is left to the next leader, which a recovery waits for.
    bank.leader().map_or_else(|| clocks.len() >= 2 && ledger.may_be_restored(&clocks), |(_, leader)| leader.is_held)
}

/// Tells a bank that is held that its disks are current. It begins no recovery, whatever else is wrong.
#[derive(Debug)]
pub struct ConfirmDisks;

impl Procedure for ConfirmDisks {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some(leader) = held_leader(bank) else {
            return Ok(if bank.leader().is_some() { Step::Done(()) } else { Step::waiting_for_leader() });
        };
        bank.order(leader, Action::ConfirmDisks, cx);
        Ok(Step::waiting("confirming that the disks are current"))
    }
}
