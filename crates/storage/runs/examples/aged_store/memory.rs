//! A disk in memory that has no page cache, so that every block counts as a read.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock};
use tallow_disk::{Disk, File};

const UNPOISONED: &str = "there is one thread";

static BYTES_READ: AtomicU64 = AtomicU64::new(0);

pub fn bytes_read() -> u64 {
    BYTES_READ.load(Relaxed)
}

#[derive(Debug, Default)]
pub struct Memory(Mutex<BTreeMap<String, Arc<Bytes>>>);
#[derive(Debug, Default)]
struct Bytes(RwLock<Vec<u8>>);

impl Disk for Memory {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = Arc::new(Bytes::default());
        self.0.lock().expect(UNPOISONED).insert(name.into(), file.clone());
        Ok(file)
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.0.lock().expect(UNPOISONED).get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().expect(UNPOISONED).keys().cloned().collect())
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = self.0.lock().expect(UNPOISONED);
        let file = files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().expect(UNPOISONED).remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }
    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }
}

impl File for Bytes {
    fn keep_name(&self) -> io::Result<()> {
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.read().expect(UNPOISONED).len() as u64)
    }
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let bytes = self.0.read().expect(UNPOISONED);
        let stretch = bytes.get(offset as usize..offset as usize + buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?;
        buffer.copy_from_slice(stretch);
        BYTES_READ.fetch_add(stretch.len() as u64, Relaxed);
        Ok(())
    }
    fn read_cached_at(&self, _: &mut [u8], _: u64) -> io::Result<bool> {
        Ok(false)
    }
    fn write_at(&self, new: &[u8], offset: u64) -> io::Result<()> {
        let (mut bytes, end) = (self.0.write().expect(UNPOISONED), offset as usize + new.len());
        if bytes.len() < end {
            bytes.resize(end, 0);
        }
        bytes[offset as usize..end].copy_from_slice(new);
        Ok(())
    }
    fn set_size(&self, size: u64) -> io::Result<()> {
        self.0.write().expect(UNPOISONED).resize(size as usize, 0);
        Ok(())
    }
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
