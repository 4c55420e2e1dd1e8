//! What a lock means, and what a witness proves about it.

use sha2::{Digest as _, Sha256};
use tallow_curve::schnorr::Claim;

use super::{Error, Witness};
use crate::{Digest, Point};

/// Says whether a signature is valid.
pub type Verifier<'a> = &'a dyn Fn(&Claim) -> bool;

/// A witness, and how to check its signatures.
pub(super) struct Shown<'a> {
    pub witness: &'a Witness,
    pub digest: &'a Digest,
    pub verify: Verifier<'a>,
}

/// Who may spend a coin. There are two paths: the payee's is always open, and the refund opens after the locktime.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Condition {
    /// If set, the payee must also show 32 bytes with this SHA-256.
    pub hash: Option<Digest>,
    /// Who must sign on the payee's path.
    pub payee: Signers,
    /// The last second of Unix time in which the refund is closed. Without one it never opens.
    pub locktime: Option<u64>,
    /// Who must sign on the refund path.
    pub refund: Signers,
    /// Whether signatures cover the whole spend, and so cannot be used with other outputs.
    pub sig_all: bool,
}

/// So many of these keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signers {
    /// No two have the same x.
    pub keys: Vec<Point>,
    /// How many of the keys must sign.
    pub needed: usize,
}

/// A way to spend a locked coin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// With the payee's keys, and the preimage if there is a hash.
    Payee,
    /// After the locktime, with the refund keys if there are any.
    Refund,
}

/// What a witness proves. For each path that it meets, the keys of that path that signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// `None` if the witness does not meet the payee's path.
    pub payee: Option<Vec<Point>>,
    /// `None` if the witness does not meet the refund path, or the coin has no locktime.
    pub refund: Option<Vec<Point>>,
}

impl Evidence {
    /// The path by which the coin went, given that the bank accepted this witness.
    ///
    /// `None` if the witness meets neither path, or meets both with signatures. A refund that needs no key is met by
    /// every witness, so it counts only when the payee's path is not met.
    pub fn path(&self) -> Option<Path> {
        match (&self.payee, self.refund.as_deref()) {
            (Some(_), None | Some([])) => Some(Path::Payee),
            (None, Some(_)) => Some(Path::Refund),
            (Some(_), Some(_)) | (None, None) => None,
        }
    }
}

impl Signers {
    /// No signature is needed.
    pub fn anyone() -> Self {
        Self { keys: Vec::new(), needed: 0 }
    }

    /// This key must sign.
    pub fn one(key: Point) -> Self {
        Self { keys: vec![key], needed: 1 }
    }

    /// The first `wanted` keys that signed, if they are enough. One key counts once, however often it signs.
    fn signed(&self, wanted: usize, shown: &Shown) -> Option<Vec<Point>> {
        let has_signed = |key: &Point| shown.witness.claims(key, shown.digest).any(|claim| (shown.verify)(&claim));
        let keys: Vec<_> = self.keys.iter().copied().filter(has_signed).take(wanted).collect();
        (keys.len() >= self.needed).then_some(keys)
    }
}

impl Condition {
    /// Only this key can ever spend the coin.
    pub fn to_key(payee: Point) -> Self {
        Self { hash: None, payee: Signers::one(payee), locktime: None, refund: Signers::anyone(), sig_all: false }
    }

    /// The coin needs the preimage of `hash`, and the signatures of `payee`.
    pub fn to_hash(hash: Digest, payee: Signers) -> Self {
        Self { hash: Some(hash), payee, locktime: None, refund: Signers::anyone(), sig_all: false }
    }

    /// After `locktime`, `payer` can spend the coin too.
    pub fn with_refund(self, locktime: u64, payer: Point) -> Self {
        Self { locktime: Some(locktime), refund: Signers::one(payer), ..self }
    }

    /// Judges a witness offline. `digest` is the coin's [`secret_digest`](super::secret_digest), or for SIG_ALL the
    /// [digest of the spend](super::Spend::digest).
    pub fn evidence(&self, digest: &Digest, witness: &Witness) -> Evidence {
        let shown = Shown { witness, digest, verify: &Claim::holds };
        Evidence {
            payee: self.payee_signed(usize::MAX, &shown),
            refund: self.locktime.and_then(|_| self.refund.signed(usize::MAX, &shown)),
        }
    }

    /// The first second in which this witness spends the coin.
    pub(super) fn opens_at(&self, shown: &Shown) -> Result<u64, Error> {
        if self.payee_signed(self.payee.needed, shown).is_some() {
            return Ok(0);
        }
        match self.locktime {
            Some(last) if self.refund.signed(self.refund.needed, shown).is_some() => Ok(last + 1),
            _ => Err(Error::NotMet),
        }
    }

    /// The key with which this witness meets a path, if no other key of that path has signed.
    pub(super) fn opener(&self, shown: &Shown) -> Option<Point> {
        let keys = self.payee_signed(usize::MAX, shown).or_else(|| self.refund.signed(usize::MAX, shown))?;
        if let [key] = keys[..] { Some(key) } else { None }
    }

    /// The most signature checks that `opens_at` may need. Looking at a key counts as one.
    ///
    /// A witness does not say which key made which signature, so each pair may have to be tried.
    pub(super) fn work(&self, witness: &Witness) -> usize {
        self.keys().count() * witness.signatures.len().max(1)
    }

    pub(super) fn check_keys(&self, is_point: &dyn Fn(&Point) -> bool) -> Result<(), Error> {
        let valid = self.keys().all(is_point);
        valid.then_some(()).ok_or(Error::Malformed("a key is not a compressed point of the curve"))
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = &Point> {
        self.payee.keys.iter().chain(&self.refund.keys)
    }

    fn payee_signed(&self, wanted: usize, shown: &Shown) -> Option<Vec<Point>> {
        let is_opened =
            |hash: Digest| shown.witness.preimage.is_some_and(|preimage| Sha256::digest(preimage.0) == hash.0);
        self.hash.is_none_or(is_opened).then(|| self.payee.signed(wanted, shown))?
    }
}

pub(super) fn is_point(key: &Point) -> bool {
    tallow_curve::Point::parse(&key.0).is_some()
}
