//! The nodes of a bank.

use borsh::{BorshDeserialize, BorshSerialize};
use std::fmt;

/// Names a node for ever: a replacement gets a new id. It is never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct NodeId(pub u32);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a certificate allows its holder to do.
///
/// The last four are for commands, which are not members. Each of those has the powers of the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// Serves public HTTP.
    Gateway,
    /// Holds the keys.
    Signer,
    /// Keeps the log.
    Sequencer,
    /// Keeps records.
    Store,
    /// Looks, and changes nothing.
    Auditor,
    /// Runs the bank from day to day, and can create no money.
    Operator,
    /// Can also recover the bank, and so is trusted with its history.
    Admin,
    /// Can also say whose keys count. Only the vault can make this certificate, and it is never written down.
    Vault,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 8] = [
        Self::Gateway,
        Self::Signer,
        Self::Sequencer,
        Self::Store,
        Self::Auditor,
        Self::Operator,
        Self::Admin,
        Self::Vault,
    ];

    /// Whether it is a command's, and no node's.
    pub fn is_command(self) -> bool {
        self >= Self::Auditor
    }

    /// The role's name in certificates, files and logs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Signer => "signer",
            Self::Sequencer => "sequencer",
            Self::Store => "store",
            Self::Auditor => "auditor",
            Self::Operator => "operator",
            Self::Admin => "admin",
            Self::Vault => "vault",
        }
    }
}

/// One node, as the log lists it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// Its id.
    pub id: NodeId,
    /// Its name for people.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// Its failure zone.
    pub zone: String,
    /// The `host:port` on which it listens to other nodes.
    pub address: String,
}

impl Member {
    /// Whether the two differ at most in their address, which is all that a node may change.
    pub fn is_same_node(&self, other: &Self) -> bool {
        (self.id, &self.name, self.role, &self.zone) == (other.id, &other.name, other.role, &other.zone)
    }
}

/// Whether a node that knows these members takes the holder of a valid certificate to be part of the bank.
///
/// The list comes from sequencers, so a node that refused one newer than its list might never learn better. A
/// sequencer that was removed is never taken for a newer one, because its successor has a higher id.
pub fn admits<'a>(members: impl IntoIterator<Item = &'a Member>, id: NodeId, role: Role) -> bool {
    let mut is_superseded = false;
    for member in members {
        if member.id == id {
            return member.role == role;
        }
        is_superseded |= member.id > id && member.role == Role::Sequencer;
    }
    role.is_command() || role == Role::Sequencer && !is_superseded
}

/// Whether the holder of a valid certificate, which [`admits`] refuses, may have joined in history that was lost.
///
/// A sequencer takes only a [`Message::testimony`](crate::Message::testimony) from it.
pub fn may_testify(first_newcomer: Option<NodeId>, id: NodeId, role: Role) -> bool {
    matches!(role, Role::Store | Role::Signer) && first_newcomer.is_some_and(|first| id >= first)
}

/// The other end of a conversation.
///
/// A node may have several connections to another (a gateway has one for each thread), so a reply names the
/// connection as well as the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer {
    /// From its certificate.
    pub node: NodeId,
    /// Zero for the connection that we dial, and otherwise the driver's number for a connection that the peer dialled.
    pub link: u32,
}

impl Peer {
    /// The node, over the connection that we dial.
    pub fn dialled(node: NodeId) -> Self {
        Self { node, link: 0 }
    }

    /// Whether we dial this connection.
    pub fn is_dialled(self) -> bool {
        self.link == 0
    }
}
