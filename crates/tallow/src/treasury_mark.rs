//! The treasury's way to the bank, and the mark in `treasury/` that covers every answer. A core system runs its commands
//! far more often than an operator does, so it is the first to meet a bank that has gone back to a fresh backup.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use tallow_cashu::Point;
use tallow_cashu::treasury::SignedMark;
use tallow_curve::schnorr::SecretKey;
use tallow_protocol::LastSeen;
use tallow_setup::{BankFolder, write_atomically};
use tallow_wallet::{Client, CoreSystem, Failure, Outcome};

/// A command that has waited this long for others, which were waiting for the bank, gives up without a try of its own.
const TURN_WAIT_MAX: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct Saved {
    bank: Point,
    seen: SignedMark,
    /// It makes each write a real one, so a disk that is full shows before any work is done.
    #[serde(default)]
    at: Option<SystemTime>,
}

/// The treasury's commands reach the bank only through this, so none can act on an answer that no saved mark covers.
pub struct Treasury {
    client: Client,
    key: SecretKey,
    bank: Point,
    path: PathBuf,
}

impl Treasury {
    /// Succeeds once the bank has shown that it holds all that earlier commands saw.
    pub fn open(folder: &BankFolder) -> Result<Self> {
        let plan = folder.plan()?;
        let treasury = Self {
            client: Client::new(&plan.urls, plan.public_authority.as_deref())?,
            key: folder.treasury_key()?,
            bank: folder.receipt_key()?,
            path: path_in(folder),
        };
        treasury.renew("nothing was done")?;
        Ok(treasury)
    }

    /// The URL that tokens name.
    pub fn url(&self) -> &str {
        &self.client.gateways()[0]
    }

    /// Makes calls that are safe to repeat, and gives their answer once a saved mark covers it. Without such a mark the
    /// answer is not known.
    pub fn ask<T>(&self, call: impl FnOnce(&CoreSystem) -> Outcome<T>) -> Result<T, Failure> {
        let answer = call(&self.core()).into_result();
        if !matches!(answer, Err(Failure::Unknown(_))) {
            self.renew("it may be done")
                .map_err(|error| error.downcast().unwrap_or_else(|error| Failure::Unknown(format!("{error:#}"))))?;
        }
        answer
    }

    fn core(&self) -> CoreSystem<'_> {
        CoreSystem { client: &self.client, key: &self.key, bank: self.bank }
    }

    /// Shows the saved mark, and saves the answer. Commands take turns, so a mark is replaced only by one that covers it.
    fn renew(&self, progress: &str) -> Result<()> {
        let unwritable = || {
            let folder = self.path.parent().expect("the file is in a folder").display();
            format!("{progress}, but the bank's mark cannot be kept; make {folder} writable, with room on its disk")
        };
        let began = Instant::now();
        let _turn = File::create(self.path.with_extension("lock"))
            .and_then(|file| file.lock().map(|()| file))
            .with_context(unwritable)?;
        if began.elapsed() > TURN_WAIT_MAX {
            bail!(Failure::Unknown("the bank has not answered the commands before this one".into()));
        }
        let seen = match self.core().mark(read(&self.path, &self.bank)?.as_ref()).into_result() {
            // This must not pass for a refusal of the work.
            Err(Failure::Refused(refused)) => bail!("the bank does not take {}: {refused}", self.path.display()),
            answer => answer?,
        };
        let saved = Saved { bank: self.bank, seen, at: Some(SystemTime::now()) };
        write_atomically(&self.path, &serde_json::to_vec_pretty(&saved)?).with_context(unwritable)
    }
}

/// The commit that `treasury/` vouches for, if that part of this bank's folder is here.
pub fn kept(folder: &BankFolder) -> Result<Option<LastSeen>> {
    let seen = read(&path_in(folder), &folder.genesis()?.charter.receipt_key)?;
    Ok(seen.and_then(|seen| seen.decode()))
}

fn path_in(folder: &BankFolder) -> PathBuf {
    folder.treasury_key_path().with_file_name("seen.json")
}

/// One that a bank which was in this folder before has left counts for nothing.
fn read(path: &Path, own: &Point) -> Result<Option<SignedMark>> {
    let damaged = || format!("{} is damaged; delete it, or put back a copy", path.display());
    let Saved { bank, seen, .. } = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => serde_json::from_slice(&bytes.with_context(|| format!("cannot read {}", path.display()))?)
            .with_context(damaged)?,
    };
    let is_ours = CoreSystem::is_signed_by(own, &seen);
    ensure!(is_ours || bank != *own, damaged());
    Ok(is_ours.then_some(seen))
}
