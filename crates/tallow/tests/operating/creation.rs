//! A bank is created once, whatever is done to its disks and bundles afterwards.

use crate::bank::{PATIENCE, Paid, TALLOW, Turn, copy_folder, exchange, fail, free_ports, read_token, succeed, until};
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use tallow::Process;
use tallow_setup::{Bundle, Plan};
use tallow_wallet::{Client, Outcome};
use tempfile::TempDir;

const MACHINES: [&str; 3] = ["a", "b", "c"];

/// An operator's folder, and beside it three machines, each with its bundles, its data and its record of used permits.
struct Site {
    scratch: TempDir,
    _turn: Turn,
}

impl Site {
    fn init(flags: &[&str]) -> Self {
        let site = Self { scratch: TempDir::new().unwrap(), _turn: Turn::take() };
        let mut plan = String::from("version = 1\n[bank]\nname = 'B'\ndev = true\n[public]\nproxy = true\n");
        for zone in MACHINES {
            plan +=
                &format!("[[machine]]\nname = '{zone}'\nzone = '{zone}'\naddress = '127.0.0.1'\ndata = '../data'\n");
            for role in ["gateway", "signer", "sequencer", "store"] {
                let [port, metrics] = free_ports();
                plan += &format!("[[machine.node]]\nrole = '{role}'\nport = {port}\nmetrics_port = {metrics}\n");
                plan += "threads = 1\n";
            }
        }
        fs::create_dir(site.operator()).and_then(|()| fs::write(site.operator().join("bank.toml"), plan)).unwrap();
        succeed(&site.operator(), &[&["init"], flags].concat());
        site.deliver(&site.operator());
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    fn operator(&self) -> PathBuf {
        self.path("operator")
    }

    /// Replaces each machine's bundles with those of an operator's folder, as `rsync -a --delete` does.
    fn deliver(&self, folder: &Path) {
        for name in MACHINES {
            self.erase(name, "bundles");
            fs::create_dir_all(self.path(name)).unwrap();
            copy_folder(&folder.join("machines").join(name), &self.path(name).join("bundles"));
        }
    }

    fn erase(&self, machine: &str, part: &str) {
        _ = fs::remove_dir_all(self.path(machine).join(part));
    }

    fn command(&self, program: &Path, machine: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.path(machine)).args(arguments).args(["bundles", "--used-permits=used"]);
        command
    }

    /// Runs the script of an operator who never takes `--new-bank` out of it.
    fn start(&self, machine: &str) -> Process {
        Process::spawn(self.command(TALLOW.as_ref(), machine, &["start", "--new-bank"]).stderr(Stdio::null())).unwrap()
    }

    fn start_all(&self) -> [Process; 3] {
        MACHINES.map(|name| self.start(name))
    }

    #[track_caller]
    fn refuses_format(&self, cause: &str) {
        for name in MACHINES {
            fail(&self.path(name), &["format", "bundles", "--used-permits=used"], cause);
        }
    }

    fn client(&self) -> Client {
        Client::new(&Plan::read(&self.operator().join("bank.toml")).unwrap().urls, None)
            .unwrap()
            .with_patience(PATIENCE)
    }

    fn pay(&self) -> Paid {
        Paid::new(
            &self.client(),
            read_token(&self.client(), &succeed(&self.operator(), &["issue", "7", "--order=new"])).coins,
        )
    }

    /// Stops the machines, and takes away what a reboot would.
    fn power_off(&self, running: impl IntoIterator<Item = Process>) {
        running.into_iter().for_each(drop);
        for name in MACHINES {
            let bundle = Bundle::open(&self.path(name).join(format!("bundles/{name}-sequencer"))).unwrap();
            _ = fs::remove_dir_all(tallow::memory_dir(&bundle));
        }
    }
}

#[test]
fn emptied_disks_get_no_first_log_from_any_copy_of_the_bundles() {
    let site = Site::init(&[]);
    let (pristine, restored) = (site.path("pristine"), site.path("restored"));
    copy_folder(&site.operator(), &pristine);
    let running = site.start_all();
    let paid = site.pay();
    site.power_off(running);
    MACHINES.iter().for_each(|name| site.erase(name, "data"));

    site.refuses_format("has used its permit");
    site.deliver(&pristine);
    site.refuses_format("has used its permit");

    let running = site.start_all();
    let status = || String::from_utf8(crate::bank::tallow(&site.operator(), &["status", "--json"]).stdout).unwrap();
    until("every sequencer's alarm", || status().matches("have all lost entries").count() == 3);
    let second_spend = exchange(&site.client().with_patience(Duration::from_secs(3)), &paid.spent);
    assert!(matches!(second_spend, Outcome::Unknown(_)), "{second_spend:?}");
    site.power_off(running);

    // New machines have no record, so the bundles themselves must lack the permit.
    MACHINES.iter().for_each(|name| ["data", "used"].iter().for_each(|part| site.erase(name, part)));
    site.deliver(&site.operator());
    site.refuses_format("has no permit");
    copy_folder(&pristine, &restored);
    ["machines", "admin", "treasury"].iter().for_each(|part| fs::remove_dir_all(restored.join(part)).unwrap());
    succeed(&restored, &["bundles"]);
    site.deliver(&restored);
    site.refuses_format("has no permit");
}

#[test]
fn a_script_that_always_says_new_bank_restarts_and_refills_its_machine() {
    let site = Site::init(&[]);
    let permit = site.operator().join("machines/a/a-sequencer/permit.json");
    fail(&site.operator(), &["status"], "no sequencer answers");
    assert!(permit.exists(), "a bank that has not answered may not exist yet");
    let [mut first, second, third] = site.start_all();
    succeed(&site.operator(), &["status", "--wait=2min"]);
    assert!(!permit.exists());

    let paid = site.pay();
    for loses_disk in [false, true] {
        drop(first);
        if loses_disk {
            site.erase("a", "data");
        }
        let meanwhile = site.pay();
        first = site.start("a");
        succeed(&site.operator(), &["status", "--wait=2min"]);
        [&paid, &meanwhile].iter().for_each(|paid| paid.still_stands(site.client().gateways()));
    }
    succeed(&site.operator(), &["audit"]);
    site.power_off([first, second, third]);
}

#[test]
fn a_read_only_bundle_creates_the_bank_once() {
    const NOBODY: u32 = 65_534;
    let site = Site::init(&[]);
    let run = |arguments: &[&str]| {
        assert!(
            Command::new(arguments[0]).args(&arguments[1..]).current_dir(site.path("")).status().unwrap().success()
        );
    };
    // Root can write anywhere, so it runs the command as another user, from a place that the user can reach.
    let is_root = rustix::process::geteuid().is_root();
    fs::copy(TALLOW, site.path("tallow")).unwrap();
    if is_root {
        run(&["chown", "-R", &NOBODY.to_string(), "."]);
    }
    let format = || {
        let mut command = site.command(&site.path("tallow"), "a", &["format"]);
        if is_root {
            command.uid(NOBODY);
        }
        String::from_utf8(command.output().unwrap().stderr).unwrap()
    };
    run(&["chmod", "-R", "a-w", "a/bundles"]);
    run(&["mkdir", "-m", "555", "a/used"]);
    assert!(format().contains("neither deleted nor recorded"));
    run(&["rmdir", "a/used"]);
    assert_eq!(format(), "");
    site.erase("a", "data");
    assert!(format().contains("has used its permit"));
    run(&["chmod", "-R", "u+w", "a/bundles"]);
}

#[test]
fn an_operator_who_comes_too_late_makes_the_bank_anew() {
    let site = Site::init(&["--start-within=0s"]);
    site.refuses_format("has expired");
    site.refuses_format("run `tallow init` in a new folder");
    fail(&site.path("a"), &["start", "--new-bank", "bundles", "--used-permits=used"], "has expired");

    fs::rename(site.operator(), site.path("late")).and_then(|()| fs::create_dir(site.operator())).unwrap();
    fs::copy(site.path("late/bank.toml"), site.operator().join("bank.toml")).unwrap();
    fail(&site.operator(), &["init", "--start-within=1year"], "at most 30days");
    succeed(&site.operator(), &["init", "--start-within=30days"]);
    site.deliver(&site.operator());
    let running = site.start_all();
    site.pay();
    site.power_off(running);
}

#[test]
fn a_first_start_that_is_cut_short_is_finished_by_the_next() {
    let site = Site::init(&[]);
    // A folder in the place of the log's first file makes the command fail after it has used the permit.
    for name in MACHINES {
        let obstacle = site.path(name).join(format!("data/{name}-sequencer/log-00000000000000000001"));
        fs::create_dir_all(&obstacle).unwrap();
        fail(&site.path(name), &["format", "bundles", "--used-permits=used"], "");
        assert!(!site.path(name).join(format!("bundles/{name}-sequencer/permit.json")).exists());
        fs::remove_dir(&obstacle).unwrap();
    }
    let running = site.start_all();
    site.pay();
    site.power_off(running);
    MACHINES.iter().for_each(|name| site.erase(name, "data"));
    site.refuses_format("has used its permit");
}
