//! Coins that cost almost nothing to make and to keep.
//!
//! The generator has no privacy to protect, so its blinding factor is zero: an output is its secret's serial Y, and the
//! bank's signature on it is already the coin. The bank cannot tell, and does the same work. A secret is a random
//! prefix and a counter, so only the counter is stored.

use crate::shape::Exponent;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use tallow_cashu::{Hex, Point};
use tallow_curve::Backend;

/// A coin that the generator holds.
#[derive(Clone, Copy, Debug)]
pub struct Coin {
    /// See [`Secrets::text`]. It means nothing if the coin is locked.
    pub secret: u64,
    /// An index into [`Keysets`](crate::keysets::Keysets).
    pub keyset: u32,
    pub exponent: Exponent,
    pub c: Point,
}

pub fn amount(exponent: Exponent) -> u64 {
    1 << exponent
}

/// The coins in hand, by exponent, oldest first.
#[derive(Default)]
pub struct Purse(BTreeMap<Exponent, VecDeque<Coin>>);

impl Purse {
    pub fn put(&mut self, coins: impl IntoIterator<Item = Coin>) {
        coins.into_iter().for_each(|coin| self.0.entry(coin.exponent).or_default().push_back(coin));
    }

    pub fn take(&mut self, exponent: Exponent) -> Option<Coin> {
        self.0.get_mut(&exponent)?.pop_front()
    }

    pub fn shuffle(&mut self, random: &mut fastrand::Rng) {
        self.0.values_mut().for_each(|coins| random.shuffle(coins.make_contiguous()));
    }

    /// Forgets the coins of each denomination beyond so many, since a shape may receive more of one than it spends.
    pub fn trim(&mut self, coins_max: usize) {
        self.0.values_mut().for_each(|coins| coins.truncate(coins_max));
    }
}

/// A numbered, endless supply of secrets that no other run shares.
pub struct Secrets {
    template: [u8; 64],
    next: AtomicU64,
}

impl Secrets {
    pub fn new(random: &[u8; 32]) -> Self {
        Self { template: *const_hex::Buffer::<32>::new().const_format(random).as_byte_array(), next: AtomicU64::new(0) }
    }

    /// The secret with this number: 64 hex digits, as stock wallets use.
    pub fn text(&self, number: u64) -> [u8; 64] {
        let mut text = self.template;
        text[48..].copy_from_slice(const_hex::Buffer::<8>::new().format(&number.to_be_bytes()).as_bytes());
        text
    }

    /// The serial of each numbered secret.
    pub fn serials(&self, numbers: impl Iterator<Item = u64>) -> Vec<tallow_curve::Point> {
        let texts: Vec<_> = numbers.map(|number| self.text(number)).collect();
        Backend::fastest().hash_to_curve(&texts.iter().map(|text| &text[..]).collect::<Vec<_>>())
    }

    /// Takes `count` unused secrets. Returns the number of the first, and the outputs.
    pub fn outputs(&self, count: usize) -> (u64, Vec<Point>) {
        let first = self.next.fetch_add(count as u64, Ordering::Relaxed);
        (first, self.serials(first..first + count as u64).iter().map(encode).collect())
    }
}

/// The serial of each secret.
pub fn serials_of<'a>(secrets: impl Iterator<Item = &'a [u8]>) -> Vec<Point> {
    Backend::fastest().hash_to_curve(&secrets.collect::<Vec<_>>()).iter().map(encode).collect()
}

pub fn encode(point: &tallow_curve::Point) -> Point {
    Hex(point.to_bytes())
}
