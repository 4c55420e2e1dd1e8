//! Rules about refusals: each is final, and each has the cause that its code names.

use super::fact::{Reply, Ticket};
use super::history::{Attempt, BAD_PROOF, History, Slot, Spend, UNBALANCED};
use super::report::{Report, Rule};
use super::spends::balances;
use crate::crypto::Item;
use std::collections::HashMap;

const RETIRED: u32 = 12002;
const EXPIRED: u32 = 12003;

pub fn check(history: &History, report: &mut Report) {
    // When a client first learned that a keyset had stopped signing, or had expired. A locked mint may use only the active
    // keyset, so its refusal closes a keyset to mints alone.
    let is_mint = |spend: &Spend| matches!(spend.terms.ticket, Some(Ticket::Mint(_)));
    let mut closed = HashMap::new();
    for spend in &history.spends {
        if let (Some(shown), Some(refusal)) = (spend.shown, spend.final_refusal()) {
            report.breach(Rule::Final, &[refusal.when, shown], "a spend was both refused and honoured");
        }
        for attempt in &spend.attempts {
            let Reply::Refused(code) = attempt.reply else { continue };
            if !has_grounds(history, spend, attempt, code) {
                report.breach(Rule::Grounds, &[attempt.when], format_args!("the record shows no cause for {code}"));
            }
            let oldest = side(spend, code).iter().filter_map(|item| history.keysets.get(&item.keyset));
            if let Some(keyset) = oldest.min_by_key(|keyset| keyset.final_expiry) {
                let first = closed.entry((code, keyset.id, is_mint(spend))).or_insert(attempt.when);
                *first = std::cmp::min_by_key(*first, attempt.when, |when| when.done);
            }
        }
    }
    for (spend, code) in history.spends.iter().flat_map(|spend| [(spend, RETIRED), (spend, EXPIRED)]) {
        let keys = side(spend, code).iter().flat_map(|item| [false, is_mint(spend)].map(|it| (code, item.keyset, it)));
        let mut closings = keys.filter_map(|key| closed.get(&key));
        if let (Some(shown), Some(closing)) = (spend.shown, closings.find(|when| when.done < spend.first().when.sent)) {
            report.breach(Rule::Final, &[*closing, shown], format_args!("a keyset was used again after a {code}"));
        }
    }
}

/// The items whose keysets a code says are past some stage.
fn side(spend: &Spend, code: u32) -> &[Item] {
    match code {
        RETIRED => &spend.terms.outputs,
        EXPIRED => &spend.terms.inputs,
        _ => &[],
    }
}

fn has_grounds(history: &History, spend: &Spend, attempt: &Attempt, code: u32) -> bool {
    let (terms, time) = (&spend.terms, attempt.when.done);
    let is_rival = |other: &Spend| !std::ptr::eq(other, spend) && history.may_have_run(other, time);
    let is_taken = |slot| history.users(&slot).any(is_rival);
    let repeats = |items: &[Item]| {
        let same = |a: &Item, b: &Item| (a.keyset, a.point) == (b.keyset, b.point);
        items.iter().enumerate().any(|(index, item)| items[..index].iter().any(|earlier| same(item, earlier)))
    };
    let has_successor = |item: &Item| {
        let expiry = history.keysets.get(&item.keyset).map(|keyset| keyset.final_expiry);
        expiry.is_some_and(|expiry| history.keysets.values().any(|other| other.final_expiry > expiry))
    };
    match (code, &terms.ticket) {
        (BAD_PROOF, _) => history.good_from(spend, attempt).is_none(),
        (11001, _) => terms.inputs.iter().any(|input| history.spenders(Some(input.keyset), input.point).any(is_rival)),
        (11003, _) => terms.outputs.iter().any(|output| is_taken(Slot::Output(output.keyset, output.point))),
        (UNBALANCED, _) => !balances(history, spend, attempt),
        (11007, _) => repeats(&terms.inputs),
        (11008, _) => repeats(&terms.outputs),
        (12001, _) => terms.inputs.iter().chain(&terms.outputs).any(|item| !history.keysets.contains_key(&item.keyset)),
        (RETIRED, _) => terms.outputs.iter().any(has_successor),
        (EXPIRED, _) => terms.inputs.iter().any(|input| history.may_be_expired(input.keyset, time)),
        (20002, Some(ticket @ Ticket::Mint(_))) => {
            let cancellation = history.quotes.get(ticket).map(|(_, request)| Ticket::Cancel(request.clone()));
            [ticket.clone()].into_iter().chain(cancellation).any(|ticket| is_taken(Slot::Ticket(ticket)))
        }
        (20002, Some(Ticket::Cancel(request))) => {
            history.mint_quotes.get(request).is_some_and(|mint| is_taken(Slot::Ticket(mint.clone())))
        }
        (20006, Some(ticket @ (Ticket::Deposit(_) | Ticket::Melt(_)))) => is_taken(Slot::Ticket(ticket.clone())),
        (90001, _) => terms.payment.clone().is_some_and(|payment| is_taken(Slot::Payment(payment))),
        _ => false,
    }
}
