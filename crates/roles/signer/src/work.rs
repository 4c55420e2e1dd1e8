//! The cryptography, as pure functions from a batch of items to one result each.

use crate::Secrets;
use crate::keyring::{KeyName, Keyring};
use crate::queue::Item;
use crate::task::Deal;
use std::sync::Arc;
use tallow_cashu::{Backing, Digest, Hex, Proof, Signature, lock};
use tallow_curve::{Backend, Blinded, Coin, Fault, Point, Signed, schnorr};
use tallow_protocol::message::operation::Operation;
use tallow_protocol::{Key, Table, Timestamp, View};

/// What a computation needs beside its items.
#[derive(Clone, Debug)]
pub(crate) struct Tools {
    pub backend: Backend,
    pub secrets: Arc<Secrets>,
    pub keyring: Arc<Keyring>,
}

/// Something that a client sent, to be turned into a point.
#[derive(Debug)]
pub(crate) enum Raw {
    /// The secret of the operation's input with this index. A coin is also verified against the key, which saves its
    /// payment a second wait for a thread.
    Secret(Arc<Operation>, usize, KeyName),
    /// A serial or an output.
    Point(Table, tallow_cashu::Point),
}

impl Raw {
    pub fn is_secret(&self) -> bool {
        matches!(self, Self::Secret(..))
    }
}

/// A point on the curve, and the key under which it is recorded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Decoded {
    pub point: Point,
    pub key: Key,
    /// Whether it is the serial of a coin that the bank signed.
    pub is_genuine: bool,
}

/// Something that must hold before a spend is claimed.
#[derive(Debug)]
pub(crate) enum Check {
    /// One of these keys signed one of these digests.
    Signature { keys: Vec<tallow_cashu::Point>, digests: Vec<Digest>, signature: Option<Signature> },
    /// A witness meets its condition now.
    Lock { attempt: Box<lock::Attempt>, log_time: Timestamp },
}

// Weights follow the time that an item takes in a batch, so that every job is about as long as another.
const DECODE_WEIGHT: usize = 1;
const VERIFY_WEIGHT: usize = 3;
pub(crate) const SIGN_WEIGHT: usize = 12;
/// A BIP-340 signature, made or checked.
const SCHNORR_WEIGHT: usize = 32;

impl Item for Raw {
    fn weight(&self) -> usize {
        DECODE_WEIGHT + if self.is_secret() { VERIFY_WEIGHT } else { 0 }
    }
}

/// An output to sign.
impl Item for (KeyName, Point) {
    fn weight(&self) -> usize {
        SIGN_WEIGHT
    }
}

/// A receipt to sign.
impl Item for Digest {
    fn weight(&self) -> usize {
        SCHNORR_WEIGHT
    }
}

impl Item for Check {
    fn weight(&self) -> usize {
        match self {
            Self::Signature { .. } => SCHNORR_WEIGHT,
            Self::Lock { attempt, .. } => SCHNORR_WEIGHT * attempt.work().max(1),
        }
    }
}

impl Check {
    /// That the treasury signed a digest.
    pub fn treasury(view: &View, digest: Digest, signature: Signature) -> Self {
        Self::Signature { keys: view.treasury_keys.clone(), digests: vec![digest], signature: Some(signature) }
    }

    /// Lists every BIP-340 check that it may need, and returns how many those are.
    fn add_claims(&self, claims: &mut Vec<schnorr::Claim>) -> usize {
        let before = claims.len();
        match self {
            Self::Signature { signature: None, .. } => {}
            Self::Signature { keys, digests, signature: Some(Hex(signature)) } => {
                for key in keys {
                    let claim =
                        |digest: &Digest| schnorr::Claim { public: key.0, digest: digest.0, signature: *signature };
                    claims.extend(digests.iter().map(claim));
                }
            }
            Self::Lock { attempt, .. } => claims.extend(attempt.claims()),
        }
        claims.len() - before
    }
}

/// The result of a [`Check`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Checked {
    Holds,
    Forged,
    /// The lock opens at this second.
    NotYet(Timestamp),
    Locked(lock::Error),
}

impl Tools {
    /// `None` for an encoding that is not on the curve.
    pub fn decode(&self, items: &[Raw]) -> Vec<Option<Decoded>> {
        let (mut inputs, mut encodings) = (Vec::with_capacity(items.len()), Vec::with_capacity(items.len()));
        for item in items {
            match item {
                Raw::Secret(operation, index, key) => inputs.push((&Deal::expect(operation).inputs()[*index], *key)),
                Raw::Point(_, point) => encodings.push(point.0),
            }
        }
        let mut inputs = self.serials(&inputs).into_iter();
        let mut parsed = self.backend.parse(&encodings).into_iter();
        let decode = |item: &Raw| {
            let (table, (point, is_genuine)) = match item {
                Raw::Secret(..) => (Table::Serials, inputs.next()?),
                // A fault in a square root could give the point's negative, whose signature would pass every check.
                Raw::Point(table, sent) => (*table, (parsed.next()?.filter(|it| it.to_bytes() == sent.0)?, false)),
            };
            Some(Decoded { point, key: self.secrets.record_key(table, &point), is_genuine })
        };
        items.iter().map(decode).collect()
    }

    /// The serial of each input, and whether the input is a coin that its key signed.
    fn serials(&self, inputs: &[(&Proof, KeyName)]) -> Vec<(Point, bool)> {
        let ys = self.backend.hash_to_curve(&Vec::from_iter(inputs.iter().map(|(input, _)| input.secret.as_bytes())));
        let coin = |(&(input, key), &y): (&(&Proof, KeyName), &Point)| match input.backing {
            Backing::Coin(c) => Some(Coin { key: self.keyring.key(key), y, c: c.0 }),
            Backing::Note(_) => None,
        };
        let coins: Vec<_> = inputs.iter().zip(&ys).map(coin).collect();
        let mut verdicts = self.backend.verify(&Vec::from_iter(coins.iter().flatten().copied())).into_iter();
        ys.into_iter().zip(coins).map(|(y, coin)| (y, coin.is_some() && verdicts.next() == Some(true))).collect()
    }

    pub fn check(&self, items: &[Check]) -> Vec<Checked> {
        let mut claims = Vec::new();
        let counts: Vec<_> = items.iter().map(|item| item.add_claims(&mut claims)).collect();
        let verdicts: Vec<_> = claims.iter().zip(self.backend.verify_signatures(&claims)).collect();
        let (mut later, signed) = (&verdicts[..], |valid| if valid { Checked::Holds } else { Checked::Forged });
        let check = |(item, count): (&Check, usize)| {
            let own = later.split_off(..count).expect("each claim has a place");
            let verify = |claim: &schnorr::Claim| {
                own.iter().find(|(other, _)| *other == claim).and_then(|(_, it)| *it).unwrap_or_else(|| claim.holds())
            };
            match item {
                Check::Signature { .. } => signed(own.iter().any(|(claim, _)| verify(claim))),
                Check::Lock { attempt, log_time } => match attempt.judge(*log_time, &verify) {
                    lock::Verdict::Unlocked => Checked::Holds,
                    lock::Verdict::NotYet { from } => Checked::NotYet(from),
                    lock::Verdict::Refused(error) => Checked::Locked(error),
                },
            }
        };
        items.iter().zip(counts).map(check).collect()
    }

    pub fn sign(&self, items: &[(KeyName, Point)]) -> Result<Vec<Signed>, Fault> {
        let outputs: Vec<_> = items.iter().map(|&(key, b)| Blinded { key: self.keyring.key(key), b }).collect();
        self.backend.sign(&outputs)
    }

    pub fn attest(&self, receipts: &[Digest]) -> Vec<Signature> {
        receipts.iter().map(|digest| Hex(self.secrets.receipts.sign(&digest.0))).collect()
    }
}
