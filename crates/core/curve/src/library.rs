//! Curve arithmetic on the `secp256k1` crate, one item at a time.
//!
//! Secret scalars meet only its constant-time routines, which are ECDH and key generation. `PublicKey::mul_tweak` and
//! `add_exp_tweak` take variable time and are kept for public scalars.

use secp256k1::{PublicKey, Scalar, ecdh};

use crate::backend::Arithmetic;
use crate::hashes::Candidates;
use crate::proof::Draft;
use crate::scalar::Secret;
use crate::{Blinded, Coin, Point, PointBytes, Proven, Unblinding};

pub(crate) struct Library;

impl Arithmetic for Library {
    fn name(&self) -> &'static str {
        "library"
    }

    fn hash_to_curve(&self, secrets: &[&[u8]]) -> Vec<Point> {
        secrets.iter().map(|secret| hash_to_curve(secret)).collect()
    }

    fn parse(&self, encodings: &[PointBytes]) -> Vec<Option<Point>> {
        encodings.iter().map(Point::parse).collect()
    }

    fn verify(&self, coins: &[Coin]) -> Vec<Option<bool>> {
        coins.iter().map(|coin| Some(multiply(&coin.y, coin.key.secret())?.is_encoded_by(&coin.c))).collect()
    }

    fn draft(&self, outputs: &[Blinded]) -> Vec<Option<Draft>> {
        let draft = |Blinded { key, b }: &Blinded| {
            let c = multiply(b, key.secret())?;
            let nonce = key.nonce(b, &c);
            Draft::new(key, c, &nonce, [multiply_generator(&nonce), multiply(b, &nonce)?])
        };
        outputs.iter().map(draft).collect()
    }

    fn audit(&self, drafts: &[(Blinded, Draft)]) -> Vec<Option<bool>> {
        let sound =
            |(output, draft): &(_, Draft)| draft.checked_nonce(output).is_some() && proof_holds(&draft.proven(output));
        drafts.iter().map(sound).map(Some).collect()
    }

    fn blind(&self, items: &[(Point, [u8; 32])]) -> Vec<Option<Point>> {
        items.iter().map(blind).collect()
    }

    fn unblind(&self, items: &[Unblinding]) -> Vec<Option<Point>> {
        items.iter().map(unblind).collect()
    }

    fn verify_proofs(&self, proofs: &[Proven]) -> Vec<Option<bool>> {
        proofs.iter().map(proof_holds).map(Some).collect()
    }

    fn wipe_stack(&self) {
        zeroize::zeroize_stack::<{ 16 << 10 }>();
    }
}

pub(crate) fn hash_to_curve(secret: &[u8]) -> Point {
    let mut candidates = Candidates::new(secret);
    loop {
        if let Some(point) = Point::parse(&candidates.draw()) {
            return point;
        }
    }
}

pub(crate) fn multiply_generator(scalar: &Secret) -> Point {
    Point::from_library(PublicKey::from_secret_key(scalar.library()))
}

pub(crate) fn multiply(point: &Point, scalar: &Secret) -> Option<Point> {
    Some(Point { xy: ecdh::shared_secret_point(&point.to_library()?, scalar.library()) })
}

/// `None` if the sum is the point at infinity.
pub(crate) fn add(p: &Point, q: &Point) -> Option<Point> {
    p.to_library()?.combine(&q.to_library()?).ok().map(Point::from_library)
}

pub(crate) fn blind((y, r): &(Point, [u8; 32])) -> Option<Point> {
    add(y, &multiply_generator(&Secret::new(r)?))
}

pub(crate) fn unblind(Unblinding { c, r, public }: &Unblinding) -> Option<Point> {
    add(c, &multiply(&Point::from_library(public.to_library()?.negate()), &Secret::new(r)?)?)
}

/// Takes variable time. An e or s that is zero or out of range fails.
pub(crate) fn proof_holds(proof: &Proven) -> bool {
    let commitments = || {
        let (e, s) = (Scalar::from_be_bytes(proof.e).ok()?, Scalar::from_be_bytes(proof.s).ok()?);
        let minus_e_times = |point: Point| point.to_library()?.negate().mul_tweak(&e).ok();
        let r1 = minus_e_times(proof.public)?.add_exp_tweak(&s).ok()?;
        let r2 = minus_e_times(proof.c)?.combine(&proof.b.to_library()?.mul_tweak(&s).ok()?).ok()?;
        Some([r1, r2].map(Point::from_library))
    };
    commitments().is_some_and(|commitments| proof.holds_with(commitments))
}
