//! How a [`Condition`] is spelled in a coin's secret.

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use smallvec::SmallVec;

use super::Error::{self, Malformed};
use super::binding::Named;
use super::condition::is_point;
use super::object::{Object, Text};
use super::{Condition, Signers, binding};
use crate::limits::SECRET_BYTES_MAX;
use crate::{Digest, Hex, KeysetId, Point};

/// A later locktime is "not a valid time", and so permanent. JavaScript wallets draw the line here too.
const LOCKTIME_MAX: u64 = (1 << 53) - 1;

/// Whether the secret is a spending condition, or an attempt at one. Such a coin is never a bearer coin.
///
/// It counts if it starts like a JSON array and mentions P2PK or HTLC, in either case and with any letters escaped. If a
/// damaged condition were taken for a plain secret, its payer could show it to a payee as locked and then spend it. Any
/// other secret is plain, as NUT-10 has it for the kinds that a mint does not support.
pub fn is_condition(secret: &str) -> bool {
    secret.starts_with(r#"["P2PK""#)
        || secret.trim_start_matches(|c: char| c.is_whitespace() || c == '\u{feff}').starts_with('[') && {
            let text = unescape(secret).to_lowercase();
            text.contains("p2pk") || text.contains("htlc")
        }
}

/// Replaces each `\uXXXX` by its character. A JSON parser is no use here, since the text may be damaged.
fn unescape(text: &str) -> String {
    let mut pieces = text.split("\\u");
    let mut plain = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let letter = |digits| char::from_u32(u32::from_str_radix(digits, 16).ok()?);
        match piece.split_at_checked(4).and_then(|(digits, rest)| Some((letter(digits)?, rest))) {
            Some((letter, rest)) => {
                plain.push(letter);
                plain.push_str(rest);
            }
            None => plain.extend(["\\u", piece]),
        }
    }
    plain
}

/// Whether the secret is a lock that [names](super::bind_nonce) a keyset and an amount, and so can have no twin.
pub fn is_bound(secret: &str) -> bool {
    matches!(Terms::parse(secret), Ok(Some(terms)) if terms.is_bound())
}

/// Fails if the secret is a lock that [names](super::bind_nonce) another keyset or amount, or cannot be read. A payee
/// must not take such a coin.
pub fn check_binding(secret: &str, keyset: &KeysetId, amount: u64) -> Result<(), Error> {
    match Terms::parse(secret)?.map(|terms| Named::by(&terms.nonce, keyset, amount)) {
        Some(Named::OtherKeyset | Named::OtherAmount) => Err(Error::Twin),
        Some(Named::Nothing | Named::ThisCoin) | None => Ok(()),
    }
}

/// What the keys of a coin sign, unless it is SIG_ALL.
pub fn secret_digest(secret: &str) -> Digest {
    Hex(Sha256::digest(secret).into())
}

/// The nonce of a secret that begins as most wallets' do, and all that follows it.
pub(super) fn split_at_nonce(secret: &str) -> Option<(&str, &str)> {
    let (nonce, rest) = secret.strip_prefix(r#"["P2PK",{"nonce":""#)?.split_at_checked(64)?;
    (const_hex::check_raw(nonce) && rest.starts_with('"')).then_some((nonce, rest))
}

#[derive(Serialize, Deserialize)]
struct Body<S, T> {
    nonce: S,
    data: S,
    #[serde(skip_serializing_if = "Option::is_none")]
    tags: Option<Vec<T>>,
}

/// A NUT-10 secret.
pub(super) struct Terms<'a> {
    pub(super) nonce: Text<'a>,
    kind: Text<'a>,
    data: Text<'a>,
    tags: Vec<SmallVec<[Text<'a>; 2]>>,
}

impl<'a> Terms<'a> {
    /// `None` for a plain secret.
    pub(super) fn parse(secret: &'a str) -> Result<Option<Self>, Error> {
        if !is_condition(secret) {
            return Ok(None);
        }
        if secret.len() > SECRET_BYTES_MAX {
            return Err(Error::SecretTooLong);
        }
        let (kind, Object(Body { nonce, data, tags })) = serde_json::from_str(secret)
            .map_err(|_| Malformed("it is not [kind, {nonce, data, tags}] with strings throughout"))?;
        let tags: Vec<SmallVec<[Text; 2]>> = tags.unwrap_or_default();
        if tags.iter().any(|tag| tag.is_empty() || tag.iter().any(|text| text.is_empty())) {
            return Err(Malformed("a tag, or a string in one, is empty"));
        }
        Ok(Some(Self { nonce, kind, data, tags }))
    }

    pub(super) fn is_bound(&self) -> bool {
        binding::bound(&self.nonce).is_some()
    }

    /// Whether they differ only in their nonces, as the inputs of a SIG_ALL spend must.
    pub(super) fn agree(&self, other: &Self) -> bool {
        (&self.kind, &self.data, &self.tags) == (&other.kind, &other.data, &other.tags)
    }

    /// What the terms mean. This does no curve arithmetic, so the keys are yet to be checked against the curve.
    pub(super) fn condition(&self) -> Result<Condition, Error> {
        let listed = self.tag("pubkeys")?;
        let (hash, own_key) = match &*self.kind {
            "P2PK" => (None, Some(&self.data)),
            "HTLC" => (Some(self.data.parse().map_err(|_| Malformed("the hash is not 64 hex digits"))?), None),
            _ => return Err(Malformed("its kind is neither P2PK nor HTLC")),
        };
        let mut payee = signers(own_key.into_iter().chain(listed.unwrap_or_default()), self.tag("n_sigs")?)?;
        // Only a hash lock can lack keys. Wallets read an empty `pubkeys` tag as no tag, and accept the lock on its preimage.
        if payee.keys.is_empty() {
            payee.needed = 0;
        }

        // An empty refund tag is a path that nobody can take, which is not the same as no tag.
        let refund_keys = self.tag("refund")?;
        let refund = signers(refund_keys.unwrap_or_default().iter(), self.tag("n_sigs_refund")?)?;
        let refund = if refund_keys.is_some() { refund } else { Signers::anyone() };

        let locktime = self.tag("locktime")?.and_then(number).filter(|&time| time <= LOCKTIME_MAX);
        let sig_all = match self.tag("sigflag")? {
            None => false,
            Some([flag]) if &**flag == "SIG_INPUTS" => false,
            Some([flag]) if &**flag == "SIG_ALL" => true,
            Some(_) => return Err(Malformed("sigflag is neither SIG_INPUTS nor SIG_ALL")),
        };
        Ok(Condition { hash, payee, locktime, refund, sig_all })
    }

    /// The values of a tag that may appear once. Tags that nobody asks for may repeat.
    fn tag(&self, name: &str) -> Result<Option<&[Text<'a>]>, Error> {
        let mut found = self.tags.iter().filter_map(|tag| tag.split_first()).filter(|(key, _)| &***key == name);
        match (found.next(), found.next()) {
            (first, None) => Ok(first.map(|(_, values)| values)),
            (_, Some(_)) => Err(Malformed("a tag is repeated")),
        }
    }
}

/// The tag's only value, if it is all digits. `parse` alone would allow a plus sign.
fn number(values: &[Text]) -> Option<u64> {
    match values {
        [text] if text.bytes().all(|byte| byte.is_ascii_digit()) => text.parse().ok(),
        _ => None,
    }
}

fn signers<'a>(texts: impl Iterator<Item = &'a Text<'a>>, threshold: Option<&[Text]>) -> Result<Signers, Error> {
    let mut keys: Vec<Point> = Vec::new();
    for text in texts {
        let key: Point = text.parse().map_err(|_| Malformed("a key is not 66 hex digits"))?;
        // A signature does not depend on the tag, so 02x and 03x are one signer.
        if keys.iter().any(|earlier| earlier.0[1..] == key.0[1..]) {
            return Err(Malformed("a key appears twice in one path"));
        }
        keys.push(key);
    }
    let needed = match threshold {
        None => 1,
        Some(values) => number(values)
            .and_then(|needed| usize::try_from(needed).ok())
            .filter(|needed| (1..=keys.len()).contains(needed))
            .ok_or(Malformed("a number of signatures is not between 1 and the number of keys"))?,
    };
    Ok(Signers { keys, needed })
}

impl Condition {
    /// The condition in a secret, or `None` for a bearer coin. An error means that the coin can never be spent, so a
    /// payee must not accept it.
    pub fn parse(secret: &str) -> Result<Option<Self>, Error> {
        let Some(terms) = Terms::parse(secret)? else { return Ok(None) };
        let condition = terms.condition()?;
        condition.check_keys(&is_point)?;
        Ok(Some(condition))
    }

    /// A secret with this condition. The nonce must be unique and unguessable, as a plain secret is. Pass it
    /// through [`bind_nonce`](super::bind_nonce), or a cheap twin can use the coin up.
    ///
    /// The result is parsed back before it is returned, since a mistake here would burn a coin.
    pub fn to_secret(&self, nonce: &[u8; 32]) -> Result<String, Error> {
        let (kind, data, listed) = match (self.hash, self.payee.keys.as_slice()) {
            (Some(hash), keys) => ("HTLC", hash.to_string(), keys),
            (None, [first, rest @ ..]) => ("P2PK", first.to_string(), rest),
            (None, []) => return Err(Malformed("it has neither a hash nor a payee's key")),
        };
        let threshold = |signers: &Signers| (signers.needed > 1).then_some(signers.needed);
        let tags: Vec<_> = [
            tag("pubkeys", listed),
            tag("n_sigs", threshold(&self.payee)),
            tag("locktime", self.locktime),
            tag("refund", &self.refund.keys),
            tag("n_sigs_refund", threshold(&self.refund)),
            tag("sigflag", self.sig_all.then_some("SIG_ALL")),
        ]
        .into_iter()
        .filter(|tag| tag.len() > 1)
        .collect();
        let body = Body { nonce: Hex(*nonce).to_string(), data, tags: (!tags.is_empty()).then_some(tags) };
        let secret = serde_json::to_string(&(kind, body)).expect("strings always serialize");
        if Self::parse(&secret)?.as_ref() != Some(self) {
            return Err(Malformed("its locktime or a number of signatures is out of range"));
        }
        Ok(secret)
    }
}

fn tag(name: &str, values: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    [name.to_owned()].into_iter().chain(values.into_iter().map(|value| value.to_string())).collect()
}
