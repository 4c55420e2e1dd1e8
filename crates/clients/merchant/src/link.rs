//! What stands for an order in its public URL.
//!
//! A link has the terms on which the bank decides the order, so a server that has lost the order can still ask about it.
//! It also has a tag, so that a guess is refused without troubling the wallet. The tag comes from the seed, and a restored
//! shop has the same links.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use borsh::{BorshDeserialize, BorshSerialize};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tallow_wallet::{Id, Seed};

const TAG_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub id: Id,
    pub amount: u64,
    pub expires_at: Option<u64>,
}

/// Writes and reads one shop's links.
#[derive(Clone)]
pub struct Links(Hmac<Sha256>);

impl Links {
    pub fn new(seed: &Seed) -> Self {
        Self(hmac(&seed.0.0).chain_update("Tallow_OrderLink_v1"))
    }

    pub fn write(&self, link: Link) -> String {
        let mut bytes = borsh::to_vec(&link).expect("writing to memory cannot fail");
        bytes.extend_from_slice(&self.0.clone().chain_update(&bytes).finalize().into_bytes()[..TAG_BYTES]);
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn read(&self, text: &str) -> Option<Link> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (link, tag) = bytes.split_last_chunk::<TAG_BYTES>()?;
        self.0.clone().chain_update(link).verify_truncated_left(tag).ok()?;
        borsh::from_slice(link).ok()
    }
}

impl PartialEq for Links {
    fn eq(&self, other: &Self) -> bool {
        self.0.clone().finalize() == other.0.clone().finalize()
    }
}

pub fn hmac(key: &[u8]) -> Hmac<Sha256> {
    Hmac::new_from_slice(key).expect("HMAC takes a key of any length")
}
