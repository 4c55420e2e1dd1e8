//! Creating an object in a folder.
//!
//! `object_store` makes every missing parent of a file, the bucket's own folder too. So if that folder were moved or
//! unmounted during a write, the archive would carry on in a new one on the local disk. A mount point outlasts its share, so
//! the log's own folder is not made again either.

use bytes::Bytes;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

/// Creates a whole, synced object under `root`, which must exist. Returns false if the name is taken.
pub fn create(root: &Path, name: &str, bytes: &Bytes) -> io::Result<bool> {
    let (parents, file) = name.rsplit_once('/').unwrap_or(("", name));
    let (mut folder, model) = (root.to_owned(), fs::metadata(root)?);
    let required = tallow_archive::required_folder(name).map(|it| root.join(it));
    for part in parents.split_terminator('/') {
        let child = folder.join(part);
        if required.as_ref() != Some(&child) && is_new(fs::create_dir(&child))? {
            File::open(&folder)?.sync_all()?;
        }
        folder = child;
        share(&File::open(&folder)?, &model, 0o777);
    }
    // `object_store` leaves a name that ends like this out of its listings.
    let staged = folder.join(format!("{file}#{}", RandomState::new().hash_one(name)));
    let mut writer = File::create_new(&staged)?;
    share(&writer, &model, 0o666);
    let written = writer.write_all(bytes).and_then(|()| writer.sync_all());
    let linked = written.and_then(|()| is_new(fs::hard_link(&staged, folder.join(file))));
    _ = fs::remove_file(&staged);
    File::open(&folder)?.sync_all()?;
    linked
}

/// Gives a file or folder the group and these permissions of the root, whatever the umask, since each node may be another user.
/// That fails for what another user has made and on file systems without owners, where there is nothing to do.
fn share(file: &File, root: &fs::Metadata, bits: u32) {
    if file.metadata().is_ok_and(|own| (own.gid(), own.mode() & bits) != (root.gid(), root.mode() & bits)) {
        _ = fchown(file, None, Some(root.gid()));
        _ = file.set_permissions(fs::Permissions::from_mode(root.mode() & bits));
    }
}

fn is_new(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => result.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// shift-16
    #[test]
    fn whoever_may_use_the_root_may_use_what_is_made_below_it() {
        let root = tempfile::tempdir().unwrap();
        fs::set_permissions(&root, fs::Permissions::from_mode(0o770)).unwrap();
        create(root.path(), "log/1", &Bytes::new()).unwrap();
        assert_eq!(
            ["log", "log/1"].map(|name| root.path().join(name).metadata().unwrap().mode() & 0o777),
            [0o770, 0o660]
        );
    }

    /// mount-1
    #[test]
    fn it_makes_the_folders_below_the_root_but_never_the_root() {
        let (parent, bytes) = (tempfile::tempdir().unwrap(), Bytes::from("first"));
        let root = parent.path().join("bucket");
        assert_eq!(create(&root, "bank/bases/1", &bytes).unwrap_err().kind(), ErrorKind::NotFound);
        assert!(!root.exists());

        fs::create_dir(&root).unwrap();
        assert!(create(&root, "bank/bases/1", &bytes).unwrap() && create(&root, "top", &bytes).unwrap());
        assert!(!create(&root, "bank/bases/1", &"second".into()).unwrap());
        assert_eq!(fs::read(root.join("bank/bases/1")).unwrap(), bytes);
        assert_eq!(fs::read_dir(root.join("bank/bases")).unwrap().count(), 1);
    }

    /// cellar-3
    #[test]
    fn a_log_does_not_go_on_in_a_bare_mount_point() {
        let root = tempfile::tempdir().unwrap();
        let create = |name| create(root.path(), name, &Bytes::new());
        assert!(create("bank/probe").unwrap());
        assert_eq!(create("bank/log/000000/000/002").unwrap_err().kind(), ErrorKind::NotFound);
        assert!(!root.path().join("bank/log").exists());
        assert!(create("bank/log/000000/000/001").unwrap() && create("bank/log/000000/001/000").unwrap());
    }
}
