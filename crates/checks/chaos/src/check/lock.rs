//! The locks that the recorder makes: one key or one hash, and perhaps a locktime with one refund key.

use crate::crypto::{Hex, Point, Schnorr, is_signed, sha256};
use serde::Deserialize;

#[derive(Deserialize)]
struct Lock {
    data: String,
    tags: Vec<(String, String)>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Witness {
    signatures: Vec<Schnorr>,
    preimage: Option<Hex<32>>,
}

/// From which second on `witness` allows the coin to be spent, if it ever does.
pub fn opens_at(secret: &str, witness: Option<&str>) -> Option<u64> {
    let Ok((kind, lock)) = serde_json::from_str::<(String, Lock)>(secret) else { return Some(0) };
    let witness: Witness = witness.and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default();
    let is_signed_by = |key: &str| {
        let (key, message) = (const_hex::decode_to_array(key).map(Hex), sha256(&[secret.as_bytes()]));
        key.is_ok_and(|key: Point| witness.signatures.iter().any(|signature| is_signed(key, message, *signature)))
    };
    let is_open = match kind.as_str() {
        "HTLC" => witness.preimage.is_some_and(|preimage| sha256(&[&preimage.0]).to_string() == lock.data),
        _ => is_signed_by(&lock.data),
    };
    let tag = |name| lock.tags.iter().find(|tag| tag.0 == name).map(|tag| tag.1.as_str());
    if is_open { Some(0) } else { tag("locktime")?.parse().ok().filter(|_| tag("refund").is_none_or(is_signed_by)) }
}
