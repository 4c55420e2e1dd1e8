//! What refunds and withdrawals share.

use crate::problem::{Code, Problem, Reply};
use tallow_wallet::cli::describe;
use tallow_wallet::{Ending, Key, Order, Payment, Reason, Shop, Standing, Task};

/// A payment, when it began and where it stands, unless it was never made.
pub fn payment(shop: &mut Shop, key: Key) -> Reply<(Payment, u64, Standing)> {
    let (Some(Order { task: Task::Pay(payment), began_at, .. }), Some(standing)) =
        (shop.order(key)?, shop.standing(key)?)
    else {
        return Err(Code::NotFound.because("the server has no record of a payment with this id"));
    };
    let unit = &shop.settings().unit;
    match &standing {
        Standing::Ended(Ending::NotStarted(obstacle)) => Err(Problem::of_obstacle(obstacle, unit)),
        Standing::Ended(Ending::Refused(reason @ Reason::OtherTerms)) => Err(reason.into()),
        Standing::Ended(ending @ (Ending::Unproven | Ending::MadeByCopy)) => {
            Err(Code::Untraced.because(describe::ending(ending, None, unit)))
        }
        _ => Ok((payment, began_at, standing)),
    }
}
