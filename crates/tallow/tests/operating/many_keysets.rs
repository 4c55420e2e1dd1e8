//! store-3: epochs that keep more keysets live than a bank can carry.

use crate::bank::{fail, tallow};
use tallow_setup::EXAMPLE;
use tempfile::TempDir;

#[test]
fn a_new_bank_is_warned_of_thousands_of_keysets_and_refused_too_many() {
    let folder = TempDir::new().unwrap();
    let set_active = |time: &str| {
        let plan = EXAMPLE.replace("# active = \"90days\"", &format!("active = {time:?}"));
        std::fs::write(folder.path().join("bank.toml"), plan).unwrap();
    };
    for (time, is_many) in [("1day", false), ("1h", true)] {
        set_active(time);
        let check = tallow(folder.path(), &["check"]);
        assert!(check.status.success());
        assert_eq!(String::from_utf8(check.stderr).unwrap().contains("keysets live"), is_many);
    }
    set_active("10min");
    ["check", "init"].iter().for_each(|command| fail(folder.path(), &[command], "a new bank may have at most"));
}
