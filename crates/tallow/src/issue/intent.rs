//! One intent to make money, which takes effect once whatever a gateway says.
//!
//! A refusal is not signed, and voids no note. So every swap of an intent has the intent's name, of which the bank clears only
//! one, and its notes are good in that swap alone. Its secrets follow from the name, so the one that cleared can be found again.

use crate::treasury_mark::Treasury;
use anyhow::Result;
use sha2::{Digest as _, Sha256};
use std::cell::LazyCell;
use std::time::{Duration, Instant};
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, Digest, Hex, RestoreRequest, Sale, SaleId, SaleState, SalesRequest};
use tallow_client::{Answer, Call, Failure, Keyset, Outcome, Swap, random};
use tallow_curve::schnorr::SecretKey;

/// How long a gateway may go on listing a keyset after the bank has moved to a new seed.
const KEYSET_LAG_MAX: Duration = Duration::from_secs(10);

pub struct Intent<'a> {
    pub treasury: &'a Treasury,
    pub key: SecretKey,
    pub name: SaleId,
    pub amount: u64,
}

/// A swap, and the keyset of its outputs.
pub type Attempt = (Swap, Keyset);

impl Intent<'_> {
    /// The attempt that cleared, and its coins. `None` if the name belongs to a swap that this folder cannot repeat.
    ///
    /// `begun` may have been sent before, and `save` gets each new attempt before that is.
    pub fn finish(
        &self,
        begun: Option<Attempt>,
        save: impl Fn(&Attempt) -> Result<()>,
    ) -> Result<Option<(Attempt, Vec<Coin>)>> {
        if let Some(made) = begun.map(|attempt| self.repeat(attempt)).transpose()?.flatten() {
            return Ok(Some(made));
        }
        let first_refusal = LazyCell::new(Instant::now);
        loop {
            let attempt = self.attempt_in(self.treasury.ask(|core| core.client.active_keyset())?);
            save(&attempt)?;
            match self.send(attempt) {
                Err(Failure::Refused(it))
                    if it.is(Code::KeysetInactive) && first_refusal.elapsed() < KEYSET_LAG_MAX =>
                {
                    std::thread::sleep(KEYSET_LAG_MAX / 100);
                }
                Err(Failure::Refused(it)) if it.is(Code::SaleCollected) => return Ok(self.search()?),
                sent => return Ok(Some(sent?)),
            }
        }
    }

    /// Records again the swap that made these coins, once a loss has freed its name.
    ///
    /// Its keyset may have stopped signing, or its key been replaced. The name must still be used, or another copy of
    /// `treasury/` would make a second token. So it then goes to a coin of 1, whose secret nobody keeps.
    pub fn record_again(&self, coins: &[Coin]) -> Result<()> {
        let listed = self.treasury.ask(|core| core.client.keysets())?;
        if let Some(info) = listed.into_iter().find(|info| !info.expired && coins.iter().all(|it| it.id == info.id)) {
            let attempt = self.attempt_in(self.treasury.ask(|core| core.client.keyset(info.clone()))?);
            let is_same = attempt.0.outputs.iter().all(|output| coins.iter().any(|coin| coin.secret == output.secret));
            if is_same && self.repeat(attempt)?.is_some() {
                return Ok(());
            }
        }
        let keyset = self.treasury.ask(|core| core.client.active_keyset())?;
        let swap = Swap::issue(&self.key, keyset.info.id, 1, random).bound_to(self.name, &self.key);
        match self.send((swap, keyset)) {
            Err(Failure::Refused(it)) if it.is(Code::SaleCollected) => {}
            sent => _ = sent.map_err(|it| Failure::Unknown(it.to_string()))?,
        }
        eprintln!(
            "warning: the bank has lost an issue of {}, and its books cannot take it back; the accepted loss must cover it",
            self.amount
        );
        Ok(())
    }

    /// Looks for the swap that has the name, which may be of an earlier keyset. It sends none, since the gateway that has
    /// just refused one may refuse all.
    fn search(&self) -> Result<Option<(Attempt, Vec<Coin>)>, Failure> {
        for info in self.treasury.ask(|core| core.client.keysets())? {
            let keyset = self.treasury.ask(|core| core.client.keyset(info.clone()))?;
            let (swap, keyset) = self.attempt_in(keyset);
            let call = Call::Restore(RestoreRequest { outputs: swap.request().outputs });
            if let Answer::Restore(found) = read(self.treasury, &call)?
                && !found.signatures.is_empty()
            {
                let coins = swap.finish(&keyset, &found.signatures).map_err(|bad| Failure::Unknown(bad.to_string()))?;
                self.treasury.await_archive()?;
                return Ok(Some(((swap, keyset), coins)));
            }
        }
        match unused(self.treasury, &[self.name])?[..] {
            [] => Ok(None),
            _ => Err(Failure::Unknown("a gateway says that the money is made, and the bank's records do not".into())),
        }
    }

    /// `None` if the swap is refused.
    fn repeat(&self, attempt: Attempt) -> Result<Option<(Attempt, Vec<Coin>)>, Failure> {
        match self.send(attempt) {
            Err(Failure::Refused(_)) => Ok(None),
            sent => sent.map(Some),
        }
    }

    fn send(&self, (swap, keyset): Attempt) -> Result<(Attempt, Vec<Coin>), Failure> {
        self.treasury.ask(|core| core.client.swap(&swap, &keyset)).map(|coins| ((swap, keyset), coins))
    }

    /// Its secrets come from today's treasury key, so a stolen key that has been replaced gives no later token.
    fn attempt_in(&self, keyset: Keyset) -> Attempt {
        let id = keyset.info.id;
        let terms = hash(&[b"Tallow_IssueSecrets_v1", &self.name.0, id.as_bytes(), &self.amount.to_be_bytes()]);
        let (seed, mut draws) = (secret_of(&self.key, &terms), 0u64);
        let draw = || {
            draws += 1;
            hash(&[&seed.0, &draws.to_be_bytes()]).0
        };
        (Swap::issue(&self.key, id, self.amount, draw).bound_to(self.name, &self.key), keyset)
    }
}

/// Those of these names that no swap on record has.
pub fn unused(treasury: &Treasury, names: &[SaleId]) -> Result<Vec<SaleId>, Failure> {
    let mut unused = Vec::new();
    for names in names.chunks(ARRAY_ITEMS_MAX) {
        let call = Call::Sales(SalesRequest { sales: names.iter().copied().map(Sale::lasting).collect() });
        let Answer::Sales(states) = read(treasury, &call)? else { unreachable!("each call has its kind of answer") };
        unused.extend(names.iter().zip(states).filter(|(_, state)| *state != SaleState::Used).map(|(name, _)| *name));
    }
    Ok(unused)
}

/// The bank has no cause to refuse these calls.
fn read(treasury: &Treasury, call: &Call) -> Result<Answer, Failure> {
    treasury.ask(|core| match core.client.perform(call) {
        Outcome::Refused(refusal) => Outcome::Unknown(refusal.to_string()),
        outcome => outcome,
    })
}

/// Says what an error of [`Intent::finish`] means for the caller.
pub fn explain(error: anyhow::Error) -> anyhow::Error {
    let is_refusal = matches!(error.downcast_ref(), Some(Failure::Refused(_)));
    let doubt = "only a gateway says that this failed, and the same command and id find any money that was made";
    error.context(if is_refusal { doubt } else { super::AGAIN })
}

/// Signing is deterministic, and nothing else has the key sign for these purposes.
pub fn secret_of(key: &SecretKey, purpose: &Digest) -> Digest {
    hash(&[&key.sign(&purpose.0)])
}

/// The SHA-256 of these parts, end to end.
pub fn hash(parts: &[&[u8]]) -> Digest {
    Hex(parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into())
}
