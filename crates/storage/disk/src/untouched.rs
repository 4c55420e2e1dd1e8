//! A view of a folder that belongs to a stopped node, for reading it as that node would.

use crate::{Disk, File};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

/// Keeps renames and removals in memory, and creates no file. A node tidies its folder as it starts, and a reader must not.
#[derive(Debug)]
pub struct Untouched {
    disk: Arc<dyn Disk>,
    /// Each name, with the one that its file really has.
    names: Mutex<BTreeMap<String, String>>,
}

impl Untouched {
    /// Lists the folder once.
    pub fn over(disk: Arc<dyn Disk>) -> io::Result<Arc<dyn Disk>> {
        let names = Mutex::new(disk.list()?.into_iter().map(|name| (name.clone(), name)).collect());
        Ok(Arc::new(Self { disk, names }))
    }

    fn names(&self) -> MutexGuard<'_, BTreeMap<String, String>> {
        self.names.lock().expect("nothing panics while it holds the names")
    }
}

impl Disk for Untouched {
    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(self.names().get(name).ok_or(io::ErrorKind::NotFound)?)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.names().keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut names = self.names();
        let real = names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        names.insert(to.into(), real);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.names().remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }
}
