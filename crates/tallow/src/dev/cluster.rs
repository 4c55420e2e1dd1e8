//! `cluster.json`, through which scripts find a dev bank's gateways and processes.

use crate::supervisor::{Node, Supervisor};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use tallow_protocol::Role;

const FILE: &str = "cluster.json";

/// A running dev bank.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    /// The gateways' URLs.
    pub gateways: Vec<String>,
    /// Every node.
    pub nodes: Vec<ClusterNode>,
}

/// One of its nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterNode {
    /// Its name.
    pub name: String,
    /// Its role.
    pub role: String,
    /// Its zone.
    pub zone: String,
    /// The latest process that `tallow dev` started for it.
    pub pid: u32,
    /// Its state, without keys or certificates.
    pub data_dir: PathBuf,
    /// A sequencer's marker, which a reboot would lose.
    pub memory_dir: Option<PathBuf>,
    /// Where it listens.
    pub address: String,
    /// Its `/metrics`. `/health` and `/ready` are beside it.
    pub metrics_url: String,
    /// Starts it again.
    pub command: Vec<String>,
}

impl Cluster {
    /// Reads the file in a bank's folder.
    pub fn read(folder: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&std::fs::read(folder.join(FILE))?)?)
    }

    pub(super) fn of(folder: &Path, supervisor: &Supervisor) -> Self {
        let describe = |Node { bundle, command, pid, .. }: &Node| ClusterNode {
            name: bundle.member.name.clone(),
            role: bundle.member.role.name().into(),
            zone: bundle.member.zone.clone(),
            pid: *pid,
            data_dir: bundle.settings.data_dir.clone(),
            memory_dir: super::markers::memory_dir(folder, bundle),
            address: bundle.settings.listen.to_string(),
            metrics_url: format!("http://{}/metrics", bundle.settings.metrics_listen),
            command: command.clone(),
        };
        let nodes: Vec<_> = supervisor.nodes().filter(|node| node.pid != 0).map(describe).collect();
        let gateways = nodes.iter().filter(|node| node.role == Role::Gateway.name());
        Self { gateways: gateways.map(|gateway| format!("http://{}", gateway.address)).collect(), nodes }
    }

    pub(super) fn write(&self, folder: &Path) -> Result<()> {
        Ok(tallow_setup::write_atomically(&folder.join(FILE), &serde_json::to_vec_pretty(self)?)?)
    }

    pub(super) fn remove(folder: &Path) -> Result<()> {
        match std::fs::remove_file(folder.join(FILE)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}
