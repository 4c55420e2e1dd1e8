//! The sizes of payments, and the coins on each side of one.

mod uneven;

use crate::locks::Lock;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The most coins on one side of a mixed payment.
const MIXED_COINS_MAX: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Shape {
    /// One coin in, one out.
    OneCoin,
    /// Five coins in, five out.
    Wallet,
    /// Seven coins in, six out, of eleven denominations.
    SevenSix,
    /// From 1 to 40 coins on each side, mostly few, of twenty denominations.
    Mixed,
    /// Five in and five out, locked to the invoice's key with a refund key, naming a sale.
    Invoice,
    /// Five in and five out, locked as stock wallets do, to the lasting keys of a few very busy payees and many others.
    Locked,
    /// Half wallet and half invoice, with five status polls for each unless --polls says otherwise.
    Peak,
    /// The sends and receipts of three stock wallets, for amounts from 1 to 1,000. Half of the receipts are locked to the
    /// keys of a few very busy payees and many others. They come in bursts unless --arrivals says otherwise.
    Uneven,
}

/// What one payment spends and asks for.
#[derive(Clone)]
pub struct Payment {
    pub inputs: Vec<Exponent>,
    /// Worth the same as the inputs.
    pub outputs: Vec<Exponent>,
    /// Whether the inputs have the shape's [lock](Shape::lock).
    pub is_locked: bool,
}

/// A coin's value, as a power of two.
pub type Exponent = u8;

impl Shape {
    /// Its coins' exponents are all below this.
    pub fn denominations(self) -> usize {
        match self {
            Self::OneCoin => 1,
            Self::Wallet | Self::Invoice | Self::Locked | Self::Peak => 5,
            Self::SevenSix => 11,
            Self::Mixed => 20,
            Self::Uneven => uneven::DENOMINATIONS,
        }
    }

    /// About the mean number of coins on the larger side.
    pub fn width(self) -> usize {
        match self {
            Self::OneCoin => 1,
            Self::Wallet | Self::Invoice | Self::Locked | Self::Peak => 5,
            Self::SevenSix | Self::Uneven => 7,
            Self::Mixed => 11,
        }
    }

    /// How its payments' coins are locked, and what share of the payments that holds for.
    pub fn lock(self) -> Option<(Lock, f64)> {
        match self {
            Self::OneCoin | Self::Wallet | Self::SevenSix | Self::Mixed => None,
            Self::Invoice => Some((Lock::Invoice, 1.0)),
            Self::Locked => Some((Lock::Stock, 1.0)),
            Self::Peak => Some((Lock::Invoice, 0.5)),
            Self::Uneven => Some((Lock::Stock, uneven::LOCKED_SHARE)),
        }
    }

    pub fn draw(self, random: &mut fastrand::Rng) -> Payment {
        let top = self.denominations() as Exponent;
        let [inputs, outputs] = match self {
            Self::Uneven => return uneven::draw(random),
            Self::OneCoin | Self::Wallet | Self::Invoice | Self::Locked | Self::Peak => {
                [(0..top).collect(), (0..top).collect()]
            }
            Self::SevenSix => {
                let outputs = random.choose_multiple(1..top, 6);
                [split(outputs.clone(), 7, random), outputs]
            }
            Self::Mixed => {
                let mut count = || (MIXED_COINS_MAX as f64 + 1.0).powf(random.f64()) as usize;
                let (inputs, outputs) = (count(), count());
                let fewer: Vec<_> = (0..inputs.min(outputs)).map(|_| random.u8(..top)).collect();
                let more = split(fewer.clone(), inputs.max(outputs), random);
                if inputs > outputs { [more, fewer] } else { [fewer, more] }
            }
        };
        Payment { inputs, outputs, is_locked: self.lock().is_some_and(|(_, share)| random.f64() < share) }
    }
}

/// Halves coins at random until there are `count`, or none can be halved.
fn split(mut coins: Vec<Exponent>, count: usize, random: &mut fastrand::Rng) -> Vec<Exponent> {
    while coins.len() < count && coins.iter().any(|exponent| *exponent > 0) {
        let index = random.usize(..coins.len());
        if let Some(half) = coins[index].checked_sub(1) {
            coins[index] = half;
            coins.push(half);
        }
    }
    coins
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::OneCoin => "1 in and 1 out",
            Self::Wallet => "5 in and 5 out",
            Self::Invoice => "invoices of 5 in and 5 out",
            Self::Locked => "5 locked in and 5 out",
            Self::Peak => "5 in and 5 out, half of them invoices",
            Self::SevenSix => "7 in and 6 out",
            Self::Mixed => "1 to 40 in and out",
            Self::Uneven => "as stock wallets send and receive",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sides_are_worth_the_same_and_have_the_stated_sizes() {
        let mut random = fastrand::Rng::with_seed(1);
        let sizes =
            [(Shape::Wallet, [5..=5, 5..=5]), (Shape::SevenSix, [7..=7, 6..=6]), (Shape::Mixed, [1..=40, 1..=40])];
        for (shape, sizes) in sizes {
            let payments: Vec<_> =
                (0..10_000).map(|_| shape.draw(&mut random)).map(|it| [it.inputs, it.outputs]).collect();
            let worth = |coins: &[Exponent]| coins.iter().map(|exponent| 1u64 << exponent).sum::<u64>();
            assert!(payments.iter().all(|[inputs, outputs]| worth(inputs) == worth(outputs)));
            assert_eq!(usize::from(*payments.iter().flatten().flatten().max().unwrap()) + 1, shape.denominations());
            for (side, size) in sizes.into_iter().enumerate() {
                let counts = || payments.iter().map(|payment| payment[side].len());
                assert_eq!(counts().min().unwrap()..=counts().max().unwrap(), size);
                assert!(counts().sum::<usize>().div_ceil(payments.len()).abs_diff(shape.width()) <= 1);
            }
        }
    }
}
