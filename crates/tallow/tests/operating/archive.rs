//! A bank with an archive, on real processes.

use crate::bank::{Bank, PATIENCE, Paid, fail, tallow, until, verdict};
use crate::rig::Rig;
use crate::treasury::{quote, report, text};
use crate::treasury_commands::melt;
use serde_json::Value;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;
use tallow_archive::ArchiveInputCopy;
use tallow_setup::{ArchiveAccess, BankFolder, Plan};
use tallow_wallet::{CoreSystem, Outcome};
use tempfile::TempDir;

/// A folder that is no part of any machine.
pub struct Place(TempDir);

impl Place {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn folder(&self) -> PathBuf {
        self.0.path().join("the archive")
    }

    pub fn url(&self) -> String {
        format!("file://{}", self.folder().display())
    }

    pub fn flag(&self) -> String {
        format!("--archive={}", self.url())
    }

    /// For the plan of a real bank.
    pub fn section(&self) -> String {
        format!("[archive]\nurl = {:?}\nat_risk = 'unlimited'\n", self.url())
    }

    pub fn set_mounted(&self, is_mounted: bool) {
        let (here, away) = (self.folder(), self.0.path().join("away"));
        if is_mounted { fs::rename(away, here) } else { fs::rename(here, away) }.unwrap();
    }

    /// The files under `log`, `pieces` or `bases`, in order.
    pub fn objects(&self, kind: &str) -> Vec<PathBuf> {
        fn walk(path: PathBuf) -> Vec<PathBuf> {
            let Ok(entries) = fs::read_dir(&path) else { return Vec::from_iter(path.is_file().then_some(path)) };
            entries.flatten().flat_map(|entry| walk(entry.path())).collect()
        }
        let key = fs::read_dir(self.folder()).unwrap().next().unwrap().unwrap().path();
        let mut files = walk(key.join(kind));
        files.sort();
        files
    }
}

/// Waits until all that is committed is archived. Unlike `status`, it leaves no mark in the operator's folder.
pub fn await_archived(rig: &Rig) {
    let sequencers = rig.pick("sequencer");
    let most = |metric| sequencers.iter().filter_map(|node| rig.metric(&node.name, metric)).reduce(f64::max);
    until("the log to be archived", || most("tallow_archive_unarchived_entries") == Some(0.0));
}

pub fn verification(bank: &Bank) -> Value {
    serde_json::from_slice(&tallow(bank.dir(), &["verify-archive", "--json"]).stdout).unwrap_or_default()
}

#[test]
fn a_bank_gains_an_archive_under_load_and_gives_it_up_only_when_told_to() {
    let (place, bank) = (Place::new(), Bank::start(&[]));
    assert!(
        bank.led_status()["archive"].is_null() && bank.run(&["status", "--wait=2min"]).contains("There is no archive")
    );
    let section = format!("\n[archive]\nurl = {:?}\n", place.url());
    let pids = || Vec::from_iter(bank.nodes().iter().map(|node| node.pid));
    let before = pids();
    bank.under_load(&bank.gateways(), || {
        bank.edit_plan(|plan| plan + &section);
        assert!(bank.run(&["apply"]).contains("archive to file://"));
    });
    bank.await_health();
    assert_eq!((&bank.led_status()["archive"]["complete"], pids()), (&true.into(), before));
    assert_eq!(verification(&bank)["sound"], true);

    bank.edit_plan(|plan| plan.replace(&section, ""));
    fail(bank.dir(), &["apply"], "the bank has an archive and bank.toml names none");
    bank.edit_plan(|plan| plan.replace("[bank]\n", "[bank]\narchive = 'none'\n"));
    bank.run(&["apply"]);
    bank.await_health();
    assert!(bank.led_status()["archive"].is_null());
    assert_eq!(report(bank.dir(), text(&quote(&bank, 8)["request"]), "p"), 0);
}

#[test]
fn while_the_archive_is_down_payments_clear_and_the_core_system_waits() {
    let place = Place::new();
    let bank = Bank::start(&[&place.flag()]);
    let ([swapped, melted], quote) = ([8, 16].map(|amount| bank.issue(amount)), quote(&bank, 4));
    place.set_mounted(false);
    Paid::new(&bank.client(), swapped).still_stands(&bank.gateways());
    melt(&bank, &melted, "Alice");
    let (folder, request) = (BankFolder::new(bank.dir()).unwrap(), text(&quote["request"]).parse().unwrap());
    let (key, receipt_key) = (folder.treasury_key().unwrap(), folder.receipt_key().unwrap());
    let answers = |patience| {
        let client = bank.client().with_patience(patience);
        let core = CoreSystem { client: &client, key: &key, bank: receipt_key };
        [matches!(core.payouts(0), Outcome::Cleared(_)), matches!(core.deposit(request, "p"), Outcome::Cleared(_))]
    };
    assert_eq!(answers(Duration::from_secs(4)), [false; 2], "the core system heard of what is not archived");
    let status = bank.led_status();
    assert!(status["alarms"].to_string().contains("there is no folder"), "{status}");
    assert!(status["archive"]["value_behind"].as_u64() >= Some(24), "{status}");
    place.set_mounted(true);
    assert_eq!(answers(PATIENCE), [true; 2]);
    bank.await_health();
}

#[test]
fn a_wrong_word_on_the_disks_is_exposed() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    let (coins, backup) = (rig.issue(1), rig.back_up("all"));
    let paid = Paid::new(&rig.client(), coins);
    await_archived(&rig);
    rig.restore(&backup);
    until("the bank to say that it has lost history", || {
        rig.status()["stoppages"].to_string().contains("history lost")
    });
    assert!(!tallow(rig.dir(), &["recover", "--disks-are-current"]).status.success());
    assert_eq!(verdict(&rig.client(), &paid.spent, Duration::from_secs(3)), None);
}

#[test]
fn bases_keep_the_archive_bounded_and_verifying_finds_damage() {
    let (place, bank) = (Place::new(), Bank::start(&["--stores=2"]));
    bank.edit_plan(|plan| format!("{plan}\n[archive]\nurl = {:?}\nbase_every = '2s'\n", place.url()));
    bank.run(&["apply"]);
    bank.under_load(&bank.gateways(), || {
        until("the start of the log to be pruned", || !place.objects("log")[0].ends_with("000/000/001"));
    });
    assert!(place.objects("bases").len() <= 4 * bank.led_status()["ranges"].as_u64().unwrap() as usize);
    let mut bank = bank;
    bank.stop();
    assert_eq!(verification(&bank)["sound"], true, "{}", verification(&bank));

    let last = place.objects("log").into_iter().rfind(|path| !path.to_string_lossy().contains('#')).unwrap();
    fs::write(&last, &fs::read(&last).unwrap()[..40]).unwrap();
    let found = verification(&bank);
    assert!(found["sound"] == false && last.ends_with(text(&found["damage"][0])), "{found}");
}

/// kb-4
#[test]
fn the_secrets_of_a_signer_do_not_yield_the_archives_key() {
    let place = Place::new();
    let bank = Bank::start(&[&place.flag()]);
    let plan = Plan::read(&bank.dir().join("bank.toml")).unwrap();
    until("an archived object", || opens(bank.dir(), &plan));
    remove_archive_secret(&bank);
    assert!(!opens(bank.dir(), &plan));
}

#[test]
#[ignore = "known bug: kb-4"]
#[should_panic(expected = "a restore takes forged books")]
fn a_thief_of_a_store_cannot_forge_the_archives_books() {
    let place = Place::new();
    let mut bank = Bank::start(&[&place.flag()]);
    bank.run(&["apply"]);
    bank.stop();
    let archive = ArchiveAccess::read(&bank.dir().join("machines/a/a-store")).unwrap().unwrap().open().unwrap();
    let tip = archive.tip().unwrap();
    let mut books = archive.summary(&tip).unwrap().unwrap();
    books.ledger.fees = 12345;
    _ = archive.append(&tip, tip.state.clone(), Vec::new(), Some(books));
    let input_copy = ArchiveInputCopy::open(archive, |call| call(), false, |_| {}).ok().flatten();
    assert!(input_copy.is_none_or(|it| it.summary().ledger.fees != 12345), "a restore takes forged books");
}

/// Whether the key that this folder's vault derives finds a log in the plan's archive.
fn opens(folder: &std::path::Path, plan: &Plan) -> bool {
    let mut vault = None;
    // A child that another test is starting may hold the vault's lock for a moment after this one has dropped it.
    until("the vault", || {
        vault = BankFolder::new(folder).unwrap().vault(plan).ok();
        vault.is_some()
    });
    let archive = ArchiveAccess::new(plan.archive.as_ref().unwrap(), &vault.unwrap()).unwrap().open().unwrap();
    archive.tip().unwrap().number > 0
}

/// Takes the secret out of a vault, which is then as releases before 0.6.0 made it.
fn remove_archive_secret(bank: &Bank) {
    fs::remove_file(bank.dir().join("vault/archive-secret.json")).unwrap();
    let roster = bank.dir().join("vault/roster.json");
    let unaware = fs::read_to_string(&roster).unwrap().replace("archive_secret_fingerprint", "unread");
    fs::write(roster, unaware).unwrap();
}

/// A vault without the secret has just what a thief of a signer has (kb-4).
#[test]
fn an_old_bank_gets_the_vaults_secret_with_its_first_archive_or_its_next_key() {
    for has_archive in [false, true] {
        let (place, other, mut bank) = (Place::new(), Place::new(), Bank::start(&[]));
        remove_archive_secret(&bank);
        if has_archive {
            bank.restart(&[&other.flag()]);
            bank.run(&["apply"]);
            // A move keeps the key, so every copy of the vault still opens the archive.
            bank.edit_plan(|plan| plan.replace(&other.url(), &place.url()));
            assert!(!bank.run(&["apply"]).contains("new secret"));
        }
        let old = crate::keys::copy_of(&bank, &["vault", "admin"]);
        let first_plan = Plan::read(&bank.dir().join("bank.toml")).unwrap();
        bank.edit_plan(|plan| match has_archive {
            true => plan.replace("[archive]", "[archive]\nkey_number = 2"),
            false => plan + &place.section(),
        });
        bank.run(&["apply", "--dry-run"]);
        assert!(!bank.dir().join("vault/archive-secret.json").exists());
        assert!(bank.run(&["apply"]).contains("Back it up again"));
        assert!(!bank.run(&["apply"]).contains("new secret"));
        bank.await_health();
        assert_eq!(verification(&bank)["sound"], true);

        let plan = Plan::read(&bank.dir().join("bank.toml")).unwrap();
        assert!(opens(bank.dir(), &plan) && !opens(old.path(), &plan), "a thief of a signer can open the archive");
        assert!(!has_archive || opens(bank.dir(), &first_plan), "the earlier key is lost");
        // Another operator's older vault must not take the bank back to a key without the secret.
        fs::copy(bank.dir().join("bank.toml"), old.path().join("bank.toml")).unwrap();
        fail(old.path(), &["apply"], "Use the newer bank.toml and vault/");
        fail(old.path(), &["bundles"], "only `tallow apply` moves the archive");
    }
}
