//! The file in a node's data folder that says whose certificates count, so that a restart on an old bundle lets no
//! revoked one back in.

use crate::error::{At, Error};
use crate::files;
use std::path::Path;
use tallow_protocol::{Access, Fingerprint};

const FILE: &str = "access";
const MAGIC: &[u8; 8] = b"TALLOWAC";

/// What the node in `data_dir` has saved about this bank, if anything.
pub fn read_access(data_dir: &Path, bank: Fingerprint) -> Result<Option<Access>, Error> {
    let path = data_dir.join(FILE);
    if !path.exists() {
        return Ok(None);
    }
    let (_, body) = files::read_hashed(&path, MAGIC, files::VERSION)?;
    let (owner, access): (Fingerprint, Access) = borsh::from_slice(&body).at(&path)?;
    Ok((owner == bank).then_some(access))
}

/// Saves it durably.
pub fn write_access(data_dir: &Path, bank: Fingerprint, access: &Access) -> Result<(), Error> {
    files::write_hashed(&data_dir.join(FILE), MAGIC, files::VERSION, &(bank, access))
}
