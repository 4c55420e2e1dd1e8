//! A wallet over blocking HTTP, as the commands and the merchant's server use it.

use super::{Batch, Driver, Error, Key, Save, Shop, Standing, Ticket, Wallet};
use crate::{Answer, Client, Outcome, serial};
use pollster::block_on;
use std::ops::{Deref, DerefMut};
use std::time::Duration;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::Coin;
use tallow_cashu::{Point, StatusRequest};

/// A wallet on a disk has synced each turn before that ends.
impl Save for Client {
    async fn save(&self, _: &mut Wallet) -> Result<(), Error> {
        Ok(())
    }
}

/// A [`Driver`] whose waits block the thread.
#[derive(Debug)]
pub struct Online(Driver<Client>);

impl Deref for Online {
    type Target = Driver<Client>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Online {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl Online {
    /// Each wait for the bank ends within about `patience` of its last progress.
    pub fn new(wallet: Wallet, client: Client, patience: Duration) -> Self {
        Self(Driver::new(wallet, client.with_patience(Duration::ZERO), patience))
    }

    /// Gives all its waits one deadline.
    pub fn for_one_command(self) -> Self {
        Self(self.0.for_one_command())
    }

    /// Its link to the bank, which makes one attempt at each call.
    pub fn client(&self) -> &Client {
        self.link()
    }

    /// See [`Driver::catch_up`].
    pub fn catch_up(&mut self) -> Result<bool, Error> {
        block_on(self.0.catch_up())
    }

    /// See [`Driver::finish_scan`].
    pub fn finish_scan(&mut self) -> Result<bool, Error> {
        block_on(self.0.finish_scan())
    }

    /// See [`Driver::order`].
    pub fn order<T>(&mut self, give: impl Fn(&mut Shop) -> Result<T, Error>) -> Result<T, Error> {
        block_on(self.0.order(give))
    }

    /// See [`Driver::finish`].
    pub fn finish(&mut self, key: Key) -> Result<Standing, Error> {
        block_on(self.0.finish(key))
    }
}

impl Batch {
    /// Makes one attempt, and returns the outcome of each request. `bank` is the key that signs its receipts.
    pub fn perform(&self, client: &Client, limit: Duration, bank: &Point) -> Vec<(Ticket, Outcome<Answer>)> {
        self.split(client.perform_once(&self.call(), limit, bank))
    }
}

/// Those of some [expired coins](Shop::expired_coins) that the bank calls spent. It passes over any that get no answer.
pub fn redeemed_among(coins: &[Coin], client: &Client) -> Vec<Coin> {
    let mut redeemed = Vec::new();
    for coins in coins.chunk_by(|one, next| one.id == next.id).flat_map(|coins| coins.chunks(ARRAY_ITEMS_MAX)) {
        let ys = coins.iter().map(|coin| serial(&coin.secret)).collect();
        if let Outcome::Cleared(states) =
            client.status(&StatusRequest { ys, keyset: Some(coins[0].id), receipts: false })
        {
            redeemed
                .extend(coins.iter().zip(states).filter(|(_, spent)| spent.is_some()).map(|(coin, _)| coin.clone()));
        }
    }
    redeemed
}
