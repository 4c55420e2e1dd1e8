//! The operator's copy of which id each node has. The log is the authority.

use crate::error::Error;
use crate::{Plan, PlannedNode, files};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use tallow_protocol::{Fingerprint, Member, NodeId, Position, Role, View};

const FILE: &str = "roster.json";

/// The nodes that have been given an id and not yet been removed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// The version of the view that it was copied from. Format version 1 did not say.
    #[serde(default)]
    view_version: Position,
    last_id: u32,
    #[serde(with = "members")]
    members: Vec<Member>,
    /// Whether bundles have been written without `dev = true`. The bank may then hold real money for good.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_real: bool,
    /// Settings of `bank.toml`, by key, as they were when this folder's plan and the bank last agreed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub agreed: BTreeMap<String, String>,
    /// The stores to which an unfinished `apply` from this folder is giving their first ranges.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub arriving: BTreeSet<String>,
    /// That of the archive's secret, by which a vault that has lost it is told from one that never had it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) archive_secret_fingerprint: Option<Fingerprint>,
}

impl Roster {
    /// Numbers a new bank's nodes.
    pub(crate) fn of_founders(plan: &Plan) -> Self {
        let member = |(node, id): (&PlannedNode, u32)| node.applicant().with_id(NodeId(id));
        let members: Vec<_> = plan.nodes.iter().zip(1..).map(member).collect();
        Self { last_id: last_id(&members), members, is_real: !plan.dev, ..Self::default() }
    }

    pub(crate) fn read(folder: &Path) -> Result<Self, Error> {
        files::read_json(&folder.join(FILE))
    }

    pub(crate) fn write(&self, folder: &Path) -> Result<(), Error> {
        files::write_json(&folder.join(FILE), self)
    }

    /// Refuses a plan that would lift a real bank's guards, and tell wallets that its money is for play. `path` is its file.
    pub fn refuse_dev(&self, plan: &Plan, path: &Path) -> Result<(), Error> {
        let cause = "`dev = true` cannot be added to a bank that has been without it; make a new bank for trials";
        if plan.dev && self.is_real { Err(Error::file(path, cause)) } else { Ok(()) }
    }

    /// In order of id.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The member of this name.
    pub fn named(&self, name: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.name == name)
    }

    /// The highest id that it has heard of.
    pub fn last_id(&self) -> NodeId {
        NodeId(self.last_id)
    }

    /// The version of the view that it was copied from, or zero if that is not known.
    pub fn view_version(&self) -> Position {
        self.view_version
    }

    /// Copies a view's members and enrolled nodes, unless the view may be stale and is older than the last one.
    pub fn follow(&mut self, view: &View, is_current: bool) {
        if is_current || view.version > self.view_version {
            self.members = [&view.members[..], &view.registry.enrolled].concat();
            self.members.sort_by_key(|member| member.id);
            self.last_id = self.last_id.max(last_id(&self.members)).max(view.registry.last_id.map_or(0, |id| id.0));
            self.view_version = view.version;
        }
    }

    /// Drops the members that are known to have been removed.
    pub fn strike_off(&mut self, is_removed: impl Fn(&Member) -> bool) {
        self.members.retain(|member| !is_removed(member));
    }

    /// Takes the other's members if they are the later ones. With no new id, a later list is a shorter one.
    pub(crate) fn merge(&mut self, other: Self) {
        let age = |roster: &Self| (roster.view_version, roster.last_id, Reverse(roster.members.len()));
        self.is_real |= other.is_real;
        if age(&other) > age(self) {
            (self.view_version, self.members) = (other.view_version, other.members);
            self.last_id = self.last_id.max(other.last_id);
        }
    }

    /// Takes a bundle's members if they include an id that is news.
    pub(crate) fn merge_bundled(&mut self, members: Vec<Member>) {
        if last_id(&members) > self.last_id {
            (self.last_id, self.members) = (last_id(&members), members);
        }
    }
}

fn last_id(members: &[Member]) -> u32 {
    members.iter().map(|member| member.id.0).max().unwrap_or(0)
}

/// The role of this name. An admin is not a node.
pub(crate) fn node_role(name: &str) -> Option<Role> {
    Role::ALL.into_iter().find(|role| role.name() == name && !role.is_command())
}

/// Members as JSON.
pub(crate) mod members {
    use super::*;
    use serde::{Deserializer, Serializer, de};

    #[derive(Serialize, Deserialize)]
    struct Listed {
        id: u32,
        name: String,
        role: String,
        zone: String,
        address: String,
    }

    pub fn serialize<S: Serializer>(members: &[Member], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(members.iter().cloned().map(|Member { id, name, role, zone, address }| Listed {
            id: id.0,
            name,
            role: role.name().into(),
            zone,
            address,
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Member>, D::Error> {
        let member = |Listed { id, name, role, zone, address }| {
            let role = node_role(&role).ok_or_else(|| de::Error::custom(format_args!("{role:?} is not a role")))?;
            Ok(Member { id: NodeId(id), name, role, zone, address })
        };
        Vec::deserialize(deserializer)?.into_iter().map(member).collect()
    }
}
