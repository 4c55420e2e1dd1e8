//! Remembers a folder's stamps while its wallet is opened.
//!
//! The wallet removes them if its log was cut short. That must neither make a crash need an operator, however many starts
//! fail after it, nor let a copy pass for a crash.

use std::io::{ErrorKind, Result};
use std::path::Path;
use std::time::SystemTime;
use tallow_disk::Disk;
use tallow_wallet::cli::Stamp;

const FILE: &str = "opening.json";
const DRAFT: &str = "opening.json.new";

/// The file's own birth, which a copy of it lacks, and the stamps.
type Note = (Option<SystemTime>, Vec<Stamp>);

/// Returns the stamps that have fitted the folder since it was last opened to the end.
pub fn begin(disk: &dyn Disk, folder: &Path) -> Result<Vec<Stamp>> {
    let birth = |name| folder.join(name).metadata().map(|it| it.created().ok());
    let mut stamps = match disk.open(FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        file => match serde_json::from_slice::<Note>(&file?.read_all()?) {
            Ok((born, stamps)) if born == birth(FILE)? => stamps,
            _ => Vec::new(),
        },
    };
    let present = Stamp::all_in(folder);
    stamps.retain(|it| !present.contains(it));
    stamps.extend(present);
    let draft = disk.create(DRAFT)?;
    draft.write_at(&serde_json::to_vec(&(birth(DRAFT)?, &stamps))?, 0)?;
    draft.sync()?;
    disk.rename(DRAFT, FILE)?;
    disk.sync_names().map(|()| stamps)
}

/// Forgets them, once a new stamp is saved.
pub fn end(disk: &dyn Disk) -> Result<()> {
    disk.remove(FILE)?;
    disk.sync_names()
}
