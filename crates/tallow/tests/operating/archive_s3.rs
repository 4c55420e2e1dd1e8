//! What the archive assumes of a bucket, checked against a folder and a real S3 server on loopback.

use crate::archive::verification;
use crate::bank::{Bank, Paid, TALLOW, fail, free_ports, until};
use crate::keys::copy_of;
use crate::stale_folders::{COMMANDS, each_refuses, files_in};
use crate::treasury::{quote, report, text};
use rustix::process::Signal;
use serde_json::json;
use std::fs::{self, File};
use std::process::Command;
use tallow::Process;
use tallow_archive::Bucket;
use tallow_bucket::{RealBucket, S3Access, S3Credentials};
use tempfile::TempDir;

/// SeaweedFS, which creates a bucket at the first write to it.
pub struct Server {
    process: Process,
    access: S3Access,
    _folder: TempDir,
}

impl Server {
    pub fn start() -> Self {
        let (folder, ports) = (TempDir::new().unwrap(), free_ports::<8>());
        let (key_id, secret) = ("tallow".to_owned(), "not/so+secret".to_owned());
        let credentials = [json!({ "accessKey": key_id, "secretKey": secret })];
        let identities =
            json!({ "identities": [{ "name": "bank", "credentials": credentials, "actions": ["Admin"] }] });
        fs::write(folder.path().join("s3.json"), identities.to_string()).unwrap();
        let mut command = Command::new("weed");
        command
            .current_dir(&folder)
            .env("HOME", folder.path())
            .stderr(File::create(folder.path().join("log")).unwrap());
        command.args(["server", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64"]);
        command.args(["-volume.max=64", "-volume.preStopSeconds=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        for (part, ports) in ["s3", "master", "volume", "filer"].into_iter().zip(ports.chunks(2)) {
            command.args([format!("-{part}.port={}", ports[0]), format!("-{part}.port.grpc={}", ports[1])]);
        }
        let access = S3Access {
            has_independent_clock: false,
            endpoint: format!("http://127.0.0.1:{}", ports[0]),
            region: "us-east-1".into(),
            credentials: S3Credentials::key(key_id, secret),
        };
        let server = Self { process: Process::spawn(&mut command).unwrap(), access, _folder: folder };
        let bucket = server.bucket();
        // It takes one write, and then none for a quarter of a minute while it makes its volumes.
        let mut names = (0..).map(|number| format!("ready/{number}"));
        until("the S3 server", || names.by_ref().take(50).all(|name| bucket.create(&name, "yes".into()).is_ok()));
        server
    }

    fn bucket(&self) -> RealBucket {
        RealBucket::new("s3://bank/a folder", Some(&self.access)).unwrap()
    }

    /// Puts the archive in the bank's plan.
    pub fn plan_for(&self, bank: &Bank) {
        let S3Access { endpoint, credentials: S3Credentials::Key { key_id, secret }, .. } = &self.access else {
            unreachable!()
        };
        let credentials = format!("[default]\r\naws_access_key_id = {key_id}\r\naws_secret_access_key={secret}\r\n");
        tallow_setup::write_atomically(&bank.dir().join("credentials"), credentials.as_bytes()).unwrap();
        let section =
            format!("[archive]\nurl = 's3://bank/tallow'\nendpoint = '{endpoint}'\ncredentials = 'credentials'\n");
        bank.edit_plan(|plan| format!("{plan}\n{section}"));
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.signal(Signal::KILL).unwrap();
    }
}

fn keeps_the_contract(bucket: &RealBucket, races: usize) {
    let read = |name: &str| bucket.read(&[name.into()]).unwrap().pop().unwrap();
    for round in 0..races {
        let name = format!("k/race/{round}");
        let won: Vec<bool> = std::thread::scope(|scope| {
            let (name, race) = (&name, move |name, writer: u8| bucket.create(name, vec![writer; 5000].into()).unwrap());
            let racers = Vec::from_iter((0..4).map(|writer| scope.spawn(move || race(name, writer))));
            racers.into_iter().map(|racer| racer.join().unwrap()).collect()
        });
        let winners = Vec::from_iter((0..4u8).filter(|writer| won[usize::from(*writer)]));
        assert_eq!((winners.len(), read(&name).unwrap()), (1, vec![winners[0]; 5000].into()));
        assert!(bucket.list("k/race").unwrap().contains(&round.to_string()), "a listing lags behind a write");
    }

    // More than a page of objects, and of folders.
    for number in 0..1100 {
        assert!(bucket.create(&format!("k/flat/{number:04}"), "x".into()).unwrap());
        assert!(bucket.create(&format!("k/deep/{number:04}/x"), "x".into()).unwrap());
    }
    for folder in ["k/flat", "k/deep"] {
        let mut names = bucket.list(folder).unwrap();
        names.sort();
        assert_eq!(names, Vec::from_iter((0..1100).map(|number| format!("{number:04}"))), "{folder}");
    }

    assert!(bucket.create("k/empty", "".into()).unwrap());
    let start = |name| bucket.read_start(name, 24).unwrap().map(|bytes| bytes.len());
    assert_eq!(["k/race/0", "k/flat/0000", "k/empty", "k/none"].map(start), [Some(24), Some(1), Some(0), None]);
    assert_eq!((read("k/none"), bucket.list("k/none").unwrap(), bucket.list("k/fla").unwrap()), (None, vec![], vec![]));
    (0..2).for_each(|_| bucket.remove("k/deep/0000/x").unwrap());
    assert_eq!((read("k/deep/0000/x"), bucket.list("k/deep/0000").unwrap()), (None, vec![]));
    assert!(bucket.create("k/deep/0000/x", "y".into()).unwrap());
}

#[test]
fn a_folder_keeps_the_contract() {
    let folder = TempDir::new().unwrap();
    let url = format!("file://{}/ein größerer Ordner", folder.path().display());
    let bucket = RealBucket::new(&url, None).unwrap();
    assert!(bucket.list("k").is_err(), "a folder that is not mounted passed for an empty one");
    fs::create_dir(folder.path().join("ein größerer Ordner")).unwrap();
    keeps_the_contract(&bucket, 100);
    assert!(folder.path().join("ein größerer Ordner/k/empty").exists());
}

#[test]
#[ignore = "needs SeaweedFS"]
fn an_s3_server_keeps_the_contract_and_no_error_passes_for_an_absent_object() {
    let server = Server::start();
    let bucket = server.bucket();
    // The losers of each race wait for seconds there.
    keeps_the_contract(&bucket, 8);
    let fails = |it: &RealBucket| {
        [
            it.list("k").is_err(),
            it.read(&["k/none".into()]).is_err(),
            it.read_start("k/none", 24).is_err(),
            it.create("k/new", "x".into()).is_err(),
        ]
    };
    let mut wrong = server.access.clone();
    wrong.credentials = S3Credentials::key("tallow", "wrong");
    assert_eq!(fails(&RealBucket::new("s3://bank/a folder", Some(&wrong)).unwrap()), [true; 4]);
    assert!(RealBucket::new("s3://no-such-bucket", Some(&server.access)).unwrap().list("k").is_err());
    drop(server);
    assert_eq!(fails(&bucket), [true; 4]);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_bank_archives_to_s3_and_rides_out_a_server_that_hangs() {
    let (mut server, bank) = (Server::start(), Bank::start(&[]));
    server.plan_for(&bank);
    let (path, credentials) =
        (bank.dir().join("credentials"), fs::read_to_string(bank.dir().join("credentials")).unwrap());
    fs::write(&path, credentials.replace("not/so", "wrong")).unwrap();
    fail(bank.dir(), &["apply"], "cannot write to s3://bank/tallow, so nothing was changed");
    fs::write(&path, credentials).unwrap();
    bank.under_load(&bank.gateways(), || _ = bank.run(&["apply"]));

    // The load's coins are issued first, since an issue waits for the archive.
    bank.under_load(&bank.gateways(), || {
        server.process.signal(Signal::STOP).unwrap();
        until("an alarm", || bank.status()["alarms"].to_string().contains("s3://bank/tallow"))
    });
    server.process.signal(Signal::CONT).unwrap();
    bank.await_health();
    assert_eq!(report(bank.dir(), text(&quote(&bank, 8)["request"]), "p"), 0);
    assert_eq!(verification(&bank)["sound"], true, "{}", verification(&bank));
}

/// field-2, spec-16: a node opens its archive as this command does, and would not start if that failed.
#[test]
fn without_certificates_a_plain_server_is_called_and_any_other_counts_as_down() {
    let (mut bank, empty, [port]) = (Bank::start(&[]), TempDir::new().unwrap(), free_ports());
    bank.stop();
    let credentials = b"aws_access_key_id = id\naws_secret_access_key = secret\n";
    tallow_setup::write_atomically(&bank.dir().join("credentials"), credentials).unwrap();
    let plan = fs::read_to_string(bank.dir().join("bank.toml")).unwrap();
    for (scheme, expected) in [("http", "Connection refused"), ("https", "cannot read s3://bank")] {
        let endpoint = format!("endpoint = '{scheme}://127.0.0.1:{port}'");
        bank.edit_plan(|_| format!("{plan}\n[archive]\nurl = 's3://bank'\n{endpoint}\ncredentials = 'credentials'\n"));
        bank.run(&["bundles"]);
        let mut command = Command::new(TALLOW);
        command
            .arg("verify-archive")
            .current_dir(bank.dir())
            .env("SSL_CERT_DIR", empty.path())
            .env_remove("SSL_CERT_FILE");
        let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(said.contains(expected), "{said}");
    }
}

/// lever-12
#[test]
#[ignore = "needs SeaweedFS"]
fn a_new_access_key_for_the_same_archive_is_tried_before_any_node_gets_it() {
    let (server, bank) = (Server::start(), Bank::start(&[]));
    server.plan_for(&bank);
    bank.run(&["apply"]);
    let path = bank.dir().join("credentials");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("not/so", "wrong")).unwrap();
    fail(bank.dir(), &["apply"], "cannot write to s3://bank/tallow, so nothing was changed");
}

/// At `at_risk = 0` the bank commits nothing until its nodes have a key that works, and a move has to be committed (steward-6).
#[test]
#[ignore = "needs SeaweedFS"]
fn a_revoked_access_key_is_replaced_by_one_apply_that_also_raises_the_key_number() {
    let (server, bank) = (Server::start(), Bank::start(&[]));
    server.plan_for(&bank);
    bank.edit_plan(|plan| plan + "at_risk = 0\n");
    bank.run(&["apply"]);
    let coins = bank.issue(1);
    let files = ["vault", "machines"].into_iter().flat_map(|part| files_in(&bank.dir().join(part)));
    for (path, bytes) in files.filter(|(path, _)| path.ends_with("archive.json")) {
        let revoked = String::from_utf8(bytes).unwrap().replace("not/so", "revoked");
        tallow_setup::write_atomically(&path, revoked.as_bytes()).unwrap();
    }
    until("three alarms", || bank.status()["alarms"].to_string().matches("cannot be used").count() >= 3);
    bank.edit_plan(|plan| plan + "key_number = 2\n");
    bank.run(&["apply"]);
    Paid::new(&bank.client(), coins);
    until("a sound archive", || verification(&bank)["sound"] == true);
}

/// wrench-2
#[test]
#[ignore = "needs SeaweedFS"]
fn no_command_gives_the_nodes_an_access_key_that_the_bucket_refuses() {
    let (server, bank) = (Server::start(), Bank::start(&[]));
    server.plan_for(&bank);
    bank.run(&["apply"]);
    bank.run(&["rotate", "seed"]);
    let old = copy_of(&bank, &["vault", "admin", "machines"]);
    fs::copy(bank.dir().join("credentials"), old.path().join("credentials")).unwrap();
    for (path, bytes) in files_in(old.path()) {
        if path.ends_with("credentials") || path.ends_with("archive.json") {
            fs::write(path, String::from_utf8(bytes).unwrap().replace("not/so", "revoked")).unwrap();
        }
    }
    each_refuses(&bank, old.path(), &COMMANDS);

    // A bucket that is only down says nothing of the key, and must hold up no remedy.
    drop(server);
    bank.run(&["bundles"]);
}
