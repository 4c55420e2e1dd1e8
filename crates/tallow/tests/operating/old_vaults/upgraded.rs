//! The same for the banks of earlier releases. The log of 0.1.0 recorded neither its authorities nor its removed ids.

use super::*;
use crate::bank::{confirm_time, read_token};

const OLD: &str = "vault/ is older than the bank";

/// The bank that `vault.sh` describes, as a release wrote it.
fn upgraded(release: &str) -> TempDir {
    let (scratch, archive) = (TempDir::new().unwrap(), format!("tests/operating/vault-{release}.tar.gz"));
    let mut tar = Command::new("tar");
    tar.arg("-xzpf").arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(archive)).arg("--no-same-owner");
    assert!(tar.current_dir(&scratch).status().unwrap().success());
    scratch
}

#[test]
fn an_upgraded_bank_refuses_its_old_vaults_and_skips_its_old_ids() {
    let bank = Bank::start_in(upgraded("0.1.0"), &[]);
    let token = read_token(&bank.client(), &fs::read_to_string(bank.dir().join("token")).unwrap());
    let backup = |name: &str, parts: &[&str]| {
        let copy = copy_of(bank.dir(), &[]);
        restore(&bank.dir().join("backups").join(name), copy.path(), parts);
        copy
    };
    bank.under_load(&bank.gateways(), || {
        let first = backup("first", &["vault", "admin"]);
        refuses_every_command(first.path(), OLD);
        succeed(first.path(), &["import-seeds", bank.dir().join("vault").to_str().unwrap()]);
        refuses_every_command(first.path(), "uses a certificate authority that it does not know");

        // This vault still trusts the first authority, and has never heard of the signer that came and went.
        let second = backup("step-2", &["vault"]);
        add_signer(second.path(), "y");
        succeed(second.path(), &["apply"]);
        let removed = signer_of(&bank.dir().join("backups/with-x"), "x");
        assert!(signer_of(second.path(), "y").member.id > removed.member.id);
        deliver(second.path(), bank.dir());
        is_turned_away(&bank, &removed);
        is_shut_out(first.path());
        rotate_certificates_from(second.path(), &bank);
    });
    Paid::new(&bank.client(), token.coins);
}

#[test]
fn a_bank_of_the_second_release_keeps_its_vault_its_authority_and_its_revocations() {
    keeps_its_vault("0.2.0");
}

#[test]
fn a_bank_of_the_third_release_keeps_its_vault_its_authority_and_its_revocations() {
    keeps_its_vault("0.3.0");
}

#[test]
fn a_bank_of_the_fourth_release_keeps_its_vault_its_authority_and_its_revocations() {
    keeps_its_vault("0.4.0");
}

#[test]
fn a_bank_of_the_fifth_release_keeps_its_vault_its_authority_and_its_revocations() {
    keeps_its_vault("0.5.0");
}

#[test]
fn a_bank_of_the_sixth_release_keeps_its_vault_its_authority_and_its_revocations() {
    keeps_its_vault("0.6.0");
}

#[test]
fn a_bank_of_the_seventh_release_keeps_its_vault_its_authority_and_its_revocations() {
    keeps_its_vault("0.7.0");
}

fn keeps_its_vault(release: &str) {
    let bank = Bank::start_in(upgraded(release), &[]);
    let token = read_token(&bank.client(), &fs::read_to_string(bank.dir().join("token")).unwrap());
    let removed = signer_of(&bank.dir().join("backups/with-x"), "x");
    bank.under_load(&bank.gateways(), || {
        let first = copy_of(bank.dir(), &["admin"]);
        restore(&bank.dir().join("backups/first"), first.path(), &["vault"]);
        refuses_every_command(first.path(), OLD);
        restore(&bank.dir().join("backups/first"), first.path(), &["admin"]);
        is_shut_out(first.path());
        is_turned_away(&bank, &removed);

        bank.run(&["bundles"]);
        add_signer(bank.dir(), "y");
        bank.run(&["apply"]);
        assert!(signer_of(bank.dir(), "y").member.id > removed.member.id);
        rotate_certificates(&bank);
    });
    Paid::new(&bank.client(), token.coins);
    bank.run(&["rotate", "seed"]);
    bank.issue(1);
}

fn rotate_certificates_from(folder: &Path, bank: &Bank) {
    for step in 1..=3 {
        assert!(succeed(folder, &["rotate", "certificates"]).starts_with(&format!("Step {step} of 3")));
        deliver(folder, bank.dir());
    }
}

#[test]
fn an_upgraded_banks_old_bundles_revive_no_authority_and_create_no_bank() {
    ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"].into_iter().for_each(old_bundles_revive_nothing);
}

fn old_bundles_revive_nothing(release: &str) {
    let folder = upgraded(release);
    let dir = folder.path();
    let mut bank = Bank::start_in(copy_of(dir, &["vault", "admin", "machines", "treasury", "data"]), &[]);
    // After 0.1.0, no command has had the log record anything yet, so each node goes by the bundle that it first ran with.
    let mut old = contents(&dir.join("backups/step-2/machines"));
    old.retain(|path, _| path.ends_with("authorities.pem"));
    for (path, bytes) in old {
        fs::write(bank.dir().join(path.strip_prefix(dir.join("backups/step-2")).unwrap()), bytes).unwrap();
    }
    bank.nodes().iter().for_each(|node| bank.end(&node.name, Signal::KILL));
    until("a leader", || !bank.status()["leader"].is_null());
    confirm_time(bank.dir());
    bank.await_health();
    let old_operator = copy_of(bank.dir(), &[]);
    restore(&dir.join("backups/first"), old_operator.path(), &["admin"]);
    fs::copy(dir.join("backups/step-2/admin/authorities.pem"), old_operator.path().join("admin/authorities.pem"))
        .unwrap();
    is_shut_out(old_operator.path());
    bank.stop();

    fs::remove_dir_all(dir.join("data")).unwrap();
    fail(dir, &["format", "machines/a"], "has no permit");
    fail(dir, &["format", "backups/first/machines/a"], "has no permit");
}
