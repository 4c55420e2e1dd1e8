//! A disk without a page cache: whatever is read or synced is evicted at once.
//!
//! This stands for a store far larger than its machine's memory, and needs no privileges.

use std::io;
use std::sync::Arc;
use tallow_disk::{Disk, File, OsDisk};

#[derive(Debug)]
pub struct Uncached(OsDisk);

#[derive(Debug)]
struct UncachedFile(Arc<dyn File>);

impl Uncached {
    pub fn new(disk: OsDisk) -> io::Result<Self> {
        for name in disk.list()? {
            UncachedFile(disk.open(&name)?).sync()?;
        }
        Ok(Self(disk))
    }
}

impl Disk for Uncached {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(UncachedFile(self.0.create(name)?)))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(UncachedFile(self.0.open(name)?)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

impl File for UncachedFile {
    fn keep_name(&self) -> io::Result<()> {
        self.0.keep_name()
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buffer, offset).inspect(|()| self.0.evict(offset..offset + buffer.len() as u64))
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        self.0.read_cached_at(buffer, offset)
    }

    fn prefetch(&self, range: std::ops::Range<u64>) {
        self.0.prefetch(range);
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.0.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()?;
        self.0.evict(0..self.0.size()?);
        Ok(())
    }
}
