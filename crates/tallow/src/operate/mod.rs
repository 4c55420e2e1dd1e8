//! The commands that act on a running bank. Each is a procedure from `tallow_admin`, on the same driver as a node.

pub mod apply;
pub mod archive;
mod archive_change;
mod drift;
pub mod keys;
mod members;
pub mod mints;
pub mod operators;
mod page;
mod presence;
pub mod recover;
pub mod revoke;
mod shares;
pub mod statement;
pub mod status;
pub mod terms;
pub mod time;
pub mod trace;
mod traffic;
pub mod upgrade;
pub mod vault;

use crate::terminal::print;
use anyhow::{Result, anyhow};
use std::process::ExitCode;
use std::sync::Once;
use std::time::{Duration, Instant};
use tallow_admin::{Admin, Audit, AwaitArchive, Procedure, Progress, Verdict};
use tallow_protocol::{Machine, Member, Role, View};
use tallow_runtime::{Driver, Rejection, Settings, block_on, new_context};
use tallow_setup::{BankFolder, Plan};

const PATIENCE: Duration = Duration::from_secs(30);
/// Progress is shown no more often than this, so a quick procedure shows none.
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

/// Someone with a certificate for commands.
#[derive(Clone)]
pub struct Operator {
    pub folder: BankFolder,
    pub plan: Plan,
    /// The certificate to use, if not [the usual one](BankFolder::role).
    pub role: Option<Role>,
    /// How long a procedure may stand still.
    pub patience: Duration,
    /// Whether to leave the folder exactly as it is.
    pub is_dry_run: bool,
}

/// Whether a command shows the bank the folder's mark, and keeps a new one.
#[derive(Clone, Copy, PartialEq)]
enum Marks {
    Exchanged,
    Withheld,
}

impl Operator {
    pub fn open(folder: BankFolder) -> Result<Self> {
        folder.plan().map(|plan| Self::with_plan(folder, plan)).map_err(Into::into)
    }

    pub fn with_plan(folder: BankFolder, plan: Plan) -> Self {
        Self { plan, folder, role: None, patience: PATIENCE, is_dry_run: false }
    }

    /// The same operator with the certificate of `admin/` or of the vault.
    pub fn acting_as(&self, role: Role) -> Result<Self> {
        let folder = self.folder.path().display();
        anyhow::ensure!(self.folder.holds(role), "this takes {}/, which is not in {folder}", role.name());
        Ok(Self { role: Some(role), ..self.clone() })
    }

    /// Runs a procedure, and shows its progress on standard error.
    pub fn run<P: Procedure + 'static>(&self, procedure: P) -> Result<P::Output> {
        self.drive(None, Marks::Exchanged, procedure, show_progress())
    }

    /// Like [`Self::run`], with other credentials and members than those in `admin/`. Nodes that refuse those
    /// credentials count as silent, since only the caller can say why they might.
    pub fn run_as<P: Procedure + 'static>(&self, settings: Settings, procedure: P) -> Result<P::Output> {
        self.drive(Some(settings), Marks::Exchanged, procedure, show_progress())
    }

    /// Like [`Self::run_as`], for nodes that may be of the bank from which this one was restored. Its mark would stop them.
    pub fn probe<P: Procedure + 'static>(&self, settings: Settings, procedure: P) -> Result<P::Output> {
        self.drive(Some(settings), Marks::Withheld, procedure, show_progress())
    }

    pub fn quietly<P: Procedure + 'static>(&self, procedure: P) -> Result<P::Output> {
        self.drive(None, Marks::Exchanged, procedure, |_| {})
    }

    /// Runs a procedure that changes the bank, and [waits](Self::await_archive) until that is archived.
    pub fn change<P: Procedure + 'static>(&self, procedure: P) -> Result<P::Output> {
        let output = self.run(procedure)?;
        self.await_archive().map(|()| output)
    }

    /// Call it before saying that a change is made, so that no loss of the region can undo what an operator relies on.
    pub fn await_archive(&self) -> Result<()> {
        // The plan may be older than the bank's archive, so only the log can say that there is none.
        Self { patience: PATIENCE, ..self.clone() }.run(AwaitArchive::default())
    }

    /// The members that have a bundle.
    pub fn roster(&self) -> Result<Vec<Member>> {
        Ok(self.folder.admin(&self.plan)?.members)
    }

    /// `admin/` may be older than `bank.toml`, so the sequencers that only the plan names are asked for their ids.
    fn own_settings(&self) -> Result<Settings> {
        let mut settings = self.folder.settings_as(self.role.unwrap_or_else(|| self.folder.role()), &self.plan)?;
        let sequencers = self.plan.nodes.iter().filter(|node| node.role == Role::Sequencer);
        let new: Vec<_> = sequencers.filter(|node| settings.members.iter().all(|it| it.name != node.name)).collect();
        for (node, report) in new.iter().zip(vault::ask_keys(new.iter().copied())) {
            let is_unknown = |id| settings.members.iter().all(|member| member.id != id);
            let report = report.filter(|it| it.bank == settings.credentials.identity().bank && is_unknown(it.id));
            settings.members.extend(report.map(|report| node.applicant().with_id(report.id)));
        }
        Ok(settings)
    }

    /// A vault that has just been restored has no `admin/` beside it yet. A drill's mark would stop the real bank.
    fn keeps_marks_of(&self, view: &View) -> bool {
        let has_place = self.folder.holds(Role::Admin) || self.folder.holds(Role::Operator);
        has_place && !self.is_dry_run && !view.is_drill()
    }

    fn drive<P: Procedure + 'static>(
        &self,
        other_settings: Option<Settings>,
        marks: Marks,
        procedure: P,
        mut show: impl FnMut(&Progress) + 'static,
    ) -> Result<P::Output> {
        let is_own_certificate = other_settings.is_none();
        let settings = other_settings.map_or_else(|| self.own_settings(), Ok)?;
        let settings = block_on(async {
            settings.look_up_members().await;
            settings
        })?;
        let seen = self.folder.last_seen()?.filter(|_| marks == Marks::Exchanged);
        let admin = Admin::new(procedure, settings.members.clone()).with_patience(self.patience).with_mark(seen);
        let admin = admin.with_role(settings.credentials.identity().role);
        let sequencers = settings.members.iter().filter(|member| member.role == Role::Sequencer);
        let sequencers: Vec<_> = sequencers.cloned().collect();
        let driver = Driver::new(admin, new_context(), settings);
        let (handle, rejections) = (driver.handle(), driver.rejections());
        let majority = sequencers.len() / 2 + 1;
        let rejecting = move || -> Vec<_> {
            let all = sequencers.iter().filter_map(|it| Some((it.name.clone(), *rejections.borrow().get(&it.id)?)));
            all.filter(|(_, why)| is_own_certificate || *why != Rejection::Certificate).collect()
        };
        let (handle, rejecting) = block_on(async move {
            let watch = async {
                // Without most of the sequencers there is no leader to wait for.
                while rejecting().len() < majority {
                    tokio::time::sleep(PROGRESS_EVERY / 4).await;
                    handle.peek(|admin| show(admin.progress()));
                }
            };
            tokio::select! { _ = driver.run() => {}, () = watch => {} }
            (handle, rejecting())
        })?;
        let admin = handle.into_machine().expect("the driver has ended");
        if admin.is_ready() && !self.is_dry_run {
            crate::setup::withdraw_permits(&self.folder);
        }
        // A full or read-only disk must not keep an operator from looking at the bank or mending it.
        if let Some((mark, view)) =
            admin.new_mark().filter(|(_, view)| marks == Marks::Exchanged && self.keeps_marks_of(view))
            && let Err(error) = self.folder.save_last_seen(mark, view)
        {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                eprintln!("warning: the bank's mark was not kept, so this folder cannot expose a restore: {error}");
            });
        }
        let cause = explain(&rejecting).filter(|_| rejecting.len() >= majority || !admin.has_heard_a_sequencer());
        cause.map_or_else(|| Ok(admin.finish()?), Err)
    }
}

fn show_progress() -> impl FnMut(&Progress) {
    let (mut shown, mut shown_at) = (Progress::default(), Instant::now());
    move |progress: &Progress| {
        if *progress != shown && shown_at.elapsed() >= PROGRESS_EVERY {
            eprintln!("  {progress}");
            (shown, shown_at) = (progress.clone(), Instant::now());
        }
    }
}

/// Why nodes that are running have turned a command away, if any has.
fn explain(rejections: &[(String, Rejection)]) -> Option<anyhow::Error> {
    let refusing = rejections.iter().filter(|(_, why)| *why == Rejection::Certificate).map(|(name, _)| name.as_str());
    Some(match rejections.first()?.1 {
        Rejection::Version(conflict) => conflict.into(),
        Rejection::Certificate => anyhow!(
            "your certificate was refused by {}, or theirs is from an authority that admin/ does not know. You \
             may have been removed as an operator. If the \
             certificates were rotated, copy admin/ from whoever did that, or run `tallow bundles` beside the vault. \
             If those machines were restored from before that, copy machines/ to them and run `tallow recover`",
            refusing.collect::<Vec<_>>().join(", ")
        ),
    })
}

pub fn load(args: &tallow_load::Args) -> Result<()> {
    let bank = |path| -> Result<_> {
        let folder = BankFolder::new(path)?;
        let plan = folder.plan()?;
        anyhow::ensure!(
            plan.dev || args.may_issue_real_money(),
            "this bank lacks `dev = true`, so the coins that fund the load would be real money, which nobody collects. \
             A flood needs a bank for trials, and any other load needs that or --real-money"
        );
        Ok(tallow_load::OwnBank {
            gateways: plan.urls,
            authority: plan.public_authority,
            treasury: folder.treasury_key()?,
            is_dev: plan.dev,
        })
    };
    tallow_load::run(args, args.dir().map(bank).transpose()?)?;
    args.dir().map(BankFolder::new).transpose()?.inspect(crate::setup::withdraw_permits);
    Ok(())
}

pub fn audit(folder: BankFolder, recounts: bool, json: bool) -> Result<ExitCode> {
    let report = Operator::open(folder)?.run(if recounts { Audit::recounting() } else { Audit::new() })?;
    print(if json { serde_json::to_string_pretty(&report)? } else { report.to_string() })?;
    Ok(if report.verdict == Verdict::Pass { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
