//! The key under which a wallet is encrypted at rest.
//!
//! Each piece is sealed with XChaCha20-Poly1305 under a random nonce, so copies of a wallet, and any number of wallets, can
//! share a key. Storage puts its own checksum on the sealed bytes. That tells damage from a key that does not fit.

use crate::random;
use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use chacha20poly1305::{XChaCha20Poly1305, XNonce};
use hmac::{Hmac, Mac};
use sha2::Sha256;
use std::str::FromStr;
use tallow_cashu::Hex;

const NONCE_BYTES: usize = 24;
const TAG_BYTES: usize = 16;

/// 32 random bytes, which are written as 64 hex digits.
#[derive(Clone)]
pub struct StorageKey {
    for_cipher: [u8; 32],
    for_aliases: [u8; 32],
}

/// Why a storage key cannot be used. The wallet is as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The text is not a key.
    #[error("a storage key is 64 random hex digits, such as `openssl rand -hex 32` prints")]
    Malformed,
    /// The wallet is encrypted, and none was given.
    #[error("the wallet is encrypted, and no storage key was given")]
    Missing,
    /// The wallet is encrypted under another.
    #[error("the wallet is encrypted under another storage key")]
    Wrong,
    /// One was given, so its owner believes that the wallet is encrypted.
    #[error("a storage key was given, but the wallet is not encrypted. The command `encrypt` does that for a folder")]
    NotEncrypted,
}

fn hmac(key: &[u8], text: &[u8]) -> [u8; 32] {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    mac.chain_update(text).finalize().into_bytes().into()
}

impl StorageKey {
    /// By how many bytes sealing makes a piece longer.
    pub(crate) const OVERHEAD: usize = NONCE_BYTES + TAG_BYTES;

    /// Reads the key for a folder from a file, which must lie outside that folder.
    #[cfg(feature = "native")]
    pub fn read(file: &std::path::Path, folder: &std::path::Path) -> anyhow::Result<Self> {
        use anyhow::{Context, ensure};
        let is_inside =
            file.canonicalize().is_ok_and(|file| folder.canonicalize().is_ok_and(|it| file.starts_with(it)));
        ensure!(!is_inside, "keep the storage key outside {}, or each copy of that has it too", folder.display());
        // The argument may be the key itself, so no message repeats it.
        ensure!(file.exists(), "there is no such file of a storage key; name the file, and not the key itself");
        crate::read_text(file)?.parse().with_context(|| format!("cannot use {}", file.display()))
    }

    /// Encrypts a piece. It opens only with the same `place`.
    pub fn seal(&self, place: &[u8], piece: &[u8]) -> Vec<u8> {
        let nonce = XNonce::from(*random().first_chunk::<NONCE_BYTES>().expect("it has 32 bytes"));
        let sealed = self.cipher().encrypt(&nonce, Payload { msg: piece, aad: place });
        [&nonce[..], &sealed.expect("a piece is far shorter than 256 GB")].concat()
    }

    /// Decrypts a piece, unless another key sealed it or it has been changed.
    pub fn open(&self, place: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, msg) = sealed.split_first_chunk::<NONCE_BYTES>()?;
        self.cipher().decrypt(&XNonce::from(*nonce), Payload { msg, aad: place }).ok()
    }

    /// Stands for a name that is secret itself, and is the same each time.
    pub fn alias(&self, name: &[u8]) -> [u8; 32] {
        hmac(&self.for_aliases, name)
    }

    fn cipher(&self) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new(&self.for_cipher.into())
    }
}

impl FromStr for StorageKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let Hex::<32>(key) = text.trim().parse().map_err(|_| KeyError::Malformed)?;
        let [for_cipher, for_aliases] = ["Tallow_Storage_Cipher_v1", "Tallow_Storage_Alias_v1"];
        Ok(Self { for_cipher: hmac(&key, for_cipher.as_bytes()), for_aliases: hmac(&key, for_aliases.as_bytes()) })
    }
}

impl std::fmt::Debug for StorageKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("StorageKey").finish_non_exhaustive()
    }
}
