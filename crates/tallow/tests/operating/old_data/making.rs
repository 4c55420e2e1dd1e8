//! Makes the fixture of a bank that was killed under load.

use super::unpacked::{BACKUPS, Call, MEMORY, RECORD};
use crate::bank::{copy_folder, page, until};
use rustix::process::Signal;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;
use tallow::{LocalBank, Process};
use tempfile::TempDir;

/// A little longer than a store goes between checkpoints.
const CHECKPOINT_TIME: Duration = Duration::from_secs(11);

/// Has `program` run a bank, and packs what is left after `kill -9`.
///
/// Each store and each sequencer ends at a position of its own, and the leader's log ends with entries that are not
/// committed. The archive also holds the clients' record, two wallets, the sequencers' markers, and backups of the
/// sequencers' disks from before the load.
pub fn write(program: &Path, archive: &Path) {
    let scratch = TempDir::new().unwrap();
    let folder = scratch.path();
    let run = |arguments: &[&str]| {
        let output = Command::new(program).current_dir(folder).args(arguments).output().unwrap();
        (output.status.code(), String::from_utf8(output.stdout).unwrap().trim().to_owned())
    };
    let succeed = |arguments: &[&str]| {
        let (code, printed) = run(arguments);
        assert_eq!(code, Some(0), "{arguments:?}");
        printed
    };
    // The epoch is long, so that the fixture's coins outlast the project.
    let bank = LocalBank::start(program, folder, &["--no-restart", "--epoch=30years"]).unwrap();
    let cluster = bank.cluster().unwrap();
    let sequencers = || cluster.nodes.iter().filter(|node| node.role == "sequencer");
    let freeze = |name: &str| {
        bank.signal(name, Signal::STOP).unwrap();
        sleep(Duration::from_millis(100));
    };

    let old_coins = succeed(&["issue", "1000"]);
    succeed(&["rotate", "seed"]);
    let urls = cluster.gateways.join(",");
    ["alice", "bob"].iter().for_each(|name| _ = succeed(&["wallet", "-w", name, "init", "--url", &urls]));
    succeed(&["wallet", "-w", "alice", "receive", &old_coins]);
    let invoice = succeed(&["wallet", "-w", "bob", "invoice", "21"]);
    let token = succeed(&["wallet", "-w", "alice", "pay", &invoice]);
    fs::write(folder.join("invoice.txt"), invoice).and_then(|()| fs::write(folder.join("token.txt"), &token)).unwrap();
    for node in sequencers() {
        freeze(&node.name);
        fs::create_dir_all(folder.join(BACKUPS)).unwrap();
        copy_folder(&node.data_dir, &folder.join(BACKUPS).join(&node.name));
        bank.signal(&node.name, Signal::CONT).unwrap();
    }

    let mut record = Command::new(program);
    record.current_dir(folder).args(["chaos", "record", RECORD, "--treasury-key=treasury/key.json"]);
    record.args(["--rate=36", "--wallets=12", "--duration=28s", "--patience=0s"]);
    record.args(cluster.gateways.iter().map(|url| format!("--gateway={url}")));
    let _recorder = Process::spawn(&mut record).unwrap();
    sleep(CHECKPOINT_TIME);
    bank.signal("c-store", Signal::KILL).unwrap();
    sleep(CHECKPOINT_TIME);

    let leads = |node: &&tallow::ClusterNode| page(node, "/metrics").unwrap().contains("tallow_sequencer_leads 1");
    let (_, followers): (Vec<_>, Vec<_>) = sequencers().partition(leads);
    freeze(&followers[0].name);
    sleep(Duration::from_secs(3));
    // A store that is asked to stop saves all that it has applied, which is more than the frozen follower holds.
    bank.signal("a-store", Signal::TERM).unwrap();
    sleep(Duration::from_secs(1));
    freeze(&followers[1].name);
    let (code, printed) = run(&["wallet", "-w", "bob", "--patience=1s", "receive", &token]);
    assert_eq!(code, Some(4), "{printed}");
    cluster.nodes.iter().for_each(|node| _ = bank.signal(&node.name, Signal::KILL));

    fs::create_dir(folder.join(MEMORY)).unwrap();
    sequencers().for_each(|node| copy_folder(node.memory_dir.as_ref().unwrap(), &folder.join(MEMORY).join(&node.name)));
    until("the record to end", || fs::read_to_string(folder.join(RECORD)).unwrap().contains("{\"settling\":"));
    drop(bank);

    let calls = Call::read(folder).into_iter().filter(|call| call.is_spend() || call.is_answer_about_spends());
    let lines: String = calls.map(|call| format!("{}\n", serde_json::json!({ "call": call }))).collect();
    fs::write(folder.join(RECORD), lines).unwrap();
    // A log file is mostly zeros, which as holes take no room in the archive and no time to unpack.
    let sparse = TempDir::new().unwrap();
    let copy = Command::new("cp").args(["-Rp", "--sparse=always"]).arg(folder.join(".")).arg(sparse.path()).status();
    assert!(copy.unwrap().success());
    super::tar("-czSf", archive, sparse.path(), &["--exclude=logs", "--exclude=dev.log", "."]);
}
