//! The encryption of objects.
//!
//! An object is the magic, the version, a nonce, and its Borsh body under ChaCha20-Poly1305. Its name and version are
//! associated data, so no object can stand in for another.
//!
//! The nonce is a keyed hash of the name and the body. A random one would repeat in a process that is resumed twice from an
//! image of its memory, which is one of the faults that the archive is there for.

use crate::Error;
use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{fmt, io};
use tallow_cashu::Hex;
use tallow_protocol::Fingerprint;

const MAGIC: &[u8; 8] = b"TALLOWAR";
/// Version 3 has the same encodings, but release 0.7.0 must not take the new kinds of entry for damage.
const VERSION: u32 = 4;
/// The first version that only writers which look a whole [stride](crate::append::STRIDE) back can follow.
const VERSION_OF_STRIDES: u32 = 4;
pub(crate) const HEADER_BYTES: usize = MAGIC.len() + size_of::<u32>() + NONCE_LEN;
/// How much longer an object is than its body.
pub(crate) const OVERHEAD: usize = HEADER_BYTES + MAX_TAG_LEN;

/// What an object holds.
pub(crate) trait Body: BorshDeserialize {
    /// Reads it as release 0.5.0 wrote it.
    fn from_v1(bytes: &[u8]) -> io::Result<Self> {
        borsh::from_slice(bytes)
    }

    /// Reads it as release 0.6.0 wrote it.
    fn from_v2(bytes: &[u8]) -> io::Result<Self> {
        borsh::from_slice(bytes)
    }
}

/// The prefixes of a piece's rows.
impl Body for Vec<u64> {}
/// How far the log has got.
impl Body for tallow_protocol::Mark {}
/// A chunk of rows.
impl Body for Bytes {}

/// The key of an archive. Whoever has it and can write to the bucket can forge a restore.
pub struct Key {
    cipher: LessSafeKey,
    nonce_key: [u8; 32],
    fingerprint: Fingerprint,
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({})", self.fingerprint)
    }
}

impl Key {
    /// From 32 secret bytes.
    pub fn new(secret: &[u8; 32]) -> Self {
        let derive = |context| blake3::derive_key(context, secret);
        let cipher = UnboundKey::new(&CHACHA20_POLY1305, &derive("tallow v5 archive cipher"));
        Self {
            cipher: LessSafeKey::new(cipher.expect("the key has 32 bytes")),
            nonce_key: derive("tallow v5 archive nonces"),
            fingerprint: Hex(*derive("tallow v5 archive key fingerprint").first_chunk().expect("it has 32 bytes")),
        }
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    pub(crate) fn seal(&self, name: &str, body: &impl BorshSerialize) -> Bytes {
        self.seal_as(VERSION, name, body)
    }

    fn seal_as(&self, version: u32, name: &str, body: &impl BorshSerialize) -> Bytes {
        let mut bytes = [&MAGIC[..], &version.to_le_bytes(), &[0; NONCE_LEN]].concat();
        body.serialize(&mut bytes).expect("our own values can be encoded");
        let ((header, body), associated) = (bytes.split_at_mut(HEADER_BYTES), associated_data(version, name));
        let mut hasher = blake3::Hasher::new_keyed(&self.nonce_key);
        let hash = hasher.update(body).update(&associated).update(&associated.len().to_le_bytes()).finalize();
        let nonce = *hash.as_bytes().first_chunk().expect("it has 32 bytes");
        header[HEADER_BYTES - NONCE_LEN..].copy_from_slice(&nonce);
        let tag =
            self.cipher.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(associated), body);
        bytes.extend(tag.expect("an object is far below the cipher's limit").as_ref());
        bytes.into()
    }

    pub(crate) fn open<T: Body>(&self, name: &str, sealed: &[u8]) -> Result<T, Error> {
        let damaged = || Error::Damaged(name.into());
        let (version, rest) = sealed.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or_else(damaged)?;
        let (nonce, body) = rest.split_first_chunk().ok_or_else(damaged)?;
        let (version, nonce, mut body) =
            (u32::from_le_bytes(*version), Nonce::assume_unique_for_key(*nonce), body.to_vec());
        let body = self.cipher.open_in_place(nonce, Aad::from(associated_data(version, name)), &mut body);
        // The version is believed only once it is authentic, so damage to it is never taken for a later release.
        match body.map_err(|_| damaged())? {
            body if (3..=VERSION).contains(&version) => borsh::from_slice(body).map_err(|_| damaged()),
            body if version == 2 => T::from_v2(body).map_err(|_| damaged()),
            body if version == 1 => T::from_v1(body).map_err(|_| damaged()),
            _ => Err(Error::Version(name.into(), version)),
        }
    }
}

/// Whether release 0.7.0 and those before it refuse to write after the sound object that has this header.
pub(crate) fn shuts_out_old_writers(header: &[u8]) -> bool {
    header[MAGIC.len()..].first_chunk().is_some_and(|version| u32::from_le_bytes(*version) >= VERSION_OF_STRIDES)
}

fn associated_data(version: u32, name: &str) -> Vec<u8> {
    [&version.to_le_bytes(), name.as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn only_the_same_bytes_name_and_key_open(
            body in prop::collection::vec(any::<u8>(), 0..100),
            (at, flip) in (any::<prop::sample::Index>(), 1..=255u8),
        ) {
            let key = Key::new(&[1; 32]);
            let is_damaged = |key: &Key, name, bytes: &[u8]| matches!(key.open::<Bytes>(name, bytes), Err(Error::Damaged(_)));
            let mut sealed = key.seal("a", &body).to_vec();
            prop_assert_eq!(key.open::<Bytes>("a", &sealed).unwrap(), body);
            prop_assert!(is_damaged(&key, "b", &sealed) && is_damaged(&Key::new(&[2; 32]), "a", &sealed));
            prop_assert!(is_damaged(&key, "a", &sealed[..at.index(sealed.len())]));
            *at.get_mut(&mut sealed) ^= flip;
            prop_assert!(is_damaged(&key, "a", &sealed));
        }
    }

    #[test]
    fn no_two_contents_share_a_nonce_and_none_shows() {
        let key = Key::new(&[1; 32]);
        let [one, renamed, other] =
            [("a", "secret"), ("b", "secret"), ("a", "secres")].map(|(name, it)| key.seal(name, &it));
        assert!(one[..HEADER_BYTES] != renamed[..HEADER_BYTES] && one[..HEADER_BYTES] != other[..HEADER_BYTES]);
        assert!(one.windows(6).all(|window| window != b"secret"));
    }

    #[test]
    fn an_object_of_a_later_release_is_not_taken_for_damage() {
        let key = Key::new(&[1; 32]);
        assert!(matches!(key.open::<Bytes>("a", &key.seal_as(5, "a", &())), Err(Error::Version(_, 5))));
    }
}
