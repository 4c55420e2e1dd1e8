//! A wallet's folder on a real disk: making it, opening it, and noticing that it is a copy.

use super::args::Line;
use crate::wallet::Stamp;
use crate::{Client, Error, Failure, GAP, Online, Origin, Seed, Settings, Wallet, backoff, files, random, seeded};
use anyhow::{Context, Result, bail, ensure};
use bip39::Mnemonic;
use std::fs::Metadata;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};
use tallow_cashu::Hex;
use tallow_disk::{Disk, OsDisk};

pub struct Folder<'a> {
    pub path: &'a Path,
    pub patience: Duration,
}

impl Folder<'_> {
    /// Makes a wallet with a new seed. `show` comes first, so that no crash can leave a wallet whose words are unknown.
    pub fn init(&self, line: &Line, words: &Mnemonic, show: impl FnOnce() -> Result<()>) -> Result<()> {
        let disk = self.disk()?;
        ensure!(files::read::<Settings>(&*disk, "settings")?.is_none(), Error::Exists);
        let settings = self.prepare(&*disk, line, words)?;
        show()?;
        self.stamp_anew(&*disk, &mut Wallet::create(Arc::clone(&disk), &settings, random())?)
    }

    /// Makes a wallet from its words. If they have made this one already, it carries on with its scan, or scans again.
    pub fn restore(&self, line: &Line, words: &Mnemonic, origin: Origin, gap: Option<u64>) -> Result<()> {
        let disk = self.disk()?;
        let Some(settings) = files::read::<Settings>(&*disk, "settings")? else {
            let (settings, gap) = (self.prepare(&*disk, line, words)?, gap.unwrap_or(origin.gap()));
            return self.stamp_anew(&*disk, &mut Wallet::restore(Arc::clone(&disk), &settings, origin, gap, random())?);
        };
        ensure!(settings.seed.0.0 == words.to_seed(""), Error::Exists);
        let mut wallet = Wallet::open(Arc::clone(&disk), random())?;
        ensure!(wallet.is_restored(), "{}; `tallow wallet rescan` looks for its coins", Error::Exists);
        let ca = line.ca.as_ref().map(std::path::absolute).transpose()?;
        if files::read::<Line>(&*disk, "line")?.is_none_or(|old| old.urls != line.urls || ca.is_some() && old.ca != ca)
        {
            drop((wallet, disk));
            self.change_line(line)?;
            wallet = self.open_wallet()?.1;
        }
        scan_unless_scanning(&mut wallet, gap, origin.gap())
    }

    pub fn open(&self) -> Result<Online> {
        let (_, wallet, line) = self.open_wallet()?;
        Ok(Online::new(wallet, Client::new(&line.urls, line.ca.as_deref())?, self.patience).for_one_command())
    }

    /// Replaces the wallet's gateways. It asks each of the new ones and none of the old, which may be gone.
    pub fn change_line(&self, line: &Line) -> Result<()> {
        let (disk, mut wallet, _) = self.open_wallet()?;
        let urls = Client::new(&line.urls, line.ca.as_deref())?.gateways().to_vec();
        for (url, private) in urls.iter().zip(&line.urls) {
            let client = Client::new(std::slice::from_ref(private), line.ca.as_deref())?.with_patience(self.patience);
            let key = client.receipt_key().into_result();
            let key = key.with_context(|| format!("nothing was changed, since {url} did not give its bank's key"))?;
            let ours = wallet.settings().receipt_key;
            ensure!(key == ours, "nothing was changed, since {url} is another bank: its key is {key}, not {ours}");
        }
        wallet.set_mint(&urls[0])?;
        self.write_line(&*disk, line)
    }

    fn open_wallet(&self) -> Result<(Arc<dyn Disk>, Wallet, Line)> {
        let hint = || format!("there is no wallet in {}; make one with `tallow wallet init`", self.path.display());
        ensure!(self.path.is_dir(), hint());
        let disk = self.disk()?;
        let line: Line = files::read(&*disk, "line")?.with_context(hint)?;
        let mut wallet = Wallet::open(Arc::clone(&disk), random())?;
        // Releases up to 0.3.0 kept the time at which the file of gateways last changed status, in a file of its own.
        let legacy = files::read(&*disk, "stamp")?;
        let is_copy = match (wallet.stamp(), legacy) {
            (Some(recorded), _) => self.stamp(&recorded.file).as_ref().ok() != Some(recorded),
            (None, Some(recorded)) => changed_at(&self.path.join("line.json").metadata()?) != recorded,
            // A folder of version 1 has no stamp, and is scanned anyway.
            (None, None) => wallet.scan_gap().is_none(),
        };
        if is_copy {
            eprintln!("This folder may be an old copy, so its coins will be checked against the bank.");
            wallet.rescan_copy(GAP)?;
        }
        self.stamp_anew(&*disk, &mut wallet)?;
        if legacy.is_some() {
            // A backup from before the upgrade must not match either.
            self.write_line(&*disk, &line)?;
            disk.remove("stamp.json")?;
        }
        Ok((disk, wallet, line))
    }

    /// Commands take turns with the folder.
    fn disk(&self) -> Result<Arc<dyn Disk>> {
        let (began, mut jitter) = (Instant::now(), seeded());
        loop {
            match OsDisk::new(self.path) {
                Err(busy) if busy.kind() == ErrorKind::ResourceBusy && began.elapsed() >= self.patience => {
                    bail!(Failure::Unknown(format!("nothing was started, since {busy}")))
                }
                Err(busy) if busy.kind() == ErrorKind::ResourceBusy => std::thread::sleep(backoff(0, &mut jitter)),
                disk => return Ok(Arc::new(disk.with_context(|| format!("cannot use {}", self.path.display()))?)),
            }
        }
    }

    /// Asks the bank for a new wallet's settings, and writes the files that are the command line's own.
    fn prepare(&self, disk: &dyn Disk, line: &Line, words: &Mnemonic) -> Result<Settings> {
        let client = Client::new(&line.urls, line.ca.as_deref())?.with_patience(self.patience);
        let own = ["line.json", "stamp.json", "state.json", "settings.json"];
        let is_ours = |name: &String| own.iter().any(|own| name.starts_with(own));
        ensure!(disk.list()?.iter().all(is_ours), "{} holds other files; name a new folder", self.path.display());
        let unit = client.active_keyset().into_result().context("cannot reach the bank")?.info.unit;
        let receipt_key = client.receipt_key().into_result().context("cannot read the bank's key")?;
        std::fs::set_permissions(self.path, std::fs::Permissions::from_mode(0o700))?;
        self.write_line(disk, line)?;
        Ok(Settings { mint: client.gateways()[0].clone(), unit, receipt_key, seed: Seed(Hex(words.to_seed(""))) })
    }

    fn write_line(&self, disk: &dyn Disk, line: &Line) -> Result<()> {
        let ca = line.ca.as_ref().map(std::path::absolute).transpose()?;
        Ok(files::write(disk, "line", &Line { ca, ..line.clone() })?)
    }

    /// Makes a backup from during the command differ from the folder. A failure must not change the command's status.
    pub fn stamp_again(&self, wallet: &mut Wallet) {
        if let Err(error) = self.stamp_anew(&*wallet.disk(), wallet) {
            eprintln!("A backup from during this command might not be noticed if it is put back: {error:#}");
        }
    }

    /// Ties the state to a file that lasts until the next command, so that an older state is noticed even if it is put
    /// back by a tool that skips unchanged files. Two names take turns, so that no crash makes a folder look like a copy.
    fn stamp_anew(&self, disk: &dyn Disk, wallet: &mut Wallet) -> Result<()> {
        let [new, old] = match wallet.stamp() {
            Some(stamp) if stamp.file == "stamp-a" => ["stamp-b", "stamp-a"],
            _ => ["stamp-a", "stamp-b"],
        };
        disk.create(new)?.sync()?;
        disk.sync_names()?;
        wallet.set_stamp(self.stamp(new)?)?;
        // A backup that is made of hard links has the very file, and sees this.
        if let Ok(file) = disk.open(old) {
            file.set_size(1)?;
        }
        disk.create(old)?;
        Ok(())
    }

    /// It goes by the file's birth, which `chown` and `chmod` leave alone, if the file system keeps that.
    fn stamp(&self, file: &str) -> Result<Stamp> {
        let status = self.path.join(file).metadata()?;
        ensure!(status.len() == 0, "{file} has been replaced");
        let born = status.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let born = born.map(|time| (time.as_secs().cast_signed(), time.subsec_nanos().into()));
        Ok(Stamp { file: file.into(), made_at: born.unwrap_or(changed_at(&status)) })
    }
}

fn changed_at(status: &Metadata) -> (i64, i64) {
    (status.ctime(), status.ctime_nsec())
}

/// A command that is run again after a timeout must carry on with its scan, or a long one might never end. Only a
/// gap that the user has `given` may shorten it.
pub fn scan_unless_scanning(wallet: &mut Wallet, given: Option<u64>, usual: u64) -> Result<()> {
    let gap = given.unwrap_or(usual);
    if wallet.scan_gap() < Some(gap) {
        wallet.rescan(gap)?;
    }
    Ok(given.map_or(Ok(()), |gap| wallet.shorten_scan(gap))?)
}
