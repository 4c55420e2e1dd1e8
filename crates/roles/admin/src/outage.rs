//! The question that follows a reboot of every machine: was it an outage, or were all disks put back from backups?
//!
//! No node can tell, so the sequencers hold the bank until an operator answers.

use crate::{Error, Procedure, Step, Survey};
use std::collections::BTreeSet;
use tallow_protocol::message::sequencer_admin::{Action, Standing};
use tallow_protocol::{Context, Incarnation, NoJob, NodeId, Role};

/// The sequencers that wait only for that answer. There are none while the bank has a leader.
pub(crate) fn held(bank: &Survey) -> Vec<(NodeId, Incarnation)> {
    let sequencers = bank.members().iter().filter(|member| member.role == Role::Sequencer && bank.leader().is_none());
    sequencers.filter_map(|member| Some((member.id, bank.sequencer(member.id)?.held?))).collect()
}

/// Whether some sequencer waits only for stores and signers. If they stay silent, it does without them after a while.
pub(crate) fn is_calling_roll(bank: &Survey) -> bool {
    let sequencers = || bank.members().iter().filter(|member| member.role == Role::Sequencer).map(|member| member.id);
    sequencers().filter_map(|node| bank.sequencer(node)).any(|status| match &status.standing {
        Standing::Rejoining(silent) => !silent.is_empty() && !sequencers().any(|node| silent.contains(&node)),
        _ => false,
    })
}

/// Whether sequencers of two zones answer, some of those may stand, and none knows of anything that would prevent an election.
/// One that is held names no stoppage, but waits for the operator.
pub(crate) fn is_electing(bank: &Survey) -> bool {
    let sequencers = || bank.members().iter().filter(|member| member.role == Role::Sequencer);
    let answers = || sequencers().filter_map(|member| bank.sequencer(member.id));
    let zones = sequencers().filter(|member| bank.sequencer(member.id).is_some()).map(|member| &member.zone);
    let is_majority = BTreeSet::from_iter(zones).len() > 1;
    let has_candidate = answers().any(|status| !status.needs_leader);
    is_majority && has_candidate && held(bank).is_empty() && answers().all(|status| status.stoppage.is_none())
}

/// Tells a bank that is held that its disks are current. It begins no recovery, whatever else is wrong.
#[derive(Debug)]
pub struct ConfirmDisks;

impl Procedure for ConfirmDisks {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        for (node, incarnation) in held(bank) {
            bank.order(node, Action::ConfirmDisks(incarnation), cx);
        }
        Ok(if bank.leader().is_some() {
            Step::Done(())
        } else {
            Step::waiting("confirming that the disks are current")
        })
    }
}
