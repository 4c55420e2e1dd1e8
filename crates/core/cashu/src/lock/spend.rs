//! The locks of a whole spend.

use sha2::{Digest as _, Sha256};
use std::sync::Arc;
use tallow_curve::schnorr::{Claim, SecretKey};

use super::binding::Named;
use super::condition::{Shown, is_point};
use super::secret::{Terms, split_at_nonce};
use super::witness::Spelled;
use super::{Condition, Error, Verifier, Witness, binding, readings, secret_digest};
use crate::{Backing, BlindedMessage, Digest, Hex, Point, Proof};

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
    condition: Arc<Condition>,
    /// Whether its keys must sign the [message for a moved coin](binding::moved_digest).
    is_moved: bool,
}

/// One lock of a spend with its witness, read but not yet verified.
#[derive(Debug)]
pub struct Attempt {
    condition: Arc<Condition>,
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
        self.opens_at_with(&is_point, verify)
    }

    /// Every key that the lock names.
    pub fn keys(&self) -> impl Iterator<Item = &Point> {
        self.condition.keys()
    }

    fn opens_at_with(&self, is_point: &dyn Fn(&Point) -> bool, verify: Verifier) -> Result<u64, Error> {
        self.condition.check_keys(is_point)?;
        let opens_at = self.condition.opens_at(&Shown { witness: &self.witness, digest: &self.digest, verify });
        opens_at.map_err(|error| if error == Error::NotMet { self.fault } else { error })
    }

    /// Of a lock that is open, the key that opened it, unless none or several signed.
    pub fn opener(&self, verify: Verifier) -> Option<Point> {
        self.condition.opener(&Shown { witness: &self.witness, digest: &self.digest, verify })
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
        self.judge_with(log_time, &is_point, verify)
    }

    /// The same, for a caller that has found out in a batch which of its [keys](Self::keys) are points of the curve.
    pub fn judge_with(&self, log_time: u64, is_point: &dyn Fn(&Point) -> bool, verify: Verifier) -> Verdict {
        match self.opens_at_with(is_point, verify) {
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
    Locks::read(spend.inputs).attempts(spend)
}

/// The locks of a spend's inputs, each read once. Its methods must be given those same inputs.
#[derive(Debug)]
pub struct Locks(Vec<LockedInput>);

#[derive(Debug)]
struct LockedInput {
    index: usize,
    named: Named,
    condition: Result<Arc<Condition>, Error>,
}

impl Locks {
    /// Reads each secret that is [a condition](super::is_condition), well formed or not.
    pub fn read(inputs: &[Proof]) -> Self {
        // The coins of one payment differ only in their nonces, so the rest is read once.
        let mut last: Option<(&str, Arc<Condition>)> = None;
        let read = |index: usize| {
            let input = &inputs[index];
            let usual = split_at_nonce(&input.secret);
            let locked = |nonce: &str, condition| {
                let named = Named::by(nonce, &input.id, input.amount);
                let condition = if named == Named::OtherAmount { Err(Error::Twin) } else { condition };
                Some(LockedInput { index, named, condition })
            };
            if let (Some((nonce, rest)), Some((last_rest, condition))) = (usual, &last)
                && rest == *last_rest
            {
                return locked(nonce, Ok(condition.clone()));
            }
            match Terms::parse(&input.secret).transpose()? {
                Ok(terms) => {
                    let condition = terms.condition().map(Arc::new);
                    last = usual.map(|(_, rest)| rest).zip(condition.clone().ok());
                    locked(&terms.nonce, condition)
                }
                Err(error) => Some(LockedInput { index, named: Named::Nothing, condition: Err(error) }),
            }
        };
        Self((0..inputs.len()).filter_map(read).collect())
    }

    /// Whether every input is a bearer coin.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a witness must cover the whole spend. The first lock tells, since a spend that mixes flags never opens.
    pub fn has_sig_all(&self) -> bool {
        self.0.first().is_some_and(|input| input.condition.as_ref().is_ok_and(|it| it.sig_all))
    }

    /// The indexes of the locked inputs that are not [bound](super::is_bound), and so may have a twin.
    pub fn unbound(&self) -> impl Iterator<Item = usize> {
        self.0.iter().filter(|input| input.named == Named::Nothing).map(|input| input.index)
    }

    /// See [`attempts`].
    pub fn attempts(&self, spend: &Spend) -> Result<Vec<Attempt>, Error> {
        let attempt = |lock: Lock| {
            let (witness, fault) = match Witness::parse(spend.inputs[lock.input].witness.as_deref()) {
                Ok(witness) => (witness, if lock.is_moved { Error::Moved } else { Error::NotMet }),
                Err(error) => (Witness::default(), error),
            };
            Attempt { digest: lock.digest(spend), condition: lock.condition, witness, fault }
        };
        let locks = self.to_open(spend.inputs)?;
        if self.has_sig_all() && readings::has_another(spend) {
            return Err(Error::Ambiguous);
        }
        Ok(locks.into_iter().map(attempt).collect())
    }

    fn to_open(&self, inputs: &[Proof]) -> Result<Vec<Lock>, Error> {
        let mut locks = Vec::with_capacity(self.0.len());
        for LockedInput { index, condition, named } in &self.0 {
            let mut lock = Lock { input: *index, condition: condition.clone()?, is_moved: false };
            if lock.condition.sig_all {
                let terms = Terms::parse(&inputs[lock.input].secret)?.expect("it was read as a lock");
                // An earlier input with these terms would have ended the loop, so if all agree this is the first.
                for other in inputs {
                    if !Terms::parse(&other.secret)?.is_some_and(|other| other.agree(&terms)) {
                        return Err(Error::MixedSigAll);
                    }
                }
                let has_twin = self.0.iter().any(|input| input.named == Named::OtherAmount);
                return if has_twin { Err(Error::Twin) } else { Ok(vec![lock]) };
            }
            if *named == Named::OtherKeyset {
                (lock.condition, lock.is_moved) = (binding::moved_condition(&lock.condition).into(), true);
            }
            locks.push(lock);
        }
        Ok(locks)
    }

    /// See [`witness_to_record`].
    pub fn witness_to_record<'a>(&self, inputs: &'a [Proof], index: usize) -> Option<&'a str> {
        let place = self.0.binary_search_by_key(&index, |input| input.index).ok();
        kept_witness(inputs, index, place.map(|place| self.0[place].condition.as_ref().is_ok_and(|it| it.sig_all)))
    }
}

impl Lock {
    fn digest(&self, spend: &Spend) -> Digest {
        let coin = &spend.inputs[self.input];
        let usual = if self.condition.sig_all { spend.digest() } else { secret_digest(&coin.secret) };
        if self.is_moved { binding::moved_digest(&usual, &coin.id) } else { usual }
    }
}

impl Spend<'_> {
    /// What the keys of a SIG_ALL spend sign. Points are spelled in lower case, however they were sent.
    pub fn digest(&self) -> Digest {
        let mut message = Sha256::new();
        for input in self.inputs {
            message.update(&input.secret);
            message.update(match input.backing {
                Backing::Coin(c) | Backing::Recoup { c, .. } => c.to_string(),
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
    let terms = Terms::parse(&inputs[index].secret).transpose();
    kept_witness(inputs, index, terms.map(|terms| terms.and_then(|it| it.condition()).is_ok_and(|it| it.sig_all)))
}

/// `sig_all` is `None` for a bearer coin.
fn kept_witness(inputs: &[Proof], index: usize, sig_all: Option<bool>) -> Option<&str> {
    let Some(sig_all) = sig_all else {
        return inputs[index].witness.as_deref().filter(|text| Witness::is_mark(text));
    };
    // Wallets parse the witnesses in a status, and one that they cannot read might spoil it all.
    inputs[if sig_all { 0 } else { index }]
        .witness
        .as_deref()
        .filter(|text| Spelled::parse(Some(text)).is_ok_and(|it| it.has_field()))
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
    for lock in Locks::read(inputs).to_open(inputs)? {
        let is_named = |key: &&SecretKey| lock.condition.keys().any(|named| named.0[1..] == key.public()[1..]);
        let named: Vec<_> = keys.iter().copied().filter(is_named).collect();
        let digest = lock.digest(&Spend { inputs, outputs, quote });
        inputs[lock.input].witness = Some(Witness::new(&digest, &named, lock.condition.hash.and(preimage)).to_json());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeysetId;

    proptest::proptest! {
        #[test]
        fn a_lock_is_read_beside_its_neighbours_as_it_is_alone(
            coins in proptest::collection::vec((1..3u64, 0..3u64, proptest::option::of((0..200usize, "[0aA\"\\\\é]?"))), 1..8),
        ) {
            let (id, key) = (KeysetId::V2(Hex([1; 33])), Hex(SecretKey::new(&[1; 32]).unwrap().public()));
            let input = |(amount, bound_to, damage): (u64, u64, Option<(usize, String)>)| {
                let nonce = if bound_to == 0 { [7; 32] } else { binding::bind_nonce([7; 32], &id, bound_to) };
                let mut secret = Condition::to_key(key).with_refund(9, key).to_secret(&nonce).unwrap();
                damage.inspect(|(place, text)| secret.replace_range(*place..=*place, text));
                Proof { id, amount, secret, backing: Backing::Coin(key), witness: None }
            };
            let inputs: Vec<_> = coins.into_iter().map(input).collect();
            let read = |inputs: &[Proof]| Locks::read(inputs).0.into_iter().map(|it| (it.named, it.condition));
            assert_eq!(Vec::from_iter(read(&inputs)), Vec::from_iter(inputs.chunks(1).flat_map(read)));
        }
    }
}
