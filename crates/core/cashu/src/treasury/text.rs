//! The text form that quotes and deposit requests share.

use borsh::{BorshDeserialize, BorshSerialize};

/// Some text is not the quote id or deposit request that it should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// It does not have the form of one.
    #[error("not a {0} of this bank")]
    NotA(&'static str),
    /// It has the form of a deposit request, but not the right checksum.
    #[error("the deposit request is mistyped: its checksum is wrong")]
    Mistyped,
}

/// The text of a value whose first field is an amount: a prefix that names its kind and version, the amount in decimal, a
/// dash, and the rest of its Borsh encoding in hex.
pub(super) fn encode(prefix: &str, value: &impl BorshSerialize) -> String {
    let bytes = borsh::to_vec(value).expect("encoding to memory does not fail");
    let (amount, rest) = bytes.split_first_chunk().expect("the first field is an amount");
    format!("{prefix}{}-{}", u64::from_le_bytes(*amount), const_hex::encode(rest))
}

/// Undoes [`encode`]. Wallets sign the text of a quote, so no other spelling is accepted.
pub(super) fn decode<T: BorshSerialize + BorshDeserialize>(prefix: &str, text: &str) -> Option<T> {
    let (amount, rest) = text.strip_prefix(prefix)?.split_once('-')?;
    let amount = amount.parse::<u64>().ok()?.to_le_bytes();
    let value = borsh::from_slice(&[&amount[..], &const_hex::decode(rest).ok()?].concat()).ok()?;
    (encode(prefix, &value) == text).then_some(value)
}

/// Lets serde read and write a type as its text.
macro_rules! serde_as_text {
    ($type:ty) => {
        impl TryFrom<String> for $type {
            type Error = Unreadable;

            fn try_from(text: String) -> Result<Self, Unreadable> {
                text.parse()
            }
        }

        impl From<$type> for String {
            fn from(value: $type) -> Self {
                value.to_string()
            }
        }
    };
}
pub(super) use serde_as_text;
