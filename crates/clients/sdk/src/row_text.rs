//! A wallet's rows as the text that a [`Host`](crate::Host) stores.
//!
//! A row's key is stored in hex, and its value as a checksum and JSON. Neither SQLite nor IndexedDB promises to notice a changed
//! bit. A key can hold a coin's secret, so an encrypted row is stored under an alias, and its key is sealed with its value.

use crate::{Result, WalletError};
use tallow_wallet::{KeyError, Row, StorageKey};

const CHECKSUM_LETTERS: usize = 8;
/// What follows the checksum of an encrypted row. No JSON begins so.
const SEALED: &str = "sealed:";

fn checksum(name: &str, text: &str) -> String {
    format!("{:0CHECKSUM_LETTERS$x}", crc32fast::hash([name, text].concat().as_bytes()))
}

/// The checksum with which a stored value begins.
pub fn stored_checksum(value: &str) -> Option<u32> {
    u32::from_str_radix(value.get(..CHECKSUM_LETTERS)?, 16).ok()
}

pub fn damaged() -> WalletError {
    WalletError::StorageDamaged("the wallet's rows are damaged; restore it from its words, under another name".into())
}

pub fn encode((key, json): Row, storage_key: Option<&StorageKey>) -> (String, Option<String>) {
    let name = storage_key.map_or_else(|| const_hex::encode(&key), |it| const_hex::encode(it.alias(&key)));
    let text = json.map(|json| match storage_key {
        None => String::from_utf8(json).expect("JSON is UTF-8"),
        Some(storage_key) => {
            let row = [const_hex::encode(&key).as_bytes(), b" ", &json].concat();
            [SEALED, &const_hex::encode(storage_key.seal(name.as_bytes(), &row))].concat()
        }
    });
    let value = text.map(|text| checksum(&name, &text) + &text);
    (name, value)
}

pub fn decode((name, value): (String, String), storage_key: Option<&StorageKey>) -> Result<Row> {
    let checked = value.split_at_checked(CHECKSUM_LETTERS).filter(|(sum, text)| *sum == checksum(&name, text));
    let (_, text) = checked.ok_or_else(damaged)?;
    let unhex = |hex: &[u8]| const_hex::decode(hex).map_err(|_| damaged());
    match (text.strip_prefix(SEALED), storage_key) {
        (None, None) => Ok((unhex(name.as_bytes())?, Some(text.into()))),
        (None, Some(_)) => Err(KeyError::NotEncrypted.into()),
        (Some(_), None) => Err(KeyError::Missing.into()),
        (Some(sealed), Some(storage_key)) => {
            let row = storage_key.open(name.as_bytes(), &unhex(sealed.as_bytes())?).ok_or(KeyError::Wrong)?;
            let space = row.iter().position(|byte| *byte == b' ').ok_or_else(damaged)?;
            Ok((unhex(&row[..space])?, Some(row[space + 1..].into())))
        }
    }
}
