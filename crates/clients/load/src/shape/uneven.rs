//! The swaps that stock wallets make when they pay each other amounts from 1 to 1,000.
//!
//! The sizes were measured over fifty payments with each of cashu-ts 4.13.0, Nutshell 0.21.0 and cdk-cli 0.18.3. The payee
//! always swaps. The payer swaps first if it lacks the exact coins, and then also stocks up on small ones.

use super::{Exponent, Payment, split};

pub const DENOMINATIONS: usize = 11;
/// Of all swaps: half of the payees'.
pub const LOCKED_SHARE: f64 = 0.32;
const AMOUNT_MAX: u64 = 1000;

/// A count's mean and its largest value.
type Count = (f64, usize);

struct Wallet {
    /// The share of its payments for which it swaps as the payer.
    sends: f64,
    send_inputs: Count,
    send_outputs: Count,
    receipt_inputs: Count,
    receipt_outputs: Count,
}

const CASHU_TS: Wallet = Wallet {
    sends: 1.0,
    send_inputs: (3.1, 15),
    send_outputs: (8.0, 14),
    receipt_inputs: (4.8, 8),
    receipt_outputs: (4.8, 8),
};
const NUTSHELL: Wallet = Wallet {
    sends: 0.34,
    send_inputs: (2.2, 6),
    send_outputs: (16.5, 37),
    receipt_inputs: (5.3, 11),
    receipt_outputs: (5.3, 19),
};
const CDK: Wallet = Wallet { send_inputs: (1.5, 5), send_outputs: (15.8, 37), ..NUTSHELL };

/// The mean number of coins that an amount needs, and that a payer's amount and its change need together.
const AMOUNT_COINS: f64 = 4.94;
const SEND_COINS: f64 = 8.0;

pub fn draw(random: &mut fastrand::Rng) -> Payment {
    loop {
        let wallet = &[CASHU_TS, NUTSHELL, CDK][random.usize(..3)];
        let amount = random.u64(1..=AMOUNT_MAX);
        if random.bool() {
            return receipt(wallet, amount, random);
        } else if random.f64() < wallet.sends {
            return send(wallet, amount, random);
        }
    }
}

fn receipt(wallet: &Wallet, amount: u64, random: &mut fastrand::Rng) -> Payment {
    let [inputs, outputs] =
        [wallet.receipt_inputs, wallet.receipt_outputs].map(|count| pad(coins_of(amount), AMOUNT_COINS, count, random));
    Payment { inputs, outputs, is_locked: random.bool() }
}

/// The payer has the amount's largest coins, and covers the rest with one that is too large.
fn send(wallet: &Wallet, amount: u64, random: &mut fastrand::Rng) -> Payment {
    let (mean, max) = wallet.send_inputs;
    let (count, mut needed) = ((1 + geometric(mean - 1.0, random)).min(max), coins_of(amount));
    let mut inputs = needed.split_off(needed.len().saturating_sub(count - 1).max(1));
    inputs.push(needed[needed.len() - 1] + 1);
    let inputs = split(inputs, count, random);
    let change = inputs.iter().map(|exponent| 1 << exponent).sum::<u64>() - amount;
    let outputs = pad([coins_of(amount), coins_of(change)].concat(), SEND_COINS, wallet.send_outputs, random);
    Payment { inputs, outputs, is_locked: false }
}

/// The fewest coins that make an amount.
fn coins_of(amount: u64) -> Vec<Exponent> {
    (0..DENOMINATIONS as Exponent).filter(|exponent| amount >> exponent & 1 == 1).collect()
}

/// Halves some of the coins, so that lists which had `mean_before` coins come to have the given count.
fn pad(coins: Vec<Exponent>, mean_before: f64, (mean, max): Count, random: &mut fastrand::Rng) -> Vec<Exponent> {
    let count = coins.len() + geometric((mean - mean_before).max(0.0), random);
    split(coins, count.min(max), random)
}

/// A whole number with this mean, which is mostly small and now and then several times as large.
fn geometric(mean: f64, random: &mut fastrand::Rng) -> usize {
    (0..).take_while(|_| random.f64() < mean / (1.0 + mean)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_wallets_swaps_balance_and_have_about_the_measured_sizes() {
        let mut random = fastrand::Rng::with_seed(1);
        for wallet in [CASHU_TS, NUTSHELL, CDK] {
            let sends =
                (send as fn(&Wallet, u64, &mut fastrand::Rng) -> Payment, wallet.send_inputs, wallet.send_outputs);
            for (make, inputs, outputs) in [sends, (receipt, wallet.receipt_inputs, wallet.receipt_outputs)] {
                let swaps: Vec<_> = (0..10_000).map(|index| make(&wallet, 1 + index % 1000, &mut random)).collect();
                let worth = |coins: &[Exponent]| coins.iter().map(|exponent| 1u64 << exponent).sum::<u64>();
                assert!(swaps.iter().all(|swap| worth(&swap.inputs) == worth(&swap.outputs)));
                let sizes: Vec<_> = swaps.iter().map(|swap| [swap.inputs.len(), swap.outputs.len()]).collect();
                for (side, (mean, max)) in [inputs, outputs].into_iter().enumerate() {
                    let counts = || sizes.iter().map(|size| size[side]);
                    let (drawn_mean, drawn_max) = (counts().sum::<usize>() as f64 / 1e4, counts().max().unwrap());
                    assert!((drawn_mean / mean - 1.0).abs() < 0.1, "{drawn_mean} for {mean}");
                    assert!((max * 2 / 3..=max * 4 / 3).contains(&drawn_max), "{drawn_max} for {max}");
                }
            }
        }
    }

    #[test]
    fn the_stated_share_is_locked() {
        let mut random = fastrand::Rng::with_seed(1);
        let locked = (0..100_000).filter(|_| draw(&mut random).is_locked).count();
        assert!((locked as f64 / 1e5 - LOCKED_SHARE).abs() < 0.01, "{locked}");
    }
}
