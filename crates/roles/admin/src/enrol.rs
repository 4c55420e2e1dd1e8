//! Takes ids for new nodes from the log, before any certificate is made for them.

use crate::{Error, Procedure, Step, Survey};
use tallow_protocol::{Command, Context, Enrolment, Member, NoJob, NodeId, Role, View};

/// How many ids above its members' a bank of format version 1 is taken to have used. It had at most so many nodes.
const FORGOTTEN_IDS_MAX: u32 = 1000;

/// A node that an operator wants the bank to have. Operators know nodes by name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applicant {
    /// Its name.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// Its failure zone.
    pub zone: String,
    /// Where other nodes reach it.
    pub address: String,
}

impl Applicant {
    /// The member that it becomes.
    pub fn with_id(&self, id: NodeId) -> Member {
        let Self { name, role, zone, address } = self.clone();
        Member { id, name, role, zone, address }
    }
}

/// Yields the applicants with their ids. One that is a member or is enrolled keeps the id that it has.
///
/// It leaves alone the nodes that another operator has enrolled, so two at once both finish.
#[derive(Clone, Debug)]
pub struct Enrol {
    /// The nodes that need an id.
    pub applicants: Vec<Applicant>,
    /// Enrolled nodes that are no longer wanted.
    pub call_off: Vec<NodeId>,
    /// The highest id that the operator's files know of.
    pub last_id_on_file: NodeId,
}

impl Enrol {
    /// The ids that the applicants would have in this view, and the enrolment that gives them those.
    pub fn work_out(&self, view: &View) -> Result<(Vec<Member>, Enrolment), Error> {
        let mut nodes = view.registry.enrolled.clone();
        nodes.retain(|node| !self.call_off.contains(&node.id));
        let mut last_id = view.registry.last_taken().max(self.last_id_on_file);
        let mut numbered = Vec::new();
        for applicant in &self.applicants {
            let id = match view.members.iter().chain(&nodes).find(|node| node.name == applicant.name) {
                Some(node) if node.is_same_node(&applicant.with_id(node.id)) => node.id,
                Some(Member { name, role, zone, .. }) => {
                    let role = role.name();
                    let reason = format!("{name} is a {role} in zone {zone}, and neither can change; use a new name");
                    return Err(Error::Refused(reason));
                }
                None => {
                    last_id = NodeId(last_id.0.saturating_add(1));
                    nodes.push(applicant.with_id(last_id));
                    last_id
                }
            };
            numbered.push(applicant.with_id(id));
        }
        Ok((numbered, Enrolment { nodes, last_id_on_file: self.last_id_on_file }))
    }
}

impl Enrol {
    /// The enrolment that must come first if an upgraded bank has gone back to before its first.
    ///
    /// The files' highest id is then above all those that the bank skipped, and the log would revoke each of them.
    fn first_of_upgraded_bank(&self, view: &View) -> Option<Enrolment> {
        let has_gone_back = view.registry.last_id.is_none() && self.last_id_on_file >= view.registry.last_taken();
        let highest = view.members.iter().map(|member| member.id.0).max().filter(|_| has_gone_back)?;
        Some(Enrolment { nodes: Vec::new(), last_id_on_file: NodeId(highest + FORGOTTEN_IDS_MAX) })
    }
}

impl Procedure for Enrol {
    type Output = Vec<Member>;

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<Vec<Member>>, Error> {
        let Some(view) = bank.view() else { return Ok(Step::waiting_for_leader(bank)) };
        let (numbered, enrolment) = self.work_out(view)?;
        let enrolment = self.first_of_upgraded_bank(view).unwrap_or(enrolment);
        if enrolment.nodes == view.registry.enrolled && view.registry.last_id >= Some(self.last_id_on_file) {
            return Ok(Step::Done(numbered));
        }
        bank.propose(Command::Enrol(enrolment), cx);
        Ok(Step::waiting("taking ids from the log"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::{Registry, fixture};

    /// desk-7
    #[test]
    fn an_upgraded_bank_that_has_gone_back_revokes_the_ids_that_it_used_and_not_those_that_it_skipped() {
        let mut view = View { registry: Registry::default(), ..fixture::view(1) };
        let enrol = Enrol { applicants: Vec::new(), call_off: Vec::new(), last_id_on_file: NodeId(100_002) };
        for position in 1..=2 {
            let enrolment = enrol.first_of_upgraded_bank(&view).unwrap_or(enrol.work_out(&view).unwrap().1);
            view.apply(position, &Command::Enrol(enrolment));
        }
        let revoked = &view.registry.access.revoked;
        assert!([13, 100_001, 100_002].iter().all(|id| revoked.contains(&NodeId(*id))) && revoked.len() < 1100);
    }
}
