//! One run: its machines, its processes and its times. Every process derives them from the same arguments.

use super::traffic::Traffic;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;
use tallow_protocol::{Member, NodeId, Placement, Role, View, fixture};
use tallow_runtime::{Authority, Credentials, Identity, Settings};

const FIRST_REPLICA: u32 = 10;
const FIRST_CLIENT: u32 = 1000;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Design {
    OneLog,
    Sharded,
}

/// It strikes in the middle of the last step, and is not undone.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Fault {
    /// The leading sequencer, or the leader of the first shard.
    KillLeader,
    PauseLeader,
    /// Every process of that leader's zone, clients included.
    KillZone,
    PauseZone,
}

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct Plan {
    pub design: Design,
    /// A file with the output of `keygen`.
    #[arg(long)]
    pub key: PathBuf,
    /// The ledger's machines, a multiple of three. A machine's zone is its place in the list, modulo three.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1,127.0.0.1,127.0.0.1")]
    pub hosts: Vec<String>,
    /// The clients' machines, likewise.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1,127.0.0.1,127.0.0.1")]
    pub client_hosts: Vec<String>,
    /// The first of 110 ports.
    #[arg(long, default_value_t = 7100)]
    pub port: u16,
    /// How many shards there are, or how many stores each zone has.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=32))]
    pub shards: u16,
    /// Puts no stores on the sequencers' machines.
    #[arg(long)]
    pub apart: bool,
    /// How many clients, a multiple of three.
    #[arg(long, default_value_t = 3)]
    pub clients: u32,
    /// Thousands of payments a second, from all clients together, in each step. The first step only warms up.
    #[arg(long, value_delimiter = ',', required = true)]
    pub rates: Vec<u64>,
    /// The length of a step.
    #[arg(long, default_value_t = 4)]
    pub seconds: u64,
    /// A client gathers payments for this long before it sends them. That time counts as waiting.
    #[arg(long, default_value_t = 1)]
    #[serde(default)]
    pub batch_millis: u64,
    /// Inputs in each payment. It has as many outputs.
    #[arg(long, default_value_t = 1)]
    pub coins: u64,
    /// One payment in this many is a contest, in which clients spend the same coins at the same moment.
    #[arg(long, default_value_t = 1000)]
    pub contest_every: u64,
    /// How many clients take part in each contest.
    #[arg(long, default_value_t = 3)]
    pub rivals: u32,
    /// One payment in this many is read back afterwards.
    #[arg(long, default_value_t = 1)]
    pub audit_every: u64,
    /// How long the last answers and the reading back may take.
    #[arg(long, default_value_t = 8)]
    pub tail_seconds: u64,
    #[arg(long)]
    pub fault: Option<Fault>,
    /// When the load starts, in milliseconds since 1970 by the first machine's clock. By default, in five seconds.
    #[arg(long, default_value_t = 0)]
    pub start: u64,
}

/// The store, or the shard's replica, for one range in one zone.
pub fn replica(shard: usize, zone: usize) -> NodeId {
    NodeId(FIRST_REPLICA + (3 * shard + zone) as u32)
}

pub fn shard_of(replica: NodeId) -> usize {
    (replica.0 - FIRST_REPLICA) as usize / 3
}

pub fn zone_of(node: NodeId) -> usize {
    (node.0 - 1) as usize % 3
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Duty {
    Sequencer,
    Replica,
    Client(u32),
}

pub fn duty_of(node: NodeId) -> Duty {
    match node.0 {
        ..FIRST_REPLICA => Duty::Sequencer,
        FIRST_REPLICA..FIRST_CLIENT => Duty::Replica,
        _ => Duty::Client(node.0 - FIRST_CLIENT),
    }
}

impl Plan {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let sequencers = (1..=3).filter(|_| self.design == Design::OneLog);
        let replicas = (FIRST_REPLICA..).take(3 * usize::from(self.shards));
        sequencers.chain(replicas).chain(FIRST_CLIENT..FIRST_CLIENT + self.clients).map(NodeId)
    }

    pub fn host_of(&self, node: NodeId) -> &str {
        match duty_of(node) {
            Duty::Sequencer => &self.hosts[zone_of(node)],
            Duty::Replica => {
                let first = usize::from(self.apart);
                let machine = first + shard_of(node) * (self.hosts.len() / 3 - first) / usize::from(self.shards);
                &self.hosts[3 * machine + zone_of(node)]
            }
            Duty::Client(index) => &self.client_hosts[index as usize % self.client_hosts.len()],
        }
    }

    pub fn port_of(&self, node: NodeId) -> u16 {
        self.port + node.0 as u16
    }

    fn role_of(&self, node: NodeId) -> Role {
        match (self.design, duty_of(node)) {
            (Design::Sharded, _) | (_, Duty::Sequencer) => Role::Sequencer,
            (_, Duty::Replica) => Role::Store,
            (_, Duty::Client(_)) => Role::Signer,
        }
    }

    pub fn is_struck(&self, node: NodeId) -> bool {
        match self.fault {
            None => false,
            Some(Fault::KillLeader | Fault::PauseLeader) => self.nodes().next() == Some(node),
            Some(Fault::KillZone | Fault::PauseZone) => zone_of(node) == 0,
        }
    }

    pub fn genesis(&self) -> View {
        let View { charter, mut terms, treasury_keys, epochs, time, .. } = fixture::view(1);
        terms.schedule = Default::default();
        let member = |id| Member {
            id,
            name: format!("node-{id}"),
            role: self.role_of(id),
            zone: format!("zone-{}", zone_of(id)),
            address: format!("{}:{}", self.host_of(id), self.port_of(id)),
        };
        let zones = [0, 1, 2].map(|zone| (0..self.shards.into()).map(|shard| replica(shard, zone)).collect());
        let (members, placement) = (self.nodes().map(member).collect(), Placement::even(self.shards, &zones));
        View::genesis(charter, terms, epochs[0].seed, treasury_keys[0], members, placement, time)
    }

    pub fn settings(&self, id: NodeId) -> Result<Settings> {
        let (authority, genesis) = (Authority::from_key(&std::fs::read_to_string(&self.key)?)?, self.genesis());
        let identity = Identity { bank: genesis.charter.bank, role: self.role_of(id), id };
        let credentials = Credentials::new(identity, &authority.export()?.certificate, &authority.issue(identity)?)?;
        let (routes, remote) = Default::default();
        Ok(Settings { credentials, members: genesis.members, routes, threads: 2, remote })
    }

    pub fn traffic(&self, client: u32) -> Traffic {
        Traffic { client, coins: self.coins, contest_every: self.contest_every, rivals: self.rivals }
    }

    /// When a step begins, as time since 1970.
    pub fn step_at(&self, step: usize) -> Duration {
        Duration::from_millis(self.start) + Duration::from_secs(self.seconds * step as u64)
    }

    pub fn fault_at(&self) -> Duration {
        self.step_at(self.rates.len()) - Duration::from_secs(self.seconds) / 2
    }

    pub fn end_at(&self) -> Duration {
        self.step_at(self.rates.len()) + Duration::from_secs(self.tail_seconds)
    }

    /// How many payments of each client are due in the first `millis` of the load.
    pub fn due_within(&self, millis: u64) -> u64 {
        let step = self.seconds * 1000;
        let all = self.rates.iter().zip(0..).map(|(rate, index)| rate * millis.saturating_sub(index * step).min(step));
        all.sum::<u64>() / u64::from(self.clients)
    }
}
