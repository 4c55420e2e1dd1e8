//! The archive's part in `tallow apply` and `tallow bundles`. The old archive says that the bank is leaving it before any bundle
//! names another, so that no restore from an old plan takes its end for the bank's.

use super::Operator;
use super::drift::{Setting, lifts};
use crate::terminal::print;
use anyhow::{Context, Result, ensure};
use tallow_admin::{ArchiveFacts, Evidence, LeaveArchive, Procedure, ReadArchive, ReadLogEnd, SetArchive, SetAtRisk};
use tallow_archive::{Archive, ArchiveInputCopy};
use tallow_protocol::{Edition, Fingerprint, Generation};
use tallow_setup::{ArchiveAccess, Plan, PlannedArchive, Vault, admin_settings};

pub const UNTOLD: &str = "warning: the bank's earlier archive does not say that the bank has left it, so a restore from there \
    would lose all that follows. In a drill, or if it is only another name of the same bucket or folder, delete nothing. \
    Otherwise delete it once `tallow verify-archive` passes.";

const NEEDED_BY_LIMIT: &str = "`at_risk` is set, so with no archive the bank could commit nothing, and nothing was changed. Only \
    `tallow apply` lifts the limit, and that takes an archive that works.";

/// The key under which the vault notes the archive that it has last applied.
const SETTING: &str = "archive";

const ONLY_APPLY_MOVES: &str = "only `tallow apply` moves the archive, so nothing was changed; if the old one is gone for good, add --without archive";

#[derive(Debug, clap::Args)]
pub struct Without {
    /// Give up an archive that is emptied or gone for good, and begin anew at the `url` in bank.toml
    ///
    /// The old archive is not told. If it comes back as a separate copy, delete it, since a restore from it would lose all that follows.
    #[arg(long, value_name = "WHAT", value_parser = ["archive"])]
    without: Option<String>,
}

impl Without {
    pub fn is_given(&self) -> bool {
        self.without.is_some()
    }

    /// Lets the leader write to the plan's archive though the log has not moved there. Under `at_risk` it could commit no move.
    pub fn begin_anew(&self, operator: &Operator, vault: &Vault) -> Result<()> {
        let Some(planned) = operator.plan.archive.as_ref().filter(|_| self.is_given()) else { return Ok(()) };
        planned.create_folder()?;
        let archive = ArchiveAccess::new(planned, vault)?.open()?;
        let unknown = Edition { generation: Generation { number: u32::MAX, nonce: 0 }, version: 0 };
        let log_end = run_with_vault(operator, vault, ReadLogEnd)?.unwrap_or(unknown);
        archive.probe().and_then(|()| archive.begin_anew(log_end)).with_context(|| cannot_write(&archive))?;
        ArchiveAccess::keep_as_former(None, vault)?;
        let earlier = operator.folder.archive().ok().flatten().and_then(|access| access.open().ok());
        if earlier.is_some_and(|earlier| earlier.fingerprint() != archive.fingerprint()) {
            eprintln!("{UNTOLD}");
        }
        Ok(())
    }
}

/// Has the vault learn of the members that joined after its backup, and of later steps of a rotation of certificates. With the
/// region lost, only the archive knows them, and the restored bank would shut out every node whose bundle lacks them.
pub fn follow_archive(plan: &Plan, vault: &mut Vault) -> Result<()> {
    let Some(planned) = &plan.archive else { return Ok(()) };
    let archive = ArchiveAccess::new(planned, vault)?.open()?;
    // A restore during a move reads an archive that says that it is abandoned.
    match ArchiveInputCopy::open(archive, |call| call(), true, |_| {}) {
        Ok(Some(input_copy)) => {
            let view = &input_copy.summary().ledger.view;
            // A restore can go on without a seed, and says so itself.
            let seen = Evidence { seeds: Vec::new(), ..Evidence::of_log(view) };
            if seen.authorities.is_newer_than(&vault.authorities) {
                vault.authorities = vault.holdings().check(&[seen]).map_err(tallow_setup::Error::from)?;
            }
            vault.roster.follow(view, false);
        }
        Ok(None) => {}
        Err(error) => eprintln!("warning: the members were not compared with those in the archive: {error}"),
    }
    Ok(())
}

/// Refuses to point the nodes of a bank that has no leader at a place with no log. There is nothing to restore from there, and only
/// a leader that still has the old archive can move.
pub fn refuse_empty_place(Operator { folder, plan, .. }: &Operator, vault: &Vault) -> Result<()> {
    let Some((planned, last)) = plan.archive.as_ref().zip(folder.archive()?) else { return Ok(()) };
    let archive = ArchiveAccess::new(planned, vault)?.open()?;
    ensure!(folder.is_planned(&last, planned)? || !archive.tip().is_ok_and(|tip| tip.number == 0), ONLY_APPLY_MOVES);
    Ok(())
}

/// Gives the bundles the plan's credentials for the archive that they name already, if the bucket refuses theirs.
///
/// Under `at_risk` the bank commits nothing until then, so this cannot wait for any step that needs a leader.
pub fn replace_refused_credentials(Operator { folder, plan, .. }: &Operator) -> Result<()> {
    let Some(planned) = plan.archive.as_ref().filter(|planned| planned.s3.is_some()) else { return Ok(()) };
    if folder.replace_refused_credentials(planned, &folder.vault(plan)?)? {
        print(
            "The bucket refuses the nodes' credentials, so the bundles now have those in bank.toml. Copy machines/ to the \
             machines now; if this command gives up meanwhile, run it again.",
        )?;
    }
    Ok(())
}

/// Refuses to take away the archive of a real bank, or of one with a limit. Without a leader, the archive and the limit are
/// taken from the last plan that was written here.
pub fn keep_needed_archive(Operator { folder, plan, .. }: &Operator) -> Result<()> {
    if plan.archive.is_none()
        && let Some(last) = folder.archive()?
    {
        plan.demand_archive(&folder.plan_path())?;
        ensure!(last.at_risk.is_none(), NEEDED_BY_LIMIT);
    }
    Ok(())
}

/// Compares an archive and its `at_risk`.
pub fn settings(bank: (Option<Fingerprint>, Option<u64>), plan: (Option<Fingerprint>, Option<u64>)) -> [Setting; 2] {
    fn setting<T: ToString>(key: &'static str, values: [Option<T>; 2]) -> Setting {
        let [in_bank, in_plan] = values.map(|value| value.map_or("none".into(), |it| it.to_string()));
        Setting { key, in_bank, in_plan, is_lifted: false }
    }
    [
        setting(SETTING, [bank.0, plan.0]),
        Setting { is_lifted: lifts(bank.1, plan.1), ..setting("archive.at_risk", [bank.1, plan.1]) },
    ]
}

fn cannot_write(archive: &Archive) -> String {
    format!("cannot write to {}, so nothing was changed", archive.url())
}

/// Refuses an access key that the S3 server does, since the nodes would take it up from the bundles. It writes nothing.
/// A server that is only down says nothing of the key, and must hold up no remedy.
pub fn try_access_key(archive: &Archive, plan: &Plan) -> Result<()> {
    if plan.archive.as_ref().is_some_and(|planned| planned.folder().is_none())
        && let Err(tallow_archive::Error::Bucket(error)) = archive.tip()
        && error.kind() == std::io::ErrorKind::PermissionDenied
    {
        let advice = "put a working access key in the `credentials` file, and run `tallow apply`";
        return Err(error).with_context(|| format!("{}; {advice}", cannot_write(archive)));
    }
    Ok(())
}

/// From the archive that the bank has to the one in its plan.
pub struct Change {
    old: ArchiveFacts,
    /// The access to the archive that the log names, if this folder has had that.
    former: Option<ArchiveAccess>,
    new: Option<Archive>,
    /// Whether the bundles here reach the new archive in just the same way, with the same credentials.
    is_bundled: bool,
    /// Whether the log's move is to the archive that this folder has last applied.
    is_own_move: bool,
    new_at_risk: Option<u64>,
    /// Whether the plan begins a new key, and the vault has no secret yet to keep that from a thief of a signer.
    lacks_secret: bool,
}

impl Change {
    pub fn work_out(operator: &Operator, vault: &Vault) -> Result<Self> {
        let plan = &operator.plan;
        let mut old = run_with_vault(operator, vault, ReadArchive)?;
        ensure!(
            old.named.is_none() || plan.archive.is_some() || plan.declines_archive && plan.dev,
            "the bank has an archive and bank.toml names none, so nothing was changed. Use the newer bank.toml. Only a bank \
             with `dev = true` may stop archiving, by `archive = \"none\"` under [bank]."
        );
        let access = plan.archive.as_ref().map(|planned| ArchiveAccess::new(planned, vault)).transpose()?;
        let bundled =
            plan.nodes.iter().find_map(|node| ArchiveAccess::read(&operator.folder.bundle_path(node)).ok()?);
        let is_bundled = access.as_ref().zip(bundled).is_some_and(|(access, bundled)| access.calls_like(&bundled));
        let new = access.as_ref().map(ArchiveAccess::open).transpose()?;
        let target = new.as_ref().map(Archive::fingerprint);
        // Release 0.5.0 named no server, so the plan's is the bank's.
        if new.as_ref().zip(old.named).is_some_and(|(new, named)| new.is_named(named)) {
            old.named = target;
        }
        let new_at_risk = plan.archive.as_ref().and_then(|planned| planned.at_risk);
        // A drill takes up no archive, so there is nothing to change, and nothing may be tried.
        if old.is_drill {
            (old.named, old.at_risk) = (target, new_at_risk);
        }
        let is_bundled = is_bundled || old.is_drill;
        let is_in_use = [old.named, old.next.flatten(), old.used.as_ref().map(|it| it.fingerprint)].contains(&target);
        let has_had_key = |access: &ArchiveAccess| {
            operator.folder.archive().is_ok_and(|last| last.is_some_and(|it| it.has_key_of(access)))
        };
        let lacks_secret =
            !vault.has_archive_secret() && !is_in_use && access.as_ref().is_some_and(|it| !has_had_key(it));
        let is_named = |it: &ArchiveAccess| old.named.is_some_and(|named| it.open().is_ok_and(|it| it.is_named(named)));
        let known = [operator.folder.archive().ok().flatten(), ArchiveAccess::former(vault)?];
        let former = known.into_iter().flatten().find(is_named);
        let agreed = vault.roster.agreed.get(SETTING);
        let is_own_move = old.next.flatten().is_some_and(|next| agreed == Some(&next.to_string()));
        Ok(Self { old, former, is_own_move, new, is_bundled, new_at_risk, lacks_secret })
    }

    /// Gives the vault of a bank from before release 0.6.0 its secret, if a new key begins. That changes the key, so it comes
    /// before anything is written to the archive.
    pub fn with_secret(self, plan: &Plan, vault: &mut Vault) -> Result<Self> {
        let Some(planned) = plan.archive.as_ref().filter(|_| self.lacks_secret) else { return Ok(self) };
        vault.add_archive_secret(planned.key_number)?;
        print(
            "vault/ has a new secret for the archive's key. Back it up again: no earlier copy opens the new archive.",
        )?;
        Ok(Self { new: Some(ArchiveAccess::new(planned, vault)?.open()?), lacks_secret: false, ..self })
    }

    fn target(&self) -> Option<Fingerprint> {
        self.new.as_ref().map(Archive::fingerprint)
    }

    fn is_needed(&self) -> bool {
        self.old.named != self.target() || self.old.next.is_some()
    }

    /// Whether the leader takes up the new archive by itself, as it does after a restore from a copy.
    fn has_arrived(&self) -> bool {
        self.old
            .used
            .as_ref()
            .is_some_and(|used| Some(used.fingerprint) == self.target() && used.position > 0 && !used.is_abandoned)
    }

    /// Whether the leader has the plan's archive in its bundle, and ends the move there by itself.
    fn is_under_way(&self) -> bool {
        let is_used = self.old.used.as_ref().is_some_and(|used| Some(used.fingerprint) == self.target());
        is_used && self.old.next == Some(self.target()) && self.old.named.is_some_and(|it| Some(it) != self.target())
    }

    fn must_leave(&self, without: &Without) -> bool {
        let is_left = self.is_under_way() || self.old.next.is_none() && self.has_arrived();
        self.is_needed() && !without.is_given() && !is_left
    }

    /// The stores read the rest of a restore from whichever archive their bundles name, and only the leader's has it.
    pub fn refuse_during_restore(&self, without: &Without) -> Result<()> {
        let known = [self.old.named, self.old.used.as_ref().map(|used| used.fingerprint)];
        ensure!(
            !self.old.is_restoring || self.new.is_some() && known.contains(&self.target()) || without.is_given(),
            "the stores are still reading the rest of a restore from the archive, so nothing was changed. Change its `url`, \
             `endpoint` or `key_number` once `tallow status` shows no alarm about the restore. Its access key can be replaced now."
        );
        Ok(())
    }

    /// `tallow bundles` commits nothing, and so cannot tell the old archive.
    pub fn refuse_move(&self, vault: &Vault, without: &Without) -> Result<()> {
        self.refuse_during_restore(without)?;
        ensure!(self.new.is_some() || self.old.at_risk.is_none(), NEEDED_BY_LIMIT);
        ensure!(self.old.named.is_none() || !self.must_leave(without), ONLY_APPLY_MOVES);
        self.keep_former(vault, without)
    }

    /// For a command that writes bundles for another purpose, and so must leave the nodes on their archive.
    pub fn refuse_any(&self, vault: &Vault) -> Result<()> {
        let is_used = self.old.used.as_ref().is_some_and(|used| Some(used.fingerprint) == self.target());
        ensure!(
            !self.is_needed() || is_used,
            "the archive in bank.toml is not the bank's, so nothing was changed; first run `tallow apply`, or use the bank.toml \
             that was last applied"
        );
        self.keep_former(vault, &Without { without: None })
    }

    pub fn try_access_key(&self, plan: &Plan) -> Result<()> {
        self.new.iter().try_for_each(|archive| try_access_key(archive, plan))
    }

    pub fn settings(&self) -> [Setting; 2] {
        // A leader writes to a new bank's archive a moment before it names it.
        let begun = self.old.used.as_ref().filter(|used| !used.is_misplaced).map(|used| used.fingerprint);
        let in_bank =
            if self.is_under_way() || self.is_own_move { self.old.next.flatten() } else { self.old.named.or(begun) };
        settings((in_bank, self.old.at_risk), (self.target(), self.new_at_risk))
    }

    pub fn describe(&self) -> Result<()> {
        match self.new_at_risk {
            _ if self.new_at_risk == self.old.at_risk => {}
            Some(limit) => print(format_args!("let payments worth at most {limit} be unarchived"))?,
            None => print("lift the limit on unarchived payments")?,
        }
        match &self.new {
            _ if !self.is_needed() => Ok(()),
            Some(archive) => print(format_args!("archive to {}", archive.url())),
            None => print("stop archiving"),
        }
    }

    /// Tries a new archive or access key before any node is told of it, since the core system would wait for one that does not work.
    /// This computer need not have a folder that the bank uses already.
    pub fn prepare(&self, plan: &Plan) -> Result<()> {
        let is_untried = self.is_needed() || !self.is_bundled;
        let Some((archive, planned)) = self.new.as_ref().zip(plan.archive.as_ref()).filter(|_| is_untried) else {
            return Ok(());
        };
        planned.create_folder()?;
        if self.old.named != self.target() || PlannedArchive::folder(planned).is_none_or(|folder| folder.exists()) {
            let end = archive.probe().and_then(|()| archive.tip()).with_context(|| cannot_write(archive))?.state;
            ensure!(
                [end.fence, end.lineage.generation].into_iter().all(|generation| self.old.lineage.includes(generation)),
                "{} holds another history of this bank, such as a drill's, which would stop it, so nothing was changed",
                archive.url()
            );
        }
        Ok(())
    }

    /// Comes before the bundles are written, since a leader with a limit and no archive commits nothing.
    pub fn lift_limit(&self, operator: &Operator, vault: &Vault) -> Result<()> {
        if self.old.at_risk.is_some() && self.new_at_risk.is_none() {
            run_with_vault(operator, vault, SetAtRisk(None))?;
        }
        Ok(())
    }

    /// Has the next bundles name the archive that the bank is leaving, if it is leaving one. Every command that writes bundles must,
    /// since any operator's folder may write them during a move.
    fn keep_former(&self, vault: &Vault, without: &Without) -> Result<()> {
        let is_leaving = self.old.named.zip(self.target()).is_some_and(|(named, target)| named != target)
            && (self.must_leave(without) || self.is_under_way() && !without.is_given());
        ensure!(
            !is_leaving || self.former.is_some(),
            "vault/ lacks the archive that the bank is leaving, and needs until the new one is complete, so nothing was changed. \
             Use a vault/ that has named that one, or if it is gone for good, run `tallow bundles --without archive`"
        );
        Ok(ArchiveAccess::keep_as_former(self.former.as_ref().filter(|_| is_leaving), vault)?)
    }

    /// Comes before the bundles are written, while the leader can still write to the old archive.
    pub fn leave(&self, operator: &Operator, vault: &Vault, without: &Without) -> Result<()> {
        let ArchiveFacts { named, next, used, .. } = &self.old;
        self.keep_former(vault, without)?;
        if !self.must_leave(without) {
            if named.is_some() && self.new.is_none() {
                eprintln!("{UNTOLD}");
            }
            return Ok(());
        }
        let needs_no_word = named.is_none() || *named == self.target() || next.is_some_and(|next| next != *named);
        ensure!(
            needs_no_word || used.as_ref().map(|used| used.fingerprint) == *named,
            "the leader's bundle lacks the archive that the bank is to leave. Apply a bank.toml that names that one first, \
             or if it is gone for good, add --without archive"
        );
        if let Some(archive) = self.new.as_ref().filter(|_| *named != self.target()) {
            archive.reserve().with_context(|| cannot_write(archive))?;
        }
        run_with_vault(operator, vault, LeaveArchive(self.target()))
    }

    /// The bundles must have been written.
    pub fn carry_out(&self, operator: &Operator, vault: &Vault) -> Result<()> {
        if self.is_needed() {
            print("Now copy machines/ to the machines; each node takes up the change of archive by itself.")?;
            let planned = operator.plan.nodes.iter().map(|node| node.name.clone()).collect();
            operator.run(SetArchive { to: self.target(), planned })?;
            match operator.run(ReadArchive)?.next {
                Some(_) => print(
                    "The bank uses both archives until the stores have filled the new one. Keep the old one until \
                     `tallow status` shows no alarm about the archive.",
                )?,
                None => ArchiveAccess::keep_as_former(None, vault)?,
            }
        }
        if self.new_at_risk != self.old.at_risk {
            operator.run(SetAtRisk(self.new_at_risk))?;
        }
        if self.is_needed() {
            print("Back up bank.toml again, since a restore finds the archive by it.")?;
        }
        Ok(())
    }
}

/// Uses the vault's certificate, since admin/ may not have been written yet.
fn run_with_vault<P: Procedure + 'static>(operator: &Operator, vault: &Vault, procedure: P) -> Result<P::Output> {
    let credentials = vault.admin_credentials(&vault.authorities)?;
    operator.run_as(admin_settings(&operator.plan, credentials, vault.roster.members().into()), procedure)
}
