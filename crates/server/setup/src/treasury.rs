//! Replaces the key in `treasury/` or `feeds/`.
//!
//! The new key is on disk before the bank hears of it, and no key is ever deleted.

use crate::error::{At, Error};
use crate::{BankFolder, bundle, evidence, files, keys};
use std::fs::File;
use std::path::{Path, PathBuf};
use tallow_cashu::{Hex, Point};
use tallow_curve::schnorr::SecretKey;
use zeroize::Zeroizing;

const FEEDS: &str = "feeds";
const KEY: &str = "key.json";
const FORMER_KEY: &str = "key-old-";

impl BankFolder {
    /// The folder of a reader of the feeds.
    pub fn feeds_path(&self) -> PathBuf {
        self.path().join(FEEDS)
    }

    /// The keys that rotations have left in `treasury/`, in the order of their files' names.
    pub fn former_treasury_keys(&self) -> Result<Vec<SecretKey>, Error> {
        let folder = self.treasury_path();
        let entries = std::fs::read_dir(&folder).and_then(Iterator::collect::<Result<Vec<_>, _>>).at(&folder)?;
        let mut names = Vec::from_iter(entries.iter().filter_map(|entry| entry.file_name().into_string().ok()));
        names.retain(|name| name.starts_with(FORMER_KEY) && name.ends_with(".json"));
        names.sort();
        names.iter().map(|name| keys::read_treasury_key(&folder.join(name))).collect()
    }

    /// The key in `feeds/` and the bank's receipt key, if that folder is here and `treasury/` is not.
    pub fn lone_feed_key(&self) -> Result<Option<(SecretKey, Point)>, Error> {
        let path = self.feeds_path();
        if !path.exists() || self.treasury_path().exists() {
            return Ok(None);
        }
        Ok(Some((keys::read_treasury_key(&path.join(KEY))?, bundle::read_genesis(&path)?.charter.receipt_key)))
    }
}

/// A replacement of a key that is under way.
pub struct KeyRotation {
    present: PathBuf,
    next: PathBuf,
    /// Of two rotations at once, one could put in place a key that the bank has not heard of.
    _lock: File,
}

impl KeyRotation {
    /// Begins to replace the key that issues money.
    pub fn of_treasury(folder: &BankFolder) -> Result<Self, Error> {
        Self::begin(folder, folder.treasury_path())
    }

    /// Begins to replace the key that only reads the feeds.
    pub fn of_feeds(folder: &BankFolder) -> Result<Self, Error> {
        Self::begin(folder, folder.path().join(FEEDS))
    }

    /// Waits for its turn in the key's folder, which it makes if need be.
    fn begin(folder: &BankFolder, path: PathBuf) -> Result<Self, Error> {
        let genesis = folder.genesis()?;
        evidence::check_bank(&path, &genesis.charter)?;
        bundle::write_genesis(&path, &genesis)?;
        let lock = File::open(&path).and_then(|lock| lock.lock().map(|()| lock)).at(&path)?;
        Ok(Self { present: path.join(KEY), next: path.join("key-next.json"), _lock: lock })
    }

    /// Makes the key that the bank is to accept. It is always fresh, since one left by an interrupted run may have been stolen.
    ///
    /// If that one is among those `accepted` now, it first becomes the present key.
    pub fn next_key(&self, accepted: &[Point]) -> Result<Point, Error> {
        if self.next.exists() && accepted.contains(&Hex(keys::read_treasury_key(&self.next)?.public())) {
            self.finish()?;
        }
        keep_copy(&self.next)?;
        Ok(Hex(keys::create_treasury_key(&self.next)?.public()))
    }

    /// Puts the next key in the place of the present one.
    pub fn finish(&self) -> Result<(), Error> {
        keep_copy(&self.present)?;
        files::rename(&self.next, &self.present)
    }
}

fn keep_copy(path: &Path) -> Result<(), Error> {
    if !path.exists() {
        return Ok(());
    }
    let bytes = Zeroizing::new(std::fs::read(path).at(path)?);
    let name = format!("{FORMER_KEY}{:.16}.json", blake3::hash(&bytes).to_hex());
    files::write_atomically(&path.with_file_name(name), &bytes)
}
