//! One process of the bank, as `cluster.json` describes it.

use super::limits;
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub zone: String,
    /// The process that `tallow dev` started.
    pub pid: i32,
    pub data_dir: PathBuf,
    pub memory_dir: Option<PathBuf>,
    pub address: SocketAddr,
    pub metrics_url: String,
    pub command: Vec<String>,
    /// Ours, from when it is started until it is killed or its end is noticed.
    #[serde(skip)]
    process: Option<Process>,
}

/// A `tallow` command that ends when this is dropped, or when this process dies.
pub struct Process(Child);

impl Process {
    /// Runs `command`, and adds what it says to the file `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Result<Self> {
        command.env("TALLOW_SUPERVISED", "1").stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        let mut log = File::options().create(true).append(true).open(log)?;
        // Through a pipe, so that a node whose disk is full can still say so.
        let mut child = command.stderr(Stdio::piped()).spawn().with_context(|| format!("cannot run {command:?}"))?;
        let mut output = child.stderr.take().expect("it was asked for");
        std::thread::spawn(move || std::io::copy(&mut output, &mut log));
        Ok(Self(child))
    }

    pub fn ending(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.0.try_wait()?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Node {
    /// Starts it unless it is running.
    pub fn start(&mut self, logs: &Path) -> Result<()> {
        if self.process.is_none() {
            // With this signal ignored, a write past the limit on file size fails as it would on a full disk.
            let mut command = Command::new("sh");
            command.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh"]).args(&self.command);
            self.process = Some(Process::spawn(&mut command, &logs.join(format!("{}.log", self.name)))?);
        }
        Ok(())
    }

    /// Does nothing to a node that is down.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.own_pid().map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    /// Whether it was started and has not been killed. It may be paused.
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// A node of the same role that is yet to be started.
    pub fn like(&self, name: String) -> Self {
        let Self { role, zone, pid, data_dir, memory_dir, address, metrics_url, command, .. } = self;
        Self {
            name,
            role: role.clone(),
            zone: zone.clone(),
            pid: *pid,
            data_dir: data_dir.clone(),
            memory_dir: memory_dir.clone(),
            address: *address,
            metrics_url: metrics_url.clone(),
            command: command.clone(),
            process: None,
        }
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Makes every write to a file fail until the node is next started.
    pub fn fill_disk(&self) -> Result<()> {
        limits::forbid_writes(self.own_pid().context("the node is down")?)
    }

    /// How it ended, if it has stopped by itself since this was last asked.
    pub fn take_ending(&mut self) -> Result<Option<ExitStatus>> {
        let ending = self.process.as_mut().map(Process::ending).transpose()?.flatten();
        self.process.take_if(|_| ending.is_some());
        Ok(ending)
    }

    /// A child keeps its id until it is waited for, so this never names another process.
    fn own_pid(&self) -> Option<Pid> {
        self.process.as_ref().map(|process| Pid::from_child(&process.0))
    }
}
