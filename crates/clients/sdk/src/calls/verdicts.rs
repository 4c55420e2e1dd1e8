//! From where an order stands to what its call returns.

use crate::reports::narrow;
use crate::{Outcome, Result, State, Status, WalletError};
use tallow_wallet::{Driver, Ending, Error, Key, Link, Obstacle, Save, Shop, Standing, Taker, Task, describe};

/// A value, or the outcome with which the call ends instead.
pub type OrEnded<T> = std::result::Result<T, Outcome>;

pub fn unanswered(driver: &Driver<impl Link + Save>, state: &str) -> Outcome {
    let doubt = Some(driver.doubt()).filter(|it| !it.is_empty()).unwrap_or("the bank has frozen a keyset");
    Outcome::pending(format!("{state} ({doubt})"))
}

pub fn unit(driver: &mut Driver<impl Link + Save>) -> Result<String> {
    Ok(driver.shop(|shop| Ok(shop.settings().unit.clone()))?)
}

/// Gives the shop an order. Some of the core's errors are outcomes to an app.
pub async fn give<T>(
    driver: &mut Driver<impl Link + Save>,
    order: impl Fn(&mut Shop) -> std::result::Result<T, Error>,
) -> Result<OrEnded<T>> {
    Ok(Err(match driver.order(order).await {
        Ok(given) => return Ok(Ok(given)),
        Err(Error::NotReady) => unanswered(driver, "this call started nothing"),
        Err(locked @ Error::LockedUntil(_)) => Outcome::pending(locked.to_string()),
        Err(error @ (Error::Untraced(_) | Error::PaidLongAgo)) => {
            Outcome { state: State::Untraced, ..Outcome::pending(error.to_string()) }
        }
        Err(refusal @ Error::OtherInvoice { .. }) => Outcome::refused(refusal.to_string()),
        Err(Error::WrongAmount { asked, worth, fee }) => {
            Outcome::refused(describe::wrong_amount(asked, worth, fee, &unit(driver)?))
        }
        Err(error) => return Err(error.into()),
    }))
}

/// Ends the call of an order that is still being worked on, or that could not be started.
pub fn unless_stuck(driver: &mut Driver<impl Link + Save>, key: Key, standing: Standing) -> Result<OrEnded<Standing>> {
    let unit = unit(driver)?;
    let obstacle = match standing {
        Standing::Working => {
            let (is_saved, obstacle) = driver.shop(|shop| Ok((shop.is_saved(key)?, shop.obstacle(key).cloned())))?;
            return Ok(Err(match obstacle {
                Some(it) => {
                    Outcome::pending(format!("the order is saved, and waits: {}", describe::obstacle(&it, &unit)))
                }
                None if is_saved => unanswered(driver, "the order is saved"),
                None => unanswered(driver, "this call started nothing"),
            }));
        }
        Standing::Ended(Ending::NotStarted(obstacle)) => obstacle,
        Standing::Ended(Ending::Refused(tallow_wallet::Reason::OtherTerms)) => Obstacle::OtherTerms,
        standing => return Ok(Ok(standing)),
    };
    let why = describe::obstacle(&obstacle, &unit);
    Err(match obstacle {
        _ if obstacle.ends_with_a_thaw() => return Ok(Err(Outcome::pending(why))),
        Obstacle::Funds { .. } => WalletError::InsufficientFunds(why),
        Obstacle::OtherTerms => WalletError::IdConflict(why),
        Obstacle::Bank(_) => WalletError::InvalidArgument(why),
        _ => WalletError::InvalidInvoice(why),
    })
}

/// How an order ended, to the call that gave it. So a payment that has been taken back is refused.
pub fn ended(driver: &mut Driver<impl Link + Save>, key: Key, ending: &Ending) -> Result<Outcome> {
    let unit = unit(driver)?;
    let (proof, taker, task) =
        driver.shop(|shop| Ok((shop.evidence(key)?, shop.taker(key)?, shop.order(key)?.map(|order| order.task))))?;
    let payment = if let Some(Task::Pay(payment)) = task { Some(payment) } else { None };
    let (paid, is_withdrawal) = (payment.as_ref().map(|it| it.amount), payment.is_some_and(|it| it.is_withdrawal()));
    let (status, state, amount) = match ending {
        Ending::Cleared { amount, .. } => (Status::Done, State::Received, Some(*amount)),
        Ending::PaidOut => (Status::Done, State::Withdrawn, paid),
        // Only a copy of the wallet can have spent a withdrawal's token.
        Ending::Taken { back: 0, spends } if is_withdrawal && !spends.is_empty() => {
            (Status::Done, State::Withdrawn, paid)
        }
        Ending::Taken { back: 0, .. } if taker == Taker::Payee => (Status::Done, State::Collected, paid),
        Ending::Taken { back, .. } => (Status::Refused, State::Taken, Some(narrow(*back))),
        Ending::Back { amount } => (Status::Refused, State::Back, Some(narrow(*amount))),
        Ending::CalledOff | Ending::NotStarted(_) => (Status::Refused, State::NotPaid, None),
        Ending::Refused(_) => (Status::Refused, State::Refused, None),
        Ending::Unproven | Ending::MadeByCopy => (Status::Unknown, State::Untraced, None),
    };
    let proof = proof.filter(|proof| !proof.coins.is_empty());
    let text = match ending {
        Ending::Back { .. } if is_withdrawal => {
            "back: it was rejected or called off, and its money is in the wallet".into()
        }
        _ => describe::ending(ending, proof.as_ref().map(|proof| proof.finding()), &unit),
    };
    let reason = text.split_once(": ").filter(|_| status != Status::Done).map(|(_, reason)| reason.into());
    Ok(Outcome { status, reason, evidence: proof.map(|proof| proof.file_text()), ..Outcome::done(state, amount) })
}

/// Returns from the call if the step has ended it.
macro_rules! or_return {
    ($step:expr) => {
        match $step {
            Ok(value) => value,
            Err(outcome) => return Ok(outcome),
        }
    };
}
pub(super) use or_return;
