//! What a node needs to know before it runs.

use crate::{Credentials, Remote};
use std::collections::BTreeMap;
use tallow_protocol::Member;

/// How a driver reaches the world.
#[derive(Clone)]
pub struct Settings {
    /// Who it is.
    pub credentials: Credentials,
    /// The members, until the machine knows better.
    pub members: Vec<Member>,
    /// Addresses to dial in place of members' own, by member name, for NAT and proxies.
    pub routes: BTreeMap<String, String>,
    /// The size of the pool for computation.
    pub threads: usize,
    /// Reaches every driver that is built from these settings or a clone of them.
    pub remote: Remote,
}
