//! Rules about a record that ends with an operator accepting a loss.
//!
//! The calls after [`Loss`] are a census of what the bank still knows. They are kept from the other rules, which
//! allow no loss at all.

use super::fact::{Fact, Reply, When};
use super::history::History;
use super::mending::Mending;
use super::report::{Report, Rule};
use crate::crypto::{KeysetId, Point};
use crate::record::Loss;
use std::collections::HashMap;

pub struct Census {
    loss: Loss,
    /// Whether the bank now calls each coin spent.
    states: HashMap<(Option<KeysetId>, Point), (bool, When)>,
    /// The number of the last payout, after which the bank will number the next.
    last_payout: Option<(u64, When)>,
    mending: Mending,
}

impl Census {
    pub fn new(loss: Loss) -> Self {
        Self { loss, states: HashMap::new(), last_payout: None, mending: Mending::default() }
    }

    pub fn add(&mut self, when: When, reply: Reply, fact: Fact) {
        match fact {
            Fact::Status(status) => {
                self.states.extend(status.states.iter().map(|it| ((status.keyset, it.y), (it.is_spent, when))));
            }
            Fact::Payouts(Some(page)) => self.last_payout = Some((page.last, when)),
            fact => self.mending.add(when, reply, fact),
        }
    }
}

pub fn check(history: &History, report: &mut Report) {
    let Some(Census { loss, states, last_payout, mending }) = &history.census else { return };
    mending.check(history, report);
    let mut lost = 0;
    for (spend, shown) in history.spends.iter().filter_map(|spend| Some((spend, spend.shown?))) {
        for input in &spend.terms.inputs {
            match states.get(&(Some(input.keyset), input.point)) {
                None => report.gap("spent coins are missing from the census"),
                Some((true, _)) => {}
                Some((false, when)) => {
                    report.count(Report::FORGOTTEN);
                    lost += u128::from(input.amount);
                    if shown.done < loss.since {
                        report.breach(Rule::Loss, &[shown, *when], "a spend was lost though a disk still held it");
                    }
                }
            }
        }
    }
    report.loss = Some((lost, loss.stated));
    if let Some(stated) = loss.stated.filter(|stated| u128::from(*stated) < lost) {
        report.breach(Rule::Loss, &[], format_args!("the loss was given as at most {stated}, and is {lost}"));
    }

    let Some((last, when)) = *last_payout else { return report.gap("payout feeds are missing from the census") };
    let read = history.payouts.iter().flat_map(|(_, page)| &page.payouts).map(|payout| payout.number).max();
    if let Some(read) = read.filter(|read| *read > last) {
        report.breach(Rule::Treasury, &[when], format_args!("payout {read} was read, and the feed now ends at {last}"));
    }
}
