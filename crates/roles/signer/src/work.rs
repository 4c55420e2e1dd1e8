//! The cryptography, as pure functions from a batch of items to one result each.

use crate::Secrets;
use crate::keyring::{KeyName, Keyring};
use crate::queue::{Item, SIGN_WEIGHT};
use crate::task::Deal;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use tallow_cashu::{Digest, Hex, Proof, Signature, lock};
use tallow_curve::{Backend, Blinded, Coin, Fault, Point, Signed, schnorr};
use tallow_protocol::message::encoded::Shape;
use tallow_protocol::message::operation::{Operation, USUAL_PAIRS_MAX};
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
    /// The same for the first input of a small swap that has so many inputs, and locks on some. If this coin is genuine, the
    /// job also tries all of those locks, which saves the swap a third wait for a thread.
    SecretAndLocks(Arc<Operation>, usize, KeyName),
    /// The output that became the recouped input with this index, if its factor is true.
    Origin(Arc<Operation>, usize),
    /// A serial or an output.
    Point(Table, tallow_cashu::Point),
    /// A point that is only tested for being on the curve, which needs no square root. It gives [`Decoded::TESTED`].
    Test(tallow_cashu::Point),
}

/// A point on the curve, and the key under which it is recorded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Decoded {
    pub point: Point,
    pub key: Key,
    /// Whether it is the serial of a coin that the bank signed, or the origin that a valid factor gives.
    pub is_genuine: bool,
    /// For [`Raw::SecretAndLocks`], whether every lock of the swap is known to be open, whatever the time.
    pub are_locks_open: bool,
}

impl Decoded {
    /// Says that some point is on the curve, and nothing else of it.
    const TESTED: Self = Self { point: Point::GENERATOR, key: Key([0; _]), is_genuine: false, are_locks_open: false };
}

/// Something that must hold before a spend is claimed.
#[derive(Debug)]
pub(crate) enum Check {
    /// One of these keys signed one of these digests.
    Signature { keys: Vec<tallow_cashu::Point>, digests: Vec<Digest>, signature: Option<Signature> },
    /// A witness meets its condition now. Only with `names_opener` can the result be [`Checked::OpenedBy`].
    Lock { attempt: Box<lock::Attempt>, log_time: Timestamp, names_opener: bool },
}

// Weights follow the time that an item takes in a batch, so that every job is about as long as another.
const DECODE_WEIGHT: usize = 1;
const VERIFY_WEIGHT: usize = 3;
/// A BIP-340 signature, made or checked.
const SCHNORR_WEIGHT: usize = 32;
/// A lock with at most [`USUAL_PAIRS_MAX`] pairs of key and signature. Its first pair nearly always opens it.
const LOCK_WEIGHT: usize = 8;

impl Item for Raw {
    fn weight(&self) -> usize {
        match self {
            Self::Point(..) | Self::Test(_) => DECODE_WEIGHT,
            Self::Secret(..) | Self::Origin(..) => DECODE_WEIGHT + VERIFY_WEIGHT,
            Self::SecretAndLocks(_, input_count, _) => DECODE_WEIGHT + VERIFY_WEIGHT + input_count * LOCK_WEIGHT,
        }
    }
}

/// About what a swap weighs before its read, and after its commit.
pub(crate) fn weights_of(Shape { inputs, outputs, is_locked }: Shape) -> [usize; 2] {
    let (inputs, outputs) = (inputs as usize, outputs as usize);
    let each_input = DECODE_WEIGHT + VERIFY_WEIGHT + if is_locked { LOCK_WEIGHT } else { 0 };
    [inputs * each_input + outputs * DECODE_WEIGHT, outputs * SIGN_WEIGHT]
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
            Self::Lock { attempt, .. } => LOCK_WEIGHT + SCHNORR_WEIGHT * attempt.work().saturating_sub(USUAL_PAIRS_MAX),
        }
    }
}

impl Check {
    /// That the treasury signed a digest.
    pub fn treasury(view: &View, digest: Digest, signature: Signature) -> Self {
        Self::Signature { keys: view.treasury_keys.clone(), digests: vec![digest], signature: Some(signature) }
    }

    fn judge(&self, off_curve: &BTreeSet<tallow_cashu::Point>, verify: lock::Verifier) -> Checked {
        match self {
            Self::Signature { .. } => {
                let mut claims = Vec::new();
                self.add_claims(&mut claims);
                if claims.iter().any(verify) { Checked::Holds } else { Checked::Forged }
            }
            Self::Lock { attempt, log_time, names_opener } => {
                match attempt.judge_with(*log_time, &|key| !off_curve.contains(key), verify) {
                    lock::Verdict::Unlocked if *names_opener => {
                        attempt.opener(verify).map_or(Checked::Holds, Checked::OpenedBy)
                    }
                    verdict => verdict.into(),
                }
            }
        }
    }

    /// The first that [`Self::add_claims`] lists.
    fn first_claim(&self) -> Option<schnorr::Claim> {
        match self {
            Self::Signature { keys, digests, signature } => Some(schnorr::Claim {
                public: keys.first()?.0,
                digest: digests.first()?.0,
                signature: signature.as_ref()?.0,
            }),
            Self::Lock { attempt, .. } => attempt.claims().next(),
        }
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
    /// The lock is open, and needed only this key.
    OpenedBy(tallow_cashu::Point),
    Forged,
    /// The lock opens at this second.
    NotYet(Timestamp),
    Locked(lock::Error),
}

impl From<lock::Verdict> for Checked {
    fn from(verdict: lock::Verdict) -> Self {
        match verdict {
            lock::Verdict::Unlocked => Self::Holds,
            lock::Verdict::NotYet { from } => Self::NotYet(from),
            lock::Verdict::Refused(error) => Self::Locked(error),
        }
    }
}

impl Tools {
    /// `None` for an encoding that is not on the curve.
    pub fn decode(&self, items: &[Raw]) -> Vec<Option<Decoded>> {
        let (mut inputs, mut encodings) = (Vec::with_capacity(items.len()), Vec::with_capacity(items.len()));
        let (mut recouped, mut tested) = (Vec::new(), Vec::new());
        for item in items {
            match item {
                Raw::Origin(operation, index) => recouped.push(&Deal::expect(operation).inputs()[*index]),
                Raw::Secret(operation, index, key) => inputs.push((&Deal::expect(operation).inputs()[*index], *key)),
                Raw::SecretAndLocks(operation, _, key) => inputs.push((&Deal::expect(operation).inputs()[0], *key)),
                Raw::Point(_, point) => encodings.push(point.0),
                Raw::Test(point) => tested.push(point.0),
            }
        }
        let mut inputs = self.serials(&inputs).into_iter();
        let mut origins = self.origins(&recouped).into_iter();
        let mut parsed = self.backend.parse(&encodings).into_iter();
        let mut tested = self.backend.are_points(&tested).into_iter();
        let decode = |item: &Raw| {
            let (table, (point, is_genuine)) = match item {
                Raw::Secret(..) | Raw::SecretAndLocks(..) => (Table::Serials, inputs.next()?),
                Raw::Test(_) => return tested.next()?.then_some(Decoded::TESTED),
                Raw::Origin(..) => (Table::Outputs, origins.next()?),
                // A fault in a square root could give the point's negative, whose signature would pass every check.
                Raw::Point(table, sent) => (*table, (parsed.next()?.filter(|it| it.to_bytes() == sent.0)?, false)),
            };
            Some(Decoded { point, key: self.secrets.record_key(table, &point), is_genuine, are_locks_open: false })
        };
        let mut decoded: Vec<_> = items.iter().map(decode).collect();
        self.try_locks(items, &mut decoded);
        decoded
    }

    /// Marks the swaps whose locks are all open from the first second on. Any other swap has its locks judged after its read.
    fn try_locks(&self, items: &[Raw], decoded: &mut [Option<Decoded>]) {
        let (mut swaps, mut checks) = (Vec::new(), Vec::new());
        for (item, decoded) in items.iter().zip(decoded) {
            if let (Raw::SecretAndLocks(operation, ..), Some(first @ Decoded { is_genuine: true, .. })) =
                (item, decoded)
                && let Some(attempts) = Deal::expect(operation).usual_lock_attempts()
            {
                swaps.push((first, attempts.len()));
                let check = |attempt| Check::Lock { attempt: Box::new(attempt), log_time: 0, names_opener: false };
                checks.extend(attempts.into_iter().map(check));
            }
        }
        if checks.is_empty() {
            return;
        }
        let mut results = &self.check(&checks)[..];
        for (first, count) in swaps {
            let own = results.split_off(..count).expect("each lock has its result");
            first.are_locks_open = own.iter().all(|result| *result == Checked::Holds);
        }
    }

    /// Blinds each secret again with its factor, and says whether that is a valid one.
    fn origins(&self, inputs: &[&Proof]) -> Vec<(Point, bool)> {
        if inputs.is_empty() {
            return Vec::new();
        }
        let ys = self.backend.hash_to_curve(&Vec::from_iter(inputs.iter().map(|input| input.secret.as_bytes())));
        let factors = inputs.iter().map(|input| input.backing.factor().expect("only a recoup has an origin").0);
        let blinded = self.backend.blind(&Vec::from_iter(ys.iter().copied().zip(factors)));
        blinded.into_iter().zip(ys).map(|(b, y)| (b.unwrap_or(y), b.is_some())).collect()
    }

    /// The serial of each input, and whether the input is a coin that its key signed.
    fn serials(&self, inputs: &[(&Proof, KeyName)]) -> Vec<(Point, bool)> {
        let ys = self.backend.hash_to_curve(&Vec::from_iter(inputs.iter().map(|(input, _)| input.secret.as_bytes())));
        let coin = |(&(input, key), &y): (&(&Proof, KeyName), &Point)| {
            input.backing.coin().map(|c| Coin { key: self.keyring.key(key), y, c: c.0 })
        };
        let coins: Vec<_> = inputs.iter().zip(&ys).map(coin).collect();
        let mut verdicts = self.backend.verify(&Vec::from_iter(coins.iter().flatten().copied())).into_iter();
        ys.into_iter().zip(coins).map(|(y, coin)| (y, coin.is_some() && verdicts.next() == Some(true))).collect()
    }

    /// Verifies the first pair of key and signature of each item in one batch, and then the other pairs of those items that
    /// this leaves open. An item's verdict never depends on which round gave it.
    pub fn check(&self, items: &[Check]) -> Vec<Checked> {
        let off_curve = self.keys_off_curve(items);
        let firsts: Vec<_> = items.iter().map(Check::first_claim).collect();
        let mut verdicts =
            self.backend.verify_signatures(&Vec::from_iter(firsts.iter().flatten().copied())).into_iter();
        let (mut results, mut open, mut claims) = (Vec::with_capacity(items.len()), Vec::new(), Vec::new());
        for (index, (item, first)) in items.iter().zip(&firsts).enumerate() {
            let holds = first.is_some_and(|claim| verdicts.next().flatten().unwrap_or_else(|| claim.holds()));
            let needs_more = Cell::new(false);
            results.push(item.judge(&off_curve, &|claim| {
                needs_more.set(needs_more.get() || Some(claim) != first.as_ref());
                holds && !needs_more.get()
            }));
            if needs_more.get() {
                open.push((index, holds, item.add_claims(&mut claims)));
            }
        }
        let mut verdicts: Vec<_> = claims.iter().zip(self.backend.verify_signatures(&claims)).collect();
        let mut later = &mut verdicts[..];
        for (index, first_holds, count) in open {
            let own = later.split_off_mut(..count).expect("each claim has a place");
            own[0].1 = Some(first_holds);
            results[index] = items[index].judge(&off_curve, &|claim| {
                own.iter().find(|(other, _)| *other == claim).and_then(|(_, it)| *it).unwrap_or_else(|| claim.holds())
            });
        }
        results
    }

    fn keys_off_curve(&self, items: &[Check]) -> BTreeSet<tallow_cashu::Point> {
        let attempts =
            items.iter().filter_map(|it| if let Check::Lock { attempt, .. } = it { Some(attempt) } else { None });
        let mut keys = Vec::new();
        for Hex(key) in attempts.flat_map(|attempt| attempt.keys()) {
            // The coins of one payment are neighbours, and have the same keys.
            if !keys.iter().rev().take(USUAL_PAIRS_MAX).any(|known| known == key) {
                keys.push(*key);
            }
        }
        let verdicts = self.backend.are_points(&keys).into_iter().zip(keys);
        verdicts.filter(|(is_point, _)| !is_point).map(|(_, key)| Hex(key)).collect()
    }

    pub fn sign(&self, items: &[(KeyName, Point)]) -> Result<Vec<Signed>, Fault> {
        let outputs: Vec<_> = items.iter().map(|&(key, b)| Blinded { key: self.keyring.key(key), b }).collect();
        self.backend.sign(&outputs)
    }

    pub fn attest(&self, receipts: &[Digest]) -> Vec<Signature> {
        let key =
            self.secrets.receipt_secret(&self.keyring.receipt_key(&self.secrets)).expect("a keyring has only our keys");
        key.sign_all(receipts.iter().map(|digest| digest.0), self.backend).into_iter().map(Hex).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::lock::{Condition, Signers, Witness};
    use tallow_cashu::{Backing, KeysetId};

    /// A lock of one to three keys with a refund key, at times off the curve, and a witness signed by any few keys.
    fn any_lock(random: &mut fastrand::Rng) -> Check {
        let mut keys = [1, 2, 3, 4, 5].map(|byte| schnorr::SecretKey::new(&[byte; 32]).unwrap());
        random.shuffle(&mut keys);
        let (count, public) = (random.usize(1..=3), keys.each_ref().map(|key| Hex(key.public())));
        let payee = Signers { keys: public[..count].to_vec(), needed: random.usize(1..=count) };
        let condition = Condition { payee, ..Condition::to_key(public[0]) }.with_refund(10, public[3]);
        let mut secret = condition.to_secret(&[random.u8(..); 32]).unwrap();
        if random.u8(..8) == 0 {
            secret = secret.replace(&public[random.usize(..4)].to_string(), &format!("02{:064x}", 5));
        }
        let signers: Vec<_> = (0..random.usize(..4)).map(|_| &keys[random.usize(..5).min(random.usize(..5))]).collect();
        let witness = Some(Witness::new(&lock::secret_digest(&secret), &signers, None).to_json());
        let input =
            Proof { id: KeysetId::V2(Hex([1; 33])), amount: 1, secret, backing: Backing::Coin(public[0]), witness };
        let attempt = lock::attempts(&lock::Spend { inputs: &[input], outputs: &[], quote: None }).unwrap().remove(0);
        Check::Lock { attempt: Box::new(attempt), log_time: random.u64(5..15), names_opener: false }
    }

    #[test]
    fn a_lock_gets_the_verdict_in_a_batch_that_the_library_gives_it_alone() {
        let (mut random, mut seen) = (fastrand::Rng::with_seed(1), BTreeSet::new());
        let secrets = Arc::new(Secrets::new([1; 32], [2; 32], Vec::new()));
        for count in [1, 3, 5, 40, 400] {
            let items: Vec<_> = (0..count).map(|_| any_lock(&mut random)).collect();
            let alone = |item: &Check| {
                let Check::Lock { attempt, log_time, .. } = item else { unreachable!() };
                Checked::from(attempt.judge(*log_time, &schnorr::Claim::holds))
            };
            let expected: Vec<_> = items.iter().map(alone).collect();
            for backend in Backend::all() {
                assert_eq!(
                    Tools { backend, secrets: secrets.clone(), keyring: Arc::default() }.check(&items),
                    expected
                );
            }
            seen.extend(expected.iter().map(|verdict| format!("{verdict:?}")));
        }
        assert_eq!(seen.len(), 4, "open, not yet, not met and malformed: {seen:?}");
    }
}
