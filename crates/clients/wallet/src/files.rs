//! The wallet's files: versioned JSON, each replaced atomically and durably.

use crate::Error;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use tallow_disk::Disk;

/// The version that is written. Files of earlier versions lack some fields, and are read as they are.
pub const VERSION: u32 = 4;
/// Evidence has only gained fields that an earlier `verify` can do without, and a third party may have that.
pub const EVIDENCE_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
pub struct Versioned<T> {
    pub version: u32,
    pub content: T,
}

pub fn encode(version: u32, content: &impl Serialize) -> String {
    serde_json::to_string(&Versioned { version, content }).expect("every map's keys are strings or numbers")
}

pub fn decode<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<Versioned<T>, Error> {
    let is_known = |version| (1..=VERSION).contains(&version);
    let unknown = |version| format!("its version is {version}, and only 1 to {VERSION} are known");
    let reason = match serde_json::from_slice::<Versioned<T>>(bytes) {
        Ok(file) if is_known(file.version) => return Ok(file),
        Ok(file) => unknown(file.version),
        Err(error) => match serde_json::from_slice::<Versioned<Option<IgnoredAny>>>(bytes) {
            Ok(Versioned { version, .. }) if !is_known(version) => unknown(version),
            // The parser's own message can quote a secret.
            _ => format!("it is damaged or of another kind, at line {}, column {}", error.line(), error.column()),
        },
    };
    Err(Error::File(name.to_owned(), reason))
}

pub fn write(disk: &dyn Disk, name: &str, content: &impl Serialize) -> Result<(), Error> {
    disk.replace(&format!("{name}.json"), encode(VERSION, content).as_bytes())?;
    Ok(())
}

pub fn read<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<Option<T>, Error> {
    Ok(read_versioned(disk, name)?.map(|file| file.content))
}

pub fn read_versioned<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<Option<Versioned<T>>, Error> {
    let name = format!("{name}.json");
    match disk.open(&name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => decode(&name, &file?.read_all()?).map(Some),
    }
}

pub fn exists(disk: &dyn Disk, name: &str) -> Result<bool, Error> {
    match disk.open(&format!("{name}.json")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        file => Ok(file.map(|_| true)?),
    }
}

pub fn missing(name: &str) -> Error {
    Error::File(format!("{name}.json"), "it is missing".into())
}
