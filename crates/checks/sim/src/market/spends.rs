//! Who spent which coin, worked out from the swaps that wallets sent and from the committed log. No wallet has a say.

use crate::World;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::treasury::{MeltQuote, MintQuote};
use tallow_cashu::{BlindedMessage, Digest, KeysetId, Proof, SpendId, side_digest};
use tallow_wallet::orders::{Request, Subject};
use tallow_wallet::{Call, serial};

/// A swap, mint or melt that some wallet sent.
pub struct Sent {
    pub user: usize,
    /// How many wallets the user had lost by then.
    pub losses: u32,
    /// What it was sent for. Two copies of a wallet may have made one swap for different orders.
    pub subjects: BTreeSet<(u32, Subject)>,
    /// What the inputs are worth beyond the outputs. It is negative for a mint.
    pub cost: i128,
    pub payout: Option<MeltQuote>,
    /// It mints a quote that has no key, and that had been in a URL before.
    pub was_exposed: bool,
    inputs: Vec<(KeysetId, String)>,
}

#[derive(Default)]
pub struct Swaps {
    sent: BTreeMap<SpendId, Sent>,
    /// The quotes without a key that wallets have asked about.
    exposed: Vec<MintQuote>,
}

/// The swaps that have committed.
pub struct Spends<'a> {
    /// With the time of each commit.
    pub all: Vec<(&'a Sent, Duration)>,
    by_coin: BTreeMap<(KeysetId, &'a str), &'a Sent>,
}

fn digest(outputs: &[BlindedMessage]) -> Digest {
    side_digest(outputs.iter().map(|output| (output.id, output.amount, output.b)))
}

impl Swaps {
    pub fn record(&mut self, user: usize, losses: u32, request: &Request) {
        let of_coins = |inputs: &[Proof]| side_digest(inputs.iter().map(|it| (it.id, it.amount, serial(&it.secret))));
        let (inputs, outputs, id): (&[_], &[_], _) = match &request.call {
            Call::Swap(it) => (&it.inputs, &it.outputs, SpendId::new(&of_coins(&it.inputs), &digest(&it.outputs))),
            Call::Mint(it) => (&[], &it.outputs, SpendId::new(&it.quote.request().digest(), &digest(&it.outputs))),
            Call::Melt(it) => (&it.inputs, &[], SpendId::new(&of_coins(&it.inputs), &it.quote.digest())),
            Call::MintQuote(it) if it.pubkey.is_none() && !self.exposed.contains(it) => return self.exposed.push(*it),
            _ => return,
        };
        let given: u128 = inputs.iter().map(|input| u128::from(input.amount)).sum();
        let asked: u128 = outputs.iter().map(|output| u128::from(output.amount)).sum();
        let sent = self.sent.entry(id).or_insert_with(|| Sent {
            user,
            losses,
            subjects: BTreeSet::new(),
            cost: given as i128 - asked as i128,
            payout: if let Call::Melt(melt) = &request.call { Some(melt.quote.clone()) } else { None },
            was_exposed: matches!(&request.call, Call::Mint(mint) if self.exposed.contains(&mint.quote)),
            inputs: inputs.iter().map(|input| (input.id, input.secret.clone())).collect(),
        });
        sent.subjects.insert((losses, request.ticket.subject));
    }

    pub fn committed(&self, world: &World) -> Spends<'_> {
        let all: Vec<_> = self.sent.iter().filter_map(|(id, sent)| Some((sent, world.log().spent_at(id)?))).collect();
        let coins = all.iter().flat_map(|(sent, _)| sent.inputs.iter().map(|(id, secret)| ((*id, &**secret), *sent)));
        Spends { by_coin: coins.collect(), all }
    }
}

impl Spends<'_> {
    /// The swap that took this coin.
    pub fn of<'a>(&'a self, coin: &'a Coin) -> Option<&'a Sent> {
        self.by_coin.get(&(coin.id, coin.secret.as_str())).copied()
    }

    /// Whether this user has spent every coin of the token.
    pub fn is_taken_by(&self, user: usize, token: &Token) -> bool {
        token.coins.iter().all(|coin| self.of(coin).is_some_and(|sent| sent.user == user))
    }
}
