//! A wallet's calls. Each runs on rows that are known to be current, and stores its changes before it returns.

mod paying;
mod reading;
mod receiving;
mod verdicts;

pub use reading::inspect;

use crate::backend::meet_bank;
use crate::{Backend, Options, Outcome, Result, State, WalletError};
use std::time::Duration;
use tallow_cashu::Hex;
use tallow_wallet::{Driver, Error, Link, MAIN, OrderId, Origin, Save, Seed, Settings, Shop, Wallet};
use tallow_wallet::{random, read_words, search_words};

/// The key of the row that has the words, from which the seed was made.
const WORDS: &str = "words";
/// Marked words take a million hashes to find, which would freeze a phone's page for seconds.
const CANDIDATES_AT_ONCE: u64 = 1 << 15;
const PATIENCE_MAX: Duration = Duration::from_secs(24 * 3600);

/// A wallet whose calls are asynchronous. A call may be dropped at any point, which has the effect of a crash.
pub struct AsyncWallet<B: Backend> {
    /// Absent during a call, and after one that left it ahead of the storage. It is dropped before the backend's lock.
    driver: Option<Driver<B::Link>>,
    backend: B,
    options: Options,
    /// Tells this wallet from one that has since been made in the same storage.
    seed: Seed,
    /// Whether the driver's last call was a step of a restore that has more steps.
    is_between_steps: bool,
}

impl<B: Backend> AsyncWallet<B> {
    /// Makes a wallet with new [words](Self::words).
    pub async fn create(mut backend: B, options: &Options) -> Result<Self> {
        if Self::load(&mut backend, options).await?.is_some() {
            return Err(Error::Exists.into());
        }
        let link = backend.link(options)?;
        let words = loop {
            match search_words(*random().first_chunk().expect("it has 32 bytes"), CANDIDATES_AT_ONCE) {
                Some(words) => break words,
                None => link.sleep(Duration::ZERO).await,
            }
        };
        let begin = |shop: &mut Shop| shop.set_remark(WORDS, &words.to_string());
        let wallet = Self::make(&mut backend, options, Seed(Hex(words.to_seed(""))), begin).await?;
        Self::new(backend, options, wallet)
    }

    /// Makes a wallet from its words, and looks for enough of its coins to pay with. [`Self::renew`] finds the rest.
    /// If the storage has that very wallet, this carries on with it.
    pub async fn restore(mut backend: B, options: &Options, words: &str) -> Result<Self> {
        let words = read_words(words).map_err(|error| WalletError::InvalidWords(error.to_string()))?;
        let (seed, origin) = (Seed(Hex(words.to_seed(""))), Origin::of(&words));
        let wallet = match Self::load(&mut backend, options).await? {
            Some(wallet) => wallet,
            None => {
                let begin = |shop: &mut Shop| {
                    shop.restore(origin, origin.gap())?;
                    shop.set_remark(WORDS, &words.to_string())
                };
                Self::make(&mut backend, options, seed.clone(), begin).await?
            }
        };
        let mut this = Self::new(backend, options, wallet)?;
        if this.seed != seed {
            return Err(Error::Exists.into());
        }
        this.call(async |driver| Ok(driver.make_first_pass().await?)).await.map(|()| this)
    }

    /// Opens the wallet that the storage holds. It needs no answer from the bank.
    pub async fn open(mut backend: B, options: &Options) -> Result<Self> {
        let wallet = Self::load(&mut backend, options).await?.ok_or(Error::Missing)?;
        Self::new(backend, options, wallet)
    }

    async fn load(backend: &mut B, options: &Options) -> Result<Option<Wallet>> {
        if options.patience > PATIENCE_MAX {
            return Err(WalletError::InvalidArgument("the patience is a day at most".into()));
        }
        backend.link(options)?;
        backend.load(options).await
    }

    async fn make(
        backend: &mut B,
        options: &Options,
        seed: Seed,
        begin: impl FnOnce(&mut Shop) -> std::result::Result<(), Error>,
    ) -> Result<Wallet> {
        let (receipt_key, unit) = meet_bank(backend, options).await?;
        let mint = backend.link(options)?.gateways()[0].clone();
        backend.create(options, Settings { mint, unit, receipt_key, seed }, begin).await
    }

    fn new(backend: B, options: &Options, mut wallet: Wallet) -> Result<Self> {
        let (seed, link) = (wallet.peek(MAIN, |shop| Ok(shop.settings().seed.clone()))?, backend.link(options)?);
        let mut this = Self { driver: None, backend, options: options.clone(), seed, is_between_steps: false };
        this.driver = Some(this.drive(wallet, link)?);
        Ok(this)
    }

    fn drive(&self, mut wallet: Wallet, link: B::Link) -> Result<Driver<B::Link>> {
        let settings = wallet.peek(MAIN, |shop| Ok(shop.settings().clone()))?;
        if settings.seed != self.seed {
            return Err(WalletError::lost());
        }
        link.pin(settings.receipt_key);
        Ok(Driver::new(wallet, link, self.options.patience).for_one_command())
    }

    /// A driver for what the storage holds now, which another tab may have changed.
    async fn current_driver(&mut self) -> Result<Driver<B::Link>> {
        let link = match self.driver.take() {
            Some(mut driver) => match self.backend.is_current(&mut driver.wallet).await? {
                true => return Ok(driver),
                false => driver.into_link(),
            },
            None => self.backend.link(&self.options)?,
        };
        self.is_between_steps = false;
        let wallet = self.backend.load(&self.options).await?.ok_or_else(WalletError::lost)?;
        self.drive(wallet, link)
    }

    /// Does some work, as a wallet that has just been opened would.
    async fn call<T>(&mut self, work: impl AsyncFnOnce(&mut Driver<B::Link>) -> Result<T>) -> Result<T> {
        self.is_between_steps = false;
        let mut driver = self.current_driver().await?;
        driver.begin_call();
        put_payments_first(&mut driver, true)?;
        let result = work(&mut driver).await;
        self.end_call(driver, result).await
    }

    async fn end_call<T>(&mut self, mut driver: Driver<B::Link>, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(WalletError::is_of_storage) {
            return result;
        }
        driver.shop(|shop| if shop.was_surprised() { shop.tell_of_restore(0) } else { Ok(()) })?;
        driver.save().await?;
        self.driver = Some(driver);
        result
    }

    /// Takes a restore one request further, and returns whether to call this again. [`Self::renew`] does all of it at once, which may
    /// take minutes on a slow line. An app that calls this first can make payments between the steps.
    pub async fn continue_restore(&mut self) -> Result<bool> {
        let mut driver = self.current_driver().await?;
        // Steps with no other call between them are one call. Each would otherwise blind thousands of outputs again.
        if !std::mem::take(&mut self.is_between_steps) {
            driver.begin_call();
        }
        let result = driver.advance_scan().await.map_err(WalletError::from);
        self.is_between_steps = self.end_call(driver, result).await?;
        Ok(self.is_between_steps)
    }

    /// Brings the wallet up to date. It finishes open orders and a restore, mints paid deposits, swaps old coins for new ones,
    /// learns which tokens were collected, and asks whether it is a backup. Coins expire unless this is done now and then.
    pub async fn renew(&mut self) -> Result<Outcome> {
        self.call(async |driver| {
            put_payments_first(driver, false)?;
            Ok(match driver.catch_up().await? {
                true => Outcome::done(State::Renewed, None),
                false => verdicts::unanswered(driver, "the wallet is not up to date"),
            })
        })
        .await
    }

    /// [Renews](Self::renew) the wallet, and gives its expired coins as a token, if it has any. Only the bank's operator can
    /// redeem that, and whoever has it can ask. The coins count as expired until `renew` finds them redeemed.
    pub async fn expired(&mut self) -> Result<Option<String>> {
        self.call(async |driver| {
            put_payments_first(driver, false)?;
            if !driver.catch_up().await? {
                let doubt = verdicts::unanswered(driver, "the wallet cannot tell which of its coins have expired");
                return Err(WalletError::Unreachable(doubt.reason.unwrap_or_default()));
            }
            Ok(driver.shop(|shop| shop.hand_out_expired())?.map(|token| token.to_string()))
        })
        .await
    }
}

fn put_payments_first(driver: &mut Driver<impl Link + Save>, is_wanted: bool) -> Result<()> {
    Ok(driver.shop(|shop| {
        shop.put_payments_first(is_wanted);
        Ok(())
    })?)
}

fn order_id(id: &str) -> Result<OrderId> {
    id.parse().map_err(|error: tallow_wallet::BadOrderId| WalletError::InvalidArgument(error.to_string()))
}
