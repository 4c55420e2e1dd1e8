//! The made-up bank, which every process derives from the same arguments.

use anyhow::{Context as _, Result, ensure};
use std::path::PathBuf;
use tallow_protocol::{Member, NodeId, Role, View, fixture};
use tallow_runtime::{Authority, Credentials, Identity, Settings};

#[derive(clap::Args)]
pub struct Bank {
    /// A file with the output of `keygen`.
    #[arg(long)]
    pub key: PathBuf,
    /// The `host:port` of the three sequencers, with commas between.
    #[arg(long, value_delimiter = ',', required = true)]
    pub sequencers: Vec<String>,
    /// How many stores each zone has.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=100))]
    pub stores: u16,
}

impl Bank {
    pub fn genesis(&self) -> View {
        let View { charter, mut terms, mut members, placement, treasury_keys, epochs, time, .. } =
            fixture::view(self.stores);
        terms.schedule = Default::default();
        members.iter_mut().zip(&self.sequencers).for_each(|(member, address)| member.address.clone_from(address));
        members.retain(|member| matches!(member.role, Role::Sequencer | Role::Store));
        let signer = Member { role: Role::Signer, ..members[0].clone() };
        members.extend((1000..1256).map(|id| Member { id: NodeId(id), ..signer.clone() }));
        View::genesis(charter, terms, epochs[0].seed, treasury_keys[0], members, placement, time)
    }

    pub fn id(&self, role: Role, index: usize) -> Result<NodeId> {
        ensure!(self.sequencers.len() == 3, "a bank has three sequencers");
        let id = self.genesis().members_with(role).nth(index).map(|member| member.id);
        id.with_context(|| format!("there is no {} {index}", role.name()))
    }

    pub fn settings(&self, role: Role, id: NodeId) -> Result<Settings> {
        let (authority, genesis) = (Authority::from_key(&std::fs::read_to_string(&self.key)?)?, self.genesis());
        let identity = Identity { bank: genesis.charter.bank, role, id };
        let credentials = Credentials::new(identity, &authority.export()?.certificate, &authority.issue(identity)?)?;
        let (routes, remote) = Default::default();
        Ok(Settings { credentials, members: genesis.members, routes, threads: 2, remote })
    }
}
