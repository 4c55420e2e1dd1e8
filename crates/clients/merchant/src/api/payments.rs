//! What refunds and withdrawals share.

use crate::bank::not_known_yet;
use crate::problem::{Code, Problem, Reply};
use crate::shop::Seen;
use tallow_wallet::cli::describe;
use tallow_wallet::{Ending, Key, Order, Payment, Reason, Shop, Standing, Task};

/// A payment, when it began and where it stands, unless it was never made.
pub fn payment(shop: &mut Shop, key: Key) -> Reply<(Payment, u64, Standing)> {
    let (order, standing) = (shop.order(key)?, shop.standing(key)?);
    if let Some(Standing::Ended(Ending::NotStarted(obstacle))) = &standing {
        return Err(Problem::of_obstacle(obstacle, &shop.settings().unit));
    }
    let (Some(Order { task: Task::Pay(payment), began_at, ending, .. }), Some(standing)) = (order, standing) else {
        return Err(Code::NotFound.because("there is no payment with this id").unless_used(shop, key));
    };
    // It is also working while its receipts are fetched anew.
    let standing = match (standing, ending) {
        (Standing::Working, Some(taken @ Ending::Taken { .. })) => Standing::Ended(taken),
        (standing, _) => standing,
    };
    let unit = &shop.settings().unit;
    match &standing {
        Standing::Ended(Ending::Refused(reason @ Reason::OtherTerms)) => Err(reason.into()),
        Standing::Ended(ending @ (Ending::Unproven | Ending::MadeByCopy)) => {
            Err(Code::Untraced.because(describe::ending(ending, None, unit)))
        }
        _ => Ok((payment, began_at, standing)),
    }
}

/// A 202 promises that the payment is saved.
pub fn seen<T: 'static>(shop: &mut Shop, key: Key, standing: &Standing, view: T) -> Reply<Seen<T>> {
    if shop.is_saved(key)? {
        Ok(Seen::new(*standing != Standing::Working, view))
    } else {
        Ok(Seen::Waiting(Box::new(|_| Err(not_known_yet()))))
    }
}
