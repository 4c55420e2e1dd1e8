//! Reading and writing small files: whole, durable, versioned, and for their owner alone.

use crate::error::{At, Error};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use zeroize::Zeroizing;

/// Of every file that this crate writes, but for `genesis`.
pub(crate) const VERSION: u32 = 2;

fn check_version(version: u32, newest: u32) -> Result<(), String> {
    match (1..=newest).contains(&version) {
        true => Ok(()),
        false => Err(format!("version {version} is unknown to this release, which reads 1 to {newest}")),
    }
}

/// Replaces a file in one step that survives a power cut. It, and any folder made for it, is its owner's alone.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    let write = || -> io::Result<()> {
        let folder = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        create_folder(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        sync_folder_of(path)
    };
    if fs::read(path).is_ok_and(|old| *Zeroizing::new(old) == bytes) { Ok(()) } else { write().at(path) }
}

/// Renames a file within its folder, in a way that survives a power cut.
pub(crate) fn rename(from: &Path, to: &Path) -> Result<(), Error> {
    fs::rename(from, to).and_then(|()| sync_folder_of(to)).at(from)
}

/// Removes a file in a way that survives a power cut.
pub(crate) fn remove(path: &Path) -> Result<(), Error> {
    fs::remove_file(path).and_then(|()| sync_folder_of(path)).at(path)
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(path.parent().ok_or(io::ErrorKind::InvalidInput)?)?.sync_all()
}

pub(crate) fn create_folder(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_folder_of(path)
}

/// Takes a folder for one command, until the result is dropped.
pub(crate) fn lock(path: &Path) -> Result<File, Error> {
    let lock = File::open(path).at(path)?;
    lock.try_lock().map(|()| lock).map_err(|_| "another command is using it").at(path)
}

/// The entries of a folder whose names are wanted, in order.
pub(crate) fn list(folder: &Path, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<PathBuf>, Error> {
    let mut entries = fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>).at(folder)?;
    entries.retain(|entry| is_wanted(&entry.file_name().to_string_lossy()));
    entries.sort_by_key(fs::DirEntry::file_name);
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

/// Writes the magic, the version, the body in Borsh, and a BLAKE3 hash of all that.
pub(crate) fn write_hashed(
    path: &Path,
    magic: &[u8; 8],
    version: u32,
    body: &impl borsh::BorshSerialize,
) -> Result<(), Error> {
    let mut bytes = borsh::to_vec(&(magic, version, body)).at(path)?;
    bytes.extend(blake3::hash(&bytes).as_bytes());
    write_atomically(path, &bytes)
}

/// The version and the body of what [`write_hashed`] wrote.
pub(crate) fn read_hashed(path: &Path, magic: &[u8; 8], newest: u32) -> Result<(u32, Vec<u8>), Error> {
    let bytes = fs::read(path).at(path)?;
    let parts = bytes.split_last_chunk::<{ blake3::OUT_LEN }>().and_then(|(hashed, hash)| {
        let (version, body) = hashed.strip_prefix(magic)?.split_first_chunk()?;
        Some((u32::from_le_bytes(*version), body, blake3::hash(hashed) == *hash))
    });
    let (version, body, is_intact) = parts.ok_or("it is damaged, or is another kind of file").at(path)?;
    check_version(version, newest).at(path)?;
    if is_intact { Ok((version, body.into())) } else { Err(Error::file(path, "it is damaged")) }
}

pub(crate) fn read_text(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).at(path)
}

/// Refuses a secret that is open to everyone, or that its group can change. Its group may read it, which is how systemd
/// and container runtimes hand a secret to a service.
pub fn read_secret(path: &Path) -> Result<Zeroizing<String>, Error> {
    if fs::metadata(path).at(path)?.permissions().mode() & 0o027 != 0 {
        return Err(Error::file(path, "it holds a secret, but other users have access to it; run chmod 600 on it"));
    }
    read_text(path).map(Zeroizing::new)
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    body: T,
}

pub(crate) fn write_json(path: &Path, body: &impl Serialize) -> Result<(), Error> {
    write_atomically(path, json_text(path, body)?.as_bytes())
}

pub(crate) fn json_text(path: &Path, body: &impl Serialize) -> Result<Zeroizing<String>, Error> {
    Ok(Zeroizing::new(serde_json::to_string_pretty(&Versioned { version: VERSION, body }).at(path)? + "\n"))
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    parse_json(path, &read_text(path)?, |error| error.to_string())
}

pub(crate) fn read_secret_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    parse_secret_json(path, &read_secret(path)?)
}

pub(crate) fn parse_secret_json<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, Error> {
    // The parser's own message may quote the secret.
    parse_json(path, text, |error| format!("it is damaged, near line {}", error.line()))
}

fn parse_json<T: DeserializeOwned>(path: &Path, text: &str, why: fn(serde_json::Error) -> String) -> Result<T, Error> {
    check_version(serde_json::from_str::<Versioned<()>>(text).map_err(why).at(path)?.version, VERSION).at(path)?;
    Ok(serde_json::from_str::<Versioned<T>>(text).map_err(why).at(path)?.body)
}
