//! Opens a vault for a command, and checks it against the bank first.
//!
//! A vault may have come from an old backup, with or without the folder around it, while the bank is up or down. So the
//! check takes whatever evidence there is: the bundles here, the nodes' metrics, and the log. The log is reached with a
//! certificate made from the vault itself, since `admin/` may be missing or be as old.

use super::Operator;
use super::members::Changes;
use crate::node::KeysReport;
use crate::probe;
use crate::terminal::print;
use anyhow::{Result, anyhow, bail};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;
use tallow_admin::{Change, Enrol, Evidence, ReadAnyView, ReadView, Source};
use tallow_protocol::{Authorities, Member, NodeId, Role, View};
use tallow_setup::{BankFolder, Error, Plan, PlannedNode, Vault, admin_settings};

/// How long a command that can do without the bank waits for it.
pub const GLANCE: Duration = Duration::from_secs(3);
const MOVE_DATA: &str = "Nothing was changed. Copy no bundles until the data is moved: on each machine in turn, stop its \
    nodes, move the data out of the folder of bundles, leave a symbolic link to it in its place, and start them. Then set \
    `data` in bank.toml to the new folder, and run this again.";
const CONNECT_TIME_MAX: Duration = Duration::from_secs(1);

/// A vault that is as new as all the evidence. Its roster and authorities are up to date, but not yet saved.
pub struct Checked {
    pub vault: Vault,
    /// The leader's view, if the bank has a leader.
    pub view: Option<View>,
    /// The nodes that this folder knew before the check.
    known_before: Vec<Member>,
    /// The nodes that answered on their metrics ports.
    pub running: Vec<Member>,
    /// Whether any sequencer has shown its members.
    pub has_heard_log: bool,
    /// Whether the authorities are sure enough for the log of an upgraded bank to record them.
    may_record: bool,
}

/// What can be learnt without the log.
pub struct Inquiry<'a> {
    operator: &'a Operator,
    pub vault: Vault,
    pub evidence: Vec<Evidence>,
    /// The bank's nodes that answered on their metrics ports, with the ids that they gave.
    running: Vec<Member>,
    /// The ids that those know to have been removed.
    revoked: Vec<NodeId>,
    /// Sequencers that take connections, but whose metrics could not be read.
    unexplained: Vec<&'a PlannedNode>,
}

impl<'a> Inquiry<'a> {
    pub fn begin(operator: &'a Operator) -> Result<Self> {
        let Operator { folder, plan, .. } = operator;
        // Every command that begins here ends in a copy of the bundles.
        plan.refuse_hazards(&folder.plan_path()).map_err(|error| anyhow!("{error}\n{MOVE_DATA}"))?;
        let vault = folder.vault(plan)?;
        let evidence = folder.evidence(plan, &vault)?;
        let mut inquiry =
            Self { operator, vault, evidence, running: Vec::new(), revoked: Vec::new(), unexplained: Vec::new() };
        for (node, report) in plan.nodes.iter().zip(ask_keys(&plan.nodes)) {
            match report {
                Some(KeysReport { has_data_among_bundles: true, .. }) => bail!(
                    "{} keeps its data in its machine's folder of bundles, where the next copy of those would erase it.\n{MOVE_DATA}",
                    node.name
                ),
                Some(KeysReport { bank, id, authorities, seeds, revoked, .. })
                    if bank == inquiry.vault.genesis.charter.bank =>
                {
                    inquiry.evidence.push(Evidence { source: Source::Node(node.name.clone()), seeds, authorities });
                    inquiry.running.push(node.applicant().with_id(id));
                    inquiry.revoked.extend(revoked);
                }
                None if node.role == Role::Sequencer && is_listening(node) => inquiry.unexplained.push(node),
                _ => {}
            }
        }
        inquiry.vault.holdings().check_seeds(&inquiry.evidence).map_err(Error::from)?;
        Ok(inquiry)
    }

    /// Asks the sequencers, and takes the members from what they show. Returns their view, and whether it is current.
    pub fn ask_log(&mut self, authorities: &Authorities, patience: Duration) -> Result<Option<(View, bool)>> {
        let is_new = |node: &&Member| node.id > self.vault.roster.last_id();
        let contacts = self.vault.roster.members().iter().chain(self.running.iter().filter(is_new)).cloned().collect();
        let settings = admin_settings(&self.operator.plan, self.vault.admin_credentials(authorities)?, contacts);
        let answer = Operator { patience, ..self.operator.clone() }.run_as(settings, ReadAnyView)?;
        if let Some((view, is_current)) = &answer {
            self.evidence.push(Evidence::of_log(view));
            // The log knows better, even where a recovery has undone a removal.
            self.revoked.clear();
            self.vault.roster.follow(view, *is_current);
            self.vault.keys.order_like(view);
            self.vault.program = view.controls.switch.as_ref().map(|switch| switch.to);
        }
        Ok(answer)
    }

    /// Without the log, takes a removal as made if running nodes report it and the plan agrees.
    pub fn follow_removals(&mut self) {
        let Self { operator, vault, revoked, .. } = self;
        vault.roster.strike_off(|node| revoked.contains(&node.id) && operator.plan.node(&node.name).is_none());
    }

    /// Refuses a vault that could not write the bundle of a node that is running, or whose bundles would list removed ones.
    pub fn check_roster(&self) -> Result<()> {
        if let Some(Member { name, .. }) = self.vault.roster.members().iter().find(|it| self.revoked.contains(&it.id)) {
            bail!(
                "vault/ is older than the bank, and nothing was changed: it lists {name}, which has been removed, and no \
                 sequencer that it knows answers.\nRestore a newer backup of vault/, or put the present sequencers into \
                 bank.toml."
            );
        }
        match self.running.iter().find(|node| node.id > self.vault.roster.last_id()) {
            Some(Member { name, .. }) => bail!(
                "vault/ is older than the bank, and nothing was changed: it does not know the running node {name}.\n\
                 Restore a newer backup of vault/, or copy that node's bundle from its machine into machines/."
            ),
            None => Ok(()),
        }
    }
}

impl Checked {
    /// For a command that needs the bank to be up. Returns the leader's view as well.
    pub fn with_bank(operator: &Operator) -> Result<(Self, View)> {
        let checked = Self::open(operator, operator.patience)?;
        let Some(view) = checked.view.clone() else { bail!("the bank has no leader; see `tallow status`") };
        Ok((checked, view))
    }

    /// Whether this folder knew the node before the check.
    pub fn knew(&self, node: &Member) -> bool {
        self.known_before.iter().any(|known| known.id == node.id)
    }

    /// For a command that can do without the bank, and waits this long for it.
    pub fn open(operator: &Operator, patience: Duration) -> Result<Self> {
        let mut inquiry = Inquiry::begin(operator)?;
        let (holdings, known_before) = (inquiry.vault.holdings(), inquiry.vault.roster.members().to_vec());
        let likely = holdings.likely_authorities(&inquiry.evidence).map_err(Error::from)?;
        let answer = inquiry.ask_log(&likely, patience)?;
        let view = answer.as_ref().map(|(view, _)| view.clone()).or_else(|| operator.folder.known_view());
        super::terms::check(&operator.plan, &operator.folder.plan_path(), view.as_ref())?;
        let authorities = holdings.check(&inquiry.evidence).map_err(Error::from)?;
        if let Some(node) = inquiry.unexplained.iter().find(|node| answer.is_none() && is_unexplained(node)) {
            bail!(
                "vault/ may be older than the bank, and nothing was changed: {} takes connections but does not answer \
                 this vault, and its metrics at {} cannot be read.\nRestore a newer backup of vault/, or run this where \
                 that port can be reached. If the node runs an earlier release, upgrade it.",
                node.name,
                node.metrics_address
            );
        }
        inquiry.check_roster()?;
        let Inquiry { mut vault, running, .. } = inquiry;
        // Only a node can show whether an upgraded bank has gone further in the rotation that this vault is in.
        let may_record = authorities.is_numbered() || authorities.step() == 0 || !running.is_empty();
        vault.authorities = authorities;
        // Nodes are looked for where the plan puts them, so a plan that moves the leader makes a sound bank seem to be down.
        if let Some((view, false)) = &answer
            && let Ok(changes) = Changes::allowed(operator, view)
        {
            changes.refuse_to_move_running_nodes(operator, &vault, view)?;
        }
        let has_heard_log = answer.is_some();
        let view = answer.and_then(|(view, is_current)| is_current.then_some(view));
        Ok(Self { vault, view, known_before, running, has_heard_log, may_record })
    }

    /// Brings the files up to date, which completes any command that was interrupted, and has the log record what it
    /// lacks: the ids and authorities of an upgraded bank, or authorities that were replaced at once.
    pub fn settle(self, operator: &Operator) -> Result<Vault> {
        let Self { mut vault, view, may_record, .. } = self;
        publish(operator, &vault)?;
        let Some(view) = view else { return Ok(vault) };
        if view.registry.last_id.is_none() {
            let last_id_on_file = vault.roster.last_id();
            operator.run(Enrol { applicants: Vec::new(), call_off: Vec::new(), last_id_on_file })?;
            vault.roster.follow(&operator.run(ReadView)?, true);
        }
        if !vault.authorities.is_numbered() && may_record {
            vault.authorities.version += Authorities::FIRST_VERSION;
        }
        if vault.authorities.is_newer_than(&view.registry.access.authorities) {
            operator.acting_as(Role::Vault)?.run(Change::Authorities(vault.authorities.clone()))?;
        }
        publish(operator, &vault).map(|()| vault)
    }
}

/// Saves the vault, and writes the bundles from it.
pub fn publish(operator @ Operator { folder, plan, .. }: &Operator, vault: &Vault) -> Result<()> {
    let program = vault.program.map(|program| super::upgrade::find_program(operator, program)).transpose()?.flatten();
    vault.save()?;
    folder.write_bundles(plan, vault)?;
    Ok(program.map_or(Ok(()), |source| folder.stage(&source).map(drop))?)
}

/// Writes the bundles of a bank whose nodes are all on this computer and stopped, so that its files are all the evidence.
pub fn refresh_stopped(folder: &BankFolder, plan: &Plan) -> Result<()> {
    let mut vault = folder.vault(plan)?;
    vault.authorities = vault.holdings().check(&folder.evidence(plan, &vault)?).map_err(Error::from)?;
    vault.save()?;
    Ok(folder.write_bundles(plan, &vault)?)
}

fn is_unexplained(node: &PlannedNode) -> bool {
    is_listening(node) && ask_keys([node]) == [None]
}

pub fn ask_keys<'a>(nodes: impl IntoIterator<Item = &'a PlannedNode>) -> Vec<Option<KeysReport>> {
    let pages = probe::ask(nodes.into_iter().map(|node| node.metrics_address.as_str()), "/metrics");
    pages.into_iter().map(|page| KeysReport::parse(&page?.1)).collect()
}

pub fn is_listening(node: &PlannedNode) -> bool {
    let mut addresses = node.address.to_socket_addrs().into_iter().flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, CONNECT_TIME_MAX).is_ok())
}

/// `tallow import-seeds`. It only adds, so it needs no check.
pub fn import_seeds(folder: &BankFolder, sources: &[PathBuf]) -> Result<()> {
    let mut vault = folder.vault(&folder.plan()?)?;
    let count: usize = sources.iter().map(|source| vault.import_seeds(source)).sum::<Result<_, _>>()?;
    print(format_args!("Seeds added to vault/: {count}. Back it up, and run `tallow bundles`."))
}
