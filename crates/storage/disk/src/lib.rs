//! The file system as a node sees it: one flat folder of files.
//!
//! Nodes reach their disks only through these traits, so the simulator can hand them a disk that loses,
//! tears and corrupts writes.

#[cfg(unix)]
mod os;
mod sidestep;
mod sim;
mod untouched;

#[cfg(unix)]
pub use os::OsDisk;
pub use sidestep::Sidestep;
pub use sim::SimDisk;
pub use untouched::Untouched;

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// The unit in which a device fails to read.
pub const SECTOR_BYTES: usize = 512;

/// Whether an error means that stored bytes are lost, as with a bad sector or a file system's own checksum. Any other,
/// such as a lack of rights or descriptors, says nothing about the data.
pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// What can be read of a file.
#[derive(Debug, Default)]
pub struct Salvage {
    /// The whole file, with zeros for each sector that cannot be read.
    pub bytes: Vec<u8>,
    /// The offsets of those sectors.
    pub unreadable: Vec<usize>,
}

/// A folder of files. A new, renamed or removed name may be undone by a crash until [`Disk::sync_names`].
pub trait Disk: Debug + Send + Sync {
    /// Creates an empty file, replacing any of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for reading and writing.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// The names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Renames a file atomically, replacing any of the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a name. Open handles keep working.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes all changes to names so far durable.
    fn sync_names(&self) -> io::Result<()>;

    /// How many more bytes its files could take. A disk that cannot tell has none to offer.
    fn free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }

    /// Long work that is in no hurry calls this often, and may be made to sleep so that other threads have its core.
    fn rest(&self) {}

    /// Durably replaces a small file, by way of `NAME.new`. A crash leaves the old contents or the new.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.new");
        let file = self.create(&draft)?;
        file.write_at(bytes, 0)?;
        file.sync()?;
        self.rename(&draft, name)?;
        self.sync_names()
    }
}

/// An open file. A crash may lose or tear any write since the last [`File::sync`].
///
/// Nothing is read ahead, so read a file from end to end in large pieces.
pub trait File: Debug + Send + Sync {
    /// The file's length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`. A short file is an error.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Like [`File::read_at`], but returns `false` instead of waiting for the device.
    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool>;
    /// Writes all of `bytes` at `offset`, extending the file if need be.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Cuts the file, or extends it with zeros.
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync(&self) -> io::Result<()>;
    /// Sees to it that the name under which it was opened still leads to it. If somebody has removed, moved or replaced it,
    /// this writes it again, durably. The owner must not have renamed or removed it, nor be writing to it.
    ///
    /// Writes and syncs succeed on a file without a name, whose blocks are freed when the process ends. So whoever keeps a
    /// file open calls this before counting it as saved.
    fn keep_name(&self) -> io::Result<()>;
    /// Hints that the synced bytes in `range` will not be read soon, so the cache may drop them.
    fn evict(&self, _range: Range<u64>) {}

    /// Hints that the bytes in `range` are about to be read, so the device may start on them.
    fn prefetch(&self, _range: Range<u64>) {}

    /// The whole file.
    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; usize::try_from(self.size()?).map_err(io::Error::other)?];
        self.read_at(&mut bytes, 0)?;
        Ok(bytes)
    }

    /// The file up to `bytes_max`, for a reader whose checksums will find what [damage](is_damage) has cost it.
    fn salvage(&self, bytes_max: u64) -> io::Result<Salvage> {
        let mut bytes = vec![0; usize::try_from(self.size()?.min(bytes_max)).map_err(io::Error::other)?];
        let is_lost = |buffer: &mut [u8], offset: usize| match self.read_at(buffer, offset as u64) {
            Err(error) if is_damage(&error) => Ok(true),
            result => result.map(|()| false),
        };
        let mut unreadable = Vec::new();
        if is_lost(&mut bytes, 0)? {
            for (sector, offset) in bytes.chunks_mut(SECTOR_BYTES).zip((0..).step_by(SECTOR_BYTES)) {
                if is_lost(sector, offset)? {
                    sector.fill(0);
                    unreadable.push(offset);
                }
            }
        }
        Ok(Salvage { bytes, unreadable })
    }
}
