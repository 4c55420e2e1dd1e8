//! Past payees, who pool every secret, nonce and blinding factor that they were ever shown, and try to steal with them.
//!
//! They ask the bank to restore each plain coin that could be made from what they know. Trying every secret with every
//! blinding factor would take too long, so the simulator also looks on their behalf: no part of any coin that turns up
//! in a wallet or in a later token may be known to them.

use crate::Violation;
use crate::report::require;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use std::collections::BTreeMap;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::{BlindedMessage, Hex, KeysetId, RestoreRequest, RestoreResponse};
use tallow_wallet::{Call, Output, Seed};

/// How many locked coins a user paid with a 0.1.0 wallet, before the run began.
const OLD_LOCKED_COINS: u64 = 250;

#[derive(Default)]
pub struct PastPayees {
    /// Each nonce and blinding factor in hex, with the payer and the coin that showed it, unless that was before the run.
    known: BTreeMap<String, Option<(usize, Coin)>>,
    /// The outputs that they could unblind, and were never meant to have.
    guesses: Vec<BlindedMessage>,
}

impl PastPayees {
    /// Takes in a token, no part of which may have been shown before.
    pub fn see(&mut self, payer: usize, token: &Token) -> Result<(), Violation> {
        for coin in &token.coins {
            let [nonce, r] = parts(coin);
            if nonce != coin.secret {
                self.guess(coin.id, nonce.clone(), blinding_factor(coin).0);
            }
            for part in [nonce, r] {
                let earlier = self.known.insert(part, Some((payer, coin.clone())));
                require!(earlier.is_none(), Burned, "user {payer} handed over a secret that an earlier payee knows");
            }
        }
        Ok(())
    }

    /// Takes in what 0.1.0 showed the payees of its first locked coins: the NUT-13 values of their counters. Counter
    /// zero is the coin that bought them.
    pub fn see_old_locked_coins(&mut self, seed: &Seed, keyset: KeysetId) {
        for counter in 1..=OLD_LOCKED_COINS {
            let [nonce, r] = nut13(seed, keyset, counter);
            self.known.extend([nonce, r].map(|part| (Hex(part).to_string(), None)));
            self.guess(keyset, Hex(nonce).to_string(), r);
        }
    }

    fn guess(&mut self, keyset: KeysetId, secret: String, r: [u8; 32]) {
        self.guesses.push(Output::new(keyset, 1, secret, r).message);
    }

    /// Whether this is a coin of one of the user's own tokens, locked or not.
    fn was_shown_by(&self, user: usize, coin: &Coin) -> bool {
        let shown = self.known.get(&parts(coin)[0]).and_then(Option::as_ref);
        shown.is_some_and(|(payer, shown)| *payer == user && (shown.id, shown.c) == (coin.id, coin.c))
    }

    /// The same for a plain coin, which a scan may find.
    pub fn was_handed_by(&self, user: usize, coin: &Coin) -> bool {
        self.known.contains_key(&coin.secret) && self.was_shown_by(user, coin)
    }

    /// A wallet that has lost its memory cannot tell the coins of its own uncollected tokens from its others.
    ///
    /// A token that expires uncollected goes back to the purse, to be shown as expired. That fails too, but it is no leak.
    pub fn check(
        &self,
        user: usize,
        has_forgotten: bool,
        coins: &[Coin],
        is_expired: impl Fn(&Coin) -> bool,
    ) -> Result<(), Violation> {
        let is_known = |coin: &&Coin| parts(coin).iter().any(|part| self.known.contains_key(part));
        let exposed = coins.iter().filter(is_known).filter(|coin| !(has_forgotten && self.was_handed_by(user, coin)));
        let (lapsed, leaked): (Vec<&Coin>, _) = exposed.partition(|it| is_expired(it) && self.was_shown_by(user, it));
        require!(leaked.is_empty(), Burned, "user {user} holds a coin whose secrets a past payee knows");
        require!(lapsed.is_empty(), Burned, "user {user} let an uncollected token expire");
        Ok(())
    }

    /// The question that they put to the bank, about as many of their latest guesses as fit in it.
    pub fn call(&self) -> Option<Call> {
        let outputs: Vec<_> = self.guesses.iter().rev().take(ARRAY_ITEMS_MAX).copied().collect();
        (!outputs.is_empty()).then_some(Call::Restore(RestoreRequest { outputs }))
    }

    pub fn hear(reply: &RestoreResponse) -> Result<(), Violation> {
        let value: u64 = reply.signatures.iter().map(|signature| signature.amount).sum();
        require!(value == 0, Burned, "past payees restored coins worth {value} that they were never given");
        Ok(())
    }
}

/// The secret and the blinding factor of a counter.
pub fn nut13(seed: &Seed, keyset: KeysetId, counter: u64) -> [[u8; 32]; 2] {
    [0, 1].map(|part| {
        let mac = Hmac::<Sha256>::new_from_slice(&seed.0.0).expect("HMAC takes a key of any length");
        let message = [b"Cashu_KDF_HMAC_SHA256", keyset.as_bytes(), &counter.to_be_bytes(), &[part]].concat();
        mac.chain_update(message).finalize().into_bytes().into()
    })
}

/// A coin's nonce and its blinding factor. A plain coin's nonce is its whole secret.
fn parts(coin: &Coin) -> [String; 2] {
    let locked = coin.secret.starts_with('[').then(|| serde_json::from_str::<serde_json::Value>(&coin.secret).ok());
    let nonce = locked.flatten().and_then(|secret| Some(secret[1]["nonce"].as_str()?.to_owned()));
    [nonce.unwrap_or_else(|| coin.secret.clone()), blinding_factor(coin).to_string()]
}

fn blinding_factor(coin: &Coin) -> Hex<32> {
    coin.dleq.expect("a wallet keeps each coin's proof").r
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::token::CoinDleq;

    #[test]
    fn a_token_that_expired_fails_but_is_told_from_a_leak() {
        for secret in ["plain", r#"["P2PK",{"nonce":"locked"}]"#] {
            let dleq = Some(CoinDleq { e: Hex([0; 32]), s: Hex([0; 32]), r: Hex([1; 32]) });
            let (id, c) = (KeysetId::V2(Hex([1; 33])), Hex([2; 33]));
            let coins = vec![Coin { id, amount: 1, secret: secret.into(), c, dleq, witness: None }];
            let mut payees = PastPayees::default();
            payees
                .see(1, &Token { mint: "bank".into(), unit: "sat".into(), memo: None, coins: coins.clone() })
                .unwrap();
            let verdict = |user, expired| payees.check(user, false, &coins, |_| expired).unwrap_err().to_string();
            assert!(verdict(1, true).contains("token expire"));
            assert!(verdict(1, false).contains("past payee") && verdict(2, true).contains("past payee"));
        }
    }
}
