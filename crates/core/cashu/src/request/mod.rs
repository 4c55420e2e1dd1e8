//! Payment requests (NUT-18), in CBOR (`creqA`) and in the compact form for QR codes (NUT-26, `CREQB1`).

mod compact;
mod payload;

pub use payload::PaymentPayload;

use crate::token::{BASE64, decode_base64};
use base64::Engine;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

const PREFIX: &str = "creqA";
const POST: &str = "post";

/// Each is a key and its values.
pub type Tags = Vec<Vec<String>>;

/// What a payee asks for. `Display` writes the `creqA` form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PaymentRequest {
    /// The payer repeats it in its [`PaymentPayload`].
    #[serde(rename = "i", skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// What the payee gets. The payer adds the fee of its coins.
    #[serde(rename = "a", skip_serializing_if = "Option::is_none")]
    pub amount: Option<u64>,
    /// The currency unit.
    #[serde(rename = "u", skip_serializing_if = "Option::is_none")]
    pub unit: Option<String>,
    /// Whether it is to be paid only once.
    #[serde(rename = "s", skip_serializing_if = "Option::is_none")]
    pub single_use: Option<bool>,
    /// The URLs of the banks whose coins it takes. None means any.
    #[serde(rename = "m", skip_serializing_if = "Vec::is_empty", deserialize_with = "or_empty")]
    pub mints: Vec<String>,
    /// Whether it takes those of other banks too.
    #[serde(rename = "mp", skip_serializing_if = "Option::is_none")]
    pub takes_other_mints: Option<bool>,
    /// If there are any, the payer's bank must melt by one of these.
    #[serde(rename = "sm", skip_serializing_if = "Vec::is_empty", deserialize_with = "or_empty")]
    pub methods: Vec<Method>,
    /// A note for the payer.
    #[serde(rename = "d", skip_serializing_if = "Option::is_none")]
    pub description: Option<String>,
    /// How to deliver the token, best first. With none, the payer hands it over.
    #[serde(rename = "t", skip_serializing_if = "Vec::is_empty", deserialize_with = "or_empty")]
    pub transports: Vec<Transport>,
    /// How the coins are to be locked.
    #[serde(rename = "nut10", skip_serializing_if = "Option::is_none")]
    pub lock: Option<RequestedLock>,
}

/// A way to melt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Method {
    /// Its name.
    #[serde(rename = "mn")]
    pub name: String,
    /// What a payer adds whose bank is not listed.
    #[serde(rename = "mf", skip_serializing_if = "Option::is_none")]
    pub fee: Option<u64>,
}

/// A way to deliver a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transport {
    /// `post` or `nostr`.
    #[serde(rename = "t")]
    pub kind: String,
    /// The URL of a `post`. That of any other kind is left empty when the compact form is read.
    #[serde(rename = "a")]
    pub target: String,
    /// More about it.
    #[serde(rename = "g", default, skip_serializing_if = "Vec::is_empty", deserialize_with = "or_empty")]
    pub tags: Tags,
}

/// A NUT-10 secret without its nonce.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestedLock {
    /// `P2PK` or `HTLC`.
    #[serde(rename = "k")]
    pub kind: String,
    /// The key or the hash, in hex.
    #[serde(rename = "d")]
    pub data: String,
    /// Its further terms.
    #[serde(rename = "t", default, skip_serializing_if = "Vec::is_empty", deserialize_with = "or_empty")]
    pub tags: Tags,
}

/// Why a request cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The text is something else.
    #[error("this holds no payment request: one starts with \"creqA\" or \"creqb1\"")]
    NotARequest,
    /// It does not decode.
    #[error("the payment request is damaged or cut short")]
    Damaged,
    /// It has only a `nutroot` lock.
    #[error("the payment request asks for coins of a version 3 keyset, which no Tallow bank has")]
    Nutroot,
}

/// Some wallets write a null for a list that they leave out.
fn or_empty<'de, T: Deserialize<'de>, D: serde::Deserializer<'de>>(list: D) -> Result<Vec<T>, D::Error> {
    Option::deserialize(list).map(Option::unwrap_or_default)
}

/// The first value of the tag with this key.
pub fn tag<'a>(tags: &'a Tags, key: &str) -> Option<&'a str> {
    tags.iter().find(|tag| tag.first().is_some_and(|it| it == key))?.get(1).map(String::as_str)
}

impl Transport {
    /// An HTTP POST of a [`PaymentPayload`].
    pub fn post(url: &str, tags: Tags) -> Self {
        Self { kind: POST.into(), target: url.into(), tags }
    }
}

impl PaymentRequest {
    /// Its first HTTP transport.
    pub fn post(&self) -> Option<&Transport> {
        self.transports.iter().find(|transport| transport.kind == POST)
    }

    fn from_cbor(bytes: &[u8]) -> Option<(Self, bool)> {
        #[derive(Deserialize)]
        struct Newer {
            nutroot: Option<IgnoredAny>,
        }
        let (Newer { nutroot }, mut rest) = (ciborium::from_reader(bytes).ok()?, bytes);
        let request = ciborium::from_reader(&mut rest).ok()?;
        rest.is_empty().then_some((request, nutroot.is_some()))
    }
}

impl fmt::Display for PaymentRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut cbor = Vec::new();
        ciborium::into_writer(self, &mut cbor).map_err(|_| fmt::Error)?;
        write!(f, "{PREFIX}{}", BASE64.encode(cbor))
    }
}

impl FromStr for PaymentRequest {
    type Err = RequestError;

    /// Reads either form. White space is ignored anywhere, since mail and terminals wrap long lines.
    fn from_str(text: &str) -> Result<Self, RequestError> {
        let text: String = text.split_whitespace().collect();
        let text = text.strip_prefix("cashu://").or(text.strip_prefix("cashu:")).unwrap_or(&text);
        let read = match text.split_at_checked(PREFIX.len()) {
            Some((prefix, rest)) if prefix.eq_ignore_ascii_case(PREFIX) => {
                decode_base64(rest).and_then(|bytes| Self::from_cbor(&bytes))
            }
            Some((prefix, _)) if prefix.eq_ignore_ascii_case(compact::PREFIX.as_str()) => compact::read(text),
            _ => return Err(RequestError::NotARequest),
        };
        let (request, has_nutroot) = read.ok_or(RequestError::Damaged)?;
        if has_nutroot && request.lock.is_none() { Err(RequestError::Nutroot) } else { Ok(request) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::option::of;
    use proptest::prelude::*;

    fn requests() -> impl Strategy<Value = PaymentRequest> {
        let tags = || vec(vec(".{0,20}", 1..4), 0..3);
        let method = (".*", any::<Option<u64>>()).prop_map(|(name, fee)| Method { name, fee });
        let transport = (".*", tags()).prop_map(|(url, tags)| Transport::post(&url, tags));
        let lock = ("P2PK|HTLC", ".*", tags()).prop_map(|(kind, data, tags)| RequestedLock { kind, data, tags });
        let texts = (of(".*"), of("sat|[a-z]{0,5}"), vec(".*", 0..3), of(".{0,900}"));
        (texts, any::<(Option<u64>, [Option<bool>; 2])>(), vec(method, 0..3), vec(transport, 0..3), of(lock)).prop_map(
            |((id, unit, mints, description), (amount, [single_use, takes_other_mints]), methods, transports, lock)| {
                PaymentRequest {
                    id,
                    amount,
                    unit,
                    single_use,
                    mints,
                    takes_other_mints,
                    methods,
                    description,
                    transports,
                    lock,
                }
            },
        )
    }

    proptest! {
        #[test]
        fn a_request_reads_back_in_both_forms_and_not_when_cut_short(request in requests(), place: prop::sample::Index) {
            let compact = request.to_compact().unwrap();
            for text in [request.to_string(), compact.to_lowercase(), compact] {
                let (head, tail) = text.split_at(place.index(text.len()));
                assert_eq!(format!(" {head}\r\n{tail}").parse(), Ok(request.clone()));
                assert!(head.parse::<PaymentRequest>().is_err());
            }
        }

        #[test]
        fn no_text_panics_the_reader(text in "(creqA|creqb1|CREQB1|).*", bytes: Vec<u8>) {
            for request in [text, format!("creqA{}", BASE64.encode(bytes))].iter().flat_map(|it| it.parse::<PaymentRequest>()) {
                assert_eq!(request.to_string().parse(), Ok(request));
            }
        }
    }

    #[test]
    fn nulls_and_unknown_fields_are_passed_over_but_a_lock_is_not() {
        let read = |json: serde_json::Value| {
            let mut cbor = Vec::new();
            ciborium::into_writer(&json, &mut cbor).unwrap();
            format!("creqA{}", base64::prelude::BASE64_STANDARD.encode(cbor)).parse::<PaymentRequest>()
        };
        let plain = PaymentRequest { amount: Some(7), ..PaymentRequest::default() };
        assert_eq!(read(serde_json::json!({"a": 7, "m": null, "t": null, "nutroot": null, "x": [1]})), Ok(plain));
        assert_eq!(read(serde_json::json!({"a": 7, "nutroot": {"k": "02"}})), Err(RequestError::Nutroot));
    }
}
