//! A whole bank on this machine. It takes the same path as any other: a plan, bundles and a supervisor.

mod cluster;
mod local;
mod markers;
mod outage;
mod plan;

use crate::follower::follow_parent;
use crate::node::format::{self, USED_PERMITS};
use crate::operate::vault;
use crate::probe::Readiness;
use crate::supervisor::Supervisor;
use crate::{logs, node, probe, setup};
use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
pub use cluster::{Cluster, ClusterNode};
pub use local::{LocalBank, Process};
use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tallow_admin::Refusal;
use tallow_protocol::Role;
use tallow_runtime::block_on;
use tallow_setup::{BankFolder, Bundle, write_atomically};
use tracing::level_filters::LevelFilter;

/// Is there from before `bank.toml` is written until the bank is made, so that a second run can finish.
const UNFINISHED: &str = ".unfinished";
/// How long an interrupted first start can be finished.
const START_WITHIN: Duration = Duration::from_secs(3 * 24 * 60 * 60);
/// After this long, a bank that answers is announced even though some of its nodes are not ready.
const STRAGGLER_TIME: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The bank's folder
    #[arg(long)]
    dir: PathBuf,
    /// The first of up to 100 ports, or 0 for any that are free [default: as last time, or 3338]
    #[arg(long)]
    port: Option<u16>,
    // It lets a test choose when a node comes back. There is no gain to measure. It is off since a trial bank should
    // outlive a crash, so turn it on to make faults by hand. `tallow dev` is in journal/setting-up.md.
    /// Leave dead nodes dead
    #[arg(long)]
    no_restart: bool,
    /// Archive the bank here, such as file:///folder, from now on [default: as last time, or no archive]
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// Threads of each signer [default: from the cores that this process may use]
    #[arg(long)]
    signer_threads: Option<NonZeroUsize>,
    /// The signers' curve arithmetic, as for `tallow node` [default: the fastest that runs here]
    #[arg(long, value_parser = node::arithmetic)]
    arithmetic: Option<tallow_curve::Backend>,
    /// Threads of each gateway [default: likewise]
    #[arg(long)]
    gateway_threads: Option<NonZeroUsize>,
    /// The memory budget of each store [default: 1 GiB]
    #[arg(long)]
    store_memory: Option<ByteSize>,
    #[command(flatten, next_help_heading = "For a new bank")]
    new: plan::NewBank,
}

pub fn run(options: Options) -> Result<()> {
    follow_parent();
    let folder = BankFolder::new(&options.dir)?;
    let path = folder.path().to_owned();
    fs::create_dir_all(path.join("logs")).with_context(|| format!("cannot create {}", path.display()))?;
    let lock = File::open(&path)?;
    lock.try_lock().map_err(|_| anyhow!("another `tallow dev` is running in {}", path.display()))?;
    Cluster::remove(&path)?;
    let _ports = prepare(&folder, &options)?;

    logs::start("supervisor", LevelFilter::INFO);
    if let Err(error) = markers::renew(&path) {
        tracing::warn!(%error, "cannot make a new folder for the sequencers' markers");
    }
    let outcome = block_on(supervise(folder.clone(), options))?;
    Cluster::remove(&path)?;
    outcome
}

/// Creates the bank if there is none, and moves it to the ports asked for.
fn prepare(folder: &BankFolder, options: &Options) -> Result<plan::Ports> {
    let unfinished = folder.path().join(UNFINISHED);
    let is_new = !folder.has_bank();
    if is_new {
        let has_data = folder.path().join("data").exists();
        ensure!(!has_data, "{} holds data but no bank; use an empty folder", folder.path().display());
        ensure!(unfinished.exists() || !folder.plan_path().exists(), "there is a bank.toml; run `tallow init` for it");
        let text = options.new.plan()?;
        write_atomically(&unfinished, b"")?;
        write_atomically(&folder.plan_path(), text.as_bytes())?;
    }
    ensure!(folder.plan()?.dev, "this is not a dev bank; run its machines with `tallow start`");
    options.archive.iter().try_for_each(|url| plan::set_archive(folder, url))?;
    let ports = plan::claim_ports(folder, options.port)?;
    if is_new {
        setup::create_bank(folder, START_WITHIN)?;
    }
    if unfinished.exists() {
        fs::remove_file(&unfinished)?;
    }
    let plan = folder.plan()?;
    options.new.warn_unless_like(&plan);
    vault::refresh_stopped(folder, &plan)?;
    // A bank that was made a moment ago has no copies, so it need leave no record on the machine.
    let used_permits = (!is_new).then_some(Path::new(USED_PERMITS));
    for bundle in folder.bundle_paths()?.iter().map(|path| Bundle::open(path)) {
        let bundle = bundle?;
        if bundle.member.role == Role::Sequencer
            && let Err(refusal) = format::format(&bundle, used_permits)?
            && !matches!(refusal, Refusal::InUse | Refusal::NoPermit)
        {
            eprintln!("warning: {}", format::explain(&bundle.member.name, refusal));
        }
    }
    Ok(ports)
}

async fn supervise(folder: BankFolder, options: Options) -> Result<()> {
    let (restarts, node_count) = (!options.no_restart, folder.plan()?.nodes.len());
    let arguments = move |bundle: &Bundle| arguments(bundle, &options, node_count);
    let mut supervisor = Supervisor::new(restarts, Some(folder.path().join("logs")), Box::new(arguments))?;
    let (began, mut announced, mut complained) = (Instant::now(), false, false);
    loop {
        // `tallow apply` may be deleting a machine's folder.
        let changed = folder.bundle_paths().is_ok_and(|paths| supervisor.tend(&paths));
        if !announced && let Err(error) = outage::answer(&folder, &supervisor) {
            tracing::warn!(%error, "cannot confirm that the disks are current");
        }
        if announced && changed {
            Cluster::of(folder.path(), &supervisor).write(folder.path())?;
        } else if !announced && answers(&supervisor, began) {
            if let Err(error) = outage::tell_time(&folder, &supervisor) {
                eprintln!("Wallets make no locks until you run `tallow confirm-time`: {error}");
            }
            let cluster = Cluster::of(folder.path(), &supervisor);
            cluster.write(folder.path())?;
            let (gateways, dir) = (cluster.gateways.join(" "), folder.path().display());
            eprintln!("The bank is open at {gateways}\nGet money with:  tallow issue --dir {:?} 100", folder.path());
            eprintln!("Its nodes log to {dir}/logs. Ctrl-C stops them.");
            announced = true;
        } else if !announced && !complained && began.elapsed() > STRAGGLER_TIME {
            let dir = folder.path().display();
            eprintln!("The bank does not answer yet. See `tallow status --dir {dir}`, and the logs in {dir}/logs.");
            complained = true;
        }
        if !supervisor.wait(Duration::from_millis(if announced { 500 } else { 50 })).await {
            return Ok(());
        }
    }
}

fn arguments(bundle: &Bundle, options: &Options, node_count: usize) -> Vec<String> {
    let role = bundle.member.role;
    let asked = match role {
        Role::Signer => options.signer_threads,
        Role::Gateway => options.gateway_threads,
        _ => None,
    };
    let threads = asked.map(NonZeroUsize::get).or(bundle.settings.threads);
    let threads = threads.unwrap_or_else(|| node::thread_share(role, node::cores(), node_count));
    let mut arguments = vec![format!("--threads={threads}")];
    let arithmetic = options.arithmetic.filter(|_| role == Role::Signer);
    arguments.extend(arithmetic.map(|backend| format!("--arithmetic={}", backend.name())));
    let memory = options.store_memory.filter(|_| role == Role::Store);
    arguments.extend(memory.map(|size| format!("--memory={}", size.as_u64())));
    arguments.extend(markers::memory_dir(&options.dir, bundle).map(|path| format!("--memory-dir={}", path.display())));
    arguments
}

fn answers(supervisor: &Supervisor, began: Instant) -> bool {
    let addresses: Vec<_> = supervisor.nodes().map(|node| node.bundle.settings.metrics_listen.to_string()).collect();
    let mut ready = probe::readiness(addresses.iter().map(String::as_str)).into_iter().zip(supervisor.nodes());
    if began.elapsed() < STRAGGLER_TIME {
        !addresses.is_empty() && ready.all(|((ready, _), _)| ready == Readiness::Ready)
    } else {
        ready.any(|((ready, _), node)| {
            matches!(ready, Readiness::Ready | Readiness::Stopped) && node.bundle.member.role == Role::Gateway
        })
    }
}
