//! A server's write-ahead log, in which a commit is one write and one sync.
//!
//! Its two files are used in turn, each for one *generation* of entries, and are overwritten from the start. An entry begins
//! at a sector, and has a checksum, its generation and its length. Once it is synced, an empty entry is written after it, which
//! the next one replaces. So a bad entry with a good one behind it is damage, and any other is a write that was cut short.
//! A log that does not end in an empty entry may also have lost commits with the end of its file. So a generation
//! that has a successor ends in a [`CONTINUED`] entry instead.

use super::Error;
use std::io::ErrorKind;
use std::sync::Arc;
use tallow_disk::{Disk, File, SECTOR_BYTES};

pub const FILES: [&str; 2] = ["wallet.log.0", "wallet.log.1"];
const HEAD_BYTES: usize = 16;
/// The entry which says that the log goes on in the other file. No commit is so short.
const CONTINUED: &[u8] = &[0];

pub struct Log {
    files: [Arc<dyn File>; 2],
    pub generation: u64,
    /// How much of its file this generation fills.
    pub bytes: u64,
}

fn encode(generation: u64, entry: &[u8]) -> Result<Vec<u8>, Error> {
    let length = u32::try_from(entry.len()).map_err(std::io::Error::other)?;
    let mut bytes = [&[0; 4], &generation.to_le_bytes()[..], &length.to_le_bytes(), entry].concat();
    let checksum = crc32fast::hash(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    Ok(bytes)
}

fn decode(generation: u64, bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, covered) = bytes.split_first_chunk()?;
    let (length, rest) = covered.strip_prefix(&generation.to_le_bytes())?.split_first_chunk()?;
    let entry = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (*checksum == crc32fast::hash(&bytes[4..HEAD_BYTES + entry.len()]).to_le_bytes()).then_some(entry)
}

impl Log {
    /// Replaces any log that the folder has.
    pub fn create(disk: &dyn Disk, generation: u64) -> Result<Self, Error> {
        let files = [disk.create(FILES[0])?, disk.create(FILES[1])?];
        disk.sync_names()?;
        let log = Self { files, generation, bytes: 0 };
        log.mark_end().map(|()| log)
    }

    fn file(&self) -> &dyn File {
        &*self.files[self.generation as usize % 2]
    }

    /// The entry must be longer than [`CONTINUED`].
    pub fn append(&mut self, entry: &[u8]) -> Result<(), Error> {
        self.bytes += self.write_synced(entry)?.next_multiple_of(SECTOR_BYTES) as u64;
        self.mark_end()
    }

    /// Replaces the empty entry at the end, and returns how many bytes that took.
    fn write_synced(&self, entry: &[u8]) -> Result<usize, Error> {
        let bytes = encode(self.generation, entry)?;
        self.file().write_at(&bytes, self.bytes)?;
        Ok(self.file().sync().map(|()| bytes.len())?)
    }

    fn mark_end(&self) -> Result<(), Error> {
        Ok(self.file().write_at(&encode(self.generation, &[])?, self.bytes)?)
    }

    /// Begins to overwrite the generation before this one.
    pub fn turn_over(&mut self) -> Result<(), Error> {
        self.write_synced(CONTINUED)?;
        (self.generation, self.bytes) = (self.generation + 1, 0);
        self.mark_end()
    }

    /// Hands over the entries of the `first` generation and the next, oldest first. Returns whether the log has its end.
    pub fn replay(
        disk: &dyn Disk,
        first: u64,
        mut take: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let (mut may_go_on, mut has_end) = (true, false);
        for generation in [first, first + 1] {
            let name = FILES[generation as usize % 2];
            let bytes = match disk.open(name) {
                Err(error) if error.kind() == ErrorKind::NotFound => Err(Error::Damaged(format!("{name} is missing"))),
                file => Ok(file?.read_all()?),
            }?;
            let (mut offset, mut is_whole) = (0, false);
            while offset < bytes.len() {
                let entry = decode(generation, &bytes[offset..]);
                match entry {
                    None => may_go_on = false,
                    Some(_) if !may_go_on => {
                        return Err(Error::Damaged("its log has changed since it was written".into()));
                    }
                    // Releases up to 0.7.0 left the empty entry in place when they turned over.
                    Some([] | CONTINUED) => is_whole = true,
                    Some(entry) => take(entry)?,
                }
                has_end = entry.map_or(has_end, <[_]>::is_empty);
                offset += (HEAD_BYTES + entry.map_or(0, <[_]>::len)).next_multiple_of(SECTOR_BYTES);
            }
            may_go_on = is_whole;
        }
        Ok(has_end)
    }
}
