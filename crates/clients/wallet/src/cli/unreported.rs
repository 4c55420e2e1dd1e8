//! The orders that a command has begun, and whose result none has reported. Without `--order`, only such a token is new
//! money, and only such a payment is resumed.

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

/// The payment on these terms, if there is one. It is a withdrawal if it has a destination.
pub fn payment(shop: &mut Shop, amount: u64, destination: Option<&str>) -> Result<Option<Key>, Error> {
    for key in payments(shop)? {
        match shop.order(key)?.map(|order| order.task) {
            Some(Task::Pay(it))
                if it.amount == amount && it.payout.as_ref().map(|it| &*it.quote.destination) == destination =>
            {
                return Ok(Some(key));
            }
            Some(_) => {}
            // It was never started.
            None => remove(shop, key)?,
        }
    }
    Ok(None)
}

/// For `balance`, which has shown what became of these. A later payment on the same terms is then meant as another.
pub fn drop_finished_payments(shop: &mut Shop) -> Result<(), Error> {
    for key in payments(shop)? {
        if shop.standing(key)? != Some(Standing::Working) {
            remove(shop, key)?;
        }
    }
    Ok(())
}

fn payments(shop: &mut Shop) -> Result<Vec<Key>, Error> {
    Ok(all(shop)?.into_iter().filter(|key| matches!(key, Key::Out(_))).collect())
}

/// For a copy of a folder, whose original may have gone on to report any of them.
pub fn note_copy(shop: &mut Shop) -> Result<(), Error> {
    let mut kept = BTreeSet::new();
    for key in all(shop)? {
        let (is_kept, is_in_doubt) = match (key, shop.standing(key)?) {
            // The bank tells a copy that has saved no mint whether another has minted the quote.
            (Key::In(_), Some(Standing::Requested(_))) => (true, false),
            (Key::In(_), standing) => (standing == Some(Standing::Working), true),
            (Key::Out(_), None) => (false, false),
            (Key::Out(_), Some(standing)) => (true, standing != Standing::Working),
        };
        is_in_doubt.then(|| shop.set_remark(&doubt_row(key), &())).transpose()?;
        kept.extend(is_kept.then_some(key));
    }
    shop.set_remark(REMARK, &kept)
}

fn all(shop: &mut Shop) -> Result<BTreeSet<Key>, Error> {
    shop.remark(REMARK).map(Option::unwrap_or_default)
}
