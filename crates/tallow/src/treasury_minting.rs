//! The new coins of a redemption, which any copy of `treasury/` can make again.
//!
//! Each old coin buys one new coin of its own amount. That coin's secrets follow from the treasury's key, the request, the old
//! coin and the new keyset. So the bank's restore call shows which coins a request has redeemed, and no saved file is needed.

use crate::issue::intent::{hash, secret_of};
use crate::treasury_attempts::{Attempt, Minting, Request, digest};
use crate::treasury_mark::Treasury;
use anyhow::Result;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::Coin;
use tallow_cashu::{RestoreRequest, SwapResponse};
use tallow_client::{Answer, Call, Failure, Keyset, KeysetInfo, Output};
use tallow_curve::schnorr::SecretKey;

/// Makes the new coins for one request, and finds those that were made before.
pub struct Minter<'a> {
    treasury: &'a Treasury,
    request: &'a Request,
    seed: [u8; 32],
}

impl<'a> Minter<'a> {
    pub fn new(treasury: &'a Treasury, key: &SecretKey, request: &'a Request) -> Result<Self> {
        let seed = secret_of(key, &hash(&[b"Tallow_RedemptionSecrets_v1", &digest(request)?.0])).0;
        Ok(Self { treasury, request, seed })
    }

    /// The redemption of these coins for new ones of this keyset.
    pub fn attempt(&self, coins: &[Coin], keyset: &Keyset) -> Attempt {
        let id = keyset.info.id;
        let output = |coin: &Coin| {
            let old = hash(&[coin.id.as_bytes(), coin.secret.as_bytes()]);
            let draw = |purpose: u8| hash(&[&self.seed, &old.0, id.as_bytes(), &[purpose]]);
            Output::new(id, coin.amount, draw(0).to_string(), draw(1).0)
        };
        let secrets = Vec::from_iter(coins.iter().map(output));
        Attempt {
            inputs: coins.iter().map(Coin::to_input).collect(),
            outputs: secrets.iter().map(|output| output.message).collect(),
            minting: Some(Minting { request: self.request.clone(), secrets, keyset: keyset.clone() }),
            reply: None,
        }
    }

    /// The cleared attempts by which this request redeemed any of these coins, in the keysets that the bank still lists.
    pub fn search(&self, coins: &[Coin]) -> Result<Vec<Attempt>, Failure> {
        let list = || self.treasury.ask(|core| core.client.keysets());
        let mut found = Vec::new();
        if coins.is_empty() {
            return Ok(found);
        }
        for info in list()? {
            match self.search_in(&info, coins) {
                Ok(attempts) => found.extend(attempts),
                // The keyset was archived during the search.
                Err(_) if list()?.iter().all(|it| it.id != info.id) => {}
                // A refusal of a read must not pass for a refusal of the coins.
                Err(Failure::Refused(refused)) => return Err(Failure::Unknown(refused.to_string())),
                Err(doubt) => return Err(doubt),
            }
        }
        if !found.is_empty() {
            self.treasury.await_archive()?;
        }
        Ok(found)
    }

    fn search_in(&self, info: &KeysetInfo, coins: &[Coin]) -> Result<Vec<Attempt>, Failure> {
        let keyset = self.treasury.ask(|core| core.client.keyset(info.clone()))?;
        let mut signed = Vec::new();
        for coins in coins.chunks(ARRAY_ITEMS_MAX) {
            let outputs = self.attempt(coins, &keyset).outputs;
            let call = Call::Restore(RestoreRequest { outputs: outputs.clone() });
            let Answer::Restore(reply) = self.treasury.ask(|core| core.client.perform(&call))? else {
                return Err(Failure::Unknown("a gateway gave no answer to a restore".into()));
            };
            for (output, signature) in reply.outputs.iter().zip(reply.signatures) {
                signed.extend(outputs.iter().position(|it| it.b == output.b).map(|at| (coins[at].clone(), signature)));
            }
        }
        let cleared = |part: &[(Coin, _)]| {
            let (coins, signatures): (Vec<_>, _) = part.iter().cloned().unzip();
            let attempt = Attempt { reply: Some(SwapResponse { signatures }), ..self.attempt(&coins, &keyset) };
            attempt.coins().map(|_| attempt)
        };
        signed.chunks(ARRAY_ITEMS_MAX).map(cleared).collect()
    }
}
