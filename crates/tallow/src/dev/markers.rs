//! Where a dev bank's sequencers keep their markers.
//!
//! They outlast `tallow dev`, as a real machine's outlast its nodes, so that a script can go on to start the nodes
//! itself. Each bank's are beside a link to its folder, and go at the next start of any dev bank once that folder has.

use crate::node;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};
use tallow_protocol::Role;
use tallow_setup::Bundle;

const PREFIX: &str = "tallow-dev-";
const LINK: &str = "bank";

/// It is named after the folder, so that a copy of a dev bank can run beside it.
fn root(folder: &Path) -> PathBuf {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(folder.canonicalize().unwrap_or(folder.into()));
    node::shared_memory().join(format!("{PREFIX}{hash:016x}"))
}

pub fn memory_dir(folder: &Path, bundle: &Bundle) -> Option<PathBuf> {
    (bundle.member.role == Role::Sequencer).then(|| root(folder).join(node::marker_name(bundle)))
}

/// Starts a bank with no markers, since its folder may have been put back on purpose, and clears away dead banks'.
pub fn renew(folder: &Path) -> io::Result<()> {
    erase(folder);
    for entry in fs::read_dir(node::shared_memory())?.flatten() {
        let link = entry.path().join(LINK);
        let is_ours = entry.file_name().to_string_lossy().starts_with(PREFIX);
        if is_ours && link.is_symlink() && matches!(link.try_exists(), Ok(false)) {
            _ = fs::remove_dir_all(entry.path());
        }
    }
    fs::DirBuilder::new().mode(0o700).create(root(folder))?;
    symlink(folder.canonicalize()?, root(folder).join(LINK))
}

pub fn erase(folder: &Path) {
    _ = fs::remove_dir_all(root(folder));
}
