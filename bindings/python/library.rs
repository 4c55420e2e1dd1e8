//! `tallow-sdk` through UniFFI.

mod types;

use std::fmt;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tallow_sdk::{Balance, Entry, Inspection, Outcome, WalletError};

uniffi::setup_scaffolding!();

/// How to reach the bank, and how to open the folder.
#[derive(uniffi::Record)]
#[uniffi::export(Display)]
pub struct Options {
    /// The bank's gateways. The first goes into a new wallet's tokens and invoices.
    pub urls: Vec<String>,
    /// A call gives up about so many seconds after its last progress.
    #[uniffi(default = 30.0)]
    pub patience: f64,
    /// A PEM file of certificates to trust in place of the public web's.
    #[uniffi(default = None)]
    pub ca: Option<String>,
    /// 64 random hex digits. A wallet that is created or restored with them is encrypted at rest, and opens only with them.
    #[uniffi(default = None)]
    pub storage_key: Option<String>,
}

/// The text that UniFFI would make has the storage key in it, and any password of a URL.
impl fmt::Display for Options {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { urls, patience, ca, storage_key } = self;
        let urls = Vec::from_iter(urls.iter().map(|url| tallow_client::public_url(url)));
        let key = if storage_key.is_some() { "<hidden>" } else { "None" };
        write!(
            f,
            "Options(urls={urls:?}, patience={patience}, ca={}, storage_key={key})",
            ca.as_deref().unwrap_or("None")
        )
    }
}

impl Options {
    fn checked(self) -> Result<tallow_sdk::Options, WalletError> {
        let patience = Duration::try_from_secs_f64(self.patience)
            .map_err(|_| WalletError::InvalidArgument("the patience must be a number of seconds".into()))?;
        let storage_key = self.storage_key.as_deref().map(str::parse).transpose()?;
        Ok(tallow_sdk::Options { urls: self.urls, patience, ca: self.ca.map(Into::into), storage_key })
    }
}

/// What a token, an invoice or a payment request says, for the user to see before the app acts on it.
#[uniffi::export]
pub fn inspect(text: &str) -> Result<Inspection, WalletError> {
    tallow_sdk::inspect(text)
}

/// A wallet in a folder, which it keeps to itself until it is closed. Its calls block, and those of several threads take turns.
#[derive(uniffi::Object)]
pub struct Wallet {
    /// `None` once it is closed.
    inner: Mutex<Option<tallow_sdk::Wallet>>,
    /// The process that opened it.
    owner: u32,
}

impl Wallet {
    fn of(wallet: tallow_sdk::Wallet) -> Self {
        Self { inner: Mutex::new(Some(wallet)), owner: std::process::id() }
    }

    /// A forked child must not wait for the lock, which it may have inherited from a thread that it does not have.
    fn lock(&self) -> Result<MutexGuard<'_, Option<tallow_sdk::Wallet>>, WalletError> {
        if self.owner != std::process::id() {
            return Err(WalletError::Busy(
                "another process opened this wallet; open it after forking, not before".into(),
            ));
        }
        // A call that has panicked leaves the wallet to read its folder again, so the lock's poison means nothing.
        Ok(self.inner.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn call<T>(&self, call: impl FnOnce(&mut tallow_sdk::Wallet) -> Result<T, WalletError>) -> Result<T, WalletError> {
        call(self.lock()?.as_mut().ok_or_else(|| WalletError::InvalidArgument("the wallet is closed".into()))?)
    }
}

#[uniffi::export]
impl Wallet {
    /// Makes a wallet with new words, in a folder that is new or empty.
    #[uniffi::constructor]
    pub fn create(folder: &str, options: Options) -> Result<Self, WalletError> {
        tallow_sdk::Wallet::create(folder, &options.checked()?).map(Self::of)
    }

    /// Makes a wallet from its words, and looks for enough of its coins to pay with. `renew` finds the rest.
    #[uniffi::constructor]
    pub fn restore(folder: &str, options: Options, words: &str) -> Result<Self, WalletError> {
        tallow_sdk::Wallet::restore(folder, &options.checked()?, words).map(Self::of)
    }

    /// Opens a folder of any release. It needs no answer from the bank.
    #[uniffi::constructor]
    pub fn open(folder: &str, options: Options) -> Result<Self, WalletError> {
        tallow_sdk::Wallet::open(folder, &options.checked()?).map(Self::of)
    }

    /// The words that restore the wallet. Whoever has them has the money.
    pub fn words(&self) -> Result<Option<String>, WalletError> {
        self.call(tallow_sdk::Wallet::words)
    }

    /// Where the money is, by the wallet's own records.
    pub fn balance(&self) -> Result<Balance, WalletError> {
        self.call(tallow_sdk::Wallet::balance)
    }

    /// The latest entries, newest first. For the next page, give the number of the last one as `before`.
    #[uniffi::method(default(limit = 100, before = None))]
    pub fn history(&self, limit: u32, before: Option<u64>) -> Result<Vec<Entry>, WalletError> {
        self.call(|wallet| wallet.history(limit, before))
    }

    /// Brings the wallet up to date. Coins expire unless this is done now and then.
    pub fn renew(&self) -> Result<Outcome, WalletError> {
        // A restore may take minutes on a slow line. The pause lets another thread's call take the lock between its steps.
        while self.call(tallow_sdk::Wallet::continue_restore)? {
            std::thread::sleep(Duration::from_millis(1));
        }
        self.call(tallow_sdk::Wallet::renew)
    }

    /// Renews the wallet, and gives its expired coins as a token for the bank's operator to redeem, if it has any.
    pub fn expired(&self) -> Result<Option<String>, WalletError> {
        self.call(tallow_sdk::Wallet::expired)
    }

    /// Asks for a deposit. Once its transfer has arrived, the same call or `renew` mints the money.
    pub fn deposit(&self, id: &str, amount: u64) -> Result<Outcome, WalletError> {
        self.call(|wallet| wallet.deposit(id, amount))
    }

    /// Writes an invoice, whose token is received under the same id.
    #[uniffi::method(default(memo = None, lock_seconds = None))]
    pub fn invoice(
        &self,
        id: &str,
        amount: u64,
        memo: Option<String>,
        lock_seconds: Option<u32>,
    ) -> Result<String, WalletError> {
        self.call(|wallet| wallet.invoice(id, amount, memo.as_deref(), lock_seconds))
    }

    /// Swaps a token's coins for new ones. Give the invoice that it is to pay, if there is one.
    #[uniffi::method(default(invoice = None))]
    pub fn receive(&self, id: &str, token: &str, invoice: Option<String>) -> Result<Outcome, WalletError> {
        self.call(|wallet| wallet.receive(id, token, invoice.as_deref()))
    }

    /// Makes a token that anybody can receive.
    pub fn send(&self, id: &str, amount: u64) -> Result<Outcome, WalletError> {
        self.call(|wallet| wallet.send(id, amount))
    }

    /// Pays an invoice or a payment request. If a request names an address, this posts the token there.
    pub fn pay(&self, id: &str, invoice: &str) -> Result<Outcome, WalletError> {
        self.call(|wallet| wallet.pay(id, invoice))
    }

    /// Takes a payment's coins back, or learns who has them. A restored wallet also needs the invoice that it paid.
    #[uniffi::method(default(invoice = None))]
    pub fn settle(&self, id: &str, invoice: Option<String>) -> Result<Outcome, WalletError> {
        self.call(|wallet| wallet.settle(id, invoice.as_deref()))
    }

    /// Has the bank pay money out to a destination, such as an account number.
    pub fn withdraw(&self, id: &str, amount: u64, destination: &str) -> Result<Outcome, WalletError> {
        self.call(|wallet| wallet.withdraw(id, amount, destination))
    }

    /// Lets other processes use the folder. Nothing is lost without it.
    pub fn close(&self) {
        if let Ok(mut wallet) = self.lock() {
            *wallet = None;
        }
    }
}
