//! The programs that are staged in bundles for an upgrade, and a node's note of the one that it has switched to.
//!
//! Whoever can write a node's bundle has its keys already, and under systemd the node itself cannot. So a program there needs
//! no signature, and no operator's certificate can make a node run code of its choice.

use crate::error::{At, Error};
use crate::folder::{MACHINES, VAULT};
use crate::{BankFolder, files};
use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tallow_cashu::Hex;
use tallow_protocol::{Fingerprint, Switch};
use tempfile::TempPath;

const PREFIX: &str = "program-";
/// Holds copies while they are made, so that the next run clears away those of one that was killed.
const DRAFTS: &str = ".staging";
/// Release 0.5.0 keeps its own note in `switch`, by which it goes on to its successor for as long as it is installed.
const SWITCH: &str = "upgrade";
const SWITCH_MAGIC: &[u8; 8] = b"TALLOWSW";
/// The program that is installed reads what later ones write, so this must not rise.
const SWITCH_VERSION: u32 = 1;

/// How the log names the program in a file.
pub fn fingerprint(file: &File) -> io::Result<Fingerprint> {
    let hash = blake3::Hasher::new().update_reader(file)?.finalize();
    Ok(Hex(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
}

/// The same for the file at a path.
pub fn fingerprint_at(path: &Path) -> Result<Fingerprint, Error> {
    File::open(path).and_then(|file| fingerprint(&file)).at(path)
}

/// Whether the file at this path is that program, whole.
pub fn is_at(path: &Path, program: Fingerprint) -> bool {
    fingerprint_at(path).is_ok_and(|found| found == program)
}

/// Where a bundle has this program, if it has.
pub fn path_in(bundle: &Path, program: Fingerprint) -> PathBuf {
    bundle.join(format!("{PREFIX}{program}"))
}

/// The program that a path is named after, if any.
pub fn named_by(path: &Path) -> Option<Fingerprint> {
    path.file_name()?.to_str()?.strip_prefix(PREFIX)?.parse().ok()
}

/// The programs that are staged in a bundle, by their names.
pub fn staged_in(bundle: &Path) -> Result<BTreeMap<Fingerprint, PathBuf>, Error> {
    Ok(files::list(bundle, |_| true)?.into_iter().filter_map(|path| Some((named_by(&path)?, path))).collect())
}

/// The programs in a folder of a container's image, whatever their names. A folder that does not exist has none.
pub fn in_image(folder: &Path) -> Result<BTreeMap<Fingerprint, PathBuf>, Error> {
    let paths = if folder.exists() { files::list(folder, |_| true)? } else { Vec::new() };
    paths.into_iter().filter(|path| path.is_file()).map(|path| Ok((fingerprint_at(&path)?, path))).collect()
}

/// The last switch that the node in `data_dir` has made in this bank.
pub fn read_switch(data_dir: &Path, bank: Fingerprint) -> Result<Option<Switch>, Error> {
    let path = data_dir.join(SWITCH);
    if !path.exists() {
        return Ok(None);
    }
    let (owner, switch): (Fingerprint, _) =
        borsh::from_slice(&files::read_hashed(&path, SWITCH_MAGIC, SWITCH_VERSION)?.1).at(&path)?;
    Ok((owner == bank).then_some(switch))
}

/// Saves it durably.
pub fn write_switch(data_dir: &Path, bank: Fingerprint, switch: &Switch) -> Result<(), Error> {
    files::write_hashed(&data_dir.join(SWITCH), SWITCH_MAGIC, SWITCH_VERSION, &(bank, switch))
}

/// Makes an executable copy, and closes it, since a file that is open for writing cannot be run.
fn copy_into(folder: &Path, source: &Path) -> Result<TempPath, Error> {
    let copy = tempfile::NamedTempFile::new_in(folder).at(folder)?;
    let mut file = copy.as_file();
    io::copy(&mut File::open(source).at(source)?, &mut file).at(source)?;
    file.set_permissions(Permissions::from_mode(0o700)).and_then(|()| file.sync_all()).at(copy.path())?;
    Ok(copy.into_temp_path())
}

impl BankFolder {
    /// Keeps every other command from changing the bundles, until the result is dropped.
    pub fn lock_bundles(&self) -> Result<Vec<File>, Error> {
        let folders = [MACHINES].into_iter().chain(self.can_read_vault().then_some(VAULT));
        folders.map(|name| files::lock(&self.path().join(name))).collect()
    }

    /// Puts a program into every bundle.
    ///
    /// Machines share copies by hard links. The nodes of one machine must not, since each may need to own its file.
    pub fn stage(&self, source: &Path) -> Result<Fingerprint, Error> {
        let program = fingerprint_at(source)?;
        let mut copies = BTreeMap::new();
        let drafts = self.path().join(DRAFTS);
        files::create_folder(&drafts).at(&drafts)?;
        for machine in self.bundle_paths()?.chunk_by(|one, other| one.parent() == other.parent()) {
            let paths = machine.iter().map(|bundle| path_in(bundle, program)).enumerate();
            for (index, path) in paths.filter(|(_, path)| !is_at(path, program)) {
                let copy = copies.remove(&index).map_or_else(|| copy_into(&drafts, source), Ok)?;
                _ = fs::remove_file(&path);
                fs::hard_link(&copy, &path).at(&path)?;
                copies.insert(index, copy);
            }
        }
        fs::remove_dir_all(&drafts).at(&drafts).map(|()| program)
    }

    /// Takes all programs but these out of the bundles.
    pub fn unstage_all_but(&self, kept: &[Fingerprint]) -> Result<(), Error> {
        for bundle in self.bundle_paths()? {
            let mut unwanted = staged_in(&bundle)?.into_iter().filter(|(program, _)| !kept.contains(program));
            unwanted.try_for_each(|(_, path)| files::remove(&path))?;
        }
        Ok(())
    }
}
