//! A merchant's folder, with its partitions and their shops.

use crate::bank::Bank;
use crate::partition::{Message, Partition, Store};
use crate::profile::Profile;
use crate::shop::ShopHandle;
use crate::{lock, webhooks};
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use tallow_disk::OsDisk;
use tallow_wallet::{Error, KeyError, Settings, Shop, StorageKey, Turn, Wallet};

/// The folder that has one for each partition.
const WALLETS: &str = "wallets";
/// An empty file with this extension lies beside each partition's folder.
const MADE: &str = "made";
/// How many partitions the shops of one bank are spread over. A shop never moves.
const PARTITIONS_PER_BANK: usize = 4;

pub struct Merchant {
    path: PathBuf,
    pub storage_key: Option<StorageKey>,
    partitions: Mutex<Vec<Partition>>,
    shops: Mutex<BTreeMap<Arc<str>, Arc<ShopHandle>>>,
    is_online: AtomicBool,
    _lock: OsDisk,
}

fn partition_number(path: &Path) -> Option<u32> {
    path.file_name()?.to_str()?.parse().ok()
}

/// Does some work on each partition's folder, while none is open.
fn for_each_partition(folder: &Path, work: impl Fn(&Path, OsDisk) -> Result<()>) -> Result<()> {
    for entry in folder.join(WALLETS).read_dir()? {
        let path = entry?.path();
        if partition_number(&path).is_some() {
            let done = OsDisk::new(&path).map_err(Into::into).and_then(|disk| work(&path, disk));
            done.with_context(|| format!("cannot open {}", path.display()))?;
        }
    }
    Ok(())
}

fn open_partition(path: &Path, key: Option<&StorageKey>) -> Result<Option<(u32, Store)>> {
    let Some(number) = partition_number(path) else { return Ok(None) };
    Ok(Store::open(path, key).with_context(|| format!("cannot open {}", path.display()))?.map(|store| (number, store)))
}

/// Records that a partition is whole, so that its loss is not taken for a creation that was cut short.
fn mark_made(folder: &Path, number: u32) -> Result<()> {
    std::fs::File::create(folder.join(WALLETS).join(format!("{number}.{MADE}")))?;
    Ok(std::fs::File::open(folder.join(WALLETS))?.sync_all()?)
}

impl Merchant {
    pub fn exists(path: &Path) -> bool {
        path.join(WALLETS).is_dir()
    }

    /// Encrypts each partition of a folder that no server has. After a crash, only another run makes the folder usable.
    pub fn encrypt(path: &Path, key: &StorageKey) -> Result<()> {
        let _lock = OsDisk::new(path).context("nothing was done; stop any server that has the folder")?;
        for_each_partition(path, |_, disk| match Wallet::check_key(&disk, Some(key)) {
            Err(Error::Key(KeyError::NotEncrypted)) => Ok(()),
            checked => Ok(checked?),
        })?;
        for_each_partition(path, |path, disk| {
            let is_plain = Wallet::check_key(&disk, None).is_ok();
            drop(disk);
            // Only a store's opening tells a log that a crash has cut short from that of a copy.
            let store = Store::open(path, (!is_plain).then_some(key))?;
            // An encrypted backup may have been copied in beside a plain log, which closing deletes.
            store.map(Store::close).transpose()?;
            Wallet::encrypt(&OsDisk::new(path)?, key)?;
            Ok(tallow_wallet::folder::return_to_owner(path)?)
        })
    }

    /// Opens the folder that `disk` has locked, or sets it up if it is empty.
    pub fn open(path: &Path, disk: OsDisk, key: Option<&StorageKey>) -> Result<Self> {
        if !Self::exists(path) {
            let is_empty = path.read_dir()?.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found"));
            ensure!(is_empty, "{} holds other files; name a new folder", path.display());
        }
        std::fs::set_permissions(path, Permissions::from_mode(0o700))?;
        OsDisk::new(path.join(WALLETS))?;
        // Opening a partition changes it, so the key must first fit them all.
        for_each_partition(path, |_, disk| Ok(Wallet::check_key(&disk, key)?))?;
        let (partitions, shops, is_online) = Default::default();
        let merchant = Self { path: path.into(), storage_key: key.cloned(), partitions, shops, is_online, _lock: disk };
        let paths = path.join(WALLETS).read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        for mark in paths.iter().filter(|path| path.extension().is_some_and(|it| it == MADE)) {
            let database = mark.with_extension("").join(tallow_wallet::FILE);
            ensure!(
                database.try_exists()?,
                "{} is missing, and shops with it. Serve a backup, or delete {} and add those shops from their words",
                database.display(),
                mark.display()
            );
        }
        std::thread::scope(|scope| {
            let openings: Vec<_> = paths.iter().map(|path| scope.spawn(|| open_partition(path, key))).collect();
            openings.into_iter().try_for_each(|opening| {
                let opened = opening.join().expect("a panic ends the process")?;
                opened.map_or(Ok(()), |(number, store)| merchant.adopt(number, store))
            })
        })?;
        Ok(merchant)
    }

    fn adopt(&self, number: u32, mut store: Store) -> Result<()> {
        mark_made(&self.path, number)?;
        let shops = store.shops()?;
        let (_, settings, profile) = shops.first().context("a wallet has no shop")?;
        let partition = Partition::start(number, store, Bank::new(settings.receipt_key, &profile.line).into())?;
        if self.is_online.load(Relaxed) {
            partition.go_online()?;
        }
        for (name, settings, profile) in shops {
            self.list(ShopHandle::new(&name, &settings, profile, partition.clone()));
        }
        lock(&self.partitions).push(partition);
        Ok(())
    }

    fn list(&self, shop: ShopHandle) {
        lock(&self.shops).insert(shop.name.clone(), shop.into());
    }

    /// Has the shops carry on with their orders and their webhooks.
    pub fn go_online(&self) -> Result<()> {
        self.partitions().iter().try_for_each(|partition| partition.bank.go_online())?;
        self.is_online.store(true, Relaxed);
        self.partitions().iter().for_each(|partition| partition.send(Message::GoOnline));
        self.shops().iter().for_each(|shop| self.restart_webhook(shop));
        Ok(())
    }

    pub fn is_online(&self) -> bool {
        self.is_online.load(Relaxed)
    }

    pub fn restart_webhook(&self, shop: &Arc<ShopHandle>) {
        if self.is_online.load(Relaxed) {
            webhooks::restart(shop);
        }
    }

    pub fn shop(&self, name: &str) -> Option<Arc<ShopHandle>> {
        lock(&self.shops).get(name).cloned()
    }

    pub fn shops(&self) -> Vec<Arc<ShopHandle>> {
        lock(&self.shops).values().cloned().collect()
    }

    pub fn partitions(&self) -> Vec<Partition> {
        lock(&self.partitions).clone()
    }

    /// Puts a shop in a new partition, or in that one of its bank's which has fewest. Calls must not overlap.
    pub async fn add(
        &self,
        name: &str,
        settings: Settings,
        profile: Profile,
        begin: impl FnOnce(&mut Shop) -> Result<(), Error> + Send + 'static,
    ) -> Result<()> {
        ensure!(self.shop(name).is_none(), "there is a shop named {name} already");
        let (all, shops) = (self.partitions(), self.shops());
        if let Some(twin) = shops.iter().find(|shop| shop.has_seed_of(&settings)) {
            anyhow::bail!("the shop {} has these words already", twin.name);
        }
        let rows = (name.to_owned(), settings.clone(), profile.clone());
        let add = move |turn: &mut Turn| {
            let shop = &mut turn.add_shop(&rows.0, rows.1)?;
            shop.widen_reach();
            rows.2.save(shop).and_then(|()| begin(shop))
        };
        let of_bank = all.iter().filter(|it| it.bank.is(settings.receipt_key, &profile.line));
        let size = |partition: &&Partition| shops.iter().filter(|it| it.partition.number == partition.number).count();
        match of_bank.clone().min_by_key(|it| (size(it), it.number)).filter(|_| of_bank.count() >= PARTITIONS_PER_BANK)
        {
            Some(partition) => {
                partition.errand(|store| store.wallet.turn(add)).await?;
                self.list(ShopHandle::new(name, &settings, profile, partition.clone()));
                Ok(())
            }
            None => {
                let number = all.iter().map(|it| it.number + 1).max().unwrap_or(0);
                let path = self.path.join(WALLETS).join(number.to_string());
                self.adopt(number, Store::create(&path, self.storage_key.as_ref(), name, add)?)
            }
        }
    }

    /// Copies every partition into a new folder, which gets its name only once it is whole.
    pub async fn back_up(&self, target: &Path) -> Result<()> {
        let is_free = target.read_dir().map_or(!target.exists(), |mut entries| entries.next().is_none());
        ensure!(is_free, "{} exists; a backup needs a new folder", target.display());
        let parent = target.parent().context("a backup needs a new folder")?;
        std::fs::create_dir_all(parent).with_context(|| format!("cannot create {}", parent.display()))?;
        let draft = tempfile::Builder::new().prefix("unfinished-backup-").tempdir_in(parent)?;
        OsDisk::new(draft.path().join(WALLETS))?;
        for partition in self.partitions() {
            let disk = OsDisk::new(draft.path().join(WALLETS).join(partition.number.to_string()))?;
            let snapshot = partition.errand(Store::snapshot).await?;
            tokio::task::spawn_blocking(move || snapshot.write_to(&disk)).await??;
            mark_made(draft.path(), partition.number)?;
        }
        std::fs::rename(draft.path(), target).with_context(|| format!("cannot create {}", target.display()))?;
        Ok(std::fs::File::open(parent)?.sync_all()?)
    }

    pub async fn close(&self) {
        futures_util::future::join_all(self.partitions().iter().map(Partition::stop)).await;
    }
}

/// What the handlers of both ports share.
pub struct Server {
    pub merchant: Merchant,
    pub public_url: Arc<str>,
}
