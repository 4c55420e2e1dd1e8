//! What a bank's folder holds, and for whom.
#![expect(clippy::unwrap_used, reason = "the tests' helpers")]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tallow_setup::{BankFolder, Bundle, EXAMPLE, Plan};
use tempfile::TempDir;

fn bank() -> (TempDir, BankFolder, Plan) {
    let scratch = TempDir::new().unwrap();
    let folder = BankFolder::new(scratch.path()).unwrap();
    fs::write(folder.plan_path(), EXAMPLE).unwrap();
    let plan = folder.plan().unwrap();
    folder.create_bank(&plan, 1_800_000_000).unwrap();
    (scratch, folder, plan)
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}

/// The files that contain the secret which the file `of` has after `after`.
fn holders(folder: &BankFolder, of: &str, after: &str) -> Vec<String> {
    let text = fs::read_to_string(folder.path().join(of)).unwrap();
    let secret = &text.split_once(after).unwrap().1[..60];
    let holds = |path: &PathBuf| String::from_utf8_lossy(&fs::read(path).unwrap()).contains(secret);
    let relative = |path: PathBuf| path.strip_prefix(folder.path()).unwrap().display().to_string();
    let mut holders: Vec<_> = files_under(folder.path()).into_iter().filter(holds).map(relative).collect();
    holders.sort();
    holders
}

#[test]
fn each_secret_goes_only_where_it_is_needed_and_is_its_owners_alone() {
    let (_scratch, folder, _) = bank();
    let signers = ["a1", "b1", "c1"].map(|machine| format!("machines/{machine}/{machine}-signer/keys.json"));
    assert_eq!(
        holders(&folder, "vault/keys.json", "\"index\": \""),
        [&signers[..], &["vault/keys.json".into()]].concat()
    );
    assert_eq!(holders(&folder, "treasury/key.json", "\"key\": \""), ["treasury/key.json"]);
    for file in ["vault/authority.pem", "admin/identity.pem", "machines/a1/a1-store/identity.pem"] {
        assert_eq!(holders(&folder, file, "PRIVATE KEY-----\n"), [file]);
    }
    for path in files_under(folder.path()).iter().filter(|path| **path != folder.plan_path()) {
        let modes = [path, path.parent().unwrap()].map(|path| path.metadata().unwrap().permissions().mode() & 0o777);
        assert_eq!(modes, [0o600, 0o700], "{path:?}");
    }
}

#[test]
fn a_bank_is_never_overwritten_even_with_its_vault_away() {
    let (_scratch, folder, plan) = bank();
    fs::remove_dir_all(folder.path().join("vault")).unwrap();
    assert!(folder.create_bank(&plan, 0).unwrap_err().to_string().contains("already holds a bank"));
}

#[test]
fn a_bundle_refuses_what_is_exposed_damaged_foreign_or_from_a_later_release() {
    let (_scratch, folder, plan) = bank();
    let [signer, store] = ["a1-signer", "a1-store"].map(|name| folder.bundle_path(plan.node(name).unwrap()));
    let complaint = |file: &str, change: &dyn Fn(&Path)| {
        let (path, bytes) = (signer.join(file), fs::read(signer.join(file)).unwrap());
        change(&path);
        let error = Bundle::open(&signer).and_then(|it| it.credentials().and_then(|_| it.signer_keys())).err().unwrap();
        fs::remove_file(&path).unwrap();
        tallow_setup::write_atomically(&path, &bytes).unwrap();
        error.to_string()
    };
    let edit = |old: &'static str, new: &'static str| {
        move |path: &Path| fs::write(path, fs::read_to_string(path).unwrap().replacen(old, new, 1)).unwrap()
    };
    let flip = |at: usize| {
        move |path: &Path| {
            let mut bytes = fs::read(path).unwrap();
            bytes[at] ^= 2;
            fs::write(path, bytes).unwrap();
        }
    };
    let expose = |path: &Path| fs::set_permissions(path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(complaint("keys.json", &expose).contains("chmod 600"));
    assert!(complaint("identity.pem", &expose).contains("chmod 600"));
    assert!(complaint("identity.pem", &|path| _ = fs::copy(store.join("identity.pem"), path)).contains("does not fit"));
    assert!(complaint("keys.json", &edit("\"seeds\": [", "\"seeds\": ")).ends_with("it is damaged, near line 7"));
    assert!(complaint("genesis", &flip(50)).contains("damaged"));
    assert!(complaint("genesis", &flip(9)).contains("version 514 is unknown"));
    for file in ["keys.json", "node.json"] {
        assert!(complaint(file, &edit("\"version\": 1", "\"version\": 2")).contains("version 2 is unknown"));
    }
}

#[test]
fn an_id_is_never_used_twice_and_the_charter_never_changes() {
    let (_scratch, folder, plan) = bank();
    let mut roster = folder.vault(&plan).unwrap().roster;
    let renamed = Plan::parse(&EXAMPLE.replace("\"c1\"", "\"c2\"")).unwrap();
    for plan in [&renamed, &plan] {
        roster.enrol(plan).unwrap();
        roster.retain(plan);
    }
    assert_eq!((roster.members().len(), roster.named("c1-sequencer").unwrap().id.0), (12, 17));
    let changed = Plan { fee_ppk: 1, ..plan };
    assert!(folder.vault(&changed).err().unwrap().to_string().contains("fee_ppk cannot change"));
}
