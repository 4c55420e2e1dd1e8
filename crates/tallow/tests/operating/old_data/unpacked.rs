//! The fixture of a killed bank, unpacked and ready to have its nodes started one by one.
//!
//! `tallow dev` would write the bundles again from the vault. An upgrade must need no such step, so only the port
//! numbers are changed.

use crate::bank::{PATIENCE, TALLOW, Turn, succeed, until};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use tallow_setup::{BankFolder, Plan};
use tallow_wallet::Client;
use tempfile::TempDir;

pub const RECORD: &str = "record.jsonl";
pub const BACKUPS: &str = "backups";
pub const MEMORY: &str = "memory";

/// One request in the clients' record, and what came of it.
#[derive(Serialize, Deserialize)]
pub struct Call {
    pub path: String,
    pub request: String,
    pub status: Option<u16>,
    pub response: String,
}

impl Call {
    pub fn read(folder: &Path) -> Vec<Self> {
        let record = fs::read_to_string(folder.join(RECORD)).unwrap();
        let events = record.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        events.filter_map(|mut event| Some(Self::deserialize(event.get_mut("call")?.take()).unwrap())).collect()
    }

    pub fn is_spend(&self) -> bool {
        ["/v1/swap", "/v1/treasury/deposit", "/v1/mint/treasury", "/v1/melt/treasury"].contains(&self.path.as_str())
    }

    pub fn is_answer_about_spends(&self) -> bool {
        let tells = |path, word| self.path == path && self.response.contains(word);
        tells("/v1/checkstate", "\"receipt\"") || tells("/v1/treasury/payouts", "\"number\"")
    }
}

pub struct Unpacked {
    nodes: BTreeMap<String, Child>,
    bundles: BTreeMap<String, PathBuf>,
    pub gateways: Vec<String>,
    /// Whether it has accepted a loss, and has outputs from before release 0.7.0, whose records do not name their spends.
    pub may_doubt_outputs: bool,
    scratch: TempDir,
    _ports: TcpListener,
    _turn: Turn,
}

/// Claims a block of 100 ports as `tallow dev` does, by holding its last.
fn claim_ports() -> (u16, TcpListener) {
    let bind = |port: u16| TcpListener::bind(("127.0.0.1", port)).ok();
    let claim = |first| Some((first, bind(first + 99)?)).filter(|_| (first..first + 99).all(|it| bind(it).is_some()));
    (15_000..24_000).step_by(100).find_map(claim).unwrap()
}

fn edit(path: &Path, change: impl FnOnce(String) -> String) {
    fs::write(path, change(fs::read_to_string(path).unwrap())).unwrap();
}

impl Unpacked {
    pub fn new(archive: &Path) -> Self {
        let (_turn, scratch, (first, _ports)) = (Turn::take(), TempDir::new().unwrap(), claim_ports());
        let folder = BankFolder::new(scratch.path()).unwrap();
        super::tar("-xzpf", archive, scratch.path(), &["--no-same-owner"]);

        // A dev bank's ports begin at a multiple of 100, so moving them changes only their first three digits.
        let old = folder.plan().unwrap().nodes[0].listen.port() / 100;
        let shift = |before: &'static str| {
            move |text: String| text.replace(&format!("{before}{old}"), &format!("{before}{}", first / 100))
        };
        edit(&folder.plan_path(), shift("port = "));
        for line in
            ["alice/line.json", "bob/line.json"].map(|name| scratch.path().join(name)).iter().filter(|it| it.exists())
        {
            edit(line, shift("127.0.0.1:"));
        }
        let Plan { nodes, urls: gateways, .. } = folder.plan().unwrap();
        let routes: BTreeMap<_, _> = nodes.iter().map(|node| (&node.name, &node.address)).collect();
        for node in &nodes {
            edit(&folder.bundle_path(node).join("node.json"), |text| {
                let mut settings: Value = serde_json::from_str(&text).unwrap();
                settings["listen"] = node.listen.to_string().into();
                settings["metrics_listen"] = node.metrics_listen.to_string().into();
                settings["routes"] = serde_json::json!(routes);
                settings.to_string()
            });
        }
        let bundles = nodes.iter().map(|node| (node.name.clone(), folder.bundle_path(node))).collect();
        Self { nodes: BTreeMap::new(), bundles, gateways, may_doubt_outputs: false, scratch, _ports, _turn }
    }

    pub fn dir(&self) -> &Path {
        self.scratch.path()
    }

    pub fn client(&self) -> Client {
        Client::new(&self.gateways, None).unwrap().with_patience(PATIENCE)
    }

    pub fn run(&self, arguments: &[&str]) -> String {
        succeed(self.dir(), arguments)
    }

    /// Starts every node that is down, but for these.
    pub fn start_all_but(&mut self, absent: &[&str]) {
        let folder = self.scratch.path();
        for (name, bundle) in self.bundles.iter().filter(|(name, _)| !absent.contains(&name.as_str())) {
            self.nodes.entry(name.clone()).or_insert_with(|| {
                let log = File::options().create(true).append(true).open(folder.join(format!("{name}.log"))).unwrap();
                let mut command = Command::new(TALLOW);
                command.arg("node").arg(bundle).arg("--threads=2");
                if name.ends_with("sequencer") {
                    command.arg("--memory-dir").arg(folder.join(MEMORY).join(name));
                }
                // A supervised node ends when its input closes, so none outlives a test that is killed.
                command.env("TALLOW_SUPERVISED", "1").stdin(Stdio::piped()).stderr(log).spawn().unwrap()
            });
        }
    }

    pub fn kill(&mut self, name: &str) {
        if let Some(mut node) = self.nodes.remove(name) {
            node.kill().and_then(|()| node.wait()).unwrap();
        }
    }

    /// Empties every machine's memory.
    pub fn cut_power(&mut self) {
        self.bundles.clone().keys().for_each(|name| self.kill(name));
        fs::remove_dir_all(self.dir().join(MEMORY)).unwrap();
    }

    /// Whether this is the 503 for outputs that an old release signed, and this bank may give it.
    pub fn cannot_tell(&self, response: &str) -> bool {
        self.may_doubt_outputs && response.contains("cannot tell whether it has signed these outputs")
    }

    /// Sends one request to one gateway until it gets a last word, or is told that it is too early.
    pub fn answer(&self, gateway: usize, path: &str, request: &str) -> (u16, String) {
        let client = Client::new(&self.gateways[gateway % self.gateways.len()..][..1], None).unwrap();
        let mut reply = None;
        until("an answer", || {
            let attempt = client.attempt(path, Some(request.as_bytes()), PATIENCE).ok();
            let attempt = attempt.map(|(status, body)| (status, String::from_utf8(body).unwrap()));
            reply =
                attempt.filter(|(status, body)| *status != 503 || body.contains("not yet") || self.cannot_tell(body));
            reply.is_some()
        });
        reply.unwrap()
    }
}

impl Drop for Unpacked {
    fn drop(&mut self) {
        for name in self.bundles.clone().keys() {
            self.kill(name);
            if std::thread::panicking() {
                let log = fs::read_to_string(self.dir().join(format!("{name}.log"))).unwrap_or_default();
                log.lines().rev().take(8).collect::<Vec<_>>().iter().rev().for_each(|line| eprintln!("{line}"));
            }
        }
    }
}
