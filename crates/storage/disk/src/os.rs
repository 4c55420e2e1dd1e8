//! A real folder.

use crate::{Disk, File};
use rustix::io::Errno;
use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// What devices and file systems say of bytes that are lost: ext4 and XFS use the second and third, and ZFS the last.
#[cfg(target_os = "linux")]
const DAMAGE: [Errno; 4] = [Errno::IO, Errno::BADMSG, Errno::UCLEAN, Errno::BADE];
#[cfg(not(target_os = "linux"))]
const DAMAGE: [Errno; 1] = [Errno::IO];

/// A folder that this process has to itself, for as long as this value or any file opened through it lives.
#[derive(Debug)]
pub struct OsDisk {
    path: PathBuf,
    folder: Arc<fs::File>,
    may_write: bool,
}

impl OsDisk {
    /// Opens and locks a folder, creating it if need be.
    ///
    /// Fails with [`ErrorKind::ResourceBusy`] if it is already in use.
    pub fn new(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        let folder = create_durably(&path).and_then(|()| fs::File::open(&path)).map_err(naming(&path))?;
        match folder.try_lock() {
            Ok(()) => Ok(Self { path, folder: Arc::new(folder), may_write: true }),
            Err(TryLockError::WouldBlock) => {
                Err(io::Error::new(ErrorKind::ResourceBusy, format!("{} is in use by another process", path.display())))
            }
            Err(TryLockError::Error(error)) => Err(naming(&path)(error)),
        }
    }

    /// Opens its files for reading only, as a read-only mount demands.
    pub fn read_only(self) -> Self {
        Self { may_write: false, ..self }
    }

    fn path_of(&self, name: &str) -> io::Result<PathBuf> {
        if Path::new(name).file_name().is_none_or(|plain| plain != name) {
            return Err(io::Error::new(ErrorKind::InvalidInput, format!("{name:?} is not a plain file name")));
        }
        Ok(self.path.join(name))
    }

    fn open_with(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let path = self.path_of(name)?;
        let mut options = fs::File::options();
        let file = options
            .read(true)
            .write(self.may_write)
            .create_new(create)
            .mode(0o600)
            .open(&path)
            .map_err(naming(&path))?;
        cache::stop_readahead(&file);
        Ok(Arc::new(OsFile { file, path, _lock: self.folder.clone() }))
    }
}

/// Creates a folder and any missing parents, such that a power cut cannot take them away.
fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    fs::File::open(parent)?.sync_all()
}

fn naming(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        let is_damage = Errno::from_io_error(&error).is_some_and(|errno| DAMAGE.contains(&errno));
        io::Error::new(
            if is_damage { ErrorKind::InvalidData } else { error.kind() },
            format!("{}: {error}", path.display()),
        )
    }
}

impl Disk for OsDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        // Truncating would pull the old contents from under handles that are still open.
        match self.remove(name) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => self.open_with(name, true),
        }
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_with(name, false)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(naming(&self.path))? {
            let entry = entry?;
            // Folders such as `lost+found`, and names that are not text, cannot be ours.
            if !entry.file_type()?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.path_of(from)?;
        fs::rename(&from, self.path_of(to)?).map_err(naming(&from))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path_of(name)?;
        fs::remove_file(&path).map_err(naming(&path))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.folder.sync_all()
    }
}

#[derive(Debug)]
struct OsFile {
    file: fs::File,
    /// As it was opened. It is only for errors.
    path: PathBuf,
    _lock: Arc<fs::File>,
}

impl File for OsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(naming(&self.path))
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        cache::read(&self.file, buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn evict(&self, range: std::ops::Range<u64>) {
        cache::evict(&self.file, range);
    }
}

/// Control of the page cache. Advice changes only speed, so a refusal of it is ignored.
#[cfg(target_os = "linux")]
mod cache {
    use rustix::fs::{Advice, fadvise};
    use rustix::io::{Errno, ReadWriteFlags, preadv2};
    use std::num::NonZeroU64;
    use std::{fs, io, ops::Range};

    pub fn stop_readahead(file: &fs::File) {
        _ = fadvise(file, 0, None, Advice::Random);
    }

    pub fn evict(file: &fs::File, range: Range<u64>) {
        if let Some(size) = NonZeroU64::new(range.end.saturating_sub(range.start)) {
            _ = fadvise(file, range.start, Some(size), Advice::DontNeed);
        }
    }

    pub fn read(file: &fs::File, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        match preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
            // A short read may mean a short file or a partly cached one. The blocking read will tell.
            Ok(size) => Ok(size == buffer.len()),
            Err(Errno::AGAIN | Errno::INTR | Errno::OPNOTSUPP | Errno::NOSYS) => Ok(false),
            Err(errno) => Err(errno.into()),
        }
    }
}

/// Other systems cannot promise that a read will not wait, so every read counts as cold.
#[cfg(not(target_os = "linux"))]
mod cache {
    use std::{fs, io, ops::Range};

    pub fn stop_readahead(_: &fs::File) {}

    pub fn evict(_: &fs::File, _: Range<u64>) {}

    pub fn read(_: &fs::File, _: &mut [u8], _: u64) -> io::Result<bool> {
        Ok(false)
    }
}
