//! The blocking wallet.

use crate::folder::InFolder;
use crate::{AsyncWallet, Balance, Entry, Options, Outcome, Result, WalletError};
use pollster::block_on;
use std::path::Path;

/// A wallet in a folder, which `tallow wallet` can open too. It keeps the folder to itself until it is dropped.
/// Its calls block the thread.
pub struct Wallet {
    /// Present until it is dropped.
    inner: Option<AsyncWallet<InFolder>>,
    /// The process that opened it. A forked child inherits the folder's lock, and would write over its parent's commits.
    owner: u32,
}

impl Drop for Wallet {
    fn drop(&mut self) {
        // The database writes to its file as it is closed.
        if self.owner != std::process::id() {
            std::mem::forget(self.inner.take());
        }
    }
}

impl std::fmt::Debug for Wallet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Wallet").finish_non_exhaustive()
    }
}

impl Wallet {
    fn of(inner: AsyncWallet<InFolder>) -> Self {
        Self { inner: Some(inner), owner: std::process::id() }
    }

    fn own(&mut self) -> Result<&mut AsyncWallet<InFolder>> {
        let why = || WalletError::Busy("another process opened this wallet; open it after forking, not before".into());
        self.inner.as_mut().filter(|_| self.owner == std::process::id()).ok_or_else(why)
    }

    /// Makes a wallet with new [words](Self::words), in a folder that is new or empty.
    pub fn create(folder: impl AsRef<Path>, options: &Options) -> Result<Self> {
        block_on(AsyncWallet::create(InFolder::new(folder.as_ref(), options)?, options)).map(Self::of)
    }

    /// Makes a wallet from its words: see [`AsyncWallet::restore`].
    pub fn restore(folder: impl AsRef<Path>, options: &Options, words: &str) -> Result<Self> {
        block_on(AsyncWallet::restore(InFolder::new(folder.as_ref(), options)?, options, words)).map(Self::of)
    }

    /// Opens a folder of any release. It needs no answer from the bank.
    pub fn open(folder: impl AsRef<Path>, options: &Options) -> Result<Self> {
        block_on(AsyncWallet::open(InFolder::new(folder.as_ref(), options)?, options)).map(Self::of)
    }

    /// The words that restore the wallet: see [`AsyncWallet::words`].
    pub fn words(&mut self) -> Result<Option<String>> {
        block_on(self.own()?.words())
    }

    /// Where the money is: see [`AsyncWallet::balance`].
    pub fn balance(&mut self) -> Result<Balance> {
        block_on(self.own()?.balance())
    }

    /// The latest entries, newest first: see [`AsyncWallet::history`].
    pub fn history(&mut self, limit: u32, before: Option<u64>) -> Result<Vec<Entry>> {
        block_on(self.own()?.history(limit, before))
    }

    /// Takes a restore one request further: see [`AsyncWallet::continue_restore`].
    pub fn continue_restore(&mut self) -> Result<bool> {
        block_on(self.own()?.continue_restore())
    }

    /// Brings the wallet up to date, and keeps its coins from expiring: see [`AsyncWallet::renew`].
    pub fn renew(&mut self) -> Result<Outcome> {
        block_on(self.own()?.renew())
    }

    /// Gives the expired coins as a token for the bank's operator: see [`AsyncWallet::expired`].
    pub fn expired(&mut self) -> Result<Option<String>> {
        block_on(self.own()?.expired())
    }

    /// Asks for a deposit, or mints it: see [`AsyncWallet::deposit`].
    pub fn deposit(&mut self, id: &str, amount: u64) -> Result<Outcome> {
        block_on(self.own()?.deposit(id, amount))
    }

    /// Writes an invoice: see [`AsyncWallet::invoice`].
    pub fn invoice(&mut self, id: &str, amount: u64, memo: Option<&str>, lock_seconds: Option<u32>) -> Result<String> {
        block_on(self.own()?.invoice(id, amount, memo, lock_seconds))
    }

    /// Takes a token: see [`AsyncWallet::receive`].
    pub fn receive(&mut self, id: &str, token: &str, invoice: Option<&str>) -> Result<Outcome> {
        block_on(self.own()?.receive(id, token, invoice))
    }

    /// Makes a token: see [`AsyncWallet::send`].
    pub fn send(&mut self, id: &str, amount: u64) -> Result<Outcome> {
        block_on(self.own()?.send(id, amount))
    }

    /// Pays an invoice or a payment request: see [`AsyncWallet::pay`].
    pub fn pay(&mut self, id: &str, invoice: &str) -> Result<Outcome> {
        block_on(self.own()?.pay(id, invoice))
    }

    /// Takes a payment back, or learns who has it: see [`AsyncWallet::settle`].
    pub fn settle(&mut self, id: &str, invoice: Option<&str>) -> Result<Outcome> {
        block_on(self.own()?.settle(id, invoice))
    }

    /// Has the bank pay money out: see [`AsyncWallet::withdraw`].
    pub fn withdraw(&mut self, id: &str, amount: u64, destination: &str) -> Result<Outcome> {
        block_on(self.own()?.withdraw(id, amount, destination))
    }
}
