//! Takes ids for new nodes from the log, before any certificate is made for them.

use crate::{Error, Procedure, Step, Survey};
use tallow_protocol::{Command, Context, Enrolment, Member, NoJob, NodeId, Role, View};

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

impl Procedure for Enrol {
    type Output = Vec<Member>;

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<Vec<Member>>, Error> {
        let Some(view) = bank.view() else { return Ok(Step::waiting_for_leader(bank)) };
        let (numbered, enrolment) = self.work_out(view)?;
        if enrolment.nodes == view.registry.enrolled && view.registry.last_id >= Some(self.last_id_on_file) {
            return Ok(Step::Done(numbered));
        }
        bank.propose(Command::Enrol(enrolment), cx);
        Ok(Step::waiting("taking ids from the log"))
    }
}
