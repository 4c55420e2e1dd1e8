//! The tokens and quotes whose result no command has reported. Without `--order`, only those count as new money, so that a
//! token which a customer shows twice gives status 0 once.
//!
//! Release 0.6.0 also listed its payments that had no id. Those stay listed until `settle` has said what became of them.

use crate::orders::{Error, Key, Shop, Standing, Task};
use std::collections::BTreeSet;

const REMARK: &str = "unreported";

fn doubt_row(key: Key) -> String {
    format!("unreported in a copy {}", key.id())
}

/// Whether the folder was copied before an order was reported, so that nothing can tell whether the original reported it.
pub fn is_in_doubt(shop: &mut Shop, key: Key) -> Result<bool, Error> {
    Ok(shop.remark(&doubt_row(key))? == Some(()))
}

pub fn has(shop: &mut Shop, key: Key) -> Result<bool, Error> {
    Ok(all(shop)?.contains(&key))
}

pub fn add(shop: &mut Shop, keys: impl IntoIterator<Item = Key>) -> Result<(), Error> {
    let mut all = all(shop)?;
    all.extend(keys);
    shop.set_remark(REMARK, &all)
}

pub fn remove(shop: &mut Shop, key: Key) -> Result<(), Error> {
    shop.remove_remark(&doubt_row(key))?;
    let mut all = all(shop)?;
    if all.remove(&key) { shop.set_remark(REMARK, &all) } else { Ok(()) }
}

/// A payment on these terms that release 0.6.0 began without an id, and never reported. A withdrawal has a destination.
pub fn old_payment(shop: &mut Shop, amount: u64, destination: Option<&str>) -> Result<Option<Key>, Error> {
    for key in all(shop)? {
        if let Some(Task::Pay(it)) = shop.order(key)?.map(|order| order.task)
            && it.amount == amount
            && it.payout.as_ref().map(|it| &*it.quote.destination) == destination
        {
            return Ok(Some(key));
        }
    }
    Ok(None)
}

/// For a copy of a folder, whose original may have gone on to report any of them.
pub fn note_copy(shop: &mut Shop) -> Result<(), Error> {
    let mut kept = BTreeSet::new();
    for key in all(shop)? {
        let (is_kept, is_in_doubt) = match (key, shop.standing(key)?) {
            // The bank tells a copy that has saved no mint whether another has minted the quote.
            (Key::In(_), Some(Standing::Requested(_))) => (true, false),
            (Key::In(_), standing) => (standing == Some(Standing::Working), true),
            (Key::Out(_), _) => (true, false),
        };
        is_in_doubt.then(|| shop.set_remark(&doubt_row(key), &())).transpose()?;
        kept.extend(is_kept.then_some(key));
    }
    shop.set_remark(REMARK, &kept)
}

fn all(shop: &mut Shop) -> Result<BTreeSet<Key>, Error> {
    shop.remark(REMARK).map(Option::unwrap_or_default)
}
