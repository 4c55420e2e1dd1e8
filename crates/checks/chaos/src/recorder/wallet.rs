//! A wallet, and the honest things that it does.

use super::client::Client;
use super::deal::{Blank, Coin, Deal, random_text, split, worth};
use crate::crypto::{Hex, KeysetId, Point, random_key, sha256, sign};
use crate::record::SECOND;
use secp256k1::Keypair;
use serde_json::json;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const PURSE_MAX: usize = 64;
const ATTIC_MAX: usize = 256;
/// The chance that a deal to revisit is among the last few, where the races are, and how many those are.
const RECENT: (f64, usize) = (0.6, 32);

/// What a wallet does, and how often beside its other habits.
#[expect(clippy::type_complexity, reason = "it is a plain table")]
const HABITS: [(u32, fn(&mut Wallet)); 18] = [
    (335, |wallet| wallet.pay(1, 1)),
    (100, |wallet| wallet.pay(fastrand::usize(1..=8), fastrand::usize(1..=8))),
    (2, |wallet| wallet.pay(fastrand::usize(1..=PURSE_MAX), fastrand::usize(65..=150))),
    (330, Wallet::revisit),
    (30, Wallet::hang_up),
    (20, Wallet::send_a_batch),
    (15, Wallet::spend_from_attic),
    (20, Wallet::use_lock),
    (5, Wallet::use_secret_twice),
    (40, Wallet::race_rivals),
    (25, Wallet::race_copies),
    (15, Wallet::race_for_an_output),
    (20, Wallet::race_a_query),
    (15, Wallet::use_any_keyset),
    (23, Wallet::cheat),
    (10, Wallet::deposit),
    (10, Wallet::melt),
    (5, Wallet::subscribe),
];

pub struct Wallet {
    pub client: Client,
    purse: VecDeque<Coin>,
    /// Coins that are left to age, so that some are spent in each stage of their keyset's life.
    attic: Vec<Coin>,
}

impl Wallet {
    pub fn new(client: Client) -> Self {
        Self { client, purse: VecDeque::new(), attic: Vec::new() }
    }

    /// Does one thing, and returns how many calls it took.
    pub fn act(&mut self) -> u32 {
        let mut draw = fastrand::u32(..HABITS.iter().map(|(weight, _)| weight).sum::<u32>());
        let habit = HABITS.iter().find(|(weight, _)| draw.checked_sub(*weight).map(|rest| draw = rest).is_none());
        self.count_calls(habit.expect("the draw is below the sum").1)
    }

    pub fn count_calls(&mut self, habit: fn(&mut Self)) -> u32 {
        self.client.calls = 0;
        habit(self);
        self.client.calls
    }

    pub fn note(&self, amount: u64) -> Coin {
        Coin::note(self.client.shared.keysets.active(), amount, &self.client.shared.treasury)
    }

    /// Up to `count` coins, and new money if there are none.
    pub fn take(&mut self, count: usize) -> Vec<Coin> {
        let coins: Vec<_> = self.purse.drain(..count.min(self.purse.len())).collect();
        if coins.is_empty() { vec![self.note(1 << fastrand::u32(8..20))] } else { coins }
    }

    pub fn keep(&mut self, coins: Vec<Coin>) {
        for coin in coins {
            if self.net_worth(std::slice::from_ref(&coin)) == 0 {
                continue;
            }
            if fastrand::u8(..50) == 0 && self.attic.len() < ATTIC_MAX {
                self.attic.push(coin);
            } else if self.purse.len() < PURSE_MAX {
                self.purse.push_back(coin);
            }
        }
    }

    /// What the inputs are worth after their fee.
    pub fn net_worth(&self, inputs: &[Coin]) -> u64 {
        worth(inputs).saturating_sub(self.client.shared.keysets.fee(inputs))
    }

    pub fn blanks_in(&self, keyset: KeysetId, total: u64, count: usize) -> Vec<Blank> {
        let blank = |amount| Blank::new(keyset, amount, random_text(), &self.client.shared.blinding);
        split(total, count).into_iter().map(blank).collect()
    }

    pub fn blanks(&self, total: u64, count: usize) -> Vec<Blank> {
        self.blanks_in(self.client.shared.keysets.active(), total, count)
    }

    /// An honest swap for about `count` new coins.
    pub fn draft(&self, inputs: Vec<Coin>, count: usize) -> Arc<Deal> {
        let outputs = self.blanks(self.net_worth(&inputs), count);
        self.client.shared.enter(Deal::swap(inputs, outputs))
    }

    /// Sends a deal, and once more if it gets no last word. After that it is left to others.
    pub fn press(&mut self, deal: &Deal) -> Vec<Coin> {
        self.client.send(deal).or_else(|| self.client.send(deal)).unwrap_or_default()
    }

    pub fn complete(&mut self, deal: &Deal) {
        let coins = self.press(deal);
        self.keep(coins);
    }

    fn pay(&mut self, inputs: usize, outputs: usize) {
        let inputs = self.take(inputs);
        self.complete(&self.draft(inputs, outputs));
    }

    /// Loses the reply, or the request, and then usually asks again.
    fn hang_up(&mut self) {
        let inputs = self.take(2);
        let (deal, mut hasty) = (self.draft(inputs, 2), self.client.clone());
        hasty.patience = Duration::from_micros(fastrand::u64(200..5000));
        hasty.send(&deal);
        if fastrand::u8(..4) > 0 {
            self.complete(&deal);
        }
    }

    fn spend_from_attic(&mut self) {
        if let Some(index) = fastrand::choice(0..self.attic.len()) {
            let mut inputs = self.take(1);
            inputs.push(self.attic.swap_remove(index));
            self.complete(&self.draft(inputs, 2));
        }
    }

    /// Swaps one coin for one with this secret.
    fn coin_with(&mut self, secret: String) -> Option<Coin> {
        let (mut inputs, shared) = (self.take(1), self.client.shared.clone());
        let blank = Blank::new(shared.keysets.active(), worth(&inputs), secret, &shared.blinding);
        inputs.extend(split(shared.keysets.fee(&inputs), 1).into_iter().map(|amount| self.note(amount)));
        self.press(&shared.enter(Deal::swap(inputs, vec![blank]))).pop()
    }

    /// One secret under two keysets is two coins. Under one keyset, it is a reused output.
    fn use_secret_twice(&mut self) {
        let old = self.client.shared.recall(usize::MAX).and_then(|deal| deal.outputs.first().cloned());
        if let Some(coin) = old.and_then(|blank| self.coin_with(blank.secret)) {
            self.complete(&self.draft(vec![coin], 1));
        }
    }

    /// Locks a coin to a payee or a hash, with a refund that opens within seconds, and tries each way to open it.
    fn use_lock(&mut self) {
        let [payee, payer, thief] = [(); 3].map(|()| random_key());
        let preimage = Hex(thief.to_secret_bytes());
        let name = |key: &Keypair| Point::of(key.public_key()).to_string();
        let locktime = self.client.shared.record.now() / SECOND + fastrand::u64(..7) - 2;
        let tags = json!([["locktime", locktime.to_string()], ["refund", name(&payer)]]);
        let is_hashed = fastrand::u8(..4) == 0;
        let (kind, data) =
            if is_hashed { ("HTLC", sha256(&[&preimage.0]).to_string()) } else { ("P2PK", name(&payee)) };
        let secret = json!([kind, { "nonce": random_text(), "data": data, "tags": tags }]).to_string();
        let Some(coin) = self.coin_with(secret) else { return };

        let signed = |key| json!({ "signatures": [sign(key, sha256(&[coin.secret.as_bytes()]))] });
        let claim = || if is_hashed { json!({ "preimage": preimage }) } else { signed(&payee) };
        let with = |witness: serde_json::Value| vec![Coin { witness: Some(witness.to_string()), ..coin.clone() }];
        let (outputs, shared) =
            (self.blanks(self.net_worth(std::slice::from_ref(&coin)), 1), self.client.shared.clone());
        let claim_with = |witness| shared.enter(Deal::swap(with(witness), outputs.clone()));
        let refund = self.draft(with(signed(&payer)), 1);
        self.client.send(&claim_with(signed(&thief)));
        self.client.send(&refund);
        if fastrand::bool() {
            self.race([refund, claim_with(claim())]);
            self.client.send(&claim_with(claim()));
        }
    }

    /// Goes back to anyone's earlier deal.
    pub fn revisit(&mut self) {
        let count = if fastrand::f64() < RECENT.0 { RECENT.1 } else { usize::MAX };
        let Some(deal) = self.client.shared.recall(count) else { return };
        match fastrand::u8(..10) {
            0 if self.client.shared.keysets.has_fee() => _ = self.client.send_as(&deal, deal.disguised()),
            0 | 1 => _ = self.client.send_as(&deal, deal.body()),
            2 => _ = self.client.send_as(&deal, deal.respelled()),
            3 => self.spend_again(&deal),
            4 => self.reuse_an_output(&deal),
            _ => Self::ask_about(&mut self.client, &deal),
        }
    }

    /// Asks for a deal's state in one of the ways that there are.
    pub fn ask_about(client: &mut Client, deal: &Deal) {
        let inputs = deal.inputs.iter().map(|coin| coin.item);
        let items: Vec<_> = inputs.chain(deal.outputs.iter().map(|blank| blank.item)).collect();
        let ys: Vec<_> = items.iter().map(|item| item.point).collect();
        let Some(keyset) = fastrand::choice(&items).map(|item| item.keyset) else { return };
        match (fastrand::u8(..5), deal.fields["quote"].as_str()) {
            (0 | 1, Some(quote)) => {
                let kind = if deal.inputs.is_empty() { "mint" } else { "melt" };
                client.call(&format!("/v1/{kind}/quote/treasury/{quote}"), String::new())
            }
            (0 | 2, _) if !deal.outputs.is_empty() => client.restore(&deal.outputs),
            (3, _) => client.status(&ys, Some(keyset), fastrand::bool()),
            _ => client.status(&ys, None, fastrand::u8(..4) == 0),
        };
    }
}
