//! Rules about the deposits and cancellations that the core system sends again after an accepted loss.
//!
//! It sends those that had got a 200, then asks for the state of every mint quote, and then reads the feed from its start.

use super::deposits::Deposits;
use super::fact::{Fact, QuoteState, Reply, Terms, Ticket, When};
use super::history::History;
use super::report::{Report, Rule};
use std::collections::{BTreeMap, HashMap};

#[derive(Default)]
pub struct Mending {
    /// The last word on each call that was sent again.
    replies: HashMap<Terms, (Reply, When)>,
    /// By request, the state of its quote and whether that is cancelled.
    states: HashMap<String, (QuoteState, bool, When)>,
    /// The pages that were asked for after the last of those calls.
    pages: Vec<(When, Deposits)>,
}

impl Mending {
    pub fn add(&mut self, when: When, reply: Reply, fact: Fact) {
        match fact {
            Fact::Spend(terms, ..) if reply != Reply::Failed => {
                self.replies.insert(terms, (reply, when));
                self.pages.clear();
            }
            Fact::Quote(Some(quote)) => _ = self.states.insert(quote.request, (quote.state, quote.is_cancelled, when)),
            Fact::Deposits(Some(page)) => self.pages.push((when, page)),
            _ => {}
        }
    }

    pub fn check(&self, history: &History, report: &mut Report) {
        if !history.has_deposit_feed {
            return;
        }
        let items = self.pages.iter().flat_map(|(when, page)| page.deposits.iter().map(move |item| (item, *when)));
        let items: BTreeMap<_, _> = items.map(|(item, when)| (item.number, (item, when))).collect();
        let mut listed = HashMap::new();
        for (item, when) in items.into_values() {
            if let Some((_, other)) = listed.insert(&item.payment, (&item.request, when)) {
                report.breach(Rule::Treasury, &[other, when], "a deposit is listed twice after a loss");
            }
        }
        let end = self.pages.iter().find(|(_, page)| page.end() >= page.last).map(|(when, _)| *when);

        for (spend, shown) in history.spends.iter().filter_map(|spend| Some((spend, spend.shown?))) {
            let Some(Ticket::Deposit(request) | Ticket::Cancel(request)) = &spend.terms.ticket else { continue };
            let (Some(&(reply, when)), Some(end)) = (self.replies.get(&spend.terms), end) else {
                report.gap("deposits and cancellations were not sent again, or the feed not read, after a loss");
                continue;
            };
            report.count("calls sent again after a loss");
            if reply != Reply::Done {
                report.breach(Rule::Final, &[shown, when], "a call that had got a 200 got another answer after a loss");
                continue;
            }
            let payment = spend.terms.payment.as_ref();
            if payment.is_some_and(|payment| listed.get(payment).is_none_or(|(listed, _)| *listed != request)) {
                report.breach(Rule::Treasury, &[when, end], "a deposit that was reported again is not in the feed");
            }
            if let Some(&(state, is_cancelled, asked)) = self.states.get(request)
                && (state == QuoteState::Unpaid || payment.is_none() && !is_cancelled)
            {
                report.breach(Rule::Treasury, &[when, asked], "a quote's state lacks a call that was sent again");
            }
        }
    }
}
