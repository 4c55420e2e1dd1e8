//! A disk in memory that does everything the traits allow a disk to do, as a function of a seed.
//!
//! At a power cut, each write since its file's last sync is kept, lost or torn, and each change to a name
//! since the last [`Disk::sync_names`] is kept or undone, independently of the others.

use crate::{Disk, File, SECTOR_BYTES};
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

/// The test's side of a simulated disk. A node gets its side from [`SimDisk::mount`]. Clones share the disk.
#[derive(Clone, Debug)]
pub struct SimDisk(Arc<Mutex<Device>>);

type Inode = Arc<Mutex<Contents>>;
type Names = BTreeMap<String, Inode>;

#[derive(Debug)]
struct Device {
    random: Rng,
    /// Counts restarts. Handles work only in the life in which they were made.
    life: u64,
    names: Names,
    synced_names: Names,
    unsynced_names: Vec<NameChange>,
    writes: u64,
    bytes_written: u64,
    syncs: u64,
    rests: u64,
    writes_max: u64,
    capacity: Option<u64>,
    hides_free_bytes: bool,
    cached_percent: u8,
}

/// An atomic change: a creation, a removal, or both for a rename.
#[derive(Debug)]
struct NameChange {
    remove: Option<String>,
    insert: Option<(String, Inode)>,
}

#[derive(Debug, Default)]
struct Contents {
    current: Arc<Vec<u8>>,
    synced: Arc<Vec<u8>>,
    unsynced: Vec<Change>,
    /// The numbers of the sectors that cannot be read.
    spoilt: BTreeSet<usize>,
    /// Why it cannot be opened, if it cannot.
    refusal: Option<ErrorKind>,
}

#[derive(Debug)]
enum Change {
    Write(usize, Vec<u8>),
    Resize(usize),
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the simulated disk")
}

impl SimDisk {
    /// An empty disk without limits.
    pub fn new(seed: u64) -> Self {
        Self::holding(Names::new(), seed)
    }

    fn holding(names: Names, seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Device {
            random: Rng::with_seed(seed),
            life: 0,
            synced_names: names.clone(),
            names,
            unsynced_names: Vec::new(),
            writes: 0,
            bytes_written: 0,
            syncs: 0,
            rests: 0,
            writes_max: u64::MAX,
            capacity: None,
            hides_free_bytes: false,
            cached_percent: 50,
        })))
    }

    /// A node's view of the disk. It and its files work until the next [`kill`](Self::kill) or [`crash`](Self::crash).
    pub fn mount(&self) -> Arc<dyn Disk> {
        Arc::new(Mount { disk: self.clone(), life: lock(&self.0).life })
    }

    /// The process dies but the machine stays up: handles stop working, and unsynced changes stay unsynced.
    ///
    /// This ends any [`fail_after`](Self::fail_after).
    pub fn kill(&self) {
        let mut device = lock(&self.0);
        device.life += 1;
        device.writes_max = u64::MAX;
    }

    /// The machine loses power: a [`kill`](Self::kill), and unsynced changes are kept, lost or torn.
    pub fn crash(&self) {
        self.kill();
        let device = &mut *lock(&self.0);
        // Some crashes lose everything and some nothing, which independent draws would almost never do.
        let kept_percent = [0, 50, 50, 90, 100][device.random.u8(..5) as usize];
        for change in device.unsynced_names.drain(..) {
            if device.random.u8(..100) < kept_percent {
                change.apply(&mut device.synced_names);
            }
        }
        device.names = device.synced_names.clone();
        for inode in device.names.values() {
            lock(inode).crash(&mut device.random, kept_percent);
        }
    }

    /// Lets this many more writes succeed, then fails all until a `kill` or `crash`.
    ///
    /// Every call that changes or syncs something counts as a write.
    pub fn fail_after(&self, writes: u64) {
        let mut device = lock(&self.0);
        device.writes_max = device.writes.saturating_add(writes);
    }

    /// Whether a write has been refused because of [`fail_after`](Self::fail_after).
    pub fn has_failed(&self) -> bool {
        let device = lock(&self.0);
        device.writes > device.writes_max
    }

    /// How many writes have been attempted.
    pub fn writes(&self) -> u64 {
        lock(&self.0).writes
    }

    /// How many bytes have been written to files.
    pub fn bytes_written(&self) -> u64 {
        lock(&self.0).bytes_written
    }

    /// How many times a file or the names have been synced.
    pub fn syncs(&self) -> u64 {
        lock(&self.0).syncs
    }

    /// How many times work has offered to [rest](Disk::rest), which takes no time here.
    pub fn rests(&self) -> u64 {
        lock(&self.0).rests
    }

    /// Limits the total size of the files. Growth past it fails with [`ErrorKind::StorageFull`].
    pub fn set_capacity(&self, bytes: Option<u64>) {
        lock(&self.0).capacity = bytes;
    }

    /// Has it report plenty of room whatever its capacity, as a disk under a quota may.
    pub fn hide_free_bytes(&self) {
        lock(&self.0).hides_free_bytes = true;
    }

    /// The total size of the files.
    pub fn used(&self) -> u64 {
        lock(&self.0).used()
    }

    /// How often [`File::read_cached_at`] succeeds. It starts at 50.
    pub fn set_cached_percent(&self, percent: u8) {
        lock(&self.0).cached_percent = percent;
    }

    /// Flips a random bit of a random file, and returns the file's name unless there is no bit to flip.
    pub fn rot(&self) -> Option<String> {
        let device = &mut *lock(&self.0);
        let files: Vec<_> = device.names.iter().filter(|(_, inode)| !lock(inode).current.is_empty()).collect();
        let (name, inode) = device.random.choice(files)?;
        let mut contents = lock(inode);
        let bit = device.random.u64(..contents.current.len() as u64 * 8);
        contents.flip(bit);
        Some(name.clone())
    }

    /// Flips one bit, counted from the start of the file.
    ///
    /// # Panics
    /// If there is no such file.
    pub fn flip(&self, name: &str, bit: u64) {
        lock(&self.inode(name)).flip(bit);
    }

    /// Makes the sector with this byte unreadable, until all of it is written again.
    ///
    /// # Panics
    /// If there is no such file.
    pub fn spoil_sector(&self, name: &str, byte: usize) {
        lock(&self.inode(name)).spoilt.insert(byte / SECTOR_BYTES);
    }

    /// Makes a file impossible to open. As on ext4, it then cannot be renamed, replaced or removed either.
    ///
    /// # Panics
    /// If there is no such file.
    pub fn spoil_inode(&self, name: &str) {
        lock(&self.inode(name)).refusal = Some(ErrorKind::InvalidData);
    }

    /// Takes away the right to open a file, or gives it back.
    ///
    /// # Panics
    /// If there is no such file.
    pub fn set_forbidden(&self, name: &str, is_forbidden: bool) {
        lock(&self.inode(name)).refusal = is_forbidden.then_some(ErrorKind::PermissionDenied);
    }

    fn inode(&self, name: &str) -> Inode {
        let inode = lock(&self.0).find(name);
        inode.expect("the file exists")
    }

    /// An independent disk that holds what a reader would see now, all synced. Bytes are shared until they change.
    pub fn copy(&self) -> Self {
        let mut device = lock(&self.0);
        let copy = |(name, inode): (&String, &Inode)| {
            let bytes = lock(inode).current.clone();
            let contents = Contents { synced: bytes.clone(), current: bytes, ..Contents::default() };
            (name.clone(), Arc::new(Mutex::new(contents)))
        };
        Self::holding(device.names.iter().map(copy).collect(), device.random.u64(..))
    }
}

impl Device {
    fn used(&self) -> u64 {
        self.names.values().map(|inode| lock(inode).current.len() as u64).sum()
    }

    fn find(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).cloned().ok_or_else(|| io::Error::new(ErrorKind::NotFound, format!("no file {name}")))
    }

    /// The kernel loads a file's inode for anything that is done to its name.
    fn load(&self, name: &str) -> io::Result<()> {
        self.names.get(name).and_then(|inode| lock(inode).refusal).map_or(Ok(()), |kind| Err(kind.into()))
    }

    fn change_name(&mut self, remove: Option<&str>, insert: Option<(&str, Inode)>) {
        let insert = insert.map(|(name, inode)| (name.to_owned(), inode));
        let change = NameChange { remove: remove.map(str::to_owned), insert };
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }
}

impl NameChange {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.remove {
            names.remove(name);
        }
        names.extend(self.insert.clone());
    }
}

impl Contents {
    fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply(Arc::make_mut(&mut self.synced));
        }
    }

    fn crash(&mut self, random: &mut Rng, kept_percent: u8) {
        self.unsynced.retain_mut(|change| {
            if let Change::Write(offset, bytes) = change
                && kept_percent < 100
                && random.u8(..3) == 0
            {
                let cut = random.u64(..=bytes.len() as u64) as usize;
                if random.bool() {
                    bytes.truncate(cut);
                } else {
                    bytes.drain(..cut);
                    *offset += cut;
                }
            }
            random.u8(..100) < kept_percent
        });
        self.sync();
        self.current = self.synced.clone();
    }

    fn flip(&mut self, bit: u64) {
        for bytes in [&mut self.current, &mut self.synced] {
            if let Some(byte) = Arc::make_mut(bytes).get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }
}

impl Change {
    fn end(&self) -> usize {
        match self {
            Self::Write(offset, bytes) => offset + bytes.len(),
            Self::Resize(size) => *size,
        }
    }

    fn apply(&self, contents: &mut Vec<u8>) {
        match self {
            Self::Write(offset, bytes) => {
                contents.resize(contents.len().max(self.end()), 0);
                contents[*offset..self.end()].copy_from_slice(bytes);
            }
            Self::Resize(size) => contents.resize(*size, 0),
        }
    }
}

#[derive(Clone, Debug)]
struct Mount {
    disk: SimDisk,
    life: u64,
}

impl Mount {
    fn for_reading(&self) -> io::Result<MutexGuard<'_, Device>> {
        let device = lock(&self.disk.0);
        if device.life == self.life { Ok(device) } else { Err(io::Error::other("the handle is from before a crash")) }
    }

    fn for_writing(&self) -> io::Result<MutexGuard<'_, Device>> {
        let mut device = self.for_reading()?;
        device.writes += 1;
        if device.writes <= device.writes_max { Ok(device) } else { Err(io::Error::other("the disk has failed")) }
    }
}

impl Disk for Mount {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let inode = Inode::default();
        self.for_writing()?.change_name(None, Some((name, inode.clone())));
        Ok(Arc::new(Handle { mount: self.clone(), name: name.into(), inode }))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let device = self.for_reading()?;
        device.load(name)?;
        let inode = device.find(name)?;
        Ok(Arc::new(Handle { mount: self.clone(), name: name.into(), inode }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.for_reading()?.names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.for_writing()?;
        device.load(from).and(device.load(to))?;
        let inode = device.find(from)?;
        device.change_name(Some(from), Some((to, inode)));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut device = self.for_writing()?;
        device.load(name)?;
        device.find(name)?;
        device.change_name(Some(name), None);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut device = self.for_writing()?;
        device.syncs += 1;
        device.synced_names = device.names.clone();
        device.unsynced_names.clear();
        Ok(())
    }

    fn rest(&self) {
        lock(&self.disk.0).rests += 1;
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let device = self.for_reading()?;
        Ok(device
            .capacity
            .filter(|_| !device.hides_free_bytes)
            .map_or(u64::MAX, |capacity| capacity.saturating_sub(device.used())))
    }
}

#[derive(Debug)]
struct Handle {
    mount: Mount,
    name: String,
    inode: Inode,
}

impl Handle {
    fn change(&self, change: Change) -> io::Result<()> {
        let mut device = self.mount.for_writing()?;
        let growth = change.end().saturating_sub(lock(&self.inode).current.len()) as u64;
        if growth > 0 && device.capacity.is_some_and(|capacity| device.used() + growth > capacity) {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut contents = lock(&self.inode);
        if let Change::Write(offset, bytes) = &change {
            device.bytes_written += bytes.len() as u64;
            let rewritten = offset.div_ceil(SECTOR_BYTES)..change.end() / SECTOR_BYTES;
            contents.spoilt.retain(|sector| !rewritten.contains(sector));
        }
        change.apply(Arc::make_mut(&mut contents.current));
        contents.unsynced.push(change);
        Ok(())
    }
}

impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        let _device = self.mount.for_reading()?;
        Ok(lock(&self.inode).current.len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let _device = self.mount.for_reading()?;
        let contents = lock(&self.inode);
        let sectors = offset as usize / SECTOR_BYTES..(offset as usize + buffer.len()).div_ceil(SECTOR_BYTES);
        if contents.spoilt.range(sectors).next().is_some() {
            return Err(ErrorKind::InvalidData.into());
        }
        let bytes = contents.current.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let mut device = self.mount.for_reading()?;
        let cached = device.random.u8(..100) < device.cached_percent;
        drop(device);
        Ok(cached && self.read_at(buffer, offset).is_ok())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.change(Change::Write(offset as usize, bytes.to_vec()))
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.change(Change::Resize(size as usize))
    }

    fn sync(&self) -> io::Result<()> {
        let mut device = self.mount.for_writing()?;
        device.syncs += 1;
        lock(&self.inode).sync();
        Ok(())
    }

    fn keep_name(&self) -> io::Result<()> {
        if self.mount.for_reading()?.names.get(&self.name).is_some_and(|inode| Arc::ptr_eq(inode, &self.inode)) {
            return Ok(());
        }
        self.sync()?;
        self.mount.for_writing()?.change_name(None, Some((&self.name, self.inode.clone())));
        self.mount.sync_names()
    }
}
