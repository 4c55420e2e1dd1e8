//! Keeps a process running for each bundle in a folder.

use crate::follower::{follow_parent, spawn_follower};
use crate::node::format::{self, Machine};
use crate::{logs, node};
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tallow_admin::Refusal;
use tallow_protocol::Role;
use tallow_runtime::block_on;
use tallow_runtime::process::StopSignals;
use tallow_setup::Bundle;
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A node that dies young waits twice as long each time, between these bounds.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    machine: Machine,
    // It lets sequencers write an empty first log. There is no gain to measure. It is off since a lost disk must never
    // pass for a new bank, so turn it on for the first start only. See journal/created-once.md.
    /// For the first start of a bank that `tallow init` has just made; later it has no effect
    #[arg(long)]
    new_bank: bool,
}

pub fn run(Options { machine, new_bank }: Options) -> Result<()> {
    follow_parent();
    ensure!(!Bundle::paths_in(&machine.bundles)?.is_empty(), "{} holds no bundle", machine.bundles.display());
    let refused = if new_bank { machine.format()? } else { Vec::new() };
    // A permit that is still there was never used on this machine. If the bank is new, its nodes would only report
    // that all history is lost.
    if let Some((name, refusal)) =
        refused.iter().find(|(_, why)| matches!(why, Refusal::Expired | Refusal::ClockBehind))
    {
        bail!(format::explain(name, *refusal));
    }
    logs::start("supervisor", LevelFilter::INFO);
    for (name, refusal) in refused {
        match refusal {
            Refusal::InUse => tracing::info!(child = name, "ignoring --new-bank, since its data folder is not empty"),
            _ => tracing::warn!("{}", format::explain(&name, refusal)),
        }
    }
    block_on(async move {
        let mut supervisor = Supervisor::new(true, None, Box::new(|_| Vec::new()))?;
        loop {
            match Bundle::paths_in(&machine.bundles) {
                Ok(paths) => _ = supervisor.tend(&paths),
                Err(error) => tracing::error!(%error, "cannot list the bundles"),
            }
            if !supervisor.wait(LOOK_EVERY).await {
                return Ok(());
            }
        }
    })?
}

/// Asks children to stop, even if they are paused, and kills those that take too long.
pub fn stop<'a>(children: impl IntoIterator<Item = &'a mut Child>, patience: Duration) {
    let is_running = |child: &mut Child| matches!(child.try_wait(), Ok(None));
    let mut children: Vec<_> = children.into_iter().collect();
    children.retain_mut(|child| is_running(child));
    for child in &children {
        // A child that has not been waited for keeps its id, so this cannot reach another process.
        _ = [Signal::TERM, Signal::CONT].map(|signal| kill_process(Pid::from_child(child), signal));
    }
    let deadline = Instant::now() + patience;
    for child in children {
        while is_running(child) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        _ = child.kill().and_then(|()| child.wait());
    }
}

/// What to add to each node's command line.
type Arguments = Box<dyn Fn(&Bundle) -> Vec<String>>;

pub struct Supervisor {
    program: PathBuf,
    restarts: bool,
    /// Where each node's log goes, if not to our own standard error.
    logs: Option<PathBuf>,
    arguments: Arguments,
    nodes: BTreeMap<PathBuf, Node>,
    stop_signals: StopSignals,
    child_signals: tokio::signal::unix::Signal,
}

pub struct Node {
    pub bundle: Bundle,
    /// Starts it again.
    pub command: Vec<String>,
    /// Of its latest process.
    pub pid: u32,
    child: Option<Child>,
    started_at: Instant,
    pause: Duration,
    start_at: Option<Instant>,
}

impl Supervisor {
    pub fn new(restarts: bool, logs: Option<PathBuf>, arguments: Arguments) -> Result<Self> {
        let (stop_signals, child_signals) = (StopSignals::catch()?, signal(SignalKind::child())?);
        let program = std::env::current_exe()?;
        Ok(Self { program, restarts, logs, arguments, nodes: BTreeMap::new(), stop_signals, child_signals })
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values()
    }

    /// Starts and stops processes until there is one for each of `bundles`, and says whether it did anything.
    pub fn tend(&mut self, bundles: &[PathBuf]) -> bool {
        let mut gone: Vec<_> = self.nodes.extract_if(.., |path, _| !bundles.contains(path)).collect();
        for (_, node) in &gone {
            tracing::info!(child = node.bundle.member.name, "stopping a node whose bundle is gone");
        }
        stop(gone.iter_mut().flat_map(|(_, node)| &mut node.child), node::STOP_TIME_MAX);
        let mut changed = !gone.is_empty();
        for path in bundles {
            match self.tend_one(path) {
                Ok(started) => changed |= started,
                Err(error) => tracing::error!(error = format!("{error:#}"), "cannot start a node"),
            }
        }
        changed
    }

    fn tend_one(&mut self, path: &Path) -> Result<bool> {
        let now = Instant::now();
        if !self.nodes.contains_key(path) {
            let bundle = Bundle::open(path)?;
            let text = |path: &Path| path.to_str().map(String::from).with_context(|| format!("{path:?} is not UTF-8"));
            let mut command = vec![text(&self.program)?, "node".into(), text(&bundle.path)?];
            command.extend((self.arguments)(&bundle));
            let (pause, start_at) = (Duration::ZERO, Some(now));
            self.nodes
                .insert(path.into(), Node { bundle, command, pid: 0, child: None, started_at: now, pause, start_at });
        }
        let node = self.nodes.get_mut(path).expect("it was just added");
        if let Some(status) = node.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            tracing::warn!(child = node.bundle.member.name, %status, "a node ended");
            let died_young = now < node.started_at + PAUSE_MAX;
            node.pause = if died_young { (2 * node.pause).clamp(PAUSE_MIN, PAUSE_MAX) } else { PAUSE_MIN };
            (node.child, node.start_at) = (None, self.restarts.then(|| now + node.pause));
        }
        if node.start_at.is_none_or(|due| now < due) {
            return Ok(false);
        }
        node.start_at = Some(now + PAUSE_MAX);
        // An installer may have deleted this release. A node goes on from it to the bank's program by itself.
        let mut command = Command::new(if self.program.exists() { self.program.clone() } else { node::own_path() });
        command.args(&node.command[1..]).stdout(Stdio::null());
        if let Some(logs) = &self.logs {
            let path = logs.join(format!("{}.log", node.bundle.member.name));
            command.stderr(File::options().append(true).create(true).open(&path).context(path.display().to_string())?);
        }
        let child = spawn_follower(&mut command).context(node.command[0].clone())?;
        (node.pid, node.child, node.started_at, node.start_at) = (child.id(), Some(child), now, None);
        Ok(true)
    }

    /// Waits until there may be something to do, or `longest`. Returns `false` when it is time to stop.
    pub async fn wait(&mut self, longest: Duration) -> bool {
        let due = self.nodes().filter_map(|node| node.start_at).fold(Instant::now() + longest, Instant::min);
        tokio::select! {
            biased;
            () = self.stop_signals.next() => false,
            _ = self.child_signals.recv() => true,
            () = tokio::time::sleep_until(due.into()) => true,
        }
    }
}

/// Stops each role before those that it needs in order to finish its work.
impl Drop for Supervisor {
    fn drop(&mut self) {
        for roles in [&[Role::Gateway][..], &[Role::Signer], &[Role::Store, Role::Sequencer]] {
            let nodes = self.nodes.values_mut().filter(|node| roles.contains(&node.bundle.member.role));
            stop(nodes.flat_map(|node| &mut node.child), node::STOP_TIME_MAX);
        }
    }
}
