//! The commands that act on a running bank. Each is a procedure from `tallow_admin`, on the same driver as a node.

pub mod apply;
pub mod keys;
mod page;
pub mod recover;
pub mod status;
pub mod time;
pub mod vault;

use anyhow::Result;
use std::fmt::Display;
use std::io::Write;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tallow_admin::{Admin, Audit, Procedure, Progress, Verdict};
use tallow_protocol::{Machine, Member};
use tallow_runtime::{Driver, Settings, block_on, new_context};
use tallow_setup::{BankFolder, Plan};

const PATIENCE: Duration = Duration::from_secs(30);
/// Progress is shown no more often than this, so a quick procedure shows none.
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

/// Prints a line. Unlike `println!`, it treats a closed pipe as an error, not a bug.
pub fn print(line: impl Display) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{line}")?)
}

/// Someone with the admin's bundle.
#[derive(Clone)]
pub struct Operator {
    pub folder: BankFolder,
    pub plan: Plan,
    /// How long a procedure may stand still.
    pub patience: Duration,
    /// Whether to leave the folder exactly as it is.
    pub is_dry_run: bool,
}

impl Operator {
    pub fn open(folder: BankFolder) -> Result<Self> {
        Ok(Self { plan: folder.plan()?, folder, patience: PATIENCE, is_dry_run: false })
    }

    /// Runs a procedure, and shows its progress on standard error.
    pub fn run<P: Procedure + 'static>(&self, procedure: P) -> Result<P::Output> {
        self.run_as(self.folder.admin(&self.plan)?, procedure)
    }

    /// Like [`Self::run`], with other credentials and members than those in `admin/`.
    pub fn run_as<P: Procedure + 'static>(&self, settings: Settings, procedure: P) -> Result<P::Output> {
        let (mut shown, mut shown_at) = (Progress::default(), Instant::now());
        let show = move |progress: &Progress| {
            if *progress != shown && shown_at.elapsed() >= PROGRESS_EVERY {
                eprintln!("  {progress}");
                (shown, shown_at) = (progress.clone(), Instant::now());
            }
        };
        Ok(self.drive(settings, procedure, show)?.finish()?)
    }

    pub fn quietly<P: Procedure + 'static>(&self, procedure: P) -> Result<P::Output> {
        Ok(self.drive(self.folder.admin(&self.plan)?, procedure, |_| {})?.finish()?)
    }

    /// The members that have a bundle.
    pub fn roster(&self) -> Result<Vec<Member>> {
        Ok(self.folder.admin(&self.plan)?.members)
    }

    fn drive<P: Procedure + 'static>(
        &self,
        settings: Settings,
        procedure: P,
        mut show: impl FnMut(&Progress) + 'static,
    ) -> Result<Admin<P>> {
        let settings = block_on(async {
            settings.look_up_members().await;
            settings
        })?;
        let seen = self.folder.last_seen()?;
        let admin = Admin::new(procedure, settings.members.clone()).with_patience(self.patience).with_mark(seen);
        let driver = Driver::new(admin, new_context(), settings);
        let (handle, version_conflict) = (driver.handle(), driver.version_conflict());
        let handle = block_on(async move {
            let watch = async {
                loop {
                    tokio::time::sleep(PROGRESS_EVERY / 4).await;
                    handle.peek(|admin| show(admin.progress()));
                }
            };
            tokio::select! { _ = driver.run() => {}, () = watch => {} }
            handle
        })?;
        let admin = handle.into_machine().expect("the driver has ended");
        if admin.is_ready() && !self.is_dry_run {
            crate::setup::withdraw_permits(&self.folder);
        }
        // The folder may be read-only, and the mark is only a last line of defence.
        if let Some(mark) = admin.new_mark().filter(|_| !self.is_dry_run) {
            self.folder.save_last_seen(mark).ok();
        }
        match version_conflict.get() {
            Some(conflict) if !admin.has_heard_a_sequencer() => Err(conflict.into()),
            _ => Ok(admin),
        }
    }
}

pub fn load(args: &tallow_load::Args) -> Result<()> {
    let bank = |path| -> Result<_> {
        let folder = BankFolder::new(path)?;
        let plan = folder.plan()?;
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

pub fn audit(folder: BankFolder, json: bool) -> Result<ExitCode> {
    let report = Operator::open(folder)?.run(Audit::new())?;
    print(if json { serde_json::to_string_pretty(&report)? } else { report.to_string() })?;
    Ok(if report.verdict == Verdict::Pass { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
