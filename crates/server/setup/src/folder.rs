//! The operator's folder.

use crate::error::{At, Error};
use crate::people::{ADMIN, AUDITOR};
use crate::{
    ArchiveAccess, Bundle, Kept, NodeSettings, Plan, PlannedArchive, PlannedNode, Roster, SignerKeys, Vault, bundle,
    evidence, files, keys, permit,
};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallow_admin::Permit;
use tallow_cashu::{Hex, Point};
use tallow_curve::schnorr;
use tallow_protocol::{Charter, LastSeen, Member, NodeId, Placement, Role, Timestamp, View};
use tallow_runtime::{Credentials, Identity, Remote, Settings};

pub(crate) const MACHINES: &str = "machines";
const TREASURY: &str = "treasury";
pub(crate) const VAULT: &str = "vault";
const PARTS: [&str; 5] = [VAULT, TREASURY, MACHINES, ADMIN, AUDITOR];
/// Holds a whole new bank while its parts are moved into place.
const STAGED: &str = ".new-bank";
/// A new bank has so many ranges for each store of its largest zone.
pub const RANGES_PER_STORE: usize = 2;

/// A folder with a `bank.toml`, and whichever parts of the bank its user is trusted with.
#[derive(Clone, Debug)]
pub struct BankFolder {
    path: PathBuf,
}

impl BankFolder {
    /// It need not exist yet.
    pub fn new(path: &Path) -> Result<Self, Error> {
        Ok(Self { path: std::path::absolute(path).at(path)? })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where `bank.toml` is.
    pub fn plan_path(&self) -> PathBuf {
        self.path.join("bank.toml")
    }

    /// Reads and checks `bank.toml`.
    pub fn plan(&self) -> Result<Plan, Error> {
        let advice = "there is no bank.toml here; give the bank's folder with --dir, or begin with `tallow example`";
        if self.plan_path().exists() { Plan::read(&self.plan_path()) } else { Err(Error::file(&self.path, advice)) }
    }

    /// Whether a bank was created here, and not merely begun.
    pub fn has_bank(&self) -> bool {
        let has_part = |folder: &Path| PARTS.iter().any(|part| folder.join(part).exists());
        has_part(&self.path) && !has_part(&self.path.join(STAGED))
    }

    /// Creates a bank whose first epoch starts at `now`, or finishes an interrupted call. It never overwrites a bank.
    ///
    /// The sequencers' permits to write their first log last for `start_within`.
    pub fn create_bank(&self, plan: &Plan, now: Timestamp, start_within: Duration) -> Result<(), Error> {
        let _turn =
            fs::File::open(self.plan_path()).and_then(|file| file.lock().map(|()| file)).at(&self.plan_path())?;
        if self.has_bank() {
            return Err(Error::file(&self.path, "it already holds a bank; `tallow apply` changes that one"));
        }
        plan.refuse_hazards(&self.plan_path())?;
        plan.demand_choices(&self.plan_path())?;
        plan.archive.iter().try_for_each(PlannedArchive::create_folder)?;
        let staged = self.path.join(STAGED);
        if !PARTS.iter().any(|part| staged.join(part).exists()) {
            let draft = tempfile::Builder::new().prefix(STAGED).tempdir_in(&self.path).at(&self.path)?;
            let permit = Permit { issued_at: now, expires_at: now.saturating_add(start_within.as_secs()) };
            Self::new(draft.path())?.fill(plan, permit)?;
            files::rename(draft.path(), &staged)?;
        }
        for part in PARTS.iter().filter(|part| staged.join(part).exists()) {
            files::rename(&staged.join(part), &self.path.join(part))?;
        }
        fs::remove_dir(&staged).at(&staged)
    }

    fn fill(&self, plan: &Plan, permit: Permit) -> Result<(), Error> {
        let treasury_key = Hex(keys::create_treasury_key(&self.treasury_key_path())?.public());
        let (keys, roster) = (SignerKeys::generate(), Roster::of_founders(plan));
        let secrets = keys.secrets();
        let charter = Charter { bank: secrets.bank(), unit: plan.unit.clone(), receipt_key: secrets.receipt_key() };
        let (members, now) = (roster.members().to_vec(), permit.issued_at);
        let genesis = View::genesis(
            charter,
            plan.terms.clone(),
            keys.seeds()[0],
            treasury_key,
            members,
            placement(plan, &roster),
            now,
        );
        self.write_bundles(plan, &Vault::create(self.path.join(VAULT), genesis, &keys, &roster)?)?;
        let mut sequencers = plan.nodes.iter().filter(|node| node.role == Role::Sequencer);
        sequencers.try_for_each(|node| permit::write(&self.bundle_path(node), secrets.bank(), permit))
    }

    /// Deletes the permits to create the bank from the bundles here. Call it on any sign that the bank has run.
    pub fn withdraw_permits(&self) -> Result<(), Error> {
        self.node_folders()?.iter().try_for_each(|folder| permit::withdraw(folder))
    }

    /// Opens and locks the vault, and checks that the plan changes nothing that is fixed.
    ///
    /// The vault may be an old one. Check it against the [evidence](Self::evidence) before it writes bundles.
    pub fn vault(&self, plan: &Plan) -> Result<Vault, Error> {
        let mut vault = Vault::open(self.path.join(VAULT))?;
        vault.roster = self.newest_roster(&vault)?;
        vault.roster.refuse_dev(plan, &self.plan_path())?;
        vault.roster.is_real = !plan.dev;
        plan.refuse_other_charter(&vault.genesis.charter, &self.plan_path()).map(|()| vault)
    }

    /// Whether the vault is here, and is not another user's.
    pub fn can_read_vault(&self) -> bool {
        fs::read_dir(self.path.join(VAULT)).is_ok()
    }

    /// The latest view that any part of the folder has, if it holds a bank.
    pub fn known_view(&self) -> Option<View> {
        let genesis = || PARTS.iter().find_map(|part| bundle::read_genesis(&self.path.join(part)).ok());
        self.last_view().ok().flatten().or_else(genesis)
    }

    /// Brings up to date the admin's bundle, and that of each member in the plan. Files that are right are not touched.
    pub fn write_bundles(&self, plan: &Plan, vault: &Vault) -> Result<(), Error> {
        let bank = vault.genesis.charter.bank;
        let (admin, treasury) = (self.path.join(ADMIN), self.treasury_path());
        for folder in self.node_folders()?.iter().chain([&admin, &treasury]) {
            evidence::check_replaceable(folder, vault)?;
        }
        let archive = plan.archive.as_ref().map(|planned| ArchiveAccess::new(planned, vault)).transpose()?;
        let sequencers =
            plan.archive.as_ref().map(|planned| ArchiveAccess::for_sequencer(planned, vault)).transpose()?;
        vault.certify(&admin, Identity::admin(bank))?;
        ArchiveAccess::write(archive.as_ref(), &self.path.join(VAULT))?;
        // Release 0.5.0 kept it there, where its thief could forge a restore.
        ArchiveAccess::write(None, &admin)?;
        bundle::write_genesis(&admin, &vault.genesis)?;
        vault.roster.write(&admin)?;
        crate::last_seen::copy(&self.path.join(VAULT), &admin)?;
        self.certify_people(vault)?;
        if treasury.exists() {
            bundle::write_genesis(&treasury, &vault.genesis)?;
        }

        for node in &plan.nodes {
            let Some(member) = vault.roster.named(&node.name) else { continue };
            let path = self.bundle_path(node);
            vault.certify(&path, Identity { bank, role: member.role, id: member.id })?;
            bundle::write_genesis(&path, &vault.genesis)?;
            let key_source = plan.key_source.clone().filter(|_| member.role == Role::Signer);
            if member.role == Role::Signer && key_source.is_none() {
                vault.keys.write(&path)?;
            }
            let access = match member.role {
                Role::Sequencer => sequencers.as_ref(),
                Role::Store => archive.as_ref(),
                _ => None,
            };
            ArchiveAccess::write(access, &path)?;
            let settings = NodeSettings {
                name: node.name.clone(),
                listen: node.listen,
                metrics_listen: node.metrics_listen,
                listen_name: node.listens_by_name.then(|| node.metrics_address.clone()),
                // Only `tallow dev` writes the bundles of such a plan, and only for a bank that already has it.
                guards_data: !plan.has_hazards(),
                data_dir: node.data_dir.clone(),
                threads: node.threads,
                machine_nodes: plan.nodes.iter().filter(|other| other.machine == node.machine).count(),
                memory_bytes: node.memory_bytes,
                log_budget_bytes: node.log_budget_bytes,
                heal_after: plan.heal_after.filter(|_| member.role == Role::Sequencer),
                trusted_proxies: if member.role == Role::Gateway { plan.trusted_proxies.clone() } else { Vec::new() },
                public_tls: plan.public_tls.clone().filter(|_| member.role == Role::Gateway),
                is_demo: plan.dev && member.role == Role::Gateway,
                seeds: key_source.as_ref().map(|_| vault.keys.seeds()).unwrap_or_default(),
                key_source,
                routes: routes(plan, &vault.roster),
                members: vault.roster.members().to_vec(),
            };
            // Last, because this file is what makes the folder a bundle.
            files::write_json(&path.join(bundle::SETTINGS), &settings)?;
            if settings.key_source.is_some() && path.join(SignerKeys::FILE).exists() {
                files::remove(&path.join(SignerKeys::FILE))?;
            }
        }
        Ok(())
    }

    /// Deletes the bundles of nodes that are not in the plan.
    pub fn remove_old_bundles(&self, plan: &Plan, vault: &Vault) -> Result<(), Error> {
        for path in self.bundle_paths()? {
            if plan.nodes.iter().all(|node| self.bundle_path(node) != path) {
                evidence::check_replaceable(&path, vault)?;
                fs::remove_dir_all(&path).at(&path)?;
                // This fails for a machine that has other nodes, as it should.
                _ = path.parent().map(fs::remove_dir);
            }
        }
        Ok(())
    }

    /// Where a node's bundle is.
    pub fn bundle_path(&self, node: &PlannedNode) -> PathBuf {
        self.path.join(MACHINES).join(&node.machine).join(&node.name)
    }

    /// The bundles of every machine.
    pub fn bundle_paths(&self) -> Result<Vec<PathBuf>, Error> {
        let mut paths = Vec::new();
        for machine in files::list(&self.path.join(MACHINES), |_| true)?.iter().filter(|path| path.is_dir()) {
            paths.extend(Bundle::paths_in(machine)?);
        }
        Ok(paths)
    }

    /// Every folder that is a bundle, or may be part of one.
    pub(crate) fn node_folders(&self) -> Result<Vec<PathBuf>, Error> {
        let folders_in = |parent: &Path| -> Result<Vec<_>, Error> {
            let paths = if parent.exists() { files::list(parent, |_| true)? } else { Vec::new() };
            Ok(paths.into_iter().filter(|path| path.is_dir()).collect())
        };
        let machines = folders_in(&self.path.join(MACHINES))?;
        Ok(machines.iter().map(|machine| folders_in(machine)).collect::<Result<Vec<_>, _>>()?.concat())
    }

    pub(crate) fn treasury_path(&self) -> PathBuf {
        self.path.join(TREASURY)
    }

    /// Whether this archive has the plan's place and key. Only the vault shows which key that is.
    pub fn is_planned(&self, access: &ArchiveAccess, planned: &PlannedArchive) -> Result<bool, Error> {
        let has_key = !self.can_read_vault() || access.has_planned_key(planned, &self.path.join(VAULT))?;
        Ok(access.is_at(planned) && has_key)
    }

    /// The bank's archive, as the vault has it, or else an `admin/` that release 0.5.0 wrote.
    pub fn archive(&self) -> Result<Option<ArchiveAccess>, Error> {
        let own = if self.can_read_vault() { ArchiveAccess::read(&self.path.join(VAULT))? } else { None };
        own.map_or_else(|| ArchiveAccess::read(&self.admin_path()), |own| Ok(Some(own)))
    }

    /// The bank's first view, as `admin/` has it.
    pub fn genesis(&self) -> Result<View, Error> {
        bundle::read_genesis(&self.admin_path())
    }

    /// The furthest commit that commands run from this folder have seen.
    pub fn last_seen(&self) -> Result<Option<LastSeen>, Error> {
        Ok(crate::last_seen::read(&self.admin_path())?.map(|kept| kept.seen))
    }

    /// The view as of that commit, unless an earlier release kept it.
    pub fn last_view(&self) -> Result<Option<View>, Error> {
        Ok(crate::last_seen::read(&self.admin_path())?.and_then(|kept| kept.view))
    }

    /// The nodes that an earlier such view listed, and the last does not.
    pub fn former_members(&self) -> Result<Vec<Member>, Error> {
        Ok(crate::last_seen::read(&self.admin_path())?.map(|kept| kept.former).unwrap_or_default())
    }

    /// Keeps a later one, unless another command has meanwhile kept one that it does not supersede.
    pub fn save_last_seen(&self, mark: &LastSeen, view: &View) -> Result<(), Error> {
        let admin = self.admin_path();
        let _turn = fs::File::open(&admin).and_then(|folder| folder.lock().map(|()| folder)).at(&admin)?;
        let mut former = match crate::last_seen::read(&admin)? {
            Some(kept) if !mark.supersedes(&kept.seen) => return Ok(()),
            Some(kept) => [kept.former, kept.view.map(|view| view.members).unwrap_or_default()].concat(),
            None => Vec::new(),
        };
        former.retain(|node| node.role != Role::Gateway && view.member(node.id).is_none());
        crate::last_seen::write(&admin, mark, view, &former)
    }

    /// Keeps the last mark and view in the vault too, from where a lost `admin/` gets them back. A seed is of no use without
    /// the epochs that it signs for.
    pub fn keep_last_seen_in_vault(&self) -> Result<(), Error> {
        crate::last_seen::copy(&self.admin_path(), &self.path.join(VAULT))
    }

    /// The roster in `admin/`.
    pub fn roster(&self) -> Result<Roster, Error> {
        Roster::read(&self.admin_path())
    }

    /// What the vault keeps, if that is further than what `admin/` does, with the later of their rosters.
    ///
    /// The vault's view is as of the last new seed, and only the roster shows who has been removed since.
    pub fn further_in_vault(&self) -> Result<Option<(Kept, Roster)>, Error> {
        let vault = self.path.join(VAULT);
        let Some(kept) = crate::last_seen::read_further(&vault, &self.admin_path())? else { return Ok(None) };
        let mut roster = Roster::read(&vault)?;
        roster.merge(self.roster()?);
        Ok(Some((kept, roster)))
    }

    /// The key that issues money.
    pub fn treasury_key(&self) -> Result<schnorr::SecretKey, Error> {
        keys::read_treasury_key(&self.treasury_key_path())
    }

    /// The key that signs receipts and payouts, as the treasury was told it when the bank was created.
    pub fn receipt_key(&self) -> Result<Point, Error> {
        Ok(bundle::read_genesis(&self.path.join(TREASURY))?.charter.receipt_key)
    }

    /// Where the treasury keeps its key.
    pub fn treasury_key_path(&self) -> PathBuf {
        self.path.join(TREASURY).join("key.json")
    }
}

/// How an operator with these credentials reaches these members, at the plan's addresses.
pub fn admin_settings(plan: &Plan, credentials: Credentials, members: Vec<Member>) -> Settings {
    let routes = plan.nodes.iter().map(|node| (node.name.clone(), node.address.clone())).collect();
    Settings { credentials, members, routes, threads: 1, remote: Remote::default() }
}

/// The nodes that the plan has moved since the members were told of them.
fn routes(plan: &Plan, roster: &Roster) -> BTreeMap<String, String> {
    let has_moved = |node: &&PlannedNode| roster.named(&node.name).is_some_and(|known| known.address != node.address);
    plan.nodes.iter().filter(has_moved).map(|node| (node.name.clone(), node.address.clone())).collect()
}

fn placement(plan: &Plan, roster: &Roster) -> Placement {
    let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
    let is_spare = |member: &Member| plan.node(&member.name).is_some_and(|node| node.is_spare);
    for store in roster.members().iter().filter(|member| member.role == Role::Store && !is_spare(member)) {
        zones.entry(&store.zone).or_default().push(store.id);
    }
    let zones: Vec<_> = zones.into_values().collect();
    let count = zones.iter().map(Vec::len).max().unwrap_or(1) * RANGES_PER_STORE;
    Placement::even(count.try_into().expect("the plan limits the number of nodes"), &zones)
}
