//! The client's side of the scheme, one item at a time.
//!
//! `r` is a blinding factor: a big-endian number from 1 to n - 1, as all but 2^-128 of random strings are. `public` is
//! the bank's key for the denomination. An invalid factor or point gives `None` or `false`.

use crate::scalar::Secret;
use crate::{Point, PointBytes, Proven, Signed, Unblinding, library};

/// The point Y by which the bank knows the coin with this secret.
pub fn hash_to_curve(secret: &[u8]) -> PointBytes {
    library::hash_to_curve(secret).to_bytes()
}

/// The blinded message B_ = Y + r·G.
pub fn blind(secret: &[u8], r: &[u8; 32]) -> Option<PointBytes> {
    Some(library::blind(&(library::hash_to_curve(secret), *r))?.to_bytes())
}

/// The coin's signature C = C_ - r·A, from the blind signature C_.
pub fn unblind(c: &PointBytes, r: &[u8; 32], public: &PointBytes) -> Option<PointBytes> {
    Some(library::unblind(&Unblinding { c: Point::parse(c)?, r: *r, public: Point::parse(public)? })?.to_bytes())
}

/// Whether the bank signed the blinded message `b` with its published key, and so cannot tell this coin from others.
pub fn verify_proof(public: &PointBytes, b: &PointBytes, signed: &Signed) -> bool {
    let [Some(public), Some(b), Some(c)] = [public, b, &signed.c].map(Point::parse) else { return false };
    library::proof_holds(&Proven { public, b, c, e: signed.e, s: signed.s })
}

/// Whether a received coin with signature `c` is genuine, given the proof and the blinding factor that came with it.
/// It may still be spent.
pub fn verify_coin(
    public: &PointBytes,
    secret: &[u8],
    c: &PointBytes,
    e: &[u8; 32],
    s: &[u8; 32],
    r: &[u8; 32],
) -> bool {
    let reblinded = || {
        let public = Point::parse(public)?;
        let b = library::blind(&(library::hash_to_curve(secret), *r))?;
        let c = library::add(&Point::parse(c)?, &library::multiply(&public, &Secret::new(r)?)?)?;
        Some(Proven { public, b, c, e: *e, s: *s })
    };
    reblinded().is_some_and(|proof| library::proof_holds(&proof))
}
