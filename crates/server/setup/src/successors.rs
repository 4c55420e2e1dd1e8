//! The keys that have replaced the bank's first for receipts, as the treasury is told them.
//!
//! A thief of the old key could sign a successor of its own, so the treasury takes these from the operator and from no gateway.

use crate::error::{At, Error};
use crate::{BankFolder, files};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use tallow_cashu::Point;

const FILE: &str = "successors.json";
const HOLDERS: [&str; 2] = ["treasury", "feeds"];

#[derive(Default, Serialize, Deserialize)]
struct Successors {
    keys: Vec<Point>,
}

fn read(folder: &Path) -> Result<Vec<Point>, Error> {
    let path = folder.join(FILE);
    let file: Option<Successors> = path.try_exists().at(&path)?.then(|| files::read_json(&path)).transpose()?;
    Ok(file.unwrap_or_default().keys)
}

impl BankFolder {
    /// Those that `treasury/` has, or else `feeds/`. The last is in use.
    pub fn successors(&self) -> Result<Vec<Point>, Error> {
        let holder = HOLDERS.iter().map(|name| self.path().join(name)).find(|folder| folder.exists());
        holder.map_or(Ok(Vec::new()), |folder| read(&folder))
    }

    /// Adds to `treasury/` and `feeds/` whichever of these they lack, and returns the files. If neither folder is here, the file
    /// goes beside `bank.toml`, to be handed over.
    pub fn add_successors(&self, later: &[Point]) -> Result<Vec<PathBuf>, Error> {
        let mut folders = Vec::from_iter(HOLDERS.iter().map(|name| self.path().join(name)).filter(|it| it.exists()));
        if folders.is_empty() {
            folders.push(self.path().into());
        }
        let add = |folder: &PathBuf| {
            let (known, path) = (read(folder)?, folder.join(FILE));
            let keys = known.iter().chain(later.iter().filter(|key| !known.contains(key))).copied().collect();
            files::write_json(&path, &Successors { keys }).map(|()| path)
        };
        folders.iter().filter(|_| !later.is_empty()).map(add).collect()
    }
}
