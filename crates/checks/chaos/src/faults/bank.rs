//! A throw-away bank, driven through `tallow`'s commands, `cluster.json` and the nodes' metrics.

use super::network::Network;
use super::node::{Node, Process};
use crate::recorder::Http;
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde::Deserialize;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime};
use tempfile::NamedTempFile;

/// How long the bank gets for anything that it should do by itself.
pub const PATIENCE: Duration = Duration::from_secs(60);
const COMMAND_TIME_MAX: Duration = Duration::from_secs(180);
const EXIT_USAGE: i32 = 2;
const EXIT_PANIC: i32 = 101;

#[derive(Deserialize)]
struct Cluster {
    gateways: Vec<String>,
    nodes: Vec<Node>,
}

pub struct Bank {
    pub folder: PathBuf,
    pub gateways: Vec<String>,
    /// Those that the bank began with. Nodes that are added later are left to `tallow dev`.
    pub nodes: Vec<Node>,
    pub network: Network,
    program: PathBuf,
    /// What [`Self::install`] replaces the program with.
    next_program: PathBuf,
    http: Http,
    log: File,
    _dev: Process,
}

/// Calls `look` until it finds something.
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        if let Some(found) = look()? {
            return Ok(found);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    bail!("waited {PATIENCE:?} in vain for {what}")
}

/// Runs a command to its end, and kills it if it hangs.
fn run(command: &mut Command) -> Result<Output> {
    let (stdout, stderr) = (NamedTempFile::new()?, NamedTempFile::new()?);
    let mut child = command.stdin(Stdio::null()).stdout(stdout.reopen()?).stderr(stderr.reopen()?).spawn()?;
    let deadline = Instant::now() + COMMAND_TIME_MAX;
    while child.try_wait()?.is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(5));
    }
    child.kill()?;
    Ok(Output { status: child.wait()?, stdout: fs::read(stdout)?, stderr: fs::read(stderr)? })
}

/// All that a command printed.
pub fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

impl Bank {
    /// Has `tallow dev` create a bank, and then takes its nodes over, with their links through proxies if asked.
    pub fn create(
        program: PathBuf,
        next_program: PathBuf,
        folder: &Path,
        flags: &[String],
        has_proxies: bool,
    ) -> Result<Self> {
        let mut command = Command::new(&program);
        command.args(["dev", "--port=0", "--no-restart", "--dir"]).arg(folder).args(flags);
        let mut dev = Process::spawn(&mut command, &folder.join("dev.log"))?;
        let cluster = wait_for("the bank to open", || {
            ensure!(dev.ending()?.is_none(), "`tallow dev` stopped: see dev.log");
            Ok(fs::read(folder.join("cluster.json")).ok())
        })?;
        let Cluster { gateways, mut nodes } = serde_json::from_slice(&cluster)?;
        let pids =
            nodes.iter().map(|node| Pid::from_raw(node.pid)).collect::<Option<Vec<_>>>().context("a pid is 0")?;
        pids.iter().try_for_each(|pid| kill_process(*pid, Signal::KILL))?;
        wait_for("the first nodes to end", || {
            Ok(pids.iter().all(|pid| test_kill_process(*pid).is_err()).then_some(()))
        })?;

        let network = Network::new()?;
        let callees = nodes.iter().filter(|node| has_proxies && node.role != "gateway");
        let callees: Vec<_> = callees.map(|node| (node.name.clone(), node.address)).collect();
        for node in &mut nodes {
            for (name, address) in callees.iter().filter(|(name, _)| *name != node.name) {
                node.command.push(format!("--route={name}={}", network.route(&node.name, name, *address)?));
            }
        }
        let log = File::create(folder.join("faults.log"))?;
        let (folder, http) = (folder.into(), Http::new(None)?);
        let mut bank = Self { folder, gateways, nodes, network, program, next_program, http, log, _dev: dev };
        bank.heal()?;
        Ok(bank)
    }

    /// Has nodes and commands run the next program from now on.
    pub fn install(&mut self) {
        self.program.clone_from(&self.next_program);
        self.nodes.iter_mut().for_each(|node| node.command[0] = self.program.display().to_string());
    }

    /// Adds a line to `faults.log`, which tells whoever looks into a failure what was done and when.
    pub fn note(&self, what: impl Display) {
        // A run is judged without this file, so it goes on if the file cannot be written.
        _ = writeln!(&self.log, "{} {what}", tallow_time::format_millis(SystemTime::now()));
    }

    pub fn names(&self, test: impl Fn(&Node) -> bool) -> Vec<String> {
        self.nodes.iter().filter(|node| test(node)).map(|node| node.name.clone()).collect()
    }

    pub fn with_role(&self, role: &str) -> Vec<String> {
        self.names(|node| node.role == role)
    }

    pub fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.iter_mut().find(|node| node.name == name).expect("names come from the list")
    }

    pub fn start(&mut self, name: &str) -> Result<()> {
        let logs = self.folder.join("logs");
        self.node(name).start(&logs)
    }

    pub fn start_all(&mut self, names: &[String]) -> Result<()> {
        self.note(format_args!("start {names:?}"));
        names.iter().try_for_each(|name| self.start(name))
    }

    /// Stops them all before any is killed, so that none can react to another's end.
    pub fn kill(&mut self, names: &[String]) -> Result<()> {
        self.note(format_args!("kill {names:?}"));
        self.send(names, Signal::STOP)?;
        names.iter().for_each(|name| self.node(name).kill());
        Ok(())
    }

    pub fn signal(&mut self, names: &[String], signal: Signal) -> Result<()> {
        self.note(format_args!("send {signal:?} to {names:?}"));
        self.send(names, signal)
    }

    fn send(&mut self, names: &[String], signal: Signal) -> Result<()> {
        names.iter().try_for_each(|name| self.node(name).signal(signal))
    }

    /// Holds back all that the first nodes send to the second.
    pub fn cut(&self, senders: &[String], receivers: &[String]) {
        self.note(format_args!("cut {senders:?} from {receivers:?}"));
        self.network.cut(senders, receivers);
    }

    /// Ends every fault.
    pub fn lift_faults(&mut self) -> Result<()> {
        self.note("end every fault");
        self.network.heal();
        let all = self.names(|_| true);
        self.send(&all, Signal::CONT)?;
        all.iter().try_for_each(|name| self.start(name))
    }

    /// Ends every fault, and waits until `tallow status` finds all well. No node may stop by itself meanwhile.
    pub fn heal(&mut self) -> Result<()> {
        self.lift_faults()?;
        let status = self.command(&["status", &format!("--wait={}s", PATIENCE.as_secs())]);
        for node in &mut self.nodes {
            if let Some(ending) = node.take_ending()? {
                bail!("{} stopped by itself, with {ending}", node.name);
            }
        }
        status.context("the bank did not recover")
    }

    /// A sample of a node's metrics, or `None` if the node does not answer.
    pub fn metric(&self, node: &Node, name: &str) -> Option<f64> {
        let (_, page) = self.http.call(&node.metrics_url, "", Duration::from_secs(2)).ok()?;
        page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    /// The name of the sequencer that leads.
    pub fn leader(&self) -> Result<String> {
        let leads = |node: &Node| node.role == "sequencer" && self.metric(node, "tallow_sequencer_leads") == Some(1.0);
        wait_for("one leader", || Ok(<[String; 1]>::try_from(self.names(leads)).ok().map(|[leader]| leader)))
    }

    /// The sequencers' names, the leader's first and the others in random order.
    pub fn sequencers(&self) -> Result<[String; 3]> {
        let (leader, mut names) = (self.leader()?, self.shuffled_sequencers()?);
        names.sort_by_key(|name| *name != leader);
        Ok(names)
    }

    /// The sequencers' names in random order, whichever leads.
    pub fn shuffled_sequencers(&self) -> Result<[String; 3]> {
        let mut names = self.with_role("sequencer");
        fastrand::shuffle(&mut names);
        names.try_into().ok().context("there are not three sequencers")
    }

    pub fn tallow(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command.args(arguments);
        command
    }

    /// Starts a `tallow` command on this bank, to be killed when the result is dropped.
    pub fn spawn(&self, arguments: &[&str]) -> Result<Process> {
        self.note(format_args!("start tallow {}", arguments.join(" ")));
        Process::spawn(self.tallow(arguments).arg("--dir").arg(&self.folder), &self.folder.join("commands.log"))
    }

    /// Runs a `tallow` command on this bank, which may succeed or refuse.
    pub fn output(&self, arguments: &[&str]) -> Result<Output> {
        self.attempt(&[arguments, &["--dir", &self.folder.to_string_lossy()]].concat())
    }

    /// Runs a `tallow` command. One that is mistyped, crashes or hangs is an error, so that it never passes for a refusal.
    pub fn attempt(&self, arguments: &[&str]) -> Result<Output> {
        let began = tallow_time::format_millis(SystemTime::now());
        let output = run(&mut self.tallow(arguments))?;
        let mut log = File::options().create(true).append(true).open(self.folder.join("commands.log"))?;
        let entry = format!("{began} tallow {}: {}\n{}\n", arguments.join(" "), output.status, text(&output));
        log.write_all(entry.as_bytes())?;
        ensure!(output.status.code().is_some_and(|code| ![EXIT_USAGE, EXIT_PANIC].contains(&code)), "{entry}");
        Ok(output)
    }

    /// Runs a `tallow` command on this bank, which must succeed.
    pub fn command(&self, arguments: &[&str]) -> Result<()> {
        let output = self.output(arguments)?;
        ensure!(output.status.success(), "`tallow {}` failed:\n{}", arguments.join(" "), text(&output));
        Ok(())
    }
}

impl Drop for Bank {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            node.kill();
            _ = node.memory_dir.as_ref().map(fs::remove_dir_all);
        }
    }
}
