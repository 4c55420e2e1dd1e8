//! Changes to which processes make up a bank, and to where they find each other.

use super::bank::{Bank, PATIENCE, wait_for};
use super::disk;
use super::node::Process;
use anyhow::{Context, Result};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use toml::{Table, Value};

impl Bank {
    /// Changes `bank.toml` and applies it.
    pub fn change_members(&mut self, remove: &[String], add: &[(String, &str, String)]) -> Result<()> {
        self.edit_plan(remove, add)?;
        self.command(&["apply", &format!("--patience={}s", PATIENCE.as_secs())])?;
        self.nodes.retain(|node| !remove.contains(&node.name));
        Ok(())
    }

    /// Changes `bank.toml`. Each new node is a zone, a role and a name.
    pub fn edit_plan(&self, remove: &[String], add: &[(String, &str, String)]) -> Result<()> {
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
        Ok(fs::write(&path, plan.to_string())?)
    }

    /// Each machine's folder of bundles.
    pub fn machines(&self) -> Result<Vec<PathBuf>> {
        fs::read_dir(self.folder.join("machines"))?.map(|entry| Ok(entry?.path())).collect()
    }

    /// Runs `tallow start` for each machine, in place of the nodes' own commands.
    pub fn start_machines(&self, flags: &[&str]) -> Result<Vec<Process>> {
        self.note(format_args!("start each machine with {flags:?}"));
        let log = self.folder.join("logs/start.log");
        let start = |machine| Process::spawn(self.tallow(&["start"]).args(flags).arg(machine), &log);
        self.machines()?.into_iter().map(start).collect()
    }

    /// Kills what [`Self::start_machines`] started, and waits until its nodes have followed it.
    pub fn stop_machines(&self, machines: Vec<Process>) -> Result<()> {
        drop(machines);
        let others = || self.nodes.iter().filter(|node| !node.is_running());
        wait_for("the machines' nodes to end", || {
            Ok(others().all(|it| TcpStream::connect(it.address).is_err()).then_some(()))
        })?;
        // `tallow start` keeps a marker under the same name as `tallow dev` does, one folder higher.
        for marker in self.nodes.iter().filter_map(|node| node.memory_dir.as_deref()) {
            let folder = marker.ancestors().nth(2).zip(marker.file_name()).map(|(root, name)| root.join(name));
            _ = folder.map(fs::remove_dir_all);
        }
        Ok(())
    }

    /// Lists a second process for the node `original`, on a copy of `disk`, in the zone of `neighbour`.
    pub fn add_copy(&mut self, original: &str, disk: &Path, neighbour: &str) -> Result<String> {
        let name = format!("{original}-copy");
        let mut copy = self.node(original).like(name.clone());
        let [bundle, data, memory] = ["bundle", "data", "memory"].map(|part| self.folder.join(&name).join(part));
        disk::copy(Path::new(&copy.command[2]), &bundle)?;
        disk::copy(disk, &data)?;

        // These lie in the bank's own block. A port from the system could go to a proxy before the copy starts.
        let last = self.nodes.iter().map(|node| node.address.port()).max().context("the bank has no nodes")?;
        let [address, metrics] = [2, 3].map(|step| SocketAddr::from((Ipv4Addr::LOCALHOST, last + step)));
        let mut settings: serde_json::Value = serde_json::from_slice(&fs::read(bundle.join("node.json"))?)?;
        settings["listen"] = address.to_string().into();
        settings["metrics_listen"] = metrics.to_string().into();
        settings["data_dir"] = data.to_string_lossy().into();
        fs::write(bundle.join("node.json"), settings.to_string())?;

        copy.command.truncate(2);
        copy.command.extend([bundle.display().to_string(), format!("--memory-dir={}", memory.display())]);
        for callee in self.nodes.iter().filter(|node| node.role != "gateway" && node.name != original) {
            let proxy = self.network.route(&name, &callee.name, callee.address)?;
            copy.command.push(format!("--route={}={proxy}", callee.name));
        }
        (copy.address, copy.metrics_url) = (address, format!("http://{metrics}/metrics"));
        (copy.data_dir, copy.memory_dir) = (data, Some(memory));
        copy.zone.clone_from(&self.node(neighbour).zone);
        self.nodes.push(copy);
        Ok(name)
    }

    /// Restarts the callers so that they reach the process `callee` when they dial the node `dialled`.
    pub fn reroute(&mut self, callers: &[String], dialled: &str, callee: &str) -> Result<()> {
        let (address, flag) = (self.node(callee).address, format!("--route={dialled}="));
        self.kill(callers)?;
        for caller in callers {
            let proxy = self.network.route(caller, callee, address)?;
            let route = self.node(caller).command.iter_mut().find(|argument| argument.starts_with(&flag));
            *route.context("the bank has no proxies")? = format!("{flag}{proxy}");
        }
        self.start_all(callers)
    }
}
