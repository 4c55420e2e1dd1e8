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
use std::process::{Command, Output};
use std::time::{Duration, Instant, SystemTime};
use toml::{Table, Value};

/// How long the bank gets for anything that it should do by itself.
const PATIENCE: Duration = Duration::from_secs(60);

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

impl Bank {
    /// Has `tallow dev` create a bank, and then takes its nodes over, with their links through proxies if asked.
    pub fn create(program: &Path, folder: &Path, flags: &[String], has_proxies: bool) -> Result<Self> {
        let mut command = Command::new(program);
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
        let (folder, program, http) = (folder.into(), program.into(), Http::new(None)?);
        let mut bank = Self { folder, gateways, nodes, network, program, http, log, _dev: dev };
        bank.heal()?;
        Ok(bank)
    }

    /// Adds a line to `faults.log`, which tells whoever looks into a failure what was done and when.
    pub fn note(&self, what: impl Display) {
        // A run is judged without this file, so it goes on if the file cannot be written.
        _ = writeln!(&self.log, "{} {what}", humantime::format_rfc3339_millis(SystemTime::now()));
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

    /// The sequencers' names, the leader's first and the others in random order.
    pub fn sequencers(&self) -> Result<[String; 3]> {
        let leads = |node: &Node| node.role == "sequencer" && self.metric(node, "tallow_sequencer_leads") == Some(1.0);
        let leader = wait_for("one leader", || Ok(<[String; 1]>::try_from(self.names(leads)).ok()))?;
        let mut names = self.with_role("sequencer");
        fastrand::shuffle(&mut names);
        names.sort_by_key(|name| *name != leader[0]);
        names.try_into().ok().context("there are not three sequencers")
    }

    /// Runs a `tallow` command on this bank, whatever comes of it.
    pub fn output(&self, arguments: &[&str]) -> Result<Output> {
        Ok(Command::new(&self.program).args(arguments).arg("--dir").arg(&self.folder).output()?)
    }

    /// Runs a `tallow` command on this bank, which must succeed.
    pub fn command(&self, arguments: &[&str]) -> Result<()> {
        let Output { status, stdout, stderr } = self.output(arguments)?;
        let text = [stdout, stderr].concat();
        ensure!(status.success(), "`tallow {}` failed:\n{}", arguments.join(" "), String::from_utf8_lossy(&text));
        Ok(())
    }

    /// Changes `bank.toml` and applies it. Each new node is a zone, a role and a name.
    pub fn change_members(&mut self, remove: &[String], add: &[(String, &str, String)]) -> Result<()> {
        let path = self.folder.join("bank.toml");
        let mut plan: Table = fs::read_to_string(&path)?.parse()?;
        let machines = plan.get_mut("machine").and_then(Value::as_array_mut).context("the plan has no machines")?;
        let nodes = machines.iter().filter_map(|machine| machine.get("node")?.as_array()).flatten();
        let ports = nodes.filter_map(|node| node.get("metrics_port")?.as_integer());
        let mut port = ports.max().context("the plan has no ports")?;
        for machine in machines {
            let zone = machine.get("zone").and_then(Value::as_str).unwrap_or_default().to_owned();
            let nodes = machine.get_mut("node").and_then(Value::as_array_mut).context("a machine has no nodes")?;
            nodes.retain(|node| remove.iter().all(|name| node.get("name").and_then(Value::as_str) != Some(name)));
            for (_, role, name) in add.iter().filter(|(its_zone, ..)| *its_zone == zone) {
                port += 2;
                let node = format!("name = '{name}'\nrole = '{role}'\nport = {}\nmetrics_port = {port}", port - 1);
                nodes.push(Value::Table(node.parse()?));
            }
        }
        fs::write(&path, plan.to_string())?;
        self.command(&["apply", &format!("--patience={}s", PATIENCE.as_secs())])?;
        self.nodes.retain(|node| !remove.contains(&node.name));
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
