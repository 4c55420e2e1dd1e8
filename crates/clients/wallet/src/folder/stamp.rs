//! Noticing that a folder is a copy, such as a backup that has been put back.
//!
//! The database names an empty file of the folder, and when that was made. No tool that copies files can preserve that. A snapshot
//! of the whole disk does, and only the bank's answers expose one.

use crate::orders::{Error, STAMP_FILES as FILES, Shop};
use serde::{Deserialize, Serialize};
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;
use tallow_disk::Disk;

const REMARK: &str = "stamp";

/// An empty file of a folder, and when it was made. A copy of the folder does not fit it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    file: String,
    made_at: (i64, i64),
}

impl Stamp {
    /// The one that a shop has saved.
    pub fn of(shop: &mut Shop) -> Result<Option<Self>, Error> {
        shop.remark(REMARK)
    }

    /// Puts it among a shop's rows.
    pub fn save(&self, shop: &mut Shop) -> Result<(), Error> {
        shop.set_remark(REMARK, self)
    }

    /// Whether the folder has that very file.
    pub fn fits(&self, folder: &Path) -> bool {
        Self::read(folder, &self.file).is_ok_and(|found| found == *self)
    }

    /// All that fit the folder.
    pub fn all_in(folder: &Path) -> Vec<Self> {
        FILES.iter().filter_map(|file| Self::read(folder, file).ok()).collect()
    }

    /// Makes the file for the stamp after `last`. Each command has a new one, so that an older database is noticed even if it
    /// is put back by a tool that skips unchanged files.
    pub fn next(last: Option<&Self>, disk: &dyn Disk, folder: &Path) -> io::Result<Self> {
        let file = FILES[usize::from(last.is_some_and(|last| last.file == FILES[0]))];
        disk.create(file)?.sync()?;
        disk.sync_names()?;
        Self::read(folder, file)
    }

    /// Spoils the stamp before it, once it is saved.
    pub fn supersede(&self, disk: &dyn Disk) -> io::Result<()> {
        let other = FILES[usize::from(self.file == FILES[0])];
        // A backup that is made of hard links has the very file, and sees this.
        if let Ok(file) = disk.open(other) {
            file.set_size(1)?;
        }
        disk.create(other).map(drop)
    }

    /// It goes by the file's birth, which `chown` and `chmod` leave alone, if the file system keeps that.
    fn read(folder: &Path, file: &str) -> io::Result<Self> {
        let status = folder.join(file).metadata()?;
        if status.len() != 0 {
            return Err(io::Error::other(format!("{file} has been replaced")));
        }
        let born = status.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let born = born.map(|time| (time.as_secs().cast_signed(), time.subsec_nanos().into()));
        Ok(Self { file: file.into(), made_at: born.unwrap_or(changed_at(&status)) })
    }
}

pub fn changed_at(status: &Metadata) -> (i64, i64) {
    (status.ctime(), status.ctime_nsec())
}
