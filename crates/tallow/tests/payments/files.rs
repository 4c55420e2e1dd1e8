//! A dispute and a restore by the command line, with files as Windows and mail programs save them.

use crate::town::Town;
use crate::user::{PROGRAM, User};
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use tallow::LocalBank;
use tallow_wallet::folder::Folder;

/// Saves `text` as UTF-16 with a byte order mark, wrapped with CRLF, and returns the file's name.
fn save(folder: &Path, name: &str, text: &str, width: usize) -> String {
    let lines: Vec<_> = text.as_bytes().chunks(width).map(String::from_utf8_lossy).collect();
    let text = format!("\u{feff}{}\r\n", lines.join("\r\n"));
    std::fs::write(folder.join(name), text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>()).unwrap();
    folder.join(name).display().to_string()
}

#[test]
fn a_payer_who_takes_locked_coins_back_is_shown_up_offline_and_can_restore_them() {
    let [bank_folder, scratch] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let bank = LocalBank::start(Path::new(PROGRAM), bank_folder.path(), &[]).unwrap();
    let (url, folder) = (&bank.cluster().unwrap().gateways[0], scratch.path());
    let [payer, payee, restored, judge] =
        ["payer", "payee", "restored", "judge"].map(|name| User::new(folder.join(name)));
    let words = payer.init(url);
    payee.init(url);
    let issued = Command::new(PROGRAM).args(["issue", "100", "--dir"]).arg(bank_folder.path()).output().unwrap();
    payer.run(&["receive", str::from_utf8(&issued.stdout).unwrap()]);

    let invoice = save(folder, "invoice.txt", &payee.run(&["invoice", "21", "--lock=1s"]), 76);
    let token = save(folder, "token.txt", &payer.run(&["pay", &invoice]), 76);
    assert!(payer.run(&["settle", &invoice, "--wait=100ms"]).starts_with("back: 21 sat"));
    let evidence = folder.join("evidence.json").display().to_string();
    assert!(payee.run(&["receive", "--file", &token, "--evidence", &evidence]).starts_with("refused for good"));

    let words = save(folder, "words.txt", &words.to_uppercase(), usize::MAX);
    assert_eq!(restored.run(&["restore", &words, "--url", url, "--gap=100"]), "cleared: 100 sat");
    assert_eq!(restored.run(&["balance", "--patience=500000000000y"]), "100 sat");
    let mut again = Command::new(PROGRAM);
    let again = again.args(["wallet", "restore", &words, "--url", url, "-w"]).arg(&payer.folder).output().unwrap();
    assert!(str::from_utf8(&again.stderr).unwrap().contains("there is a wallet here already"), "{again:?}");

    drop(bank);
    let keys = payee.run(&["keys"]);
    let verdict = judge.run(&["verify", &evidence, "--bank-key", keys.rsplit(' ').next().unwrap()]);
    assert!(verdict.ends_with("21 went back to the payer, whose key signed for it"), "{verdict}");
}

/// pupil-3
#[test]
fn encrypting_leaves_the_wallet_to_its_owner_and_ignores_files_that_no_release_wrote() {
    use std::os::unix::fs::{MetadataExt, chown};
    let town = Town::start(&[]);
    let (ann, key) = (town.user("ann"), town.path("storage.key"));
    std::fs::write(&key, tallow_cashu::Hex(tallow_wallet::random()).to_string()).unwrap();
    std::fs::write(ann.folder.join("invoice-1001.json"), "{}").unwrap();
    // Only root may give a folder away. For anybody else, the new file has the right owner anyway.
    _ = chown(&ann.folder, Some(1234), Some(1234));
    ann.ok(&["encrypt", "--storage-key", key.to_str().unwrap()]);
    let [folder, file] = [ann.folder.clone(), ann.folder.join("wallet.redb")].map(|it| it.metadata().unwrap().uid());
    assert_eq!(file, folder);
}

/// An error here would have the caller repeat a `receive` that has been reported, and then not ship (porter-3).
#[test]
fn a_report_that_cannot_be_noted_stands_and_leaves_a_folder_that_doubts_itself() {
    let town = Town::start(&[]);
    let ann = town.user("ann");
    let open = || {
        // A child that another test has forked keeps this process's locks until it executes.
        let folder = Folder::new(&ann.folder, Duration::from_secs(60), |_| {}).unwrap();
        (folder.wallet().unwrap().unwrap(), folder)
    };
    let (mut wallet, folder) = open();
    assert!(!folder.was_copy());
    folder.stamp_report(&mut wallet, |_| Err(std::io::Error::other("the sync failed").into())).unwrap();
    drop((wallet, folder));
    assert!(open().1.was_copy());
}
