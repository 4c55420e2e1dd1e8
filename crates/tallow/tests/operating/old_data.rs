//! Banks that earlier releases wrote must still open, and still keep their promises.
//!
//! `fixtures/` holds their folders, keys included. Never remove one. To add a release's, run the ignored tests and copy the
//! archives that they leave in `target/tmp/`, and run `old_data/recovered.sh`. `TALLOW_RELEASE` names its program.

/// Makes a test of each function for each release, so that they run side by side.
macro_rules! for_each_release {
    ($($test:ident),+ $(,)?) => {$(
        mod $test {
            for_each_release!($test: v1 "0.1.0", v2 "0.2.0", v3 "0.3.0", v4 "0.4.0", v5 "0.5.0", v6 "0.6.0", v7 "0.7.0");
        }
    )+};
    ($test:ident: $($name:ident $release:literal),+) => {$(
        #[test]
        fn $name() {
            super::$test($release);
        }
    )+};
}

mod killed;
mod making;
mod recovered;
mod rolled_back;
mod unpacked;

use crate::bank::{Bank, Paid, read_token, until};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tallow_cashu::{StatusRequest, token::Coin, treasury::Statement};
use tallow_wallet::serial;
use tempfile::TempDir;

const PAID: &str = "paid.json";

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn tar(flags: &str, archive: &Path, folder: &Path, parts: &[&str]) {
    assert!(Command::new("tar").arg(flags).arg(archive).arg("-C").arg(folder).args(parts).status().unwrap().success());
}

/// The program that `TALLOW_RELEASE` names, or else this one.
pub fn release() -> PathBuf {
    std::env::var_os("TALLOW_RELEASE").unwrap_or(crate::bank::TALLOW.into()).into()
}

/// Whether the bank calls each coin spent, and knows by whom.
fn states(bank: &Bank, coins: &[Coin]) -> Vec<Option<bool>> {
    let ys = coins.iter().map(|coin| serial(&coin.secret)).collect();
    let states = bank.client().status(&StatusRequest { ys, keyset: None, receipts: false }).into_result().unwrap();
    states.into_iter().map(|spent| spent.map(|spent| spent.spent_by.is_some())).collect()
}

/// Packs two banks: one whose spend is live, under a seed that has been replaced, and one whose spend is archived.
fn write(archive: &Path) {
    let scratch = TempDir::new().unwrap();
    for (name, flags) in [("live", &[][..]), ("archived", &["--epoch=2s", "--spendable=8s", "--retry-window=1s"])] {
        let mut bank = Bank::start_with(release(), TempDir::new().unwrap(), flags);
        let run = |arguments: &[&str]| {
            let output = Command::new(release()).current_dir(bank.dir()).args(arguments).output().unwrap();
            assert!(output.status.success(), "{output:?}");
            String::from_utf8(output.stdout).unwrap()
        };
        let paid = Paid::new(&bank.client(), read_token(&bank.client(), &run(&["issue", "255"])).coins);
        if name == "live" {
            run(&["rotate", "seed"]);
        } else {
            until("the tombstones", || states(&bank, &paid.spent) == [Some(false); 8]);
        }
        bank.stop();
        fs::write(bank.dir().join(PAID), serde_json::to_vec(&paid).unwrap()).unwrap();
        fs::remove_dir_all(bank.dir().join("logs")).and_then(|()| fs::remove_file(bank.dir().join("dev.log"))).unwrap();
        crate::bank::copy_folder(bank.dir(), &scratch.path().join(name));
    }
    tar("-czf", archive, scratch.path(), &["live", "archived"]);
}

fn check(archive: &Path) {
    for name in ["live", "archived"] {
        let scratch = TempDir::new().unwrap();
        tar("-xzpf", archive, scratch.path(), &["--no-same-owner", "--strip-components=1", name]);
        let paid: Paid = serde_json::from_slice(&fs::read(scratch.path().join(PAID)).unwrap()).unwrap();
        let bank = Bank::start_in(scratch, &[]);
        assert_eq!(states(&bank, &paid.spent), [Some(name == "live"); 8]);
        assert_eq!(states(&bank, &paid.coins), [None; 8]);
        if name == "live" {
            paid.still_stands(&bank.gateways());
            Paid::new(&bank.client(), paid.coins);
            // Its first statement is of its first day, or of the next one.
            crate::bank::confirm_time(bank.dir());
            until("a statement", || crate::bank::tallow(bank.dir(), &["statement"]).status.success());
            let days: Vec<Statement> = serde_json::from_str(&bank.run(&["statement", "--json"])).unwrap();
            assert!(days[0].closing == 255 && days.iter().all(Statement::adds_up));
        }
        bank.run(&["audit"]);
    }
}

fn a_stopped_bank_opens(release: &str) {
    check(&fixtures().join(format!("banks-{release}.tar.gz")));
}

for_each_release!(a_stopped_bank_opens);

#[test]
#[ignore = "makes a release's fixture"]
fn a_fresh_fixture_opens() {
    let archive = Path::new(env!("CARGO_TARGET_TMPDIR")).join("banks.tar.gz");
    write(&archive);
    check(&archive);
}

#[test]
#[ignore = "makes a release's fixture"]
fn a_fresh_fixture_of_a_killed_bank_opens() {
    let archive = Path::new(env!("CARGO_TARGET_TMPDIR")).join("killed.tar.gz");
    making::write(&release(), &archive);
    killed::is_whole(&mut unpacked::Unpacked::new(&archive));
}
