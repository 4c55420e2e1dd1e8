//! The folder in memory where a sequencer keeps the marker that proves its disk current after a restart.

use anyhow::{Context as _, Result, ensure};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};
use tallow_disk::{Disk, File, OsDisk};
use tallow_setup::Bundle;
use tempfile::TempDir;

/// Where a sequencer keeps the marker that proves its disk current after a restart.
///
/// It does not depend on the data folder, or a folder that was left behind would find its old marker and pass.
pub fn memory_dir(bundle: &Bundle) -> PathBuf {
    shared_memory().join(marker_name(bundle))
}

pub fn marker_name(bundle: &Bundle) -> String {
    format!("tallow-{}-{}", bundle.genesis.charter.bank, bundle.member.id)
}

pub fn shared_memory() -> PathBuf {
    Some(PathBuf::from("/dev/shm")).filter(|path| path.is_dir()).unwrap_or_else(std::env::temp_dir)
}

/// The folder for the marker, or one that lasts for this start alone if a marker there could not be trusted.
pub fn open_memory(path: &Path) -> Result<(Arc<dyn Disk>, Option<TempDir>)> {
    let disk = OsDisk::new(path).context("cannot use the folder for the marker; see `--memory-dir`")?;
    ensure_ours(path)?;
    if is_lost_with_power(path)? {
        empty_if_copied(path, &disk).context("cannot check where the marker came from")?;
        return Ok((Arc::new(Folder { path: path.into(), disk: Arc::new(disk.into()) }), None));
    }
    tracing::warn!(path = %path.display(), "the marker is not on tmpfs, so every start waits for both peers, and a start of all three for an operator");
    let scratch = TempDir::new_in(path)?;
    Ok((Arc::new(OsDisk::new(scratch.path())?), Some(scratch)))
}

/// A marker that was put back together with its disk would vouch for that disk. So each start leaves a new file that
/// names itself, by this boot and its inode, and a copy of that file names another.
///
/// Earlier releases left none, and nor does a sequencer that writes a deleted marker again.
fn empty_if_copied(path: &Path, disk: &OsDisk) -> Result<()> {
    let boot = fs::read_to_string(tallow_runtime::BOOT_ID).unwrap_or_default();
    let identity = |file: &Path| fs::metadata(file).map(|found| format!("{} {}", boot.trim(), found.ino()));
    let (origin, next) = (path.join("origin"), path.join("origin.next"));
    if origin.exists() && fs::read(&origin)? != identity(&origin)?.as_bytes() {
        tracing::warn!(path = %path.display(), "the memory folder is a copy, so its marker proves nothing");
        disk.list()?.iter().filter(|name| *name != "origin").try_for_each(|name| disk.remove(name))?;
    }
    fs::write(&next, "")?;
    fs::write(&next, identity(&next)?)?;
    Ok(fs::rename(next, origin)?)
}

/// Anyone can make a folder in /dev/shm, and a forged marker would vouch for an old disk.
fn ensure_ours(path: &Path) -> Result<()> {
    let found = fs::symlink_metadata(path)?;
    let is_ours = found.is_dir() && found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o022 == 0;
    ensure!(is_ours, "{} must be a folder that only this user can write to", path.display());
    Ok(())
}

/// A marker on a disk could be rolled back together with the log that it vouches for.
fn is_lost_with_power(path: &Path) -> Result<bool> {
    const TMPFS_MAGIC: i128 = 0x0102_1994;
    Ok(cfg!(target_os = "linux") && i128::from(rustix::fs::statfs(path)?.f_type) == TMPFS_MAGIC)
}

/// A folder whose files come back at their next write if somebody deletes them, as logind does when their user logs
/// out. That suits the marker, which is written whole, and at least once a second while the bank has a leader.
#[derive(Clone, Debug)]
struct Folder {
    path: PathBuf,
    disk: Arc<Mutex<OsDisk>>,
}

impl Folder {
    fn lasting(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Lasting { folder: self.clone(), name: name.into(), file: file.into() })
    }

    fn create_again(&self, name: &str) -> Result<Arc<dyn File>> {
        if !self.path.exists() {
            *lock(&self.disk) = OsDisk::new(&self.path)?;
        }
        ensure_ours(&self.path)?;
        ensure!(is_lost_with_power(&self.path)?, "{} is no longer on tmpfs", self.path.display());
        Ok(lock(&self.disk).create(name)?)
    }
}

impl Disk for Folder {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.lasting(name, lock(&self.disk).create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.lasting(name, lock(&self.disk).open(name)?))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        lock(&self.disk).list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        lock(&self.disk).rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        lock(&self.disk).remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        lock(&self.disk).sync_names()
    }
}

#[derive(Debug)]
struct Lasting {
    folder: Folder,
    name: String,
    file: Mutex<Arc<dyn File>>,
}

impl File for Lasting {
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut file = lock(&self.file);
        // Without a marker the node is as safe as ever, so a failure here is no reason to stop. The next write tries again.
        if !self.folder.path.join(&self.name).exists()
            && let Ok(new) = self.folder.create_again(&self.name)
        {
            tracing::warn!(path = %self.folder.path.display(), "the marker was deleted, and has been written again");
            *file = new;
        }
        file.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        lock(&self.file).size()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        lock(&self.file).read_at(buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        lock(&self.file).read_cached_at(buffer, offset)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        lock(&self.file).set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        lock(&self.file).sync()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
