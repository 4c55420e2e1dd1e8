//! Whom a recovery asks, and whom it must hear.
//!
//! Every disk may be older than the bank's newest nodes, and so may the operator's folder. So no one list of members is
//! trusted: it asks all that any list names, and forgets none.

use crate::Applicant;
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::message::recover::{Holdings, Inspected};
use tallow_protocol::{Fingerprint, Generation, Member, NodeId, Position, Role, View, admits};

#[derive(Debug, Default)]
pub(in crate::recover) struct Known {
    nodes: BTreeMap<NodeId, Member>,
    /// Those that some list has as members. The rest were only enrolled, and may never have had a bundle.
    listed: BTreeSet<NodeId>,
    /// The operator's own list, which does not go back with the nodes' disks.
    roster: Vec<Member>,
    /// The highest id that the roster has ever had.
    pub last_id: Option<NodeId>,
    /// The version of the view from which the roster was copied, or zero if it does not say.
    pub roster_version: Position,
    revoked: BTreeSet<NodeId>,
    /// Those that some store refuses. Its file `access` can be newer than every view.
    refused: BTreeSet<NodeId>,
    /// The nodes of the operator's plan that cannot be asked, since nothing has told their ids.
    nameless: Vec<Applicant>,
    /// Whether it reads the archive. That would name those nodes had they been added, and closing it stops them if they run.
    pub has_archive: bool,
    /// For each [folder](super::folders)'s id, the node that wrote it, or else what to call it.
    folders: BTreeMap<NodeId, Result<NodeId, String>>,
    /// The [fingerprints](tallow_protocol::message::recover::InputCopy::fingerprint) of those that have one.
    pub fingerprints: BTreeMap<NodeId, Fingerprint>,
    /// For each folder that some books name, the last generation whose recovery read it.
    read_for: BTreeMap<Fingerprint, Generation>,
    /// The nodes that the operator gives up unread.
    pub without: BTreeSet<NodeId>,
    /// The names of the plan's spares.
    pub spares: BTreeSet<String>,
    /// The logs that may not lead, since the verdict has dropped one of their adopted claims.
    pub barred: BTreeSet<NodeId>,
    /// Those whose removal some node that runs remembers, in its view or otherwise.
    shunned: BTreeSet<NodeId>,
}

/// A sequencer, store or signer that has not answered.
#[derive(Clone, Debug, PartialEq)]
pub(in crate::recover) struct Silent {
    pub id: Option<NodeId>,
    pub name: String,
    pub role: Role,
    pub zone: String,
    /// Whether its certificate has been revoked. Nothing waits for such a node.
    pub is_removed: bool,
}

impl Known {
    pub fn new(roster: &[Member]) -> Self {
        let last_id = roster.iter().map(|node| node.id).max();
        let mut known = Self { roster: roster.into(), last_id, ..Self::default() };
        known.list(roster);
        known
    }

    /// Adds a node that the operator's plan names and the roster lacks.
    pub fn add_planned(&mut self, node: Applicant, id: Option<NodeId>) {
        match id {
            Some(id) => self.list(&[node.with_id(id)]),
            None => self.nameless.push(node),
        }
    }

    /// Takes note of a folder, which this node wrote or which has this name.
    pub fn add_folder(&mut self, id: NodeId, writer: Result<NodeId, String>) {
        self.folders.insert(id, writer);
    }

    /// Gives a folder's answer the seal that a node would have, if a recovery has read it.
    pub fn seal(&mut self, from: NodeId, answer: &mut Inspected) {
        let (losses, sealed) = match &mut answer.holdings {
            Holdings::Log(log) => (&log.ledger.losses, &mut log.sealed),
            Holdings::Records(held) => (&held.summary.ledger.losses, &mut held.sealed),
            Holdings::View { .. } | Holdings::Nothing => return,
        };
        for (folder, generation) in losses.iter().flat_map(|loss| loss.folders.iter().map(|it| (*it, loss.generation)))
        {
            let last = self.read_for.entry(folder).or_default();
            *last = generation.max(*last);
        }
        if let Some(&generation) = self.fingerprints.get(&from).and_then(|folder| self.read_for.get(folder)) {
            *sealed = generation;
            if let Holdings::Records(held) = &mut answer.holdings {
                held.has_outgrown_seal = false;
            }
        }
    }

    pub fn learn(&mut self, from: NodeId, answer: &Inspected) {
        let (view, refused) = match &answer.holdings {
            Holdings::Log(log) => (&log.ledger.view, None),
            Holdings::Records(held) => (&held.summary.ledger.view, Some(&held.refused)),
            Holdings::View(view) => return self.learn_view(view),
            Holdings::Nothing => return,
        };
        self.learn_view(view);
        if !self.is_folder(from) {
            self.refused.extend(refused.into_iter().flatten());
            self.shunned.extend(view.registry.access.revoked.iter().chain(refused.into_iter().flatten()));
        }
    }

    pub fn learn_view(&mut self, view: &View) {
        self.list(&view.members);
        self.add(&view.registry.enrolled);
        self.revoked.extend(&view.registry.access.revoked);
    }

    fn list(&mut self, members: &[Member]) {
        self.listed.extend(members.iter().map(|member| member.id));
        self.add(members);
    }

    /// Has these asked, and waits for none of them.
    pub fn add(&mut self, members: &[Member]) {
        for member in members.iter().filter(|member| member.role != Role::Gateway) {
            self.nodes.entry(member.id).or_insert_with(|| member.clone());
            self.nameless.retain(|node| node.name != member.name);
        }
    }

    /// Everyone to ask. A node that has been removed is among them, since it may hold the last copy of something.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.nodes.values()
    }

    pub fn roster(&self) -> &[Member] {
        &self.roster
    }

    /// What to call a node or a folder.
    pub fn name(&self, id: NodeId) -> String {
        match self.folders.get(&id) {
            Some(Ok(writer)) => format!("the folder of {}", self.name(*writer)),
            Some(Err(name)) => name.clone(),
            None => self.nodes.get(&id).map_or_else(|| format!("node {id}"), |node| node.name.clone()),
        }
    }

    pub fn is_folder(&self, id: NodeId) -> bool {
        self.folders.contains_key(&id)
    }

    pub fn has_folder_of(&self, node: NodeId) -> bool {
        self.folders.values().any(|writer| writer.as_ref() == Ok(&node))
    }

    /// The node itself, or the one that wrote a folder.
    pub fn writer_of(&self, id: NodeId) -> Option<NodeId> {
        self.folders.get(&id).map_or(Some(id), |writer| writer.as_ref().ok().copied())
    }

    /// Whether this is the id of the archive, which is the only input copy that no node wrote.
    pub fn is_archive(&self, id: NodeId) -> bool {
        self.writer_of(id).is_none()
    }

    /// Whether a sequencer or store that answers has seen the node's removal, and so refuses its certificate.
    pub fn is_shunned(&self, node: NodeId) -> bool {
        self.shunned.contains(&node)
    }

    /// Whether the node gives nothing unless the operator hands over its folder. It may be a thief's.
    ///
    /// A removal that only some view has may be another history's, so the roster or an `access` file must show it too.
    pub fn is_withheld(&self, node: NodeId) -> bool {
        self.is_shunned(node) && (self.is_struck_off(node) || self.is_shut_out(node))
    }

    pub fn zone_of(&self, node: NodeId) -> Option<&str> {
        self.nodes.get(&node).map(|member| member.zone.as_str())
    }

    /// Whether the node has been removed, perhaps in history that `view` lacks.
    pub fn is_removed(&self, node: NodeId, view: Option<&View>) -> bool {
        self.is_struck_off(node) || self.is_shut_out(node) || self.revoked.contains(&node) && !lists(view, node)
    }

    /// Ids only rise, so a roster that is merely old lacks only higher ones.
    fn is_struck_off(&self, node: NodeId) -> bool {
        self.roster.iter().all(|it| it.id != node) && Some(node) <= self.last_id
    }

    /// A store that only some refuse may still serve the others, but a voter must reach them all.
    fn is_shut_out(&self, node: NodeId) -> bool {
        let is_sequencer = self.nodes.get(&node).is_some_and(|it| it.role == Role::Sequencer);
        is_sequencer && self.refused.contains(&node) && !self.revoked.contains(&node)
    }

    /// Whether the operator still counts on this sequencer.
    pub fn keeps_sequencer(&self, node: NodeId) -> bool {
        admits(&self.roster, node, Role::Sequencer)
    }

    /// Those that may know more than `view`'s history holds, and have not answered.
    pub fn silent(&self, view: Option<&View>, has_answered: impl Fn(NodeId) -> bool) -> Vec<Silent> {
        let silent = |Member { id, name, role, zone, .. }: &Member| {
            let is_removed = self.is_removed(*id, view);
            Silent { id: Some(*id), name: name.clone(), role: *role, zone: zone.clone(), is_removed }
        };
        let listed = self.nodes().filter(|node| self.listed.contains(&node.id) && !has_answered(node.id)).map(silent);
        // One that was removed within this history took nothing with it.
        let listed = listed.filter(|node| !node.is_removed || node.id.is_some_and(|id| lists(view, id)));
        let nameless = self.nameless.iter().filter(|node| node.role != Role::Gateway && !self.has_archive).cloned();
        let nameless =
            nameless.map(|Applicant { name, role, zone, .. }| Silent { id: None, name, role, zone, is_removed: false });
        listed.chain(nameless).collect()
    }
}

/// Those of this role that a recovery may have to wait for.
pub(in crate::recover) fn awaited(silent: &[Silent], role: Role) -> impl Iterator<Item = &Silent> {
    silent.iter().filter(move |node| node.role == role && !node.is_removed)
}

/// The id above which a node is taken to have joined after this view. Release 0.1.0 recorded only its members'.
fn last_id_in(view: &View) -> Option<NodeId> {
    view.registry.last_id.or(view.members.iter().map(|member| member.id).max())
}

/// Whether the node can have become a member after this view.
pub(in crate::recover) fn may_join_after(view: &View, node: &Member) -> bool {
    view.registry.enrolled.iter().any(|it| it.is_same_node(node)) || Some(node.id) > last_id_in(view)
}

fn lists(view: Option<&View>, node: NodeId) -> bool {
    view.is_some_and(|view| view.member(node).is_some())
}
