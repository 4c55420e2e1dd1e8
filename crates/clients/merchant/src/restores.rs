//! What a shop notes when its folder turns out to be a copy. Its coins are the wallet's concern.

use crate::problem::{Code, Reply};
use crate::profile::Profile;
use crate::webhooks;
use tallow_cashu::Digest;
use tallow_wallet::{Error, Event, EventKind, Order, Shop, Task, unix_now};

/// The row which says that the shop's settings may be older than the operator's last `configure`.
const HELD: &str = "merchant held";
/// The row with each restore: the number of the last event that the copy had, and when it was opened.
const RESTORES: &str = "merchant restores";

fn restores(shop: &mut Shop) -> Result<Vec<(u64, u64)>, Error> {
    Ok(shop.remark(RESTORES)?.unwrap_or_default())
}

/// Notes that another server may have gone on from here, and has the feed tell the shop to put its orders again.
pub fn note(shop: &mut Shop) -> Result<(), Error> {
    let mut all = restores(shop)?;
    all.push((shop.last_cursor()?.map_or(0, |last| last.number), unix_now()));
    shop.set_remark(RESTORES, &all)?;
    shop.tell_of_restore(unix_now())
}

/// Whether a lost server may have reported the same. Only of a sale can the bank tell, so others go by their order's age.
pub fn may_be_repeat(shop: &mut Shop, event: &Event) -> Result<bool, Error> {
    if event.by_copy || matches!(event.kind, EventKind::Paid | EventKind::Received) {
        return Ok(event.by_copy);
    }
    let restored_at = restores(shop)?.into_iter().rfind(|(last, _)| *last < event.cursor.number).map(|it| it.1);
    let Some(Order { task, began_at, .. }) = shop.order(event.key)? else { return Ok(false) };
    Ok(match task {
        _ if restored_at.is_some_and(|time| began_at <= time) => true,
        Task::Pay(payment) => payment.note.is_some(),
        Task::Sale(sale) => restored_at.is_some() && sale.expires_at().is_some_and(|last| last <= began_at),
        _ => false,
    })
}

/// Keeps the shop's key from spending, since the copy may have one that was replaced.
pub fn hold(shop: &mut Shop) -> Result<(), Error> {
    let has_webhook = Profile::of(shop)?.webhook.is_some();
    webhooks::pin_cursor(shop, has_webhook)?;
    shop.set_remark(HELD, &true)
}

pub fn is_held(shop: &mut Shop) -> Result<bool, Error> {
    Ok(shop.remark(HELD)? == Some(true))
}

/// Returns whether it was held.
pub fn resume(shop: &mut Shop) -> Result<bool, Error> {
    let was_held = is_held(shop)?;
    shop.remove_remark(HELD).map(|()| was_held)
}

/// Comes before each call that can spend the shop's money, or show a refund's token. `key` is the digest of the caller's.
pub fn check_key(shop: &mut Shop, key: &Digest) -> Reply<()> {
    if Profile::of(shop)?.key_digest != *key {
        return Err(Code::Unauthorized.because("this key was replaced while the call was under way"));
    }
    if is_held(shop)? {
        return Err(Code::Restored.because(
            "the server runs from a copy, whose key may be a replaced one, so send the same request once its operator \
             has run `tallow merchant resume`",
        ));
    }
    // Only the bank can give away a snapshot of the whole disk.
    if shop.is_replaced(key)? {
        return Err(Code::Restored.because(
            "the server runs from a copy, and this key has since been replaced, so its operator must run `tallow \
             merchant configure --new-key`",
        ));
    }
    Ok(())
}
