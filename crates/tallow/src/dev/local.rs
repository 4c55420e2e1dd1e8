//! Runs `tallow dev` as a child, for the demo and for tests.

use super::{Cluster, markers};
use crate::follower::spawn_follower;
use crate::{node, supervisor};
use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

const START_TIME_MAX: Duration = Duration::from_secs(120);

/// A dev bank on free ports. It stops when this is dropped, or when this process dies.
#[derive(Debug)]
pub struct LocalBank {
    folder: PathBuf,
    dev: Process,
}

impl LocalBank {
    /// Runs `program dev` in `folder` with these further flags, and waits until the bank answers.
    pub fn start(program: &Path, folder: &Path, flags: &[&str]) -> Result<Self> {
        Cluster::remove(folder)?;
        let log = folder.join("dev.log");
        let mut command = Command::new(program);
        command.args(["dev", "--port=0", "--dir"]).arg(folder).args(flags).stderr(File::create(&log)?);
        let mut bank = Self { folder: folder.into(), dev: Process::spawn(&mut command)? };
        let deadline = Instant::now() + START_TIME_MAX;
        while bank.cluster().is_err() {
            if bank.dev.0.try_wait()?.is_some() || Instant::now() > deadline {
                bail!("the bank did not start: {}", fs::read_to_string(&log)?);
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(bank)
    }

    /// Its gateways and processes at present.
    pub fn cluster(&self) -> Result<Cluster> {
        Cluster::read(&self.folder)
    }

    /// Sends a signal to the named node.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        let node = self.cluster()?.nodes.into_iter().find(|node| node.name == name);
        let pid = node.and_then(|node| Pid::from_raw(node.pid.try_into().ok()?));
        Ok(kill_process(pid.with_context(|| format!("there is no node {name}"))?, signal)?)
    }
}

impl Drop for LocalBank {
    fn drop(&mut self) {
        self.dev.stop();
        markers::erase(&self.folder);
    }
}

/// A `tallow` command that runs until it is stopped: gently when this is dropped, or at once if this process dies.
#[derive(Debug)]
pub struct Process(Child);

impl Process {
    /// Starts it.
    pub fn spawn(command: &mut Command) -> Result<Self> {
        Ok(Self(spawn_follower(command)?))
    }

    /// Whether it has yet to end. It may be paused.
    pub fn is_running(&mut self) -> bool {
        matches!(self.0.try_wait(), Ok(None))
    }

    /// Sends it a signal, unless it has ended, since its id may then be another's.
    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        Ok(if self.is_running() { kill_process(Pid::from_child(&self.0), signal) } else { Ok(()) }?)
    }

    fn stop(&mut self) {
        supervisor::stop([&mut self.0], 4 * node::STOP_TIME_MAX);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop();
    }
}
