//! What a bank's folder holds, and for whom.
#![expect(clippy::unwrap_used, reason = "the tests' helpers")]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallow_protocol::{Generation, LastSeen, Lineage, Mark, Term};
use tallow_setup::{BankFolder, Bundle, EXAMPLE, KeyRotation, Plan};
use tempfile::TempDir;

fn bank() -> (TempDir, BankFolder, Plan) {
    let scratch = TempDir::new().unwrap();
    let folder = BankFolder::new(scratch.path()).unwrap();
    fs::write(folder.plan_path(), EXAMPLE).unwrap();
    let plan = folder.plan().unwrap();
    folder.create_bank(&plan, 1_800_000_000, Duration::MAX).unwrap();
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
    assert!(folder.create_bank(&plan, 0, Duration::MAX).unwrap_err().to_string().contains("already holds a bank"));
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
    let flip = |at: usize, bits: u8| {
        move |path: &Path| {
            let mut bytes = fs::read(path).unwrap();
            bytes[at] ^= bits;
            fs::write(path, bytes).unwrap();
        }
    };
    for mode in [0o644, 0o404, 0o602, 0o660] {
        let expose = |path: &Path| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
        assert!(complaint("keys.json", &expose).contains("chmod 600"));
        assert!(complaint("identity.pem", &expose).contains("chmod 600"));
    }
    assert!(complaint("identity.pem", &|path| _ = fs::copy(store.join("identity.pem"), path)).contains("does not fit"));
    assert!(complaint("keys.json", &edit("\"seeds\": [", "\"seeds\": ")).ends_with("it is damaged, near line 7"));
    assert!(complaint("genesis", &flip(50, 2)).contains("damaged"));
    assert!(complaint("genesis", &flip(8, 4)).contains("version 7 is unknown"));
    assert!(complaint("genesis", &flip(8, 3)).contains("version 0 is unknown"));
    for file in ["keys.json", "node.json"] {
        assert!(complaint(file, &edit("\"version\": 2", "\"version\": 3")).contains("version 3 is unknown"));
    }
}

#[test]
fn a_secret_may_be_readable_by_its_group_as_mounted_secrets_are() {
    let (_scratch, folder, plan) = bank();
    let signer = folder.bundle_path(plan.node("a1-signer").unwrap());
    for mode in [0o440, 0o640, 0o400] {
        for file in ["keys.json", "identity.pem"] {
            fs::set_permissions(signer.join(file), fs::Permissions::from_mode(mode)).unwrap();
        }
        let bundle = Bundle::open(&signer).unwrap();
        assert!(bundle.credentials().is_ok() && bundle.signer_keys().is_ok(), "{mode:o}");
    }
}

#[test]
fn the_charter_never_changes() {
    let (_scratch, folder, plan) = bank();
    let changed = Plan { unit: "usd".into(), ..plan };
    assert!(folder.vault(&changed).err().unwrap().to_string().contains("unit cannot change"));
}

#[test]
fn an_interrupted_init_is_finished_with_the_same_keys() {
    let (_scratch, folder, plan) = bank();
    let (key, staged) = (folder.treasury_key().unwrap().public(), folder.path().join(".new-bank"));
    fs::create_dir(&staged).unwrap();
    for part in ["treasury", "machines", "admin"] {
        fs::rename(folder.path().join(part), staged.join(part)).unwrap();
    }
    folder.create_bank(&plan, 0, Duration::MAX).unwrap();
    assert!(folder.has_bank() && folder.treasury_key().unwrap().public() == key);
}

#[test]
fn no_secret_is_replaced_by_a_vault_that_lacks_it() {
    let ((_scratch, folder, plan), (_other_scratch, other, _)) = (bank(), bank());
    let signer = |folder: &BankFolder| folder.bundle_path(plan.node("a1-signer").unwrap());
    let (keys, vault_keys) = (signer(&folder).join("keys.json"), folder.path().join("vault/keys.json"));
    let (old, mut vault) = (fs::read(&vault_keys).unwrap(), folder.vault(&plan).unwrap());
    vault.add_seed().and_then(|_| folder.write_bundles(&plan, &vault)).unwrap();
    drop(vault);
    fs::write(&vault_keys, old).unwrap();

    let (mut vault, newer) = (folder.vault(&plan).unwrap(), fs::read(&keys).unwrap());
    let renamed = Plan::parse(&EXAMPLE.replace("\"a1\"", "\"a2\"")).unwrap();
    let foreign = fs::read(signer(&other).join("keys.json")).unwrap();
    for (bytes, cause) in
        [(&foreign[..], "another bank's"), (&newer[..200], "may hold a seed"), (&newer, "import-seeds")]
    {
        fs::write(&keys, bytes).unwrap();
        assert!(folder.write_bundles(&plan, &vault).unwrap_err().to_string().contains(cause));
        assert!(folder.remove_old_bundles(&renamed, &vault).unwrap_err().to_string().contains(cause));
        assert_eq!(fs::read(&keys).unwrap(), bytes);
    }
    assert!(vault.import_seeds(&signer(&other)).unwrap_err().to_string().contains("another bank"));
    assert_eq!(vault.import_seeds(&signer(&folder)).unwrap(), 1);
    folder.write_bundles(&plan, &vault).unwrap();

    fs::remove_dir_all(folder.path().join("treasury")).unwrap();
    fs::rename(other.path().join("treasury"), folder.path().join("treasury")).unwrap();
    assert!(KeyRotation::of_treasury(&folder).err().unwrap().to_string().contains("another bank"));
    assert!(folder.write_bundles(&plan, &vault).unwrap_err().to_string().contains("another bank"));
}

#[test]
fn a_sealed_seed_opens_only_with_the_banks_keys() {
    let ((scratch, folder, plan), (_other_scratch, other, _)) = (bank(), bank());
    let mut old = Bundle::open(&folder.bundle_path(plan.node("a1-signer").unwrap())).unwrap().signer_keys().unwrap();
    let (mut vault, data) = (folder.vault(&plan).unwrap(), scratch.path().join("data"));
    vault.add_seed().unwrap();
    assert!(vault.keys.sync_with(&data).is_empty());
    assert_eq!(holders(&folder, "vault/keys.json", "\",\n    \""), ["vault/keys.json"]);
    assert!(other.vault(&plan).unwrap().import_seeds(&data).is_err());
    assert!(old.sync_with(&data).is_empty() && old == vault.keys);
}

#[test]
fn a_damaged_mark_is_an_error_and_never_reaches_the_sequencers() {
    let (_scratch, folder, _) = bank();
    let [earlier, generation] = [1, 2].map(|number| Generation { number, nonce: 77 });
    let mark = Mark { term: Term { generation, ..Term::default() }, position: 1234, ..Mark::default() };
    let seen = LastSeen { mark, lineage: Lineage::new(generation, [earlier]) };
    let path = folder.path().join("admin/seen.json");
    let view = folder.genesis().unwrap();
    folder.save_last_seen(&seen, &view).unwrap();
    assert_eq!(folder.last_view().unwrap().as_ref(), Some(&view));
    assert_eq!(folder.last_seen().unwrap().as_ref(), Some(&seen));
    folder.save_last_seen(&LastSeen { mark: Mark { position: 1233, ..mark }, ..seen.clone() }, &view).unwrap();
    assert_eq!(folder.last_seen().unwrap().as_ref(), Some(&seen), "a slower command put back an older mark");
    let good = fs::read(&path).unwrap();
    for bit in 0..8 * good.len() {
        let mut bytes = good.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, bytes).unwrap();
        match folder.last_seen() {
            Ok(read) => assert_eq!(read.as_ref(), Some(&seen), "bit {bit}"),
            Err(error) => assert!(error.to_string().contains("seen.json"), "bit {bit}: {error}"),
        }
    }
}

/// crate-3
#[test]
fn the_folder_remembers_the_members_that_it_has_seen_leave() {
    let (_scratch, folder, _) = bank();
    let mut view = folder.genesis().unwrap();
    let gone = view.members_with(tallow_protocol::Role::Store).next().unwrap().id;
    for position in 1..=3 {
        let seen = LastSeen { mark: Mark { position, ..Mark::default() }, ..LastSeen::default() };
        folder.save_last_seen(&seen, &view).unwrap();
        let former = Vec::from_iter(folder.former_members().unwrap().iter().map(|member| member.id));
        assert_eq!(former, Vec::from_iter((position > 1).then_some(gone)));
        view.members.retain(|member| member.id != gone);
    }
}

/// crate-5
#[test]
fn a_lost_admin_folder_gets_its_view_back_from_the_vault() {
    let (_scratch, folder, plan) = bank();
    let (seen, view) =
        (LastSeen { mark: Mark { position: 9, ..Mark::default() }, ..LastSeen::default() }, folder.genesis().unwrap());
    folder.save_last_seen(&seen, &view).unwrap();
    folder.keep_last_seen_in_vault().unwrap();
    fs::remove_dir_all(folder.path().join("admin")).unwrap();
    folder.write_bundles(&plan, &folder.vault(&plan).unwrap()).unwrap();
    assert_eq!((folder.last_seen().unwrap(), folder.last_view().unwrap()), (Some(seen), Some(view)));
}

/// seal-1
#[test]
fn the_admin_folder_keeps_the_further_of_its_own_view_and_the_vaults() {
    let (_scratch, folder, plan) = bank();
    let seen = |position| LastSeen { mark: Mark { position, ..Mark::default() }, ..LastSeen::default() };
    let (path, old) = (folder.path().join("admin/seen.json"), folder.genesis().unwrap());
    let mut new = old.clone();
    new.members.pop();
    let after_bundles = || {
        folder.write_bundles(&plan, &folder.vault(&plan).unwrap()).unwrap();
        (folder.last_seen().unwrap().unwrap().mark.position, folder.last_view().unwrap().unwrap())
    };
    folder.save_last_seen(&seen(5), &old).unwrap();
    let backup = fs::read(&path).unwrap();
    folder.save_last_seen(&seen(9), &new).unwrap();
    folder.keep_last_seen_in_vault().unwrap();
    fs::write(&path, backup).unwrap();
    assert!(after_bundles() == (9, new), "the vault's later view is ignored");
    folder.save_last_seen(&seen(12), &old).unwrap();
    assert!(after_bundles() == (12, old), "the vault's earlier view is put back");
}

/// attic-3
#[test]
fn a_vault_that_has_lost_the_archives_secret_is_refused() {
    let [(_scratch, folder, plan), (_other_scratch, other, _)] = [bank(), bank()];
    let [own, foreign] = [&folder, &other].map(|it| it.path().join("vault/archive-secret.json"));
    let is_refused = || folder.vault(&plan).is_err_and(|error| error.to_string().contains("archive-secret.json"));
    folder.vault(&plan).unwrap().save().unwrap();
    fs::remove_file(&own).unwrap();
    assert!(is_refused(), "it would derive other keys without the secret");
    fs::copy(foreign, own).unwrap();
    assert!(is_refused(), "it would derive other keys from another secret");
}
