//! The path of the manual: a plan, `init`, and `start` on each machine, with TLS for the public.

use crate::bank::{PATIENCE, TALLOW, Turn, copy_folder, exchange, fail, free_ports, read_token, succeed, until};
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use tallow::Process;
use tallow_setup::{Bundle, Plan};
use tallow_wallet::Client;
use tempfile::TempDir;

fn renew_public_certificate(folder: &Path) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(folder.join("public.pem"), made.cert.pem()).unwrap();
    tallow_setup::write_atomically(&folder.join("public.key"), made.signing_key.serialize_pem().as_bytes()).unwrap();
}

#[test]
fn a_bank_comes_up_from_its_plan_and_serves_tls() {
    let (_turn, scratch, machines) = (Turn::take(), TempDir::new().unwrap(), TempDir::new().unwrap());
    let dir = scratch.path();
    renew_public_certificate(dir);
    let (certificate, key) = (dir.join("public.pem"), dir.join("public.key"));
    let place = crate::archive::Place::new();
    let mut plan = format!("version = 1\n[bank]\nname = 'B'\n{}", place.section());
    plan += &format!("[public]\ncertificate = {certificate:?}\nkey = {key:?}\nauthority = 'public.pem'\n");
    for zone in ["a", "b", "c"] {
        plan += &format!("[[machine]]\nname = '{zone}'\nzone = '{zone}'\naddress = '127.0.0.1'\ndata = '../data'\n");
        for role in ["gateway", "signer", "sequencer", "store"] {
            let [port, metrics] = free_ports();
            plan +=
                &format!("[[machine.node]]\nrole = '{role}'\nport = {port}\nmetrics_port = {metrics}\nthreads = 1\n");
        }
    }
    fs::write(dir.join("bank.toml"), plan).unwrap();
    assert!(!succeed(dir, &["check"]).contains("disk"));
    let needs = succeed(dir, &["check", "--rate=9260", "--coins=5"]);
    assert!(needs.contains("246.4 TB of records") && needs.contains("but one has `memory` of"), "{needs}");
    assert_eq!(crate::bank::tallow(dir, &["check", "--rate=0"]).status.code(), Some(2));
    succeed(dir, &["init"]);
    fail(dir, &["init"], "already holds a bank");

    let running = ["a", "b", "c"].map(|name| {
        let machine = machines.path().join(name);
        copy_folder(&dir.join("machines").join(name), &machine);
        Process::spawn(Command::new(TALLOW).args(["start", "--new-bank"]).arg(machine).stderr(Stdio::null())).unwrap()
    });
    succeed(dir, &["status", "--wait=2min"]);
    let printed = succeed(dir, &["issue", "21", "--order=new"]);

    renew_public_certificate(dir);
    let client = Client::new(&Plan::read(&dir.join("bank.toml")).unwrap().urls, Some(&certificate)).unwrap();
    until("the new certificate", || client.attempt("/v1/info", None, PATIENCE).is_ok());
    let token = read_token(&client, &printed);
    assert!(token.mint.starts_with("https://"));
    exchange(&client, &token.coins).into_result().unwrap();
    succeed(dir, &["audit"]);

    succeed(dir, &["rotate", "certificates"]);
    ["a", "b"].iter().for_each(|name| copy_folder(&dir.join("machines").join(name), &machines.path().join(name)));
    fail(dir, &["rotate", "certificates"], "these nodes lack it: c-gateway, c-signer, c-sequencer, c-store");

    drop(running);
    fail(machines.path(), &["format", "a"], "the bank is not new");
    for name in ["a", "b", "c"] {
        let bundle = Bundle::open(&machines.path().join(format!("{name}/{name}-sequencer"))).unwrap();
        fs::remove_dir_all(tallow::memory_dir(&bundle)).unwrap();
        let (bank, id) = (bundle.genesis.charter.bank, bundle.member.id);
        fs::remove_file(format!("/var/tmp/tallow-permit-used-{bank}-{id}")).unwrap();
    }
}
