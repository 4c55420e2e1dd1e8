//! What the server keeps about a shop beside its money, in a row of that shop's.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallow_cashu::Hex;
use tallow_wallet::cli::Line;
use tallow_wallet::{Error, Shop};
use url::Url;

const ROW: &str = "merchant profile";
const NAME_BYTES_MAX: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct Profile {
    /// The same for all shops of a partition.
    pub line: Line,
    pub key_digest: Hex<32>,
    /// The highest number of any [key](crate::keys) that it has made or been shown.
    #[serde(default)]
    pub key_number: u64,
    pub webhook: Option<Webhook>,
    /// Where customers are to send their transfers. Without it the shop has no teller.
    pub teller: Option<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Webhook {
    pub url: Url,
    pub secret: Hex<32>,
}

impl Profile {
    pub fn of(shop: &mut Shop) -> Result<Self, Error> {
        shop.remark(ROW)?.ok_or_else(|| Error::Damaged("it is not a merchant's".into()))
    }

    pub fn save(&self, shop: &mut Shop) -> Result<(), Error> {
        shop.set_remark(ROW, self)
    }
}

impl Webhook {
    /// The secret as the libraries for Standard Webhooks take it.
    pub fn shown_secret(&self) -> String {
        format!("whsec_{}", BASE64_STANDARD.encode(self.secret.0))
    }
}

/// Keys are compared by their digests, so the time that this takes tells nothing about them.
pub fn key_digest(key: &str) -> Hex<32> {
    Hex(Sha256::digest(key).into())
}

/// A name needs no escaping in a URL.
pub fn parse_name(name: &str) -> Result<String, String> {
    let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
    (is_plain && name.len() <= NAME_BYTES_MAX && name.starts_with(char::is_alphanumeric)).then(|| name.into()).ok_or(
        format!(
            "a shop's name has 1 to {NAME_BYTES_MAX} of a-z, A-Z, 0-9, - _ and . and begins with a letter or digit"
        ),
    )
}
