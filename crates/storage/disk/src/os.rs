//! A real folder.

use crate::{Disk, File};
use rustix::io::Errno;
use std::cell::Cell;
use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind, Seek};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

/// What devices and file systems say of bytes that are lost: ext4 and XFS use the second and third, and ZFS the last.
#[cfg(target_os = "linux")]
const DAMAGE: [Errno; 4] = [Errno::IO, Errno::BADMSG, Errno::UCLEAN, Errno::BADE];
#[cfg(not(target_os = "linux"))]
const DAMAGE: [Errno; 1] = [Errno::IO];

/// The name of a file while it is [written again](File::keep_name).
const DRAFT: &str = "rewritten.new";

/// Work that [rests](Disk::rest) takes about a quarter of a core. A rest is no longer for time that was spent blocked.
const WORK_BETWEEN_RESTS: Duration = Duration::from_millis(1);
const REST: Duration = Duration::from_millis(3);

/// A folder that this process has to itself, for as long as this value or any file opened through it lives.
#[derive(Debug)]
pub struct OsDisk {
    folder: Arc<Folder>,
    may_write: bool,
}

#[derive(Debug)]
struct Folder {
    path: PathBuf,
    locked: fs::File,
    /// Held by whoever writes [`DRAFT`].
    draft: Mutex<()>,
}

impl OsDisk {
    /// Opens and locks a folder, creating it if need be.
    ///
    /// Fails with [`ErrorKind::ResourceBusy`] if it is already in use.
    pub fn new(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        let folder = create_durably(&path).and_then(|()| fs::File::open(&path)).map_err(naming(&path))?;
        match folder.try_lock() {
            Ok(()) => {
                Ok(Self { folder: Arc::new(Folder { path, locked: folder, draft: Mutex::default() }), may_write: true })
            }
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
        Ok(self.folder.path.join(name))
    }

    fn open_with(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let path = self.path_of(name)?;
        let file = open(&path, self.may_write, create).map_err(naming(&path))?.into();
        Ok(Arc::new(OsFile { file, path, folder: self.folder.clone() }))
    }
}

fn open(path: &Path, may_write: bool, create: bool) -> io::Result<fs::File> {
    // Truncating would pull the old contents from under handles that are still open.
    if create
        && let Err(error) = fs::remove_file(path)
        && error.kind() != ErrorKind::NotFound
    {
        return Err(error);
    }
    let file = fs::File::options().read(true).write(may_write).create_new(create).mode(0o600).open(path)?;
    cache::stop_readahead(&file);
    Ok(file)
}

fn leads_to(path: &Path, file: &fs::File) -> io::Result<bool> {
    let identity = |it: fs::Metadata| (it.dev(), it.ino());
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        named => Ok(identity(named?) == identity(file.metadata()?)),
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
        self.open_with(name, true)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_with(name, false)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder.path).map_err(naming(&self.folder.path))? {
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
        self.folder.locked.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(&self.folder.locked)?;
        if space.f_blocks == 0 {
            return Err(io::Error::new(io::ErrorKind::Unsupported, "the file system does not tell its size"));
        }
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn rest(&self) {
        thread_local!(static WOKE_AT: Cell<Option<Instant>> = const { Cell::new(None) });
        if WOKE_AT.get().is_none_or(|at| at.elapsed() >= WORK_BETWEEN_RESTS) {
            std::thread::sleep(REST);
            WOKE_AT.set(Some(Instant::now()));
        }
    }
}

#[derive(Debug)]
struct OsFile {
    file: RwLock<fs::File>,
    /// As it was opened.
    path: PathBuf,
    folder: Arc<Folder>,
}

impl OsFile {
    fn file(&self) -> RwLockReadGuard<'_, fs::File> {
        self.file.read().expect("nothing panics while it replaces the file")
    }

    /// Copies the file to its name, and goes on with the copy.
    fn write_again(&self) -> io::Result<()> {
        let Folder { path, locked, draft } = &*self.folder;
        let _turn = draft.lock().expect("nothing panics while it writes a draft");
        // Another folder at that path may be another process's.
        if !leads_to(path, locked)? {
            return Err(io::Error::other("its folder has been removed, moved or replaced"));
        }
        let mut copy = open(&path.join(DRAFT), true, true)?;
        (&*self.file()).rewind()?;
        io::copy(&mut &*self.file(), &mut copy)?;
        copy.sync_data()?;
        fs::rename(path.join(DRAFT), &self.path)?;
        locked.sync_all()?;
        *self.file.write().expect("nothing panics while it replaces the file") = copy;
        Ok(())
    }
}

impl File for OsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file().metadata()?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file().read_exact_at(buffer, offset).map_err(naming(&self.path))
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        cache::read(&self.file(), buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file().write_all_at(bytes, offset)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file().set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file().sync_data()
    }

    fn keep_name(&self) -> io::Result<()> {
        if leads_to(&self.path, &self.file()).map_err(naming(&self.path))? {
            return Ok(());
        }
        tracing::error!(file = %self.path.display(), "a file in use has been removed or replaced; writing it again");
        self.write_again().map_err(naming(&self.path))
    }

    fn evict(&self, range: std::ops::Range<u64>) {
        cache::evict(&self.file(), range);
    }

    fn prefetch(&self, range: std::ops::Range<u64>) {
        cache::prefetch(&self.file(), range);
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
        advise(file, range, Advice::DontNeed);
    }

    pub fn prefetch(file: &fs::File, range: Range<u64>) {
        advise(file, range, Advice::WillNeed);
    }

    fn advise(file: &fs::File, range: Range<u64>, advice: Advice) {
        if let Some(size) = NonZeroU64::new(range.end.saturating_sub(range.start)) {
            _ = fadvise(file, range.start, Some(size), advice);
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

    pub fn prefetch(_: &fs::File, _: Range<u64>) {}

    pub fn read(_: &fs::File, _: &mut [u8], _: u64) -> io::Result<bool> {
        Ok(false)
    }
}
