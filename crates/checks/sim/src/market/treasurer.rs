//! Issues the money that the users trade with, in one swap.

use super::payees::nut13;
use super::user::User;
use crate::{Breach, Dice, Violation, World};
use tallow_cashu::Hex;
use tallow_cashu::token::Token;
use tallow_wallet::{Answer, Call, Keyset, KeysetInfo, Outcome, Output, Swap, note};

/// Several coins each, so that a user can make several payments at once.
const COINS_EACH: usize = 8;
const COIN: u64 = 128;
/// What each user starts with.
pub const FUNDS: u64 = COINS_EACH as u64 * COIN;

#[derive(Default)]
pub enum Treasurer {
    #[default]
    Listing,
    Fetching(KeysetInfo),
    Issuing(Keyset, Swap),
}

impl Treasurer {
    pub fn call(&self) -> Call {
        match self {
            Self::Listing => Call::Keysets,
            Self::Fetching(info) => Call::Keys(info.clone()),
            Self::Issuing(_, swap) => Call::Swap(swap.request()),
        }
    }

    /// Returns a token for each of `users`, whose number is a power of two, once it has them.
    pub fn hear(
        &mut self,
        outcome: Outcome<Answer>,
        users: &[User],
        world: &mut World,
    ) -> Result<Vec<Token>, Violation> {
        match (outcome, &*self) {
            // The keyset or the treasury's key was replaced meanwhile.
            (Outcome::Refused(_), _) => *self = Self::Listing,
            (Outcome::Cleared(Answer::Keysets(list) | Answer::OldKeysets(list)), _) => {
                *self = list.into_iter().find(|info| info.active).map_or(Self::Listing, Self::Fetching);
            }
            (Outcome::Cleared(Answer::Keys(keyset)), _) => {
                let (id, key) = (keyset.info.id, world.treasury_key());
                let mut inputs =
                    vec![note(&key, id, users.len() as u64 * FUNDS, Hex(world.random.bytes()).to_string())];
                let output = |_| Output::new(id, COIN, Hex(world.random.bytes()).to_string(), world.random.bytes());
                let mut outputs: Vec<_> = (0..users.len() * COINS_EACH).map(output).collect();
                // A user who comes from 0.1.0 has had a coin and spent it. A note with its secret leaves the same record.
                for user in users.iter().filter(|user| user.is_upgraded) {
                    let [secret, r] = nut13(&user.settings.seed, id, 0);
                    inputs.push(note(&key, id, 1, Hex(secret).to_string()));
                    outputs.push(Output::new(id, 1, Hex(secret).to_string(), r));
                }
                *self = Self::Issuing(keyset, Swap::new(inputs, outputs));
            }
            (Outcome::Cleared(Answer::Swap(reply)), Self::Issuing(keyset, swap)) => {
                let coins = swap
                    .finish(keyset, &reply.signatures)
                    .map_err(|bad| Breach::WrongAnswer.because(bad.to_string()))?;
                let token =
                    |coins: &[_]| Token { mint: "bank".into(), unit: "sat".into(), memo: None, coins: coins.to_vec() };
                return Ok(coins.chunks(COINS_EACH).take(users.len()).map(token).collect());
            }
            _ => {}
        }
        Ok(Vec::new())
    }
}
