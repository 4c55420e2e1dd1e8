//! kc-14: wallets and shops under a storage key.

use crate::rig::{Market, text};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use tallow_cashu::Hex;
use tallow_wallet::{random, read_words};

pub const KEY: &str = "--storage-key=storage.key";
const OTHER_KEY: &str = "--storage-key=other.key";

pub fn write_keys(market: &Market) {
    ["storage.key", "other.key"]
        .iter()
        .for_each(|it| fs::write(market.path(it), format!("{}\n", Hex(random()))).unwrap());
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match (path.is_dir(), path.is_file()) {
        (true, _) => files(&path),
        (_, true) => [(path.clone(), fs::read(path).unwrap())].into(),
        _ => BTreeMap::new(),
    };
    paths.flat_map(read).collect()
}

/// Whether any file in the folder has the seed of these words, or a coin.
pub fn shows_money(folder: &Path, words: &str) -> bool {
    let seed = Hex(read_words(words).unwrap().to_seed("")).to_string();
    let texts = files(folder).into_values().map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    texts.into_iter().any(|text| text.contains(&seed) || text.contains("\"secret\""))
}

#[track_caller]
fn fails(market: &Market, arguments: &[&str], why: &str) {
    let output = market.tallow(arguments);
    let remarks = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && remarks.contains(why), "{arguments:?}: {output:?}");
}

#[test]
fn an_encrypted_wallet_and_its_backup_show_no_money_and_open_only_with_their_key() {
    let market = Market::start(&[]);
    write_keys(&market);
    let wallet = |arguments: &[&str]| market.run(&[&["wallet", KEY], arguments].concat());
    let words = wallet(&["init", "--url", market.url()]);
    wallet(&["receive", &market.issue(100).to_string()]);
    // The second replaces the first.
    (0..2).for_each(|_| _ = wallet(&["backup", "backup"]));
    fs::write(market.path("words"), &words).unwrap();
    wallet(&["-w", "restored", "restore", "words", "--url", market.url()]);

    let before = files(&market.path("wallet"));
    fs::write(market.path("short.key"), "password").unwrap();
    fails(&market, &["wallet", "send", "1", "--order=1"], "no storage key was given");
    fails(&market, &["wallet", "init", "--url", market.url()], "no storage key was given");
    fails(&market, &["wallet", OTHER_KEY, "balance"], "another storage key");
    fails(&market, &["wallet", OTHER_KEY, "encrypt"], "another storage key");
    fails(&market, &["wallet", "--storage-key=short.key", "balance"], "64 random hex digits");
    fails(&market, &["wallet", "--storage-key=absent.key", "balance"], "no such file");
    fails(&market, &["wallet", "--storage-key=wallet/stamp-a", "balance"], "keep the storage key outside");
    assert!(files(&market.path("wallet")) == before);

    for folder in ["wallet", "backup", "restored"] {
        assert!(!shows_money(&market.path(folder), &words), "{folder}");
        assert_eq!(wallet(&["-w", folder, "balance"]), "100 sat");
    }
}

#[test]
fn a_wallet_that_is_encrypted_later_is_not_taken_for_a_copy() {
    let market = Market::start(&[]);
    write_keys(&market);
    let words = market.run(&["wallet", "init", "--url", market.url()]);
    market.run(&["wallet", "receive", &market.issue(100).to_string()]);
    let token = market.run(&["wallet", "send", "21", "--order=tea"]);
    assert!(shows_money(&market.path("wallet"), &words));
    fails(&market, &["wallet", KEY, "balance"], "is not encrypted");
    (0..2).for_each(|_| _ = market.run(&["wallet", KEY, "encrypt"]));
    assert!(!shows_money(&market.path("wallet"), &words));
    let again = market.tallow(&["wallet", KEY, "send", "21", "--order=tea"]);
    assert_eq!(String::from_utf8_lossy(&again.stdout).trim(), token);
    assert!(!String::from_utf8_lossy(&again.stderr).contains("copy"), "{again:?}");
}

#[test]
fn an_encrypted_shop_survives_a_kill_and_its_backup_is_encrypted() {
    let market = Market::start(&[]);
    write_keys(&market);
    let cafe = market.add_shop("cafe", market.url(), &[KEY]);
    market.serve_with(&[KEY]);
    // The server has the key, so these need none.
    let kiosk = market.add_shop("kiosk", market.url(), &[]);
    [&cafe, &kiosk].iter().for_each(|till| assert_eq!(till.sell("1", 21, &market.issue(21))["state"], "paid"));
    market.merchant(&["backup", "backup"]);
    market.merchant(&["shops", KEY]);
    fails(&market, &["merchant", "shops", OTHER_KEY], "another storage key");
    market.kill();

    let before = files(&market.path("merchant"));
    fails(&market, &["merchant", "serve"], "no storage key was given");
    fails(&market, &["merchant", "serve", OTHER_KEY], "another storage key");
    fails(&market, &["merchant", "encrypt", OTHER_KEY], "another storage key");
    assert!(files(&market.path("merchant")) == before);
    for folder in ["merchant", "backup"] {
        assert!([&cafe, &kiosk].iter().all(|till| !shows_money(&market.path(folder), &till.words)), "{folder}");
    }
    // The sales are in an encrypted log, which this must not lose.
    market.merchant(&["encrypt", KEY]);
    market.serve_with(&[KEY]);
    assert_eq!([cafe.balance(), kiosk.balance()], [21; 2]);
    assert_eq!(market.merchant(&["shops", "--dir=backup", KEY]).as_array().unwrap().len(), 2);
}

#[test]
fn a_killed_servers_folder_is_encrypted_though_an_earlier_attempt_got_halfway() {
    let (market, cafe) = Market::with_shop(&[]);
    write_keys(&market);
    let kiosk = market.add_shop("kiosk", market.url(), &[]);
    [&cafe, &kiosk].iter().for_each(|till| assert_eq!(till.sell("1", 21, &market.issue(21))["state"], "paid"));
    fails(&market, &["merchant", "shops", KEY], "is not encrypted");
    fails(&market, &["merchant", "encrypt", KEY], "stop any server");
    market.kill();
    assert!(shows_money(&market.path("merchant"), &cafe.words));

    // The second partition is out of sight during the first attempt.
    fs::rename(market.path("merchant/wallets/1"), market.path("aside")).unwrap();
    market.merchant(&["encrypt", KEY]);
    fs::rename(market.path("aside"), market.path("merchant/wallets/1")).unwrap();
    let before = files(&market.path("merchant"));
    fails(&market, &["merchant", "serve"], "no storage key was given");
    fails(&market, &["merchant", "serve", KEY], "is not encrypted");
    fails(&market, &["merchant", "encrypt", OTHER_KEY], "another storage key");
    assert!(files(&market.path("merchant")) == before);

    // A plain log is left where an encrypted backup is copied over a killed server's folder (pupil-3).
    fs::write(market.path("merchant/wallets/0/wallet.log.0"), r#"{"secret":"plain"}"#).unwrap();
    market.merchant(&["encrypt", KEY]);
    assert!(!shows_money(&market.path("merchant"), &cafe.words), "a plain log is left");
    assert_eq!(market.merchant(&["resume", KEY])["shops"].to_string(), "[]", "it was taken for a copy");
    market.serve_with(&[KEY]);
    for till in [cafe, kiosk] {
        assert_eq!((till.balance(), text(&till.get("orders/1")["state"])), (21, "paid"));
        assert!(!shows_money(&market.path("merchant"), &till.words));
    }
}
