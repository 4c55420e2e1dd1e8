//! The words in which `tallow wallet` reports to people.

use crate::deal::MAY_BE_PAID;
use crate::{Closing, Finding, Id, Invoice, Received, ShortLock};
use std::time::{Duration, UNIX_EPOCH};
use tallow_cashu::Code;
use tallow_client::quoted;

/// A remark on a payment whose spend could not be the invoice's own.
pub const KEYSET_REPLACED: &str = "The bank has replaced the invoice's keyset, after which its payee collects by a spend \
    that the invoice does not name. Ask the payee before you pay again.";

/// A remark on a payment that failed before the bank could say whether a lost wallet had made it.
pub const MAY_HAVE_PAID: &str =
    "Another copy of this wallet may have paid this invoice. Ask the payee before you pay it in another way.";

/// One line that starts with `cleared`, `refused`, `not paid`, `untraced`, `back` or `taken`.
pub fn closing(closing: &Closing, unit: &str) -> String {
    match closing {
        Closing::Cleared { amount } => format!("cleared: {amount} {unit}"),
        Closing::Refused { refusal, evidence } if !evidence.coins.is_empty() => {
            format!("refused for good: {refusal}; {}", finding(evidence.finding()))
        }
        Closing::Refused { refusal, evidence } => {
            let why = match evidence.invoice {
                Some(_) if refusal.is(Code::AlreadySigned) && refusal.detail != MAY_BE_PAID => {
                    "; another token has paid the invoice, or this folder was an old copy when it wrote it"
                }
                _ => "",
            };
            format!("refused for good: {refusal}{why}")
        }
        Closing::NotPaid { reason } => format!("not paid: {reason}"),
        Closing::Untraced => {
            "untraced: another copy of this wallet may have paid. Ask the payee, and for a new invoice if it has not".into()
        }
        Closing::Unproven => {
            "untraced: the token's keyset is archived, so the bank cannot say who got it. If this wallet did, the money is in its balance. Ask the other party".into()
        }
        Closing::Back { amount } => format!("back: {amount} {unit} is in the wallet, and the token is void"),
        Closing::Taken { evidence, back: 0 } => format!("taken: {}", finding(evidence.finding())),
        Closing::Taken { evidence, back } => {
            format!("taken: {}; {back} {unit} came back", finding(evidence.finding()))
        }
    }
}

/// Who got the coins.
pub fn finding(Finding { by_invoice, to_payee, to_payer, to_other }: Finding) -> String {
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
    let shares: Vec<_> =
        shares.iter().filter(|(amount, _)| *amount > 0).map(|(amount, fate)| format!("{amount} {fate}")).collect();
    if shares.is_empty() { "there is no receipt to say by which spend".into() } else { shares.join(", and ") }
}

/// The memo is a stranger's text, so it is quoted and escaped.
pub fn invoice(invoice: &Invoice) -> String {
    let memo = invoice.memo.as_ref().map(|memo| format!(", {}", quoted(memo))).unwrap_or_default();
    let lock = invoice.lock.as_ref().map(|lock| format!(", locked for {} s, signed by {}", lock.seconds, lock.payee));
    format!("invoice {} for {}{memo}{}", invoice.id(), invoice.amount, lock.unwrap_or_default())
}

/// Remarks on a token that has cleared, one to a line.
pub fn received(
    Received { invoice: paid, unknown_invoice, is_repeat, may_be_second, short_lock }: &Received,
) -> Vec<String> {
    let lock = |ShortLock { asked, left }| {
        format!(
            "short lock: the invoice asked for {asked} s, and {left} s were left. The coins are yours all the same."
        )
    };
    let repeat = match may_be_second {
        true => {
            "already received: the invoice is paid, but another token may have paid it first. If the balance has both, refund this one."
        }
        false => "already received: this token cleared before, and brings no new money",
    };
    let remarks = [
        paid.as_ref().map(invoice),
        unknown_invoice.map(|id| format!("The token names invoice {id}, of which this wallet has no record.")),
        short_lock.map(lock),
        is_repeat.then(|| repeat.into()),
    ];
    remarks.into_iter().flatten().collect()
}

/// Until when a token can be collected. `None` if that is too far off to have a date.
pub fn deadline(time: u64) -> Option<String> {
    const YEAR_10000: u64 = 253_402_300_800;
    let date =
        (time < YEAR_10000).then(|| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time)))?;
    Some(format!("The last day to collect it is {date}. After that this wallet takes it back, before it expires."))
}

/// What became of a payment that the wallet settled by itself.
pub fn taken_back(id: Id, ending: &Closing, unit: &str) -> String {
    match ending {
        Closing::Back { amount } => {
            format!("Nobody collected payment {id}, and its coins were about to expire: {amount} {unit} taken back.")
        }
        Closing::Refused { refusal, .. } if refusal.is(Code::KeysetExpired) => {
            format!("Nobody collected payment {id}, and its coins have expired.")
        }
        _ => format!("Payment {id} was settled, since its coins were about to expire: {}", closing(ending, unit)),
    }
}
