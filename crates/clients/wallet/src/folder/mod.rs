//! A wallet's folder on a real disk: taking turns with it, and making, opening, importing and copying its wallet.

mod line;
mod stamp;
#[cfg_attr(not(feature = "cli"), expect(dead_code, reason = "only the commands report without an order's id"))]
pub(crate) mod unreported;

pub use line::Line;
pub use stamp::Stamp;
pub(crate) use stamp::changed_at;

use crate::import::{self, History, Old};
use crate::orders::{Error, FILE as DATABASE, MAIN, Online, STAMP_FILES, Settings, Shop, Wallet, unchecked};
use crate::{KeyError, Origin, Seed, StorageKey};
use anyhow::{Context, Result, bail, ensure};
use bip39::Mnemonic;
use std::cell::Cell;
use std::fs::{File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tallow_cashu::{Hex, Point};
use tallow_client::{Client, Failure, backoff, random, seeded};
use tallow_disk::{Disk, OsDisk};

/// The keys of the commands' own rows.
const LINE: &str = "gateways";
const RESTORED: &str = "restored";
const MET_KEY: &str = "bank key before the gateways changed";
/// For so long a new wallet repeats its question to a gateway that fails, once another has answered.
const SPARE_PATIENCE: Duration = Duration::from_secs(2);

/// A folder that no other command is using.
pub struct Folder {
    path: PathBuf,
    patience: Duration,
    disk: OsDisk,
    key: Option<StorageKey>,
    /// Tells the user of something that is no error.
    remark: fn(&str),
    was_copy: Cell<bool>,
    /// Holds the database's own lock, since a backup that is made of hard links is another folder with the same file.
    _database: Option<File>,
}

impl Folder {
    /// Waits for its turn with the folder, which it makes if need be.
    pub fn new(path: &Path, patience: Duration, remark: fn(&str)) -> Result<Self> {
        let (began, mut jitter) = (Instant::now(), seeded());
        loop {
            match Self::lock(path, patience, remark) {
                Err(error) if error.kind() == ErrorKind::ResourceBusy && began.elapsed() >= patience => {
                    let path = path.display();
                    bail!(Failure::Unknown(format!("nothing was started, since {path} is in use by another command")))
                }
                Err(error) if error.kind() == ErrorKind::ResourceBusy => std::thread::sleep(backoff(0, &mut jitter)),
                folder => return folder.with_context(|| format!("cannot use {}", path.display())),
            }
        }
    }

    /// The same, if it exists.
    pub fn existing(path: &Path, patience: Duration, remark: fn(&str)) -> Result<Self> {
        ensure!(path.is_dir(), no_wallet(path));
        Self::new(path, patience, remark)
    }

    /// Has its wallet encrypted under this key, if there is one.
    pub fn with_key(self, key: Option<StorageKey>) -> Self {
        Self { key, ..self }
    }

    fn lock(path: &Path, patience: Duration, remark: fn(&str)) -> io::Result<Self> {
        let (disk, database) = (OsDisk::new(path)?, File::open(path.join(DATABASE)).ok());
        match database.as_ref().map(File::try_lock) {
            Some(Err(TryLockError::WouldBlock)) => Err(ErrorKind::ResourceBusy.into()),
            Some(Err(TryLockError::Error(error))) => Err(error),
            _ => Ok(Self {
                path: path.into(),
                patience,
                disk,
                key: None,
                remark,
                was_copy: false.into(),
                _database: database,
            }),
        }
    }

    /// Makes a wallet with a new seed. `show` comes first, so that no crash can leave a wallet whose words are unknown.
    pub fn init(&self, line: &Line, words: &Mnemonic, show: impl FnOnce() -> Result<()>) -> Result<()> {
        ensure!(self.wallet()?.is_none(), Error::Exists);
        let settings = self.prepare(line, words)?;
        show()?;
        self.create(settings, line, |_| Ok(())).map(drop)
    }

    /// Makes a wallet from its words. If they have made this one already, it carries on with its scan, or scans again.
    pub fn restore(&self, line: &Line, words: &Mnemonic, gap: Option<u64>) -> Result<Online> {
        let origin = Origin::of(words);
        let Some(mut wallet) = self.wallet()? else {
            let begin = |shop: &mut Shop| {
                shop.restore(origin, gap.unwrap_or(origin.gap()))?;
                shop.set_remark(RESTORED, &true)
            };
            return self.connect(self.create(self.prepare(line, words)?, line, begin)?);
        };
        let read = |shop: &mut Shop| Ok((shop.settings().seed.0.0, shop.remark::<bool>(RESTORED)?, line_of(shop)?));
        let (seed, is_restored, old) = wallet.with_shop(MAIN, read)?;
        ensure!(seed == words.to_seed(""), Error::Exists);
        ensure!(is_restored.is_some(), "{}; `tallow wallet rescan` looks for its coins", Error::Exists);
        if old.urls != line.urls || line.ca.is_some() && old.ca != line.absolute()?.ca {
            self.change_line(&mut wallet, line)?;
        }
        wallet.with_shop(MAIN, |shop| scan_unless_scanning(shop, gap, origin.gap()))?;
        self.connect(wallet)
    }

    /// Opens the folder's wallet.
    pub fn open(&self) -> Result<Wallet> {
        self.wallet()?.with_context(|| no_wallet(&self.path))
    }

    /// Gives a wallet a line to the gateways that it remembers.
    pub fn connect(&self, mut wallet: Wallet) -> Result<Online> {
        let line = wallet.with_shop(MAIN, line_of)?;
        Ok(Online::new(wallet, Client::new(&line.urls, line.ca.as_deref())?, self.patience).for_one_command())
    }

    /// Replaces the wallet's gateways. It asks each of the new ones and none of the old, which may be gone.
    pub fn change_line(&self, wallet: &mut Wallet, line: &Line) -> Result<Vec<String>> {
        let urls = Client::new(&line.urls, line.ca.as_deref())?.gateways().to_vec();
        let ours = wallet.with_shop(MAIN, |shop| Ok(shop.settings().receipt_key))?;
        for (url, private) in urls.iter().zip(&line.urls) {
            let client = Client::new(std::slice::from_ref(private), line.ca.as_deref())?.with_patience(self.patience);
            let key = client.receipt_key().into_result();
            let key = key.with_context(|| format!("nothing was changed, since {url} did not give its bank's key"))?;
            ensure!(key == ours, "nothing was changed, since {url} is another bank: its key is {key}, not {ours}");
        }
        wallet.with_shop(MAIN, |shop| {
            let met = newest_bank_key(shop)?;
            shop.set_remark(MET_KEY, &met)?;
            shop.set_mint(&urls[0]);
            shop.set_remark(LINE, &line.absolute()?)
        })?;
        Ok(urls)
    }

    /// Copies the wallet into a new folder, or over an earlier backup. It never replaces a wallet that has been used.
    pub fn back_up(&self, path: &Path) -> Result<()> {
        let mut wallet = self.open()?;
        ensure!(path.canonicalize().ok() != Some(self.path.canonicalize()?), "a backup needs a folder of its own");
        let target = Self::new(path, self.patience, self.remark)?;
        let is_backup = target.disk.list()?.iter().all(|name| name.starts_with(DATABASE));
        ensure!(is_backup, "{} holds other files, or a wallet that has been used; name a new folder", path.display());
        if Wallet::exists(&target.disk)? {
            let seed = |wallet: &mut Wallet| wallet.with_shop(MAIN, |shop| Ok(shop.settings().seed.0));
            let earlier =
                Wallet::open_with(&target.disk, self.key.as_ref(), random()).and_then(|mut earlier| seed(&mut earlier));
            let earlier = earlier.with_context(|| format!("cannot tell whose backup {} is", path.display()))?;
            ensure!(earlier == seed(&mut wallet)?, "{} is the backup of another wallet", path.display());
        }
        std::fs::set_permissions(path, Permissions::from_mode(0o700))?;
        wallet.backup(&target.disk)?;
        // The backup has this stamp, and must not fit it if it is put back.
        self.stamp(&mut wallet, |_| Ok(()))
    }

    /// Encrypts the wallet where it lies. After a crash the wallet is whole, and this can be repeated.
    pub fn encrypt(self, key: &StorageKey) -> Result<()> {
        // Opening imports the folder of an old release, and tells a copy that it is one.
        let is_encrypted = Wallet::check_key(&self.disk, None).is_err();
        let folder = self.with_key(is_encrypted.then(|| key.clone()));
        drop(folder.open()?);
        folder.ensure_no_remains()?;
        Wallet::encrypt(&folder.disk, key)?;
        Ok(return_to_owner(&folder.path)?)
    }

    fn ensure_no_remains(&self) -> Result<()> {
        let names = import::remains(&self.disk)?;
        ensure!(
            names.is_empty(),
            "{} still has {} files of a release before 0.5.0, which may show its seed and its coins. The wallet no longer \
             reads them. Move away any files of your own, delete every *.json and *.json.new but state.json, and run `encrypt` again",
            self.path.display(),
            names.len()
        );
        Ok(())
    }

    /// Saves a new stamp, in one turn with other changes.
    pub fn stamp(&self, wallet: &mut Wallet, change: impl FnOnce(&mut Shop) -> Result<(), Error>) -> Result<()> {
        Ok(wallet.with_shop(MAIN, |shop| self.stamp_in(shop, change))?.supersede(&self.disk).map_err(Error::Disk)?)
    }

    /// The same for the change which says that a result has been reported, where an error would have the caller ask again.
    ///
    /// A change whose sync has failed may be saved or not, so that repeat might call the result old, or report it as new once more.
    /// So the report stands, and the folder passes for a copy from then on, which knows that it cannot tell.
    pub fn stamp_report(&self, wallet: &mut Wallet, change: impl FnOnce(&mut Shop) -> Result<(), Error>) -> Result<()> {
        self.stamp(wallet, change).or_else(|error| {
            let is_gone =
                |file| self.disk.remove(file).is_ok() || matches!(self.path.join(file).try_exists(), Ok(false));
            if !crate::STAMP_FILES.into_iter().all(is_gone) {
                return Err(error);
            }
            (self.remark)(&format!(
                "warning: {error:#}; the result stands, and the next command checks the wallet's coins"
            ));
            Ok(())
        })
    }

    fn stamp_in(&self, shop: &mut Shop, change: impl FnOnce(&mut Shop) -> Result<(), Error>) -> Result<Stamp, Error> {
        let stamp = Stamp::next(Stamp::of(shop)?.as_ref(), &self.disk, &self.path)?;
        change(shop)?;
        stamp.save(shop).map(|()| stamp)
    }

    /// Whether it was found to be a copy when its wallet was opened.
    pub fn was_copy(&self) -> bool {
        self.was_copy.get()
    }

    /// Opens the folder's wallet, if it has one.
    pub fn wallet(&self) -> Result<Option<Wallet>> {
        let warn = |error| (self.remark)(&format!("warning: {error:#}; the wallet goes on without that file"));
        Wallet::check_key(&self.disk, self.key.as_ref())?;
        let mut wallet = match (import::read(&self.disk, &self.path, warn)?, Wallet::exists(&self.disk)?) {
            (Some(_), false) if self.key.is_some() => bail!(Error::Key(KeyError::NotEncrypted)),
            (Some(old), exists) => self.import(old, exists)?,
            (None, true) => Wallet::open_with(&self.disk, self.key.as_ref(), random())?,
            (None, false) => return Ok(None),
        };
        // An old backup may have been copied over an encrypted folder.
        if let Some(Err(error)) = self.key.is_some().then(|| self.ensure_no_remains()) {
            (self.remark)(&format!("warning: {error:#}"));
        }
        self.stamp(&mut wallet, |shop| {
            if Stamp::of(shop)?.is_some_and(|stamp| stamp.fits(&self.path)) {
                return Ok(());
            }
            (self.remark)("This folder may be an old copy, so its coins will be checked against the bank.");
            self.was_copy.set(true);
            shop.suspect_copy()?;
            unchecked::add_all(shop)?;
            unreported::note_copy(shop)
        })?;
        Ok(Some(wallet))
    }

    fn import(&self, old: Old, exists: bool) -> Result<Wallet> {
        let Old { settings, line, rows, gap, is_restored, unreported, history } = old;
        let add = |shop: &mut Shop| shop.import(rows).and_then(|()| scan_unless_scanning(shop, None, gap));
        let wallet = if exists {
            let mut wallet = Wallet::open_with(&self.disk, self.key.as_ref(), random())?;
            let seed = wallet.with_shop(MAIN, |shop| Ok(shop.settings().seed.0))?;
            let path = self.path.display();
            ensure!(seed == settings.seed.0, "{path} holds two wallets; move its .json files to a folder of their own");
            wallet.with_shop(MAIN, add).map(|()| wallet)?
        } else {
            let stamp = match history {
                History::Original => Some(Stamp::next(None, &self.disk, &self.path)?),
                History::Stamped(stamp) => Some(stamp),
                History::Copy => None,
            };
            Wallet::create(&self.disk, random(), |turn| {
                let shop = &mut turn.add_shop(MAIN, settings)?;
                shop.set_remark(LINE, &line)?;
                is_restored.then(|| shop.set_remark(RESTORED, &true)).transpose()?;
                stamp.map(|stamp| stamp.save(shop)).transpose()?;
                unreported::add(shop, unreported)?;
                add(shop)
            })?
        };
        import::retire(&self.disk).map(|()| wallet)
    }

    /// Fails if the folder holds more than what an interrupted attempt to make a wallet leaves.
    pub fn ensure_empty(&self) -> Result<()> {
        let is_leftover =
            |name: &String| name.starts_with(DATABASE) || STAMP_FILES.contains(&&**name) || import::is_leftover(name);
        ensure!(
            self.disk.list()?.iter().all(is_leftover),
            "{} holds other files; name a new folder",
            self.path.display()
        );
        Ok(())
    }

    /// Asks the bank for a new wallet's settings.
    fn prepare(&self, line: &Line, words: &Mnemonic) -> Result<Settings> {
        let client = Client::new(&line.urls, line.ca.as_deref())?.with_patience(self.patience);
        self.ensure_empty()?;
        let unit = client.active_keyset().into_result().context("cannot reach the bank")?.info.unit;
        let receipt_key = client.receipt_key().into_result().context("cannot read the bank's key")?;
        ensure_one_bank(line, receipt_key, self.remark)?;
        Ok(Settings { mint: client.gateways()[0].clone(), unit, receipt_key, seed: Seed(Hex(words.to_seed(""))) })
    }

    /// Makes a wallet, whose first turn ends with `begin`.
    pub fn create(
        &self,
        settings: Settings,
        line: &Line,
        begin: impl FnOnce(&mut Shop) -> Result<(), Error>,
    ) -> Result<Wallet> {
        std::fs::set_permissions(&self.path, Permissions::from_mode(0o700))?;
        Ok(Wallet::create_with(&self.disk, self.key.as_ref(), random(), |turn| {
            let shop = &mut turn.add_shop(MAIN, settings)?;
            shop.set_remark(LINE, &line.absolute()?)?;
            self.stamp_in(shop, begin).map(drop)
        })?)
    }
}

/// Any one gateway may have given the `key`, so it asks them all. One that is down must not keep a wallet from being made.
fn ensure_one_bank(line: &Line, key: Point, remark: fn(&str)) -> Result<()> {
    let check = |url: &String| {
        let client = Client::new(std::slice::from_ref(url), line.ca.as_deref())?.with_patience(SPARE_PATIENCE);
        let url = &client.gateways()[0];
        match client.receipt_key().into_result() {
            Ok(own) => {
                ensure!(own == key, "these are gateways of different banks: {url} has the key {own}, and another {key}")
            }
            Err(_) => {
                remark(&format!("warning: {url} did not answer, so the wallet takes its bank from the other gateways"))
            }
        }
        Ok(())
    };
    if line.urls.len() == 1 {
        return Ok(());
    }
    std::thread::scope(|scope| {
        let checks: Vec<_> = line.urls.iter().map(|url| scope.spawn(move || check(url))).collect();
        checks.into_iter().try_for_each(|thread| thread.join().expect("a check does not panic"))
    })
}

/// A change of gateways makes the shop go back to the bank's first key, which may be a stolen one, until its next receipt.
pub fn newest_bank_key(shop: &mut Shop) -> Result<Point, Error> {
    let (key, met) = (shop.receipt_key(), shop.remark(MET_KEY)?);
    Ok(met.filter(|_| key == shop.settings().receipt_key).unwrap_or(key))
}

fn no_wallet(path: &Path) -> String {
    format!("there is no wallet in {}; make one with `tallow wallet init`", path.display())
}

fn line_of(shop: &mut Shop) -> Result<Line, Error> {
    shop.remark(LINE)?.ok_or(Error::Missing)
}

/// A command that is run again after a timeout must carry on with its scan, or a long one might never end. Only a
/// gap that the user has `given` may shorten it.
pub fn scan_unless_scanning(shop: &mut Shop, given: Option<u64>, usual: u64) -> Result<(), Error> {
    match shop.scan_gap() {
        Some(running) if given.map_or(running >= usual, |given| running == given) => Ok(()),
        _ => shop.rescan(given.unwrap_or(usual)),
    }
}

/// Gives a folder's files to the folder's owner. Encrypting makes new ones, which that user could not open if root had made them.
pub fn return_to_owner(folder: &Path) -> std::io::Result<()> {
    use std::os::unix::fs::{MetadataExt, lchown};
    let owner = folder.metadata()?;
    for path in [crate::FILE].iter().chain(&crate::STAMP_FILES).map(|name| folder.join(name)) {
        // A file with another link may be somebody else's, which the folder's owner has linked here.
        if path.symlink_metadata().is_ok_and(|it| it.uid() == 0 && it.nlink() == 1) && owner.uid() != 0 {
            lchown(path, Some(owner.uid()), Some(owner.gid()))?;
        }
    }
    Ok(())
}
