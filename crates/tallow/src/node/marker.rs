//! The folder in memory where a sequencer keeps the marker that proves its disk current after a restart.

use anyhow::{Context as _, Result, ensure};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};
use tallow_disk::{Disk, File, OsDisk};
use tallow_setup::Bundle;

/// Far longer than it takes to copy a marker.
const COPY_TIME_MAX: Duration = Duration::from_secs(1);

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

/// The folder for the marker, unless a marker there could not be trusted or has no room.
pub fn open_memory(path: &Path) -> Result<Option<Arc<dyn Disk>>> {
    let disk = match OsDisk::new(path) {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            tracing::warn!(%error, "there is no room for a marker, so this start and the next do without it");
            return Ok(None);
        }
        disk => disk.context("cannot use the folder for the marker; see `--memory-dir`")?,
    };
    ensure_ours(path)?;
    if !is_lost_with_power(path)? {
        tracing::warn!(path = %path.display(), "the marker is not on tmpfs, so every start waits for both peers, and a start of all three for an operator");
        return Ok(None);
    }
    if let Err(error) = empty_if_copied(path, &disk).and_then(|()| renew_origin(path)) {
        // Without a new origin, a copy of this marker could pass for it later.
        tracing::warn!(path = %path.display(), %error, "cannot note where the marker came from, so this start and the next do without it");
        return empty(&disk).map(|()| None).context("cannot remove the marker");
    }
    Ok(Some(Arc::new(Folder { path: path.into(), disk: Arc::new(disk.into()) })))
}

/// A marker that was put back together with its disk would vouch for that disk. So each start leaves a new file that
/// names itself, by this boot and its inode, and a copy of that file names another.
fn empty_if_copied(path: &Path, disk: &OsDisk) -> io::Result<()> {
    let origin = path.join("origin");
    let is_original = match origin.exists() {
        true => fs::read(&origin)? == identity(&origin)?.as_bytes(),
        false => disk.list()?.iter().all(|name| was_written_in_place(&path.join(name))),
    };
    if !is_original {
        tracing::warn!(path = %path.display(), "the memory folder is a copy, so its marker proves nothing");
        empty(disk)?;
    }
    Ok(())
}

/// Earlier releases left no `origin`, but they wrote their marker again and again for as long as they ran. A copy is written
/// once, as it is created, or is given an earlier time than that.
fn was_written_in_place(file: &Path) -> bool {
    let age = fs::metadata(file).ok().and_then(|it| it.modified().ok()?.duration_since(it.created().ok()?).ok());
    age > Some(COPY_TIME_MAX)
}

/// Whether a start would find a marker in this folder.
pub fn is_kept_in(folder: &Path) -> bool {
    folder.join("marker").exists() && is_lost_with_power(folder).unwrap_or(false)
}

/// When the marker's file was created, or the end of time if that is not known.
pub fn created_at(folder: &Path) -> u64 {
    let created = fs::metadata(folder.join("marker")).and_then(|it| it.created()).ok();
    created.and_then(|it| it.duration_since(UNIX_EPOCH).ok()).map_or(u64::MAX, |it| it.as_secs())
}

/// `origin` goes last, or a start that is cut short would leave a marker that nothing shows to be a copy.
fn empty(disk: &OsDisk) -> io::Result<()> {
    let mut names = disk.list()?;
    names.sort_by_key(|name| name == "origin");
    names.iter().try_for_each(|name| disk.remove(name))
}

fn renew_origin(path: &Path) -> io::Result<()> {
    let (origin, next) = (path.join("origin"), path.join("origin.next"));
    fs::write(&next, "")?;
    let identity = identity(&next)?;
    let written = fs::write(&next, &identity);
    fs::rename(next, &origin)?;
    // A full tmpfs has room once the old file is gone. Until then the new one is empty, which counts as a copy.
    written.or_else(|_| fs::write(origin, identity))
}

fn identity(file: &Path) -> io::Result<String> {
    let boot = fs::read_to_string(tallow_runtime::BOOT_ID).unwrap_or_default();
    Ok(format!("{} {}", boot.trim(), fs::metadata(file)?.ino()))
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
        renew_origin(&self.path)?;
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
            && new.write_at(bytes, offset).or_else(|error| self.folder.remove(&self.name).and(Err(error))).is_ok()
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

    fn keep_name(&self) -> io::Result<()> {
        lock(&self.file).keep_name()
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

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;
    use std::time::SystemTime;
    use tempfile::TempDir;

    /// Starts on the folder, and says whether it found a marker. It leaves one.
    fn finds_marker(path: &Path) -> bool {
        let Some(disk) = open_memory(path).expect("the node did not start") else { return false };
        let is_found = disk.open("marker").is_ok();
        if !is_found {
            disk.create("marker").unwrap();
        }
        is_found
    }

    fn used() -> (TempDir, PathBuf) {
        let root = TempDir::new_in(shared_memory()).unwrap();
        let path = root.path().join("memory");
        assert!(!finds_marker(&path) && finds_marker(&path));
        (root, path)
    }

    /// vouch-4: any failure to write a new `origin` stopped the node.
    #[test]
    fn a_node_that_can_make_no_new_origin_starts_and_trusts_no_copy() {
        let (_root, path) = used();
        let backup = ["origin", "marker"].map(|name| (path.join(name), fs::read(path.join(name)).unwrap()));
        // Even root can then make no such file.
        fs::create_dir(path.join("origin.next")).unwrap();
        assert!(!finds_marker(&path));
        assert!(!path.join("marker").exists(), "a copy of this marker would have no origin to give it away");

        fs::remove_dir(path.join("origin.next")).unwrap();
        backup.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
        assert!(!finds_marker(&path), "a copied marker is trusted");
    }

    /// Whether a start finds its marker in the very files that a start under another boot id left.
    fn finds_marker_of_another_boot() -> bool {
        let (_root, path) = used();
        let (origin, boot) = (path.join("origin"), fs::read_to_string(tallow_runtime::BOOT_ID).unwrap());
        let earlier = fs::read_to_string(&origin).unwrap().replace(boot.trim(), "00000000-0000-4000-8000-000000000000");
        fs::write(origin, earlier).unwrap();
        finds_marker(&path)
    }

    /// bolt-4: the manual has every machine rebooted after a restore, so that none vouches for it. A container that
    /// starts with a new boot id cannot be told from that (vouch-5).
    #[test]
    fn a_reboot_ends_a_marker_though_the_machine_keeps_its_hosts_folder() {
        assert!(!finds_marker_of_another_boot(), "a machine that was rebooted still vouches");
    }

    /// vault-3
    #[test]
    fn a_marker_that_is_written_again_after_a_logout_has_an_origin() {
        let (_root, path) = used();
        let marker = open_memory(&path).unwrap().unwrap().open("marker").unwrap();
        fs::remove_dir_all(&path).unwrap();
        marker.write_at(b"note", 0).unwrap();
        drop(marker);
        assert!(path.join("origin").exists() && finds_marker(&path));
    }

    /// vault-3
    #[test]
    fn a_marker_of_an_earlier_release_is_believed_unless_it_is_a_copy() {
        let hour = Duration::from_secs(3600);
        let is_believed = |modified: &dyn Fn(SystemTime) -> SystemTime| {
            let (_root, path) = used();
            fs::remove_file(path.join("origin")).unwrap();
            let marker = fs::File::options().write(true).open(path.join("marker")).unwrap();
            // Linux gives a file on tmpfs its time of birth from version 5.18 on.
            let created = marker.metadata().unwrap().created().ok()?;
            marker.set_modified(modified(created)).unwrap();
            Some(finds_marker(&path))
        };
        assert_ne!(is_believed(&|created| created + hour), Some(false));
        assert_ne!(is_believed(&|created| created), Some(true), "a copy by `cp` is believed");
        assert_ne!(is_believed(&|created| created - hour), Some(true), "a copy by `cp -a` is believed");
    }

    /// final-3: it made a folder for this start alone, which a kill left behind to take up the last room.
    #[test]
    fn a_start_that_does_without_a_marker_takes_no_room() {
        let (_root, path) = used();
        fs::create_dir(path.join("origin.next")).unwrap();
        let _running = open_memory(&path).unwrap();
        let names: Vec<_> = fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        assert_eq!(names, ["origin.next"]);
    }
}
