//! The treasury's way to the bank, and the mark beside its key that covers every answer. A core system runs its commands
//! far more often than an operator does, so it is the first to meet a bank that has gone back to a fresh backup.

use crate::terminal::in_doubt;
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use tallow_cashu::Point;
use tallow_cashu::treasury::SignedMark;
use tallow_curve::schnorr::SecretKey;
use tallow_protocol::LastSeen;
use tallow_setup::{BankFolder, write_atomically};
use tallow_wallet::{Client, CoreSystem, Failure, Outcome};

const SEEN: &str = "seen.json";
/// Another command holds the file only while it writes, unless it has been suspended there.
const TURN_WAIT_MAX: Duration = Duration::from_secs(30);
const TURN_POLL: Duration = Duration::from_millis(2);
/// How many times a call is made while the bank keeps changing its leader.
const CALLS_MAX: usize = 8;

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
    /// The keys that have replaced that one.
    successors: Vec<Point>,
    path: PathBuf,
    /// The mark that it last knew to be saved.
    mark: RefCell<Option<SignedMark>>,
}

impl Treasury {
    /// Succeeds once the bank has shown that it holds all that earlier commands saw.
    pub fn open(folder: &BankFolder) -> Result<Self> {
        Self::open_with(folder, (folder.treasury_key()?, folder.receipt_key()?), path_in(folder))
    }

    /// Like [`Self::open`], for a command that only reads a feed, for which `feeds/` will do.
    pub fn open_to_read(folder: &BankFolder) -> Result<Self> {
        let Some(keys) = folder.lone_feed_key()? else { return Self::open(folder) };
        Self::open_with(folder, keys, folder.feeds_path().join(SEEN))
    }

    fn open_with(folder: &BankFolder, (key, bank): (SecretKey, Point), path: PathBuf) -> Result<Self> {
        let (plan, successors) = (folder.plan()?, folder.successors()?);
        let client =
            Client::new(&plan.urls, plan.public_authority.as_deref())?.with_successor(successors.last().copied());
        let treasury = Self { client, key, bank, successors, path, mark: RefCell::default() };
        treasury.renew("this run started nothing")?;
        Ok(treasury)
    }

    /// The URL that tokens name.
    pub fn url(&self) -> &str {
        &self.client.gateways()[0]
    }

    /// Makes calls that are safe to repeat, and gives their answer once a saved mark covers it. Without such a mark the
    /// answer is not known.
    pub fn ask<T>(&self, call: impl Fn(&CoreSystem) -> Outcome<T>) -> Result<T, Failure> {
        for _ in 0..CALLS_MAX {
            let answer = match call(&self.core()).into_result() {
                doubt @ Err(Failure::Unknown(_)) => return doubt,
                answer => answer,
            };
            let in_doubt =
                |error: anyhow::Error| error.downcast().unwrap_or_else(|it| Failure::Unknown(format!("{it:#}")));
            // Between marks of two terms the bank may have been restored, and the later would then not cover the answer.
            if self.renew("it may be done").map_err(in_doubt)? {
                return answer;
            }
        }
        Err(Failure::Unknown("the bank keeps changing its leader".into()))
    }

    /// Waits until the archive has all that has cleared. A restore of outputs does not wait for it, so call this before
    /// handing out money that a search has found. An empty page of a feed waits, and changes nothing.
    pub fn await_archive(&self) -> Result<(), Failure> {
        self.ask(|core| core.doubtful_payouts(0)).map(drop).map_err(|it| Failure::Unknown(it.to_string()))
    }

    fn core(&self) -> CoreSystem<'_> {
        CoreSystem { client: &self.client, key: &self.key, bank: self.bank }
    }

    /// Has a mark saved that the bank gives from now on, and returns whether that is of the same term as the last.
    ///
    /// A mark replaces only the one that was shown for it. If other commands get in first twice, the second of them asked
    /// after we began, so its mark will do.
    fn renew(&self, progress: &str) -> Result<bool> {
        // Even before any work this is no verdict on the input, since the run may be a repeat of one that moved money.
        let folder = self.path.parent().expect("the file is in a folder").display();
        let advice =
            format!("{progress}, but the bank's mark cannot be kept; make {folder} writable, with room on its disk");
        let unwritable = in_doubt(&advice);
        let mut saved = read(&self.path, &self.bank, &self.successors)?;
        for _ in 0..2 {
            let seen = match self.core().mark(saved.as_ref()).into_result() {
                // This must not pass for a refusal of the work.
                Err(Failure::Refused(refused)) => bail!("the bank does not take {}: {refused}", self.path.display()),
                answer => answer?,
            };
            let _turn = self.take_turn().map_err(|it| unwritable(it.into()))?.ok_or_else(|| {
                Failure::Unknown(format!("another command is stuck while it writes {}", self.path.display()))
            })?;
            let shown = std::mem::replace(&mut saved, read(&self.path, &self.bank, &self.successors)?);
            if saved == shown || saved.is_none() {
                let new = Saved { bank: self.bank, seen, at: Some(SystemTime::now()) };
                write_atomically(&self.path, &serde_json::to_vec_pretty(&new)?).map_err(|it| unwritable(it.into()))?;
                saved = Some(new.seen);
                break;
            }
        }
        let last = self.mark.replace(saved.clone());
        Ok(last.zip(saved).is_some_and(|(last, new)| last.term() == new.term()))
    }

    /// Locks the file of the mark, unless that takes too long.
    fn take_turn(&self) -> io::Result<Option<File>> {
        let (file, began) = (File::create(self.path.with_extension("lock"))?, Instant::now());
        while began.elapsed() < TURN_WAIT_MAX {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => std::thread::sleep(TURN_POLL),
                locked => return Ok(Some(locked.map(|()| file)?)),
            }
        }
        Ok(None)
    }
}

/// The commit that `treasury/` vouches for, if that part of this bank's folder is here.
pub fn kept(folder: &BankFolder) -> Result<Option<LastSeen>> {
    let seen = read(&path_in(folder), &folder.genesis()?.charter.receipt_key, &folder.successors()?)?;
    Ok(seen.and_then(|seen| seen.decode()))
}

fn path_in(folder: &BankFolder) -> PathBuf {
    folder.treasury_key_path().with_file_name(SEEN)
}

/// One that a bank which was in this folder before has left counts for nothing.
fn read(path: &Path, own: &Point, successors: &[Point]) -> Result<Option<SignedMark>> {
    let damaged = || format!("{} is damaged; delete it, or put back a copy", path.display());
    let Saved { bank, seen, .. } = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => serde_json::from_slice(&bytes.with_context(|| format!("cannot read {}", path.display()))?)
            .with_context(damaged)?,
    };
    let is_ours = successors.iter().chain([own]).any(|key| CoreSystem::is_signed_by(key, &seen));
    ensure!(is_ours || bank != *own, damaged());
    Ok(is_ours.then_some(seen))
}
