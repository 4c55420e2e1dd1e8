//! The tokens that were out, or being made, when the folder was copied. Its original may have taken them back, so the bank is
//! asked before one is handed over again.

use crate::orders::{Error, Key, Shop};

fn row(key: Key) -> String {
    format!("unchecked in a copy {}", key.id())
}

/// Notes every open payment.
pub fn add_all(shop: &mut Shop) -> Result<(), Error> {
    let mut open = Vec::from_iter(shop.working().map(|(key, _)| key));
    open.extend(shop.unsettled()?.into_iter().map(|(key, _)| key));
    open.into_iter().filter(|key| matches!(key, Key::Out(_))).try_for_each(|key| add(shop, key))
}

/// Notes one payment.
pub fn add(shop: &mut Shop, key: Key) -> Result<(), Error> {
    shop.set_remark(&row(key), &())
}

pub(super) fn has(shop: &mut Shop, key: Key) -> Result<bool, Error> {
    Ok(shop.remark(&row(key))? == Some(()))
}

pub(super) fn remove(shop: &mut Shop, key: Key) -> Result<(), Error> {
    shop.remove_remark(&row(key))
}
