//! The mark in `treasury/`. A core system runs its commands far more often than an operator does, so it is the first to
//! meet a bank that has gone back to a fresh backup.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;
use tallow_cashu::Point;
use tallow_cashu::treasury::SignedMark;
use tallow_setup::{BankFolder, write_atomically};
use tallow_wallet::{CoreSystem, Failure};

/// A command that has done its work waits no longer than this for a new mark.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Saved {
    bank: Point,
    seen: SignedMark,
}

/// Does `work` once the bank has shown that it holds all that earlier commands saw, and then keeps a new mark.
pub fn guard<T>(folder: &BankFolder, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let (client, key) = (crate::treasury::client(folder)?, folder.treasury_key()?);
    let core = CoreSystem { client: &client, key: &key, bank: folder.receipt_key()? };
    let path = folder.treasury_key_path().with_file_name("seen.json");
    let seen = read(&path, &core)?;
    // A core system reads only the exit status, and must not go on without the protection that it counts on.
    let treasury = path.parent().expect("the file is in a folder");
    tempfile::tempfile_in(treasury).with_context(|| {
        format!("nothing was done, since the bank's mark cannot be kept; make {} writable", treasury.display())
    })?;
    match seen.as_ref().map(|seen| core.mark(Some(seen)).into_result()) {
        // This must not pass for a refusal of the work.
        Some(Err(Failure::Refused(refused))) => bail!("the bank does not take {}: {refused}", path.display()),
        Some(Err(unknown)) => return Err(unknown.into()),
        Some(Ok(_)) | None => {}
    }
    let outcome = work();
    // The work stands whatever happens here.
    let (bank, client) = (core.bank, &client.with_patience(PATIENCE));
    if let Err(error) = renew(&path, &CoreSystem { client, key: &key, bank }, seen.as_ref())
        && outcome.is_ok()
    {
        eprintln!("warning: it is done, but {} does not cover it until the next command: {error}", path.display());
    }
    outcome
}

fn renew(path: &Path, core: &CoreSystem, seen: Option<&SignedMark>) -> Result<()> {
    let Some(seen) = core.mark(seen).into_result()? else { return Ok(()) };
    Ok(write_atomically(path, &serde_json::to_vec_pretty(&Saved { bank: core.bank, seen })?)?)
}

/// One that a bank which was in this folder before has left counts for nothing.
fn read(path: &Path, core: &CoreSystem) -> Result<Option<SignedMark>> {
    let damaged = || format!("{} is damaged; delete it, or put back a copy", path.display());
    let Saved { bank, seen } = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => serde_json::from_slice(&bytes.with_context(|| format!("cannot read {}", path.display()))?)
            .with_context(damaged)?,
    };
    let is_ours = core.has_signed(&seen);
    ensure!(is_ours || bank != core.bank, damaged());
    Ok(is_ours.then_some(seen))
}
