//! The tokens that `receive` has begun and not reported as cleared. Without `--order`, only these can give status 0.

use crate::orders::{Error, Key, Shop, Standing};
use std::collections::BTreeSet;

const REMARK: &str = "unreported";

pub fn has(shop: &mut Shop, key: Key) -> Result<bool, Error> {
    Ok(all(shop)?.contains(&key))
}

pub fn add(shop: &mut Shop, keys: impl IntoIterator<Item = Key>) -> Result<(), Error> {
    let mut all = all(shop)?;
    all.extend(keys);
    shop.set_remark(REMARK, &all)
}

pub fn remove(shop: &mut Shop, key: Key) -> Result<(), Error> {
    let mut all = all(shop)?;
    if all.remove(&key) { shop.set_remark(REMARK, &all) } else { Ok(()) }
}

/// For a copy of a folder, whose original may have gone on to report any that had cleared.
pub fn drop_ended(shop: &mut Shop) -> Result<(), Error> {
    let mut open = BTreeSet::new();
    for key in all(shop)? {
        open.extend((shop.standing(key)? == Some(Standing::Working)).then_some(key));
    }
    shop.set_remark(REMARK, &open)
}

fn all(shop: &mut Shop) -> Result<BTreeSet<Key>, Error> {
    shop.remark(REMARK).map(Option::unwrap_or_default)
}
