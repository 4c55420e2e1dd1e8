//! A dev bank whose nodes the test runs itself, so that it can stop them, reboot them, swap their disks and cut their links.
//!
//! Wherever a method takes `who`, that is a list with spaces of nodes' names, machines' names, roles, or `all`:
//! `"a b-store"` is all of machine a and one more node. A node's machine is its name up to the first hyphen.
#![allow(dead_code, reason = "each fault is here for any test that needs it")]

use crate::bank::{Bank, PATIENCE, copy_folder, page, within};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use tallow::{ClusterNode, Process};
use tallow_chaos::{Network, WrongClocks};
use tallow_wallet::Client;
use tempfile::TempDir;

const OPENING_MAX: Duration = Duration::from_secs(30);

/// All that a [`Bank`] does works here too, but for its `stop`, `restart` and `apply`.
pub struct Rig {
    processes: BTreeMap<String, Process>,
    nodes: Vec<ClusterNode>,
    /// Between nodes only. Operators' commands and clients always get through.
    pub network: Network,
    machines: BTreeMap<String, WrongClocks>,
    tools: TempDir,
    bank: Bank,
}

/// Copies of some nodes' data folders, each under the node's name.
pub struct Backup {
    pub folder: TempDir,
    who: String,
}

impl std::ops::Deref for Rig {
    type Target = Bank;

    fn deref(&self) -> &Bank {
        &self.bank
    }
}

fn machine(node: &ClusterNode) -> &str {
    node.name.split('-').next().unwrap()
}

fn erase(folder: &Path) {
    if folder.exists() {
        fs::remove_dir_all(folder).unwrap();
    }
}

impl Rig {
    /// A healthy new bank, made with these flags of `tallow dev`.
    pub fn new(flags: &[&str]) -> Self {
        Self::take_over(Bank::start(&[flags, &["--no-restart"]].concat()))
    }

    /// Starts again, as its own, the nodes of a bank that was started with `--no-restart`.
    pub fn take_over(bank: Bank) -> Self {
        let tools = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/slow_syncs.c");
        let library = tools.path().join("slow_syncs.so");
        assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(library).status().unwrap().success());
        let (nodes, network) = (bank.nodes(), Network::new().unwrap());
        bank.end_all(&nodes, Signal::TERM);
        let mut rig = Self { processes: BTreeMap::new(), nodes, network, machines: BTreeMap::new(), tools, bank };
        rig.start("all");
        rig.await_health();
        rig
    }

    #[track_caller]
    pub fn pick(&self, who: &str) -> Vec<ClusterNode> {
        let fits = |node: &ClusterNode, word: &str| ["all", &node.name, machine(node), &node.role].contains(&word);
        for word in who.split_whitespace() {
            assert!(self.nodes.iter().any(|node| fits(node, word)), "no node is {word}");
        }
        self.nodes.iter().filter(|node| who.split_whitespace().any(|word| fits(node, word))).cloned().collect()
    }

    fn names(&self, who: &str) -> Vec<String> {
        self.pick(who).into_iter().map(|node| node.name).collect()
    }

    fn clocks(&mut self, node: &ClusterNode) -> &WrongClocks {
        let folder = self.tools.path().join(machine(node));
        self.machines.entry(machine(node).into()).or_insert_with(|| WrongClocks::build(&folder).unwrap())
    }

    /// Starts those that are not running. It waits only until their sequencers and stores have opened their data, since
    /// `recover` takes a node for dead after three seconds. One that fails, or never gets that far, is the test's to judge.
    pub fn start(&mut self, who: &str) {
        let stopped = Vec::from_iter(self.pick(who).into_iter().filter(|node| !self.is_running(&node.name)));
        for node in &stopped {
            let [settings, preload] = self.clocks(node).environment();
            let mut command = Command::new("env");
            command.arg(settings).arg(format!("{preload}:{}", self.tools.path().join("slow_syncs.so").display()));
            command.env("SLOW_SYNCS", self.sync_time_path(node)).args(&node.command);
            for peer in self.nodes.iter().filter(|peer| peer.role != "gateway" && peer.name != node.name) {
                let proxy = self.network.route(&node.name, &peer.name, peer.address.parse().unwrap()).unwrap();
                command.arg(format!("--route={}={proxy}", peer.name));
            }
            let log = File::options().append(true).create(true).open(self.log_path(&node.name)).unwrap();
            self.processes.insert(node.name.clone(), Process::spawn(command.stderr(log)).unwrap());
        }
        let mut opening = Vec::from_iter(stopped.iter().filter(|node| ["sequencer", "store"].contains(&&*node.role)));
        within(OPENING_MAX, || {
            opening.retain(|node| self.is_running(&node.name) && page(node, "/health").is_none());
            opening.is_empty()
        });
    }

    pub fn is_running(&mut self, name: &str) -> bool {
        self.processes.get_mut(name).is_some_and(Process::is_running)
    }

    /// Signals those that are running. `STOP` pauses them, and `CONT` wakes them.
    pub fn signal(&mut self, who: &str, signal: Signal) {
        for name in self.names(who) {
            self.processes.get_mut(&name).into_iter().for_each(|process| process.signal(signal).unwrap());
        }
    }

    /// Signals them all, and waits until they have ended.
    pub fn end(&mut self, who: &str, signal: Signal) {
        self.signal(who, signal);
        self.names(who).iter().for_each(|name| drop(self.processes.remove(name)));
    }

    /// Kills them, and leaves them down. They next start without markers, and their machines have new boot ids.
    pub fn power_off(&mut self, who: &str) {
        self.end(who, Signal::KILL);
        for node in self.pick(who) {
            node.memory_dir.iter().for_each(|folder| erase(folder));
            self.clocks(&node).reboot().unwrap();
        }
    }

    pub fn reboot(&mut self, who: &str) {
        self.power_off(who);
        self.start(who);
    }

    /// Stops them gently, copies their data, and starts those that were running.
    pub fn back_up(&mut self, who: &str) -> Backup {
        let running: Vec<_> = self.names(who).into_iter().filter(|name| self.is_running(name)).collect();
        self.end(who, Signal::TERM);
        let folder = TempDir::new().unwrap();
        for node in self.pick(who).iter().filter(|node| node.data_dir.exists()) {
            copy_folder(&node.data_dir, &folder.path().join(&node.name));
        }
        self.start(&running.join(" "));
        Backup { folder, who: who.into() }
    }

    /// Powers them off and empties their disks. They stay down.
    pub fn erase(&mut self, who: &str) {
        self.power_off(who);
        self.pick(who).iter().for_each(|node| erase(&node.data_dir));
    }

    /// Powers them off and gives them their data from a backup. They stay down.
    pub fn put_back(&mut self, backup: &Backup, who: &str) {
        self.power_off(who);
        self.replace_data(backup, who);
    }

    /// Gives nodes that have ended their data from a backup, on machines that stay up.
    pub fn replace_data(&self, backup: &Backup, who: &str) {
        for node in self.pick(who) {
            erase(&node.data_dir);
            assert!(self.names(&backup.who).contains(&node.name), "{} is not in the backup", node.name);
            let copy = backup.folder.path().join(&node.name);
            if copy.exists() {
                copy_folder(&copy, &node.data_dir);
            }
        }
    }

    /// Reboots all the nodes of a backup on it.
    pub fn restore(&mut self, backup: &Backup) {
        self.put_back(backup, &backup.who);
        self.start(&backup.who);
    }

    /// Holds back all that either side sends to the other, until `network.heal()`.
    pub fn cut(&self, one: &str, other: &str) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    pub fn cut_one_way(&self, senders: &str, receivers: &str) {
        self.network.cut(&self.names(senders), &self.names(receivers));
    }

    /// Puts their wall clocks this far ahead.
    pub fn set_clocks(&mut self, who: &str, seconds: i64) {
        self.pick(who).iter().for_each(|node| self.clocks(node).set(&[&node.name], seconds).unwrap());
    }

    /// Makes each of their syncs take this long, those under way too. An hour is a disk that hangs.
    pub fn set_sync_time(&self, who: &str, time: Duration) {
        for node in self.pick(who) {
            tallow_setup::write_atomically(&self.sync_time_path(&node), time.as_millis().to_string().as_bytes())
                .unwrap();
        }
    }

    fn sync_time_path(&self, node: &ClusterNode) -> PathBuf {
        self.tools.path().join(format!("{}.sync-time", node.name))
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.dir().join(format!("logs/{name}.log"))
    }

    /// A client of the gateways among these nodes.
    pub fn client_of(&self, who: &str) -> Client {
        let gateways = self.pick(who).into_iter().filter(|node| node.role == "gateway");
        let urls: Vec<_> = gateways.map(|node| format!("http://{}", node.address)).collect();
        Client::new(&urls, None).unwrap().with_patience(PATIENCE)
    }

    /// A sample of a node's metrics, such as `tallow_sequencer_voters`. Unlike `status`, it shows the bank no mark.
    pub fn metric(&self, name: &str, metric: &str) -> Option<f64> {
        let page = page(&self.node(name), "/metrics")?;
        page.lines().find_map(|line| line.strip_prefix(metric)?.strip_prefix(' ')?.parse().ok())
    }
}
