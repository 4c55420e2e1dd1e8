//! The words in which a wallet reports to people.

use crate::orders::{Ending, Obstacle, Reason, ShortLock};
use crate::{Finding, Id, Invoice};
use tallow_cashu::amount::{figure, show};
use tallow_client::quoted;

/// One line that starts with `cleared`, `refused for good`, `not paid`, `untraced`, `back` or `taken`. `found` is what the bank's
/// receipts say, if it gave any.
pub fn ending(ending: &Ending, found: Option<Finding>, unit: &str) -> String {
    let who = finding(found.unwrap_or_default(), unit);
    match ending {
        Ending::Cleared { amount, .. } => format!("cleared: {}", show(*amount, unit)),
        Ending::Refused(why) if found.is_some() => format!("refused for good: {}; {who}", reason(why)),
        Ending::Refused(why) => format!("refused for good: {}", reason(why)),
        Ending::PaidOut => "withdrawn: the bank has not rejected the payout".into(),
        Ending::CalledOff => "not paid: it was called off".into(),
        Ending::NotStarted(why) => format!("not paid: {}", obstacle(why, unit)),
        Ending::MadeByCopy => "untraced: this wallet or a copy has made the token, and cannot get it again. Ask the payee".into(),
        Ending::Unproven => "untraced: the bank can no longer say who got the token, so ask the other party. If this wallet did, \
            its balance has the money, unless the bank has no record of an unanswered swap whose new coins are archived too: then the money is lost"
            .into(),
        Ending::Back { amount } => format!("back: {} is in the wallet, and the token is void", show(*amount, unit)),
        Ending::Taken { back: 0, .. } => format!("taken: {who}"),
        Ending::Taken { back, .. } => format!("taken: {who}; {} came back", show(*back, unit)),
    }
}

/// Why an order was refused.
pub fn reason(reason: &Reason) -> String {
    match reason {
        Reason::Spent(_) => "the coins are already spent (code 11001)".into(),
        Reason::SalePaid => "another token has paid the invoice or order".into(),
        Reason::TooLate => "the order has expired unpaid, and a token for it stays its payer's".into(),
        Reason::InvoiceLapsed => "the invoice has lapsed, and the token stays its payer's; write a new invoice".into(),
        Reason::OtherTerms => "this order's id has been used with other terms".into(),
        Reason::Expired => "the coins have expired, and only the bank's operator can redeem them".into(),
        Reason::Minted => {
            "its quote has been minted already, by a copy of this wallet or by somebody else who knew it".into()
        }
        Reason::Cancelled => "the bank has cancelled the deposit".into(),
        Reason::Bank(refusal) => refusal.to_string(),
    }
}

/// Why an order was not started.
pub fn obstacle(obstacle: &Obstacle, unit: &str) -> String {
    match obstacle {
        Obstacle::Funds { frozen, .. } if obstacle.ends_with_a_thaw() => {
            format!("nothing was started, since the bank has frozen {}", show(*frozen, unit))
        }
        Obstacle::Funds { needed, available, .. } => {
            format!(
                "this needs {}, fees included, and the wallet has {} to spend",
                show(*needed, unit),
                show(*available, unit)
            )
        }
        Obstacle::Frozen => "the bank has frozen the token's coins, so give it again after a thaw".into(),
        Obstacle::LockTooLong => "the invoice's lock would last until the coins were about to expire".into(),
        Obstacle::OtherTerms => crate::Error::Conflict.to_string(),
        Obstacle::Unpriced => {
            "a token of another amount may have paid this order, so write its invoice again first".into()
        }
        Obstacle::ForgottenRefund => {
            "this order had another refund before the wallet was restored, so ask for that one again first".into()
        }
        Obstacle::Unusable(why) => why.clone(),
        Obstacle::Bank(refusal) => format!("the bank refused: {refusal}"),
    }
}

/// How a token misses the amount of its invoice.
pub fn wrong_amount(asked: u64, worth: u128, fee: u128, unit: &str) -> String {
    let less = if fee > 0 { format!(", less a fee of {}", show(fee, unit)) } else { String::new() };
    format!("the token is worth {}{less}, and its invoice is for {}", show(worth, unit), show(asked, unit))
}

/// Who got the coins.
pub fn finding(Finding { by_invoice, to_payee, to_payer, to_other }: Finding, unit: &str) -> String {
    let shares = [
        (
            to_payee,
            if by_invoice {
                "went to the payee, by the invoice's own spend"
            } else {
                "went to the payee, whose key signed for it"
            },
        ),
        (to_payer, "went back to the payer, whose key signed for it"),
        (to_other, "went to a spend that no invoice names"),
    ];
    let shares: Vec<_> = shares
        .iter()
        .filter(|(amount, _)| *amount > 0)
        .map(|(amount, fate)| format!("{} {fate}", figure(*amount, unit)))
        .collect();
    if shares.is_empty() { "there is no receipt to say by which spend".into() } else { shares.join(", and ") }
}

/// The memo is a stranger's text, so it is quoted and escaped.
pub fn invoice(invoice: &Invoice, unit: &str) -> String {
    let memo = invoice.memo.as_ref().map(|memo| format!(", {}", quoted(memo))).unwrap_or_default();
    let lock = invoice.lock.as_ref().map(|lock| format!(", locked for {} s, signed by {}", lock.seconds, lock.payee));
    format!("invoice {} for {}{memo}{}", invoice.id(), figure(invoice.amount, unit), lock.unwrap_or_default())
}

/// A remark on a token whose lock was shorter than its invoice asked.
pub fn short_lock(ShortLock { asked, left }: &ShortLock) -> String {
    format!("short lock: the invoice asked for {asked} s, and {left} s were left. The coins are yours all the same.")
}

/// `None` if the time is too far off to have a date.
pub fn date(time: u64) -> Option<String> {
    tallow_time::format(time)
}

/// Until when a token can be collected.
pub fn deadline(time: u64) -> Option<String> {
    Some(format!(
        "The last day to collect it is {}. After that this wallet takes it back, before it expires.",
        date(time)?
    ))
}

/// What became of a payment that the wallet settled by itself.
pub fn lapsed(id: Id, back: u128, unit: &str) -> String {
    match back {
        0 => format!("Nobody collected payment {id}, and its coins have expired."),
        _ => format!(
            "Nobody collected payment {id}, and its coins were about to expire: {} taken back.",
            show(back, unit)
        ),
    }
}

/// A time of the bank's clock. A lock's may lie beyond any date.
pub fn bank_time(seconds: u64) -> String {
    format!("{} by the bank's clock", tallow_time::format(seconds).unwrap_or_else(|| format!("second {seconds}")))
}
