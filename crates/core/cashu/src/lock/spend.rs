//! The locks of a whole spend.

use sha2::{Digest as _, Sha256};
use tallow_curve::schnorr::{Claim, SecretKey};

use super::condition::Shown;
use super::secret::Terms;
use super::witness::Spelled;
use super::{Condition, Error, Verifier, Witness, is_condition, secret_digest};
use crate::{Backing, BlindedMessage, Digest, Hex, Proof};

/// A signer claims no request once log time has moved on by half of this many seconds since its gateway sent it.
///
/// A copy can wait for any time before a gateway reads it, so no refusal may rest on this.
pub const LOCKTIME_MARGIN: u64 = 600;

/// A swap or a melt, in the order and with the amounts that the client sent.
#[derive(Clone, Copy, Debug)]
pub struct Spend<'a> {
    /// The coins.
    pub inputs: &'a [Proof],
    /// For a melt, its blank outputs.
    pub outputs: &'a [BlindedMessage],
    /// For a melt, the id of its quote.
    pub quote: Option<&'a str>,
}

/// Whether a spend's witnesses open all its locks.
///
/// As time passes, the only change is from `NotYet` to `Unlocked`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every lock is open, or there is none.
    Unlocked,
    /// The same bytes will be `Unlocked` later. They need not be checked again.
    NotYet {
        /// The first second of Unix time at which they are.
        from: u64,
    },
    /// No time would allow these bytes.
    Refused(Error),
}

/// One witness to judge: that of one coin, or that of all the coins of a SIG_ALL spend.
struct Lock {
    input: usize,
    condition: Condition,
}

/// One lock of a spend with its witness, read but not yet verified.
#[derive(Debug)]
pub struct Attempt {
    condition: Condition,
    digest: Digest,
    witness: Witness,
    /// What to say if the witness does not do. One that cannot be read shows nothing, which some locks allow.
    fault: Error,
}

impl Attempt {
    /// The most signature checks that [`Attempt::opens_at`] may need.
    pub fn work(&self) -> usize {
        self.condition.work(&self.witness)
    }

    /// The signature checks that it may need, for a caller that makes them in a batch.
    pub fn claims(&self) -> impl Iterator<Item = Claim> {
        self.condition.keys().flat_map(|key| self.witness.claims(key, &self.digest))
    }

    /// The first second at which the lock is open. Time does not enter, which is why verdicts are monotone in it.
    pub fn opens_at(&self, verify: Verifier) -> Result<u64, Error> {
        let opens_at = self.condition.opens_at(&Shown { witness: &self.witness, digest: &self.digest, verify });
        opens_at.map_err(|error| if error == Error::NotMet { self.fault } else { error })
    }

    /// Whether the time may be what opens the lock.
    pub fn is_past_locktime(&self, time: u64) -> bool {
        self.condition.locktime.is_some_and(|locktime| time > locktime)
    }

    /// The bank's verdict at a log time.
    ///
    /// A lock without refund keys opens to any witness after its locktime. So even a wrong one is only early, however far off
    /// that is: a copy of its request may still be on its way then.
    pub fn judge(&self, log_time: u64, verify: Verifier) -> Verdict {
        match self.opens_at(verify) {
            Ok(from) if from <= log_time => Verdict::Unlocked,
            Ok(from) => Verdict::NotYet { from },
            Err(error) => Verdict::Refused(error),
        }
    }
}

/// Judges the locks of a spend at `now`, in seconds of Unix time. Whether the coins are genuine is another matter.
pub fn check(spend: &Spend, now: u64) -> Verdict {
    let latest = |from: u64, attempt: &Attempt| Ok(attempt.opens_at(&Claim::holds)?.max(from));
    match attempts(spend).and_then(|attempts| attempts.iter().try_fold(0, latest)) {
        Ok(from) if from <= now => Verdict::Unlocked,
        Ok(from) => Verdict::NotYet { from },
        Err(error) => Verdict::Refused(error),
    }
}

/// The cheap half of [`check`], for a caller that shares out the signature checks. Every attempt must open.
pub fn attempts(spend: &Spend) -> Result<Vec<Attempt>, Error> {
    let attempt = |lock: Lock| {
        let (witness, fault) = match Witness::parse(spend.inputs[lock.input].witness.as_deref()) {
            Ok(witness) => (witness, Error::NotMet),
            Err(error) => (Witness::default(), error),
        };
        Attempt { digest: lock.digest(spend), condition: lock.condition, witness, fault }
    };
    Ok(locks(spend.inputs)?.into_iter().map(attempt).collect())
}

fn locks(inputs: &[Proof]) -> Result<Vec<Lock>, Error> {
    let terms_of = |proof: &Proof| Terms::of_coin(&proof.secret, &proof.id, proof.amount);
    let mut locks = Vec::new();
    for (input, proof) in inputs.iter().enumerate() {
        let Some(terms) = terms_of(proof)? else { continue };
        let lock = Lock { input, condition: terms.condition()? };
        if lock.condition.sig_all {
            // An earlier input with these terms would have ended the loop, so if all agree this is the first.
            for other in inputs {
                if !terms_of(other)?.is_some_and(|other| other.agree(&terms)) {
                    return Err(Error::MixedSigAll);
                }
            }
            return Ok(vec![lock]);
        }
        locks.push(lock);
    }
    Ok(locks)
}

impl Lock {
    fn digest(&self, spend: &Spend) -> Digest {
        if self.condition.sig_all { spend.digest() } else { secret_digest(&spend.inputs[self.input].secret) }
    }
}

impl Spend<'_> {
    /// What the keys of a SIG_ALL spend sign. Points are spelled in lower case, however they were sent.
    pub fn digest(&self) -> Digest {
        let mut message = Sha256::new();
        for input in self.inputs {
            message.update(&input.secret);
            message.update(match input.backing {
                Backing::Coin(c) => c.to_string(),
                Backing::Note(signature) => signature.to_string(),
            });
        }
        for output in self.outputs {
            message.update(format!("{}{}", output.amount, output.b));
        }
        message.update(self.quote.unwrap_or_default());
        Hex(message.finalize().into())
    }
}

/// The witness to keep with the serial of `inputs[index]`, once [`check`] has passed. A bearer coin keeps only a
/// [mark](Witness::is_mark).
///
/// Under SIG_ALL every coin gets the first input's. Otherwise a payee could put a coin of its own first, and the payer,
/// who watches only the coin that it sent, would never learn the preimage.
pub fn witness_to_record(inputs: &[Proof], index: usize) -> Option<&str> {
    let secret = &inputs[index].secret;
    if !is_condition(secret) {
        return inputs[index].witness.as_deref().filter(|text| Witness::is_mark(text));
    }
    let sig_all = matches!(Terms::parse(secret), Ok(Some(terms)) if terms.condition().is_ok_and(|c| c.sig_all));
    // Wallets parse the witnesses in a status, and one that they cannot read might spoil it all.
    inputs[if sig_all { 0 } else { index }].witness.as_deref().filter(|text| Spelled::parse(Some(text)).is_ok())
}

/// Gives each locked input its witness: a signature from each of `keys` that its condition names, and the
/// preimage if it has a hash. Whether that is enough is for [`check`] to say.
///
/// After signing a SIG_ALL spend, do not reorder or change its inputs or outputs.
pub fn sign(
    inputs: &mut [Proof],
    outputs: &[BlindedMessage],
    quote: Option<&str>,
    keys: &[&SecretKey],
    preimage: Option<Hex<32>>,
) -> Result<(), Error> {
    for lock in locks(inputs)? {
        let is_named = |key: &&SecretKey| lock.condition.keys().any(|named| named.0[1..] == key.public()[1..]);
        let named: Vec<_> = keys.iter().copied().filter(is_named).collect();
        let digest = lock.digest(&Spend { inputs, outputs, quote });
        inputs[lock.input].witness = Some(Witness::new(&digest, &named, lock.condition.hash.and(preimage)).to_json());
    }
    Ok(())
}
