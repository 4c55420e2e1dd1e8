//! Rules about quotes and the payout feed.

use super::fact::{Payout, QuoteState, Ticket, When};
use super::history::{History, Slot};
use super::report::{Report, Rule};
use crate::record::Time;
use std::collections::HashMap;

pub fn check(history: &History, report: &mut Report) {
    for (when, quote) in &history.quote_states {
        let is_paid = quote.state >= QuoteState::Paid;
        let steps = match &quote.ticket {
            Ticket::Mint(_) => {
                let is_closed = quote.state == QuoteState::Issued;
                vec![
                    (is_paid, Ticket::Deposit(quote.request.clone())),
                    (is_closed && !quote.is_cancelled, quote.ticket.clone()),
                    (is_closed && quote.is_cancelled, Ticket::Cancel(quote.request.clone())),
                ]
            }
            ticket => vec![(is_paid, ticket.clone())],
        };
        for (has_happened, ticket) in steps {
            if has_happened && !may_be_used(history, &ticket, when.done) {
                report.breach(Rule::Treasury, &[*when], "a quote's state is ahead of what was sent");
            } else if let Some(used) = used(history, &ticket).filter(|used| !has_happened && used.done < when.sent) {
                report.breach(Rule::Treasury, &[used, *when], "a quote's state went back");
            }
        }
    }
    for (ticket, (_, request)) in history.quotes.iter().filter(|(ticket, _)| matches!(ticket, Ticket::Mint(_))) {
        let (minted, cancelled) = (used(history, ticket), used(history, &Ticket::Cancel(request.clone())));
        if let (Some(minted), Some(cancelled)) = (minted, cancelled) {
            report.breach(Rule::Once, &[minted, cancelled], "a deposit was both minted and cancelled");
        }
        let Some(closed) = minted.or(cancelled) else { continue };
        report.count(if minted.is_some() { "mints" } else { "cancellations" });
        if !may_be_used(history, &Ticket::Deposit(request.clone()), closed.done) {
            report.breach(Rule::Value, &[closed], "a quote was minted or cancelled without a deposit");
        }
    }
    check_feed(history, report);
    super::deposits::check(history, report);
}

fn used(history: &History, ticket: &Ticket) -> Option<When> {
    history.users(&Slot::Ticket(ticket.clone())).find_map(|spend| spend.shown)
}

fn may_be_used(history: &History, ticket: &Ticket, time: Time) -> bool {
    history.users(&Slot::Ticket(ticket.clone())).any(|spend| history.may_have_run(spend, time))
}

fn check_feed(history: &History, report: &mut Report) {
    let mut by_number = HashMap::<u64, (&Payout, When)>::new();
    let mut by_ticket = HashMap::new();
    for (when, page) in &history.payouts {
        let is_in_order = page.payouts.iter().zip(page.after.saturating_add(1)..).all(|(it, due)| it.number == due);
        if !is_in_order || (page.payouts.is_empty() && page.last > page.after) {
            report.breach(Rule::Treasury, &[*when], "the payout feed has a gap");
        }
        for payout in &page.payouts {
            let (number, ticket) = (payout.number, Ticket::Melt(payout.quote.clone()));
            if let Some((known, first)) = by_number.get(&number) {
                if *known != payout {
                    report.breach(Rule::Treasury, &[*first, *when], format_args!("payout {number} has changed"));
                }
                continue;
            }
            report.count("payouts");
            by_number.insert(number, (payout, *when));
            let is_as_quoted = history.quotes.get(&ticket) == Some(&(payout.amount, payout.destination.clone()));
            if !is_as_quoted || !may_be_used(history, &ticket, when.done) {
                report.breach(Rule::Treasury, &[*when], format_args!("payout {number} matches no melt"));
            }
            if let Some(other) = by_ticket.insert(ticket, *when) {
                report.breach(Rule::Treasury, &[other, *when], format_args!("payout {number} repeats an earlier one"));
            }
        }
    }

    if history.census.is_some() {
        return;
    }
    let is_closing = |when: &When| history.closing.is_some_and(|closing| when.sent >= closing);
    let is_read = |last| (history.payouts_before + 1..=last).all(|number| by_number.contains_key(&number));
    let Some((end, _)) = history.payouts.iter().find(|(when, page)| is_closing(when) && is_read(page.last)) else {
        return report.gap("payout feeds were not read to their end");
    };
    for payout in &history.doubtful {
        let ticket = Ticket::Melt(payout.quote.clone());
        let is_quoted = history.quotes.get(&ticket) == Some(&(payout.amount, payout.destination.clone()));
        if !is_quoted || !may_be_used(history, &ticket, end.done) {
            report.breach(Rule::Treasury, &[*end], "a doubtful payout has no melt");
        }
    }
    for ticket in history.quotes.keys().filter(|it| matches!(it, Ticket::Melt(_)) && !by_ticket.contains_key(it)) {
        if let Some(melted) = used(history, ticket).filter(|melted| !is_pooled(history, ticket, *melted)) {
            report.breach(Rule::Treasury, &[melted, *end], "a melt has no payout");
        }
    }
}

/// Whether a melt had no answer when a loss was accepted, and is on the doubtful list. A recovery may have found it in a log.
fn is_pooled(history: &History, ticket: &Ticket, melted: When) -> bool {
    let is_listed = |it: &Payout| {
        *ticket == Ticket::Melt(it.quote.clone()) && history.quotes[ticket] == (it.amount, it.destination.clone())
    };
    let was_open = history.doubt.is_some_and(|doubt| doubt < melted.done && may_be_used(history, ticket, doubt));
    was_open && history.doubtful.iter().any(is_listed)
}
