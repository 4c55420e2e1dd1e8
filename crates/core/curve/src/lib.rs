//! Blind signatures on secp256k1 (NUT-00), their proofs (NUT-12), and BIP-340 signatures.
//!
//! Batches go through a [`Backend`]; a client with one item uses [`wallet`]. Every result is a function of the
//! arguments, which is what lets any signer repeat a lost reply. Randomness serves only to check a batch all at once.
//!
//! ```
//! use tallow_curve::{Backend, Blinded, Coin, Point, SigningKey, wallet};
//!
//! let (backend, key) = (Backend::fastest(), SigningKey::new(&[7; 32]).unwrap());
//! let (secret, r) = (b"a coin's secret", [9; 32]);
//!
//! let b = wallet::blind(secret, &r).unwrap();
//! let signed = backend.sign(&[Blinded { key: &key, b: Point::parse(&b).unwrap() }]).unwrap()[0];
//! assert!(wallet::verify_proof(&key.public(), &b, &signed));
//! let c = wallet::unblind(&signed.c, &r, &key.public()).unwrap();
//!
//! let y = backend.hash_to_curve(&[secret])[0];
//! assert_eq!(backend.verify(&[Coin { key: &key, y, c }]), [true]);
//! ```

mod backend;
mod batched;
mod hashes;
mod items;
mod key;
mod library;
mod point;
mod proof;
mod scalar;
pub mod schnorr;
mod self_test;
#[cfg(test)]
mod tests;
pub mod wallet;

pub use backend::{Backend, Fault};
pub use items::{Blinded, Coin, Proven, Signed, Unblinding};
pub use key::SigningKey;
pub use point::{Point, PointBytes};
