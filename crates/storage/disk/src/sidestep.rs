//! Going on beside a file whose inode is damaged.
//!
//! A file system can neither remove such a file nor rename another over it, so its name would be lost for good. An empty
//! file `NAME.lost` says that `NAME` no longer counts, even if it can be read again, and `NAME~` then stands in for it.

use crate::{Disk, File, is_damage};
use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

const LOST: &str = ".lost";
const STAND_IN: char = '~';

/// A disk on which a file that cannot be opened can still be removed or replaced.
#[derive(Debug)]
pub struct Sidestep {
    disk: Arc<dyn Disk>,
    /// The files that no longer count.
    lost: Mutex<BTreeSet<String>>,
}

impl Sidestep {
    /// Wraps a disk, which must not be changed in any other way from here on.
    pub fn over(disk: Arc<dyn Disk>) -> io::Result<Arc<dyn Disk>> {
        let lost = disk.list()?.iter().filter_map(|name| name.strip_suffix(LOST)).map(str::to_owned).collect();
        Ok(Arc::new(Self { disk, lost: Mutex::new(lost) }))
    }

    fn lost(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.lost.lock().expect("nothing panics while it holds the names")
    }

    /// The file that has this name now.
    fn file_of(&self, name: &str) -> String {
        let (lost, mut file) = (self.lost(), name.to_owned());
        while lost.contains(&file) {
            file.push(STAND_IN);
        }
        file
    }

    /// Gives up the file of this name if it is the cause of the error, and otherwise returns that.
    fn give_up(&self, name: &str, error: io::Error) -> io::Result<()> {
        let file = self.file_of(name);
        if !is_damage(&error) || !self.disk.open(&file).is_err_and(|error| is_damage(&error)) {
            return Err(error);
        }
        self.disk.create(&format!("{file}{LOST}"))?.sync()?;
        // No stand-in may outlast this word.
        self.disk.sync_names()?;
        self.lost().insert(file);
        Ok(())
    }

    /// Does something that replaces the file of this name.
    fn replacing<T>(&self, name: &str, act: impl Fn(&str) -> io::Result<T>) -> io::Result<T> {
        act(&self.file_of(name)).or_else(|error| self.give_up(name, error).and_then(|()| act(&self.file_of(name))))
    }
}

impl Disk for Sidestep {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.replacing(name, |file| self.disk.create(file))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.file_of(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let name_of = |file: String| {
            let name = file.trim_end_matches(STAND_IN);
            (!file.ends_with(LOST) && self.file_of(name) == file).then(|| name.to_owned())
        };
        let mut names: Vec<_> = self.disk.list()?.into_iter().filter_map(name_of).collect();
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.replacing(to, |file| self.disk.rename(&self.file_of(from), file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(&self.file_of(name)).or_else(|error| self.give_up(name, error))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn rest(&self) {
        self.disk.rest();
    }
}
