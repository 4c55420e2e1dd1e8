//! The engine's files: how they are named, and how to start again without them.

use crate::format::{MANIFEST, RunId};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tallow_disk::{Disk, File, is_damage};

const ASIDE: &str = "aside-";

/// The disk, shared by the engine and its tasks.
#[derive(Debug)]
pub(crate) struct Folder {
    pub disk: Arc<dyn Disk>,
    next_run: AtomicU64,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, next_run: RunId) -> Self {
        Self { disk, next_run: next_run.0.into() }
    }

    pub fn next_run(&self) -> RunId {
        RunId(self.next_run.load(Ordering::Relaxed))
    }

    pub fn create_run(&self) -> io::Result<(RunId, Arc<dyn File>)> {
        let id = RunId(self.next_run.fetch_add(1, Ordering::Relaxed));
        Ok((id, self.disk.create(&id.file_name())?))
    }

    pub fn remove_run(&self, id: RunId) -> io::Result<()> {
        match self.disk.remove(&id.file_name()) {
            // A file that the disk cannot remove does no harm where it is.
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Ok(()),
            result => result,
        }
    }
}

/// Renames an engine's files so that the next [`Engine::open`](crate::Engine::open) starts empty. Nothing is deleted.
pub fn set_aside(disk: &dyn Disk) -> io::Result<()> {
    set_aside_if(disk, |name| name == MANIFEST || RunId::of_file(name).is_some())
}

/// Sets some files aside, under names that no earlier ones have.
pub(crate) fn set_aside_if(disk: &dyn Disk, is_chosen: impl Fn(&str) -> bool) -> io::Result<()> {
    let names = disk.list()?;
    for name in names.iter().filter(|name| is_chosen(name)) {
        let mut aside = format!("{ASIDE}{name}");
        while names.contains(&aside) {
            aside.push('+');
        }
        // A file whose inode is damaged cannot be renamed, and has nothing to keep.
        let is_lost = |error: &io::Error| is_damage(error) && disk.open(name).is_err_and(|error| is_damage(&error));
        disk.rename(name, &aside).or_else(|error| if is_lost(&error) { disk.remove(name) } else { Err(error) })?;
    }
    disk.sync_names()
}

/// Takes back those of these runs that are missing and were set aside, and says whether there were any.
pub(crate) fn take_back(disk: &dyn Disk, runs: impl Iterator<Item = RunId>) -> io::Result<bool> {
    let (names, mut has_any) = (BTreeSet::from_iter(disk.list()?), false);
    for name in runs.map(RunId::file_name).filter(|name| !names.contains(name)) {
        match disk.rename(&format!("{ASIDE}{name}"), &name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => {}
            result => result.map(|()| has_any = true)?,
        }
    }
    if has_any { disk.sync_names().map(|()| true) } else { Ok(false) }
}

/// Deletes the files that [`set_aside`] kept.
pub fn discard_aside(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().filter(|name| name.starts_with(ASIDE)).try_for_each(|name| disk.remove(name))
}

/// The owner's note in the contents of a folder's file `manifest`. An engine may be using that folder.
pub fn note_in(manifest: &[u8]) -> Option<Vec<u8>> {
    Some(crate::format::Manifest::decode(manifest).ok()?.settled.note?.to_vec())
}
