//! The [`Backend`] of a folder that `tallow wallet` can open too.

use crate::{Backend, Options, Result, WalletError};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallow_wallet::folder::{Folder, Line, Stamp};
use tallow_wallet::{Client, Error, FILE, Failure, MAIN, Settings, Shop, Wallet};

pub struct InFolder {
    path: PathBuf,
    patience: Duration,
    /// Holds the folder's lock.
    folder: Option<Folder>,
}

impl InFolder {
    pub fn new(path: &Path, options: &Options) -> Result<Self> {
        let path = std::path::absolute(path).map_err(|error| WalletError::InvalidArgument(error.to_string()))?;
        Ok(Self { path, patience: options.patience, folder: None })
    }

    fn lock(&mut self, options: &Options) -> Result<&Folder> {
        self.folder = None;
        let folder = Folder::new(&self.path, self.patience, |_| {}).map_err(classify)?;
        Ok(self.folder.insert(folder.with_key(options.storage_key.clone())))
    }
}

fn classify(error: anyhow::Error) -> WalletError {
    let message = format!("{error:#}");
    match error.downcast::<Error>() {
        Ok(error) => error.into(),
        Err(error) if error.is::<Failure>() => WalletError::Busy("another process has the wallet's folder open".into()),
        Err(ref error) if let Some(error) = error.downcast_ref() => WalletError::of_io(error, message),
        Err(_) => WalletError::StorageDamaged(message),
    }
}

impl Backend for InFolder {
    type Link = Client;

    fn link(&self, options: &Options) -> Result<Client> {
        Client::new(&options.urls, options.ca.as_deref())
            .map_err(|error| WalletError::InvalidArgument(error.to_string()))
    }

    /// Writes to a file that has been deleted or replaced would succeed, and be lost.
    async fn is_current(&mut self, wallet: &mut Wallet) -> Result<bool> {
        let stamp = wallet.peek(MAIN, Stamp::of)?;
        Ok(stamp.is_some_and(|stamp| stamp.fits(&self.path)) && self.path.join(FILE).exists())
    }

    async fn load(&mut self, options: &Options) -> Result<Option<Wallet>> {
        if !self.path.try_exists().map_err(|error| classify(error.into()))? {
            return Ok(None);
        }
        let folder = self.lock(options)?;
        let mut wallet = folder.wallet().map_err(classify)?;
        if let Some(wallet) = wallet.as_mut().filter(|_| folder.was_copy()) {
            wallet.with_shop(MAIN, |shop| shop.tell_of_restore(0))?;
        }
        Ok(wallet)
    }

    async fn create(
        &mut self,
        options: &Options,
        settings: Settings,
        begin: impl FnOnce(&mut Shop) -> std::result::Result<(), Error>,
    ) -> Result<Wallet> {
        let folder = self.lock(options)?;
        folder.ensure_empty().map_err(|error| WalletError::InvalidArgument(format!("{error:#}")))?;
        folder.create(settings, &Line { urls: options.urls.clone(), ca: options.ca.clone() }, begin).map_err(classify)
    }
}
