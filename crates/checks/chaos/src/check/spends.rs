//! Rules about spends that took effect, or may have.

use super::fact::{Reply, Ticket, When};
use super::history::{Attempt, BAD_PROOF, History, Slot, Spend, may_have_come};
use super::report::{Report, Rule};
use crate::crypto::Item;
use std::collections::HashMap;

pub fn check(history: &History, report: &mut Report) {
    let mut taken = HashMap::new();
    for spend in &history.spends {
        check_too_old(history, spend, report);
        let Some(shown) = spend.shown else { continue };
        report.count("spends that took effect");
        // A serial's slot leaves out its keyset.
        let serials = spend.terms.inputs.iter().map(|input| (Some(input.keyset), Slot::Serial(input.point)));
        let outputs = spend.terms.outputs.iter().map(|output| (None, Slot::Output(output.keyset, output.point)));
        for slot in serials.chain(outputs).chain(spend.terms.ticket.clone().map(|ticket| (None, Slot::Ticket(ticket))))
        {
            let what = match slot.1 {
                Slot::Serial(_) => "a coin was honoured twice",
                Slot::Output(..) => "an output was paid for twice",
                Slot::Ticket(_) | Slot::Payment(_) => "a quote or a deposit request was honoured twice",
            };
            if let Some(other) = taken.insert(slot, shown) {
                report.breach(Rule::Once, &[other, shown], what);
            }
        }

        if !balances(history, spend, spend.first()) {
            report.breach(Rule::Value, &[shown], "a spend's two sides differ in value");
        }
        let attempts = spend.attempts.iter().filter(|attempt| attempt.when.sent <= shown.done);
        match attempts.filter_map(|attempt| history.good_from(spend, attempt)).min() {
            None => report.breach(Rule::Value, &[shown], "a forged coin or a wrong witness was honoured"),
            Some(second) if !may_have_come(second, shown.done) => {
                report.breach(Rule::Value, &[shown], "a coin was refunded before its locktime");
            }
            Some(0) => {}
            Some(_) => report.count("refunds after a locktime"),
        }
        check_retries(spend, shown, report);
    }

    for ((keyset, point), (signed, when)) in &history.signed {
        let pays =
            |spend: &Spend| spend.terms.outputs.contains(&signed.output) && history.may_have_run(spend, when.done);
        if !history.users(&Slot::Output(*keyset, *point)).any(pays) {
            report.breach(Rule::Value, &[*when], format_args!("output {point} was signed, but nothing paid for it"));
        }
    }
}

/// Whether what a spend gives up is worth what it gets, and the fee for the inputs as this attempt shows them.
pub fn balances(history: &History, spend: &Spend, attempt: &Attempt) -> bool {
    let worth = |items: &[Item]| items.iter().map(|item| u128::from(item.amount)).sum::<u128>();
    let coins = spend.terms.inputs.iter().zip(&attempt.showings).filter(|(_, showing)| !showing.is_note);
    let fee_ppk: u64 = coins.filter_map(|(coin, _)| Some(history.keysets.get(&coin.keyset)?.input_fee_ppk)).sum();
    let inputs = worth(&spend.terms.inputs);
    let outputs = worth(&spend.terms.outputs) + u128::from(fee_ppk.div_ceil(1000));
    let quoted = |ticket| history.quotes.get(ticket).map(|(amount, _)| u128::from(*amount));
    match &spend.terms.ticket {
        None | Some(Ticket::Deposit(_) | Ticket::Cancel(_)) => inputs == outputs,
        Some(ticket @ Ticket::Mint(_)) => quoted(ticket) == Some(outputs),
        Some(ticket @ Ticket::Melt(_)) => quoted(ticket).is_some_and(|amount| amount + outputs == inputs),
    }
}

fn check_retries(spend: &Spend, shown: When, report: &mut Report) {
    let answers = spend.attempts.iter().filter(|attempt| attempt.reply == Reply::Done).count();
    (1..answers).for_each(|_| report.count("retries answered again"));
    let has_change = matches!(spend.terms.ticket, Some(Ticket::Melt(_))) && !spend.terms.outputs.is_empty();
    let is_disguised = |it: &&Attempt| it.showings.iter().any(|showing| showing.is_note && !showing.is_good_note);
    let disguised = spend.attempts.iter().filter(is_disguised).filter(|it| has_change && it.reply == Reply::Done);
    disguised.for_each(|_| report.count(Report::DISGUISED));
    // Once a spend has happened, its witnesses no longer matter.
    let retries = spend.attempts.iter().filter(|attempt| shown.done < attempt.when.sent);
    for retry in retries.filter(|attempt| attempt.reply == Reply::Refused(BAD_PROOF)) {
        report.breach(Rule::SameBytes, &[shown, retry.when], "a retry was refused for its witness");
    }
}

/// "Too old" ends a client's asking, so it needs its cause whether or not the spend is known to have happened.
fn check_too_old(history: &History, spend: &Spend, report: &mut Report) {
    // A mint has no input, so its outputs' keyset is the only one that can age.
    let items = if spend.terms.inputs.is_empty() { &spend.terms.outputs } else { &spend.terms.inputs };
    for Attempt { when, .. } in spend.attempts.iter().filter(|attempt| attempt.reply == Reply::TooOld) {
        if !items.iter().any(|item| history.may_be_archived(item.keyset, when.done)) {
            report.breach(Rule::SameBytes, &[*when], "a spend was called too old within its window");
        }
    }
}
